//! Whether a change takes effect. It is decided once, though the command and any machine may die at any moment.
//!
//! The machines of the old control group *vote*, each once. A vote for [`Outcome::Go`] is cast only on the command's order,
//! which it gives once every *needed* machine is *ready*: it has the new disks synced, and has promised to leave the old ones
//! halted until it knows the outcome. A machine that loses touch with the command votes to go back. A majority decides.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Go,
    Back,
}

/// Where one machine stands. It is synced before anyone is told of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub is_needed: bool,
    pub is_ready: bool,
    pub vote: Option<Outcome>,
    pub outcome: Option<Outcome>,
}

impl Ballot {
    pub fn is_open(self) -> bool {
        self.vote.is_none() && self.outcome.is_none()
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
        self.vote.get_or_insert(Outcome::Back);
        if self.is_needed && !self.is_ready {
            self.outcome.get_or_insert(Outcome::Back);
        }
    }

    pub fn learn(&mut self, outcome: Option<Outcome>) {
        self.outcome = self.outcome.or(outcome);
    }
}

/// By what each voter has been heard to say. One that has no record of the change, as after losing its disk, says nothing.
pub fn tally(voters: &[Option<Ballot>]) -> Option<Outcome> {
    let heard = || voters.iter().flatten();
    let has_most =
        |&outcome: &Outcome| 2 * heard().filter(|it| it.vote == Some(outcome)).count() > voters.len();
    heard().find_map(|it| it.outcome).or([Outcome::Go, Outcome::Back].into_iter().find(has_most))
}
