//! Three archives against a scripted log, disks and store.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, Group, NodeId, ReplicaId};
use quayside_cluster::protocol::airing::Tuning;
use quayside_cluster::protocol::calls::{Action, CallId, CallRecord};
use quayside_cluster::protocol::control::{ClusterState, Proposal};
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{
    CheckpointPart, CheckpointSynced, ControlUpdate, FetchCheckpointPart, Inputs, Register, SyncCheckpoint,
    Whose,
};
use quayside_log::Confirmations;
use quayside_wire::Schedule;
use quayside_world::{Body, BodyId, InputNumber, Intent, MemberHash, Place, StateSum, Venue};

use super::*;
use quayside_cluster::protocol::catalogue::{Catalogue, FileId, FileKind};
use quayside_cluster::protocol::message::{HistoryFiles, OutboxFile};

const LAYOUT: Layout = Layout { shards: 2, replicas: 3, directors: 1, archives: 3 };
fn arrived() -> Shipping {
    Shipping::Arrived { head: Head::default(), segments: Vec::new(), hole: None, fork: None }
}
const DIRECTOR: Address = Address::Director(DirectorId(0));
const NODE: Address = Address::Sim(NodeId(0));

#[derive(Default)]
struct Machine {
    archive: Option<Archive>,
    disk: BTreeMap<Tick, FullCheckpoint>,
    full: bool,
    is_short: bool,
    prunes_for_room: bool,
    upload: Option<Arc<Upload>>,
    /// How much of it has yet to cross the link, in milliseconds of the show.
    unsent: f64,
    pulls: usize,
    says_store_is_away: bool,
    /// What becomes of its uploads, if it alone does not reach the store.
    lost_store: Option<Shipping>,
    /// Its own copy of the history, if it keeps one.
    copy: Option<Catalogue>,
    says_it_lacks: u64,
    outbox: OfferOutbox,
    gathered: Vec<FileId>,
    /// It hears no other archive.
    is_deaf: bool,
    says_it_covers: Vec<u8>,
    says_it_has_caught_up: bool,
    /// What it computes the generation's first checkpoint to be.
    derives: Option<FullCheckpoint>,
    /// The ticks of those that it has last stored.
    latest_calls: Vec<u64>,
}

struct Rig {
    now: Time,
    cluster_state: ClusterState,
    machines: [Machine; 3],
    mail: VecDeque<(Address, usize, Message)>,
    /// What the archives have said to directors and nodes.
    heard: Vec<(usize, Message)>,
    store: BTreeMap<Tick, TickLog>,
    /// What the store does with an upload.
    shipping: Shipping,
    /// How many times faster than the show the link to the store is. Uploads share it evenly.
    link: Option<f64>,
    /// What the store's history comes to.
    rebuilt: Option<FullCheckpoint>,
    sent: usize,
    /// The shards answer only in every so many milliseconds.
    shard_pause: u64,
    /// The ticks in which a steward is dismissed.
    dismissals: Vec<u64>,
    held: Vec<(Address, usize, Message)>,
    /// The control group's own rule for whose word it takes.
    confirmations: Confirmations,
    /// How many segments have crossed the link to the store.
    uploaded: usize,
}

fn archive(at: usize) -> Address {
    Address::Archive(ArchiveId(at as u8))
}

fn input(tick: Tick, shard: u8) -> Input {
    Input { body: BodyId(shard.into()), number: InputNumber(tick.0 as u32), intent: Intent::default() }
}

fn bodies(tick: u64, lot: u16) -> Packed<Body> {
    vec![Body::arrive(BodyId(lot.into()), Place { x: tick as i32, y: 0 })].into()
}

fn checkpoint(tick: u64) -> Arc<Checkpoint> {
    let lot = |lot: u16| (LotId(lot), MemberHash::of([BodyId(lot.into())]), StateSum::of(&bodies(tick, lot)));
    Arc::new(Checkpoint {
        tick: Tick(tick),
        lots: vec![lot(0), lot(1)],
        ..Checkpoint::opening(Venue::plaza())
    })
}

fn dismissal(tick: Tick) -> CallRecord {
    let (by, body, name, cue, refused, login) = Default::default();
    let action = Action::Dismiss { name: "thief".into() };
    CallRecord { id: CallId(tick.0), tick, by, action, body, name, cue, refused, login }
}

fn segment(tick: Tick) -> FileId {
    FileId { tick, kind: FileKind::Segment }
}

fn segments(ticks: impl Iterator<Item = Tick>) -> impl Iterator<Item = FileId> {
    ticks.filter(|tick| tick.0.is_multiple_of(SEGMENT_TICKS)).map(segment)
}

impl Rig {
    fn with_a_copy_on_each_machine() -> Rig {
        let mut rig = Rig::new();
        (0..3).for_each(|at| rig.start_with_an_empty_copy(at));
        rig
    }

    fn start_with_an_empty_copy(&mut self, at: usize) {
        self.machines[at].copy = Some(Catalogue::default());
        self.start(at);
    }

    fn holders(&self, file: FileId) -> usize {
        self.machines.iter().flat_map(|it| &it.copy).filter(|it| it.has(file)).count()
    }

    fn assert_every_copy_is_whole(&self) {
        self.assert_history_is_whole_and_fresh();
        let settled = Tick(1).through(self.cluster_state.archived - 2 * SEGMENT_TICKS);
        assert_eq!(segments(settled).find(|&it| self.holders(it) < 3), None);
    }

    fn new() -> Rig {
        let cluster_state = ClusterState {
            lineage: Default::default(),
            head: Default::default(),
            version: 1,
            rules: 1,
            schedule: Schedule { tick: Tick::OPENING, starts: Time(0) },
            venue: Venue::plaza().into(),
            assignment: Default::default(),
            director: DirectorId(0),
            kept: Checkpoint::opening(Venue::plaza()).into(),
            kept_hashes: Default::default(),
            unsynced: None,
            archived: Tick::OPENING,
            overloaded: false,
            closed: false,
            airing: Default::default(),
            admission: Default::default(),
        };
        let (machines, mail, heard, store) = Default::default();
        let mut rig = Rig {
            now: Time(0),
            cluster_state,
            machines,
            mail,
            heard,
            store,
            shipping: arrived(),
            link: None,
            rebuilt: None,
            sent: 0,
            shard_pause: 1,
            dismissals: Vec::new(),
            held: Vec::new(),
            confirmations: Confirmations::default(),
            uploaded: 0,
        };
        (0..3).for_each(|at| rig.start(at));
        rig
    }

    fn start(&mut self, at: usize) {
        let new = if self.machines[at].copy.is_some() { Archive::with_own_copy } else { Archive::new };
        let archive = new(LAYOUT, ArchiveId(at as u8), Default::default());
        self.machines[at].archive = Some(archive.with_outbox(self.machines[at].outbox.clone()));
    }

    fn offer(&mut self, at: usize, tick: u64) {
        for lot in 0..2 {
            let checkpoint_part =
                CheckpointPart { tick: Tick(tick), lot: LotId(lot), bodies: bodies(tick, lot) };
            self.mail.push_back((NODE, at, checkpoint_part.into()));
        }
        self.mail.push_back((
            DIRECTOR,
            at,
            SyncCheckpoint { checkpoint: checkpoint(tick), hashes: Default::default(), receipt: None }.into(),
        ));
    }

    fn log_kept(&mut self, tick: u64) {
        self.cluster_state.kept = checkpoint(tick);
        self.cluster_state.version += 1;
    }

    fn has_stored(&self, at: usize, tick: u64) -> bool {
        self.heard.contains(&(at, CheckpointSynced { tick: Tick(tick) }.into()))
    }

    fn gives_back(&mut self, at: usize, tick: u64) -> bool {
        self.mail.push_back((NODE, at, FetchCheckpointPart { tick: Tick(tick), lot: LotId(1) }.into()));
        self.run(5);
        let checkpoint_part = CheckpointPart { tick: Tick(tick), lot: LotId(1), bodies: bodies(tick, 1) };
        self.heard.contains(&(at, checkpoint_part.into()))
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now = self.now + Duration::from_millis(1);
            if (self.now.0 / 1000).is_multiple_of(self.shard_pause) {
                self.mail.extend(self.held.drain(..));
            }
            let senders = Vec::from_iter(self.machines.iter_mut().filter(|it| it.unsent > 0.0));
            let share = self.link.unwrap_or(f64::MAX) / senders.len() as f64;
            senders.into_iter().for_each(|it| it.unsent -= share);
            let mail = std::mem::take(&mut self.mail);
            (0..3).for_each(|at| self.turn(at, mail.iter().filter(|(_, to, _)| *to == at)));
        }
    }

    fn turn<'a>(&mut self, at: usize, mail: impl Iterator<Item = &'a (Address, usize, Message)>) {
        let Some(mut archive) = self.machines[at].archive.take() else { return };
        let mut out = Outbox::default();
        let letters =
            mail.map(|(from, _, message)| archive.handle(self.now, *from, message.clone(), &mut out));
        if letters.count() > 0 || self.now >= archive.next_wake() {
            archive.wake(self.now, &mut out);
        }
        while !out.jobs.is_empty() {
            let done = self.work(at, out.jobs.remove(0));
            archive.finish(self.now, done, &mut out);
            archive.wake(self.now, &mut out);
        }
        assert!(archive.next_wake() > self.now, "an archive would spin");
        for event in out.events {
            if let quayside_cluster::Event::StoreIsAway(is_away) = event {
                self.machines[at].says_store_is_away = is_away;
            } else if let quayside_cluster::Event::CopyLacks { files, .. } = event {
                self.machines[at].says_it_lacks = files;
            } else if let quayside_cluster::Event::CopyAwaits(others) = event {
                self.machines[at].says_it_has_caught_up = others.is_empty();
            } else if let quayside_cluster::Event::CopyCovers(others) = event {
                self.machines[at].says_it_covers = others.iter().map(|it| it.0).collect();
            }
        }
        out.messages.into_iter().for_each(|(to, message)| self.deliver(at, to, message));
        self.machines[at].archive = Some(archive);
    }

    fn work(&mut self, at: usize, job: Job) -> Done {
        let machine = &mut self.machines[at];
        match job {
            Job::Outbox(OutboxJob::Read(asker, file)) => {
                let read =
                    machine.outbox.files.contains(&file).then(|| OutboxFile { file, bytes: Bytes::new() });
                Done::Outbox(OutboxDone::Read(asker, read))
            }
            Job::Outbox(OutboxJob::Gather { .. }) if machine.full => {
                Done::Outbox(OutboxDone::Gathered(false))
            }
            Job::Outbox(OutboxJob::Gather { file, is_first, completes, .. }) => {
                machine.gathered.retain(|_| !is_first);
                machine.gathered.push(file);
                if completes.is_some() {
                    machine.outbox = OfferOutbox { files: std::mem::take(&mut machine.gathered) };
                }
                Done::Outbox(OutboxDone::Gathered(true))
            }
            Job::Outbox(OutboxJob::Deliver(_)) => {
                machine.outbox.files.retain(|_| self.shipping != arrived());
                Done::Outbox(OutboxDone::Delivered(machine.outbox.files.is_empty()))
            }
            Job::Save(full_checkpoint, _) => {
                let tick = full_checkpoint.checkpoint.tick;
                machine.disk.extend((!machine.full).then_some((tick, full_checkpoint)));
                Done::Saved { tick, synced: !machine.full }
            }
            Job::Load(_) if machine.derives.is_some() => {
                Done::Derived(machine.derives.clone().unwrap(), Default::default())
            }
            Job::Load(tick) => Done::Loaded(tick, machine.disk.get(&tick).cloned()),
            Job::LoadLast(tick) => {
                Done::LoadedLast(machine.disk.range(..=tick).next_back().map(|it| it.1.clone()))
            }
            Job::Rebuild(checkpoint) => Done::Loaded(checkpoint.tick, self.rebuilt.clone()),
            Job::DiscardBefore(tick) => {
                machine.disk = machine.disk.split_off(&tick);
                Done::Discarded
            }
            Job::Ship(upload) => {
                // As a real one does, it sends a shared store only what that lacks.
                let is_lacking =
                    |it: &&TickLog| machine.copy.is_some() || !self.store.contains_key(&it.tick_events.tick);
                let ticks = upload.tick_logs.iter().filter(is_lacking).count();
                self.uploaded += ticks / SEGMENT_TICKS as usize;
                machine.unsent = ticks as f64 * 1000.0 / 30.0;
                machine.upload = Some(upload);
                Done::Shipping(Shipping::UnderWay)
            }
            Job::StoreCalls(calls) => {
                machine.latest_calls = calls.ticks.iter().map(|it| it.tick.0).collect();
                Done::CallsPassedOn
            }
            Job::SeekHistory => Done::HistorySought(Some(!self.store.is_empty())),
            Job::SaveMark(mark) => Done::MarkSaved(Some(mark)),
            Job::NoteFork(_) => Done::ForkNoted(None),
            Job::SeekReceipts => unreachable!("nobody asks"),
            Job::Tend(tend) => {
                let copy = machine.copy.as_mut().unwrap();
                copy.extend(tend.received.0.iter().map(|it| it.0).filter(|_| !machine.full));
                let read =
                    tend.wanted.iter().filter(|&&it| copy.has(it)).take(5).map(|&it| (it, Bytes::new()));
                let (read, trouble) = (HistoryFiles(read.collect()), machine.full.then(|| "full".into()));
                let through = copy.newest(1).first().map_or(Tick::OPENING, |it| it.tick);
                let missing = segments(Tick(1).through(through)).filter(|&it| !copy.has(it)).last();
                let unbroken = Some(Unbroken { after: missing.map_or(Tick::OPENING, |it| it.tick), through });
                Done::Tending(Some(Tended {
                    is_short: machine.is_short,
                    prunes_for_room: machine.prunes_for_room,
                    fork: None,
                    catalogue: copy.clone().into(),
                    trouble,
                    hole: None,
                    read,
                    unbroken,
                    place: None,
                }))
            }
            Job::TrackTending => unreachable!("it is done at once"),
            Job::Track if machine.lost_store.is_some() => Done::Shipping(machine.lost_store.clone().unwrap()),
            Job::Track if machine.unsent > 0.0 => Done::Shipping(Shipping::UnderWay),
            Job::Track if machine.full && machine.copy.is_some() => Done::Shipping(Shipping::Failed),
            Job::Track => {
                let tick_logs = &machine.upload.as_ref().unwrap().tick_logs;
                if self.shipping == arrived() {
                    self.store.extend(
                        tick_logs.iter().map(|tick_log| (tick_log.tick_events.tick, tick_log.clone())),
                    );
                }
                let Some(copy) = &mut machine.copy else { return Done::Shipping(self.shipping.clone()) };
                let ends =
                    tick_logs.chunks(SEGMENT_TICKS as usize).map(|it| it.last().unwrap().tick_events.tick);
                copy.extend(ends.clone().map(segment));
                Done::Shipping(Shipping::Arrived {
                    fork: None,
                    head: Head::default(),
                    segments: ends.collect(),
                    hole: None,
                })
            }
        }
    }

    /// The log loses every eleventh request, and answers every other one twice.
    fn deliver(&mut self, at: usize, to: Address, message: Message) {
        let sealed = self.cluster_state.schedule.tick_at(self.now) - 10;
        self.sent += 1;
        let answer: Message = match (to, message) {
            (
                _,
                Message::OfferHistory(_)
                | Message::FetchHistory(_)
                | Message::HistoryFiles(_)
                | Message::FetchOutboxFile(_)
                | Message::OutboxFile(_),
            ) if self.sent.is_multiple_of(11) => {
                return;
            }
            (Address::Archive(peer), _) if self.machines[peer.index()].is_deaf => return,
            (Address::Archive(peer), message) => {
                return self.mail.push_back((Address::Archive(ArchiveId(at as u8)), peer.index(), message));
            }
            (Address::Log(..), _) if self.sent.is_multiple_of(11) => return,
            (_, Message::Proposal(proposal @ Proposal::Archived(tick, _))) => {
                self.assert_is_safe_through(tick);
                return self.propose(at, proposal);
            }
            (_, Message::Confirmation(it)) => {
                let confirmed = self.confirmations.hear_confirmation(archive(at), it, LAYOUT);
                return confirmed.into_iter().for_each(|(_, proposal)| self.log(proposal));
            }
            (Address::Log(_, ReplicaId(0)), Message::AskRegister(_)) => return,
            (_, Message::AskRegister(ask)) => Register { tick: ask.tick, bytes: "who".into() }.into(),
            (_, Message::PullControl(pull)) => {
                let ticks = pull.from.into_iter().flat_map(|from| from.through(sealed).take(20));
                let events_of = |tick: Tick| {
                    let calls = Vec::from_iter(self.dismissals.contains(&tick.0).then(|| dismissal(tick)));
                    Arc::new(TickEvents { tick, calls, ..TickEvents::default() })
                };
                let tick_events = ticks.map(events_of).collect();
                ControlUpdate {
                    terrain: Some(Default::default()),
                    version: self.cluster_state.version,
                    cues: None,
                    cluster_state: Some(self.cluster_state.clone().into()),
                    tick_events,
                    sealed,
                    ..ControlUpdate::default()
                }
                .into()
            }
            (Address::Log(Group::Shard(shard), _), Message::PullInputs(pull)) => {
                let Whose::Sealed { through, .. } = pull.bodies else { panic!("an archive wants all") };
                let sealed = sealed.min(through).min(pull.from + self.sent as u64 % 30);
                let inputs = pull.from.through(sealed).map(|tick| (tick, vec![input(tick, shard.0)].into()));
                self.machines[at].pulls += 1;
                Inputs {
                    tag: pull.tag,
                    index: Default::default(),
                    sealed,
                    inputs: inputs.collect(),
                    leader: None,
                }
                .into()
            }
            (_, message) => return self.heard.push((at, message)),
        };
        let twice = [(to, at, answer.clone()), (to, at, answer)];
        match to {
            Address::Log(Group::Shard(_), _) => self.held.extend(twice),
            _ => self.mail.extend(twice),
        }
    }

    fn propose(&mut self, at: usize, proposal: Proposal) {
        let (mut out, cluster) = (Outbox::<()>::default(), (LAYOUT, &self.cluster_state));
        let taken = self.confirmations.hear_proposal(self.now, (archive(at), proposal), cluster, &mut out);
        taken.into_iter().for_each(|proposal| self.log(proposal));
        for (to, message) in out.messages {
            let Address::Archive(to) = to else { panic!("only archives confirm history") };
            self.mail.push_back((Address::Log(Group::Control, ReplicaId(0)), to.index(), message));
        }
    }

    fn log(&mut self, proposal: Proposal) {
        let Proposal::Archived(tick, _) = proposal else { panic!("only history is confirmed here") };
        self.assert_is_safe_through(tick);
        self.cluster_state.archived = self.cluster_state.archived.max(tick);
        self.cluster_state.version += 1;
    }

    fn assert_is_safe_through(&self, tick: Tick) {
        assert!(Tick(1).through(tick).all(|tick| self.store.contains_key(&tick)), "history has a hole");
        if self.machines.iter().any(|it| it.copy.is_some()) {
            let new = self.cluster_state.archived.next().through(tick);
            assert!(segments(new).all(|it| self.holders(it) >= 2), "the log drops what only one disk has");
        }
    }

    /// How many archives read the log in the next few seconds.
    fn readers(&mut self) -> usize {
        let before = self.machines.each_ref().map(|machine| machine.pulls);
        self.run(4_000);
        self.machines.iter().zip(before).filter(|(machine, before)| machine.pulls > *before).count()
    }

    fn assert_history_is_whole_and_fresh(&self) {
        assert!(
            self.cluster_state.archived + 3 * SEGMENT_TICKS >= self.cluster_state.schedule.tick_at(self.now)
        );
        for (&tick, tick_log) in &self.store {
            let mut inputs = Vec::from_iter(tick_log.inputs.iter().flat_map(|inputs| inputs.iter().copied()));
            inputs.sort();
            assert_eq!(inputs, [input(tick, 0), input(tick, 1)]);
        }
    }
}

#[test]
fn a_checkpoint_is_stored_only_once_every_lot_matches_and_is_synced() {
    let mut rig = Rig::new();
    // An archive keeps nothing until it has heard the cluster state, which has the terrain.
    rig.run(5);
    let wrong = CheckpointPart { tick: Tick(30), lot: LotId(1), bodies: bodies(31, 1) };
    rig.mail.push_back((NODE, 0, wrong.into()));
    rig.offer(0, 30);
    rig.run(500);
    assert!(!rig.has_stored(0, 30), "a wrong checkpoint part was stored");

    rig.machines[0].full = true;
    rig.offer(0, 30);
    rig.run(500);
    assert!(!rig.has_stored(0, 30), "a full disk stored it");

    rig.machines[0].full = false;
    rig.run(600);
    assert!(rig.has_stored(0, 30) && rig.gives_back(0, 30));
}

#[test]
fn a_stored_checkpoint_outlives_a_restart_and_any_number_of_later_ones() {
    for restarts in [false, true] {
        let mut rig = Rig::new();
        for tick in (1..=3 * checkpoint_store::MOST_SLOTS as u64).map(|n| n * 30) {
            rig.offer(0, tick);
            rig.run(10);
        }
        assert!(!rig.gives_back(0, 60), "memory is not bounded");
        if restarts {
            rig.start(0);
        }
        rig.log_kept(60);
        rig.run(320);
        assert!(rig.gives_back(0, 60));
        assert_eq!(rig.machines[0].disk.keys().next(), Some(&Tick(60)));
    }
}

#[test]
fn an_archive_with_an_empty_disk_fetches_the_kept_checkpoint_from_a_peer() {
    let mut rig = Rig::new();
    rig.offer(2, 30);
    rig.machines[1].archive = None;
    rig.log_kept(30);
    rig.run(500);
    assert!(rig.machines[0].disk.contains_key(&Tick(30)) && rig.gives_back(0, 30));
}

#[test]
fn the_kept_checkpoint_is_rebuilt_from_the_store_when_nobody_has_it_and_only_a_true_one_is_given_out() {
    let mut rig = Rig::new();
    let rebuilt = |tick| FullCheckpoint {
        checkpoint: checkpoint(30),
        lots: (0..2).map(|lot| (LotId(lot), bodies(tick, lot))).collect(),
    };
    rig.log_kept(30);
    for (as_of, is_given) in [(31, false), (30, true)] {
        rig.rebuilt = Some(rebuilt(as_of));
        rig.run(1000);
        assert_eq!((rig.gives_back(0, 30), rig.has_stored(0, 30)), (is_given, is_given));
    }
}

#[test]
fn history_keeps_up_with_a_store_that_takes_ten_seconds_over_each_upload() {
    let mut rig = Rig::new();
    for _ in 0..20 {
        rig.shipping = Shipping::UnderWay;
        rig.run(10_000);
        rig.log_kept(rig.cluster_state.schedule.tick_at(rig.now).0 / 30 * 30 - 30);
        rig.shipping = arrived();
        rig.run(25);
    }
    let behind = rig.cluster_state.schedule.tick_at(rig.now).since(rig.cluster_state.archived);
    assert!(behind < 35 * 30, "history is {behind} ticks behind");
}

#[test]
fn one_archive_writes_the_history_a_second_checks_it_and_the_third_takes_over_when_either_dies() {
    for dies in [0, 1] {
        let mut rig = Rig::new();
        rig.run(20_000);
        rig.assert_history_is_whole_and_fresh();
        assert_eq!((rig.machines[2].pulls, rig.uploaded), (0, rig.store.len() / SEGMENT_TICKS as usize));

        rig.machines[dies].archive = None;
        rig.run(20_000);
        rig.assert_history_is_whole_and_fresh();

        rig.start(dies);
        rig.run(20_000);
        assert_eq!(rig.readers(), 2);
        rig.assert_history_is_whole_and_fresh();
    }
}

#[test]
fn the_last_archive_that_is_left_goes_on_filling_a_shared_store() {
    for left in 0..3 {
        let mut rig = Rig::new();
        rig.run(10_000);
        (0..3).filter(|&at| at != left).for_each(|at| rig.machines[at].archive = None);
        rig.run(60_000);
        rig.assert_history_is_whole_and_fresh();
    }
}

#[test]
fn the_last_archive_that_reaches_a_shared_store_goes_on_filling_it() {
    for away in [Shipping::Failed, Shipping::Refused("it is empty".into()), Shipping::UnderWay] {
        for (sound, dead) in (0..9).map(|n| (n / 3, n % 3)) {
            let mut rig = Rig::new();
            rig.run(10_000);
            for at in (0..3).filter(|&at| at != sound) {
                rig.machines[at].lost_store = Some(away.clone());
                rig.machines[at].archive.take_if(|_| at == dead);
            }
            rig.run(60_000);
            for _ in 0..60 {
                rig.run(1_000);
                let behind = rig.cluster_state.schedule.tick_at(rig.now).since(rig.cluster_state.archived);
                assert!(behind <= 8 * SEGMENT_TICKS, "{behind} ticks behind: {away:?}, {sound}, {dead}");
            }
        }
    }
}

/// The rig fails as soon as the log takes a tick to be stored that is not.
#[test]
fn one_archive_that_has_the_store_again_is_enough_to_hold_back_a_false_claim() {
    let mut rig = Rig::new();
    rig.machines[1].lost_store = Some(Shipping::Failed);
    rig.run(20_000);
    rig.machines[1].lost_store = None;
    rig.run(10_000);
    (rig.machines[0].archive, rig.machines[2].archive) = (None, None);
    for _ in 0..600 {
        rig.run(100);
        rig.propose(0, Proposal::Archived(Tick(60_000), Head::at(Tick(60_000), Default::default())));
    }
    assert!(rig.cluster_state.archived < Tick(60_000));
}

/// The rig fails as soon as the log takes a tick to be stored that is not.
#[test]
fn history_stays_whole_and_goes_on_though_one_archive_claims_ticks_that_it_has_not_stored() {
    for (thief, has_copies, stride) in (0..18).map(|n| (n % 3, n / 3 % 2 == 0, [1, 60, 180][n / 6])) {
        let mut rig = if has_copies { Rig::with_a_copy_on_each_machine() } else { Rig::new() };
        rig.run(5_000);
        rig.machines[thief].archive = None;
        for _ in 0..600 {
            rig.run(100);
            let tick = Tick(rig.cluster_state.schedule.tick_at(rig.now).0 / stride * stride);
            let forged = Head::at(tick, Default::default());
            rig.propose(thief, Proposal::Archived(tick, forged));
        }
        let behind = rig.cluster_state.schedule.tick_at(rig.now).since(rig.cluster_state.archived);
        assert!(
            behind <= 4 * SEGMENT_TICKS,
            "{behind} ticks behind, with archive {thief} claiming by {stride}"
        );
    }
}

#[test]
fn history_keeps_up_with_shards_that_are_slow_to_answer() {
    let mut rig = Rig::new();
    rig.shard_pause = 200;
    rig.run(60_000);
    rig.assert_history_is_whole_and_fresh();
}

#[test]
fn a_store_that_is_away_delays_no_checkpoint_and_loses_no_history() {
    for away in [Shipping::UnderWay, Shipping::Failed] {
        let mut rig = Rig::new();
        rig.shipping = away;
        rig.run(30_000);
        rig.offer(0, 900);
        rig.run(2);
        assert!(rig.has_stored(0, 900) && rig.cluster_state.archived == Tick::OPENING);

        rig.shipping = arrived();
        rig.run(60_000);
        rig.assert_history_is_whole_and_fresh();
        let (uploaded, stored) = (rig.uploaded, rig.store.len());
        assert_eq!(rig.readers(), 2);
        assert_eq!(rig.uploaded - uploaded, (rig.store.len() - stored) / SEGMENT_TICKS as usize);
    }
}

#[test]
fn history_catches_up_over_a_link_that_carries_only_one_archives_uploads() {
    for link in [1.5, 2.0, 2.5, 2.9] {
        let mut rig = Rig { link: Some(link), shipping: Shipping::Failed, ..Rig::new() };
        for second in 1..=200 {
            rig.run(1000);
            rig.log_kept(second * 30 - 15);
            if second == 40 {
                rig.shipping = arrived();
            }
        }
        let behind = rig.cluster_state.kept.tick.since(rig.cluster_state.archived);
        assert!(behind <= 2 * SEGMENT_TICKS, "{behind} ticks behind, on a link of {link} times the show");
        rig.assert_history_is_whole_and_fresh();
    }
}

#[test]
fn a_store_that_fails_or_hangs_is_reported_until_it_takes_history_again() {
    for away in [Shipping::UnderWay, Shipping::Failed] {
        let mut rig = Rig::new();
        let mut is_reported_after = |shipping, ms| {
            rig.shipping = shipping;
            rig.run(ms);
            rig.machines.iter().any(|machine| machine.says_store_is_away)
        };
        assert!(!is_reported_after(arrived(), 15_000) && !is_reported_after(away.clone(), 5_000));
        assert!(is_reported_after(away, 10_000));
        assert!(!is_reported_after(arrived(), 2_000));
    }
}

#[test]
fn later_checkpoints_do_not_crowd_out_the_one_that_a_replay_has_reached() {
    let mut rig = Rig::new();
    for tick in (20..20 + checkpoint_store::MOST_SLOTS as u64).chain([1]).map(|n| n * 30) {
        rig.offer(0, tick);
        rig.run(10);
    }
    assert!(rig.has_stored(0, 30));
}

#[test]
fn a_checkpoint_that_leaves_memory_while_it_is_being_synced_is_read_back() {
    let (mut checkpoint_store, mut out, now) =
        (CheckpointStore::new(LAYOUT, ArchiveId(0)), Outbox::default(), Time(0));
    let checkpoint_part =
        |tick, lot| CheckpointPart { tick: Tick(tick), lot: LotId(lot), bodies: bodies(tick, lot) };
    (0..2).for_each(|lot| checkpoint_store.put_part(checkpoint_part(30, lot)));
    checkpoint_store.sync(
        now,
        DIRECTOR,
        SyncCheckpoint { checkpoint: checkpoint(30), hashes: Default::default(), receipt: None },
        &mut out,
    );
    checkpoint_store.wake(now, None, None, &mut out);
    assert!(matches!(out.jobs.pop(), Some(Job::Save(..))));

    (2..2 + checkpoint_store::MOST_SLOTS as u64)
        .for_each(|later| checkpoint_store.put_part(checkpoint_part(30 * later, 0)));
    checkpoint_store.sync(
        now,
        DIRECTOR,
        SyncCheckpoint { checkpoint: checkpoint(30), hashes: Default::default(), receipt: None },
        &mut out,
    );
    checkpoint_store.saved(now, Tick(30), true, &mut out);
    checkpoint_store.wake(now, None, None, &mut out);
    assert_eq!(out.jobs, [Job::Load(Tick(30))]);
}

#[test]
fn a_checkpoint_goes_to_history_with_its_register_though_a_control_replica_is_silent() {
    let mut rig = Rig::new();
    rig.run(10_500);
    rig.offer(0, 300);
    let shipped = (0..50).find_map(|_| {
        rig.run(100);
        rig.machines[0].upload.as_ref()?.history_checkpoint.clone()
    });
    let (full_checkpoint, register) = shipped.unwrap();
    assert_eq!((full_checkpoint.checkpoint, register), (checkpoint(300), "who".into()));
}

#[test]
fn history_outlives_the_loss_of_each_archives_disk_in_turn() {
    let mut rig = Rig::with_a_copy_on_each_machine();
    for at in 0..3 {
        rig.run(10_000);
        rig.machines[at] = Machine::default();
        rig.run(20_000);
        rig.assert_history_is_whole_and_fresh();
        rig.start_with_an_empty_copy(at);
        rig.run(20_000);
        rig.assert_every_copy_is_whole();
    }
}

#[test]
fn an_empty_copy_has_not_caught_up_while_it_hears_no_other_or_lacks_even_young_files() {
    for (age, is_deaf) in [(7_000, false), (30_000, true)] {
        let mut rig = Rig::with_a_copy_on_each_machine();
        rig.run(age);
        rig.machines[1] = Machine { is_deaf, full: !is_deaf, ..Machine::default() };
        rig.start_with_an_empty_copy(1);
        rig.run(3_000);
        assert_eq!((rig.machines[1].says_it_lacks, rig.machines[1].says_it_has_caught_up), (0, false));
        (rig.machines[1].is_deaf, rig.machines[1].full) = (false, false);
        rig.run(10_000);
        assert!(rig.machines.iter().all(|it| it.says_it_has_caught_up));
    }
}

#[test]
fn the_log_keeps_what_only_one_disk_has_taken_and_the_others_say_that_they_are_behind() {
    let mut rig = Rig::with_a_copy_on_each_machine();
    (rig.machines[1].full, rig.machines[2].full) = (true, true);
    rig.run(60_000);
    rig.log_kept(900);
    rig.run(500);
    assert_eq!(rig.cluster_state.archived, Tick::OPENING);
    assert_eq!(rig.machines.each_ref().map(|it| it.says_it_lacks), [0, 10, 10]);

    (rig.machines[1].full, rig.machines[2].full) = (false, false);
    rig.run(30_000);
    rig.assert_every_copy_is_whole();
    assert_eq!(rig.machines.each_ref().map(|it| it.says_it_lacks), [0; 3]);
}

#[test]
fn a_copy_that_is_short_of_room_takes_nothing_while_the_others_can_and_is_filled_later() {
    for short in 0..3 {
        let mut rig = Rig::with_a_copy_on_each_machine();
        rig.run(10_000);
        rig.machines[short].is_short = true;
        rig.run(6_000);
        let had = rig.machines[short].copy.clone();
        rig.run(60_000);
        rig.log_kept(2100);
        rig.run(500);
        rig.assert_history_is_whole_and_fresh();
        assert!(rig.machines[short].copy == had && rig.machines[short].says_it_lacks > 0, "{short}");

        rig.machines[short].is_short = false;
        rig.run(20_000);
        rig.assert_every_copy_is_whole();
    }
}

/// Else the log would grow, and take far more of that room.
#[test]
fn a_copy_that_is_short_of_room_takes_what_the_log_waits_for_and_nothing_older() {
    for (short, other_dies) in [0, 1, 2].into_iter().flat_map(|at| [(at, false), (at, true)]) {
        let mut rig = Rig::with_a_copy_on_each_machine();
        rig.machines[short].is_short = true;
        rig.run(40_000);
        let missed = segment(Tick(600));
        assert_eq!(rig.holders(missed), 2);
        match other_dies {
            true => rig.machines[(short + 1) % 3].archive = None,
            false => rig.machines.iter_mut().for_each(|it| it.is_short = true),
        }
        rig.run(60_000);
        rig.assert_history_is_whole_and_fresh();
        assert!(segments(Tick(1).through(rig.cluster_state.archived)).all(|it| rig.holders(it) >= 2));
        assert_eq!(rig.holders(missed), 2);
    }
}

#[test]
fn a_short_copy_with_a_hole_takes_anothers_cut_only_if_it_will_prune_and_more_goes_than_comes() {
    for (prunes, cut, takes) in
        [(true, Tick(3000), true), (false, Tick(3000), false), (true, Tick(1800), false)]
    {
        for all_are_short in [false, true] {
            let mut rig = Rig::with_a_copy_on_each_machine();
            rig.run(50_000);
            rig.machines[0].archive = None;
            rig.run(70_000);
            let opening = FileId { tick: cut, kind: FileKind::Opening };
            for machine in &mut rig.machines[1..] {
                let copy = machine.copy.as_mut().unwrap();
                segments(Tick(1).through(cut)).for_each(|it| copy.remove(it));
                copy.extend([opening]);
                (copy.cut, machine.is_short) = (cut, all_are_short);
            }
            rig.run(4_000);
            (rig.machines[0].is_short, rig.machines[0].prunes_for_room) = (true, prunes);
            rig.start(0);
            rig.run(20_000);
            rig.assert_history_is_whole_and_fresh();
            let holders = if takes { 3 } else { 2 };
            assert_eq!(rig.holders(opening), holders, "{prunes}, {cut}, {all_are_short}");
            assert!(segments(cut.next().through(Tick(3540))).all(|it| rig.holders(it) == holders));
        }
    }
}

#[test]
fn a_generations_first_bodies_are_given_out_only_once_two_archives_have_computed_them() {
    // The tick whose bodies each machine comes to. With 0 it has lost its folder.
    for (results, opens) in
        [([30, 31, 31], false), ([30, 0, 0], false), ([30, 31, 30], true), ([0, 30, 30], true)]
    {
        let mut rig = Rig::new();
        for (machine, result) in rig.machines.iter_mut().zip(results).filter(|it| it.1 > 0) {
            let lots = (0..2).map(|lot| (LotId(lot), bodies(result, lot))).collect();
            machine.derives = Some(FullCheckpoint { checkpoint: checkpoint(30), lots });
        }
        rig.log_kept(30);
        rig.run(2000);
        assert_eq!([0, 1, 2].map(|at| rig.gives_back(at, 30)), [opens; 3], "{results:?}");
    }
}

#[test]
fn an_archive_helps_to_keep_no_checkpoint_until_the_log_has_its_word_on_the_broadcast() {
    let (mut rig, id) = (Rig::new(), ArchiveId(0));
    for channel in [Some(Channel::of("live")), None] {
        rig.cluster_state.airing.tune(
            id,
            Tuning { channel, after: 0, archives: 3, is_one_vote: true },
            Tick(0),
        );
        rig.cluster_state.version += 1;
        rig.run(500);
        rig.offer(0, 30);
        rig.run(500);
        assert_eq!(rig.has_stored(0, 30), channel.is_none());
    }
}

const OPENS: Tick = Tick(600);

impl Rig {
    /// A generation has just opened, and no archive runs.
    fn after_an_opening() -> Rig {
        let mut rig = Rig::new();
        let tick_log = |tick| TickLog {
            tick_events: TickEvents { tick, ..Default::default() }.into(),
            inputs: Vec::new(),
        };
        rig.store.extend(Tick(1).through(OPENS).map(|tick| (tick, tick_log(tick))));
        (rig.cluster_state.archived, rig.cluster_state.head) = (OPENS, Head::at(OPENS, Default::default()));
        rig.cluster_state.schedule.tick = OPENS;
        Rig { machines: Default::default(), ..rig }
    }

    fn after_a_switch(shipping: Shipping) -> Rig {
        let mut rig = Rig { shipping, ..Rig::after_an_opening() };
        for at in 0..3 {
            rig.machines[at].outbox = outbox();
            rig.start(at);
        }
        rig
    }
}

fn outbox() -> OfferOutbox {
    let opening = FileId { tick: OPENS, kind: FileKind::Opening };
    OfferOutbox { files: segments(Tick(1).through(OPENS)).chain([opening]).collect() }
}

/// `prune` reaches only the store.
#[test]
fn no_standby_keeps_files_that_may_be_pruned_from_a_shared_store() {
    let mut rig = Rig::after_a_switch(arrived());
    rig.run(5_000);
    assert!(rig.machines.iter().all(|it| it.outbox.files.is_empty()), "a standby keeps its outbox");
}

#[test]
fn an_outbox_outlives_the_loss_of_each_archives_folder_in_turn_while_the_store_is_away() {
    for away in [Shipping::UnderWay, Shipping::Failed] {
        let mut rig = Rig::after_a_switch(away);
        for at in 0..3 {
            rig.machines[at] = Machine { full: true, ..Machine::default() };
            rig.start(at);
            rig.run(3_000);
            rig.machines[at].full = false;
            rig.run(20_000);
            assert_eq!(rig.machines[at].outbox, outbox());
        }
    }
}

#[test]
fn no_outbox_is_taken_once_history_has_passed_its_opening() {
    let mut rig = Rig::after_an_opening();
    (0..2).for_each(|at| rig.start(at));
    rig.run(5_000);
    assert!(rig.cluster_state.archived > OPENS);
    let (from, file) = (Address::Archive(ArchiveId(1)), outbox().files[0]);
    rig.mail.push_back((from, 0, outbox().into()));
    rig.mail.push_back((from, 0, OutboxFile { file, bytes: Bytes::new() }.into()));
    rig.run(100);
    assert_eq!(rig.machines[0].gathered, []);
}

#[test]
fn the_only_copy_of_a_restored_history_is_covered_by_no_other_until_they_have_fetched_it() {
    for has_history in [true, false] {
        let mut rig = Rig::after_an_opening();
        (0..2).for_each(|at| rig.start_with_an_empty_copy(at));
        rig.run(70_000);
        assert_eq!([0, 1].map(|at| rig.machines[at].says_it_covers.clone()), [[1], [0]]);

        rig.start_with_an_empty_copy(2);
        rig.machines[2]
            .copy
            .as_mut()
            .unwrap()
            .extend(segments(Tick(1).through(OPENS)).filter(|_| has_history));
        rig.run(20_000);
        rig.machines[2] = Machine::default();
        rig.run(70_000);
        assert_eq!(rig.machines[0].says_it_covers, [1, 2]);
        // Only a whole copy needs no memory of what the other had.
        rig.start(0);
        rig.run(10_000);
        assert_eq!(rig.machines[0].says_it_covers.contains(&2), has_history);
    }
}

#[test]
fn an_archive_that_hears_no_other_covers_none_once_history_has_gone_on() {
    let mut rig = Rig::with_a_copy_on_each_machine();
    rig.run(10_000);
    // The other two fill their copies from the log.
    assert_eq!(rig.machines[2].says_it_covers, [0, 1]);
    rig.machines[2].is_deaf = true;
    rig.run(20_000);
    rig.cluster_state.head = Head::at(rig.cluster_state.archived, Default::default());
    rig.run(3_000);
    assert_eq!((rig.machines[2].says_it_lacks, rig.machines[2].says_it_covers.len()), (0, 0));
}

#[test]
fn every_archive_stores_a_dismissal_at_once_and_again_with_the_next_until_a_segment_has_it() {
    let mut rig = Rig { dismissals: vec![125, 145, 305], ..Rig::new() };
    for (tick, stored) in [(125, &[125][..]), (145, &[125, 145]), (305, &[305])] {
        // This log seals a tick ten ticks late.
        let due = rig.cluster_state.schedule.start_of(Tick(tick + 10 + 5));
        rig.run(due.since(rig.now).as_millis() as u64);
        assert!(!rig.store.contains_key(&Tick(tick)));
        assert_eq!(rig.machines.each_ref().map(|it| &it.latest_calls[..]), [stored; 3]);
    }
}

/// The most segments that one upload has had, after the store was away for a minute in a venue of so many bodies.
fn most_segments_in_an_upload(bodies: u32) -> u64 {
    let (mut rig, mut most) = (Rig { shipping: Shipping::Failed, ..Rig::new() }, 0);
    for tenth in 10..700 {
        rig.run(100);
        if tenth % 10 == 0 {
            rig.log_kept(tenth * 3 - 15);
            Arc::make_mut(&mut rig.cluster_state.kept).lots[0].1.count = bodies;
        }
        if tenth == 600 {
            (rig.link, rig.shipping) = (Some(50.0), arrived());
        }
        let uploads = rig.machines.iter().flat_map(|it| &it.upload);
        most = uploads.map(|it| it.tick_logs.len() as u64 / SEGMENT_TICKS).fold(most, u64::max);
    }
    most
}

#[test]
fn an_archive_that_is_far_behind_holds_no_more_than_16_segments() {
    assert!((2..=16).contains(&most_segments_in_an_upload(250_000)));
}

#[test]
#[should_panic(expected = "segments of a festival at once")]
fn an_archive_that_is_far_behind_holds_few_segments_of_a_festival() {
    let most = most_segments_in_an_upload(250_000);
    assert!(most <= 4, "it holds {most} segments of a festival at once");
}
