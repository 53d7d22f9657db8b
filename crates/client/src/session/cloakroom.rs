//! Where a session that a restore has ended leaves its record of cues, and the player's next one finds it. So a game that
//! only makes a new client is told no cue twice.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use quayside_wire::Welcome;

use super::CuesHad;

/// Of players who have not come back. A game has one, or a few.
const MOST_KEPT: usize = 1024;

/// Oldest first, each with the last welcome of its session.
#[derive(Debug, Default)]
pub struct Cloakroom(Mutex<VecDeque<(Welcome, CuesHad)>>);

impl Cloakroom {
    /// The one that all clients of this program share.
    pub fn of_the_program() -> &'static Cloakroom {
        static ONE: Cloakroom = Cloakroom(Mutex::new(VecDeque::new()));
        &ONE
    }

    fn kept(&self) -> MutexGuard<'_, VecDeque<(Welcome, CuesHad)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn leave(&self, last: Welcome, had: CuesHad) {
        let mut kept = self.kept();
        kept.push_back((last, had));
        if kept.len() > MOST_KEPT {
            kept.pop_front();
        }
    }

    /// A player who is back in the same cluster has only been away for too long, and is a latecomer.
    pub(super) fn collect(&self, next: &Welcome) -> Option<CuesHad> {
        let mut kept = self.kept();
        let is_theirs = |last: &Welcome| (last.world, last.player) == (next.world, next.player);
        let (last, had) =
            kept.iter().rposition(|(last, _)| is_theirs(last)).and_then(|nth| kept.remove(nth))?;
        kept.retain(|(last, _)| !is_theirs(last));
        (last.cluster != next.cluster).then_some(had)
    }
}
