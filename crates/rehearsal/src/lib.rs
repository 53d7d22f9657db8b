//! Rehearsing a show: bots play a [`scenario`] against a real cluster, and what they record is checked
//! against the promises.

pub mod bots;
pub mod check;
mod faults;
pub mod feeding;
pub mod fleet;
pub mod manifest;
pub mod record;
pub mod replay;
pub mod report;
pub mod run;
pub mod scenario;
