//! Inputs that go to a partner too.

use std::time::Duration;

use quayside_wire::{Answer, PlayerId, Schedule, Seat, Time, Up, Welcome, envelopes};
use quayside_world::{InputNumber, Intent, Tick};

use super::stage::{BODY, Link, Stage, ms};
use super::usual;
use crate::session::Platform;
use crate::session::clock::Estimate;
use crate::session::inputs::Inputs;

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
fn an_earlier_inputs_answer_does_not_call_off_the_repeat_of_a_later_one() {
    let mut inputs = inputs();
    let first = act(&mut inputs, ms(1_000));
    act(&mut inputs, ms(1_030));
    inputs.answer(first, Answer::Accepted(Tick(30)));
    assert_eq!(inputs.due(), ms(1_070));
}

/// When the player's own gate and their partner are sent which inputs, by a player who acts at these times and has no answer.
fn sendings(inputs: &mut Inputs, path: &Estimate, acts_ms: &[u64]) -> [Vec<(u64, Vec<u32>)>; 2] {
    let mut sent = [Vec::new(), Vec::new()];
    for now_ms in 1_000..1_120 {
        let (now, mut packets) = (ms(now_ms), [Vec::new(), Vec::new()]);
        if acts_ms.contains(&now_ms) {
            let times = (now, SCHEDULE.starts + now);
            inputs.act(times, SCHEDULE, path, Platform::default(), Intent::default()).unwrap();
        }
        if inputs.due() <= now {
            inputs.write(now, path.round_trip, true, Seat(0), &mut packets[0]);
        }
        inputs.write_copies(now, Seat(0), &mut packets[1]);
        for (sent, packet) in sent.iter_mut().zip(&packets) {
            let messages = envelopes(packet).flatten().filter_map(Up::inputs);
            sent.extend(messages.map(|(_, inputs)| (now_ms, inputs.map(|it| it.number.0).collect())));
        }
    }
    sent
}

#[test]
fn each_gate_is_sent_an_input_at_once_and_again_after_40_ms() {
    let sent = sendings(&mut inputs(), &Estimate::of_a_near_line(ms(100)), &[1_000]);
    assert_eq!(sent, [(); 2].map(|_| vec![(1_000, vec![1]), (1_040, vec![1])]));
}

#[test]
fn a_player_who_acts_in_every_tick_sends_each_gate_one_packet_for_each_input() {
    let acts = [1_000, 1_033, 1_067, 1_100];
    let [own, partner] = sendings(&mut inputs(), &Estimate::of_a_near_line(ms(100)), &acts);
    assert_eq!(Vec::from_iter(own.iter().map(|it| it.0)), acts);
    assert_eq!(partner, [(1_000, vec![1]), (1_033, vec![1, 2]), (1_067, vec![2, 3]), (1_100, vec![3, 4])]);
}

#[test]
fn an_input_with_little_time_to_spare_is_sent_again_while_it_can_be_in_time() {
    let sent = sendings(&mut inputs(), &Estimate::of_a_near_line(ms(280)), &[1_000]);
    assert_eq!(sent, [(); 2].map(|_| vec![(1_000, vec![1]), (1_017, vec![1])]));
}

#[test]
fn while_the_log_is_behind_an_input_is_sent_only_once() {
    let mut inputs = inputs();
    inputs.spare_the_log(ms(2_000));
    let sent = sendings(&mut inputs, &Estimate::of_a_near_line(ms(100)), &[1_000]);
    assert_eq!(sent, [vec![(1_000, vec![1])], vec![]]);
}

#[test]
fn a_repeat_keeps_its_gap_though_the_inputs_last_chance_has_passed() {
    let (mut inputs, path) = (inputs(), Estimate::of_a_near_line(ms(400)));
    let times = (ms(1_000), SCHEDULE.starts + ms(1_000));
    inputs.act(times, SCHEDULE, &path, Platform::default(), Intent::default()).unwrap();
    inputs.write(ms(1_001), path.round_trip, true, Seat(0), &mut Vec::new());
    assert_eq!(inputs.due(), ms(1_006));
}

#[test]
fn a_copy_is_marked_as_hedged_only_while_the_gate_asks_for_that_and_the_log_keeps_up() {
    let copy = |prepare: fn(&mut Inputs)| {
        let (mut inputs, mut packet) = (inputs(), Vec::new());
        inputs.hedge(ms(0), ms(1_600));
        prepare(&mut inputs);
        act(&mut inputs, ms(1_000));
        let due = inputs.copies_due();
        inputs.write_copies(due, Seat(0), &mut packet);
        (due, envelopes(&packet).flatten().any(|it| Up::decode(it) == Ok(Up::Hedged)))
    };
    assert_eq!(copy(|_| {}), (ms(1_000), true));
    let usual = (ms(1_000), false);
    assert_eq!(copy(|inputs| inputs.hedge(ms(100), ms(900))), usual);
    assert_eq!(copy(|inputs| inputs.resume(ms(100))), usual);
    assert_eq!(copy(|inputs| inputs.spare_the_log(ms(1_100))), (ms(1_100), false));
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
