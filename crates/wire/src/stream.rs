//! Bytes from a body that are not state, such as a performer's pose. They pass by the log, and are dropped when late.

use std::sync::Arc;

use quayside_world::{BodyId, Tick};
use serde::{Deserialize, Serialize};

use crate::bytes::{Count, Field, Reader};
use crate::packet::enclose;
use crate::{Malformed, Seat};

/// Two of these fit a packet beside a large frame.
pub const MAX_SAMPLE_BYTES: usize = 256;
/// A gate sends a player fewer samples than this in a second, and so fewer streams.
pub const MAX_STREAMS: usize = 1024;

pub(crate) const STREAM_UP: u8 = 40;
pub(crate) const STREAM_DOWN: u8 = 168;

/// One moment of a body's stream. Each stands by itself, as any may be lost or overtaken by a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample<Bytes = Arc<[u8]>> {
    pub body: BodyId,
    /// When it was made, by its sender's reading of the venue's clock. A body has at most one for each tick.
    pub tick: Tick,
    /// They mean nothing to the venue.
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CannotStream {
    #[error("only a performer who is in the venue may stream")]
    NotAllowed,
    #[error("a sample of a stream is 1 to {MAX_SAMPLE_BYTES} bytes")]
    WrongSize,
}

impl CannotStream {
    pub fn check_size(bytes: &[u8]) -> Result<(), CannotStream> {
        if (1..=MAX_SAMPLE_BYTES).contains(&bytes.len()) { Ok(()) } else { Err(CannotStream::WrongSize) }
    }
}

impl Sample {
    pub fn borrowed(&self) -> Sample<&[u8]> {
        Sample { body: self.body, tick: self.tick, bytes: &self.bytes }
    }
}

impl<'a> Sample<&'a [u8]> {
    pub fn owned(self) -> Sample {
        Sample { body: self.body, tick: self.tick, bytes: self.bytes.into() }
    }

    #[inline]
    pub(crate) fn encode(self, kind: u8, seat: Seat, out: &mut Vec<u8>) {
        enclose(kind, seat, out, |out| {
            Count(self.body.0.into()).put(out);
            Count(self.tick.0).put(out);
            out.extend_from_slice(self.bytes);
        })
    }

    #[inline]
    pub(crate) fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (Count(body), Count(tick), bytes) = (from.get()?, from.get()?, from.rest());
        let body = BodyId(body.try_into().map_err(|_| Malformed("its body's number has over 32 bits"))?);
        CannotStream::check_size(bytes).map_err(|_| Malformed("its sample is not 1 to 256 bytes"))?;
        Ok(Sample { body, tick: Tick(tick), bytes })
    }
}
