//! Corner correction, as games call it: whoever walks into a wall just beside an opening makes for the opening.
//!
//! Nobody aims to the centimetre in a crowd. Without this, those who have missed a gate stand with their faces to its
//! posts, and everyone else queues politely behind them.

use crate::digest::mix;
use crate::ground::Disc;
use crate::{Body, Ground, Stance, si, units};

/// The way ahead is felt this far, and the wall is followed in steps as long, this many at most.
const FEELER: i32 = units(0.1);
const STEPS: usize = 10;
/// The way is blocked if less than the first share of a step gets ahead, and open if more than the second does.
const BLOCKED: f32 = 0.6;
const OPEN: f32 = 0.8;
/// 256ths of a turn by which someone who meets the wall head on turns. It leaves them leaning on it a little.
const TURN: f32 = 60.0;
/// The same for someone who presses, and so leans on it more.
const TURN_PRESSING: f32 = 51.0;
/// A walker whom this many newtons of squeeze hold against a wall turns so far away from it. Along it they would be
/// in single file, with nobody beside them to pull themselves past.
const PINNED_TO_WALL: f32 = 250.0;
const PEEL: i8 = 24;
/// Someone who is wedged by this many newtons beside an opening turns back, in one of every three spells of so many
/// ticks. That breaks an arch in which all push the same way.
const WEDGED: f32 = 600.0;
const SPELL_TICKS: u64 = 30;

/// 256ths of a turn by which a body's legs leave its heading, anticlockwise.
pub fn veer(body: &Body, ground: &Ground) -> i8 {
    let (start, [east, north]) = (Disc::of(body), si::direction(body.intent.heading));
    let step = |disc: Disc, way: [f32; 2]| {
        let walk = ground.walk(disc, disc.radius, way.map(|part| (part * FEELER as f32) as i32), FEELER);
        (disc.moved(walk.kept), walk.kept.map(|part| part as f32 / FEELER as f32))
    };
    let ahead = |[x, y]: [f32; 2]| x * east + y * north;
    let presses = body.intent.stance() == Stance::Press;
    // An arch can stand a little short of the wall.
    let is_wedged = body.squeeze() > WEDGED;
    let start = (0..if is_wedged { 2 } else { 0 }).fold(start, |disc, _| step(disc, [east, north]).0);
    let made = step(start, [east, north]).1;
    if ahead(made) > BLOCKED {
        let is_wall = |side: f32| {
            let [x, y] = step(start, [-north * side, east * side]).1;
            (y * east - x * north) * side < BLOCKED
        };
        let pinned = body.squeeze() > PINNED_TO_WALL && !presses;
        return if pinned { PEEL * (i8::from(is_wall(-1.0)) - i8::from(is_wall(1.0))) } else { 0 };
    }
    if !ground.may_have_corner_near(start, start.radius + FEELER * (STEPS as i32 + 2)) {
        return 0;
    }
    let lost = [east - made[0], north - made[1]];
    let left = [-lost[1], lost[0]].map(|part| part / (lost[0] * lost[0] + lost[1] * lost[1]).sqrt());
    let turn = if presses { TURN_PRESSING } else { TURN };
    let opening = |side: f32| {
        let (along, mut disc) = (left.map(|part| part * side), start);
        // Nobody turns back along a wall that they meet at a slant.
        let steps = if ahead(along) < -0.1 { 0 } else { STEPS };
        let nearest = (0..steps).position(|_| {
            disc = step(disc, along).0;
            ahead(step(disc, [east, north]).1) > OPEN
        });
        // For such angles, a sine is about a 44th of the turn.
        nearest.map(|nearest| (nearest, (side * (turn - 44.0 * ahead(along))) as i8))
    };
    let Some((_, turn)) = [1.0, -1.0].into_iter().filter_map(opening).min() else { return 0 };
    let id = u64::from(body.id.0);
    let spell = (u64::from(body.age) + id) / SPELL_TICKS;
    if is_wedged && mix(id << 32 | spell).is_multiple_of(3) { i8::MIN } else { turn }
}
