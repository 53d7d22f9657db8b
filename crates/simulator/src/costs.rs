//! Work that grows with the crowd, so that a few dozen players can be too many for a cluster.

use std::time::Duration;

use quayside_cluster::Event;
use quayside_cluster::effort::Used;
use quayside_cluster::timeouts::LOAD_TOLD_EVERY;

/// The default costs nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// Until then all is free.
    pub from: Duration,
    /// To a gate, for each packet that it sends a player. It does nothing else meanwhile.
    pub packet: Duration,
    /// And for each that it reads.
    pub read: Duration,
    /// Each gate has one frontend, which is told how long its packets took and so keeps its turns short, as in a real shell.
    pub is_sliced: bool,
    /// The first gate takes this much longer for each.
    pub first_gates_extra: Duration,
    /// To a sim node, for each body of a lot: in a final lane's step, and in a provisional pass.
    pub step: Duration,
    pub pass: Duration,
    /// See [`quayside_director::LEAST_PLACES`].
    pub least_places: Option<u32>,
}

/// The time that one process has spent.
#[derive(Debug, Default)]
pub struct Account {
    pub used: Used,
    /// Of the lot that it last stepped as the owner.
    bodies: u32,
    /// What a sim node's last pass has used. One that takes a time drawn at random only waits.
    pub last_pass: Duration,
    /// A gate has no turn before this.
    pub busy_until: Duration,
    /// Packets that a gate has read in this turn.
    pub read: u32,
    /// When a gate was last told how busy it is, and what it had used by then.
    told: (Duration, Duration),
}

impl Account {
    pub fn step(&mut self, costs: &Costs, event: &Event) -> Duration {
        let &Event::Stepped { bodies, owner, .. } = event else { return Duration::ZERO };
        self.bodies = if owner { bodies } else { self.bodies };
        costs.step * bodies
    }

    pub fn pass(&self, costs: &Costs) -> Duration {
        costs.pass * self.bodies
    }

    /// A gate has spent this long on a turn's packets. Now and then, returns the share of its time that it has had no rest.
    pub fn send(&mut self, now: Duration, cost: Duration) -> Option<u8> {
        let before = self.used.by_turns;
        (self.busy_until, self.used.by_turns) = (now + cost, before + cost);
        let (then, used) = self.told;
        (now >= then + LOAD_TOLD_EVERY).then(|| {
            self.told = (now, before);
            (100.0 * (before - used).div_duration_f32(now - then)) as u8
        })
    }
}
