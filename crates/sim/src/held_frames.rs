//! The results of one lot's passes, from when they are ready until the gates are sent them.
//!
//! An owner holds one for a final scene that is about to follow, so that each gate gets both in one packet. A deputy holds each
//! for the owner's word that it has sent its own. See `journal/a-deputy-for-each-owner.md`.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_cluster::timeouts::FATAL_SILENCE;
use quayside_wire::Time;
use quayside_world::Tick;

use super::Prediction;

/// A deputy's wait: for the owner's writes to the gates, and a hop.
const LEAST_WAIT: Duration = Duration::from_millis(4);
/// A new one is often the result of a fault, when packets are scarce.
const FIRST_WAIT: Duration = Duration::from_millis(15);
/// An owner that is silent for longer is replaced.
const LONGEST_WAIT: Duration = FATAL_SILENCE;
/// A frame that both have sent lengthens it by a quarter, and ten frames shorten it by as much. So about one in ten is sent twice at
/// most: an owner whose network is merely full must not have its deputy fill another.
const IF_DOUBLED: f32 = 1.25;
const EACH_FRAME: f32 = 0.978;
/// The owner's word may come so many frames late.
const REMEMBERED_FRAMES: usize = 16;

pub struct HeldFrames {
    /// Each with when it is due, oldest first.
    held: VecDeque<(Time, Prediction)>,
    /// The last frames that this node has shown, and the last that the other has.
    shown: VecDeque<Tick>,
    shown_by_the_other: Option<Tick>,
    /// A deputy's.
    wait: Duration,
}

impl Default for HeldFrames {
    fn default() -> HeldFrames {
        HeldFrames {
            held: VecDeque::new(),
            shown: VecDeque::new(),
            shown_by_the_other: None,
            wait: FIRST_WAIT,
        }
    }
}

impl HeldFrames {
    pub fn hold_until(&mut self, due: Time, prediction: Prediction) {
        self.held.push_back((due, prediction));
    }

    /// `due` is when this node would send it if it were the owner.
    pub fn hold_for_the_owner(&mut self, due: Time, prediction: Prediction) {
        self.wait = LEAST_WAIT.max(self.wait.mul_f32(EACH_FRAME));
        self.hold_until(due + self.wait, prediction);
    }

    /// The lot's owner has shown a frame, if this node is its deputy, or the other way round.
    pub fn hear_shown(&mut self, frame: Tick) {
        self.shown_by_the_other = Some(frame);
        if self.shown.contains(&frame) {
            self.wait = LONGEST_WAIT.min(self.wait.mul_f32(IF_DOUBLED));
        }
    }

    /// The next that is due `by` then or that the other has shown, and whether the gates still need it. A frame that is
    /// later than the `present` was shown before the schedule restarted.
    pub fn release(&mut self, by: Time, present: Tick) -> Option<(Prediction, bool)> {
        let other = self.shown_by_the_other.filter(|&frame| frame <= present.next());
        let is_needed = |prediction: &Prediction| other < Some(prediction.frame);
        let (_, prediction) = self.held.pop_front_if(|(due, it)| *due <= by || !is_needed(it))?;
        let is_needed = is_needed(&prediction);
        if is_needed {
            self.shown.truncate(REMEMBERED_FRAMES - 1);
            self.shown.push_front(prediction.frame);
        }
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

    use super::*;

    fn prediction(frame: Tick) -> Prediction {
        let event = Event::Sealed { tick: frame };
        Prediction {
            lot: LotId(0),
            strip: crate::Strip::WHOLE,
            frame,
            bodies: Vec::new(),
            event,
            ticks: 9,
            used: Duration::ZERO,
        }
    }

    /// The frames that a deputy sends, if the owner's word comes so long after each of its passes.
    fn sent(word_after: impl Fn(u64) -> Option<Duration>) -> Vec<u64> {
        let (mut frames, mut sent) = (HeldFrames::default(), Vec::new());
        let ready = |nth: u64| Duration::from_millis(33 * nth);
        for now in (0..10_200).map(Duration::from_millis) {
            for nth in 0..300 {
                if ready(nth) == now {
                    frames.hold_for_the_owner(Time(0) + now, prediction(Tick(nth)));
                } else if word_after(nth).is_some_and(|after| ready(nth) + after == now) {
                    frames.hear_shown(Tick(nth));
                }
            }
            while let Some((prediction, is_needed)) = frames.release(Time(0) + now, Tick(300)) {
                sent.extend(is_needed.then_some(prediction.frame.0));
            }
        }
        sent
    }

    #[test]
    fn a_deputy_sends_just_the_frames_that_a_stalled_owner_does_not() {
        assert_eq!(sent(|nth| (!(100..103).contains(&nth)).then_some(LEAST_WAIT / 2)), [100, 101, 102]);
    }

    #[test]
    fn an_owner_that_is_always_late_has_few_of_its_frames_sent_twice() {
        for late_ms in [12, 80] {
            let sent = sent(|_| Some(Duration::from_millis(late_ms)));
            assert!(sent.iter().filter(|&&nth| nth >= 100).count() <= 22, "{late_ms} ms: {sent:?}");
        }
    }
}
