//! A [`Client`] at a gate's real sockets.

// Only there does the kernel say how long a packet has waited.
#![cfg(target_os = "linux")]

use std::thread;
use std::time::{Duration, Instant};

use quayside_client::{Client, Error};
use quayside_transport::{Hub, Identity, Trust};
use quayside_wire::Turnaway;

/// Joins at a gate that is run only from `starved` on, and has no venue behind it.
fn join_at_a_gate(starved: Duration) -> Error {
    let identity = Identity::self_signed();
    let (mut hub, gate) = Hub::listening(([127, 0, 0, 1], 0).into(), &identity, Box::new(|_| None)).unwrap();
    let (trust, started) = (Trust::Pinned(vec![identity.hash()]), Instant::now());
    let player = thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(Client::join(&[gate.to_string()], &trust, "ticket")).err().unwrap()
    });
    while !player.is_finished() {
        if started.elapsed() < starved {
            thread::sleep(Duration::from_millis(10));
            continue;
        }
        hub.wait(Duration::from_millis(10)).unwrap();
        hub.receive(|_, _| {});
        hub.flush();
    }
    player.join().unwrap()
}

#[test]
fn a_newcomer_whose_handshake_waited_too_long_is_told_why_and_when_to_come_back() {
    // Their second call, made at 1.5 s, is by then stale and still wanted, with most of a second to spare for each.
    let error = join_at_a_gate(Duration::from_millis(5_400));
    let Error::TurnedAway { reason: Turnaway::Overloaded, retry_after } = error else { panic!("{error}") };
    assert!((2..4).contains(&retry_after.as_secs()));
}

#[test]
fn a_gate_that_says_nothing_is_not_taken_for_a_busy_one() {
    assert_eq!(join_at_a_gate(Duration::MAX), Error::Unreachable("nothing came back".into()));
}
