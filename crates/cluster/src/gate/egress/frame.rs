//! One player's frame before it is written: fitting it into a packet, and into the player's traffic.

use std::ops::Range;

use quayside_wire::{FrameWriter, MAX_DATAGRAM, NEAREST, Record, Tier, Time};
use quayside_world::{BodyId, Digest, Tick};

use super::overload::Pace;
use crate::delta::Notes;
use crate::gate::line::Outgoing;
use crate::gate::player::Player;
use crate::gate::view::{CELLS_PER_FRAME, CoarseGrid, Neighbours, SpatialIndex};

/// The far tier is about 35 in a frame. This many fit a message at any width.
const MOST_SPARE: usize = 80;
/// Room for the few answers that usually go with a frame.
const ANSWER_BYTES: usize = 32;

#[derive(Clone, Debug)]
struct Section {
    tick: Tick,
    tier: Tier,
    width: usize,
    records: Range<usize>,
}

impl Section {
    fn bytes(&self) -> usize {
        FrameWriter::scene_bytes(self.tier, self.width, self.records.len())
    }
}

#[derive(Debug, Default)]
pub struct FrameBuilder {
    /// The place of the first body that was added.
    anchor: [u32; 2],
    records: Vec<Record>,
    sections: Vec<Section>,
    /// How many more bytes the player's traffic allows.
    allowed: usize,
    /// How many more may go on final ticks that are behind.
    allowed_to_catch_up: usize,
    /// How many cells of the coarse grid it takes, if there is room.
    cells: usize,
}

impl FrameBuilder {
    pub fn begin(&mut self, now: Time, player: &mut Player, pace: Pace) {
        self.records.clear();
        self.sections.clear();
        self.cells = CELLS_PER_FRAME * (1 + usize::from(pace.is_thin()));
        let mut allowed = player.traffic.spare(now).saturating_sub(player.outlet.carrier.overhead());
        // A thinned frame is full with the final ticks since the last, so any more must come from above
        // the pace. Otherwise a delay, once built up, would stay for as long as the overload.
        let to_catch_up = if pace.is_thin() { player.traffic.headroom(now) } else { allowed };
        self.allowed_to_catch_up = to_catch_up.saturating_sub(FrameWriter::EMPTY_BYTES);
        // Thinning is meant to save packets, so the far tier must not spill into a second one.
        if pace.is_thin() && !player.shares {
            allowed = allowed.min(MAX_DATAGRAM - ANSWER_BYTES - FrameWriter::grid_bytes(self.cells));
        }
        self.allowed = allowed.saturating_sub(FrameWriter::EMPTY_BYTES);
    }

    /// For a frame of nothing but final ticks, or one that shares the player's traffic with such.
    pub fn leave_out_grid(&mut self) {
        self.cells = 0;
    }

    /// About what such a frame of one tick costs, with a few answers.
    pub fn cover_bytes(player: &Player) -> usize {
        let tier = Tier::Final { digest: Digest::default() };
        let scene = FrameWriter::scene_bytes(tier, Record::width(player.body, 0), 1 + NEAREST);
        player.outlet.carrier.overhead() + ANSWER_BYTES + FrameWriter::EMPTY_BYTES + scene
    }

    pub fn has_provisional(&self, body: BodyId) -> bool {
        let provisional = self.sections.iter().filter(|section| !matches!(section.tier, Tier::Final { .. }));
        provisional.flat_map(|section| &self.records[section.records.clone()]).any(|held| held.body() == body)
    }

    /// Whether the player's traffic allows one more scene of their nearest.
    pub fn affords_more(&self) -> bool {
        self.allowed_to_catch_up >= self.sections.first().map_or(0, Section::bytes)
    }

    /// Adds the player's own body, first, and its nearest, who are within `reach` of it. Their ages count
    /// back from `tick`.
    pub fn add_nearest(
        &mut self,
        tick: Tick,
        tier: Tier,
        own: Record,
        reach: f32,
        nearest: &Neighbours,
        index: &SpatialIndex,
    ) {
        let start = self.records.len();
        self.records.push(own);
        self.gather(nearest, index);
        self.make_sections(tick, tier, start, own.at(), reach);
    }

    /// Adds those of these who are not among the nearest. They may be anywhere.
    pub fn add_followed(&mut self, tick: Tick, followed: impl Iterator<Item = Record>) {
        let start = self.records.len();
        for record in followed {
            if !self.records.iter().any(|held| held.body() == record.body()) {
                self.records.push(record);
            }
        }
        self.make_sections(tick, Tier::Others, start, self.anchor, Record::NEAR_STEPS as f32);
    }

    /// How many more bodies the player's traffic allows.
    pub fn spare_room(&self) -> usize {
        let width = self.sections.first().map_or(Record::NARROW, |section| section.width);
        (self.allowed / width).saturating_sub(2).min(MOST_SPARE)
    }

    /// Adds some of the far tier, who are within `reach` of `at`.
    pub fn add_spare(
        &mut self,
        tick: Tick,
        at: [u32; 2],
        reach: f32,
        found: &Neighbours,
        index: &SpatialIndex,
    ) {
        let start = self.records.len();
        self.gather(found, index);
        self.make_sections(tick, Tier::Others, start, at, reach);
    }

    fn gather(&mut self, found: &Neighbours, index: &SpatialIndex) {
        let all = index.records();
        self.records.extend(found.indices().iter().map(|&at| all[at as usize]));
    }

    fn make_sections(&mut self, tick: Tick, mut tier: Tier, mut start: usize, at: [u32; 2], reach: f32) {
        let Some(&first) = self.records.get(start) else { return };
        if start == 0 {
            self.anchor = first.at();
        }
        let width = self.width(start, at, reach);
        let differing = |bits, record: &Record| bits | (record.age() ^ first.age());
        if self.records[start..].iter().fold(0, differing) == 0 {
            let records = start..self.records.len();
            return self.add_section(Section { tick: tick - first.age().into(), tier, width, records });
        }
        // Lots that are at different ticks get a section each, so that no body is passed off as newer
        // than it is. The sort is stable, and keeps the first body first.
        self.records[start..].sort_by_key(|record| (record.age() != first.age(), record.age()));
        while let Some(age) = self.records.get(start).map(Record::age) {
            let end = start + self.records[start..].iter().take_while(|record| record.age() == age).count();
            self.add_section(Section { tick: tick - age.into(), tier, width, records: start..end });
            (start, tier) = (end, Tier::Others);
        }
    }

    /// Of the records from `start` on. Their places need a look only if some might be far from the anchor.
    fn width(&self, start: usize, at: [u32; 2], reach: f32) -> usize {
        let records = &self.records[start..];
        if records.iter().fold(false, |any, record| any | record.is_high()) {
            return Record::WHOLE;
        }
        let from_anchor = |[x, y]: [u32; 2]| x.abs_diff(self.anchor[0]).max(y.abs_diff(self.anchor[1]));
        let farthest = match from_anchor(at) + reach as u32 + 1 {
            near @ ..Record::NEAR_STEPS => near,
            _ => records.iter().map(|record| from_anchor(record.at())).max().unwrap_or(0),
        };
        Record::width(BodyId(records.iter().fold(0, |ids, record| ids | record.body().0)), farthest)
    }

    fn add_section(&mut self, section: Section) {
        self.allowed = self.allowed.saturating_sub(section.bytes());
        self.allowed_to_catch_up = self.allowed_to_catch_up.saturating_sub(section.bytes());
        self.sections.push(section);
    }

    /// Whether the player's traffic has room for it and their answers, even with a packet more than they fill.
    pub fn fits(&self, now: Time, player: &mut Player) -> bool {
        let packet = FrameWriter::EMPTY_BYTES + player.outlet.carrier.overhead();
        let scenes: usize = self.sections.iter().map(Section::bytes).sum();
        let packets = 2 + scenes / MAX_DATAGRAM;
        let bytes =
            scenes + packets * packet + FrameWriter::grid_bytes(self.cells) + player.most_owed_bytes();
        bytes <= player.traffic.room(now)
    }

    /// Sends the player's answers and frame. Now and then they need a second packet.
    pub fn send(&self, now: Time, player: &mut Player, coarse: &CoarseGrid, outgoing: &mut Outgoing) {
        if self.sections.is_empty() {
            return;
        }
        // The answers are counted as riding with the frame, so they must not end a packet that others have filled.
        outgoing.room(player.outlet, MAX_DATAGRAM);
        let mut in_packet = player.send_answers(outgoing);
        let mut sections = &self.sections[..];
        while !sections.is_empty() {
            let mut bytes = FrameWriter::EMPTY_BYTES;
            if in_packet + bytes + sections[0].bytes() > MAX_DATAGRAM {
                player.traffic.spend(now, std::mem::take(&mut in_packet) + player.outlet.carrier.overhead());
            }
            let count = sections.iter().take_while(|section| {
                let fits = in_packet + bytes + section.bytes() <= MAX_DATAGRAM;
                bytes += if fits { section.bytes() } else { 0 };
                fits
            });
            let (now_sent, later) = sections.split_at(count.count());
            let room = if later.is_empty() { MAX_DATAGRAM - in_packet - bytes } else { 0 };
            let cells = next_cells(player, coarse, self.cells, room);
            bytes += if cells.is_empty() { 0 } else { FrameWriter::grid_bytes(cells.len()) };

            let mut writer = FrameWriter::new(player.seat, self.anchor, outgoing.room(player.outlet, bytes));
            for Section { tick, tier, width, records } in now_sent {
                writer.scene(*tick, *tier, *width, &self.records[records.clone()]);
            }
            if !cells.is_empty() {
                writer.grid(coarse.shape, cells.start as u16, &coarse.cells[cells]);
            }
            (in_packet, sections) = (in_packet + bytes, later);
        }
        player.traffic.spend(now, in_packet + player.outlet.carrier.overhead());
    }
}

/// The player's next run of the coarse grid, if there is room for it.
fn next_cells(player: &mut Player, coarse: &CoarseGrid, count: usize, room: usize) -> Range<usize> {
    if count == 0 || room < FrameWriter::grid_bytes(count) {
        return 0..0;
    }
    let (all, next) = (coarse.cells.len(), usize::from(player.sight.next_cell));
    let first = if next < all { next } else { 0 };
    let end = all.min(first + count);
    player.sight.next_cell = end as u16;
    first..end
}
