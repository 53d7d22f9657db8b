//! `GET /events`. A director need not reach the store, so it asks the archives, one after another, and takes the first page.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};

use quayside_cluster::Address;
use quayside_cluster::protocol::message::{AskFeed, FeedOutcome, FeedPage, Stored};
use serde_json::json;

use super::requests::bad;
use crate::feed::{ANSWERS_WITHIN, Cursor, MOST_EVENTS};
use crate::http::{Reply, Request};

const USUAL_EVENTS: u32 = 1000;
/// Each holds one of the server's turns, and calls need those too.
const MOST_WAITING: usize = 8;

pub(crate) struct FeedRelay {
    archives: Vec<Address>,
    send: Box<dyn Fn(Address, AskFeed) + Send + Sync>,
    stored: Box<dyn Fn() -> Option<Stored> + Send + Sync>,
    /// The one that last gave a page. It has the world in hand.
    favourite: AtomicUsize,
    waiting: Mutex<BTreeMap<u64, Sender<(Address, FeedOutcome)>>>,
}

impl FeedRelay {
    pub fn new(
        archives: Vec<Address>,
        send: impl Fn(Address, AskFeed) + Send + Sync + 'static,
        stored: impl Fn() -> Option<Stored> + Send + Sync + 'static,
    ) -> FeedRelay {
        let (favourite, waiting) = Default::default();
        FeedRelay { archives, send: Box::new(send), stored: Box::new(stored), favourite, waiting }
    }

    pub fn hear(&self, archive: Address, FeedPage { id, outcome }: &FeedPage) {
        if let Some(answer) = self.waiting.lock().expect("no holder panics").get(id) {
            let _ = answer.send((archive, outcome.clone()));
        }
    }

    pub fn answer(&self, request: &Request) -> Result<Reply, Reply> {
        let after = request.parameter("after").filter(|after| !after.is_empty());
        after.as_deref().map(str::parse::<Cursor>).transpose().map_err(bad)?;
        let most = request.parameter("limit").map_or(Some(USUAL_EVENTS), |it| it.parse().ok());
        let most = most.filter(|it| (1..=MOST_EVENTS).contains(it));
        let most = most.ok_or_else(|| bad(format!("`limit` is from 1 to {MOST_EVENTS}")))?;
        let stored = (self.stored)()
            .ok_or_else(|| Reply::text(503, "this director has only just started; try again"))?;
        let (id, (answer, answers)) = (fastrand::u64(..), mpsc::channel());
        {
            let mut waiting = self.waiting.lock().expect("no holder panics");
            if waiting.len() >= MOST_WAITING {
                return Err(Reply::text(503, "too many are reading the feed at once; try again"));
            }
            waiting.insert(id, answer);
        }
        let reply = self.ask(&AskFeed { id, after, most, stored }, &answers);
        self.waiting.lock().expect("no holder panics").remove(&id);
        Ok(reply)
    }

    /// One archive's copy may have a hole that another's has not, so a gap is told only if none has a page. Of several, the shortest is.
    fn ask(&self, ask: &AskFeed, answers: &Receiver<(Address, FeedOutcome)>) -> Reply {
        let (mut gaps, mut failure) = (Vec::new(), "no archive has answered yet".to_owned());
        let in_turn = self.archives.iter().cycle().skip(self.favourite.load(Ordering::Relaxed));
        for &archive in in_turn.take(self.archives.len()) {
            (self.send)(archive, ask.clone());
            match answers.recv_timeout(ANSWERS_WITHIN) {
                Ok((from, FeedOutcome::Page(page))) => {
                    let nth = self.archives.iter().position(|&it| it == from);
                    self.favourite.store(nth.unwrap_or(0), Ordering::Relaxed);
                    return Reply::content("application/json", page.into());
                }
                Ok((_, FeedOutcome::Refused(why))) => return bad(why),
                Ok((_, FeedOutcome::Gap { why, next })) => gaps.push((next, why)),
                Ok((_, FeedOutcome::Failed(why))) => failure = why,
                Err(_) => {}
            }
        }
        // What is stored is in most copies.
        match gaps.iter().min().filter(|_| gaps.len() > self.archives.len() / 2) {
            Some((next, why)) => Reply { status: 410, ..Reply::json(&json!({ "gap": why, "next": next })) },
            None => Reply::text(503, &format!("{failure}; try again, and see `quayside status`")),
        }
    }
}
