//! Gates' inputs that have reached a replica's process, and that it has not decoded yet.
//!
//! Whoever drives a replica keeps them here, and hands it only a share in each turn. So no flood of inputs holds up a heartbeat,
//! a seal or any other message. The gates take turns, the newest go first once not all can be read, and what waits too long
//! is dropped. A backlog is not read at all while a seal waits for the replica.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_cluster::protocol::message::{MoreInputs, Submit, Submitted};
use quayside_cluster::timeouts::{BACKLOGGED_AFTER, INTAKE_KEEPS_FOR};
use quayside_cluster::{Address, Message};

/// A turn reads this many times what a wake decides, which is a quarter as much work.
const READ_FOR_EACH_DECIDED: usize = 2;
/// Of one gate. Beyond these the oldest go.
const MOST_INPUTS: usize = 1 << 17;

/// What is left of one [`Submit`], in whatever form it came.
pub trait UnreadInputs {
    fn left(&self) -> usize;

    /// Moves the next `count` to `inputs`.
    fn read(&mut self, count: usize, inputs: &mut Vec<Submitted>);
}

impl UnreadInputs for Submit {
    fn left(&self) -> usize {
        self.inputs.len()
    }

    fn read(&mut self, count: usize, inputs: &mut Vec<Submitted>) {
        inputs.extend(self.inputs.drain(..count));
    }
}

/// Its times are those of any clock that never runs backwards.
#[derive(Debug)]
pub struct Unread<T> {
    in_a_turn: usize,
    /// The last turn left some unread.
    has_backlog: bool,
    is_pressed: bool,
    gates: BTreeMap<Address, Queue<T>>,
    /// Those that have a queue, in the order in which they are read.
    turns: VecDeque<Address>,
}

#[derive(Debug)]
struct Queue<T> {
    /// Each with when it came.
    submits: VecDeque<(Duration, T)>,
    inputs: usize,
}

impl<T: UnreadInputs> Queue<T> {
    fn drop_oldest_while(&mut self, is_dropped: impl Fn(Duration, usize) -> bool) {
        while let Some((_, dropped)) = self.submits.pop_front_if(|(came, _)| is_dropped(*came, self.inputs)) {
            self.inputs -= dropped.left();
        }
    }

    fn read(&mut self, now: Duration, most: usize) -> Vec<Submitted> {
        let mut inputs = Vec::with_capacity(most.min(self.inputs));
        while let Some(&(oldest, _)) = self.submits.front().filter(|_| inputs.len() < most) {
            let next = if now >= oldest + BACKLOGGED_AFTER { self.submits.len() - 1 } else { 0 };
            let (_, submit) = &mut self.submits[next];
            let count = submit.left().min(most - inputs.len());
            submit.read(count, &mut inputs);
            self.inputs -= count;
            if submit.left() == 0 {
                self.submits.remove(next);
            }
        }
        inputs
    }
}

impl<T: UnreadInputs> Unread<T> {
    /// For a replica that decides so many `inputs_in_a_wake`.
    pub fn new(inputs_in_a_wake: usize) -> Unread<T> {
        let in_a_turn = READ_FOR_EACH_DECIDED * inputs_in_a_wake;
        Unread {
            in_a_turn,
            has_backlog: false,
            is_pressed: false,
            gates: BTreeMap::new(),
            turns: VecDeque::new(),
        }
    }

    /// Whether the next turn should come at once.
    pub fn is_due(&self) -> bool {
        !self.turns.is_empty() && !self.is_held()
    }

    /// Takes the replica's [word](quayside_cluster::Part::is_pressed) after each turn.
    pub fn set_pressed(&mut self, is_pressed: bool) {
        self.is_pressed = is_pressed;
    }

    fn is_held(&self) -> bool {
        self.is_pressed && self.has_backlog
    }

    pub fn add(&mut self, now: Duration, gate: Address, submit: T) {
        let queue = self.gates.entry(gate).or_insert_with(|| {
            self.turns.push_back(gate);
            Queue { submits: VecDeque::new(), inputs: 0 }
        });
        queue.inputs += submit.left();
        queue.submits.push_back((now, submit));
        queue.drop_oldest_while(|_, inputs| inputs > MOST_INPUTS);
    }

    /// Adds one turn's share to `inbox`, and word of each gate that has more.
    pub fn read(&mut self, now: Duration, inbox: &mut Vec<(Address, Message)>) {
        self.turns.retain(|gate| {
            let queue = self.gates.get_mut(gate).expect("a gate that has a turn has a queue");
            queue.drop_oldest_while(|came, _| now >= came + INTAKE_KEEPS_FOR);
            !queue.submits.is_empty() || self.gates.remove(gate).is_none()
        });
        let mut room = if self.is_held() { 0 } else { self.in_a_turn };
        while let Some(gate) = self.turns.pop_front_if(|_| room > 0) {
            let queue = self.gates.get_mut(&gate).expect("a gate that has a turn has a queue");
            let inputs = queue.read(now, room.div_ceil(self.turns.len() + 1));
            room -= inputs.len();
            if queue.submits.is_empty() {
                self.gates.remove(&gate);
            } else {
                self.turns.push_back(gate);
            }
            inbox.extend((!inputs.is_empty()).then(|| (gate, Submit { inputs }.into())));
        }
        self.has_backlog = !self.turns.is_empty();
        inbox.extend(self.turns.iter().map(|&gate| (gate, MoreInputs.into())));
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::GateId;
    use quayside_cluster::protocol::ids::Epoch;
    use quayside_world::{BodyId, Input, InputNumber, Intent, Tick};

    use super::*;

    fn submit(numbers: std::ops::Range<u32>) -> Submit {
        let input =
            |number| Input { body: BodyId(1), number: InputNumber(number), intent: Intent::default() };
        let submitted = |it| Submitted {
            tick: Tick(9),
            input: input(it),
            epoch: Epoch(0),
            objection: None,
            and_next: 0,
            schedule: Default::default(),
        };
        Submit { inputs: numbers.map(submitted).collect() }
    }

    fn read(unread: &mut Unread<Submit>, now: Duration) -> Vec<u32> {
        let mut inbox = Vec::new();
        unread.read(now, &mut inbox);
        let inputs = inbox
            .into_iter()
            .flat_map(|(_, it)| if let Message::Submit(it) = it { it.inputs } else { Vec::new() });
        inputs.map(|it| it.input.number.0).collect()
    }

    #[test]
    fn a_replica_that_a_seal_waits_for_reads_what_is_new_but_no_backlog() {
        let (gate, mut unread) = (Address::Gate(GateId(0)), Unread::new(1));
        unread.set_pressed(true);
        unread.add(Duration::ZERO, gate, submit(0..4));
        assert_eq!(read(&mut unread, Duration::ZERO), [0, 1]);
        assert!(!unread.is_due() && read(&mut unread, Duration::ZERO).is_empty());
        unread.set_pressed(false);
        assert!(unread.is_due() && read(&mut unread, Duration::ZERO) == [2, 3]);
    }

    #[test]
    fn a_turn_reads_its_share_of_a_flood_and_holds_up_no_other_gate_nor_what_is_new() {
        let ([flooder, honest], mut unread) = ([0, 1].map(|id| Address::Gate(GateId(id))), Unread::new(2));
        unread.add(Duration::ZERO, flooder, submit(0..1000));
        unread.add(Duration::ZERO, honest, submit(2000..2001));
        assert_eq!(read(&mut unread, Duration::ZERO), [0, 1, 2000, 2]);

        unread.add(BACKLOGGED_AFTER, flooder, submit(1000..1002));
        assert_eq!(read(&mut unread, BACKLOGGED_AFTER), [1000, 1001, 3, 4]);
        assert!(read(&mut unread, INTAKE_KEEPS_FOR).is_empty() && !unread.is_due());
    }
}
