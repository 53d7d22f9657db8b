//! Where the time of frames and answers goes, by what lanes and gates say.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Event;
use quayside_cluster::protocol::event::RoundTiming;
use quayside_world::Tick;

use super::Evidence;
use super::finality::Passage;
use crate::report::FrameStages;

/// Over the frames of `measured`.
pub fn stages(evidence: &Evidence, measured: &[Passage]) -> FrameStages {
    let starts = BTreeMap::from_iter(measured.iter().map(|passage| (passage.tick, passage.due)));
    let (mut passes, mut last_passes, mut rounds) =
        (Vec::new(), BTreeMap::<Tick, Duration>::new(), Vec::new());
    for (_, at, event) in evidence.all_events() {
        match *event {
            Event::RolledBack { frame, .. } if starts.contains_key(&frame) => {
                let done = at.since(starts[&frame]);
                passes.push(done);
                last_passes.entry(frame).and_modify(|last| *last = done.max(*last)).or_insert(done);
            }
            Event::SentFrames { tick, timing } if starts.contains_key(&tick) => rounds.push(timing),
            _ => {}
        }
    }
    let millis = |span: Duration| span.as_micros() as f64 / 1000.0;
    let of_rounds = |stage: fn(&RoundTiming) -> Duration| rounds.iter().map(stage).map(millis).collect();
    FrameStages {
        predicted: passes.into_iter().map(millis).collect(),
        all_predicted: last_passes.into_values().map(millis).collect(),
        ready: of_rounds(|it| it.ready),
        began: of_rounds(|it| it.began),
        ended: of_rounds(|it| it.ended),
        slowest_answer: of_rounds(|it| it.slowest_answer),
    }
}
