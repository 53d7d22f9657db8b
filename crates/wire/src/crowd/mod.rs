//! The whole crowd, coded once for all players.
//!
//! ```text
//! final ticks ──▶ CrowdEncoder ─CodedTick─▶ a gate ──CrowdPacket──▶ a client ──▶ Slice
//!                                             ◀───────Watch───────────┘
//! ```
//!
//! A *slice* is the bodies whose number equals the tick, modulo [`SLICES`], so each body is shown once a second. A showing is
//! coded as a *delta* from an earlier one, or as a *key* that stands alone. Each is a *piece*.

mod bends;
mod bits;
mod chosen;
mod coded;
mod district_code;
mod districts;
mod encoder;
mod entropy;
mod fine;
mod level;
mod message;
mod model;
mod notes;
mod pieces;
mod slice;
mod view;

pub use self::bends::Bend;
pub use self::coded::{CodedTick, Piece};
pub use self::districts::District;
pub use self::encoder::{CrowdEncoder, CrowdLimits};
pub use self::fine::{Disc, Fine, FineLayer};
pub use self::message::{CrowdPacket, CrowdWriter, Fragment, Holdings, PieceKind, Receipt, SendTime, Watch};
pub use self::notes::{Notes, Passage};
pub use self::pieces::{Code, Held};
pub use self::slice::{Member, Slice, Undecodable};
pub use self::view::{CROWD_OWED_AFTER, FarView, Level, MOST_OWED, SAMPLE_EVERY, SLICES};
