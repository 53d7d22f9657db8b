//! The memos of players who are not in the venue. [`quayside_cluster::protocol::memos`] has the whole way that
//! they take. All of it follows from tick events, so history has it too.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::protocol::finality::{Checkpoint, HORIZON};
use quayside_cluster::protocol::memos::{Had, MemoEvents, Recorded, Return};
use quayside_cluster::protocol::show::Show;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{PlayerId, Profile};
use quayside_world::{BodyId, Tick, World};
use serde::{Deserialize, Serialize};

use super::rewards::Rewards;

/// Of those who have left with a memo. None is forgotten, or they could vote again. So no others are let in.
const MOST_PLAYERS: usize = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memos {
    /// When the last module was logged, unless the rules have been unloaded since. Nothing is kept without one.
    loaded: Option<Tick>,
    /// The last body that joined before the last unload. The seventh rules had forgotten the rewards up to its.
    unloaded_through: BodyId,
    /// Each of these bodies is about to go, and has this player. Only before the eighth rules is there a reward here.
    leaving: BTreeMap<BodyId, (PlayerId, u32)>,
    players: BTreeMap<PlayerId, Visit>,
    /// The bodies that have left with belongings which the log has yet to learn.
    awaited: BTreeMap<BodyId, PlayerId>,
    #[serde(default)]
    pub(super) rewards: Rewards,
}

/// How a player's last one ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Visit {
    left: Tick,
    had: Had,
    /// Those of their tickets so far, under the seventh rules.
    rewards: Vec<u32>,
}

impl Memos {
    pub fn loaded(&self) -> Option<Tick> {
        self.loaded
    }

    pub fn is_full(&self) -> bool {
        self.players.len() >= MOST_PLAYERS || self.rewards.is_full()
    }

    /// Whether a ticket of this player's would claim this reward.
    pub fn would_give(&self, player: PlayerId, reward: u32) -> bool {
        self.rewards.is_new(player, reward)
    }

    /// Whether a new body for this player, with a ticket that has this reward, could be kept on record.
    pub fn has_room_for(&self, player: PlayerId, reward: u32) -> bool {
        (self.players.len() < MOST_PLAYERS || self.players.contains_key(&player))
            && !(self.rewards.is_full() && self.would_give(player, reward))
    }

    /// Lanes learn what a body has left with only so long after.
    pub fn may_return(&self, player: PlayerId, tick: Tick) -> bool {
        self.players.get(&player).is_none_or(|visit| visit.left + HORIZON <= tick)
    }

    /// What a checkpoint that has just been kept tells, if that is news.
    pub fn news_in(&self, kept: &Checkpoint) -> Option<Recorded> {
        self.awaited.values().find(|player| self.players[player].left <= kept.tick)?;
        let departed = kept.show.iter().flat_map(|show| &show.in_transit.departed);
        let awaited = departed.filter(|(body, _)| self.awaited.contains_key(body));
        Some(Recorded { through: kept.tick, bodies: awaited.map(|(&body, &(_, it))| (body, it)).collect() })
    }

    /// For a tick whose joins and leaves have been decided.
    pub fn events_for(
        &self,
        tick_events: &TickEvents,
        recorded: Option<Recorded>,
    ) -> Option<Box<MemoEvents>> {
        self.loaded?;
        let joiners = tick_events.joins.iter().zip(&tick_events.players);
        let returns = Vec::from_iter(joiners.filter_map(|(join, player)| {
            Some(Return { body: join.body, had: self.players.get(player)?.had, reward: 0 })
        }));
        let is_eventful = !tick_events.leaves.is_empty() || !returns.is_empty() || recorded.is_some();
        is_eventful.then(|| MemoEvents { returns, recorded }.into())
    }

    /// Comes before the tick in which the body leaves is followed, or its generation ends.
    pub fn note_leaving(&mut self, body: BodyId, player: PlayerId, profile: Option<&Profile>) {
        self.leaving.insert(body, (player, profile.map_or(0, |it| it.reward)));
    }

    /// `last_body` is the last that has joined by the end of this tick.
    pub fn follow(&mut self, tick_events: &TickEvents, last_body: BodyId) {
        self.rewards.follow(tick_events);
        for it in tick_events.returns() {
            if let Had::ThoseOf(body) = it.had {
                self.awaited.remove(&body);
            }
        }
        if let Some(recorded) = tick_events.memos.as_ref().and_then(|it| it.recorded.as_ref()) {
            self.record(recorded);
        }
        for (body, _) in &tick_events.leaves {
            if let Some(whose) = self.leaving.remove(body).filter(|_| tick_events.memos.is_some()) {
                self.part_with(tick_events.tick, *body, whose);
            }
        }
        for module in &tick_events.modules {
            if module.is_none() {
                self.unload(last_body);
            } else {
                self.loaded = Some(tick_events.tick);
            }
        }
    }

    /// Moves the rewards of a generation from before the eighth rules into the record. Those that still wait, in a body or in
    /// the show's state, are owed. `inside` has each body that stays, with its player and its ticket's reward.
    pub fn take_over_rewards(
        &mut self,
        mut inside: BTreeMap<BodyId, (PlayerId, u32)>,
        ended: &World,
        show: &Show,
    ) {
        inside.extend(
            self.leaving.iter_mut().map(|(&body, (player, it))| (body, (*player, std::mem::take(it)))),
        );
        let in_transit = show.as_ref().map(|show| show.in_transit.clone()).unwrap_or_default();
        for (body, &(player, _)) in &inside {
            let in_its_body = ended.body(*body).map_or(0, |body| body.reward());
            self.rewards.claim(player, in_transit.rewards.get(body).map_or(in_its_body, |it| it.1));
        }
        let returned = BTreeSet::from_iter(inside.values().map(|it| it.0));
        for (&player, visit) in &mut self.players {
            let waiting = match &mut visit.had {
                Had::These(belongings) => std::mem::take(&mut belongings.reward),
                Had::ThoseOf(body) => in_transit.departed.get(body).map_or(0, |(_, it)| it.reward),
            };
            // One who has returned has been handed it.
            self.rewards.claim(player, if returned.contains(&player) { 0 } else { waiting });
            visit.rewards.drain(..).for_each(|reward| self.rewards.note_given(player, reward));
        }
        let since_the_unload = inside.into_iter().filter(|&(body, _)| body > self.unloaded_through);
        since_the_unload.for_each(|(_, (player, reward))| self.rewards.note_given(player, reward));
    }

    /// For the next generation, after one that has ended so. Those who were leaving are left out of it.
    pub fn end_generation(&mut self, last: Tick, show: &Show, last_body: BodyId) {
        let leaving = std::mem::take(&mut self.leaving);
        if show.as_ref().is_some_and(|show| show.is_loaded()) {
            self.loaded = Some(last);
            let is_settled =
                show.iter().all(|it| it.coming.is_empty() && it.stages[0].module == it.latest().module);
            if is_settled {
                self.rewards.offer_from(last)
            } else {
                self.rewards.load(last)
            }
            leaving.into_iter().for_each(|(body, whose)| self.part_with(last, body, whose));
        } else {
            self.unload(last_body);
        }
    }

    fn unload(&mut self, last_body: BodyId) {
        if self.loaded.is_some() {
            let Memos { leaving, rewards, .. } = std::mem::take(self);
            *self = Memos { unloaded_through: last_body, leaving, rewards, ..Memos::default() };
        }
    }

    fn record(&mut self, Recorded { through, bodies }: &Recorded) {
        let players = &mut self.players;
        self.awaited.retain(|body, player| {
            let visit = players.get_mut(player).expect("whoever is awaited has a visit");
            let (is_later, belongings) =
                (visit.left > *through, bodies.get(body).copied().unwrap_or_default());
            if !is_later {
                visit.had = Had::These(belongings);
                if belongings.is_empty() && visit.rewards.is_empty() {
                    players.remove(player);
                }
            }
            is_later
        });
    }

    fn part_with(&mut self, left: Tick, body: BodyId, (player, reward): (PlayerId, u32)) {
        let mut rewards = self.forget(player).map(|visit| visit.rewards).unwrap_or_default();
        if reward != 0 && body > self.unloaded_through {
            rewards.retain(|&it| it != reward);
            rewards.push(reward);
        }
        self.players.insert(player, Visit { left, had: Had::ThoseOf(body), rewards });
        self.awaited.insert(body, player);
    }

    fn forget(&mut self, player: PlayerId) -> Option<Visit> {
        let visit = self.players.remove(&player)?;
        if let Had::ThoseOf(body) = visit.had {
            self.awaited.remove(&body);
        }
        Some(visit)
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::ids::LotId;
    use quayside_cluster::protocol::memos::{Belongings, InTransit};
    use quayside_cluster::protocol::show::{Module, ShowState};
    use quayside_cluster::protocol::tick_events::Join;
    use quayside_world::{Memo, Venue};

    use super::*;

    const VOTED: Belongings = Belongings { memo: Memo { own: 1, passes: 0, badge: 0 }, reward: 0 };

    #[derive(Default)]
    struct Door {
        memos: Memos,
        tick: Tick,
        last_body: BodyId,
    }

    impl Door {
        fn with_rules() -> Door {
            let mut door = Door::default();
            door.load(Module::new("\0asm".into()));
            door
        }

        fn seal(&mut self, tick_events: TickEvents, recorded: Option<Recorded>) -> Option<Return> {
            self.tick = self.tick.next();
            let memos = self.memos.events_for(&tick_events, recorded);
            let tick_events = TickEvents { tick: self.tick, memos, ..tick_events };
            self.memos.follow(&tick_events, self.last_body);
            tick_events.returns().first().copied()
        }

        fn load(&mut self, module: Module) {
            self.seal(TickEvents { modules: vec![module], ..TickEvents::default() }, None);
        }

        /// They come in, and leave in the next tick.
        fn visit(&mut self, player: u64) -> Option<Return> {
            self.last_body.0 += 1;
            let (body, lot) = (self.last_body, LotId(0));
            let joins =
                vec![Join { body, place: Default::default(), elevation: 0, lot, role: Default::default() }];
            let players = vec![PlayerId(player)];
            let returned = self.seal(TickEvents { joins, players, ..TickEvents::default() }, None);
            self.memos.note_leaving(body, PlayerId(player), None);
            self.seal(TickEvents { leaves: vec![(body, lot)], ..TickEvents::default() }, None);
            returned
        }

        fn keep(&mut self, tick: Tick, voters: &[BodyId]) {
            let departed = voters.iter().map(|&body| (body, (tick, VOTED))).collect();
            let in_transit = InTransit { departed, ..InTransit::default() }.into();
            let show = Some(ShowState { in_transit, ..ShowState::default() }.into());
            let news = self.memos.news_in(&Checkpoint { tick, show, ..Checkpoint::opening(Venue::plaza()) });
            self.seal(TickEvents::default(), news);
        }
    }

    #[test]
    fn a_join_names_the_last_body_until_a_checkpoint_has_told_what_that_left_with() {
        let mut door = Door::with_rules();
        assert_eq!(door.visit(7), None);
        assert_eq!([2, 3].map(|later| door.memos.may_return(PlayerId(7), door.tick + later)), [false, true]);
        door.keep(door.tick - 1, &[]);
        assert_eq!(door.visit(7).unwrap().had, Had::ThoseOf(BodyId(1)));
        door.keep(door.tick, &[BodyId(2)]);
        assert_eq!(door.visit(7).unwrap().had, Had::These(VOTED));
        door.keep(door.tick, &[]);
        assert!(door.memos.players.is_empty(), "one who has nothing takes no room");
    }

    #[test]
    fn nobody_who_has_left_is_forgotten_and_with_a_full_record_only_they_may_come() {
        let mut door = Door::with_rules();
        (0..125_000).for_each(|player| _ = door.visit(player));
        assert!((0..125_000).all(|player| door.memos.players.contains_key(&PlayerId(player))));
        let visit = door.memos.players[&PlayerId(0)].clone();
        door.memos.players.extend((125_000..MOST_PLAYERS as u64).map(|it| (PlayerId(it), visit.clone())));
        let has_room = |door: &Door| [0, u64::MAX].map(|it| door.memos.has_room_for(PlayerId(it), 0));
        assert_eq!(has_room(&door), [true, false]);
        door.load(Module::default());
        assert_eq!(has_room(&door), [true, true]);
    }
}
