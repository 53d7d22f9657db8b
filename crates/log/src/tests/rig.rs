//! The log's replicas on a simulated network, with simulated disks, in simulated time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use quayside_cluster::protocol::address::{GateId, Group, ReplicaId};
use quayside_cluster::protocol::message::{
    ArchivedReceipts, AskOpened, KeepMark, PeerEnvelope, PeerMessage, RaftKind, TellOpened,
};
use quayside_cluster::{Address, Event, Layout, Message, Outbox, Part, Worker};
use quayside_wire::{Answer, Time};
use quayside_world::{BodyId, InputNumber, Tick, Venue};
use rustc_hash::FxHashSet;

use super::witness::Witness;
use crate::shard::Batch;
use crate::{Job, LONGEST_STRIDE, MOST_UNKEPT_TICKS, MemoryDisk, Replica, Settings};

const WITNESS_EVERY: Duration = Duration::from_millis(5);

/// In microseconds.
#[derive(Clone, Debug)]
pub struct Network {
    pub delay: Range<u64>,
    pub sync: Range<u64>,
    /// Of messages, each: lost, doubled, and held up for as much as a second.
    pub mischief: f64,
}

impl Network {
    pub const FAIR: Network = Network { delay: 300..301, sync: 1000..3000, mischief: 0.0 };
}

/// What becomes of a word from one replica to another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Sent,
    Lost,
    /// Until the censor changes.
    Held,
}

/// A gate that the witness does not play. What it is told of sessions is censored too.
pub const BYSTANDER: Address = Address::Gate(GateId(7));

/// From, to, and the kind of Raft's word, or none for a status, marks, people or a shard's progress. A state
/// transfer counts as an append.
type Censor = Box<dyn Fn(Address, Address, Option<RaftKind>) -> Fate>;

#[derive(Default)]
pub struct Node {
    pub replica: Option<Replica>,
    pub disk: MemoryDisk,
    /// It was wiped or rewound, and its replica has not been trusted since.
    pub disk_is_old: bool,
    /// While its replica does not run, its machine does not even refuse connections.
    pub is_off: bool,
    pub mute: bool,
    pub deaf: bool,
    pub paused: bool,
    /// It runs for the first tenth of each such period.
    pub throttle: Option<Duration>,
    pub clock_ahead: Duration,
    inbox: Vec<(Address, Message)>,
    jobs: VecDeque<(Time, Job)>,
    due: Time,
    /// Every answer that this machine has ever synced.
    synced: FxHashSet<(BodyId, InputNumber)>,
}

impl Node {
    fn runs_at(&self) -> Time {
        let due = self.due.min(self.jobs.front().map_or(Time::NEVER, |&(ends, _)| ends));
        match self.throttle.map(|period| period.as_micros() as u64) {
            _ if self.paused || self.replica.is_none() => Time::NEVER,
            Some(period) if due.0 % period > period / 10 => Time(due.0.next_multiple_of(period)),
            _ => due,
        }
    }

    fn work(&mut self, group: Group, job: Job) -> crate::Done {
        if let (
            Job::Write(quayside_consensus::Write { entries, .. }) | Job::SaveTail { entries, .. },
            Group::Shard(_),
            false,
        ) = (&job, group, self.disk.full)
        {
            for batch in entries.iter().map(Batch::of) {
                let accepted = batch.accepted.iter().flat_map(|(_, inputs)| inputs.iter());
                self.synced.extend(accepted.map(|input| (input.body, input.number)));
                self.synced.extend(batch.refusals().map(|(body, number, _)| (body, number)));
            }
        }
        self.disk.work(job)
    }
}

pub struct Rig {
    pub layout: Layout,
    pub capacity: u32,
    /// What replicas are told at their next start.
    pub disks_never_roll_back: bool,
    pub network: Network,
    pub rng: Rng,
    pub now: Time,
    pub nodes: BTreeMap<Address, Node>,
    pub witness: Witness,
    /// What the archive answers. None while it is down.
    pub archived_receipts: Option<ArchivedReceipts>,
    /// Whether its disk takes marks. It does only in tests that are about that, so that the others show what the groups do.
    pub archive_keeps_marks: bool,
    /// When each group first knew each tick to be sealed.
    pub seals: BTreeMap<(Group, Tick), Time>,
    pub elections: Vec<(Time, Address)>,
    pub complaints: BTreeMap<Address, String>,
    /// To, from, and what.
    mail: BTreeMap<(Time, u64), (Address, Address, Message)>,
    sent: u64,
    censor: Censor,
    /// Inquiries and findings are lost from the first to the second.
    pub cut: Option<(Address, Address)>,
    held: Vec<(Address, Address, Message)>,
    pub leaders: BTreeMap<(Group, u64), Address>,
    witness_due: Time,
    /// With an odd seed terms count by one. Rivals then meet in a term after any restart, which is harder on Raft.
    longest_stride: u64,
}

impl Rig {
    pub fn new(seed: u64, shards: u8, replicas: u8, capacity: u32) -> Rig {
        let layout = Layout { shards, replicas, directors: 1, archives: 1 };
        let groups = [Group::Control].into_iter().chain(layout.shards().map(Group::Shard));
        let addresses: Vec<Address> = groups.flat_map(|group| layout.replicas_of(group)).collect();
        let now = Time(1_800_000_000_000_000);
        let mut rig = Rig {
            layout,
            capacity,
            disks_never_roll_back: false,
            network: Network::FAIR,
            rng: Rng::with_seed(seed),
            now,
            nodes: addresses.iter().map(|&address| (address, Node::default())).collect(),
            witness: Witness::new(layout, seed),
            archived_receipts: Some(ArchivedReceipts::default()),
            archive_keeps_marks: false,
            seals: BTreeMap::new(),
            elections: Vec::new(),
            complaints: BTreeMap::new(),
            mail: BTreeMap::new(),
            sent: 0,
            censor: Box::new(|_, _, _| Fate::Sent),
            cut: None,
            held: Vec::new(),
            leaders: BTreeMap::new(),
            witness_due: now,
            longest_stride: if seed.is_multiple_of(2) { LONGEST_STRIDE } else { 1 },
        };
        addresses.into_iter().for_each(|address| rig.start(address));
        rig
    }

    pub fn node(&mut self, address: Address) -> &mut Node {
        self.nodes.get_mut(&address).expect("a replica's address")
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.nodes.keys().copied().collect()
    }

    /// The last to have become leader, if it still is.
    pub fn leader(&self, group: Group) -> Option<Address> {
        let (_, last) = self.elections.iter().rfind(|&&(_, address)| group_of(address) == group)?;
        self.nodes[last].replica.as_ref()?.leads().then_some(*last)
    }

    pub fn followers(&self, group: Group) -> Vec<Address> {
        self.layout.replicas_of(group).filter(|&address| Some(address) != self.leader(group)).collect()
    }

    pub fn is_trusted(&self, address: Address) -> bool {
        self.nodes[&address].replica.as_ref().is_some_and(Replica::is_trusted)
    }

    /// The write that was under way may or may not have reached the disk.
    pub fn kill(&mut self, address: Address) {
        let lucky = self.rng.bool();
        let node = self.node(address);
        if let Some((_, job)) = node.jobs.pop_front().filter(|_| lucky) {
            node.work(group_of(address), job);
        }
        (node.replica, node.paused) = (None, false);
        node.jobs.clear();
        node.inbox.clear();
    }

    pub fn swap_disk(&mut self, address: Address, disk: MemoryDisk) {
        self.kill(address);
        let node = self.node(address);
        (node.disk, node.disk_is_old) = (disk, true);
    }

    pub fn start(&mut self, address: Address) {
        let nonce = self.rng.u64(..);
        self.start_with_nonce(address, nonce);
    }

    pub fn start_with_nonce(&mut self, address: Address, nonce: u64) {
        let Address::Log(group, replica) = address else { panic!("{address} is no replica") };
        let (layout, capacity, preferred_leader) = (self.layout, self.capacity, ReplicaId(0));
        let (venue, most_unkept_ticks) = (Venue::plaza(), MOST_UNKEPT_TICKS);
        let tickets = super::witness::issuer().checker();
        let settings = Settings {
            queue: Default::default(),
            layout,
            group,
            replica,
            preferred_leader,
            venue,
            capacity,
            tickets,
            most_unkept_ticks,
            inputs_in_a_wake: crate::INPUTS_DECIDED_IN_A_WAKE,
            longest_stride: self.longest_stride,
            disks_never_roll_back: self.disks_never_roll_back,
            secret: [7; 16],
            copy_of: None,
        };
        let now = self.now;
        let node = self.node(address);
        if node.replica.is_none() {
            node.replica = Some(Replica::recover(settings, nonce, &mut node.disk).expect("a sound disk"));
            node.due = now;
        }
    }

    pub fn heal(&mut self, address: Address) {
        let node = self.node(address);
        (node.mute, node.deaf, node.paused, node.throttle, node.disk.full) =
            (false, false, false, None, false);
        self.start(address);
    }

    pub fn censor(&mut self, censor: impl Fn(Address, Address, Option<RaftKind>) -> Fate + 'static) {
        self.censor = Box::new(censor);
        std::mem::take(&mut self.held)
            .into_iter()
            .for_each(|(from, to, message)| self.post(from, to, message));
    }

    /// The words that are being held, to stay on their way whatever the censor, until they are let `arrive`.
    pub fn take_held(&mut self) -> Vec<(Address, Address, Message)> {
        std::mem::take(&mut self.held)
    }

    pub fn arrive(&mut self, words: Vec<(Address, Address, Message)>) {
        for (from, to, message) in words {
            self.sent += 1;
            self.mail.insert((self.now, self.sent), (to, from, message));
        }
    }

    pub fn run_until(&mut self, what: &str, done: impl Fn(&Rig) -> bool) {
        let deadline = self.now + Duration::from_secs(2);
        while !done(self) {
            assert!(self.now < deadline, "it never happened that {what}");
            self.run_for(Duration::from_micros(500));
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let (runs_at, address) =
                self.nodes.iter().map(|(&address, node)| (node.runs_at(), address)).min().unwrap();
            let arrives_at = self.mail.first_key_value().map_or(Time::NEVER, |(&(at, _), _)| at);
            let next = runs_at.min(arrives_at).min(self.witness_due);
            self.now = self.now.max(next.min(end));
            match next {
                _ if next > end => return,
                _ if next == arrives_at => self.deliver(),
                _ if next == runs_at => self.run(address),
                _ => {
                    self.witness_due = self.now + WITNESS_EVERY;
                    self.witness
                        .act(self.now)
                        .into_iter()
                        .for_each(|(from, to, message)| self.post(from, to, message));
                }
            }
        }
    }

    fn deliver(&mut self) {
        let (_, (to, from, message)) = self.mail.pop_first().expect("mail is due");
        match self.nodes.get_mut(&to) {
            None if let Message::AskOpened(AskOpened { nonce }) = message => {
                self.post(
                    to,
                    from,
                    TellOpened { nonce, opened: self.witness.cluster_state.is_some() }.into(),
                );
            }
            None if let Message::AskReceipts(_) = message => {
                self.archived_receipts.into_iter().for_each(|answer| self.post(to, from, answer.into()))
            }
            None if let Message::KeepMark(KeepMark { mark, found }) = message => {
                let Some(mut answer) = self.archived_receipts.filter(|_| self.archive_keeps_marks) else {
                    return;
                };
                answer.mark =
                    answer.mark.filter(|old| !mark.entry.may_replace(old.entry, found)).or(Some(mark));
                self.archived_receipts = Some(answer);
                self.post(to, from, answer.into());
            }
            None => self.witness.hear(self.now, message),
            Some(node) if node.deaf => {}
            Some(Node { replica: None, is_off: true, .. }) => {}
            Some(Node { replica: None, .. }) => {
                let sender = self.nodes.get_mut(&from).and_then(|sender| sender.replica.as_mut());
                sender.into_iter().for_each(|sender| sender.refused_by(to));
            }
            Some(node) => {
                node.inbox.push((from, message));
                node.due = node.due.min(self.now);
            }
        }
    }

    fn run(&mut self, address: Address) {
        let node = self.nodes.get_mut(&address).expect("a replica's address");
        let (mut replica, mut out) = (node.replica.take().expect("it runs"), Outbox::default());
        let now = self.now + node.clock_ahead;
        node.inbox.drain(..).for_each(|(from, message)| replica.handle(now, from, message, &mut out));
        while let Some((_, job)) = node.jobs.pop_front_if(|(ends, _)| *ends <= self.now) {
            replica.finish(now, node.work(group_of(address), job), &mut out);
        }
        replica.wake(now, &mut out);
        assert!(replica.next_wake() > now, "{address} would spin");
        node.due = replica.next_wake() - node.clock_ahead;
        if let Some(term) = replica.log.term_led() {
            let first = *self.leaders.entry((group_of(address), term)).or_insert(address);
            assert_eq!(first, address, "term {term} has two leaders");
        }
        node.disk_is_old &= !replica.is_trusted();
        node.replica = Some(replica);
        for job in out.jobs {
            let mut ahead =
                node.jobs.iter().filter(|(_, it)| Replica::worker_of(it) == Replica::worker_of(&job));
            let begins = ahead.next_back().map_or(self.now, |&(ends, _)| ends);
            let ends = begins + Duration::from_micros(self.rng.u64(self.network.sync.clone()));
            node.jobs.insert(node.jobs.partition_point(|&(other, _)| other <= ends), (ends, job));
        }
        let mute = node.mute;
        for event in out.events {
            match event {
                Event::Sealed { tick } => _ = self.seals.entry((group_of(address), tick)).or_insert(self.now),
                Event::Waits(what) => _ = self.complaints.insert(address, what),
                Event::Leads(true) => self.elections.push((self.now, address)),
                _ => {}
            }
        }
        for (to, message) in out.messages.into_iter().filter(|_| !mute) {
            self.assert_saved(group_of(address), &message);
            self.post(address, to, message);
        }
    }

    /// P1, at the moment at which an answer leaves.
    fn assert_saved(&self, group: Group, message: &Message) {
        let Message::Answers(answers) = message else { return };
        for (body, number, _) in answers.each().filter(|(.., answer)| *answer != Answer::TooOldToTell) {
            let copies =
                self.layout.replicas_of(group).filter(|at| self.nodes[at].synced.contains(&(body, number)));
            assert!(copies.count() > usize::from(self.layout.replicas / 2), "answered before it was saved");
        }
    }

    fn post(&mut self, from: Address, to: Address, message: Message) {
        let fate = match &message {
            Message::PeerEnvelope(PeerEnvelope { message: PeerMessage::Raft(said), .. }) => {
                (self.censor)(from, to, Some(said.kind))
            }
            Message::PeerEnvelope(PeerEnvelope { message: PeerMessage::NewState(_), .. }) => {
                (self.censor)(from, to, Some(RaftKind::Append))
            }
            Message::PeerEnvelope(_)
            | Message::Detour(_)
            | Message::Relayed(_)
            | Message::Progress(_)
            | Message::Marks(_)
            | Message::People(_) => (self.censor)(from, to, None),
            Message::Inquiry(_) | Message::Findings(_) if self.cut == Some((from, to)) => Fate::Lost,
            Message::SessionReply(_) if to == BYSTANDER => (self.censor)(from, to, None),
            _ => Fate::Sent,
        };
        if fate != Fate::Sent {
            return self.held.extend((fate == Fate::Held).then_some((from, to, message)));
        }
        let mut strikes = || self.rng.f64() < self.network.mischief;
        let (lost, doubled, held) = (strikes(), strikes(), strikes());
        for message in std::iter::repeat_n(message, usize::from(!lost) + usize::from(doubled)) {
            let delay = self.rng.u64(if held { 0..1_000_000 } else { self.network.delay.clone() });
            self.sent += 1;
            self.mail.insert((self.now + Duration::from_micros(delay), self.sent), (to, from, message));
        }
    }

    /// Of the ticks that started since `since`: how long after its start the last shard sealed the slowest.
    pub fn worst_seal(&self, since: Time) -> Duration {
        let schedule = self.witness.cluster_state().schedule;
        let ticks = schedule.tick_at(since).next().through(schedule.tick_at(self.now));
        let seals = ticks.flat_map(|tick| self.layout.shards().map(move |shard| (Group::Shard(shard), tick)));
        let lag = |seal: (Group, Tick)| {
            let later = self.seals.range(seal..=(seal.0, Tick(u64::MAX))).next();
            later.map_or(self.now, |(_, &at)| at).since(schedule.start_of(seal.1))
        };
        seals.map(lag).max().unwrap_or_default()
    }

    pub fn accepted(&self) -> usize {
        let answers = self.witness.sendings.values().filter_map(|sending| sending.answer);
        answers.filter(|(_, answer)| matches!(answer, Answer::Accepted(_))).count()
    }

    pub fn messages_sent(&self) -> u64 {
        self.sent
    }
}

pub fn group_of(address: Address) -> Group {
    let Address::Log(group, _) = address else { panic!("{address} is no replica") };
    group
}
