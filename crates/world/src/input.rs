//! What a player can ask of their body.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::BodyId;

/// Counts one body's inputs, from 1. A body that has had none holds 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable, Serialize, Deserialize,
)]
#[repr(transparent)]
pub struct InputNumber(pub u32);

/// One input of one body. Its tick is known from where it is kept. Inputs of one tick apply in this
/// type's order: by body, then by number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct Input {
    pub body: BodyId,
    pub number: InputNumber,
    pub intent: Intent,
}

/// What a player wants. It holds until an input with a higher number, except for a jump, a shove or an emote, which
/// happen once. Every bit pattern is a valid intent, so there is nothing for a player to get wrong.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable, Serialize, Deserialize,
)]
#[repr(C)]
pub struct Intent {
    /// Which way to go, in 256ths of a turn anticlockwise from east.
    pub heading: u8,
    /// Which way to look, and so to shove, in the same unit.
    pub facing: u8,
    /// How fast, in 50ths of a metre a second. When pressing, how hard, in 255ths.
    pub pace: u8,
    /// Bits 0 and 1: the [`Stance`]. Bit 2: jump. Bit 3: shove. Bits 4 to 7: an emote, or 0 for none.
    pub deeds: u8,
}

impl Input {
    /// What the log writes for a player who has fallen silent: the body stops trying to move. No player can
    /// use its number, and it comes first in its tick, so any input of theirs overrules it.
    pub fn lapse(body: BodyId) -> Input {
        Input { body, number: InputNumber(0), intent: Intent::default() }
    }

    pub fn is_lapse(&self) -> bool {
        self.number == InputNumber(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stance {
    /// Stand, walk or run, by the pace.
    Walk = 0,
    /// Lean into whatever is ahead.
    Press = 1,
    /// Climb onto the crowd, and ask to be carried along the heading.
    Surf = 2,
}

impl Stance {
    /// The one that has this number in an intent's `deeds`.
    pub fn numbered(number: u8) -> Option<Stance> {
        match number {
            0 => Some(Stance::Walk),
            1 => Some(Stance::Press),
            2 => Some(Stance::Surf),
            _ => None,
        }
    }
}

impl Intent {
    pub(crate) const STANCE: u8 = 0b0011;
    const JUMP: u8 = 0b0100;
    const SHOVE: u8 = 0b1000;
    const EMOTE_SHIFT: u8 = 4;
    pub const PACE_PER_METRE_A_SECOND: f32 = 50.0;

    pub fn new(stance: Stance, heading: u8, pace: u8) -> Intent {
        Intent { heading, facing: heading, pace, deeds: stance as u8 }
    }

    pub fn and_jump(self) -> Intent {
        Intent { deeds: self.deeds | Self::JUMP, ..self }
    }

    pub fn and_shove(self) -> Intent {
        Intent { deeds: self.deeds | Self::SHOVE, ..self }
    }

    /// Emotes are numbered 1 to 15. What they look like is the client's business. 0 is none.
    ///
    /// # Panics
    /// If there is no such emote. For a number that comes from outside, use [`Intent::try_emote`].
    #[track_caller]
    pub fn and_emote(self, emote: u8) -> Intent {
        self.try_emote(emote).expect("an emote is from 1 to 15, or 0 for none")
    }

    /// The same, or `None` if there is no such emote.
    pub fn try_emote(self, emote: u8) -> Option<Intent> {
        (emote < 16).then_some(Intent { deeds: self.deeds & 0x0f | emote << Self::EMOTE_SHIFT, ..self })
    }

    pub fn stance(self) -> Stance {
        Stance::numbered(self.deeds & Self::STANCE).unwrap_or(Stance::Walk)
    }

    pub fn jumps(self) -> bool {
        self.deeds & Self::JUMP != 0
    }

    pub fn shoves(self) -> bool {
        self.deeds & Self::SHOVE != 0
    }

    pub fn emote(self) -> u8 {
        self.deeds >> Self::EMOTE_SHIFT
    }

    /// Whether it asks for anything but to stand still, once its jump, shove and emote are over.
    pub fn is_active(self) -> bool {
        self.pace != 0 || self.stance() != Stance::Walk
    }

    /// The part that holds until the next input.
    pub fn held(self) -> Intent {
        Intent { deeds: self.deeds & Self::STANCE, ..self }
    }
}
