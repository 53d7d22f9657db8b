//! The rewards that players are owed, and those that they have had. [`quayside_cluster::protocol::rewards`] has the whole way
//! that they take. All of it follows from tick events, so history has it too.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quayside_cluster::protocol::finality::{Checkpoint, HORIZON};
use quayside_cluster::protocol::rewards::{Offer, RewardEvents, Settled};
use quayside_cluster::protocol::show::LEAD_TICKS;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::PlayerId;
use quayside_world::{BodyId, Tick};
use serde::{Deserialize, Serialize};

/// None is forgotten, or it could be given again. So no more are taken on.
const MOST_ON_RECORD: usize = 1_000_000;
/// In each tick, so many of those inside are looked at for rewards that wait. A full house takes under three seconds.
const SWEEP: usize = 512;
/// From a load until the bodies go by its module. It takes a tick more if an unload is logged with it.
const RUNS_AFTER: u64 = LEAD_TICKS + HORIZON + 1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rewards {
    /// Those that are owed, and those that have been offered since the last unload. To claim one again does nothing.
    on_record: BTreeSet<(PlayerId, u32)>,
    /// Oldest first. None of these is on offer.
    owed: BTreeMap<PlayerId, VecDeque<u32>>,
    /// Oldest first.
    unsettled: VecDeque<(Tick, Offer)>,
    unloaded: Tick,
    /// None while no rules are loaded. Before it, an offer could go to rules that an unload is about to erase.
    offered_from: Option<Tick>,
}

impl Rewards {
    pub fn is_full(&self) -> bool {
        self.on_record.len() >= MOST_ON_RECORD
    }

    pub fn is_new(&self, player: PlayerId, reward: u32) -> bool {
        reward != 0 && !self.on_record.contains(&(player, reward))
    }

    /// What a checkpoint that has just been kept tells, if that is news.
    pub fn news_in(&self, kept: &Checkpoint) -> Option<Settled> {
        self.unsettled.front().filter(|(tick, _)| *tick <= kept.tick)?;
        let was_taken = |(tick, body): &(Tick, BodyId)| {
            let takers = kept.show.as_ref().and_then(|show| show.in_transit.taken.get(tick));
            takers.is_some_and(|takers| takers.binary_search(body).is_ok())
        };
        let over = self.unsettled.iter().take_while(|(tick, _)| *tick <= kept.tick);
        let missed = over.map(|(tick, offer)| (*tick, offer.body)).filter(|it| !was_taken(it)).collect();
        Some(Settled { through: kept.tick, missed })
    }

    pub fn follow(&mut self, tick_events: &TickEvents) {
        let tick = tick_events.tick;
        for module in &tick_events.modules {
            if module.is_none() { self.unload(tick) } else { self.load(tick) }
        }
        let Some(RewardEvents { settled, claims, offers }) = tick_events.rewards.as_deref() else { return };
        settled.iter().for_each(|settled| self.settle(settled));
        claims.iter().for_each(|&(player, reward)| self.claim(player, reward));
        for &offer in offers {
            let mut owed = self.owed.remove(&offer.player).unwrap_or_default();
            owed.retain(|&reward| reward != offer.reward);
            self.owed.extend((!owed.is_empty()).then_some((offer.player, owed)));
            self.unsettled.push_back((tick, offer));
        }
    }

    pub fn load(&mut self, tick: Tick) {
        self.offered_from.get_or_insert(tick + RUNS_AFTER);
    }

    /// The bodies go by rules that no unload is about to erase.
    pub fn offer_from(&mut self, tick: Tick) {
        self.offered_from = Some(tick);
    }

    pub fn claim(&mut self, player: PlayerId, reward: u32) {
        if reward != 0 && self.on_record.insert((player, reward)) {
            self.owed.entry(player).or_default().push_back(reward);
        }
    }

    /// For one that earlier rules have given.
    pub fn note_given(&mut self, player: PlayerId, reward: u32) {
        self.on_record.extend((reward != 0).then_some((player, reward)));
    }

    /// Those that are owed stay so, unless they alone fill the record: their tickets can then claim them again.
    fn unload(&mut self, tick: Tick) {
        let owed = self.owed.iter().flat_map(|(&player, owed)| owed.iter().map(move |&it| (player, it)));
        (self.on_record, self.unloaded, self.offered_from) = (owed.collect(), tick, None);
        if self.is_full() {
            (self.on_record, self.owed) = Default::default();
        }
    }

    fn settle(&mut self, Settled { through, missed }: &Settled) {
        let over = self.unsettled.partition_point(|(tick, _)| tick <= through);
        for (tick, Offer { body, player, reward }) in self.unsettled.drain(..over).rev() {
            // An unload has taken it off the record, and its ticket may have put it back.
            let is_owed = missed.contains(&(tick, body))
                && (tick > self.unloaded || self.on_record.insert((player, reward)));
            if is_owed {
                self.owed.entry(player).or_default().push_front(reward);
            }
        }
    }
}

/// The leader's part: it logs the rewards of the tickets that it is shown, and offers those that are owed.
#[derive(Debug, Default)]
pub struct RewardDesk {
    claims: Vec<(PlayerId, u32)>,
    sweep_from: u64,
}

/// What the next tick's offers depend on, beside the record.
pub struct Circumstances<'a> {
    /// Each player's body, before the tick.
    pub bodies: &'a BTreeMap<PlayerId, BodyId>,
    pub settled: Option<Settled>,
    /// As far as the log knows.
    pub is_halted: bool,
}

impl RewardDesk {
    /// A ticket of one who is inside by the end of the next tick.
    pub fn show(&mut self, player: PlayerId, reward: u32) {
        self.claims.extend((reward != 0).then_some((player, reward)));
    }

    /// For a tick whose joins, leaves and modules have been decided.
    pub fn events_for(
        &mut self,
        rewards: &Rewards,
        tick_events: &TickEvents,
        Circumstances { bodies, settled, is_halted }: Circumstances,
    ) -> Option<Box<RewardEvents>> {
        let unloads = tick_events.modules.iter().any(|module| module.is_none());
        let mut claims = std::mem::take(&mut self.claims);
        claims.retain(|&(player, reward)| unloads || (rewards.is_new(player, reward) && !rewards.is_full()));
        let mut offers = BTreeMap::new();
        if !unloads && !is_halted && rewards.offered_from.is_some_and(|from| from <= tick_events.tick) {
            let joined = tick_events.players.iter().copied().zip(tick_events.joins.iter().map(|it| it.body));
            let joined = BTreeMap::from_iter(joined);
            let mut inside = bodies.range(PlayerId(self.sweep_from)..).map(|(&player, _)| player);
            let swept = inside.by_ref().take(if rewards.owed.is_empty() { 0 } else { SWEEP });
            let players = swept.chain(joined.keys().copied()).chain(claims.iter().map(|it| it.0));
            let owed = players.filter_map(|player| Some((player, *rewards.owed.get(&player)?.front()?)));
            for (player, reward) in owed.chain(claims.iter().copied()) {
                let stays =
                    |body: &&BodyId| tick_events.leaves.binary_search_by_key(*body, |it| it.0).is_err();
                if let Some(&body) = joined.get(&player).or(bodies.get(&player).filter(stays)) {
                    offers.entry(body).or_insert(Offer { body, player, reward });
                }
            }
            self.sweep_from = inside.next().map_or(0, |player| player.0);
        }
        let events = RewardEvents { settled, claims, offers: offers.into_values().collect() };
        (events != RewardEvents::default()).then(|| events.into())
    }
}
