//! Everything that parts say to each other.

mod archive;
mod clock;
mod log;
mod replica;
mod scene;
mod sim;
mod survey;

use serde::{Deserialize, Serialize};

pub use self::archive::*;
pub use self::clock::*;
pub use self::log::*;
pub use self::replica::*;
pub use self::scene::*;
pub use self::sim::*;
pub use self::survey::*;
use crate::control::Proposal;
use crate::finality::Announcement;

macro_rules! messages {
    ($($kind:ident,)*) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        pub enum Message {
            $($kind($kind),)*
        }

        $(impl From<$kind> for Message {
            fn from(message: $kind) -> Message {
                Message::$kind(message)
            }
        })*
    };
}

messages! {
    // With the log.
    Submit,
    Answers,
    NotLeader,
    Usher,
    Ushered,
    Proposal,
    PullInputs,
    Inputs,
    PullOrders,
    Bulletin,

    // Within the log.
    Caucus,
    Progress,
    Inquiry,
    Findings,

    // With the directors.
    Subscribe,
    Relief,
    Announcement,
    Survey,
    Report,
    Chase,
    Recap,
    Pulse,
    Beat,

    // Between sim nodes.
    Halo,
    WantHalo,

    // Between sim nodes and gates.
    Interest,
    Scene,
    Encore,
    Census,
    ExactQuery,
    ExactReply,

    // With the archives.
    Deposit,
    Withdraw,
    Keep,
    Stored,

    // About the time.
    AskTime,
    TellTime,
}

/// A gate to every director, a few times a second: send me each [`Announcement`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subscribe {
    /// The first tick that the gate has not heard of. If it is recent and overdue it is sent again.
    pub next: Option<quayside_world::Tick>,
    pub load: Load,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub busy_percent: u8,
    /// Where other gates' players can come to, unless the gate takes none.
    pub address: Option<String>,
}

/// The leading director to a gate that is hard pressed: send some of your players there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relief {
    pub address: String,
}
