//! Keeps cuts out of a thick crowd in which islands form, if one node can step all of it.
//!
//! A large island there gains strangers in nearly every tick, often with their own islands, and a plan takes nine ticks.
//! So wherever a cut runs, an island is soon across it. See `journal/bugs/bug-islands-in-a-thick-crowd.md`.

use quayside_world::{BodyId, TICKS_PER_SECOND, Tick, units};
use rustc_hash::FxHashMap;

use super::census::Census;
use super::kept::Kept;

const SQUARE: i32 = units(2.0);
/// A square is thick if it and the eight around it hold so many, which is 2.5 to the square metre.
const THICK: u32 = 90;
/// Smaller islands are kept whole by their [reach](super::reach).
const LARGE_ISLAND: u32 = 20;
/// A throng with fewer of its bodies in large islands is a giant island with a fringe, and is cut.
const AT_STAKE_ONE_IN: u32 = 10;
const REMEMBERED_TICKS: u64 = 2 * TICKS_PER_SECOND;
/// For this long after one has taken too long, a throng must take a quarter less. So none is gathered and cut by turns.
const WARY_TICKS: u64 = 10 * TICKS_PER_SECOND;

/// A *throng* is everyone on a connected stretch of thick squares and on those around them, with their islands.
#[derive(Debug, Default)]
pub struct Throngs {
    /// When each body was last in a large island that fitted a node.
    in_large_island: FxHashMap<BodyId, Tick>,
    /// When one was last cut for the time that it took.
    too_heavy_at: Option<Tick>,
}

#[derive(Default)]
struct Square {
    at: [i32; 2],
    bodies: u32,
    /// One of them.
    first: u32,
    in_large_islands: u32,
}

impl Throngs {
    /// `kept` groups the islands that are kept whole. Joins each throng that has enough in large ones, unless that makes a group of
    /// more than `most` bodies, or takes too long.
    /// Gives the size of each person's throng, unless no island is large.
    pub fn keep_together(
        &mut self,
        census: &mut Census,
        budget: u32,
        most: u32,
        kept: &mut Kept,
    ) -> Vec<u32> {
        self.note_large_islands(census, budget);
        if self.in_large_island.is_empty() {
            return Vec::new();
        }
        let (mut throngs, mut squares, mut by_place) = (kept.clone(), Vec::new(), FxHashMap::default());
        for (index, person) in (0..).zip(&census.people) {
            let at = [person.place.x, person.place.y].map(|along| along.div_euclid(SQUARE));
            let nth = *by_place.entry(at).or_insert_with(|| {
                squares.push(Square { at, first: index, ..Square::default() });
                squares.len() - 1
            });
            let square = &mut squares[nth];
            square.bodies += 1;
            square.in_large_islands += u32::from(self.in_large_island.contains_key(&person.body));
            throngs.join(square.first, index);
        }
        for square @ &Square { at: [x, y], .. } in &squares {
            let around: [_; 9] =
                std::array::from_fn(|nth| by_place.get(&[x + nth as i32 % 3 - 1, y + nth as i32 / 3 - 1]));
            let around = around.into_iter().flatten().map(|&nth| &squares[nth]);
            if around.clone().map(|it| it.bodies).sum::<u32>() >= THICK {
                around.for_each(|other| throngs.join(square.first, other.first));
            }
        }

        let mut is_kept = vec![false; census.people.len()];
        let is_wary =
            (self.too_heavy_at).is_some_and(|at| at <= census.tick && census.tick.since(at) < WARY_TICKS);
        let heaviest = if is_wary { kept.heaviest * 3 / 4 } else { kept.heaviest };
        let mut at_stake = vec![0; census.people.len()];
        squares.iter().for_each(|it| at_stake[throngs.root(it.first) as usize] += it.in_large_islands);
        for (root, at_stake) in (0..).zip(at_stake).filter(|&(_, at_stake)| at_stake > 0) {
            let is_small = throngs.size(root) <= most.min(at_stake * AT_STAKE_ONE_IN);
            is_kept[root as usize] = is_small && throngs.time(root) <= heaviest;
            if is_small && !is_kept[root as usize] {
                self.too_heavy_at = Some(census.tick);
            }
        }
        for index in 0..census.people.len() as u32 {
            let root = throngs.root(index);
            if is_kept[root as usize] {
                kept.join(root, index);
            }
        }
        Vec::from_iter((0..census.people.len() as u32).map(|index| throngs.size(index)))
    }

    fn note_large_islands(&mut self, census: &mut Census, budget: u32) {
        let now = census.tick;
        self.in_large_island.retain(|_, &mut tick| tick <= now && now.since(tick) <= REMEMBERED_TICKS);
        for (index, person) in (0..).zip(&census.people) {
            if (LARGE_ISLAND..=budget).contains(&census.islands.size(index)) {
                self.in_large_island.insert(person.body, now);
            }
        }
    }
}
