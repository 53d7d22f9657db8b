//! When frames are sent. In each tick a *round* goes through the players once, as fast as it can: the pictures
//! then stay in the processor's cache. It goes a slice at a time, so that no input or announcement waits long.

use std::time::Duration;

use quayside_wire::{STEPS_PER_METRE, Schedule, Time};
use quayside_world::Tick;

use super::Gate;
use super::draft::Draft;
use super::found::Found;
use super::player::Player;
use super::sight::Show;
use super::strain::Strain;

/// A round starts once every lot has shown its tick, and at the latest this long after the tick starts.
const PATIENCE: Duration = Duration::from_millis(42);
/// So many frames take a millisecond or two.
const MOST_SLICE: usize = 128;
/// On a machine so slow that writing and sending a slice takes longer than this, slices get smaller. The rest
/// of the turn does not count: a rush of handshakes would then leave those who are in with hardly any frames.
const LONGEST_SLICE: Duration = Duration::from_millis(8);
/// The same while players' packets wait to be read. An input that waits is refused, and a frame is only late.
const LONGEST_SLICE_WITH_A_QUEUE: Duration = Duration::from_millis(2);
const A_QUEUE: Duration = Duration::from_millis(8);
const LEAST_SLICE: usize = 8;
/// A scene that comes late is drawn into the round that is under way, but not more often than this.
const REDRAW_AFTER: Duration = Duration::from_millis(8);
/// A player is asked of memory while those before them get their frames.
const WARM_AHEAD: usize = 2;
const SORT_PLAYERS_EVERY: u64 = 30;
const ADD_UP_GRID_EVERY: u64 = 15;

#[derive(Debug, Default)]
pub struct Rounds {
    /// The tick of the round that is under way, or of the last one.
    tick: Tick,
    count: u64,
    under_way: Option<Round>,
    /// The first final tick that any of its players so far is still to be shown.
    needed: Option<Tick>,
    /// How many times slices have been halved.
    halvings: u32,
    /// How long the last packet that was read in this turn had waited.
    pub queue: Duration,
    pub strain: Strain,
    drawn: Time,
    row_steps: u32,
    draft: Draft,
    found: Found,
}

#[derive(Clone, Copy, Debug)]
struct Round {
    started: Time,
    last_slice: Time,
    slots: usize,
    next_slot: usize,
}

impl Rounds {
    /// The last slice has been sent.
    pub fn fit_slices(&mut self, now: Time) {
        let longest = if self.queue > A_QUEUE { LONGEST_SLICE_WITH_A_QUEUE } else { LONGEST_SLICE };
        match self.under_way.map(|round| now.since(round.last_slice)) {
            Some(took) if took > longest && self.slice() > LEAST_SLICE => self.halvings += 1,
            Some(took) if took < longest / 2 => self.halvings = self.halvings.saturating_sub(1),
            _ => {}
        }
        self.queue = Duration::ZERO;
    }

    fn slice(&self) -> usize {
        MOST_SLICE >> self.halvings
    }

    /// How many players may be sent a packet with nothing but answers in this turn. A gate that is behind has
    /// more answers that miss their frame, and sending each alone would put it further behind.
    pub fn most_lone_answers(&self) -> usize {
        let pace = self.under_way.map(|round| self.strain.pace(round.last_slice.since(round.started)));
        if pace.is_none_or(|pace| pace.allows_lone_answers()) { self.slice() } else { 0 }
    }

    /// An overloaded gate rests in every second tick, if it can.
    fn earliest_next(&self) -> Tick {
        self.tick.next() + u64::from(self.strain.is_overloaded())
    }

    fn note_needed(&mut self, tick: Option<Tick>) {
        self.needed = self.needed.into_iter().chain(tick).min();
    }

    pub fn next_wake(&self, schedule: Schedule) -> Time {
        self.under_way.map_or(schedule.start_of(self.earliest_next()) + PATIENCE, |round| round.started)
    }
}

impl Gate {
    pub(super) fn wake_rounds(&mut self, now: Time, schedule: Schedule) {
        if let Some(round) = self.rounds.under_way.filter(|round| round.next_slot == round.slots) {
            self.end_round(now, round);
        }
        let present = schedule.tick_at(now);
        // The schedule has restarted if the present is before the last round.
        self.rounds.tick = self.rounds.tick.min(present);
        let next = self.rounds.earliest_next().max(schedule.tick_at(now - PATIENCE));
        let ready = || now >= schedule.start_of(next) + PATIENCE || self.provisional.has_reached(now, next);
        if self.rounds.under_way.is_none() && next <= present && ready() {
            self.start_round(now, next);
        }
        if let Some(round) = self.rounds.under_way {
            self.send_slice(now, schedule, round);
        }
    }

    fn start_round(&mut self, now: Time, tick: Tick) {
        let rounds = &mut self.rounds;
        if rounds.count.is_multiple_of(SORT_PLAYERS_EVERY) {
            self.players.sort();
        }
        (rounds.tick, rounds.count, rounds.drawn) = (tick, rounds.count + 1, Time::default());
        rounds.under_way =
            Some(Round { started: now, last_slice: now, slots: self.players.order().len(), next_slot: 0 });
        if self.provisional.has_news(tick) {
            self.provisional.pass_the_turn();
        }
        if rounds.count % ADD_UP_GRID_EVERY == 1 {
            self.coarse.add_up(self.finals.latest());
            // Rows suit the usual player: they are half as deep as the geometric mean of what players reach.
            let logs = self.players.iter().map(|player| (player.sight.near.reach as u32 + 1).ilog2());
            let mean = (logs.sum::<u32>() as usize).checked_div(self.players.count());
            rounds.row_steps = mean.map_or(STEPS_PER_METRE, |mean| 1 << mean);
        }
    }

    fn send_slice(&mut self, now: Time, schedule: Schedule, round: Round) {
        let rounds = &mut self.rounds;
        if now >= rounds.drawn + REDRAW_AFTER && self.provisional.has_news(rounds.tick) {
            self.provisional.draw(now, rounds.tick, rounds.row_steps);
            rounds.drawn = now;
        }
        while self.finals.draw_next(now, rounds.row_steps) {}

        let pace = rounds.strain.pace(now.since(round.started));
        let (provisional, finals, coarse) = (&self.provisional, &self.finals, &self.coarse);
        let show = Show { now, schedule, pace, provisional, finals, coarse };
        let end = round.slots.min(round.next_slot + rounds.slice());
        for nth in round.next_slot..end {
            let (slot, soon) = (self.players.order()[nth], self.players.order().get(nth + WARM_AHEAD));
            soon.inspect(|&&soon| self.players.warm(soon, size_of::<Player>()));
            let Some(player) = self.players.at(slot) else { continue };
            player.over_pace = player.traffic.spare(now) == 0;
            if player.hushed {
                rounds.note_needed(player.sight.next_final);
                continue;
            }
            let (was_lost, next_final) = (player.sight.is_lost(), player.sight.next_final);
            rounds.draft.begin(now, player, pace);
            show.choose(player, &mut rounds.draft, &mut rounds.found);
            if rounds.draft.fits(now, player) {
                rounds.draft.send(now, player, show.coarse, &mut self.outgoing);
            } else {
                // Its final ticks wait for the next frame.
                player.sight.next_final = next_final;
            }
            if player.sight.is_lost() != was_lost {
                self.lookout.hurry();
            }
            rounds.note_needed(player.sight.next_final);
            let owed_by = player.owed_by;
            self.players.note_owed_by(slot, owed_by);
        }
        rounds.under_way = Some(Round { last_slice: now, next_slot: end, ..round });
    }

    /// A wake after its last slice, so that the time which the shell took to send that slice counts too.
    fn end_round(&mut self, now: Time, round: Round) {
        self.rounds.under_way = None;
        self.rounds.strain.note_round(now.since(round.started));
        let needed = self.rounds.needed.take();
        self.finals.forget_drawn_before(needed.unwrap_or(self.finals.latest()));
    }
}
