//! How soon inputs and provisional state get where they are going.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{ArchiveId, GateId};
use quayside_placement::Sizing;
use quayside_world::{Place, Venue};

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
    let show = play(&Script {
        gates: 4,
        players: 120,
        habits: Habits { line, handshake: 3, ..Habits::default() },
        sizing: Sizing { usual_lot: 200 },
        faults: vec![kill],
        venue: Venue::hall(Place::from_metres(20.0, 10.0), Vec::new()),
        length: ms(10_000),
        ..Script::in_weather(6, Vec::new(), 1)
    })
    .unwrap();
    // By then the dead gate's own players have left it, and the others have been named another partner.
    let detours = show.detours.iter().filter(|it| it.start > ms(7300));
    let waits = Vec::from_iter(detours.map(|it| it.end - it.start));
    // The repeat may be lost as well.
    let slow = waits.iter().filter(|&&wait| wait > ms(20)).count();
    assert!(waits.len() >= 3 && slow <= 1, "{waits:?}");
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
