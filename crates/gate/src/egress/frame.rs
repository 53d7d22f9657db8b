//! One player's frame before it is sent: fitting it into a packet, and into the player's traffic.

use std::ops::Range;

use quayside_cluster::protocol::delta::Notes;
use quayside_wire::{
    FOLLOWED_EVERY, FrameWriter, History, MAX_DATAGRAM, MAX_FRIENDS, MOST_VIEWS, NEAREST, Record, Seat, TICK,
    Tier, Time,
};
use quayside_world::{BodyId, Tick};

use super::overload::Pace;
use super::resends::ResendBudget;
use crate::outgoing::Outgoing;
use crate::players::{Duty, Player};
use crate::view::{CELLS_PER_FRAME, CoarseGrid, Neighbours, SpatialIndex};

/// Room for the few answers that usually go with a frame.
const ANSWER_BYTES: usize = 32;
/// About what a view costs in a scene of the nearest and in one of the farther: by itself, and as a change from one that is confirmed.
const NEW_VIEW_BYTES: [usize; 2] = [6, 5];
const CHANGED_VIEW_BYTES: [usize; 2] = [3, 2];
/// And in a scene of bodies that may be anywhere.
const FOLLOWED_VIEW_BYTES: usize = 9;
const SCENE_HEAD_BYTES: usize = 24;
const NEAREST_BYTES: usize = SCENE_HEAD_BYTES + NEAREST * NEW_VIEW_BYTES[0];
/// Each run of the coarse grid has a heading, so its cells are saved up until there are this many.
const CELLS_IN_A_RUN: usize = 24;
/// Most of the grid. A player who is new to this gate is due so many at once, as they may have had none for a while.
const MOST_CELLS_DUE: usize = 5 * CELLS_IN_A_RUN;

#[derive(Debug, Default)]
pub struct FrameBuilder {
    seat: Seat,
    writer: FrameWriter,
    /// Now and then a frame needs several messages. These are the ones that are full, end to end.
    full: Vec<u8>,
    /// The records of the last scene of the nearest, and of the last provisional one.
    records: Vec<Record>,
    provisional: Vec<Record>,
    view_bytes: [usize; 2],
    /// How many bytes the player's traffic allows.
    allowed: usize,
    /// How many it allows if some go on final ticks that are behind.
    allowed_to_catch_up: usize,
    /// How many more cells of the coarse grid the player is due.
    cells: usize,
    is_only_finals: bool,
    /// The first of those would be late in the next round.
    pub is_last_call: bool,
    /// Whether it holds the provisional state of the player's own body.
    pub shows_own: bool,
    /// If so, of which tick at the latest.
    pub own_tick: Tick,
    pub resends: ResendBudget,
}

impl FrameBuilder {
    pub fn begin(&mut self, now: Time, round: Tick, player: &mut Player, pace: Pace) {
        self.resends.count_frame(now);
        let (attempt, receipt, history) = (player.attempt, player.receipt, &mut player.sight.history);
        self.writer.begin(attempt, round, history);
        // Receipts go only to the player's own gate.
        match player.duty {
            Duty::Serve(_) | Duty::Spectate => history.confirm(receipt),
            Duty::Cover(_) | Duty::Hushed { .. } => history.forget(),
        }
        self.view_bytes = if history.is_confirmed() { CHANGED_VIEW_BYTES } else { NEW_VIEW_BYTES };
        self.full.clear();
        (self.seat, self.is_only_finals, self.is_last_call, self.shows_own) =
            (player.seat, false, false, false);
        self.cells = CELLS_PER_FRAME * (1 + usize::from(pace.is_thin() || player.traffic.is_narrow()));
        let beside = player.outlet.carrier.overhead() + player.most_owed_bytes();
        self.allowed = player.traffic.spare(now).saturating_sub(beside);
        self.allowed_to_catch_up = self.allowed;
        if player.traffic.is_narrow() {
            self.allowed = player.traffic.left_over(now, 2 * TICK).saturating_sub(beside);
        }
        if player.traffic.is_narrow() && cells_due(player) + self.cells >= CELLS_IN_A_RUN {
            self.allowed = self.allowed.saturating_sub(FrameWriter::grid_bytes(CELLS_IN_A_RUN));
        }
        // Thinning is meant to save packets, so the farther bodies must not spill into a second one.
        if pace.is_thin() && !player.shares {
            self.allowed =
                self.allowed.min(MAX_DATAGRAM - ANSWER_BYTES - FrameWriter::grid_bytes(CELLS_IN_A_RUN));
        }
    }

    /// The grid makes up for rounds that never came, as in a stall.
    pub fn owe_grid_for(player: &mut Player, ticks: u64) {
        let due = cells_due(player).saturating_add(CELLS_PER_FRAME.saturating_mul(ticks as usize));
        player.sight.cells_due = Some(due.min(MOST_CELLS_DUE) as u8);
    }

    /// For a frame of nothing but final ticks, and perhaps the coarse grid.
    pub fn hold_only_finals(&mut self, with_grid: bool) {
        (self.cells, self.is_only_finals) = (if with_grid { CELLS_PER_FRAME } else { 0 }, true);
    }

    pub fn leave_out_the_farther(&mut self) {
        self.allowed = 0;
    }

    pub fn takes_farther(&self) -> bool {
        self.allowed > 0
    }

    /// The least that a frame with the nearest is worth making for.
    pub const LEAST_BYTES: usize = NEAREST_BYTES;

    /// About what a partner's frame takes, with the nearest in provisional state and in so many final `ticks`.
    pub fn bytes_with_own(ticks: usize, player: &Player) -> usize {
        let scenes = NEAREST_BYTES + NEAREST_BYTES / 2 * (1 + ticks) - ANSWER_BYTES;
        scenes + 3 * player.answers.count_owed() + player.outlet.carrier.overhead()
    }

    /// What so many performers add to each frame.
    fn performers_bytes(performers: usize) -> usize {
        performers.div_ceil(FOLLOWED_EVERY) * FOLLOWED_VIEW_BYTES + performers.min(1) * SCENE_HEAD_BYTES
    }

    fn bytes(&self) -> usize {
        self.full.len() + self.writer.bytes()
    }

    /// Whether the body is among the player's nearest in their latest provisional state.
    pub fn has_provisional(&self, body: BodyId) -> bool {
        self.provisional.iter().any(|held| held.body() == body)
    }

    /// Whether the player's traffic allows one more scene of their nearest.
    pub fn affords_more(&self) -> bool {
        self.allowed_to_catch_up >= self.bytes() + NEAREST_BYTES
    }

    /// Adds the player's own body, first, and its nearest. Their ages count back from `tick`.
    pub fn add_nearest(
        &mut self,
        (tick, tier): (Tick, Tier),
        own: Record,
        nearest: &Neighbours,
        index: &SpatialIndex,
        history: &mut History,
    ) {
        self.records.clear();
        self.records.push(own);
        self.gather(nearest, index);
        self.write_records(tick, tier, history);
        if matches!(tier, Tier::Own { .. }) {
            std::mem::swap(&mut self.records, &mut self.provisional);
            (self.shows_own, self.own_tick) = (true, tick - own.age().into());
        }
    }

    /// Adds those of these who are not among the nearest. They may be anywhere.
    pub fn add_followed(&mut self, tick: Tick, followed: impl Iterator<Item = Record>) {
        self.records.clear();
        for record in followed {
            if !self.records.iter().chain(&self.provisional).any(|held| held.body() == record.body()) {
                self.records.push(record);
            }
        }
        self.write_records(tick, Tier::Others, &mut History::default());
    }

    /// The same in a frame that has no provisional scene of the nearest.
    pub fn add_followed_alone(&mut self, tick: Tick, followed: impl Iterator<Item = Record>) {
        self.provisional.clear();
        self.add_followed(tick, followed);
    }

    /// For a frame that has no scene of the nearest. It begins with the tick, so that it is never empty.
    pub fn add_nobody(&mut self, tick: Tick) {
        self.provisional.clear();
        self.writer.scene(tick, Tier::Others, &[]);
    }

    /// How many more bodies the player's traffic allows.
    pub fn spare_room(&self) -> usize {
        (self.allowed.saturating_sub(self.bytes() + SCENE_HEAD_BYTES) / self.view_bytes[1]).min(MOST_VIEWS)
    }

    /// Adds some of those who come after the nearest.
    pub fn add_farther(
        &mut self,
        tick: Tick,
        found: &Neighbours,
        index: &SpatialIndex,
        history: &mut History,
    ) {
        self.records.clear();
        self.gather(found, index);
        self.write_records(tick, Tier::Farther, history);
    }

    fn gather(&mut self, found: &Neighbours, index: &SpatialIndex) {
        let all = index.records();
        self.records.extend(found.indices().iter().map(|&at| all[at as usize]));
    }

    /// Lots that are at different ticks get a scene each, so that no body is passed off as newer than it is.
    fn write_records(&mut self, tick: Tick, mut tier: Tier, history: &mut History) {
        let Some(age) = self.records.first().map(Record::age) else { return };
        if self.records.iter().fold(0, |bits, record| bits | (record.age() ^ age)) == 0 {
            return self.write_scene(tick, tier, 0..self.records.len(), history);
        }
        // The sort is stable, and keeps the first body first.
        self.records.sort_by_key(|record| (record.age() != age, record.age()));
        let mut start = 0;
        while let Some(age) = self.records.get(start).map(Record::age) {
            let end = start + self.records[start..].iter().take_while(|record| record.age() == age).count();
            self.write_scene(tick, tier, start..end, history);
            (start, tier) = (end, if tier.is_nearest() { Tier::Others } else { tier });
        }
    }

    fn write_scene(&mut self, tick: Tick, tier: Tier, records: Range<usize>, history: &mut History) {
        let records = &self.records[records];
        // Final state is not what is drawn, and its bytes come before all others (P4).
        let with_sizes = !matches!(tier, Tier::Final { .. });
        let heading = (tick - records[0].age().into(), tier);
        if !self.writer.records_within(MAX_DATAGRAM - ANSWER_BYTES, heading, records, with_sizes, history) {
            self.writer.finish(self.seat, &mut self.full);
            self.writer.records_within(usize::MAX, heading, records, with_sizes, history);
        }
    }

    /// Whether the player's traffic has room for it and their answers. No wait would make more room than a full bucket has.
    pub fn fits(&self, now: Time, player: &mut Player) -> bool {
        let has_room = Self::cost(self.bytes(), player) <= player.traffic.room(now);
        let is_pressed =
            self.is_last_call && Self::cost(self.bytes(), player) <= player.traffic.room_at_last_call(now);
        has_room
            || is_pressed
            || self.writer.is_empty()
            || (self.is_only_finals && player.traffic.is_brimming())
    }

    /// The same with one more scene of their nearest.
    pub fn fits_more(&self, now: Time, player: &mut Player) -> bool {
        Self::cost(self.bytes() + NEAREST_BYTES, player) <= player.traffic.room(now)
    }

    /// Whether a frame of `ticks` final ticks may take the next. Up to a usual frame's worth it does, and waits for room if it must.
    pub fn takes_another_final(&self, now: Time, player: &mut Player, ticks: usize) -> bool {
        // It is written against the last.
        let cost = Self::cost(self.bytes() + NEAREST_BYTES / 2, player);
        ticks < if self.shows_own { 1 } else { 3 } || cost <= player.traffic.room(now).min(MAX_DATAGRAM)
    }

    /// Whether it has room for a share of so many performers, and of their friends, as well.
    pub fn has_room_for_followed(&self, now: Time, player: &mut Player, performers: usize) -> bool {
        let followed = Self::performers_bytes(performers + MAX_FRIENDS);
        Self::cost(self.bytes() + followed, player) <= player.traffic.room(now)
    }

    /// With the player's answers, and the headers of its packets.
    fn cost(bytes: usize, player: &Player) -> usize {
        let bytes = bytes + player.most_owed_bytes();
        bytes + (1 + bytes / (MAX_DATAGRAM - ANSWER_BYTES)) * player.outlet.carrier.overhead()
    }

    /// Sends the player's answers and frame, if there is anything in it. Returns how many bytes their last packet holds.
    pub fn send(
        &mut self,
        now: Time,
        player: &mut Player,
        coarse: &CoarseGrid,
        outgoing: &mut Outgoing,
    ) -> Option<usize> {
        if self.writer.is_empty() {
            return None;
        }
        player.traffic.note_frame(Self::cost(self.bytes(), player));
        self.add_grid(now, player, coarse);
        self.writer.finish(self.seat, &mut self.full);
        // The answers are counted as riding with the frame, so they must not end a packet that others have filled.
        outgoing.room(player.outlet, MAX_DATAGRAM);
        let overhead = player.outlet.carrier.overhead();
        let for_answers = player.traffic.room(now).saturating_sub(self.full.len() + 2 * overhead);
        let mut in_packet = player.send_answers(for_answers, outgoing);
        for message in quayside_wire::envelopes(&self.full).flatten().map(|envelope| envelope.bytes) {
            if in_packet + message.len() > MAX_DATAGRAM {
                player.traffic.spend(now, std::mem::take(&mut in_packet) + overhead);
            }
            outgoing.room(player.outlet, message.len()).extend_from_slice(message);
            in_packet += message.len();
        }
        player.traffic.spend(now, in_packet + overhead);
        Some(in_packet)
    }

    /// The player's next run of the coarse grid, if it is due and there is room for it.
    fn add_grid(&mut self, now: Time, player: &mut Player, coarse: &CoarseGrid) {
        if coarse.is_all_owed && player.viewer.as_ref().is_some_and(|it| it.has_whole_crowd) {
            // They are due most of it at once, if they come to need it.
            player.sight.cells_due = None;
            return;
        }
        let (all, next) = (coarse.cells.len(), usize::from(player.sight.next_cell));
        let due = MOST_CELLS_DUE.min(cells_due(player) + self.cells);
        player.sight.cells_due = Some(due as u8);
        let first = if next < all { next } else { 0 };
        let cells = &coarse.cells[first..all.min(first + CELLS_IN_A_RUN)];
        let bytes = FrameWriter::grid_bytes(cells.len());
        if self.cells > 0
            && !cells.is_empty()
            && due >= CELLS_IN_A_RUN
            && self.writer.bytes() + bytes <= MAX_DATAGRAM - ANSWER_BYTES
            && Self::cost(self.bytes() + bytes, player) <= player.traffic.room(now)
        {
            self.writer.grid(coarse.shape, first as u16, cells);
            (player.sight.next_cell, player.sight.cells_due) =
                ((first + cells.len()) as u16, Some((due - CELLS_IN_A_RUN) as u8));
        }
    }
}

fn cells_due(player: &Player) -> usize {
    player.sight.cells_due.map_or(MOST_CELLS_DUE, usize::from)
}
