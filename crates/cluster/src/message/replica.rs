//! What the log's replicas say among themselves.

use std::time::Duration;

use bytes::Bytes;
use quayside_wire::Time;
use quayside_world::{BodyId, InputNumber, Tick};
use serde::{Deserialize, Serialize};

use super::Epoch;
use crate::Address;
use crate::log::{Base, Entry};

/// One replica to another of its group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Caucus {
    /// By replica: the latest life of each that the sender has heard of, its own included.
    pub lives: Vec<Life>,
    pub postmark: Postmark,
    pub word: Word,
}

/// Lets the receiver time a round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Postmark {
    /// By the sender's clock.
    pub sent: Time,
    pub echo: Option<Echo>,
}

/// The postmark of the last word that came the other way, and how long ago that was heard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Echo {
    pub sent: Time,
    pub held: Duration,
}

/// One run of a replica, from its start to its death. A later one is made to compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life {
    pub count: u32,
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Word {
    Standing(Standing),
    Raft(RaftWord),
    /// A follower to its leader, with each standing: the gates and directors that have just called it.
    Callers(Vec<Address>),
    /// A follower to the others: in this term it has synced its leader's log up to this index.
    Acknowledged(LogEnd),
}

/// How a replica is. Each tells the others many times a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub term: u64,
    pub last: LogEnd,
    /// It is known to hold all that it ever acknowledged, in any life.
    pub trusted: bool,
    /// If it is able and willing to lead: how long it has lately taken to wake, to sync and to be answered.
    pub lag: Option<Duration>,
    /// The last tick that it could seal, by what it has heard from the other groups.
    pub may_seal: Tick,
    /// It lately led, and did not hear gates or directors that a follower did.
    pub missed_callers: bool,
}

/// Where a log ends. Raft prefers the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

/// The fields of the `raft` crate's message that we use, so that no protobuf is parsed from a socket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftWord {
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
    pub base: Option<Base>,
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

/// The control group's leader to every replica of a shard, until the shard's leader has answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    /// Accept no more inputs of these.
    pub close: Vec<BodyId>,
    /// These have been taken over. Accept no more inputs from their earlier epochs.
    pub fence: Vec<(BodyId, Epoch)>,
}

/// The answer to an [`Inquiry`], once it is committed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Each with a tick after which it has no accepted input, and never will have.
    pub closed: Vec<(BodyId, Tick)>,
    /// Each with the number after which that epoch's inputs begin. It never changes, so a late copy is harmless.
    pub fenced: Vec<(BodyId, Epoch, InputNumber)>,
}
