//! The cues that a player has been told. It can outlast a session, as a restore ends every session and then gives the
//! last seconds' cues again.

use std::collections::BTreeSet;

use quayside_wire::{Cue, CueNumber, ListPlace, Malformed};
use quayside_world::fnv1a;
use serde::{Deserialize, Serialize};

/// A restore can go back by a whole set list.
const LATEST: usize = ListPlace::IN_A_LIST;
/// Before those, the last on each of so many topics is kept, as it may still hold. A gate has fewer at once.
const TOPICS: usize = 1024;
const MARK: &[u8; 4] = b"QCH1";

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CuesHad(Vec<Had>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Had {
    /// The one that it was first told under.
    number: CueNumber,
    place: ListPlace,
    /// Hashes, so that a record from another world hides no cue that says something else.
    topic: u32,
    data: u32,
}

impl CuesHad {
    /// Gives the number under which the player has had this cue. If they have not, it notes that they now have.
    pub(super) fn recall_or_note(&mut self, cue: &Cue, place: ListPlace) -> Option<CueNumber> {
        let (topic, data) = (fnv1a(cue.says.topic.as_bytes()), fnv1a(cue.says.data.as_bytes()));
        let is_it = |had: &&Had| {
            (had.number == cue.number || (had.place == place && place != ListPlace::NONE))
                && (had.topic, had.data) == (topic, data)
        };
        let first = self.0.iter().rfind(is_it).map(|had| had.number);
        if first.is_none() {
            self.make_room();
            self.0.push(Had { number: cue.number, place, topic, data });
        }
        first
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn make_room(&mut self) {
        if self.0.len() < LATEST + 2 * TOPICS {
            return;
        }
        let (older, mut topics) = (self.0.len() - LATEST, BTreeSet::new());
        let mut kept =
            Vec::from_iter(self.0[..older].iter().rev().filter(|it| topics.insert(it.topic)).copied());
        kept.truncate(TOPICS);
        self.0.splice(..older, kept.into_iter().rev());
    }

    /// At most 250 kB, for a program that is itself restarted.
    pub fn to_bytes(&self) -> Vec<u8> {
        let words = |it: &Had| [it.number.0, it.place.0, u64::from(it.topic) << 32 | u64::from(it.data)];
        MARK.iter().copied().chain(self.0.iter().flat_map(words).flat_map(u64::to_le_bytes)).collect()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<CuesHad, Malformed> {
        let whole = bytes.strip_prefix(MARK).filter(|rest| rest.len().is_multiple_of(24));
        let words = whole.ok_or(Malformed("it is no record of cues"))?.as_chunks().0;
        let all = words.as_chunks().0.iter().map(|had: &[[u8; 8]; 3]| {
            let [number, place, hashes] = had.map(u64::from_le_bytes);
            let (topic, data) = ((hashes >> 32) as u32, hashes as u32);
            Had { number: CueNumber(number), place: ListPlace(place), topic, data }
        });
        Ok(CuesHad(all.collect()))
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::CueDraft;

    use super::*;

    fn cue(number: u64, topic: &str) -> Cue {
        Cue {
            number: CueNumber(number),
            by: None,
            says: CueDraft { topic: topic.into(), ..CueDraft::default() },
        }
    }

    #[test]
    fn hours_of_cues_take_no_more_room_and_a_song_from_before_them_is_still_known() {
        let mut had = CuesHad::default();
        had.recall_or_note(&cue(1, "song"), ListPlace::NONE);
        (2..25_000).for_each(|number| _ = had.recall_or_note(&cue(number, "jump"), ListPlace::NONE));
        assert!(had.to_bytes().len() <= 250_000);
        for cue in [cue(1, "song"), cue(25_000 - LATEST as u64, "jump")] {
            assert_eq!(had.recall_or_note(&cue, ListPlace::NONE), Some(cue.number));
        }
    }

    #[test]
    fn another_worlds_cue_of_the_same_number_is_new() {
        let mut had = CuesHad::default();
        assert_eq!(["song", "jump"].map(|it| had.recall_or_note(&cue(1, it), ListPlace(7))), [None; 2]);
    }

    #[test]
    fn a_record_of_cues_comes_back_from_its_bytes_and_other_bytes_are_refused() {
        let mut had = CuesHad::default();
        had.recall_or_note(&cue(1, "song"), ListPlace(7));
        let bytes = had.to_bytes();
        assert_eq!(CuesHad::from_bytes(&bytes).unwrap(), had);
        assert!([&[], &bytes[..9], &bytes[4..]].iter().all(|it| CuesHad::from_bytes(it).is_err()));
    }
}
