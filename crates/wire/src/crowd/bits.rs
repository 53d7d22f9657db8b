//! Plain bits and Rice codes. They are about a tenth longer than adaptive ones, but each stands alone, so a piece can be put
//! together from codes that were made once.
//!
//! As with [`Coder`](super::entropy::Coder), a format is one function that both writes and reads.

/// A Rice code's quotient is in unary up to this, and then takes two bits for each doubling.
const MOST_UNARY: u32 = 5;

/// Each method takes the value to write, which a reader ignores, and returns the value that was coded.
pub trait Bits {
    /// Up to 32, lowest first.
    fn bits(&mut self, count: u32, value: u32) -> u32;

    /// So many ones, and a zero unless they are the `most`, which is under 32.
    fn unary(&mut self, most: u32, value: u32) -> u32;

    #[inline]
    fn flag(&mut self, value: bool) -> bool {
        self.bits(1, value.into()) == 1
    }

    /// Any value below `u32::MAX`: the length of one more than it, in unary, and then that number's other bits.
    #[inline]
    fn number(&mut self, value: u32) -> u32 {
        let plus_one = value.saturating_add(1);
        let length = self.unary(31, plus_one.ilog2());
        (1 << length | self.bits(length, plus_one)) - 1
    }

    #[inline]
    fn rice(&mut self, shift: u32, value: u32) -> u32 {
        let mut high = self.unary(MOST_UNARY, (value >> shift).min(MOST_UNARY));
        if high == MOST_UNARY {
            high = high.wrapping_add(self.number((value >> shift).saturating_sub(MOST_UNARY)));
        }
        high << shift | self.bits(shift, value)
    }
}

/// Up to 32 bits, and in its top byte how many they are.
#[derive(Clone, Copy, Debug, Default)]
pub struct BitString(u64);

impl BitString {
    #[inline]
    pub fn count(self) -> u32 {
        (self.0 >> 56) as u32
    }
}

impl Bits for BitString {
    #[inline]
    fn bits(&mut self, count: u32, value: u32) -> u32 {
        let value = low(count, value.into());
        self.0 += (value << self.count()) + (u64::from(count) << 56);
        value as u32
    }

    #[inline]
    fn unary(&mut self, most: u32, value: u32) -> u32 {
        self.bits(most.min(value + 1), (1 << value) - 1);
        value
    }
}

#[inline]
fn low(count: u32, bits: u64) -> u64 {
    bits & ((1 << count) - 1)
}

pub struct BitWriter {
    words: Vec<u32>,
    /// Under a word of bits that follow those.
    rest: u64,
    count: u32,
}

impl Default for BitWriter {
    /// With room for a delta.
    fn default() -> BitWriter {
        BitWriter { words: Vec::with_capacity(200), rest: 0, count: 0 }
    }
}

impl BitWriter {
    #[inline]
    pub fn put(&mut self, string: BitString) {
        self.rest |= low(32, string.0) << self.count;
        self.count += string.count();
        if self.count >= 32 {
            self.words.push(self.rest as u32);
            (self.rest, self.count) = (self.rest >> 32, self.count - 32);
        }
    }

    pub fn append(&mut self, other: &BitWriter) {
        other.words.iter().for_each(|&word| _ = self.bits(32, word));
        self.bits(other.count, other.rest as u32);
    }

    pub fn finish(mut self) -> Vec<u8> {
        let length = 4 * self.words.len() + self.count.div_ceil(8) as usize;
        self.words.push(self.rest as u32);
        let mut bytes = Vec::from_iter(self.words.into_iter().map(u32::to_le_bytes)).into_flattened();
        bytes.truncate(length);
        bytes
    }
}

impl Bits for BitWriter {
    #[inline]
    fn bits(&mut self, count: u32, value: u32) -> u32 {
        let mut string = BitString::default();
        let value = string.bits(count, value);
        self.put(string);
        value
    }

    #[inline]
    fn unary(&mut self, most: u32, value: u32) -> u32 {
        self.bits(most.min(value + 1), (1 << value) - 1);
        value
    }
}

/// Beyond its end it reads zeros.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    read: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> BitReader<'a> {
        BitReader { bytes, read: 0 }
    }

    #[inline]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.read / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.read % 8)
    }
}

impl Bits for BitReader<'_> {
    #[inline]
    fn bits(&mut self, count: u32, _: u32) -> u32 {
        let value = low(count, self.peek());
        self.read += count as usize;
        value as u32
    }

    #[inline]
    fn unary(&mut self, most: u32, _: u32) -> u32 {
        let value = self.peek().trailing_ones().min(most);
        self.read += most.min(value + 1) as usize;
        value
    }
}
