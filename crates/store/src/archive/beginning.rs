//! For a command that reads a store which may be pruned meanwhile. A file that has gone that way is no hole.

use std::sync::atomic::{AtomicBool, Ordering};

use quayside_world::Tick;

use super::{History, HistoryError, Kind};

/// Archives prune only the oldest history, so a reader is seldom overtaken twice.
const MOST_TRIES: usize = 3;

/// Where history began when a reader opened it.
pub(super) struct Beginning {
    /// The last cut, and the first segment, checkpoint and opening. A prune changes them in that order.
    ticks: [Option<Tick>; 4],
    has_been_overtaken: AtomicBool,
}

impl History {
    /// From now on it fails with [`HistoryError::PrunedMeanwhile`] for a file that is pruned after this.
    pub fn minding_prunes(mut self) -> Result<History, HistoryError> {
        self.beginning = Some(Beginning { ticks: self.first_ticks()?, has_been_overtaken: false.into() });
        Ok(self)
    }

    /// Whether a reader who has failed in so many `tries`, the last with this, should open the store anew and start again.
    pub fn is_worth_another_try(&self, tries: usize) -> bool {
        tries < MOST_TRIES
            && self.beginning.as_ref().is_some_and(|it| it.has_been_overtaken.load(Ordering::Relaxed))
    }

    /// Fails if it has been pruned since it was opened.
    pub(crate) fn check_was_not_pruned(&self) -> Result<(), HistoryError> {
        let Some(beginning) = &self.beginning else { return Ok(()) };
        match self.first_ticks()? {
            ticks @ [Some(cut), ..] if ticks != beginning.ticks => {
                beginning.has_been_overtaken.store(true, Ordering::Relaxed);
                Err(HistoryError::PrunedMeanwhile(cut))
            }
            _ => Ok(()),
        }
    }

    /// The tick up to which it has been pruned.
    pub(crate) fn cut(&self) -> Result<Option<Tick>, HistoryError> {
        self.last_cut(&self.ticks(Kind::Opening)?)
    }

    pub(super) fn unless_pruned_meanwhile(
        &self,
        kind: Kind,
        tick: Tick,
        error: HistoryError,
    ) -> HistoryError {
        if self.beginning.is_none() || kind == Kind::Inputs || !matches!(error, HistoryError::Hole(_)) {
            return error;
        }
        // Only what lies before an opening is pruned.
        let last_opening = self.ticks(Kind::Opening).map(|all| all.last().map(|it| it.0));
        let may_be_pruned =
            last_opening.map(|last| Some(tick) < last || (Some(tick) == last && kind == Kind::Segment));
        let checked = may_be_pruned.and_then(|may| if may { self.check_was_not_pruned() } else { Ok(()) });
        checked.err().unwrap_or(error)
    }

    fn first_ticks(&self) -> Result<[Option<Tick>; 4], HistoryError> {
        let first = |kind| self.ticks(kind).map(|all| all.first().map(|it| it.0));
        Ok([self.cut()?, first(Kind::Segment)?, first(Kind::Checkpoint)?, first(Kind::Opening)?])
    }
}
