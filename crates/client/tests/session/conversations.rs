//! Records sessions through every kind of trouble. `web/client/test/conversations.test.ts` then tells the
//! TypeScript session the same things at the same times, and it must say the same, to the byte and the microsecond.

use quayside_client::Session;
use quayside_wire::{Reason, Schedule};
use quayside_world::{Intent, Stance, Tick};

use super::stage::{Ailment, Link, Stage, ms};
use super::usual;

const CONVERSATIONS: u64 = 60;
const TROUBLES: usize = 12;

fn trouble(stage: &mut Stage, dice: &mut fastrand::Rng) {
    let (now, span) = (stage.now, ms(dice.u64(50..1_500)));
    let reasons = [
        Reason::Displaced,
        Reason::Draining,
        Reason::Replaced,
        Reason::Removed,
        Reason::Banned,
        Reason::BadTicket,
    ];
    match dice.u32(..20) {
        0 => stage.afflict(Ailment::Dead),
        1 => stage.afflict(Ailment::CutOff),
        2 => stage.afflict(Ailment::CannotReachTheLog),
        3 => stage.afflict(Ailment::Draining),
        4 => stage.kill_standby(),
        5 => stage.drop_line(),
        6 => stage.dead_ahead = 1,
        7 => stage.held_until = now + span,
        8 => stage.gate_stalled_until = now + span,
        9 => stage.line_down_until = now + span * 10,
        10 => (stage.down_queue, stage.up_queue) = (span, ms(0)),
        11 => (stage.down_queue, stage.up_queue) = (ms(0), ms(dice.u64(50..700))),
        12 => (stage.down_queue, stage.up_queue) = (ms(0), ms(0)),
        13 => stage.link.delay_ms = dice.u64(15..400),
        14 => stage.epoch = stage.epoch + span - ms(700),
        15 => (stage.sloth_ms, stage.behind_ms) = (dice.u64(..40), dice.u64(..3)..=5),
        16 => drop(stage.close(reasons[dice.usize(..reasons.len())])),
        17 if dice.u32(..4) == 0 => stage.session.call(now, "leave", Session::leave),
        17 => (0..100).for_each(|_| stage.act()),
        18 => {
            stage.terms.version += 1;
            stage.terms.schedule = Schedule { tick: Tick(dice.u64(200..9_000)), starts: stage.venue_time() };
        }
        _ => {}
    }
}

fn converse(seed: u64) -> String {
    let mut dice = fastrand::Rng::with_seed(seed);
    let loss = [0.0, 0.005, 0.1][dice.usize(..3)];
    let mut stage = Stage::arriving(seed, Link { loss, ..usual(dice.u64(15..320)) });
    stage.session.record = Some(format!("session {seed}\n"));
    (stage.handshake, stage.names_partners) = (dice.u32(1..=3), !seed.is_multiple_of(4));
    for _ in 0..TROUBLES {
        let stance = [Stance::Walk, Stance::Walk, Stance::Press][dice.usize(..3)];
        stage.intent = Intent::new(stance, dice.u8(..), dice.u8(..2) * 100).and_emote(dice.u8(..2));
        stage.act();
        stage.play(ms(dice.u64(500..5_000)), [0, 2, 10, 30][dice.usize(..4)]);
        stage.session.call(stage.now, "join", Session::join);
        trouble(&mut stage, &mut dice);
    }
    stage.session.record.take().unwrap()
}

#[test]
fn are_recorded_for_the_typescript_session() {
    let record = String::from_iter((0..CONVERSATIONS).map(converse));
    let errands = ["Dial\n", "DialStandby", "DropStandby", "Switch", "Move"];
    for word in errands.into_iter().chain(["resumed", "left", "ended:Replaced", "ended:BadTicket", "false"]) {
        assert!(record.contains(word), "no conversation has {word}");
    }
    std::fs::write(concat!(env!("CARGO_TARGET_TMPDIR"), "/conversations.txt"), record).unwrap();
}
