//! Pulls that cannot be answered yet.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::Time;

use crate::Address;

const KEPT_FOR: Duration = Duration::from_secs(1);
/// Several for each process of the largest cluster.
const MOST: usize = 4096;

/// Oldest first.
#[derive(Debug)]
pub struct Waiting<Pull>(VecDeque<(Time, Address, Pull)>);

impl<Pull> Default for Waiting<Pull> {
    fn default() -> Self {
        Waiting(VecDeque::new())
    }
}

impl<Pull> Waiting<Pull> {
    pub fn add(&mut self, now: Time, asker: Address, pull: Pull) {
        if self.0.len() == MOST {
            self.0.pop_front();
        }
        self.0.push_back((now + KEPT_FOR, asker, pull));
    }

    pub fn forget(&mut self, asker: Address) {
        self.0.retain(|&(_, other, _)| other != asker);
    }

    /// Offers each pull that has not run out to `answer`, which says whether it is done with it.
    pub fn serve(&mut self, now: Time, mut answer: impl FnMut(Address, &Pull) -> bool) {
        self.0.retain(|(expires, asker, pull)| now < *expires && !answer(*asker, pull));
    }
}
