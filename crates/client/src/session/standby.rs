//! A second connection, to another gate, on which the player has shown their ticket and nothing more.

use std::time::Duration;

use super::watch::WORD_WITHIN;
use super::{ASK_AGAIN_AFTER, NEVER};

/// With a longer round trip, a browser that dials at the first doubt may not be playing within 2 s (P7).
const NEEDED_ABOVE: Duration = Duration::from_millis(220);
/// With a longer one than this there is nothing to spare, and a newcomer does not wait to dial.
const URGENT_ABOVE: Duration = Duration::from_millis(300);
const NEEDLESS_BELOW: Duration = Duration::from_millis(180);
/// A player whose path turns long dials after this long and up to twice as long again, and so not in the same
/// rush as all who have met the same lag.
const DIAL_AFTER: Duration = Duration::from_secs(1);
const FIRST_ASK_EVERY: Duration = Duration::from_millis(150);
/// Sooner than QUIC would send a packet of its own to keep the connection.
const ASK_EVERY: Duration = Duration::from_millis(1_500);
/// Beyond the round trips: for a first `Ready`, which may wait in a busy gate's queue, and for a later one.
const FIRST_READY_WITHIN: Duration = Duration::from_millis(2_500);
const READY_WITHIN: Duration = Duration::from_millis(800);
/// One that was dialled in doubt is kept until the gate has served for this long.
const KEPT_FOR: Duration = Duration::from_secs(3);
/// When a crowd dials at once, those who have no gate yet are served before those who want a second.
const HEAD_START: Duration = Duration::from_millis(150);
const REST: Duration = Duration::from_millis(100);
const MOST_DOUBLINGS: u32 = 7;

#[derive(Debug, Default)]
pub struct Standby {
    pub call: Option<Call>,
    /// From when one is wanted however well the gate serves.
    far_from: Option<Duration>,
    /// Dialled since one was last ready.
    tries: u32,
    rests_until: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    dialled: Duration,
    ask_due: Duration,
    /// When its gate last said so.
    pub ready: Option<Duration>,
    pub is_open: bool,
    refused: bool,
}

impl Call {
    /// When a sound gate should have replied to something that is sent `now`.
    pub fn word_due(&self, now: Duration, round_trip: Duration) -> Duration {
        let opens = if self.is_open { now } else { self.dialled + round_trip };
        opens + round_trip + WORD_WITHIN
    }
}

impl Standby {
    pub fn on_path(&mut self, now: Duration, round_trip: Duration) {
        if round_trip < NEEDLESS_BELOW {
            self.far_from = None;
        } else if round_trip > NEEDED_ABOVE {
            self.far_from.get_or_insert(a_while_after(now));
        }
    }

    /// The gate may fail at any moment from now, so a far player does not wait. The doors do no more for
    /// that, and nothing more for those whom they turn away.
    pub fn on_welcome(&mut self, now: Duration, quickest_round_trip: Duration) {
        if quickest_round_trip > URGENT_ABOVE {
            self.far_from.get_or_insert(now);
        }
    }

    /// `needed` is from when the present gate gives cause.
    pub fn dial_due(&self, needed: Duration) -> Duration {
        needed.min(self.far_from.unwrap_or(NEVER)).max(self.rests_until)
    }

    pub fn give_head_start(&mut self, now: Duration) {
        self.rests_until = self.rests_until.max(now + HEAD_START);
    }

    pub fn dial(&mut self, now: Duration) {
        self.call = Some(Call { dialled: now, ask_due: now, ready: None, is_open: false, refused: false });
        self.rests_until = now + REST * (1 << self.tries.min(MOST_DOUBLINGS));
        self.tries = self.tries.saturating_add(1);
    }

    /// `served` is when the present gate last gave no cause to keep it.
    pub fn drop_due(&self, round_trip: Duration, served: Option<Duration>) -> Duration {
        let Some(call) = self.call else { return NEVER };
        if call.refused || (self.far_from.is_none() && served > Some(call.dialled + KEPT_FOR)) {
            return Duration::ZERO;
        }
        match call.ready {
            Some(ready) => ready + ASK_EVERY + round_trip + READY_WITHIN,
            // A WebSocket's handshake takes three.
            None => call.dialled + 4 * round_trip + FIRST_READY_WITHIN,
        }
    }

    /// It becomes the player's own connection, and a far player dials the next at once. Not so if it has won
    /// a race: gates are then likely to have queues, and the welcome is soon enough.
    pub fn take(&mut self, now: Duration, has_raced: bool) -> Option<Call> {
        self.far_from = self.far_from.filter(|_| !has_raced).map(|_| now + HEAD_START);
        self.call.take()
    }

    pub fn ask_due(&self) -> Duration {
        self.call.map_or(NEVER, |call| call.ask_due)
    }

    /// Whether it is time to ask, which is then taken to be done.
    pub fn ask(&mut self, now: Duration, round_trip: Duration) -> bool {
        let Some(call) = self.call.as_mut().filter(|call| call.ask_due <= now) else { return false };
        call.ask_due =
            now + if call.ready.is_some() { round_trip + ASK_AGAIN_AFTER } else { FIRST_ASK_EVERY };
        true
    }

    pub fn ask_at_once(&mut self, now: Duration) {
        self.call.iter_mut().for_each(|call| call.ask_due = now);
    }

    pub fn on_open(&mut self, now: Duration) {
        self.call.iter_mut().for_each(|call| (call.is_open, call.ask_due) = (true, now));
    }

    pub fn on_refused(&mut self) {
        self.call.iter_mut().for_each(|call| call.refused = true);
    }

    pub fn on_ready(&mut self, now: Duration) {
        if let Some(call) = &mut self.call {
            call.is_open = true;
            (call.ready, call.ask_due, self.tries) = (Some(now), now + ASK_EVERY, 0);
        }
    }
}

/// The clock's last digits are as good as dice, and a seed still repeats.
fn a_while_after(now: Duration) -> Duration {
    let micros = (now.as_micros() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    now + DIAL_AFTER + Duration::from_micros(micros % (2 * DIAL_AFTER.as_micros() as u64))
}
