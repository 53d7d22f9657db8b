//! Asks Firefox to hold its acknowledgements, as our own clients do, and so to send a third fewer packets.
//!
//! It speaks the first draft of QUIC's extension for that (draft-iyengar-quic-delayed-ack-02). Chromium speaks none.

use super::frame::ACK_FREQUENCY;
use super::wire::encode;
use crate::webtransport::tuning::HOLD_ACKS;

/// The number of that draft's `min_ack_delay`, as it is written among transport parameters.
const OFFER: u64 = 3 << 62 | 0xff02_de1a;
/// More than the frames of one hold, and few enough for a shared connection.
const PACKETS_FOR_AN_ACK: u64 = 10;

/// Looks for the offer in a peer's hello, as quinn drops the parameters that it does not know. Nothing is parsed: these
/// eight bytes do not come by chance, and a peer that feigns them gets only a frame that it cannot read.
#[derive(Default)]
pub struct OfferSearch {
    last: u64,
}

impl OfferSearch {
    /// The hello may come in any pieces.
    pub fn finds_in(&mut self, piece: &[u8]) -> bool {
        piece.iter().any(|&byte| {
            self.last = self.last << 8 | u64::from(byte);
            self.last == OFFER
        })
    }
}

/// The first of a connection, and its only one. Packets that come out of order are no reason for haste either.
pub fn request() -> Vec<u8> {
    encode([ACK_FREQUENCY, 0, PACKETS_FOR_AN_ACK, HOLD_ACKS.as_micros() as u64], &[true.into()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offer_is_found_however_the_hello_is_cut_and_that_of_a_later_draft_is_not() {
        let hello = |parameter| encode([0x0b, 1, 20, parameter, 2, 1_000], b"rest");
        for (parameter, is_offer) in [(0xff02_de1a, true), (0xff04_de1b, false)] {
            for bytes in 1..20 {
                let mut search = OfferSearch::default();
                assert_eq!(hello(parameter).chunks(bytes).any(|piece| search.finds_in(piece)), is_offer);
            }
        }
    }
}
