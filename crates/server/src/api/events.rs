//! `GET /events`. A director need not reach the store, so it asks the archives, one after another, and takes the first page.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};

use quayside_cluster::Address;
use quayside_cluster::protocol::message::{AskFeed, FeedOutcome, FeedPage, Stored};
use quayside_host::http::{Reply, Request};
use quayside_store::feed::{ANSWERS_WITHIN, Cursor, MOST_EVENTS};
use serde_json::json;

use super::requests::bad;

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

    /// One archive's copy may have what the others' have lost, or have had pruned. So a gap in copies is told only once every
    /// archive has told of one, and then the shortest. A new reader has missed nothing, and begins where the longest of
    /// most copies does.
    fn ask(&self, ask: &AskFeed, answers: &Receiver<(Address, FeedOutcome)>) -> Reply {
        let (mut gaps, mut failure) = (BTreeMap::new(), "an archive has not answered".to_owned());
        let mut enough = self.archives.len() / 2 + 1;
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
                Ok((from, FeedOutcome::Gap { why, next, is_a_copy })) => {
                    gaps.insert(from, (next, Some(why)));
                    enough = if is_a_copy { self.archives.len() } else { enough };
                }
                Ok((from, FeedOutcome::Begins(start))) if ask.after.is_none() => {
                    gaps.insert(from, (start, None));
                }
                Ok((_, FeedOutcome::Failed(why))) => failure = why,
                Ok((_, FeedOutcome::Begins(_))) | Err(_) => {}
            }
        }
        match gaps.values().min().filter(|_| gaps.len() >= enough) {
            Some((next, Some(why))) => {
                Reply { status: 410, ..Reply::json(&json!({ "gap": why, "next": next })) }
            }
            Some((start, None)) => self.ask(&AskFeed { after: Some(start.clone()), ..ask.clone() }, answers),
            None if gaps.is_empty() => {
                Reply::text(503, &format!("{failure}; try again, and see `quayside status`"))
            }
            None => Reply::text(
                503,
                &format!(
                    "{failure}, and the others lack part of what you ask for; try again, and see `quayside status`"
                ),
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quayside_cluster::protocol::address::ArchiveId;
    use quayside_world::Tick;

    use super::*;

    /// Each archive has a copy that begins after that cursor, or fails. A page is the cursor that it follows.
    fn ask_copies(copies: [Option<&'static str>; 3], after: Option<&str>) -> (u16, String) {
        let archives = Vec::from_iter((0..3).map(|nth| Address::Archive(ArchiveId(nth))));
        let ((answer, answers), all) = (mpsc::channel(), Arc::new(archives.clone()));
        let send = move |to, ask: AskFeed| {
            let outcome = match (copies[all.iter().position(|&it| it == to).unwrap()], ask.after) {
                (None, _) => FeedOutcome::Failed("it is away".into()),
                (Some("0"), None) => FeedOutcome::Page("0".into()),
                (Some(start), None) => FeedOutcome::Begins(start.into()),
                (Some(start), Some(after)) if *after >= *start => FeedOutcome::Page(after.into()),
                (Some(start), _) => {
                    FeedOutcome::Gap { why: "pruned".into(), next: start.into(), is_a_copy: true }
                }
            };
            answer.send((to, outcome)).unwrap();
        };
        let stored =
            Stored { world: Default::default(), generation: 1, through: Tick(900), ..Stored::default() };
        let ask = AskFeed { id: 1, after: after.map(Into::into), most: 1, stored };
        let reply = FeedRelay::new(archives, send, || None).ask(&ask, &answers);
        (reply.status, String::from_utf8(reply.body.to_vec()).unwrap())
    }

    #[test]
    fn a_new_reader_begins_where_the_longest_copy_does() {
        assert_eq!(ask_copies([Some("6"), Some("0"), None], None), (200, "0".into()));
        assert_eq!(ask_copies([Some("6"), Some("3"), Some("9")], None), (200, "3".into()));
        assert_eq!(ask_copies([Some("6"), Some("3"), None], None), (200, "3".into()));
        assert_eq!(ask_copies([Some("6"), None, None], None).0, 503);
    }

    #[test]
    fn no_gap_is_told_while_a_copy_that_may_fill_it_is_away() {
        assert_eq!(ask_copies([Some("6"), Some("6"), None], Some("1")).0, 503);
        assert_eq!(ask_copies([Some("6"), Some("6"), Some("0")], Some("1")), (200, "1".into()));
        let (status, said) = ask_copies([Some("6"), Some("3"), Some("9")], Some("1"));
        assert!(status == 410 && said.contains(r#""3""#), "{said}");
    }
}
