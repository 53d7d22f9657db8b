//! Inputs for ticks whose time is in doubt. A tick's time is fixed once the control group has sealed it. While that group is
//! overdue, it may yet start the schedule again, and an input that had been accepted for a later tick would be put off by the
//! whole outage. Nobody can tell beforehand, and an answer cannot be taken back. So such inputs wait here to see which it is.
//!
//! In a show that is running, a leader whose clock is wrong only makes them wait for their ticks' seals, and refuses none.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::ids::ScheduleId;
use quayside_cluster::protocol::message::Submitted;
use quayside_wire::{Schedule, Time};
use quayside_world::{BodyId, InputNumber, TICKS_PER_SECOND, Tick};

/// Beyond these, inputs are dropped. Their gates send them again.
const MOST_HELD: usize = 1 << 16;
/// By then its gate has submitted it as late. Those of a long outage must not all be looked at again as it ends.
const HELD_FOR: Duration = Duration::from_secs(2);

/// What a replica knows of the control group.
#[derive(Clone, Copy, Debug)]
pub struct Timetable {
    pub schedule: Option<Schedule>,
    pub sealed: Tick,
}

impl Timetable {
    /// Whether its gate judged the stamp by the schedule that this replica has.
    pub fn has_judged(&self, submitted: &Submitted) -> bool {
        submitted.schedule == self.schedule.map(ScheduleId::of).unwrap_or_default()
    }

    /// Whether an overdue control group is still in the trouble for which it last restarted, as when finality crawls. It will
    /// hardly catch up, and to wait would only make every answer slow.
    pub fn has_just_restarted(&self) -> bool {
        self.schedule.is_some_and(|it| self.sealed < it.tick + TICKS_PER_SECOND)
    }

    /// Unless the control group is overdue, this replica's schedule is the latest, and any other is outdated.
    pub fn is_in_doubt(&self, now: Time, submitted: &Submitted) -> bool {
        let is_overdue = self.schedule.map(|it| now > it.window_closes(self.sealed.next()));
        match self.has_judged(submitted) {
            true => submitted.tick > self.sealed && is_overdue == Some(true),
            false => is_overdue != Some(false),
        }
    }
}

#[derive(Debug, Default)]
pub struct Unscheduled {
    /// Each with when it came.
    inputs: BTreeMap<(Tick, Address, BodyId, InputNumber), (Time, Submitted)>,
}

impl Unscheduled {
    pub fn hold(&mut self, now: Time, gate: Address, one: Submitted) {
        if self.inputs.len() < MOST_HELD {
            self.inputs.entry((one.tick, gate, one.input.body, one.input.number)).or_insert((now, one));
        }
    }

    /// The first of them, as far as they are no longer in doubt, by gate.
    pub fn release(&mut self, now: Time, timetable: Timetable) -> BTreeMap<Address, Vec<Submitted>> {
        let mut released = BTreeMap::<_, Vec<_>>::new();
        while let Some(first) = self.inputs.first_entry() {
            let (gate, (came, one)) = (first.key().1, *first.get());
            if !timetable.is_in_doubt(now, &one) {
                released.entry(gate).or_default().push(one);
            } else if now < came + HELD_FOR {
                break;
            }
            first.remove();
        }
        released
    }
}
