//! Whether a change takes effect. It is decided once, though the command and any machine may die at any moment.
//!
//! This is Paxos among the machines of the old control group, the *voters*. Round 0 is the command's. It proposes only
//! [`Outcome::Go`], once every *needed* machine is *ready*: it has the new disks synced, and has promised to leave the old ones
//! halted until it knows the outcome. A machine that loses touch with the command gives up, which takes it to round 1. The voters
//! lead the later rounds in turn, so any majority can decide. They send each other nothing, and only read each other's ballots.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Go,
    Back,
}

/// Where one machine stands. It is synced before anyone is told of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub is_needed: bool,
    pub is_ready: bool,
    /// In round 0. A supervisor of a release that has no other rounds, as in an upgrade from one, gives up by voting to go back.
    pub vote: Option<Outcome>,
    /// It votes in no earlier round.
    #[serde(default)]
    pub round: u32,
    /// Its last vote in a later round than 0.
    #[serde(default)]
    pub later_vote: Option<(u32, Outcome)>,
    pub outcome: Option<Outcome>,
}

impl Ballot {
    pub fn is_open(self) -> bool {
        self.round == 0 && self.vote.is_none() && self.outcome.is_none()
    }

    pub fn get_ready(&mut self) {
        self.is_ready |= self.is_open();
    }

    pub fn vote_to_go(&mut self) {
        if self.is_ready && self.is_open() {
            self.vote = Some(Outcome::Go);
        }
    }

    /// It is safe at any time. Nobody can have voted to go while a needed machine is not ready.
    pub fn give_up(&mut self) {
        // A majority of such votes decides, so no later round may have a majority that includes one.
        if self.vote != Some(Outcome::Back) {
            self.round = self.round.max(1);
        }
        if self.is_needed && !self.is_ready {
            self.outcome.get_or_insert(Outcome::Back);
        }
    }

    /// The next step of the `nth` voter, once it has given up. What it has heard of the others may be of any age.
    /// `is_overdue` says that its round has lasted long, so the leader may be dead.
    pub fn advance(&mut self, nth: usize, heard: &[Option<Ballot>], is_overdue: bool) {
        if self.round == 0 || self.outcome.is_some() {
            return;
        }
        let (before, voters) = (*self, heard.len());
        let others = || heard.iter().enumerate().filter(|it| it.0 != nth).filter_map(|it| *it.1);
        self.round = others().map(|it| it.round).fold(self.round, u32::max);
        let present = Vec::from_iter(others().filter(|it| it.round == self.round).chain([*self]));
        let (has_most, leads) = (2 * present.len() > voters, (self.round as usize - 1) % voters == nth);
        let latest = present.iter().filter_map(|it| it.later_vote.or(it.vote.map(|vote| (0, vote)))).max();
        if latest.is_some_and(|it| it.0 == self.round) || (leads && has_most) {
            self.later_vote = Some((self.round, latest.map_or(Outcome::Back, |it| it.1)));
        }
        if *self == before && is_overdue && has_most {
            self.round += 1;
        }
    }

    pub fn learn(&mut self, outcome: Option<Outcome>) {
        self.outcome = self.outcome.or(outcome);
    }

    fn votes(self) -> impl Iterator<Item = (u32, Outcome)> + Clone {
        self.vote.map(|vote| (0, vote)).into_iter().chain(self.later_vote)
    }
}

/// By what each voter has been heard to say. One that has no record of the change, as after losing its disk, says nothing.
pub fn tally(voters: &[Option<Ballot>]) -> Option<Outcome> {
    let heard = || voters.iter().flatten();
    let votes = || heard().flat_map(|it| it.votes());
    let has_most = |vote: &(u32, Outcome)| 2 * votes().filter(|it| it == vote).count() > voters.len();
    heard().find_map(|it| it.outcome).or(votes().find(has_most).map(|it| it.1))
}
