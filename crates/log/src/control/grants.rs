//! The thread that reads gates' requests also seals ticks. So beyond a trickle, gates ask only as much as it grants (P9).

use quayside_cluster::protocol::message::{SessionRequest, Threads};
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::Time;

/// In sessions named, over all gates. See `journal/a-rush-at-the-doors.md`.
#[derive(Debug, Default)]
pub struct Grants(TokenBucket<200_000, 32_768>);

impl Grants {
    /// Which of these threads get one. The others are told nothing, and ask again.
    pub fn give(&mut self, now: Time, wanting: Threads) -> Threads {
        let threads = (0..Threads::BITS).map(|nth| 1 << nth).filter(|thread| wanting & thread != 0);
        threads.take_while(|_| self.0.take_many(now, SessionRequest::GRANT)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_gates_are_granted_no_more() {
        for gates in [10, 1000] {
            let mut grants = Grants::default();
            assert_eq!([0, 0b101].map(|wanting| grants.give(Time(1 << 40), wanting)), [0, 0b101]);
            let asks = (0..100 * gates).map(|nth| Time((1 << 50) + nth * 10_000 / gates));
            let given: u32 = asks.map(|now| grants.give(now, 0b1111).count_ones()).sum();
            assert!((445..=455).contains(&given), "{given} in a second");
        }
    }
}
