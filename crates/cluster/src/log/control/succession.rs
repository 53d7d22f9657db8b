//! What the control group's state hands on to the next generation.
//!
//! `upgrade` has the state itself, and `restore` has the [`Residents`] that history keeps of it. Both ways name every
//! field of the state, so that a new one cannot be forgotten.

use std::collections::{BTreeMap, VecDeque};

use quayside_wire::{PlayerId, Profile, Schedule, SessionId, TicketKey};
use quayside_world::{BodyId, RULES_VERSION};
use serde::{Deserialize, Serialize};

use super::bans::Bans;
use super::known_keys::KnownKeys;
use super::staff::{REMEMBERED_FOR_SEALS, Staff};
use super::state::{ControlState, Member, PendingChanges};
use crate::cues::{CueBook, Programme};
use crate::protocol::address::DirectorId;
use crate::protocol::assignment::Assignment;
use crate::protocol::calls::{Action, CALLS_REMEMBERED, CallRecord, TokenHash};
use crate::protocol::control::{Admission, ClusterState};
use crate::protocol::finality::{FullCheckpoint, LotHashes};
use crate::protocol::history::{Head, Link};
use crate::protocol::ids::{Epoch, LotId, PlanId, SessionKey};
use crate::protocol::lineage::Lineage;
use crate::protocol::tick_events::TickEvents;
use crate::timeouts::SHOWN_OUT_TICKS;

/// More than the cluster state could ever change in a tick. Clients believe the terms with the highest version, so a
/// generation's versions start above all that came before, also those that a restore knows nothing of.
const VERSIONS_IN_A_TICK: u64 = 1 << 12;

/// Who is in the venue, apart from their bodies, who may come and give orders, and what is being played: all of the state
/// that follows from tick events. It is stored with each of history's checkpoints.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Residents {
    /// A body that is known to be leaving has none.
    pub players: BTreeMap<BodyId, PlayerId>,
    pub profiles: BTreeMap<BodyId, Profile>,
    pub last_body: BodyId,
    pub doors_closed: bool,
    /// Each with the call that banned them.
    pub banned: BTreeMap<PlayerId, CallRecord>,
    pub stewards: BTreeMap<String, TokenHash>,
    /// The latest, oldest first.
    pub calls: VecDeque<CallRecord>,
    pub ticket_keys: Vec<TicketKey>,
    pub known_keys: KnownKeys,
    pub programme: Programme,
}

impl Residents {
    /// Goes on by one tick of history.
    pub fn follow(&mut self, tick_events: &TickEvents) {
        let joined = tick_events.joins.iter().map(|join| join.body);
        self.players.extend(joined.zip(tick_events.players.iter().copied()));
        self.profiles.extend(tick_events.profiles.iter().cloned());
        self.last_body = tick_events.joins.last().map_or(self.last_body, |join| join.body);
        tick_events.leaves.iter().for_each(|(body, _)| self.part_with(body));
        tick_events.calls.iter().for_each(|call| self.follow_call(call));
        self.known_keys.follow(tick_events, &self.ticket_keys);
        self.programme.follow(tick_events);
    }

    fn follow_call(&mut self, call: &CallRecord) {
        if matches!(call.action, Action::KeyInFile(_)) && call.refused.is_none() {
            return;
        }
        self.calls.push_back(call.clone());
        while self.calls.len() > CALLS_REMEMBERED && self.calls[0].tick + REMEMBERED_FOR_SEALS < call.tick {
            self.calls.pop_front();
        }
        match call.action {
            _ if call.refused.is_some() => {}
            // The body goes some ticks later, which history may lack.
            Action::Remove { .. } => call.body.iter().for_each(|body| self.part_with(body)),
            Action::Ban { player, .. } => {
                call.body.iter().for_each(|body| self.part_with(body));
                self.banned.insert(player, call.clone());
            }
            Action::Unban { player } => _ = self.banned.remove(&player),
            Action::Doors { closed } => self.doors_closed = closed,
            Action::Appoint { ref name, token } => _ = self.stewards.insert(name.clone(), token),
            Action::Dismiss { ref name } => _ = self.stewards.remove(name),
            Action::TicketKeys(ref keys) => self.ticket_keys.clone_from(keys),
            // These are in other fields of the tick events, or change nothing.
            Action::Move { .. }
            | Action::Venue(_)
            | Action::Cue(_)
            | Action::Set(_)
            | Action::Note(_)
            | Action::KeyInFile(_)
            | Action::Abridged { .. }
            | Action::Find(_) => {}
        }
    }

    fn part_with(&mut self, body: &BodyId) {
        self.players.remove(body);
        self.profiles.remove(body);
    }
}

/// How a generation opens.
pub struct Beginning<'a> {
    pub lineage: Lineage,
    pub full_checkpoint: &'a FullCheckpoint,
    /// Of its opening in the store.
    pub link: Link,
    pub schedule: Schedule,
    pub assignment: Assignment,
}

impl ControlState {
    pub fn residents(&self) -> Residents {
        let ControlState {
            cluster_state: _,
            sealed,
            members,
            profiles,
            leaving,
            last_body,
            staff,
            bans,
            known_keys,
            cues,
            // History has no sessions.
            past: _,
            spectators: _,
            spectators_unrecorded_until: _,
            places_held: _,
            restored_through: _,
            // These follow from the rest, or from the bodies.
            bodies: _,
            ground: _,
            member_hashes: _,
            // These only guide the next ticks.
            plan: _,
            pending: _,
            landings: _,
            cursors: _,
            // Each generation draws its own.
            secret: _,
        } = self;
        let ClusterState { closed, admission: Admission { ticket_keys, sanctions: _ }, .. } =
            &**self.open_cluster_state();
        let stays = |body: &BodyId| !leaving.contains(body);
        let players = members.iter().filter(|(body, _)| stays(body));
        let profiles = profiles.iter().filter(|(body, _)| stays(body));
        let mut calls = Vec::from_iter(staff.latest().cloned());
        calls.reverse();
        Residents {
            players: players.map(|(&body, member)| (body, member.session.player)).collect(),
            profiles: profiles.map(|(&body, profile)| (body, profile.clone())).collect(),
            last_body: *last_body,
            doors_closed: *closed,
            banned: bans.banned.clone(),
            stewards: staff.stewards.clone(),
            calls: calls.into(),
            ticket_keys: ticket_keys.clone(),
            known_keys: known_keys.clone(),
            programme: cues.programme(*sealed),
        }
    }

    /// The first state of a generation. `earlier` is the last of the one before, if its log is there. Otherwise no
    /// session is known, so each body waits for its player to begin a new one.
    pub fn opening(
        beginning: Beginning,
        residents: Residents,
        earlier: Option<ControlState>,
    ) -> ControlState {
        let Beginning { lineage, full_checkpoint, link, schedule, assignment } = beginning;
        let (kept, tick) = (full_checkpoint.checkpoint.clone(), full_checkpoint.checkpoint.tick);
        let Residents {
            players,
            profiles,
            last_body,
            doors_closed,
            banned,
            stewards,
            calls,
            ticket_keys,
            known_keys,
            programme,
        } = residents;
        let ControlState {
            cluster_state: ended,
            members,
            past,
            spectators,
            spectators_unrecorded_until,
            places_held,
            sealed,
            restored_through,
            staff,
            bans,
            cursors,
            // The residents have these, without those who were leaving.
            profiles: _,
            leaving: _,
            last_body: _,
            known_keys: _,
            cues: _,
            // These follow from the rest, or from the checkpoint.
            bodies: _,
            ground: _,
            member_hashes: _,
            // Its calls are in the last tick of the history before.
            pending: _,
            // The lots are numbered anew.
            plan: _,
            landings: _,
            // Each generation draws its own.
            secret: _,
        } = earlier.unwrap_or_else(|| {
            let mut staff = Staff::default();
            staff.stewards = stewards;
            calls.into_iter().for_each(|call| staff.record(call));
            let bans = Bans::carried_over(banned);
            ControlState { staff, bans, restored_through: last_body, ..ControlState::default() }
        });

        let member = |body: BodyId, lot: LotId| {
            let session = SessionKey { player: players[&body], id: SessionId(lineage.cluster.0) };
            let waiting = Member { session, epoch: Epoch(0), since: tick, lot };
            (body, members.get(&body).map_or(waiting, |&member| Member { lot, ..member }))
        };
        let lots = full_checkpoint.lots.iter();
        let members =
            lots.flat_map(|(lot, bodies)| bodies.iter().map(|body| member(body.id, *lot))).collect();
        let member_hashes = kept.lots.iter().map(|&(_, member_hash, _)| member_hash).collect();
        let cluster_state = ClusterState {
            version: ended.map_or(0, |it| it.version + 1).max(tick.0 * VERSIONS_IN_A_TICK),
            lineage,
            rules: RULES_VERSION,
            schedule,
            venue: kept.venue.clone().into(),
            assignment,
            director: DirectorId(0),
            kept,
            kept_hashes: LotHashes::of(full_checkpoint),
            archived: tick,
            head: Head::at(tick, link),
            overloaded: false,
            closed: doors_closed,
            admission: Admission { sanctions: bans.count(), ticket_keys },
        };
        ControlState {
            cluster_state: Some(cluster_state.into()),
            sealed: tick,
            plan: PlanId::default(),
            member_hashes,
            members,
            profiles,
            bodies: players.iter().map(|(&body, &player)| (player, body)).collect(),
            leaving: Default::default(),
            last_body,
            past,
            spectators,
            places_held,
            spectators_unrecorded_until: tick
                + spectators_unrecorded_until.since(sealed).min(SHOWN_OUT_TICKS),
            restored_through,
            pending: PendingChanges::default(),
            ground: None,
            staff,
            bans,
            known_keys,
            cues: CueBook::opening(tick, programme),
            landings: Vec::new(),
            secret: None,
            cursors,
        }
    }
}
