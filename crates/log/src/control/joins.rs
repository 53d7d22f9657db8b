//! Requests to join, from their arrival at the control leader until it decides them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::JoinRequest;
use quayside_cluster::timeouts::JOIN_BELIEVED_FOR;
use quayside_wire::{Area, BadTicket, PlayerId, Profile, SessionId, Ticket, TicketChecker, Time};
use quayside_world::{Place, PlayerRole};

use super::ticket_checks::{CHECKS_IN_A_JOB, TicketChecks, Unchecked};

const MOST_WAITING: usize = 1 << 16;
/// Each gate meters a ticket by itself, so one that is shown at all of them could fill the queue.
const MOST_OF_ONE_PLAYER: usize = 4;
/// A tenth of a second of checking. A stolen key must not fill the queue with forged tickets.
const MOST_UNCHECKED_OF_A_GATE: usize = 2048;
/// Many gates share so many. They are all looked through in one turn, which must not be taken for the leader's death.
const MOST_UNCHECKED: usize = 1 << 15;
/// In one tick. Any number may be waiting for room, and each takes most of a microsecond to put off again.
const MOST_OFFERED: usize = 4096;
const EXPIRE_EVERY: Duration = Duration::from_secs(1);

/// One who is called says hello ten times a second. A body that was made long after the last would appear for nobody (P6).
const READY_FOR: Duration = Duration::from_secs(1);

/// A request whose ticket is good. If that has been renewed, it is the one of the latest hello.
#[derive(Debug)]
pub struct Joiner {
    pub session: SessionKey,
    pub area: Area,
    pub profile: Profile,
    /// Where a friend is, if the ticket names one.
    pub beside: Option<(Place, i32)>,
    pub beside_anywhere: bool,
    pub restyle: bool,
    /// Those that have asked.
    pub gates: BTreeSet<Address>,
    pub crowded: bool,
    pub priority: u8,
    /// Their gate says that they connected with a ticket of another priority, which is the one that their place keeps.
    pub connected_otherwise: bool,
    /// They are willing to wait in the queue, and this is the latest hello with which they were ready to come in.
    pub waits: bool,
    ready: Time,
    /// They have left the queue. No hello that was on its way undoes that.
    pub gives_up: bool,
    /// When its first hello arrived.
    pub came: Time,
    /// Counts up, in the order in which they came.
    number: u64,
    /// When its latest hello arrived.
    pub asked: Time,
    pub ticket: Arc<str>,
}

#[cfg(test)]
impl Joiner {
    pub fn willing_to_wait(session: SessionKey, came: Time) -> Joiner {
        Joiner {
            session,
            area: Area::Anywhere,
            profile: Profile::default(),
            beside: None,
            beside_anywhere: false,
            restyle: false,
            gates: BTreeSet::new(),
            crowded: false,
            priority: 0,
            connected_otherwise: false,
            waits: true,
            ready: Time(0),
            gives_up: false,
            came,
            number: 0,
            asked: came,
            ticket: "".into(),
        }
    }
}

#[derive(Debug, Default)]
pub struct JoinQueue {
    requests: BTreeMap<Address, BTreeMap<SessionKey, Unchecked>>,
    joiners: BTreeMap<SessionKey, Joiner>,
    /// Each in the order in which they first came.
    unchecked: VecDeque<(SessionKey, Address)>,
    checked: VecDeque<SessionKey>,
    came: u64,
    /// The worker has tickets of this queue, and the keys that still hold.
    awaits_checks: bool,
    next_expiry: Time,
}

impl Unchecked {
    /// Each of a gate's threads speaks for itself. The earliest hello counts, and word that the player has gone from one
    /// thread does not replace the request of another.
    fn after(mut self, held: &Unchecked) -> Unchecked {
        let Some(wait) = self.request.wait else { return self };
        if wait.has_gone && held.request.wait.is_none_or(|it| !it.has_gone) {
            (self.request, self.crowded) = (held.request.clone(), held.crowded);
        }
        let came = held.request.wait.map_or(wait.came, |it| it.came.min(wait.came));
        self.request.wait.iter_mut().for_each(|it| it.came = came);
        self
    }
}

impl Joiner {
    fn hear(&mut self, Unchecked { gate, request, crowded }: &Unchecked) {
        self.came = request.wait.map_or(self.came, |it| it.came.min(self.came));
        if request.wait.is_some_and(|it| it.has_gone) {
            return;
        }
        self.gates.insert(*gate);
        self.gives_up |= request.wait.is_some_and(|it| it.gives_up);
        if request.asked >= self.asked {
            self.connected_otherwise = request.wait.is_some_and(|it| it.priority != self.priority);
        }
        (self.crowded, self.asked) = (*crowded, self.asked.max(request.asked));
        if request.wait.is_some_and(|it| it.is_ready) {
            self.ready = self.ready.max(request.asked);
        }
    }

    /// It keeps its turn, and takes all else from the ticket of the later hello.
    fn renewed(self, new: Joiner) -> Joiner {
        if new.asked < self.asked {
            self
        } else if (self.profile.role, new.profile.role) == (PlayerRole::Fan, PlayerRole::Performer) {
            // A gate that still has the fan's ticket would show the performer out.
            Joiner { priority: new.priority, ticket: new.ticket, ..self }
        } else {
            let Joiner { gates, ready, gives_up, came, number, .. } = self;
            Joiner { gates, ready, gives_up, came, number, ..new }
        }
    }

    /// A show cannot go on without its performers. So closed doors, the queue and a full house do not keep them out.
    pub fn has_the_stage_door(&self) -> bool {
        self.profile.role == PlayerRole::Performer
    }

    pub fn is_ready(&self, now: Time) -> bool {
        now <= self.ready + READY_FOR
    }
}

impl JoinQueue {
    pub fn push(&mut self, now: Time, gate: Address, request: JoinRequest, crowded: bool) {
        let (session, asked) = (request.session, request.asked.min(now));
        let unchecked = Unchecked { gate, request: JoinRequest { asked, ..request }, crowded };
        if asked + JOIN_BELIEVED_FOR < now {
            return;
        }
        if let Some(joiner) =
            self.joiners.get_mut(&session).filter(|it| it.ticket == unchecked.request.ticket)
        {
            joiner.hear(&unchecked);
            return self.keep_latest_waiter(session.player);
        }
        let share = MOST_UNCHECKED_OF_A_GATE.min(MOST_UNCHECKED / self.requests.len().max(1));
        let requests = self.requests.entry(gate).or_default();
        let unchecked = match requests.get(&session) {
            Some(held) => unchecked.after(held),
            None => unchecked,
        };
        if has_room_for(session, requests, share)
            && has_room_for(session, &self.joiners, MOST_WAITING)
            && requests.insert(session, unchecked).is_none()
        {
            self.unchecked.push_back((session, gate));
        }
    }

    /// One who waits is not ready again until they say so, or they would be given a body after they have gone.
    pub fn hear_hang_up(&mut self, session: SessionKey, gate: Address) {
        if let Some(joiner) = self.joiners.get_mut(&session).filter(|it| it.gates.contains(&gate)) {
            joiner.ready = Time(0);
        }
        let unchecked = self.requests.get_mut(&gate).and_then(|requests| requests.get_mut(&session));
        if let Some(wait) = unchecked.and_then(|it| it.request.wait.as_mut()) {
            wait.is_ready = false;
        }
    }

    /// Whether an earlier request has been checked, and is not decided yet.
    pub fn holds(&self, session: SessionKey) -> bool {
        self.joiners.contains_key(&session)
    }

    /// Whether its ticket has been checked, and opens the stage door.
    pub fn holds_a_performer(&self, session: SessionKey) -> bool {
        self.joiners.get(&session).is_some_and(Joiner::has_the_stage_door)
    }

    /// Whether its ticket has been checked, and has another priority than its gate says.
    pub fn belies(&self, request: &JoinRequest) -> bool {
        let joiner = self.joiners.get(&request.session).filter(|it| it.ticket == request.ticket);
        joiner.zip(request.wait).is_some_and(|(joiner, wait)| joiner.priority != wait.priority)
    }

    /// The next tickets for the worker, which must have no others.
    pub fn begin_checks(&mut self, now: Time, tickets: &TicketChecker) -> Option<TicketChecks> {
        self.expire(now);
        let mut requests = Vec::new();
        while requests.len() < CHECKS_IN_A_JOB
            && let Some((session, gate)) = self.unchecked.pop_front()
        {
            let unchecked = self.requests.get_mut(&gate).and_then(|requests| requests.remove(&session));
            let unchecked = unchecked.expect("whatever is queued is a request");
            requests.extend(has_room_for(session, &self.joiners, MOST_WAITING).then_some(unchecked));
        }
        self.awaits_checks = !requests.is_empty();
        self.awaits_checks.then(|| TicketChecks::new(tickets.clone(), now, requests))
    }

    /// Returns the bad tickets' sessions, each with the gate that showed it.
    pub fn end_checks(&mut self, checks: TicketChecks) -> Vec<(SessionKey, Address)> {
        let mut bad = Vec::new();
        if !std::mem::take(&mut self.awaits_checks) {
            return bad;
        }
        for (unchecked, verdict) in checks.into_verdicts() {
            let session = unchecked.request.session;
            match verdict {
                Ok(ticket) if ticket.player == session.player => self.add_joiner(&unchecked, ticket),
                Err(BadTicket::NoNumbering) => {}
                _ => bad.push((session, unchecked.gate)),
            }
        }
        bad
    }

    fn add_joiner(&mut self, unchecked: &Unchecked, ticket: Ticket) {
        let JoinRequest { session, ticket: ref token, beside, wait, asked } = unchecked.request;
        if !has_room_for(session, &self.joiners, MOST_WAITING) {
            return;
        }
        let new = Joiner {
            session,
            area: ticket.area,
            profile: ticket.profile,
            beside: ticket.beside.and(beside),
            beside_anywhere: ticket.beside_anywhere,
            restyle: ticket.restyle,
            gates: BTreeSet::new(),
            crowded: false,
            priority: ticket.priority,
            connected_otherwise: false,
            waits: wait.is_some(),
            ready: Time(0),
            gives_up: false,
            came: wait.map_or(asked, |it| it.came.min(asked)),
            number: self.came,
            asked,
            ticket: token.clone(),
        };
        let mut joiner = match self.joiners.remove(&session) {
            Some(held) if wait.is_some_and(|it| it.has_gone) => held,
            Some(held) => held.renewed(new),
            None => {
                self.checked.push_back(session);
                self.came += 1;
                new
            }
        };
        joiner.hear(unchecked);
        self.joiners.insert(session, joiner);
        self.keep_latest_waiter(session.player);
    }

    /// A session that waits is decided only once it is ready. One that has been given up, as by a reload, never will be, and
    /// must not stand before the next.
    fn keep_latest_waiter(&mut self, player: PlayerId) {
        let latest = sessions_of(player, &self.joiners).map(|it| it.asked).max().unwrap_or_default();
        if let Some(first) = self.first_of(player).filter(|it| it.waits && it.asked + READY_FOR / 2 < latest)
        {
            self.joiners.remove(&{ first.session });
        }
    }

    /// The keys have changed. Gates ask again for those who were waiting.
    pub fn forget_checked(&mut self) {
        self.joiners.clear();
        self.checked.clear();
        self.awaits_checks = false;
    }

    /// Offers those whose tickets are good, in turn. Those for whom `decide` returns true leave the queue.
    pub fn decide(&mut self, mut decide: impl FnMut(&Joiner) -> bool) {
        for _ in 0..self.checked.len().min(MOST_OFFERED) {
            let session = self.checked.pop_front().expect("they were counted");
            let Some(joiner) = self.joiners.get(&session) else { continue };
            if self.first_of(session.player).is_some_and(|it| it.session == session) && decide(joiner) {
                self.joiners.remove(&session);
            } else {
                self.checked.push_back(session);
            }
        }
    }

    /// The same for these players, out of turn.
    pub fn decide_for(&mut self, players: &[PlayerId], mut decide: impl FnMut(&Joiner) -> bool) {
        for &player in players {
            if let Some(session) = self.first_of(player).filter(|it| decide(it)).map(|it| it.session) {
                self.joiners.remove(&session);
            }
        }
    }

    pub fn is_ready(&self, now: Time, player: PlayerId) -> bool {
        self.first_of(player).is_some_and(|it| it.is_ready(now))
    }

    /// The one that asked longest ago, or a session that its player has given up could take the body from the next.
    fn first_of(&self, player: PlayerId) -> Option<&Joiner> {
        sessions_of(player, &self.joiners).min_by_key(|it| (it.asked, it.number))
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
            // To look each one up takes far longer, and `decide` drops those who have gone.
            if self.checked.len() > 2 * self.joiners.len() {
                self.checked.retain(|session| self.joiners.contains_key(session));
            }
            for requests in self.requests.values_mut() {
                requests.retain(|_, it| now <= it.request.asked + JOIN_BELIEVED_FOR);
            }
            if self.unchecked.len() > self.requests.values().map(BTreeMap::len).sum() {
                self.unchecked.retain(|(session, gate)| self.requests[gate].contains_key(session));
            }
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
    use quayside_cluster::protocol::address::GateId;

    use super::*;
    use crate::tests::issuer;

    impl JoinQueue {
        fn check(&mut self, now: Time, tickets: &TicketChecker) -> Vec<(SessionKey, Address)> {
            let Some(mut checks) = self.begin_checks(now, tickets) else { return Vec::new() };
            checks.run();
            self.end_checks(checks)
        }
    }

    fn queue_of(sessions: impl Iterator<Item = (u64, u64)>) -> JoinQueue {
        let (mut queue, tickets, mut now) = (JoinQueue::default(), issuer().checker(), Time(1 << 50));
        for (player, id) in sessions {
            let session = SessionKey { player: PlayerId(player), id: SessionId(id) };
            let ticket = issuer().issue(&Ticket::new(session.player, Area::Anywhere, Time::NEVER)).into();
            queue.push(
                now,
                Address::Gate(GateId(0)),
                JoinRequest { session, ticket, asked: now, beside: None, wait: None },
                false,
            );
            queue.check(now, &tickets);
            now = now + Duration::from_micros(800);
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
    fn those_who_come_in_an_outage_keep_their_order() {
        let (mut queue, now) = (JoinQueue::default(), Time(1 << 50));
        for (player, waited_s) in [(2, 13), (1, 11)] {
            let session = SessionKey { player: PlayerId(player), id: SessionId(1) };
            let ticket = issuer().issue(&Ticket::new(session.player, Area::Anywhere, Time::NEVER)).into();
            let wait = Some(quayside_cluster::protocol::message::WaitRequest {
                came: now - Duration::from_secs(waited_s),
                priority: 0,
                is_ready: false,
                has_gone: false,
                gives_up: false,
                stub: None,
            });
            let request = JoinRequest { session, ticket, asked: now, beside: None, wait };
            queue.push(now, Address::Gate(GateId(0)), request, false);
            queue.check(now, &issuer().checker());
        }
        let first = queue.joiners.values().min_by_key(|it| (it.came, it.session.player)).unwrap();
        assert!(first.session.player == PlayerId(2), "the later came first");
    }

    #[test]
    fn two_threads_of_a_gate_do_not_undo_each_others_word() {
        let (now, session) = (Time(1 << 50), SessionKey { player: PlayerId(1), id: SessionId(1) });
        let first = now - Duration::from_secs(5);
        for words in [[(first, true), (now, false)], [(now, false), (first, true)]] {
            let mut queue = JoinQueue::default();
            for (came, has_gone) in words {
                let ticket = issuer().issue(&Ticket::new(session.player, Area::Anywhere, Time::NEVER)).into();
                let wait = Some(quayside_cluster::protocol::message::WaitRequest {
                    came,
                    priority: 0,
                    is_ready: false,
                    has_gone,
                    gives_up: false,
                    stub: None,
                });
                let request = JoinRequest { session, ticket, asked: now, beside: None, wait };
                queue.push(now, Address::Gate(GateId(0)), request, false);
            }
            queue.check(now, &issuer().checker());
            let joiner = &queue.joiners[&session];
            assert_eq!((joiner.came, joiner.gates.len()), (first, 1));
        }
    }

    #[test]
    fn many_gates_have_no_more_tickets_waiting_than_a_few() {
        let (mut queue, now) = (JoinQueue::default(), Time(1 << 50));
        for player in 0..100_000 {
            let session = SessionKey { player: PlayerId(player), id: SessionId(1) };
            let request = JoinRequest { session, ticket: "".into(), asked: now, beside: None, wait: None };
            queue.push(now, Address::Gate(GateId((player % 64) as u16)), request, false);
        }
        assert_eq!(queue.unchecked.len(), MOST_UNCHECKED);
    }

    #[test]
    fn a_players_sessions_are_decided_in_the_order_in_which_they_came() {
        let mut queue = queue_of([(1, 9), (1, 2)].into_iter());
        queue.go_on_from(SessionKey { player: PlayerId(1), id: SessionId(2) });
        let order = [(); 2].map(|()| offered(&mut queue, true)).concat();
        assert_eq!(Vec::from_iter(order.iter().map(|session| session.id.0)), [9, 2]);
    }

    #[test]
    fn a_verdict_by_the_old_keys_or_for_an_earlier_leader_lets_nobody_in() {
        let (now, session) = (Time(1 << 50), SessionKey { player: PlayerId(1), id: SessionId(1) });
        let admitted = |meanwhile: fn(&mut JoinQueue)| {
            let mut queue = JoinQueue::default();
            let ticket = issuer().issue(&Ticket::new(session.player, Area::Anywhere, Time::NEVER)).into();
            let request = JoinRequest { session, ticket, asked: now, beside: None, wait: None };
            queue.push(now, Address::Gate(GateId(0)), request, false);
            let mut checks = queue.begin_checks(now, &issuer().checker()).unwrap();
            checks.run();
            meanwhile(&mut queue);
            queue.end_checks(checks);
            offered(&mut queue, true)
        };
        assert_eq!(admitted(|_| {}), [session]);
        assert_eq!(admitted(JoinQueue::forget_checked), []);
        assert_eq!(admitted(|queue| *queue = JoinQueue::default()), []);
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
                JoinRequest { session, ticket, asked: now, beside: None, wait: None }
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
