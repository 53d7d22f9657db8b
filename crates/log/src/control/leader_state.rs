//! What only the control group's leader does: it decides what goes into each entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_cluster::protocol::calls::LeaderTime;
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::tick_events::{Handoff, Join, TickEvents};
use quayside_cluster::{Address, Event, Outbox};
use quayside_wire::{Numbering, PlayerId, Time};
use quayside_world::{BodyId, MemberHash, RULES_VERSION, TICKS_PER_SECOND};

use super::call_queue::CallQueue;
use super::confirmations::Confirmations;
use super::pace::Due;
use super::rewards::Circumstances;
use super::session_manager::SessionManager;
use super::state::{ControlEntry, ControlState};
use super::ushers::Ushers;
use crate::{Job, Settings};

const MOST_PROPOSALS: usize = 64;
/// The most proposals from gates that may wait. Gates are trusted least, and must not crowd out a director's.
const MOST_FROM_GATES: usize = 16;

#[derive(Debug, Default)]
pub struct LeaderState {
    pub session_manager: SessionManager,
    pub calls: CallQueue,
    pub confirmations: Confirmations,
    ushers: Ushers,
    proposals: Vec<(Address, Proposal)>,
    queue_reported: Option<Event>,
    /// An entry is on its way.
    in_flight: bool,
}

impl LeaderState {
    pub fn receive(&mut self, from: Address, mut proposal: Proposal) {
        if let Proposal::Plan(plan) = &mut proposal {
            plan.headcount
                .take()
                .iter()
                .for_each(|headcount| self.session_manager.areas.landings.recount(headcount));
            self.ushers.hear(std::mem::take(&mut plan.stragglers));
        }
        let most = if matches!(from, Address::Gate(_)) { MOST_FROM_GATES } else { MOST_PROPOSALS };
        let proposal = (from, proposal);
        if self.proposals.len() < most && self.proposals.last() != Some(&proposal) {
            self.proposals.push(proposal);
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.in_flight
    }

    /// The next entry, if there is anything to log. It must then be proposed.
    pub fn next_entry(
        &mut self,
        now: LeaderTime,
        due: Option<Due>,
        state: &ControlState,
        settings: &Settings,
    ) -> Option<ControlEntry> {
        self.proposals.retain(|(from, proposal)| state.would_apply(*from, proposal));
        let mut control_entry =
            ControlEntry { proposals: std::mem::take(&mut self.proposals), ..ControlEntry::default() };
        if let Some(due) = due {
            let first = match state.cluster_state {
                None => opening(settings),
                Some(_) => self.next_tick_events(now.time, state, settings, &mut control_entry),
            };
            let unchanged = TickEvents {
                plan: first.plan,
                member_hashes: first.member_hashes.clone(),
                ..TickEvents::default()
            };
            let later =
                first.tick.next().through(due.through).map(|tick| TickEvents { tick, ..unchanged.clone() });
            let first = TickEvents { schedule: due.schedule, ..first };
            control_entry.tick_events = std::iter::once(first).chain(later).map(Arc::new).collect();
        } else if control_entry.proposals.is_empty() && now.time < self.calls.due() {
            return None;
        }
        control_entry.calls = self.calls.for_the_next_entry(now, state, &control_entry.successors);
        control_entry.names = control_entry
            .calls
            .iter()
            .filter_map(|call| Some((call.id, state.name_to_record(call)?)))
            .collect();
        self.in_flight = true;
        Some(control_entry)
    }

    pub fn committed(&mut self, state: &ControlState, out: &mut Outbox<Job>) {
        assert!(std::mem::take(&mut self.in_flight), "a leader's entries are all its own");
        self.session_manager.committed(state, out);
        self.calls.queue = self.session_manager.queue.figures(&state.waitlist);
        let queue = Event::Queue { waiting: self.calls.queue.waiting, rate: self.calls.queue.rate };
        if state.sealed.0.is_multiple_of(TICKS_PER_SECOND) && self.queue_reported.as_ref() != Some(&queue) {
            out.note(self.queue_reported.insert(queue).clone());
        }
        self.calls.committed(state, out);
    }

    fn next_tick_events(
        &mut self,
        now: Time,
        state: &ControlState,
        settings: &Settings,
        control_entry: &mut ControlEntry,
    ) -> TickEvents {
        let (cluster_state, gone) =
            (state.open_cluster_state(), self.session_manager.dismiss(state, control_entry));
        let mut tick_events = TickEvents {
            handoffs: handoffs(state, &gone),
            leaves: gone.iter().map(|body| (*body, state.members[body].lot)).collect(),
            assignment: state.pending.reassign.then(|| cluster_state.assignment.clone()),
            announced: state.pending.announced.clone(),
            renamed: state.pending.renamed,
            numbering: cluster_state.admission.numbering.is_none().then(|| draw_numbering(state, settings)),
            ..state.answered_calls()
        };
        let in_force = &cluster_state.admission.ticket_keys;
        state.known_keys.record_in(&mut tick_events, in_force, settings.tickets.key_in_file());
        self.session_manager.admit(now, state, settings, control_entry, &mut tick_events);
        let areas = &mut self.session_manager.areas;
        self.ushers.show_out(state, &mut areas.landings, &mut tick_events.relocations);
        areas.look_around(state);
        tick_events.players = control_entry.sessions.iter().map(|session| session.player).collect();
        tick_events.memos = state.memos.events_for(&tick_events, state.pending.memos.clone());
        let (settled, is_halted) = (state.pending.rewards.clone(), state.are_rules_halted());
        let circumstances = Circumstances { bodies: &state.bodies, settled, is_halted };
        tick_events.rewards =
            self.session_manager.rewards.events_for(&state.memos.rewards, &tick_events, circumstances);
        tick_events.member_hashes = member_hashes_after(
            &tick_events,
            state.member_hashes.clone(),
            cluster_state.assignment.by_lot.len(),
        );
        tick_events
    }
}

impl ControlState {
    /// The next tick's events, as far as they follow from calls and cues that have been answered already.
    pub fn answered_calls(&self) -> TickEvents {
        TickEvents {
            tick: self.sealed.next(),
            plan: self.plan,
            relocations: relocations(self),
            venue: self.pending.rebuilt.then(|| self.open_cluster_state().venue.without_terrain()),
            cues: self.cues.unrecorded().to_vec(),
            set: self.cues.set_change(),
            calls: self.pending.calls.clone(),
            modules: self.pending.modules.clone(),
            off_air: self.pending.off_air,
            ..TickEvents::default()
        }
    }
}

fn opening(settings: &Settings) -> TickEvents {
    let tick = quayside_world::Tick::OPENING.next();
    TickEvents {
        tick,
        rules: Some(RULES_VERSION),
        venue: Some(settings.venue.clone()),
        ..TickEvents::default()
    }
}

fn draw_numbering(state: &ControlState, settings: &Settings) -> Numbering {
    let known = state.bodies.keys().chain(state.bans.banned.keys()).chain(state.places_held.keys()).copied();
    Numbering::new(&settings.secret, known.chain(state.spectators.from(PlayerId(0)).map(|it| it.player)))
}

fn handoffs(state: &ControlState, gone: &[BodyId]) -> Vec<Handoff> {
    let mut moves = BTreeMap::<(LotId, LotId), Vec<BodyId>>::new();
    for (&body, &taker) in state.pending.takers.iter().filter(|(body, _)| gone.binary_search(body).is_err()) {
        moves.entry((state.members[&body].lot, taker)).or_default().push(body);
    }
    moves.into_iter().map(|((giver, taker), bodies)| Handoff { giver, taker, bodies }).collect()
}

fn relocations(state: &ControlState) -> Vec<Join> {
    let staying = state.pending.relocations.iter().filter(|(body, _)| !state.leaving.contains(body));
    let arrival = |(&body, &(place, elevation))| {
        let lot = state.pending.takers.get(&body).copied().unwrap_or(state.members[&body].lot);
        Join { body, place, elevation, lot, role: state.role_of(body) }
    };
    staying.map(arrival).collect()
}

fn member_hashes_after(
    tick_events: &TickEvents,
    mut member_hashes: Vec<MemberHash>,
    lots: usize,
) -> Vec<MemberHash> {
    member_hashes.resize(lots, MemberHash::default());
    for Handoff { giver, taker, bodies } in &tick_events.handoffs {
        member_hashes[giver.index()] =
            bodies.iter().fold(member_hashes[giver.index()], |member_hash, &body| member_hash - body);
        member_hashes[taker.index()] =
            bodies.iter().fold(member_hashes[taker.index()], |member_hash, &body| member_hash + body);
    }
    for join in &tick_events.joins {
        member_hashes[join.lot.index()] = member_hashes[join.lot.index()] + join.body;
    }
    for &(body, lot) in &tick_events.leaves {
        member_hashes[lot.index()] = member_hashes[lot.index()] - body;
    }
    member_hashes.truncate(
        member_hashes.iter().rposition(|member_hash| !member_hash.is_empty()).map_or(0, |last| last + 1),
    );
    member_hashes
}
