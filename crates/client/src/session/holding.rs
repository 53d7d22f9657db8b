//! Whether the venue is known to hold the intent that the player last gave.
//!
//! It does not if that input was refused: a refused stop would otherwise leave the body walking. And an active intent may
//! lapse unseen, as gates that are cut off from the player's shard go on replying. So it is believed only for a while.

use std::time::Duration;

use quayside_wire::{Answer, Stamped};
use quayside_world::{InputNumber, Intent};
use serde::{Deserialize, Serialize};

/// An active intent lapses when the shard has not heard of its player for 1.7 s.
const MAY_LAPSE_AFTER: Duration = Duration::from_millis(1_500);

#[derive(Debug, Serialize, Deserialize)]
pub struct Holding {
    /// None if it is not known.
    held: Option<Intent>,
    /// The answers up to this one say nothing more about that.
    settled: InputNumber,
}

impl Holding {
    /// Nothing is known at first: an earlier session may have left the body walking.
    pub fn new(last: InputNumber) -> Holding {
        Holding { held: None, settled: last }
    }

    pub fn on_answer(&mut self, input: &Stamped, answer: Answer) {
        if input.number > self.settled && !matches!(answer, Answer::Refused(_)) {
            self.held = matches!(answer, Answer::Accepted(_)).then_some(input.intent.held());
            self.settled = input.number;
        }
    }

    /// The player gave `intent` this long `ago`.
    pub fn holds(&self, intent: Intent, ago: Duration) -> bool {
        self.held == Some(intent.held()) && (!intent.is_active() || ago <= MAY_LAPSE_AFTER)
    }
}
