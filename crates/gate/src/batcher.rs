//! Gathers the inputs of all of a gate's frontends into one stream of batches for each replica. A shard's leader
//! hears from every gate, and pays for each packet.
//!
//! It logs what it has four times in a tick, so while inputs keep coming, batches leave on a *beat* just before each of those
//! times. Inputs whose window is closing leave with a *last call*. Busy frontends look for packets just before both.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::protocol::message::{Submit, Submitted};
use quayside_cluster::timeouts::{GATHER_FOR, GRACE, LAST_CALL, ON_ITS_WAY_FOR};
use quayside_cluster::{Address, Message};
use quayside_wire::{INPUT_WINDOW, Schedule, TICK, Time};
use quayside_world::Tick;

use super::Out;

const BEATS_IN_A_TICK: u32 = 4;
/// What a busy frontend takes to read all that has come since its last look.
const READ_WITHIN: Duration = Duration::from_micros(1_500);
/// Well within what a gate may send in one message.
const MOST_INPUTS: usize = 16_384;

/// All replicas' batches leave together, in one wake.
#[derive(Debug, Default)]
pub struct Batcher {
    batches: BTreeMap<Address, Vec<Submitted>>,
    /// None once a beat has found nothing.
    leaves: Option<Time>,
    /// These have inputs that have missed their last call, and leave at once. They take no other batch along: such inputs
    /// are mostly resends, and one slow shard would multiply the packets of all.
    overdue: BTreeSet<Address>,
}

/// When a busy frontend, which last looked for packets at `last`, should look again.
pub fn next_look(last: Time, schedule: Schedule) -> Time {
    let closes = schedule.window_closes(first_open(last, schedule));
    let last_looks = [closes - LAST_CALL, closes].into_iter().filter(|&look| look > last);
    last_looks.fold(next_beat(last + READ_WITHIN, schedule) - READ_WITHIN, Time::min)
}

fn next_beat(after: Time, schedule: Schedule) -> Time {
    let first = schedule.window_closes(first_open(after, schedule) - 1) + GRACE - ON_ITS_WAY_FOR;
    let beats = (0..=BEATS_IN_A_TICK).map(|nth| first + TICK * nth / BEATS_IN_A_TICK);
    // None is so near only before the schedule's first ticks.
    beats.filter(|&beat| beat > after).fold(after + TICK / BEATS_IN_A_TICK, Time::min)
}

/// The first tick whose window closes after this time.
fn first_open(time: Time, schedule: Schedule) -> Tick {
    schedule.tick_at(time - INPUT_WINDOW).next()
}

/// The earliest tick of any input that a frontend has `said`, unless it has said anything that should not wait for a batch.
pub fn can_join_a_batch(said: &Out) -> Option<Tick> {
    said.messages.iter().try_fold(Tick(u64::MAX), |earliest, (_, message)| match message {
        Message::Submit(submit) => Some(most_urgent(submit).map_or(earliest, |tick| tick.min(earliest))),
        Message::Heard(_) => Some(earliest),
        _ => None,
    })
}

fn most_urgent(submit: &Submit) -> Option<Tick> {
    submit
        .inputs
        .iter()
        .filter(|submitted| submitted.objection.is_none())
        .map(|submitted| submitted.tick)
        .min()
}

impl Batcher {
    pub fn add(&mut self, now: Time, to: Address, submit: Submit, schedule: Schedule) {
        let leaves = self.leaves.get_or_insert(now + GATHER_FOR);
        if let Some(closes) = most_urgent(&submit).map(|tick| schedule.window_closes(tick)) {
            let first_call = closes - LAST_CALL + GATHER_FOR;
            match [first_call, closes + GATHER_FOR].into_iter().find(|&call| now <= call) {
                Some(call) => *leaves = call.min(*leaves),
                None => _ = self.overdue.insert(to),
            }
        }
        self.batches.entry(to).or_default().extend(submit.inputs);
    }

    pub fn wake(&mut self, now: Time, schedule: Schedule, out: &mut Out) {
        if now < self.next_wake() {
            return;
        }
        let (overdue, all_leave) =
            (std::mem::take(&mut self.overdue), self.leaves.is_some_and(|it| now >= it));
        if all_leave {
            self.leaves = (!self.batches.is_empty()).then(|| next_beat(now, schedule));
        }
        for (to, mut inputs) in self.batches.extract_if(.., |to, _| all_leave || overdue.contains(to)) {
            while inputs.len() > MOST_INPUTS {
                out.send(to, Submit { inputs: inputs.drain(..MOST_INPUTS).collect() });
            }
            out.send(to, Submit { inputs });
        }
    }

    /// The first tick whose inputs would not make the next batch leave sooner.
    pub fn takes_from(&self, schedule: Schedule) -> Option<Tick> {
        Some(first_open(self.leaves? + LAST_CALL - GATHER_FOR, schedule))
    }

    pub fn next_wake(&self) -> Time {
        if self.overdue.is_empty() { self.leaves.unwrap_or(Time::NEVER) } else { Time::default() }
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
    use quayside_cluster::protocol::ids::Epoch;
    use quayside_world::{BodyId, Input, InputNumber, Intent};

    use super::*;

    #[test]
    fn inputs_that_have_waited_past_their_window_are_not_kept_for_others() {
        let (schedule, tick) = (Schedule { tick: Tick(1), starts: Time(1 << 50) }, Tick(5));
        let input = Input { body: BodyId(1), number: InputNumber(1), intent: Intent::default() };
        let waits = [0, 3].map(|ms| {
            let (mut batcher, now) =
                (Batcher::default(), schedule.window_closes(tick) + Duration::from_millis(ms));
            let submit = Submit {
                inputs: vec![Submitted {
                    tick,
                    input,
                    epoch: Epoch(0),
                    objection: None,
                    and_next: 0,
                    schedule: Default::default(),
                }],
            };
            batcher.add(now, Address::Log(Group::Shard(ShardId(0)), ReplicaId(0)), submit, schedule);
            batcher.next_wake().since(now)
        });
        assert_eq!(waits, [GATHER_FOR, Duration::ZERO]);
    }

    const SCHEDULE: Schedule = Schedule { tick: Tick(1), starts: Time(1 << 50) };

    fn add(batcher: &mut Batcher, now: Time, tick: Tick) {
        let input = Input { body: BodyId(1), number: InputNumber(1), intent: Intent::default() };
        let inputs = vec![Submitted {
            tick,
            input,
            epoch: Epoch(0),
            objection: None,
            and_next: 0,
            schedule: Default::default(),
        }];
        batcher.add(now, Address::Log(Group::Shard(ShardId(0)), ReplicaId(0)), Submit { inputs }, SCHEDULE);
    }

    /// Microseconds after a window has closed, of the batches of one tick, if inputs of this age come all the time.
    fn departures(age: Duration) -> Vec<u64> {
        let (mut batcher, closed, mut left) =
            (Batcher::default(), SCHEDULE.window_closes(Tick(20)), Vec::new());
        for now in (closed.0 - 40_000..closed.0 + 33_300).step_by(100).map(Time) {
            let mut out = Out::default();
            add(&mut batcher, now, first_open(now + INPUT_WINDOW - age, SCHEDULE));
            batcher.wake(now, SCHEDULE, &mut out);
            left.extend(now.0.checked_sub(closed.0).filter(|_| !out.messages.is_empty()));
        }
        left
    }

    #[test]
    fn batches_leave_before_each_entry_and_twice_more_for_a_closing_window() {
        assert_eq!(departures(Duration::from_millis(100)), [5_500, 13_900, 22_200, 30_500]);
        assert_eq!(departures(INPUT_WINDOW), [700, 5_500, 13_900, 22_200, 30_500, 32_100]);
    }

    #[test]
    fn a_busy_frontend_looks_before_each_batch() {
        let closed = SCHEDULE.window_closes(Tick(20));
        let looks = std::iter::successors(Some(closed), |&last| Some(next_look(last, SCHEDULE)));
        let tenths_of_ms = Vec::from_iter(looks.take(8).map(|look| (look.0 - closed.0 + 50) / 100));
        assert_eq!(tenths_of_ms, [0, 40, 123, 207, 290, 313, 333, 373]);
    }

    #[test]
    fn an_input_that_is_brought_with_no_word_leaves_no_later_for_that() {
        for now in (0..400).map(|nth| SCHEDULE.start_of(Tick(20)) + Duration::from_micros(100 * nth)) {
            let mut batcher = Batcher { leaves: Some(next_beat(now, SCHEDULE)), ..Batcher::default() };
            let (leaves, from) = (batcher.next_wake(), batcher.takes_from(SCHEDULE).unwrap());
            add(&mut batcher, now, from);
            assert_eq!(batcher.next_wake(), leaves);
            add(&mut batcher, now, from - 2);
            assert!(batcher.next_wake() < leaves);
        }
    }
}
