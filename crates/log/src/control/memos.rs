//! The memos and rewards of players who are not in the venue. [`quayside_cluster::protocol::memos`] has the whole way that
//! they take. All of it follows from tick events, so history has it too.

use std::collections::BTreeMap;

use quayside_cluster::protocol::finality::{Checkpoint, HORIZON};
use quayside_cluster::protocol::memos::{Had, MemoEvents, Recorded, Return};
use quayside_cluster::protocol::show::Show;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{PlayerId, Profile};
use quayside_world::{BodyId, Tick};
use serde::{Deserialize, Serialize};

/// At least so many of those who have left last are remembered.
const PLAYERS_KEPT: usize = 100_000;
/// The others are forgotten so many at a time, as finding them takes a look at all.
const FORGOTTEN_AT_ONCE: usize = 10_000;
/// For each player, so that two tickets cannot be shown in turn.
const REWARDS_KEPT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memos {
    /// When the last module was logged, unless the rules have been unloaded since. Nothing is kept without one.
    loaded: Option<Tick>,
    /// The last body that joined before the last unload. The rules have forgotten the rewards up to its.
    unloaded_through: BodyId,
    /// Each of these bodies is about to go, and has this player and its ticket's reward.
    leaving: BTreeMap<BodyId, (PlayerId, u32)>,
    players: BTreeMap<PlayerId, Visit>,
    /// The bodies that have left with belongings which the log has yet to learn.
    awaited: BTreeMap<BodyId, PlayerId>,
}

/// How a player's last one ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Visit {
    left: Tick,
    had: Had,
    /// Of their tickets so far, oldest first.
    rewards: Vec<u32>,
}

impl Memos {
    pub fn loaded(&self) -> Option<Tick> {
        self.loaded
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
            let (Visit { had, rewards, .. }, reward) =
                (self.players.get(player)?, tick_events.joiner(join).reward());
            Some(Return {
                body: join.body,
                had: *had,
                reward: if rewards.contains(&reward) { 0 } else { reward },
            })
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

    /// For the next generation, after one that has ended so. Those who were leaving are left out of it.
    pub fn end_generation(&mut self, last: Tick, show: &Show, last_body: BodyId) {
        let leaving = std::mem::take(&mut self.leaving);
        if show.as_ref().is_some_and(|show| show.is_loaded()) {
            self.loaded = Some(last);
            leaving.into_iter().for_each(|(body, whose)| self.part_with(last, body, whose));
        } else {
            self.unload(last_body);
        }
    }

    fn unload(&mut self, last_body: BodyId) {
        if self.loaded.is_some() {
            let leaving = std::mem::take(&mut self.leaving);
            *self = Memos { unloaded_through: last_body, leaving, ..Memos::default() };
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
            rewards.drain(..rewards.len().saturating_sub(REWARDS_KEPT));
        }
        self.players.insert(player, Visit { left, had: Had::ThoseOf(body), rewards });
        self.awaited.insert(body, player);
        if self.players.len() == PLAYERS_KEPT + FORGOTTEN_AT_ONCE {
            let mut by_age = Vec::from_iter(self.players.iter().map(|(&player, visit)| (visit.left, player)));
            let (oldest, ..) = by_age.select_nth_unstable(FORGOTTEN_AT_ONCE);
            oldest.iter().for_each(|&(_, player)| _ = self.forget(player));
        }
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

        /// They come in with this reward, and leave in the next tick.
        fn visit(&mut self, player: u64, reward: u32) -> Option<Return> {
            self.last_body.0 += 1;
            let (body, lot, profile) = (self.last_body, LotId(0), Profile { reward, ..Profile::default() });
            let joins =
                vec![Join { body, place: Default::default(), elevation: 0, lot, role: Default::default() }];
            let (players, profiles) = (vec![PlayerId(player)], vec![(body, profile.clone())]);
            let returned = self.seal(TickEvents { joins, players, profiles, ..TickEvents::default() }, None);
            self.memos.note_leaving(body, PlayerId(player), Some(&profile));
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
        assert_eq!(door.visit(7, 0), None);
        assert_eq!([2, 3].map(|later| door.memos.may_return(PlayerId(7), door.tick + later)), [false, true]);
        door.keep(door.tick - 1, &[]);
        assert_eq!(door.visit(7, 0).unwrap().had, Had::ThoseOf(BodyId(1)));
        door.keep(door.tick, &[BodyId(2)]);
        assert_eq!(door.visit(7, 0).unwrap().had, Had::These(VOTED));
        door.keep(door.tick, &[]);
        assert!(door.memos.players.is_empty(), "one who has nothing takes no room");
    }

    #[test]
    fn each_reward_is_given_once_until_an_unload_though_tickets_are_shown_in_turn() {
        let mut door = Door::with_rules();
        let given = [5, 5, 6, 5, 0, 6].map(|reward| door.visit(7, reward).map_or(reward, |it| it.reward));
        assert_eq!(given, [5, 0, 6, 0, 0, 0]);
        (100..200).for_each(|reward| _ = door.visit(7, reward));
        assert_eq!(door.memos.players[&PlayerId(7)].rewards, Vec::from_iter(184..200));
        door.load(Module::default());
        assert_eq!(
            [door.visit(7, 199), door.visit(7, 199)],
            [None; 2],
            "it waits anew while there are no rules"
        );
    }

    #[test]
    fn the_last_hundred_thousand_to_leave_are_remembered_and_not_many_more() {
        let mut door = Door::with_rules();
        (0..125_000).rev().for_each(|player| _ = door.visit(player, 0));
        let Memos { players, awaited, .. } = &door.memos;
        assert!((0..100_000).all(|player| players.contains_key(&PlayerId(player))));
        assert!(players.len() < 110_000 && awaited.len() == players.len());
    }
}
