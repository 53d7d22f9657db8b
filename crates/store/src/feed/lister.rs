//! Keeps the feed's [`Listing`], and makes a new one without holding up the readers who do not need it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::message::Stored;

use super::listing::Listing;
use super::{Cursor, FeedError, MOST_WAITERS};
use crate::archive::{History, HistoryError, Kind};

/// Opens the store for the thread that lists it.
pub(super) type Reach = Arc<dyn Fn() -> Result<History, HistoryError> + Send + Sync>;

/// With how long it took.
type Listed = (Result<Listing, HistoryError>, Duration);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    /// To place a reader who has this cursor, or none.
    Placing(Option<Cursor>),
    /// History could not be followed from here. Only a listing that is begun after that can prove a flaw.
    Proving(Cursor),
}

#[derive(Default)]
pub(super) struct Lister {
    /// Without it, the store is listed in the reader's own time.
    reach: Option<Reach>,
    /// Both with when they were begun.
    pub known: Option<(Instant, Listing)>,
    under_way: Option<(Instant, Receiver<Listed>)>,
    /// How long the last one took, of those that were made apart.
    pub took: Duration,
    /// When each that is not yet met arose. Oldest first.
    needs: VecDeque<(Need, Instant)>,
}

impl Lister {
    pub fn apart(reach: Reach) -> Lister {
        Lister { reach: Some(reach), ..Lister::default() }
    }

    pub fn known(&self) -> Option<&Listing> {
        self.known.as_ref().map(|(_, listing)| listing)
    }

    pub fn forget_all_before(&mut self, stored: Stored) {
        self.known.take_if(|(_, listing)| !listing.knows_of(stored));
    }

    /// The known one if that will do, or else a new one. [`FeedError::Listing`] if that is not ready by `until`.
    pub fn meet(
        &mut self,
        history: &History,
        need: Need,
        until: Option<Instant>,
    ) -> Result<&Listing, FeedError> {
        let earlier = self.needs.iter().position(|it| it.0 == need).and_then(|nth| self.needs.remove(nth));
        let arose = earlier.map_or_else(Instant::now, |(_, arose)| arose);
        let (asked, openings) = (Instant::now(), history.ticks(Kind::Opening)?);
        loop {
            if let Some((began, listing)) = &self.known
                && (*began >= asked || listing.openings == openings)
                && (*began >= arose || matches!(need, Need::Placing(after) if listing.will_do_for(after)))
            {
                return Ok(self.known().expect("it has just been looked at"));
            }
            match self.list(history, until) {
                Some((began, Ok(listing))) => self.known = Some((began, listing)),
                Some((began, Err(_))) if began < arose => {}
                Some((_, Err(error))) => {
                    self.known = None;
                    return Err(error.into());
                }
                None => {
                    self.needs.push_back((need, arose));
                    self.needs.drain(..self.needs.len().saturating_sub(MOST_WAITERS));
                    return Err(FeedError::Listing);
                }
            }
        }
    }

    fn list(
        &mut self,
        history: &History,
        until: Option<Instant>,
    ) -> Option<(Instant, Result<Listing, HistoryError>)> {
        let Some((reach, until)) = self.reach.clone().zip(until) else {
            return Some((Instant::now(), Listing::of(history)));
        };
        let (began, outcome) = self.under_way.take().unwrap_or_else(|| {
            let (began, (finish, outcome)) = (Instant::now(), mpsc::channel());
            // It has the desk's priority. If it cannot start, the next request tries again.
            let list = move || _ = finish.send((reach().and_then(|it| Listing::of(&it)), began.elapsed()));
            let _ = thread::Builder::new().name("lister".into()).spawn(list);
            (began, outcome)
        });
        let listed = outcome.recv_timeout(until.saturating_duration_since(Instant::now()));
        self.under_way = matches!(listed, Err(RecvTimeoutError::Timeout)).then_some((began, outcome));
        let (listed, took) = listed.ok()?;
        self.took = took;
        Some((began, listed))
    }
}
