//! What strangers and ticket-holders can cost the others (P11).

use quayside_wire::{
    Area, Down, PlayerId, Purpose, Reason, Seat, SessionId, Stamped, Ticket, TicketIssuer, Time, Up, VERSION,
};
use quayside_world::{BodyId, InputNumber, Intent};

use super::crowd::Crowd;
use super::inputs::input;
use super::rig::{Rig, hello, moved_on, ms, ticket};
use crate::{Carrier, ConnectionId};

fn venue() -> Rig {
    Rig::new(Crowd::scattered(1, 0, &[(600, [2.0, 2.0, 20.0, 20.0])]), 1)
}

fn open(rig: &mut Rig, connection: u32) {
    rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Stream);
}

fn burst(rig: &mut Rig, player: u32, first: u32) {
    burst_from(rig, player, Seat(0), first);
}

fn burst_from(rig: &mut Rig, player: u32, seat: Seat, first: u32) {
    for message in 0..5 {
        let stamp = |nth| Stamped {
            number: InputNumber(64 * (first + 60 * message + nth)),
            tick: rig.tick(),
            intent: Intent::default(),
        };
        rig.say(player, seat, Up::Inputs { body: BodyId(player), inputs: (1..=60).map(stamp).collect() });
    }
}

#[test]
fn a_stranger_is_told_little_however_much_it_asks() {
    let mut rig = venue();
    open(&mut rig, 1);
    (0..50_000).for_each(|echo| rig.say(1, Seat(0), Up::Ping { echo }));
    rig.run(ms(10));
    assert!((1..=100).contains(&rig.heard(1).count()));
    assert_eq!(rig.closes, [(ConnectionId(1), Reason::Flood)]);
}

#[test]
fn one_ticket_earns_one_players_allowance_on_a_few_connections() {
    let (mut rig, ticket) = (venue(), ticket(1));
    for connection in 0..50 {
        open(&mut rig, connection);
        (0..3).for_each(|seat| rig.say(connection, Seat(seat), Up::StandBy { ticket: &ticket }));
        rig.run(ms(400));
        while let Some((_, players)) = rig.gate.frontends[0].poll_recount() {
            assert_eq!(players, 1);
        }
    }
    assert_eq!(rig.closes.len(), 46);
}

#[test]
fn saying_hello_again_earns_no_more_inputs() {
    let mut rig = venue();
    rig.admit([1]);
    for attempt in 2..12 {
        burst(&mut rig, 1, 300 * attempt);
        rig.hello(1, Seat(0), attempt, 1);
        rig.run(ms(100));
    }
    assert!((300..=360).contains(&rig.answered.len()), "{}", rig.answered.len());
}

#[test]
fn cover_and_hello_by_turns_have_a_ticket_checked_no_more_often_than_other_hellos() {
    let mut rig = venue();
    rig.admit([1]);
    let closed_at = (1..=200).find(|&attempt| {
        rig.say(1, Seat(0), moved_on(attempt + 1, Some(1)));
        rig.hello(1, Seat(0), attempt + 1, 1);
        rig.run(ms(10));
        rig.heard(1)
            .any(|(_, message)| matches!(message, Down::Close(close) if close.reason == Reason::Flood))
    });
    // 30 at once, and 10 a second.
    assert!(matches!(closed_at, Some(31..=35)), "closed at hello {closed_at:?} of 200");
}

#[test]
fn inputs_that_the_log_leaves_unanswered_do_not_crowd_out_another_players() {
    let mut rig = venue();
    rig.admit(1..=400);
    rig.lose = Box::new(|_, message| matches!(message, quayside_cluster::Message::Answers(_)));
    (2..=400).for_each(|player| burst(&mut rig, player, 0));
    rig.say(1, Seat(0), input(1, 1, rig.tick()));
    rig.run(ms(10));
    assert!(rig.answered.len() > 60_000 && rig.answered.contains_key(&(BodyId(1), InputNumber(1))));
}

#[test]
fn a_hello_does_not_wait_behind_a_flood_of_forged_ones() {
    let mut rig = venue();
    let forged =
        TicketIssuer::from_secret([8; 32]).issue(&Ticket::new(PlayerId(9), Area::Anywhere, Time::NEVER));
    for connection in 100..120 {
        open(&mut rig, connection);
        (0..500).for_each(|seat| rig.say(connection, Seat(seat), hello(VERSION, 1, &forged)));
    }
    open(&mut rig, 1);
    rig.hello(1, Seat(0), 1, 1);
    rig.run(ms(30));
    assert!(rig.heard(1).any(|(_, message)| matches!(message, Down::Welcome(_))));
    assert!(rig.closes.contains(&(ConnectionId(100), Reason::Flood)));
}

#[test]
fn hundreds_who_share_a_connection_come_in_on_their_first_hello() {
    let mut rig = venue();
    open(&mut rig, 0);
    for player in 0..600 {
        rig.hello(0, Seat(player as u16), 1, player);
        (0..4).for_each(|echo| rig.say(0, Seat(player as u16), Up::Ping { echo }));
    }
    rig.run(ms(150));
    assert_eq!(
        (rig.gate.players(), rig.gate.frontends[0].poll_recount()),
        (600, Some((ConnectionId(0), 600)))
    );
}

#[test]
fn sessions_that_have_been_replaced_share_one_players_allowance() {
    let (mut rig, ticket) = (venue(), ticket(1));
    open(&mut rig, 1);
    for id in 0..20 {
        let (session, purpose) = (SessionId(id), Purpose::Join);
        rig.say(
            1,
            Seat(id as u16),
            Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket: &ticket },
        );
        rig.run(ms(100));
    }
    for seat in 0..19 {
        burst_from(&mut rig, 1, Seat(seat), 300 * u32::from(seat));
        rig.run(ms(50));
    }
    assert!((300..=360).contains(&rig.answered.len()), "{}", rig.answered.len());
}
