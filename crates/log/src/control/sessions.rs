//! What the control group remembers of a player beyond their body: how their last sessions ended, and how many
//! body ids they have used lately. Every replica has the same.

use std::collections::BTreeMap;

use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::SessionEnd;
use quayside_cluster::timeouts::SESSIONS_KEPT_TICKS;
use quayside_wire::{PlayerId, Schedule, SessionId, Time};
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

/// No ending is forgotten before its time. So a player is turned away if so many of their sessions have begun, and ended.
const TOO_OFTEN: usize = 100;
/// Each refusal is remembered too, but does not count for that: it would shut them out for minutes after the doors had opened.
/// Instead, one who has this many endings of any kind waits a while for each further refusal.
const REFUSED_AT_ONCE: usize = 160;
const REFUSED_EVERY: u64 = TICKS_PER_SECOND;
const FORGET_EVERY: u64 = 20 * TICKS_PER_SECOND;

/// Until a world has used this many body ids, a player may come and go as often as they like.
const IDS_FOR_THE_TAKING: u32 = 1 << 22;
/// After that, each player has a token bucket: this many new bodies at once, and then one in each interval.
const BODIES_AT_ONCE: u64 = 8;
const BODY_EVERY: u64 = 10 * 60 * TICKS_PER_SECOND;
/// However many players conspire, a world has used at most this many ids, and one for each second of its age.
const IDS_AT_THE_OPENING: u64 = 1 << 30;
const _: () = assert!(IDS_AT_THE_OPENING + 100 * 366 * 86_400 < u32::MAX as u64);

/// Whether the world may have a body of this number by this tick.
pub fn is_id_available(id: u64, tick: Tick) -> bool {
    id <= (IDS_AT_THE_OPENING + tick.0 / TICKS_PER_SECOND).min(u32::MAX.into())
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PastSessions {
    players: BTreeMap<PlayerId, Past>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Past {
    /// Oldest first.
    ends: Vec<(SessionId, SessionEnd)>,
    last_end: Tick,
    /// When the player's bucket of new bodies will be full again.
    refilled: Tick,
    /// When each of the `ends` came. An older program did not note that.
    #[serde(default)]
    ended: Vec<Tick>,
    /// When `last_end` began. A later schedule would date it later than it was.
    #[serde(default)]
    last_end_began: Option<Time>,
}

impl Past {
    fn date_ends(&mut self) {
        self.ended.resize(self.ends.len(), self.last_end);
    }

    fn forget_ends(&mut self, tick: Tick) {
        self.date_ends();
        let old = self.ended.iter().take_while(|&&ended| tick >= ended + SESSIONS_KEPT_TICKS).count();
        self.ends.drain(..old);
        self.ended.drain(..old);
    }
}

impl PastSessions {
    pub fn end_of(&self, session: SessionKey) -> Option<SessionEnd> {
        let ends = &self.players.get(&session.player)?.ends;
        ends.iter().find(|&&(id, _)| id == session.id).map(|&(_, end)| end)
    }

    pub fn last_end(&self, player: PlayerId) -> Option<Tick> {
        self.players.get(&player).map(|past| past.last_end)
    }

    pub fn time_of_last_end(&self, player: PlayerId, schedule: Schedule) -> Option<Time> {
        self.players.get(&player).map(|past| past.last_end_began.unwrap_or(schedule.start_of(past.last_end)))
    }

    pub fn end(&mut self, (tick, began): (Tick, Time), session: SessionKey, end: SessionEnd) {
        let past = self.players.entry(session.player).or_default();
        past.date_ends();
        past.ended.push(tick);
        past.ends.push((session.id, end));
        (past.last_end, past.last_end_began) = (tick, Some(began));
    }

    /// Whether one more of the player's sessions may be turned away in this tick.
    pub fn may_refuse(&self, tick: Tick, player: PlayerId) -> bool {
        self.players
            .get(&player)
            .is_none_or(|past| past.ends.len() < REFUSED_AT_ONCE || tick >= past.last_end + REFUSED_EVERY)
    }

    pub fn may_begin_session(&self, player: PlayerId) -> bool {
        let is_refusal = |end| matches!(end, SessionEnd::TurnedAway(_) | SessionEnd::Banned(None));
        self.players.get(&player).is_none_or(|past| {
            past.ends.len() < TOO_OFTEN || past.ends.iter().filter(|it| !is_refusal(it.1)).count() < TOO_OFTEN
        })
    }

    pub fn may_have_new_body(&self, tick: Tick, player: PlayerId) -> bool {
        self.players
            .get(&player)
            .is_none_or(|past| past.refilled.since(tick) <= (BODIES_AT_ONCE - 1) * BODY_EVERY)
    }

    pub fn charge_for(&mut self, tick: Tick, player: PlayerId, body: BodyId) {
        if body.0 > IDS_FOR_THE_TAKING {
            let past = self.players.entry(player).or_default();
            past.refilled = past.refilled.max(tick) + BODY_EVERY;
        }
    }

    /// For a new generation. The ticks that it leaves out never happened, and age nothing.
    pub fn skip(&mut self, ticks: u64) {
        for Past { ends: _, last_end, refilled, ended, last_end_began: _ } in self.players.values_mut() {
            ended.iter_mut().chain([last_end, refilled]).for_each(|tick| *tick = *tick + ticks);
        }
    }

    /// Called for every tick.
    pub fn forget_old(&mut self, tick: Tick) {
        if tick.0.is_multiple_of(FORGET_EVERY) {
            self.players.values_mut().for_each(|past| past.forget_ends(tick));
            self.players.retain(|_, past| tick < past.refilled.max(past.last_end + SESSIONS_KEPT_TICKS));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_player_who_rejoins_as_often_as_they_may_uses_few_ids_once_ids_are_counted() {
        let bodies_in_a_day = |first: u32| {
            let (mut past, mut used) = (PastSessions::default(), 0);
            for tick in (0..86_400).map(|second| Tick(second * TICKS_PER_SECOND)) {
                past.forget_old(tick);
                if past.may_have_new_body(tick, PlayerId(1)) {
                    used += 1;
                    past.charge_for(tick, PlayerId(1), BodyId(first + used));
                }
            }
            used
        };
        assert_eq!([0, IDS_FOR_THE_TAKING].map(bodies_in_a_day), [86_400, 8 + 143]);
    }

    #[test]
    fn ids_are_left_after_a_hundred_years_and_each_second_brings_one() {
        let century = Tick(100 * 366 * 86_400 * TICKS_PER_SECOND);
        let last = IDS_AT_THE_OPENING + century.0 / TICKS_PER_SECOND;
        assert!(is_id_available(last, century) && !is_id_available(last + 1, century));
        assert!(is_id_available(last + 1, century + TICKS_PER_SECOND));
    }
}
