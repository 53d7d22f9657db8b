//! How many sessions one thread may name to the control group. It has a trickle unasked, and the rest by its leader's grant.
//! So the slower the leader is, the less it is sent, however many are at the doors (P9).

use std::time::Duration;

use quayside_cluster::protocol::message::SessionRequest;
use quayside_wire::Time;

pub const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// In each such span.
const TRICKLE: usize = 128;

#[derive(Debug, Default)]
pub struct Allowance {
    left: usize,
    next_trickle: Time,
    awaits_grant: bool,
}

impl Allowance {
    pub fn left(&mut self, now: Time) -> usize {
        if now >= self.next_trickle {
            let (left, next_trickle) = (self.left.max(TRICKLE), now + ASK_AGAIN_AFTER);
            *self = Allowance { left, next_trickle, awaits_grant: false };
        }
        self.left
    }

    pub fn take(&mut self, weight: usize) -> bool {
        self.left.checked_sub(weight).inspect(|&left| self.left = left).is_some()
    }

    /// It has run out. Returns whether to say so.
    pub fn ask_for_grant(&mut self) -> bool {
        !std::mem::replace(&mut self.awaits_grant, true)
    }

    pub fn hear_grant(&mut self) {
        (self.left, self.awaits_grant) = (SessionRequest::GRANT, false);
    }

    pub fn note_new_leader(&mut self) {
        self.awaits_grant = false;
    }
}
