//! Chooses how large a showing's cells are. That is a function of final state alone, and not of what an encoder has sent, so
//! every gate and every district shows a body alike (P5).

use std::cmp::Reverse;

use quayside_world::Tick;

use super::model::MOST_MOVE;
use super::slice::Slice;
use super::view::{FarView, Level, SLICES};
use crate::View;

/// A change of level makes a delta longer, so there are few. The last is 3 m: a crowd that swerves at a run needs 2.5.
const LEVELS: [u8; 11] = [Level::USUAL.0, 44, 48, 56, 64, 76, 92, 112, 136, 164, 192];
/// Cells grow only if a trial is over this share of the limit. For those who run it is a third longer than a real delta,
/// whose history is longer.
const WILD_PERCENT: usize = 110;
/// They then grow by enough to bring it to this share.
const AIM_PERCENT: usize = 105;
/// A trial costs as much as a delta, so only so many districts have one: those whose members swerve most.
const TRIALS: usize = 2;

/// A slice's views at earlier ticks, each by number.
#[derive(Clone, Copy)]
pub struct Past<'a> {
    pub twenty_ticks_ago: &'a [View],
    /// One and two periods ago, unless the encoder has missed one of those ticks.
    pub showings: Option<[&'a [View]; 2]>,
}

/// A body's cells at the usual level in its last three showings, oldest first.
type Path = [FarView; 3];

/// The finest at which the deltas of these `districts` are expected to fit. Each lists indices of `views`. None if that
/// cannot be told from what is known of the past.
pub fn needed(
    tick: Tick,
    views: &[View],
    districts: &[Vec<u32>],
    past: Past,
    most_bytes: usize,
) -> Option<Level> {
    let total =
        |each: &[usize], members: &[u32]| members.iter().map(|&nth| each[nth as usize]).sum::<usize>();
    let bits = most_bits_of(views, past.twenty_ticks_ago);
    let mut lively =
        Vec::from_iter(districts.iter().filter(|members| total(&bits, members) / 8 > most_bytes));
    if lively.is_empty() {
        return Some(Level::USUAL);
    }
    let paths = paths_of(views, past.showings?);
    let swerves = Vec::from_iter(paths.iter().map(|path| path.as_ref().map_or(0, bits_of_swerve)));
    lively.sort_by_cached_key(|members| Reverse(total(&swerves, members)));
    let trial = |members: &&Vec<u32>| {
        trial_bytes(tick, &Vec::from_iter(members.iter().filter_map(|&nth| paths[nth as usize])))
    };
    let (bytes, most) = (100 * lively.iter().take(TRIALS).map(trial).max()?, AIM_PERCENT * most_bytes);
    if bytes <= WILD_PERCENT * most_bytes {
        return Some(Level::USUAL);
    }
    // Cells twice as wide save about a third of the bytes.
    let side = u64::from(Level::USUAL.0) * (bytes as u64).pow(2) / (most as u64).pow(2);
    let level = LEVELS.into_iter().find(|&level| u64::from(level) >= side);
    Some(Level(level.unwrap_or(LEVELS[LEVELS.len() - 1])))
}

/// About the most that each takes who moves so fast: from three bits for one who sways, to seven for one who runs.
/// So a crowd that is small or calm needs no longer past than its views do.
fn most_bits_of(views: &[View], earlier: &[View]) -> Vec<usize> {
    let bits = |(new, old): (&View, &View)| {
        let steps = new.x.abs_diff(old.x).max(new.y.abs_diff(old.y));
        (u32::BITS - (steps / 4).leading_zeros()) as usize
    };
    let mut earlier = each_among(earlier);
    views.iter().map(|view| earlier(view).map_or(0, |old| bits((view, old)))).collect()
}

/// Deeds, and those who have just come, are left out: larger cells would not help with them.
fn paths_of(views: &[View], showings: [&[View]; 2]) -> Vec<Option<Path>> {
    let far = |view: &View| FarView::of(Level::USUAL, View { z: 0, pose: 0, ..*view }, [0; 2]);
    let [mut last, mut before] = showings.map(each_among);
    views.iter().map(|view| Some([before(view)?, last(view)?, view].map(far))).collect()
}

fn bits_of_swerve([before, last, now]: &Path) -> usize {
    let cells = |axis: usize| (now.cell[axis] + before.cell[axis]).abs_diff(2 * last.cell[axis]);
    (0..2).map(|axis| (u32::BITS - cells(axis).leading_zeros()) as usize).sum()
}

/// The length of a delta at the usual level.
fn trial_bytes(tick: Tick, paths: &[Path]) -> usize {
    let at = |nth: usize| Vec::from_iter(paths.iter().map(|path| path[nth]));
    let mut base = Slice::first(tick - SLICES, Level::USUAL, &at(1));
    for (member, [before, last, _]) in base.members.iter_mut().zip(paths) {
        let moved =
            |axis: usize| (last.cell[axis] as i32 - before.cell[axis] as i32).clamp(-MOST_MOVE, MOST_MOVE);
        member.moves = Some([[moved(0) as i8, moved(1) as i8]; 2]);
    }
    base.encode_next(false, tick, Level::USUAL, &at(2)).1.len()
}

/// The same body's view in a list that is by number.
pub fn among<'a>(views: &'a [View], view: &View) -> Option<&'a View> {
    views.binary_search_by_key(&view.body, |it| it.body).ok().map(|nth| &views[nth])
}

/// The same for one body after another, in order of number.
pub fn each_among<'a>(mut views: &'a [View]) -> impl FnMut(&View) -> Option<&'a View> {
    move |view| {
        views = &views[views.iter().take_while(|it| it.body < view.body).count()..];
        views.first().filter(|it| it.body == view.body)
    }
}
