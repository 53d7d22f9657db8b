//! A show's rules take a player's reward once for each time that they have been loaded afresh.

use std::collections::BTreeSet;

use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_rules::WholeShow;
use quayside_wire::PlayerId;

use super::promise;
use crate::Breach;

#[derive(Default)]
pub struct Rewards {
    taken: BTreeSet<(PlayerId, u32)>,
}

impl Rewards {
    /// `show` has just been taken through this tick. Gives the number that the rules took in it.
    pub fn follow(&mut self, tick_events: &TickEvents, show: &WholeShow) -> Result<u64, Breach> {
        if show.ruling().and_then(|ruling| ruling.hash()).is_none() {
            self.taken.clear();
        }
        let takers = &show.takings().rewarded;
        for offer in tick_events.offers().iter().filter(|offer| takers.contains(&offer.body)) {
            let is_new = self.taken.insert((offer.player, offer.reward));
            promise!(2, is_new, "the rules took {offer:?} again in tick {}", tick_events.tick);
        }
        Ok(takers.len() as u64)
    }
}
