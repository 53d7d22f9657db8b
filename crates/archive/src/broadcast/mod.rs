//! The logic of a broadcast: a show as files, for those who are not inside. See docs/broadcast.md.
//!
//! ```text
//! live log ──▶ Tail ──┐
//!                     ├──▶ Camera ──takes──▶ files
//! history ────────────┘
//! ```
//!
//! Every file is a pure function of the log. So each archive makes them all, nobody is elected, and it does not matter whose
//! copy is stored.

mod bill;
mod camera;
mod tail;
#[cfg(test)]
mod tests;

pub use self::bill::Bill;
pub use self::camera::{Breaks, Camera, REEL_TICKS, Take, WrongState};
pub use self::tail::Tail;
