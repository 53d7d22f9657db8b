//! Pulls that cannot be answered yet.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::Time;

use crate::Address;

const KEPT_FOR: Duration = Duration::from_secs(1);
/// The most pulls that may wait: several for each process of the largest cluster.
const MOST: usize = 4096;

/// Oldest first. No asker has more than `EACH`.
#[derive(Debug)]
pub struct WaitingPulls<Pull, const EACH: usize = MOST>(VecDeque<(Time, Address, Pull)>);

impl<Pull, const EACH: usize> Default for WaitingPulls<Pull, EACH> {
    fn default() -> Self {
        WaitingPulls(VecDeque::new())
    }
}

impl<Pull, const EACH: usize> WaitingPulls<Pull, EACH> {
    /// A pull that `replaces` an earlier one of its asker's takes its place in the queue. Otherwise a
    /// replica that is slower than its askers' patience would never get to anyone.
    pub fn add(&mut self, now: Time, asker: Address, pull: Pull, replaces: impl Fn(&Pull, &Pull) -> bool) {
        let own = || self.0.iter().enumerate().filter(|(_, (_, other, _))| *other == asker);
        let oldest = || own().nth(EACH - 1).and_then(|_| own().min_by_key(|(_, (expires, ..))| *expires));
        let earlier =
            own().find(|(_, (.., earlier))| replaces(&pull, earlier)).or_else(oldest).map(|(at, _)| at);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_askers_flood_pushes_out_only_its_own_older_pulls() {
        let (lane, flooder) = (Address::Sim(Default::default()), Address::Archive(Default::default()));
        let mut pulls = WaitingPulls::<u64, 2>::default();
        pulls.add(Time(0), lane, 0, u64::eq);
        (1..=5000).for_each(|pull| pulls.add(Time(pull), flooder, pull, u64::eq));
        assert_eq!(Vec::from_iter(pulls.0.iter().map(|&(.., pull)| pull)), [0, 4999, 5000]);
    }
}
