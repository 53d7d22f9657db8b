//! Keeps one ticket from holding a seat, with its allowances, on every thread of every gate (P11).
//!
//! Each thread names its players once in a roll, so the control leader can count a player's seats. None of it is logged.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::timeouts::{ROLL_EVERY_SWEEPS, SWEEP_EVERY};
use quayside_wire::{PlayerId, Time};
use rustc_hash::FxHashMap;

/// At a gate and its partner, the two that these are replacing, and two that have just been given up.
const MOST_SEATS: usize = 6;
/// A seat counts until its thread's next roll is overdue. Any less, and seats could take turns at being counted.
const COUNTED_FOR: Duration = SWEEP_EVERY.saturating_mul(ROLL_EVERY_SWEEPS as u32 + 1);
/// Whoever has had too many is given a new one only so often, for so long, or they would take them all again.
const RATION_EVERY: Duration = Duration::from_secs(5);
const RATIONED_FOR: Duration = Duration::from_secs(60);

/// A gate, and one of its threads. That has one seat at most for each player.
type Thread = (Address, u8);

#[derive(Debug, Default)]
pub struct Seats {
    tables: BTreeMap<u8, Table>,
    next_sweep: Time,
    swept: u8,
}

/// One of 256. They are swept in turn, and grow one by one, so that no turn visits the whole crowd.
#[derive(Debug, Default)]
struct Table {
    /// Each with until when it counts.
    seats: FxHashMap<PlayerId, [(Option<Thread>, Time); MOST_SEATS]>,
    rations: FxHashMap<PlayerId, Ration>,
}

fn table_of(player: PlayerId) -> u8 {
    (player.0 % 256) as u8
}

#[derive(Debug, Default)]
struct Ration {
    next_seat: Time,
    ends: Time,
}

impl Seats {
    /// Counts a seat that a roll has named. Returns whether the player may keep it.
    pub fn count(&mut self, now: Time, player: PlayerId, thread: Thread) -> bool {
        if now >= self.next_sweep {
            (self.next_sweep, self.swept) = (now + COUNTED_FOR / 256, self.swept.wrapping_add(1));
            let table = self.tables.entry(self.swept).or_default();
            table.seats.retain(|_, seats| seats.iter().any(|&(_, until)| now < until));
            table.rations.retain(|_, ration| now < ration.ends);
        }
        let table = self.tables.entry(table_of(player)).or_default();
        let seats = table.seats.entry(player).or_default();
        let own = seats.iter().position(|&(holder, _)| holder == Some(thread));
        let place = own.or_else(|| seats.iter().position(|&(_, until)| now >= until));
        match place {
            Some(place) => seats[place] = (Some(thread), now + COUNTED_FOR),
            None => table.rations.entry(player).or_default().ends = now + RATIONED_FOR,
        }
        place.is_some()
    }

    /// Those whose rolls have lately named the player.
    pub fn gates_of(&self, player: PlayerId) -> impl Iterator<Item = Address> + use<> {
        let seats = self.tables.get(&table_of(player)).and_then(|table| table.seats.get(&player));
        seats.copied().into_iter().flatten().filter_map(|(thread, _)| Some(thread?.0))
    }

    /// Whether a player's hello is to be answered now. Its gate asks again.
    pub fn may_ask(&mut self, now: Time, player: PlayerId) -> bool {
        let table = self.tables.entry(table_of(player)).or_default();
        let Some(ration) = table.rations.get_mut(&player).filter(|it| now < it.ends) else { return true };
        // Or each ration would be a seventh seat until its thread's next roll.
        if table.seats.get(&player).is_some_and(|seats| seats.iter().all(|&(_, until)| now < until)) {
            return false;
        }
        let is_due = now >= ration.next_seat;
        if is_due {
            ration.next_seat = now + RATION_EVERY;
        }
        is_due
    }
}
