//! All that keeps Raft safe, and the only code that uses the `raft` crate. No order of calls on a [`RaftNode`] can
//! lose or change a committed entry, so a bad choice of leader costs only time.
//!
//! A *promise* is a message that others rely on, such as a vote or an acknowledgement. It is sent only once what it
//! says is synced to the disk.

mod convert;
mod courses;
mod follower_commit;
mod recovery;
pub mod roll_call;
mod state_transfer;
mod store;
pub mod tails;
mod write_queue;

use std::time::Duration;

use convert::raft_id;
use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::{
    Course, Incarnation, LogEnd, PeerEnvelope, PeerMessage, RaftKind, RaftMessage, RecoveryReport,
    ReplicaStatus, Timestamps,
};
use quayside_cluster::{Event, Outbox};
use quayside_wire::Time;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, RawNode, SnapshotStatus, StateRole};

use super::ToApply;
use crate::{Eviction, HardState, Job, Settings, Write};
#[cfg(test)]
pub use courses::Courses;
pub use courses::Standing;
pub use follower_commit::Acknowledged;
pub use recovery::{Phase, Recovery};
pub use roll_call::RollCall;
use state_transfer::StateTransfer;
pub use store::Store;
use write_queue::{AfterSync, WriteQueue};

const MESSAGE_BYTES: u64 = crate::catching_up::PIECE as u64;
const MESSAGES_IN_FLIGHT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RaftRole {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// One replica's Raft state machine, with its recovery after a restart and its queue of writes.
pub struct RaftNode {
    me: ReplicaId,
    node: RawNode<Store>,
    writes: WriteQueue,
    recovery: Recovery,
    acknowledged: Acknowledged,
    transfer: StateTransfer,
    longest_stride: u64,
    /// That of the last write to be begun.
    eviction: Option<Eviction>,
    /// That of the last write to have been synced, or one that is being ended.
    synced_eviction: Option<Eviction>,
    /// The last entry that was delivered to the group's state machine. It can be ahead of this replica's own disk: a
    /// committed entry is on a majority of disks, so a slow sync here need delay nobody.
    last_delivered: u64,
    /// It is to take the place of the entries up to its own, once the log has those.
    cut: Option<LogSnapshot>,
    /// Messages that may be sent now. They have no timestamps yet.
    outgoing: Vec<(ReplicaId, PeerEnvelope)>,
}

impl RaftNode {
    pub fn new(settings: &Settings, nonce: u64, store: Store) -> RaftNode {
        let (me, replicas) = (settings.replica, settings.layout.replicas);
        assert!(replicas >= 3, "a group needs at least three replicas");
        let on_disk @ HardState { commit, eviction, .. } = store.first_hard_state();
        let config = raft::Config {
            applied: commit,
            pre_vote: true,
            max_size_per_msg: MESSAGE_BYTES,
            max_inflight_msgs: MESSAGES_IN_FLIGHT,
            ..raft::Config::new(raft_id(me))
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut recovery = Recovery::new(me, replicas, nonce, on_disk);
        if settings.disks_never_roll_back {
            recovery.rule_out_rollbacks();
        }
        RaftNode {
            me,
            node: RawNode::new(&config, store, &logger).expect("the configuration is fixed"),
            writes: WriteQueue::default(),
            recovery,
            acknowledged: Acknowledged::new(replicas),
            transfer: StateTransfer::default(),
            longest_stride: settings.longest_stride,
            eviction,
            synced_eviction: eviction,
            last_delivered: commit,
            cut: None,
            outgoing: Vec::new(),
        }
    }

    /// Rule 12. It does nothing unless the disk is as an opening leaves it.
    pub fn be_the_first(&mut self) {
        if self.node.store().first_hard_state() == HardState::of_an_opening(self.last().index) {
            self.recovery.be_the_first();
        }
    }

    pub fn recovery(&self) -> &Recovery {
        &self.recovery
    }

    pub fn is_trusted(&self) -> bool {
        self.recovery.phase() == Phase::Trusted
    }

    pub fn role(&self) -> RaftRole {
        match self.node.raft.state {
            StateRole::Follower => RaftRole::Follower,
            StateRole::PreCandidate => RaftRole::PreCandidate,
            StateRole::Candidate => RaftRole::Candidate,
            StateRole::Leader => RaftRole::Leader,
        }
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn vote(&self) -> Option<ReplicaId> {
        convert::replica(self.node.raft.vote)
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        convert::replica(self.node.raft.leader_id)
    }

    /// The end of the log, whether or not it is synced.
    pub fn last(&self) -> LogEnd {
        self.log_end(self.node.raft.raft_log.last_index())
    }

    pub fn committed(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    /// The last entry that is both committed and on this replica's disk.
    pub fn applied(&self) -> u64 {
        self.node.raft.raft_log.applied
    }

    /// The last entry that is on this replica's disk.
    pub fn synced(&self) -> u64 {
        self.node.raft.raft_log.persisted
    }

    /// Rule 11. Of three it also waits until the eviction is on the disk, so that two can go on after a power cut in mid-move.
    pub fn does_without(&self, other: ReplicaId) -> bool {
        let is_lasting =
            self.recovery.vector().len() > 3 || self.synced_eviction.is_some_and(|it| it.replica == other);
        self.recovery.does_without(other) && is_lasting
    }

    /// For a leader: how much of its log a follower has acknowledged.
    pub fn matched(&self, other: ReplicaId) -> u64 {
        self.node.raft.prs().get(raft_id(other)).map_or(0, |progress| progress.matched)
    }

    pub fn recovery_report(&self) -> RecoveryReport {
        self.recovery.report(self.term(), self.last())
    }

    pub fn snapshot(&self) -> &LogSnapshot {
        self.node.store().snapshot()
    }

    pub fn course(&self) -> Course {
        self.node.store().course(self.last_delivered)
    }

    /// The last write that ended was refused.
    pub fn is_disk_failing(&self) -> bool {
        self.writes.is_failing()
    }

    /// The lengths of the entries that are not yet in the log on the disk.
    pub fn unsynced(&self) -> impl Iterator<Item = usize> {
        let log = &self.node.raft.raft_log;
        let unstable = log.unstable_entries().iter().map(|entry| entry.data.len());
        unstable.chain(self.node.store().after(self.logged()).map(|entry| entry.data.len()))
    }

    /// The last entry that is synced, and not only in a slot.
    fn logged(&self) -> u64 {
        self.node.raft.raft_log.persisted.min(self.writes.tails.last_logged())
    }

    pub fn writing_for(&self, now: Time) -> Duration {
        self.writes.busy_for(now)
    }

    pub fn others(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let me = self.me;
        (0..self.recovery.vector().len() as u8).map(ReplicaId).filter(move |&other| other != me)
    }

    /// Whether the log has this entry, or has been cut beyond it.
    pub fn holds(&self, entry: LogEnd) -> bool {
        let cut = self.log_end(self.node.raft.raft_log.first_index() - 1);
        self.log_end(entry.index) == entry || (entry.index < cut.index && entry.term <= cut.term)
    }

    pub fn log_end(&self, index: u64) -> LogEnd {
        LogEnd { term: self.node.raft.raft_log.term(index).unwrap_or_default(), index }
    }
}

/// Receiving messages from other replicas.
impl RaftNode {
    /// Merges the crash vector of a message, and returns the replicas that it shows to have restarted.
    pub fn merge(&mut self, from: ReplicaId, vector: &[Incarnation]) -> Vec<ReplicaId> {
        let restarted = self.recovery.merge(from, vector);
        restarted.iter().for_each(|&replica| self.disregard_past_of(replica));
        restarted
    }

    /// Keeps another replica from being counted until it has recovered again. Returns whether that is news.
    pub fn evict(&mut self, other: ReplicaId) -> bool {
        let is_news = self.recovery.evict(other);
        if is_news {
            self.disregard_past_of(other);
        }
        is_news
    }

    /// Rule 13. Returns whether a new era has begun.
    pub fn give_up(&mut self, absent: Option<ReplicaId>) -> bool {
        let begins = self.recovery.give_up(absent);
        if begins {
            self.others().chain([self.me]).for_each(|replica| self.disregard_past_of(replica));
        }
        begins
    }

    /// Forgets what a restarted replica promised. Its new incarnation may not hold what the old one acknowledged, nor
    /// know whom that voted for. Unsent messages to or from the old incarnation are dropped too.
    fn disregard_past_of(&mut self, replica: ReplicaId) {
        let raft = &mut self.node.raft;
        raft.msgs.retain(|message| replica != self.me && message.to != raft_id(replica));
        self.acknowledged.forget(replica);
        if replica == self.me || raft.state == StateRole::Candidate {
            raft.become_follower(raft.term, INVALID_ID);
        } else if raft.state == StateRole::Leader {
            let fresh = raft::Progress::new(raft.raft_log.last_index() + 1, raft.max_inflight);
            *raft.mut_prs().get_mut(raft_id(replica)).expect("the members never change") = fresh;
        }
    }

    /// Handles a message, whose crash vector must have been given to [`RaftNode::merge`] first.
    pub fn receive(&mut self, from: ReplicaId, PeerEnvelope { vector, message, .. }: PeerEnvelope) {
        if !self.recovery.is_current(from, &vector) {
            return;
        }
        match message {
            PeerMessage::Status(status) => self.hear_witness(from, &vector, status),
            PeerMessage::Raft(message) => self.step(from, message),
            PeerMessage::Acknowledged(held) => _ = self.acknowledged.hear(from, held),
            PeerMessage::GetState { after } => self.give_state(from, after),
            PeerMessage::NewState(state) if self.recovery.may_copy(from) => self.take_state(state),
            PeerMessage::NewState(_) => {}
            PeerMessage::Abridged(_) | PeerMessage::GetSummary(_) | PeerMessage::Summary(_) => {}
        }
    }

    fn hear_witness(&mut self, from: ReplicaId, vector: &[Incarnation], status: ReplicaStatus) {
        let ReplicaStatus { recovery_report, course, .. } = status;
        self.recovery.hear_course(from, vector, course, self.course());
        self.recovery.compare(from, vector, recovery_report, self.recovery_report());
        let Some(term) = self.recovery.hear(from, vector, recovery_report) else { return };
        let raft = &mut self.node.raft;
        raft.become_follower(term.max(raft.term), INVALID_ID);
        // An earlier incarnation may have voted in this term. To vote for ourselves keeps us from voting for a second
        // candidate.
        raft.vote = raft.id;
        // What was read at the start may have come from a cache. Every promise waits for this write.
        self.writes.next_write();
    }

    /// Whether Raft would be given a message of this kind.
    pub fn admits(&self, kind: RaftKind) -> bool {
        match kind {
            RaftKind::PreVote | RaftKind::Vote => self.is_trusted(),
            RaftKind::TimeoutNow => self.may_campaign(),
            _ => self.recovery.phase() != Phase::Suspect,
        }
    }

    fn step(&mut self, from: ReplicaId, message: RaftMessage) {
        if self.admits(message.kind) {
            let message = convert::message_to_raft(message, from, self.me, self.node.store().members());
            let term = self.term();
            self.node.step(message).expect("only messages between members get here");
            if self.role() == RaftRole::Candidate && self.term() > term {
                self.lengthen_stride();
            }
        }
    }

    /// Rule 9. Raft has just raised its term by one, to ask for votes. It is as if the elections in between had timed out.
    fn lengthen_stride(&mut self) {
        let (raft, stride) =
            (&mut self.node.raft, courses::stride(self.recovery.vector(), self.longest_stride));
        let (first, term) = (raft.term, raft.term - 1 + stride);
        let requests =
            raft.msgs.iter_mut().filter(|it| it.msg_type == MessageType::MsgRequestVote && it.term == first);
        requests.for_each(|request| request.term = term);
        raft.term = term;
    }

    pub fn set_mark(&mut self, mark: Option<LogEnd>) {
        self.recovery.set_mark(mark, self.last());
    }

    /// Takes from the roll call whether this is the cluster's first start: nobody knows of a world.
    pub fn set_first_boot(&mut self, roll_call: &RollCall) {
        self.recovery.set_first_boot(roll_call.is_first_boot());
    }
}

/// What `leadership` may ask for.
impl RaftNode {
    pub fn may_campaign(&self) -> bool {
        let settled = self.applied() >= self.node.store().snapshot_index() && self.node.snap().is_none();
        self.is_trusted() && self.role() != RaftRole::Leader && settled && !self.writes.is_failing()
    }

    pub fn campaign(&mut self) {
        if self.may_campaign() {
            self.node.campaign().expect("standing is a local step");
        }
    }

    pub fn step_down(&mut self) {
        self.node.raft.become_follower(self.term(), INVALID_ID);
    }

    /// Whether a leader tells its followers of each commit at once, or only in its next message to them.
    pub fn broadcast_commits(&mut self, at_once: bool) {
        self.node.skip_bcast_commit(!at_once);
    }

    pub fn send_heartbeats(&mut self) {
        self.node.ping();
    }

    /// Lets Raft send this follower a snapshot again. It does nothing unless Raft is still waiting to hear that one
    /// arrived.
    pub fn give_up_on_snapshot(&mut self, follower: ReplicaId) {
        self.node.report_snapshot(raft_id(follower), SnapshotStatus::Failure);
    }

    pub fn transfer_lead(&mut self, to: ReplicaId) {
        self.node.transfer_leader(raft_id(to));
    }

    pub fn abort_transfer(&mut self) {
        self.node.raft.abort_leader_transfer();
    }

    pub fn may_propose(&self) -> bool {
        self.role() == RaftRole::Leader && self.node.raft.lead_transferee.is_none()
    }

    /// Returns the entry's index.
    pub fn propose(&mut self, data: Vec<u8>) -> u64 {
        self.node.propose(Vec::new(), data).expect("only proposed when it may be");
        self.node.raft.raft_log.last_index()
    }

    /// Sends a message that is no promise, and so need not wait for the disk.
    pub fn send(&mut self, to: ReplicaId, message: PeerMessage) {
        self.outgoing.push(self.envelope(to, message));
    }

    pub fn take_outgoing(&mut self) -> Vec<(ReplicaId, PeerEnvelope)> {
        std::mem::take(&mut self.outgoing)
    }
}

/// Writing to and reading from the disk.
impl RaftNode {
    /// Whether the log could be compacted now, up to any entry that has been delivered. One whose writes overlap is never idle.
    pub fn may_compact(&self) -> bool {
        (self.writes.is_idle() && self.applied() == self.last_delivered) || self.writes.tails.is_writing()
    }

    pub fn compact(&mut self, snapshot: LogSnapshot) {
        self.cut = Some(snapshot);
        self.cut_if_logged();
    }

    fn cut_if_logged(&mut self) {
        let applied = self.applied();
        if let Some(snapshot) = self.cut.take_if(|snapshot| snapshot.index <= applied)
            && snapshot.index > self.node.store().snapshot_index()
        {
            self.node.mut_store().compact(snapshot);
            self.writes.compact(self.node.store().snapshot().clone());
        }
    }

    pub fn write_if_idle(&mut self) {
        if self.writes.is_idle() {
            self.writes.next_write();
        }
    }

    pub fn may_overtake_at(&self) -> Time {
        self.writes.may_overtake_at(self.last())
    }

    /// Writes entries that wait behind a write of the log to a slot, if that can take its place.
    pub fn overtake(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) {
        if self.is_trusted() && self.node.raft.raft_log.unstable_entries().is_empty() {
            self.writes.overtake(now, self.hard_state(), self.last(), self.node.store(), out);
        }
    }

    pub fn tail_saved(&mut self, slot: usize, is_synced: bool) {
        if let Some(after) = self.writes.tail_saved(slot, is_synced) {
            self.make_promises(after);
        }
    }

    fn make_promises(&mut self, after: AfterSync) {
        self.node.on_persist_ready(after.ready);
        self.outgoing.extend(after.messages.into_iter().map(|(_, message)| message));
        self.acknowledge_as_leader();
    }

    /// For a write that saves all that is in memory.
    fn hard_state(&self) -> HardState {
        let (raft, recovered) = (&self.node.raft, self.recovery.is_recovered_once_synced());
        let (commit, eviction) = (self.committed(), self.recovery.eviction());
        HardState { term: raft.term, vote: raft.vote, commit, recovered, era: self.recovery.era(), eviction }
    }

    pub fn written(&mut self, out: &mut Outbox<impl From<Job>>) {
        let after @ AfterSync { recovers, .. } = self.writes.written();
        self.make_promises(after);
        self.synced_eviction = self.eviction;
        self.recovery.saved(self.eviction);
        self.recovery.era_saved(self.writes.last_hard_state().era);
        if recovers.is_some_and(|incarnation| self.recovery.synced(incarnation)) {
            out.note(Event::Trusted);
        }
    }

    pub fn not_written(&mut self, now: Time, mut write: Write, out: &mut Outbox<impl From<Job>>) {
        // Rule 10. The evicted replica waits for this, and must not wait for room here.
        if self.recovery.must_forget_eviction() {
            write.hard_state.eviction = None;
            self.synced_eviction = self.eviction.take().or(self.synced_eviction);
            out.begin(Job::EndEviction.into());
        }
        self.writes.not_written(now, write);
    }

    pub fn eviction_ended(&mut self, has_ended: bool) {
        self.synced_eviction.take_if(|_| has_ended);
    }

    /// Whether another replica needs entries that are only on the disk.
    pub fn wants_fetch(&self) -> bool {
        self.node.store().wants()
    }

    /// The first of those entries.
    pub fn take_fetch(&mut self) -> Option<u64> {
        self.node.mut_store().take_wanted()
    }

    pub fn fetched(&mut self, entries: Vec<Entry>) {
        let Some((first, last)) = entries.first().zip(entries.last()) else { return };
        let fetched = first.index..=last.index + 1;
        self.node.mut_store().offer(entries);
        for id in self.others().map(raft_id) {
            let mut sent_from = 0;
            while self.role() == RaftRole::Leader
                && let Some(next) = self.node.raft.prs().get(id).map(|progress| progress.next_idx)
                && next > sent_from
                && fetched.contains(&next)
            {
                sent_from = next;
                self.node.raft.send_append(id);
            }
        }
    }

    /// Writes whatever Raft has ready, frees the messages that may leave, and returns what is newly committed.
    pub fn flush(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) -> Vec<ToApply> {
        let mut to_apply = Vec::new();
        self.commit_among_followers();
        while self.node.has_ready() {
            to_apply.extend(self.take_ready().map(ToApply::LogSnapshot));
        }
        if self.recovery.holds(self.last()) {
            self.writes.recover_with_next_write(self.recovery.incarnation());
        }
        self.cut_if_logged();
        // An eviction that no write has had takes none to forget, which a full disk could not make.
        self.recovery.saved(self.eviction.or(self.synced_eviction));
        let hard_state @ HardState { commit, eviction, .. } = self.hard_state();
        let is_eviction_unsaved = eviction != self.eviction || self.recovery.must_forget_eviction();
        if self.writes.is_idle() && (is_eviction_unsaved || !self.recovery.has_era()) {
            self.writes.next_write();
        }
        if self.writes.begin(now, hard_state, self.last(), out) {
            self.eviction = eviction;
        }
        let (store, logged) = (self.node.store(), self.logged());
        to_apply.extend(store.unreleased(self.last_delivered, commit).cloned().map(ToApply::Entry));
        self.last_delivered = commit;
        if logged >= store.snapshot_index() {
            self.node.advance_apply_to(commit.min(logged));
            self.node.mut_store().release(commit.min(logged));
        }
        to_apply
    }

    /// Returns the snapshot that replaces the whole log, if another replica has sent one.
    fn take_ready(&mut self) -> Option<LogSnapshot> {
        let mut ready = self.node.ready();
        let snapshot = convert::snapshot_from_raft(ready.snapshot());
        if let Some(snapshot) = &snapshot {
            self.last_delivered = snapshot.index;
            self.node.mut_store().reset(snapshot.clone());
            self.writes.reset(snapshot.clone());
        }
        for entry in ready.take_entries().into_iter().map(convert::entry_from_raft) {
            self.node.mut_store().append(entry.clone());
            self.writes.append(entry);
        }
        if ready.must_sync() {
            self.writes.next_write();
        }
        // What promises nothing need not wait for the disk.
        let (made, others): (Vec<_>, Vec<_>) =
            ready.take_persisted_messages().into_iter().partition(is_promise);
        let mut promises: Vec<_> = made.iter().flat_map(|message| self.copy_to_followers(message)).collect();
        promises.extend(made.into_iter().filter_map(|message| self.post(message)));
        let others = ready.take_messages().into_iter().chain(others);
        let others: Vec<_> = others.filter_map(|message| self.post(message)).collect();
        self.outgoing.extend(others);
        let number = ready.number();
        self.node.advance_append_async(ready);
        match self.writes.after_last_write() {
            Some(after) => {
                after.ready = number;
                after.messages.extend(promises.into_iter().map(|promise| (number, promise)));
            }
            None => {
                self.node.on_persist_ready(number);
                self.outgoing.extend(promises);
            }
        }
        snapshot
    }

    fn post(&self, message: eraftpb::Message) -> Option<(ReplicaId, PeerEnvelope)> {
        let to = convert::replica(message.to).expect("Raft sends only to members");
        let mut message = convert::message_from_raft(message);
        if let Some(snapshot) = &mut message.snapshot {
            // Raft was given it without its summary. If the log has since been cut again, this message is lost.
            *snapshot = Some(self.snapshot()).filter(|own| own.index == snapshot.index)?.clone();
        }
        self.promise(to, PeerMessage::Raft(message))
    }

    /// Addresses a promise, unless recovery forbids sending one to that replica. To Raft it is then a lost message.
    fn promise(&self, to: ReplicaId, message: PeerMessage) -> Option<(ReplicaId, PeerEnvelope)> {
        self.recovery.may_promise(to).then(|| self.envelope(to, message))
    }

    fn envelope(&self, to: ReplicaId, message: PeerMessage) -> (ReplicaId, PeerEnvelope) {
        (
            to,
            PeerEnvelope {
                vector: self.recovery.vector().to_vec(),
                timestamps: Timestamps::default(),
                message,
            },
        )
    }
}

fn is_promise(message: &eraftpb::Message) -> bool {
    use MessageType::{MsgHeartbeatResponse, MsgRequestPreVote, MsgRequestPreVoteResponse};
    !matches!(message.msg_type, MsgHeartbeatResponse | MsgRequestPreVote | MsgRequestPreVoteResponse)
}
