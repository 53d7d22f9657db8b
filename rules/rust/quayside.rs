//! What a show's rules see of the venue, for Rust. docs/rules.md explains it.
//!
//! A module is `#![no_std]`, and names its two functions with [`rules!`]. It has no floats, no heap, and no static
//! that changes.
#![allow(dead_code)]

/// Lengths are in units, of which this many are a metre. Speeds are in units a tick.
pub const METRE: i32 = 65536;
pub const TICKS_A_SECOND: u32 = 30;
/// What gravity takes from a body's upward speed in each tick.
pub const FALL: i32 = 714;

/// The body that `body` is called for. Only changes to its `memo`, `badge`, `passes` and `kick` have any effect.
#[repr(C)]
pub struct Me {
    pub id: u32,
    pub tick: u32,
    /// East, north, and the height of its feet.
    pub at: [i32; 3],
    pub velocity: [i32; 3],
    pub height: i32,
    pub pose: u32,
    pub heading: u8,
    pub facing: u8,
    pub pace: u8,
    pub stance: u8,
    /// Newtons.
    pub squeeze: u32,
    /// What its player has said in this tick, or 0.
    pub word: u32,
    /// Its ticket's `show_reward`, until a call has ended without a trap. A player is given each value once.
    pub reward: u32,
    may_emit: u32,
    /// 24 bits that it keeps from tick to tick.
    pub memo: u32,
    /// From 1 to 7, or 0 for none. It is kept too, and everyone sees it.
    pub badge: u32,
    /// Bits 0 to 3 let it into the zones that admit `pass1` to `pass4`. They are kept too.
    pub passes: u32,
    /// It is added to its velocity.
    pub kick: [i32; 3],
    event: u32,
    added: u32,
    adds: [[i32; 2]; 8],
}

impl Me {
    pub fn is_surfing(&self) -> bool {
        self.pose & 1 != 0
    }

    pub fn is_airborne(&self) -> bool {
        self.pose & 2 != 0
    }

    pub fn is_performer(&self) -> bool {
        self.pose & 8 != 0
    }

    /// Adds to one of the 128 sums that `show` is given in this tick. A ninth add in one call traps.
    pub fn add(&mut self, sum: usize, amount: i32) {
        assert!(sum < 128);
        self.adds[self.added as usize] = [sum as i32, amount];
        self.added += 1;
    }

    /// Puts a number other than 0 in the feed. A body may in one tick of each second, so ask until this is true.
    pub fn emit(&mut self, event: u32) -> bool {
        let may = self.may_emit != 0 && self.event == 0;
        if may {
            self.event = event;
        }
        may
    }
}

/// The tick that `show` is called for.
#[repr(C)]
pub struct Turn {
    /// What all bodies have added in this tick.
    pub sums: [i64; 128],
    pub tick: u32,
    pub bodies: u32,
    is_first: u32,
    /// The body of the performer who gave this tick's cue, or 0 for the operator.
    pub cue_by: u32,
    topic_bytes: u32,
    data_bytes: u32,
    topic: [u8; 24],
    data: [u8; 400],
}

impl Turn {
    /// Whether the module has just begun, which after a swap holds for four calls. At first the board is as the module before left it, or all zeros.
    pub fn is_first(&self) -> bool {
        self.is_first != 0
    }

    /// The data of this tick's cue, if it has that topic, which starts with `rules.`.
    pub fn cue(&self, topic: &str) -> Option<&[u8]> {
        let is_ours = self.topic.get(..self.topic_bytes as usize)? == topic.as_bytes();
        self.data.get(..self.data_bytes as usize).filter(|_| is_ours)
    }
}

/// Exports `fn(&mut Me, &Board)` and `fn(&Turn, &mut Board)`. The board is a `#[repr(C)]` struct of integers, of at
/// most 1,024 bytes. Every player is sent the first 256.
#[macro_export]
macro_rules! rules {
    ($board:ty, $body:path, $show:path) => {
        const _: () = {
            assert!(size_of::<$board>() <= 1024);

            // SAFETY: the venue has put these at these addresses, and any bits are integers.
            #[unsafe(export_name = "body")]
            extern "C" fn exported_body() {
                unsafe { $body(&mut *(1024 as *mut _), &*(2048 as *const $board)) }
            }

            #[unsafe(export_name = "show")]
            extern "C" fn exported_show() {
                unsafe { $show(&*(3072 as *const _), &mut *(2048 as *mut $board)) }
            }
        };
    };
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    core::arch::wasm32::unreachable()
}
