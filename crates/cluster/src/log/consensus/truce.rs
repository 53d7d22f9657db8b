//! A leader that is slow but alive goes on speaking. Each word of its would end a follower's candidacy, and each
//! entry could leave a voter with a longer log than its candidate's. So its words wait while a ballot is tried.
//!
//! To Raft that is only a delay in the network, and cannot make it wrong.

use std::time::Duration;

use quayside_wire::Time;

use crate::address::ReplicaId;
use crate::message::Caucus;

/// A trip between two sound followers, and the candidate's sync.
const TRUCE: Duration = Duration::from_millis(20);
/// Several times what a leader says meanwhile. Any more are lost, as they may be anywhere.
const MOST_WORDS: usize = 64;

#[derive(Debug, Default)]
pub struct Truce {
    /// With whom, and until when.
    terms: Option<(ReplicaId, Time)>,
    words: Vec<(ReplicaId, Caucus)>,
}

impl Truce {
    pub fn call(&mut self, now: Time, leader: ReplicaId) {
        self.terms = Some((leader, now + TRUCE));
    }

    /// Gives the word back, unless it must wait.
    pub fn screen(&mut self, from: ReplicaId, caucus: Caucus) -> Option<Caucus> {
        if self.terms.is_none_or(|(leader, _)| leader != from) {
            return Some(caucus);
        }
        if self.words.len() < MOST_WORDS {
            self.words.push((from, caucus));
        }
        None
    }

    pub fn ends_at(&self) -> Time {
        self.terms.map_or(Time::NEVER, |(_, until)| until)
    }

    /// The words that have waited, once it is over.
    pub fn lift(&mut self, now: Time) -> Vec<(ReplicaId, Caucus)> {
        match self.terms.take_if(|(_, until)| now >= *until) {
            Some(_) => std::mem::take(&mut self.words),
            None => Vec::new(),
        }
    }
}
