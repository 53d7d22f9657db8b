//! Fields of any number of bits, lowest bit first.

/// More than the longest list of views can take.
const MOST_BYTES: usize = 2048;

/// Room for a [`BitWriter`], which always stores eight bytes so that it has no branch to mispredict.
pub type Buffer = [u8; MOST_BYTES + 8];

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

    /// A Rice code: `value >> low_bits` ones, a zero, and then the low bits.
    #[inline(always)]
    pub fn put_rice(&mut self, value: u32, low_bits: u32) {
        let mut ones = value >> low_bits;
        while ones > 24 {
            self.put(0xff_ffff, 24);
            ones -= 24;
        }
        self.put(((1 << ones) - 1) | u64::from(value & mask(low_bits)) << (ones + 1), ones + 1 + low_bits);
    }

    #[inline(always)]
    pub fn finish(self) -> &'a [u8] {
        &self.bytes[..self.bits.div_ceil(8)]
    }
}

/// Bits beyond the end are zeros, so reading never fails.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> BitReader<'a> {
        BitReader { bytes, at: 0 }
    }

    /// At most 32 bits.
    #[inline(always)]
    pub fn take(&mut self, count: u32) -> u32 {
        let value = self.peek() as u32 & mask(count);
        self.at += count as usize;
        value
    }

    #[inline(always)]
    pub fn take_rice(&mut self, low_bits: u32) -> u32 {
        let mut ones = 0;
        while self.peek() as u32 == u32::MAX {
            (ones, self.at) = (ones + 32, self.at + 32);
        }
        let more = self.peek().trailing_ones();
        self.at += more as usize + 1;
        (ones + more) << low_bits | self.take(low_bits)
    }

    #[inline(always)]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.at / 8..).unwrap_or_default();
        let short = || rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        rest.first_chunk().map_or_else(short, |&word| u64::from_le_bytes(word)) >> (self.at % 8)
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
