//! What the log's replicas say among themselves.

use std::time::Duration;

use bytes::Bytes;
use quayside_wire::Time;
use quayside_world::{BodyId, InputNumber, Tick};
use serde::{Deserialize, Serialize};

use crate::protocol::address::ReplicaId;
pub use crate::protocol::entry::LogEnd;
use crate::protocol::entry::{Entry, LogSnapshot};
use crate::protocol::ids::Epoch;

/// One replica to another of its group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerEnvelope {
    /// The sender's crash vector. By replica: the greatest incarnation that it has heard of, its own included.
    pub vector: Vec<Incarnation>,
    pub timestamps: Timestamps,
    pub message: PeerMessage,
}

/// A replica's process to itself, for a spare, once its machine has shown that it could note a move: the group is to do without
/// this replica for a few seconds. Or not any more, as a new process has its post.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Excuse {
    pub replica: ReplicaId,
    pub is_excused: bool,
}

/// Lets the receiver time a round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timestamps {
    /// By the sender's clock.
    pub sent: Time,
    pub echo: Option<Echo>,
}

/// The timestamps of the last message that came the other way, and how long ago that was heard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Echo {
    pub sent: Time,
    pub held: Duration,
}

/// One run of a replica, from its start to its death. A later one is made to compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// Raised, for all five of a group at once, when four go on without the fifth. It is the same throughout a crash vector.
    pub era: u32,
    pub count: u32,
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerMessage {
    Status(ReplicaStatus),
    Raft(RaftMessage),
    /// A follower to the others: in this term it has synced its leader's log up to this index.
    Acknowledged(LogEnd),
    /// A replica that is catching up, and has no leader, to a witness: send me your log from after this index.
    GetState {
        after: u64,
    },
    NewState(NewState),
    Abridged(Abridged),
    GetSummary(GetSummary),
    Summary(SummaryPiece),
}

/// A message with a snapshot whose summary has been left out, for its receiver to fetch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Abridged {
    /// Of the summary, in bytes.
    pub length: usize,
    pub carrier: Carrier,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Carrier {
    Raft(RaftMessage),
    NewState(NewState),
}

/// Asks for a piece of the summary of the snapshot at `index`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GetSummary {
    pub index: u64,
    pub offset: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SummaryPiece {
    pub index: u64,
    pub offset: usize,
    pub bytes: Bytes,
}

/// How a replica is. Each tells the others many times a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub recovery_report: RecoveryReport,
    pub course: Course,
    pub fitness: Fitness,
}

/// The way that a log has gone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Course {
    /// The first entry of each of its latest terms, oldest first, also of those that have been cut.
    pub terms: Vec<LogEnd>,
    pub last: LogEnd,
    /// The last index that it knows to be committed.
    pub commit: u64,
}

impl Course {
    /// Whether the two have committed different entries, or one would win an election and undo what the other has committed.
    pub fn contradicts(&self, other: &Course) -> bool {
        let (better, worse) = if self.last > other.last { (self, other) } else { (other, self) };
        self.differs_at(worse.commit.min(better.last.index), other) || self.has_committed_otherwise(other)
    }

    fn has_committed_otherwise(&self, other: &Course) -> bool {
        self.differs_at(self.commit.min(other.commit), other)
    }

    /// Whether this log shows that the two are of one course after all. The better of them then has a tail that can never
    /// be committed, and the other has yet to get the later entry with which its own were.
    pub fn reconciles(&self, one: &Course, other: &Course) -> bool {
        !one.has_committed_otherwise(other)
            && [one, other].iter().all(|it| self.last > it.last && !self.contradicts(it))
    }

    fn differs_at(&self, index: u64, other: &Course) -> bool {
        self.term_at(index).zip(other.term_at(index)).is_some_and(|(one, other)| one != other)
    }

    fn term_at(&self, index: u64) -> Option<u64> {
        self.terms.iter().rfind(|first| first.index <= index).map(|first| first.term)
    }
}

/// What a replica that has started needs to know of a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecoveryReport {
    pub term: u64,
    pub last: LogEnd,
    /// It is known to hold all that it ever acknowledged, in any incarnation.
    pub trusted: bool,
    /// It has been trusted on this disk, now or in an earlier incarnation.
    pub recovered: bool,
    /// Every other replica has shown that it knows this incarnation.
    pub is_known: bool,
    /// Of a group of three, one has been evicted, and the sender's term and log cover all that the other has promised. So
    /// it is witness enough.
    pub suffices: bool,
    /// Its disk may say that this replica has been evicted, and has not come back.
    pub keeps_out: Option<ReplicaId>,
    /// It has synced the era of its crash vector.
    pub has_era: bool,
}

/// How well a replica would lead.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fitness {
    /// If it is able and willing to lead: how long it has lately taken to wake, to sync and to be answered.
    pub lag: Option<Duration>,
    /// How long its last write took.
    pub last_sync: Duration,
    /// The last tick that it could seal, by what it has heard from the other groups.
    pub may_seal: Tick,
    /// The replica that it takes for dead, or has excused, and would evict.
    pub misses: Option<ReplicaId>,
    /// The one of five that it would give up for dead.
    pub gives_up: Option<ReplicaId>,
    /// Its disk has only a reserve left.
    pub is_nearly_full: bool,
    /// It leads a shard, and is sent more than it can decide.
    pub is_overloaded: bool,
}

/// A part of the sender's log: its snapshot, or else the entries that follow `previous`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NewState {
    /// Of the whole log.
    pub end: LogEnd,
    pub commit: u64,
    pub snapshot: Option<LogSnapshot>,
    pub previous: LogEnd,
    pub entries: Vec<Entry>,
}

/// The fields of the `raft` crate's message that we use, so that no protobuf is parsed from a socket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject: bool,
    pub reject_hint: u64,
    pub context: Bytes,
    pub entries: Vec<Entry>,
    pub snapshot: Option<LogSnapshot>,
}

/// Proposals are never forwarded, and reads do not go through Raft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    Snapshot,
    TimeoutNow,
}

/// Each trusted replica of a shard to every control replica, a few times a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub sealed: Tick,
    /// By the sender's clock.
    pub now: Time,
}

/// Between each control replica and each replica of a shard: the last entries that their groups are known to have
/// committed. The default is no entry.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    pub yours: LogEnd,
    /// The sender's disk has not been compared with its group's yet, and may be a copy's. Then `yours` proves nothing.
    pub is_untried: bool,
    pub ours: LogEnd,
    /// The last `yours` that came the other way, if the sender's log holds that entry.
    pub found: LogEnd,
    /// The sender has just started, and waits for an answer.
    pub asks: bool,
    /// The `yours` that is on the sender's disk.
    pub saved: LogEnd,
    /// A reply waits until a mark of this entry is on the receiver's disk, and it has said so.
    pub awaited: LogEnd,
}

/// A replica's shell to its peers' shells: where the parts are that have been moved, as the cluster's file would say it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moved {
    pub json: Vec<u8>,
}

/// A replica to every other replica's shell: take no inputs, joins, cues or calls for a moment. It is being stopped and some
/// group then has no majority, so they would not reach the store. Or they would come after the [`LastTick`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Closing {}

/// A replica's shell to the others of its group: it has been asked to end. They tell whoever cannot ask it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Going {}

/// A control replica's shell to that replica, for `change`: the log will be halted as soon as this tick is final.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastTick {
    pub tick: Tick,
}

/// A control replica's shell to every other replica's: the stamp on its disk has this many of the lineage's starts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StartsOnDisk {
    pub starts: u64,
}

/// The control group's leader to its followers, while it is waiting to give up on someone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeadersNotes {
    /// Directors and archives, each with how long it has been asked in vain for a second word.
    pub silences: Vec<(crate::Address, Duration)>,
    /// Those at the head of the queue who have fallen silent, each with when they are to be passed over.
    pub unheard: Vec<(quayside_wire::PlayerId, Time)>,
}

/// The control group's leader to every replica of a shard, until the shard's leader has answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    /// Accept no more inputs of these.
    pub close: Vec<BodyId>,
    /// These have been taken over. Accept no more inputs from their earlier epochs.
    pub fence: Vec<(BodyId, Epoch)>,
    /// No gate has named these to the control group for long. Has any to the shard?
    pub missed: Vec<BodyId>,
    /// The replica that asks, if it has been kept waiting. Followers then pass it on.
    pub cut_off: Option<ReplicaId>,
}

/// The answer to an [`Inquiry`], once it is committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Each with a tick after which it has no accepted input, and never will have.
    pub closed: Vec<(BodyId, Tick)>,
    /// Each with the number after which that epoch's inputs begin. It never changes, so a late copy is harmless.
    pub fenced: Vec<(BodyId, Epoch, InputNumber)>,
    /// Each with whether the shard has long had no word of its player either.
    pub missed: Vec<(BodyId, bool)>,
    /// If it goes back by way of a follower: the replica that has asked.
    pub cut_off: Option<ReplicaId>,
}

/// A replica of a group that has no logs, to every other replica and archive: has a world been opened here?
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AskOpened {
    /// Of the asker's present run.
    pub nonce: u64,
}

/// The answer to an [`AskOpened`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TellOpened {
    pub nonce: u64,
    /// The sender holds something of a world, or has heard of one.
    pub opened: bool,
}
