//! Those who watch without a body.

use std::cell::RefCell;
use std::rc::Rc;

use quayside_cluster::cues::CueBook;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::calls::{Sanction, Sanctions};
use quayside_cluster::{Address, Message};
use quayside_wire::{
    Area, CueDown, CueDraft, CueNumber, CueRefusal, CueUp, Down, NO_BODY, PlayerId, Profile, Purpose, Reason,
    Seat, SessionId, Ticket, TicketIssuer, Tier, Time, Turnaway, Up, VERSION, Watch,
};
use quayside_world::{BodyId, InputNumber, Place, PlayerRole};

use super::audience::{Line, Viewer, watch};
use super::crowd::Crowd;
use super::inputs::input;
use super::rig::{Loss, Rig, SPECTATOR, ms};
use super::small_venue;
use crate::{Carrier, ConnectionId};

const PLAYER: u32 = SPECTATOR;

fn ticket() -> String {
    let profile = Profile { role: PlayerRole::Spectator, ..Profile::default() };
    let ticket = Ticket { profile, ..Ticket::new(PlayerId(PLAYER.into()), Area::Anywhere, Time::NEVER) };
    TicketIssuer::from_secret([7; 32]).issue(&ticket)
}

pub fn come(rig: &mut Rig, connection: u32, session: u64) {
    rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Datagrams);
    let (session, purpose) = (SessionId(session), Purpose::Join);
    rig.say(
        connection,
        Seat(0),
        Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket: &ticket() },
    );
    rig.run(ms(100));
}

#[test]
fn a_spectator_is_shown_the_whole_crowd_and_can_leave_and_come_back() {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(3_000, [2.0, 2.0, 90.0, 40.0])]), 2);
    let mut viewers =
        [Viewer::with_ticket(&mut rig, PLAYER, &ticket(), Line { loss: 0.02, ..Line::default() })];
    viewers[0].session.set_camera(Some(Place::from_metres(80.0, 20.0)));
    watch(&mut rig, &mut viewers, ms(4_000), 100);
    assert!(viewers[0].session.is_spectator() && viewers[0].seen.shown_share() == 1.0);
    viewers[0].assert_holds_the_truth(&rig);
    assert!(viewers[0].session.crowd().unwrap().latest().any(|(_, fines)| !fines.is_empty()));
    assert!(rig.submitted == 0 && rig.heard_reports.is_empty(), "a shard has heard of them");

    viewers[0].session.leave(ms(0));
    watch(&mut rig, &mut viewers, ms(500), 100);
    assert_eq!((viewers[0].session.body(), rig.gate.players()), (None, 0));
    viewers[0].session.join(ms(0));
    watch(&mut rig, &mut viewers, ms(500), 100);
    assert_eq!((viewers[0].session.body(), rig.gate.players()), (Some(NO_BODY), 1));
}

#[test]
fn a_spectator_is_shown_who_is_near_their_camera_wherever_it_goes() {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(3_000, [2.0, 2.0, 90.0, 40.0])]), 2);
    come(&mut rig, 1, 1);
    for camera in [[10, 10], [80, 30]].map(|metres| metres.map(|it| it * 128)) {
        let camera_only = Watch {
            attempt: 1,
            budget_kbit: 300,
            wants_crowd: false,
            camera: Some(camera),
            receipt: None,
            holdings: None,
        };
        rig.say(1, Seat(0), Up::Watch(camera_only));
        rig.packets.clear();
        rig.run(ms(200));
        let views = Vec::from_iter(
            rig.scenes(1)
                .filter(|(_, it)| it.tier == Tier::Farther)
                .flat_map(|(_, it)| Vec::from_iter(it.views())),
        );
        assert!(
            views.len() >= 150
                && views.iter().all(|it| it.x.abs_diff(camera[0]).max(it.y.abs_diff(camera[1])) <= 1_284)
        );
    }
}

#[test]
fn a_spectator_can_move_no_body_whatever_number_they_guess() {
    for body in [NO_BODY, BodyId(1), BodyId(u32::MAX - 1)] {
        let mut rig = small_venue();
        come(&mut rig, 1, 1);
        rig.say(1, Seat(0), input(body.0, 1, rig.tick()));
        rig.run(ms(100));
        assert_eq!((rig.submitted, &rig.closes[..]), (0, &[(ConnectionId(1), Reason::Forbidden)][..]));
    }
}

#[test]
fn a_spectators_ticket_has_one_seat_at_a_gate_and_none_while_the_doors_are_closed() {
    let mut rig = small_venue();
    (1..=2).for_each(|nth| come(&mut rig, nth, nth.into()));
    assert_eq!((rig.gate.players(), &rig.closes[..]), (1, &[(ConnectionId(1), Reason::Replaced)][..]));

    (rig.cluster_state.closed, rig.cluster_state.version) = (true, rig.cluster_state.version + 1);
    rig.run(ms(300));
    come(&mut rig, 3, 3);
    assert!(rig.heard(3).any(|(_, it)| matches!(it, Down::TurnedAway(it) if it.reason == Turnaway::Closed)));
}

#[test]
fn a_spectator_who_is_removed_may_come_back_and_one_who_is_banned_may_not() {
    let mut rig = small_venue();
    for (nth, sanction) in (1..).zip([Sanction::Removed, Sanction::Banned]) {
        come(&mut rig, nth, nth.into());
        assert_eq!(rig.gate.players(), 1);
        let (sanctions, count) = (vec![(PlayerId(PLAYER.into()), sanction(rig.tick()))], u64::from(nth));
        let news = Sanctions { after: Some(count - 1), sanctions, count };
        rig.tell(Address::Log(Group::Control, ReplicaId(0)), news.into());
        rig.run(ms(100));
    }
    assert_eq!(rig.closes, [(ConnectionId(1), Reason::Removed), (ConnectionId(2), Reason::Banned)]);
    come(&mut rig, 3, 3);
    assert!(
        rig.gate.players() == 0
            && rig.heard(3).any(|(_, it)| matches!(it, Down::Close(it) if it.reason == Reason::Banned))
    );
}

/// The log says no more than that they are banned, so this is the gate's own doing.
#[test]
fn a_banned_spectator_is_served_no_more_while_the_log_tells_no_ending() {
    let mut rig = small_venue();
    come(&mut rig, 1, 1);
    rig.lose = Box::new(|_, it| {
        matches!(it, quayside_cluster::Message::Endings(_) | quayside_cluster::Message::SessionReply(_))
    });
    let sanctions = vec![(PlayerId(PLAYER.into()), Sanction::Banned(rig.tick()))];
    let news = Sanctions { after: Some(0), sanctions, count: 1 };
    rig.tell(Address::Log(Group::Control, ReplicaId(0)), news.into());
    rig.run(ms(1));
    rig.packets.clear();
    rig.gate.frontends[0].opened(rig.now, ConnectionId(2), Carrier::Datagrams);
    rig.say(2, Seat(0), Up::StandBy { ticket: &ticket() });
    rig.run(ms(500));
    assert_eq!((rig.heard(1).count(), &rig.closes[..]), (0, &[(ConnectionId(2), Reason::Banned)][..]));
}

#[test]
fn a_banned_spectator_is_sent_nothing_more_and_can_neither_resume_nor_stand_by_until_they_are_unbanned() {
    let mut rig = small_venue();
    let impose = |rig: &mut Rig, count: u64, player: u32, sanction| {
        let news =
            Sanctions { after: Some(count - 1), sanctions: vec![(PlayerId(player.into()), sanction)], count };
        rig.tell(Address::Log(Group::Control, ReplicaId(0)), news.into());
        rig.run(ms(1));
        rig.packets.clear();
        rig.run(ms(200));
    };
    come(&mut rig, 1, 1);
    let banned = Sanction::Banned(rig.tick());
    impose(&mut rig, 1, PLAYER + 1, banned);
    assert!(rig.heard(1).count() > 0 && rig.closes.is_empty(), "another's ban has put them out");
    impose(&mut rig, 2, PLAYER, banned);
    assert_eq!(rig.heard(1).count(), 0);

    let (ticket, purpose) = (&ticket(), Purpose::Resume { last_input: InputNumber(0) });
    let resume = Up::Hello { version: VERSION, attempt: 2, session: SessionId(1), purpose, ticket };
    for (connection, message) in [(2, resume), (3, Up::StandBy { ticket })] {
        rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Datagrams);
        rig.say(connection, Seat(0), message);
        rig.run(ms(100));
        assert!(rig.heard(connection).all(|(_, it)| matches!(it, Down::Close(_))));
    }
    assert_eq!(rig.closes, [1, 2, 3].map(|nth| (ConnectionId(nth), Reason::Banned)));

    impose(&mut rig, 3, PLAYER, Sanction::Unbanned);
    come(&mut rig, 4, 2);
    assert_eq!((rig.gate.players(), rig.closes.len()), (1, 3));
}

fn resume(rig: &mut Rig, thread: usize, connection: u32, attempt: u32) {
    let (ticket, purpose, mut packet) =
        (&ticket(), Purpose::Resume { last_input: InputNumber(0) }, Vec::new());
    Up::Hello { version: VERSION, attempt, session: SessionId(1), purpose, ticket }
        .encode(Seat(0), &mut packet);
    let (frontend, connection) = (&mut rig.gate.frontends[thread], ConnectionId(connection.into()));
    frontend.opened(rig.now, connection, Carrier::Datagrams);
    frontend.received(rig.now, rig.now, connection, &packet);
    rig.run(ms(100));
}

#[test]
fn a_spectator_who_was_never_in_does_not_pass_closed_doors_by_claiming_to_resume() {
    let mut rig = small_venue();
    (rig.cluster_state.closed, rig.cluster_state.version) = (true, rig.cluster_state.version + 1);
    rig.run(ms(300));
    resume(&mut rig, 0, 1, 1);
    assert!(!is_served(&rig, 1));
}

#[test]
fn a_spectator_has_one_seat_among_all_of_a_gates_threads_and_it_is_that_of_their_highest_attempt() {
    let mut rig = small_venue();
    rig.restart_gate(4);
    come(&mut rig, 1, 1);
    for (thread, attempt) in [(1, 5), (2, 5), (3, 4), (0, 3)] {
        resume(&mut rig, thread, 10 + thread as u32, attempt);
    }
    rig.packets.clear();
    rig.run(ms(200));
    assert_eq!([1, 10, 11, 12, 13].map(|it| is_served(&rig, it)), [false, false, false, true, false]);
}

fn is_served(rig: &Rig, connection: u32) -> bool {
    rig.heard(connection).any(|(_, it)| matches!(it, Down::Welcome(_) | Down::Frame(_) | Down::Ready))
}

fn stand_by(rig: &mut Rig, connection: u32) {
    rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Datagrams);
    rig.say(connection, Seat(0), Up::StandBy { ticket: &ticket() });
    rig.run(ms(50));
}

/// Scenes and announcements still come, so nothing else tells the gate that it is out of touch.
#[test]
fn a_gate_that_hears_only_a_minority_of_the_control_group_serves_nobody_until_it_hears_more() {
    let mut rig = small_venue();
    let lose_from = |first: u8| -> Loss {
        Box::new(move |from, _| matches!(from, Address::Log(Group::Control, it) if it.0 >= first))
    };
    come(&mut rig, 1, 1);
    for (first_lost, serves) in [(2, true), (1, false)] {
        rig.lose = lose_from(first_lost);
        rig.run(ms(1000));
        rig.packets.clear();
        rig.run(ms(100));
        assert_eq!(is_served(&rig, 1), serves);
    }
    come(&mut rig, 2, 2);
    stand_by(&mut rig, 3);
    assert!(!is_served(&rig, 2) && !is_served(&rig, 3));

    rig.lose = lose_from(2);
    rig.run(ms(100));
    assert!(rig.heard(2).any(|(_, it)| matches!(it, Down::Welcome(_))) && rig.scenes(2).count() > 0);
}

#[test]
fn a_gate_that_wakes_from_a_pause_believes_no_answer_that_waited_for_it() {
    let mut rig = small_venue();
    let answers = Rc::new(RefCell::new(Vec::new()));
    let queue = answers.clone();
    rig.lose = Box::new(move |from, message| {
        let waits = matches!(message, Message::LogPosition(_));
        queue.borrow_mut().extend(waits.then(|| (from, message.clone())));
        waits
    });
    rig.run(ms(150));
    rig.paused_until = rig.now + ms(1000);
    rig.run(ms(1000));
    // A ban has been logged meanwhile, and the sanction itself is slow to come.
    rig.cluster_state.admission.sanctions = 1;
    rig.lose = Box::new(|_, _| false);
    assert!(answers.borrow().len() >= 3);
    answers.take().into_iter().for_each(|(from, answer)| rig.tell(from, answer));
    come(&mut rig, 1, 1);
    stand_by(&mut rig, 2);
    assert!(!is_served(&rig, 1) && !is_served(&rig, 2));

    let sanctions = vec![(PlayerId(PLAYER.into()), Sanction::Banned(rig.tick()))];
    let news = Sanctions { after: Some(0), sanctions, count: 1 };
    rig.tell(Address::Log(Group::Control, ReplicaId(0)), news.into());
    rig.run(ms(200));
    assert!(!is_served(&rig, 1) && !is_served(&rig, 2));
    rig.closes.sort_by_key(|&(connection, _)| connection);
    assert_eq!(rig.closes, [1, 2].map(|nth| (ConnectionId(nth), Reason::Banned)));
}

#[test]
fn a_spectator_who_resumes_is_sent_the_cues_that_ended_while_they_were_away() {
    let (mut rig, mut book) = (small_venue(), CueBook::default());
    come(&mut rig, 1, 1);
    let all_clear = CueDraft { topic: "announcement".into(), ..CueDraft::default() };
    book.give(rig.tick(), None, &all_clear).unwrap();
    rig.run(ms(3_000));
    rig.post_cues(&book);
    resume(&mut rig, 0, 2, 2);
    rig.say(2, Seat(0), Up::Cue(CueUp::Heard(CueNumber(0))));
    rig.run(ms(500));
    let has_it = |page: &CueDown| matches!(page, CueDown::Cues { cues, .. } if cues.len() == 1);
    assert!(rig.cue_messages(2).iter().any(has_it), "{:?}", rig.cue_messages(2));
}

#[test]
fn a_spectators_cue_is_refused() {
    let mut rig = small_venue();
    come(&mut rig, 1, 1);
    let draft = CueDraft { topic: "song".into(), ..CueDraft::default() };
    rig.say(1, Seat(0), Up::Cue(CueUp::Give { body: NO_BODY, key: 7, draft }));
    rig.run(ms(50));
    assert_eq!(rig.cue_messages(1), [CueDown::Verdict { key: 7, verdict: Err(CueRefusal::NotAllowed) }]);
}

#[test]
fn a_session_that_was_refused_for_a_ban_stays_ended_once_the_ban_is_lifted() {
    let mut rig = small_venue();
    for (count, sanction) in [(1, Sanction::Banned(rig.tick())), (2, Sanction::Unbanned)] {
        let sanctions = vec![(PlayerId(PLAYER.into()), sanction)];
        let news = Sanctions { after: Some(count - 1), sanctions, count };
        rig.tell(Address::Log(Group::Control, ReplicaId(0)), news.into());
        come(&mut rig, count as u32, 1);
    }
    assert_eq!(rig.closes[0], (ConnectionId(1), Reason::Banned));
    assert_eq!(rig.gate.players(), 0, "it was told that it had ended");
}

/// Bug 187. No lot sends a scene, and a client leaves a gate that sends it no frame for 600 ms.
#[test]
fn a_spectator_of_an_empty_venue_is_sent_frames_for_as_long_as_ticks_become_final() {
    let mut crowd = Crowd::scattered(1, 1, &[(3, [2.0, 2.0, 9.0, 9.0])]);
    crowd.homes.clear();
    let mut rig = Rig::new(crowd, 1);
    rig.predict_after = |_| ms(60_000);
    rig.run(ms(1000));
    come(&mut rig, 1, 1);
    let frames_in_a_second = |rig: &mut Rig| {
        rig.packets.clear();
        rig.run(ms(1000));
        rig.heard(1).filter(|(_, it)| matches!(it, Down::Frame(_))).count()
    };
    assert!(frames_in_a_second(&mut rig) >= 25);
    rig.announce_after = |_| ms(60_000);
    assert!(frames_in_a_second(&mut rig) <= 1);
}
