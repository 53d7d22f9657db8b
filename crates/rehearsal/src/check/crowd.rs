//! The replayed crowd itself: its islands and how they were placed, and whether its bodies stayed solid.

use std::sync::Arc;

use quayside_cluster::{Address, placement};
use quayside_wire::Time;
use quayside_world::{
    Body, Islands, MAX_MOVE, TICKS_PER_SECOND, UNITS_PER_METRE, Wholeness, metres, passed_through,
};

use super::Evidence;
use super::walk::{Frame, State};
use crate::report::{self, CrowdSecond, Picture, Spread};

/// The islands of every tick of the script.
pub struct IslandWatch<'a> {
    evidence: &'a Evidence,
    nodes: usize,
    islands: Islands,
    pub censuses: Vec<Census>,
    /// The tick after warm-up with the largest island.
    fullest: Option<(usize, Time, Arc<State>)>,
}

pub struct Census {
    pub at: Time,
    pub wholeness: Wholeness,
    bodies: usize,
    largest: usize,
    merges: u32,
    splits: u32,
    handoffs: usize,
}

impl<'a> IslandWatch<'a> {
    pub fn new(evidence: &'a Evidence) -> IslandWatch<'a> {
        let nodes = evidence.count_parts(|part| matches!(part, Address::Sim(_)));
        IslandWatch { evidence, nodes, islands: Islands::default(), censuses: Vec::new(), fullest: None }
    }

    pub fn observe(&mut self, frame: &Frame) {
        let State { bodies, lots, .. } = &*frame.before;
        let churn = self.islands.observe(frame.tick() - 1, bodies, frame.touches.iter().copied());
        // Islands ask for their members by rising id, so one cursor finds them all.
        let cursor = std::cell::Cell::new(0);
        let lot = |id| {
            let from = Some(cursor.get()).filter(|&at: &usize| bodies[at].id <= id).unwrap_or(0);
            cursor.set(from + bodies[from..].iter().take_while(|body| body.id < id).count());
            lots[cursor.get()]
        };
        let (at, largest) = (frame.starts, self.islands.largest());
        if self.evidence.script().contains(&at) {
            self.censuses.push(Census {
                at,
                wholeness: self.islands.wholeness(placement::budget(bodies.len(), self.nodes), lot),
                bodies: bodies.len(),
                largest,
                merges: churn.merges,
                splits: churn.splits,
                handoffs: frame.entry.orders.handoffs.iter().map(|handoff| handoff.bodies.len()).sum(),
            });
        }
        if self.evidence.after_warmup().contains(&at)
            && self.fullest.as_ref().is_none_or(|it| it.0 <= largest)
        {
            self.fullest = Some((largest, at, frame.before.clone()));
        }
    }

    pub fn wholeness(&self, counts: impl Fn(Time) -> bool) -> Wholeness {
        let mut all = Wholeness::default();
        self.censuses.iter().filter(|census| counts(census.at)).for_each(|census| all += census.wholeness);
        all
    }

    pub fn figures(&self) -> report::Islands {
        let measured = self.evidence.after_warmup();
        let censuses = &self.censuses[self.censuses.partition_point(|census| census.at < measured.start)..];
        let (wholeness, rates) = (self.wholeness(|at| measured.contains(&at)), self.each_second(censuses));
        report::Islands {
            largest: censuses.iter().map(|census| census.largest).max(),
            most_pieces: rates.map(|_| wholeness.most_pieces),
            merges_per_s: rates.map(|rates| rates.merges),
            splits_per_s: rates.map(|rates| rates.splits),
            handoffs_per_s: rates.map(|rates| rates.handoffs),
            whole_share: wholeness.share(),
        }
    }

    pub fn series(&self) -> Vec<CrowdSecond> {
        self.censuses
            .chunks_exact(TICKS_PER_SECOND as usize)
            .filter_map(|second| self.each_second(second))
            .collect()
    }

    fn each_second(&self, censuses: &[Census]) -> Option<CrowdSecond> {
        let mean =
            |of: fn(&Census) -> usize| censuses.iter().map(of).sum::<usize>() as f64 / censuses.len() as f64;
        let rate = |of| mean(of) * TICKS_PER_SECOND as f64;
        Some(CrowdSecond {
            at_s: self.evidence.seconds(censuses.get(censuses.len() / 2)?.at),
            bodies: mean(|census| census.bodies),
            largest_island: mean(|census| census.largest),
            merges: rate(|census| census.merges as usize),
            splits: rate(|census| census.splits as usize),
            handoffs: rate(|census| census.handoffs),
        })
    }

    pub fn picture(&self) -> Option<Picture> {
        let (_, at, state) = self.fullest.as_ref()?;
        let mut picture = Picture {
            at_s: self.evidence.seconds(*at),
            venue: state.venue.0.clone(),
            lots: Default::default(),
        };
        for (body, lot) in state.bodies.iter().zip(&state.lots) {
            picture.lots.entry(lot.0).or_default().push([body.place().x, body.place().y].map(metres));
        }
        Some(picture)
    }
}

/// How deep bodies were in each other, and who went through what.
#[derive(Default)]
pub struct Contacts {
    /// Of pairs in one lot, and of pairs across a cut.
    pub within: Depths,
    pub across: Depths,
    pub trespasses: u64,
    pub first_trespass: Option<String>,
}

/// Counts by tenths of a millimetre, rounded up.
#[derive(Clone, Default)]
pub struct Depths(Vec<u64>);

impl Contacts {
    /// Overlap is counted only if the tick is `measured`. Trespass always is.
    pub fn of(frame: &Frame, measured: bool) -> Contacts {
        let (mut contacts, lots) = (Contacts::default(), &frame.before.lots);
        for touch in frame.touches.iter().filter(|_| measured) {
            let same_lot = lots[touch.a as usize] == lots[touch.b as usize];
            if same_lot { &mut contacts.within } else { &mut contacts.across }.add(touch.depth);
        }
        let (tick, ground) = (frame.tick(), &frame.before.venue.1);
        let moves = frame.before.bodies.iter().filter_map(|old| Some((old, frame.after.body(old.id)?)));
        let mut moves = Vec::from_iter(moves);
        for &(old, new) in &moves {
            if ground.crossed(old, new) || ground.depth_in_solid(new) > new.radius() {
                contacts.trespass(|| format!("body {} went into a wall or the floor in tick {tick}", old.id));
            }
        }
        near_pairs(&mut moves, |(old_a, new_a), (old_b, new_b)| {
            if passed_through([old_a, old_b], [new_a, new_b]) {
                contacts
                    .trespass(|| format!("body {} went through body {} in tick {tick}", old_a.id, old_b.id));
            }
        });
        contacts
    }

    fn trespass(&mut self, what: impl FnOnce() -> String) {
        self.trespasses += 1;
        self.first_trespass.get_or_insert_with(what);
    }

    pub fn join(&mut self, other: Contacts) {
        self.within.join(&other.within);
        self.across.join(&other.across);
        self.trespasses += other.trespasses;
        self.first_trespass = self.first_trespass.take().or(other.first_trespass);
    }

    pub fn overlap_cm(&self) -> Spread {
        let mut all = self.within.clone();
        all.join(&self.across);
        all.centimetres()
    }
}

/// Visits every pair that was near enough to change sides in one tick, and some that were not.
fn near_pairs<'a>(
    moves: &mut [(&'a Body, &'a Body)],
    mut visit: impl FnMut((&'a Body, &'a Body), (&'a Body, &'a Body)),
) {
    const NEAR: i32 = 3 * MAX_MOVE;
    let key = |(old, _): &(&Body, &Body)| (old.place().y.div_euclid(NEAR), old.place().x);
    moves.sort_by_cached_key(key);
    let mut row_above = 0;
    for (at, mover) in moves.iter().enumerate() {
        let (row, x) = key(mover);
        row_above += moves[row_above..].iter().take_while(|other| key(other) < (row + 1, x - NEAR)).count();
        let beside = moves[at + 1..].iter().take_while(|other| key(other) <= (row, x + NEAR));
        let above = moves[row_above..].iter().take_while(|other| key(other) <= (row + 1, x + NEAR));
        beside.chain(above).for_each(|other| visit(*mover, *other));
    }
}

impl Depths {
    fn add(&mut self, units: i32) {
        let at = (units.max(0) as usize * 10_000).div_ceil(UNITS_PER_METRE as usize);
        self.0.resize(self.0.len().max(at + 1), 0);
        self.0[at] += 1;
    }

    fn join(&mut self, other: &Depths) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours += theirs);
    }

    pub fn centimetres(&self) -> Spread {
        Spread::of_counts(self.0.iter().enumerate().map(|(at, &count)| (at as f64 / 100.0, count)))
    }
}
