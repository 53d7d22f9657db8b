//! The venue as a client is told it. It may be longer than a datagram, so it is fetched in parts.

use quayside_world::{Block, Bounds, Venue};

use crate::Malformed;
use crate::bytes::{Field, Reader, fields};

/// The most bytes of a description in one `VenuePart`.
pub const VENUE_PART_BYTES: usize = 1024;

fields! {
    Bounds { min, max }
    Block { rect, height }
}

pub fn describe_venue(venue: &Venue) -> Vec<u8> {
    let mut out = Vec::new();
    venue.size.put(&mut out);
    (venue.blocks.len() as u32).put(&mut out);
    venue.blocks.iter().for_each(|block| block.put(&mut out));
    (venue.zones.len() as u32).put(&mut out);
    for (name, rect) in &venue.zones {
        rect.put(&mut out);
        (name.len() as u32).put(&mut out);
        out.extend(name.bytes());
    }
    out
}

pub fn read_venue(description: &[u8]) -> Result<Venue, Malformed> {
    let mut from = Reader(description);
    let size = from.get()?;
    let blocks = (0..from.get::<u32>()?).map(|_| from.get()).collect::<Result<_, _>>()?;
    let zones = (0..from.get::<u32>()?).map(|_| zone(&mut from)).collect::<Result<_, _>>()?;
    from.end(Venue { size, zones, blocks })
}

fn zone(from: &mut Reader) -> Result<(String, Bounds), Malformed> {
    let (rect, length) = (from.get()?, from.get::<u32>()?);
    Ok((Reader(from.bytes(length as usize)?).text()?.to_owned(), rect))
}

/// Names a description: its 32-bit FNV-1a hash.
pub fn venue_tag(description: &[u8]) -> u32 {
    description.iter().fold(0x811c_9dc5, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}
