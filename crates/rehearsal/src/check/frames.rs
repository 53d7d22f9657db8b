//! Where the time of frames and answers goes, by what lanes and gates say.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Event;
use quayside_cluster::protocol::event::RoundTiming;
use quayside_cluster::protocol::ids::LotId;
use quayside_world::Tick;

use super::Evidence;
use super::finality::Passage;
use crate::report::FrameStages;

/// Over the frames of `measured`.
pub fn stages(evidence: &Evidence, measured: &[Passage]) -> FrameStages {
    let starts = BTreeMap::from_iter(measured.iter().map(|passage| (passage.tick, passage.due)));
    let (mut passes, mut rounds) = (BTreeMap::<(Tick, LotId), Duration>::new(), Vec::new());
    for (_, at, event) in evidence.all_events() {
        match *event {
            // Gates take the first, if both a lot's owner and its deputy show a frame.
            Event::RolledBack { frame, lot, shown: true, .. } if starts.contains_key(&frame) => {
                let done = at.since(starts[&frame]);
                passes.entry((frame, lot)).and_modify(|first| *first = done.min(*first)).or_insert(done);
            }
            Event::SentFrames { tick, timing } if starts.contains_key(&tick) => rounds.push(timing),
            _ => {}
        }
    }
    let mut last_passes = BTreeMap::<Tick, Duration>::new();
    for (&(frame, _), &done) in &passes {
        last_passes.entry(frame).and_modify(|last| *last = done.max(*last)).or_insert(done);
    }
    let millis = |span: Duration| span.as_micros() as f64 / 1000.0;
    let of_rounds = |stage: fn(&RoundTiming) -> Duration| rounds.iter().map(stage).map(millis).collect();
    FrameStages {
        predicted: passes.into_values().map(millis).collect(),
        all_predicted: last_passes.into_values().map(millis).collect(),
        ready: of_rounds(|it| it.ready),
        began: of_rounds(|it| it.began),
        ended: of_rounds(|it| it.ended),
        slowest_answer: of_rounds(|it| it.slowest_answer),
    }
}
