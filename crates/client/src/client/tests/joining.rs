//! A [`Client`] at a gate's real sockets.

// Only there does the kernel say how long a packet has waited.
#![cfg(target_os = "linux")]

use std::thread;
use std::time::{Duration, Instant};

use quayside_transport::{Event, Hub, Identity, Transport, Trust};
use quayside_wire::Turnaway;

use crate::{Client, Error};

/// Joins at a gate that is run only from `starved` on, and has no venue behind it. Also gives the transport of each
/// connection over which it heard the player.
fn join_at_a_gate(starved: Duration) -> (Error, Vec<Transport>) {
    let identity = Identity::self_signed();
    let (mut hub, gate) = Hub::listening(([127, 0, 0, 1], 0).into(), &identity, Box::new(|_| None)).unwrap();
    let (trust, started) = (Trust::Pinned(vec![identity.hash()]), Instant::now());
    let player = thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(Client::join(&[gate.to_string()], &trust, "ticket")).err().unwrap()
    });
    let mut heard = Vec::new();
    while !player.is_finished() {
        if started.elapsed() < starved {
            thread::sleep(Duration::from_millis(10));
            continue;
        }
        hub.wait(Duration::from_millis(10)).unwrap();
        hub.receive(|id, event| {
            heard.extend((matches!(event, Event::Message(..)) && !heard.contains(&id)).then_some(id))
        });
        hub.flush();
    }
    (player.join().unwrap(), heard.iter().map(|id| id.transport()).collect())
}

#[test]
fn a_newcomer_whose_handshake_waited_too_long_is_told_why_and_when_to_come_back() {
    // Their second call, made at 1.5 s, is by then stale and still wanted, with most of a second to spare for each.
    let (error, _) = join_at_a_gate(Duration::from_millis(5_400));
    let Error::TurnedAway { reason: Turnaway::Overloaded, retry_after } = error else { panic!("{error}") };
    assert!((2..4).contains(&retry_after.as_secs()));
}

#[test]
fn a_gate_that_says_nothing_is_not_taken_for_a_busy_one() {
    assert_eq!(join_at_a_gate(Duration::MAX).0, Error::Unreachable("nothing came back".into()));
}

/// To the player, that is just what a firewall does that cuts UDP flows.
#[test]
fn after_three_connections_that_open_and_fall_silent_a_player_tries_a_websocket() {
    let (_, transports) = join_at_a_gate(Duration::ZERO);
    assert!(transports.contains(&Transport::WebSocket), "{transports:?}");
}
