//! One body's inputs, from their stamping to their answers.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::{INPUT_WINDOW, MAX_INPUTS, MAX_LEAD_TICKS, Schedule, Seat, Stamped, Time, Up, Welcome};
use quayside_world::{BodyId, InputNumber, Intent, Tick};

use super::NEVER;
use super::clock::Estimate;

/// A player who is nearer than this always stamps the tick in which they act.
const NEAR: Duration = Duration::from_millis(250);
/// The least time between an input and its repeat. Sooner, and both would often be lost together.
const REPEAT_GAP: Duration = Duration::from_millis(5);
/// For the client's own loop, between a packet being due and leaving.
const SLOTH: Duration = Duration::from_millis(3);
/// An answer that takes this much longer than the round trip has probably been lost, or its input has.
const OVERDUE_AFTER: Duration = Duration::from_millis(60);
const MOST_UNANSWERED: usize = 1_024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acted {
    pub input: Stamped,
    /// By how many ticks it was stamped ahead of the one in which the player acted.
    pub lead: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CannotAct {
    #[error("the player has no body in the venue, or is leaving")]
    Outside,
    #[error("the body's first tick has not started yet")]
    NotYet,
    #[error("too many inputs have no answer; wait until a gate has been reached")]
    Backlogged,
}

#[derive(Clone, Copy, Debug)]
struct Unanswered {
    input: Stamped,
    acted: Duration,
}

#[derive(Debug)]
pub struct Inputs {
    pub body: BodyId,
    pub since: Tick,
    last: Stamped,
    /// By number.
    unanswered: VecDeque<Unanswered>,
    /// Up to here, all have been sent at least once.
    sent: InputNumber,
    /// The last moment at which a repeat of the unsent ones would still be in time.
    last_chance: Duration,
    due: Duration,
}

impl Inputs {
    pub fn new(welcome: &Welcome) -> Inputs {
        Inputs {
            body: welcome.body,
            since: welcome.since,
            last: Stamped { number: welcome.last_input, tick: Tick(0), intent: Intent::default() },
            unanswered: VecDeque::new(),
            sent: welcome.last_input,
            last_chance: NEVER,
            due: NEVER,
        }
    }

    /// A new gate has none of what was sent before.
    pub fn resume(&mut self, now: Duration, welcome: &Welcome) {
        self.last.number = self.last.number.max(welcome.last_input);
        self.sent = InputNumber(0);
        self.due = now;
    }

    pub fn unanswered(&self) -> impl ExactSizeIterator<Item = Stamped> {
        self.unanswered.iter().map(|it| it.input)
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.unanswered.front().map(|it| it.acted)
    }

    pub fn due(&self) -> Duration {
        if self.unanswered.is_empty() { NEVER } else { self.due }
    }

    /// `time` is `now` on the venue's clock.
    pub fn act(
        &mut self,
        (now, time): (Duration, Time),
        schedule: Schedule,
        path: &Estimate,
        intent: Intent,
    ) -> Result<Acted, CannotAct> {
        let present = schedule.tick_at(time);
        if present < self.since {
            return Err(CannotAct::NotYet);
        }
        let number = self.last.number.0.checked_add(1).filter(|_| self.unanswered.len() < MOST_UNANSWERED);
        let number = InputNumber(number.ok_or(CannotAct::Backlogged)?);

        let mut tick = present.max(first_tick_in_reach(time, schedule, path));
        // A newer intent must not apply before an older one, unless the older stamp came of a wrong clock.
        if self.last.tick.0 <= tick.0.saturating_add(MAX_LEAD_TICKS) {
            tick = tick.max(self.last.tick);
        }
        self.last = Stamped { number, tick, intent };
        self.unanswered.push_back(Unanswered { input: self.last, acted: now });

        let spare = schedule.window_closes(tick).since(time + path.longest_way_up + SLOTH);
        self.last_chance = self.last_chance.min(now + spare);
        self.due = now;
        Ok(Acted { input: self.last, lead: tick.0 - present.0 })
    }

    /// Gives the input, unless it has been answered before.
    pub fn answer(&mut self, number: InputNumber) -> Option<Stamped> {
        let at = self.unanswered.binary_search_by_key(&number, |it| it.input.number).ok()?;
        self.unanswered.remove(at).map(|it| it.input)
    }

    /// Repeats nothing of its own accord before `until`.
    pub fn hold_repeats(&mut self, until: Duration) {
        if self.last.number <= self.sent {
            self.due = self.due.max(until);
        }
    }

    /// Appends all the unanswered inputs. If they are too many: the oldest, and those not yet sent.
    pub fn write(&mut self, now: Duration, round_trip: Duration, seat: Seat, out: &mut Vec<u8>) {
        const HALF: usize = MAX_INPUTS / 2;
        let Some(oldest) = self.waiting_since() else { return };
        let count = self.unanswered.len();
        let first_unsent = self.unanswered.partition_point(|it| it.input.number <= self.sent);
        let old = 0..count.min(HALF);
        let new = first_unsent.min(count.saturating_sub(HALF)).max(old.end);
        let new = new..count.min(new + HALF);
        self.sent = self.unanswered[new.end - 1].input.number;
        let inputs = self.unanswered.range(old).chain(self.unanswered.range(new.clone()));
        Up::encode_inputs(seat, self.body, inputs.map(|it| it.input), out);

        // The next input usually comes first and carries these along, so most repeats cost no packet.
        let backoff = (now.saturating_sub(oldest) / 8).clamp(OVERDUE_AFTER, 8 * OVERDUE_AFTER);
        let overdue = (oldest + round_trip + OVERDUE_AFTER).max(now + backoff);
        let rescue = std::mem::replace(&mut self.last_chance, NEVER).max(now + REPEAT_GAP);
        self.due = if new.end < count { now } else { overdue.min(rescue) };
    }
}

/// The first tick whose window a far player can reach, with one repeat in case the input is lost.
fn first_tick_in_reach(time: Time, schedule: Schedule, path: &Estimate) -> Tick {
    if path.surely_beyond < NEAR {
        return Tick(0);
    }
    let arrives = time + REPEAT_GAP + SLOTH + path.longest_way_up;
    Tick(schedule.tick_at(arrives - INPUT_WINDOW).0.saturating_add(1))
}
