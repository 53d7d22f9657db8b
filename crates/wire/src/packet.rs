//! A packet is one datagram or one WebSocket message. It holds any number of whole messages, end to end.

use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::bytes::{Field, Reader, fields};
use crate::down::{ANSWERS, CROWD, FRAME};
use crate::stream::STREAM_DOWN;

/// The protocol's version. A `Hello` starts with it, and a `Close` reads the same, in every version.
pub const VERSION: u16 = 4;
/// The most that one packet holds if it has to fit a datagram, and so the most that one message holds.
pub const MAX_DATAGRAM: usize = 1150;
/// The most that one packet holds on a stream, where the messages of many seats travel together.
pub const MAX_BATCH: usize = 1 << 16;
/// A message's kind, seat and length. No header is longer.
pub const HEADER_BYTES: usize = 5;
/// These come in nearly every tick, so for seat 0 they have a short header. That is a big-endian u16: the three bits of
/// [`SHORT`], two for the index here, and the length.
const SHORT_KINDS: [u8; 4] = [ANSWERS, FRAME, CROWD, STREAM_DOWN];
/// No kind is as high.
const SHORT: u8 = 0b1110_0000;
const SHORT_LENGTH_BITS: u32 = 11;

#[inline]
fn header_bytes(first: u8) -> usize {
    if first >= SHORT { 2 } else { HEADER_BYTES }
}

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
    /// What follows its header.
    #[inline]
    pub fn payload(self) -> &'a [u8] {
        &self.bytes[header_bytes(self.bytes[0])..]
    }

    #[inline]
    pub(crate) fn contents(self) -> Reader<'a> {
        Reader(self.payload())
    }

    #[inline]
    fn first_in(packet: &mut &'a [u8]) -> Result<Envelope<'a>, Malformed> {
        let mut header = Reader(packet);
        let first: u8 = header.get()?;
        let (kind, seat, length) = if first >= SHORT {
            let short = u16::from_be_bytes([first - SHORT, header.get()?]);
            (SHORT_KINDS[usize::from(short >> SHORT_LENGTH_BITS)], Seat(0), short % (1 << SHORT_LENGTH_BITS))
        } else {
            (first, header.get()?, header.get()?)
        };
        let length = header_bytes(first) + usize::from(length);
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
    match SHORT_KINDS.iter().position(|&short| short == kind).filter(|_| seat == Seat(0)) {
        Some(index) => out.extend_from_slice(&[SHORT | (index as u8) << (SHORT_LENGTH_BITS - 8), 0]),
        None => {
            kind.put(out);
            seat.put(out);
            0u16.put(out);
        }
    }
    start
}

#[inline]
pub(crate) fn finish(start: usize, out: &mut [u8]) {
    let first = out[start];
    let length = u16::try_from(out.len() - start - header_bytes(first)).expect("a message is under 64 KiB");
    if first >= SHORT {
        // A longer one must not change its kind. It is refused as too long, with either header.
        let [high, low] = length.min((1 << SHORT_LENGTH_BITS) - 1).to_be_bytes();
        out[start..start + 2].copy_from_slice(&[first | high, low]);
    } else {
        out[start + 3..start + HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    }
}
