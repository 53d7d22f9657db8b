//! The floor, the walls and the blocks, as a body meets them.
//!
//! They are hard: a move that would end inside one is turned aside, or not made. As a body moves less
//! than its own radius at a time, no force can carry it through a wall, however thin.

use crate::body::{FURTHEST, MAX_RADIUS};
use crate::strips::{Strips, in_both};
use crate::{Block, Body, Bounds, Place, Venue, units};

/// A body steps up onto anything this low.
const KERB: i32 = units(0.12);
/// How far rounding may leave a body inside a wall.
const SLOP: i32 = units(0.001);
/// How far in each move a body is eased out of a solid that it joined in, or that was built on it.
const EASE: i32 = units(0.025);
/// A block is found from every place from which a body might reach it within a tick.
const BLOCK_MARGIN: i32 = units(1.0);
/// How many times a move is turned aside before it is given up.
const SLIDES: usize = 4;

/// A venue's solids, indexed for stepping.
#[derive(Clone, Debug)]
pub struct Ground {
    size: Place,
    /// Of the blocks, with their margins.
    columns: Strips,
    rows: Strips,
    blocks: Vec<Block>,
}

/// What walls see of a body: a disc, and all that is above it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Disc {
    pub centre: Place,
    pub z: i32,
    pub radius: i32,
    /// As in a [`Body`].
    pub barred: u8,
}

/// The outcome of a move among walls.
pub(crate) struct Walk {
    pub step: [i32; 2],
    /// The part of the step that the body goes on with.
    pub kept: [i32; 2],
    pub floor: i32,
    /// Whether it started inside a solid.
    pub buried: bool,
}

impl Disc {
    fn of(body: &Body) -> Disc {
        Disc { centre: body.place(), z: body.z, radius: body.radius(), barred: body.barred }
    }

    fn moved(self, [x, y]: [i32; 2]) -> Disc {
        Disc {
            centre: Place { x: self.centre.x.saturating_add(x), y: self.centre.y.saturating_add(y) },
            ..self
        }
    }

    /// How far the disc is into `rect` seen from above, and the shortest way out.
    fn intrusion(self, rect: Bounds) -> Option<Intrusion> {
        let Place { x, y } = self.centre;
        if !rect.grown(self.radius).contains(self.centre) {
            return None;
        }
        let dx = (x - x.max(rect.min.x).min(rect.max.x)) as f32;
        let dy = (y - y.max(rect.min.y).min(rect.max.y)) as f32;
        let distance = (dx * dx + dy * dy).sqrt();
        if distance > 0.0 {
            let depth = self.radius - distance as i32;
            return (depth > 0).then(|| Intrusion { depth, out: [dx / distance, dy / distance] });
        }
        Intrusion::exits(self, rect).into_iter().min_by_key(|exit| exit.depth)
    }
}

#[derive(Clone, Copy, Debug)]
struct Intrusion {
    depth: i32,
    out: [f32; 2],
}

impl Intrusion {
    /// The ways out through each of a rectangle's faces.
    fn exits(disc: Disc, rect: Bounds) -> [Intrusion; 4] {
        let Place { x, y } = disc.centre;
        let exit =
            |a: i32, b: i32, out| Intrusion { depth: a.saturating_sub(b).saturating_add(disc.radius), out };
        [
            exit(x, rect.min.x, [-1.0, 0.0]),
            exit(rect.max.x, x, [1.0, 0.0]),
            exit(y, rect.min.y, [0.0, -1.0]),
            exit(rect.max.y, y, [0.0, 1.0]),
        ]
    }

    fn way_out(self) -> [i32; 2] {
        self.out.map(|share| (share * self.depth as f32) as i32)
    }
}

/// A straight way out of the blocks that a body is in.
struct Exit {
    /// In [`Disc::barred`].
    bit: u8,
    out: [i32; 2],
    length: i32,
    /// The far side of the body, once it is out.
    end: Place,
}

impl Ground {
    pub fn new(venue: &Venue) -> Ground {
        let size = Place { x: venue.size.x.clamp(0, FURTHEST), y: venue.size.y.clamp(0, FURTHEST) };
        let near = || venue.blocks.iter().map(|block| block.rect.grown(BLOCK_MARGIN));
        Ground {
            size,
            columns: Strips::new(size.x, near().map(|near| near.min.x..=near.max.x)),
            rows: Strips::new(size.y, near().map(|near| near.min.y..=near.max.y)),
            blocks: venue
                .blocks
                .iter()
                .map(|&block| Block { height: block.height.min(FURTHEST), ..block })
                .collect(),
        }
    }

    /// The ground of a venue that takes this one's place. Each of `bodies` that a block is built on notes which ways
    /// out would cross a wall of the old venue, as the new block may have swallowed that wall.
    pub fn rebuilt<'a>(&self, venue: &Venue, bodies: impl IntoIterator<Item = &'a mut Body>) -> Ground {
        let ground = Ground::new(venue);
        for body in bodies {
            let disc = Disc::of(body);
            for exit in ground.exits(disc).into_iter().flatten() {
                body.barred |= if self.is_clear(disc, exit.end) { 0 } else { exit.bit };
            }
        }
        ground
    }

    /// How far a body is inside a wall, a block or the floor, in units.
    pub fn depth_in_solid(&self, body: &Body) -> i32 {
        let disc = Disc::of(body);
        let blocks = self.blocks_near(disc.centre);
        let in_blocks =
            blocks.filter_map(|b| Some(disc.intrusion(b.rect)?.depth.min(b.height.saturating_sub(disc.z))));
        let in_walls = self.outer_walls(disc).map(|wall| wall.depth);
        in_blocks.chain(in_walls).fold(disc.z.saturating_neg().max(0), i32::max)
    }

    /// Whether a body's centre went into or through a solid between two ticks.
    pub fn crossed(&self, before: &Body, after: &Body) -> bool {
        let (from, to) = (before.place(), after.place());
        let venue = Bounds { min: Place::default(), max: self.size };
        let highest = before.z.max(after.z);
        let in_the_way =
            |b: &Block| b.height > highest && !b.rect.contains(from) && line_meets(from, to, b.rect);
        let path = Bounds::at(from).union(Bounds::at(to));
        let near = Bounds::at(from).grown(BLOCK_MARGIN).contains(to);
        let crosses = |b: &Block| b.rect.meets(path) && in_the_way(b);
        (venue.contains(from) && !venue.contains(to))
            || if near { self.blocks_near(from).any(crosses) } else { self.blocks.iter().any(crosses) }
    }

    /// Whether there is nothing but floor within `reach` of a place.
    #[inline(always)]
    pub(crate) fn is_open(&self, place: Place, reach: i32) -> bool {
        let (min, max) = (
            place.x.min(place.y),
            place.x.saturating_sub(self.size.x).max(place.y.saturating_sub(self.size.y)),
        );
        min > reach && max < -reach && !self.blocks_near(place).any(|b| b.rect.grown(reach).contains(place))
    }

    /// Moves a body by `wanted`, sliding along whatever is within `clearance` of its centre, and by no
    /// more than `most` on either axis. One that starts inside a solid is eased out.
    pub(crate) fn walk(&self, body: Disc, clearance: i32, wanted: [i32; 2], most: i32) -> Walk {
        let disc = Disc { radius: clearance, ..body };
        let buried = self.depth(disc);
        if buried > SLOP {
            return self.dig_out(body, disc, wanted, most);
        }
        let step = self.slide(disc, wanted, 0, most).unwrap_or([0, 0]);
        Walk { step, kept: step, floor: self.floor(body.moved(step)), buried: false }
    }

    /// Out by a side, or if there is no room at any, by the top. Neither gives it any speed.
    fn dig_out(&self, body: Disc, disc: Disc, wanted: [i32; 2], most: i32) -> Walk {
        let step = if self.solids(disc).any(|rect| rect.contains(disc.centre)) {
            self.side_exit(disc).map(|out| out.map(|share| share * EASE))
        } else {
            let step = self.slide(disc, wanted, (self.depth(disc) - EASE).max(0), most);
            step.filter(|&step| self.is_clear(disc, disc.moved(step).centre))
        };
        let step = step.unwrap_or([0, 0]);
        let wedged = step == [0, 0] && self.walls(body).any(|wall| wall.depth > SLOP);
        let floor = if wedged { body.z + EASE } else { self.floor(body.moved(step)) };
        Walk { step, kept: if step == wanted { step } else { [0, 0] }, floor, buried: true }
    }

    /// For a disc whose centre is inside blocks: the direction of the shortest straight way out of them all that
    /// leads through no other wall, and ends where there is room to stand.
    fn side_exit(&self, disc: Disc) -> Option<[i32; 2]> {
        let mut exits = self.exits(disc)?;
        exits.sort_by_key(|exit| exit.length);
        let is_open = |exit: &Exit| {
            let inside = Bounds { min: Place::default(), max: self.size }.contains(exit.end);
            inside && disc.barred & exit.bit == 0 && self.is_clear(disc, exit.end)
        };
        exits.into_iter().find(is_open).map(|exit| exit.out)
    }

    /// None unless the disc's centre is inside a block.
    fn exits(&self, disc: Disc) -> Option<[Exit; 4]> {
        let around = self.solids(disc).filter(|rect| rect.contains(disc.centre)).reduce(Bounds::union)?;
        let faces = Intrusion::exits(disc, around);
        Some(std::array::from_fn(|side| {
            let (out, length) = (faces[side].out.map(|share| share as i32), faces[side].depth);
            let end = disc.moved(out.map(|share| share * length.saturating_add(disc.radius))).centre;
            Exit { bit: 1 << side, out, length, end }
        }))
    }

    /// Whether the way from a disc's centre to `to`, which is short or along an axis, meets no wall but those that
    /// the centre is in.
    fn is_clear(&self, disc: Disc, to: Place) -> bool {
        let path = Bounds::at(disc.centre).union(Bounds::at(to));
        let length = path.extent(path.longer_axis());
        let near = |place: Place| self.solids(Disc { centre: place, ..disc });
        let along =
            (0..=length.saturating_add(BLOCK_MARGIN as u32)).step_by(2 * BLOCK_MARGIN as usize).map(|by| {
                Place {
                    x: path.min.x.saturating_add_unsigned(by).min(path.max.x),
                    y: path.min.y.saturating_add_unsigned(by).min(path.max.y),
                }
            });
        along.flat_map(near).all(|rect| !rect.meets(path) || rect.contains(disc.centre))
    }

    /// Where the broadest body ends up, and how high, if it walks straight toward a place less than 0.75 m
    /// away on either axis, sliding along whatever it meets.
    pub(crate) fn stroll(&self, (from, z): (Place, i32), to: Place) -> (Place, i32) {
        const STRIDE: i32 = units(0.1);
        if self.is_open(from, BLOCK_MARGIN) {
            return (to, 0);
        }
        let mut body = Disc { centre: from, z, radius: MAX_RADIUS, barred: 0 };
        for _ in 0..12 {
            let left = [to.x - body.centre.x, to.y - body.centre.y];
            let walk = self.walk(body, body.radius, left.map(|left| left.clamp(-STRIDE, STRIDE)), STRIDE);
            if walk.step == [0, 0] {
                break;
            }
            body = Disc { z: walk.floor, ..body.moved(walk.step) };
        }
        (body.centre, body.z)
    }

    /// The move nearest to `step` that ends no more than `allowed` inside any wall, if one is found.
    fn slide(&self, disc: Disc, mut step: [i32; 2], allowed: i32, most: i32) -> Option<[i32; 2]> {
        for _ in 0..SLIDES {
            let Some(wall) = self.deepest(disc.moved(step)).filter(|wall| wall.depth - allowed > SLOP / 8)
            else {
                return Some(step);
            };
            let out = Intrusion { depth: wall.depth - allowed, ..wall }.way_out();
            step = [0, 1].map(|axis| step[axis].saturating_add(out[axis]).clamp(-most, most));
        }
        (self.depth(disc.moved(step)) - allowed <= SLOP).then_some(step)
    }

    /// The height of what is underfoot.
    fn floor(&self, disc: Disc) -> i32 {
        let below = self.blocks_near(disc.centre).filter(|b| b.height <= disc.z + KERB);
        below.filter(|b| disc.intrusion(b.rect).is_some()).fold(0, |floor, b| floor.max(b.height))
    }

    fn depth(&self, disc: Disc) -> i32 {
        self.deepest(disc).map_or(0, |wall| wall.depth)
    }

    fn deepest(&self, disc: Disc) -> Option<Intrusion> {
        let mut deepest: Option<Intrusion> = None;
        let mut note = |wall: Intrusion| {
            if wall.depth > deepest.map_or(0, |deepest| deepest.depth) {
                deepest = Some(wall);
            }
        };
        self.walls(disc).for_each(&mut note);
        self.outer_walls(disc).into_iter().for_each(note);
        deepest
    }

    /// The blocks that the disc is in, and that are too high to step onto.
    fn walls(&self, disc: Disc) -> impl Iterator<Item = Intrusion> {
        self.solids(disc).filter_map(move |rect| disc.intrusion(rect))
    }

    /// The blocks near the disc that are too high to step onto.
    fn solids(&self, disc: Disc) -> impl Iterator<Item = Bounds> {
        self.blocks_near(disc.centre).filter(move |b| b.height > disc.z + KERB).map(|b| b.rect)
    }

    fn outer_walls(&self, disc: Disc) -> [Intrusion; 4] {
        Intrusion::exits(disc, Bounds { min: self.size, max: Place::default() })
    }

    /// In the venue's order.
    #[inline]
    fn blocks_near(&self, place: Place) -> impl Iterator<Item = &Block> + Clone {
        in_both(self.columns.at(place.x), self.rows.at(place.y)).map(|nth| &self.blocks[nth])
    }
}

/// Whether the line through two places has corners of `rect` on both sides, or on it.
fn line_meets(from: Place, to: Place, rect: Bounds) -> bool {
    let along = |a: i32, b: i32| i128::from(b) - i128::from(a);
    let side =
        |(x, y)| (along(from.x, to.x) * along(from.y, y) - along(from.y, to.y) * along(from.x, x)).signum();
    let Bounds { min, max } = rect;
    [(min.x, min.y), (min.x, max.y), (max.x, min.y), (max.x, max.y)].map(side).iter().sum::<i128>().abs() < 4
}
