//! Inputs that go to a partner too.

use std::time::Duration;

use quayside_wire::{
    Answer, CrowdWriter, Down, PlayerId, Schedule, Seat, SendTime, Time, Up, Welcome, envelopes,
};
use quayside_world::{InputNumber, Intent, Tick};

use super::stage::{BODY, Link, Stage, ms};
use super::usual;
use crate::session::Platform;
use crate::session::clock::Estimate;
use crate::session::inputs::Inputs;
use crate::session::viewing::Viewing;

const SCHEDULE: Schedule = Schedule { tick: Tick(0), starts: Time(0) };

fn inputs() -> Inputs {
    Inputs::new(&Welcome {
        attempt: 1,
        player: PlayerId(1),
        body: BODY,
        since: Tick(1),
        last_input: InputNumber(0),
        terms: Stage::arriving(0, usual(100)).terms,
        cluster: 1,
        world: 1,
    })
}

/// From 100 ms away. It goes to the player's own gate at once.
fn act(inputs: &mut Inputs, now: Duration) -> InputNumber {
    let (path, time) = (Estimate::of_a_near_line(ms(100)), SCHEDULE.starts + now);
    let acted = inputs.act((now, time), SCHEDULE, &path, Platform::default(), Intent::default()).unwrap();
    inputs.write(now, path.round_trip, true, Seat(0), &mut Vec::new());
    acted.input.number
}

#[test]
fn an_earlier_inputs_answer_does_not_call_off_the_repeat_that_follows_a_copy_to_a_dead_partner() {
    let mut inputs = inputs();
    let first = act(&mut inputs, ms(1_000));
    act(&mut inputs, ms(1_030));
    inputs.repeat_timely(ms(1_210));
    inputs.answer(ms(1_212), first, Answer::Accepted(Tick(30)));
    assert_eq!(inputs.due(), ms(1_215));
}

#[test]
fn after_a_late_answer_a_copy_takes_two_packets_unless_the_line_is_known_to_lose_few() {
    let packets = |messages: u16, lost_one_in: u16| {
        let (mut inputs, mut viewing) = (inputs(), Viewing::default());
        for serial in (0..messages).filter(|serial| serial % lost_one_in != 1) {
            let (now, mut packet) = (ms(32 * u64::from(serial)), Vec::new());
            drop(CrowdWriter::new(
                Seat(0),
                1,
                (serial, SendTime::of(Time(0) + now)),
                Tick(1),
                0,
                &mut packet,
            ));
            viewing.on_packet(now, 1, envelopes(&packet).flatten().find_map(Down::crowd).unwrap());
        }
        let late = act(&mut inputs, ms(30_000));
        inputs.answer(ms(30_400), late, Answer::Accepted(Tick(900)));
        act(&mut inputs, ms(31_000));
        let sends = |&now: &Duration| {
            let mut packet = Vec::new();
            inputs.write_copies(now, &viewing, Seat(0), &mut packet);
            !packet.is_empty()
        };
        (31_000..31_300).map(ms).filter(sends).count()
    };
    assert_eq!([packets(0, 200), packets(900, 50), packets(900, 200)], [2, 2, 1]);
}

#[test]
fn the_repeat_that_follows_a_copy_keeps_its_gap_though_the_inputs_last_chance_has_passed() {
    let (mut inputs, path) = (inputs(), Estimate::of_a_near_line(ms(400)));
    let times = (ms(1_000), SCHEDULE.starts + ms(1_000));
    inputs.act(times, SCHEDULE, &path, Platform::default(), Intent::default()).unwrap();
    inputs.write(ms(1_001), path.round_trip, false, Seat(0), &mut Vec::new());
    inputs.repeat_timely(ms(1_001));
    assert_eq!(inputs.due(), ms(1_006));
}

#[test]
fn an_input_is_copied_at_once_and_marked_only_while_the_gate_asks_for_that_and_the_log_keeps_up() {
    let copy = |prepare: fn(&mut Inputs)| {
        let (mut inputs, mut packet) = (inputs(), Vec::new());
        inputs.hedge(ms(0), ms(1_600));
        prepare(&mut inputs);
        act(&mut inputs, ms(1_000));
        let due = inputs.copies_due();
        inputs.write_copies(due, &Viewing::default(), Seat(0), &mut packet);
        (due, envelopes(&packet).flatten().any(|it| Up::decode(it) == Ok(Up::Hedged)))
    };
    assert_eq!(copy(|_| {}), (ms(1_000), true));
    let usual = (ms(1_177), false);
    assert_eq!(copy(|inputs| inputs.hedge(ms(100), ms(900))), usual);
    assert_eq!(copy(|inputs| inputs.resume(ms(100))), usual);
    assert_eq!(copy(|inputs| inputs.spare_the_log(ms(1_100))), usual);
}

/// The gate has named no other. A repeat that waited until the answer was overdue would be late.
#[test]
fn a_lost_input_is_in_time_though_its_copy_goes_to_a_partner_that_has_stopped_answering_pings() {
    let mut stage = Stage::with_partner(0, Link { delay_ms: 100, ..Link::default() }, 1);
    stage.kill_standby();
    stage.play(ms(2_200), 0);
    let (first, dials) = (stage.acted.len(), stage.dials());
    stage.line_down_until = stage.now + ms(10);
    stage.act();
    stage.play(ms(700), 0);
    assert_eq!((stage.acted.len(), stage.dials()), (first + 1, dials));
    assert_eq!(stage.late_share(first), 0.0);
}
