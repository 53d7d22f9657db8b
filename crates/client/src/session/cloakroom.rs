//! Where a session keeps its record of cues, so that the player's next one finds it after a restore. So a game that only
//! makes a new client is told no moment twice.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quayside_wire::Welcome;
use serde::{Deserialize, Serialize};

use super::CuesHad;

/// The players who were last let in. A game has one, or a few.
const MOST_KEPT: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Record {
    pub had: CuesHad,
    /// The venue has ended the session. Otherwise the game has, and may have taken its scene down too.
    pub was_shown_out: bool,
}

/// Oldest first, each with the last welcome of its session.
#[derive(Debug, Default)]
pub struct Cloakroom(Mutex<VecDeque<(Welcome, Arc<Mutex<Record>>)>>);

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Cloakroom {
    /// The one that all clients of this program share.
    pub fn of_the_program() -> &'static Cloakroom {
        static ONE: Cloakroom = Cloakroom(Mutex::new(VecDeque::new()));
        &ONE
    }

    /// Keeps this record in place of the player's last, and gives that if it is of another cluster. A player who is back in
    /// the same one is a latecomer.
    pub(super) fn exchange(&self, welcome: &Welcome, record: &Arc<Mutex<Record>>) -> Option<Record> {
        let mut kept = lock(&self.0);
        let theirs =
            kept.iter().rposition(|(it, _)| (it.world, it.player) == (welcome.world, welcome.player));
        let last = theirs.and_then(|nth| kept.remove(nth));
        kept.push_back((*welcome, record.clone()));
        if kept.len() > MOST_KEPT {
            kept.pop_front();
        }
        last.filter(|(last, _)| last.cluster != welcome.cluster).map(|(_, record)| lock(&record).clone())
    }
}
