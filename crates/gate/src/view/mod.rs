//! The whole crowd, as a gate knows it. Owners' scenes go in, and [`Snapshot`]s come out: each a tick of one
//! lane, indexed by place, from which any player's frame can be cut wherever they stand.
//!
//! This is all of a gate's work that grows with the crowd. The [`Indexer`] and the [`Coder`] have a thread each.

mod announcements;
mod coarse;
mod coder;
mod finals;
mod index;
mod indexer;
mod merged;
mod neighbours;
mod pieces;
mod pool;
mod provisional;
mod snapshots;

pub use self::announcements::Announcements;
pub use self::coarse::{CELLS_PER_FRAME, CoarseGrid};
pub use self::coder::{Coder, Uncoded};
pub use self::finals::{FinalView, MOST_FINALS_BEHIND};
pub use self::index::{Centre, Edge, SpatialIndex};
pub use self::indexer::{Feed, IndexReport, Indexed, Indexer, Progress};
pub use self::neighbours::Neighbours;
pub use self::pieces::PieceRing;
pub use self::provisional::{ProvisionalView, SHOWN_BY, WORTH_SHOWING_FOR};
pub use self::snapshots::{Snapshot, Snapshots};
