//! Fields of any number of bits, lowest bit first.

/// More than the longest list of views can take.
const MOST_BYTES: usize = 2048;

/// Room for a [`BitWriter`], which always stores a whole word so that it has no branch to mispredict.
pub type Buffer = [u8; MOST_BYTES + 8];

pub struct BitWriter<'a> {
    bytes: &'a mut Buffer,
    bits: usize,
    /// The bits of the byte that is not full yet.
    pending: u64,
}

impl<'a> BitWriter<'a> {
    /// In one field.
    pub const MOST_BITS: u32 = 56;

    #[inline(always)]
    pub fn new(bytes: &'a mut Buffer) -> BitWriter<'a> {
        BitWriter { bytes, bits: 0, pending: 0 }
    }

    /// `value` must fit `count` bits.
    #[inline(always)]
    pub fn put(&mut self, value: u64, count: u32) {
        let (at, used) = (self.bits / 8 % MOST_BYTES, self.bits as u32 % 8);
        self.pending |= value << used;
        self.bytes[at..at + 8].copy_from_slice(&self.pending.to_le_bytes());
        self.pending >>= (used + count) & 56;
        self.bits += count as usize;
    }

    /// A flag, and after it the value unless that is 0.
    #[inline(always)]
    pub fn put_if_any(&mut self, value: u32, count: u32) {
        let is_any = u32::from(value != 0);
        self.put(u64::from(value) << 1 | u64::from(is_any), 1 + is_any * count);
    }

    #[inline(always)]
    pub fn bytes(&self) -> usize {
        self.bits.div_ceil(8)
    }
}

/// Bits beyond the end are zeros, so reading never fails.
#[derive(Clone)]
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
        self.skip(count);
        value
    }

    #[inline(always)]
    pub fn take_if_any(&mut self, count: u32) -> u32 {
        let is_any = self.take(1);
        self.take(is_any * count)
    }

    /// At most 64.
    #[inline(always)]
    pub fn take_flags(&mut self, count: u32) -> u64 {
        let low = self.take(count.min(32));
        u64::from(low) | u64::from(self.take(count.saturating_sub(32))) << 32
    }

    /// How many ones come before the next zero.
    #[inline(always)]
    pub fn take_ones(&mut self) -> u32 {
        let mut ones = 0;
        while self.peek() as u32 == u32::MAX {
            (ones, self.at) = (ones + 32, self.at + 32);
        }
        let more = self.peek().trailing_ones();
        self.skip(more + 1);
        ones + more
    }

    /// The next 57 bits or more.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        match self.bytes.get(self.at / 8..).and_then(<[u8]>::first_chunk) {
            Some(&word) => u64::from_le_bytes(word) >> (self.at % 8),
            None => self.tail.unbounded_shr((self.at - 8 * self.bytes.len().saturating_sub(8)) as u32),
        }
    }

    #[inline(always)]
    pub fn skip(&mut self, count: u32) {
        self.at += count as usize;
    }
}

/// Of at most 32 bits.
#[inline(always)]
pub fn mask(count: u32) -> u32 {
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

/// Which bits are set, from the lowest.
#[inline(always)]
pub fn set_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then_some(bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}
