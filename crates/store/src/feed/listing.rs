//! What the feed remembers of a store. To list a long history takes longer than a director waits.

use std::time::{Duration, Instant};

use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_cluster::protocol::message::Stored;
use quayside_world::Tick;

use super::{Cursor, FeedError};
use crate::archive::{History, HistoryError, Kind, Stretch};

/// A flaw may be mended, so it is looked for again: after this many times as long as it took to find.
const REST_AFTER_A_FLAW: u32 = 10;

pub(super) fn trusted_until(spent: Duration) -> Instant {
    Instant::now() + spent * REST_AFTER_A_FLAW
}

/// It may lack the latest files, so a failure to follow it proves nothing.
pub(super) struct Listing {
    /// Every prune, upgrade and restore shows in these, and they are few.
    pub openings: Vec<(Tick, u64)>,
    pub stretches: Vec<Stretch>,
    pub checkpoints: Vec<Tick>,
    /// What is wrong with the opening before the first stretch.
    damage: Option<String>,
    /// After this, it is no longer believed that history lacks its beginning: the files may have been put back.
    pub recent_until: Instant,
}

impl Listing {
    pub fn of(history: &History) -> Result<Listing, HistoryError> {
        let (began, openings) = (Instant::now(), history.ticks(Kind::Opening)?);
        let (stretches, damage) = history.readable_stretches()?;
        let checkpoints = history.checkpoints()?.into_iter().map(|(tick, _)| tick).collect();
        let (damage, recent_until) = (damage.map(|it| it.to_string()), trusted_until(began.elapsed()));
        Ok(Listing { openings, stretches, checkpoints, damage, recent_until })
    }

    fn start(&self) -> Cursor {
        Cursor::within(&self.stretches[..1], self.stretches[0].start.0)
    }

    pub fn will_do_for(&self, after: Option<Cursor>) -> bool {
        let live = self.live();
        let has_a_nearer_checkpoint = |after: Cursor| {
            after.generation == live.header.generation && after.tick > live.last + HISTORY_CHECKPOINT_EVERY
        };
        let misses_the_beginning = self.stretches[0].opening.is_some() && after < Some(self.start());
        !after.is_some_and(has_a_nearer_checkpoint)
            && (!misses_the_beginning || Instant::now() < self.recent_until)
    }

    pub fn live(&self) -> &Stretch {
        self.stretches.last().expect("a history has a stretch")
    }

    pub fn knows_of(&self, stored: Stored) -> bool {
        self.live().header.world == stored.world && self.live().header.generation >= stored.generation
    }

    /// Where a reader at `after` goes on, or one who has no cursor begins.
    pub fn place(&self, after: Option<Cursor>) -> Result<Cursor, FeedError> {
        let start = self.start();
        match self.damage.as_ref().filter(|_| after < Some(start)) {
            Some(why) => Err(FeedError::Gap { why: why.clone(), next: start }),
            None => Ok(after.unwrap_or(start)),
        }
    }
}
