//! Where the worst inputs waited.

use quayside_cluster::Event;
use quayside_cluster::protocol::ids::LotId;
use quayside_world::{BodyId, InputNumber, Tick};

use super::show::{GATES, SIMS, Show, replica, time};
use super::waits::keep_waiting;
use crate::record::WaitingInput;

#[test]
fn a_missing_input_is_told_with_its_own_lots_passes_and_the_threads_on_its_way_that_lost_time() {
    let mut show = Show::flawless();
    let (since, body, number, stamp) = (time(5.01), BodyId(3), InputNumber(50), Tick(151));
    let input = WaitingInput { ms: 150.0, since, body, number, stamp, gate: 1, unread_ms: None };
    show.evidence.record.second_mut(5).worst.longest_missing = Some(input);
    for (lot, at_s) in [(0, 5.02), (1, 5.14)] {
        let pass = Event::RolledBack {
            frame: stamp,
            lot: LotId(lot),
            depth: 0,
            late_inputs: Vec::new(),
            stepped: 20,
            shown: true,
        };
        show.note(SIMS[usize::from(lot)], at_s, pass);
    }
    for (part, until_s) in
        [(SIMS[0], 5.2), (SIMS[1], 5.13), (GATES[0], 5.2), (GATES[1], 5.03), (replica(0), 5.05)]
    {
        keep_waiting(&mut show, part, 5.0, until_s);
    }

    let trace = &show.check().worst_cases.longest_missing[0];
    assert_eq!((trace.lot, trace.gate.as_deref()), (Some(1), Some("gate-1")));
    let waiting = Vec::from_iter(trace.kept_waiting.iter().map(|it| it.process.clone()));
    assert_eq!(waiting, [SIMS[1], replica(0), GATES[1]].map(|part| part.to_string()));
    assert_eq!(
        (trace.frames[0].tick, &trace.frames[0].passes_ms),
        (stamp, &[("sim-1".into(), 130.0)].into())
    );
}
