//! Copies of inputs that their gates call late, though their ticks are not yet sealed. Another gate may hold a
//! copy that came in time, so the leader decides these only after the seal. While the venue waits there is none,
//! so they are also decided once their windows have long been closed.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::message::Submitted;
use quayside_wire::{INPUT_WINDOW, Schedule, Time};
use quayside_world::{BodyId, InputNumber, Tick};

/// Beyond these, copies are dropped. Their gates send them again.
const MOST_HELD: usize = 1 << 16;
/// From the close of a window. By then a copy that was in time has been sent again, even to a backlogged shard.
const HELD_FOR: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct LateCopies {
    copies: BTreeMap<(Tick, Address, BodyId, InputNumber), Submitted>,
    /// No copy of a tick before this is held.
    first_awaited: Tick,
}

impl LateCopies {
    /// Whether a copy that was in time may yet come, for a tick that is not sealed.
    pub fn awaits(&self, tick: Tick) -> bool {
        tick >= self.first_awaited
    }

    pub fn hold(&mut self, gate: Address, copy: Submitted) {
        if self.copies.len() < MOST_HELD {
            self.copies.insert((copy.tick, gate, copy.input.body, copy.input.number), copy);
        }
    }

    /// Those of the ticks that are sealed or long overdue, by gate.
    pub fn release(
        &mut self,
        now: Time,
        schedule: Option<Schedule>,
        sealed: Tick,
    ) -> BTreeMap<Address, Vec<Submitted>> {
        self.first_awaited = schedule.map_or(Tick::OPENING, |it| it.tick_at(now - INPUT_WINDOW - HELD_FOR));
        let first_held = self.first_awaited.max(sealed.next());
        let mut released = BTreeMap::<_, Vec<_>>::new();
        while let Some(first) = self.copies.first_entry().filter(|first| first.key().0 < first_held) {
            let ((_, gate, ..), copy) = first.remove_entry();
            released.entry(gate).or_default().push(copy);
        }
        released
    }
}
