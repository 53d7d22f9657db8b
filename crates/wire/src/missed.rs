//! The final ticks that a player lacks, of those that a gate can still send.

use quayside_world::Tick;

use crate::bytes::fields;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Missed {
    /// The latest final tick that the player has.
    pub newest: Tick,
    /// Bit `n` stands for tick `newest - 1 - n`.
    pub lacks: u64,
}

fields! { Missed { newest, lacks } }

impl Missed {
    /// How far back it reaches, in ticks. A gate keeps as many.
    pub const REACH: u64 = u64::BITS as u64;

    /// This tick has come. Any between it and the newest so far are lacking.
    #[inline]
    pub fn receive(&mut self, tick: Tick) {
        let bit = |nth: u64| 1u64.unbounded_shl(nth.min(Self::REACH) as u32);
        if tick > self.newest {
            let ahead = tick.since(std::mem::replace(&mut self.newest, tick));
            self.lacks = self.lacks.wrapping_mul(bit(ahead)) | bit(ahead - 1).wrapping_sub(1);
        } else if tick < self.newest {
            self.lacks &= !bit(self.newest.since(tick) - 1);
        }
    }

    /// This tick is lacking too, unless it is out of reach.
    pub fn add(&mut self, tick: Tick) {
        let ahead = tick.next().since(self.newest);
        self.newest = self.newest.max(tick.next());
        let shifted = |bits: u64, by: u64| bits.unbounded_shl(by.min(Self::REACH) as u32);
        self.lacks = shifted(self.lacks, ahead) | shifted(1, self.newest.since(tick) - 1);
    }

    /// Crosses off the oldest that is lacking.
    #[inline]
    pub fn take_oldest(&mut self) -> Option<Tick> {
        let nth = self.lacks.checked_ilog2()?;
        self.lacks ^= 1 << nth;
        Some(self.newest - u64::from(nth + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lacking(received: &[u64]) -> Vec<u64> {
        let mut missed = Missed { newest: Tick(100), lacks: 0 };
        received.iter().for_each(|&tick| missed.receive(Tick(tick)));
        std::iter::from_fn(|| missed.take_oldest()).map(|tick| tick.0).collect()
    }

    #[test]
    fn it_holds_the_gaps_of_the_last_64_ticks_in_whatever_order_ticks_come() {
        assert_eq!(lacking(&[101, 101, 103, 102, 7]), [0; 0]);
        assert_eq!(lacking(&[102, 106, 104]), [101, 103, 105]);
        assert_eq!(lacking(&[165]), Vec::from_iter(101..165));
        assert_eq!(lacking(&[102, 1000, 936]), Vec::from_iter(937..1000));
    }
}
