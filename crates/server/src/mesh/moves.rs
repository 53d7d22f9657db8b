//! Spreads news of parts that have moved, and talks only to the process that now holds a post (`docs/recovery.md`, rule 11).
//!
//! Only log replicas are believed. Each has what it knows in its hellos, and tells its peers when it learns more.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quayside_cluster::protocol::message::Moved;
use quayside_cluster::{Address, Message};
use quayside_host::Config;
use quayside_host::config::Moves;

use super::Mesh;
use super::excuses::Excuses;
use super::frame::{self, Flaw, fingerprint};
use super::herald::NO_POST;
use super::link::Breakage;

const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct KnownMoves {
    known: Moves,
    saved: Arc<Mutex<Moves>>,
    home: Option<PathBuf>,
    have_changed: bool,
    excuses: Excuses,
    /// What follows this part's hello.
    pub told: Vec<u8>,
}

impl KnownMoves {
    pub fn new(config: &Config, me: Address) -> KnownMoves {
        let mut moves = KnownMoves {
            known: config.moves(),
            saved: Arc::default(),
            home: config.home.clone(),
            // The monitor tells of the epoch, even if nothing has moved.
            have_changed: true,
            excuses: Excuses::default(),
            told: Vec::new(),
        };
        if !moves.known.posts.is_empty() {
            moves.publish(me);
        }
        moves
    }

    fn publish(&mut self, me: Address) {
        self.have_changed = true;
        if matches!(me, Address::Log(..)) {
            self.told = self.known.to_json();
        }
        let (known, saved, home) = (self.known.clone(), self.saved.clone(), self.home.clone());
        std::thread::spawn(move || {
            while let Some(Err(error)) = home.as_ref().map(|home| known.save(home)) {
                tracing::warn!("cannot note that parts have moved: {error}");
                std::thread::sleep(SAVE_AGAIN_AFTER);
            }
            saved.lock().expect("no holder panics").merge(known);
        });
    }

    fn is_saved(&self, part: Address) -> bool {
        self.saved.lock().expect("no holder panics").posts.get(&part) == self.known.posts.get(&part)
    }
}

fn are_of_one_group(one: Address, other: Address) -> bool {
    matches!((one, other), (Address::Log(group, _), Address::Log(its, _)) if group == its)
}

impl Mesh {
    /// Where this part now runs, once its machine has noted that it is not here.
    pub fn successor(&self) -> Option<&str> {
        let post = self.moves.known.posts.get(&self.hello.from)?;
        let is_ours = (fingerprint(&post.inner), post.replaces.len()) == (self.hello.place, self.hello.moves);
        (!is_ours && self.moves.is_saved(self.hello.from)).then_some(&post.inner)
    }

    /// All that it knows of, once that has changed and been synced.
    pub fn take_moves(&mut self) -> Option<Moves> {
        let moves = &mut self.moves;
        let is_news = moves.have_changed && moves.known.posts.keys().all(|&part| moves.is_saved(part));
        moves.have_changed &= !is_news;
        is_news.then(|| moves.known.clone())
    }

    /// As messages from this replica to itself.
    pub(super) fn take_excuses(&mut self) -> impl Iterator<Item = (Address, Message)> + use<> {
        let me = self.hello.from;
        self.moves.excuses.take_news(me, &self.moves.known).into_iter().map(move |it| (me, it.into()))
    }

    /// Takes in what a replica has told.
    pub fn hear_of_moves(&mut self, json: &[u8]) {
        let (me, Ok(mut theirs)) = (self.hello.from, serde_json::from_slice::<Moves>(json)) else { return };
        theirs.posts.retain(|&part, post| {
            !post.replaces.is_empty() && self.directory.has_origin(part, post.origin())
        });
        let news = if theirs.posts.is_empty() { Vec::new() } else { self.moves.known.merge(theirs) };
        if news.is_empty() {
            return;
        }
        self.moves.publish(me);
        for &part in &news {
            let inner = &self.moves.known.posts[&part].inner;
            tracing::info!("{part} has moved to {inner}");
            self.directory.note_move(part, inner);
        }
        // Within its group no word may pass between one who knows and one who does not, so they greet each other anew.
        let is_ours = news.iter().any(|&part| are_of_one_group(me, part));
        let is_outdated =
            |peer| news.contains(&peer) || news.contains(&me) || (is_ours && are_of_one_group(me, peer));
        let outdated = self
            .links
            .iter()
            .filter(|(_, link)| !link.greeted || link.route.is_some_and(|it| is_outdated(it.peer)));
        for slot in Vec::from_iter(outdated.map(|(slot, _)| slot)) {
            self.close(slot, &io::Error::other("a part has moved").into());
        }
        if matches!(me, Address::Log(..)) {
            let message = Message::from(Moved { json: self.moves.told.clone() });
            for route in Vec::from_iter(self.links.iter().filter_map(|(_, link)| link.route)) {
                frame::encode(&message, &mut self.encoded);
                let queued = self.enqueue(std::time::Instant::now(), route.peer, &message);
                self.waiting.extend(queued);
            }
        }
    }

    /// Call it when a link has been greeted. Says whether it was closed.
    pub(super) fn refuse_the_moved(&mut self, slot: usize) -> bool {
        let peer = self.links[slot].route.expect("a greeted link has a route").peer;
        let told = std::mem::take(&mut self.links[slot].told);
        if let Address::Log(_, replica) = peer
            && are_of_one_group(self.hello.from, peer)
            && let Ok(ask) = serde_json::from_slice(&told)
        {
            self.moves.excuses.ask(replica, ask, self.moves.home.clone());
        } else if matches!(peer, Address::Log(..)) && !told.is_empty() {
            self.hear_of_moves(&told);
        }
        let Some(link) = self.links.get_mut(slot) else { return true };
        let (me, known) = (self.hello.from, &self.moves.known.posts);
        let holds = |part, place, moves| {
            known
                .get(&part)
                .map_or(moves == 0, |post| (fingerprint(&post.inner), post.replaces.len()) == (place, moves))
        };
        let is_pending = |part| known.get(&part).is_some_and(|post| post.is_pending);
        let breakage: Breakage = if link.moves == NO_POST {
            io::Error::other("it came only to tell of moves").into()
        } else if !holds(peer, link.place, link.moves) {
            Flaw::Moved(peer).into()
        } else if !holds(me, self.hello.place, self.hello.moves) {
            Flaw::Moved(me).into()
        } else if are_of_one_group(me, peer)
            && (!self.moves.is_saved(peer) || is_pending(me) || is_pending(peer))
        {
            io::Error::other("the move is not yet complete").into()
        } else {
            return false;
        };
        // One who is refused must get our hello, to know why.
        let _ = link.write(None);
        self.close(slot, &breakage);
        true
    }
}
