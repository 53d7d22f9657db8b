//! Joins, walks east until that is final, and leaves: `walk GATE CERTIFICATE_HASH TICKET`.

use quayside_client::transport::Trust;
use quayside_client::wire::{Answer, Tier};
use quayside_client::world::{Intent, Stance};
use quayside_client::{Client, Update};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, gate, hash, ticket] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: walk GATE CERTIFICATE_HASH TICKET".into());
    };
    let mut client = Client::join(&[gate], &Trust::Pinned(vec![hash.parse()?]), ticket).await?;
    let started = loop {
        if let Answer::Accepted(tick) = client.act(Intent::new(Stance::Walk, 0, 65)).await? {
            break tick;
        }
    };
    loop {
        if let Update::Scene { tick, tier: Tier::Final { .. }, views, .. } = client.next().await?
            && tick >= started + 30
        {
            println!("a second later I am at {:?}, among {} others", views[0].metres(), views.len() - 1);
            return Ok(client.leave().await?);
        }
    }
}
