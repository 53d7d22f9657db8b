//! A search for wrong tick events in the control group's machine alone, with no Raft, network or clock. Whatever it is
//! told may come again, however much later. `LOG_SEEDS=0..100000` runs more.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use quayside_cluster::protocol::address::{DirectorId, GateId, NodeId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::calls::{Action, Call};
use quayside_cluster::protocol::control::{Plan, Proposal};
use quayside_cluster::protocol::finality::Checkpoint;
use quayside_cluster::protocol::ids::{AssignmentId, Epoch, LotId, SessionKey};
use quayside_cluster::protocol::message::{Findings, JoinRequest, SessionRequest};
use quayside_cluster::protocol::tick_events::{Handoff, Join};
use quayside_wire::{Area, PlayerId, Schedule, SessionId, Ticket};
use quayside_world::{BodyId, Bounds, Digest, InputNumber, MemberHash, Place, Venue};

use super::pace::Due;
use super::state::Departure;
use super::*;
use crate::tests::{for_each_seed, idle_consensus, issuer, settings};

const STEPS: usize = 3000;
const PLAYERS: u64 = 16;
const CAPACITY: u32 = 12;

struct Search {
    rng: Rng,
    settings: Settings,
    /// Only to be handed to the machines, which ask it who leads.
    consensus: Consensus,
    /// Each with the snapshot on its disk. The first never restarts.
    replicas: Vec<(Control, Option<LogSnapshot>)>,
    leader: usize,
    /// Committed, from index 1.
    log: Vec<Entry>,
    in_flight: Option<Entry>,
    said: Vec<(Address, Message)>,
    tick_events: Vec<Arc<TickEvents>>,
    lots: BTreeMap<BodyId, LotId>,
    /// The last tick with an input, for each body that its shard has closed.
    reaches: BTreeMap<BodyId, Tick>,
    announced: Tick,
    /// Every session that the log has decided to begin or to turn away, with when.
    begun: BTreeMap<SessionKey, Tick>,
    now: Time,
}

impl Search {
    fn new(seed: u64) -> Search {
        let settings = settings(Group::Control, CAPACITY);
        let mut search = Search {
            rng: Rng::with_seed(seed),
            consensus: idle_consensus(),
            replicas: (0..3).map(|_| (Control::new(settings.clone(), 0), None)).collect(),
            settings,
            leader: 0,
            log: Vec::new(),
            in_flight: None,
            said: Vec::new(),
            tick_events: Vec::new(),
            lots: BTreeMap::new(),
            reaches: BTreeMap::new(),
            announced: Tick::OPENING,
            begun: BTreeMap::new(),
            now: Time(1 << 50),
        };
        search.elect();
        search
    }

    fn run(&mut self) {
        for _ in 0..STEPS {
            self.next_entry();
            (0..self.rng.u8(..4)).for_each(|_| self.tell());
            match self.rng.u8(..100) {
                0 => self.elect(),
                1..4 => self.restart(),
                4..14 => self.compact_and_pull(),
                _ => self.commit(),
            }
        }
        assert!(self.reaches.len() > 20 && self.replicas[0].1.is_some(), "too little happened");
    }

    fn state(&self) -> &ControlState {
        &self.replicas[0].0.state
    }

    fn tell(&mut self) {
        if self.said.is_empty() || self.rng.u8(..4) > 0 {
            let news = self.make_up();
            self.said.push(news);
        }
        let back = self.rng.choice([1, 1, 1, 5, self.said.len()]).unwrap().min(self.said.len());
        let (from, message) = self.said[self.said.len() - self.rng.usize(1..=back)].clone();
        let control = &mut self.replicas[self.leader].0;
        self.now = self.now + std::time::Duration::from_millis(1);
        if let Message::Proposal(Proposal::Kept { .. } | Proposal::Archived(..)) = message {
            let second = self.settings.layout.directors().find(|&it| it != from).unwrap();
            control.handle(self.now, second, message.clone(), &self.consensus, &mut Outbox::default());
        }
        control.handle(self.now, from, message, &self.consensus, &mut Outbox::default());
        control
            .leader_state
            .as_mut()
            .unwrap()
            .session_manager
            .check_tickets(self.now, &self.settings.tickets);
    }

    fn make_up(&mut self) -> (Address, Message) {
        let (state, rng) = (&self.replicas[0].0.state, &mut self.rng);
        let (gate, player) = (Address::Gate(GateId(rng.u16(..2))), PlayerId(rng.u64(..PLAYERS)));
        let body = BodyId(state.last_body.0.saturating_sub(rng.u32(..20)));
        let Some(cluster_state) = &state.cluster_state else {
            return (gate, SessionRequest::default().into());
        };
        let proposal = match rng.u8(..16) {
            0..3 => {
                let area = rng.choice([Area::Anywhere, Area::Zone("pit".into())]).unwrap();
                let area = if rng.bool() { area } else { Area::Rect(any_rect(rng)) };
                let ticket = issuer().issue(&Ticket::new(player, area, Time::NEVER)).into();
                let session = SessionKey { player, id: SessionId(rng.u64(..)) };
                let joins = vec![JoinRequest { session, ticket, asked: self.now, beside: None, wait: None }];
                return (gate, SessionRequest { joins, ..SessionRequest::default() }.into());
            }
            3 | 4 => {
                let own = state.bodies.get(&player).map(|body| state.members[body].session);
                let some =
                    vec![own.filter(|_| rng.u8(..4) > 0).unwrap_or(SessionKey { player, id: SessionId(0) })];
                let (resumes, present) = (some.clone(), some.clone());
                return (
                    gate,
                    SessionRequest { leaves: some, resumes, present, ..SessionRequest::default() }.into(),
                );
            }
            5..8 => {
                let mut reach = |body| *self.reaches.entry(body).or_insert(state.sealed - 9 + rng.u64(..120));
                let closed = state.leaving.iter().map(|&body| (body, reach(body))).collect();
                let fenced = vec![(body, Epoch(rng.u32(..3)), InputNumber(rng.u32(..)))];
                return (
                    gate,
                    Findings { closed, fenced, missed: vec![(body, rng.bool())], cut_off: None }.into(),
                );
            }
            8..12 => {
                let assigned = LotAssignment { owner: NodeId(0), understudies: Vec::new() };
                let assignment = Assignment {
                    id: AssignmentId(cluster_state.assignment.id.0 + rng.u64(..3)),
                    by_lot: vec![assigned; rng.usize(..6)],
                };
                let mut handoff = || Handoff {
                    giver: LotId(rng.u16(..6)),
                    taker: LotId(rng.u16(..6)),
                    bodies: (0..=body.0 + 20).rev().take(40).filter(|_| rng.bool()).map(BodyId).collect(),
                };
                let handoffs = vec![handoff(), handoff(), handoff()];
                let landings = (0..rng.u8(..3)).map(|_| (LotId(rng.u16(..6)), any_rect(rng))).collect();
                Proposal::Plan(Plan { assignment: Some(assignment), handoffs, landings, ..Plan::default() })
            }
            12 => {
                let tick = state.sealed - rng.u64(..300);
                let checkpoint = Checkpoint { tick, ..Checkpoint::opening(Venue::plaza()) }.into();
                let digests =
                    cluster_state.kept.tick.next().through(tick).map(|tick| Digest(tick.0)).collect();
                Proposal::Kept { checkpoint, digests, hashes: Default::default() }
            }
            13 if self.log.len() % 900 < 500 => {
                Proposal::Archived(state.sealed - rng.u64(..300), Default::default())
            }
            14 => Proposal::Lead { instead_of: cluster_state.director },
            _ => match rng.u8(..3) {
                0 => Proposal::Overloaded(rng.u8(..9) == 0),
                _ => {
                    let call = Call::by_operator(rng.u64(..), any_action(rng, player));
                    return (Address::Director(cluster_state.director), call.into());
                }
            },
        };
        let director = if rng.bool() { cluster_state.director } else { DirectorId(rng.u8(..3)) };
        (Address::Director(director), proposal.into())
    }

    fn next_entry(&mut self) {
        let Control { leader_state: Some(leader_state), state, .. } = &mut self.replicas[self.leader].0
        else {
            unreachable!()
        };
        if leader_state.is_waiting() {
            return;
        }
        let restarts = state.cluster_state.is_none() || self.rng.u8(..50) == 0;
        let schedule = restarts.then_some(Schedule { tick: state.sealed.next(), starts: Time(0) });
        let through = state.sealed + self.rng.choice([1, 1, 1, 2, 45]).filter(|_| !restarts).unwrap_or(1);
        let due = (self.rng.u8(..4) > 0).then_some(Due { through, schedule });
        let (index, control_entry) = (
            self.log.len() as u64 + 1,
            leader_state.next_entry(Default::default(), due, state, &self.settings),
        );
        self.in_flight =
            control_entry.map(|control_entry| Entry { index, term: 1, data: encode(&control_entry).into() });
    }

    fn commit(&mut self) {
        let Some(entry) = self.in_flight.take() else { return };
        self.replicas.iter_mut().for_each(|(control, _)| control.apply(&entry, &mut Outbox::default()));
        let (control_entry, state) = (ControlEntry::of(&entry), self.state());
        let mut banned = state.bans.banned.keys().filter_map(|player| state.bodies.get(player));
        assert!(banned.all(|body| state.leaving.contains(body)), "a banned player has a body that stays");
        self.check_sessions(&control_entry);
        control_entry.tick_events.into_iter().for_each(|tick_events| self.check(tick_events));
        self.log.push(entry);
        let (first, other) = (self.state(), &self.replicas[1 + self.log.len() % 2].0.state);
        assert!(encode(first) == encode(other) && first.bodies == other.bodies, "two replicas differ");
        assert!(first.members.iter().map(|(body, member)| (body, &member.lot)).eq(&self.lots));
    }

    /// However often it is asked, a session is decided once while it is remembered.
    fn check_sessions(&mut self, control_entry: &ControlEntry) {
        let state = &self.replicas[0].0.state;
        let takers = control_entry.takeovers.iter().map(|(body, _)| state.members[body].session);
        let refused = control_entry.turned_away.iter().map(|&(session, _)| session);
        for session in control_entry.sessions.iter().copied().chain(takers).chain(refused) {
            if let Some(first) = self.begun.insert(session, state.sealed) {
                assert!(state.sealed.since(first) > 3600, "{session:?} began twice");
            }
        }
        // Such a session has not been welcomed, and begins again with a new body.
        for (body, _) in
            control_entry.leaving.iter().filter(|(_, why)| matches!(why, Departure::OutOfNumbers))
        {
            state.members.get(body).map(|member| self.begun.remove(&member.session));
        }
        let players = BTreeSet::from_iter(state.members.values().map(|member| member.session.player));
        assert_eq!(players.len(), state.members.len(), "a player has two bodies");
    }

    fn check(&mut self, tick_events: Arc<TickEvents>) {
        let mut touched = BTreeSet::new();
        for Handoff { giver, taker, bodies } in &tick_events.handoffs {
            assert!(bodies.is_sorted() && giver != taker && bodies.iter().all(|&body| touched.insert(body)));
            bodies.iter().for_each(|&body| assert_eq!(self.lots.insert(body, *taker), Some(*giver)));
        }
        for join in &tick_events.joins {
            assert!(touched.insert(join.body) && self.lots.insert(join.body, join.lot).is_none());
            assert!(self.settings.venue.bounds().contains(join.place));
        }
        for &(body, lot) in &tick_events.leaves {
            assert!(touched.insert(body) && self.lots.remove(&body) == Some(lot));
            assert!(self.reaches[&body] < tick_events.tick, "a body goes before its input");
        }
        for Join { body, lot, .. } in &tick_events.relocations {
            assert_eq!(self.lots.get(body), Some(lot));
        }
        for lot in (0..6).map(LotId) {
            let bodies = self.lots.iter().filter(|&(_, &of)| of == lot).map(|(&body, _)| body);
            assert_eq!(tick_events.member_hash(lot), MemberHash::of(bodies));
        }
        for &said in &tick_events.announced {
            self.announced = self.announced.next();
            assert_eq!(said, (self.announced, Digest(self.announced.0)));
        }
        assert!(self.lots.len() <= CAPACITY as usize);
        self.tick_events.push(tick_events);
    }

    /// What the last leader proposed may be committed, and it never hears of that.
    fn elect(&mut self) {
        self.replicas[self.leader].0.set_leading(false, &mut Outbox::default());
        if self.rng.bool() {
            self.commit();
        }
        self.in_flight = Some(Entry { index: self.log.len() as u64 + 1, term: 1, data: Default::default() });
        self.commit();
        self.leader = self.rng.usize(..3);
        self.replicas[self.leader].0.set_leading(true, &mut Outbox::default());
    }

    /// From any replica's snapshot.
    fn restart(&mut self) {
        let (at, snapshot) = (self.rng.usize(1..3), self.replicas[self.rng.usize(..3)].1.clone());
        if at != self.leader {
            let mut control = Control::new(self.settings.clone(), 0);
            snapshot.iter().for_each(|snapshot| control.restore(snapshot));
            let kept = &self.log[snapshot.as_ref().map_or(0, |snapshot| snapshot.index as usize)..];
            kept.iter().for_each(|entry| control.apply(entry, &mut Outbox::default()));
            self.replicas[at] = (control, snapshot);
        }
    }

    fn compact_and_pull(&mut self) {
        let (control, snapshot) = &mut self.replicas[self.rng.usize(..3)];
        let mut out = Outbox::default();
        control.shadow.wake(&mut out);
        while let Some(crate::Job::CatchUp(mut shadow)) = out.jobs.pop() {
            shadow.catch_up();
            control.caught_up(shadow, &mut out);
        }
        *snapshot = control.take_snapshot().or(snapshot.take());
        let (Some(cluster_state), sealed) = (&control.state.cluster_state, control.state.sealed) else {
            return;
        };
        let from = Tick(
            self.rng.u64(cluster_state.kept.tick.min(cluster_state.archived).0.clamp(1, sealed.0)..=sealed.0),
        );
        let first = control.bookmarks.open_at(from).expect("a tick that is needed was cut").next();
        assert!(
            snapshot.as_ref().is_none_or(|snapshot| snapshot.index < first),
            "an entry that is needed was cut"
        );
        let mut control_update = ControlUpdate { sealed, ..ControlUpdate::default() };
        self.log[first as usize - 1..].iter().all(|entry| recall(entry, from, &mut control_update));
        let recalled = control_update.tick_events;
        assert!(!recalled.is_empty() && self.tick_events[from.0 as usize - 1..].starts_with(&recalled));
    }
}

/// It may be inside out, a line, or at the end of the numbers.
fn any_action(rng: &mut Rng, player: PlayerId) -> Action {
    match rng.u8(..8) {
        0 | 1 => Action::Doors { closed: rng.u8(..9) == 0 },
        2 => Action::Remove { player, reason: String::new() },
        3 => Action::Ban { player, reason: String::new(), message: String::new() },
        4 | 5 => Action::Unban { player },
        6 => Action::Move { player, to: Area::Rect(any_rect(rng)), reason: String::new() },
        _ => {
            let mut venue = Venue::plaza();
            venue.blocks.truncate(rng.usize(..4));
            Action::Venue(venue)
        }
    }
}

fn any_rect(rng: &mut Rng) -> Bounds {
    let Place { x, y } = Venue::plaza().size;
    let mut any = |size: i32| {
        let inside = rng.i32(0..=size);
        rng.choice([i32::MIN, -1, 0, inside, inside, inside, size, i32::MAX]).unwrap()
    };
    Bounds { min: Place { x: any(x), y: any(y) }, max: Place { x: any(x), y: any(y) } }
}

#[test]
fn nothing_that_the_control_group_is_told_spoils_its_tick_events_or_stops_it() {
    for_each_seed(8, |seed| Search::new(seed).run());
}

#[test]
fn the_sealing_thread_encodes_no_register_or_snapshot_and_the_shadow_makes_the_same_bytes() {
    let mut search = Search::new(0);
    search.run();
    let (mut state, mut feed, mut out) = (ControlState::default(), ShadowFeed::new(), Outbox::default());
    let (mut states, mut registers, mut made) = (Vec::new(), BTreeMap::new(), (0, 0));
    for entry in &search.log {
        let before = state.sealed;
        state.apply_noting_seals(&ControlEntry::of(entry), |it| {
            let register = crate::stored::REGISTER.write(&(it.residents(), it.open_cluster_state().schedule));
            registers.insert(it.sealed, register);
        });
        states.push(encode(&state));
        let at_once = feed.follow(entry, before, state.sealed);
        assert!(at_once.registers.is_empty() && at_once.snapshots.is_empty());
        feed.wake(&mut out);
        // The worker is slow, so the log has gone on by the time that it is done.
        if let Some(Job::CatchUp(mut shadow)) = out.jobs.pop_if(|_| entry.index.is_multiple_of(100)) {
            shadow.catch_up();
            let Made { registers: new, snapshots, .. } = feed.take_back(shadow);
            assert!(new.iter().all(|it| it.bytes == registers[&it.tick]));
            assert!(snapshots.iter().all(|(_, it)| it.summary == states[it.index as usize - 1]));
            made = (made.0 + new.len(), made.1 + snapshots.len());
        }
    }
    assert!(made.0 >= 2 && made.1 >= 1, "{made:?}");
}

#[test]
fn a_leader_that_has_yet_to_apply_the_opening_ignores_a_gate_that_knows_of_it() {
    let (mut control, mut out) = (Control::new(settings(Group::Control, CAPACITY), 0), Outbox::default());
    control.set_leading(true, &mut out);
    let awaited = vec![SessionKey { player: PlayerId(1), id: SessionId(1) }];
    let request = SessionRequest { awaited, ..SessionRequest::default() };
    control.handle(Time(1 << 50), Address::Gate(GateId(0)), request.into(), &idle_consensus(), &mut out);
    assert!(out.messages.is_empty());
}
