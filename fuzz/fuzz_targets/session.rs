//! What a gate says to a player who keeps playing. No gate may crash a client, or make it spin.

#![no_main]

use std::time::Duration;

use quayside_client::Session;
use quayside_wire::{MAX_DATAGRAM, Seat};

libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, u16, u8, &[u8])>| {
    let (mut session, mut now) = (Session::new("ticket"), Duration::ZERO);
    session.follow_venue();
    for (deed, wait_ms, kind, contents) in steps {
        now += Duration::from_millis(wait_ms.into());
        if session.needs_gate(now) {
            session.connected(now);
        }
        // A sound header, so that the fuzzer spends its time on what messages mean.
        let header = [[128 + kind % 11, 0, 0].as_slice(), &(contents.len() as u16).to_le_bytes()].concat();
        let _ = session.receive(now, &[&header, contents].concat(), |_| {});
        match deed {
            0 => session.leave(now),
            1 => session.join(now),
            _ => drop(session.act(now, Default::default())),
        }
        let mut packet = Vec::new();
        while session.transmit(now, Seat(0), &mut packet) {
            assert!(std::mem::take(&mut packet).len() <= MAX_DATAGRAM);
        }
        assert!(session.needs_gate(now) || session.next_wake() > now);
    }
});
