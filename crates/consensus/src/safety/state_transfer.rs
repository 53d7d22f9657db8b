//! A replica that is catching up, and has no leader, copies the log of a witness (`docs/recovery.md`, rule 4).
//!
//! Otherwise a group that has restarted could elect only the holder of its best log, and that one's disk may be full.
//! A donor only reads. The messages are those of Viewstamped Replication's state transfer.

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{NewState, PeerMessage};
use raft::{GetEntriesContext, INVALID_ID};

use super::{MESSAGE_BYTES, Phase, RaftNode, convert};

/// A donor that leaves so many requests in a row unanswered is passed over.
const REQUESTS_TO_ONE_DONOR: usize = 5;

#[derive(Debug, Default)]
pub struct StateTransfer {
    /// Our log is believed to be the donor's up to here. Each answer is checked.
    matched: u64,
    /// Which of the donors is asked, and how often it has been since it last helped.
    donor: usize,
    unanswered: usize,
    /// An answer has helped, and the next may be asked for at once.
    has_advanced: bool,
}

impl RaftNode {
    /// Asks for the next part of a better log, if this replica needs one. A request that may still be answered is
    /// repeated only if `again`.
    pub fn ask_for_state(&mut self, again: bool) {
        if !(again || self.transfer.has_advanced) || self.writes.has_backlog() {
            return;
        }
        let (donors, transfer) = (self.recovery.donors(), &mut self.transfer);
        transfer.has_advanced = false;
        if donors.is_empty() {
            return;
        }
        if transfer.unanswered == REQUESTS_TO_ONE_DONOR {
            (transfer.donor, transfer.unanswered) = (transfer.donor + 1, 0);
        }
        transfer.unanswered += 1;
        let (donor, matched) = (donors[transfer.donor % donors.len()], transfer.matched);
        self.send(donor, PeerMessage::GetState { after: matched.max(self.committed()) });
    }

    pub(super) fn give_state(&mut self, to: ReplicaId, after: u64) {
        let (log, end) = (&self.node.raft.raft_log, self.last());
        let mut state = NewState { end, commit: log.committed, ..NewState::default() };
        if after + 1 < log.first_index() {
            state.snapshot = Some(self.node.store().snapshot().clone());
        } else {
            // Entries that are only on the disk are fetched, for when the request comes again.
            let Ok(entries) = log.entries(after + 1, MESSAGE_BYTES, GetEntriesContext::empty(true)) else {
                return;
            };
            state.previous = self.log_end(after.min(end.index));
            state.entries = entries.into_iter().map(convert::entry_from_raft).collect();
        }
        self.send(to, PeerMessage::NewState(state));
    }

    /// Adopts part of the donor's log. A log that ends later than ours holds every entry that has been, or will be,
    /// committed with our acknowledgement. Raft votes by the same rule, so to adopt such a log breaks no promise.
    pub(super) fn take_state(&mut self, NewState { end, commit, snapshot, previous, entries }: NewState) {
        let is_needed = matches!(self.recovery.phase(), Phase::CatchingUp { .. });
        if !is_needed || end <= self.last() || self.writes.is_failing() {
            return;
        }
        let (log, last) = (&self.node.raft.raft_log, self.last().index);
        let matched = match snapshot {
            Some(snapshot) if snapshot.index > log.committed => {
                let (index, drops) = (
                    snapshot.index,
                    snapshot.index <= last && !log.match_term(snapshot.index, snapshot.term),
                );
                self.prepare_for_log(end.term, drops);
                let theirs = convert::snapshot_to_raft(snapshot, self.node.store().members());
                self.node.raft.restore(theirs);
                index
            }
            None if previous.index >= log.committed && log.match_term(previous.index, previous.term) => {
                let entries: Vec<_> = entries.into_iter().map(convert::entry_to_raft).collect();
                self.prepare_for_log(end.term, (1..=last).contains(&log.find_conflict(&entries)));
                self.node.raft.raft_log.maybe_append(previous.index, previous.term, commit, &entries);
                previous.index + entries.len() as u64
            }
            None if previous.index >= log.committed => return self.transfer.matched = 0,
            _ => return,
        };
        if matched > self.transfer.matched {
            self.transfer = StateTransfer { matched, unanswered: 0, has_advanced: true, ..self.transfer };
        }
    }

    /// Raises our term if need be. A replica may hold no entry of a later term than its own. And one that `drops`
    /// entries must leave its term, whose leader may believe that it holds them.
    fn prepare_for_log(&mut self, last_term: u64, drops: bool) {
        let term = last_term.max(self.term() + u64::from(drops));
        if term > self.term() {
            self.node.raft.become_follower(term, INVALID_ID);
        }
    }
}
