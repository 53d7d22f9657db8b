//! A long snapshot is sent without its summary, which may have tens of megabytes. Whoever needs it fetches that piece by piece,
//! and then takes the message as if it had only now come. So it costs the sender nothing to repeat one.

use std::time::Duration;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::entry::LogSnapshot;
use quayside_cluster::protocol::message::{
    Abridged, Carrier, GetSummary, LogEnd, PeerEnvelope, PeerMessage, RaftKind, RaftMessage, SummaryPiece,
};
use quayside_wire::Time;

use super::{PIECE, PIECE_PATIENCE};
use crate::Consensus;

/// On a long line the next piece is asked for this soon, though the last has not come. That is what a busy shard sends any
/// follower, and brings the longest summary before its sender has cut its log again.
const SLOWEST_ASKING: Duration = Duration::from_millis(20);
/// In bytes. As much as Raft lets be in flight.
const MOST_ASKED_AHEAD: usize = 32 * PIECE;

#[derive(Debug)]
pub struct Download {
    from: ReplicaId,
    /// What came, with the snapshot's place left empty.
    envelope: PeerEnvelope,
    index: u64,
    length: usize,
    summary: Vec<u8>,
    /// The offset of the next piece to ask for, and when the last was asked for.
    asked: (usize, Time),
    /// When it last grew, or asked for everything again.
    awaited_since: Time,
    /// When another replica first offered a snapshot, unless this one has grown since.
    rivalled: Option<Time>,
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
        // Witnesses are asked in turn, and must not keep undoing each other's work.
        let (is_a_leaders, patience) =
            (matches!(envelope.message, PeerMessage::Raft(_)), self.patience_with(now, from));
        if let Some(it) = &mut self.download {
            if (it.from, it.index) == (from, index) {
                it.envelope = envelope;
                return None;
            }
            let takes_over = match it.from == from {
                true => index > it.index,
                false => is_a_leaders || now.since(*it.rivalled.get_or_insert(now)) > patience,
            };
            if !takes_over {
                return None;
            }
        }
        let (summary, asked) = (Vec::with_capacity(length), (0, now));
        self.download = Some(Download {
            from,
            envelope,
            index,
            length,
            summary,
            asked,
            awaited_since: now,
            rivalled: None,
        });
        self.ask_for_piece(now);
        None
    }

    fn hear_piece(&mut self, now: Time, from: ReplicaId, piece: SummaryPiece) -> Option<PeerEnvelope> {
        self.forget_stale_download();
        let is_next =
            |it: &&mut Download| (it.from, it.index, it.summary.len()) == (from, piece.index, piece.offset);
        let download = self.download.as_mut().filter(is_next)?;
        download.summary.extend_from_slice(&piece.bytes);
        (download.awaited_since, download.rivalled) = (now, None);
        if download.summary.len() < download.length {
            if download.asked.0 <= download.summary.len() {
                self.ask_for_piece(now);
            }
            return None;
        }
        let Download { mut envelope, summary, .. } = self.download.take()?;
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

    fn patience_with(&self, now: Time, sender: ReplicaId) -> Duration {
        PIECE_PATIENCE + 2 * self.round_trips.to(now, sender).unwrap_or_default()
    }

    fn ask_for_piece(&mut self, now: Time) {
        let Some(download) = &mut self.download else { return };
        let offset = download.asked.0.max(download.summary.len());
        if offset < download.length.min(download.summary.len() + MOST_ASKED_AHEAD) {
            download.asked = (offset + PIECE, now);
            self.raft
                .send(download.from, PeerMessage::GetSummary(GetSummary { index: download.index, offset }));
        }
    }

    /// Called in every heartbeat. What has come is kept however long the rest takes.
    pub(crate) fn ask_again_for_piece(&mut self, now: Time) {
        self.forget_stale_download();
        let patience = self.download.as_ref().map(|it| self.patience_with(now, it.from));
        let Some((download, patience)) = self.download.as_mut().zip(patience) else { return };
        if now.since(download.awaited_since) > patience {
            (download.asked.0, download.awaited_since) = (download.summary.len(), now);
        }
        if now.since(download.asked.1) >= SLOWEST_ASKING {
            self.ask_for_piece(now);
        }
    }
}
