//! Carries memos from a player's body to their next one, and rewards from the log to a body.
//! [`quayside_cluster::protocol::memos`] and [`quayside_cluster::protocol::rewards`] have the whole way.
//!
//! A lane goes by the show's state of one to [`HORIZON`] ticks before, whichever it has. So whatever a tick reads here is
//! the same in all of those.

use std::sync::Arc;

use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::memos::{Belongings, Had, InTransit, Return};
use quayside_cluster::protocol::show::{ModuleId, ShowState, Takings};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_world::{Body, BodyId, Memo, Tick};

/// What some bodies are handed in one tick. Both lists are by id.
#[derive(Debug, Default)]
pub struct Deliveries {
    pub tick: Tick,
    pub returns: Vec<(BodyId, Belongings)>,
    rewards: Vec<(BodyId, u32)>,
}

impl Deliveries {
    /// Before the eighth rules a reward could be in transit. It was offered only in one tick of [`HORIZON`], so that by the next offer everyone knows if it was taken.
    pub fn of(in_transit: &InTransit, tick_events: &TickEvents, rules_run: bool) -> Deliveries {
        let tick = tick_events.tick;
        let returns = tick_events.returns().iter().map(|it| (it.body, belongings(in_transit, it))).collect();
        let mut rewards = Vec::from_iter(tick_events.offers().iter().map(|it| (it.body, it.reward)));
        if rules_run && tick.0.is_multiple_of(HORIZON) {
            let known_to_all = in_transit.rewards.iter().filter(|(_, (joined, _))| *joined + HORIZON <= tick);
            rewards.extend(known_to_all.map(|(&body, &(_, reward))| (body, reward)));
        }
        Deliveries { tick, returns, rewards }
    }

    /// To those who return, if they are among `bodies`.
    pub fn hand_back(&self, bodies: &mut [Body]) {
        for &(id, Belongings { memo, reward }) in &self.returns {
            let Ok(at) = bodies.binary_search_by_key(&id, |body| body.id) else { continue };
            if memo == Memo::default() {
                bodies[at] = bodies[at].with_reward(reward);
            } else {
                bodies[at].set_memo(memo);
            }
        }
    }

    #[inline]
    pub fn reward_of(&self, body: BodyId) -> Option<u32> {
        self.rewards.binary_search_by_key(&body, |&(body, _)| body).ok().map(|at| self.rewards[at].1)
    }
}

/// Before the eighth rules, a new reward took the place of one that still waited.
fn belongings(in_transit: &InTransit, &Return { had, reward, .. }: &Return) -> Belongings {
    let had = match had {
        Had::These(belongings) => belongings,
        Had::ThoseOf(body) => in_transit.departed.get(&body).map(|&(_, it)| it).unwrap_or_default(),
    };
    Belongings { reward: if reward == 0 { had.reward } else { reward }, ..had }
}

/// Ends a tick, before the show takes in its modules.
pub fn follow(show: &mut ShowState, tick_events: &TickEvents, takings: &Takings) {
    let tick = tick_events.tick;
    if let Some(settled) = tick_events.rewards.as_ref().and_then(|it| it.settled.as_ref()) {
        Arc::make_mut(&mut show.in_transit).taken.retain(|&taken, _| taken > settled.through);
    }
    if tick_events.offers().is_empty() {
        takings.rewarded.iter().for_each(|body| _ = Arc::make_mut(&mut show.in_transit).rewards.remove(body));
    } else if !takings.rewarded.is_empty() {
        Arc::make_mut(&mut show.in_transit).taken.insert(tick, takings.rewarded.clone());
    }
    for it in tick_events.returns() {
        let in_transit = Arc::make_mut(&mut show.in_transit);
        let Belongings { memo, reward } = belongings(in_transit, it);
        if memo != Memo::default() && reward != 0 {
            in_transit.rewards.insert(it.body, (tick, reward));
        }
        if let Had::ThoseOf(body) = it.had {
            in_transit.departed.remove(&body);
        }
    }
    if let Some(recorded) = tick_events.memos.as_ref().and_then(|it| it.recorded.as_ref()) {
        Arc::make_mut(&mut show.in_transit).departed.retain(|_, (left, _)| *left > recorded.through);
    }
    for (body, _) in tick_events.parting() {
        let found = takings.parted.binary_search_by_key(body, |&(body, _)| body);
        part_with(show, tick, *body, found.map(|at| takings.parted[at].1).unwrap_or_default());
    }
    if tick_events.modules.iter().any(|module| module.is_none()) {
        Arc::make_mut(&mut show.in_transit).departed.clear();
    }
}

pub fn part_with(show: &mut ShowState, tick: Tick, body: BodyId, mut belongings: Belongings) {
    // After an unload, bodies keep their memos until they go by no module.
    let mut to_go_by = show.stages.iter().map(|it| it.module).chain(show.coming.iter().map(|&(_, it)| it));
    if to_go_by.any(|module| module == ModuleId::default()) {
        belongings.memo = Memo::default();
    }
    let in_transit = Arc::make_mut(&mut show.in_transit);
    if let Some((_, reward)) = in_transit.rewards.remove(&body) {
        belongings.reward = reward;
    }
    if !belongings.is_empty() {
        in_transit.departed.insert(body, (tick, belongings));
    }
}

/// For a generation in which the log holds the rewards that waited here.
pub fn drop_rewards(show: &mut ShowState) {
    let InTransit { departed, rewards, .. } = Arc::make_mut(&mut show.in_transit);
    rewards.clear();
    departed.values_mut().for_each(|(_, belongings)| belongings.reward = 0);
    departed.retain(|_, (_, belongings)| !belongings.is_empty());
}
