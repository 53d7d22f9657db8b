//! Four times as many as fit. Everyone leaves soon after getting in, and goes to the back of the queue.

use quayside_placement::Sizing;

use super::gates::{control, gate, groups_of_three, ms, shows, story};
use crate::{Fault, Harm, Script, Victim};

/// Most of the queue is told to hang up, and to come back later.
fn queueing(mut script: Script) -> Script {
    script.habits.queue_pace = Some(1);
    Script { players: 24, capacity: 6, length: ms(30_000), ..groups_of_three(script) }
}

fn assert_the_queue_moved(seeds: u64, script: impl Fn(u64) -> Script + Sync) {
    for show in shows(0..seeds, |seed| queueing(script(seed))) {
        assert!(show.admitted_from_the_queue >= 24, "only {} got in", show.admitted_from_the_queue);
    }
}

#[test]
fn nobody_loses_their_turn_to_a_dead_gate_or_an_election() {
    let blows = [
        (Harm::Kill, gate(0), 5_000, 4_000),
        (Harm::Kill, control(0), 12_000, 3_000),
        (Harm::Pause, gate(1), 18_000, 4_000),
        (Harm::LoseLog, gate(0), 24_000, 5_000),
    ];
    assert_the_queue_moved(4, |seed| story(seed, &blows));
}

#[test]
fn nobody_loses_their_turn_to_a_restart_of_everything() {
    let faults = vec![Fault::plain(ms(7_000), Harm::Kill, Victim::All, ms(8_000))];
    assert_the_queue_moved(3, |seed| Script { faults: faults.clone(), ..story(seed, &[]) });
}

/// Slow passes close the doors, and all who are inside leave before the passes are quick again.
#[test]
fn a_venue_that_has_emptied_in_overload_opens_again_to_its_queue() {
    let script = |seed| Script {
        sizing: Sizing { largest_lot: 1000 },
        slow_passes: (ms(3_000)..ms(14_000), ms(28)),
        length: ms(14_000),
        ..queueing(story(seed, &[]))
    };
    for show in shows(0..2, script) {
        assert!(!show.overloaded.is_empty(), "the doors never closed");
    }
}

/// Those from the third to the thirteenth come while the control group has no majority, and go from gate to gate.
fn assert_in_order_through_an_outage(other_faults: &[Fault]) {
    let script = |seed| {
        let harm = [Harm::Kill, Harm::Pause][seed as usize % 2];
        let mut script = queueing(story(seed, &[0, 1].map(|it| (harm, control(it), 2_500, 17_000))));
        (script.habits.come_every, script.habits.queue_pace) = (Some(ms(1_500)), Some(500));
        script.habits.line = Some((ms(15)..ms(80), ms(5), 0.0));
        script.faults.extend(other_faults);
        Script { players: 16, capacity: 2, length: ms(70_000), ..script }
    };
    for show in shows(0..6, script) {
        assert_eq!(show.first_entries.len(), 16);
        assert!(show.first_entries.is_sorted(), "they got in out of order: {:?}", show.first_entries);
    }
}

#[test]
fn those_who_come_in_an_outage_get_in_in_the_order_in_which_they_came() {
    assert_in_order_through_an_outage(&[]);
}

#[test]
fn those_who_come_in_an_outage_get_in_in_order_though_the_gates_restart_in_it() {
    assert_in_order_through_an_outage(
        &[0, 1].map(|it| Fault::plain(ms(16_000), Harm::Kill, Victim::Part(gate(it)), ms(500))),
    );
}
