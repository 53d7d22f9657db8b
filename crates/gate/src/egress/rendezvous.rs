//! A frame holds a provisional tick and a final one, whose views come at different moments. A round starts on the later of
//! the two that are nearest in time: a final tick that has just missed a round would otherwise wait for all of the next tick.
//! See `journal/the-last-player.md`.

use std::time::Duration;

use quayside_wire::{FINAL_WITHIN, Schedule, TICK, Time};
use quayside_world::Tick;

#[derive(Debug, Default)]
pub struct Rendezvous {
    /// The newest final tick, and how old such ticks have lately been when they came.
    newest: Tick,
    usual_age: Option<Duration>,
    /// The last that came half a tick later than that.
    late: Tick,
    /// The round that is waiting, for which final tick, and until when at most.
    held: Option<(Tick, Tick, Time)>,
}

impl Rendezvous {
    pub fn note_final(&mut self, now: Time, tick: Tick, schedule: Schedule) {
        let age = now.since(schedule.start_of(tick)).min(FINAL_WITHIN);
        self.late = if self.usual_age.is_some_and(|usual| age > usual + TICK / 2) { tick } else { self.late };
        // A stall says little of the next tick.
        let blend = |usual: Duration| (7 * usual + age.min(usual + TICK / 2)) / 8;
        (self.newest, self.usual_age) = (tick, Some(self.usual_age.map_or(age, blend)));
    }

    /// The provisional view of this `round` is ready. Returns the round to start, unless it waits, which it does until `latest` at most.
    pub fn meet(&mut self, now: Time, round: Tick, latest: Time, schedule: Schedule) -> Option<Tick> {
        let next = self.newest.next();
        let is_near =
            |age| (now - TICK / 2..latest.min(now + TICK / 2)).contains(&(schedule.start_of(next) + age));
        let until = if self.usual_age.is_some_and(is_near) { latest.min(now + TICK * 2 / 3) } else { now };
        self.held.get_or_insert((round, next, until));
        let (held, ..) = self.held.take_if(|(_, awaited, until)| self.newest >= *awaited || now >= *until)?;
        // The next view may have come meanwhile, and nobody is to skip a tick for that. After a stall the newest is wanted.
        Some(if round == held.next() { held } else { round })
    }

    /// If a final tick has come late since this one: the age from which such ticks wait for no round.
    pub fn hurry_from(&self, last_offered: Tick) -> Option<Duration> {
        self.usual_age.filter(|_| self.late > last_offered).map(|usual| usual + TICK)
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.held.map(|(.., until)| until)
    }

    /// No round is ready after all, as the gate has become overloaded or the schedule has restarted.
    pub fn call_off(&mut self) {
        self.held = None;
    }
}
