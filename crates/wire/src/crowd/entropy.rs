//! Adaptive bits over `constriction`'s rANS coder.
//!
//! A format is written once, as a function over a [`Coder`], and that function both encodes and decodes.

use std::borrow::Borrow;
use std::num::NonZero;

use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::stack::SmallAnsCoder;
use constriction::stream::{Decode, Encode};

/// With 16-bit words the coder's state fits 32 bits, which JavaScript can handle without `BigInt`.
const PRECISION: usize = 13;
const ONE: u32 = 1 << PRECISION;

/// How often a bit has been 0 and 1 in one context.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts(pub [u32; 2]);

/// The contexts of one [`Coder::number`].
pub type NumberCounts = [Counts; 32];

/// Each method takes the value to write, which a reader ignores, and returns the value that was coded.
pub trait Coder {
    /// A bit that is 0 with the chance `zero` out of [`ONE`].
    fn split(&mut self, zero: u32, value: bool) -> bool;

    #[inline]
    fn bit(&mut self, counts: &mut Counts, value: bool) -> bool {
        let (zeros, ones) = (u64::from(counts.0[0]), u64::from(counts.0[1]));
        let zero = ((4 * zeros + 1) * u64::from(ONE) / (4 * (zeros + ones) + 2)) as u32;
        let value = self.split(zero.clamp(1, ONE - 1), value);
        counts.0[usize::from(value)] += 1;
        value
    }

    /// The low bits of a value, highest first, all equally likely.
    #[inline]
    fn even(&mut self, bits: u32, value: u32) -> u32 {
        (0..bits).rev().fold(0, |high, bit| high << 1 | u32::from(self.split(ONE / 2, value >> bit & 1 == 1)))
    }

    /// A value below the number of contexts, which is a power of two. Each bit's context is the bits before it.
    #[inline]
    fn tree(&mut self, counts: &mut [Counts], value: u32) -> u32 {
        let bits = counts.len().ilog2();
        let down = |node: usize, bit: u32| {
            2 * node + usize::from(self.bit(&mut counts[node], value >> bit & 1 == 1))
        };
        (0..bits).rev().fold(1, down) as u32 - (1 << bits)
    }

    /// Any value below `u32::MAX`: the length of one more than it, in unary, and then that number's other bits.
    #[inline]
    fn number(&mut self, counts: &mut NumberCounts, value: u32) -> u32 {
        let plus_one = value.saturating_add(1);
        let length =
            (0..31).find(|&it| !self.bit(&mut counts[it as usize], plus_one.ilog2() > it)).unwrap_or(31);
        (1 << length | self.even(length, plus_one)) - 1
    }
}

/// The chance of a 0.
#[derive(Clone, Copy)]
struct Split(u16);

impl Split {
    #[inline]
    fn interval(self, value: bool) -> (u16, NonZero<u16>) {
        let (from, chance) = if value { (self.0, ONE as u16 - self.0) } else { (0, self.0) };
        (from, NonZero::new(chance).expect("both bits have some chance"))
    }
}

impl EntropyModel<PRECISION> for Split {
    type Symbol = bool;
    type Probability = u16;
}

impl EncoderModel<PRECISION> for Split {
    #[inline]
    fn left_cumulative_and_probability(&self, value: impl Borrow<bool>) -> Option<(u16, NonZero<u16>)> {
        Some(self.interval(*value.borrow()))
    }
}

impl DecoderModel<PRECISION> for Split {
    #[inline]
    fn quantile_function(&self, quantile: u16) -> (bool, u16, NonZero<u16>) {
        let (from, chance) = self.interval(quantile >= self.0);
        (quantile >= self.0, from, chance)
    }
}

/// rANS is a stack, so bits wait here to be written last first.
#[derive(Default)]
pub struct Writer(Vec<(u16, bool)>);

impl Writer {
    /// Appends the coder's words, in the order in which a reader takes them.
    pub fn finish(self, out: &mut Vec<u8>) {
        let mut coder = SmallAnsCoder::new();
        for &(zero, value) in self.0.iter().rev() {
            coder.encode_symbol(value, Split(zero)).expect("both bits have some chance");
        }
        let Ok(words) = coder.into_compressed();
        out.extend(words.into_iter().rev().flat_map(u16::to_le_bytes));
    }
}

impl Coder for Writer {
    #[inline]
    fn split(&mut self, zero: u32, value: bool) -> bool {
        self.0.push((zero as u16, value));
        value
    }
}

pub struct Reader(SmallAnsCoder);

impl Reader {
    pub fn new(bytes: &[u8]) -> Option<Reader> {
        let words = bytes.as_chunks().0.iter().rev().map(|&pair| u16::from_le_bytes(pair)).collect();
        SmallAnsCoder::from_compressed(words).ok().map(Reader)
    }
}

impl Coder for Reader {
    #[inline]
    fn split(&mut self, zero: u32, _: bool) -> bool {
        self.0.decode_symbol(Split(zero as u16)).expect("any bytes decode to something")
    }
}
