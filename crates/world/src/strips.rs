//! An index of intervals along one axis. Two of them, one for each axis, find the rectangles that cover a place.
//!
//! A list for each cell of a grid would take time in proportion to the rectangles' area to build, and a venue is
//! indexed again inside the tick in which it changes. This takes time in proportion to their number.

use std::ops::RangeInclusive;

/// Strips are a metre wide, or as much wider as leaves no more than this.
const MOST_STRIPS: i32 = 1 << 10;
const METRE_SHIFT: u32 = 16;

/// The axis from 0 to `length`, cut into strips, each with one bit for every interval.
#[derive(Clone, Debug)]
pub(crate) struct Strips {
    length: i32,
    /// A strip is 2 to this power units wide.
    shift: u32,
    words_a_strip: usize,
    bits: Vec<u64>,
}

impl Strips {
    pub fn new(length: i32, intervals: impl ExactSizeIterator<Item = RangeInclusive<i32>>) -> Strips {
        let shift =
            (METRE_SHIFT..31).find(|&shift| length >> shift < MOST_STRIPS).expect("two strips span all");
        let words_a_strip = intervals.len().div_ceil(64);
        let mut strips = Strips { length, shift, words_a_strip, bits: Vec::new() };
        // Each bit is flipped where its interval begins and after where it ends, and then carried along.
        let mut bits = vec![0; (strips.strip(length) + 2) * words_a_strip];
        for (nth, interval) in intervals.enumerate() {
            let (first, last) = (strips.strip(*interval.start()), strips.strip(*interval.end()));
            for strip in [first, first.max(last + 1)] {
                bits[strip * words_a_strip + nth / 64] ^= 1 << (nth % 64);
            }
        }
        (words_a_strip..bits.len()).for_each(|word| bits[word] ^= bits[word - words_a_strip]);
        strips.bits = bits;
        strips
    }

    /// The bits of the intervals that meet the strip in which `at` lies, or the nearest strip.
    #[inline]
    pub fn at(&self, at: i32) -> &[u64] {
        &self.bits[self.strip(at) * self.words_a_strip..][..self.words_a_strip]
    }

    /// The bits of each strip.
    pub fn all(&self) -> impl Iterator<Item = &[u64]> {
        self.bits.chunks(self.words_a_strip.max(1))
    }

    #[inline]
    fn strip(&self, at: i32) -> usize {
        (at.min(self.length).max(0) >> self.shift) as usize
    }
}

/// The numbers of the bits that are set in both, from the lowest.
#[inline]
pub(crate) fn in_both<'a>(one: &'a [u64], other: &'a [u64]) -> impl Iterator<Item = usize> + Clone + 'a {
    in_both_from(one, other, 0)
}

/// The same, but none under `first`.
#[inline]
pub(crate) fn in_both_from<'a>(
    one: &'a [u64],
    other: &'a [u64],
    first: usize,
) -> impl Iterator<Item = usize> + Clone + 'a {
    let (mut words, mut end) = (one.iter().zip(other).skip(first / 64), first / 64 * 64 + 64);
    let mut word = words.next().map_or(0, |(one, other)| one & other & u64::MAX << (first % 64));
    std::iter::from_fn(move || {
        while word == 0 {
            let (one, other) = words.next()?;
            (word, end) = (one & other, end + 64);
        }
        let bit = end - 64 + word.trailing_zeros() as usize;
        word &= word - 1;
        Some(bit)
    })
}

pub(crate) fn count_in_both(one: &[u64], other: &[u64]) -> usize {
    one.iter().zip(other).map(|(one, other)| (one & other).count_ones() as usize).sum()
}

pub(crate) fn is_in_both(one: &[u64], other: &[u64], nth: usize) -> bool {
    (one[nth / 64] & other[nth / 64]) >> (nth % 64) & 1 == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_interval_that_holds_a_place_is_found_in_order_and_none_that_is_strips_away() {
        for length in [0, 200 << 16, 30_000 << 16] {
            let at = |nth: i32| (i64::from(length) * i64::from(nth % 211 - 5) / 200) as i32;
            let intervals = Vec::from_iter((0..150).map(|nth| at(nth * 37)..=at(nth * 101)));
            let strips = Strips::new(length, intervals.iter().cloned());
            for place in (5..=205).map(at) {
                let found = Vec::from_iter(in_both(strips.at(place), strips.at(place)));
                let meets = |nth: &usize| {
                    let [first, last] = [intervals[*nth].start(), intervals[*nth].end()];
                    (strips.strip(*first)..=strips.strip(*last)).contains(&strips.strip(place))
                };
                assert_eq!(found, Vec::from_iter((0..intervals.len()).filter(meets)));
            }
        }
    }
}
