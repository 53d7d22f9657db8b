//! An archive's thread that answers directors' requests for the feed.

use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use quayside_cluster::Address;
use quayside_cluster::protocol::message::{AskFeed, FeedOutcome, FeedPage};
use quayside_history::Line;
use quayside_host::Config;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::priority::Priority;
use quayside_world::Tick;

use super::lister::{Lister, Reach};
use super::{Feed, FeedError, MOST_EVENTS};
use crate::archive::{History, HistoryError};

/// After this long a director asks the next archive too. A quarter of it goes to stepping, as others may be waiting.
pub const ANSWERS_WITHIN: Duration = Duration::from_secs(1);
const MOST_WAITING: usize = 16;

#[derive(Clone)]
pub struct Desk(SyncSender<(Address, AskFeed)>);

impl Desk {
    pub fn open(config: &Config, send: impl Fn(Address, FeedPage) + Send + 'static) -> anyhow::Result<Desk> {
        let (desk, asked) = mpsc::sync_channel::<(Address, AskFeed)>(MOST_WAITING);
        let place = StorePlace::of(config)?;
        let mut clerk = Clerk::new(Sharing::of(config, &place) == Sharing::Scattered, place);
        thread::Builder::new().name("feed".into()).spawn(move || {
            Priority::Spare.assume();
            for (director, ask) in asked {
                send(director, FeedPage { id: ask.id, outcome: clerk.serve(&ask) });
            }
        })?;
        Ok(Desk(desk))
    }

    /// If too many wait, the director goes to another archive.
    pub fn hear(&self, director: Address, ask: &AskFeed) {
        let _ = self.0.try_send((director, ask.clone()));
    }
}

pub(super) struct Clerk {
    is_a_copy: bool,
    reach: Reach,
    feed: Feed,
    reached: Option<History>,
    /// If the store has branches.
    line: Option<Line>,
}

impl Clerk {
    pub fn new(is_a_copy: bool, place: StorePlace) -> Clerk {
        Clerk::reaching(is_a_copy, move || History::open(&place))
    }

    /// Nothing is given up for a file that is withheld: only the reader passes a gap.
    pub fn reaching(
        is_a_copy: bool,
        open: impl Fn() -> Result<History, HistoryError> + Send + Sync + 'static,
    ) -> Clerk {
        let reach: Reach = Arc::new(move || open().map(History::passing_over_withheld_files));
        let lister = Lister::apart(reach.clone());
        Clerk { is_a_copy, reach, feed: Feed { lister, ..Feed::default() }, reached: None, line: None }
    }

    /// A cluster's feed is of its own branch, live or not. What is known of one line says nothing of another.
    fn follow_course(&mut self, history: &History, ask: &AskFeed) -> Result<(), HistoryError> {
        let Some(line) = history.follow_course(ask.stored)?.filter(|it| Some(it) != self.line.as_ref())
        else {
            return Ok(());
        };
        let (reach, own) = (self.reach.clone(), self.line.insert(line).clone());
        let lister = Lister::apart(Arc::new(move || reach().inspect(|it| it.follow_line(own.clone()))));
        self.feed = Feed { lister, ..Feed::default() };
        Ok(())
    }

    /// After a failure the store is opened anew, as a share may have been mounted meanwhile.
    pub fn serve(&mut self, ask: &AskFeed) -> FeedOutcome {
        match self.reached.take().map_or_else(&*self.reach, Ok) {
            Ok(history) => {
                let outcome = match self.follow_course(&history, ask) {
                    Ok(()) => answer(&mut self.feed, &history, self.is_a_copy, ask),
                    Err(error) => FeedOutcome::Failed(error.to_string()),
                };
                self.reached = Some(history).filter(|_| !matches!(outcome, FeedOutcome::Failed(_)));
                outcome
            }
            Err(_) if ask.stored.through == Tick::OPENING => {
                FeedOutcome::Failed("no history has been stored yet".into())
            }
            Err(error) => FeedOutcome::Failed(error.to_string()),
        }
    }
}

pub(super) fn answer(feed: &mut Feed, history: &History, is_a_copy: bool, ask: &AskFeed) -> FeedOutcome {
    let after = match ask.after.as_deref().map(str::parse).transpose() {
        Ok(after) => after,
        Err(super::BadCursor) => return FeedOutcome::Refused(super::BadCursor.to_string()),
    };
    feed.forget_all_before(ask.stored);
    let (most, until) = (ask.most.clamp(1, MOST_EVENTS) as usize, Instant::now() + ANSWERS_WITHIN / 4);
    if is_a_copy && after.is_none() {
        match feed.start(history, Some(until)) {
            Ok(start) if start.tick > Tick::OPENING => return FeedOutcome::Begins(start.to_string()),
            Err(FeedError::Listing) => return nothing_yet(ask),
            _ => {}
        }
    }
    let page = feed.page(history, Some(ask.stored), (after, most), Some(until));
    // Without the opening it could give neither a true cursor nor the reason for a gap.
    if is_a_copy && feed.lister.known().is_some_and(|it| it.live().lacks_its_opening()) {
        feed.followers.clear();
        return FeedOutcome::Failed("an archive's copy of the history is still being filled".into());
    }
    match page {
        Ok(page) => FeedOutcome::Page(serde_json::to_vec(&page).expect("it is plain data").into()),
        Err(FeedError::Gap { why, next }) => FeedOutcome::Gap { why, next: next.to_string(), is_a_copy },
        Err(FeedError::Listing) => nothing_yet(ask),
        Err(error @ FeedError::Foreign) => FeedOutcome::Refused(error.to_string()),
        Err(error) => FeedOutcome::Failed(error.to_string()),
    }
}

/// The reader is to ask the same again. An empty cursor is as good as none.
fn nothing_yet(ask: &AskFeed) -> FeedOutcome {
    let page = serde_json::json!({ "events": [], "next": ask.after.as_deref().unwrap_or(""), "more": true });
    FeedOutcome::Page(page.to_string().into())
}
