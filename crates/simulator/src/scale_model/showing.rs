//! Follows some players' inputs from their gate, through a provisional pass, and back into one of that gate's views.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_sim::Pass;
use quayside_wire::Time;
use quayside_world::{BodyId, Input, InputNumber, Tick};

/// One body in so many.
const FOLLOWED: u32 = 97;

fn is_followed(body: BodyId) -> bool {
    body.0.is_multiple_of(FOLLOWED)
}

/// The last input of each followed body that each pass had.
#[derive(Default)]
pub struct Passes(BTreeMap<(BodyId, LotId, Tick), InputNumber>);

impl Passes {
    pub fn note(&mut self, pass: &Pass) {
        let inputs = pass.inputs.values().flatten().flat_map(|batch| batch.iter());
        let is_own = |body| pass.base.own.binary_search_by_key(&body, |it| it.id).is_ok();
        for input in inputs.filter(|it| is_followed(it.body) && is_own(it.body)) {
            let last = self.0.entry((input.body, pass.lot, pass.frame)).or_insert(input.number);
            *last = input.number.max(*last);
        }
    }

    /// Where two nodes ran a frame's pass, it has only what both had.
    pub fn of_all<'a>(nodes: impl Iterator<Item = &'a Passes>) -> Passes {
        let mut all = BTreeMap::new();
        for (&key, &last) in nodes.flat_map(|it| &it.0) {
            all.entry(key).and_modify(|least| *least = last.min(*least)).or_insert(last);
        }
        Passes(all)
    }
}

/// What one gate has seen.
#[derive(Default)]
pub struct Showing {
    arrivals: Vec<(Time, Input)>,
    /// With the tick of each lot's scene.
    views: Vec<(Time, BTreeMap<LotId, Tick>)>,
}

impl Showing {
    pub fn note_input(&mut self, arrived: Time, input: Input) {
        self.arrivals.extend(is_followed(input.body).then_some((arrived, input)));
    }

    pub fn note_view(&mut self, now: Time, lots: &BTreeMap<LotId, Tick>) {
        self.views.push((now, lots.clone()));
    }

    /// Of the inputs that arrived before `until`. One that never showed has waited until the last view.
    pub fn waits(&self, passes: &Passes, until: Time) -> impl Iterator<Item = Duration> {
        self.arrivals.iter().filter(move |it| it.0 < until).filter_map(move |&(arrived, input)| {
            let has = |(&lot, &tick)| passes.0.get(&(input.body, lot, tick)) >= Some(&input.number);
            let later = &self.views[self.views.partition_point(|it| it.0 < arrived)..];
            let (shown, _) = later.iter().find(|(_, lots)| lots.iter().any(has)).or(later.last())?;
            Some(shown.since(arrived))
        })
    }
}
