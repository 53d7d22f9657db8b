//! All that a show's own rules can do to a body. `quayside-rules` runs them.
//!
//! A body has no room to spare, and a show without rules must not pay for any. So while a body is *ruled*, its memo
//! takes the place of its trail, and the rules' sums carry the hash of its inputs instead. Before the eighth rules a
//! ticket's reward waited in the same place until the rules had been given it.

use serde::{Deserialize, Serialize};

use crate::body::Marks;
use crate::digest::mix;
use crate::{Body, Input, Intent, si};

/// The speeds beyond which no kick takes a body, in metres a second: along each ground axis, upward and downward.
const FASTEST_ALONG: f32 = 2.0;
const FASTEST_UP: f32 = 5.9;
const FASTEST_DOWN: f32 = 2.0;
/// While a body is ruled, emotes from this one on are its badge's, so that no player can put one on.
const FIRST_BADGE_EMOTE: u8 = 8;

/// What the rules keep in a body.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    /// 24 bits that mean nothing to the venue.
    pub own: u32,
    /// A bit for each of the four passes that a zone can admit.
    pub passes: u8,
    /// From 1 to 7, or 0 for none. Everyone sees it.
    pub badge: u8,
}

impl Memo {
    /// The badge in a [`Body::pose`], in a show that has rules. An emote hides it while that lasts.
    pub fn badge_in(pose: u8) -> u8 {
        (pose >> Body::EMOTE_SHIFT).saturating_sub(FIRST_BADGE_EMOTE)
    }
}

impl Body {
    /// All zeros unless a show's rules have written it.
    #[inline]
    pub fn memo(&self) -> Memo {
        let bits = if self.marks.is_ruled() { self.trail } else { 0 };
        Memo { own: bits & 0xff_ffff, passes: (bits >> 24) as u8 & 15, badge: (bits >> 28) as u8 & 7 }
    }

    /// Rules do this in every tick, after the body has acted. Bits that a field has no room for are dropped.
    #[inline]
    pub fn set_memo(&mut self, Memo { own, passes, badge }: Memo) {
        let badge = badge & 7;
        self.trail = own & 0xff_ffff | u32::from(passes & 15) << 24 | u32::from(badge) << 28;
        self.marks.0 = self.marks.0 & !Marks::REWARDED | Marks::RULED;
        self.wear(badge);
    }

    /// In the place of that, if the rules are halted or have trapped. A reward goes on waiting.
    pub fn keep_memo(&mut self) {
        if self.marks.has_reward() { self.wear(0) } else { self.set_memo(self.memo()) }
    }

    /// For a body that has no memo yet. Its first memo takes the reward's place.
    pub fn with_reward(self, reward: u32) -> Body {
        match reward {
            0 => self,
            trail => Body { trail, marks: Marks(self.marks.0 | Marks::REWARDED), ..self },
        }
    }

    /// For a generation in which the log holds the reward that waited here.
    pub fn without_reward(self) -> Body {
        match self.marks.has_reward() {
            true => Body { trail: 0, marks: Marks(self.marks.0 & !Marks::REWARDED), ..self },
            false => self,
        }
    }

    /// Its ticket's, if the rules have yet to be given that, or else 0.
    #[inline]
    pub fn reward(&self) -> u32 {
        if self.marks.has_reward() { self.trail } else { 0 }
    }

    /// As any player may see it: what a ticket has won is not theirs to know.
    pub fn in_public(self) -> Body {
        Body { trail: if self.marks.has_reward() { 0 } else { self.trail }, ..self }
    }

    #[inline]
    fn wear(&mut self, badge: u8) {
        if !(1..FIRST_BADGE_EMOTE).contains(&self.marks.emote()) {
            self.marks.set_emote(if badge == 0 { 0 } else { FIRST_BADGE_EMOTE + badge });
            self.emote_left = 0;
        }
    }

    /// The show has rules no more. The body's trail begins again.
    pub fn forget_memo(&mut self) {
        if self.marks.is_ruled() {
            self.set_memo(Memo::default());
            self.marks.0 &= !Marks::RULED;
        }
    }

    /// Units a tick.
    #[inline]
    pub fn stride(&self) -> [i16; 3] {
        self.velocity
    }

    /// Adds to its velocity, in units a tick, but makes it no faster than contacts are sure to stop. A body that is
    /// pressed can only be lifted: kicks in every tick are a force, and would add up through a crowd.
    #[inline]
    pub fn kick(&mut self, kick: [i32; 3]) {
        let limits = [[FASTEST_ALONG; 2], [FASTEST_ALONG; 2], [FASTEST_DOWN, FASTEST_UP]];
        let kick = if self.squeeze > 0 { [0, 0, kick[2].max(0)] } else { kick };
        if kick == [0; 3] || !self.is_grown() {
            return;
        }
        for ((velocity, kick), limits) in self.velocity.iter_mut().zip(kick).zip(limits) {
            let [back, forth] = limits.map(si::units_a_tick);
            let (least, most) = ((-back).min(*velocity), forth.max(*velocity));
            *velocity = kick.saturating_add((*velocity).into()).clamp(least.into(), most.into()) as i16;
        }
        if self.velocity[2] > 0 {
            self.aloft = self.aloft.max(1);
        }
    }
}

impl Intent {
    /// A *word* to the show's rules, such as a vote. To the world it is an intent to stand still, so a client
    /// follows it with the intent that held before, in the same tick.
    pub fn saying(word: u16) -> Intent {
        let [heading, facing] = word.to_le_bytes();
        Intent { heading, facing, pace: 0, deeds: Intent::STANCE }
    }

    /// 0 if it is none.
    #[inline]
    pub fn word(self) -> u16 {
        let word = u16::from_le_bytes([self.heading, self.facing]);
        if self == Intent::saying(word) { word } else { 0 }
    }
}

impl Input {
    /// What stands for it in the digest of a tick in which its body has no trail.
    #[inline]
    pub fn hash(&self) -> u64 {
        let whose = u64::from(self.body.0) << 32 | u64::from(self.number.0);
        mix(mix(whose) ^ u64::from(u32::from_le_bytes(bytemuck::cast(self.intent))))
    }
}
