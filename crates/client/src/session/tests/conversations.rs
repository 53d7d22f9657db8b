//! Records sessions through every kind of trouble. `web/client/test/conversations.test.ts` then tells the kept
//! WebAssembly module the same things at the same times, and it must say the same, to the byte and the microsecond.

use quayside_wire::{Cue, CueDown, CueDraft, CueNumber, Down, PlayerId, Reason, Schedule, Seat, WhoDown};
use quayside_world::PlayerRole::{Fan, Performer, Spectator};
use quayside_world::{BodyId, Intent, Stance, Tick};

use super::stage::{Ailment, Link, Stage, ms};
use super::usual;
use crate::Session;

const CONVERSATIONS: u64 = 60;
/// So many more have cues and questions about who is who.
const CONCERTS: u64 = 10;
const TROUBLES: usize = 12;

fn trouble(stage: &mut Stage, rng: &mut fastrand::Rng) {
    let (now, span) = (stage.now, ms(rng.u64(50..1_500)));
    let reasons = [
        Reason::Displaced,
        Reason::Draining,
        Reason::Replaced,
        Reason::Removed,
        Reason::Banned,
        Reason::BadTicket,
    ];
    match rng.u32(..20) {
        0 => stage.afflict(Ailment::Dead),
        1 => stage.afflict(Ailment::CutOff),
        2 => {
            stage.afflict(Ailment::CannotReachTheLog);
            (0..rng.u32(..2)).for_each(|_| stage.tell_of_backlog(3 * span.as_millis() as u16));
        }
        3 => stage.afflict(Ailment::Draining),
        4 => stage.kill_standby(),
        5 => stage.drop_line(),
        6 => stage.dead_ahead = 1,
        7 => stage.held_until = now + span,
        8 => stage.gate_stalled_until = now + span,
        9 => stage.line_down_until = now + span * 10,
        10 => (stage.down_queue, stage.up_queue) = (span, ms(0)),
        11 => (stage.down_queue, stage.up_queue) = (ms(0), ms(rng.u64(50..700))),
        12 => (stage.down_queue, stage.up_queue) = (ms(0), ms(0)),
        13 => stage.link.delay_ms = rng.u64(15..400),
        14 => stage.epoch = stage.epoch + span - ms(700),
        15 => (stage.sloth_ms, stage.behind_ms) = (rng.u64(..40), rng.u64(..3)..=5),
        16 => drop(stage.close(reasons[rng.usize(..reasons.len())])),
        17 if rng.u32(..4) == 0 => stage.session.call(now, "leave", Session::leave),
        17 => (0..100).for_each(|_| stage.act()),
        18 => {
            stage.terms.version += 1;
            stage.terms.schedule = Schedule { tick: Tick(rng.u64(200..9_000)), starts: stage.venue_time() };
        }
        _ => stage.afflict(Ailment::Blind),
    }
}

/// The gate's side is random, since it is the two sessions that must agree.
fn concert(stage: &mut Stage, keys: &mut Vec<u64>, rng: &mut fastrand::Rng) {
    let (now, session) = (stage.now, &mut stage.session);
    let message = match rng.u32(..8) {
        0 => return keys.extend(session.give_cue(now, rng.usize(..420))),
        1 => return (0..rng.u32(..20)).for_each(|_| session.ask_who(now, rng.u32(..30))),
        2 => return session.follow(now, rng.u64(..3)),
        3 if !keys.is_empty() => {
            Down::Cue(CueDown::Verdict { key: keys.remove(0), verdict: Ok(CueNumber(1)) })
        }
        4 => Down::Who(WhoDown::People((0..8).map(|_| (BodyId(rng.u32(..30)), None)).collect())),
        5 => Down::Who(WhoDown::Following(
            (0..rng.u64(..3)).map(|it| (PlayerId(it), rng.bool().then_some(BodyId(5)))).collect(),
        )),
        _ => {
            let through = now.as_secs() + rng.u64(..3);
            let after = rng.u64(..=through);
            // Late in the conversation the numbers jump and the ticks move, as in a new generation.
            let jump = if now.as_secs() >= 12 { 300_000 } else { 0 };
            let says = CueDraft { tick: Tick(jump), ..CueDraft::default() };
            let cue = |number| Cue { number: CueNumber(number), by: None, says: says.clone() };
            let cues = Vec::from_iter((after + 1..=through).take(3).map(cue));
            // Some have a place that another has had, as after a restore.
            let placed = cues.iter().filter(|_| !after.is_multiple_of(3));
            let places = placed.map(|cue| quayside_wire::ListPlace(cue.number.0 % 5)).collect();
            let through = through + jump;
            Down::Cue(CueDown::Cues { after: CueNumber(after), through: CueNumber(through), cues, places })
        }
    };
    let mut packet = Vec::new();
    message.encode(Seat(0), &mut packet);
    session.receive_on(
        now,
        usize::from(matches!(message, Down::Cue(CueDown::Cues { .. })) && rng.bool()),
        &packet,
    );
}

/// Tickets for other roles, and then a way out on which no gate is heard.
fn farewell(stage: &mut Stage, is_removed: bool) {
    stage.session.call(stage.now, "join", Session::join);
    for role in [Fan, Performer, Performer, Fan, Spectator] {
        stage.renew_as(role);
        stage.play(ms(2_000), 2);
    }
    stage.outage = true;
    stage.act();
    if is_removed {
        stage.close(Reason::Removed);
    }
    stage.session.call(stage.now, "leave", Session::leave);
    stage.play(ms(95_000), 0);
}

fn converse(seed: u64) -> String {
    let mut rng = fastrand::Rng::with_seed(seed);
    let loss = [0.0, 0.005, 0.1][rng.usize(..3)];
    let mut stage = Stage::arriving(seed, Link { loss, ..usual(rng.u64(15..320)) });
    stage.session.record = Some(format!("session {seed}\n"));
    (stage.handshake, stage.names_partners) = (rng.u32(1..=3), !seed.is_multiple_of(4));
    (stage.pairs_newcomers, stage.referrals) = (seed % 2 == 1, u32::from(seed % 6 == 1));
    if seed >= CONVERSATIONS && seed.is_multiple_of(3) {
        stage.session.set_budget(stage.now, 120);
    }
    let mut keys = Vec::new();
    for _ in 0..TROUBLES {
        for _ in (0..8).filter(|_| seed >= CONVERSATIONS) {
            concert(&mut stage, &mut keys, &mut rng);
            stage.play(ms(rng.u64(..200)), 10);
        }
        let stance = [Stance::Walk, Stance::Walk, Stance::Press][rng.usize(..3)];
        stage.intent = Intent::new(stance, rng.u8(..), rng.u8(..2) * 100).and_emote(rng.u8(..2));
        stage.act();
        stage.play(ms(rng.u64(500..5_000)), [0, 2, 10, 30][rng.usize(..4)]);
        stage.session.call(stage.now, "join", Session::join);
        if seed % 8 == 3 {
            stage.rename_partner(["partner:1", "partner:2", ""][stage.now.as_millis() as usize % 3]);
        }
        trouble(&mut stage, &mut rng);
    }
    if seed % 10 == 2 {
        farewell(&mut stage, seed % 20 == 2);
    }
    stage.session.record.take().unwrap()
}

#[test]
fn sessions_through_random_troubles_are_recorded_for_the_typescript_client() {
    let record = String::from_iter((0..CONVERSATIONS + CONCERTS).map(converse));
    let connection_actions =
        ["Dial\n", "DialStandby", "DropStandby", "Switch", "Move", "RetireStandby", "DropOld"];
    for word in connection_actions.into_iter().chain([
        "resumed",
        "left",
        "ended:Replaced",
        "ended:BadTicket",
        "expire => ended:Idle",
        "expire => ended:Removed",
        "false",
    ]) {
        assert!(record.contains(word), "no conversation has {word}");
    }
    assert!(
        ["cue:", "cueJudged", "person", "following", "WrongSize"].iter().all(|word| record.contains(word))
    );
    // This program is in `deps` of its profile's folder, where the TypeScript test looks.
    let program = std::env::current_exe().unwrap();
    std::fs::write(program.ancestors().nth(2).unwrap().join("conversations.txt"), record).unwrap();
}
