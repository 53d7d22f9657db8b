//! Pulls that cannot be answered yet.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::Time;

use crate::Address;

const KEPT_FOR: Duration = Duration::from_secs(1);
/// The most pulls that may wait: several for each process of the largest cluster.
const MOST: usize = 4096;

/// Oldest first.
#[derive(Debug)]
pub struct WaitingPulls<Pull>(VecDeque<(Time, Address, Pull)>);

impl<Pull> Default for WaitingPulls<Pull> {
    fn default() -> Self {
        WaitingPulls(VecDeque::new())
    }
}

impl<Pull> WaitingPulls<Pull> {
    /// A pull that `replaces` an earlier one of its asker's takes its place in the queue. Otherwise a
    /// replica that is slower than its askers' patience would never get to anyone.
    pub fn add(&mut self, now: Time, asker: Address, pull: Pull, replaces: impl Fn(&Pull, &Pull) -> bool) {
        let earlier =
            self.0.iter().position(|(_, other, earlier)| *other == asker && replaces(&pull, earlier));
        let waiter = (now + KEPT_FOR, asker, pull);
        match earlier {
            Some(at) => self.0[at] = waiter,
            None => self.0.push_back(waiter),
        }
        if self.0.len() > MOST {
            self.0.pop_front();
        }
    }

    /// Offers each pull that has not run out to `answer`, which says whether it is done with it.
    pub fn serve(&mut self, now: Time, mut answer: impl FnMut(Address, &Pull) -> bool) {
        self.0.retain(|(expires, asker, pull)| now < *expires && !answer(*asker, pull));
    }
}
