//! Reading frames, and telling the player's own gate which have come. It then writes later ones against those, in a third of the bytes.

use std::time::Duration;

use quayside_wire::{Frame, FrameReader, FrameReceipt, PackedFrame, Seat, Up};
use serde::{Deserialize, Serialize};

use super::NEVER;

/// A receipt rides with any packet that is going anyway, and after this long gets one of its own. A gate keeps a second of
/// frames, which then covers the longest round trip too.
const RIDES_FOR: Duration = Duration::from_millis(300);
/// On a new seat, each waits this much longer than the last: until the first have come, frames take the room that the whole crowd needs to catch up.
const WAITS_GROW_BY: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize, Deserialize)]
pub struct Frames {
    reader: FrameReader,
    told: Option<FrameReceipt>,
    due: Duration,
    rides_for: Duration,
}

impl Default for Frames {
    fn default() -> Frames {
        Frames { reader: FrameReader::default(), told: None, due: NEVER, rides_for: Duration::ZERO }
    }
}

impl Frames {
    /// Of a receipt.
    pub const MOST_BYTES: usize = 18;

    /// From any gate. `attempt` is that of the player's own.
    pub fn read<'a>(&mut self, now: Duration, attempt: u32, frame: PackedFrame<'a>) -> Option<Frame<'a>> {
        let frame = self.reader.read(frame);
        if self.due == NEVER && self.reader.receipt(attempt) != self.told {
            self.due = now + self.rides_for;
            self.rides_for = RIDES_FOR.min(self.rides_for + WAITS_GROW_BY);
        }
        frame
    }

    pub fn on_new_gate(&mut self, attempt: u32) {
        self.reader.forget(attempt);
        (self.told, self.due, self.rides_for) = (None, NEVER, Duration::ZERO);
    }

    /// When it needs a packet of its own.
    pub fn due(&self) -> Duration {
        self.due
    }

    /// `has_ride` if the packet is going anyway. One that is lost is not sent again, as the next says all that it did.
    pub fn write(&mut self, now: Duration, attempt: u32, has_ride: bool, seat: Seat, out: &mut Vec<u8>) {
        if self.due <= now || (has_ride && self.due != NEVER) {
            (self.told, self.due) = (self.reader.receipt(attempt), NEVER);
            self.told.into_iter().for_each(|receipt| Up::FramesHeard(receipt).encode(seat, out));
        }
    }
}
