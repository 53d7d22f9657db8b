//! Updates on their way from the client's thread to a caller who may be slow, as a game is while it loads.

use std::collections::VecDeque;
use std::mem::discriminant;
use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;

use super::Update;

/// Of each kind but cues, which are all kept. It is about two seconds' worth of scenes, and far more of the rest than a show brings.
const KEPT: usize = 256;

/// A caller who falls behind misses the oldest of the kinds that keep coming. Those never push out a rarer one.
#[derive(Default)]
pub struct Mailbox {
    contents: Mutex<Contents>,
    has_changed: Notify,
}

#[derive(Default)]
struct Contents {
    updates: VecDeque<Update>,
    is_closed: bool,
}

impl Mailbox {
    pub fn post(&self, update: Update) {
        let updates = &mut self.contents().updates;
        let is_alike = |other: &Update| discriminant(other) == discriminant(&update);
        if !matches!(update, Update::Cue(_) | Update::CueMoved(_))
            && updates.iter().filter(|other| is_alike(other)).count() == KEPT
        {
            updates.remove(updates.iter().position(is_alike).expect("there are many"));
        }
        updates.push_back(update);
        self.has_changed.notify_one();
    }

    pub fn close(&self) {
        self.contents().is_closed = true;
        self.has_changed.notify_one();
    }

    /// None once it is closed and empty. Only one caller may wait.
    pub async fn take(&self) -> Option<Update> {
        loop {
            let (update, is_closed) = {
                let mut contents = self.contents();
                (contents.updates.pop_front(), contents.is_closed)
            };
            if update.is_some() || is_closed {
                return update;
            }
            self.has_changed.notified().await;
        }
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("nothing panics while it holds the updates")
    }
}
