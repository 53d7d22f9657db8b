//! Running a cluster: starting and supervising its parts, moving them to spares, and changing it while it is live.

pub mod change;
pub mod launcher;
pub mod repair;
