//! Round trips between two meshes on loopback, alone and beside a stream of large messages:
//! `cargo run --release --example mesh_echo`.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::message::{PullInputs, Whose};
use quayside_cluster::{Address, Message};
use quayside_host::config::{Ports, Size};
use quayside_host::{Config, keys};
use quayside_server::mesh::Mesh;
use quayside_world::{BodyId, Tick};

const ASKER: Address = Address::Sim(NodeId(0));
const ECHO: Address = Address::Sim(NodeId(1));
const TRIPS: u64 = 4000;
const LARGE_EVERY: u64 = 200;

struct Peer(Poll, Events, Mesh);

impl Peer {
    fn open(config: &Config, me: Address) -> anyhow::Result<Peer> {
        let poll = Poll::new()?;
        let mesh = Mesh::open(config, me, poll.registry())?;
        Ok(Peer(poll, Events::with_capacity(16), mesh))
    }

    /// Sends, waits, and returns the tags that came.
    fn turn(&mut self, to: Address, messages: impl IntoIterator<Item = Message>) -> Vec<u64> {
        let Peer(poll, events, mesh) = self;
        mesh.send(messages.into_iter().map(|message| (to, message)));
        let until = mesh.next_wake().unwrap_or(Instant::now() + Duration::from_millis(100));
        poll.poll(events, Some(until.saturating_duration_since(Instant::now()))).expect("polling works");
        events.iter().for_each(|event| mesh.handle_event(event));
        let mut inbox = Vec::new();
        mesh.receive(&mut inbox);
        let tag = |(_, message)| if let Message::PullInputs(pull) = message { Some(pull.tag) } else { None };
        inbox.into_iter().filter_map(tag).collect()
    }
}

fn letter(tag: u64, bytes: u32) -> Message {
    let only = Some((0..bytes / 4).map(BodyId).collect());
    PullInputs { tag, from: Tick(0), bodies: Whose::Sealed { through: Tick(0), only } }.into()
}

/// Each trip that is timed sets out right behind a large message.
fn time_trips(asker: &mut Peer, large_bytes: u32) -> Vec<Duration> {
    let large = letter(0, large_bytes);
    let mut trip = |tag| {
        let behind_large = tag % LARGE_EVERY == 0;
        let began = Instant::now();
        let mut messages = Vec::from_iter(behind_large.then(|| large.clone()));
        messages.push(letter(tag, 200));
        while !asker.turn(ECHO, messages.drain(..)).contains(&tag) {}
        behind_large.then(|| began.elapsed())
    };
    (1..=TRIPS).filter_map(&mut trip).collect()
}

fn main() -> anyhow::Result<()> {
    let (folder, size) = (tempfile::tempdir()?, Size::for_this_computer(2, 0));
    let mut config = Config::new(folder.path().join("cluster.toml"), size.layout());
    config.place(size, Ports::local())?;
    keys::make_missing(&config)?;
    let (mut asker, mut echo) = (Peer::open(&config, ASKER)?, Peer::open(&config, ECHO)?);
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut tags = Vec::new();
            while !done.load(SeqCst) {
                tags = echo.turn(ASKER, tags.into_iter().map(|tag| letter(tag, 200)));
            }
        });
        for large_bytes in [0, 2 << 20, 16 << 20] {
            let mut trips = time_trips(&mut asker, large_bytes);
            trips.sort();
            let (median, worst) = (trips[trips.len() / 2], trips[trips.len() - 1]);
            println!("behind {large_bytes:>8} bytes: median {median:.0?}, worst {worst:.0?}");
        }
        done.store(true, SeqCst);
    });
    Ok(())
}
