//! Sending frames. In each tick a *round* goes through the players once, as fast as it can: the crowd's indexes
//! then stay in the processor's cache. It goes a slice at a time, so that no input waits long.
//!
//! `select` chooses whom a player sees, `frame` packs that, `bandwidth` keeps each player under their ceiling, and
//! `overload` notices when rounds take too long.

mod bandwidth;
mod frame;
mod overload;
mod select;

use std::time::Duration;

use quayside_wire::{Schedule, Time};
use quayside_world::Tick;

pub use self::bandwidth::{MAY_BUNCH_BY, Traffic};
use self::frame::FrameBuilder;
use self::overload::Strain;
use self::select::Show;
pub use self::select::Sight;
use super::line::Outgoing;
use super::player::Player;
use super::players::Players;
use super::view::{Neighbours, SHOWN_BY, Snapshots};

/// A round starts when its provisional view comes, or if there is none, this long after its tick starts.
const PATIENCE: Duration = SHOWN_BY.saturating_add(Duration::from_millis(3));
/// So many frames take a millisecond or two.
const MOST_SLICE: usize = 128;
/// On a machine so slow that writing and sending a slice takes longer than this, slices get smaller. The rest
/// of the turn does not count: a rush of handshakes would then leave those who are in with hardly any frames.
const LONGEST_SLICE: Duration = Duration::from_millis(8);
/// The same while players' packets wait to be read. An input that waits is refused, and a frame is only late.
const LONGEST_SLICE_WITH_A_QUEUE: Duration = Duration::from_millis(2);
const A_QUEUE: Duration = Duration::from_millis(8);
const LEAST_SLICE: usize = 8;
/// A player is asked of memory while those before them get their frames.
const WARM_AHEAD: usize = 2;
const SORT_PLAYERS_EVERY: u64 = 30;

#[derive(Debug, Default)]
pub struct Egress {
    pub snapshots: Snapshots,
    /// The tick of the round that is under way, or of the last one.
    tick: Tick,
    count: u64,
    under_way: Option<Round>,
    /// How many times slices have been halved.
    halvings: u32,
    /// How long the last packet that was read in this turn had waited.
    pub queue: Duration,
    strain: Strain,
    frame: FrameBuilder,
    found: Neighbours,
}

#[derive(Clone, Copy, Debug)]
struct Round {
    started: Time,
    last_slice: Time,
    slots: usize,
    next_slot: usize,
}

impl Egress {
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

    pub fn next_wake(&self, schedule: Schedule) -> Time {
        self.under_way.map_or(schedule.start_of(self.earliest_next()) + PATIENCE, |round| round.started)
    }

    /// Whether it is thinning provisional updates, because it cannot keep up (P9).
    pub fn is_overloaded(&self) -> bool {
        self.strain.is_overloaded()
    }

    pub fn wake(&mut self, now: Time, schedule: Schedule, players: &mut Players, outgoing: &mut Outgoing) {
        // A wake after its last slice, so that the time which the shell took to send that slice counts too.
        if let Some(round) = self.under_way.take_if(|round| round.next_slot == round.slots) {
            self.strain.note_round(now.since(round.started));
        }
        let present = schedule.tick_at(now);
        // The schedule has restarted if the present is before the last round.
        self.tick = self.tick.min(present);
        let next = schedule.tick_at(now - PATIENCE).max(self.snapshots.round().min(present));
        if self.under_way.is_none() && next >= self.earliest_next() {
            if self.count.is_multiple_of(SORT_PLAYERS_EVERY) {
                players.sort();
            }
            (self.tick, self.count) = (next, self.count + 1);
            let slots = players.order().len();
            self.under_way = Some(Round { started: now, last_slice: now, slots, next_slot: 0 });
        }
        if let Some(round) = self.under_way {
            self.send_slice(now, schedule, round, players, outgoing);
        }
    }

    fn send_slice(
        &mut self,
        now: Time,
        schedule: Schedule,
        round: Round,
        players: &mut Players,
        outgoing: &mut Outgoing,
    ) {
        let (pace, snapshots) = (self.strain.pace(now.since(round.started)), &self.snapshots);
        let show = Show { now, schedule, pace, provisional: snapshots.provisional(self.tick), snapshots };
        let end = round.slots.min(round.next_slot + self.slice());
        for nth in round.next_slot..end {
            let (slot, soon) = (players.order()[nth], players.order().get(nth + WARM_AHEAD));
            soon.inspect(|&&soon| players.warm(soon, size_of::<Player>()));
            let Some(player) = players.at(slot) else { continue };
            player.over_pace = player.traffic.spare(now) == 0;
            if player.hushed {
                continue;
            }
            let next_final = player.sight.next_final;
            self.frame.begin(now, player, pace);
            show.choose(player, &mut self.frame, &mut self.found);
            if self.frame.fits(now, player) {
                self.frame.send(now, player, &snapshots.grid, outgoing);
            } else {
                // Its final ticks wait for the next frame.
                player.sight.next_final = next_final;
            }
            let owed_by = player.owed_by;
            players.note_owed_by(slot, owed_by);
        }
        self.under_way = Some(Round { last_slice: now, next_slot: end, ..round });
    }
}
