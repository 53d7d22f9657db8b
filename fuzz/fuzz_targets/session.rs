//! What a gate says to a player who keeps playing. No gate may crash a client, or make it spin.

#![no_main]

use std::time::Duration;

use quayside_client::{CrowdWish, Session};
use quayside_wire::{
    Down, MAX_DATAGRAM, PlayerId, Pong, Schedule, Seat, Terms, Time, Up, Welcome, envelopes,
};
use quayside_world::{BodyId, Tick};

/// Most of what a gate says is heeded only once the player is in, which random bytes would seldom bring about.
fn let_in(session: &mut Session, now: &mut Duration) {
    let terms = Terms { version: 1, schedule: Schedule { tick: Tick(1), starts: Time(0) }, venue: 0 };
    let (player, body, since, last_input) = (PlayerId(1), BodyId(1), Tick(1), Default::default());
    session.connected(*now);
    while !session.has_entered() {
        let (mut said, mut replies, time) = (Vec::new(), Vec::new(), Time(0) + *now);
        session.transmit(*now, Seat(0), &mut said);
        for message in envelopes(&said).flatten().flat_map(Up::decode) {
            let reply = match message {
                Up::Ping { echo } => Down::Pong(Pong { echo, received: time, sent: time, terms }),
                _ => Down::Welcome(Welcome { attempt: 1, player, body, since, last_input, terms, cluster: 1, world: 1 }),
            };
            reply.encode(Seat(0), &mut replies);
        }
        session.receive(*now, &replies, |_| {}).expect("they are sound");
        *now += Duration::from_millis(100);
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, u16, u8, &[u8])>| {
    let (mut session, mut now) = (Session::new("ticket", Default::default()), Duration::ZERO);
    session.follow_venue();
    session.watch_crowd(CrowdWish::Decode);
    if steps.first().is_some_and(|step| step.0 % 4 != 0) {
        let_in(&mut session, &mut now);
    }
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
