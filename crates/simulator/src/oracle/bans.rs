//! P11: a steward's call is logged once, a banned player gets no body, and within a second no gate serves them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::protocol::calls::{Action, Call, CallId, CallRecord, CallReply, Reply, Request};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{CueDown, Down, Finding, PlayerId, envelopes};
use quayside_world::BodyId;

use super::switches::Switch;
use super::{Breach, Summary, promise};

const HOLDS_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Bans {
    called: BTreeMap<CallId, (Duration, Action)>,
    confirmed: BTreeMap<CallId, CallRecord>,
    /// When each was called for and when confirmed, until its unban is called for.
    in_force: BTreeMap<PlayerId, (Duration, Duration)>,
    unbanned: BTreeMap<PlayerId, CallId>,
    /// Calls that would undo a newer one, which has been confirmed.
    pub overtaken: BTreeSet<CallId>,
    /// The longest from a call to a gate's last serving its player.
    slowest: Duration,
    /// How long each call waited for its first answer, which may be a refusal.
    waits: BTreeMap<CallId, Duration>,
}

impl Bans {
    pub fn called(&mut self, now: Duration, call: &Call) {
        let Request::Act(action) = &call.request else { return };
        if let Action::Unban { player } = *action {
            self.in_force.remove(&player);
            self.unbanned.insert(player, call.id);
        }
        self.called.insert(call.id, (now, action.clone()));
    }

    /// Returns the body that the call has taken out, if any, and when it was called for.
    pub fn answered(
        &mut self,
        now: Duration,
        reply: &CallReply,
    ) -> Result<Option<(BodyId, Duration)>, Breach> {
        let (Ok(Reply::Done(record)), Some((called, _))) = (&reply.result, self.called.get(&reply.id)) else {
            return Ok(None);
        };
        let first = self.confirmed.entry(reply.id).or_insert_with(|| record.clone());
        promise!(10, first == record, "a call was answered {first:?}, and then {record:?}");
        if let Action::Ban { player, .. } = record.action
            && self.unbanned.get(&player).is_none_or(|&unban| unban < reply.id)
        {
            self.in_force.entry(player).or_insert((*called, now));
        }
        Ok(expelled_by(record).map(|body| (body, *called)))
    }

    /// An answer has reached its caller.
    pub fn heard(&mut self, now: Duration, id: CallId) {
        if let Some(&(called, _)) = self.called.get(&id) {
            self.waits.entry(id).or_insert(now - called);
        }
    }

    /// No fault excuses a gate, however long it has kept the ban from it.
    pub fn sent(&mut self, now: Duration, player: PlayerId, packet: &[u8]) -> Result<(), Breach> {
        let Some(&(called, confirmed)) = self.in_force.get(&player) else { return Ok(()) };
        if serves(packet) {
            self.slowest = self.slowest.max(now - called);
            promise!(
                11,
                now < confirmed + HOLDS_WITHIN,
                "{player:?} is served, though banned at {confirmed:.3?}"
            );
        }
        Ok(())
    }

    pub fn told_to_go(&self, player: PlayerId) -> Result<(), Breach> {
        let is_cause = |action: &Action| matches!(*action, Action::Ban { player: it, .. } | Action::Remove { player: it, .. } if it == player);
        promise!(
            9,
            self.called.values().any(|(_, action)| is_cause(action)),
            "no steward sent {player:?} away"
        );
        Ok(())
    }

    /// Returns the bodies that stewards have taken out.
    pub fn verdict<'a>(
        &self,
        tick_events: impl Iterator<Item = &'a TickEvents>,
        switches: &[Switch],
        summary: &mut Summary,
    ) -> Result<BTreeSet<BodyId>, Breach> {
        let (mut logged, mut banned) = (BTreeMap::new(), BTreeSet::new());
        let (mut expelled, mut inside) = (BTreeSet::new(), BTreeMap::new());
        let mut switches = switches.iter().peekable();
        for tick_events in tick_events {
            // Whoever was leaving at a switch has left, though no tick says so.
            while let Some(switch) = switches.next_if(|it| it.opening.checkpoint.tick < tick_events.tick) {
                let staying = switch.lots();
                inside.retain(|_, body| staying.contains_key(body));
            }
            let late = tick_events
                .calls
                .iter()
                .find(|call| self.overtaken.contains(&call.id) && call.refused.is_none());
            promise!(10, late.is_none(), "{late:?} was held up, and has undone a confirmed call");
            for call in tick_events.calls.iter().filter(|call| self.called.contains_key(&call.id)) {
                promise!(10, logged.insert(call.id, call).is_none(), "{call:?} was logged twice");
                match call.action {
                    Action::Ban { player, .. } => summary.bans += u64::from(banned.insert(player)),
                    Action::Unban { player } => _ = banned.remove(&player),
                    _ => {}
                }
                if let Action::Ban { player, .. } | Action::Remove { player, .. } = call.action {
                    expelled.extend(inside.get(&player));
                }
            }
            for (join, &player) in tick_events.joins.iter().zip(&tick_events.players) {
                promise!(
                    11,
                    !banned.contains(&player),
                    "{player:?} joined in tick {}, while banned",
                    tick_events.tick
                );
                inside.insert(player, join.body);
            }
            inside.retain(|_, body| tick_events.leaves.iter().all(|(gone, _)| gone != body));
        }
        for (id, record) in &self.confirmed {
            promise!(10, logged.get(id) == Some(&record), "{record:?} was confirmed, and is not in the log");
        }
        let stays = inside.values().find(|body| expelled.contains(*body));
        promise!(11, stays.is_none(), "{stays:?} is still in the venue, though a steward took it out");
        summary.slowest_ban = self.slowest;
        summary.waits_of_calls = self.waits.values().copied().collect();
        Ok(expelled)
    }
}

/// Whether the packet lets someone in, or shows them anything of the show.
pub fn serves(packet: &[u8]) -> bool {
    let mut messages = envelopes(packet).flatten().filter_map(|envelope| Down::decode(envelope).ok()?);
    messages.any(|message| match message {
        Down::Welcome(_)
        | Down::Ready
        | Down::Frame(_)
        | Down::Crowd(_)
        | Down::Who(_)
        | Down::Board(_)
        | Down::Sample(_) => true,
        Down::Cue(cue) => matches!(cue, CueDown::Cues { .. }),
        Down::Exact { finding, .. } => matches!(finding, Finding::Found(..)),
        _ => false,
    })
}

fn expelled_by(call: &CallRecord) -> Option<BodyId> {
    call.body.filter(|_| matches!(call.action, Action::Ban { .. } | Action::Remove { .. }))
}
