//! How soon inputs and provisional state get where they are going.

use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{ArchiveId, GateId};
use quayside_placement::Sizing;
use quayside_world::{Place, Venue};

use super::gates::{gate, shows};
use crate::{Fault, Habits, Harm, Passage, Script, Steal, Summary, Tenant, Victim, play};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn median(show: &Summary, stage: fn(&Passage) -> Duration) -> Duration {
    let mut times = Vec::from_iter(show.passages.iter().map(stage));
    times.sort();
    times[times.len() / 2]
}

#[test]
fn an_input_that_is_copied_to_a_dead_partner_goes_to_the_players_own_gate_too() {
    let kill = Fault::plain(ms(6000), Harm::Kill, Victim::Part(Address::Gate(GateId(1))), ms(4000));
    let line = Some((ms(80)..ms(130), ms(10), 0.05));
    let shows = shows(1..9, |seed| Script {
        gates: 4,
        players: 120,
        habits: Habits { line: line.clone(), handshake: 3, ..Habits::default() },
        sizing: Sizing { largest_lot: 200 },
        faults: vec![kill],
        venue: Venue::hall(Place::from_metres(20.0, 10.0), Vec::new()),
        length: ms(10_000),
        ..Script::in_weather(6, Vec::new(), seed)
    });
    // By then the dead gate's own players have left it, and the others have been named another partner.
    let detours = shows.iter().flat_map(|show| &show.detours).filter(|it| it.start > ms(7300));
    let waits = Vec::from_iter(detours.map(|it| it.end - it.start));
    let longer_than = |most| waits.iter().filter(|&&wait| wait > most).count();
    assert!(longer_than(ms(20)) >= 3 * shows.len(), "few originals were lost: {waits:?}");
    // It is repeated within 40 ms, and the lines' jitter is 10. A repeat that waited for the next input would make most of them slow.
    assert!(4 * longer_than(ms(50)) <= longer_than(ms(20)), "most are not repeated in time: {waits:?}");
    // The repeat may be lost as well, as one packet in twenty is. Once for each show, that may use up the least that an input has to spare.
    assert!(longer_than(ms(120)) <= shows.len(), "some were slow to reach their own gate: {waits:?}");
}

#[test]
fn where_seals_are_slow_to_come_a_pass_does_not_wait_for_them() {
    let harmless =
        Steal { from: Tenant::Part(Address::Archive(ArchiveId(0))), stall_ms: 1..2, gap_ms: 100..200 };
    let script = Script::in_weather(24, vec![harmless], 1);
    let script = Script { length: ms(7000), ..script }.on_narrow_links();
    let show = play(&script).unwrap();
    let began = median(&show, |it| it.predicted) - script.slow_passes.1;
    assert!(median(&show, |it| it.announced) > ms(322) && began < ms(20), "{began:?}");
}

/// An input must be on two disks, and its mark on two more, before it is answered. That takes 50 ms here.
#[test]
fn an_input_that_slow_disks_have_yet_to_sync_is_in_a_pass_within_30_ms() {
    let harmless =
        Steal { from: Tenant::Part(Address::Archive(ArchiveId(0))), stall_ms: 1..2, gap_ms: 100..200 };
    let script = Script::in_weather(6, vec![harmless], 1);
    let habits = Habits { line: Some((ms(15)..ms(100), ms(5), 0.0)), ..script.habits.clone() };
    let show = play(&Script { syncs: ms(20)..ms(25), habits, length: ms(7000), ..script.clone() }).unwrap();
    assert!(median(&show, |it| it.sealed) > ms(328) && show.accepted > 200);
    let predicted = median(&show, |it| it.predicted) - script.slow_passes.1;
    assert!(predicted < ms(15), "{predicted:?}");
    assert!(show.longest_missing < ms(30), "an input was missing for {:?}", show.longest_missing);
}

/// The stalls are too short for the owner to be taken for dead.
#[test]
fn no_frame_is_late_for_an_owner_that_stalls() {
    let with = |part, stall_ms| {
        let script =
            Script::in_weather(6, vec![Steal { from: Tenant::Part(part), stall_ms, gap_ms: 1500..1600 }], 1);
        play(&Script { sizing: Sizing { largest_lot: 200 }, length: ms(8000), ..script }).unwrap()
    };
    let calm = with(Address::Archive(ArchiveId(0)), 1..2);
    let show = with(Address::Sim(calm.assignment.by_lot[0].owner), 110..120);
    let latest = show.passages.iter().map(|it| it.scenes[0]).max().unwrap();
    assert!(latest < ms(40), "gates had a frame after {latest:?}");
    assert!(calm.frames_of_deputies <= 2 && show.frames_of_deputies >= 3, "{}", show.frames_of_deputies);
}

/// One gate of three stalls again and again.
fn with_a_stalling_gate(delay_ms: Range<u64>, stall_ms: u64, gap_ms: u64) -> Vec<Summary> {
    let steal =
        Steal { from: Tenant::Part(gate(1)), stall_ms: stall_ms..stall_ms + 1, gap_ms: gap_ms..2 * gap_ms };
    let line = Some((ms(delay_ms.start)..ms(delay_ms.end), ms(15), 0.005));
    shows(0..4, |seed| {
        let script = Script::in_weather(6, vec![steal.clone()], seed);
        let habits = Habits { line: line.clone(), eager: true, ..script.habits };
        Script { gates: 3, habits, length: ms(8000), ..script }
    })
}

fn assert_inputs_show_within_100_ms(stall_ms: u64) {
    let times =
        Vec::from_iter(with_a_stalling_gate(15..60, stall_ms, 500).iter().map(|it| it.longest_missing));
    assert!(times.iter().all(|&time| time <= ms(100)), "inputs were missing for {times:?}");
}

#[test]
fn an_input_shows_within_100_ms_though_its_gate_stalls_for_20() {
    assert_inputs_show_within_100_ms(20);
}

#[test]
fn an_input_shows_within_100_ms_though_its_gate_stalls_for_200() {
    assert_inputs_show_within_100_ms(200);
}

#[test]
fn no_stall_of_a_gate_keeps_an_input_out_of_provisional_state() {
    let steal = Steal { from: Tenant::Part(gate(0)), stall_ms: 150..151, gap_ms: 1500..2000 };
    let shows = shows(0..4, |seed| {
        let script = Script::in_weather(6, vec![steal.clone()], seed);
        let habits = Habits { line: Some((ms(40)..ms(60), ms(15), 0.005)), eager: true, ..script.habits };
        Script { gates: 3, habits, length: ms(11_000), ..script }
    });
    for Summary { missing_too_long: came, sent_on, in_time_at_stalled_gates, .. } in &shows {
        assert_eq!(*sent_on, 0, "the gate has not kept its players");
        assert!(*in_time_at_stalled_gates > 0, "no stall has struck");
        assert!(came.is_empty(), "inputs were missing: {came:?}");
    }
}

fn assert_leads_of_three_ticks_at_most(stall_ms: u64) {
    let leads = Vec::from_iter(with_a_stalling_gate(280..300, stall_ms, 50).iter().map(|it| it.longest_lead));
    assert!(!leads.contains(&0), "nobody was far");
    assert!(leads.iter().all(|&lead| lead <= 3), "players stamped ahead by {leads:?} ticks");
}

#[test]
fn a_far_player_stamps_at_most_three_ticks_ahead() {
    assert_leads_of_three_ticks_at_most(1);
}

#[test]
fn a_far_player_stamps_at_most_three_ticks_ahead_at_a_gate_that_stalls() {
    assert_leads_of_three_ticks_at_most(45);
}
