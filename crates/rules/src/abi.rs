//! Where things are in a module's one page of memory, and what it may spend. `rules/` has the same for guests.
//!
//! A change to anything here, or to how `seal` counts fuel, changes what an old log means. It needs a new
//! version of the world's `Rules`.

use bytemuck::{Pod, Zeroable};
use quayside_wire::{MAX_CUE_DATA_BYTES, MAX_TOPIC_BYTES};

/// The stack grows down from here.
pub const ME: usize = 1024;
pub const ME_END: usize = ME + size_of::<Me>();
pub const BOARD: usize = 2048;
pub const SUMS: usize = 3072;
pub const TURN: usize = SUMS + 8 * SUM_COUNT;
pub const TOPIC: usize = TURN + size_of::<Turn>();
pub const CUE_DATA: usize = TOPIC + MAX_TOPIC_BYTES;
pub const TURN_END: usize = CUE_DATA + MAX_CUE_DATA_BYTES;
/// The module's constants start here.
pub const DATA: usize = 8192;
pub const PAGE: usize = 1 << 16;

pub const SUM_COUNT: usize = 128;
pub const MOST_ADDS: usize = 8;

/// A unit of fuel is about one instruction. A call that needs more traps.
pub const BODY_FUEL: u32 = 4000;
pub const SHOW_FUEL: u32 = 200_000;
/// What a full house can afford for each body, on average. A trap counts as all of a call's fuel.
pub const MEAN_BODY_FUEL: u64 = 1000;

/// What `body` is given, and what it answers.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Me {
    pub id: u32,
    /// Its low 32 bits.
    pub tick: u32,
    /// In units, and units a tick.
    pub at: [i32; 3],
    pub velocity: [i32; 3],
    pub height: i32,
    pub pose: u32,
    pub intent: u32,
    pub squeeze: u32,
    pub word: u32,
    /// One of its player's, or 0. It is offered again unless this call comes to its end.
    pub reward: u32,
    /// 1 in one tick of each second. In any other, `event` is ignored.
    pub may_emit: u32,
    // The rest are the module's to write.
    pub memo: u32,
    pub badge: u32,
    pub passes: u32,
    pub kick: [i32; 3],
    pub event: u32,
    pub added: u32,
    /// Each is the number of a sum, and an amount.
    pub adds: [[i32; 2]; MOST_ADDS],
}

/// What `show` is given, beside the board and the sums.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Turn {
    pub tick: u32,
    pub bodies: u32,
    /// 1 in the module's first calls after it was loaded, up to the first whose sums are its own.
    pub is_first: u32,
    /// The performer who gave this tick's cue, or 0 for the operator.
    pub cue_by: u32,
    /// 0 if there is no cue.
    pub topic_bytes: u32,
    pub data_bytes: u32,
}
