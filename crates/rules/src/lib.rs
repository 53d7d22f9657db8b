//! Runs a show's own rules: one WebAssembly module, with two pure functions. See `docs/rules.md`.
//!
//! `body` runs for each body in each tick, after it has acted. It reads that body and the board of three ticks before,
//! and no neighbour, so a tick reaches no further than without it. `show` runs once a tick, and makes the next board
//! from what the bodies have added up.
//!
//! Every function here is pure. The compiled code and the instances that are kept behind them only save time.

pub mod abi;
mod bodies;
mod guest;
mod seal;
mod show;
#[cfg(test)]
mod tests;
mod trial;
mod whole;

pub use bodies::{Acted, Ruling, ShowEvent};
pub use guest::prepare;
pub use seal::Unfit;
pub use show::{Followed, LEAD_TICKS, follow};
pub use trial::{Trap, admit, explain};
pub use whole::WholeShow;

/// The demo's games, as `rules/build` compiles them from `rules/games.ts`.
pub const GAMES: &[u8] = include_bytes!("../../../scenarios/games.wasm");
