//! Reads a [`super::list`]. Only finding where each row ends goes a lane at a time.

use fearless_simd::{Level, dispatch, i32x16, prelude::*, u32x16};
use fearless_simd_macros::simd;

use super::bits::{BitReader, mask, set_bits, unzigzag, width};
use super::list::{
    AIRBORNE, CHUNKS, Chunk, Coding, FLAGGED, Lane, List, MOST_PLACE_BITS, SLOTS, SMALL_TURN_BITS, Span,
    TURNS, among, extent, shifts, velocities,
};
use crate::{Record, Size};

/// Each lane's place, with its width in the highest byte; and the rest of its row.
type Rows = [[u32; SLOTS]; 2];

/// Any bytes give a list. Returns its views' sizes, unless all are grown.
pub fn unpack(
    level: Level,
    from: &mut BitReader,
    base: (&[Chunk], Span),
    is_coarse: bool,
    list: &mut List,
) -> Vec<Size> {
    dispatch!(level, simd => unpack_with(simd, from, base, is_coarse, list));
    let views = from.take(1) * list.lanes.count_ones();
    (0..views).map(|_| if from.take(1) == 1 { Size(from.take(3) as u8) } else { Size::GROWN }).collect()
}

#[simd]
fn unpack_with<S: Simd>(
    simd: S,
    reader: &mut BitReader,
    base: (&[Chunk], Span),
    is_coarse: bool,
    list: &mut List,
) {
    // A copy stays in registers.
    let (from, mut before) = (&mut reader.clone(), 0);
    for (nth, (chunk, old)) in list.all.iter_mut().zip(base.0).enumerate() {
        *chunk = *old;
        before |= old.taken(simd) << (16 * nth);
    }
    let stayers = before & !take_leavers(from, extent(before));
    let count = if from.take(1) == 1 { from.take(6) } else { (before ^ stayers).count_ones() };
    let strangers = lowest(!stayers & (u64::MAX >> 1), count);
    if strangers != 0 {
        take_strangers(from, list, stayers, strangers);
    }
    list.lanes = stayers | strangers;
    let coding = take_coding(from);
    let rows = take_rows(from, list.lanes, stayers, coding);
    for nth in 0..list.chunks().len() {
        let row = |part: usize| &rows[part][16 * (nth % CHUNKS)..][..16];
        let rows = [u32x16::from_slice(simd, row(0)), u32x16::from_slice(simd, row(1))];
        let lanes = [stayers >> (16 * nth), list.lanes >> (16 * nth)];
        change(simd, &mut list.all[nth], rows, lanes, (coding, base.1), is_coarse);
    }
    *reader = from.clone();
}

#[inline(always)]
fn set(list: &mut List, nth: usize, Lane(words): Lane) {
    list.all[nth / 16].0.iter_mut().zip(words).for_each(|(column, word)| column[nth % 16] = word);
}

#[inline(always)]
fn lowest(lanes: u64, count: u32) -> u64 {
    set_bits(lanes).take(count as usize).fold(0, |lowest, lane| lowest | 1 << lane)
}

#[inline(always)]
fn take_leavers(from: &mut BitReader, extent: u32) -> u64 {
    match from.take(if extent > 0 { 3 } else { 0 }) {
        FLAGGED => from.take_flags(extent),
        named => (0..named).fold(0, |leavers, _| leavers | 1 << from.take(width(extent - 1))),
    }
}

/// They are written against the *lead*: the first stayer as it was, or else the first of themselves.
#[inline(always)]
fn take_strangers(from: &mut BitReader, list: &mut List, stayers: u64, mut strangers: u64) {
    if stayers == 0 {
        let (body_bits, place_bits) = (from.take(5) + 1, from.take(5));
        let (body, at) = (from.take(body_bits), [from.take(place_bits), from.take(place_bits)]);
        set(list, 0, Lane::stranger(body, at, from.take(8)));
        strangers &= !1;
    }
    let lead = list.lane(stayers.trailing_zeros() as usize);
    if strangers == 0 {
        return;
    }
    let (body_bits, place_bits) = (from.take(5) + 1, from.take(5));
    let (mut body, has_gaps) = (lead.body() ^ from.take(body_bits), u32::from(strangers.count_ones() > 1));
    let (stride, gap_bits) = (if from.take(has_gaps) == 1 { TURNS } else { 1 }, from.take(5 * has_gaps));
    for (nth, lane) in set_bits(strangers).enumerate() {
        if nth > 0 {
            body =
                body.wrapping_add((from.take_ones() << gap_bits | from.take(gap_bits)).wrapping_mul(stride));
        }
        let ([x, y], east, north) = (lead.at(), from.take(place_bits), from.take(place_bits));
        let at = [x.wrapping_add_signed(unzigzag(east)), y.wrapping_add_signed(unzigzag(north))];
        set(list, lane, Lane::stranger(body, at, lead.facing()));
    }
}

#[inline(always)]
fn take_coding(from: &mut BitReader) -> Coding {
    Coding {
        has_flags: from.take(1) == 1,
        is_from_ground: from.take(1) == 1,
        is_dense: from.take(1) == 1,
        place_bits: from.take(4).checked_sub(1).map(|bits| bits.min(MOST_PLACE_BITS)),
        rise_bits: from.take(4).min(Lane::Z_BITS + 1),
        turn_bits: from.take(4).min(8),
        pose_bits: from.take_if_any(4).min(8),
        ground: from.take_if_any(Lane::Z_BITS),
    }
}

/// Lengths are looked up, as a branch on them would often be mispredicted.
#[inline(always)]
fn take_rows(from: &mut BitReader, lanes: u64, stayers: u64, coding: Coding) -> Rows {
    let (flag, least, large) =
        (u32::from(coding.has_flags), coding.place_bits.unwrap_or(0), coding.turn_bits + coding.pose_bits);
    let (movers, most) =
        (if coding.place_bits.is_some() { stayers } else { 0 }, 1 << (MOST_PLACE_BITS - least));
    // A byte for each value of the next bit, and of the next two.
    let rise_lengths = coding.rise_bits.min(1) * (1 | (1 + coding.rise_bits) << 8);
    let turn_lengths = match coding.is_dense || large == 0 {
        true => large * 0x0101_0101,
        false => 0x0001_0001 | (2 + SMALL_TURN_BITS) << 8 | (2 + large) << 24,
    };
    let mut rows = [[0; SLOTS]; 2];
    for lane in set_bits(lanes) {
        let bits = from.peek();
        let (has_news, bits) = (((bits as u32 | !flag) & 1).wrapping_neg(), bits >> flag);
        let (moves, more) =
            (((movers >> lane) as u32 & 1).wrapping_neg(), (bits as u32 | most).trailing_zeros());
        let place_length = (3 * more + 2 * least + 1) & moves;
        let rest = (bits >> place_length) as u32;
        let rise_length = rise_lengths >> (8 * (rest & 1)) & 0xff;
        let turn_length = turn_lengths >> (8 * (rest >> rise_length & 3)) & 0xff;
        from.skip(flag + ((place_length + rise_length + turn_length) & has_news));
        let place = (bits >> (more + 1)) as u32 & mask(2 * MOST_PLACE_BITS) | (least + more) << 24;
        (rows[0][lane % SLOTS], rows[1][lane % SLOTS]) = (place & moves & has_news, rest & has_news);
    }
    rows
}

#[inline(always)]
fn change<S: Simd>(
    simd: S,
    chunk: &mut Chunk,
    [place, rest]: [u32x16<S>; 2],
    [stayers, taken]: [u64; 2],
    (coding, span): (Coding, Span),
    is_coarse: bool,
) {
    let (zero, bits) = (u32x16::splat(simd, 0), place >> 24);
    let (east, north) = (place & (((zero + 1) << bits) - 1), place >> bits & (((zero + 1) << bits) - 1));
    let rises = (rest & coding.rise_bits.min(1)).simd_gt(0);
    let rise = rises.select(rest >> 1 & mask(coding.rise_bits), zero);
    let rest = rises.select(rest >> (1 + coding.rise_bits), rest >> coding.rise_bits.min(1));
    let (turn, deeds) = if coding.is_dense || coding.turn_bits + coding.pose_bits == 0 {
        (rest & mask(coding.turn_bits), rest >> coding.turn_bits)
    } else {
        let large = (rest & 3).simd_eq(3).select(rest >> 2, zero);
        let small = (rest & 3).simd_eq(1).select((rest >> 2 & mask(SMALL_TURN_BITS)) + 1, zero);
        (large & mask(coding.turn_bits) | small, large >> coding.turn_bits)
    };

    let (x, y, z) = (chunk.word(simd, 0), chunk.word(simd, 1), chunk.word(simd, 3));
    let velocity = velocities(z);
    let ways = [span.foresee(velocity[0]) + signed(east), span.foresee(velocity[1]) + signed(north)];
    let is_from_base = among(simd, if coding.is_from_ground { 0 } else { stayers }, 0);
    let height = is_from_base.select(z + signed(rise >> 1).cast_unsigned(), (rise >> 1) + coding.ground);
    let pose =
        is_from_base.select(y >> 24, y >> 24 & !AIRBORNE) ^ deeds & mask(coding.pose_bits) ^ (rise & 1) << 1;
    let facing = (x >> 24) + (signed(turn).cast_unsigned() << shifts(is_coarse).1);
    let x = (x + ways[0].cast_unsigned()) & Record::PLACE_MASK | Lane::TAKEN | facing << 24;
    among(simd, taken, 0).select(x, zero).store_slice(&mut chunk.0[0]);
    ((y + ways[1].cast_unsigned()) & Record::PLACE_MASK | pose << 24).store_slice(&mut chunk.0[1]);
    (height & mask(Lane::Z_BITS) | span.keep(ways, velocity)).store_slice(&mut chunk.0[3]);
}

#[inline(always)]
fn signed<S: Simd>(zigzags: u32x16<S>) -> i32x16<S> {
    (zigzags >> 1).cast_signed() ^ (zigzags << 31).cast_signed() >> 31
}
