//! Which lot each body should be in. Each owner takes a [`survey`] of its islands, and the leading
//! director's [`Planner`] turns their surveys into handoffs.
//!
//! Halos make any placement correct, so all this is about cost: islands whole, lots compact and of about
//! one size, and few handoffs.

// Benchmarks share some of the tests' files, which therefore call this crate by its name.
#[cfg(test)]
extern crate self as quayside_placement;

mod census;
mod courses;
mod kept;
mod overstay;
mod placement_units;
mod planner;
mod reach;
mod sizing;
mod survey;
#[cfg(test)]
mod tests;
mod throngs;

pub use planner::{PlanInput, Planner};
pub use sizing::{Sizer, Sizing};
pub use survey::survey;

/// A survey is taken of every tick that is a multiple of this.
pub const SURVEY_EVERY: u64 = 6;
