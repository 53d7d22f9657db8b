//! Where a session keeps its record of cues, so that the player's next one finds it after a restore. So a game that only
//! makes a new client is told no moment twice. Nor is one that saves the records, and is started again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quayside_wire::{Malformed, PlayerId, Welcome};
use serde::{Deserialize, Serialize};

use super::CuesHad;

/// The players who were last let in. A game has one, or a few.
const MOST_KEPT: usize = 256;
const MARK: &[u8; 4] = b"QCR1";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Record {
    pub had: CuesHad,
    /// The venue has ended the session. Otherwise the game has, and may have taken its scene down too.
    pub was_shown_out: bool,
}

/// Whose a record is, and where they were last let in.
#[derive(Clone, Copy, Debug)]
struct Tag {
    world: u64,
    player: PlayerId,
    cluster: u64,
}

impl Tag {
    fn is_of_the_player_of(self, other: Tag) -> bool {
        (self.world, self.player) == (other.world, other.player)
    }
}

/// Oldest first.
#[derive(Debug, Default)]
pub struct Cloakroom(Mutex<VecDeque<(Tag, Arc<Mutex<Record>>)>>);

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
        let tag = Tag { world: welcome.world, player: welcome.player, cluster: welcome.cluster };
        let mut kept = lock(&self.0);
        let theirs = kept.iter().rposition(|(it, _)| it.is_of_the_player_of(tag));
        let last = theirs.and_then(|nth| kept.remove(nth));
        kept.push_back((tag, record.clone()));
        if kept.len() > MOST_KEPT {
            kept.pop_front();
        }
        last.filter(|(last, _)| last.cluster != tag.cluster).map(|(_, record)| lock(&record).clone())
    }

    /// For [`Cloakroom::recall`] in the program's next run. At most 250 kB for each player.
    pub fn save(&self) -> Vec<u8> {
        let mut bytes = MARK.to_vec();
        for (Tag { world, player, cluster }, record) in lock(&self.0).iter() {
            let had = lock(record).had.to_bytes();
            bytes.extend(
                [*world, player.0, *cluster, had.len() as u64].into_iter().flat_map(u64::to_le_bytes),
            );
            bytes.extend(had);
        }
        bytes
    }

    /// Takes what an earlier run saved. Call it before joining. If the world has been restored since, the moments that a
    /// player has had come as moved. Cues that hold come as new, as this run has yet to set its scene.
    pub fn recall(&self, bytes: &[u8]) -> Result<(), Malformed> {
        const FLAW: Malformed = Malformed("it is no record of cues");
        let (mut rest, mut saved) = (bytes.strip_prefix(MARK).ok_or(FLAW)?, Vec::new());
        while !rest.is_empty() {
            let (head, tail) = rest.split_first_chunk::<32>().ok_or(FLAW)?;
            let [world, player, cluster, length] =
                std::array::from_fn(|nth| u64::from_le_bytes(head.as_chunks().0[nth]));
            let (had, tail) =
                usize::try_from(length).ok().and_then(|it| tail.split_at_checked(it)).ok_or(FLAW)?;
            saved.push((Tag { world, player: PlayerId(player), cluster }, CuesHad::from_bytes(had)?));
            rest = tail;
        }
        let mut kept = lock(&self.0);
        for (tag, had) in saved.into_iter().rev() {
            // What this run knows is newer.
            if kept.len() < MOST_KEPT && !kept.iter().any(|(it, _)| it.is_of_the_player_of(tag)) {
                kept.push_front((tag, Arc::new(Mutex::new(Record { had, was_shown_out: false }))));
            }
        }
        Ok(())
    }
}
