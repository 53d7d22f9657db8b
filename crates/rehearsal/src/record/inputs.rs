//! Inputs and their answers: in full, as sums, and as counts.

use std::ops::AddAssign;
use std::time::Duration;

use quayside_wire::{Answer, Time};
use quayside_world::{Input, Tick};
use serde::{Deserialize, Serialize};

use super::views::mix;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SentInput {
    pub stamp: Tick,
    pub input: Input,
    pub band: Band,
    /// When a copy of it first got through the player's link and went onto the socket.
    pub arrived: Option<Time>,
    /// The first that came. Later ones were compared with it.
    pub answer: Option<Answer>,
}

/// Stands for a set of inputs, each with its tick. Dropping, doubling, moving or altering one changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    pub hashes: u64,
}

impl Tally {
    pub fn of(tick: Tick, input: &Input) -> Tally {
        let whose = u64::from(input.body.0) << 32 | u64::from(input.number.0);
        let intent = u64::from(u32::from_le_bytes(bytemuck::cast(input.intent)));
        Tally { count: 1, hashes: mix(mix(mix(tick.0) ^ whose) ^ intent) }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.count += other.count;
        self.hashes = self.hashes.wrapping_add(other.hashes);
    }
}

/// A player's one-way delay when it acted, `lag` cues included and jitter not, in steps of 50 ms. The last
/// band holds everything from 300 ms up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Band(pub u8);

impl Band {
    pub const COUNT: usize = 7;
    const WIDTH_MS: u32 = 50;

    pub fn of(delay: Duration) -> Band {
        Band((delay.as_millis() / u128::from(Band::WIDTH_MS)).min(Band::COUNT as u128 - 1) as u8)
    }

    /// Under 250 ms, where nobody has cause to stamp ahead.
    pub fn is_near(self) -> bool {
        self.from_ms() < 250
    }

    pub fn all() -> impl Iterator<Item = Band> {
        (0..Band::COUNT as u8).map(Band)
    }

    pub fn from_ms(self) -> u32 {
        u32::from(self.0) * Band::WIDTH_MS
    }

    pub fn below_ms(self) -> Option<u32> {
        (usize::from(self.0) + 1 < Band::COUNT).then(|| self.from_ms() + Band::WIDTH_MS)
    }
}

/// Honest inputs, each counted once however often it was sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputCounts {
    pub sent: u64,
    pub accepted: u64,
    pub refused: u64,
    pub too_old_to_tell: u64,
    pub unanswered: u64,
    /// Went onto the socket before their tick's window closed, or would have if their gate had been running.
    pub in_window: u64,
    pub in_window_accepted: u64,
    /// Refused, and not in their window only because a relay's turn came just after it had closed.
    pub relayed_past_window: u64,
    /// The same, with the real network's transit and the error of the bots' clock allowed for.
    pub delivered_in_window: u64,
    pub delivered_in_window_accepted: u64,
    /// Accepted, though their window had closed by every gate's clock when they went onto the socket.
    pub accepted_past_window: u64,
    /// Stamped with a later tick than the one in which the player acted, by its own clock.
    pub stamped_ahead: u64,
    /// The same, but just after a `lag` cue had made the player far, and so not counted above. It cannot know
    /// that its path has become shorter until a frame or a ping has told it.
    pub stamped_ahead_after_lag: u64,
}

impl AddAssign for InputCounts {
    fn add_assign(&mut self, other: InputCounts) {
        self.sent += other.sent;
        self.accepted += other.accepted;
        self.refused += other.refused;
        self.too_old_to_tell += other.too_old_to_tell;
        self.unanswered += other.unanswered;
        self.in_window += other.in_window;
        self.relayed_past_window += other.relayed_past_window;
        self.in_window_accepted += other.in_window_accepted;
        self.delivered_in_window += other.delivered_in_window;
        self.delivered_in_window_accepted += other.delivered_in_window_accepted;
        self.accepted_past_window += other.accepted_past_window;
        self.stamped_ahead += other.stamped_ahead;
        self.stamped_ahead_after_lag += other.stamped_ahead_after_lag;
    }
}
