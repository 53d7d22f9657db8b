//! The views of a scene, packed in bits. This is paid for per player and tick, so it has no entropy coder: a list
//! chooses the widths of its fields, and writes everyone at those.
//!
//! Bodies that are in the *base*, an earlier list of the same frame, come first, as changes. The rest are *strangers*.

use arrayvec::ArrayVec;
use quayside_world::BodyId;

use super::bits::{BitReader, BitWriter, Buffer, unzigzag, width, zigzag};
use crate::View;

/// In one scene.
pub const MOST_VIEWS: usize = 63;
pub type Views = ArrayVec<View, MOST_VIEWS>;

const AIRBORNE: u8 = 2;
const PLACE_MASK: u32 = 0xff_ffff;
const TURNS: u32 = super::FAR_EVERY as u32;
const SLOTS: usize = MOST_VIEWS + 1;
const GUESSES: usize = 4096;

/// What a list is written against.
#[derive(Clone, Copy)]
pub struct Reference<'a> {
    pub lead: [u32; 2],
    pub base: &'a [View],
    /// Its views are [`View::coarse`].
    pub is_coarse: bool,
}

impl Reference<'_> {
    /// How many low bits of a stranger's place, and of its facing, are left off.
    fn shifts(self) -> (u32, u32) {
        if self.is_coarse { (View::COARSE_PLACE_BITS, View::COARSE_FACING_BITS) } else { (0, 0) }
    }
}

/// One view, less what it is written against. The pose is the bits that differ.
#[derive(Clone, Copy, Debug, Default)]
struct Change {
    x: u32,
    y: u32,
    z: u32,
    facing: u32,
    pose: u8,
}

impl Change {
    #[inline(always)]
    fn between(old: &View, new: &View) -> Change {
        let change = |old: u32, new: u32| zigzag(new.wrapping_sub(old) as i32);
        Change {
            x: change(old.x, new.x),
            y: change(old.y, new.y),
            z: change(old.z.into(), new.z.into()),
            facing: zigzag((new.facing.wrapping_sub(old.facing) as i8).into()),
            pose: old.pose ^ new.pose,
        }
    }

    #[inline(always)]
    fn apply(self, old: &View) -> View {
        View {
            body: old.body,
            x: old.x.wrapping_add_signed(unzigzag(self.x)) & PLACE_MASK,
            y: old.y.wrapping_add_signed(unzigzag(self.y)) & PLACE_MASK,
            z: old.z.wrapping_add(unzigzag(self.z) as _),
            facing: old.facing.wrapping_add(unzigzag(self.facing) as u8),
            pose: old.pose ^ self.pose,
        }
    }

    #[inline(always)]
    fn or(self, other: Change) -> Change {
        let (x, y, z) = (self.x | other.x, self.y | other.y, self.z | other.z);
        Change { x, y, z, facing: self.facing | other.facing, pose: self.pose | other.pose }
    }
}

/// In bits. Few bodies turn between two ticks, so `turn_flag` is 1 among changes; a stranger's facing always follows.
#[derive(Clone, Copy)]
struct Widths {
    x: u32,
    y: u32,
    z: u32,
    facing: u32,
    turn_flag: u32,
    /// Nobody is off the ground, or has a pose to tell. Only a writer knows.
    is_calm: bool,
}

impl Widths {
    #[inline(always)]
    fn write_for(all: Change, turn_flag: u32, out: &mut BitWriter) -> Widths {
        let (x, y, z, facing) = (width(all.x), width(all.y), width(all.z), width(all.facing));
        out.put((x | y << 5 | z << 10 | facing << 14).into(), 18);
        Widths { x, y, z, facing, turn_flag, is_calm: all.z == 0 && all.pose == 0 }
    }

    fn read(turn_flag: u32, from: &mut BitReader) -> Widths {
        Widths {
            x: from.take(5),
            y: from.take(5),
            z: from.take(4),
            facing: from.take(4),
            turn_flag,
            is_calm: false,
        }
    }

    /// Without branches: who has jumped or turned cannot be foreseen.
    #[inline(always)]
    fn put(self, change: Change, out: &mut BitWriter) {
        out.put(u64::from(change.x) | u64::from(change.y) << self.x, self.x + self.y);
        let turns = u32::from(change.facing != 0) | (1 - self.turn_flag);
        let (turn, turn_bits) =
            (turns & self.turn_flag | change.facing << self.turn_flag, self.turn_flag + turns * self.facing);
        if self.is_calm {
            return out.put(turn.into(), turn_bits + 1);
        }
        let (acts, poses) =
            (u32::from(change.z | u32::from(change.pose) != 0), u32::from(change.pose & !AIRBORNE != 0));
        let pose =
            u32::from(change.pose & AIRBORNE != 0) | poses << 1 | (u32::from(change.pose) * poses) << 2;
        let rest = acts | (change.z | pose << self.z) << 1;
        out.put(
            u64::from(turn) | u64::from(rest) << turn_bits,
            turn_bits + 1 + acts * (self.z + 2 + 8 * poses),
        );
    }

    #[inline(always)]
    fn take(self, from: &mut BitReader) -> Change {
        let (x, y) = (from.take(self.x), from.take(self.y));
        let turns = from.take(self.turn_flag) | (1 - self.turn_flag);
        let mut change = Change { x, y, facing: from.take(turns * self.facing), ..Change::default() };
        if from.take(1) == 1 {
            change.z = from.take(self.z);
            let flags = from.take(2);
            change.pose = if flags > 1 { from.take(8) as u8 } else { flags as u8 * AIRBORNE };
        }
        change
    }
}

/// Room to work in. Its loops are plain ones over arrays: chains of iterators took twice as long.
#[derive(Debug)]
pub struct Packer {
    buffer: Buffer,
    /// For the low bits of a body's number, where in the base it may be. A clash only makes someone a stranger.
    guesses: [u8; GUESSES],
    changes: [Change; SLOTS],
    /// Each is a body's number and then its index, so that they sort as plain words.
    strangers: [u64; SLOTS],
}

impl Default for Packer {
    fn default() -> Packer {
        Packer { buffer: [0; _], guesses: [0; _], changes: [Change::default(); _], strangers: [0; _] }
    }
}

impl Packer {
    /// `written` gets the views in the order in which a reader will.
    pub fn pack(&mut self, views: &[View], reference: Reference, written: &mut Vec<View>) -> &[u8] {
        let (base, mut out) = (reference.base, BitWriter::new(&mut self.buffer));
        for (at, old) in base.iter().enumerate() {
            self.guesses[old.body.0 as usize % GUESSES] = at as u8;
        }
        // Nothing here branches on who is known, which cannot be foreseen. Strangers write to the last slot.
        let (mut known, mut kept, mut count) = ([0u8; SLOTS], 0u64, 0);
        for (index, view) in views.iter().enumerate() {
            let at = usize::from(self.guesses[view.body.0 as usize % GUESSES]) % SLOTS;
            let is_known = at < base.len() && (base[at].body == view.body) & (kept >> at & 1 == 0);
            known[if is_known { at } else { SLOTS - 1 }] = index as u8;
            self.strangers[count % SLOTS] = u64::from(view.body.0) << 8 | index as u64;
            (kept, count) = (kept | u64::from(is_known) << at, count + usize::from(!is_known));
        }
        out.put(kept & 0xffff_ffff, base.len().min(32) as u32);
        out.put(kept >> 32, base.len().saturating_sub(32) as u32);

        written.resize(views.len(), View::default());
        let (stayers, strangers) = written.split_at_mut(views.len() - count);
        let mut all = Change::default();
        for (view, change) in stayers.iter_mut().zip(&mut self.changes) {
            let at = kept.trailing_zeros() as usize % SLOTS;
            *view = views[usize::from(known[at])];
            *change = Change::between(&base[at], view);
            (kept, all) = (kept & (kept - 1), all.or(*change));
        }
        if !stayers.is_empty() {
            let widths = Widths::write_for(all, 1, &mut out);
            for &change in &self.changes[..stayers.len()] {
                widths.put(change, &mut out);
            }
        }

        self.strangers[..count].sort_unstable();
        for (view, &stranger) in strangers.iter_mut().zip(&self.strangers) {
            *view = views[usize::from(stranger as u8)];
        }
        if count > 0 {
            put_strangers(strangers, reference, &mut self.changes, &mut out);
        }
        out.finish()
    }
}

/// They are in the order of their numbers.
#[inline(always)]
fn put_strangers(views: &[View], reference: Reference, changes: &mut [Change; SLOTS], out: &mut BitWriter) {
    let (first, last, (place_shift, facing_shift)) =
        (views[0].body.0, views[views.len() - 1].body.0, reference.shifts());
    // Those whose turn it is have numbers that are all a multiple of `TURNS` apart.
    let (mut ground, mut is_turn, mut all) = (u32::MAX, true, Change::default());
    for view in views {
        (ground, is_turn) =
            (ground.min(view.z.into()), is_turn & (view.body.0 - first).is_multiple_of(TURNS));
    }
    let (east, north) = (reference.lead[0] >> place_shift, reference.lead[1] >> place_shift);
    for (view, change) in views.iter().zip(changes.iter_mut()) {
        *change = Change {
            x: zigzag((view.x >> place_shift).wrapping_sub(east) as i32),
            y: zigzag((view.y >> place_shift).wrapping_sub(north) as i32),
            z: u32::from(view.z) - ground,
            facing: u32::from(view.facing) >> facing_shift,
            pose: view.pose,
        };
        all = all.or(*change);
    }
    let widths = Widths::write_for(all, 0, out);
    let gap = |from: u32, to: u32| if is_turn { (to - from) / TURNS } else { to - from };
    let (first_bits, gap_bits) = (width(first | 1), (gap(first, last) / views.len() as u32).max(1).ilog2());
    out.put((width(ground) | ground << 4).into(), 4 + width(ground));
    out.put(is_turn.into(), 1);
    out.put(u64::from(gap_bits | (first_bits - 1) << 5) | u64::from(first) << 10, 10 + first_bits);
    widths.put(changes[0], out);
    for nth in 1..views.len() {
        out.put_rice(gap(views[nth - 1].body.0, views[nth].body.0), gap_bits);
        widths.put(changes[nth % SLOTS], out);
    }
}

/// Any bytes give `count` views, of which there may be [`MOST_VIEWS`].
pub fn unpack(bytes: &[u8], count: usize, reference: Reference, views: &mut Views) {
    let (base, mut from) = (reference.base, BitReader::new(bytes));
    let mut kept = u64::from(from.take(base.len().min(32) as u32));
    kept |= u64::from(from.take(base.len().saturating_sub(32) as u32)) << 32;
    let end = views.len() + count;
    if kept != 0 {
        let widths = Widths::read(1, &mut from);
        while kept != 0 && views.len() < end {
            views.push(widths.take(&mut from).apply(&base[kept.trailing_zeros() as usize]));
            kept &= kept - 1;
        }
    }
    if views.len() == end {
        return;
    }
    let ((place_shift, facing_shift), widths) = (reference.shifts(), Widths::read(0, &mut from));
    let ground_bits = from.take(4);
    let (ground, stride) = (from.take(ground_bits), if from.take(1) == 1 { TURNS } else { 1 });
    let (gap_bits, first_bits) = (from.take(5), from.take(5) + 1);
    let mut body = from.take(first_bits);
    let place =
        |lead: u32, offset| (lead >> place_shift).wrapping_add_signed(unzigzag(offset)) << place_shift;
    loop {
        let Change { x, y, z, facing, pose } = widths.take(&mut from);
        let (x, y) = (place(reference.lead[0], x) & PLACE_MASK, place(reference.lead[1], y) & PLACE_MASK);
        views.push(View {
            body: BodyId(body),
            x,
            y,
            z: (ground + z) as _,
            facing: (facing << facing_shift) as u8,
            pose,
        });
        if views.len() == end {
            return;
        }
        body = body.wrapping_add(from.take_rice(gap_bits).wrapping_mul(stride));
    }
}
