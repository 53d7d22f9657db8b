//! Rehearsing a show: bots play a [`scenario`] against a real cluster, and what they record is checked
//! against the promises.

mod faults;
pub mod manifest;
pub mod record;
pub mod replay;
pub mod run;
pub mod scenario;
