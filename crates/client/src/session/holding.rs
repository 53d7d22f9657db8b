//! Whether the venue holds the intent that the player last gave.
//!
//! It does not if that input was refused, or if the player went unheard for so long that their intent lapsed.
//! A refused stop would otherwise leave the body walking.

use std::time::Duration;

use quayside_wire::{Answer, Stamped};
use quayside_world::{InputNumber, Intent};

/// An active intent lapses when no gate has heard its player for 2 s. Until then one replies every 500 ms.
const MAY_LAPSE_AFTER: Duration = Duration::from_millis(1_500);

#[derive(Debug)]
pub struct Holding {
    /// None if it is not known.
    held: Option<Intent>,
    /// The answers up to this one say nothing more about that.
    settled: InputNumber,
    last_reply: Duration,
}

impl Holding {
    /// For a player who has given no intent yet, and so is owed none.
    pub fn new(last: InputNumber) -> Holding {
        Holding { held: Some(Intent::default()), settled: last, last_reply: Duration::MAX }
    }

    /// A gate has shown that it hears the player, whose latest input is `last`.
    pub fn on_reply(&mut self, now: Duration, last: &Stamped) {
        let silence = now.saturating_sub(std::mem::replace(&mut self.last_reply, now));
        if silence > MAY_LAPSE_AFTER && last.intent.is_active() {
            (self.held, self.settled) = (None, last.number);
        }
    }

    /// An intent at rest cannot lapse, so the silence until `now` does not count.
    pub fn on_rest(&mut self, now: Duration) {
        self.last_reply = now;
    }

    pub fn on_answer(&mut self, input: &Stamped, answer: Answer) {
        if input.number > self.settled && !matches!(answer, Answer::Refused(_)) {
            self.held = matches!(answer, Answer::Accepted(_)).then_some(input.intent.held());
            self.settled = input.number;
        }
    }

    pub fn holds(&self, intent: Intent) -> bool {
        self.held == Some(intent.held())
    }
}
