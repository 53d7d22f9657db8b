//! Follows the bodies of one slice from showing to showing.

use std::f32::consts::TAU;

use quayside_wire::{Bend, FarView, Fine, Member, SLICES, Size, Slice};

use super::STALE_TICKS;
use super::showing::{Showing, Track};

/// A body that hardly moves is put as near to where it was as its cell allows, and then this much nearer to the cell's
/// middle. Otherwise one that sways across an edge would slide a whole cell to and fro.
const PULL: f32 = 0.75;
/// One who is this many metres a period from where their moves lead back to has not come on foot.
const TELEPORTED: f32 = 8.0;
/// Whoever went another way in the period before is drawn on a curve. A half would be the parabola through all three places,
/// which overshoots, as people turn more suddenly than that.
const BEND: f32 = 0.25;

/// The latest showing of a slice, as it was sent and as it is drawn.
#[derive(Debug)]
pub struct Trace {
    pub slice: Slice,
    pub fines: Vec<(usize, Fine)>,
    pub showing: Showing,
    /// One for each member.
    pasts: Vec<Past>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Past {
    /// It has come from the showing of one period earlier.
    is_traced: bool,
    /// How far east and north it went in the period before that, if it was seen to.
    earlier_way: Option<[f32; 2]>,
}

impl Trace {
    pub fn new(slice: Slice, last: Option<&Trace>) -> Trace {
        let last = last.filter(|last| last.slice.tick + STALE_TICKS > slice.tick);
        let periods = last.map_or(1, |last| slice.tick.since(last.slice.tick) / SLICES).max(1) as f32;
        let (olds, old_pasts) = last.map_or((&[][..], &[][..]), |it| (&it.showing.tracks, &it.pasts));
        let mut earlier = olds.iter().zip(old_pasts).peekable();
        let count = slice.members.len();
        let (mut tracks, mut pasts) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for (nth, member) in slice.members.iter().enumerate() {
            while earlier.next_if(|(old, _)| old.body < member.view.body).is_some() {}
            let old = earlier.next_if(|(old, _)| old.body == member.view.body);
            let (mut track, past) = follow(&slice, nth, old, periods);
            // A newcomer comes as a speck.
            if track.go_along(&slice.notes.newcomers) {
                track.least_size = Size::SPECK;
            }
            tracks.push(track);
            pasts.push(past);
        }
        let showing = Showing { tick: slice.tick, tracks, leavers: slice.notes.leavers.clone() };
        Trace { slice, fines: Vec::new(), showing, pasts }
    }

    /// Puts in how far from a straight line each member went. There is then no guessing at that.
    pub fn bend(&mut self, bends: &[Bend]) {
        for ((track, past), bend) in self.showing.tracks.iter_mut().zip(&mut self.pasts).zip(bends) {
            if past.is_traced && *bend != Bend::default() {
                (track.bend, past.earlier_way) = (bend.metres().map(|it| -4.0 * it), None);
            }
        }
    }

    /// Puts in what the fine layer says of some members: the quarter of their cell, and their facing.
    pub fn refine(&mut self, fines: Vec<(usize, Fine)>) {
        let level = self.slice.level;
        for &(nth, fine) in &fines {
            let (view, track) = (self.slice.members[nth].view, &mut self.showing.tracks[nth]);
            let (corner, within) = (level.corner(view.body, view.cell), fine.within());
            for axis in 0..2 {
                let at = corner[axis] + within[axis] * level.metres();
                track.way[axis] += at - std::mem::replace(&mut track.at[axis], at);
                if let Some(earlier) = self.pasts[nth].earlier_way {
                    track.bend[axis] = BEND * (track.way[axis] - earlier[axis]);
                }
            }
            let facing = f32::from(fine.facing()) * TAU / 256.0;
            (track.facing, track.turn) = (facing, turn_between(track.facing - track.turn, facing));
        }
        self.fines = fines;
    }
}

/// The track of a slice's `nth` member, who was `old` so many `periods` ago.
fn follow(slice: &Slice, nth: usize, old: Option<(&Track, &Past)>, periods: f32) -> (Track, Past) {
    let (Member { view, moves }, side) = (slice.members[nth], slice.level.metres());
    let [x, y] = slice.level.corner(view.body, view.cell);
    let middle = [x + side / 2.0, y + side / 2.0, f32::from(view.height) * FarView::METRES_PER_HEIGHT];
    // A key or a leap brings no moves, but the showing before may tell them.
    let [last, before] = moves.unwrap_or_else(|| {
        let cells = |old: &Track, axis: usize| ((middle[axis] - old.at[axis]) / side / periods).round();
        let last = old.map(|(old, _)| [cells(old, 0), cells(old, 1)]);
        let is_on_foot = |last: &[f32; 2]| last.iter().all(|cells| cells.abs() * side < TELEPORTED);
        [last.filter(is_on_foot).unwrap_or_default().map(|cells| cells as i8); 2]
    });
    let both = |axis: usize| f32::from(last[axis]) + f32::from(before[axis]);
    let walks = (both(0).abs() >= 2.0 || both(1).abs() >= 2.0) && last != [0; 2];
    let size = slice.notes.size_of(nth);
    let mut track = Track {
        body: view.body,
        at: middle,
        way: [f32::from(last[0]) * side, f32::from(last[1]) * side, 0.0],
        bend: [0.0; 2],
        facing: if walks { both(1).atan2(both(0)) } else { f32::NAN },
        turn: 0.0,
        pose: view.pose,
        earlier_pose: view.pose,
        onset: view.onset,
        walks,
        size,
        least_size: old.map_or(size, |(old, _)| old.size.min(size)),
        stay: 0,
    };
    // One who has not come on foot is not drawn on the way.
    let is_near = |old: &Track, axis: usize| {
        (middle[axis] - track.way[axis] - old.at[axis]).abs() < TELEPORTED * periods
    };
    let Some((old, past)) = old.filter(|(old, _)| is_near(old, 0) && is_near(old, 1)) else {
        return (track, Past::default());
    };
    let sways = !walks && last[0].unsigned_abs() <= 1 && last[1].unsigned_abs() <= 1;
    for axis in 0..3 {
        if sways && axis < 2 {
            track.at[axis] += (old.at[axis] - track.at[axis]).clamp(-side / 2.0, side / 2.0) * (1.0 - PULL);
        }
        track.way[axis] = (track.at[axis] - old.at[axis]) / periods;
    }
    track.facing = if walks { track.facing } else { old.facing };
    (track.turn, track.earlier_pose) = (turn_between(old.facing, track.facing), old.pose);
    let is_traced = periods == 1.0;
    (
        track,
        Past { is_traced, earlier_way: (is_traced && past.is_traced).then_some([old.way[0], old.way[1]]) },
    )
}

/// The shorter way round, or 0 if either is unknown.
fn turn_between(from: f32, to: f32) -> f32 {
    let turn = to - from - TAU * ((to - from) / TAU).round_ties_even();
    if turn.is_nan() { 0.0 } else { turn }
}
