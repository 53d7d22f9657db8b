//! The control leader's dealings with those who come and go. None of it outlives the leader: gates ask
//! again, and shards are asked again.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{Area, PlayerId, Time, Turnaway};
use quayside_world::{BodyId, Bounds, Headcount, InputNumber, Landing, Landings, Lattice, Tick, Venue};
use rustc_hash::FxHashMap;

use super::state::{Minutes, State};
use crate::address::Group;
use crate::control::Join;
use crate::finality::HORIZON;
use crate::log::Job;
use crate::message::{Admitted, Findings, Inquiry, Ushered};
use crate::{Address, Layout, Outbox};

const MOST_WAITING: usize = 1 << 16;
/// 15,000 a second. More in one tick would make it late for those who are in.
const MOST_JOINS_IN_A_TICK: usize = 512;
const MOST_LEAVES_IN_A_TICK: usize = 2048;
const INQUIRE_EVERY: Duration = Duration::from_millis(50);
const MOST_IN_AN_INQUIRY: usize = 4096;

/// By gate.
pub type Replies = BTreeMap<Address, Ushered>;

#[derive(Debug)]
struct Knock {
    gate: Address,
    player: PlayerId,
    area: Area,
    crowded: bool,
}

#[derive(Debug, Default)]
pub struct Door {
    pub landings: Landings,
    /// In the order in which they first came.
    knocks: BTreeMap<u64, Knock>,
    turns: BTreeMap<PlayerId, u64>,
    next_turn: u64,
    leaves: BTreeMap<(PlayerId, BodyId), Address>,
    /// Bodies whose players are back, and wait to hear their last input's number.
    returning: BTreeMap<BodyId, Address>,
    /// Leaving bodies that their shards have closed, each with a tick after which it has no input.
    closed: BTreeMap<BodyId, Tick>,
    next_inquiry: Time,
}

impl Door {
    pub fn knock(&mut self, gate: Address, player: PlayerId, area: Area, crowded: bool) {
        if self.knocks.len() < MOST_WAITING {
            let turn = *self.turns.entry(player).or_insert(self.next_turn);
            self.knocks.insert(turn, Knock { gate, player, area, crowded });
            self.next_turn += 1;
        }
    }

    pub fn leave(&mut self, gate: Address, player: PlayerId, body: BodyId) {
        if self.leaves.len() < MOST_WAITING {
            self.leaves.insert((player, body), gate);
        }
    }

    pub fn log_leaves(&mut self, state: &State, minutes: &mut Minutes, replies: &mut Replies) {
        for ((player, body), gate) in std::mem::take(&mut self.leaves) {
            // Otherwise it has left already, or is not theirs. Either way they no longer have it.
            if state.bodies.get(&player) == Some(&body) {
                minutes.leaving.push(body);
            }
            replies.entry(gate).or_default().leaving.push((player, body));
        }
    }

    /// The bodies that go in this tick, by id.
    pub fn take_gone(&mut self, tick: Tick, state: &State) -> Vec<BodyId> {
        self.closed.retain(|body, _| state.leaving.contains(body));
        let gone = self.closed.iter().filter(|&(_, &reach)| reach < tick);
        gone.map(|(&body, _)| body).take(MOST_LEAVES_IN_A_TICK).collect()
    }

    /// Decides the joins of the next tick. `minutes.leaving` must be complete, and sorted.
    pub fn admit(
        &mut self,
        state: &State,
        capacity: u32,
        minutes: &mut Minutes,
        replies: &mut Replies,
    ) -> Vec<Join> {
        let (tick, notice) = (state.sealed.next(), state.open_notice());
        let mut joins = Vec::new();
        if tick.0 <= HORIZON || notice.cast.roles.is_empty() {
            return joins;
        }
        let mut dealer = Dealer::new(state, &mut self.landings);
        self.knocks.retain(|_, Knock { gate, player, area, crowded }| {
            let inside = state.members.len() + joins.len();
            let turnaway = match state.bodies.get(player) {
                // They get a new body once the old one's leaving is committed.
                Some(body) if minutes.leaving.binary_search(body).is_ok() => return true,
                Some(&body) => {
                    self.returning.insert(body, *gate);
                    self.next_inquiry = Time::default();
                    None
                }
                None if notice.closed => Some(Turnaway::Closed),
                None if inside - state.leaving.len() >= capacity as usize => Some(Turnaway::Full),
                None if state.last_body.0 > u32::MAX - MOST_JOINS_IN_A_TICK as u32 => Some(Turnaway::Full),
                None if notice.overloaded || *crowded => Some(Turnaway::Overloaded),
                None if inside >= capacity as usize || joins.len() == MOST_JOINS_IN_A_TICK => return true,
                None => match dealer.deal(area, BodyId(state.last_body.0 + 1 + joins.len() as u32)) {
                    // Their gate asks again, for as long as they wait.
                    Ok(None) => None,
                    Ok(Some(join)) => {
                        let (player, body, last_input) = (*player, join.body, InputNumber(0));
                        replies.entry(*gate).or_default().admitted.push(Admitted {
                            player,
                            body,
                            since: tick,
                            last_input,
                        });
                        minutes.players.push(player);
                        joins.push(join);
                        None
                    }
                    Err(turnaway) => Some(turnaway),
                },
            };
            if let Some(turnaway) = turnaway {
                replies.entry(*gate).or_default().turned_away.push((*player, turnaway));
            }
            self.turns.remove(player);
            false
        });
        minutes.cursors =
            dealer.areas.into_iter().filter_map(|(area, dealt)| Some((area, dealt?.1))).collect();
        joins
    }

    /// Asks the shards about leaving and returning bodies, and returns when it will next.
    pub fn inquire(&mut self, now: Time, layout: Layout, state: &State, out: &mut Outbox<Job>) -> Time {
        if state.leaving.len() <= self.closed.len() && self.returning.is_empty() {
            return Time::NEVER;
        } else if now < self.next_inquiry {
            return self.next_inquiry;
        }
        let mut inquiries = vec![Inquiry::default(); layout.shards.into()];
        let most = MOST_IN_AN_INQUIRY * inquiries.len();
        for &body in state.leaving.iter().filter(|body| !self.closed.contains_key(body)).take(most) {
            inquiries[layout.shard_of(body).index()].close.push(body);
        }
        for &body in self.returning.keys().take(most) {
            inquiries[layout.shard_of(body).index()].last_inputs.push(body);
        }
        for (shard, inquiry) in
            layout.shards().zip(inquiries).filter(|(_, asked)| *asked != Inquiry::default())
        {
            layout.replicas_of(Group::Shard(shard)).for_each(|replica| out.send(replica, inquiry.clone()));
        }
        self.next_inquiry = now + INQUIRE_EVERY;
        self.next_inquiry
    }

    pub fn hear(&mut self, findings: Findings, state: &State, out: &mut Outbox<Job>) {
        self.closed.extend(findings.closed.into_iter().filter(|(body, _)| state.leaving.contains(body)));
        let mut replies = Replies::new();
        for (body, last_input) in findings.last_inputs {
            // If it has begun to leave meanwhile, its gate asks again and gets a new one.
            if let Some(gate) = self.returning.remove(&body)
                && let Some(member) = state.members.get(&body).filter(|_| !state.leaving.contains(&body))
            {
                let admitted = Admitted { player: member.player, body, since: member.since, last_input };
                replies.entry(gate).or_default().admitted.push(admitted);
            }
        }
        replies.into_iter().for_each(|(gate, ushered)| out.send(gate, ushered));
    }
}

/// Deals places for one tick's joins.
struct Dealer<'a> {
    state: &'a State,
    landings: &'a mut Landings,
    /// Each with its cursor, or none if it has turned out to have no ground.
    areas: FxHashMap<Bounds, Option<(Lattice, u64)>>,
}

impl<'a> Dealer<'a> {
    fn new(state: &'a State, landings: &'a mut Landings) -> Dealer<'a> {
        if state.members.is_empty() {
            // Nobody surveys an empty venue.
            landings.recount(&Headcount::of(state.sealed.next(), []));
        }
        landings.begin(state.sealed.next(), &state.open_notice().venue);
        Dealer { state, landings, areas: FxHashMap::default() }
    }

    /// None if there is no room for now.
    fn deal(&mut self, area: &Area, body: BodyId) -> Result<Option<Join>, Turnaway> {
        let venue = &self.state.open_notice().venue;
        let area = bounds(area, venue).ok_or(Turnaway::NoSuchArea)?;
        let dealt = self
            .areas
            .entry(area)
            .or_insert_with(|| Some((Lattice::new(venue, area), self.state.cursor(area))));
        let (lattice, cursor) = dealt.as_mut().ok_or(Turnaway::NoSuchArea)?;
        match self.landings.land(lattice, cursor) {
            Landing::At(place) => Ok(Some(Join { body, place, lot: self.state.landing(place) })),
            Landing::NoRoom => Ok(None),
            Landing::NoGround => {
                *dealt = None;
                Err(Turnaway::NoSuchArea)
            }
        }
    }
}

fn bounds(area: &Area, venue: &Venue) -> Option<Bounds> {
    match area {
        Area::Anywhere => Some(venue.bounds()),
        Area::Zone(name) => venue.zones.get(name).copied(),
        Area::Rect(rect) => Some(*rect).filter(|rect| rect.meets(venue.bounds())),
    }
}
