//! The final ticks that a player lacks, of those that a gate can still send.

use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::bytes::{Field, Reader};

const OLDER_WORDS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missed {
    /// The latest final tick that the player has.
    pub newest: Tick,
    /// Bit `n` of word `w` stands for tick `newest - 1 - 64 w - n`.
    pub lacks: [u64; 1 + OLDER_WORDS],
}

/// The older words are sent only if they say anything.
impl Field for Missed {
    fn put(&self, out: &mut Vec<u8>) {
        self.newest.put(out);
        let words = if self.lacks[1..] == [0; OLDER_WORDS] { &self.lacks[..1] } else { &self.lacks[..] };
        words.iter().for_each(|word| word.put(out));
    }

    fn get(from: &mut Reader) -> Result<Missed, Malformed> {
        let mut missed = Missed::of(from.get()?, from.get()?);
        if !from.0.is_empty() {
            missed.lacks[1..].copy_from_slice(&[from.get()?, from.get()?, from.get()?]);
        }
        Ok(missed)
    }
}

impl Missed {
    /// How far back it reaches, in ticks. A gate keeps as many. A queue that a download builds takes a gate several of its
    /// long round trips to tell from one of its own, and it skips frames until then.
    pub const REACH: u64 = 64 * (1 + OLDER_WORDS as u64);

    /// Of one who lacks none but those of the last 64 ticks that these bits stand for.
    pub fn of(newest: Tick, lacks: u64) -> Missed {
        Missed { newest, lacks: [lacks, 0, 0, 0] }
    }

    #[inline]
    pub fn count(&self) -> u32 {
        self.lacks.iter().map(|word| word.count_ones()).sum()
    }

    /// This tick has come. Any between it and the newest so far are lacking.
    #[inline]
    pub fn receive(&mut self, tick: Tick) {
        self.advance(tick, true);
        self.bit_of(tick).into_iter().for_each(|(word, bit)| self.lacks[word] &= !bit);
    }

    /// This tick is lacking too, unless it is out of reach.
    pub fn add(&mut self, tick: Tick) {
        self.advance(tick.next(), false);
        self.bit_of(tick).into_iter().for_each(|(word, bit)| self.lacks[word] |= bit);
    }

    /// Makes this tick the newest, if it is newer.
    #[inline]
    fn advance(&mut self, tick: Tick, lacks_those_between: bool) {
        for nth in 0..tick.since(self.newest).min(Self::REACH + 1) {
            let mut carry = u64::from(nth > 0 && lacks_those_between);
            self.lacks.iter_mut().for_each(|word| (*word, carry) = (*word << 1 | carry, *word >> 63));
        }
        self.newest = self.newest.max(tick);
    }

    #[inline]
    fn bit_of(&self, tick: Tick) -> Option<(usize, u64)> {
        let nth = self.newest.since(tick).checked_sub(1).filter(|&nth| nth < Self::REACH)?;
        Some((nth as usize / 64, 1 << (nth % 64)))
    }

    /// Crosses off the oldest that is lacking.
    #[inline]
    pub fn take_oldest(&mut self) -> Option<Tick> {
        let word = self.lacks.iter().rposition(|&word| word != 0)?;
        let nth = self.lacks[word].ilog2();
        self.lacks[word] ^= 1 << nth;
        Some(self.newest - (64 * word as u64 + u64::from(nth) + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lacking(received: &[u64]) -> Vec<u64> {
        let mut missed = Missed::of(Tick(100), 0);
        received.iter().for_each(|&tick| missed.receive(Tick(tick)));
        std::iter::from_fn(|| missed.take_oldest()).map(|tick| tick.0).collect()
    }

    #[test]
    fn the_gaps_of_the_last_256_ticks_are_held_in_whatever_order_ticks_come() {
        assert_eq!(lacking(&[101, 101, 103, 102, 7]), [0; 0]);
        assert_eq!(lacking(&[102, 106, 104]), [101, 103, 105]);
        assert_eq!(lacking(&[165]), Vec::from_iter(101..165));
        assert_eq!(lacking(&[357]), Vec::from_iter(101..357));
        assert_eq!(lacking(&[102, 1000, 744]), Vec::from_iter(745..1000));
    }
}
