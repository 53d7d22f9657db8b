//! Whether the venue holds the intent that the player last gave.
//!
//! It does not if that input was refused, or if the player went unheard for so long that their intent lapsed.
//! A refused stop would otherwise leave the body walking.

use std::time::Duration;

use quayside_wire::{Answer, Stamped, Time};
use quayside_world::{InputNumber, Intent};

/// An active intent lapses when no gate has heard its player for 2 s. Until then one replies every 500 ms.
const MAY_LAPSE_AFTER: Duration = Duration::from_millis(1_500);

#[derive(Debug)]
pub struct Holding {
    /// None if it is not known.
    held: Option<Intent>,
    /// The answers up to this one say nothing more about that.
    settled: InputNumber,
    /// The latest input that asked the body to move.
    last_active: InputNumber,
    last_reply: Duration,
    /// By the venue's clock.
    last_ping_heard: Option<Time>,
}

impl Holding {
    /// Nothing is known at first: an earlier session may have left the body walking.
    pub fn new(last: InputNumber) -> Holding {
        Holding {
            held: None,
            settled: last,
            last_active: last,
            last_reply: Duration::MAX,
            last_ping_heard: None,
        }
    }

    /// A gate has shown that it hears the player.
    pub fn on_reply(&mut self, now: Duration) {
        let silence = now.saturating_sub(std::mem::replace(&mut self.last_reply, now));
        self.on_silence(silence);
    }

    /// Replies that were queued on the way down go on coming while no gate hears the player. So its own word counts too.
    pub fn on_ping_heard(&mut self, heard: Time) {
        let last = self.last_ping_heard.unwrap_or(heard);
        self.last_ping_heard = Some(last.max(heard));
        self.on_silence(heard.since(last));
    }

    fn on_silence(&mut self, silence: Duration) {
        if silence > MAY_LAPSE_AFTER && self.may_lapse() {
            (self.held, self.settled) = (None, self.settled.max(self.last_active));
        }
    }

    pub fn on_act(&mut self, now: Duration, input: &Stamped) {
        if !self.may_lapse() {
            // So the silence until now does not count.
            self.last_reply = now;
        }
        if input.intent.is_active() {
            self.last_active = input.number;
        }
    }

    /// Whether an active intent is believed to hold, or may yet be.
    fn may_lapse(&self) -> bool {
        self.held.is_some_and(|held| held.is_active()) || self.last_active > self.settled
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
