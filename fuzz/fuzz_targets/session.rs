//! What a gate says to a player who keeps playing. No gate may crash a client, or make it spin.

#![no_main]

use std::time::Duration;

use quayside_client::Session;
use quayside_wire::{MAX_DATAGRAM, Seat};

libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, u16, u8, &[u8])>| {
    let (mut session, mut now) = (Session::new("ticket", Default::default()), Duration::ZERO);
    session.follow_venue();
    for (deed, wait_ms, kind, contents) in steps {
        now += Duration::from_millis(wait_ms.into());
        // A sound header, so that the fuzzer spends its time on what messages mean.
        let header = [[128 + kind % 48, 0, 0].as_slice(), &(contents.len() as u16).to_le_bytes()].concat();
        let heard = [&header, contents].concat();
        let _ = if deed == 2 {
            session.receive_from_standby(now, &heard, |_| {})
        } else {
            session.receive(now, &heard, |_| {})
        };
        match deed {
            0 => session.leave(now),
            1 => session.join(now),
            _ => drop(session.act(now, Default::default())),
        }
        assert!(std::iter::from_fn(|| session.connection_action(now)).take(9).count() < 9);
        let mut packet = Vec::new();
        for write in [Session::transmit, Session::transmit_to_standby, Session::transmit_to_old_gate] {
            while write(&mut session, now, Seat(0), &mut packet) {
                assert!(std::mem::take(&mut packet).len() <= MAX_DATAGRAM);
            }
        }
        assert!(session.next_wake() > now);
    }
});
