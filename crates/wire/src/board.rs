//! The part of a show's board that every player is sent: its props and scores. See `docs/rules.md`.

use std::sync::Arc;

use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::bytes::{Field, Reader};

pub const MAX_BOARD_BYTES: usize = 256;
/// A player is sent the board once in so many frames.
pub const BOARD_EVERY: u64 = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Board {
    /// The final tick at whose end it was so.
    pub tick: Tick,
    /// Names the module, whose author says what the bytes mean.
    pub module: u64,
    /// Those beyond the end are zeros.
    pub bytes: Arc<[u8]>,
}

impl Board {
    pub fn message_bytes(&self) -> usize {
        crate::HEADER_BYTES + 16 + self.bytes.len()
    }

    /// With the zeros that are not sent.
    pub fn padded(&self) -> [u8; MAX_BOARD_BYTES] {
        std::array::from_fn(|at| self.bytes.get(at).copied().unwrap_or(0))
    }
}

impl Field for Board {
    fn put(&self, out: &mut Vec<u8>) {
        self.tick.put(out);
        self.module.put(out);
        out.extend_from_slice(&self.bytes[..self.bytes.len().min(MAX_BOARD_BYTES)]);
    }

    fn get(from: &mut Reader) -> Result<Board, Malformed> {
        let (tick, module, bytes) = (from.get()?, from.get()?, from.rest());
        match bytes.len() {
            ..=MAX_BOARD_BYTES => Ok(Board { tick, module, bytes: bytes.into() }),
            _ => Err(Malformed("its board is longer than 256 bytes")),
        }
    }
}
