//! A stand-in for a gate, at real sockets.

use std::future::Future;
use std::thread;
use std::time::{Duration, Instant};

use quayside_transport::{Event, Hub, Identity, Trust};
use quayside_wire::{Down, PlayerId, Pong, Schedule, Terms, Time, Up, Welcome, envelopes};
use quayside_world::{BodyId, InputNumber, Tick};

const TERMS: Terms = Terms { version: 1, schedule: Schedule { tick: Tick(0), starts: Time(0) }, venue: 0 };

pub fn welcome(attempt: u32) -> Down<'static> {
    let (player, body, since, last_input) = (PlayerId(1), BodyId(1), Tick(0), InputNumber(0));
    Down::Welcome(Welcome { attempt, player, body, since, last_input, terms: TERMS, cluster: 1, world: 1 })
}

pub fn pong(echo: u64) -> Down<'static> {
    Down::Pong(Pong { echo, received: Time(echo), sent: Time(echo), terms: TERMS })
}

/// Serves until `player` ends, who is given the gate's address. What `reply` gives for one message goes in one packet.
pub fn serve<Play: Future<Output: Send + 'static>>(
    player: impl FnOnce(Vec<String>, Trust) -> Play + Send + 'static,
    mut reply: impl FnMut(Up) -> Vec<Down<'static>>,
) -> Play::Output {
    let identity = Identity::self_signed();
    let (mut hub, gate) = Hub::listening(([127, 0, 0, 1], 0).into(), &identity, Box::new(|_| None)).unwrap();
    let (trust, began) = (Trust::Pinned(vec![identity.hash()]), Instant::now());
    let player = thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(player(vec![gate.to_string()], trust))
    });
    while !player.is_finished() {
        assert!(began.elapsed() < Duration::from_secs(90), "the player is still waiting");
        let mut packets = Vec::new();
        hub.receive(|id, event| {
            let Event::Message(packet, _) = event else { return };
            for envelope in envelopes(packet).flatten() {
                let mut packet = Vec::new();
                reply(Up::decode(envelope).unwrap())
                    .iter()
                    .for_each(|it| it.encode(envelope.seat, &mut packet));
                packets.extend((!packet.is_empty()).then_some((id, packet)));
            }
        });
        packets.iter().for_each(|(id, packet)| hub.send(*id, packet));
        hub.flush();
        hub.wait(Duration::from_millis(1)).unwrap();
    }
    player.join().unwrap()
}
