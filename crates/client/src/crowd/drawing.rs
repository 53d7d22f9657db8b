//! Keeps the last few showings of each slice, and picks those from which a moment is drawn.

use quayside_wire::{FarView, SLICES};

use super::STALE_TICKS;
use super::showing::{Figure, JUMP_TICKS, Run, Showing};

/// Enough for the longest delay, and for one from before the tick that is drawn.
const KEPT_SHOWINGS: usize = 5;
/// A slice has been given up once another has had this many showings since its last.
const PASSED_OVER: usize = 2;
/// It is then drawn for only so long after that showing. Walkers who are guessed at for longer are over a metre out.
const GUESSED_TICKS: u64 = 20;

/// The part of a [`WholeCrowd`](super::WholeCrowd) that draws. It needs nothing but showings.
#[derive(Debug, Default)]
pub struct Drawing {
    /// By slice, oldest first.
    kept: [Vec<Kept>; SLICES as usize],
}

#[derive(Debug)]
struct Kept {
    showing: Showing,
    /// Those who were in the showing before, and have gone since.
    leavers: Showing,
}

impl Drawing {
    /// It takes the place of any showing of its slice that is not older.
    pub fn add(&mut self, showing: Showing) {
        let kept = &mut self.kept[FarView::slice_of_tick(showing.tick)];
        kept.retain(|old| old.showing.tick < showing.tick && old.showing.tick + STALE_TICKS > showing.tick);
        let leavers = kept.last().map(|last| last.showing.leavers_by(&showing)).unwrap_or_default();
        kept.push(Kept { showing, leavers });
        kept.drain(..kept.len().saturating_sub(KEPT_SHOWINGS));
    }

    /// For each slice that can be drawn at a tick, its members and then its leavers. The stream says who keeps jumping, but
    /// not when. If there is music, give the ticks since its beat, and they jump on that.
    pub fn at(&self, tick: f64, since_beat: Option<f32>) -> impl Iterator<Item = [Run<'_>; 2]> {
        self.by_slice(tick, since_beat).flatten()
    }

    /// Everyone, at a tick that need not be whole.
    pub fn figures(&self, tick: f64) -> impl Iterator<Item = Figure> {
        self.at(tick, None).flatten().flat_map(Run::figures)
    }

    /// As [`Drawing::at`], with an item for every slice.
    pub(crate) fn by_slice(
        &self,
        tick: f64,
        since_beat: Option<f32>,
    ) -> impl Iterator<Item = Option<[Run<'_>; 2]>> {
        let since_beat = since_beat.unwrap_or((tick % f64::from(JUMP_TICKS + 1.0)) as f32);
        let overtakers = self.kept.iter().filter_map(|it| it.iter().nth_back(PASSED_OVER - 1));
        let passed = overtakers.map(|it| it.showing.tick).max();
        self.kept.iter().map(move |kept| {
            // Nothing says how they came to where the first showing has them.
            let last = kept.last().filter(|_| kept[0].showing.tick.0 as f64 <= tick)?;
            let stays_for = if Some(last.showing.tick) < passed { GUESSED_TICKS } else { STALE_TICKS };
            let next = kept.iter().find(|it| it.showing.tick.0 as f64 >= tick);
            let Kept { showing, leavers } =
                next.or((tick < (last.showing.tick + stays_for).0 as f64).then_some(last))?;
            Some([Run::new(showing, false, tick, since_beat), Run::new(leavers, true, tick, since_beat)])
        })
    }

    pub(super) fn drain(&mut self) -> impl Iterator<Item = Showing> {
        self.kept.iter_mut().flat_map(|kept| kept.drain(..)).map(|it| it.showing)
    }
}
