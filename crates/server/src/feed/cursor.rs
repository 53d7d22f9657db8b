//! A place in the feed.

use std::fmt;
use std::str::FromStr;

use quayside_cluster::protocol::lineage::WorldId;
use quayside_world::Tick;
use serde::{Serialize, Serializer};

use crate::archive::Header;

/// Just after an event, or after a whole tick. Those of one history are in its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor {
    pub(super) world: WorldId,
    pub(super) generation: u32,
    pub(super) tick: Tick,
    /// How many of that tick's events lie behind it.
    pub(super) seen: u32,
}

impl Cursor {
    const WHOLE: u32 = u32::MAX;

    pub(super) fn new(world: WorldId, generation: u32, tick: Tick) -> Cursor {
        Cursor { world, generation, tick, seen: Cursor::WHOLE }
    }

    pub(super) fn after(header: &Header, tick: Tick) -> Cursor {
        Cursor::new(header.world, header.generation, tick)
    }

    pub(super) fn is_within_its_tick(self) -> bool {
        self.seen != Cursor::WHOLE
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{:08x}-{:012x}-{:08x}", self.world, self.generation, self.tick.0, self.seen)
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("`after` is an event's `cursor`, or a page's `next`; leave it out to begin with the first event")]
pub struct BadCursor;

impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Cursor, BadCursor> {
        let mut numbers = text.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let [world, generation, tick, seen] = [(); 4].map(|()| numbers.next().flatten().unwrap_or(0));
        let (world, tick) = (WorldId(world), Tick(tick % (1 << 48)));
        let cursor = Cursor { world, generation: generation as u32, tick, seen: seen as u32 };
        // One that has been cut short must not pass for an earlier one.
        if cursor.to_string() == text { Ok(cursor) } else { Err(BadCursor) }
    }
}
