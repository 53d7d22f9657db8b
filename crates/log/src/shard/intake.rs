//! Inputs that have reached a leader, and wait for it to decide them.
//!
//! A leader that keeps up empties it in every wake. One that cannot takes a bounded share in each, so that it still seals on
//! time; takes it from every gate alike, so that no one gate can crowd out the others; and serves first the inputs whose ticks
//! are about to be sealed. An input is dropped only once its window has closed, and its gate is about to send it again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::message::Submitted;
use quayside_cluster::timeouts::{BACKLOGGED_AFTER, BACKLOGGED_RESEND_AFTER, SEAL_WAITS_FOR};
use quayside_wire::Time;
use quayside_world::Tick;

use super::MOST_TICKS_AHEAD;

/// Of one gate. Beyond these the oldest go.
const MOST_INPUTS: usize = 1 << 17;
/// So many of the open ticks. One more stall would cost their inputs the seal.
const URGENT_TICKS: u64 = 3;
/// A queue that a stall has swollen gives back all but this much of its memory.
const ROOM_KEPT: usize = 1 << 10;
/// A gate's turn, while others wait.
const INPUTS_IN_A_TURN: usize = 128;
/// So much of a gate's share goes to inputs that can only be answered, as every input must be (P3).
const STALE_ONE_IN: usize = 8;
/// A gate that has sent nothing for this long is not counted.
const GATE_FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Intake {
    gates: BTreeMap<Address, GateQueue>,
    /// Those that have inputs waiting, in the order in which they are served.
    turns: VecDeque<Address>,
    /// Since when a seal that is due has been waiting.
    seal_delayed: Option<Time>,
}

#[derive(Debug, Default)]
struct GateQueue {
    /// In order of arrival. They are sorted only if a wake leaves them over.
    unsorted: VecDeque<Waiting>,
    /// Under [`Tick::OPENING`] are those that could only be refused when they came.
    by_tick: BTreeMap<Tick, VecDeque<Waiting>>,
    len: usize,
    /// So many more that can be accepted go before the next that cannot.
    fresh_first: usize,
    last_sent: Time,
    /// Since when every wake of a leader has left some over, and some that can still be accepted.
    standing: Option<Time>,
    standing_fresh: Option<Time>,
}

/// With when it came.
type Waiting = (Time, Submitted);

impl GateQueue {
    fn sort(&mut self, sealed: Tick) {
        for waiting @ (_, input) in self.unsorted.drain(..) {
            let is_fresh =
                input.objection.is_none() && (1..=MOST_TICKS_AHEAD).contains(&input.tick.since(sealed));
            self.by_tick
                .entry(if is_fresh { input.tick } else { Tick::OPENING })
                .or_default()
                .push_back(waiting);
        }
    }

    /// The oldest input of the earliest tick from this one on.
    fn pop_from(&mut self, first: Tick) -> Option<Waiting> {
        let (&tick, inputs) = self.by_tick.range_mut(first..).next()?;
        let waiting = inputs.pop_front();
        if inputs.is_empty() {
            self.by_tick.remove(&tick);
        }
        waiting
    }

    /// The earliest tick goes first, so nothing is refused that there is time for. Once not all can be prompt, those that have
    /// time to spare give way to the newest. That begins only as the gate is told, which would otherwise take them for lost.
    fn pop_fresh(&mut self, now: Time, sealed: Tick) -> Option<Waiting> {
        let (&first, _) = self.by_tick.range(sealed.next()..).next()?;
        let (&last, _) = self.by_tick.last_key_value()?;
        self.pop_from(if first > sealed + URGENT_TICKS && self.is_backlogged(now) { last } else { first })
    }

    fn pop(&mut self, now: Time, sealed: Tick) -> Option<Submitted> {
        let (_, input) = if self.by_tick.is_empty() {
            self.unsorted.pop_front()
        } else {
            self.sort(sealed);
            let fresh = if self.fresh_first > 0 { self.pop_fresh(now, sealed) } else { None };
            self.fresh_first = self.fresh_first.saturating_sub(1);
            fresh.or_else(|| {
                let stale = self.pop_from(Tick::OPENING)?;
                self.fresh_first = (STALE_ONE_IN - 1) * stale.1.run().weight();
                Some(stale)
            })
        }?;
        self.len -= 1;
        Some(input)
    }

    /// `sealed` is None unless this replica leads.
    fn tidy(&mut self, now: Time, sealed: Option<Tick>) {
        self.sort(sealed.unwrap_or_default());
        self.unsorted.shrink_to(ROOM_KEPT);
        self.by_tick.retain(|_, inputs| {
            while inputs.pop_front_if(|(came, _)| *came + BACKLOGGED_RESEND_AFTER <= now).is_some() {
                self.len -= 1;
            }
            !inputs.is_empty()
        });
        while self.len > MOST_INPUTS {
            self.pop_from(Tick::OPENING);
            self.len -= 1;
        }
        let latest = self.by_tick.last_key_value().map(|(&tick, _)| tick).zip(sealed);
        self.standing = self.standing.or(Some(now)).filter(|_| latest.is_some());
        self.standing_fresh =
            self.standing_fresh.or(Some(now)).filter(|_| latest.is_some_and(|(tick, sealed)| tick > sealed));
    }

    fn is_backlogged(&self, now: Time) -> bool {
        self.standing.is_some_and(|since| now >= since + BACKLOGGED_AFTER)
    }
}

impl Intake {
    pub fn add(&mut self, now: Time, gate: Address, inputs: Vec<Submitted>) {
        let queue = self.gates.entry(gate).or_default();
        if queue.len == 0 && !inputs.is_empty() {
            self.turns.push_back(gate);
        }
        (queue.last_sent, queue.len) = (now, queue.len + inputs.len());
        queue.unsorted.extend(inputs.into_iter().map(|input| (now, input)));
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// The share of the gate whose turn it is, out of the `room` that is left.
    pub fn take(&mut self, now: Time, sealed: Tick, room: usize) -> Option<(Address, Vec<Submitted>)> {
        let share = if self.turns.len() > 1 { room.min(INPUTS_IN_A_TURN) } else { room };
        let gate = self.turns.pop_front_if(|_| room > 0)?;
        let queue = self.gates.get_mut(&gate).expect("a gate that has a turn has a queue");
        let mut inputs = Vec::with_capacity(share.min(queue.len));
        let mut taken = 0;
        while taken < share
            && let Some(input) = queue.pop(now, sealed)
        {
            taken += input.run().weight();
            inputs.push(input);
        }
        self.turns.extend((queue.len > 0).then_some(gate));
        Some((gate, inputs))
    }

    /// Drops what has waited too long, and notes whose inputs are left over.
    pub fn tidy(&mut self, now: Time, sealed: Option<Tick>) {
        self.gates.retain(|_, queue| {
            queue.tidy(now, sealed);
            now < queue.last_sent + GATE_FORGOTTEN_AFTER
        });
        self.turns.retain(|gate| self.gates.get(gate).is_some_and(|queue| queue.len > 0));
    }

    /// Whether a seal that is due should wait for inputs that came before it, as after a stall. It waits only
    /// briefly, only while the leader `is_deciding` them, and not for a gate whose queue does not empty anyway.
    pub fn delays_seal(&mut self, now: Time, is_deciding: bool) -> bool {
        let is_brief = |since: Time| now < since + SEAL_WAITS_FOR;
        let delays = is_deciding
            && is_brief(*self.seal_delayed.get_or_insert(now))
            && self.gates.values().any(|queue| queue.standing_fresh.is_some_and(is_brief));
        self.seal_delayed.take_if(|_| !delays);
        delays
    }

    pub fn is_delaying_a_seal(&self) -> bool {
        self.seal_delayed.is_some()
    }

    /// The gates that send more than they are served.
    pub fn backlogged(&self, now: Time) -> impl Iterator<Item = Address> {
        self.gates.iter().filter(move |(_, queue)| queue.is_backlogged(now)).map(|(&gate, _)| gate)
    }

    /// Whether most gates do. One that floods the log is not enough, as it could then close the doors.
    pub fn is_overloaded(&self, now: Time) -> bool {
        2 * self.backlogged(now).count() > self.gates.len()
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::GateId;
    use quayside_cluster::protocol::ids::Epoch;
    use quayside_cluster::timeouts::GRACE;
    use quayside_wire::{INPUT_WINDOW, Refusal};
    use quayside_world::{BodyId, Input, InputNumber, Intent};

    use super::*;

    const FLOODER: Address = Address::Gate(GateId(0));
    const HONEST: Address = Address::Gate(GateId(1));
    const START: Time = Time(1 << 40);

    fn inputs(numbers: std::ops::Range<u32>, objection: Option<Refusal>) -> Vec<Submitted> {
        inputs_for(Tick(9), numbers, objection)
    }

    fn inputs_for(tick: Tick, numbers: std::ops::Range<u32>, objection: Option<Refusal>) -> Vec<Submitted> {
        let input =
            |number| Input { body: BodyId(1), number: InputNumber(number), intent: Intent::default() };
        numbers
            .map(|it| Submitted {
                tick,
                input: input(it),
                epoch: Epoch(0),
                objection,
                and_next: 0,
                schedule: Default::default(),
            })
            .collect()
    }

    /// One wake of a leader. Returns the numbers that it took from `gate`.
    fn serve(intake: &mut Intake, now: Time, mut room: usize, gate: Address) -> Vec<u32> {
        let mut numbers = Vec::new();
        while let Some((from, inputs)) = intake.take(now, Tick(8), room) {
            room -= inputs.len();
            numbers.extend(inputs.iter().filter(|_| from == gate).map(|it| it.input.number.0));
        }
        intake.tidy(now, Some(Tick(8)));
        numbers
    }

    #[test]
    fn a_gate_that_floods_holds_up_neither_another_gate_nor_the_seals_and_cannot_close_the_doors() {
        let mut intake = Intake::default();
        for now in (0..100).map(|wake| START + Duration::from_millis(2 * wake)) {
            intake.add(now, FLOODER, inputs(0..5_000, None));
            intake.add(now, HONEST, inputs(0..40, None));
            assert_eq!(serve(&mut intake, now, 300, HONEST), Vec::from_iter(0..40));
            assert!(now < START + SEAL_WAITS_FOR || !intake.delays_seal(now, true));
            assert!(!intake.is_overloaded(now));
        }
        assert!(intake.backlogged(START + BACKLOGGED_AFTER).eq([FLOODER]));
        assert_eq!(intake.gates[&FLOODER].len, MOST_INPUTS);
    }

    #[test]
    fn a_seal_waits_for_what_piled_up_in_a_stall_but_not_for_long() {
        let mut intake = Intake::default();
        intake.add(START, HONEST, inputs(0..300, None));
        assert_eq!(serve(&mut intake, START, 100, HONEST), Vec::from_iter(0..100));
        assert!(intake.delays_seal(START, true));
        assert!(!intake.delays_seal(START + SEAL_WAITS_FOR, true));
    }

    #[test]
    fn of_a_backlog_the_closing_ticks_go_first_and_then_the_newest_and_the_late_get_a_share() {
        let mut intake = Intake::default();
        intake.add(START, HONEST, inputs(0..100, Some(Refusal::Late)));
        for (tick, numbers) in [(15, 100..200), (17, 200..204), (11, 300..302), (9, 400..402)] {
            intake.add(START, HONEST, inputs_for(Tick(tick), numbers, None));
        }
        intake.tidy(START, Some(Tick(8)));
        let taken = serve(&mut intake, START + BACKLOGGED_AFTER, 11, HONEST);
        assert_eq!(taken, [0, 400, 401, 300, 301, 200, 201, 202, 1, 203, 100]);
    }

    #[test]
    fn no_input_is_dropped_while_its_window_is_open() {
        let mut intake = Intake::default();
        intake.add(START, HONEST, inputs(0..2, None));
        intake.tidy(START + INPUT_WINDOW + GRACE, Some(Tick(8)));
        assert_eq!(serve(&mut intake, START + INPUT_WINDOW + GRACE, 1, HONEST), [0]);
        intake.tidy(START + BACKLOGGED_RESEND_AFTER, Some(Tick(8)));
        assert!(intake.is_empty());
    }

    #[test]
    fn runs_of_old_inputs_take_an_eighth_of_a_leaders_time_while_timely_ones_wait() {
        let mut intake = Intake::default();
        let runs = inputs(0..500, Some(Refusal::Late)).into_iter().map(|it| Submitted { and_next: 31, ..it });
        intake.add(START, HONEST, runs.chain(inputs(1000..2000, None)).collect());
        intake.tidy(START, Some(Tick(8)));
        let (_, taken) = intake.take(START, Tick(8), 800).unwrap();
        assert_eq!(taken.iter().filter(|it| it.objection.is_none()).count(), 700);
    }
}
