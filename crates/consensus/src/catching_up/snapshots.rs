//! A long snapshot is sent without its summary, which may have tens of megabytes. Whoever needs it fetches that piece by piece,
//! and then takes the message as if it had only now come. So it costs the sender nothing to repeat one.

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::entry::LogSnapshot;
use quayside_cluster::protocol::message::{
    Abridged, Carrier, GetSummary, LogEnd, PeerEnvelope, PeerMessage, RaftKind, RaftMessage, SummaryPiece,
};
use quayside_wire::Time;

use super::{PIECE, PIECE_PATIENCE};
use crate::Consensus;

/// After so many requests in a row with no answer, the sender is taken to have gone, or to have another snapshot.
const MOST_UNANSWERED: u32 = 5;

#[derive(Debug)]
pub struct Download {
    from: ReplicaId,
    /// What came, with the snapshot's place left empty.
    envelope: PeerEnvelope,
    index: u64,
    length: usize,
    summary: Vec<u8>,
    asked: Time,
    unanswered: u32,
}

fn snapshot_in(message: &mut PeerMessage) -> Option<&mut LogSnapshot> {
    match message {
        PeerMessage::Raft(message) => message.snapshot.as_mut(),
        PeerMessage::NewState(state) => state.snapshot.as_mut(),
        _ => None,
    }
}

impl Consensus {
    pub(crate) fn abridge(mut message: PeerMessage) -> PeerMessage {
        let long = snapshot_in(&mut message).filter(|it| it.summary.len() > PIECE);
        match (long.map(|it| std::mem::take(&mut it.summary).len()), message) {
            (Some(length), PeerMessage::Raft(it)) => {
                PeerMessage::Abridged(Abridged { length, carrier: Carrier::Raft(it) })
            }
            (Some(length), PeerMessage::NewState(it)) => {
                PeerMessage::Abridged(Abridged { length, carrier: Carrier::NewState(it) })
            }
            (_, message) => message,
        }
    }

    /// Returns what is left to process: any message that is not about a summary, and a snapshot once it is whole.
    pub(crate) fn assemble(
        &mut self,
        now: Time,
        from: ReplicaId,
        envelope: PeerEnvelope,
    ) -> Option<PeerEnvelope> {
        match envelope.message {
            PeerMessage::Abridged(Abridged { length, carrier }) => {
                let message = match carrier {
                    Carrier::Raft(it) => PeerMessage::Raft(it),
                    Carrier::NewState(it) => PeerMessage::NewState(it),
                };
                self.hear_of_snapshot(now, from, length, PeerEnvelope { message, ..envelope })
            }
            PeerMessage::GetSummary(GetSummary { index, offset }) => {
                let own = self.raft.snapshot();
                if own.index == index && offset < own.summary.len() {
                    let bytes = own.summary.slice(offset..own.summary.len().min(offset + PIECE));
                    self.raft.send(from, PeerMessage::Summary(SummaryPiece { index, offset, bytes }));
                }
                None
            }
            PeerMessage::Summary(piece) => self.hear_piece(now, from, piece),
            _ => Some(envelope),
        }
    }

    fn hear_of_snapshot(
        &mut self,
        now: Time,
        from: ReplicaId,
        length: usize,
        mut envelope: PeerEnvelope,
    ) -> Option<PeerEnvelope> {
        let &mut LogSnapshot { index, term, .. } = snapshot_in(&mut envelope.message)?;
        match &mut envelope.message {
            PeerMessage::Raft(it) if it.term < self.raft.term() || !self.wants(now, from, it) => return None,
            // Its leader has yet to hear so. This is how a leader asks whether a follower has an entry.
            PeerMessage::Raft(it) if self.raft.holds(LogEnd { term, index }) => {
                *it = RaftMessage {
                    kind: RaftKind::Append,
                    index,
                    log_term: term,
                    snapshot: None,
                    ..it.clone()
                };
                return Some(envelope);
            }
            PeerMessage::NewState(_) if index <= self.raft.committed() => return None,
            _ => {}
        }
        self.forget_stale_download();
        match &mut self.download {
            Some(download) if (download.from, download.index) == (from, index) => {
                download.envelope = envelope
            }
            download => {
                let summary = Vec::with_capacity(length);
                *download =
                    Some(Download { from, envelope, index, length, summary, asked: now, unanswered: 0 });
                self.ask_for_piece(now);
            }
        }
        None
    }

    fn hear_piece(&mut self, now: Time, from: ReplicaId, piece: SummaryPiece) -> Option<PeerEnvelope> {
        self.forget_stale_download();
        let is_next =
            |it: &&mut Download| (it.from, it.index, it.summary.len()) == (from, piece.index, piece.offset);
        let download = self.download.as_mut().filter(is_next)?;
        download.summary.extend_from_slice(&piece.bytes);
        download.unanswered = 0;
        let Some(Download { mut envelope, summary, .. }) =
            self.download.take_if(|it| it.summary.len() >= it.length)
        else {
            self.ask_for_piece(now);
            return None;
        };
        snapshot_in(&mut envelope.message)?.summary = summary.into();
        Some(envelope)
    }

    /// Within one incarnation a snapshot's index names its bytes. So no summary is made up of two.
    fn forget_stale_download(&mut self) {
        self.download.take_if(|it| {
            !self.raft.recovery().is_current(it.from, &it.envelope.vector)
                || it.index <= self.raft.committed()
        });
    }

    fn ask_for_piece(&mut self, now: Time) {
        self.download.take_if(|it| it.unanswered == MOST_UNANSWERED);
        if let Some(download) = &mut self.download {
            (download.asked, download.unanswered) = (now, download.unanswered + 1);
            let request = GetSummary { index: download.index, offset: download.summary.len() };
            self.raft.send(download.from, PeerMessage::GetSummary(request));
        }
    }

    /// Called in every heartbeat.
    pub(crate) fn ask_again_for_piece(&mut self, now: Time) {
        if self.download.as_ref().is_some_and(|it| now.since(it.asked) > PIECE_PATIENCE) {
            self.ask_for_piece(now);
        }
    }
}
