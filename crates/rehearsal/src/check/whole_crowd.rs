//! The whole crowd, as a sample of bots decoded and drew it, against the replay.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use quayside_wire::{
    CrowdLimits, District, FINAL_WITHIN, FarView, Fine, Level, MOST_OWED, SAMPLE_EVERY, Slice, Time, View,
};
use quayside_world::{Body, TICKS_PER_SECOND, Tick};
use rustc_hash::FxHashMap;

use super::walk::{Frame, State};
use crate::record::{DecodedSlice, Drawing, Record, Sampler, Samples};
use crate::report::{Spread, Violations, WholeCrowd};

/// In metres a second.
const MOVING: f32 = 0.5;
const RUNNING: f32 = 1.8;
const NEARBY_METRES: f32 = 20.0;

pub struct CrowdAudit<'a> {
    drawings: FxHashMap<Tick, Vec<&'a Drawing>>,
    slices: FxHashMap<Tick, Vec<&'a DecodedSlice>>,
    /// The last ticks, newest first, as far back as a far view looks.
    recent: VecDeque<Arc<State>>,
    pub violations: Violations,
    /// Those of players whom the guard covers.
    pub frames: Vec<DrawnFrame>,
    /// While final state had bodies beyond those whom a player is owed by number.
    pub beyond: Vec<Range<Time>>,
}

pub struct DrawnFrame {
    /// When it was drawn.
    pub at: Time,
    pub age_ms: u32,
    /// How many of the bodies that the player is owed are drawn from fresh state, and how many there are.
    pub shown: [u64; 2],
    pub most_are_running: bool,
    pub ages_ms: Samples,
    pub errors_cm: Samples,
    moving_errors_cm: Samples,
    nearby_errors_cm: Samples,
}

impl<'a> CrowdAudit<'a> {
    pub fn new(record: &'a Record) -> CrowdAudit<'a> {
        let (mut drawings, mut slices) =
            (FxHashMap::<_, Vec<_>>::default(), FxHashMap::<_, Vec<_>>::default());
        for drawing in &record.drawings {
            drawings.entry(drawing.tick).or_default().extend(drawing.is_owed.then_some(drawing));
            drawing.slices.iter().for_each(|slice| slices.entry(slice.tick).or_default().push(slice));
        }
        let (recent, violations, frames, beyond) = Default::default();
        CrowdAudit { drawings, slices, recent, violations, frames, beyond }
    }

    pub fn observe(&mut self, frame: &Frame) {
        self.recent.push_front(frame.after.clone());
        self.recent.truncate(2 * SAMPLE_EVERY as usize + 1);
        let (is_beyond, known) = (frame.after.bodies.len() > MOST_OWED + 1, frame.starts + FINAL_WITHIN);
        match self.beyond.last_mut().filter(|span| span.end == Time::NEVER) {
            Some(span) if !is_beyond => span.end = known,
            None if is_beyond => self.beyond.push(known..Time::NEVER),
            _ => {}
        }
        for slice in self.slices.remove(&frame.tick()).unwrap_or_default() {
            let is_true = self.is_true(slice);
            self.violations.note(5, (!is_true).into(), || {
                format!(
                    "what a player decoded of the whole crowd in tick {} is not what the replay has",
                    slice.tick
                )
            });
        }
        let drawings = self.drawings.remove(&frame.tick()).unwrap_or_default();
        self.frames.extend(drawings.into_iter().map(|drawing| DrawnFrame::of(drawing, frame)));
    }

    fn is_true(&self, slice: &DecodedSlice) -> bool {
        let (level, truth) = (Level(slice.level), &self.recent[0]);
        let pose = |body: &Body, ago: u64| Some(self.recent.get(ago as usize)?.body(body.id)?.pose());
        let view = |body| {
            FarView::of(level, View::of(body), [2, 1].map(|nth| pose(body, nth * SAMPLE_EVERY).unwrap_or(0)))
        };
        let members = truth
            .bodies
            .iter()
            .filter(|body| FarView::slice_of_body(body.id) == FarView::slice_of_tick(slice.tick));
        let is_fine = |&(body, byte)| {
            truth.body(body).is_some_and(|body| Fine::of(level, View::of(body)) == Fine(byte))
        };
        let (views, far_views): (Vec<_>, Vec<_>) = members.map(|body| (View::of(body), view(body))).unzip();
        let checksum = |members: Vec<u32>| {
            Slice::checksum_of(slice.tick, level, members.iter().map(|&nth| far_views[nth as usize]))
        };
        let district = slice.district.map_or(District::WHOLE, District);
        CrowdLimits::default().members_of(district, &views).map(checksum) == Some(slice.checksum)
            && slice.fines.iter().all(is_fine)
    }
}

impl DrawnFrame {
    fn of(drawing: &Drawing, frame: &Frame) -> DrawnFrame {
        let truth = &frame.after;
        let speed = |body: &Body| {
            let before = frame.before.body(body.id).map_or(ground(body), ground);
            apart(before, ground(body)) * TICKS_PER_SECOND as f32
        };
        let own = drawing.body.and_then(|body| truth.body(body)).map(ground);
        let mut owed = Vec::from_iter(truth.bodies.iter().filter(|body| Some(body.id) != drawing.body));
        let distance = |body: &Body| own.map_or(0.0, |own| apart(own, ground(body)));
        if owed.len() > MOST_OWED {
            owed.select_nth_unstable_by(MOST_OWED, |a, b| distance(a).total_cmp(&distance(b)));
            owed.truncate(MOST_OWED);
        }
        let fresh = owed.iter().filter(|body| drawing.fresh.contains(body.id.0)).count();
        let sample = truth.bodies.iter().step_by(truth.bodies.len() / 1_000 + 1);

        let [mut ages, mut errors, mut moving, mut nearby] = [(); 4].map(|()| Sampler::default());
        // One who has just left is drawn for a moment more, and has no place to be held against.
        for (figure, body) in
            drawing.figures.iter().filter_map(|figure| Some((figure, truth.body(figure.body)?)))
        {
            let error = f64::from(100.0 * apart(figure.metres, ground(body)));
            ages.record(figure.age_ms.into());
            errors.record(error);
            (speed(body) > MOVING).then(|| moving.record(error));
            (own.is_some() && distance(body) < NEARBY_METRES).then(|| nearby.record(error));
        }
        DrawnFrame {
            at: drawing.at,
            age_ms: drawing.age_ms,
            shown: [fresh as u64, owed.len() as u64],
            most_are_running: 2 * sample.clone().filter(|body| speed(body) > RUNNING).count()
                > sample.count(),
            ages_ms: ages.take(),
            errors_cm: errors.take(),
            moving_errors_cm: moving.take(),
            nearby_errors_cm: nearby.take(),
        }
    }
}

fn ground(body: &Body) -> [f32; 2] {
    [body.place().x, body.place().y].map(|units| quayside_world::metres(units) as f32)
}

fn apart(one: [f32; 2], other: [f32; 2]) -> f32 {
    (one[0] - other[0]).hypot(one[1] - other[1])
}

pub fn shown<'a>(frames: impl Iterator<Item = &'a DrawnFrame>) -> [u64; 2] {
    frames.fold([0, 0], |sum, frame| [0, 1].map(|nth| sum[nth] + frame.shown[nth]))
}

pub fn joined<'a>(frames: impl Iterator<Item = &'a DrawnFrame>, of: fn(&DrawnFrame) -> &Samples) -> Samples {
    frames.fold(Samples::default(), |mut all, frame| {
        all.join(of(frame));
        all
    })
}

/// The longest that one who was owed the whole crowd went without a grid of the bodies `beyond` it, in the spans that `count`.
pub fn longest_later_grid_gap(
    record: &Record,
    beyond: &[Range<Time>],
    counts: impl Fn(Range<Time>) -> bool,
) -> Option<f64> {
    let gaps = record.spans().filter(|(span, _)| counts(span.clone())).filter_map(|(span, figures)| {
        let owed = beyond.iter().find(|owed| owed.start < span.end && span.start < owed.end)?;
        Some(figures.later_grid_gap_ms.max()?.min(span.end.since(owed.start).as_secs_f64() * 1e3))
    });
    gaps.reduce(f64::max)
}

/// Faults and all.
pub fn figures<'a>(frames: impl Iterator<Item = &'a DrawnFrame> + Clone) -> Option<WholeCrowd> {
    let [fresh, owed] = shown(frames.clone());
    let spread = |of| Spread::from(&joined(frames.clone(), of));
    Some(WholeCrowd {
        shown_share: super::share(fresh, owed)?,
        age_ms: spread(|frame| &frame.ages_ms),
        error_cm: spread(|frame| &frame.errors_cm),
        moving_error_cm: spread(|frame| &frame.moving_errors_cm),
        within_20_m_error_cm: spread(|frame| &frame.nearby_errors_cm),
        frames: frames.count(),
    })
}
