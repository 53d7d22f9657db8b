//! What the control group's state hands on to the next generation.
//!
//! `upgrade` has the state itself, and `restore` has the [`Residents`] that history keeps of it. Both ways name every
//! field of the state, so that a new one cannot be forgotten.

use std::collections::{BTreeMap, VecDeque};

use quayside_cluster::cues::{CueBook, Programme};
use quayside_cluster::protocol::address::DirectorId;
use quayside_cluster::protocol::airing::Airing;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::calls::{Action, CALLS_REMEMBERED, CallRecord, TokenHash};
use quayside_cluster::protocol::control::{Admission, ClusterState};
use quayside_cluster::protocol::finality::{FullCheckpoint, LotHashes};
use quayside_cluster::protocol::history::{Head, Link};
use quayside_cluster::protocol::ids::{Epoch, LotId, PlanId, SessionKey};
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::show::Show;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{Numbering, PlayerId, Profile, Schedule, SessionId, TicketKey};
use quayside_world::{BodyId, RULES_VERSION};
use serde::{Deserialize, Serialize};

use super::bans::Bans;
use super::known_keys::KnownKeys;
use super::memos::Memos;
use super::staff::{REMEMBERED_FOR_SEALS, Staff};
use super::state::{ControlState, Member, PendingChanges, follow_profiles};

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
    #[serde(default)]
    pub numbering: Option<Numbering>,
    /// Only as it is stored in some of history's checkpoints.
    #[serde(default)]
    pub left_out: Option<LeftOut>,
    #[serde(default)]
    pub queue_rate: Option<u32>,
    /// The operator has switched the broadcast off.
    #[serde(default)]
    pub is_off_air: bool,
    #[serde(default)]
    pub memos: Memos,
}

/// The bans and calls that a stored register lacks, as earlier ones have them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    /// They are those up to this tick.
    pub through: quayside_world::Tick,
    /// How many calls that is.
    pub calls: u32,
    /// Of the whole lists.
    pub fingerprint: quayside_world::Digest,
}

impl Residents {
    /// Goes on by one tick of history.
    pub fn follow(&mut self, tick_events: &TickEvents) {
        let joined = tick_events.joins.iter().map(|join| join.body);
        self.players.extend(joined.zip(tick_events.players.iter().copied()));
        follow_profiles(&mut self.profiles, tick_events);
        self.last_body = tick_events.joins.last().map_or(self.last_body, |join| join.body);
        tick_events.leaves.iter().for_each(|(body, _)| self.part_with(body));
        self.memos.follow(tick_events, self.last_body);
        tick_events.calls.iter().for_each(|call| self.follow_call(call));
        self.known_keys.follow(tick_events, &self.ticket_keys);
        self.programme.follow(tick_events);
        self.numbering = self.numbering.or(tick_events.numbering);
        self.is_off_air = tick_events.off_air.unwrap_or(self.is_off_air);
    }

    /// Takes from a tick that comes after lost ones what does not depend on those: who may come in, who may give orders,
    /// and that the show is off air. Gives the calls that it has taken.
    pub fn salvage(&mut self, tick_events: &TickEvents) -> Vec<CallRecord> {
        let stands_alone = |call: &&CallRecord| {
            use Action::*;
            call.refused.is_none()
                && matches!(
                    call.action,
                    Remove { .. }
                        | Ban { .. }
                        | Unban { .. }
                        | Doors { .. }
                        | QueueRate(_)
                        | Appoint { .. }
                        | Dismiss { .. }
                        | TicketKeys(_)
                )
        };
        let off_air = |call: &CallRecord| call.cue.filter(|_| call.action.goes_off_air());
        let kept = tick_events.calls.iter().filter(|call| stands_alone(call) || off_air(call).is_some());
        let calls = Vec::from_iter(kept.cloned());
        calls.iter().for_each(|call| self.follow_call(call));
        calls.iter().filter_map(off_air).for_each(|(number, _)| self.programme.go_off_air(number));
        self.known_keys.follow_after_a_loss(tick_events, &self.ticket_keys);
        self.last_body = tick_events.joins.last().map_or(self.last_body, |join| join.body);
        self.is_off_air = tick_events.off_air.unwrap_or(self.is_off_air);
        calls
    }

    /// For a generation that opens after `tick`, with the bodies of a world that has `ended`, and its `show`.
    pub fn move_to(&mut self, tick: quayside_world::Tick, ended: &quayside_world::World, show: &Show) {
        let mut ticket = |body| self.profiles.get_mut(&body).map_or(0, |it| std::mem::take(&mut it.reward));
        let inside = self.players.iter().map(|(&body, &player)| (body, (player, ticket(body)))).collect();
        self.memos.take_over_rewards(inside, ended, show);
        self.memos.end_generation(ended.tick(), show, self.last_body);
        self.players.retain(|&body, _| ended.body(body).is_some());
        self.profiles.retain(|body, _| self.players.contains_key(body));
        self.programme = std::mem::take(&mut self.programme).moved_to(tick);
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
            Action::QueueRate(rate) => self.queue_rate = rate,
            Action::Appoint { ref name, token } => _ = self.stewards.insert(name.clone(), token),
            Action::Dismiss { ref name } => _ = self.stewards.remove(name),
            Action::TicketKeys(ref keys) => self.ticket_keys.clone_from(keys),
            // These are in other fields of the tick events, or change nothing.
            Action::Move { .. }
            | Action::Venue(_)
            | Action::Cue(_)
            | Action::Set(_)
            | Action::Rules(_)
            | Action::Note(_)
            | Action::KeyInFile(_)
            | Action::Abridged { .. }
            | Action::Find(_) => {}
        }
    }

    fn part_with(&mut self, body: &BodyId) {
        let profile = self.profiles.remove(body);
        if let Some(player) = self.players.remove(body) {
            self.memos.note_leaving(*body, player, profile.as_ref());
        }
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
            memos,
            // History has its rate, and not its places.
            waitlist,
            // History has no sessions.
            past: _,
            spectators: _,
            places_held: _,
            places_of_performers: _,
            successors: _,
            restored_through: _,
            absences: _,
            // These follow from the rest, or from the bodies.
            bodies: _,
            by_public_number: _,
            ground: _,
            member_hashes: _,
            // These only guide the next ticks.
            stood_still_from: _,
            plan: _,
            pending: _,
            landings: _,
            cursors: _,
            // Each generation draws its own.
            secret: _,
        } = self;
        let ClusterState {
            closed,
            airing,
            admission: Admission { ticket_keys, numbering, sanctions: _ },
            ..
        } = &**self.open_cluster_state();
        let mut memos = memos.clone();
        leaving
            .iter()
            .for_each(|body| memos.note_leaving(*body, members[body].session.player, profiles.get(body)));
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
            numbering: *numbering,
            known_keys: known_keys.clone(),
            programme: cues.programme(*sealed),
            left_out: None,
            queue_rate: waitlist.rate,
            is_off_air: airing.is_switched_off,
            memos,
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
            numbering,
            known_keys,
            programme,
            left_out,
            queue_rate,
            is_off_air,
            memos,
        } = residents;
        assert_eq!(left_out, None, "a generation would open without some of its bans");
        let ControlState {
            cluster_state: ended,
            sealed,
            members,
            mut past,
            spectators,
            mut waitlist,
            places_held,
            places_of_performers,
            successors,
            restored_through,
            staff,
            bans,
            cursors,
            mut absences,
            // The residents have these, without those who were leaving.
            profiles: _,
            leaving: _,
            last_body: _,
            known_keys: _,
            cues: _,
            memos: _,
            // These follow from the rest, or from the checkpoint.
            bodies: _,
            by_public_number: _,
            ground: _,
            member_hashes: _,
            // Its calls are in the last tick of the history before.
            pending: _,
            // The lots are numbered anew.
            plan: _,
            landings: _,
            // Each generation draws its own.
            secret: _,
            // Gates start anew, and have nobody to tell of.
            stood_still_from: _,
        } = earlier.unwrap_or_else(|| {
            let mut staff = Staff::default();
            staff.stewards = stewards;
            calls.into_iter().for_each(|call| staff.record(call));
            let bans = Bans::carried_over(banned);
            ControlState { staff, bans, restored_through: last_body, ..ControlState::default() }
        });

        waitlist.rate = queue_rate;
        absences.keep_bodies(|body| players.contains_key(&body));
        past.skip(tick.since(sealed));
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
            version: ended.as_ref().map_or(0, |it| it.version + 1).max(tick.0 * VERSIONS_IN_A_TICK),
            lineage,
            rules: RULES_VERSION,
            schedule,
            venue: kept.venue.clone().into(),
            assignment,
            director: DirectorId(0),
            kept,
            kept_hashes: LotHashes::of(full_checkpoint),
            unsynced: None,
            archived: tick,
            head: Head::at(tick, link),
            overloaded: false,
            closed: doors_closed,
            admission: Admission { sanctions: bans.count(), ticket_keys, numbering },
            airing: ended.map_or(Airing::restored(is_off_air), |it| it.airing.clone()),
        };
        ControlState {
            cluster_state: Some(cluster_state.into()),
            sealed: tick,
            plan: PlanId::default(),
            member_hashes,
            members,
            profiles,
            bodies: players.iter().map(|(&body, &player)| (player, body)).collect(),
            by_public_number: players.values().map(|&it| (Numbering::publish(numbering, it), it)).collect(),
            leaving: Default::default(),
            last_body,
            past,
            spectators,
            waitlist,
            places_held,
            places_of_performers,
            successors,
            restored_through,
            pending: PendingChanges::default(),
            ground: None,
            stood_still_from: None,
            staff,
            bans,
            known_keys,
            cues: CueBook::opening(tick, programme),
            landings: Vec::new(),
            secret: None,
            cursors,
            memos,
            absences,
        }
    }
}
