//! Writes a frame.

use arrayvec::ArrayVec;
use quayside_world::Tick;

use super::list::{MOST_VIEWS, Packer, Reference};
use super::{Cell, FARTHER_TAG, FINAL, GRID, GridShape, LONGEST_RUN, OTHERS, OWN, SIZED, Tier};
use crate::bytes::{Field, Step};
use crate::down::FRAME;
use crate::{HEADER_BYTES, Seat, Size, View, packet};

/// One frame, until it is appended to a packet. It can be used again and again.
#[derive(Debug, Default)]
pub struct FrameWriter {
    contents: Vec<u8>,
    /// What the next scene is written against.
    tick: Tick,
    lead: Option<View>,
    base: Vec<View>,
    written: Vec<View>,
    packer: Box<Packer>,
}

impl FrameWriter {
    /// The size of the message so far.
    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.contents.len()
    }

    pub fn is_empty(&self) -> bool {
        self.contents.is_empty()
    }

    pub fn clear(&mut self) {
        self.contents.clear();
        self.base.clear();
        (self.tick, self.lead) = (Tick(0), None);
    }

    /// There may be [`MOST_VIEWS`]. Those of [`Tier::Farther`] must be [`View::coarse`]. Only the first view of a scene
    /// of the nearest keeps its place in the order.
    pub fn scene(&mut self, tick: Tick, tier: Tier, views: &[View]) {
        self.scene_within(usize::MAX, tick, tier, views, &[]);
    }

    /// The same, unless the message would then be over `most_bytes`. Returns whether the scene was written. `sizes` has one for
    /// each view, or none for a player who has not asked for them.
    pub fn scene_within(
        &mut self,
        most_bytes: usize,
        tick: Tick,
        tier: Tier,
        views: &[View],
        sizes: &[Size],
    ) -> bool {
        assert!(views.len() <= MOST_VIEWS);
        let (start, out) = (self.contents.len(), &mut self.contents);
        put_tier(tier, out);
        Step(tick.0.wrapping_sub(self.tick.0) as i64).put(out);
        out.push(views.len() as u8);
        let (mut lead, mut rest) = (self.lead, views);
        if let Some(&first) = rest.first().filter(|_| tier.is_nearest() || lead.is_none()) {
            put_lead(lead.unwrap_or_default(), first, out);
            (lead, rest) = (Some(first), &views[1..]);
        }
        let base = if tier.is_nearest() { &self.base[..] } else { &[] };
        let place = lead.map_or([0; 2], |lead| [lead.x, lead.y]);
        let reference = Reference { lead: place, base, is_coarse: tier == Tier::Farther };
        let list = self.packer.pack(rest, reference, &mut self.written);
        Step(list.len() as i64).put(out);
        out.extend_from_slice(list);
        if sizes.iter().any(|&size| size < Size::GROWN) {
            out[start] |= SIZED;
            let size_of = |view: &View| views.iter().position(|it| it == view).map(|nth| sizes[nth]);
            let as_read = views[..views.len() - rest.len()].iter().chain(&self.written);
            put_sizes(&ArrayVec::<_, MOST_VIEWS>::from_iter(as_read.filter_map(size_of)), out);
        }
        if self.bytes() > most_bytes {
            self.contents.truncate(start);
            return false;
        }
        (self.tick, self.lead) = (tick, lead);
        if tier.is_nearest() {
            std::mem::swap(&mut self.base, &mut self.written);
        }
        true
    }

    pub const fn grid_bytes(count: usize) -> usize {
        10 + Cell::BYTES * count
    }

    /// There may be 255 cells at most.
    pub fn grid(&mut self, shape: GridShape, first: u16, cells: &[Cell]) {
        let out = &mut self.contents;
        GRID.put(out);
        shape.put(out);
        first.put(out);
        u8::try_from(cells.len()).expect("255 cells at most").put(out);
        cells.iter().for_each(|cell| cell.put(out));
    }

    /// Appends the frame to a packet, and is then empty.
    pub fn finish(&mut self, seat: Seat, out: &mut Vec<u8>) {
        packet::enclose(FRAME, seat, out, |out| out.extend_from_slice(&self.contents));
        self.clear();
    }

    /// Appends a frame whose scenes show nobody, for those who need only to know which have come.
    pub fn write_blank(seat: Seat, scenes: impl IntoIterator<Item = (Tick, Tier)>, out: &mut Vec<u8>) {
        packet::enclose(FRAME, seat, out, |out| {
            let mut last = Tick(0);
            for (tick, tier) in scenes {
                put_tier(tier, out);
                Step(tick.0.wrapping_sub(std::mem::replace(&mut last, tick).0) as i64).put(out);
                out.extend([0, 0]);
            }
        });
    }
}

#[inline]
fn put_tier(tier: Tier, out: &mut Vec<u8>) {
    match tier {
        Tier::Own { last_input } => {
            OWN.put(out);
            Step(last_input.0.into()).put(out);
        }
        Tier::Others => OTHERS.put(out),
        Tier::Farther => FARTHER_TAG.put(out),
        Tier::Final { digest } => {
            FINAL.put(out);
            digest.put(out);
        }
    }
}

fn put_sizes(sizes: &[Size], out: &mut Vec<u8>) {
    let runs = sizes.chunk_by(Size::eq).flat_map(|alike| alike.chunks(LONGEST_RUN));
    out.extend(runs.map(|run| run[0].0 | (run.len() as u8 - 1) << 4));
}

fn put_lead(old: View, new: View, out: &mut Vec<u8>) {
    let numbers = |view: View| [view.body.0, view.x, view.y, view.z.into()];
    numbers(new)
        .into_iter()
        .zip(numbers(old))
        .for_each(|(new, old)| Step(i64::from(new) - i64::from(old)).put(out));
    out.extend([new.facing, new.pose]);
}
