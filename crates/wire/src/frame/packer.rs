//! Writes a [`super::list`]. Rows are made 16 at a time, with no branch that depends on a body.

use fearless_simd::{Level, dispatch, f32x16, prelude::*, u32x16, u64x8};
use fearless_simd_macros::simd;

use super::bits::{BitWriter, Buffer, mask, set_bits, width, zigzag};
use super::list::{
    AIRBORNE, CHUNKS, Chunk, Coding, FLAGGED, Lane, List, MOST_NAMED, MOST_PLACE_BITS, SLOTS,
    SMALL_TURN_BITS, Source, Span, TURNS, among, extent, shifts, velocities,
};
use crate::{Record, Size};

/// In place of a record's position in its list.
const NOBODY: u32 = SLOTS as u32 - 1;
/// What a row has for its flag and its place, beside the longest rise and turn.
const ROOM_FOR_A_PLACE: u32 = BitWriter::MOST_BITS - 32;

/// What a list is written against.
#[derive(Clone, Copy, Debug)]
pub struct Base<'a> {
    pub source: Source,
    pub ticks: i64,
    pub chunks: &'a [Chunk],
}

impl Base<'_> {
    pub const NONE: Base<'static> = Base { source: Source::None, ticks: 0, chunks: &[] };

    #[inline(always)]
    pub fn lane(&self, nth: usize) -> Lane {
        self.chunk(nth / 16).lane(nth)
    }

    #[inline(always)]
    fn chunk(&self, nth: usize) -> &Chunk {
        self.chunks.get(nth).unwrap_or(&Chunk::EMPTY)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Job<'a> {
    pub records: &'a [Record],
    pub base: Base<'a>,
    pub is_coarse: bool,
    pub with_sizes: bool,
}

#[derive(Debug)]
#[repr(C, align(64))]
pub struct Packer {
    /// Each record in its lane.
    placed: [Record; SLOTS],
    strangers: [Record; SLOTS],
    buffer: Buffer,
}

impl Default for Packer {
    fn default() -> Packer {
        Packer { placed: [Record::default(); _], strangers: [Record::default(); _], buffer: [0; _] }
    }
}

/// Which lanes the base had, and whose they are now.
#[derive(Clone, Copy)]
struct Lanes {
    before: u64,
    stayers: u64,
    strangers: u64,
}

/// How 16 lanes differ from what was foreseen. Those that are not taken do not.
#[derive(Clone, Copy)]
struct Changes<S: Simd> {
    east: u32x16<S>,
    north: u32x16<S>,
    /// The bits of the wider of those.
    place_bits: u32x16<S>,
    /// From the base, and from the ground.
    rises: [u32x16<S>; 2],
    turn: u32x16<S>,
    deeds: u32x16<S>,
}

impl<S: Simd> Changes<S> {
    #[inline(always)]
    fn none(simd: S) -> Changes<S> {
        let zero = u32x16::splat(simd, 0);
        Changes { east: zero, north: zero, place_bits: zero, rises: [zero; 2], turn: zero, deeds: zero }
    }
}

impl Packer {
    /// There must be a record. The list's bytes are returned.
    #[inline]
    pub fn pack(&mut self, level: Level, job: Job, list: &mut List) -> &[u8] {
        let mut pack = |job| dispatch!(level, simd => self.pack_with(simd, job, list));
        let bytes = pack(job).or_else(|| pack(Job { base: Base::NONE, ..job }));
        &self.buffer[..bytes.expect("strangers may be anywhere")]
    }

    /// Fails if a stayer has two lanes, or is too far from where it was foreseen.
    #[simd]
    fn pack_with<S: Simd>(&mut self, simd: S, job: Job, list: &mut List) -> Option<usize> {
        let chunks = job.records.len().div_ceil(16).max(job.base.chunks.len()).clamp(2, CHUNKS);
        let (mut lanes, count) = match job.base.chunks.len() {
            ..=2 => self.place_stayers::<S, 2>(simd, job)?,
            3 => self.place_stayers::<S, 3>(simd, job)?,
            _ => self.place_stayers::<S, CHUNKS>(simd, job)?,
        };
        let Packer { placed, strangers, buffer } = self;
        let (mut out, strangers) = (BitWriter::new(buffer), &mut strangers[..count]);
        let (code, bits) = job.base.source.code();
        out.put(code, bits);
        let leavers = lanes.before ^ lanes.stayers;
        put_leavers(leavers, extent(lanes.before), &mut out);
        let differs = u32::from(count != leavers.count_ones() as usize);
        out.put((differs * (1 | (count as u32) << 1)).into(), 1 + 6 * differs);

        let mut lead = job.base.lane(lanes.stayers.trailing_zeros() as usize);
        if count > 0 {
            let leads = usize::from(lanes.stayers == 0);
            if count > leads + 1 {
                strangers[leads..].sort_unstable_by_key(Record::body);
            }
            for (record, lane) in strangers.iter().zip(set_bits(!lanes.stayers)) {
                placed[lane] = *record;
                lanes.strangers |= 1 << lane;
            }
            if leads == 1 {
                lead = put_lead(&strangers[0], job.is_coarse, &mut out);
            }
            put_strangers(&strangers[leads..], lead, job.is_coarse, &mut out);
        }

        let mut changes = [Changes::none(simd); CHUNKS];
        let changes = &mut changes[..chunks];
        let ground = compare(simd, placed, job, (lanes, lead), changes, list);
        let coding = choose_coding(simd, changes, lanes, ground)?;
        put_coding(coding, &mut out);
        put_rows(simd, changes, lanes, coding, &mut out);
        if job.with_sizes && Record::any_is_small(job.records) {
            put_sizes(placed, lanes.stayers | lanes.strangers, &mut out);
        }
        Some(out.bytes())
    }

    /// Returns how many strangers are left.
    #[inline(always)]
    fn place_stayers<S: Simd, const VECTORS: usize>(&mut self, simd: S, job: Job) -> Option<(Lanes, usize)> {
        let (mut olds, mut before) = ([u32x16::splat(simd, 0); VECTORS], 0);
        for (nth, old) in olds.iter_mut().enumerate() {
            *old = job.base.chunk(nth).word(simd, 2);
            before |= job.base.chunk(nth).taken(simd) << (16 * nth);
        }
        // Which record has each lane's body.
        let mut nth = u32x16::splat(simd, job.records.len() as u32);
        let mut sources = [u32x16::splat(simd, NOBODY); VECTORS];
        for record in job.records.iter().rev() {
            nth -= 1;
            for (source, old) in sources.iter_mut().zip(olds) {
                *source = old.simd_eq(record.body().0).select(nth, *source);
            }
        }
        let (mut all, mut stayers, mut found) = ([[0; 16]; VECTORS], 0, 0u64);
        for (nth, (all, source)) in all.iter_mut().zip(sources).enumerate() {
            let source = among(simd, before, nth).select(source, u32x16::splat(simd, NOBODY));
            stayers |= source.simd_lt(NOBODY).to_bitmask() << (16 * nth);
            source.store_slice(all);
        }
        let last = job.records.len().checked_sub(1)?;
        for (placed, &source) in self.placed.iter_mut().zip(all.as_flattened()).take(extent(stayers) as usize)
        {
            (*placed, found) = (job.records[last.min(source as usize)], found | 1u64.wrapping_shl(source));
        }
        found &= !(1 << NOBODY);
        // Otherwise the base has a body twice.
        if stayers.count_ones() != found.count_ones() {
            return None;
        }
        let mut count = 0;
        for nth in set_bits(!found & !(u64::MAX << job.records.len())) {
            (self.strangers[count % SLOTS], count) = (job.records[nth], count + 1);
        }
        Some((Lanes { before, stayers, strangers: 0 }, count))
    }
}

#[inline(always)]
fn put_leavers(leavers: u64, extent: u32, out: &mut BitWriter) {
    let (count, bits) = (leavers.count_ones(), width(extent.saturating_sub(1)));
    if count > MOST_NAMED {
        out.put(u64::from(FLAGGED) | (leavers & 0xffff_ffff) << 3, 3 + extent.min(32));
        return out.put(leavers >> 32, extent.saturating_sub(32));
    }
    let (mut names, mut rest) = (0, leavers);
    for nth in 0..MOST_NAMED {
        names |= (rest.trailing_zeros() % 64) << (nth * bits);
        rest &= rest.wrapping_sub(1);
    }
    out.put((count | names << 3).into(), if extent > 0 { 3 + count * bits } else { 0 });
}

#[inline(always)]
fn place_of(record: &Record, is_coarse: bool) -> [u32; 2] {
    let ([x, y], (shift, _)) = (record.at(), shifts(is_coarse));
    [(x + (1 << shift >> 1)) >> shift, (y + (1 << shift >> 1)) >> shift]
}

#[inline(always)]
fn put_lead(record: &Record, is_coarse: bool, out: &mut BitWriter) -> Lane {
    let (view, [x, y]) = (record.view(), place_of(record, is_coarse));
    let facing = u32::from(if is_coarse { view.coarse() } else { view }.facing);
    let (body_bits, place_bits) = (width(view.body.0 | 1), width(x | y));
    out.put(u64::from((body_bits - 1) | place_bits << 5) | u64::from(view.body.0) << 10, 10 + body_bits);
    out.put(
        u64::from(x) | (u64::from(y) | u64::from(facing) << place_bits) << place_bits,
        2 * place_bits + 8,
    );
    Lane::stranger(view.body.0, [x, y], facing)
}

/// They rise by number, so each after the first is a gap, in a Rice code.
#[inline(always)]
fn put_strangers(strangers: &[Record], lead: Lane, is_coarse: bool, out: &mut BitWriter) {
    let [first, last] = [strangers.first(), strangers.last()].map(|it| it.map_or(0, |it| it.body().0));
    let Some(gaps) = (strangers.len() as u32).checked_sub(1) else { return };
    let offsets = |record: &Record| {
        let ([x, y], [lead_x, lead_y]) = (place_of(record, is_coarse), lead.at());
        (zigzag(x as i32 - lead_x as i32), zigzag(y as i32 - lead_y as i32))
    };
    let (mut places, mut is_one_turn) = (0, true);
    for record in strangers {
        let (east, north) = offsets(record);
        places |= east | north;
        is_one_turn &= (record.body().0 - first).is_multiple_of(TURNS);
    }
    let turns = |body: u32| if is_one_turn { (body - first) / TURNS } else { body - first };
    let (body, place_bits) = (first ^ lead.body(), width(places));
    let (body_bits, gap_bits) = (width(body | 1), (turns(last) / gaps.max(1)).max(1).ilog2());
    out.put(u64::from((body_bits - 1) | place_bits << 5) | u64::from(body) << 10, 10 + body_bits);
    out.put((gaps.min(1) * (u32::from(is_one_turn) | gap_bits << 1)).into(), gaps.min(1) * 6);
    for (nth, record) in strangers.iter().enumerate() {
        if nth > 0 {
            let gap = turns(record.body().0) - turns(strangers[nth - 1].body().0);
            let mut high = gap >> gap_bits;
            while high > 16 {
                out.put(0xffff, 16);
                high -= 16;
            }
            out.put(
                u64::from(mask(high)) | u64::from(gap & mask(gap_bits)) << (high + 1),
                high + 1 + gap_bits,
            );
        }
        let (east, north) = offsets(record);
        out.put(u64::from(east) | u64::from(north) << place_bits, 2 * place_bits);
    }
}

/// Also fills in the `list`, and returns the lowest height in it.
#[inline(always)]
fn compare<S: Simd>(
    simd: S,
    placed: &[Record; SLOTS],
    job: Job,
    (lanes, lead): (Lanes, Lane),
    all: &mut [Changes<S>],
    list: &mut List,
) -> u32 {
    let (zero, span, taken) =
        (u32x16::splat(simd, 0), Span::of(job.base.ticks), lanes.stayers | lanes.strangers);
    let (place_shift, facing_shift) = shifts(job.is_coarse);
    let (mut news, mut ground) = ([[zero; 4]; CHUNKS], !zero);
    for (nth, new) in news.iter_mut().enumerate().take(all.len()) {
        *new = words(simd, placed, nth);
        ground = among(simd, taken, nth).select(ground.min(new[1] >> 12 & 0xfff), ground);
    }
    let ground = ground.reduce_min();
    for (nth, (changes, [low, high, body, rest])) in all.iter_mut().zip(news).enumerate() {
        let (stays, is_taken, old) =
            (among(simd, lanes.stayers, nth), among(simd, taken, nth), job.base.chunk(nth));
        let (old_x, old_y, old_z) = (old.word(simd, 0), old.word(simd, 1), old.word(simd, 3));
        let x = ((low & Record::PLACE_MASK) + (1u32 << place_shift >> 1)) >> place_shift;
        let y = (((low >> 22 | high << 10) & Record::PLACE_MASK) + (1u32 << place_shift >> 1)) >> place_shift;
        let facing = (high + (1u32 << 23 << facing_shift & 0xff00_0000)) & (u32::MAX << 24 << facing_shift);
        let (z, pose) = (high >> 12 & 0xfff, rest & 0xff);

        let velocity = velocities(old_z);
        let ways = [
            (x - (old_x & Record::PLACE_MASK)).cast_signed(),
            (y - (old_y & Record::PLACE_MASK)).cast_signed(),
        ];
        let east = zigzag_each((ways[0] - span.foresee(velocity[0])).cast_unsigned(), 0);
        let north = zigzag_each((ways[1] - span.foresee(velocity[1])).cast_unsigned(), 0);
        let kept = [
            is_taken.select(x | Lane::TAKEN | facing, zero),
            y | pose << 24,
            body,
            z | stays.select(span.keep(ways, velocity), zero),
        ];
        for (words, kept) in list.all[nth].0.iter_mut().zip(kept) {
            kept.store_slice(words);
        }

        let (east, north) = (stays.select(east, zero), stays.select(north, zero));
        let deeds = is_taken.select(pose ^ stays.select(old_y >> 24, zero), zero);
        let from_ground = is_taken.select((z - ground) << 1 | pose >> 1 & 1, zero);
        let from_base = zigzag_each((z - old_z) << 20, 20) << 1 | deeds >> 1 & 1;
        let old_facing = stays.select(old_x, zero + (lead.facing() << 24)) & 0xff00_0000;
        *changes = Changes {
            east,
            north,
            place_bits: widths(east | north),
            rises: [stays.select(from_base, from_ground), from_ground],
            turn: is_taken.select(zigzag_each(facing - old_facing, 24 + facing_shift), zero),
            deeds: deeds & !AIRBORNE,
        };
    }
    list.lanes = taken;
    ground
}

#[inline(always)]
fn choose_coding<S: Simd>(simd: S, changes: &[Changes<S>], lanes: Lanes, ground: u32) -> Option<Coding> {
    let zero = u32x16::splat(simd, 0);
    let (mut place_bits, mut widest, mut rises, mut manners) = (zero, zero, zero, zero);
    let (mut moving, mut rising, mut turning, mut sharply) = (0, [0; 2], 0, 0);
    for (nth, it) in changes.iter().enumerate() {
        let some = |values: u32x16<S>| values.simd_gt(0).to_bitmask() << (16 * nth);
        (place_bits, widest) = (place_bits + it.place_bits, widest.max(it.place_bits));
        rises |= it.rises[0] | it.rises[1] << 16;
        manners |= it.turn | it.deeds << 8;
        moving |= some(it.place_bits);
        rising = [rising[0] | some(it.rises[0]), rising[1] | some(it.rises[1])];
        turning |= some(it.turn | it.deeds);
        sharply |= it.turn.simd_gt(1 << SMALL_TURN_BITS).to_bitmask() << (16 * nth);
    }
    let (widest, rises, manners) = (widest.reduce_max(), union(rises), union(manners));
    if widest > MOST_PLACE_BITS {
        return None;
    }
    let (stayers, count) = (lanes.stayers.count_ones(), (lanes.stayers | lanes.strangers).count_ones());
    // A row has a flag, a prefix of one bit more than its place is wider than the least, and that place.
    let least = ((place_bits.reduce_sum() + stayers / 8) / stayers.max(1))
        .max((3 * widest + 2).saturating_sub(ROOM_FOR_A_PLACE));
    let rise_bits = [width(rises & 0xffff), width(rises >> 16)];
    let is_from_ground = rising[1].count_ones() * rise_bits[1] < rising[0].count_ones() * rise_bits[0];
    let (rising, rise_bits) = (rising[usize::from(is_from_ground)], rise_bits[usize::from(is_from_ground)]);
    let (turn_bits, pose_bits) = (width(manners & 0xff), width(manners >> 8));
    let (turns, large) = (turning.count_ones(), sharply.count_ones());
    let is_dense = count * (turn_bits + pose_bits)
        < count + turns + (turns - large) * SMALL_TURN_BITS + large * (turn_bits + pose_bits);
    let bits_for_nothing = u32::from(widest > 0) * (1 + 2 * least) + rise_bits.min(1) + manners.min(1);
    Some(Coding {
        has_flags: (count - (moving | rising | turning).count_ones()) * bits_for_nothing > count,
        place_bits: (widest > 0).then_some(least),
        rise_bits,
        is_from_ground,
        ground,
        turn_bits,
        pose_bits,
        is_dense,
    })
}

#[inline(always)]
fn put_coding(coding: Coding, out: &mut BitWriter) {
    let flags =
        u32::from(coding.has_flags) | u32::from(coding.is_from_ground) << 1 | u32::from(coding.is_dense) << 2;
    let widths = coding.place_bits.map_or(0, |bits| bits + 1) | coding.rise_bits << 4 | coding.turn_bits << 8;
    out.put((flags | widths << 3).into(), 15);
    out.put_if_any(coding.pose_bits, 4);
    out.put_if_any(coding.ground, Lane::Z_BITS);
}

#[inline(always)]
fn put_rows<S: Simd>(simd: S, changes: &[Changes<S>], lanes: Lanes, coding: Coding, out: &mut BitWriter) {
    let (zero, taken) = (u32x16::splat(simd, 0), lanes.stayers | lanes.strangers);
    let (one, least, flag) = (zero + 1, coding.place_bits.unwrap_or(0), u32::from(coding.has_flags));
    let movers = if coding.place_bits.is_some() { lanes.stayers } else { 0 };
    let (large_bits, dense) =
        (coding.turn_bits + coding.pose_bits, 0u64.wrapping_sub(coding.is_dense.into()));
    for (nth, it) in changes.iter().enumerate() {
        let (moves, bits) = (among(simd, movers, nth), it.place_bits.max(least));
        let place = (1 | (it.east | it.north << bits) << 1) << (bits - least);
        let first = moves.select(place, zero) << flag | flag;
        let first_bits = moves.select(bits + bits + bits + 1 - least, zero) + flag;

        let rise = it.rises[usize::from(coding.is_from_ground)];
        let rises = rise.simd_gt(0);
        let rise_bits = rises.select(one + coding.rise_bits, zero + coding.rise_bits.min(1));

        let (turns, large) = ((it.turn | it.deeds).simd_gt(0), it.turn | it.deeds << coding.turn_bits);
        let is_large = (it.turn | it.deeds << 8).simd_gt(1 << SMALL_TURN_BITS);
        let turn = turns.select(is_large.select(large << 2 | 3, (it.turn - 1) << 2 | 1), zero);
        let turn_bits = is_large.select(zero + (2 + large_bits), zero + (2 + SMALL_TURN_BITS));
        let turn_bits = turns.select(turn_bits, zero + large_bits.min(1));
        let is_dense = among(simd, dense, 0);
        let second = rises.select(rise << 1 | 1, zero) | is_dense.select(large, turn) << rise_bits;
        let second_bits = rise_bits + is_dense.select(zero + large_bits, turn_bits);

        let has_news = (it.place_bits | rise | large | (1 - flag)).simd_gt(0) & among(simd, taken, nth);
        let low = has_news.select(first | second << first_bits, zero);
        let length = has_news.select(first_bits + second_bits, among(simd, taken, nth).select(one, zero));
        put_sixteen([low, second >> 1 >> (31 - first_bits), length], out);
    }
}

/// Rows, as their low and high halves and their lengths. They nearly always fit a field in pairs.
#[inline(always)]
fn put_sixteen<S: Simd>([low, high, length]: [u32x16<S>; 3], out: &mut BitWriter) {
    let (low, high, length): (u64x8<S>, u64x8<S>, u64x8<S>) =
        (low.bitcast(), high.bitcast(), length.bitcast());
    let (even, odd) = (low & 0xffff_ffff | high << 32, low >> 32 | high >> 32 << 32);
    let (even_bits, odd_bits) = (length & 0xffff_ffff, length >> 32);
    if (even_bits + odd_bits).simd_le(u64::from(BitWriter::MOST_BITS)).all_true() {
        for (&pair, &bits) in
            (even | odd << even_bits).as_slice().iter().zip((even_bits + odd_bits).as_slice())
        {
            out.put(pair, bits as u32);
        }
    } else {
        std::hint::cold_path();
        for nth in 0..8 {
            out.put(even[nth], even_bits[nth] as u32);
            out.put(odd[nth], odd_bits[nth] as u32);
        }
    }
}

/// Without them a list just ends, and is read as if a 0 followed.
#[cold]
fn put_sizes(placed: &[Record], lanes: u64, out: &mut BitWriter) {
    out.put(1, 1);
    for size in set_bits(lanes).map(|lane| placed[lane].size()) {
        let (code, bits) = if size < Size::GROWN { (1 | size.0 << 1, 4) } else { (0, 1) };
        out.put(code.into(), bits);
    }
}

/// The four words of each of 16 records.
#[inline(always)]
fn words<S: Simd>(simd: S, records: &[Record; SLOTS], chunk: usize) -> [u32x16<S>; 4] {
    let mut quarters = [u32x16::splat(simd, 0); 4];
    for (quarter, four) in quarters.iter_mut().zip(records[chunk % 4 * 16..].as_chunks::<4>().0) {
        *quarter = u32x16::from_slice(simd, &bytemuck::cast::<_, [u32; 16]>(*four));
    }
    let ((even, odd), (next_even, next_odd)) =
        (quarters[0].deinterleave(quarters[1]), quarters[2].deinterleave(quarters[3]));
    let ((low, body), (high, rest)) = (even.deinterleave(next_even), odd.deinterleave(next_odd));
    [low, high, body, rest]
}

/// Of signed values that begin at this bit.
#[inline(always)]
fn zigzag_each<S: Simd>(values: u32x16<S>, lowest: u32) -> u32x16<S> {
    let values = values.cast_signed() >> lowest;
    (values << 1 ^ values >> 31).cast_unsigned()
}

/// How many bits each needs, by its exponent as a float. That is one too many at most, and only for a value of over 23 bits.
#[inline(always)]
fn widths<S: Simd>(values: u32x16<S>) -> u32x16<S> {
    let floats: f32x16<S> = (values << 1 | 1).cast_signed().to_float();
    (floats.bitcast::<u32x16<S>>() >> 23) - 127
}

#[inline(always)]
fn union<S: Simd>(values: u32x16<S>) -> u32 {
    values.to_array().iter().fold(0, |all, value| all | value)
}
