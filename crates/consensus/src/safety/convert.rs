//! Between our plain types and the `raft` crate's.

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::{RaftKind, RaftMessage};
use raft::eraftpb::{self, ConfState, MessageType, Snapshot};

/// In the order of [`RaftKind`].
const KINDS: [(RaftKind, MessageType); 10] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftKind::Snapshot, MessageType::MsgSnapshot),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// Raft keeps 0 for nobody.
pub fn raft_id(replica: ReplicaId) -> u64 {
    u64::from(replica.0) + 1
}

pub fn replica(raft_id: u64) -> Option<ReplicaId> {
    raft_id.checked_sub(1).map(|id| ReplicaId(id as u8))
}

pub fn entry_to_raft(Entry { index, term, data }: Entry) -> eraftpb::Entry {
    eraftpb::Entry { index, term, data, ..eraftpb::Entry::default() }
}

pub fn entry_from_raft(entry: eraftpb::Entry) -> Entry {
    Entry { index: entry.index, term: entry.term, data: entry.data }
}

pub fn snapshot_to_raft(snapshot: LogSnapshot, members: &ConfState) -> Snapshot {
    let data = postcard::to_stdvec(&snapshot).expect("plain data always encodes");
    let mut theirs = Snapshot { data: data.into(), ..Snapshot::default() };
    let metadata = theirs.mut_metadata();
    (metadata.index, metadata.term) = (snapshot.index, snapshot.term);
    metadata.set_conf_state(members.clone());
    theirs
}

pub fn snapshot_from_raft(theirs: &Snapshot) -> Option<LogSnapshot> {
    (!theirs.is_empty()).then(|| postcard::from_bytes(&theirs.data).expect("this replica has encoded it"))
}

pub fn message_from_raft(message: eraftpb::Message) -> RaftMessage {
    let &(kind, _) =
        KINDS.iter().find(|(_, kind)| *kind == message.msg_type).expect("no other kind is ever sent");
    RaftMessage {
        kind,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        snapshot: snapshot_from_raft(message.get_snapshot()),
        context: message.context,
        entries: message.entries.into_iter().map(entry_from_raft).collect(),
    }
}

pub fn message_to_raft(
    message: RaftMessage,
    from: ReplicaId,
    to: ReplicaId,
    members: &ConfState,
) -> eraftpb::Message {
    eraftpb::Message {
        msg_type: KINDS[message.kind as usize].1,
        from: raft_id(from),
        to: raft_id(to),
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        context: message.context,
        entries: message.entries.into_iter().map(entry_to_raft).collect(),
        snapshot: message.snapshot.map(|snapshot| snapshot_to_raft(snapshot, members)).into(),
        ..eraftpb::Message::default()
    }
}
