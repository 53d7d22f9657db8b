//! The player's third connection, which is kept only while they change gate or partner. It goes to the gate that they are
//! moving from, or to a partner that has been replaced. Either covers for their gate until they have reached its new partner.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::NEVER;

/// The new gate's first frame follows the hello by two of these or more, so one `Roles` may be lost.
const TELL_EVERY: Duration = Duration::from_millis(20);
/// `Roles` has no reply. A gate that is to cover is told so many times at that pace, and then often enough that a draining gate waits for the player.
const QUICK_TELLINGS: u8 = 4;
const REMIND_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OldSeat {
    pub duty: Duty,
    /// It was the player's own gate.
    pub was_own: bool,
    /// It has sent a frame since it became the old one.
    pub has_sent: bool,
    may_cover: bool,
    /// The gate that it is to cover for, if it must be told and that is known.
    gate: Option<u16>,
    tell_due: Duration,
    tellings: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// It takes inputs and sends final ticks, until the new gate's welcome.
    Hushed,
    Covers,
    Over,
}

impl OldSeat {
    pub fn of_gate(hush_due: Duration, may_cover: bool) -> OldSeat {
        OldSeat {
            duty: Duty::Hushed,
            was_own: true,
            has_sent: false,
            may_cover,
            gate: None,
            tell_due: hush_due,
            tellings: 0,
        }
    }

    pub fn of_partner() -> OldSeat {
        OldSeat {
            duty: Duty::Covers,
            was_own: false,
            has_sent: false,
            may_cover: true,
            gate: None,
            tell_due: NEVER,
            tellings: 0,
        }
    }

    /// One that was covering has done so for an earlier gate.
    pub fn on_welcome(&mut self, now: Duration) {
        self.duty = if self.duty == Duty::Hushed && self.may_cover { Duty::Covers } else { Duty::Over };
        self.tell_due = now;
    }

    /// The present gate has said which it is.
    pub fn on_named(&mut self, gate: u16) {
        if self.was_own && (self.duty == Duty::Hushed || self.gate.is_none()) {
            self.gate = Some(gate);
        }
    }

    pub fn due(&self) -> Duration {
        match (self.duty, self.gate) {
            (Duty::Hushed, _) | (Duty::Covers, Some(_)) => self.tell_due,
            _ => NEVER,
        }
    }

    pub fn covers_for(&self) -> Option<u16> {
        self.gate.filter(|_| self.duty == Duty::Covers)
    }

    /// Whether it is time to tell it the roles, which is then taken to be done.
    pub fn tell(&mut self, now: Duration) -> bool {
        let is_due = now >= self.due();
        if is_due {
            self.tellings = self.tellings.saturating_add(self.covers_for().is_some().into());
            self.tell_due = now + if self.tellings < QUICK_TELLINGS { TELL_EVERY } else { REMIND_EVERY };
        }
        is_due
    }
}
