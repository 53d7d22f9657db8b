//! The replayed crowd's islands, and how they were placed.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_cluster::{Address, Event};
use quayside_wire::Time;
use quayside_world::{Islands, TICKS_PER_SECOND, Tick, Wholeness, metres};

use super::Evidence;
use super::walk::{Frame, State};
use crate::report::{self, CrowdSecond, Picture};

/// An island of so many fits a node whatever the directors say: 1,500, or one lot's share of a crowd that has a lot for each 3,000,
/// and four at least, or half of what the log shows that the mean of its `lots` had.
fn least_fit(bodies: usize, nodes: usize, lots: usize) -> usize {
    let share = bodies / bodies.div_ceil(3_000).max(4).min(nodes).max(1);
    share.max(bodies / lots.max(1) / 2).max(1_500)
}

/// The islands of every tick of the script.
pub struct IslandWatch<'a> {
    evidence: &'a Evidence,
    nodes: usize,
    /// The largest island that fits a node, as the leading director recorded it from each tick on.
    fits: BTreeMap<Tick, usize>,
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
    /// The largest island that fits a node, and the bodies in those that do not.
    fits: usize,
    in_larger: usize,
    merges: u32,
    splits: u32,
    handoffs: usize,
}

impl<'a> IslandWatch<'a> {
    pub fn new(evidence: &'a Evidence) -> IslandWatch<'a> {
        let sized = evidence.all_events().filter_map(|(.., event)| match event {
            &Event::Sized { tick, fits, .. } => Some((tick, fits as usize)),
            _ => None,
        });
        IslandWatch {
            evidence,
            nodes: evidence.count_parts(|part| matches!(part, Address::Sim(_))),
            fits: sized.collect(),
            islands: Islands::default(),
            censuses: Vec::new(),
            fullest: None,
        }
    }

    /// A director's record can only make the guard stricter.
    fn fits(&self, frame: &Frame) -> usize {
        let recorded = self.fits.range(..frame.tick()).next_back().map_or(0, |(_, &fits)| fits);
        let lots = frame.entry.tick_events.peopled().count();
        recorded.max(least_fit(frame.before.bodies.len(), self.nodes, lots))
    }

    pub fn observe(&mut self, frame: &Frame) {
        let State { bodies, owned_bodies, .. } = &*frame.before;
        let churn = self.islands.observe(frame.tick() - 1, bodies, frame.touches.iter().copied());
        // Islands ask for their members by rising id, so one cursor finds them all.
        let cursor = std::cell::Cell::new(0);
        let lot = |id| {
            let from = Some(cursor.get()).filter(|&at: &usize| bodies[at].id <= id).unwrap_or(0);
            cursor.set(from + bodies[from..].iter().take_while(|body| body.id < id).count());
            owned_bodies[cursor.get()].lot
        };
        let (at, largest) = (frame.starts, self.islands.largest());
        if self.evidence.script().contains(&at) {
            let (fits, sizes) = (self.fits(frame), self.islands.list().iter().map(|it| it.size as usize));
            self.censuses.push(Census {
                fits,
                in_larger: sizes.filter(|&size| size > fits).sum(),
                at,
                wholeness: self.islands.wholeness(fits, lot),
                bodies: bodies.len(),
                largest,
                merges: churn.merges,
                splits: churn.splits,
                handoffs: frame.entry.tick_events.handoffs.iter().map(|handoff| handoff.bodies.len()).sum(),
            });
        }
        if self.evidence.after_warmup().contains(&at)
            && self.fullest.as_ref().is_none_or(|it| it.0 <= largest)
        {
            self.fullest = Some((largest, at, frame.before.clone()));
        }
    }

    pub fn has_handoffs(&self) -> bool {
        self.censuses.iter().any(|census| census.handoffs > 0)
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
            whole_share: wholeness.by_contact.share(),
            whole_share_by_heir: wholeness.by_heir.share(),
            least_fit: censuses.iter().map(|census| census.fits).min(),
            too_large_share: super::share(
                censuses.iter().map(|census| census.in_larger as u64).sum(),
                censuses.iter().map(|census| census.bodies as u64).sum(),
            ),
            whole_share_of: super::share(wholeness.by_contact.counted, censuses.len() as u64),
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
        for (body, owned) in state.bodies.iter().zip(&state.owned_bodies) {
            picture.lots.entry(owned.lot.0).or_default().push([body.place().x, body.place().y].map(metres));
        }
        Some(picture)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_fits_a_node_goes_by_the_crowd_the_nodes_and_the_lots_that_were_stepped() {
        let cases = [(2_000, 8, 3), (8_500, 16, 4), (40_000, 400, 14), (40_000, 8, 8), (10_000, 8, 1)];
        let fits = cases.map(|(bodies, nodes, lots)| least_fit(bodies, nodes, lots));
        assert_eq!(fits, [1_500, 2_125, 2_857, 5_000, 5_000]);
    }
}
