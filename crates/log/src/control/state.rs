//! What the control group's committed entries add up to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quayside_cluster::Address;
use quayside_cluster::cues::CueBook;
use quayside_cluster::protocol::address::DirectorId;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::calls::{Call, CallId, CallRecord};
use quayside_cluster::protocol::control::{ClusterState, Plan, Proposal};
use quayside_cluster::protocol::entry::Entry;
use quayside_cluster::protocol::finality::Checkpoint;
use quayside_cluster::protocol::ids::{Epoch, LotId, PlanId, SessionKey};
use quayside_cluster::protocol::lineage::{ClusterId, Lineage, Start};
use quayside_cluster::protocol::memos::Recorded;
use quayside_cluster::protocol::message::{Admitted, SessionEnd};
use quayside_cluster::protocol::rewards::Settled;
use quayside_cluster::protocol::show::Module;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_cluster::timeouts::JOIN_BELIEVED_FOR;
use quayside_wire::{CueRefusal, NO_BODY, Numbering, PlayerId, Profile, SessionId, Time, Turnaway};
use quayside_world::{
    Access, BodyId, Bounds, Digest, Ground, InputNumber, MemberHash, Passes, Place, PlayerRole,
    TICKS_PER_SECOND, Tick,
};
use serde::{Deserialize, Serialize};

use super::Secret;
use super::bans::Bans;
use super::known_keys::KnownKeys;
use super::memos::Memos;
use super::presence::{AbsenceNews, Absences, Absentee};
use super::queue::{QueueEntry, Waitlist};
use super::rules_cues::Giver;
use super::sessions::PastSessions;
use super::spectators::Spectators;
use super::staff::Staff;
use crate::decode;

/// After an outage, gates have told of all who came in it within this long.
const OUTAGE_TOLD_WITHIN_TICKS: u64 = 120 * quayside_world::TICKS_PER_SECOND;

/// Tickets may name any rectangle. Past this many, the least used starts its lattice again.
const MOST_CURSORS: usize = 1024;
/// Long enough to ask again of another gate and another leader.
const PLACE_HELD_TICKS: u64 = 30 * TICKS_PER_SECOND;

/// One entry of the control group's log. Its leader proposes one at a time, and decides each from all
/// that came before.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ControlEntry {
    /// Of consecutive ticks. Only the first holds any change.
    pub tick_events: Vec<Arc<TickEvents>>,
    /// The sessions of the first tick's joins, in the same order.
    pub sessions: Vec<SessionKey>,
    /// For each area, how many places of its lattice have been given out, with those joins.
    pub cursors: Vec<(Bounds, u64)>,
    /// These take effect after the tick events.
    pub leaving: BTreeMap<BodyId, Departure>,
    /// The sessions for which those bodies make way.
    #[serde(default)]
    pub successors: Vec<SessionKey>,
    /// Each body with the session that has it from now on.
    pub takeovers: Vec<(BodyId, SessionId)>,
    /// Logged so that no copy of their requests, through another gate, is admitted after all. To a banned player the doors
    /// are closed, and their session ends as banned.
    pub turned_away: Vec<(SessionKey, Turnaway)>,
    pub proposals: Vec<(Address, Proposal)>,
    pub calls: Vec<Call>,
    /// Of those whom the calls remove or ban, for the record.
    #[serde(default)]
    pub names: BTreeMap<CallId, String>,
    /// In the first entry that a replica proposes in its life, and whenever it has to part from a copy.
    pub start: Option<Start>,
    /// Spectators' sessions that end, and then those that begin, each in the place of its player's last.
    #[serde(default)]
    pub spectators_leaving: BTreeMap<PlayerId, Departure>,
    #[serde(default)]
    pub spectators: Vec<SessionKey>,
    /// In a generation's first entry.
    #[serde(default)]
    pub secret: Option<Secret>,
    /// Places in the queue that are given, changed or taken away, before the tick events.
    #[serde(default)]
    pub queue: Vec<(PlayerId, Option<QueueEntry>)>,
    #[serde(default)]
    pub absences: AbsenceNews,
    /// Its calls must get the answers that they had: cues were dated otherwise, and moves refused otherwise.
    pub precedes_format_6: bool,
    /// So must an order to go off air, which a full sheet of cues refused.
    pub precedes_format_8: bool,
}

impl ControlEntry {
    pub fn of(entry: &Entry) -> ControlEntry {
        if entry.data.is_empty() { ControlEntry::default() } else { decode(&entry.data) }
    }

    /// Whether it may change what a gate is told of some session. It names every field, so that a new one cannot be forgotten.
    pub fn concerns_a_session(&self) -> bool {
        let ControlEntry {
            tick_events,
            sessions,
            leaving,
            successors: _,
            takeovers,
            turned_away,
            calls,
            names: _,
            spectators_leaving,
            spectators,
            queue,
            cursors: _,
            absences: _,
            proposals: _,
            start: _,
            secret: _,
            precedes_format_6: _,
            precedes_format_8: _,
        } = self;
        let counts = [
            sessions.len(),
            leaving.len(),
            takeovers.len(),
            turned_away.len(),
            calls.len(),
            spectators_leaving.len(),
            spectators.len(),
            queue.len(),
        ];
        counts.into_iter().chain(tick_events.iter().map(|it| it.leaves.len())).any(|count| count > 0)
    }
}

/// Why a body leaves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Departure {
    Left,
    ShownOut,
    Removed,
    Banned,
    /// Its new session found too few input numbers left, and is to get a new body.
    OutOfNumbers,
    /// Its player has shown a ticket for another role, and is to get a new body.
    NewRole,
    /// A session was resumed with a lesser ticket. Its player may join again with that.
    Demoted,
}

impl Departure {
    /// None if the session goes on.
    fn end(self, body: BodyId, epoch: Epoch) -> Option<SessionEnd> {
        match self {
            Departure::Left => Some(SessionEnd::Left(body, epoch)),
            Departure::ShownOut | Departure::Demoted => Some(SessionEnd::ShownOut(body, epoch)),
            Departure::NewRole => Some(SessionEnd::Replaced(body, epoch)),
            Departure::Removed => Some(SessionEnd::Removed(body, epoch)),
            Departure::Banned => Some(SessionEnd::Banned(Some((body, epoch)))),
            Departure::OutOfNumbers => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Member {
    pub session: SessionKey,
    pub epoch: Epoch,
    pub since: Tick,
    pub lot: LotId,
}

/// What has been accepted since the last seal, and goes into the next tick's events.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PendingChanges {
    pub takers: BTreeMap<BodyId, LotId>,
    pub reassign: bool,
    pub rebuilt: bool,
    pub announced: Vec<(Tick, Digest)>,
    pub calls: Vec<CallRecord>,
    pub relocations: BTreeMap<BodyId, (Place, i32)>,
    #[serde(default)]
    pub modules: Vec<Module>,
    #[serde(default)]
    pub off_air: Option<bool>,
    #[serde(default)]
    pub renamed: Option<ClusterId>,
    #[serde(default)]
    pub memos: Option<Recorded>,
    #[serde(default)]
    pub rewards: Option<Settled>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ControlState {
    /// None until tick 1 is sealed.
    pub cluster_state: Option<Arc<ClusterState>>,
    pub sealed: Tick,
    pub plan: PlanId,
    pub member_hashes: Vec<MemberHash>,
    pub members: BTreeMap<BodyId, Member>,
    /// Of those members whose tickets gave a role, a name or a look.
    pub profiles: BTreeMap<BodyId, Profile>,
    /// Each player's one body, until it has gone.
    #[serde(skip)]
    pub bodies: BTreeMap<PlayerId, BodyId>,
    /// The same players, by their public numbers.
    #[serde(skip)]
    pub by_public_number: BTreeMap<PlayerId, PlayerId>,
    /// Still members, until their shards have closed them and their last input has been applied.
    pub leaving: BTreeSet<BodyId>,
    pub last_body: BodyId,
    pub past: PastSessions,
    /// The bodies up to this one were restored from history, which has no sessions. Theirs count as the first epoch.
    #[serde(default)]
    pub restored_through: BodyId,
    pub pending: PendingChanges,
    /// Of the cluster state's venue, once a steward has moved someone. It is slow to make.
    #[serde(skip)]
    pub ground: Option<Arc<Ground>>,
    /// When the first tick of this schedule would have begun by the one before.
    #[serde(skip)]
    pub stood_still_from: Option<Time>,
    pub staff: Staff,
    pub bans: Bans,
    #[serde(default)]
    pub known_keys: KnownKeys,
    pub cues: CueBook,
    pub(super) landings: Vec<(LotId, Bounds)>,
    pub(super) cursors: Vec<(Bounds, u64)>,
    #[serde(default)]
    pub spectators: Spectators,
    /// Of its receipts. It never leaves the group.
    #[serde(default)]
    pub secret: Option<Secret>,
    /// Players who are in, and whose body must make way for a new one. Each has so many ticks to take it once the old has gone.
    #[serde(default)]
    pub places_held: BTreeMap<PlayerId, u64>,
    /// Those of them whose last body was a performer's, and whose place may so be beyond the capacity.
    #[serde(default)]
    pub places_of_performers: BTreeSet<PlayerId>,
    /// The session that has asked for such a place. Its player is inside, though it has no body yet.
    #[serde(default)]
    pub successors: BTreeMap<PlayerId, SessionId>,
    #[serde(default)]
    pub waitlist: Waitlist,
    #[serde(default)]
    pub memos: Memos,
    #[serde(default)]
    pub absences: Absences,
}

impl ControlState {
    pub fn restore(summary: &[u8]) -> ControlState {
        let mut state: ControlState = decode(summary);
        state.bodies = state.members.iter().map(|(&body, member)| (member.session.player, body)).collect();
        state.index_public_numbers();
        state.waitlist.index();
        state
    }

    pub fn public_number(&self, player: PlayerId) -> PlayerId {
        Numbering::publish(self.cluster_state.as_ref().and_then(|it| it.admission.numbering), player)
    }

    pub(super) fn index_public_numbers(&mut self) {
        self.by_public_number =
            self.bodies.keys().map(|&player| (self.public_number(player), player)).collect();
    }

    /// None unless the session has begun, and has not ended.
    pub fn body_of(&self, session: SessionKey) -> Option<BodyId> {
        let body = self.bodies.get(&session.player)?;
        (self.members[body].session == session && !self.leaving.contains(body)).then_some(*body)
    }

    /// Whether it has begun or been turned away, as far as that is remembered.
    pub fn has_decided(&self, session: SessionKey) -> bool {
        self.body_of(session).is_some() || self.spectators.has(session) || self.past.end_of(session).is_some()
    }

    /// How a session has ended of which there is no record. One from before a restore may still ask for its answers.
    pub fn end_of_unknown(&self, session: SessionKey) -> SessionEnd {
        let restored = self.bodies.get(&session.player).filter(|&&body| body <= self.restored_through);
        restored.map_or(SessionEnd::Unknown, |&body| SessionEnd::Lost(body))
    }

    /// The last tick in which a session of this player's began or ended, as far as that is remembered.
    pub fn last_change(&self, player: PlayerId) -> Option<Tick> {
        let joined = self.bodies.get(&player).map(|body| self.members[body].since);
        joined.max(self.spectators.since(player)).max(self.past.last_end(player))
    }

    pub fn admitted(&self, body: BodyId, last_input: InputNumber) -> Admitted {
        let Member { session, epoch, since, .. } = self.members[&body];
        let follows_a_restore = body <= self.restored_through && epoch == Epoch(1);
        let (role, passes) = (self.role_of(body), self.passes_of(body));
        Admitted { session, body, epoch, since, last_input, role, passes, follows_a_restore }
    }

    /// By its newest ticket.
    pub fn passes_of(&self, body: BodyId) -> Passes {
        self.profiles.get(&body).map(|profile| profile.passes).unwrap_or_default()
    }

    pub fn role_of(&self, body: BodyId) -> PlayerRole {
        self.profiles.get(&body).map(|profile| profile.role).unwrap_or_default()
    }

    /// By its ticket. Only lanes know what passes a show's rules have given it.
    pub fn access_of(&self, body: BodyId) -> Access {
        self.profiles.get(&body).map_or(PlayerRole::default().into(), Profile::access)
    }

    /// Whether another id with the same number has a body. That takes two hashes that are equal by chance.
    pub fn is_anothers(&self, player: PlayerId, profile: &Profile) -> bool {
        let theirs = || self.profiles.get(self.bodies.get(&player)?);
        profile.login.is_some() && theirs().is_some_and(|it| it.login != profile.login)
    }

    pub fn cursor(&self, area: Bounds) -> u64 {
        self.cursors.iter().find(|&&(known, _)| known == area).map_or(0, |&(_, cursor)| cursor)
    }

    /// The lot of a body that joins here.
    pub fn landing(&self, place: Place) -> LotId {
        let distance = |area: Bounds| {
            let gap = |at: i32, min: i32, max: i32| i128::from(at.abs_diff(at.min(max).max(min))).pow(2);
            gap(place.x, area.min.x, area.max.x) + gap(place.y, area.min.y, area.max.y)
        };
        self.landings.iter().min_by_key(|&&(_, area)| distance(area)).map_or(LotId(0), |&(lot, _)| lot)
    }

    pub fn apply(&mut self, control_entry: &ControlEntry) {
        self.apply_noting_seals(control_entry, |_| {});
    }

    pub fn apply_noting_seals(&mut self, control_entry: &ControlEntry, mut note: impl FnMut(&ControlState)) {
        control_entry.queue.iter().for_each(|&(player, entry)| self.waitlist.set(player, entry));
        self.absences.follow(&control_entry.absences);
        for tick_events in &control_entry.tick_events {
            self.seal(tick_events, &control_entry.sessions);
            note(self);
        }
        self.cues.precedes_format_6 = control_entry.precedes_format_6;
        self.cues.precedes_format_8 = control_entry.precedes_format_8;
        self.secret = self.secret.or(control_entry.secret);
        if let Some(start) = control_entry.start {
            let is_renamed = start.copy_of == Some(self.lineage().cluster);
            self.revise(|cluster_state| cluster_state.lineage.add(start));
            self.pending.renamed = is_renamed.then(|| self.lineage().cluster).or(self.pending.renamed);
        }
        for &(area, cursor) in &control_entry.cursors {
            self.cursors.retain(|&(known, _)| known != area);
            self.cursors.insert(0, (area, cursor));
            self.cursors.truncate(MOST_CURSORS);
        }
        self.end_sessions(control_entry);
        for (from, proposal) in &control_entry.proposals {
            self.consider(*from, proposal);
        }
        control_entry.calls.iter().for_each(|call| self.apply_call(call, control_entry));
    }

    pub(super) fn begin_leaving(&mut self, body: BodyId, departure: Departure) {
        let Some(&Member { session, epoch, .. }) = self.members.get(&body) else { return };
        let makes_way =
            matches!(departure, Departure::NewRole | Departure::OutOfNumbers | Departure::Demoted);
        if makes_way && !self.leaving.contains(&body) {
            self.places_held.insert(session.player, PLACE_HELD_TICKS);
            // The leader has weighed a demotion already.
            if self.role_of(body) == PlayerRole::Performer && !matches!(departure, Departure::Demoted) {
                self.places_of_performers.insert(session.player);
            }
        }
        if self.leaving.insert(body)
            && let Some(end) = departure.end(body, epoch)
        {
            self.end_session(session, end);
        }
    }

    /// For a player who is between two bodies: frees their place, and ends the session that waits for it.
    pub(super) fn give_up_place(&mut self, player: PlayerId, end: SessionEnd) {
        self.places_held.remove(&player);
        let successor = self.successors.remove(&player).map(|id| SessionKey { player, id });
        if let Some(session) = successor.filter(|&it| !self.has_decided(it)) {
            self.end_session(session, end);
        }
    }

    /// Ends the player's session as a spectator, if they have one.
    pub(super) fn stop_watching(&mut self, player: PlayerId, departure: Departure) {
        self.absences.forget(Absentee::Spectator(player));
        if let Some((session, end)) = self.spectators.end(player).zip(departure.end(NO_BODY, Epoch(0))) {
            self.end_session(session, end);
        }
    }

    fn end_sessions(&mut self, control_entry: &ControlEntry) {
        control_entry.leaving.iter().for_each(|(&body, &departure)| self.begin_leaving(body, departure));
        let successors =
            control_entry.successors.iter().filter(|it| self.places_held.contains_key(&it.player));
        self.successors.extend(successors.map(|it| (it.player, it.id)));
        for &(body, id) in &control_entry.takeovers {
            let member = self.members.get_mut(&body).expect("only members are taken over");
            let Member { session, epoch, .. } = *member;
            // A body runs out of input numbers long before it could run out of epochs.
            (member.session.id, member.epoch) = (id, Epoch(epoch.0.saturating_add(1)));
            self.end_session(session, SessionEnd::Replaced(body, epoch));
        }
        for (&player, &departure) in &control_entry.spectators_leaving {
            self.stop_watching(player, departure);
        }
        for &session in &control_entry.spectators {
            if let Some(older) = self.spectators.end(session.player) {
                self.end_session(older, SessionEnd::Replaced(NO_BODY, Epoch(0)));
            }
            self.spectators.begin(self.sealed, session);
        }
        for &(session, why) in &control_entry.turned_away {
            let is_banned = self.bans.has(session.player);
            let end = if is_banned { SessionEnd::Banned(None) } else { SessionEnd::TurnedAway(why) };
            self.end_session(session, end);
        }
    }

    fn end_session(&mut self, session: SessionKey, end: SessionEnd) {
        let time = self.open_cluster_state().schedule.start_of(self.sealed);
        self.past.end((self.sealed, time), session, end);
    }

    /// When it began, if gates may still have to tell of those who came in it.
    fn recent_outage(&self) -> Option<Time> {
        let restarted = self.cluster_state.as_ref()?.schedule.tick;
        self.stood_still_from.filter(|_| self.sealed < restarted + OUTAGE_TOLD_WITHIN_TICKS)
    }

    /// A gate's word of when a player came is not believed of any earlier time, as the log would have heard of them since.
    pub fn earliest_untold_hello(&self, asked: Time) -> Time {
        let next = self.cluster_state.as_ref().map(|it| it.schedule.start_of(self.sealed.next()));
        next.into_iter().chain(self.recent_outage()).fold(asked, Time::min) - JOIN_BELIEVED_FOR
    }

    /// Whether a session of the player's may have ended after `time`.
    pub fn may_have_left_since(&self, player: PlayerId, time: Time) -> bool {
        let schedule = self.cluster_state.as_ref().map(|it| it.schedule);
        schedule.and_then(|it| self.past.time_of_last_end(player, it)).is_some_and(|ended| ended >= time)
    }

    fn seal(&mut self, tick_events: &TickEvents, sessions: &[SessionKey]) {
        assert_eq!(tick_events.tick, self.sealed.next(), "ticks are sealed in order");
        self.sealed = tick_events.tick;
        self.pending = PendingChanges::default();
        self.member_hashes.clone_from(&tick_events.member_hashes);
        match (&self.cluster_state, tick_events.schedule) {
            (None, _) => self.cluster_state = Some(opening(tick_events).into()),
            (Some(before), Some(schedule)) => {
                let from = before.schedule.start_of(schedule.tick);
                self.stood_still_from = Some(self.recent_outage().map_or(from, |earlier| earlier.min(from)));
                self.revise(|cluster_state| cluster_state.schedule = schedule)
            }
            (Some(_), None) => {}
        }
        if tick_events.numbering.is_some() {
            self.revise(|cluster_state| cluster_state.admission.numbering = tick_events.numbering);
            self.index_public_numbers();
        }
        for handoff in &tick_events.handoffs {
            for body in &handoff.bodies {
                self.members.get_mut(body).expect("only members are handed off").lot = handoff.taker;
            }
        }
        for (join, &session) in tick_events.joins.iter().zip(sessions) {
            assert!(join.body > self.last_body, "a body's id is never used again");
            self.last_body = join.body;
            self.members.insert(
                join.body,
                Member { session, epoch: Epoch(0), since: tick_events.tick, lot: join.lot },
            );
            assert_eq!(
                self.bodies.insert(session.player, join.body),
                None,
                "a player has one body at a time"
            );
            self.by_public_number.insert(self.public_number(session.player), session.player);
            self.waitlist.set(session.player, None);
            self.past.charge_for(tick_events.tick, session.player, join.body);
        }
        follow_profiles(&mut self.profiles, tick_events);
        for (body, _) in &tick_events.leaves {
            assert!(self.leaving.remove(body), "a body goes only after its leaving is logged");
            let member = self.members.remove(body).expect("only members leave");
            self.bodies.remove(&member.session.player);
            self.absences.forget(Absentee::Body(*body));
            self.memos.note_leaving(*body, member.session.player, self.profiles.remove(body).as_ref());
            self.by_public_number.remove(&self.public_number(member.session.player));
        }
        self.memos.follow(tick_events, self.last_body);
        self.places_held.retain(|player, ticks| match self.bodies.get(player) {
            Some(body) => self.leaving.contains(body),
            None => ticks.checked_sub(1).map(|left| *ticks = left).is_some(),
        });
        self.successors.retain(|player, _| self.places_held.contains_key(player));
        self.places_of_performers.retain(|player| self.places_held.contains_key(player));
        self.staff.note_seal();
        self.past.forget_old(tick_events.tick);
        if let Some(cluster_state) = &self.cluster_state {
            self.known_keys.follow(tick_events, &cluster_state.admission.ticket_keys);
        }
        self.cues.seal(tick_events);
    }

    /// Whether a proposal would change anything now. One that would not is not worth an entry.
    pub fn would_apply(&self, from: Address, proposal: &Proposal) -> bool {
        let Some(cluster_state) = &self.cluster_state else { return false };
        let from_leading_director = from == Address::Director(cluster_state.director);
        match proposal {
            Proposal::Lead { instead_of } => {
                matches!(from, Address::Director(_))
                    && !from_leading_director
                    && *instead_of == cluster_state.director
            }
            Proposal::Plan(_) => from_leading_director,
            Proposal::Overloaded(overloaded) => {
                from_leading_director && *overloaded != cluster_state.overloaded
            }
            Proposal::Kept { checkpoint, .. } => {
                (cluster_state.kept.tick.next()..=self.sealed).contains(&checkpoint.tick)
            }
            Proposal::Unsynced { checkpoint, .. } => {
                (cluster_state.latest().tick.next()..=self.sealed).contains(&checkpoint.tick)
            }
            Proposal::Archived(tick, _) => (cluster_state.archived.next()..=self.sealed).contains(tick),
            Proposal::Tuned(tuning) => {
                matches!(from, Address::Archive(archive) if cluster_state.airing.is_changed_by(archive, *tuning))
            }
            Proposal::Cue(cue) => self.body_of(cue.session).is_some_and(|body| {
                self.role_of(body) == PlayerRole::Performer && self.cues.sheet().awaits_verdict(body, cue)
            }),
        }
    }

    fn consider(&mut self, from: Address, proposal: &Proposal) {
        match proposal {
            _ if !self.would_apply(from, proposal) => {}
            Proposal::Lead { .. } => {
                if let Address::Director(director) = from {
                    self.revise(|cluster_state| cluster_state.director = director);
                }
            }
            Proposal::Plan(plan) => self.adopt(plan),
            Proposal::Overloaded(overloaded) => {
                self.revise(|cluster_state| cluster_state.overloaded = *overloaded)
            }
            Proposal::Kept { checkpoint, digests, hashes } => {
                self.take_in_final(checkpoint, digests);
                self.revise(|cluster_state| {
                    cluster_state.kept = checkpoint.on(&cluster_state.venue.terrain).into();
                    cluster_state.kept_hashes = hashes.clone();
                    cluster_state.unsynced.take_if(|(later, _)| later.tick <= checkpoint.tick);
                });
            }
            Proposal::Unsynced { checkpoint, digests, hashes } => {
                self.take_in_final(checkpoint, digests);
                self.revise(|it| {
                    it.unsynced = Some((checkpoint.on(&it.venue.terrain).into(), hashes.clone()))
                });
            }
            Proposal::Archived(tick, head) => self.revise(|it| (it.archived, it.head) = (*tick, *head)),
            Proposal::Tuned(tuning) => {
                let Address::Archive(archive) = from else { return };
                let ClusterState { kept, airing, .. } = &**self.open_cluster_state();
                // A world that opens with a broadcast has it from its first tick.
                let sealed = if kept.tick == Tick::OPENING { kept.tick } else { self.sealed };
                let earlier = airing.clone();
                self.revise(|cluster_state| cluster_state.airing.tune(archive, *tuning, sealed));
                let airing = &self.open_cluster_state().airing;
                if airing.is_switched_from(&earlier) {
                    self.pending.off_air = Some(airing.is_switched_off);
                }
            }
            Proposal::Cue(cue) if self.check_reaches_rules(&cue.draft, Giver::Performer).is_err() => {
                self.cues.refuse_performer(self.bodies[&cue.session.player], cue, CueRefusal::NotAllowed)
            }
            Proposal::Cue(cue) => {
                self.cues.hear_performer(self.sealed, self.bodies[&cue.session.player], cue)
            }
        }
    }

    /// Records what a checkpoint tells of final state, unless a later one has told it.
    fn take_in_final(&mut self, checkpoint: &Checkpoint, digests: &[Digest]) {
        let recorded = self.open_cluster_state().latest().tick;
        if checkpoint.tick > recorded {
            let unrecorded =
                recorded.next().through(checkpoint.tick).rev().zip(digests.iter().rev().copied());
            self.pending.memos = self.memos.news_in(checkpoint);
            self.pending.rewards = self.memos.rewards.news_in(checkpoint);
            self.pending.announced.extend(unrecorded);
            self.pending.announced.sort_unstable_by_key(|&(tick, _)| tick);
        }
    }

    fn adopt(&mut self, plan: &Plan) {
        // One by which nothing changes hands is no event, so a small crowd that only stands can be left out of the store.
        if plan.assignment.is_some() || !plan.handoffs.is_empty() || self.cues.precedes_format_6 {
            self.plan.0 += 1;
        }
        let latest = &self.open_cluster_state().assignment;
        let follows = |assignment: &&Assignment| {
            assignment.id.0 == latest.id.0 + 1 && assignment.by_lot.len() >= latest.by_lot.len()
        };
        if let Some(assignment) = plan.assignment.as_ref().filter(follows) {
            self.pending.reassign = true;
            self.revise(|cluster_state| cluster_state.assignment = assignment.clone());
        }
        let lots = self.open_cluster_state().assignment.by_lot.len();
        let moves = plan
            .handoffs
            .iter()
            .filter(|handoff| handoff.taker.index() < lots && handoff.taker != handoff.giver);
        for handoff in moves {
            for body in &handoff.bodies {
                if self.members.get(body).is_some_and(|member| member.lot == handoff.giver) {
                    self.pending.takers.entry(*body).or_insert(handoff.taker);
                }
            }
        }
        if !plan.landings.is_empty() {
            self.landings = plan.landings.iter().filter(|(lot, _)| lot.index() < lots).copied().collect();
        }
    }

    pub fn lineage(&self) -> Lineage {
        self.cluster_state.as_ref().map(|cluster_state| cluster_state.lineage).unwrap_or_default()
    }

    pub fn open_cluster_state(&self) -> &Arc<ClusterState> {
        self.cluster_state.as_ref().expect("the world has opened")
    }

    pub(super) fn revise(&mut self, change: impl FnOnce(&mut ClusterState)) {
        let cluster_state = Arc::make_mut(self.cluster_state.as_mut().expect("the world has opened"));
        change(cluster_state);
        cluster_state.version += 1;
    }
}

pub(super) fn follow_profiles(profiles: &mut BTreeMap<BodyId, Profile>, tick_events: &TickEvents) {
    profiles.extend(tick_events.profiles.iter().cloned());
    tick_events.passes.iter().for_each(|&(body, passes)| profiles.entry(body).or_default().passes = passes);
}

fn opening(tick_events: &TickEvents) -> ClusterState {
    let (Some(rules), Some(schedule), Some(venue)) =
        (tick_events.rules, tick_events.schedule, &tick_events.venue)
    else {
        panic!("the first tick's events open the world");
    };
    ClusterState {
        version: 1,
        lineage: Lineage::default(),
        rules,
        schedule,
        venue: venue.clone().into(),
        assignment: Assignment::default(),
        director: DirectorId(0),
        kept: Checkpoint::opening(venue.clone()).into(),
        kept_hashes: Default::default(),
        unsynced: None,
        archived: Tick::OPENING,
        head: Default::default(),
        overloaded: false,
        closed: false,
        airing: Default::default(),
        admission: Default::default(),
    }
}
