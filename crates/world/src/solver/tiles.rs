//! A crowd that outgrows the cache is advanced as square pieces that fit it. Any cut gives the same bits.
//!
//! Dealing bodies to their tiles, and collecting them again, both run through memory in order.

use super::{REACH, Touch};
use crate::{Body, Bounds, Place};

/// Below this many bodies, the copies and the halos would cost more than they save.
pub const FEWEST_TILED: usize = 30_000;
/// A tile is at least 32 m wide, which holds 10,000 in a crush.
const SMALLEST_SHIFT: u32 = 21;
const MOST_TILES: usize = 1024;

#[derive(Default)]
pub struct Tiles {
    tiles: Vec<Tile>,
    /// Those of the whole crowd, each once.
    pub pairs: Vec<Touch>,
}

#[derive(Default)]
pub struct Tile {
    /// Its own, in the crowd's order, and then its halo.
    pub bodies: Vec<Body>,
    pub own: usize,
    /// Where each of `bodies` is in the crowd.
    indices: Vec<u32>,
    halo: Vec<Body>,
    halo_indices: Vec<u32>,
    collected: usize,
}

#[derive(Clone, Copy)]
struct Layout {
    bounds: Bounds,
    /// A tile is 2 to this power units wide.
    shift: u32,
    columns: usize,
}

impl Tiles {
    /// Has `advance` move each tile and note its pairs, and puts the results back in `bodies`.
    pub fn advance(&mut self, bodies: &mut [Body], mut advance: impl FnMut(&mut Tile, &mut Vec<Touch>)) {
        let Some(bounds) = Bounds::around(bodies.iter().map(Body::place)) else { return };
        let layout = Layout::over(bounds);
        self.deal(layout, bodies);
        for tile in self.tiles.iter_mut().filter(|tile| !tile.bodies.is_empty()) {
            (tile.own, tile.collected) = (tile.bodies.len(), 0);
            tile.bodies.extend_from_slice(&tile.halo);
            tile.indices.extend_from_slice(&tile.halo_indices);
            advance(tile, &mut self.pairs);
        }
        for body in bodies {
            let tile = &mut self.tiles[layout.tile(body.place())];
            *body = tile.bodies[tile.collected];
            tile.collected += 1;
            super::fetch::soon(&tile.bodies, tile.collected + 4);
        }
    }

    fn deal(&mut self, layout: Layout, bodies: &[Body]) {
        self.tiles.resize_with(self.tiles.len().max(layout.tile(layout.bounds.max) + 1), Tile::default);
        self.tiles.iter_mut().for_each(Tile::clear);
        for (index, body) in (0..).zip(bodies) {
            let home = layout.tile(body.place());
            let tile = &mut self.tiles[home];
            super::fetch::soon(&tile.bodies, tile.bodies.len() + 4);
            tile.bodies.push(*body);
            tile.indices.push(index);

            let reach = Bounds::at(body.place()).grown(REACH);
            let ([west, south], [east, north]) = (layout.square(reach.min), layout.square(reach.max));
            if (west == east) & (south == north) {
                continue;
            }
            for row in south..north + 1 {
                for other in (west..east + 1).map(|column| row * layout.columns + column) {
                    if other != home {
                        self.tiles[other].halo.push(*body);
                        self.tiles[other].halo_indices.push(index);
                    }
                }
            }
        }
    }
}

impl Tile {
    /// A pair as the whole crowd knows it, unless it is another tile's to report.
    #[inline]
    pub fn claim(&self, pair: Touch) -> Option<Touch> {
        let (a, b) = (self.indices[pair.a as usize], self.indices[pair.b as usize]);
        let lower = if a < b { pair.a } else { pair.b };
        ((lower as usize) < self.own).then_some(Touch { a, b, ..pair })
    }

    fn clear(&mut self) {
        self.bodies.clear();
        self.indices.clear();
        self.halo.clear();
        self.halo_indices.clear();
    }
}

impl Layout {
    fn over(bounds: Bounds) -> Layout {
        let across = |shift| Layout { bounds, shift, columns: 0 }.square(bounds.max).map(|last| last + 1);
        let fits = |&shift: &u32| across(shift).iter().product::<usize>() <= MOST_TILES;
        let shift = (SMALLEST_SHIFT..u32::BITS).find(fits).expect("two by two tiles span any crowd");
        Layout { bounds, shift, columns: across(shift)[0] }
    }

    /// The column and the row of the nearest tile.
    #[inline]
    fn square(&self, place: Place) -> [usize; 2] {
        let Bounds { min, max } = self.bounds;
        let along = |at: i32, min, max| (at.min(max).max(min).abs_diff(min) >> self.shift) as usize;
        [along(place.x, min.x, max.x), along(place.y, min.y, max.y)]
    }

    #[inline]
    fn tile(&self, place: Place) -> usize {
        let [column, row] = self.square(place);
        row * self.columns + column
    }
}
