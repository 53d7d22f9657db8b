//! A packet is one datagram or one WebSocket message. It holds any number of whole messages, end to end.

use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::bytes::{Field, Reader, fields};

/// The protocol's version. A `Hello` starts with it, and a `Close` reads the same, in every version.
pub const VERSION: u16 = 4;
/// The most that one packet holds if it has to fit a datagram, and so the most that one message holds.
pub const MAX_DATAGRAM: usize = 1150;
/// The most that one packet holds on a stream, where the messages of many seats travel together.
pub const MAX_BATCH: usize = 1 << 16;
/// A message's kind, seat and length.
pub const HEADER_BYTES: usize = 5;

/// Tells apart the players who share a connection. The client picks it; a player alone takes 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat(pub u16);

fields! { Seat { 0 } }

/// One message that has been found in a packet, and not yet read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope<'a> {
    pub seat: Seat,
    pub kind: u8,
    /// All of it, header included, so it is also a packet.
    pub bytes: &'a [u8],
}

impl<'a> Envelope<'a> {
    #[inline]
    pub(crate) fn contents(self) -> Reader<'a> {
        Reader(&self.bytes[HEADER_BYTES..])
    }

    #[inline]
    fn first_in(packet: &mut &'a [u8]) -> Result<Envelope<'a>, Malformed> {
        let mut header = Reader(packet);
        let (kind, seat, length) = (header.get()?, header.get()?, header.get::<u16>()?);
        let length = HEADER_BYTES + usize::from(length);
        if length > MAX_DATAGRAM {
            return Err(Malformed("it is longer than 1,150 bytes"));
        }
        let bytes = packet.split_off(..length).ok_or(Malformed("it runs past the end of its packet"))?;
        Ok(Envelope { seat, kind, bytes })
    }
}

/// The messages of a packet. An error is the last item: nothing after it can be found.
pub fn envelopes(mut packet: &[u8]) -> impl Iterator<Item = Result<Envelope<'_>, Malformed>> {
    std::iter::from_fn(move || {
        (!packet.is_empty()).then(|| Envelope::first_in(&mut packet).inspect_err(|_| packet = &[]))
    })
}

/// Appends one message, whose contents `write` appends.
#[inline]
pub(crate) fn enclose(kind: u8, seat: Seat, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = begin(kind, seat, out);
    write(out);
    finish(start, out);
}

#[inline]
pub(crate) fn begin(kind: u8, seat: Seat, out: &mut Vec<u8>) -> usize {
    let start = out.len();
    kind.put(out);
    seat.put(out);
    0u16.put(out);
    start
}

#[inline]
pub(crate) fn finish(start: usize, out: &mut [u8]) {
    let length = u16::try_from(out.len() - start - HEADER_BYTES).expect("a message is under 64 KiB");
    out[start + 3..start + HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
}
