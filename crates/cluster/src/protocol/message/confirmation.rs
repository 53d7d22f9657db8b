//! How the control group gets a second part's word for what one director or archive proposes.

use quayside_world::{Digest, Tick};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::protocol::address::{Address, ReplicaId};
use crate::protocol::finality::{Checkpoint, LotHashes};
use crate::protocol::history::Head;

/// What a part is asked about, having worked it out for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    /// For a director, the checkpoint of this tick. For an archive, how stored history ends at it.
    pub tick: Tick,
    /// For a director, also the digests of so many ticks, up to and including that one.
    pub digests: u64,
}

/// The control group's leader to the other parts of the proposer's kind, whenever the proposal is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskToConfirm {
    pub proposer: Address,
    pub subject: Subject,
}

/// A director that does not know yet to a sim node, which sends it back. That shows the director that it has the means to find out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sounding {
    pub asker: ReplicaId,
    pub subject: Subject,
}

/// The answer. It is sent at once, with no fingerprint if the part does not know yet, since a silent one is taken for dead.
/// Only a part that has no means to find out stays silent. It judges that by its own state, never by what is proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub subject: Subject,
    pub fingerprint: Option<Fingerprint>,
}

/// A SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 32]);

impl Fingerprint {
    pub fn of_head(head: &Head) -> Fingerprint {
        Fingerprint::of(head)
    }

    /// Of one on a bare terrain, as it is proposed.
    pub fn of_checkpoint(checkpoint: &Checkpoint, hashes: &LotHashes) -> Fingerprint {
        Fingerprint::of(&(checkpoint, hashes))
    }

    pub fn with_digests(self, digests: &[Digest]) -> Fingerprint {
        Fingerprint::of(&(self, digests))
    }

    fn of(value: &impl Serialize) -> Fingerprint {
        let bytes = postcard::to_extend(value, Vec::new()).expect("what is sent can be encoded");
        Fingerprint(Sha256::digest(bytes).into())
    }
}
