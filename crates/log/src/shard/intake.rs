//! Inputs that have reached a leader, and wait for it to decide them.
//!
//! A leader that keeps up empties it in every wake. One that cannot takes a bounded share in each, so that it still seals on
//! time; takes it from every gate alike, so that no one gate can crowd out the others; and prefers the inputs that can still be
//! accepted. What waits too long is dropped, and its gate sends it again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::message::Submitted;
use quayside_cluster::timeouts::{BACKLOGGED_AFTER, INTAKE_KEEPS_FOR, SEAL_WAITS_FOR};
use quayside_wire::Time;
use quayside_world::Tick;

/// In each of a gate's two queues. Beyond these the oldest go.
pub const MOST_INPUTS: usize = 1 << 16;
/// A queue that a stall has swollen gives back all but this much of its memory.
const ROOM_KEPT: usize = 1 << 10;
/// A gate's turn, while others wait.
const INPUTS_IN_A_TURN: usize = 128;
/// So many of a gate's places go to inputs that can only be answered, as every input must be (P3).
const STALE_ONE_IN: u32 = 8;
/// A gate that has sent nothing for this long is not counted.
const GATE_FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Intake {
    gates: BTreeMap<Address, GateQueues>,
    /// Those that have inputs waiting, in the order in which they are served.
    turns: VecDeque<Address>,
    /// Since when a seal that is due has been waiting.
    seal_delayed: Option<Time>,
}

#[derive(Debug, Default)]
struct GateQueues {
    /// For ticks that were still open when they came.
    fresh: Queue,
    stale: Queue,
    taken: u32,
    last_sent: Time,
}

#[derive(Debug, Default)]
struct Queue {
    /// Each with when it came.
    inputs: VecDeque<(Time, Submitted)>,
    /// Since when every wake of a leader has left some behind.
    standing: Option<Time>,
}

impl Queue {
    fn push(&mut self, now: Time, input: Submitted) {
        if self.inputs.len() == MOST_INPUTS {
            self.inputs.pop_front();
        }
        self.inputs.push_back((now, input));
    }

    /// Once not all can be served, the newest go first. In order of arrival, every one would be late. That begins only as the
    /// gate is told, which would otherwise take the older ones for lost.
    fn pop(&mut self, now: Time) -> Option<Submitted> {
        let is_backlog = self.has_stood_for(BACKLOGGED_AFTER, now);
        if is_backlog { self.inputs.pop_back() } else { self.inputs.pop_front() }.map(|(_, input)| input)
    }

    fn has_stood_for(&self, span: Duration, now: Time) -> bool {
        self.standing.is_some_and(|since| now >= since + span)
    }

    fn tidy(&mut self, now: Time, leads: bool) {
        while self.inputs.pop_front_if(|(came, _)| *came + INTAKE_KEEPS_FOR <= now).is_some() {}
        self.standing = self.standing.or(Some(now)).filter(|_| leads && !self.inputs.is_empty());
        if self.inputs.is_empty() {
            self.inputs.shrink_to(ROOM_KEPT);
        }
    }
}

impl GateQueues {
    fn len(&self) -> usize {
        self.fresh.inputs.len() + self.stale.inputs.len()
    }

    fn pop(&mut self, now: Time) -> Option<Submitted> {
        self.taken = (self.taken + 1) % STALE_ONE_IN;
        let GateQueues { fresh, stale, .. } = self;
        let (first, second) = if self.taken == 0 { (stale, fresh) } else { (fresh, stale) };
        first.pop(now).or_else(|| second.pop(now))
    }

    fn is_backlogged(&self, now: Time) -> bool {
        [&self.fresh, &self.stale].iter().any(|queue| queue.has_stood_for(BACKLOGGED_AFTER, now))
    }
}

impl Intake {
    pub fn add(&mut self, now: Time, gate: Address, inputs: Vec<Submitted>, sealed: Tick) {
        let queues = self.gates.entry(gate).or_default();
        if queues.len() == 0 && !inputs.is_empty() {
            self.turns.push_back(gate);
        }
        queues.last_sent = now;
        for input in inputs {
            let is_fresh = input.objection.is_none() && input.tick > sealed;
            if is_fresh { &mut queues.fresh } else { &mut queues.stale }.push(now, input);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// The share of the gate whose turn it is, out of the `room` that is left.
    pub fn take(&mut self, now: Time, room: usize) -> Option<(Address, Vec<Submitted>)> {
        let share = if self.turns.len() > 1 { room.min(INPUTS_IN_A_TURN) } else { room };
        let gate = self.turns.pop_front_if(|_| room > 0)?;
        let queues = self.gates.get_mut(&gate).expect("a gate that has a turn has queues");
        let mut inputs = Vec::with_capacity(share.min(queues.len()));
        let mut taken = 0;
        while taken < share
            && let Some(input) = queues.pop(now)
        {
            taken += input.run().weight();
            inputs.push(input);
        }
        self.turns.extend((queues.len() > 0).then_some(gate));
        Some((gate, inputs))
    }

    /// Drops what has waited too long, and notes whose inputs are left over.
    pub fn tidy(&mut self, now: Time, leads: bool) {
        self.gates.retain(|_, queues| {
            [&mut queues.fresh, &mut queues.stale].into_iter().for_each(|queue| queue.tidy(now, leads));
            now < queues.last_sent + GATE_FORGOTTEN_AFTER
        });
        self.turns.retain(|gate| self.gates.get(gate).is_some_and(|queues| queues.len() > 0));
    }

    /// Whether a seal that is due should wait for inputs that came before it, as after a stall. It waits only
    /// briefly, only while the leader `is_deciding` them, and not for a gate whose queue does not empty anyway.
    pub fn delays_seal(&mut self, now: Time, is_deciding: bool) -> bool {
        let is_brief = |since: Time| now < since + SEAL_WAITS_FOR;
        let delays = is_deciding
            && is_brief(*self.seal_delayed.get_or_insert(now))
            && self.gates.values().any(|queues| queues.fresh.standing.is_some_and(is_brief));
        self.seal_delayed.take_if(|_| !delays);
        delays
    }

    pub fn is_delaying_a_seal(&self) -> bool {
        self.seal_delayed.is_some()
    }

    /// The gates that send more than they are served.
    pub fn backlogged(&self, now: Time) -> impl Iterator<Item = Address> {
        self.gates.iter().filter(move |(_, queues)| queues.is_backlogged(now)).map(|(&gate, _)| gate)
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
    use quayside_wire::Refusal;
    use quayside_world::{BodyId, Input, InputNumber, Intent};

    use super::*;

    const FLOODER: Address = Address::Gate(GateId(0));
    const HONEST: Address = Address::Gate(GateId(1));
    const START: Time = Time(1 << 40);

    fn inputs(numbers: std::ops::Range<u32>, objection: Option<Refusal>) -> Vec<Submitted> {
        let input =
            |number| Input { body: BodyId(1), number: InputNumber(number), intent: Intent::default() };
        numbers
            .map(|it| Submitted {
                tick: Tick(9),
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
        while let Some((from, inputs)) = intake.take(now, room) {
            room -= inputs.len();
            numbers.extend(inputs.iter().filter(|_| from == gate).map(|it| it.input.number.0));
        }
        intake.tidy(now, true);
        numbers
    }

    #[test]
    fn a_gate_that_floods_holds_up_neither_another_gate_nor_the_seals_and_cannot_close_the_doors() {
        let mut intake = Intake::default();
        for now in (0..100).map(|wake| START + Duration::from_millis(2 * wake)) {
            intake.add(now, FLOODER, inputs(0..5_000, None), Tick(8));
            intake.add(now, HONEST, inputs(0..40, None), Tick(8));
            assert_eq!(serve(&mut intake, now, 300, HONEST), Vec::from_iter(0..40));
            assert!(now < START + SEAL_WAITS_FOR || !intake.delays_seal(now, true));
            assert!(!intake.is_overloaded(now));
        }
        assert!(intake.backlogged(START + BACKLOGGED_AFTER).eq([FLOODER]));
        assert_eq!(intake.gates[&FLOODER].len(), MOST_INPUTS - 260);
    }

    #[test]
    fn a_seal_waits_for_what_piled_up_in_a_stall_but_not_for_long() {
        let mut intake = Intake::default();
        intake.add(START, HONEST, inputs(0..300, None), Tick(8));
        assert_eq!(serve(&mut intake, START, 100, HONEST), Vec::from_iter(0..100));
        assert!(intake.delays_seal(START, true));
        assert!(!intake.delays_seal(START + SEAL_WAITS_FOR, true));
    }

    #[test]
    fn of_a_backlog_the_newest_go_first_and_those_that_can_only_be_refused_get_a_share() {
        let mut intake = Intake::default();
        intake.add(START, HONEST, inputs(0..100, Some(Refusal::Late)), Tick(8));
        intake.add(START, HONEST, inputs(100..200, None), Tick(8));
        intake.tidy(START, true);
        let taken = serve(&mut intake, START + BACKLOGGED_AFTER, 8, HONEST);
        assert_eq!(taken, [199, 198, 197, 196, 195, 194, 193, 99]);
        intake.tidy(START + INTAKE_KEEPS_FOR, true);
        assert!(intake.is_empty());
    }
}
