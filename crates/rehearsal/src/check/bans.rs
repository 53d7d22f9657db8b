//! Bans: how soon each of the scenario's held, by the log and at the bots, and that it went on holding.

use std::collections::BTreeMap;
use std::ops::Range;

use quayside_cluster::SEAL_EVENTS_AFTER;
use quayside_cluster::protocol::calls::Action;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{PlayerId, Time};
use quayside_world::{BodyId, Tick};

use super::Evidence;
use super::walk::{Calendar, Walk};
use crate::bots::id_of_bot;
use crate::report::Violations;

/// After a ban's tick, its body has to have gone within this many.
const GONE_WITHIN_TICKS: u64 = 90;

/// What the log says of bans.
#[derive(Debug, Default)]
pub struct LoggedBans {
    /// Each with the body that they had.
    banned: BTreeMap<PlayerId, (Tick, Option<BodyId>)>,
    joined_while_banned: Vec<(Tick, PlayerId)>,
}

impl LoggedBans {
    pub fn follow(&mut self, tick_events: &TickEvents) {
        for call in tick_events.calls.iter().filter(|call| call.refused.is_none()) {
            match call.action {
                Action::Ban { player, .. } => {
                    _ = self.banned.entry(player).or_insert((tick_events.tick, call.body))
                }
                Action::Unban { player } => _ = self.banned.remove(&player),
                _ => {}
            }
        }
        let banned = tick_events.players.iter().filter(|player| self.banned.contains_key(player));
        self.joined_while_banned.extend(banned.map(|&player| (tick_events.tick, player)));
    }

    /// For each of the scenario's bans: from when it was due until the tick events that hold it were due to be
    /// sealed, and no gate sent that player another frame or welcome. One that never reached the log takes until
    /// the end.
    pub fn spans(&self, evidence: &Evidence, calendar: &Calendar) -> Vec<Range<Time>> {
        let span = |(player, at)| {
            let due = evidence.manifest.start + at;
            let logged = self
                .banned
                .get(&id_of_bot(player))
                .map_or(evidence.manifest.end, |&(tick, _)| calendar.start_of(tick) + SEAL_EVENTS_AFTER);
            let served = evidence.record.show.served_after_ban.get(&player).copied().unwrap_or(due);
            due..due.max(logged).max(served)
        };
        evidence.scenario.bans().into_iter().map(span).collect()
    }
}

pub fn verdict(walk: &Walk) -> Violations {
    let mut violations = Violations::default();
    for (tick, player) in &walk.bans.joined_while_banned {
        violations.note(11, 1, || format!("{player:?} was given a body in tick {tick}, while banned"));
    }
    for (player, &(tick, body)) in &walk.bans.banned {
        let stays =
            body.and_then(|body| walk.ownership.stays.get(&body)).is_some_and(|(_, left)| left.is_none());
        let is_overdue = stays && tick + GONE_WITHIN_TICKS < walk.last_tick();
        violations
            .note(11, is_overdue.into(), || format!("{player:?} was banned in tick {tick}, and never left"));
    }
    violations
}
