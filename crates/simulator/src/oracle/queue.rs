//! The queue is first come, first served: nobody gets a body before one who had been told their place when they first knocked.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_client::Event as Told;
use quayside_wire::PlayerId;
use quayside_world::Tick;

use super::promise;
use crate::Breach;

#[derive(Default)]
pub struct Queue {
    outside: BTreeMap<PlayerId, Visit>,
    entered: Vec<(PlayerId, Visit, Tick, Duration)>,
}

/// Times are those at which the player spoke or heard.
#[derive(Clone, Copy)]
struct Visit {
    began: Duration,
    told: Option<Duration>,
}

impl Queue {
    /// A player who has no body has sent a packet.
    pub fn knocks(&mut self, now: Duration, player: PlayerId) {
        self.outside.entry(player).or_insert(Visit { began: now, told: None });
    }

    /// That has cost them their place.
    pub fn was_banned(&mut self, player: PlayerId) {
        self.outside.entry(player).and_modify(|it| it.told = None);
    }

    pub fn told(&mut self, now: Duration, player: PlayerId, event: &Told) {
        match event {
            Told::Queued(_) => {
                _ = self.outside.entry(player).and_modify(|it| it.told = it.told.or(Some(now)))
            }
            Told::Joined(welcome) => {
                self.entered.extend(self.outside.remove(&player).map(|it| (player, it, welcome.since, now)))
            }
            _ => {}
        }
    }

    /// They have had their turn, in the tick of the log's last join of theirs, even if no welcome reached them.
    pub fn was_removed(&mut self, now: Duration, player: PlayerId, last_joins: &BTreeMap<PlayerId, Tick>) {
        if let Some(tick) = self.untold_join(player, last_joins) {
            self.entered.extend(self.outside.remove(&player).map(|it| (player, it, tick, now)));
        }
    }

    fn untold_join(&self, player: PlayerId, last_joins: &BTreeMap<PlayerId, Tick>) -> Option<Tick> {
        let is_untold = |&tick: &Tick| !self.entered.iter().any(|it| it.0 == player && it.2 >= tick);
        last_joins.get(&player).copied().filter(is_untold)
    }

    pub fn first_entries(&self) -> Vec<Tick> {
        BTreeMap::from_iter(self.entered.iter().rev().map(|it| (it.0, it.2))).into_values().collect()
    }

    /// Returns how many got in after a wait. `last_joins` are the log's, as a show may end with a welcome on its way.
    pub fn verdict(&self, is_in_order: bool, last_joins: &BTreeMap<PlayerId, Tick>) -> Result<u64, Breach> {
        let waiting = self.outside.iter().map(|(&player, &visit)| {
            let joined = self.untold_join(player, last_joins);
            (player, visit, joined.unwrap_or(Tick(u64::MAX)), Duration::MAX)
        });
        for (first, theirs, their_tick, _) in self.entered.iter().copied().chain(waiting) {
            for &(second, visit, tick, at) in &self.entered {
                let came_later = theirs.told.is_some_and(|told| told < visit.began);
                promise!(
                    9,
                    !(is_in_order && came_later && tick < their_tick),
                    "{second:?} got in before {first:?}, at {at:.3?}"
                );
            }
        }
        Ok(self.entered.iter().filter(|it| it.1.told.is_some()).count() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_who_is_removed_before_their_welcome_may_be_passed_only_after_their_join() {
        let ([first, second], at) = ([1, 2].map(PlayerId), Duration::from_secs);
        for (seconds_join, is_fair) in [(Tick(90), false), (Tick(110), true)] {
            let mut queue = Queue::default();
            queue.outside.insert(first, Visit { began: at(0), told: Some(at(1)) });
            queue.entered.push((second, Visit { began: at(2), told: None }, seconds_join, at(4)));
            let last_joins = BTreeMap::from([(first, Tick(100)), (second, seconds_join)]);
            queue.was_removed(at(5), first, &last_joins);
            queue.knocks(at(6), first);
            assert_eq!(queue.verdict(true, &BTreeMap::from([(first, Tick(200))])).is_ok(), is_fair);
        }
    }
}
