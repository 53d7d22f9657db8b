//! Chooses how large a showing's cells are. That is a function of final state alone, and not of what an encoder has sent, so
//! every gate and every district shows a body alike (P5).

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

/// A slice's views at earlier ticks, each by number.
#[derive(Clone, Copy)]
pub struct Past<'a> {
    pub twenty_ticks_ago: &'a [View],
    /// One and two periods ago, unless the encoder has missed one of those ticks.
    pub showings: Option<[&'a [View]; 2]>,
}

/// The finest at which a delta of these `views` is expected to fit. None if that cannot be told from what is known of the past.
pub fn needed(tick: Tick, views: &[View], past: Past, most_bytes: usize) -> Option<Level> {
    if most_bytes_of(views, past.twenty_ticks_ago) <= most_bytes {
        return Some(Level::USUAL);
    }
    let (bytes, most) = (100 * trial_bytes(tick, views, past.showings?), AIM_PERCENT * most_bytes);
    if bytes <= WILD_PERCENT * most_bytes {
        return Some(Level::USUAL);
    }
    // Cells twice as wide save about a third of the bytes.
    let side = u64::from(Level::USUAL.0) * (bytes as u64).pow(2) / (most as u64).pow(2);
    let level = LEVELS.into_iter().find(|&level| u64::from(level) >= side);
    Some(Level(level.unwrap_or(LEVELS[LEVELS.len() - 1])))
}

/// About the most that a crowd takes which moves so fast: from three bits for one who sways, to seven for one who runs.
/// So a crowd that is small or calm needs no longer past than its views do.
fn most_bytes_of(views: &[View], earlier: &[View]) -> usize {
    let bits = |(new, old): (&View, &View)| {
        let steps = new.x.abs_diff(old.x).max(new.y.abs_diff(old.y));
        (u32::BITS - (steps / 4).leading_zeros()) as usize
    };
    views.iter().filter_map(|view| Some((view, among(earlier, view)?))).map(bits).sum::<usize>() / 8
}

/// The length of a delta at the usual level. Deeds, and those who have just come, are left out: larger cells would not help with them.
fn trial_bytes(tick: Tick, views: &[View], [last, before]: [&[View]; 2]) -> usize {
    let far = |view: &View| FarView::of(Level::USUAL, View { z: 0, pose: 0, ..*view }, [0; 2]);
    let paths =
        views.iter().filter_map(|view| Some([among(before, view)?, among(last, view)?, view].map(far)));
    let paths = Vec::from_iter(paths);
    let at = |nth: usize| Vec::from_iter(paths.iter().map(|path| path[nth]));
    let mut base = Slice::first(tick - SLICES, Level::USUAL, &at(1));
    for (member, [before, last, _]) in base.members.iter_mut().zip(&paths) {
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
