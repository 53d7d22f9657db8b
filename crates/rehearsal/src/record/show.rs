//! What players saw of the performers and their friends, and which cues they got.

use std::collections::BTreeMap;
use std::ops::Range;

use quayside_wire::{Cue, PlayerId, Time};
use quayside_world::BodyId;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShowRecord {
    /// By the venue's seconds, each of which is 30 ticks.
    pub seconds: BTreeMap<u64, Audience>,
    pub listeners: Vec<Listener>,
    /// Every different cue that any player was told.
    pub cues: Vec<Cue>,
    /// When each player whose ban was due was last sent a frame or a welcome.
    pub served_after_ban: BTreeMap<PlayerId, Time>,
}

/// Of the honest players who were in, and had a line, for all of one second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Audience {
    pub players: u64,
    pub performers: BTreeMap<BodyId, Seen>,
    /// Over all players' friends who had bodies: how many there were, and how they were seen.
    pub friendships: u64,
    pub friends: Seen,
    /// Of performers' streams: how many were made in it by anybody, and how many of those came to these players.
    #[serde(default)]
    pub samples_made: u64,
    #[serde(default)]
    pub samples_shown: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    /// By how many players.
    pub by: u64,
    /// In how many ticks, counting at most [`Seen::OWED`] for each of them.
    pub times: u64,
}

/// One player's cues, as their client told them: after the link had delayed or lost its share.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listener {
    /// When they were in, honest, and on a line that the promises reckon with.
    pub attended: Vec<Range<Time>>,
    /// By number: those that came before their tick had started, and the rest.
    pub in_time: RoaringTreemap,
    pub late: RoaringTreemap,
    pub repeats: u64,
}

impl Seen {
    pub const OWED: u64 = 10;

    pub fn add(&mut self, other: Seen) {
        *self = Seen { by: self.by + other.by, times: self.times + other.times };
    }
}

impl ShowRecord {
    pub fn note_cue(&mut self, cue: &Cue) {
        if !self.cues.iter().rev().any(|known| known == cue) {
            self.cues.push(cue.clone());
        }
    }

    pub fn join(&mut self, other: ShowRecord) {
        for (second, theirs) in other.seconds {
            let ours = self.seconds.entry(second).or_default();
            (ours.players, ours.friendships) =
                (ours.players + theirs.players, ours.friendships + theirs.friendships);
            ours.samples_made += theirs.samples_made;
            ours.samples_shown += theirs.samples_shown;
            ours.friends.add(theirs.friends);
            theirs
                .performers
                .into_iter()
                .for_each(|(body, seen)| ours.performers.entry(body).or_default().add(seen));
        }
        self.listeners.extend(other.listeners);
        self.served_after_ban.extend(other.served_after_ban);
        other.cues.iter().for_each(|cue| self.note_cue(cue));
    }
}
