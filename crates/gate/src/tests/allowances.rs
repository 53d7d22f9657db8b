//! What a ticket's holder may cost a gate, however they go about it (P11).

use std::time::Duration;

use quayside_cluster::Message;
use quayside_cluster::protocol::control::Proposal;
use quayside_wire::{
    CueDraft, CueUp, Down, Missed, Purpose, Seat, SessionId, TICK, Up, VERSION, WhoDown, WhoUp,
};
use quayside_world::{BodyId, InputNumber, Tick};

use super::crowd::Crowd;
use super::rig::{Rig, SCHEDULE, ms, ticket};
use super::small_venue;
use crate::{Carrier, ConnectionId};

const PLAYERS: u32 = 100;
const FRAMES: usize = 60;
/// By then the gate has every tick that a player can ask for.
const ALL_ARE_KEPT_AFTER: Duration = ms(9000);

fn a_thread_of_players_after(span: Duration) -> Rig {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(400, [2.0, 2.0, 20.0, 20.0])]), 2);
    rig.admit(1..=PLAYERS);
    rig.run(span);
    rig.packets.clear();
    rig
}

fn old_ticks(rig: &Rig, player: u32) -> impl Iterator<Item = Tick> {
    let old = rig.scenes(player).filter(|(at, it)| at.since(SCHEDULE.start_of(it.tick)) > ms(500));
    old.map(|(_, scene)| scene.tick)
}

/// Each old tick is searched for outside the cache, and costs more than a whole frame.
fn assert_asking_adds_at_most_a_quarter(after: Duration, lacks: [u64; 4]) {
    let old_ticks_sent = |ask: bool| {
        let mut rig = a_thread_of_players_after(after);
        for _ in 0..FRAMES {
            let all = Missed { newest: rig.tick() - 20, lacks };
            (1..=PLAYERS).filter(|_| ask).for_each(|player| rig.say(player, Seat(0), Up::Missed(all)));
            rig.run(TICK);
        }
        (1..=PLAYERS).flat_map(|player| old_ticks(&rig, player)).count()
    };
    let frames = PLAYERS as usize * FRAMES;
    assert_eq!(old_ticks_sent(false), 0, "nobody asks");
    let sent = old_ticks_sent(true);
    assert!(sent <= frames / 4, "{sent} old ticks were searched for, beside {frames} frames");
}

#[test]
fn players_who_ask_for_the_last_64_ticks_add_at_most_a_quarter_to_a_threads_searches() {
    assert_asking_adds_at_most_a_quarter(ms(2000), [u64::MAX, 0, 0, 0]);
}

/// What is left of bug 73: a thread with time to spare cannot tell them from the players of the next test.
#[test]
#[should_panic(expected = "old ticks were searched for")]
fn players_who_ask_for_every_old_tick_add_at_most_a_quarter_to_a_threads_searches() {
    assert_asking_adds_at_most_a_quarter(ALL_ARE_KEPT_AFTER, [u64::MAX; 4]);
}

/// Their share alone would not bring them all in time.
#[test]
fn players_who_have_all_lost_four_seconds_get_every_tick_from_a_thread_with_time_to_spare() {
    let mut rig = a_thread_of_players_after(ms(4000));
    let missed = Missed { newest: rig.tick() - 16, lacks: [u64::MAX, u64::MAX, 0, 0] };
    (1..=PLAYERS).for_each(|player| rig.say(player, Seat(0), Up::Missed(missed)));
    rig.run(ms(5000));
    for player in 1..=PLAYERS {
        assert!(old_ticks(&rig, player).eq((missed.newest - 128).through(missed.newest - 1)), "{player}");
    }
}

/// A download in their house has cost them more than the 128 that they may have whenever they ask.
#[test]
fn a_player_who_has_lost_seven_seconds_gets_every_tick() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.run(ALL_ARE_KEPT_AFTER);
    rig.packets.clear();
    let missed = Missed { newest: rig.tick() - 16, lacks: [u64::MAX, u64::MAX, u64::MAX, 0x3_ffff] };
    rig.say(1, Seat(0), Up::Missed(missed));
    rig.run(ms(9000));
    assert_eq!(old_ticks(&rig, 1).count(), 210);
}

/// Each round takes half a tick. One more player asks for a single tick, a second after the others have begun.
#[test]
fn players_who_ask_for_every_old_tick_add_at_most_a_quarter_to_a_busy_threads_searches() {
    let mut rig = Rig::new(Crowd::scattered(1, 1, &[(400, [2.0, 2.0, 20.0, 20.0])]), 2);
    rig.admit(1..=PLAYERS + 1);
    rig.packet_cost = Duration::from_micros(150);
    rig.run(ALL_ARE_KEPT_AFTER);
    rig.packets.clear();
    let began = rig.now;
    for frame in 0..FRAMES {
        let all = Missed { newest: rig.tick() - 20, lacks: [u64::MAX; 4] };
        (1..=PLAYERS).for_each(|player| rig.say(player, Seat(0), Up::Missed(all)));
        if frame == FRAMES / 2 {
            rig.say(PLAYERS + 1, Seat(0), Up::Missed(Missed::of(all.newest, 1)));
        }
        rig.run(TICK);
    }
    let old_ticks = |player| old_ticks(&rig, player).count();
    let frames = PLAYERS as usize * rig.now.since(began).div_duration_f32(TICK) as usize;
    let sent: usize = (1..=PLAYERS).map(old_ticks).sum();
    assert!(sent <= frames / 4, "{sent} old ticks were searched for, beside {frames} frames");
    assert_eq!(old_ticks(PLAYERS + 1), 1);
}

#[test]
fn saying_hello_again_earns_no_more_questions_about_names() {
    let answered = |says_hello: bool| {
        let mut rig = small_venue();
        rig.admit([1]);
        rig.say(1, Seat(0), Up::Who(WhoUp::Ask(vec![BodyId(2)])));
        rig.run(ms(2000));
        rig.packets.clear();
        for attempt in 2..22 {
            (0..10).for_each(|_| rig.say(1, Seat(0), Up::Who(WhoUp::Ask(vec![BodyId(2)]))));
            if says_hello {
                rig.hello(1, Seat(0), attempt, 1);
            }
            rig.run(ms(100));
        }
        rig.heard(1).filter(|(_, it)| matches!(it, Down::Who(WhoDown::People(_)))).count()
    };
    let (control, renewed) = (answered(false), answered(true));
    assert!(control <= 23, "without the hellos: {control}");
    assert!(renewed <= 23, "{renewed} were answered in 2 s, and {control} without the hellos");
}

/// Each new cue, even one that is refused, is an entry in the control group's log, and sends every gate news.
#[test]
fn saying_hello_again_earns_a_performer_no_more_cues() {
    let passed_on = |says_hello: bool| {
        let (mut rig, mut keys) = (small_venue(), std::collections::BTreeSet::new());
        rig.crowd.performers = 1;
        rig.admit([1]);
        for attempt in 2..22 {
            for key in (0..10).map(|nth| 10 * u64::from(attempt) + nth) {
                let draft = CueDraft { topic: "song".into(), ..CueDraft::default() };
                rig.say(1, Seat(0), Up::Cue(CueUp::Give { body: BodyId(1), key, draft }));
            }
            let mut out = quayside_cluster::Outbox::default();
            rig.gate.frontends[0].wake(rig.now, &mut out);
            keys.extend(out.messages.into_iter().filter_map(|(_, message)| match message {
                Message::Proposal(Proposal::Cue(cue)) => Some(cue.key),
                _ => None,
            }));
            if says_hello {
                rig.hello(1, Seat(0), attempt, 1);
            }
            rig.run(ms(100));
        }
        keys.len()
    };
    let (control, renewed) = (passed_on(false), passed_on(true));
    assert!(control <= 17, "without the hellos: {control}");
    assert!(renewed <= 17, "{renewed} went to the log in 2 s, and {control} without the hellos");
}

/// Or a ticket that has had too many seats would go on being given more, each time that its ration allowed.
#[test]
fn a_resume_that_is_not_repeated_is_not_asked_for_again_and_again() {
    let mut rig = small_venue();
    let (ticket, purpose) = (&ticket(1), Purpose::Resume { last_input: InputNumber(0) });
    let hello = || Up::Hello { version: VERSION, attempt: 1, session: SessionId(0), purpose, ticket };
    rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
    rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_)));
    rig.say(1, Seat(0), hello());
    rig.run(ms(3000));
    rig.lose = Box::new(|_, _| false);
    rig.run(ms(1000));
    assert_eq!(rig.gate.players(), 0);
    rig.say(1, Seat(0), hello());
    rig.run(ms(300));
    assert_eq!(rig.gate.players(), 1);
}

/// A far player who acts 60 times a second sends each input twice, and is hedging.
#[test]
fn hedged_and_frames_heard_ride_free_with_inputs_and_only_with_those() {
    let is_slowed_down = |messages: &[Up]| {
        let mut rig = super::small_venue();
        rig.admit([1]);
        for nth in 0..600 {
            let mut packet = Vec::new();
            super::inputs::input(1, 1 + nth / 2, rig.tick()).encode(Seat(0), &mut packet);
            messages.iter().for_each(|message| message.encode(Seat(0), &mut packet));
            rig.gate.frontends[0].received(rig.now, rig.now, crate::ConnectionId(1), &packet);
            rig.run(ms(25) / 3);
        }
        rig.heard(1).any(|(_, message)| matches!(message, quayside_wire::Down::SlowDown { .. }))
    };
    assert!(!is_slowed_down(&[Up::Hedged, Up::FramesHeard(Default::default())]));
    assert!(is_slowed_down(&[Up::Hedged, Up::Hedged, Up::Hedged, Up::Hedged]));
}
