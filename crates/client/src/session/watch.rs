//! Deciding that a gate is of no more use. A dead, a paused and a cut-off gate all say nothing about it.

use std::time::Duration;

/// Eighteen frames. Much less, and a hiccup of the cluster would send the whole house to other gates.
const SILENT_AFTER: Duration = Duration::from_millis(600);
/// Beyond the round trip. It outlasts an election in the log, which no other gate would cure.
const UNANSWERED_AFTER: Duration = Duration::from_millis(700);
/// Beyond the round trip: for a new gate's first word, and for its welcome.
const FIRST_WORD_WITHIN: Duration = Duration::from_millis(500);
const WELCOME_WITHIN: Duration = Duration::from_millis(1_500);
/// Beyond the round trip, for any packet of a handshake. There is time for a WebSocket to be tried too.
const REACHED_WITHIN: Duration = Duration::from_millis(400);
/// A sound gate may be silent for this long, when all of a dead one's players come to it at once.
const HANDSHAKES_QUEUE_FOR: Duration = Duration::from_millis(1_100);
/// For the first frame after a welcome, since a new body joins a few ticks later.
const FIRST_FRAME_WITHIN: Duration = Duration::from_millis(1_500);
const MOST_DOUBLINGS: u32 = 3;

#[derive(Debug, Default)]
pub struct Watch {
    /// Gates tried since one last served. When the whole venue is down, each is given longer than the last,
    /// so that a full house does not stampede.
    tried: u32,
    /// When this gate was first greeted, or last gave a welcome or an answer.
    answered: Duration,
    /// When it was last heard, if at all. Once playing, only frames and answers count: a gate that is cut
    /// off from the cluster still returns pings.
    heard: Option<Duration>,
}

impl Watch {
    pub fn on_new_gate(&mut self, now: Duration) {
        *self = Watch { tried: self.tried.saturating_add(1), answered: now, heard: None };
    }

    pub fn on_first_word(&mut self, now: Duration) {
        self.heard = Some(now);
    }

    /// What is sent again now cannot be answered before `round_trip` has passed.
    pub fn on_welcome(&mut self, now: Duration, round_trip: Duration) {
        (self.answered, self.heard) = (now + round_trip, Some(now + FIRST_FRAME_WITHIN - SILENT_AFTER));
    }

    /// Being turned away is an answer too.
    pub fn on_answer(&mut self, now: Duration) {
        *self = Watch { tried: 0, answered: now, heard: Some(now) };
    }

    pub fn on_frame(&mut self, now: Duration, all_answered: bool) {
        self.heard = Some(now);
        if all_answered {
            self.tried = 0;
        }
    }

    pub fn deadline_for_reaching(&self, round_trip: Duration) -> Duration {
        self.answered + (round_trip + self.stretched(REACHED_WITHIN)).max(HANDSHAKES_QUEUE_FOR)
    }

    pub fn deadline_for_welcome(&self, round_trip: Duration) -> Duration {
        let within = if self.heard.is_some() { WELCOME_WITHIN } else { FIRST_WORD_WITHIN };
        // Two round trips are the transport's handshake.
        self.answered + 3 * round_trip + self.stretched(within)
    }

    /// `waiting_since` is when the oldest thing that has no answer was first sent.
    pub fn deadline_in_play(&self, round_trip: Duration, waiting_since: Option<Duration>) -> Duration {
        let silent = self.heard.unwrap_or(self.answered) + self.stretched(SILENT_AFTER);
        let unanswered =
            |since: Duration| (since + round_trip).max(self.answered) + self.stretched(UNANSWERED_AFTER);
        waiting_since.map_or(silent, |since| silent.min(unanswered(since)))
    }

    /// The first two get no longer: one machine's fault may take a second gate with it.
    fn stretched(&self, patience: Duration) -> Duration {
        patience * (1 << self.tried.saturating_sub(2).min(MOST_DOUBLINGS))
    }
}
