//! Pulls that cannot be answered yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_wire::Time;

const KEPT_FOR: Duration = Duration::from_secs(1);
/// The most pulls that may wait: several for each process of the largest cluster.
const MOST: usize = 4096;

/// No asker has more than `EACH`.
#[derive(Debug)]
pub struct WaitingPulls<Pull, const EACH: usize = MOST> {
    /// By place in the queue, each with when it runs out.
    pulls: BTreeMap<u64, (Time, Address, Pull)>,
    /// The same places by asker, so that to add a pull does not visit everybody's.
    places: BTreeSet<(Address, u64)>,
}

impl<Pull, const EACH: usize> Default for WaitingPulls<Pull, EACH> {
    fn default() -> Self {
        WaitingPulls { pulls: BTreeMap::new(), places: BTreeSet::new() }
    }
}

impl<Pull, const EACH: usize> WaitingPulls<Pull, EACH> {
    /// A pull that `replaces` an earlier one of its asker's takes its place in the queue. Otherwise a
    /// replica that is slower than its askers' patience would never get to anyone.
    pub fn add(&mut self, now: Time, asker: Address, pull: Pull, replaces: impl Fn(&Pull, &Pull) -> bool) {
        let own = || self.places.range((asker, 0)..=(asker, u64::MAX)).map(|&(_, place)| place);
        let oldest = || own().nth(EACH - 1).and_then(|_| own().min_by_key(|place| self.pulls[place].0));
        let earlier = own().find(|place| replaces(&pull, &self.pulls[place].2)).or_else(oldest);
        let place = earlier.unwrap_or(self.pulls.last_key_value().map_or(0, |(last, _)| last + 1));
        self.pulls.insert(place, (now + KEPT_FOR, asker, pull));
        self.places.insert((asker, place));
        if self.pulls.len() > MOST
            && let Some((place, (_, asker, _))) = self.pulls.pop_first()
        {
            self.places.remove(&(asker, place));
        }
    }

    /// Offers each pull that has not run out to `answer`, oldest first, which says whether it is done with it.
    pub fn serve(&mut self, now: Time, mut answer: impl FnMut(Address, &mut Pull) -> bool) {
        self.pulls.retain(|&place, (expires, asker, pull)| {
            let stays = now < *expires && !answer(*asker, pull);
            if !stays {
                self.places.remove(&(*asker, place));
            }
            stays
        });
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
        assert_eq!(Vec::from_iter(pulls.pulls.values().map(|&(.., pull)| pull)), [0, 4999, 5000]);
    }
}
