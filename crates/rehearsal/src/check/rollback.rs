//! What the provisional lanes say that they did.

use std::collections::BTreeMap;

use quayside_cluster::Event;
use quayside_wire::TICK;
use quayside_world::Tick;
use rustc_hash::FxHashMap;

use super::Evidence;
use super::finality::Passage;
use crate::report::Rollback;

/// Over the frames of `measured`. One in which no lane ran counts as having had no late input.
pub fn figures(evidence: &Evidence, measured: &[Passage]) -> Rollback {
    let mut late =
        BTreeMap::<Tick, [u32; 2]>::from_iter(measured.iter().map(|passage| (passage.tick, [0, 0])));
    let (mut depths, mut passes) = (Vec::new(), FxHashMap::default());
    for (node, at, event) in evidence.all_events() {
        let Event::RolledBack { frame, lot, depth, late_inputs, .. } = event else { continue };
        let Some([any, six_ticks]) = late.get_mut(frame) else { continue };
        *any += late_inputs.iter().skip(1).sum::<u32>();
        *six_ticks += late_inputs.iter().skip(6).sum::<u32>();
        depths.push(f64::from(*depth));
        // A schedule that restarts plays its first few tick numbers again, and those are other frames.
        let era = evidence.record.schedules.iter().filter(|schedule| schedule.starts <= at + TICK).count();
        *passes.entry((node, *lot, era, *frame)).or_insert(0) += 1;
    }
    if depths.is_empty() {
        return Rollback::default();
    }
    Rollback {
        late_inputs_per_tick: late.values().map(|&[any, _]| f64::from(any)).collect(),
        six_ticks_late_per_tick: late.values().map(|&[_, six_ticks]| f64::from(six_ticks)).collect(),
        depth_ticks: depths.into_iter().collect(),
        passes_per_frame_max: passes.into_values().max(),
    }
}
