//! The messages that parts send each other, and the data that more than one part must understand.
//!
//! Every part depends on this module, and it depends on none of them. A test holds the crate to that.

pub mod address;
pub mod airing;
pub mod assignment;
pub mod calls;
pub mod catalogue;
pub mod control;
pub mod cue_sheet;
pub mod delta;
pub mod entry;
pub mod event;
pub mod finality;
pub mod history;
pub mod home_shards;
pub mod ids;
pub mod lineage;
pub mod memos;
pub mod message;
pub mod packed;
pub mod planes;
pub mod rewards;
pub mod set_list;
pub mod show;
pub mod tick_events;
pub mod verdicts;

/// No venue has more, whatever its machines could do. Messages and files have room for so many, and for all that they may send.
pub const MOST_BODIES: usize = 250_000;
