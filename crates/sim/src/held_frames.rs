//! The results of one lot's passes, from when they are ready until the gates are sent them.
//!
//! An owner holds one for a final scene that is about to follow, so that each gate gets both in one packet. A deputy holds each
//! for the owner's word that it has sent its own. See `journal/a-deputy-for-each-owner.md`.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use super::Prediction;

/// A deputy's wait: for the owner's writes to the gates, and a hop.
const LEAST_WAIT: Duration = Duration::from_millis(4);
/// A new one is often the result of a fault, when packets are scarce.
const FIRST_WAIT: Duration = Duration::from_millis(15);
const LONGEST_WAIT: Duration = Duration::from_millis(25);
/// Each frame shortens it by this much.
const STEP: Duration = Duration::from_micros(100);
/// A frame that both have sent lengthens it by so many steps, so about one in as many is sent twice at most. An owner whose
/// network is merely full must not have its deputy fill another.
const STEPS_IF_DOUBLED: u32 = 10;

pub struct HeldFrames {
    /// Each with when it is due, oldest first.
    held: VecDeque<(Time, Prediction)>,
    /// The last frame that this node has shown, and the last that the other has.
    shown: Option<Tick>,
    shown_by_the_other: Option<Tick>,
    /// A deputy's.
    wait: Duration,
}

impl Default for HeldFrames {
    fn default() -> HeldFrames {
        HeldFrames { held: VecDeque::new(), shown: None, shown_by_the_other: None, wait: FIRST_WAIT }
    }
}

impl HeldFrames {
    pub fn hold_until(&mut self, due: Time, prediction: Prediction) {
        self.held.push_back((due, prediction));
    }

    /// `due` is when this node would send it if it were the owner.
    pub fn hold_for_the_owner(&mut self, due: Time, prediction: Prediction) {
        self.wait = LEAST_WAIT.max(self.wait - STEP);
        self.hold_until(due + self.wait, prediction);
    }

    /// The lot's owner has shown a frame, if this node is its deputy, or the other way round.
    pub fn hear_shown(&mut self, frame: Tick) {
        self.shown_by_the_other = Some(frame);
        if self.shown.take_if(|shown| *shown == frame).is_some() {
            self.wait = LONGEST_WAIT.min(self.wait + STEP * STEPS_IF_DOUBLED);
        }
    }

    /// The next that is due `by` then or that the other has shown, and whether the gates still need it. A frame that is
    /// later than the `present` was shown before the schedule restarted.
    pub fn release(&mut self, by: Time, present: Tick) -> Option<(Prediction, bool)> {
        let other = self.shown_by_the_other.filter(|&frame| frame <= present.next());
        let is_needed = |prediction: &Prediction| other < Some(prediction.frame);
        let (_, prediction) = self.held.pop_front_if(|(due, it)| *due <= by || !is_needed(it))?;
        let is_needed = is_needed(&prediction);
        self.shown = is_needed.then_some(prediction.frame);
        Some((prediction, is_needed))
    }

    pub fn next_wake(&self) -> Time {
        self.held.front().map_or(Time::NEVER, |&(due, _)| due)
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::Event;
    use quayside_cluster::protocol::ids::LotId;
    use quayside_wire::TICK;

    use super::*;

    fn prediction(frame: Tick) -> Prediction {
        let event = Event::Sealed { tick: frame };
        Prediction { lot: LotId(0), frame, bodies: Vec::new(), event, ticks: 9, used: Duration::ZERO }
    }

    /// The frames that a deputy sends, if the owner's word comes so long after each of its passes.
    fn sent(word_after: impl Fn(u64) -> Option<Duration>) -> Vec<u64> {
        let mut frames = HeldFrames::default();
        let is_sent = |&nth: &u64| {
            let (frame, ready) = (Tick(nth), Time(0) + TICK * nth as u32);
            frames.hold_for_the_owner(ready, prediction(frame));
            let word = word_after(nth).map(|after| ready + after);
            let before = frames.release(word.unwrap_or(ready + LONGEST_WAIT), frame);
            word.inspect(|_| frames.hear_shown(frame));
            before.or_else(|| frames.release(ready, frame)).expect("it is due, or has been shown").1
        };
        (0..300).filter(is_sent).collect()
    }

    #[test]
    fn a_deputy_sends_just_the_frames_that_a_stalled_owner_does_not() {
        assert_eq!(sent(|nth| (!(100..103).contains(&nth)).then_some(LEAST_WAIT / 2)), [100, 101, 102]);
    }

    #[test]
    fn an_owner_that_is_always_a_little_late_has_few_of_its_frames_sent_twice() {
        let sent = sent(|_| Some(3 * LEAST_WAIT));
        assert!(sent.iter().filter(|&&nth| nth >= 100).count() <= 21, "{sent:?}");
    }
}
