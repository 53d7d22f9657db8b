//! One group's consensus, moved one step at a time, and judged after each.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::{
    AskOpened, Incarnation, LogEnd, PeerEnvelope, PeerMessage, RaftKind, TellOpened,
};
use quayside_cluster::{Address, Layout, Message, Outbox, Worker};
use quayside_consensus::{Consensus, Disk, ToApply};
use quayside_wire::Time;
use quayside_world::{Tick, Venue};

use crate::shard::Batch;
use crate::tests::{SHARD, ms, witness};
use crate::{Done, Job, MemoryDisk, Replica, Settings, encode};

/// Whatever can take a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mover {
    /// Entries may take another way than other words, as large ones do.
    Link {
        from: usize,
        life: u64,
        to: usize,
        bulk: bool,
    },
    Disk(usize),
    Clock(usize),
    Proposer(usize),
    Wake(usize),
}

pub struct Node {
    pub log: Consensus,
    pub disk: MemoryDisk,
    /// The disk before each of its last writes, and now and then an older one.
    backups: Vec<MemoryDisk>,
    is_old: bool,
    pub life: u64,
    pub jobs: VecDeque<Job>,
    to_apply: u64,
    /// On the last message that it sent.
    vector: Vec<Incarnation>,
    pub now: Time,
}

#[derive(Default)]
pub struct Game {
    pub rng: Rng,
    pub traced: bool,
    pub nodes: Vec<Node>,
    pub mail: BTreeMap<Mover, VecDeque<PeerEnvelope>>,
    pub speeds: BTreeMap<Mover, f64>,
    /// The chances that a mover is slow, and that a word is lost, doubled or overtaken.
    pub slowness: f64,
    pub mischief: f64,
    /// Replicas evict each other at any time, and for no reason.
    pub evicts: bool,
    /// The others give this one of five up whenever they can. So it counts as old throughout.
    pub given_up: Option<usize>,
    /// The setting without which nobody is given up. The game counts the one who is among the old disks.
    disks_never_roll_back: bool,
    compacts: bool,
    /// Each with the latest term that anyone had when it was first learnt.
    pub committed: Vec<(Entry, u64)>,
    latest_term: u64,
    /// By term: the replica and its life.
    pub leaders: BTreeMap<u64, (usize, u64)>,
    proposed: u64,
}

fn holds(disk: &MemoryDisk, entry: &Entry) -> bool {
    disk.is_past(entry.index) || disk.term_at(entry.index) == Some(entry.term)
}

fn boot(
    nth: usize,
    (replicas, disks_never_roll_back): (usize, bool),
    nonce: u64,
    disk: &mut MemoryDisk,
    apply: impl FnMut(&Entry),
) -> Consensus {
    let settings = Settings {
        queue: Default::default(),
        layout: Layout { shards: 1, replicas: replicas as u8, directors: 1, archives: 1 },
        group: SHARD,
        replica: ReplicaId(nth as u8),
        preferred_leader: ReplicaId(0),
        venue: Venue::plaza(),
        capacity: 0,
        most_unkept_ticks: 0,
        inputs_in_a_wake: 0,
        disks_never_roll_back,
        longest_stride: 1,
        secret: [7; 16],
        copy_of: None,
        tickets: witness::issuer().checker(),
    };
    settings.load_consensus(nonce, disk.durable_state().unwrap(), disk, apply).unwrap()
}

impl Game {
    pub fn new(seed: u64, replicas: usize, disks_never_roll_back: bool) -> Game {
        let mut rng = Rng::with_seed(seed);
        let node = |nth| {
            let (mut disk, backups, jobs) = (MemoryDisk::default(), Vec::new(), VecDeque::new());
            let log = boot(nth, (replicas, disks_never_roll_back), rng.u64(..), &mut disk, |_| {});
            Node {
                log,
                disk,
                backups,
                is_old: false,
                life: 1,
                jobs,
                to_apply: 0,
                vector: Vec::new(),
                now: Time(1 << 50),
            }
        };
        let nodes = (0..replicas).map(node).collect();
        let (compacts, traced) = (rng.u8(..4) == 0, std::env::var_os("LOG_TRACE").is_some());
        Game { rng, nodes, disks_never_roll_back, compacts, traced, ..Game::default() }
    }

    /// Every fault ends, and the group must go on.
    pub fn end(&mut self) {
        trace!(self, "every fault ends");
        (self.slowness, self.mischief) = (0.0, 0.0);
        self.given_up = None;
        self.nodes.iter_mut().for_each(|node| node.disk.full = false);
        self.must_go_on(2, |_| true, "with every fault ended");
        if self.rng.u8(..16) == 0 {
            // A dead incarnation that somebody still knows of would make its successor start over.
            while !self.is_agreed_on_incarnations() {
                self.must_go_on(1, |_| true, "with every fault ended");
                assert!(self.committed.len() < 10_000, "the crash vectors never agree");
            }
            self.lose_a_minority();
        }
    }

    fn is_agreed_on_incarnations(&self) -> bool {
        let on_their_way = self.mail.values().flatten().map(|envelope| &envelope.vector);
        self.nodes.iter().map(|node| &node.vector).chain(on_their_way).all(|it| *it == self.nodes[0].vector)
    }

    /// Everyone is trusted now, so any minority may fail in any way, for good.
    fn lose_a_minority(&mut self) {
        let all = self.nodes.len();
        let mut ways = vec![0; all];
        for _ in 0..all / 2 {
            ways[self.rng.usize(..all)] = self.rng.u8(1..=4);
        }
        trace!(self, "they fail in these ways: {ways:?}");
        self.nodes.iter_mut().zip(&ways).for_each(|(node, &way)| node.disk.full = way == 1);
        let works = |mover| match mover {
            Mover::Disk(nth) => ways[nth] != 2,
            Mover::Link { from, to, .. } => ways[from] != 3 && ways[to] != 4,
            _ => true,
        };
        self.must_go_on(8, works, "with a healthy and trusted majority");
    }

    /// Gives all that works its turn, in one time for all, until so many more entries are committed.
    pub fn must_go_on(&mut self, entries: usize, works: impl Fn(Mover) -> bool, when: &str) {
        let goal = self.committed.len() + entries;
        for _ in 0..3000 {
            if self.committed.len() >= goal && self.nodes.iter().all(|node| node.log.is_trusted()) {
                return;
            }
            let took = ms(self.rng.u64(1..10));
            self.mail.retain(|&link, _| works(link));
            let links = self.mail.iter().flat_map(|(&link, words)| std::iter::repeat_n(link, words.len()));
            links.collect::<Vec<_>>().into_iter().for_each(|link| _ = self.step(link));
            for nth in 0..self.nodes.len() {
                self.nodes[nth].now = self.nodes[nth].now + took;
                let movers = [Mover::Disk(nth), Mover::Proposer(nth)];
                movers.into_iter().filter(|&it| works(it)).for_each(|it| _ = self.step(it));
            }
        }
        panic!("the group is stuck {when}");
    }

    /// Returns whether a replica promised something, or its standing changed.
    pub fn step(&mut self, mover: Mover) -> bool {
        let (Mover::Link { to: nth, .. }
        | Mover::Disk(nth)
        | Mover::Clock(nth)
        | Mover::Proposer(nth)
        | Mover::Wake(nth)) = mover;
        // The latest mark that another group could have must never stop one that has lost nothing.
        let mark = self.committed.last().map(|(entry, _)| LogEnd { term: entry.term, index: entry.index });
        self.nodes[nth].log.set_mark(Some(mark.unwrap_or_default()));
        let (mut out, log) = (Outbox::default(), &self.nodes[nth].log);
        let before = (log.is_trusted(), log.term_led());
        match mover {
            Mover::Link { .. } => {
                // A turn hears all that has come, and only then speaks.
                let mut next = Some(mover);
                while let Some(link) = next {
                    self.deliver(link);
                    let is_for_it = |link: &&Mover| matches!(link, Mover::Link { to, .. } if *to == nth);
                    let others = self.mail.keys().filter(is_for_it);
                    next = others.copied().find(|_| self.rng.f64() < self.mischief);
                }
            }
            Mover::Disk(_) => self.work(nth, &mut out),
            Mover::Clock(_) => {
                let took = self.rng.choice([10, 10, 10, 20, 50, 300]).unwrap();
                trace!(self, "{nth} waits {took} ms");
                self.nodes[nth].now = self.nodes[nth].now + ms(took);
            }
            Mover::Proposer(_) | Mover::Wake(_) => {}
        }
        let node = &mut self.nodes[nth];
        let (log, now) = (&mut node.log, node.now);
        log.wake(now, &mut out);
        self.given_up.inspect(|&absent| log.give_up(now, Some(ReplicaId(absent as u8))));
        let mut to_apply = log.flush(now, &mut out);
        if mover == Mover::Proposer(nth) && log.may_propose() {
            // Now and then more than a replica keeps in memory.
            for _ in 0..if self.rng.u16(..2000) == 0 { 300 } else { 1 } {
                self.proposed += 1;
                log.propose(encode(&Batch { sealed: Tick(self.proposed), ..Batch::default() }));
            }
        }
        if self.compacts && log.may_compact(now) && node.to_apply > 0 {
            let (Entry { index, term, data }, _) =
                self.committed[self.rng.usize(..node.to_apply as usize)].clone();
            log.compact(LogSnapshot { index, term, summary: data, terms: Vec::new() });
        }
        to_apply.extend(log.flush(now, &mut out));
        node.jobs.extend(out.jobs);
        node.is_old &= !log.is_trusted();

        let after = (log.is_trusted(), log.term_led());
        if before != after {
            trace!(self, "{nth} is trusted: {}, and leads {:?}", after.0, after.1);
        }
        if let Some(term) = after.1.filter(|_| before.1 != after.1) {
            self.assert_may_lead(nth, term);
        }
        let mut promised = false;
        for (to, message) in out.messages {
            if let Message::AskOpened(AskOpened { nonce }) = message {
                let opened = !self.committed.is_empty();
                self.nodes[nth].log.hear_roll_call(to, TellOpened { nonce, opened });
                continue;
            }
            let (Address::Log(_, to), Message::PeerEnvelope(envelope)) = (to, message) else {
                unreachable!()
            };
            self.nodes[nth].vector.clone_from(&envelope.vector);
            let mut bulk = false;
            if let PeerMessage::Raft(said) = &envelope.message {
                self.latest_term =
                    self.latest_term.max(said.term - u64::from(said.kind == RaftKind::PreVote));
                promised |= matches!(said.kind, RaftKind::VoteResponse | RaftKind::AppendResponse);
                bulk = !said.entries.is_empty();
            }
            let link = Mover::Link { from: nth, life: self.nodes[nth].life, to: to.index(), bulk };
            self.mail.entry(link).or_default().push_back(envelope);
        }
        to_apply.into_iter().for_each(|to_apply| self.learn(nth, to_apply));
        self.assert_saved();
        before != after || promised
    }

    fn deliver(&mut self, link: Mover) {
        let (Mover::Link { from, to, .. }, Some(words)) = (link, self.mail.get_mut(&link)) else { return };
        let [overtakes, lost, doubled] = [(); 3].map(|()| self.rng.f64() < self.mischief);
        let envelope = words.remove(if overtakes { self.rng.usize(..words.len()) } else { 0 }).unwrap();
        words.extend(doubled.then(|| envelope.clone()));
        if words.is_empty() {
            self.mail.remove(&link);
        }
        if !lost {
            trace!(self, "    {from} to {to}: {}", brief(&envelope));
            let node = &mut self.nodes[to];
            node.log.hear(node.now, Address::Log(SHARD, ReplicaId(from as u8)), envelope);
        }
    }

    fn work(&mut self, nth: usize, out: &mut Outbox<Job>) {
        let node = &mut self.nodes[nth];
        // A slot has a thread of its own.
        let slot = node.jobs.iter().rposition(|job| matches!(job, Job::SaveTail { .. }) && self.rng.bool());
        let Some(job) = node.jobs.remove(slot.unwrap_or(0)) else { return };
        trace!(self, "{nth} ends a job");
        if node.backups.len() > 5 {
            node.backups.remove(self.rng.usize(..3));
        }
        node.backups.push(node.disk.clone());
        match Worker::<Replica>::work(&mut node.disk, job) {
            Done::Written { .. } => node.log.written(node.now, out),
            Done::TailSaved { slot, is_synced } => node.log.tail_saved(node.now, slot, is_synced, out),
            Done::NotWritten(write) => node.log.not_written(node.now, write, out),
            Done::EvictionEnded(has_ended) => node.log.eviction_ended(has_ended),
            Done::Fetched(entries) => node.log.fetched(entries),
            Done::PartlyRecalled(_)
            | Done::Recalled(_)
            | Done::Measured { .. }
            | Done::MarksSaved { .. }
            | Done::TicketsChecked(_)
            | Done::CaughtUp(_) => {
                unreachable!("nobody pulls")
            }
        }
    }

    /// Wipes or rewinds its disk too, if it `ages` and the promise allows that now.
    pub fn restart(&mut self, nth: usize, ages: bool, nonce: u64) {
        let disks_never_roll_back = self.disks_never_roll_back;
        let all = self.nodes.len();
        let is_old = |&other: &usize| self.nodes[other].is_old || self.given_up == Some(other);
        let old = (0..all).filter(|&other| other != nth).filter(is_old).count();
        let (node, mut applied) = (&mut self.nodes[nth], Vec::new());
        if let Some(job) = node.jobs.drain(..).next().filter(|_| self.rng.bool()) {
            Worker::<Replica>::work(&mut node.disk, job);
        }
        if ages && old < all / 2 {
            let backup = node.backups.get(self.rng.usize(..=node.backups.len())).cloned();
            (node.disk, node.is_old) = (backup.unwrap_or_default(), true);
        }
        trace!(self, "{nth} starts again, with an old disk: {}", node.is_old);
        node.log = boot(nth, (all, disks_never_roll_back), nonce, &mut node.disk, |entry| {
            applied.push(entry.clone())
        });
        node.to_apply = node.disk.durable_state().unwrap().snapshot.map_or(0, |snapshot| snapshot.index);
        node.life += 1;
        applied.into_iter().for_each(|entry| self.learn(nth, ToApply::Entry(entry)));
        self.step(Mover::Proposer(nth));
    }

    fn learn(&mut self, nth: usize, to_apply: ToApply) {
        let entry = match to_apply {
            ToApply::LogSnapshot(LogSnapshot { index, term, summary, .. }) => {
                Entry { index, term, data: summary }
            }
            ToApply::Entry(entry) => {
                assert_eq!(entry.index, self.nodes[nth].to_apply + 1, "an entry was skipped");
                entry
            }
        };
        self.nodes[nth].to_apply = entry.index;
        match self.committed.get(entry.index as usize - 1) {
            Some((first, _)) => assert!(*first == entry, "a committed entry has changed"),
            None => {
                trace!(self, "{nth} commits {} of term {}", entry.index, entry.term);
                self.committed.push((entry, self.latest_term));
            }
        }
    }

    /// If this fails, faults that the promise allows can go on to lose the entry.
    fn assert_saved(&self) {
        let Some((last, _)) = self.committed.last() else { return };
        let copies = self.nodes.iter().filter(|node| node.is_old || holds(&node.disk, last)).count();
        assert!(copies > self.nodes.len() / 2, "a committed entry is on too few disks, old ones counted");
    }

    fn assert_may_lead(&mut self, nth: usize, term: u64) {
        let node = &self.nodes[nth];
        let first = *self.leaders.entry(term).or_insert((nth, node.life));
        assert!(first == (nth, node.life), "a term has had two leaders");
        let last = self.committed.iter().rfind(|&&(_, by)| by < term);
        assert!(last.is_none_or(|(last, _)| holds(&node.disk, last)), "a leader lacks a committed entry");
    }
}

fn brief(PeerEnvelope { vector: incarnations, message: said, .. }: &PeerEnvelope) -> String {
    let incarnations: Vec<_> =
        incarnations.iter().map(|life| format!("{}.{:02x}", life.count, life.nonce >> 56)).collect();
    let said = match said {
        PeerMessage::Status(it) => format!("{:?}", it.recovery_report),
        PeerMessage::Raft(it) => {
            let (at, count) = ((it.log_term, it.index), it.entries.len());
            format!(
                "{:?}: term {}, {at:?} + {count}, commit {}, no {}",
                it.kind, it.term, it.commit, it.reject
            )
        }
        other => format!("{other:?}"),
    };
    format!("[{}] {said}", incarnations.join(" "))
}
