//! The venue as a client is told it. It may be longer than a datagram, so it is fetched in parts.

use quayside_world::{Access, Block, Bounds, Heights, Terrain, Venue, Zone};
use serde::{Deserialize, Serialize};

use crate::Malformed;
use crate::bytes::{Field, Reader, fields};

/// The most bytes in a [`VenuePart`] or a [`VenueRoot`].
pub const VENUE_PART_BYTES: usize = 1024;

/// Stands for the bytes of one part, at every gate and in every version of the venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartName(pub u64);

impl PartName {
    /// No part has this name. It asks for the present [`VenueRoot`].
    pub const ROOT: PartName = PartName(0);

    /// Reads a list of names.
    pub fn all_in(list: &[u8]) -> impl Iterator<Item = PartName> {
        list.as_chunks().0.iter().map(|&name| PartName(u64::from_le_bytes(name)))
    }
}

/// The top of the tree of parts that holds one version of the venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VenueRoot<'a> {
    /// The version of some terms that name this venue, and the tag that they name it by.
    pub version: u64,
    pub tag: u32,
    /// At depth 0 the bytes are the description. Otherwise they name the parts that, end to end, are the bytes of one depth less.
    pub depth: u8,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VenuePart<'a> {
    pub name: PartName,
    pub bytes: &'a [u8],
}

fields! {
    PartName { 0 }
    Bounds { min, max }
    Heights { bottom, top }
}

pub fn describe_venue(venue: &Venue) -> Vec<u8> {
    let mut out = Vec::new();
    venue.terrain.tag().put(&mut out);
    (venue.terrain.bytes().len() as u32).put(&mut out);
    venue.size.put(&mut out);
    (venue.blocks.len() as u32).put(&mut out);
    for block in &venue.blocks {
        block.rect.put(&mut out);
        block.height.put(&mut out);
    }
    (venue.zones.len() as u32).put(&mut out);
    for (name, zone) in &venue.zones {
        zone.rect.put(&mut out);
        (name.len() as u32).put(&mut out);
        out.extend(name.bytes());
        out.extend([zone.access().0, u8::from(zone.calm)]);
        (zone.outline.len() as u32).put(&mut out);
        zone.outline.iter().for_each(|corner| corner.put(&mut out));
    }
    out.extend(venue.terrain.bytes());
    if venue.blocks.iter().any(|it| it.underside != 0)
        || venue.zones.values().any(|it| it.heights != Heights::ALL)
    {
        venue.blocks.iter().for_each(|block| block.underside.put(&mut out));
        venue.zones.values().for_each(|zone| zone.heights.put(&mut out));
    }
    out
}

pub fn read_venue(description: &[u8]) -> Result<Venue, Malformed> {
    read_venue_on(description, &Terrain::default())
}

/// The same, but it shares `known` if that is its terrain. To read and index one takes up to half a second.
pub fn read_venue_on(description: &[u8], known: &Terrain) -> Result<Venue, Malformed> {
    let mut from = Reader(description);
    let (_tag, length, size) = (from.get::<u32>()?, from.get::<u32>()?, from.get()?);
    let blocks = (0..from.get::<u32>()?).map(|_| block(&mut from)).collect::<Result<_, _>>()?;
    let zones = (0..from.get::<u32>()?).map(|_| zone(&mut from)).collect::<Result<_, _>>()?;
    let bytes = from.bytes(length as usize)?;
    let terrain =
        if bytes == known.bytes() { Ok(known.clone()) } else { Terrain::from_bytes(bytes.to_vec()) };
    let terrain = terrain.map_err(|_| Malformed("a venue's terrain is not sound"))?;
    let mut venue = Venue { size, zones, blocks, terrain };
    if !from.0.is_empty() {
        for block in &mut venue.blocks {
            block.underside = from.get()?;
        }
        for zone in venue.zones.values_mut() {
            zone.heights = from.get()?;
        }
    }
    from.end(venue)
}

fn block(from: &mut Reader) -> Result<Block, Malformed> {
    Ok(Block { rect: from.get()?, height: from.get()?, underside: 0 })
}

fn zone(from: &mut Reader) -> Result<(String, Zone), Malformed> {
    let (rect, length) = (from.get()?, from.get::<u32>()?);
    let name = Reader(from.bytes(length as usize)?).text()?.to_owned();
    let [roles, calm] = from.array()?;
    let (admits, passes) = (Access(roles).roles(), Access(roles).passes());
    let outline = (0..from.get::<u32>()?).map(|_| from.get()).collect::<Result<_, _>>()?;
    Ok((name, Zone { rect, outline, heights: Heights::ALL, admits, passes, calm: calm != 0 }))
}

/// Names a description: its 32-bit FNV-1a hash.
pub fn venue_tag(description: &[u8]) -> u32 {
    quayside_world::fnv1a(description)
}
