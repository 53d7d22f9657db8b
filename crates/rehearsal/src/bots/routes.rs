//! The way to each place that a scenario has players walk to, in a venue with a terrain or ceilings: by the stairs, and round
//! the walls. Every player is told the venue, so this is what each could work out alone. It is done once for all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use quayside_world::{Ground, HEADROOM, Heights, Place, PlayerRole, units};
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

/// A place, and the height of the floor that is meant there, if not the lowest.
type Goal = (Place, Option<i32>);

#[derive(Debug, Default)]
pub struct Routes(BTreeMap<PlayerRole, Map>);

/// The venue as one role finds it.
#[derive(Debug)]
struct Map {
    ground: Ground,
    columns: i32,
    rows: i32,
    /// By tile, and then from the lowest.
    spots: Vec<Spot>,
    /// Where each tile's spots start, and where the last one's end.
    starts: Vec<usize>,
    /// By spot: the spot that each move leads to, or [`NO_WAY`].
    ways: Vec<[u32; 8]>,
    /// For each goal, how far it is from each spot.
    distances: BTreeMap<Goal, Vec<u32>>,
}

/// A floor with room to stand, at the middle of a tile.
#[derive(Debug)]
struct Spot {
    tile: usize,
    z: i32,
}

impl Routes {
    pub fn plan(scenario: &Scenario) -> Routes {
        let (mut routes, size) = (Routes::default(), scenario.venue.size);
        let [columns, rows] = [size.x, size.y].map(|side| side >> TILE_SHIFT);
        let is_plain = scenario.venue.terrain.slabs().is_empty() && !scenario.venue.has_ceilings();
        if is_plain || columns as usize * rows as usize > MOST_TILES {
            return routes;
        }
        for (role, cue) in scenario.crowds.iter().flat_map(|it| it.cues.iter().map(|cue| (it.role, cue))) {
            if let Deed::Move(Movement::Walk { to, floor, .. }) = cue.deed {
                let map = routes
                    .0
                    .entry(role)
                    .or_insert_with(|| Map::new(Ground::new(&scenario.venue), role, columns, rows));
                map.distances.insert((to, floor), map.distances_to((to, floor)));
            }
        }
        routes
    }

    /// Where to head for now. None if that is the goal itself, or there is no way.
    pub fn waypoint(&self, role: PlayerRole, (from, z): (Place, i32), goal: Goal) -> Option<Place> {
        let map = self.0.get(&role)?;
        let (distances, floor) = (map.distances.get(&goal)?, map.ground.floor_under(from, z, role)?);
        let can_reach = |&spot: &usize| map.arrival((from, floor), map.spots[spot].tile, role) == Some(spot);
        let middle = |spot: usize| map.middle(map.spots[spot].tile);
        let mut near = Vec::from_iter(map.around(from).filter(|&spot| distances[spot] != NO_WAY));
        near.sort_by_key(|&spot| {
            u64::from(distances[spot]) + u64::from(apart(middle(spot), from) >> (TILE_SHIFT - 2))
        });
        let best = near.into_iter().find(can_reach).filter(|&spot| distances[spot] > 0)?;
        let next = map.moves(best).min_by_key(|&(next, length)| distances[next].saturating_add(length));
        Some(middle(next.map(|(next, _)| next).filter(can_reach).unwrap_or(best)))
    }
}

impl Map {
    fn new(ground: Ground, role: PlayerRole, columns: i32, rows: i32) -> Map {
        let (spots, starts, ways, distances) = Default::default();
        let (mut map, tiles) =
            (Map { ground, columns, rows, spots, starts, ways, distances }, (columns * rows) as usize);
        map.spots = (0..tiles).into_par_iter().flat_map_iter(|tile| map.survey(tile, role)).collect();
        map.starts = (0..=tiles).map(|tile| map.spots.partition_point(|spot| spot.tile < tile)).collect();
        let ways = |&Spot { tile, z }: &Spot| {
            MOVES.map(|(east, north, _)| {
                let next = map
                    .moved(tile, east, north)
                    .and_then(|next| map.arrival((map.middle(tile), z), next, role));
                next.map_or(NO_WAY, |spot| spot as u32)
            })
        };
        map.ways = map.spots.par_iter().map(ways).collect();
        map
    }

    fn survey(&self, tile: usize, role: PlayerRole) -> impl Iterator<Item = Spot> {
        self.ground.floors_at(self.middle(tile), role).filter_map(move |bottom| {
            let (z, _) =
                self.ground.landing_within(Heights { bottom, ..Heights::ALL }, self.middle(tile), role)?;
            Some(Spot { tile, z })
        })
    }

    /// The spot to which one comes by walking straight at a tile that is near, if one gets there.
    fn arrival(&self, from: (Place, i32), tile: usize, role: PlayerRole) -> Option<usize> {
        let (place, z) = self.ground.stroll(from, self.middle(tile), role);
        let spot = self.spots_of(tile).rfind(|&spot| self.spots[spot].z < z + HEADROOM);
        spot.filter(|_| apart(place, self.middle(tile)) < units(0.02) as u32)
    }

    /// Dijkstra's search, against the direction of the moves, as one can drop off a ledge and not climb it.
    fn distances_to(&self, (goal, floor): Goal) -> Vec<u32> {
        let mut distances = vec![NO_WAY; self.spots.len()];
        let off = |&Spot { tile, z }: &Spot| {
            apart(self.middle(tile), goal).saturating_add(floor.map_or(0, |it| it.abs_diff(z)))
        };
        let start = (0..self.spots.len()).min_by_key(|&spot| off(&self.spots[spot]));
        let mut frontier = BinaryHeap::from_iter(start.map(|spot| Reverse((0, spot))));
        while let Some(Reverse((distance, spot))) = frontier.pop() {
            if distances[spot] == NO_WAY {
                distances[spot] = distance;
                for before in self
                    .around(self.middle(self.spots[spot].tile))
                    .filter(|&before| distances[before] == NO_WAY)
                {
                    let length = self.moves(before).find(|&(next, _)| next == spot);
                    frontier.extend(length.map(|(_, length)| Reverse((distance + length, before))));
                }
            }
        }
        distances
    }

    /// Each spot that can be walked to from this one, and how far it is.
    fn moves(&self, spot: usize) -> impl Iterator<Item = (usize, u32)> {
        let possible = self.ways[spot].into_iter().zip(MOVES).filter(|&(next, _)| next != NO_WAY);
        possible.map(|(next, (_, _, length))| (next as usize, length))
    }

    /// The spots of a place's tile, and of the eight around it.
    fn around(&self, place: Place) -> impl Iterator<Item = usize> {
        let (column, row) = (place.x >> TILE_SHIFT, place.y >> TILE_SHIFT);
        let tiles = (0..9).filter_map(move |nth| self.moved(0, column + nth % 3 - 1, row + nth / 3 - 1));
        tiles.flat_map(|tile| self.spots_of(tile))
    }

    fn spots_of(&self, tile: usize) -> Range<usize> {
        self.starts[tile]..self.starts[tile + 1]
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
