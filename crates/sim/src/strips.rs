//! Shares a heavy lot's provisional pass among a node's workers.
//!
//! A pass is ten steps, and so most of what a lot costs. Cutting it into strips, each with a rim of its own, is as good a guess
//! as cutting the lot would give, and the lot's islands keep their one owner. See `journal/a-pass-in-strips.md`.

use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Event;
use quayside_cluster::protocol::message::MOST_PASS_WORKERS;
use quayside_cluster::timeouts::LOT_TIME;
use quayside_wire::Time;
use quayside_world::{Axis, Body, Bounds, Place};

use super::provisional::RIM;
use super::rollback::Prediction;

/// A node that was strained may have no processors for its other workers. For so long it is given no more than one can do.
const DOUBTED_FOR: Duration = Duration::from_secs(60);
/// As deep as a lot's own rim is on average.
const STRIP_RIM: i32 = RIM * 3 / 2;

/// One worker's part of a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strip {
    pub nth: usize,
    pub of: usize,
}

impl Strip {
    pub const WHOLE: Strip = Strip { nth: 0, of: 1 };

    /// The strips of one lot have as many of its bodies each, and every place is in one of them.
    pub(crate) fn ground(self, own: &[Body]) -> StripGround {
        let everywhere = StripGround { axis: Axis::X, span: i64::from(i32::MIN)..i64::MAX };
        if self.of == 1 {
            return everywhere;
        }
        let axis = Bounds::around(own.iter().map(Body::place)).map_or(Axis::X, Bounds::longer_axis);
        let mut along = Vec::from_iter(own.iter().map(|body| body.place().along(axis)));
        let mut edge = |nth: usize| match nth {
            0 => everywhere.span.start,
            _ if nth == self.of || own.is_empty() => everywhere.span.end,
            _ => (*along.select_nth_unstable(own.len() * nth / self.of).1).into(),
        };
        StripGround { axis, span: edge(self.nth)..edge(self.nth + 1) }
    }
}

pub(crate) struct StripGround {
    axis: Axis,
    span: Range<i64>,
}

impl StripGround {
    pub fn holds(&self, place: Place) -> bool {
        self.span.contains(&place.along(self.axis).into())
    }

    /// Whether the place is in it, or in its rim.
    pub fn is_near(&self, place: Place) -> bool {
        let (at, rim) = (i64::from(place.along(self.axis)), i64::from(STRIP_RIM));
        at + rim >= self.span.start && at - rim < self.span.end
    }
}

/// A node's workers, and the pass that they have.
pub(crate) struct Crew {
    workers: usize,
    doubted_until: Time,
    /// How many strips the pass has, and those that have ended.
    strips: usize,
    ended: Vec<Prediction>,
}

impl Crew {
    pub fn of(workers: usize) -> Crew {
        let workers = workers.clamp(1, MOST_PASS_WORKERS);
        Crew { workers, doubted_until: Time::default(), strips: 0, ended: Vec::new() }
    }

    pub fn is_passing(&self) -> bool {
        self.strips > 0
    }

    /// How many the director may count on.
    pub fn offered(&self, now: Time) -> u8 {
        if now < self.doubted_until { 1 } else { self.workers as u8 }
    }

    pub fn note_strain(&mut self, now: Time) {
        self.doubted_until = now + DOUBTED_FOR;
    }

    /// The strips of a pass that is expected to take so much processor time: as few as take a lot's time each.
    pub fn begin(&mut self, expected: Duration) -> impl ExactSizeIterator<Item = Strip> + use<> {
        let of = (expected.as_micros().div_ceil(LOT_TIME.as_micros()) as usize).clamp(1, self.workers);
        self.strips = of;
        (0..of).map(move |nth| Strip { nth, of })
    }

    /// Once every strip has ended: the whole lot's prediction, and the processor time of its longest strip.
    pub fn end(&mut self, strip: Prediction) -> Option<(Prediction, Duration)> {
        self.ended.push(strip);
        if self.ended.len() < self.strips {
            return None;
        }
        self.strips = 0;
        let longest = self.ended.iter().map(|it| it.used).max()?;
        // Only the first worker has been in every pass, and so knows which inputs are new.
        self.ended.sort_by_key(|it| it.strip.nth);
        let whole = self.ended.drain(..).reduce(|mut whole, strip| {
            whole.bodies.extend(strip.bodies);
            whole.bodies.sort_by_key(|body| body.id);
            whole.used += strip.used;
            if let (Event::RolledBack { stepped, .. }, Event::RolledBack { stepped: more, .. }) =
                (&mut whole.event, strip.event)
            {
                *stepped += more;
            }
            Prediction { strip: Strip::WHOLE, ..whole }
        })?;
        Some((whole, longest))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quayside_cluster::Worker;
    use quayside_cluster::protocol::ids::LotId;
    use quayside_cluster::protocol::tick_events::{Join, TickEvents};
    use quayside_world::scenes::{quantile, riot};
    use quayside_world::{BodyId, Ground, Tick, metres};

    use super::super::feed::Batches;
    use super::super::provisional::RollbackBase;
    use super::super::{Pass, Rollback};
    use super::*;

    /// Of ten ticks, in the second of which 30 join all over the lot.
    fn predicted(
        [own, rim]: [&[Body]; 2],
        inputs: &Batches,
        ground: &Arc<Ground>,
        workers: usize,
    ) -> Vec<Body> {
        let join = |(id, body): (u32, &Body)| Join {
            body: BodyId(id),
            place: body.place(),
            elevation: 0,
            lot: LotId(0),
            role: body.role(),
        };
        let joins = (9_000..9_030).zip(own.iter().step_by(97)).map(join).collect();
        let (own, ground) = (own.to_vec().into(), ground.clone());
        let pass = Pass {
            lot: LotId(0),
            strip: Strip::WHOLE,
            owned_since: Time(0),
            base: RollbackBase { tick: Tick(1), own, rim: rim.to_vec().into(), ground, ruling: None },
            frame: Tick(11),
            tick_events: vec![Arc::new(TickEvents { tick: Tick(3), joins, ..TickEvents::default() })],
            inputs: inputs.clone(),
        };
        let mut crew = Crew::of(workers);
        let strips = Vec::from_iter(crew.begin(LOT_TIME * 9));
        assert_eq!(strips.len(), workers);
        let end = |&strip| crew.end(Rollback::default().work(Pass { strip, ..pass.clone() }));
        let mut ends = Vec::from_iter(strips.iter().rev().map(end));
        let (whole, _) = ends.pop().flatten().expect("the last strip ends the pass");
        assert!(ends.iter().all(Option::is_none) && !crew.is_passing());
        whole.bodies
    }

    #[test]
    fn strips_predict_every_body_once_and_nearly_as_one_pass_does() {
        let mut scene = riot(3000, 1);
        scene.run(8.0);
        let ground = Arc::new(Ground::new(&scene.venue));
        let south = Bounds::around(scene.bodies.iter().map(Body::place)).expect("there are some").min.y;
        let (rim, own): (Vec<Body>, Vec<Body>) =
            scene.bodies.iter().partition(|it| it.place().y < south + 2 * RIM);
        let next = |tick| {
            scene.step();
            (Tick(tick), vec![scene.inputs().to_vec().into()])
        };
        let inputs = Batches::from_iter((2..=11).map(next));
        assert!(!rim.is_empty() && inputs.values().all(|batches| !batches[0].is_empty()));
        for own in [&own[..], &own[..1], &[]] {
            let whole = predicted([own, &rim], &inputs, &ground, 1);
            for workers in [2, 3] {
                let shared = predicted([own, &rim], &inputs, &ground, workers);
                assert!(shared.iter().map(|it| it.id).eq(whole.iter().map(|it| it.id)));
                let apart = |(a, b): (&Body, &Body)| {
                    metres(a.place().x - b.place().x).hypot(metres(a.place().y - b.place().y))
                };
                let [p99, worst] =
                    [0.99, 1.0].map(|q| quantile(whole.iter().zip(&shared).map(apart).chain([0.0]), q));
                assert!(p99 < 0.03 && worst < 0.3, "{p99} m, and {worst} at worst, with {workers} workers");
                assert!(shared.iter().map(Body::last_input).eq(whole.iter().map(Body::last_input)));
            }
        }
    }

    #[test]
    fn a_light_pass_wakes_one_worker() {
        let strips = |ms| Crew::of(3).begin(Duration::from_millis(ms)).count();
        assert_eq!([0, 12, 13, 25, 500].map(strips), [1, 1, 2, 3, 3]);
    }

    #[test]
    fn a_node_that_was_strained_offers_one_worker_for_a_minute() {
        let mut crew = Crew::of(3);
        crew.note_strain(Time(5));
        assert_eq!([Time(5), Time(5) + DOUBTED_FOR].map(|now| crew.offered(now)), [1, 3]);
    }
}
