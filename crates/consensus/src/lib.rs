//! One replica's part in its Raft group, without I/O. `safety` is what keeps the log correct. `leadership` decides who leads
//! and when that changes, which affects only speed. [`Consensus`] joins the two, for the group's state machine to use.
//! To this crate an entry is only bytes.

mod catching_up;
mod disk;
mod holder;
mod leadership;
#[cfg(test)]
mod model;
mod overlap;
mod safety;
mod space;

use std::time::Duration;

use catching_up::{Arrears, Distance, Download};
use leadership::{Election, HoldOff, Judge, LagMeter, LeaderTerm, RoundTrips};
use overlap::Overlap;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::{
    AskOpened, LogEnd, NotLeader, PeerEnvelope, PeerMessage, RaftKind, TellOpened,
};
use quayside_cluster::timeouts::RAFT_HEARTBEAT_EVERY;
use quayside_cluster::{Address, Event, Layout, Outbox};
use quayside_wire::Time;
use safety::{Phase, RaftNode, RaftRole, RollCall, roll_call};
use space::Space;

pub use self::disk::{
    Disk, DurableState, Eviction, HardState, Job, OVERTAKE_AFTER, READ_BYTES, Room, Write, entries,
    furthest_marks,
};
pub use self::holder::Holder;
pub use self::safety::roll_call::STOPPED_FOR_LOSS;
pub use self::safety::tails::{TAIL_SLOTS, continuation};
pub use self::safety::{Standing, Store};

/// The pause between two reads of old entries for a follower that is far behind. At a megabyte a read that is at most
/// 100 MB a second, and the disk still has time for syncs.
const BETWEEN_FETCHES: Duration = Duration::from_millis(10);
/// How long each replica's turn to compact its log lasts. See [`Consensus::may_compact`].
const COMPACTION_TURN: Duration = Duration::from_millis(300);
/// Up to this many shards take turns to compact. All have a new snapshot at the same tick, and on one computer they share
/// a disk.
const SHARDS_IN_TURN: u64 = 4;
const HEARTBEATS_BEFORE_COMPLAINT: u64 = 100;
/// Longer than a restart of a whole group takes. One that then stops for its old disks has written nothing.
const HEARTBEATS_BEFORE_KEEPING_MARKS: u64 = 30;

/// Which replica this is, and of what group.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub layout: Layout,
    pub group: Group,
    pub replica: ReplicaId,
    /// The replica that leads when all are well. The same for the whole group.
    pub preferred_leader: ReplicaId,
    /// A candidate raises its term by no more than this.
    pub longest_stride: u64,
    /// The operator's word, by which four replicas of five may recover without the fifth (`docs/recovery.md`, rule 13).
    pub disks_never_roll_back: bool,
}

/// Something committed that the state machine must apply. They come in the order in which to apply them.
pub enum ToApply {
    LogSnapshot(LogSnapshot),
    Entry(Entry),
}

/// A replica's Raft node, with the timers and measurements by which a good leader is chosen.
pub struct Consensus {
    layout: Layout,
    group: Group,
    me: ReplicaId,
    raft: RaftNode,
    roll_call: RollCall,
    election: Election,
    leader_term: LeaderTerm,
    lag: LagMeter,
    round_trips: RoundTrips,
    hold_off: HoldOff,
    arrears: Arrears,
    download: Option<Download>,
    distance: Distance,
    pub space: Space,
    pub overlap: Overlap,
    next_overtake: Time,
    /// When old entries may next be read from the disk. `Time::NEVER` while a read is under way.
    next_fetch: Time,
    recalling: bool,
    is_behind_the_world: bool,
    is_commit_awaited: bool,
    /// Who has a receipt for an entry that this log lacks.
    pub contradicted_by: Option<Holder>,
    stopped_heartbeats: u64,
    judge: Judge,
    /// What it last told the operator about why it cannot commit.
    complaint: Option<String>,
}

impl Consensus {
    pub fn new(settings: &Settings, nonce: u64, store: Store) -> Consensus {
        let &Settings { layout, group, replica: me, .. } = settings;
        Consensus {
            layout,
            group,
            me,
            raft: RaftNode::new(settings, nonce, store),
            roll_call: RollCall::new(settings, nonce),
            election: Election::new(settings.preferred_leader, layout.replicas, nonce),
            leader_term: LeaderTerm::default(),
            lag: LagMeter::default(),
            round_trips: RoundTrips::new(layout.replicas),
            hold_off: HoldOff::default(),
            arrears: Arrears::new(layout.replicas),
            download: None,
            distance: Distance::default(),
            space: Space::default(),
            overlap: Overlap::default(),
            next_overtake: Time::NEVER,
            next_fetch: Time::default(),
            recalling: false,
            is_behind_the_world: false,
            is_commit_awaited: true,
            contradicted_by: None,
            stopped_heartbeats: 0,
            judge: Judge::default(),
            complaint: None,
        }
    }

    pub fn be_the_first(&mut self) {
        self.raft.be_the_first();
    }

    pub fn is_trusted(&self) -> bool {
        self.raft.is_trusted()
    }

    pub fn standing(&self) -> Standing {
        self.raft.recovery().standing()
    }

    /// Whether the group has committed an entry, and every replica of it has been trusted on its disk. A world opens
    /// only when that is true of every group. From then on a disk without a log is one that has lost it.
    pub fn is_founded(&self) -> bool {
        let has_recovered = |other: ReplicaId| self.election.peers[other.index()].recovered;
        self.is_trusted() && self.raft.committed() > 0 && self.raft.others().all(has_recovered)
    }

    /// The indexes of an entry that the machine has applied, and of the last in the log.
    pub fn applied_and_last(&self) -> (u64, u64) {
        (self.raft.applied(), self.raft.last().index)
    }

    /// The last entry that is known to be committed.
    pub fn committed(&self) -> LogEnd {
        self.raft.log_end(self.raft.committed())
    }

    /// Whether the disk may be written for marks alone. The reserve is not spent on that.
    pub fn may_write_marks(&self) -> bool {
        (self.is_trusted() || self.only_waits_for_others()) && !self.disk_refuses()
    }

    /// Begins a write with no entry, for the marks that go with each.
    pub fn write_if_idle(&mut self) {
        if self.may_write_marks() {
            self.raft.write_if_idle();
        }
    }

    /// Whether the log has this entry, or has been cut beyond it.
    pub fn holds(&self, entry: LogEnd) -> bool {
        self.raft.holds(entry)
    }

    /// Takes in how far other groups say that this one has committed. None if too few have said.
    pub fn set_mark(&mut self, mark: Option<LogEnd>) {
        self.raft.set_mark(mark);
    }

    pub fn term(&self) -> u64 {
        self.raft.term()
    }

    pub fn term_led(&self) -> Option<u64> {
        (self.raft.role() == RaftRole::Leader).then_some(self.raft.term())
    }

    /// The replica that is believed to lead, to which gates are redirected.
    pub fn leader(&self) -> Option<ReplicaId> {
        self.raft.leader()
    }

    pub fn not_leader(&self) -> NotLeader {
        NotLeader { leader: self.leader() }
    }

    pub fn may_propose(&self) -> bool {
        self.raft.may_propose() && !self.is_behind_the_world
    }

    /// Records whether this replica leads, and yet lacks ticks that other parts have acted on. Either it has just
    /// been deposed, or a majority of its group were rewound together. While that holds it proposes nothing.
    pub fn set_behind_the_world(&mut self, is_behind: bool) {
        self.is_behind_the_world = is_behind;
    }

    /// Records whether anybody waits for the followers to learn of the next commit. If not, they learn of it with the entry
    /// after it, which saves six messages of ten. To Raft those are lost.
    pub fn set_commit_awaited(&mut self, is_awaited: bool) {
        self.is_commit_awaited = is_awaited;
        self.raft.broadcast_commits(is_awaited);
    }

    /// Whether the last commit is, by all signs, the one that was awaited.
    pub fn has_awaited_commit(&self) -> bool {
        self.is_commit_awaited && self.raft.committed() == self.raft.last().index
    }

    /// Returns the entry's index.
    pub fn propose(&mut self, data: Vec<u8>) -> u64 {
        self.arrears.note_proposal(data.len());
        self.raft.propose(data)
    }

    /// Whether the log may be compacted now, up to any entry that was delivered before this wake. Replicas take
    /// turns, because freeing files delays a disk's syncs, and a commit can do without one disk but not without two.
    pub fn may_compact(&self, now: Time) -> bool {
        let (replicas, shards) =
            (u64::from(self.layout.replicas), SHARDS_IN_TURN.min(self.layout.shards.into()));
        let shard = if let Group::Shard(shard) = self.group { shard.index() as u64 % shards } else { 0 };
        let turn = now.0 / COMPACTION_TURN.as_micros() as u64 % (replicas * shards);
        turn == shard * replicas + u64::from(self.me.0) && self.raft.may_compact()
    }

    pub fn compact(&mut self, snapshot: LogSnapshot) {
        self.raft.compact(snapshot);
    }

    /// Only one read for pulls runs at a time, so that syncs get their turn.
    pub fn may_recall(&self) -> bool {
        !self.recalling
    }

    /// Notes that such a read has begun. Returns the last entry that it may take.
    pub fn begin_recall(&mut self) -> u64 {
        self.recalling = true;
        self.raft.applied()
    }

    pub fn recalled(&mut self) {
        self.recalling = false;
    }

    pub fn written(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) {
        self.lag.synced_in(self.raft.writing_for(now));
        self.raft.written(out);
        self.send_outgoing(now, out);
    }

    pub fn tail_saved(&mut self, now: Time, slot: usize, is_synced: bool, out: &mut Outbox<impl From<Job>>) {
        self.raft.tail_saved(slot, is_synced);
        self.send_outgoing(now, out);
    }

    fn may_overtake(&self, now: Time) -> bool {
        self.overlap.pays(now) && !self.disk_refuses()
    }

    /// For how long one entry's sync keeps the next from the disk.
    pub fn disk_held_for(&self, now: Time) -> Duration {
        if self.may_overtake(now) { Duration::ZERO } else { self.lag.usual_sync() }
    }

    /// The last write that ended was refused, or one soon will be.
    pub fn disk_refuses(&self) -> bool {
        self.raft.is_disk_failing() || self.space.is_nearly_full()
    }

    pub fn not_written(&mut self, now: Time, write: Write, out: &mut Outbox<impl From<Job>>) {
        self.raft.not_written(now, write, out);
    }

    pub fn eviction_ended(&mut self, has_ended: bool) {
        self.raft.eviction_ended(has_ended);
    }

    pub fn fetched(&mut self, entries: Vec<Entry>) {
        self.next_fetch = self.lag.next_heartbeat() - RAFT_HEARTBEAT_EVERY + BETWEEN_FETCHES;
        self.raft.fetched(entries);
    }

    /// Records that this replica holds something of a world, or has heard of one. A group with empty logs will then
    /// not begin a new world.
    pub fn know_of_world(&mut self) {
        if self.roll_call.know_of_world() {
            self.raft.set_first_boot(&self.roll_call);
        }
    }

    pub fn answer_roll_call(&self, ask: AskOpened) -> TellOpened {
        self.roll_call.answer(ask)
    }

    pub fn hear_roll_call(&mut self, from: Address, tell: TellOpened) {
        self.roll_call.hear(from, tell);
        self.raft.set_first_boot(&self.roll_call);
    }

    pub fn wake(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) {
        let was_heartbeat_due = self.run_timers(now, out);
        if self.is_blank() {
            self.roll_call.ask(now, out);
        }
        if self.has_waited_for_a_leader(now) {
            self.raft.ask_for_state(was_heartbeat_due);
        }
        if was_heartbeat_due {
            self.ask_again_for_piece(now);
            out.events.extend(self.measure_distance(now));
            self.space.wake(now, out);
            self.complain(now, out);
        }
    }

    pub fn next_wake(&self) -> Time {
        let fetch = if self.raft.wants_fetch() { self.next_fetch } else { Time::NEVER };
        self.lag
            .next_heartbeat()
            .min(self.campaigns_at().unwrap_or(Time::NEVER))
            .min(self.heartbeat_due())
            .min(fetch)
            .min(self.next_overtake)
            .min(self.hold_off.ends_at())
    }

    /// Sends and writes whatever is ready, and returns what has newly been committed.
    pub fn flush(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) -> Vec<ToApply> {
        let to_apply = self.raft.flush(now, out);
        self.next_overtake = if self.may_overtake(now) { self.raft.may_overtake_at() } else { Time::NEVER };
        if now >= self.next_overtake {
            self.next_overtake = Time::NEVER;
            self.raft.overtake(now, out);
        }
        self.send_outgoing(now, out);
        if now >= self.next_fetch
            && let Some(from) = self.raft.take_fetch()
        {
            self.next_fetch = Time::NEVER;
            out.begin(Job::Fetch { from }.into());
        }
        to_apply
    }

    /// A message is timestamped as it leaves, which may be a sync later than it was made.
    fn send_outgoing(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) {
        let made = self.raft.take_outgoing().into_iter();
        let mut outgoing: Vec<_> =
            made.filter_map(|(to, it)| Some((to, self.arrears.screen(to, it)?))).collect();
        outgoing.extend(self.take_arrears(now));
        for (to, mut envelope) in outgoing {
            self.spare_disk_of(now, to, &mut envelope.message);
            let peer = &mut self.election.peers[to.index()];
            match &envelope.message {
                PeerMessage::Raft(message) if message.kind == RaftKind::Snapshot => peer.snapshot_sent = now,
                PeerMessage::Raft(message) if message.kind == RaftKind::Append => peer.append_sent = now,
                PeerMessage::Acknowledged(_) if !self.is_commit_awaited => continue,
                _ => {}
            }
            let timestamps = self.round_trips.timestamps(now, to);
            let message = Consensus::abridge(envelope.message);
            out.send(Address::Log(self.group, to), PeerEnvelope { timestamps, message, ..envelope });
        }
    }

    fn is_suspect(&self) -> bool {
        self.raft.recovery().phase() == Phase::Suspect
    }

    /// Whether it has been suspect for a while, and only for want of witnesses. Its disk can keep marks meanwhile.
    fn only_waits_for_others(&self) -> bool {
        let recovery = self.raft.recovery();
        self.is_suspect()
            && self.stopped_heartbeats >= HEARTBEATS_BEFORE_KEEPING_MARKS
            && recovery.is_recovered_once_synced()
            && recovery.unheard().next().is_some()
            && !recovery.falls_short_of_mark()
            && matches!(self.standing(), Standing::Untried | Standing::Agreed)
    }

    fn is_blank(&self) -> bool {
        self.is_suspect() && self.raft.recovery().blank_majority().is_some()
    }

    /// Tells the operator why nothing can be committed: after a second, and again whenever the reason changes.
    fn complain(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) {
        if self.has_leader(now) && !self.is_behind_the_world {
            (self.stopped_heartbeats, self.complaint) = (0, None);
            return;
        }
        self.stopped_heartbeats += 1;
        if self.stopped_heartbeats.is_multiple_of(HEARTBEATS_BEFORE_COMPLAINT) {
            let complaint = Some(self.why_stopped());
            if complaint != self.complaint {
                self.complaint.clone_from(&complaint);
                out.events.extend(complaint.map(Event::Waits));
            }
        }
    }

    /// Whether it has told the operator that no replica of its group has an entry that a store knows of.
    pub fn is_stopped_by_a_store(&self) -> bool {
        self.complaint.is_some()
            && matches!(self.contradicted_by, Some(Holder::Store(_)))
            && self.is_suspect()
            && self.raft.recovery().falls_short_of_mark()
    }

    fn why_stopped(&self) -> String {
        let recovery = self.raft.recovery();
        let stopped =
            |why: &str| roll_call::stopped(&self.contradicted_by.map_or(why.into(), |it| it.to_string()));
        match recovery.blank_majority() {
            _ if self.is_behind_the_world => stopped("other parts have gone beyond its log, so most of its disks are old"),
            _ if !self.is_suspect() => {
                "this replica's group has no leader; see that a majority of it can talk, and write".into()
            }
            _ if self.standing() == Standing::Foreign => {
                "this replica's log contradicts what most of its group have committed, so its folder is of a copy of this \
                 world that has gone its own way. Give the replica its own folder, or move this one away so that it starts \
                 empty"
                    .into()
            }
            _ if let Some(rivals) = recovery.dispute() => {
                let [one, other] = rivals.map(|rival| Address::Log(self.group, rival));
                format!(
                    "the logs of {one} and {other} contradict each other, so the folder of one is of a copy of this world \
                     that has gone its own way. Give that replica its own folder, or move that one away so that it starts \
                     empty"
                )
            }
            Some(blank) if !self.roll_call.is_first_boot() => self.roll_call.complaint(&blank),
            _ if recovery.falls_short_of_mark() => stopped(
                "another group knows of a committed entry that none of its replicas has, so most of its disks are old",
            ),
            _ if recovery.unheard().next().is_none() => {
                let others = if self.group == Group::Control { "a shard" } else { "the control group" };
                format!(
                    "this replica cannot know that its group's disks are not old; see that they can all talk, and \
                     start a majority of {others}"
                )
            }
            _ => {
                let unheard = recovery.unheard().map(|other| Address::Log(self.group, other).to_string());
                let unheard = unheard.collect::<Vec<_>>().join(" and ");
                format!(
                    "this replica cannot know that its disk is not old. A replica whose machine is gone for good can be \
                     started on another, with an empty folder; start {unheard}"
                )
            }
        }
    }
}
