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

    #[inline(always)]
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

/// Up to 96 bits.
#[derive(Clone, Copy, Debug, Default)]
pub struct LongString {
    words: [u32; 3],
    count: u32,
}

pub struct BitWriter {
    /// The first so many are `full`, and there is room for one more.
    words: Vec<u32>,
    full: usize,
    /// Under a word of bits that follow those.
    rest: u64,
    count: u32,
}

impl Default for BitWriter {
    /// With room for a delta.
    fn default() -> BitWriter {
        BitWriter { words: vec![0; 200], full: 0, rest: 0, count: 0 }
    }
}

impl BitWriter {
    /// A word is always written, and counts only if it is full. A branch would often be mispredicted.
    #[inline(always)]
    pub fn put(&mut self, string: BitString) {
        let (rest, count) = (self.rest | low(32, string.0) << self.count, self.count + string.count());
        self.words[self.full] = rest as u32;
        (self.full, self.rest, self.count) =
            (self.full + count as usize / 32, rest >> (count & 32), count % 32);
        if self.full == self.words.len() {
            self.grow();
        }
    }

    #[cold]
    fn grow(&mut self) {
        self.words.resize(4 * self.full, 0);
    }

    #[inline(always)]
    pub fn put_long(&mut self, LongString { words, count }: LongString) {
        self.bits(count.min(32), words[0]);
        if count > 32 {
            self.bits(count.min(64) - 32, words[1]);
            self.bits(count.saturating_sub(64), words[2]);
        }
    }

    /// Gives all that it holds, which must fit, and is then empty.
    pub fn take(&mut self) -> LongString {
        self.words[self.full] = self.rest as u32;
        let string = LongString {
            words: std::array::from_fn(|nth| self.words[nth]),
            count: 32 * self.full as u32 + self.count,
        };
        assert!(string.count <= 96, "{string:?} is too long");
        (self.full, self.rest, self.count) = (0, 0, 0);
        string
    }

    pub fn append(&mut self, other: &BitWriter) {
        other.words[..other.full].iter().for_each(|&word| _ = self.bits(32, word));
        self.bits(other.count, other.rest as u32);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.words[self.full] = self.rest as u32;
        let mut bytes =
            Vec::from_iter(self.words[..=self.full].iter().map(|it| it.to_le_bytes())).into_flattened();
        bytes.truncate(4 * self.full + self.count.div_ceil(8) as usize);
        bytes
    }
}

impl Bits for BitWriter {
    #[inline(always)]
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
