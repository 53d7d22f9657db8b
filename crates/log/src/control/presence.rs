//! Finds the bodies and spectators whose players have been gone for long. A gate that is cut off from the control group may
//! still be serving them, so such a body is removed only if its shard has not heard from its player either.
//!
//! Absence is counted in seals that were made while gates were speaking, so no outage counts as absence. Only the leader
//! hears who is there. It logs who is not, so that its successor goes on counting. While no leader lasts long enough to tell,
//! each logs everyone as absent until it has heard them named.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::timeouts::{GATES_SILENT_TICKS, ROLL_EVERY_SWEEPS, SHOWN_OUT_TICKS};
use quayside_wire::PlayerId;
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::state::ControlState;

/// Bodies looked at in each tick, and spectators. A full house takes five seconds.
const SWEEP: usize = 256;
/// Whoever is there is named within so long, even if one roll is lost.
const NAMED_WITHIN: u64 = (2 * ROLL_EVERY_SWEEPS + 1) * TICKS_PER_SECOND;

/// One entry may seal many ticks, and a new leader may wait a roll for its first gate. More than that was an outage.
const MOST_AT_ONCE: u64 = ROLL_EVERY_SWEEPS * TICKS_PER_SECOND;
/// A leader that has counted so many seals has heard every gate's roll.
const SETTLED_AFTER: u64 = NAMED_WITHIN + MOST_AT_ONCE;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Absentee {
    Body(BodyId),
    Spectator(PlayerId),
}

/// What one entry adds to the [`Absences`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AbsenceNews {
    /// So many more seals count as absence.
    counts: u64,
    /// For how many seals each has been away, or none if they are back.
    changes: BTreeMap<Absentee, Option<u64>>,
    #[serde(default)]
    is_settled: bool,
}

/// Those whom no gate has named for a while, as it is logged.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Absences {
    clock: u64,
    since: BTreeMap<Absentee, u64>,
    /// The seals that have been counted since a leader was last settled.
    #[serde(default)]
    unsettled: u64,
}

impl Absences {
    pub fn follow(&mut self, news: &AbsenceNews) {
        self.clock += news.counts;
        self.unsettled = if news.is_settled { 0 } else { self.unsettled + news.counts };
        for (&who, away) in &news.changes {
            match away {
                Some(away) => _ = self.since.insert(who, self.clock.saturating_sub(*away)),
                None => self.forget(who),
            }
        }
    }

    pub fn forget(&mut self, who: Absentee) {
        self.since.remove(&who);
    }

    /// For a new generation, which leaves out those that were leaving.
    pub fn keep_bodies(&mut self, stays: impl Fn(BodyId) -> bool) {
        self.since.retain(|who, _| !matches!(*who, Absentee::Body(body) if !stays(body)));
    }
}

/// Only a leader has one.
#[derive(Debug, Default)]
pub struct Presence {
    /// The seals that this leader has counted.
    clock: u64,
    gate_spoke: Option<u64>,
    /// The seals up to this one have been counted, or passed over.
    counted: Option<Tick>,
    /// When this leader last heard each named. Of any other the log tells.
    named: FxHashMap<Absentee, u64>,
    /// They have been named, and the log may have them as absent.
    back: BTreeSet<Absentee>,
    news: AbsenceNews,
    sweep_from: BodyId,
    /// Those that their shards are being asked about, and those that the shards have missed too.
    pub missed: BTreeSet<BodyId>,
    absent: BTreeSet<BodyId>,
    spectators_from: Option<PlayerId>,
}

impl Presence {
    pub fn hear_a_gate(&mut self) {
        self.gate_spoke = Some(self.clock);
    }

    pub fn name(&mut self, who: Absentee) {
        if self.named.insert(who, self.clock).is_none_or(|named| self.clock - named > NAMED_WITHIN) {
            self.back.insert(who);
        }
        if let Absentee::Body(body) = who {
            self.missed.remove(&body);
            self.absent.remove(&body);
        }
    }

    /// Whether they are to be shown out. The log is told of one who has been away for less long.
    fn has_long_gone(&mut self, who: Absentee, state: &ControlState) -> bool {
        let logged = state.absences.since.get(&who).map(|since| state.absences.clock - since);
        let away = match logged.filter(|_| !self.named.contains_key(&who)) {
            // They may be back, and their gate's roll on its way.
            Some(away) if self.clock <= SETTLED_AFTER => return away > SHOWN_OUT_TICKS + SETTLED_AFTER,
            Some(away) => return away > SHOWN_OUT_TICKS,
            None if state.absences.unsettled > SETTLED_AFTER + NAMED_WITHIN
                && !self.named.contains_key(&who) =>
            {
                self.news.changes.insert(who, Some(0));
                return false;
            }
            None => self.clock - *self.named.entry(who).or_insert(self.clock),
        };
        if away > NAMED_WITHIN && logged.is_none() {
            self.news.changes.insert(who, Some(away));
        }
        away > SHOWN_OUT_TICKS
    }

    /// Returns some of the spectators who are to be shown out. No shard hears of those.
    pub fn sweep_spectators(&mut self, state: &ControlState) -> Vec<PlayerId> {
        let mut players =
            state.spectators.from(self.spectators_from.unwrap_or(PlayerId(0))).map(|session| session.player);
        let swept = players.by_ref().take(SWEEP);
        let absent = swept.filter(|&player| self.has_long_gone(Absentee::Spectator(player), state)).collect();
        self.spectators_from = players.next();
        absent
    }

    pub fn hear_shard(&mut self, body: BodyId, missed_too: bool) {
        if !missed_too && (self.missed.contains(&body) || self.absent.contains(&body)) {
            self.name(Absentee::Body(body));
        } else if self.missed.remove(&body) {
            self.absent.insert(body);
        }
    }

    /// They have gone for good.
    pub fn forget(&mut self, who: Absentee) {
        self.named.remove(&who);
        if let Absentee::Body(body) = who {
            self.missed.remove(&body);
        }
    }

    /// Counts the seals up to the next, and returns the bodies that are to be shown out.
    pub fn sweep(&mut self, state: &ControlState) -> BTreeSet<BodyId> {
        let counted = self.counted.get_or_insert(state.sealed);
        // Until a new leader has heard a gate, it cannot tell whether its seals count.
        let Some(spoke) = self.gate_spoke else { return BTreeSet::new() };
        let seals =
            state.sealed.next().since(std::mem::replace(counted, state.sealed.next())).min(MOST_AT_ONCE);
        if self.clock - spoke >= GATES_SILENT_TICKS {
            return BTreeSet::new();
        }
        if self.clock == 0 {
            // Leaders that are soon gone must not all look at the same few.
            let skipped = |all: usize| (state.sealed.0 as usize).wrapping_mul(SWEEP) % all.max(1);
            self.sweep_from =
                state.members.keys().nth(skipped(state.members.len())).copied().unwrap_or_default();
            let spectators = || state.spectators.from(PlayerId(0));
            self.spectators_from = spectators().nth(skipped(spectators().count())).map(|it| it.player);
        }
        (self.clock, self.news.counts) = (self.clock + seals, seals);
        self.news.is_settled = self.clock > SETTLED_AFTER;
        let mut bodies = state.members.range(self.sweep_from..).map(|(&body, _)| body);
        for body in bodies.by_ref().take(SWEEP).filter(|body| !state.leaving.contains(body)) {
            if self.has_long_gone(Absentee::Body(body), state) {
                self.missed.insert(body);
            }
        }
        self.sweep_from = bodies.next().unwrap_or_default();
        std::mem::take(&mut self.absent)
    }

    /// For the next entry, after both sweeps.
    pub fn take_news(&mut self, state: &ControlState) -> AbsenceNews {
        let back =
            std::mem::take(&mut self.back).into_iter().filter(|it| state.absences.since.contains_key(it));
        self.news.changes.extend(back.map(|who| (who, None)));
        std::mem::take(&mut self.news)
    }
}
