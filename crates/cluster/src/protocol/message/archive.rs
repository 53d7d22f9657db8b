//! What is said to the archives, and what they answer.

use std::sync::Arc;

use bytes::Bytes;
use quayside_world::{Body, Tick};
use serde::{Deserialize, Serialize};

use super::{Receipt, Report};
use crate::protocol::address::MachineId;
use crate::protocol::catalogue::{Catalogue, FileId};
use crate::protocol::control::ClusterState;
use crate::protocol::finality::{Checkpoint, LotHashes};
use crate::protocol::history::Link;
use crate::protocol::ids::LotId;
use crate::protocol::lineage::{ClusterId, Lineage, WorldId};
use crate::protocol::packed::Packed;

/// One lot's bodies at a checkpoint's tick. A lane sends it to every archive unasked. It is also the answer
/// to a [`FetchCheckpointPart`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointPart {
    pub tick: Tick,
    pub lot: LotId,
    /// By id.
    #[serde(with = "crate::protocol::packed::compressed")]
    pub bodies: Packed<Body>,
}

/// Anyone to an archive or to one of the lot's nodes, which answers with a [`CheckpointPart`] or, if it has none, not at all. The asker checks
/// the answer against the [`Checkpoint`].
///
/// An archive that is sent a [`SyncCheckpoint`] and lacks one of its lots sends this to the other
/// archives, and to the nodes that are assigned to that lot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchCheckpointPart {
    pub tick: Tick,
    pub lot: LotId,
}

/// A director to every archive, once the tick is announced, and again until it answers [`CheckpointSynced`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncCheckpoint {
    pub checkpoint: Arc<Checkpoint>,
    pub hashes: LotHashes,
    /// The director's, to be kept with it. The archive's own may be a second older.
    pub receipt: Option<Receipt>,
}

/// An archive to a director: every body of this checkpoint is synced to my disk. It stays there until a
/// later checkpoint is logged as kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointSynced {
    pub tick: Tick,
}

/// A director to every archive, again and again, while sim nodes are on too few machines: step the venue
/// too, unless you are on one of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallVerifiers {
    pub stepping: Vec<MachineId>,
}

/// An archive that has been so called, to every director. It steps all lots together, so it has read no halo.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VerifierReport {
    pub machine: MachineId,
    pub report: Report,
}

/// The archive on duty to a control replica, which answers with a [`Register`] or, if it has none of this tick, not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskRegister {
    pub tick: Tick,
}

/// What `restore` needs to go on from one of history's checkpoints, apart from the bodies. It is the same from every replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    pub tick: Tick,
    /// The residents and the schedule, which the archive stores unread.
    pub bytes: Bytes,
}

/// An archive that keeps its own copy of the history to the others, again and again: these files are synced to my disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferHistory {
    pub catalogue: Arc<Catalogue>,
    /// Where the copy is, in the server's own words. Each copy notes that of the others, so that `restore` can say which it lacks.
    pub place: Option<String>,
    /// It takes files, and its disk is not short of room.
    pub has_room: bool,
}

/// An archive to one that has offered these files. The answer is [`HistoryFiles`], which may have only the first few.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchHistory {
    pub files: Vec<FileId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryFiles(pub Vec<(FileId, Bytes)>);

/// An archive to the others, again and again until history has passed the generation's opening: my outbox has these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferOutbox {
    /// The opening comes last.
    pub files: Vec<FileId>,
}

/// An archive whose folder has no outbox, to one that has offered its own. The answer is an [`OutboxFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchOutboxFile {
    pub file: FileId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxFile {
    pub file: FileId,
    pub bytes: Bytes,
}

/// One archive's answer to another's [`FetchCheckpointPart`] for a generation's first checkpoint, until a second has
/// confirmed that: I have computed it myself, and it is what the log says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpeningDerived {
    pub tick: Tick,
}

/// A reader's request for events, which a director passes on. The answer is a [`FeedPage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskFeed {
    pub id: u64,
    pub after: Option<String>,
    pub most: u32,
    pub stored: Stored,
}

/// A control replica to every archive, again and again while its group has stopped because the store knows of a start that
/// its log lacks: note there that history has forked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NoteFork {
    pub ours: Box<Lineage>,
}

/// How far the log knows history to be safely stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub world: WorldId,
    pub generation: u32,
    pub through: Tick,
    /// These tell its line of the store from any other.
    pub cluster: ClusterId,
    pub link: Link,
}

impl Stored {
    pub fn of(ClusterState { lineage, head, .. }: &ClusterState) -> Stored {
        Stored {
            world: lineage.world,
            generation: lineage.generation,
            through: head.stored(),
            cluster: lineage.cluster,
            link: head.link,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    pub id: u64,
    pub outcome: FeedOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedOutcome {
    /// As JSON.
    Page(Bytes),
    /// History lacks what follows the cursor, up to `next`.
    Gap {
        why: String,
        next: String,
        /// Another archive may have a copy that lacks less.
        is_a_copy: bool,
    },
    /// No cursor was given, and this archive's copy has been pruned up to this one. Another's may begin sooner.
    Begins(String),
    /// No archive would answer otherwise.
    Refused(String),
    Failed(String),
}
