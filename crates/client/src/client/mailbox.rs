//! Updates on their way from the client's thread to a caller who may be slow, as a game is while it loads.

use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;

use super::{Backlog, Update};

#[derive(Default)]
pub struct Mailbox {
    contents: Mutex<Contents>,
    has_changed: Notify,
}

#[derive(Default)]
struct Contents {
    updates: Backlog,
    is_closed: bool,
}

impl Mailbox {
    pub fn post(&self, update: Update) {
        self.contents().updates.push(update);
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
                (contents.updates.pop(), contents.is_closed)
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
