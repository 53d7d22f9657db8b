//! Requests to join, from their arrival at the control leader until it decides them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{Area, Profile, SessionId, TicketChecker, Time};
use quayside_world::{Place, PlayerRole};

use crate::Address;
use crate::protocol::ids::SessionKey;
use crate::protocol::message::JoinRequest;
use crate::timeouts::JOIN_BELIEVED_FOR;

const MOST_WAITING: usize = 1 << 16;
/// Each gate meters a ticket by itself, so one that is shown at all of them could fill the queue.
const MOST_OF_ONE_PLAYER: usize = 4;
/// A fifth of a second of checking. A stolen key must not fill the queue with forged tickets.
const MOST_UNCHECKED_OF_A_GATE: usize = 2048;
/// A gate may think that a ticket has begun a moment before the leader does.
const CLOCKS_DIFFER_BY: Duration = Duration::from_millis(500);
const EXPIRE_EVERY: Duration = Duration::from_secs(1);
/// A signature takes about 50 microseconds to check, on the thread that seals. So a seal waits 0.4 ms at most,
/// and up to 10,000 are checked in a second.
const CHECKS_AT_ONCE: usize = 8;
const CHECK_EVERY: Duration = Duration::from_micros(800);

/// A request whose ticket is good.
#[derive(Debug)]
pub struct Joiner {
    pub session: SessionKey,
    pub area: Area,
    pub profile: Profile,
    /// Where a friend is, if the ticket names one.
    pub beside: Option<Place>,
    /// Those that have asked.
    pub gates: BTreeSet<Address>,
    pub crowded: bool,
    asked: Time,
    ticket: Arc<str>,
}

#[derive(Debug, Default)]
pub struct JoinQueue {
    joiners: BTreeMap<SessionKey, Joiner>,
    /// Each in the order in which they first came.
    unchecked: VecDeque<(SessionKey, Address)>,
    checked: VecDeque<SessionKey>,
    unchecked_of_gates: BTreeMap<Address, usize>,
    next_check: Time,
    next_expiry: Time,
}

impl JoinQueue {
    pub fn push(&mut self, now: Time, gate: Address, request: JoinRequest, crowded: bool) {
        let JoinRequest { session, ticket, asked, beside } = request;
        if asked + JOIN_BELIEVED_FOR < now || !self.has_room_for(session, gate) {
            return;
        }
        let joiner = self.joiners.entry(session).or_insert_with(|| {
            self.unchecked.push_back((session, gate));
            *self.unchecked_of_gates.entry(gate).or_default() += 1;
            Joiner {
                session,
                area: Area::Anywhere,
                profile: Profile::default(),
                beside,
                gates: BTreeSet::new(),
                crowded,
                asked: Time(0),
                ticket,
            }
        });
        joiner.gates.insert(gate);
        (joiner.crowded, joiner.asked) = (crowded, joiner.asked.max(asked.min(now)));
    }

    fn has_room_for(&self, session: SessionKey, gate: Address) -> bool {
        let [first, last] = [0, u64::MAX].map(|id| SessionKey { id: SessionId(id), ..session });
        self.joiners.contains_key(&session)
            || (self.joiners.len() < MOST_WAITING
                && self.unchecked_of_gates.get(&gate).is_none_or(|&count| count < MOST_UNCHECKED_OF_A_GATE)
                && self.joiners.range(first..=last).count() < MOST_OF_ONE_PLAYER)
    }

    /// Checks a few tickets if it is time to, and returns those who had a bad one.
    pub fn check(&mut self, now: Time, tickets: &TicketChecker) -> Vec<Joiner> {
        self.expire(now);
        let mut bad = Vec::new();
        if now < self.next_check() {
            return bad;
        }
        self.next_check = now + CHECK_EVERY;
        for (session, gate) in self.unchecked.drain(..self.unchecked.len().min(CHECKS_AT_ONCE)) {
            self.unchecked_of_gates.entry(gate).and_modify(|count| *count -= 1);
            let joiner = self.joiners.get_mut(&session).expect("whoever is queued is a joiner");
            // It may have expired since its gate read it.
            match tickets.check_within(&joiner.ticket, now - JOIN_BELIEVED_FOR..=now + CLOCKS_DIFFER_BY) {
                Ok(ticket)
                    if ticket.player == session.player && ticket.profile.role != PlayerRole::Spectator =>
                {
                    (joiner.area, joiner.profile) = (ticket.area, ticket.profile);
                    joiner.beside = ticket.beside.and(joiner.beside);
                    self.checked.push_back(session);
                }
                _ => bad.extend(self.joiners.remove(&session)),
            }
        }
        bad
    }

    pub fn next_check(&self) -> Time {
        if self.unchecked.is_empty() { Time::NEVER } else { self.next_check }
    }

    /// Offers each whose ticket is good, in turn. Those for whom `decide` returns true leave the queue.
    pub fn decide(&mut self, mut decide: impl FnMut(&Joiner) -> bool) {
        self.checked
            .retain(|session| !decide(&self.joiners[session]) || self.joiners.remove(session).is_none());
    }

    /// Next time this one is offered first, and those who are now before it last.
    pub fn go_on_from(&mut self, session: SessionKey) {
        let before = self.checked.iter().position(|&it| it == session);
        self.checked.rotate_left(before.unwrap_or(0));
    }

    fn expire(&mut self, now: Time) {
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRE_EVERY;
            self.joiners.retain(|_, joiner| now <= joiner.asked + JOIN_BELIEVED_FOR);
            self.checked.retain(|session| self.joiners.contains_key(session));
            self.unchecked.retain(|(session, _)| self.joiners.contains_key(session));
            self.unchecked_of_gates.clear();
            self.unchecked
                .iter()
                .for_each(|&(_, gate)| *self.unchecked_of_gates.entry(gate).or_default() += 1);
        }
    }
}
