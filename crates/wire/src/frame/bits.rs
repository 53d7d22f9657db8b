//! Fields of any number of bits, lowest bit first.

use fearless_simd::{mask8x64, prelude::*, u8x64, u16x32, u32x4, u32x8, u32x16, u64x8};

/// More than the longest list of views can take.
const MOST_BYTES: usize = 2048;

/// Room for a [`BitWriter`], which always stores a whole word or vector so that it has no branch to mispredict.
pub type Buffer = [u8; MOST_BYTES + 64];

/// One field of all the views of a list.
pub type Column = [u32; 64];

pub struct BitWriter<'a> {
    bytes: &'a mut Buffer,
    bits: usize,
    /// The bits of the byte that is not full yet.
    pending: u64,
}

impl<'a> BitWriter<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a mut Buffer) -> BitWriter<'a> {
        BitWriter { bytes, bits: 0, pending: 0 }
    }

    /// `value` must fit `count` bits, which are at most 56.
    #[inline(always)]
    pub fn put(&mut self, value: u64, count: u32) {
        let (at, used) = (self.bits / 8 % MOST_BYTES, self.bits as u32 % 8);
        self.pending |= value << used;
        self.bytes[at..at + 8].copy_from_slice(&self.pending.to_le_bytes());
        self.pending >>= (used + count) & 56;
        self.bits += count as usize;
    }

    /// The bytes in these `lanes`, of which there may be 63. Each must fit `width` bits.
    #[inline(always)]
    pub fn put_lanes<S: Simd>(&mut self, simd: S, bytes: u8x64<S>, lanes: u64, width: u32) {
        // Neighbours are joined until each eight fill `width` whole bytes, and then the gaps between those are closed.
        let twos: u16x32<S> = bytes.compress(mask8x64::from_bitmask(simd, lanes)).bitcast();
        let fours: u32x16<S> = (twos & 0xff | (twos >> 8) << width).bitcast();
        let eights: u64x8<S> = (fours & 0xffff | (fours >> 16) << (2 * width)).bitcast();
        let joined: u8x64<S> = (eights & 0xffff_ffff | (eights >> 32) << (4 * width)).bitcast();
        let filled = mask8x64::from_bitmask(simd, 0x0101_0101_0101_0101 * u64::from(mask(width)));
        let packed: u64x8<S> = joined.compress(filled).bitcast();

        let (at, used) = (self.bits / 8 % MOST_BYTES, self.bits as u32 % 8);
        let shifted = packed << used | packed.shift_elements_right::<1>(0) >> 1 >> (63 - used);
        let all: u8x64<S> =
            (shifted | u64x8::splat(simd, 0).shift_elements_right::<1>(self.pending)).bitcast();
        all.store_slice(&mut self.bytes[at..at + 64]);
        self.bits += (lanes.count_ones() * width) as usize;
        // The last byte is not read back, as each column would then wait for the one before to be stored.
        let (shifted, whole): (u8x64<S>, _) = (shifted.bitcast(), (self.bits / 8 - at) as u8);
        let last = shifted.swizzle_dyn(u8x64::splat(simd, whole))[0];
        self.pending = u64::from(last) | if whole == 0 { self.pending } else { 0 };
    }

    /// Those of the `flags` that are in these `lanes`.
    #[inline(always)]
    pub fn put_some<S: Simd>(&mut self, simd: S, flags: u64, lanes: u64) {
        let zero = u8x64::splat(simd, 0);
        let bytes = mask8x64::from_bitmask(simd, flags).select(!zero, zero);
        let flags = bytes.compress(mask8x64::from_bitmask(simd, lanes)).simd_gt(0).to_bitmask();
        self.put(flags & 0xffff_ffff, lanes.count_ones().min(32));
        self.put(flags >> 32, lanes.count_ones().saturating_sub(32));
    }

    #[inline(always)]
    pub fn bytes(&self) -> usize {
        self.bits.div_ceil(8)
    }
}

/// Bits beyond the end are zeros, so reading never fails.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    /// The last eight bytes, or all of fewer.
    tail: u64,
    at: usize,
}

impl<'a> BitReader<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> BitReader<'a> {
        let short = || bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        BitReader {
            bytes,
            tail: bytes.last_chunk().map_or_else(short, |&word| u64::from_le_bytes(word)),
            at: 0,
        }
    }

    /// At most 32 bits.
    #[inline(always)]
    pub fn take(&mut self, count: u32) -> u32 {
        let value = self.peek() as u32 & mask(count);
        self.at += count as usize;
        value
    }

    /// At most 64.
    #[inline(always)]
    pub fn take_flags(&mut self, count: usize) -> u64 {
        let low = self.take(count.min(32) as u32);
        u64::from(low) | u64::from(self.take(count.saturating_sub(32) as u32)) << 32
    }

    /// How many ones come before the next zero.
    #[inline(always)]
    pub fn take_ones(&mut self) -> u32 {
        let mut ones = 0;
        while self.peek() as u32 == u32::MAX {
            (ones, self.at) = (ones + 32, self.at + 32);
        }
        let more = self.peek().trailing_ones();
        self.at += more as usize + 1;
        ones + more
    }

    /// So many values: the lowest eight bits of each, then the next eight of each, and so on, up to 32. They go into
    /// `values` that are 0, and a few after them may be spoilt.
    #[inline(always)]
    pub fn take_column<S: Simd>(&mut self, simd: S, values: &mut Column, count: usize, bits: u32) {
        for shift in (0..bits).step_by(8) {
            let (width, start) = ((bits - shift).min(8), self.at);
            let places = u32x4::from_slice(simd, &[0, 1, 2, 3]) * width;
            for eight in values.as_chunks_mut::<8>().0.iter_mut().take(count.div_ceil(8)) {
                let first = u32x4::splat(simd, self.take(4 * width));
                let words = first.combine(u32x4::splat(simd, self.take(4 * width)));
                let taken = (words >> places.combine(places) & mask(width)) << shift;
                (u32x8::from_slice(simd, eight) | taken).store_slice(eight);
            }
            self.at = start + count * width as usize;
        }
    }

    #[inline(always)]
    fn peek(&self) -> u64 {
        match self.bytes.get(self.at / 8..).and_then(<[u8]>::first_chunk) {
            Some(&word) => u64::from_le_bytes(word) >> (self.at % 8),
            None => self.tail.unbounded_shr((self.at - 8 * self.bytes.len().saturating_sub(8)) as u32),
        }
    }
}

#[inline(always)]
fn mask(count: u32) -> u32 {
    ((1u64 << count) - 1) as u32
}

/// How many bits a value needs.
#[inline(always)]
pub fn width(value: u32) -> u32 {
    u32::BITS - value.leading_zeros()
}

/// 0, -1, 1, -2 and so on as 0, 1, 2, 3.
#[inline(always)]
pub fn zigzag(value: i32) -> u32 {
    (value << 1 ^ value >> 31) as u32
}

#[inline(always)]
pub fn unzigzag(value: u32) -> i32 {
    (value >> 1) as i32 ^ -(value as i32 & 1)
}
