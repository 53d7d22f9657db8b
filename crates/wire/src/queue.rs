//! What a player who waits for room is told. See `docs/queue.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::bytes::fields;
use crate::{Numbering, PlayerId, Time};

/// A player who need not ask again for this long hangs up meanwhile.
pub const HANG_UP_FROM: Duration = Duration::from_secs(10);

/// How a player stands in the queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The next to get in has place 1. It is 0 for a player who has not had to wait.
    pub place: u32,
    /// A guess. It is 0 if the queue has not moved lately.
    pub wait_s: u32,
    /// When to say hello again. It is 0 for a player who is called to the door.
    pub again_ms: u32,
}

fields! { Standing { place, wait_s, again_ms } }

impl Standing {
    /// Whether they are to find their partner, and be ready to join at any moment.
    pub fn is_called(self) -> bool {
        self.again_ms == 0
    }

    pub fn again(self) -> Duration {
        Duration::from_millis(self.again_ms.into())
    }
}

/// A gate's word of when a player came, which the player keeps while the log cannot. Only the venue can make one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    pub came: Time,
    pub mark: u64,
}

fields! { Stub { came, mark } }

impl Stub {
    pub fn new(numbering: Numbering, player: PlayerId, came: Time) -> Stub {
        Stub { came, mark: numbering.secret_mark(player, came) }
    }

    pub fn is_of(self, numbering: Numbering, player: PlayerId) -> bool {
        self == Stub::new(numbering, player, self.came)
    }
}
