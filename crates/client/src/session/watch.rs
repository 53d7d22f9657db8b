//! Decides that a gate has failed. A gate that is dead, paused or cut off does not say so, so this goes by time-outs.

use std::time::Duration;

use quayside_world::Tick;
use serde::{Deserialize, Serialize};

/// A gate that is silent for this long, 18 frames, has failed. With much less, a brief stall of the cluster would
/// send every player to another gate.
const SILENT: Patience = Patience::millis(300, 600);
/// Beyond the round trip. It outlasts an election in the log, which no other gate would cure.
const UNANSWERED: Patience = Patience::millis(500, 700);
/// Beyond the round trips, for a new gate's first word.
pub const WORD_WITHIN: Duration = Duration::from_millis(250);
/// Beyond that. A sound gate's handshakes queue when all of a dead one's players come at once, and whoever
/// gives up goes to the back of another queue. So a silent gate is raced early, and left late.
const UNHEARD: Patience = Patience::millis(0, 1_500);
/// A handshake's first packet is sent again for the last useful time after 2.1 or 3 s. So a far player whose line may be down
/// waits no longer than this for a first word, however many gates they have tried, or they could not be back in 5 s.
const UNHEARD_IN_AN_OUTAGE: Duration = Duration::from_millis(2_850);
const FAR_ABOVE: Duration = Duration::from_millis(200);
const UNWELCOMED: Patience = Patience::millis(500, 1_500);
/// For the first frame after a welcome, since a new body joins a few ticks later.
const FIRST_FRAME_WITHIN: Duration = Duration::from_millis(1_500);
const BLIND_AFTER: Duration = Duration::from_millis(800);
/// A line that loses many frames loses inputs and answers too, which no other gate would cure. Answers get this much longer then.
const EXCUSED_BY_LOSSES: Duration = Duration::from_millis(1_500);
const MOST_DOUBLINGS: u32 = 2;

struct Patience {
    doubt: Duration,
    give_up: Duration,
}

impl Patience {
    const fn millis(doubt: u64, give_up: u64) -> Patience {
        Patience { doubt: Duration::from_millis(doubt), give_up: Duration::from_millis(give_up) }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Deadlines {
    /// When to get another gate ready.
    pub doubt: Duration,
    pub give_up: Duration,
}

impl Deadlines {
    pub fn at(both: Duration) -> Deadlines {
        Deadlines { doubt: both, give_up: both }
    }

    fn min(self, other: Deadlines) -> Deadlines {
        Deadlines { doubt: self.doubt.min(other.doubt), give_up: self.give_up.min(other.give_up) }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Watch {
    /// Gates tried since one last served. When the whole venue is down, each is given longer than the last,
    /// so that a full house does not stampede.
    tried: u32,
    /// When this gate's first word is due, or when it last gave a welcome or an answer.
    answered: Duration,
    /// All that had no answer was sent again then.
    welcomed: Duration,
    /// It has said that the log is behind, so no answer is overdue before this.
    excused_until: Duration,
    /// Until then the line is taken to be losing many packets.
    lossy_until: Duration,
    /// When it was last heard, if at all. Once playing, only frames and answers count: a gate that is cut
    /// off from the cluster still returns pings.
    heard: Option<Duration>,
    /// The provisional tick of the last frame to arrive, and when that was.
    shown: Tick,
    shown_at: Duration,
    /// When it last sent a final tick.
    final_at: Duration,
    /// When any gate last sent a frame.
    served: Option<Duration>,
    /// The latest tick that any gate's frame has begun with.
    newest: Tick,
}

impl Watch {
    pub fn on_new_gate(&mut self, word_due: Duration) {
        *self = Watch {
            tried: self.tried.saturating_add(1),
            answered: word_due,
            served: self.served,
            newest: self.newest,
            ..Watch::default()
        };
    }

    /// However long the handshake took, nothing could be said before it was over. To change gate while the
    /// welcome is on its way would cost the player a round trip, and a third gate a handshake.
    pub fn on_open(&mut self, word_due: Duration) {
        if self.heard.is_none() {
            self.answered = self.answered.max(word_due);
        }
    }

    pub fn on_first_word(&mut self, now: Duration) {
        if self.heard.replace(now).is_none() {
            self.answered = now;
        }
    }

    /// The gate holds a newcomer's join until it hears that they have reached their partner and there is a place, so its welcome is due no sooner.
    pub fn on_held(&mut self, answer_due: Duration) {
        self.answered = answer_due;
    }

    pub fn on_welcome(&mut self, now: Duration) {
        (self.answered, self.welcomed) = (now, now);
        self.shown_at = now + FIRST_FRAME_WITHIN - SILENT.give_up;
        (self.heard, self.final_at) = (Some(self.shown_at), self.shown_at);
    }

    /// What has no answer is only now sent again.
    pub fn on_own_stall(&mut self, now: Duration) {
        self.welcomed = now;
    }

    /// Being turned away is an answer too.
    pub fn on_answer(&mut self, now: Duration) {
        *self = Watch { tried: 0, answered: now, welcomed: Duration::ZERO, heard: Some(now), ..*self };
    }

    pub fn on_backlogged(&mut self, now: Duration, until: Duration) {
        (self.heard, self.excused_until) = (Some(now), until);
    }

    /// A frame that others have overtaken is no sign of life: its gate may have died since. `first` is the tick
    /// of its first scene. If that is no news, the whole venue may be waiting.
    pub fn on_frame(
        &mut self,
        now: Duration,
        first: Option<Tick>,
        provisional: Option<Tick>,
        all_answered: bool,
    ) {
        if provisional.is_some_and(|tick| tick < std::mem::replace(&mut self.shown, tick)) {
            return;
        }
        (self.heard, self.served) = (Some(now), Some(now));
        self.shown_at = provisional.map_or(self.shown_at, |_| now);
        if all_answered && first.is_none_or(|tick| tick > self.newest) {
            self.tried = 0;
        }
        self.newest = self.newest.max(first.unwrap_or_default());
    }

    /// Between the welcome and the reading of the clock.
    pub fn on_shown_early(&mut self, tick: Tick) {
        self.shown = tick;
    }

    pub fn on_losses(&mut self, now: Duration) {
        self.lossy_until = now + EXCUSED_BY_LOSSES;
    }

    pub fn on_final(&mut self, now: Duration) {
        self.final_at = now;
    }

    pub fn heard(&self) -> Option<Duration> {
        self.heard
    }

    /// Since when no gate has served, unless the present one has said anything.
    pub fn cut_off_since(&self) -> Option<Duration> {
        self.served.filter(|_| self.heard.is_none())
    }

    /// Whether this gate has ever shown the player their body.
    pub fn has_shown(&self) -> bool {
        self.shown > Tick::OPENING
    }

    /// From when the gate seems to have lost sight of the player's body in either lane, whatever else it sends.
    pub fn blind_from(&self) -> Duration {
        self.shown_at.min(self.final_at) + BLIND_AFTER
    }

    pub fn for_welcome(&self, round_trip: Duration) -> Deadlines {
        let patience = if self.heard.is_some() { UNWELCOMED } else { UNHEARD };
        let Deadlines { doubt, give_up } = self.after(self.answered, patience);
        let is_pressed = self.cut_off_since().is_some() && round_trip > FAR_ABOVE;
        let give_up = if is_pressed { give_up.min(self.answered + UNHEARD_IN_AN_OUTAGE) } else { give_up };
        // Some handshakes take a round trip more than was reckoned with.
        Deadlines { doubt, give_up: give_up + round_trip }
    }

    /// After the welcome only a reading of the clock is missing, which another gate would not bring sooner, unless
    /// this one has stopped returning pings.
    pub fn for_clock(&self, round_trip: Duration) -> Deadlines {
        let give_up = self.for_welcome(round_trip).give_up;
        let silent = self.after(self.heard.unwrap_or(self.answered), SILENT).give_up;
        Deadlines { doubt: silent.min(give_up), give_up }
    }

    /// `waiting_since` is when the oldest thing that has no answer was first sent.
    pub fn in_play(&self, round_trip: Duration, waiting_since: Option<Duration>) -> Deadlines {
        let silent = self.after(self.heard.unwrap_or(self.answered), SILENT);
        let answer_due = |since: Duration| (since.max(self.welcomed) + round_trip).max(self.answered);
        let excused =
            |due: Duration| self.lossy_until.clamp(due, due + EXCUSED_BY_LOSSES).max(self.excused_until);
        let unanswered = |since| self.after(excused(answer_due(since)), UNANSWERED);
        waiting_since.map_or(silent, |since| silent.min(unanswered(since)))
    }

    /// The first two get no longer: one machine's fault may take a second gate with it.
    fn after(&self, from: Duration, patience: Patience) -> Deadlines {
        let stretch = 1 << self.tried.saturating_sub(2).min(MOST_DOUBLINGS);
        Deadlines { doubt: from + patience.doubt * stretch, give_up: from + patience.give_up * stretch }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 187. While the venue waits, each new gate sends the last frame that it has.
    #[test]
    fn a_frame_with_no_new_tick_does_not_end_the_backing_off() {
        let (mut watch, ms) = (Watch::default(), Duration::from_millis);
        let mut patience = |tick| {
            watch.on_new_gate(ms(0));
            watch.on_frame(ms(0), Some(Tick(tick)), None, true);
            watch.in_play(ms(100), None).give_up
        };
        let waits = [300, 300, 300, 300, 300, 301].map(&mut patience);
        assert!(waits[4] >= waits[0] * 4 && waits[5] == waits[0], "{waits:?}");
    }

    #[test]
    fn a_frame_that_has_been_overtaken_does_not_put_off_the_change_of_gate() {
        let (mut watch, ms) = (Watch::default(), Duration::from_millis);
        let mut give_up_after = |at_ms, tick| {
            watch.on_frame(ms(at_ms), None, Some(Tick(tick)), true);
            watch.in_play(ms(100), None).give_up
        };
        assert_eq!(give_up_after(1000, 300), ms(1600));
        assert_eq!(give_up_after(1500, 280), ms(1600));
        // The schedule may have restarted at an earlier tick.
        assert_eq!(give_up_after(1533, 281), ms(2133));
    }
}
