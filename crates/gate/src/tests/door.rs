use quayside_cluster::protocol::address::{DirectorId, GateId};
use quayside_cluster::protocol::message::{Movers, Relief};
use quayside_cluster::{Address, Part};
use quayside_wire::{Down, PartName, Reason, Seat, Section, Turnaway, Up, VERSION, read_venue, venue_tag};
use quayside_world::{Block, BodyId, Bounds, InputNumber};

use super::frames::assert_consecutive;
use super::inputs::input;
use super::rig::{Rig, hello, moved_on, ms, ticket};
use super::small_venue;
use crate::{Carrier, ConnectionId};

fn closed_for(rig: &Rig, connection: u32, seat: Seat) -> Option<Reason> {
    rig.heard_on(connection, seat).find_map(|(_, message)| match message {
        Down::Close(close) => Some(close.reason),
        _ => None,
    })
}

fn gets_frames(rig: &mut Rig, connection: u32, seat: Seat) -> bool {
    rig.packets.clear();
    rig.run(ms(200));
    rig.heard_on(connection, seat).any(|(_, message)| matches!(message, Down::Frame(_)))
}

#[test]
fn each_offence_gets_its_reason_and_ends_only_its_own_connection() {
    let mut rig = small_venue();
    rig.admit(1..=5);
    rig.say(2, Seat(0), input(1, 1, rig.tick()));
    rig.say(3, Seat(0), Up::Leave { body: BodyId(1) });
    rig.say_bytes(4, &[3, 0, 0, 200, 0, 1]);
    rig.say_bytes(5, &[99, 0, 0, 0, 0]);
    for (connection, version, ticket) in [(6, VERSION + 1, ticket(6)), (7, VERSION, ticket(7) + "A")] {
        rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Datagrams);
        rig.say(connection, Seat(0), input(1, 1, rig.tick()));
        rig.say(connection, Seat(0), hello(version, 1, &ticket));
    }
    rig.run(ms(100));

    rig.closes.sort_by_key(|&(connection, _)| connection);
    let reasons: Vec<_> = rig.closes.iter().map(|&(_, reason)| reason).collect();
    use Reason::*;
    assert_eq!(reasons, [Forbidden, Forbidden, Malformed, Malformed, Version, BadTicket]);
    assert!(rig.answered.is_empty() && gets_frames(&mut rig, 1, Seat(0)));
}

#[test]
fn a_hostile_seat_does_not_harm_those_who_share_its_connection() {
    let mut rig = small_venue();
    rig.gate.frontends[0].opened(rig.now, ConnectionId(0), Carrier::Stream);
    (1..=30).for_each(|player| rig.hello(0, Seat(player as u16), 1, player));
    rig.run(ms(500));
    for number in 1..2000 {
        rig.say(0, Seat(2), input(1, 1, rig.tick()));
        rig.say_bytes(0, &[3, 3, 0, 1, 0, 0]);
        rig.say(0, Seat(4), input(4, number, rig.tick()));
    }
    rig.say(0, Seat(1), input(1, 2, rig.tick()));
    rig.run(ms(100));

    assert_eq!(
        [1, 2, 3].map(|seat| closed_for(&rig, 0, Seat(seat))),
        [None, Some(Reason::Forbidden), Some(Reason::Malformed)]
    );
    let own: Vec<_> = rig.answered.keys().filter(|(body, _)| body.0 == 1).collect();
    assert_eq!(own, [&(BodyId(1), InputNumber(2))]);
    assert!(rig.closes.is_empty() && gets_frames(&mut rig, 0, Seat(1)));
    assert!(rig.packets.len() <= 7, "the seats' frames travel together");
}

#[test]
fn stray_copies_of_old_messages_neither_bring_a_player_back_nor_throw_them_out() {
    let mut rig = small_venue();
    rig.admit([1]);
    for _ in 0..2 {
        rig.packets.clear();
        rig.say(1, Seat(0), Up::Leave { body: BodyId(1) });
        rig.run(ms(50));
        assert!(rig.heard(1).any(|(_, message)| message == Down::Left { body: BodyId(1) }));
    }
    rig.hello(1, Seat(0), 1, 1);
    assert!(!gets_frames(&mut rig, 1, Seat(0)));

    rig.hello(1, Seat(0), 2, 2);
    rig.run(ms(200));
    rig.say(1, Seat(0), input(1, 9, rig.tick()));
    rig.say(1, Seat(0), Up::Leave { body: BodyId(1) });
    rig.say(1, Seat(0), Up::Bye { attempt: 1 });
    assert!(gets_frames(&mut rig, 1, Seat(0)) && rig.answered.is_empty());
}

#[test]
fn a_stray_message_about_the_body_before_last_throws_nobody_out_and_moves_nothing() {
    let mut rig = small_venue();
    rig.admit([1]);
    for next in [2, 3] {
        rig.say(1, Seat(0), Up::Leave { body: BodyId(next - 1) });
        rig.run(ms(100));
        rig.hello(1, Seat(0), next, next);
        rig.run(ms(200));
    }
    rig.say(1, Seat(0), input(1, 9, rig.tick()));
    rig.say(1, Seat(0), Up::Leave { body: BodyId(1) });
    assert!(gets_frames(&mut rig, 1, Seat(0)) && rig.answered.is_empty() && rig.closes.is_empty());

    rig.say(1, Seat(0), input(4, 1, rig.tick()));
    rig.run(ms(100));
    assert_eq!(rig.closes, [(ConnectionId(1), Reason::Forbidden)]);
}

#[test]
fn a_player_who_connects_again_replaces_their_old_seat() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.gate.frontends[0].opened(rig.now, ConnectionId(9), Carrier::Datagrams);
    rig.hello(9, Seat(0), 2, 1);
    assert!(gets_frames(&mut rig, 9, Seat(0)));
    assert_eq!(rig.closes, [(ConnectionId(1), Reason::Displaced)]);
}

#[test]
fn a_player_who_is_turned_away_is_told_why_each_time_they_ask() {
    let mut rig = small_venue();
    rig.admit([500]);
    rig.hello(500, Seat(0), 1, 500);
    rig.run(ms(10));
    let full = |message: &Down| matches!(message, Down::TurnedAway(it) if it.reason == Turnaway::Full && it.retry_ms > 0);
    assert_eq!(rig.heard(500).filter(|(_, message)| full(message)).count(), 2);
}

#[test]
fn the_silent_and_the_bodiless_are_closed_but_a_pause_of_the_gate_closes_nobody() {
    let mut rig = small_venue();
    rig.admit(1..=3);
    rig.gate.frontends[0].opened(rig.now, ConnectionId(9), Carrier::Stream);
    rig.now = rig.now + ms(40_000);
    rig.run(ms(1000));
    assert!(rig.closes.is_empty());

    rig.crowd.homes.remove(2);
    for _ in 0..32 {
        [1, 3, 9].into_iter().for_each(|connection| rig.say(connection, Seat(0), Up::Ping { echo: 0 }));
        rig.run(ms(1000));
    }
    rig.closes.sort_by_key(|&(connection, _)| connection);
    assert_eq!(rig.closes, [2, 9].map(|id| (ConnectionId(id), Reason::Idle)));
    assert_eq!(closed_for(&rig, 3, Seat(0)), Some(Reason::ShownOut));

    // That connection stays for a while, as its player may want answers or a new body.
    rig.run(ms(15_000));
    assert_eq!(rig.closes[2..], [(ConnectionId(3), Reason::Idle)]);
}

#[test]
fn a_draining_gate_asks_players_to_move_and_serves_them_until_they_do() {
    let mut rig = small_venue();
    rig.admit([1, 2]);
    rig.gate.drain();
    assert!(
        gets_frames(&mut rig, 1, Seat(0))
            && rig.heard(1).any(|(_, message)| matches!(message, Down::Move { .. }))
    );
    rig.say(1, Seat(0), input(1, 1, rig.tick()));
    rig.gate.frontends[0].closed(ConnectionId(1));
    rig.admit([3]);
    assert!(rig.answered.len() == 1 && !rig.gate.is_drained());
    rig.run(ms(2000));
    assert!(rig.gate.is_drained());
    assert_eq!([2, 3].map(|player| closed_for(&rig, player, Seat(0))), [Some(Reason::Draining); 2]);
}

fn is_ready(rig: &mut Rig, connection: u32, player: u32) -> bool {
    rig.packets.clear();
    rig.say(connection, Seat(0), Up::StandBy { ticket: &ticket(player) });
    rig.run(ms(10));
    rig.heard(connection).any(|(_, message)| message == Down::Ready)
}

#[test]
fn a_ticket_keeps_one_standby_which_gets_no_frames_until_it_says_hello() {
    let mut rig = small_venue();
    (8..=9).for_each(|connection| {
        rig.gate.frontends[0].opened(rig.now, ConnectionId(connection), Carrier::Datagrams)
    });
    assert!(is_ready(&mut rig, 8, 1) && is_ready(&mut rig, 9, 1));
    assert_eq!(rig.closes, [(ConnectionId(8), Reason::Displaced)]);
    for _ in 0..3 {
        rig.run(ms(20_000));
        assert!(is_ready(&mut rig, 9, 1) && !gets_frames(&mut rig, 9, Seat(0)));
    }
    assert_eq!(rig.gate.players(), 0);
    assert!(
        std::iter::from_fn(|| rig.gate.frontends[0].poll_recount())
            .any(|count| count == (ConnectionId(9), 1))
    );
    rig.hello(9, Seat(0), 2, 1);
    assert!(gets_frames(&mut rig, 9, Seat(0)));
}

#[test]
fn a_gate_that_is_cut_off_or_leaving_is_not_ready_and_a_forger_cannot_stand_by() {
    let mut rig = small_venue();
    (1..=2).for_each(|connection| {
        rig.gate.frontends[0].opened(rig.now, ConnectionId(connection), Carrier::Datagrams)
    });
    rig.say(2, Seat(0), Up::StandBy { ticket: &(ticket(2) + "A") });
    assert!(is_ready(&mut rig, 1, 1));
    rig.lose = Box::new(|_, _| true);
    rig.run(ms(800));
    assert!(!is_ready(&mut rig, 1, 1));
    rig.gate.drain();
    rig.run(ms(10));
    assert_eq!(rig.closes, [(ConnectionId(2), Reason::BadTicket), (ConnectionId(1), Reason::Draining)]);
}

#[test]
fn a_hushed_player_gets_answers_and_final_ticks_and_nothing_else() {
    let mut rig = small_venue();
    rig.admit([1, 2]);
    rig.say(1, Seat(0), moved_on(2, None));
    rig.say(2, Seat(0), moved_on(1, None));
    rig.say(1, Seat(0), input(1, 1, rig.tick()));
    assert!(gets_frames(&mut rig, 1, Seat(0)));
    let is_final = |section: Section<quayside_wire::Heading>| matches!(section, Section::Scene(scene) if scene.is_final());
    assert!(rig.heard(1).all(|(_, message)| match message {
        Down::Frame(frame) => frame.sections().all(is_final),
        other => matches!(other, Down::Answers(..)),
    }));
    assert_consecutive(&Vec::from_iter(rig.scenes(1).map(|(_, scene)| scene.tick)), 6);
    assert!(rig.heard(1).any(|(_, message)| matches!(message, Down::Answers(..))));
    assert!(rig.scenes(2).any(|(_, scene)| !scene.is_final()));
}

#[test]
fn a_relieved_gate_asks_each_player_in_turn_to_move_and_keeps_those_who_will_not() {
    let mut rig = small_venue();
    rig.admit([1, 2, 3]);
    let asked = |rig: &Rig, player| {
        rig.heard(player).filter(|(_, message)| *message == Down::Move { address: "there:1" }).count()
    };
    for referrals in 1..=3 {
        rig.tell(
            Address::Director(DirectorId(0)),
            Relief { gate: GateId(1), address: "there:1".into(), who: Movers::Some(1) }.into(),
        );
        rig.run(ms(5));
        let times = [1, 2, 3].map(|player| asked(&rig, player));
        assert_eq!((times.iter().sum(), times.iter().max()), (referrals, Some(&1)));
    }
    rig.run(ms(5000));
    assert!([1, 2, 3].into_iter().all(|player| gets_frames(&mut rig, player, Seat(0))));
}

#[test]
fn a_changed_venue_is_announced_and_can_be_fetched_however_long_it_is() {
    let mut rig = small_venue();
    rig.admit([1]);
    let mut venue = rig.crowd.venue.clone();
    venue.blocks.extend((0..500).map(|height| Block {
        rect: Bounds::from_metres([0.0, 0.0, 1.0, 1.0]),
        height,
        underside: 0,
    }));
    (rig.cluster_state.version, rig.cluster_state.venue) = (2, venue.clone().into());
    rig.packets.clear();
    rig.run(ms(200));
    let tag = rig
        .heard(1)
        .find_map(|(_, message)| if let Down::Welcome(it) = message { Some(it.terms.venue) } else { None });

    let mut ask = |name| {
        rig.packets.clear();
        rig.say(1, Seat(0), Up::AskVenue { name });
        rig.run(ms(100));
        let reply = rig.heard(1).find_map(|(_, message)| match message {
            Down::VenueRoot(root) => Some((root.depth, root.bytes.to_vec())),
            Down::VenuePart(part) => Some((0, part.bytes.to_vec())),
            _ => None,
        });
        reply.unwrap()
    };
    let (depth, names) = ask(PartName::ROOT);
    assert_eq!(depth, 1);
    let description = Vec::from_iter(PartName::all_in(&names).flat_map(|name| ask(name).1));
    assert_eq!((tag, read_venue(&description)), (Some(venue_tag(&description)), Ok(venue)));
}

/// Mangles real packets, and sends well-formed ones with wild values, on seats of every state.
#[test]
fn no_bytes_from_a_player_crash_the_gate_or_touch_another_player() {
    let mut random = fastrand::Rng::with_seed(11);
    let mut rig = small_venue();
    rig.admit([1]);
    let tickets = [2, 3, 4, 500].map(ticket);
    for step in 0..60_000 {
        let connection = random.u32(2..5);
        if random.u8(..) < 2 {
            rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Stream);
        }
        let wild = [0, 1, 2, 3, 4, rig.tick().0 - 12, u64::from(u32::MAX), u64::MAX, random.u64(..)];
        let [a, b] = [(); 2].map(|()| wild[random.usize(..wild.len())]);
        let (tick, body) = (quayside_world::Tick(a), BodyId(b as u32));
        let message = match random.u8(..12) {
            0 => hello(VERSION, step / 300, &tickets[random.usize(..4)]),
            1 => Up::Ping { echo: a },
            2 if random.u8(..) < 9 => Up::Leave { body },
            3 => Up::AskExact { tick, body },
            4 => Up::AskVenue { name: PartName(a) },
            5 => Up::Bye { attempt: a as u32 },
            _ => input(connection, b as u32, tick),
        };
        let mut packet = Vec::new();
        message.encode(Seat(random.u16(..2)), &mut packet);
        if random.u8(..) < 2 {
            let at = random.usize(..packet.len());
            packet[at] = random.u8(..);
        }
        rig.say_bytes(connection, &packet);
        if step % 10 == 0 {
            rig.run(ms(1));
        }
    }
    assert!(!rig.answered.is_empty() && rig.answered.keys().all(|(body, _)| body.0 != 1));
    assert!(gets_frames(&mut rig, 1, Seat(0)));
}

#[test]
fn a_client_of_another_protocol_is_told_which_side_to_upgrade() {
    for (version, advice) in
        [(2, "upgrade the client"), (3, "upgrade the client"), (VERSION + 1, "the venue needs an upgrade")]
    {
        let mut rig = small_venue();
        rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
        rig.say(1, Seat(0), hello(version, 1, &ticket(1)));
        rig.run(ms(100));
        let mut messages =
            rig.packets.iter().flat_map(|(.., packet)| quayside_wire::envelopes(packet).flatten());
        let Ok(Some(Down::Close(close))) = Down::decode(messages.next().unwrap()) else { panic!("no Close") };
        assert!(close.reason == Reason::Version && close.why.contains(advice), "{close:?}");
        assert!(close.why.contains(&format!("protocol {VERSION}, and the client {version}")), "{close:?}");
    }
}
