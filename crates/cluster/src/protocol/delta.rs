//! How a lot's bodies travel from its owner to the gates: as differences from an earlier scene, compressed.
//!
//! A body mostly moves as it did in the tick before, so a place is sent as how far it is from that guess.
//!
//! A scene names its base by checksum, not by tick or sender. So a difference can never be applied to the
//! wrong base, whoever has restarted or taken over, and a scene that stands alone is simply one whose base is empty.

use std::collections::VecDeque;
use std::ops::Range;

use bytemuck::zeroed_vec;
use fearless_simd::{Level, Simd, dispatch};
use fearless_simd_macros::simd;
use quayside_wire::{Record, Size};
use quayside_world::{Body, InputNumber};
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective::{ZSTD_e_end, ZSTD_e_flush};
use zstd::zstd_safe::{InBuffer, OutBuffer, compress_bound};

use crate::protocol::packed::Packed;

/// Bounds what a damaged or hostile scene can make a gate allocate.
const MOST_BODIES: usize = 1 << 20;
const _: () =
    assert!(2 * super::MOST_BODIES <= MOST_BODIES, "a scene in which all are new could not be read");
/// For each body of the base: whether it is gone, two bytes of [`surprise`], and then its [`changes`].
const PLANES: usize = 3 + FIELDS;
const FIELDS: usize = 5;
/// With fewer bodies, the table of a code costs a plane more than the code saves.
const WORTH_A_CODE: usize = 1024;
const RECORD_BYTES: usize = size_of::<Record>();
const WHOLE_BYTES: usize = RECORD_BYTES + size_of::<Stride>();

/// How far a body has gone east and north since the scene before, wrapping round.
type Stride = [u8; 2];
/// How many scenes a [`Decoder`] keeps as bases, and how many that have overtaken theirs.
const KEPT: usize = 4;

/// What the cluster keeps in the bytes of a [`Record`] that are never sent to a player.
pub trait Notes {
    /// The record of a body in the provisional lane, which also notes its last applied input.
    fn provisional(body: &Body) -> Self;
    /// How many ticks older this is than the scene that holds it.
    fn age(&self) -> u8;
    fn aged(self, ticks: u64) -> Self;
    /// The body's last applied input, given any number within 16,383 of it, or for a small body 2,047.
    fn last_input(&self, near: InputNumber) -> InputNumber;
    /// Whether another record of the same body has applied a later input.
    fn lacks_an_input_of(&self, other: &Self) -> bool;
}

impl Notes for Record {
    #[inline]
    fn provisional(body: &Body) -> Record {
        with_notes(Record::of(body), body.last_input().0 as u16, 0)
    }

    #[inline]
    fn age(&self) -> u8 {
        self.0[15]
    }

    #[inline]
    fn aged(self, ticks: u64) -> Record {
        let more = ticks.min((u8::MAX - self.age()).into());
        Record((u128::from_le_bytes(self.0) + (u128::from(more) << 120)).to_le_bytes())
    }

    fn last_input(&self, near: InputNumber) -> InputNumber {
        let unused = bits_for_size(self);
        let offset = (input_note(self).wrapping_sub(near.0 as u16) << unused) as i16 >> unused;
        InputNumber(near.0.saturating_add_signed(offset.into()))
    }

    #[inline]
    fn lacks_an_input_of(&self, other: &Record) -> bool {
        let unused = bits_for_size(self).max(bits_for_size(other));
        ((input_note(self).wrapping_sub(input_note(other)) << unused) as i16) < 0
    }
}

#[inline]
fn with_notes(record: Record, last_input: u16, age: u8) -> Record {
    let notes = u128::from(last_input & u16::MAX >> bits_for_size(&record)) << 104 | u128::from(age) << 120;
    Record((u128::from_le_bytes(record.0) | notes).to_le_bytes())
}

/// How many of the highest bits of an [`input_note`] are the record's own.
#[inline]
fn bits_for_size(record: &Record) -> u32 {
    if record.size() < Size::GROWN { 4 } else { 1 }
}

#[inline]
fn input_note(record: &Record) -> u16 {
    u16::from_le_bytes([record.0[13], record.0[14]])
}

/// One lot's bodies in one tick, by id.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bodies {
    pub records: Packed<Record>,
    /// One for each record.
    strides: Packed<Stride>,
    /// Zero for no bodies.
    checksum: u64,
}

impl Bodies {
    /// The scene that follows this one.
    pub fn then(&self, records: Vec<Record>) -> Bodies {
        let mut before = self.records.iter().peekable();
        let stride = |new: &Record| {
            while before.next_if(|old| old.body() < new.body()).is_some() {}
            let ([x, y], old) = (new.at(), before.next_if(|old| old.body() == new.body()));
            let [was_x, was_y] = old.map_or([x, y], Record::at);
            [x.wrapping_sub(was_x) as u8, y.wrapping_sub(was_y) as u8]
        };
        let strides = records.iter().map(stride).collect();
        Bodies::new(records, strides)
    }

    fn new(records: Vec<Record>, strides: Vec<Stride>) -> Bodies {
        let checksum = records
            .iter()
            .zip(&strides)
            .map(|(record, &stride)| hash(record, stride))
            .fold(0, u64::wrapping_add);
        Bodies { records: records.into(), strides: strides.into(), checksum }
    }
}

/// A checksum is the sum of these, so that a vector can take many bodies at once.
#[inline(always)]
fn hash(record: &Record, stride: Stride) -> u64 {
    let [low, high]: [u64; 2] = bytemuck::cast(record.0);
    let word = low.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(31)
        ^ (!high).wrapping_mul(0xc2b2_ae3d_27d4_eb4f)
        ^ u64::from(u16::from_le_bytes(stride));
    let mixed = word.wrapping_mul(0xff51_afd7_ed55_8ccd);
    mixed ^ mixed >> 32
}

/// [`Bodies`] as they are sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delta {
    base: u64,
    checksum: u64,
    /// Bodies that follow whole: newcomers, and any that have changed size, or by more than a byte can say.
    whole: u32,
    bytes: Packed<u8>,
}

impl Delta {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Of its base, and of what it comes to. Zero stands for no bodies.
    pub fn checksums(&self) -> [u64; 2] {
        [self.base, self.checksum]
    }

    /// Whether it needs no earlier scene.
    pub fn stands_alone(&self) -> bool {
        self.base == 0
    }
}

/// How a stride differs from the one before. Both axes' low halves share the first byte, so that the compressor codes
/// them together, and the second byte is nearly always zero.
#[inline]
fn surprise(old: Stride, new: Stride) -> [u8; 2] {
    swap_halves([0, 1].map(|axis| new[axis].wrapping_sub(old[axis]).wrapping_add(8)))
}

#[inline(always)]
fn surprised(old: Stride, surprise: [u8; 2]) -> Stride {
    let [east, north] = swap_halves(surprise);
    [old[0].wrapping_add(east).wrapping_sub(8), old[1].wrapping_add(north).wrapping_sub(8)]
}

#[inline(always)]
fn swap_halves([a, b]: [u8; 2]) -> [u8; 2] {
    [a & 15 | b << 4, a >> 4 | b & 0xf0]
}

/// From one record to another, as a byte for each field but its place. It holds only if [`changed`] agrees.
#[inline]
fn changes(old: &Record, new: &Record) -> [u8; FIELDS] {
    let (was, is) = (old.view(), new.view());
    [
        is.z.wrapping_sub(was.z) as u8,
        is.facing.wrapping_sub(was.facing),
        is.pose ^ was.pose,
        input_note(new).wrapping_sub(input_note(old)) as u8,
        new.age().wrapping_sub(old.age()),
    ]
}

/// Every gate does this for every body, twice in a tick, so it adds to the fields where they lie in the record's two words.
#[inline(always)]
fn changed(old: &Record, [x, y]: Stride, [z, facing, pose, input, age]: [u8; FIELDS]) -> Record {
    let at = |change: u8, bit: u32| i64::from(change as i8) << bit;
    let [low, high]: [i64; 2] = bytemuck::cast(old.0);
    let low = low.wrapping_add(at(x, 0) + at(y, 22) + at(z, 44)).wrapping_add(at(facing, 56));
    let high = (high ^ i64::from(pose) << 32).wrapping_add(at(input, 40)).wrapping_add(at(age, 56));
    Record(bytemuck::cast([low, high]))
}

/// Holds the compressor's tables and a buffer, which are costly to make for each scene.
pub struct Codec {
    compressor: zstd::bulk::Compressor<'static>,
    decompressor: zstd::bulk::Decompressor<'static>,
    /// One field of every body, then the next field: like values side by side compress well.
    planes: Vec<u8>,
}

impl std::fmt::Debug for Codec {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Codec")
    }
}

impl Default for Codec {
    fn default() -> Codec {
        Codec {
            compressor: zstd::bulk::Compressor::new(1).expect("1 is a level"),
            decompressor: zstd::bulk::Decompressor::default(),
            planes: Vec::new(),
        }
    }
}

impl Codec {
    pub fn encode(&mut self, base: &Bodies, bodies: &Bodies) -> Delta {
        let (count, planes) = (base.records.len(), &mut self.planes);
        planes.clear();
        planes.resize(PLANES * count, 0);
        let mut new = bodies.records.iter().zip(bodies.strides.iter().copied()).peekable();
        let mut whole = Vec::new();
        for (nth, (old, &old_stride)) in base.records.iter().zip(base.strides.iter()).enumerate() {
            whole.extend(std::iter::from_fn(|| new.next_if(|(new, _)| new.body() < old.body())));
            match new.next_if(|&(new, stride)| *new == changed(old, stride, changes(old, new))) {
                Some((new, stride)) => {
                    let bytes = surprise(old_stride, stride).into_iter().chain(changes(old, new));
                    (1..).zip(bytes).for_each(|(plane, byte)| planes[plane * count + nth] = byte);
                }
                None => planes[nth] = 1,
            }
        }
        whole.extend(new);
        (0..RECORD_BYTES).for_each(|byte| planes.extend(whole.iter().map(|(record, _)| record.0[byte])));
        (0..2).for_each(|axis| planes.extend(whole.iter().map(|(_, stride)| stride[axis])));
        let bytes = match planes.is_empty() {
            true => Vec::new(),
            false => compress(&mut self.compressor, planes, count).expect("there is room for any outcome"),
        };
        Delta {
            base: base.checksum,
            checksum: bodies.checksum,
            whole: whole.len() as u32,
            bytes: bytes.into(),
        }
    }

    /// Nothing, unless it comes out as exactly what was encoded.
    pub fn decode(&mut self, base: &Bodies, delta: &Delta) -> Option<Bodies> {
        let (count, wholes) = (base.records.len(), delta.whole as usize);
        if count + wholes > MOST_BODIES {
            return None;
        }
        self.planes.resize(PLANES * count + WHOLE_BYTES * wholes, 0);
        let room = &mut self.planes[..];
        if !room.is_empty() && self.decompressor.decompress_to_buffer(&delta.bytes, room).ok()? != room.len()
        {
            return None;
        }
        let (planes, whole) = self.planes.split_at(PLANES * count);
        let planes: [&[u8]; PLANES] = std::array::from_fn(|plane| &planes[plane * count..][..count]);
        let (mut made, mut next) = (Unfinished::with_room(count + wholes), 0);
        for nth in 0..wholes {
            let byte = |byte: usize| whole[byte * wholes + nth];
            let newcomer = Record(std::array::from_fn(byte));
            let before = base.records[next..].iter().take_while(|old| old.body() < newcomer.body()).count();
            made.add_stayers(base, planes, next..next + before);
            made.add(newcomer, [byte(RECORD_BYTES), byte(RECORD_BYTES + 1)]);
            next += before;
        }
        made.add_stayers(base, planes, next..count);
        Some(made.finish()).filter(|bodies| bodies.checksum == delta.checksum)
    }
}

/// [`Bodies`] as they are decoded. Each is written once, in its place: every gate does this for the whole crowd, twice in a tick.
struct Unfinished {
    records: Vec<Record>,
    strides: Vec<Stride>,
    count: usize,
    checksum: u64,
}

impl Unfinished {
    fn with_room(most: usize) -> Unfinished {
        Unfinished { records: zeroed_vec(most), strides: zeroed_vec(most), count: 0, checksum: 0 }
    }

    fn finish(self) -> Bodies {
        let Unfinished { mut records, mut strides, count, checksum } = self;
        records.truncate(count);
        strides.truncate(count);
        Bodies { records: records.into(), strides: strides.into(), checksum }
    }

    fn add(&mut self, record: Record, stride: Stride) {
        (self.records[self.count], self.strides[self.count]) = (record, stride);
        (self.count, self.checksum) = (self.count + 1, self.checksum.wrapping_add(hash(&record, stride)));
    }

    /// Those of these bodies of the base that are not gone.
    fn add_stayers(&mut self, base: &Bodies, planes: [&[u8]; PLANES], mut these: Range<usize>) {
        while !these.is_empty() {
            let stay = these.start..these.start + leading_zeros(&planes[0][these.clone()]);
            dispatch!(Level::new(), simd => self.add_run(simd, base, planes, stay.clone()));
            these.start = stay.end + 1;
        }
    }

    /// The compiler makes vectors of these loops.
    #[simd]
    fn add_run<S: Simd>(&mut self, _simd: S, base: &Bodies, planes: [&[u8]; PLANES], run: Range<usize>) {
        let (made, count) = (self.count, run.len());
        let (strides, records) = (&mut self.strides[made..][..count], &mut self.records[made..][..count]);
        let (old_strides, olds) = (&base.strides[run.start..][..count], &base.records[run.start..][..count]);
        let of = |plane: usize| &planes[plane][run.start..][..count];
        let (low, high, z, facing, pose, input, age) = (of(1), of(2), of(3), of(4), of(5), of(6), of(7));
        for nth in 0..count {
            strides[nth] = surprised(old_strides[nth], [low[nth], high[nth]]);
        }
        for nth in 0..count {
            records[nth] =
                changed(&olds[nth], strides[nth], [z[nth], facing[nth], pose[nth], input[nth], age[nth]]);
        }
        let mut checksum = self.checksum;
        for nth in 0..count {
            checksum = checksum.wrapping_add(hash(&records[nth], strides[nth]));
        }
        (self.count, self.checksum) = (made + count, checksum);
    }
}

/// How many bytes come before the first that is not zero.
fn leading_zeros(bytes: &[u8]) -> usize {
    let whole = 16 * bytes.as_chunks::<16>().0.iter().take_while(|&&chunk| chunk == [0; 16]).count();
    whole + bytes[whole..].iter().take_while(|&&byte| byte == 0).count()
}

/// The planes of a large lot each get a block, and so a code, of their own.
fn compress(compressor: &mut zstd::bulk::Compressor, planes: &[u8], count: usize) -> Result<Vec<u8>, usize> {
    let (context, mut bytes) =
        (compressor.context_mut(), Vec::with_capacity(compress_bound(planes.len()) + 256));
    context.set_pledged_src_size(Some(planes.len() as u64))?;
    let (apart, rest) = planes.split_at(if count >= WORTH_A_CODE { (PLANES - 1) * count } else { 0 });
    let blocks = apart.chunks(count.max(1)).map(|plane| (plane, ZSTD_e_flush)).chain([(rest, ZSTD_e_end)]);
    let output = &mut OutBuffer::around(&mut bytes);
    for (block, end) in blocks {
        let unwritten = context.compress_stream2(output, &mut InBuffer::around(block), end)?;
        assert_eq!(unwritten, 0, "a scene outgrew the compressor's bound");
    }
    Ok(bytes)
}

/// Follows one lane of one lot, whose scenes may be lost, doubled and overtaken. Each comes with a `Label`.
#[derive(Debug)]
pub struct Decoder<Label> {
    bases: VecDeque<Bodies>,
    early: VecDeque<(Label, Delta)>,
}

impl<Label> Default for Decoder<Label> {
    fn default() -> Self {
        Decoder { bases: VecDeque::new(), early: VecDeque::new() }
    }
}

impl<Label> Decoder<Label> {
    /// Returns this scene, and any that were waiting for it; or none, if its base is missing.
    pub fn hear(&mut self, codec: &mut Codec, label: Label, delta: Delta) -> Vec<(Label, Bodies)> {
        self.early.push_back((label, delta));
        let (nobody, mut decoded) = (Bodies::default(), Vec::new());
        while let Some((nth, base)) = self.early.iter().enumerate().find_map(|(nth, (_, delta))| {
            Some((nth, self.bases.iter().chain([&nobody]).find(|base| base.checksum == delta.base)?))
        }) {
            let (label, delta) = self.early.remove(nth).expect("it was just found");
            let Some(bodies) = codec.decode(base, &delta) else { continue };
            self.keep(bodies.clone());
            decoded.push((label, bodies));
        }
        if self.early.len() > KEPT {
            self.early.pop_front();
        }
        decoded
    }

    /// Later scenes may name this one as their base.
    pub fn keep(&mut self, bodies: Bodies) {
        self.bases.retain(|base| base.checksum != bodies.checksum);
        self.bases.truncate(KEPT - 1);
        self.bases.push_front(bodies);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use quayside_wire::View;
    use quayside_world::{BodyId, Place};

    use super::*;

    /// Each scene has most of the last one's bodies, mostly a little changed.
    fn scenes(seed: u64, count: usize) -> Vec<Bodies> {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut views: Vec<_> =
            (0..200).map(|id| View { body: BodyId(id * 77), x: 65_500, y: 30, ..View::default() }).collect();
        let scene = |before: &mut Bodies, _| {
            for view in &mut views {
                let reach = if random.u8(..20) == 0 { 300 } else { 20 };
                view.x = view.x.saturating_add_signed(random.i32(-reach..=reach));
                view.y = view.y.saturating_add_signed(random.i32(-reach..=reach));
                (view.facing, view.pose) = (random.u8(..), random.u8(..4));
            }
            let mut present = views.clone();
            present.retain(|_| random.u8(..10) > 0);
            let record = |&view| with_notes(Record::new(view), random.u16(..150), random.u8(..3));
            *before = before.then(present.iter().map(record).collect());
            Some(before.clone())
        };
        (0..count).scan(Bodies::default(), scene).collect()
    }

    fn deltas(scenes: &[Bodies]) -> Vec<Delta> {
        let (mut codec, nobody) = (Codec::default(), Bodies::default());
        [&nobody]
            .into_iter()
            .chain(scenes)
            .zip(scenes)
            .map(|(base, scene)| codec.encode(base, scene))
            .collect()
    }

    #[test]
    fn a_record_keeps_its_size_beside_any_last_input() {
        for (make, reach) in [(Body::arrive as fn(_, _) -> _, 2_047), (Body::grown, 16_383)] {
            let plain = Record::of(&make(BodyId(1), Place::default()));
            for last in (20_000..200_000u32).step_by(997) {
                let record = with_notes(plain, last as u16, 0).aged(300);
                assert_eq!((record.view(), record.size()), (plain.view(), plain.size()));
                assert_eq!(
                    [last - reach, last + reach].map(|near| record.last_input(InputNumber(near)).0),
                    [last; 2]
                );
            }
        }
    }

    #[test]
    fn bodies_that_keep_their_speed_cost_next_to_nothing() {
        let at = |tick: u32| {
            let view = |id| View { body: BodyId(id), x: tick * (id * 7919 % 41), y: 9, ..View::default() };
            Vec::from_iter((0..1000).map(view).map(Record::new))
        };
        let base = Bodies::default().then(at(0)).then(at(1));
        assert!(Codec::default().encode(&base, &base.then(at(2))).len() < 40);
    }

    #[test]
    fn a_large_lot_that_changes_at_random_comes_out_as_it_went_in() {
        let (mut random, mut codec, mut base) =
            (fastrand::Rng::with_seed(3), Codec::default(), Bodies::default());
        for count in [3000, 3100, 2000, 150_000, 150_000, 0] {
            let view = |id| {
                let (x, y, facing) = (random.u32(..120), random.u32(..120), random.u8(..));
                Record::new(View { body: BodyId(id), x, y, facing, ..View::default() })
            };
            let bodies = base.then((0..count).map(view).collect());
            let delta = codec.encode(&base, &bodies);
            assert!(codec.decode(&base, &delta).as_ref() == Some(&bodies), "{count}");
            base = bodies;
        }
    }

    proptest! {
        #[test]
        fn scenes_that_are_doubled_and_overtaken_all_come_out_as_they_went_in(seed: u64) {
            let scenes = scenes(seed, 9);
            let (deltas, mut codec, mut decoder) = (deltas(&scenes), Codec::default(), Decoder::default());
            let mut seen = [false; 9];
            for nth in [1, 0, 0, 4, 3, 2, 5, 3, 7, 6, 8] {
                for (label, bodies) in decoder.hear(&mut codec, nth, deltas[nth].clone()) {
                    prop_assert_eq!(&bodies, &scenes[label]);
                    seen[label] = true;
                }
            }
            prop_assert_eq!(seen, [true; 9]);
        }

        #[test]
        fn a_damaged_scene_or_a_wrong_base_gives_nothing_or_the_truth(seed: u64, at: usize, bit in 0..8u8, whole: u32) {
            let scenes = scenes(seed, 3);
            let (delta, mut codec) = (deltas(&scenes).remove(1), Codec::default());
            let mut bytes = delta.bytes.to_vec();
            bytes[at % delta.len()] ^= 1 << bit;
            for damaged in [Delta { bytes: bytes.into(), ..delta.clone() }, Delta { whole, ..delta.clone() }] {
                prop_assert!(codec.decode(&scenes[0], &damaged).is_none_or(|bodies| bodies == scenes[1]));
            }
            prop_assert_eq!(codec.decode(&scenes[2], &delta), None);
        }
    }
}
