//! When a frontend tells the control group who is there.
//!
//! Gates that start together must not do so together: a full house's names would hold the leader up for longer than its followers
//! wait. So each thread has a moment of its own by the venue's clock.

use quayside_cluster::protocol::address::GateId;
use quayside_cluster::timeouts::{ROLL_EVERY_SWEEPS, SWEEP_EVERY};
use quayside_wire::Time;

const EVERY_US: u64 = ROLL_EVERY_SWEEPS * SWEEP_EVERY.as_micros() as u64;
/// From one gate to the next, and from one thread to the next, in thousandths of that. Their multiples fall far apart.
const STEPS: [u64; 2] = [755, 570];

#[derive(Debug)]
pub struct RollCall {
    moment_us: u64,
    pub next: Time,
}

impl RollCall {
    pub fn new(gate: GateId, thread: usize) -> RollCall {
        let thousandths = (u64::from(gate.0) * STEPS[0] + thread as u64 * STEPS[1]) % 1000;
        RollCall { moment_us: thousandths * EVERY_US / 1000, next: Time::NEVER }
    }

    /// If so, it is taken to be done.
    pub fn is_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.next;
        self.next = Time(now.0 + EVERY_US - (now.0 + EVERY_US - self.moment_us) % EVERY_US);
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gates_that_start_together_call_their_rolls_apart_and_each_every_three_seconds() {
        let mut calls = Vec::from_iter(
            (0..48 * 3).map(|it| (RollCall::new(GateId(it / 3), usize::from(it % 3)), Vec::new())),
        );
        let turns = (0..=900).map(|turn| Time((1 << 50) + turn * 10_000));
        let at_once = turns.map(|now| {
            calls.iter_mut().filter_map(|(call, made)| call.is_due(now).then(|| made.push(now.0))).count()
        });
        assert!(at_once.max() <= Some(3));
        for (_, made) in calls {
            assert_eq!(Vec::from_iter(made.windows(2).map(|it| it[1] - it[0])), [EVERY_US; 2]);
        }
    }
}
