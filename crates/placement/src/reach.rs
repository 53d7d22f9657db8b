//! Keeps each island together with those who are likeliest to touch it.
//!
//! A plan takes effect a third of a second after its survey, and holds until the next one does. An island counts as divided while
//! even one newcomer has another owner, and a newcomer brings all whom they touch. The chance of that falls with the gaps that
//! would have to close, and what it costs grows with the island. So each island has a *reach*, in metres, which spreads from body
//! to body and is used up by the gaps between them. Those who are reached with most to spare are joined first, for as long as a
//! node has time for them. See `journal/the-reach-of-an-island.md`.

use super::courses::{Course, Courses};
use super::kept::Kept;

/// A gap that is so many metres wider is e times less likely to close.
const E_FOLD: f32 = 0.2;
/// In metres, for an island of one.
const LEAST_REACH: f32 = 0.1;
/// Between the middles of two who may touch, in metres.
const TOUCHING: f32 = 0.45;
/// Even where there are no gaps, each metre uses up so much.
const WEAR: f32 = 0.2;
/// Two groups are joined only if the smaller has at most so many bodies, times e for each [`E_FOLD`] of reach that is left.
/// Otherwise a field of huddles would chain into one great group, of another shape in every survey.
const MOST_JOINED: f32 = 3.0;
/// Between two who are both slower than this, in metres a second, a metre counts for as many times more.
const BRISK: f32 = 0.1;
/// Reaches are taken in order to within one such part of a metre.
const LEVELS_A_METRE: f32 = 25.0;

/// From one person to a course, with so much to spare.
#[derive(Clone, Copy)]
struct Link {
    from: u32,
    to: u32,
    reach: f32,
}

/// Each person's reach, where `islands` groups those that are kept whole.
pub fn reaches(people: usize, islands: &mut Kept) -> Vec<f32> {
    Vec::from_iter((0..people as u32).map(|person| of_an_island(islands.size(person))))
}

fn of_an_island(size: u32) -> f32 {
    if size > 1 { LEAST_REACH + E_FOLD * (size as f32).ln() } else { 0.0 }
}

fn used_between(one: &Course, other: &Course) -> f32 {
    let [apart, nearest] = one.apart(other);
    let stillness = BRISK / one.speed.max(other.speed).clamp(f32::EPSILON, BRISK);
    ((nearest - TOUCHING).max(0.0) + WEAR * apart) * stillness
}

/// Joins everyone to those whom their `reaches` come to. No group grows past `most` bodies.
pub fn spread(courses: &Courses, reaches: &[f32], most: u32, kept: &mut Kept) {
    let level = |reach: f32| (reach * LEVELS_A_METRE) as usize;
    // By course: the most that it has been offered, and whether it has passed that on.
    let mut best = Vec::from_iter(courses.all.iter().map(|course| reaches[course.person as usize]));
    let (mut has_spread, mut neighbours) = (vec![false; best.len()], Vec::new());
    let mut levels = vec![Vec::new(); level(best.iter().copied().fold(0.0, f32::max)) + 1];
    for ((to, course), &reach) in (0..).zip(&courses.all).zip(&best).filter(|(_, reach)| **reach > 0.0) {
        levels[level(reach)].push(Link { from: course.person, to, reach });
    }
    for highest in (0..levels.len()).rev() {
        let most_joined = (MOST_JOINED * (highest as f32 / LEVELS_A_METRE / E_FOLD).exp()) as u32;
        while let Some(Link { from, to, reach }) = levels[highest].pop() {
            let course = &courses.all[to as usize];
            if kept.size(from).min(kept.size(course.person)) <= most_joined {
                kept.join_up_to(most, from, course.person);
            }
            let group = kept.root(course.person);
            if kept.root(from) != group || std::mem::replace(&mut has_spread[to as usize], true) {
                continue;
            }
            courses.find_neighbours(course, &mut neighbours);
            for &to in &neighbours {
                let other = &courses.all[to];
                let reach = reach - used_between(course, other);
                let is_news = reach > best[to];
                if is_news || (reach > 0.0 && kept.root(other.person) != group) {
                    best[to] = best[to].max(reach);
                    levels[level(reach)].push(Link { from: course.person, to: to as u32, reach });
                }
            }
        }
    }
}
