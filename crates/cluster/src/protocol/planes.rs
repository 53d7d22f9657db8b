//! A quick code for values that are nearly as they were guessed.
//!
//! What a value differs from its guess by is mostly zero bytes. All the values' first bytes make a *plane*, all their
//! second bytes another, and so on. A plane is left out if it is all zeros, and if it has many they cost a bit each.

use bytemuck::{Pod, bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};

const ZEROS: u8 = 0;
/// A bit for each value, and then the bytes that are not zero.
const SPARSE: u8 = 1;
const DENSE: u8 = 2;
/// Bounds what a damaged or hostile message can make a part allocate: a bit can stand for a whole value.
pub const MOST_VALUES: usize = 1 << 20;
const _: () = assert!(2 * super::MOST_BODIES <= MOST_VALUES, "a list of bodies could not be read");

/// How a value differs from its guess, two bytes at a time. The second is zero if that is by less than 128, up or down.
#[inline]
pub fn difference<T: Pod>(value: T, guess: &T) -> T {
    pair_by_pair(value, guess, |value, guess| value.wrapping_sub(guess).wrapping_add(0x80) ^ 0x80)
}

/// Undoes [`difference`].
#[inline]
pub fn corrected<T: Pod>(guess: &T, difference: T) -> T {
    pair_by_pair(difference, guess, |difference, guess| {
        (difference ^ 0x80).wrapping_sub(0x80).wrapping_add(guess)
    })
}

#[inline]
fn pair_by_pair<T: Pod>(mut value: T, other: &T, combine: impl Fn(u16, u16) -> u16) -> T {
    const { assert!(size_of::<T>().is_multiple_of(2)) };
    for (ours, &theirs) in
        bytes_of_mut(&mut value).as_chunks_mut().0.iter_mut().zip(bytes_of(other).as_chunks().0)
    {
        *ours = combine(u16::from_le_bytes(*ours), u16::from_le_bytes(theirs)).to_le_bytes();
    }
    value
}

/// Appends to `code`.
pub fn write<T: Pod>(values: &[T], code: &mut Vec<u8>) {
    let (count, width) = (values.len(), size_of::<T>());
    code.extend((count as u32).to_le_bytes());
    if count == 0 {
        return;
    }
    let rows = || cast_slice::<T, u8>(values).chunks_exact(width);
    let mut nonzero = vec![0u32; width];
    rows().for_each(|row| {
        nonzero[..width].iter_mut().zip(row).for_each(|(it, &byte)| *it += u32::from(byte != 0))
    });
    code.reserve(nonzero.iter().map(|&it| it as usize + count / 8 + 3).sum());
    for (plane, nonzero) in nonzero.into_iter().map(|it| it as usize).enumerate() {
        // The first is never left out, so that a short code cannot stand for any number of values.
        if nonzero == 0 && plane > 0 {
            code.push(ZEROS);
        } else if count.div_ceil(8) + nonzero >= count {
            code.push(DENSE);
            code.extend(rows().map(|row| row[plane]));
        } else {
            code.push(SPARSE);
            let start = code.len();
            // Every byte is written, and stays only if it is not zero: a branch could not be foreseen.
            code.resize(start + count.div_ceil(8) + nonzero + 1, 0);
            let ((masks, bytes), mut kept) = (code[start..].split_at_mut(count.div_ceil(8)), 0);
            for (mask, eight) in masks.iter_mut().zip(values.chunks(8)) {
                let mut bits = 0;
                for (bit, value) in eight.iter().enumerate() {
                    let byte = bytes_of(value)[plane];
                    bytes[kept] = byte;
                    kept += usize::from(byte != 0);
                    bits |= u8::from(byte != 0) << bit;
                }
                *mask = bits;
            }
            code.pop();
        }
    }
}

/// Takes what [`write()`] has appended from the front of `code`. None if that is cut short or garbled.
pub fn read<T: Pod>(code: &mut &[u8]) -> Option<Vec<T>> {
    let count = u32::from_le_bytes(code.split_off(..4)?.try_into().ok()?) as usize;
    if count > MOST_VALUES.min(8 * code.len()) {
        return None;
    }
    let (mut values, width) = (vec![T::zeroed(); count], size_of::<T>());
    let rows = cast_slice_mut::<T, u8>(&mut values);
    for plane in 0..if count == 0 { 0 } else { width } {
        match *code.split_off_first()? {
            ZEROS => {}
            DENSE => rows
                .chunks_exact_mut(width)
                .zip(code.split_off(..count)?)
                .for_each(|(row, &byte)| row[plane] = byte),
            SPARSE => {
                for (word, masks) in code.split_off(..count.div_ceil(8))?.chunks(8).enumerate() {
                    let mut bits = masks.iter().rev().fold(0, |bits, &mask| bits << 8 | u64::from(mask));
                    for &byte in code.split_off(..bits.count_ones() as usize)? {
                        *rows.get_mut((64 * word + bits.trailing_zeros() as usize) * width + plane)? = byte;
                        bits &= bits - 1;
                    }
                }
            }
            _ => return None,
        }
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn values() -> impl Strategy<Value = Vec<[u16; 3]>> {
        let often_zero = prop_oneof![3 => Just(0), 1 => any::<u16>()];
        prop::collection::vec((often_zero, any::<u16>()).prop_map(|(a, b)| [a, 0, b]), 0..200)
    }

    #[test]
    fn no_code_stands_for_more_values_than_any_message_has() {
        for (count, is_read) in [(1 << 20, true), ((1 << 20) + 1, false)] {
            let mut code = Vec::new();
            write(&vec![0u16; count], &mut code);
            assert_eq!(read::<u16>(&mut &code[..]).is_some(), is_read);
        }
    }

    proptest! {
        #[test]
        fn values_come_back_whole_and_leave_what_follows(values in values(), guess: [u16; 3]) {
            let mut code = Vec::new();
            write(&Vec::from_iter(values.iter().map(|&it| difference(it, &guess))), &mut code);
            write(&values, &mut code);
            let rest = &mut &code[..];
            let first = read(rest).unwrap().into_iter().map(|it| corrected(&guess, it));
            prop_assert_eq!(&Vec::from_iter(first), &values);
            prop_assert_eq!((read(rest), rest.len()), (Some(values), 0));
        }

        #[test]
        fn a_short_code_is_refused_and_a_garbled_one_stands_for_few_values(values in values(), at: usize, byte: u8) {
            let mut code = Vec::new();
            write(&values, &mut code);
            let at = at % code.len();
            prop_assert_eq!(read::<[u16; 3]>(&mut &code[..at]), None);
            code[at] = byte;
            prop_assert!(read::<[u16; 3]>(&mut &code[..]).is_none_or(|values| values.len() <= 8 * code.len()));
        }
    }
}
