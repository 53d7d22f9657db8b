//! When to ask the login service again: before the ticket expires, when it is refused, and when a gate cannot be
//! reached, since addresses or certificates may have changed.

use std::time::Duration;

use quayside_transport::Trust;

const NEVER: Duration = Duration::MAX;
/// A ticket is renewed up to this long before it expires, and by no more than half of what it had left.
const RENEW_AHEAD: Duration = Duration::from_secs(120);
/// Between two askings, doubled each time until the player is playing. Up to as much again is added by chance.
const REST: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 4;
/// A venue that refuses this many new tickets in a row will not take the next.
const MOST_REFUSALS: u32 = 3;

/// What an operator's login service gives a player.
#[derive(Clone, Debug)]
pub struct Admission {
    /// Each is `host:port`, or a pattern as for [`Client::join`](super::Client::join).
    pub gates: Vec<String>,
    pub trust: Trust,
    pub ticket: String,
}

#[derive(Debug)]
pub struct Renewal {
    due: Duration,
    /// When the ticket is to be renewed, once that has been worked out.
    expiry_due: Option<Duration>,
    tries: u32,
    refusals: u32,
    is_refused: bool,
    /// From 1 to 2, so that players who met the same trouble do not all ask at once.
    spread: f32,
}

impl Renewal {
    pub fn new(seed: u64) -> Renewal {
        let spread = 1.0 + f32::from(seed as u8) / 256.0;
        Renewal { due: NEVER, expiry_due: None, tries: 0, refusals: 0, is_refused: false, spread }
    }

    /// Whether it is time to ask, which is then taken to be done. It stays due until there is a reply.
    /// `lasts` gives how long the ticket has left, if the venue's clock is known.
    pub fn ask(&mut self, now: Duration, lasts: impl FnOnce() -> Option<Duration>) -> bool {
        let renew_at = |left: Duration| {
            let ahead = RENEW_AHEAD.min(left / 2).mul_f32(self.spread / 2.0);
            now.saturating_add(REST.max(left - ahead))
        };
        self.expiry_due = self.expiry_due.or_else(|| lasts().map(renew_at));
        let expires = self.expiry_due.is_some_and(|due| due <= now);
        if now < self.due && !expires {
            return false;
        }
        if expires {
            self.expiry_due = Some(NEVER);
        }
        (self.due, self.tries) = (now + self.rest(), self.tries.saturating_add(1));
        true
    }

    /// Returns whether the player was waiting for it to join again.
    pub fn on_reply(&mut self, has_new_ticket: bool) -> bool {
        self.due = NEVER;
        self.expiry_due.take_if(|_| has_new_ticket);
        std::mem::take(&mut self.is_refused)
    }

    pub fn on_unreachable(&mut self, now: Duration) {
        self.due = self.due.min(now + self.rest());
    }

    /// Returns whether a new ticket is worth trying.
    pub fn on_refused(&mut self, now: Duration) -> bool {
        (self.due, self.tries, self.is_refused) = (now + REST * self.refusals, 0, true);
        self.refusals += 1;
        self.refusals <= MOST_REFUSALS
    }

    pub fn on_seated(&mut self) {
        (self.tries, self.refusals) = (0, 0);
    }

    fn rest(&self) -> Duration {
        (REST * (1 << self.tries.min(MOST_DOUBLINGS))).mul_f32(self.spread)
    }
}
