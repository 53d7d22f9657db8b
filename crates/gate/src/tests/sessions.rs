//! One ticket, in several sessions and on several connections.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::calls::{Sanction, Sanctions};
use quayside_cluster::protocol::ids::{Epoch, SessionKey};
use quayside_cluster::protocol::message::{SessionEnd, SessionReply};
use quayside_wire::{Answer, Down, PlayerId, Purpose, Reason, Refusal, Seat, SessionId, Up, VERSION};
use quayside_world::{BodyId, InputNumber};

use super::inputs::input;
use super::rig::{Rig, ms, roles, ticket};
use super::small_venue;
use crate::{Carrier, ConnectionId};

impl Rig {
    /// Player 1 says hello on a new connection.
    pub(super) fn connect(&mut self, connection: u32, session: u64, attempt: u32, purpose: Purpose) {
        self.gate.frontends[0].opened(self.now, ConnectionId(connection.into()), Carrier::Datagrams);
        let (session, ticket) = (SessionId(session), &ticket(1));
        self.say(connection, Seat(0), Up::Hello { version: VERSION, attempt, session, purpose, ticket });
    }

    /// On a connection that is open, as a client does until it is answered.
    fn greet(&mut self, connection: u32, session: u64, purpose: Purpose) {
        let (session, ticket) = (SessionId(session), &ticket(1));
        self.say(connection, Seat(0), Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket });
    }

    fn is_welcomed(&self, connection: u32) -> bool {
        self.heard(connection).any(|(_, it)| matches!(it, Down::Welcome(_)))
    }

    fn sanction(&mut self, sanction: Sanction) {
        let news = Sanctions { after: Some(0), sanctions: vec![(PlayerId(1), sanction)], count: 1 };
        self.tell(Address::Log(Group::Control, ReplicaId(0)), news.into());
    }

    pub(super) fn answers_on(&self, connection: u32) -> Vec<(u32, Answer)> {
        let answers = self.heard(connection).flat_map(|(_, message)| match message {
            Down::Answers(_, answers) => answers,
            _ => Vec::new(),
        });
        answers.map(|(number, answer)| (number.0, answer)).collect()
    }
}

#[test]
fn of_two_sessions_at_one_gate_the_older_is_told_and_each_gets_only_its_own_answers() {
    let mut rig = small_venue();
    rig.admit([1]);
    let tick = rig.tick();
    rig.lose = Box::new(|_, message| matches!(message, quayside_cluster::Message::Answers(_)));
    rig.say(1, Seat(0), input(1, 1, tick));
    rig.connect(9, 1, 1, Purpose::Join);
    rig.run(ms(50));
    rig.lose = Box::new(|_, _| false);
    rig.run(ms(200));
    let later = rig.tick();
    rig.say(1, Seat(0), input(1, 2, later));
    rig.run(ms(50));
    [1, 1001].into_iter().for_each(|number| rig.say(9, Seat(0), input(1, number, later)));
    rig.run(ms(200));

    assert!(rig.heard(1).any(|(_, it)| matches!(it, Down::Close(close) if close.reason == Reason::Replaced)));
    assert_eq!(rig.answers_on(1), [(1, Answer::Accepted(tick)), (2, Answer::Refused(Refusal::Absent))]);
    assert_eq!(rig.answers_on(9), [(1, Answer::TooOldToTell), (1001, Answer::Accepted(later))]);
}

#[test]
fn a_hello_that_is_read_late_does_not_take_the_seat_of_its_sessions_later_one() {
    for wait in [0, 100] {
        let mut rig = small_venue();
        rig.connect(8, 0, 2, Purpose::Resume { last_input: InputNumber(0) });
        rig.run(ms(wait));
        rig.connect(9, 0, 1, Purpose::Join);
        rig.run(ms(100));
        assert_eq!((&rig.closes[..], rig.gate.players()), (&[(ConnectionId(9), Reason::Displaced)][..], 1));
    }
}

#[test]
fn a_resend_after_leaving_gets_its_answer() {
    let mut rig = small_venue();
    rig.admit([1]);
    let tick = rig.tick();
    rig.say(1, Seat(0), input(1, 1, tick));
    rig.say(1, Seat(0), Up::Leave { body: BodyId(1) });
    rig.run(ms(2000));
    rig.packets.clear();
    rig.say(1, Seat(0), input(1, 1, tick));
    rig.say(1, Seat(0), input(2, 1, tick));
    rig.run(ms(100));
    assert_eq!((rig.answers_on(1), rig.answered.len()), (vec![(1, Answer::Accepted(tick))], 1));
}

#[test]
fn a_seat_that_the_log_calls_one_too_many_is_closed() {
    let mut rig = small_venue();
    rig.admit([1, 2]);
    let session = SessionKey { player: PlayerId(1), id: SessionId(0) };
    let surplus = vec![(BodyId(1), session), (BodyId(2), session)];
    let control = Address::Log(Group::Control, ReplicaId(0));
    rig.tell(control, SessionReply { surplus, ..SessionReply::default() }.into());
    rig.run(ms(50));
    let is_displaced = |connection| {
        rig.heard(connection)
            .any(|(_, it)| matches!(it, Down::Close(close) if close.reason == Reason::Displaced))
    };
    assert_eq!([1, 2].map(is_displaced), [true, false]);
}

#[test]
fn a_session_that_the_log_does_not_know_is_told_at_once_that_its_inputs_are_too_old_to_tell() {
    for end in [SessionEnd::Unknown, SessionEnd::Lost(BodyId(1)), SessionEnd::Lost(BodyId(2))] {
        let mut rig = small_venue();
        rig.lose = Box::new(
            |_, message| matches!(message, quayside_cluster::Message::SessionReply(it) if it.ended.is_empty()),
        );
        rig.connect(9, 5, 1, Purpose::Resume { last_input: InputNumber(7) });
        rig.run(ms(100));
        let ended = vec![(SessionKey { player: PlayerId(1), id: SessionId(5) }, end)];
        rig.tell(
            Address::Log(Group::Control, ReplicaId(0)),
            SessionReply { ended, ..SessionReply::default() }.into(),
        );
        rig.run(ms(50));
        let tick = rig.tick();
        rig.say(9, Seat(0), input(1, 7, tick));
        rig.run(ms(100));
        assert_eq!(rig.answers_on(9), [(7, Answer::TooOldToTell)], "{end:?}");
    }
}

/// The log has ended the session as `Left`, through another gate, and this one has not heard that.
#[test]
fn a_gate_that_has_missed_a_leave_gives_the_session_no_other_ending() {
    for sanction in [Some(Sanction::Removed as fn(_) -> _), Some(Sanction::Banned), None] {
        let mut rig = small_venue();
        rig.admit([1]);
        let session = SessionKey { player: PlayerId(1), id: SessionId(0) };
        rig.ends.insert(session, SessionEnd::Left(BodyId(1), Epoch(0)));
        match sanction {
            Some(sanction) => rig.sanction(sanction(rig.tick())),
            None => rig.connect(9, 1, 1, Purpose::Join),
        }
        rig.run(ms(100));
        assert!(!rig.heard(1).any(|(_, it)| matches!(it, Down::Close(_))), "the session has two endings");
        assert!(rig.heard(1).any(|(_, it)| matches!(it, Down::Left { .. })));
    }
}

#[test]
fn a_removed_player_is_served_no_more_and_gets_answers_while_the_log_has_yet_to_tell_their_ending() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.lose = Box::new(|_, message| matches!(message, quayside_cluster::Message::Endings(_)));
    rig.sanction(Sanction::Removed(rig.tick()));
    rig.packets.clear();
    rig.say(1, Seat(0), input(1, 1, rig.tick()));
    rig.run(ms(500));
    assert_eq!((rig.heard(1).count(), rig.answers_on(1)), (1, vec![(1, Answer::Refused(Refusal::Absent))]));
    rig.lose = Box::new(|from, _| matches!(from, Address::Log(Group::Control, ReplicaId(0 | 1))));
    rig.run(ms(60));
    assert!(rig.heard(1).any(|(_, it)| matches!(it, Down::Close(close) if close.reason == Reason::Removed)));
}

/// Each tab's gate is the other's partner, and holds its join until that partner is ready.
#[test]
fn one_tabs_join_and_anothers_call_for_a_partner_wait_side_by_side() {
    let mut rig = small_venue();
    let hellos = [(8, 1, Purpose::Partner { gate: 1 }), (9, 2, Purpose::Join)];
    hellos
        .into_iter()
        .for_each(|(connection, session, purpose)| rig.connect(connection, session, 1, purpose));
    rig.say(8, Seat(0), roles(1, 0, Default::default()));
    for _ in 0..5 {
        rig.run(ms(100));
        hellos.into_iter().for_each(|(connection, session, purpose)| rig.greet(connection, session, purpose));
    }
    assert_eq!(rig.closes, []);
    assert!(rig.is_welcomed(9) && rig.heard(8).any(|(_, it)| matches!(it, Down::Ready)));
}

#[test]
fn the_join_of_a_tab_that_has_died_does_not_take_the_body_from_the_next() {
    let mut rig = small_venue();
    rig.leader = ReplicaId(9);
    rig.lose = Box::new(|_, message| matches!(message, quayside_cluster::Message::NotLeader(_)));
    rig.connect(8, 2, 1, Purpose::Join);
    rig.run(ms(100));
    rig.connect(9, 1, 1, Purpose::Join);
    rig.run(ms(100));
    rig.leader = ReplicaId(0);
    for _ in 0..10 {
        rig.greet(9, 1, Purpose::Join);
        rig.run(ms(100));
    }
    assert_eq!([8, 9].map(|it| rig.is_welcomed(it)), [false, true]);
}

#[test]
fn two_tabs_wait_out_an_outage_and_neither_is_taken_for_a_flood() {
    let mut rig = small_venue();
    rig.lose = Box::new(|from, _| matches!(from, Address::Log(..)));
    rig.run(ms(2000));
    let hellos = [(8, 1, Purpose::Resume { last_input: InputNumber(0) }), (9, 2, Purpose::Join)];
    hellos
        .into_iter()
        .for_each(|(connection, session, purpose)| rig.connect(connection, session, 1, purpose));
    for nth in 0..400 {
        if nth == 360 {
            rig.lose = Box::new(|_, _| false);
        }
        let (connection, session, purpose) = hellos[nth % 2];
        rig.greet(connection, session, purpose);
        rig.run(ms(50));
    }
    assert_eq!(rig.closes, []);
    assert!(rig.is_welcomed(9));
    assert!(rig.heard(8).any(|(_, it)| matches!(it, Down::Close(close) if close.reason == Reason::Replaced)));
}

#[test]
#[should_panic(expected = "5 tabs displace each other")]
fn five_tabs_that_join_at_once_wait_side_by_side_as_four_do() {
    for tabs in [4, 5] {
        let mut rig = small_venue();
        rig.lose = Box::new(|from, _| matches!(from, Address::Log(..)));
        (1..=tabs).for_each(|tab| rig.connect(tab, tab.into(), 1, Purpose::Join));
        rig.run(ms(200));
        assert!(rig.closes.iter().all(|it| it.1 != Reason::Displaced), "{tabs} tabs displace each other");
    }
}

#[test]
fn a_tab_is_not_ended_for_good_because_others_have_shown_its_ticket_too_often() {
    let mut rig = small_venue();
    (1..=40).for_each(|attempt| rig.connect(attempt, 0, attempt, Purpose::Join));
    rig.run(ms(50));
    assert!(
        rig.closes.len() >= 36 && rig.closes.iter().all(|it| it.1 == Reason::Displaced),
        "{:?}",
        rig.closes
    );
}
