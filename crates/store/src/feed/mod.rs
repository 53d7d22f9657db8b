//! The feed of events for a studio's backend. It is a pure function of stored history, so any archive gives the same, at any
//! time, and it costs nothing while nobody reads it. See `docs/events.md`, and `journal/a-feed-of-events.md`.

mod cursor;
mod desk;
mod events;
mod follower;
mod lister;
mod listing;
pub mod record;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::message::Stored;
use quayside_world::Tick;
use serde::Serialize;

pub use self::cursor::{BadCursor, Cursor};
pub use self::desk::{ANSWERS_WITHIN, Desk};
pub use self::events::{Event, Fact, Who};
use self::follower::Follower;
use self::lister::{Lister, Need};
use crate::archive::{History, HistoryError};

/// The events in one page.
pub const MOST_EVENTS: u32 = 10_000;
/// Readers who are near each other share one. Each holds a whole world.
const MOST_FOLLOWERS: usize = 4;
/// Each may hold a page.
const MOST_WAITERS: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum FeedError {
    /// Only the reader can choose to go on from `next`.
    #[error("{why}")]
    Gap { why: String, next: Cursor },
    #[error("this cursor is of another world; leave `after` out to begin with this one's first event")]
    Foreign,
    #[error("this cursor is of a later generation than history has")]
    Ahead,
    /// History is flawed here, and cannot be followed again anywhere later.
    #[error("{0}")]
    Ends(String),
    #[error("the store is still being listed")]
    Listing,
    #[error(transparent)]
    History(#[from] HistoryError),
}

#[derive(Debug, Serialize)]
pub struct Page {
    pub events: Vec<Arc<Event>>,
    pub next: Cursor,
    /// If not, the reader has come to the end for now.
    pub more: bool,
}

impl Page {
    fn at_most(mut self, most: usize) -> Page {
        if self.events.len() > most {
            self.events.truncate(most);
            (self.next, self.more) = (self.events[most - 1].cursor, true);
        }
        self
    }
}

/// A reader who was given nothing, though history has more.
struct Waiter {
    ask: (Cursor, usize),
    /// If it was found in another reader's time. Their follower may be gone when they are back.
    answer: Option<Result<Page, FeedError>>,
}

/// A flaw that was slow to find. Its reader has been told to ask again, and a gap is told only if several archives have it at hand.
struct Flaw {
    after: Cursor,
    why: String,
    next: Option<Cursor>,
    until: Instant,
}

/// A follower may need many requests' time to get from a checkpoint to its reader. So only the reader who has waited longest
/// may have one opened, and none is dropped for that before they have their page. Those behind lend them their time.
#[derive(Default)]
pub struct Feed {
    /// The one that was used last comes first.
    followers: VecDeque<Follower>,
    /// Longest first.
    waiters: Vec<Waiter>,
    lister: Lister,
    /// Oldest first.
    flaws: VecDeque<Flaw>,
}

fn is_stuck(answer: &Result<Page, FeedError>, after: Cursor) -> bool {
    matches!(answer, Err(FeedError::Listing))
        || answer.as_ref().is_ok_and(|page| page.more && page.next == after)
}

impl Feed {
    /// At most `most` events, and fewer if it is still stepping at `until`. `stored` is what a running cluster says.
    pub fn page(
        &mut self,
        history: &History,
        stored: Option<Stored>,
        (after, most): (Option<Cursor>, usize),
        until: Option<Instant>,
    ) -> Result<Page, FeedError> {
        if let Some(Stored { world, generation, through, .. }) = stored {
            if after.is_some_and(|it| it.world != world) {
                return Err(FeedError::Foreign);
            } else if through == Tick::OPENING {
                let next = after.unwrap_or(Cursor::new(world, generation, through));
                return Ok(Page { events: Vec::new(), next, more: false });
            }
        }
        stored.into_iter().for_each(|stored| self.forget_all_before(stored));
        let after = after.map_or_else(|| self.start(history, until), Ok)?;
        let is_ready = |it: &mut Waiter| it.ask.0 == after && it.answer.is_some();
        if let Some(answer) = self.waiters.extract_if(.., is_ready).find_map(|it| it.answer) {
            return answer.map(|page| Page { more: true, ..page.at_most(most) });
        }
        let answer = loop {
            let first = self.waiters.iter().position(|it| it.answer.is_none());
            let Some(nth) =
                first.filter(|&nth| self.waiters[nth].ask.0 != after && self.near(after).is_none())
            else {
                break self.serve(history, stored, (after, most), until);
            };
            let answer = self.serve(history, stored, self.waiters[nth].ask, until);
            self.waiters[nth].answer = Some(answer).filter(|it| !is_stuck(it, self.waiters[nth].ask.0));
            if until.is_some_and(|until| Instant::now() >= until) {
                break Ok(Page { events: Vec::new(), next: after, more: true });
            }
        };
        if !is_stuck(&answer, after) {
            self.waiters.retain(|it| it.ask.0 != after);
        } else if self.waiters.iter().all(|it| it.ask.0 != after) {
            self.waiters.push(Waiter { ask: (after, most), answer: None });
            if self.waiters.len() > MOST_WAITERS {
                let uncollected = self.waiters.iter().position(|it| it.answer.is_some());
                self.waiters.remove(uncollected.unwrap_or(MOST_WAITERS));
            }
        }
        answer
    }

    /// A generation runs for some seconds before its opening is stored. What was opened meanwhile would never see it.
    fn forget_all_before(&mut self, stored: Stored) {
        self.followers.retain(|it| it.knows_of(stored.generation));
        self.lister.forget_all_before(stored);
    }

    /// Where a reader begins who has no cursor.
    fn start(&mut self, history: &History, until: Option<Instant>) -> Result<Cursor, FeedError> {
        self.lister.meet(history, Need::Placing(None), until)?.place(None)
    }

    fn near(&self, after: Cursor) -> Option<usize> {
        self.followers.iter().position(|it| it.is_near(after))
    }

    fn serve(
        &mut self,
        history: &History,
        stored: Option<Stored>,
        (after, most): (Cursor, usize),
        until: Option<Instant>,
    ) -> Result<Page, FeedError> {
        let kept = self.near(after).and_then(|nth| self.followers.remove(nth));
        self.flaws.retain(|flaw| Instant::now() < flaw.until);
        if let Some(Flaw { why, next, .. }) = self
            .flaws
            .iter()
            .find(|it| kept.is_none() && it.after == after && it.after.course == after.course)
        {
            let why = why.clone();
            return Err(match *next {
                Some(next) => FeedError::Gap { why, next },
                None => FeedError::Ends(why),
            });
        }
        let began = Instant::now();
        let mut follower = match kept
            .map_or_else(|| self.open(history, stored, after, Need::Placing(Some(after)), until), Ok)
        {
            Err(FeedError::History(error)) if error.is_in_the_history() => {
                self.open_afresh(history, [after; 2], (began, until))?
            }
            opened => opened?,
        };
        let more = loop {
            if stored.is_some_and(|it| it.world != after.world) {
                return Err(HistoryError::Claimed("the store holds another world".into()).into());
            }
            follower.trim(after);
            match follower.fill(history, stored, (after, most), until) {
                Ok(more) => break more,
                // It may know too little: of a prune, or of the file that follows idle ticks.
                Err(error) if error.is_in_the_history() && follower.doubts < Some(follower.reached()) => {
                    let failed_at = follower.reached();
                    follower = match self.open_afresh(history, [after, failed_at], (began, until)) {
                        Err(FeedError::Listing) => {
                            follower.failure = Some(error);
                            break true;
                        }
                        opened => opened?,
                    };
                    follower.doubts = Some(failed_at);
                }
                // What comes before the flaw is given first.
                Err(_) if follower.last() > after => {
                    follower.halt();
                    break true;
                }
                Err(error) => return Err(self.flaw(history, after, error, (began, until), follower.spent)),
            }
        };
        if follower.contradicts(after) {
            let (why, next) = follower.parting(history, after)?;
            self.note_flaw(after, (&why, Some(next)), follower.spent + began.elapsed(), (began, until));
            return Err(FeedError::Gap { why, next });
        }
        follower.spent += began.elapsed();
        let events = follower.events(after).take(most + 1).cloned().collect();
        let page = Page { events, next: follower.last().max(after), more }.at_most(most);
        self.followers.truncate(MOST_FOLLOWERS - 1);
        self.followers.push_front(follower);
        Ok(page)
    }

    fn open(
        &mut self,
        history: &History,
        stored: Option<Stored>,
        after: Cursor,
        need: Need,
        until: Option<Instant>,
    ) -> Result<Follower, FeedError> {
        Follower::open(history, self.lister.meet(history, need, until)?, stored, after)
    }

    fn open_afresh(
        &mut self,
        history: &History,
        [after, failed_at]: [Cursor; 2],
        turn: (Instant, Option<Instant>),
    ) -> Result<Follower, FeedError> {
        self.open(history, None, after, Need::Proving(failed_at), turn.1).map_err(|error| match error {
            FeedError::History(error) => self.flaw(history, after, error, turn, Duration::ZERO),
            other => other,
        })
    }

    /// History cannot be followed beyond `after`. That was found in this request, and the time `spent` in earlier ones.
    fn flaw(
        &mut self,
        history: &History,
        after: Cursor,
        error: HistoryError,
        (began, until): (Instant, Option<Instant>),
        spent: Duration,
    ) -> FeedError {
        let error = follower::gap(history, self.lister.known(), after, error);
        let next = match &error {
            FeedError::Gap { next, .. } => Some(*next),
            FeedError::History(cause) if cause.is_in_the_history() => None,
            _ => return error,
        };
        // To find it again would take another listing too.
        self.note_flaw(
            after,
            (&error.to_string(), next),
            spent + began.elapsed() + self.lister.took,
            (began, until),
        );
        error
    }

    /// If it took longer to find than a request may.
    fn note_flaw(
        &mut self,
        after: Cursor,
        (why, next): (&str, Option<Cursor>),
        spent: Duration,
        (began, until): (Instant, Option<Instant>),
    ) {
        if until.is_some_and(|until| began + spent >= until) {
            self.flaws.push_back(Flaw { after, why: why.into(), next, until: listing::trusted_until(spent) });
            self.flaws.drain(..self.flaws.len().saturating_sub(MOST_WAITERS));
        }
    }
}
