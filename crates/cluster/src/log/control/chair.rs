//! What only the control group's leader does: it decides what goes into each entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_world::{BodyId, RULES_VERSION, Roster};

use super::call_queue::CallQueue;
use super::door::Door;
use super::pace::Due;
use super::state::{Minutes, State};
use crate::control::{Handoff, Join, LotId, Orders, Proposal};
use crate::log::{Job, Settings};
use crate::{Address, Outbox};

const MOST_PROPOSALS: usize = 64;
/// The most proposals from gates that may wait. Gates are trusted least, and must not crowd out a director's.
const MOST_FROM_GATES: usize = 16;

#[derive(Debug, Default)]
pub struct Chair {
    pub door: Door,
    pub calls: CallQueue,
    proposals: Vec<(Address, Proposal)>,
    /// An entry is on its way.
    in_flight: bool,
}

impl Chair {
    pub fn receive(&mut self, from: Address, mut proposal: Proposal) {
        if let Proposal::Plan(plan) = &mut proposal
            && let Some(headcount) = plan.headcount.take()
        {
            self.door.landings.recount(&headcount);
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
    pub fn draw_up(&mut self, due: Option<Due>, state: &State, settings: &Settings) -> Option<Minutes> {
        self.proposals.retain(|(from, proposal)| state.would_heed(*from, proposal));
        let mut minutes = Minutes { proposals: std::mem::take(&mut self.proposals), ..Minutes::default() };
        minutes.calls = self.calls.for_the_next_entry();
        if let Some(due) = due {
            let first = match state.notice {
                None => opening(settings),
                Some(_) => self.next_orders(state, settings.capacity, &mut minutes),
            };
            let unchanged = Orders { plan: first.plan, rosters: first.rosters.clone(), ..Orders::default() };
            let later =
                first.tick.next().through(due.through).map(|tick| Orders { tick, ..unchanged.clone() });
            let first = Orders { schedule: due.schedule, ..first };
            minutes.orders = std::iter::once(first).chain(later).map(Arc::new).collect();
        } else if minutes.proposals.is_empty() && minutes.calls.is_empty() {
            return None;
        }
        self.in_flight = true;
        Some(minutes)
    }

    pub fn committed(&mut self, state: &State, out: &mut Outbox<Job>) {
        assert!(std::mem::take(&mut self.in_flight), "a leader's entries are all its own");
        self.door.committed(state, out);
        self.calls.committed(state, out);
    }

    fn next_orders(&mut self, state: &State, capacity: u32, minutes: &mut Minutes) -> Orders {
        let (notice, gone) = (state.open_notice(), self.door.dismiss(state, minutes));
        let mut orders = Orders {
            handoffs: handoffs(state, &gone),
            leaves: gone.iter().map(|body| (*body, state.members[body].lot)).collect(),
            cast: state.agenda.recast.then(|| notice.cast.clone()),
            announced: state.agenda.announced.clone(),
            ..state.answered_calls()
        };
        self.door.admit(state, capacity, minutes, &mut orders);
        orders.players = minutes.sessions.iter().map(|session| session.player).collect();
        orders.rosters = rosters_after(&orders, state.rosters.clone(), notice.cast.roles.len());
        orders
    }
}

impl State {
    /// The next tick's orders, as far as they follow from calls and cues that have been answered already.
    pub fn answered_calls(&self) -> Orders {
        Orders {
            tick: self.sealed.next(),
            plan: self.plan,
            relocations: relocations(self),
            venue: self.agenda.rebuilt.then(|| self.open_notice().venue.without_terrain()),
            cues: self.cues.unrecorded().to_vec(),
            set: self.cues.set_change(),
            calls: self.agenda.calls.clone(),
            ..Orders::default()
        }
    }
}

fn opening(settings: &Settings) -> Orders {
    let tick = quayside_world::Tick::OPENING.next();
    Orders { tick, rules: Some(RULES_VERSION), venue: Some(settings.venue.clone()), ..Orders::default() }
}

fn handoffs(state: &State, gone: &[BodyId]) -> Vec<Handoff> {
    let mut moves = BTreeMap::<(LotId, LotId), Vec<BodyId>>::new();
    for (&body, &taker) in state.agenda.takers.iter().filter(|(body, _)| gone.binary_search(body).is_err()) {
        moves.entry((state.members[&body].lot, taker)).or_default().push(body);
    }
    moves.into_iter().map(|((giver, taker), bodies)| Handoff { giver, taker, bodies }).collect()
}

fn relocations(state: &State) -> Vec<Join> {
    let staying = state.agenda.relocations.iter().filter(|(body, _)| !state.leaving.contains(body));
    let arrival = |(&body, &(place, elevation))| {
        let lot = state.agenda.takers.get(&body).copied().unwrap_or(state.members[&body].lot);
        Join { body, place, elevation, lot, role: state.role_of(body) }
    };
    staying.map(arrival).collect()
}

fn rosters_after(orders: &Orders, mut rosters: Vec<Roster>, lots: usize) -> Vec<Roster> {
    rosters.resize(lots, Roster::default());
    for Handoff { giver, taker, bodies } in &orders.handoffs {
        rosters[giver.index()] = bodies.iter().fold(rosters[giver.index()], |roster, &body| roster - body);
        rosters[taker.index()] = bodies.iter().fold(rosters[taker.index()], |roster, &body| roster + body);
    }
    for join in &orders.joins {
        rosters[join.lot.index()] = rosters[join.lot.index()] + join.body;
    }
    for &(body, lot) in &orders.leaves {
        rosters[lot.index()] = rosters[lot.index()] - body;
    }
    rosters.truncate(rosters.iter().rposition(|roster| !roster.is_empty()).map_or(0, |last| last + 1));
    rosters
}
