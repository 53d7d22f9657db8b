//! A broadcast's threads, and its way to a store. The logic is in [`quayside_archive::broadcast`].

mod index;
mod live;
mod outlet;
mod part;
mod remake;
mod rewind;

pub use quayside_archive::broadcast::Breaks;

pub use self::index::{Index, Show};
pub use self::outlet::Outlet;
pub use self::part::{OnAir, OnAirWorker};
pub use self::remake::remake;
