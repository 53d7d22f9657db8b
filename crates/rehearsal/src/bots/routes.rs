//! The way to each place that a scenario has players walk to, in a venue with a terrain: by the stairs, and round
//! the walls. Every player is told the venue, so this is what each could work out alone. It is done once for all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use quayside_world::{Ground, Place, PlayerRole, units};
use rayon::prelude::*;

use crate::scenario::{Deed, Movement, Scenario};

/// Tiles are half a metre wide.
const TILE_SHIFT: u32 = 15;
/// In a venue with more, players walk straight.
const MOST_TILES: usize = 1 << 20;
/// East, north, and the length in tenths of a tile.
const MOVES: [(i32, i32, u32); 8] =
    [(1, 0, 10), (0, 1, 10), (-1, 0, 10), (0, -1, 10), (1, 1, 14), (-1, 1, 14), (-1, -1, 14), (1, -1, 14)];
const NO_WAY: u32 = u32::MAX;

#[derive(Debug, Default)]
pub struct Routes(BTreeMap<PlayerRole, Map>);

/// The venue as one role finds it.
#[derive(Debug)]
struct Map {
    ground: Ground,
    columns: i32,
    rows: i32,
    /// By tile: if there is room at its middle, a bit for each move that can be made from it.
    tiles: Vec<Option<u8>>,
    /// For each goal, how far it is from each tile.
    distances: BTreeMap<Place, Vec<u32>>,
}

impl Routes {
    pub fn plan(scenario: &Scenario) -> Routes {
        let (mut routes, size) = (Routes::default(), scenario.venue.size);
        let [columns, rows] = [size.x, size.y].map(|side| side >> TILE_SHIFT);
        if scenario.venue.terrain.slabs().is_empty() || columns as usize * rows as usize > MOST_TILES {
            return routes;
        }
        for (role, cue) in scenario.crowds.iter().flat_map(|it| it.cues.iter().map(|cue| (it.role, cue))) {
            if let Deed::Move(Movement::Walk { to, .. }) = cue.deed {
                let map = routes
                    .0
                    .entry(role)
                    .or_insert_with(|| Map::new(Ground::new(&scenario.venue), role, columns, rows));
                map.distances.insert(to, map.distances_to(to));
            }
        }
        routes
    }

    /// Where to head for now. None if that is the goal itself, or there is no way.
    pub fn waypoint(&self, role: PlayerRole, from: Place, goal: Place) -> Option<Place> {
        let map = self.0.get(&role)?;
        let (distances, floor) = (map.distances.get(&goal)?, map.ground.floor_at(from, role)?);
        let can_reach = |&tile: &usize| map.reaches((from, floor), tile, role);
        let mut near = Vec::from_iter(map.around(from).filter(|&tile| distances[tile] != NO_WAY));
        near.sort_by_key(|&tile| {
            u64::from(distances[tile]) + u64::from(apart(map.middle(tile), from) >> (TILE_SHIFT - 2))
        });
        let best = near.into_iter().find(can_reach).filter(|&tile| distances[tile] > 0)?;
        let next = map.moves(best).min_by_key(|&(next, length)| distances[next].saturating_add(length));
        Some(map.middle(next.map(|(next, _)| next).filter(can_reach).unwrap_or(best)))
    }
}

impl Map {
    fn new(ground: Ground, role: PlayerRole, columns: i32, rows: i32) -> Map {
        let mut map = Map { ground, columns, rows, tiles: Vec::new(), distances: BTreeMap::new() };
        let survey = |tile: usize| {
            let from = map.middle(tile);
            let (z, _) = map.ground.landing(from, role)?;
            let can_make = |&nth: &usize| {
                map.moved(tile, MOVES[nth].0, MOVES[nth].1)
                    .is_some_and(|next| map.reaches((from, z), next, role))
            };
            Some((0..MOVES.len()).filter(can_make).map(|nth| 1 << nth).sum())
        };
        map.tiles = (0..(columns * rows) as usize).into_par_iter().map(survey).collect();
        map
    }

    /// Whether walking straight at a tile that is near gets one there.
    fn reaches(&self, from: (Place, i32), tile: usize, role: PlayerRole) -> bool {
        apart(self.ground.stroll(from, self.middle(tile), role).0, self.middle(tile)) < units(0.02) as u32
    }

    /// Dijkstra's search, against the direction of the moves, as one can drop off a ledge and not climb it.
    fn distances_to(&self, goal: Place) -> Vec<u32> {
        let mut distances = vec![NO_WAY; self.tiles.len()];
        let open = (0..self.tiles.len()).filter(|&tile| self.tiles[tile].is_some());
        let start = open.min_by_key(|&tile| apart(self.middle(tile), goal));
        let mut frontier = BinaryHeap::from_iter(start.map(|tile| Reverse((0, tile))));
        while let Some(Reverse((distance, tile))) = frontier.pop() {
            if distances[tile] == NO_WAY {
                distances[tile] = distance;
                for before in self.around(self.middle(tile)).filter(|&before| distances[before] == NO_WAY) {
                    let length = self.moves(before).find(|&(next, _)| next == tile);
                    frontier.extend(length.map(|(_, length)| Reverse((distance + length, before))));
                }
            }
        }
        distances
    }

    /// Each tile that can be walked to from this one, and how far it is.
    fn moves(&self, tile: usize) -> impl Iterator<Item = (usize, u32)> {
        let bits = self.tiles[tile].unwrap_or(0);
        let possible = MOVES.into_iter().enumerate().filter(move |(nth, _)| bits >> nth & 1 == 1);
        possible.filter_map(move |(_, (east, north, length))| Some((self.moved(tile, east, north)?, length)))
    }

    /// The tile of a place, and the eight around it.
    fn around(&self, place: Place) -> impl Iterator<Item = usize> {
        let (column, row) = (place.x >> TILE_SHIFT, place.y >> TILE_SHIFT);
        (0..9).filter_map(move |nth| self.moved(0, column + nth % 3 - 1, row + nth / 3 - 1))
    }

    fn moved(&self, tile: usize, east: i32, north: i32) -> Option<usize> {
        let (column, row) = (tile as i32 % self.columns + east, tile as i32 / self.columns + north);
        ((0..self.columns).contains(&column) && (0..self.rows).contains(&row))
            .then(|| (row * self.columns + column) as usize)
    }

    fn middle(&self, tile: usize) -> Place {
        let [x, y] = [tile as i32 % self.columns, tile as i32 / self.columns]
            .map(|it| (2 * it + 1) << (TILE_SHIFT - 1));
        Place { x, y }
    }
}

fn apart(a: Place, b: Place) -> u32 {
    a.x.abs_diff(b.x).saturating_add(a.y.abs_diff(b.y))
}
