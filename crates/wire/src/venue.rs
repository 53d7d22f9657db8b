//! The venue as a client is told it. It may be longer than a datagram, so it is fetched in parts.

use quayside_world::{Block, Bounds, PlayerRole, Terrain, Venue, Zone};

use crate::Malformed;
use crate::bytes::{Field, Reader, fields};

/// The most bytes of a description in one `VenuePart`.
pub const VENUE_PART_BYTES: usize = 1024;

fields! {
    Bounds { min, max }
    Block { rect, height }
}

/// The terrain is named first and comes last, so that a client that has it can stop short of it.
pub fn describe_venue(venue: &Venue) -> Vec<u8> {
    let mut out = Vec::new();
    venue.terrain.tag().put(&mut out);
    (venue.terrain.bytes().len() as u32).put(&mut out);
    venue.size.put(&mut out);
    (venue.blocks.len() as u32).put(&mut out);
    venue.blocks.iter().for_each(|block| block.put(&mut out));
    (venue.zones.len() as u32).put(&mut out);
    for (name, zone) in &venue.zones {
        zone.rect.put(&mut out);
        (name.len() as u32).put(&mut out);
        out.extend(name.bytes());
        out.extend([zone.admits.iter().map(|&role| 1 << role as u8).sum(), u8::from(zone.calm)]);
        (zone.outline.len() as u32).put(&mut out);
        zone.outline.iter().for_each(|corner| corner.put(&mut out));
    }
    out.extend(venue.terrain.bytes());
    out
}

/// Whether a description that begins with these bytes ends with this terrain.
pub fn describes_terrain(start: &[u8], terrain: &Terrain) -> bool {
    let mut from = Reader(start);
    from.get() == Ok(terrain.tag()) && from.get() == Ok(terrain.bytes().len() as u32)
}

pub fn read_venue(description: &[u8]) -> Result<Venue, Malformed> {
    let mut from = Reader(description);
    let (_tag, length, size) = (from.get::<u32>()?, from.get::<u32>()?, from.get()?);
    let blocks = (0..from.get::<u32>()?).map(|_| from.get()).collect::<Result<_, _>>()?;
    let zones = (0..from.get::<u32>()?).map(|_| zone(&mut from)).collect::<Result<_, _>>()?;
    let terrain = Terrain::from_bytes(from.bytes(length as usize)?.to_vec());
    let terrain = terrain.map_err(|_| Malformed("a venue's terrain is not sound"))?;
    from.end(Venue { size, zones, blocks, terrain })
}

fn zone(from: &mut Reader) -> Result<(String, Zone), Malformed> {
    let (rect, length) = (from.get()?, from.get::<u32>()?);
    let name = Reader(from.bytes(length as usize)?).text()?.to_owned();
    let [roles, calm] = from.array()?;
    let admits = PlayerRole::ALL.into_iter().filter(|&role| roles >> role as u8 & 1 == 1).collect();
    let outline = (0..from.get::<u32>()?).map(|_| from.get()).collect::<Result<_, _>>()?;
    Ok((name, Zone { rect, outline, admits, calm: calm != 0 }))
}

/// Names a description: its 32-bit FNV-1a hash.
pub fn venue_tag(description: &[u8]) -> u32 {
    quayside_world::fnv1a(description)
}
