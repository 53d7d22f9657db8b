//! The walls and the blocks, as a body meets them.

use super::mover::SUBSTEPS;
use super::{FURTHEST, MAX_MOVE};
use crate::{Block, Bounds, Place, Venue, units};

const KERB: i32 = units(0.12);
const SLOP: i32 = units(0.001);
const EASE: i32 = units(0.025);

type Step = [i32; 2];
/// How far a disc is into something, and the shortest way out.
type Intrusion = (i32, [f32; 2]);

/// What one body can meet in a tick.
pub struct Ground {
    size: Place,
    blocks: Vec<Block>,
}

#[derive(Clone, Copy)]
pub struct Disc {
    pub centre: Place,
    pub z: i32,
    pub radius: i32,
}

impl Ground {
    /// None if there is nothing but floor within `reach` of a place.
    pub fn unless_open(venue: &Venue, place: Place, reach: i32) -> Option<Ground> {
        let size = Place { x: venue.size.x.clamp(0, FURTHEST), y: venue.size.y.clamp(0, FURTHEST) };
        let near = venue.blocks.iter().filter(|block| block.rect.grown(reach).contains(place));
        let blocks = Vec::from_iter(near.map(|&block| Block { height: block.height.min(FURTHEST), ..block }));
        let is_inside = place.x.min(place.y) > reach && (place.x - size.x).max(place.y - size.y) < -reach;
        (!is_inside || !blocks.is_empty()).then_some(Ground { size, blocks })
    }

    /// The step that is made, the part of it that the body goes on with, and the height of the floor there.
    pub fn walk(&self, body: Disc, clearance: i32, wanted: Step) -> (Step, Step, i32) {
        let disc = Disc { radius: clearance, ..body };
        let buried = self.depth(disc);
        if buried <= SLOP {
            let step = self.slide(disc, wanted, 0);
            return (step, step, self.floor(body.moved(step)));
        }
        let step = self.slide(disc, wanted, (buried - EASE).max(0));
        let wedged = step == [0, 0] && self.walls(body).any(|(depth, _)| depth > SLOP);
        let kept = if step == wanted { step } else { [0, 0] };
        (step, kept, if wedged { body.z + EASE } else { self.floor(body.moved(step)) })
    }

    /// The move nearest to `step` that ends no more than `allowed` inside any wall, or else none.
    fn slide(&self, disc: Disc, mut step: Step, allowed: i32) -> Step {
        const MOST: i32 = MAX_MOVE / SUBSTEPS;
        for _ in 0..4 {
            let (depth, out) = self.deepest(disc.moved(step));
            if depth - allowed <= SLOP / 8 {
                return step;
            }
            let out = out.map(|share| (share * (depth - allowed) as f32) as i32);
            step = [0, 1].map(|axis| step[axis].saturating_add(out[axis]).clamp(-MOST, MOST));
        }
        if self.depth(disc.moved(step)) - allowed <= SLOP { step } else { [0, 0] }
    }

    fn floor(&self, disc: Disc) -> i32 {
        let below = self.blocks.iter().filter(|block| block.height <= disc.z + KERB);
        below.filter(|it| disc.intrusion(it.rect).is_some()).fold(0, |floor, it| floor.max(it.height))
    }

    fn depth(&self, disc: Disc) -> i32 {
        self.deepest(disc).0
    }

    /// The first of those that are equally deep.
    fn deepest(&self, disc: Disc) -> Intrusion {
        let all = self.walls(disc).chain(disc.exits(Bounds { min: self.size, max: Place::default() }));
        all.fold((0, [0.0; 2]), |deepest, wall| if wall.0 > deepest.0 { wall } else { deepest })
    }

    fn walls(&self, disc: Disc) -> impl Iterator<Item = Intrusion> {
        let high = self.blocks.iter().filter(move |block| block.height > disc.z + KERB);
        high.filter_map(move |block| disc.intrusion(block.rect))
    }
}

impl Disc {
    fn moved(self, [x, y]: Step) -> Disc {
        Disc { centre: Place { x: self.centre.x + x, y: self.centre.y + y }, ..self }
    }

    fn intrusion(self, rect: Bounds) -> Option<Intrusion> {
        let Place { x, y } = Some(self.centre).filter(|&centre| rect.grown(self.radius).contains(centre))?;
        let dx = (x - x.max(rect.min.x).min(rect.max.x)) as f32;
        let dy = (y - y.max(rect.min.y).min(rect.max.y)) as f32;
        let distance = (dx * dx + dy * dy).sqrt();
        if distance > 0.0 {
            let depth = self.radius - distance as i32;
            return (depth > 0).then(|| (depth, [dx / distance, dy / distance]));
        }
        self.exits(rect).into_iter().min_by_key(|&(depth, _)| depth)
    }

    fn exits(self, Bounds { min, max }: Bounds) -> [Intrusion; 4] {
        let (Place { x, y }, depth) =
            (self.centre, |a: i32, b: i32| a.saturating_sub(b).saturating_add(self.radius));
        [
            (depth(x, min.x), [-1.0, 0.0]),
            (depth(max.x, x), [1.0, 0.0]),
            (depth(y, min.y), [0.0, -1.0]),
            (depth(max.y, y), [0.0, 1.0]),
        ]
    }
}
