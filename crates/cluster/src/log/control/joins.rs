//! Requests to join, from their arrival at the control leader until it decides them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{Area, PlayerId, Profile, SessionId, TicketChecker, Time};
use quayside_world::Place;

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
/// In one tick. Any number may be waiting for room, and each takes most of a microsecond to put off again.
const MOST_OFFERED: usize = 4096;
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
    /// Counts up, in the order in which they came.
    number: u64,
    /// When its latest hello arrived.
    pub asked: Time,
    ticket: Arc<str>,
}

/// A request whose ticket has yet to be checked. It is only its gate's word, so it bears on no other gate's requests.
#[derive(Debug)]
struct Unchecked {
    request: JoinRequest,
    crowded: bool,
}

#[derive(Debug, Default)]
pub struct JoinQueue {
    requests: BTreeMap<Address, BTreeMap<SessionKey, Unchecked>>,
    joiners: BTreeMap<SessionKey, Joiner>,
    /// Each in the order in which they first came.
    unchecked: VecDeque<(SessionKey, Address)>,
    checked: VecDeque<SessionKey>,
    came: u64,
    next_check: Time,
    next_expiry: Time,
}

impl Joiner {
    fn hear(&mut self, gate: Address, Unchecked { request, crowded }: &Unchecked) {
        self.gates.insert(gate);
        (self.crowded, self.asked) = (*crowded, self.asked.max(request.asked));
    }
}

impl JoinQueue {
    pub fn push(&mut self, now: Time, gate: Address, request: JoinRequest, crowded: bool) {
        let (session, asked) = (request.session, request.asked.min(now));
        let unchecked = Unchecked { request: JoinRequest { asked, ..request }, crowded };
        if asked + JOIN_BELIEVED_FOR < now {
            return;
        }
        if let Some(joiner) =
            self.joiners.get_mut(&session).filter(|it| it.ticket == unchecked.request.ticket)
        {
            return joiner.hear(gate, &unchecked);
        }
        let requests = self.requests.entry(gate).or_default();
        if has_room_for(session, requests, MOST_UNCHECKED_OF_A_GATE)
            && has_room_for(session, &self.joiners, MOST_WAITING)
            && requests.insert(session, unchecked).is_none()
        {
            self.unchecked.push_back((session, gate));
        }
    }

    /// Checks a few tickets if it is time to, and returns the bad ones' sessions, each with the gate that showed it.
    pub fn check(&mut self, now: Time, tickets: &TicketChecker) -> Vec<(SessionKey, Address)> {
        self.expire(now);
        let (mut bad, mut checks) = (Vec::new(), 0);
        if now < self.next_check() {
            return bad;
        }
        self.next_check = now + CHECK_EVERY;
        while checks < CHECKS_AT_ONCE
            && let Some((session, gate)) = self.unchecked.pop_front()
        {
            let unchecked = self.requests.get_mut(&gate).and_then(|requests| requests.remove(&session));
            let unchecked = unchecked.expect("whatever is queued is a request");
            if !has_room_for(session, &self.joiners, MOST_WAITING) {
                continue;
            }
            checks += 1;
            let JoinRequest { ticket: token, beside, .. } = &unchecked.request;
            // It may have expired since its gate read it.
            match tickets.check_within(token, now - JOIN_BELIEVED_FOR..=now + CLOCKS_DIFFER_BY) {
                Ok(ticket) if ticket.player == session.player => {
                    let joiner = self.joiners.entry(session).or_insert_with(|| {
                        self.checked.push_back(session);
                        self.came += 1;
                        Joiner {
                            session,
                            area: ticket.area,
                            profile: ticket.profile,
                            beside: ticket.beside.and(*beside),
                            gates: BTreeSet::new(),
                            crowded: false,
                            number: self.came,
                            asked: Time(0),
                            ticket: token.clone(),
                        }
                    });
                    joiner.hear(gate, &unchecked);
                }
                _ => bad.push((session, gate)),
            }
        }
        bad
    }

    /// The keys have changed. Gates ask again for those who were waiting.
    pub fn forget_checked(&mut self) {
        self.joiners.clear();
        self.checked.clear();
    }

    pub fn next_check(&self) -> Time {
        if self.unchecked.is_empty() { Time::NEVER } else { self.next_check }
    }

    /// Offers those whose tickets are good, in turn. Those for whom `decide` returns true leave the queue.
    pub fn decide(&mut self, mut decide: impl FnMut(&Joiner) -> bool) {
        for _ in 0..self.checked.len().min(MOST_OFFERED) {
            let session = self.checked.pop_front().expect("they were counted");
            let joiner = &self.joiners[&session];
            // Or a session that its player has given up could take the body from the next.
            let turn = |it: &Joiner| (it.asked, it.number);
            let is_first =
                sessions_of(session.player, &self.joiners).all(|other| turn(other) >= turn(joiner));
            if is_first && decide(joiner) {
                self.joiners.remove(&session);
            } else {
                self.checked.push_back(session);
            }
        }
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
            for requests in self.requests.values_mut() {
                requests.retain(|_, it| now <= it.request.asked + JOIN_BELIEVED_FOR);
            }
            self.unchecked.retain(|(session, gate)| self.requests[gate].contains_key(session));
        }
    }
}

/// In a table that may hold `most`.
fn has_room_for<T>(session: SessionKey, table: &BTreeMap<SessionKey, T>, most: usize) -> bool {
    table.contains_key(&session)
        || (table.len() < most && sessions_of(session.player, table).count() < MOST_OF_ONE_PLAYER)
}

fn sessions_of<T>(player: PlayerId, table: &BTreeMap<SessionKey, T>) -> impl Iterator<Item = &T> {
    let [first, last] = [0, u64::MAX].map(|id| SessionKey { player, id: SessionId(id) });
    table.range(first..=last).map(|(_, it)| it)
}

#[cfg(test)]
mod tests {
    use quayside_wire::Ticket;

    use super::*;
    use crate::log::tests::issuer;
    use crate::protocol::address::GateId;

    fn queue_of(sessions: impl Iterator<Item = (u64, u64)>) -> JoinQueue {
        let (mut queue, tickets, mut now) = (JoinQueue::default(), issuer().checker(), Time(1 << 50));
        for (player, id) in sessions {
            let session = SessionKey { player: PlayerId(player), id: SessionId(id) };
            let ticket = issuer().issue(&Ticket::new(session.player, Area::Anywhere, Time::NEVER)).into();
            queue.push(
                now,
                Address::Gate(GateId(0)),
                JoinRequest { session, ticket, asked: now, beside: None },
                false,
            );
            queue.check(now, &tickets);
            now = now + CHECK_EVERY;
        }
        queue
    }

    fn offered(queue: &mut JoinQueue, takes: bool) -> Vec<SessionKey> {
        let mut offered = Vec::new();
        queue.decide(|joiner| {
            offered.push(joiner.session);
            takes
        });
        offered
    }

    #[test]
    fn a_long_queue_is_offered_a_part_in_each_tick_and_nobody_is_passed_over() {
        let mut queue = queue_of((0..5000).map(|player| (player, 0)));
        let ticks = [(); 2].map(|()| offered(&mut queue, false));
        assert_eq!((ticks[0].len(), BTreeSet::from_iter(ticks.concat()).len()), (MOST_OFFERED, 5000));
    }

    #[test]
    fn a_players_sessions_are_decided_in_the_order_in_which_they_came() {
        let mut queue = queue_of([(1, 9), (1, 2)].into_iter());
        queue.go_on_from(SessionKey { player: PlayerId(1), id: SessionId(2) });
        let order = [(); 2].map(|()| offered(&mut queue, true)).concat();
        assert_eq!(Vec::from_iter(order.iter().map(|session| session.id.0)), [9, 2]);
    }

    /// The thief has no ticket. They name other sessions of their victims, and also the very ones that ask to join.
    #[test]
    fn forged_tickets_from_one_gate_do_not_keep_a_chosen_player_out_at_another() {
        const VICTIMS: u64 = 100;
        let (mut queue, tickets, mut admitted) = (JoinQueue::default(), issuer().checker(), BTreeSet::new());
        let [thief, honest] = [0, 1].map(|id| Address::Gate(GateId(id)));
        // The leader wakes every millisecond. An honest gate asks every 200 ms.
        for millis in 0..500 {
            let now = Time(1 << 50) + Duration::from_millis(millis);
            let request = |player, id, ticket: Arc<str>| {
                let session = SessionKey { player: PlayerId(player), id: SessionId(id) };
                JoinRequest { session, ticket, asked: now, beside: None }
            };
            for (player, id) in
                (0..VICTIMS).flat_map(|player| (0..4).map(move |id| (player, id + player % 2)))
            {
                queue.push(now, thief, request(player, id, "".into()), true);
            }
            for player in (0..VICTIMS).filter(|player| (millis + 2 * player) % 200 == 0) {
                let ticket = issuer().issue(&Ticket::new(PlayerId(player), Area::Anywhere, Time::NEVER));
                queue.push(now, honest, request(player, 0, ticket.into()), false);
            }
            assert!(queue.check(now, &tickets).iter().all(|&(_, gate)| gate == thief));
            queue.decide(|joiner| {
                assert!(!joiner.crowded && !joiner.gates.contains(&thief));
                admitted.insert(joiner.session.player);
                true
            });
        }
        assert_eq!(admitted.len() as u64, VICTIMS);
    }
}
