//! Which final ticks one player has been sent, and which it is still owed.
//!
//! Ticks may come in any order, more than once, and from more than one gate. The first copy counts, and on a fleet that need
//! not be the first to reach the bot: a partner's is read on the partner's machine and relayed. So each receipt stays open for a while.

use quayside_wire::Time;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::{Watch, millis_between};
use crate::bots::prefetch::prefetch;
use crate::record::{MOST_BEHIND, Receipt, SENT_WITHIN};

/// A tick that is this far behind the newest is taken never to come. It is over four seconds late by then.
const WINDOW: u64 = u128::BITS as u64;
/// A relay that is later than so many ticks has voided the run.
const OPEN_TICKS: u64 = 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Receipts {
    /// The oldest tick in the window, and a bit for it and each later one that has come.
    oldest: Tick,
    received: u128,
    /// The player is owed every tick from this one on. None while it is owed nothing.
    owed_from: Option<Tick>,
    /// When it stopped being owed new ones, until those that were overdue then have been settled.
    stopped: Option<Time>,
    /// Those of owed ticks that are not in the record yet, by the tick's remainder.
    open: Box<[Option<(Tick, Receipt)>; OPEN_TICKS as usize]>,
}

impl Receipts {
    pub fn is_owed(&self) -> bool {
        self.owed_from.is_some() && self.stopped.is_none()
    }

    /// From the first tick that starts after `now`, but none before the body's first.
    pub fn start(&mut self, now: Time, body_since: Tick, watch: &mut Watch) {
        self.settle(now, watch);
        let first = watch.tick_at(now).next().max(body_since);
        self.slide_to(first - WINDOW / 2);
        self.owed_from = Some(first);
    }

    /// Ticks that are not overdue are no longer owed. One that is may have come all the same, and be unread or with a relay, as when
    /// the bot's machine has just stood still. So it is given up only once a relay that still had it would have voided the run.
    pub fn stop(&mut self, now: Time, watch: &mut Watch) {
        if self.owed_from.is_some() && now >= *self.stopped.get_or_insert(now) + MOST_BEHIND {
            self.settle(now, watch);
        }
    }

    /// Whatever was overdue when it stopped will now never come.
    pub fn settle(&mut self, now: Time, watch: &mut Watch) {
        self.give_up_before(watch.tick_at(now - SENT_WITHIN).next(), now, watch);
        (self.owed_from, self.stopped) = (None, None);
        self.open.iter_mut().filter_map(Option::take).for_each(|open| close(open, watch));
    }

    /// Says whether this is the first copy of the tick.
    pub fn receive(&mut self, now: Time, tick: Tick, gate: u16, watch: &mut Watch) -> bool {
        if tick < self.oldest {
            return false;
        }
        if tick.since(self.oldest) >= WINDOW {
            let oldest = tick - (WINDOW - 1);
            self.give_up_before(oldest, now, watch);
            self.slide_to(oldest);
        }
        let bit = 1 << tick.since(self.oldest);
        let is_first = self.received & bit == 0;
        self.received |= bit;
        let is_owed = self.owes(tick, watch);
        let copy = Receipt::of_copy(gate, watch.packet_arrived, now);
        match &mut self.open[(tick.0 % OPEN_TICKS) as usize] {
            Some((open, receipt)) if *open == tick => *receipt = receipt.join(copy),
            place if is_first && is_owed => {
                place.replace((tick, copy)).into_iter().for_each(|it| close(it, watch))
            }
            _ => {}
        }
        is_first
    }

    pub fn prefetch(&self, tick: Tick) {
        prefetch(&self.open[(tick.0 % OPEN_TICKS) as usize]);
    }

    pub fn owes(&self, tick: Tick, watch: &Watch) -> bool {
        self.owed_from.is_some_and(|first| first <= tick)
            && self.stopped.is_none_or(|stopped| tick <= watch.tick_at(stopped - SENT_WITHIN))
    }

    fn has(&self, tick: Tick) -> bool {
        tick.since(self.oldest) < WINDOW && self.received >> tick.since(self.oldest) & 1 == 1
    }

    fn give_up_before(&mut self, end: Tick, now: Time, watch: &mut Watch) {
        let Some(first) = self.owed_from else { return };
        let end = self.stopped.map_or(end, |stopped| end.min(watch.tick_at(stopped - SENT_WITHIN).next()));
        let now = self.stopped.unwrap_or(now);
        // No gate can be that far ahead of the schedule. One that says so must not keep us counting.
        let ticks = (first.max(self.oldest).0..end.min(watch.tick_at(now)).0).map(Tick);
        ticks
            .filter(|&tick| !self.has(tick))
            .for_each(|tick| watch.deliveries.entry(tick).or_default().skip(now));
    }

    fn slide_to(&mut self, oldest: Tick) {
        let by = oldest.since(self.oldest);
        self.received = if by < WINDOW { self.received >> by } else { 0 };
        self.oldest = self.oldest.max(oldest);
    }
}

fn close((tick, receipt): (Tick, Receipt), watch: &mut Watch) {
    watch.deliveries.entry(tick).or_default().receive(receipt);
    let age_ms = millis_between(watch.start_of(tick), receipt.read());
    watch.belated_at(receipt.read()).final_age_ms.record(age_ms);
}
