//! One showing of a slice, in metres: where each of its bodies is, and how it came there.

use std::f32::consts::TAU;

use quayside_wire::{Passage, SAMPLE_EVERY, SLICES, Size};
use quayside_world::{Body, BodyId, Tick};

pub const JUMP_TICKS: f32 = 13.0;
pub const JUMP_METRES: f32 = 0.23;
/// A body whose next showing is late walks on for this many periods.
const MOST_GUESSED: f32 = 1.0;

/// One showing of a thirtieth of the crowd. It is plain data, so it can be decoded on one thread and drawn on another.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Showing {
    pub tick: Tick,
    /// By body.
    pub tracks: Vec<Track>,
    /// What is known of those who have left since a period before, by body.
    pub leavers: Vec<Passage>,
}

/// One body in a showing, in metres and radians.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Track {
    pub body: BodyId,
    /// East, north and up.
    pub at: [f32; 3],
    /// How far it has come in the last period.
    pub way: [f32; 3],
    /// Halfway, it was a quarter of this short of a straight line. That is sent, or guessed where the fine layer has placed it.
    pub bend: [f32; 2],
    /// NaN for one who has been neither near nor seen to walk.
    pub facing: f32,
    /// How far it has turned in the last period.
    pub turn: f32,
    pub pose: u8,
    pub earlier_pose: u8,
    /// The third of the period in which its jump or emote began.
    pub onset: u8,
    pub walks: bool,
    pub size: Size,
    /// The lesser of `size` and what that was in the showing before.
    pub least_size: Size,
    /// For how many ticks before the showing a newcomer may have been there, or after it a leaver. 0 for anyone else.
    pub stay: u8,
}

/// A far body at one moment, in metres and radians.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    pub body: BodyId,
    pub metres: [f32; 3],
    /// East and north, in metres a second. Zero for one who only sways.
    pub velocity: [f32; 2],
    /// NaN for one who has been neither near nor seen to walk.
    pub facing: f32,
    pub pose: u8,
    pub size: Size,
}

/// A far body, ready to be drawn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Figure {
    pub body: BodyId,
    /// East, north and up, in metres. The height of a floor is rounded down to half a metre.
    pub metres: [f32; 3],
    /// In 256ths of a turn. Unknown for a far body that has not been seen to walk.
    pub facing: Option<u8>,
    /// As a view's.
    pub pose: u8,
    /// Between two showings, the lesser of their sizes.
    pub size: Size,
    /// The newest tick whose state this is drawn from.
    pub shown: Tick,
}

/// Tracks of one showing that are drawn at one moment, by body.
#[derive(Clone, Copy, Debug)]
pub struct Run<'a> {
    shown: Tick,
    tracks: &'a [Track],
    are_leavers: bool,
    /// Since the showing.
    ticks: f32,
    since_beat: f32,
    /// The periods for which a walker has gone since the showing, and one who sways.
    walked: f32,
    swayed: f32,
}

impl<'a> Run<'a> {
    pub(super) fn new(showing: &'a Showing, are_leavers: bool, tick: f64, since_beat: f32) -> Run<'a> {
        let (shown, tracks, ticks) = (showing.tick, &showing.tracks, (tick - showing.tick.0 as f64) as f32);
        let walked = (ticks / SLICES as f32).clamp(-3.0, MOST_GUESSED);
        Run { shown, tracks, are_leavers, ticks, since_beat, walked, swayed: walked.clamp(-1.0, 0.0) }
    }

    /// No more are drawn.
    pub fn most(self) -> usize {
        self.tracks.len()
    }

    #[inline]
    pub fn samples(self) -> impl Iterator<Item = Sample> {
        self.tracks.iter().filter(move |track| self.has(track)).map(move |track| self.sample(track))
    }

    /// The same as [`Run::samples`], for a loop that has to be fast where code is optimised for size.
    #[inline(always)]
    pub fn each(self, mut take: impl FnMut(Sample)) {
        for track in self.tracks {
            if self.has(track) {
                take(self.sample(track));
            }
        }
    }

    pub(super) fn figures(self) -> impl Iterator<Item = Figure> {
        self.samples().map(move |Sample { body, metres, facing, pose, size, .. }| {
            let facing = (!facing.is_nan()).then(|| (facing / TAU * 256.0).round() as i32 as u8);
            Figure { body, metres, facing, pose, size, shown: self.shown }
        })
    }

    #[inline(always)]
    fn has(&self, track: &Track) -> bool {
        match track.stay {
            stay if self.are_leavers => (0.0..stay.into()).contains(&self.ticks),
            stay => stay == 0 || self.ticks >= -f32::from(stay),
        }
    }

    #[inline(always)]
    fn sample(&self, track: &Track) -> Sample {
        let (&Run { ticks, since_beat, walked, swayed, .. }, Track { at, way, bend, .. }) = (self, track);
        let since_onset = ticks + SLICES as f32 - f32::from(track.onset) * SAMPLE_EVERY as f32;
        let mut pose = if since_onset >= 0.0 { track.pose } else { track.earlier_pose };
        pose &= !(Body::AIRBORNE | Body::SURFING);
        // A surfer lies for the upper three quarters of the way up or down.
        pose |= if swayed > -0.75 { track.pose & Body::SURFING } else { 0 };
        pose |= if swayed < -0.25 { track.earlier_pose & Body::SURFING } else { 0 };
        let mut hop = 0.0;
        if track.pose & Body::AIRBORNE != 0 {
            let jump =
                if track.earlier_pose & Body::AIRBORNE != 0 { since_beat } else { since_onset } / JUMP_TICKS;
            if (0.0..1.0).contains(&jump) {
                pose |= Body::AIRBORNE;
                hop = if pose & Body::SURFING == 0 { 4.0 * JUMP_METRES * jump * (1.0 - jump) } else { 0.0 };
            }
        }
        let (periods, bent) = (if track.walks { walked } else { swayed }, swayed * (1.0 + swayed));
        Sample {
            body: track.body,
            metres: [
                at[0] + way[0] * periods + bend[0] * bent,
                at[1] + way[1] * periods + bend[1] * bent,
                at[2] + way[2] * swayed + hop,
            ],
            velocity: if track.walks { [way[0], way[1]] } else { [0.0; 2] },
            facing: track.facing + track.turn * swayed,
            pose,
            size: if ticks < 0.0 { track.least_size } else { track.size },
        }
    }
}

impl Showing {
    /// Those of this showing who are not in the `next`. Each goes to where they were last seen, and on for a third of a
    /// period. If that is not known they go on as they were going, for all of it.
    pub(super) fn leavers_by(&self, next: &Showing) -> Showing {
        let passages = if self.tick + SLICES == next.tick { &next.leavers[..] } else { &[] };
        let mut stayers = next.tracks.iter().peekable();
        let mut tracks = Vec::new();
        for track in &self.tracks {
            while stayers.next_if(|it| it.body < track.body).is_some() {}
            if stayers.peek().is_none_or(|it| it.body != track.body) {
                let mut leaver = Track { stay: SLICES as u8, ..*track };
                leaver.go_along(passages);
                tracks.push(leaver);
            }
        }
        Showing { tick: self.tick, tracks, leavers: Vec::new() }
    }
}

impl Track {
    /// Goes as it was seen to, and for a third of a period more. Returns whether any of the passages is its own.
    pub(super) fn go_along(&mut self, passages: &[Passage]) -> bool {
        let Ok(nth) = passages.binary_search_by_key(&self.body, |it| it.body) else { return false };
        let passage = passages[nth];
        if passage.thirds > 0 {
            let [east, north] = passage.metres().map(|it| it * 3.0 / f32::from(passage.thirds));
            (self.way, self.walks) = ([east, north, 0.0], true);
        }
        self.stay = (passage.ticks() + SAMPLE_EVERY) as u8;
        true
    }
}
