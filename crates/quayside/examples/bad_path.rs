//! What players get from a running venue over a path that is really bad, so that congestion control feels it:
//!
//! `cargo run --release --example bad_path -- --config show/cluster.toml --round-trip-ms 300 --loss 0.02`
//!
//! Each has a UDP relay of its own, stands in the pit, and sends 30 inputs a second. Times are beyond the
//! path's own delay. Nothing is left out for having been lost, so an answer's time includes any repeats.

#[path = "../../transport/examples/cost/relay.rs"]
mod relay;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use quayside_client::transport::Route;
use quayside_client::{Client, Update};
use quayside_host::keys::certificate;
use quayside_host::{Config, keys};
use quayside_wire::{Answer, Area, PlayerId, TICK, Ticket, Tier, Time};
use quayside_world::{Intent, Stance, Tick};
use tokio::task::{JoinSet, LocalSet, spawn_local};

/// For the clock to be learnt, and the body to appear.
const SETTLE_FOR: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Options {
    #[arg(long)]
    config: PathBuf,
    #[arg(long, default_value_t = 10)]
    players: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[command(flatten)]
    path: relay::Path,
}

#[derive(Default)]
struct Lane {
    ages: Vec<Duration>,
    ticks: BTreeSet<(u64, Tick)>,
    bodies: usize,
}

#[derive(Default)]
struct Seen {
    provisional: Lane,
    finals: Lane,
    answers: Vec<Duration>,
    accepted: usize,
    reconnections: usize,
    /// How many bodies each player could draw at the end.
    crowds: Vec<usize>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let (options, seen) = (Rc::new(Options::parse()), Rc::new(RefCell::new(Seen::default())));
    let everyone = async {
        let mut players = JoinSet::new();
        for player in 0..options.players {
            players.spawn_local(play(options.clone(), player, seen.clone()));
        }
        players.join_all().await.into_iter().collect::<anyhow::Result<()>>()
    };
    LocalSet::new().run_until(everyone).await?;

    let (seen, one_way) = (seen.take(), options.path.one_way());
    let due = (options.players * options.seconds * quayside_world::TICKS_PER_SECOND) as f64;
    for (name, lane) in [("provisional", seen.provisional), ("final", seen.finals)] {
        let (share, bodies) = (100.0 * lane.ticks.len() as f64 / due, lane.bodies / lane.ages.len().max(1));
        println!("{name:<12} {}; {share:.1}% of ticks, {bodies} bodies each", spread(lane.ages, one_way));
    }
    let accepted = 100.0 * seen.accepted as f64 / seen.answers.len() as f64;
    println!("{:<12} {}; {accepted:.2}% accepted", "answers", spread(seen.answers, 2 * one_way));
    println!("{:<12} {:?} bodies", "whole crowd", seen.crowds);
    println!("{} reconnections", seen.reconnections);
    Ok(())
}

async fn play(options: Rc<Options>, player: u64, seen: Rc<RefCell<Seen>>) -> anyhow::Result<()> {
    let config = Config::load(&options.config)?;
    let (_, address) = config.gates().next().context("the venue has no gate")?;
    let relay = options.path.relay_to(Route::resolve(address)?.address)?;
    let ticket = Ticket::new(PlayerId(u64::MAX - player), Area::Zone("pit".into()), Time::NEVER);
    let ticket = keys::ticket_issuer(&config)?.issue(&ticket);
    let mut client = Client::join(&[relay.to_string()], &certificate::trust(&config)?, &ticket).await?;

    client.watch_crowd(true);

    let (from, mut beat) = (Instant::now() + SETTLE_FOR, tokio::time::interval(TICK));
    while from.elapsed() < Duration::from_secs(options.seconds) {
        tokio::select! {
            _ = beat.tick() => if Instant::now() >= from {
                spawn_local(note_answer(client.act(Intent::new(Stance::Walk, player as u8, 20)), seen.clone()));
            },
            update = client.next() => if Instant::now() >= from {
                seen.borrow_mut().note(&client, player, update?);
            },
        }
    }
    let mut figures = Vec::new();
    client.crowd(&mut figures);
    seen.borrow_mut().crowds.push(figures.len());
    Ok(client.leave().await?)
}

async fn note_answer<E>(answer: impl Future<Output = Result<Answer, E>>, seen: Rc<RefCell<Seen>>) {
    let sent = Instant::now();
    let accepted = matches!(answer.await, Ok(Answer::Accepted(_)));
    let mut seen = seen.borrow_mut();
    seen.answers.push(sent.elapsed());
    seen.accepted += usize::from(accepted);
}

impl Seen {
    fn note(&mut self, client: &Client, player: u64, update: Update) {
        let (lane, tick, views) = match update {
            Update::Scene { tick, tier: Tier::Own { .. }, views, .. } => (&mut self.provisional, tick, views),
            Update::Scene { tick, tier: Tier::Final { .. }, views, .. } => (&mut self.finals, tick, views),
            other => return self.reconnections += usize::from(other == Update::Reconnecting),
        };
        lane.ages.extend(client.start_of(tick).map(|start| start.elapsed()));
        lane.ticks.insert((player, tick));
        lane.bodies += views.len();
    }
}

fn spread(mut times: Vec<Duration>, less: Duration) -> String {
    times.sort_unstable();
    let at = |share: f64| {
        let time = times.get((times.len().saturating_sub(1) as f64 * share) as usize);
        time.map_or(0, |time| time.saturating_sub(less).as_millis())
    };
    format!("p50 {} ms, p99 {}, worst {}", at(0.5), at(0.99), at(1.0))
}
