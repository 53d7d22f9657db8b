//! A group of the model's replicas, its network and its faults, as `stateright` explores them.
//!
//! A message is made at the moment at which it arrives, so any may be lost or repeated. A bounded number are
//! *delayed*: they are made at one step and arrive at any later one, also after their sender has died.

use std::marker::PhantomData;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::Incarnation;
use stateright::{Model, Property};

use super::node::{Body, COPY_TERM, Disk, Flaw, Log, Node, Role};
use super::rules::Rules;
use super::shared::Shared;
use crate::Eviction;
use crate::safety::{Courses, Phase, Standing};

pub const SAVED: &str = "a committed entry is on a majority of the disks, counting the old";
pub const UNCHANGED: &str = "no committed entry changes, and no later leader lacks one";
pub const ONE_LEADER: &str = "a term has one leader";
pub const MATCHES: &str = "a follower holds what it has told its leader that it holds";
pub const AGREED: &str = "no log is taken for a copy's, unless one is or too many disks are old";
pub const RECOVERS: &str = "after every fault all are trusted, and an entry is committed";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    /// What was not synced is lost.
    Crash,
    Wipe,
    /// A process with an empty disk takes its place, and the old one runs on. Only once.
    Move,
    /// To the start of term 1. Unlike a wiped disk, it looks sound.
    Rewind,
    /// Likewise, but as if this replica had then been evicted.
    RewindToEviction(u8),
    /// The disk of a copy that was made at the start of term 1, and has logged an entry of its own. It may know that to be
    /// committed.
    Copy {
        commit: u8,
    },
}

/// Who may suffer one restart, and in which ways.
#[derive(Clone, Copy, Debug)]
pub struct Restart(pub &'static [u8], pub &'static [Fault], pub &'static [Nonce]);

/// What a start draws, compared with every nonce before it.
#[derive(Clone, Copy, Debug)]
pub enum Nonce {
    Lower,
    Higher,
}

/// At first replica 0 leads, and all are trusted.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub replicas: u8,
    /// Instead a generation opens. Each replica is in its first start, and has heard of no other.
    pub opens: bool,
    /// In which they begin. A disk that is rewound goes back to era 0.
    pub era: u32,
    /// So many replicas begin with an entry on their disks. If they are a majority it is committed.
    pub holders: u8,
    /// Or they begin with these logs, and not in term 1 but in that of the first log's end, up to which that is committed.
    pub logs: &'static [Log],
    /// In this order. Each may come at any step.
    pub restarts: Vec<Restart>,
    /// So often, at any step, a trusted replica may evict one of these.
    pub evictions: (u8, &'static [u8]),
    /// The replicas are told so, truly or not. One that any of them has given up then counts as an old disk.
    pub disks_never_roll_back: bool,
    /// At any step, a replica of five may find that one of these has been away for long, and gives it up if its rules allow.
    pub may_be_given_up: &'static [u8],
    /// Those who may, unless there are `gatherings`.
    pub may_give_up: &'static [u8],
    pub most_old_disks: usize,
    pub terms: u8,
    pub proposals: u8,
    pub may_campaign: &'static [u8],
    /// The followers that count acknowledgements, as the leader does.
    pub counting: &'static [u8],
    pub delays: u8,
    pub delayed_from: &'static [u8],
    pub delayed_to: &'static [u8],
    pub delays_statuses: bool,
    /// Two replicas swap statuses until neither has news, in one step.
    pub meets: bool,
    /// If there are any, statuses pass only within these sets of replicas. Each set swaps them until none has news, in one
    /// step. A set of four gives up the fifth for as long as that lasts, if it may.
    pub gatherings: &'static [&'static [u8]],
    /// Any write may be lost to a crash. Otherwise only a leader's new entry may.
    pub slow_disks: bool,
    /// Pairs that never talk, the lower number first.
    pub cut: &'static [(u8, u8)],
    /// Another group knows what has been committed, and tells those who recover.
    pub is_marked: bool,
    /// Statuses carry courses. The first holders know what is committed, and anybody may learn it at any step.
    pub compares: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Packet {
    from: u8,
    to: u8,
    vector: Vec<Incarnation>,
    body: Body,
    tenure: Tenure,
}

/// What a process knows of the move, and has synced. It comes with each message, as the mesh greets anew when it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Tenure {
    Unaware,
    Aware,
    /// It is the one that was replaced, and would end if it knew.
    Replaced,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Send(u8, u8, Body),
    Delay(u8, u8, Body),
    Arrive(usize),
    Meet(u8, u8),
    Gather(&'static [u8]),
    GiveUp(u8, Option<u8>),
    Sync(u8),
    EndEviction(u8),
    Learn(u8),
    Propose(u8),
    Campaign(u8),
    Evict(u8, u8),
    /// The next steps of the moved replica are its other process's.
    Swap,
    Restart {
        replica: u8,
        fault: Fault,
        nonce: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State<R: Rules> {
    pub nodes: Vec<Shared<Node<R>>>,
    tenures: [Tenure; 5],
    /// Of a moved replica's two processes, the one that is not among the `nodes`.
    aside: Option<(Shared<Node<R>>, Tenure)>,
    delayed: Vec<Packet>,
    restarts: u8,
    evictions: u8,
    proposals: u8,
    delays: u8,
    /// The longest log that anyone has known to be committed. Its last entry is of the term in which it was.
    pub committed: Log,
    /// A bit for each term that has had a leader.
    led: u16,
    changed: bool,
    led_twice: bool,
}

impl<R: Rules> State<R> {
    /// Those who would let a spare take that replica's place.
    fn doing_without(&self, replica: u8) -> impl Iterator<Item = usize> {
        let nodes =
            self.nodes.iter().filter(move |it| it.me != replica && it.rules.does_without(ReplicaId(replica)));
        nodes.map(|node| node.me.into())
    }

    /// How many disks would count as old, with that one.
    fn old_disks_with(&self, replica: u8) -> usize {
        let is_given_up = |me| self.members().any(|node| node.rules.given_up() == Some(ReplicaId(me)));
        self.members().filter(|node| node.is_old || node.me == replica || is_given_up(node.me)).count()
    }

    /// Without the process that was replaced.
    fn members(&self) -> impl Iterator<Item = &Shared<Node<R>>> {
        let all = self.nodes.iter().zip(self.tenures).chain(self.aside.iter().map(|it| (&it.0, it.1)));
        all.filter(|it| it.1 != Tenure::Replaced).map(|it| it.0)
    }
}

pub struct Group<R>(pub Bounds, pub PhantomData<R>);

const FIRST_NONCE: u64 = 100;

impl<R: Rules> Group<R> {
    fn first_disk(&self, replica: u8) -> Disk {
        let log = Log([u8::from(replica < self.0.holders), 0, 0, 0]);
        let commit =
            self.0.compares.then_some(if self.0.holders > self.0.replicas / 2 { log.0[0] } else { 0 });
        Disk { term: 1, vote: Some(replica), log, recovered: true, era: self.0.era, eviction: None, commit }
    }

    fn start(&self, replica: u8, nonce: u64, disk: Disk, is_old: bool) -> Node<R> {
        let mut node = Node::<R>::start(replica, self.0.replicas, nonce, disk, is_old);
        if self.0.disks_never_roll_back {
            node.rules.rule_out_rollbacks();
        }
        node
    }

    fn opening_disk(&self, replica: u8) -> Disk {
        let first = self.first_disk(replica);
        let Some(&log) = self.0.logs.get(usize::from(replica)) else { return first };
        Disk { term: self.0.logs[0].end().term as u8, log, ..first }
    }

    fn has_a_copy(&self) -> bool {
        self.0.restarts.iter().flat_map(|restart| restart.1).any(|fault| matches!(fault, Fault::Copy { .. }))
    }

    /// Whether every replica would stand as agreed, if all their logs were compared now.
    fn is_agreed(&self, state: &State<R>) -> bool {
        if !self.0.compares || self.has_a_copy() {
            return true;
        }
        let mut courses = Courses::new(state.nodes.len());
        for node in &state.nodes {
            courses.note(ReplicaId(node.me), node.memory.log.course(node.memory.commit.unwrap_or(0)));
        }
        state.nodes.iter().all(|node| courses.standing(ReplicaId(node.me)) == Standing::Agreed)
    }

    /// Changes one replica, and notes what that shows.
    fn change(&self, state: &mut State<R>, replica: u8, change: impl FnOnce(&mut Node<R>)) {
        let shared = &mut state.nodes[usize::from(replica)];
        let mut node = Node::clone(shared);
        let led = node.role == Role::Leader;
        change(&mut node);
        node.settle();
        if !self.0.slow_disks && node.role != Role::Leader && !node.is_synced() {
            node.sync();
        }
        if node == **shared {
            return;
        }
        if node.role == Role::Leader && !led {
            let Disk { term, log, .. } = node.memory;
            state.changed |=
                state.committed.end().term < u64::from(term) && !log.starts_with(state.committed);
            state.led_twice |= state.led & (1 << term) != 0;
            state.led |= 1 << term;
        }
        let commit = node.commit();
        *shared = Shared::new(node);
        if commit.starts_with(state.committed) {
            state.committed = commit;
        } else {
            state.changed |= !state.committed.starts_with(commit);
        }
    }

    fn packet(state: &State<R>, from: u8, to: u8, body: Body) -> Packet {
        let tenure = state.tenures[usize::from(from)];
        Packet { from, to, tenure, vector: state.nodes[usize::from(from)].rules.vector().to_vec(), body }
    }

    fn deliver(&self, state: &mut State<R>, Packet { from, to, vector, body, tenure }: Packet) {
        match (tenure, &mut state.tenures[usize::from(to)]) {
            (Tenure::Aware, Tenure::Replaced) | (Tenure::Replaced, Tenure::Aware) => return,
            (Tenure::Aware, known) => *known = Tenure::Aware,
            _ => {}
        }
        let mark = state.committed.end();
        self.change(state, to, |node| {
            if self.0.is_marked && !node.is_trusted() {
                node.rules.set_mark(mark, node.memory.log.end());
            }
            node.receive(from, &vector, body, self.0.flaw);
        });
    }

    fn meet(&self, state: &mut State<R>, one: u8, other: u8) {
        for (nth, (from, to)) in [(one, other), (other, one)].into_iter().cycle().enumerate() {
            let before = state.nodes[usize::from(to)].clone();
            let status = Self::packet(state, from, to, state.nodes[usize::from(from)].status());
            self.deliver(state, status);
            if nth > 0 && before == state.nodes[usize::from(to)] {
                return;
            }
        }
    }

    fn may_give_up(&self, state: &State<R>, absent: u8) -> bool {
        self.0.may_be_given_up.contains(&absent)
            && (!self.0.disks_never_roll_back || state.old_disks_with(absent) <= self.0.most_old_disks)
    }

    fn gather(&self, state: &mut State<R>, present: &[u8]) {
        let absent = (0..self.0.replicas).find(|it| !present.contains(it));
        let absent = absent.filter(|&absent| present.len() == 4 && self.may_give_up(state, absent));
        loop {
            let before = state.nodes.clone();
            for &one in present {
                present.iter().filter(|&&other| other > one).for_each(|&other| self.meet(state, one, other));
                self.change(state, one, |node| node.give_up(absent, self.0.flaw));
            }
            if state.nodes == before {
                return present
                    .iter()
                    .for_each(|&one| self.change(state, one, |node| node.give_up(None, None)));
            }
        }
    }

    fn messages(&self, state: &State<R>, from: &Node<R>, to: &Node<R>, steps: &mut Vec<Step>) {
        let bounds = &self.0;
        let may_delay = state.delays < bounds.delays
            && bounds.delayed_from.contains(&from.me)
            && bounds.delayed_to.contains(&to.me);
        let mut offer = |body: Body| {
            let is_status = matches!(body, Body::Status(..));
            let is_within_bounds = match body {
                Body::TimeoutNow { term } => term < bounds.terms && bounds.may_campaign.contains(&to.me),
                Body::Acknowledge { .. } => to.role == Role::Leader || bounds.counting.contains(&to.me),
                _ => true,
            };
            if is_within_bounds && !(is_status && (bounds.meets || !bounds.gatherings.is_empty())) {
                steps.push(Step::Send(from.me, to.me, body));
            }
            if is_within_bounds && may_delay && (!is_status || bounds.delays_statuses) {
                steps.push(Step::Delay(from.me, to.me, body));
            }
        };
        offer(from.status());
        if from.rules.may_promise(ReplicaId(to.me)) || bounds.flaw == Some(Flaw::PromisesToAnyone) {
            from.raft_messages(to.me, bounds.flaw, &mut offer);
        }
        // One that copies two rival logs in turn raises its term each time, without end.
        let has_term_left = bounds.logs.is_empty() || to.memory.term <= bounds.terms;
        if R::TRANSFERS_STATE && has_term_left && matches!(to.rules.phase(), Phase::CatchingUp { .. }) {
            let log = from.memory.log;
            // Nobody gives up what they know to be committed. Safety beside a copy must not rest on that.
            let known = to.memory.log.prefix(to.memory.commit.unwrap_or(0).into());
            let is_taken = |part: &Log| part.starts_with(known) || self.has_a_copy();
            let parts = (1..=log.len()).map(|len| log.prefix(len)).filter(is_taken);
            parts.for_each(|part| offer(Body::NewState { end: log.end(), log: part }));
        }
        if bounds.meets && bounds.gatherings.is_empty() && from.me < to.me {
            steps.push(Step::Meet(from.me, to.me));
        }
    }

    fn restarts(&self, state: &State<R>, steps: &mut Vec<Step>) {
        let Some(&Restart(victims, faults, nonces)) = self.0.restarts.get(usize::from(state.restarts)) else {
            return;
        };
        let nth = u64::from(state.restarts) + 1;
        let nonces = nonces.iter().map(|nonce| match nonce {
            Nonce::Lower => FIRST_NONCE - nth,
            Nonce::Higher => FIRST_NONCE + nth,
        });
        for &replica in victims.iter().filter(|&&victim| victim < self.0.replicas) {
            let may_be_old = state.old_disks_with(replica) <= self.0.most_old_disks;
            for &fault in faults.iter().filter(|&&fault| fault == Fault::Crash || may_be_old) {
                let is_vacant = || state.doing_without(replica).count() > state.nodes.len() / 2;
                if fault == Fault::Move && !is_vacant() && self.0.flaw != Some(Flaw::MovesAnyReplica) {
                    continue;
                }
                steps.extend(nonces.clone().map(|nonce| Step::Restart { replica, fault, nonce }));
            }
        }
    }
}

impl<R: Rules> Model for Group<R> {
    type State = State<R>;
    type Action = Step;

    fn init_states(&self) -> Vec<State<R>> {
        let Bounds { replicas, holders, .. } = self.0;
        let start = |me| Shared::new(self.start(me, FIRST_NONCE, self.first_disk(0), false));
        let mut state = State {
            nodes: (0..replicas).map(start).collect(),
            tenures: [Tenure::Unaware; 5],
            aside: None,
            delayed: Vec::new(),
            restarts: 0,
            evictions: 0,
            proposals: 0,
            delays: 0,
            committed: if holders > replicas / 2 { self.first_disk(0).log } else { Log::default() },
            led: 0,
            changed: false,
            led_twice: false,
        };
        if self.0.opens {
            for replica in 0..replicas {
                self.change(&mut state, replica, |node| {
                    (node.memory.vote, node.disk.vote) = (None, None);
                    node.be_the_first(self.0.flaw);
                });
            }
            return vec![state];
        }
        let pairs: Vec<_> = (0..replicas).flat_map(|one| (0..one).map(move |other| (one, other))).collect();
        pairs.repeat(3).into_iter().for_each(|(one, other)| self.meet(&mut state, one, other));
        for replica in 0..replicas {
            self.change(&mut state, replica, |node| {
                node.sync();
                assert!(node.is_trusted());
                (node.memory, node.disk) = (self.opening_disk(replica), self.opening_disk(replica));
                node.role = if replica == 0 { Role::Leader } else { Role::Follower };
            });
        }
        state.committed = self.0.logs.first().copied().unwrap_or(state.committed);
        vec![state]
    }

    fn actions(&self, state: &State<R>, steps: &mut Vec<Step>) {
        let bounds = &self.0;
        for node in &state.nodes {
            let others = state.nodes.iter().filter(|other| {
                other.me != node.me && !bounds.cut.contains(&(node.me.min(other.me), node.me.max(other.me)))
            });
            others.for_each(|other| self.messages(state, node, other, steps));
            let (leads, has_term_left) =
                (node.role == Role::Leader, node.memory.term < bounds.terms || node.memory.term == COPY_TERM);
            let may_campaign =
                node.is_trusted() && !leads && has_term_left && bounds.may_campaign.contains(&node.me);
            steps.extend(may_campaign.then_some(Step::Campaign(node.me)));
            steps.extend((leads && state.proposals < bounds.proposals).then_some(Step::Propose(node.me)));
            steps.extend((!node.is_synced()).then_some(Step::Sync(node.me)));
            steps.extend(node.rules.eviction().1.then_some(Step::EndEviction(node.me)));
            steps.extend(bounds.compares.then_some(Step::Learn(node.me)));
            if bounds.gatherings.is_empty() && bounds.may_give_up.contains(&node.me) {
                let absent = (0..bounds.replicas).filter(|&it| it != node.me && self.may_give_up(state, it));
                let choices = absent.map(Some).chain(node.rules.given_up().map(|_| None));
                steps.extend(choices.map(|absent| Step::GiveUp(node.me, absent)));
            }
            if state.evictions < bounds.evictions.0 {
                let others =
                    bounds.evictions.1.iter().filter(|&&other| other != node.me && other < bounds.replicas);
                steps.extend(others.map(|&other| Step::Evict(node.me, other)));
            }
        }
        steps.extend(bounds.gatherings.iter().copied().map(Step::Gather));
        steps.extend((0..state.delayed.len()).map(Step::Arrive));
        steps.extend(state.aside.is_some().then_some(Step::Swap));
        self.restarts(state, steps);
    }

    fn next_state(&self, before: &State<R>, step: Step) -> Option<State<R>> {
        let mut state = before.clone();
        match step {
            Step::Send(from, to, body) => self.deliver(&mut state, Self::packet(before, from, to, body)),
            Step::Delay(from, to, body) => {
                state.delays += 1;
                state.delayed.push(Self::packet(before, from, to, body));
                state.delayed.sort();
            }
            Step::Arrive(nth) => {
                let packet = state.delayed.remove(nth);
                self.deliver(&mut state, packet);
            }
            Step::Meet(one, other) => self.meet(&mut state, one, other),
            Step::Gather(present) => self.gather(&mut state, present),
            Step::GiveUp(replica, absent) => {
                self.change(&mut state, replica, |node| node.give_up(absent, self.0.flaw))
            }
            Step::Sync(replica) => self.change(&mut state, replica, Node::sync),
            Step::EndEviction(replica) => self.change(&mut state, replica, Node::end_eviction),
            Step::Learn(replica) => self.change(&mut state, replica, |node| {
                let is_held = |&len: &usize| node.memory.log.starts_with(before.committed.prefix(len));
                let held = (0..=before.committed.len()).rfind(is_held).map(|len| len as u8);
                node.memory.commit = node.memory.commit.max(held);
            }),
            Step::Campaign(replica) => self.change(&mut state, replica, Node::campaign),
            Step::Evict(replica, other) => {
                self.change(&mut state, replica, |node| node.evict(other));
                state.evictions += u8::from(state != *before);
            }
            Step::Swap => {
                let (node, tenure) = state.aside.as_mut()?;
                let nth = usize::from(node.me);
                std::mem::swap(node, &mut state.nodes[nth]);
                std::mem::swap(tenure, &mut state.tenures[nth]);
            }
            Step::Propose(replica) => {
                state.proposals += 1;
                self.change(&mut state, replica, Node::propose);
            }
            Step::Restart { replica, fault, nonce } => {
                state.restarts += 1;
                let tenure = &mut state.tenures[usize::from(replica)];
                let forgets = fault != Fault::Crash || self.0.flaw == Some(Flaw::MovesAreNotSynced);
                if fault == Fault::Move {
                    state.aside = Some((before.nodes[usize::from(replica)].clone(), Tenure::Replaced));
                    *tenure = Tenure::Aware;
                    before.doing_without(replica).for_each(|nth| state.tenures[nth] = Tenure::Aware);
                } else if forgets && state.aside.as_ref().is_none_or(|it| it.0.me != replica) {
                    *tenure = Tenure::Unaware;
                }
                self.change(&mut state, replica, |node| {
                    let commit = self.0.compares.then_some(0);
                    let disk = match fault {
                        Fault::Crash => node.disk,
                        Fault::Wipe | Fault::Move => Disk { commit, ..Disk::default() },
                        Fault::Rewind => {
                            Disk { log: Log::default(), commit, era: 0, ..self.first_disk(replica) }
                        }
                        Fault::RewindToEviction(evicted) => {
                            let eviction = (evicted != replica)
                                .then_some(Eviction { replica: ReplicaId(evicted), count: 1 });
                            Disk { log: Log::default(), commit, eviction, ..self.first_disk(replica) }
                        }
                        Fault::Copy { commit } => {
                            let (log, commit) = (Log([COPY_TERM, 0, 0, 0]), Some(commit));
                            Disk { term: COPY_TERM, log, commit, ..self.first_disk(replica) }
                        }
                    };
                    let assumed = (self.0.flaw == Some(Flaw::PairGoesOnByMarks) && replica != 2)
                        .then_some(Eviction { replica: ReplicaId(2), count: 1 });
                    let era = if self.0.flaw == Some(Flaw::ErasAreNotSynced) { 0 } else { disk.era };
                    let disk = Disk { eviction: assumed.or(disk.eviction), era, ..disk };
                    let is_old = node.is_old || fault != Fault::Crash;
                    *node = self.start(replica, nonce, disk, is_old);
                    if fault == Fault::Rewind && self.0.flaw == Some(Flaw::AnyOpeningIsAFirstStart) {
                        node.be_the_first(None);
                    }
                });
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAVED, |_, state: &State<R>| {
                let holds =
                    |node: &&Shared<Node<R>>| node.is_old || node.disk.log.starts_with(state.committed);
                state.members().filter(holds).count() > state.nodes.len() / 2
            }),
            Property::always(UNCHANGED, |_, state: &State<R>| !state.changed),
            Property::always(ONE_LEADER, |_, state: &State<R>| !state.led_twice),
            // A heartbeat has the follower commit by that, unchecked.
            Property::always(MATCHES, |_, state: &State<R>| {
                state.nodes.iter().filter(|node| node.role == Role::Leader).all(|leader| {
                    let mut followers = state.nodes.iter().filter(|it| it.memory.term == leader.memory.term);
                    followers.all(|it| it.memory.log.starts_with(leader.memory.log.prefix(it.matched.into())))
                })
            }),
            Property::always(AGREED, Self::is_agreed),
            Property::sometimes(RECOVERS, |group: &Self, state: &State<R>| {
                usize::from(state.restarts) == group.0.restarts.len()
                    && state.members().all(|node| node.is_trusted())
                    && state.committed.len() > 0
            }),
        ]
    }
}
