//! How many lots a crowd is spread over, and how large an island fits one. Both go by the time that lots are measured to take.
//!
//! Smaller lots step sooner, but more of each is halo, and a tick waits for the slowest of more machines. So there are as few as
//! the time allows. See `journal/lots-by-time.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Survey;
use quayside_cluster::timeouts::{HEAVIEST_LOT_TIME, LOT_TIME};
use quayside_world::{TICKS_PER_SECOND, Tick};

use super::survey::{dearest_island, prices};

/// However little time they take. The work between a seal and its report grows with the bodies, and the whole venue waits for it.
const LARGEST_LOT: usize = 5_000;
/// However much time they take, lots are cut no more than this many times smaller. By then a lot has more rim than bodies.
const MOST_SMALLER: u32 = 12;
/// While there are few lots, one is added for each 4/15 of the largest or of this, so that a small show uses its nodes too.
const SMALL_LOT: [usize; 2] = [4, 15];
const SMALL_LOT_OF: usize = 3_000;
/// They are few while they could hold no more than this many bodies, and are no more than eight.
const FEW_HOLD: usize = 12_000;
const FEW_LOTS: usize = 8;
/// A crowd that has become cheaper loses a lot only after this long, as a song's chorus comes again.
const DROPPED_AFTER_TICKS: u64 = 10 * TICKS_PER_SECOND;
/// A lot has been added, filled and surveyed within this.
const ADDED_WITHIN_TICKS: u64 = 18;
/// The weight of a body that takes no more than its share of the largest lot's time.
const LEAST_WEIGHT: u32 = 32;

/// The rules for lots. They scale with `largest_lot`, so that a simulated show of a hundred
/// bodies has as many lots and cuts as a real one of thousands.
#[derive(Clone, Copy, Debug)]
pub struct Sizing {
    /// While nodes are plentiful, lots have no more bodies than this on average.
    pub largest_lot: usize,
}

impl Default for Sizing {
    fn default() -> Sizing {
        Sizing { largest_lot: LARGEST_LOT }
    }
}

impl Sizing {
    /// Whether a lot of so many would take less time if it were cut in two.
    pub fn is_worth_cutting(self, bodies: usize) -> bool {
        bodies * MOST_SMALLER as usize > 2 * self.largest_lot
    }

    /// What a body that takes so many nanoseconds counts for when the crowd is shared out. A dear crowd is cut into lots of 3,000,
    /// and smaller only once it takes the time of all of their owners' `workers`, as each further cut divides islands.
    pub(crate) fn weight(self, price: u32, workers: u32) -> u32 {
        let weight = u64::from(price) * self.full_lot() as u64 / LOT_TIME.as_nanos() as u64;
        let of_small_lot = (self.full_lot() / self.largest_lot.min(SMALL_LOT_OF)) as u64;
        let weight = weight.min(of_small_lot).max(weight / u64::from(workers));
        weight.clamp(LEAST_WEIGHT.into(), (LEAST_WEIGHT * MOST_SMALLER).into()) as u32
    }

    /// The most time that an island or a throng may take and be left whole, if there are `lots` for a crowd that takes `all`.
    pub(crate) fn heaviest(all: Duration, lots: usize) -> Duration {
        LOT_TIME.max(all / lots.max(1) as u32) * 4 / 3
    }

    /// The guard is about islands of up to 3,000 however dear they are, so those are left whole if their time allows.
    pub(crate) fn largest_island(self, fits: usize) -> usize {
        fits.max(self.largest_lot.min(SMALL_LOT_OF))
    }

    /// The most bodies that are kept together on one node, however little time they take.
    pub(crate) fn largest_group(self, fits: usize) -> usize {
        (fits.max(self.largest_lot) * 3 / 2).max(3 * self.largest_lot.min(SMALL_LOT_OF / 2))
    }

    /// The weight of a lot that takes all of its time.
    fn full_lot(self) -> usize {
        self.largest_lot * LEAST_WEIGHT as usize
    }

    /// The crowd is counted in thirds of a body.
    fn lots_for(self, thirds: usize) -> usize {
        let of = self.largest_lot.min(SMALL_LOT_OF);
        let small = (thirds * SMALL_LOT[1]).div_ceil(3 * of * SMALL_LOT[0]);
        thirds.div_ceil(3 * self.largest_lot).max(small.min(FEW_HOLD / of).min(FEW_LOTS))
    }
}

/// What the leading director remembers of the lots' times.
#[derive(Debug, Default)]
pub struct Sizer {
    pub sizing: Sizing,
    /// The last that each lot has told. A new owner takes a few frames to know it.
    prices: BTreeMap<LotId, Duration>,
    /// What the crowd's size asks for, and what its time does.
    by_count: Option<usize>,
    by_time: usize,
    /// Since when one lot fewer would have done.
    spare_since: Option<Tick>,
    /// When one was last added for a single lot's sake.
    added_at: Tick,
    fits: usize,
}

impl Sizer {
    pub fn new(sizing: Sizing) -> Sizer {
        Sizer { sizing, ..Sizer::default() }
    }

    /// How many lots to spread `bodies` over: at least one, and at most one for each of the `nodes`. Lots are added as the crowd
    /// grows, but not dropped until it has shrunk by a quarter. A director that has just taken over finds so many `peopled`.
    pub fn lots(&mut self, bodies: usize, nodes: usize, peopled: usize) -> usize {
        let [least, most] = [3, 4].map(|thirds| self.sizing.lots_for(thirds * bodies).min(nodes).max(1));
        if self.by_count.is_none() && peopled > most {
            self.by_time = self.by_time.max(peopled);
        }
        let by_count = *self.by_count.insert(self.by_count.unwrap_or(peopled).clamp(least, most));
        self.by_time = self.by_time.min(nodes);
        by_count.max(self.by_time)
    }

    /// Takes in every lot's survey of one tick, and gives a price to those that have none. Returns the largest island that fits a
    /// node: as many as take a lot's time, at the price of a body in a pair, in the median lot. If there are too few `nodes` for
    /// that, it is one's share of the crowd.
    pub fn weigh(&mut self, surveys: &mut [Survey], nodes: usize) -> usize {
        self.prices.extend(surveys.iter().filter_map(|survey| Some((survey.lot, survey.price?))));
        self.prices.retain(|&lot, _| surveys.iter().any(|survey| survey.lot == lot));
        let known =
            surveys.iter().filter_map(|it| Some((*self.prices.get(&it.lot)?, it.sightings.len() as u64)));
        let usual = weighted_median(known.collect());
        let (mut bodies, mut weight, mut in_pairs) = (0, 0, Vec::new());
        for survey in &mut *surveys {
            survey.price = Some(self.prices.get(&survey.lot).copied().unwrap_or(usual));
            let (mut ends, mut of_ends) = (0, 0);
            for (price, pairs) in prices(survey) {
                let each = self.sizing.weight(price, survey.believed_workers());
                (bodies, weight) = (bodies + 1, weight + each as usize);
                (ends, of_ends) = (ends + u64::from(pairs), of_ends + u64::from(pairs) * u64::from(each));
            }
            in_pairs.extend(of_ends.checked_div(ends).map(|weight| (weight, ends)));
        }
        let tick = surveys.first().map_or(Tick::OPENING, |survey| survey.tick);
        let is_too_heavy = |survey: &Survey| {
            self.sizing.is_worth_cutting(survey.sightings.len())
                && survey.time() > HEAVIEST_LOT_TIME * survey.believed_workers()
                // No other lot can take a part of an island that fits, and the planner cuts one that does not.
                && dearest_island(survey) < survey.time() * 2 / 3
        };
        let uneven = surveys.iter().any(is_too_heavy).then_some(surveys.len());
        self.follow(tick, if weight > bodies * LEAST_WEIGHT as usize { weight } else { 0 }, uneven);

        let fits = self.sizing.full_lot() / weighted_median(in_pairs).max(LEAST_WEIGHT.into()) as usize;
        let fits = fits.max(bodies / nodes.max(1)).max(1);
        // A measured time wavers, and islands about that size would be cut and joined again.
        // And it grows no faster than plans can gather those that it comes to include.
        if fits.abs_diff(self.fits) * 10 > self.fits {
            self.fits = if self.fits == 0 { fits } else { fits.min(self.fits + self.fits.div_ceil(10)) };
        }
        self.fits
    }

    /// Straight cuts may leave two large islands in one lot, however light the others are. So one is also added to those that are
    /// `uneven`, up to half as many again as the crowd's `weight` needs.
    fn follow(&mut self, tick: Tick, weight: usize, uneven: Option<usize>) {
        let [least, most] = [3, 4].map(|thirds| (weight * thirds).div_ceil(3 * self.sizing.full_lot()));
        self.by_time = self.by_time.max(least);
        if let Some(lots) = uneven.filter(|_| tick.since(self.added_at) >= ADDED_WITHIN_TICKS) {
            (self.by_time, self.added_at) = (self.by_time.max((lots + 1).min((least * 3).div_ceil(2))), tick);
        }
        if self.by_time <= most || uneven.is_some() {
            self.spare_since = None;
        } else if tick.since(*self.spare_since.get_or_insert(tick)) >= DROPPED_AFTER_TICKS {
            (self.by_time, self.spare_since) = (most, None);
        }
    }
}

/// Of values that each come with how many they stand for.
fn weighted_median<T: Copy + Default + Ord>(mut values: Vec<(T, u64)>) -> T {
    values.sort_unstable();
    let (all, mut below) = (values.iter().map(|it| it.1).sum::<u64>(), 0);
    let is_past_half = |&(_, count): &(T, u64)| {
        below += count;
        2 * below >= all
    };
    values.into_iter().find(is_past_half).unwrap_or_default().0
}
