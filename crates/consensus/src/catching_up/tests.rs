//! Three replicas under a full house's load, each on a machine whose one way out carries only so many bytes.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::{LogEnd, PeerEnvelope};
use quayside_cluster::{Address, Event, Layout, Message, Outbox};
use quayside_wire::Time;

use crate::{Consensus, Disk, DurableState, HardState, Job, Room, Settings, Store, ToApply, Write};

const STEP: Duration = Duration::from_micros(250);
const ENTRY_EVERY: Duration = Duration::from_millis(8);
/// 250,000 inputs a second.
const ENTRY_BYTES: usize = 28_000;
const BYTES_A_MICROSECOND: u64 = 30;
const SYNC: Duration = Duration::from_millis(1);
/// The mesh drops what has waited so long.
const STALE_AFTER: Duration = Duration::from_millis(300);
/// With 50,000 bans.
const LONG_SUMMARY: usize = 20 << 20;
const LEADER: usize = 0;
const RETURNER: usize = 2;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Default)]
struct Files {
    state: DurableState,
    entries: BTreeMap<u64, Entry>,
}

impl Disk for Files {
    fn durable_state(&mut self) -> io::Result<DurableState> {
        Ok(self.state.clone())
    }

    fn write(&mut self, write: &Write) -> io::Result<()> {
        if let Some(snapshot) = &write.snapshot {
            self.entries.retain(|&index, _| !write.clear && index > snapshot.index);
            self.state.snapshot = Some(snapshot.clone());
        }
        write.entries.first().inspect(|first| _ = self.entries.split_off(&first.index));
        self.entries.extend(write.entries.iter().map(|entry| (entry.index, entry.clone())));
        self.state.hard_state = write.hard_state;
        Ok(())
    }

    fn end_eviction(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn read(&mut self, from: u64, bytes: usize) -> io::Result<Vec<Entry>> {
        let held = (from..).map_while(|index| self.entries.get(&index).cloned());
        Ok(held.take(bytes / ENTRY_BYTES + 1).collect())
    }

    fn room(&self) -> Room {
        Room::default()
    }
}

struct Machine {
    log: Consensus,
    files: Files,
    jobs: VecDeque<(Time, Job)>,
    /// When all that it has sent will have left.
    sends_until: Time,
    is_cut_off: bool,
    installed: Option<LogSnapshot>,
    /// As it has told its operator.
    catches_up: bool,
}

impl Machine {
    fn start(nth: usize, mut files: Files, nonce: u64) -> Machine {
        let settings = Settings {
            layout: Layout { shards: 1, replicas: 3, directors: 1, archives: 1 },
            group: Group::Control,
            replica: ReplicaId(nth as u8),
            preferred_leader: ReplicaId(LEADER as u8),
            longest_stride: 1,
            disks_never_roll_back: false,
        };
        let store = Store::load(&settings, files.state.clone(), &mut files, |_| Ok(()), |_| {}).unwrap();
        let mut log = Consensus::new(&settings, nonce, store);
        log.know_of_world();
        let (jobs, sends_until, is_cut_off, installed, catches_up) = Default::default();
        Machine { log, files, jobs, sends_until, is_cut_off, installed, catches_up }
    }
}

struct Rig {
    now: Time,
    machines: Vec<Machine>,
    /// Each way.
    delay: Duration,
    /// Added to what the returner is sent.
    returners_delay: Duration,
    /// One message in so many is lost.
    loses_one_in: Option<u32>,
    rng: fastrand::Rng,
    mail: BTreeMap<(Time, u64), (usize, usize, PeerEnvelope)>,
    sent: u64,
    /// Each with when it was proposed.
    uncommitted: VecDeque<(u64, Time)>,
    longest_commit: Duration,
    /// The longest that anything would have waited to leave a machine, as an answer or a mark must.
    longest_queue: Duration,
}

impl Rig {
    fn new() -> Rig {
        let opening = || {
            let snapshot = Some(LogSnapshot { index: 1, term: 1, ..LogSnapshot::default() });
            let state =
                DurableState { snapshot, hard_state: HardState::of_an_opening(1), ..Default::default() };
            Files { state, ..Files::default() }
        };
        let mut rig = Rig {
            now: Time(1 << 50),
            machines: (0..3).map(|nth| Machine::start(nth, opening(), 1)).collect(),
            delay: ms(1),
            returners_delay: Duration::ZERO,
            loses_one_in: None,
            rng: fastrand::Rng::with_seed(1),
            mail: BTreeMap::new(),
            sent: 0,
            uncommitted: VecDeque::new(),
            longest_commit: Duration::ZERO,
            longest_queue: Duration::ZERO,
        };
        rig.run_for(ms(500));
        assert!(rig.machines[LEADER].log.may_propose());
        rig
    }

    fn run_for(&mut self, span: Duration) {
        (0..span.as_micros() / STEP.as_micros()).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        while let Some(due) = self.mail.first_entry().filter(|it| it.key().0 <= self.now) {
            let (from, to, envelope) = due.remove();
            if !(self.machines[from].is_cut_off || self.machines[to].is_cut_off) {
                self.machines[to].log.hear(
                    self.now,
                    Address::Log(Group::Control, ReplicaId(from as u8)),
                    envelope,
                );
            }
        }
        (0..3).for_each(|nth| self.turn(nth));
        let committed = self.machines.iter().map(|it| it.log.committed().index).max().unwrap();
        while let Some((_, proposed)) = self.uncommitted.pop_front_if(|it| it.0 <= committed) {
            self.longest_commit = self.longest_commit.max(self.now.since(proposed));
        }
    }

    fn turn(&mut self, nth: usize) {
        let (now, mut out) = (self.now, Outbox::<Job>::default());
        let Machine { log, files, jobs, sends_until, is_cut_off, installed, catches_up } =
            &mut self.machines[nth];
        while let Some((_, job)) = jobs.pop_front_if(|(ends, _)| *ends <= now) {
            match job {
                Job::Write(write) => (files.write(&write).unwrap(), log.written(now, &mut out)).0,
                Job::Fetch { from } => log.fetched(files.read(from, crate::READ_BYTES).unwrap()),
                Job::SaveTail { slot, .. } => log.tail_saved(now, slot, false, &mut out),
                Job::EndEviction | Job::Measure => {}
            }
        }
        log.set_mark(Some(LogEnd::default()));
        log.wake(now, &mut out);
        if log.may_propose()
            && !*is_cut_off
            && now.0 % (ENTRY_EVERY.as_micros() as u64) < STEP.as_micros() as u64
        {
            self.uncommitted.push_back((log.propose(vec![0; ENTRY_BYTES]), now));
        }
        for to_apply in log.flush(now, &mut out) {
            if let ToApply::LogSnapshot(snapshot) = to_apply {
                *installed = Some(snapshot);
            }
        }
        for event in out.events {
            if let Event::CatchesUp(is_so) = event {
                *catches_up = is_so;
            }
        }
        for job in out.jobs {
            jobs.push_back((jobs.back().map_or(now, |it| it.0) + SYNC, job));
        }
        for (to, message) in out.messages {
            let (Address::Log(_, to), Message::PeerEnvelope(envelope)) = (to, message) else { continue };
            if sends_until.since(now) > STALE_AFTER {
                continue;
            }
            let bytes = postcard::experimental::serialized_size(&envelope).unwrap() as u64;
            *sends_until = now.max(*sends_until) + Duration::from_micros(bytes / BYTES_A_MICROSECOND);
            self.longest_queue = self.longest_queue.max(sends_until.since(now));
            self.sent += 1;
            if self.loses_one_in.is_none_or(|count| self.rng.u32(..count) > 0) {
                let delay = self.delay + self.returners_delay * u32::from(to.index() == RETURNER);
                self.mail.insert((*sends_until + delay, self.sent), (nth, to.index(), envelope));
            }
        }
    }

    fn cut_off_for(&mut self, span: Duration) {
        self.machines[RETURNER].is_cut_off = true;
        self.run_for(span);
        self.machines[RETURNER].is_cut_off = false;
    }

    fn restart(&mut self, nth: usize) {
        let files = std::mem::take(&mut self.machines[nth].files);
        self.machines[nth] = Machine::start(nth, files, self.now.0);
    }

    fn wipe_the_returner(&mut self) {
        self.machines[RETURNER] = Machine::start(RETURNER, Files::default(), self.now.0);
    }

    /// The other two do. Returns the summary, in which no two pieces are alike.
    fn compact(&mut self) -> Vec<u8> {
        let summary = Vec::from_iter((0..LONG_SUMMARY).map(|nth| (nth % 251) as u8));
        let LogEnd { term, index } = self.machines[LEADER].log.committed();
        self.run_for(ms(100));
        let snapshot = LogSnapshot { index, term, summary: summary.clone().into(), terms: Vec::new() };
        self.machines[..RETURNER].iter_mut().for_each(|it| it.log.compact(snapshot.clone()));
        self.run_for(ms(100));
        summary
    }

    /// Runs until the returner is trusted and has all that is committed, which must take no longer.
    fn catch_up_within(&mut self, longest: Duration) {
        let began = self.now;
        (self.longest_commit, self.longest_queue) = Default::default();
        let has_caught_up = |machines: &[Machine]| {
            let log = &machines[RETURNER].log;
            log.is_trusted() && machines.iter().all(|it| it.log.committed().index <= log.applied_and_last().1)
        };
        while !has_caught_up(&self.machines) {
            assert!(self.now.since(began) < longest, "it has not caught up");
            self.step();
        }
    }

    fn run_until_installed_within(&mut self, longest: Duration) {
        let began = self.now;
        while self.machines[RETURNER].installed.is_none() {
            assert!(self.now.since(began) < longest, "the snapshot has not come");
            self.step();
        }
    }

    fn assert_nothing_was_held_up(&self) {
        let (commit, queue) = (self.longest_commit - 2 * self.delay, self.longest_queue);
        assert!(
            commit < ms(12) && queue < ms(10),
            "a commit took {commit:?}, and a message waited {queue:?}"
        );
        assert_eq!(self.machines[LEADER].log.term_led(), Some(2), "there was an election");
    }
}

#[test]
fn a_replica_that_was_cut_off_for_15_seconds_catches_up_and_holds_up_nothing() {
    let mut rig = Rig::new();
    rig.cut_off_for(ms(15_000));
    rig.catch_up_within(ms(6_000));
    rig.assert_nothing_was_held_up();
}

#[test]
fn a_replica_that_restarts_catches_up_and_holds_up_nothing() {
    let mut rig = Rig::new();
    rig.cut_off_for(ms(8_000));
    rig.restart(RETURNER);
    rig.catch_up_within(ms(4_000));
    rig.assert_nothing_was_held_up();
}

/// One piece in each round trip is less than the log grows by.
#[test]
fn a_replica_catches_up_though_its_round_trips_are_long() {
    let mut rig = Rig::new();
    rig.delay = ms(15);
    rig.cut_off_for(ms(3_000));
    rig.catch_up_within(ms(6_000));
}

#[test]
fn a_wiped_replica_gets_a_snapshot_of_20_megabytes_whole_and_holds_up_nothing() {
    let mut rig = Rig::new();
    let summary = rig.compact();
    rig.wipe_the_returner();
    rig.catch_up_within(ms(3_000));
    rig.assert_nothing_was_held_up();
    assert!(rig.machines[RETURNER].installed.as_ref().is_some_and(|it| it.summary == summary));
}

#[test]
fn a_long_snapshot_arrives_whole_though_messages_are_lost_and_it_is_replaced_on_the_way() {
    let mut rig = Rig::new();
    rig.compact();
    rig.wipe_the_returner();
    rig.loses_one_in = Some(50);
    rig.run_for(ms(500));
    let summary = rig.compact();
    rig.catch_up_within(ms(15_000));
    let installed = rig.machines[RETURNER].installed.as_ref().expect("it has had one");
    assert!(
        installed.summary == summary && installed.index == rig.machines[LEADER].log.raft.snapshot().index
    );
}

/// The control group cuts its log every 20 s, and then has another.
#[test]
fn a_long_snapshot_arrives_within_ten_seconds_however_long_the_round_trip() {
    for (delay, has_a_leader) in [(60, true), (650, true), (650, false)] {
        let mut rig = Rig::new();
        let summary = rig.compact();
        rig.wipe_the_returner();
        (0..RETURNER).filter(|_| !has_a_leader).for_each(|nth| rig.restart(nth));
        (rig.returners_delay, rig.longest_queue) = (ms(delay), Duration::ZERO);
        rig.run_until_installed_within(ms(10_000));
        assert!(rig.machines[RETURNER].installed.as_ref().is_some_and(|it| it.summary == summary));
        assert!(rig.longest_queue < ms(10), "a message waited {:?}", rig.longest_queue);
    }
}

#[test]
fn a_snapshot_goes_on_from_where_it_was_after_a_cut_and_from_a_witness_after_its_leaders_death() {
    for (is_cut, within) in [(true, 900), (false, 2_000)] {
        let mut rig = Rig::new();
        let summary = rig.compact();
        rig.wipe_the_returner();
        rig.run_for(ms(1_000));
        assert!(rig.machines[RETURNER].installed.is_none());
        match is_cut {
            true => rig.cut_off_for(ms(3_000)),
            false => rig.machines[LEADER].is_cut_off = true,
        }
        rig.run_until_installed_within(ms(within));
        assert!(rig.machines[RETURNER].installed.as_ref().is_some_and(|it| it.summary == summary));
    }
}

/// Nobody leads until the wiped one has the log of a witness.
#[test]
fn a_long_snapshot_is_copied_from_a_witness_once() {
    let mut rig = Rig::new();
    let summary = rig.compact();
    rig.wipe_the_returner();
    (0..RETURNER).for_each(|nth| rig.restart(nth));
    rig.catch_up_within(ms(3_000));
    assert!(rig.longest_queue < ms(10), "a message waited {:?}", rig.longest_queue);
    assert!(rig.machines[RETURNER].installed.as_ref().is_some_and(|it| it.summary == summary));
}

#[test]
fn a_follower_that_commits_wait_for_gets_all_that_the_network_carries() {
    let mut rig = Rig::new();
    rig.delay = ms(5);
    rig.cut_off_for(ms(5_000));
    rig.run_for(ms(100));
    rig.machines[1].is_cut_off = true;
    rig.catch_up_within(ms(1_100));
}

#[test]
fn a_replica_that_is_trusted_says_that_it_catches_up_until_a_commit_would_not_wait_for_it() {
    let mut rig = Rig::new();
    rig.cut_off_for(ms(15_000));
    rig.restart(RETURNER);
    while !rig.machines[RETURNER].log.is_trusted() {
        rig.step();
    }
    assert_eq!(Vec::from_iter(rig.machines.iter().map(|it| it.catches_up)), [false, false, true]);
    let trusted = rig.now;
    while rig.machines[RETURNER].catches_up {
        assert!(rig.now.since(trusted) < ms(3_000), "it never says that it has caught up");
        rig.step();
    }
    (rig.machines[1].is_cut_off, rig.longest_commit) = (true, Duration::ZERO);
    rig.run_for(ms(500));
    assert!(rig.longest_commit < ms(40), "a commit took {:?}", rig.longest_commit);
}
