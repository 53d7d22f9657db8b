//! What the provisional lanes say that they did.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Event;
use quayside_server::recorder::Recorded;
use quayside_wire::TICK;
use quayside_world::Tick;
use rustc_hash::FxHashMap;

use super::Evidence;
use super::finality::Passage;
use super::walk::Calendar;
use crate::report::Rollback;

/// A part's reading of the venue's clock may be set back by this much between a pass and its record.
const CLOCK_STEPS_BY: Duration = Duration::from_millis(5);

/// Over the frames of `measured`. One in which no lane ran counts as having had no late input.
pub fn figures(evidence: &Evidence, calendar: &Calendar, measured: &[Passage]) -> Rollback {
    let mut late =
        BTreeMap::<Tick, [u32; 2]>::from_iter(measured.iter().map(|passage| (passage.tick, [0, 0])));
    let (mut depths, mut passes) = (Vec::new(), FxHashMap::default());
    let events = evidence.events.iter().flat_map(|(&node, events)| events.iter().map(move |it| (node, it)));
    for (node, &Recorded { at, venue_time, ref event }) in events {
        let Event::RolledBack { frame, lot, depth, late_inputs, shown, .. } = event else { continue };
        let Some([any, six_ticks]) = late.get_mut(frame) else { continue };
        // An owner and its deputy take in the same inputs.
        let late_inputs = if *shown { &late_inputs[..] } else { &[] };
        *any += late_inputs.iter().skip(1).sum::<u32>();
        *six_ticks += late_inputs.iter().skip(6).sum::<u32>();
        depths.push(f64::from(*depth));
        // A schedule that restarts plays its first few tick numbers again, and those are other frames.
        let era = evidence.record.schedules.iter().filter(|schedule| schedule.starts <= at + TICK).count();
        // The frame that a pass names is the lane's own word. One that names a frame yet to come counts in the present.
        let present = calendar
            .schedules
            .iter()
            .find(|&&(from, _)| calendar.generation_of(from) == calendar.generation_of(*frame))
            .map_or(*frame, |(_, first)| first.tick_at(venue_time + CLOCK_STEPS_BY));
        *passes.entry((node, *lot, era, present.min(*frame))).or_insert(0) += 1;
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
