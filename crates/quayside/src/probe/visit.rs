//! One visit to the venue, by the same client that players use.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use quayside_client::transport::{Route, Transport, Trust};
use quayside_client::{Client, Error, Update};
use quayside_wire::{Answer, Tier, Turnaway};
use quayside_world::Intent;

/// Longer than a client takes to fall back to a WebSocket, and then to join with no partner.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub enum Outcome {
    Served {
        took: Duration,
        transport: Transport,
    },
    /// The venue is full, or closed on purpose.
    KeptOut(String),
    Failed(String),
}

/// As a spectator, who has no body and leaves nothing in the history.
pub fn watch(gate: &str, trust: &Trust, ticket: &str) -> Outcome {
    let outcome = visit(&[gate], trust, ticket, async |client| {
        while !matches!(client.next().await?, Update::Venue(_)) {}
        Ok(())
    });
    let takes_tcp = |route: &Route| TcpStream::connect_timeout(&route.address, PATIENCE).is_ok();
    if matches!(outcome, Outcome::Served { transport: Transport::WebTransport, .. })
        && !Route::resolve_all(gate).is_ok_and(|routes| routes.iter().any(takes_tcp))
    {
        return Outcome::Failed(format!("{gate} takes UDP but no TCP, which players with a WebSocket need"));
    }
    outcome
}

/// As a player, who stands still until that input is final.
pub fn play(gates: &[&str], trust: &Trust, ticket: &str) -> Outcome {
    visit(gates, trust, ticket, async |client| {
        let applied = match client.act(Intent::default()).await? {
            Answer::Accepted(tick) => tick,
            refused => bail!("an input was answered {refused:?}"),
        };
        while !matches!(client.next().await?, Update::Scene { tick, tier: Tier::Final { .. }, .. } if tick >= applied)
        {
        }
        Ok(())
    })
}

fn visit(
    gates: &[&str],
    trust: &Trust,
    ticket: &str,
    stay: impl AsyncFnOnce(&mut Client) -> anyhow::Result<()>,
) -> Outcome {
    let began = Instant::now();
    let whole = async {
        // The client gives up sooner, and says why.
        let mut client =
            within(2 * PATIENCE, "no gate let it in", Client::join(gates, trust, ticket)).await??;
        let served = within(PATIENCE, "it was let in, but not served", async {
            let transport = loop {
                if let Update::Connected { transport, .. } = client.next().await? {
                    break transport;
                }
            };
            stay(&mut client).await.map(|()| Outcome::Served { took: began.elapsed(), transport })
        });
        let served = served.await;
        // If this fails, the venue takes the body out by itself.
        _ = tokio::time::timeout(PATIENCE, client.leave()).await;
        served?
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    runtime.map_err(anyhow::Error::from).and_then(|it| it.block_on(whole)).unwrap_or_else(|error| match error
        .downcast_ref()
    {
        Some(Error::TurnedAway { reason: Turnaway::Full | Turnaway::Closed, .. }) => {
            Outcome::KeptOut(error.to_string())
        }
        _ => Outcome::Failed(error.to_string()),
    })
}

async fn within<T>(limit: Duration, otherwise: &str, step: impl Future<Output = T>) -> anyhow::Result<T> {
    tokio::time::timeout(limit, step).await.with_context(|| format!("{otherwise} within {limit:?}"))
}

impl Outcome {
    pub fn is_well(&self) -> bool {
        !matches!(self, Outcome::Failed(_))
    }

    pub fn describe(&self) -> String {
        match self {
            Outcome::Served { took, transport } => {
                format!("served in {} ms, over {transport:?}", took.as_millis())
            }
            Outcome::KeptOut(why) => format!("answered: {why}"),
            Outcome::Failed(why) => format!("FAILED: {why}"),
        }
    }
}
