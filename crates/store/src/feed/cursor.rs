//! A place in the feed.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use quayside_cluster::protocol::history::{Link, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::{ClusterId, WorldId};
use quayside_world::{Tick, fnv1a};
use serde::{Serialize, Serializer};

use crate::archive::{Header, Stretch};
use crate::generation::SKIPPED_TICKS;

/// Just after an event, or after a whole tick. Those of one history are in its order.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    pub(super) world: WorldId,
    pub(super) generation: u32,
    pub(super) tick: Tick,
    /// How many of that tick's events lie behind it.
    pub(super) seen: u32,
    /// The last one before it. Each restore from one history numbers its generation alike, and this tells them apart.
    pub(super) restore: Option<Restore>,
    /// A [`tag_of_link`] of the stored history up to the end of its segment, or 0 if that is not known. Two clusters that have
    /// gone on from one tick have different ones.
    pub(super) course: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Restore {
    /// The last tick that it has kept.
    pub from: Tick,
    /// That of its opening.
    pub to: Tick,
    /// A tag of the cluster that it made, as two restores may open at one tick. It is 0 if an earlier release made it.
    name: u32,
    /// The [`Restore::tag`] of the restore before it, or 0 if there was none, or if it has no name.
    pub earlier: u32,
}

/// The widths of a restore's fields and the course, which are packed into 25 characters. So no cursor is longer than one of an
/// earlier release. An opening is counted in segments.
const BITS: [u32; 5] = [40, 34, 16, 14, 24];
const PACKED_DIGITS: u32 = 25;
const RADIX: u32 = 36;

/// It is never 0.
fn tag_of(bytes: &[u8], bits: u32) -> u32 {
    (fnv1a(bytes) >> (32 - bits)).max(1)
}

pub(super) fn tag_of_link(link: Link) -> u32 {
    tag_of(&link.0, BITS[4])
}

impl Restore {
    /// It stands for all restores up to this one.
    pub fn tag(self) -> u32 {
        let words = [self.from.0, self.to.0, self.name.into(), self.earlier.into()];
        tag_of(words.map(u64::to_le_bytes).as_flattened(), BITS[3])
    }

    /// One that has a name is known by that, even to a store that lacks the restores before it.
    pub fn is(self, other: Restore) -> bool {
        self == Restore { earlier: if self.name == 0 { other.earlier } else { self.earlier }, ..other }
    }

    fn pack(self, course: u32) -> String {
        let fields =
            [self.from.0, self.to.0 / SEGMENT_TICKS, self.name.into(), self.earlier.into(), course.into()];
        let packed =
            fields.into_iter().zip(BITS).fold(0, |all, (field, bits)| all << bits | u128::from(field));
        let digit = |place| (packed / u128::from(RADIX).pow(place) % u128::from(RADIX)) as u32;
        (0..PACKED_DIGITS).rev().filter_map(|place| char::from_digit(digit(place), RADIX)).collect()
    }

    fn unpack(text: &str) -> Option<(Restore, u32)> {
        let mut rest = u128::from_str_radix(text, RADIX).ok()?;
        let [from, to, name, earlier, course] = BITS.map(|bits| {
            rest = rest.rotate_left(bits);
            (rest % (1 << bits)) as u64
        });
        let (from, to) = (Tick(from), Tick(to * SEGMENT_TICKS));
        Some((Restore { from, to, name: name as u32, earlier: earlier as u32 }, course as u32))
    }
}

/// The first and last cursor of each generation, oldest first: those that have been pruned, and then one for each stretch.
pub(super) fn spans(stretches: &[Stretch]) -> Vec<[Cursor; 2]> {
    let cuts = stretches[0].opening.iter().filter_map(|opening| opening.pruned.as_ref());
    let kept = stretches.iter().map(|it| (it.header.generation, it.start.0, it.last));
    let mut all = cuts.flat_map(|cut| cut.spans.iter().copied()).chain(kept).peekable();
    let opening = stretches[0].opening.as_ref().filter(|it| it.pruned.is_none());
    let before = opening.map(|it| it.after.0).or(all.peek().map(|it| it.1)).unwrap_or_default();
    let mut end = Cursor::after(&stretches[0].header, before);
    Vec::from_iter(all.map(|(generation, start, last)| {
        let name = stretches.iter().find_map(|it| it.opening.as_ref()?.names.get(&generation).copied());
        let first = end.crossing_to((generation, name), start);
        end = first.at(last);
        [first, end]
    }))
}

impl Cursor {
    const WHOLE: u32 = u32::MAX;

    pub(super) fn new(world: WorldId, generation: u32, tick: Tick) -> Cursor {
        Cursor { world, generation, tick, seen: Cursor::WHOLE, restore: None, course: 0 }
    }

    fn after(header: &Header, tick: Tick) -> Cursor {
        Cursor::new(header.world, header.generation, tick)
    }

    /// After a tick of the last of these stretches.
    pub(super) fn within(stretches: &[Stretch], tick: Tick) -> Cursor {
        spans(stretches).pop().expect("a history has a stretch")[0].at(tick)
    }

    /// After another tick of its generation.
    pub(super) fn at(self, tick: Tick) -> Cursor {
        Cursor { tick, seen: Cursor::WHOLE, ..self }
    }

    /// From the end of one generation to the opening of the next. Only a restore skips so many ticks.
    pub(super) fn crossing_to(self, (generation, name): (u32, Option<ClusterId>), opening: Tick) -> Cursor {
        let earlier = self.restore.filter(|_| name.is_some()).map_or(0, Restore::tag);
        let restore = Restore {
            from: self.tick,
            to: opening,
            name: name.map_or(0, |it| tag_of(&it.0.to_le_bytes(), BITS[2])),
            earlier,
        };
        let restore = (opening.since(self.tick) >= SKIPPED_TICKS).then_some(restore);
        Cursor { generation, restore: restore.or(self.restore), course: 0, ..self.at(opening) }
    }

    pub(super) fn is_within_its_tick(self) -> bool {
        self.seen != Cursor::WHOLE
    }
}

/// By their places alone, which means something only within one history.
impl Ord for Cursor {
    fn cmp(&self, other: &Cursor) -> Ordering {
        let place = |it: &Cursor| (it.world, it.generation, it.tick, it.seen);
        place(self).cmp(&place(other))
    }
}

impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Cursor) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Cursor) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor {}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{:08x}-{:012x}-{:08x}", self.world, self.generation, self.tick.0, self.seen)?;
        match (self.restore, self.course) {
            (None, 0) => Ok(()),
            (None, course) => write!(f, "-{course:06x}"),
            (Some(Restore { from, to, name: 0, .. }), 0) => write!(f, "-{:012x}-{:012x}", from.0, to.0),
            (Some(restore), course) => write!(f, "-{}", restore.pack(course)),
        }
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
        let [world, generation, tick, seen, from, to] =
            [(); 6].map(|()| numbers.next().flatten().unwrap_or(0));
        let (restore, course) = match text.split('-').nth(4).map(|it| (it, it.len())) {
            Some((_, 6)) => (None, from as u32),
            Some((packed, 25)) => {
                Restore::unpack(packed).map(|(restore, course)| (Some(restore), course)).ok_or(BadCursor)?
            }
            _ => (Some(Restore { from: Tick(from), to: Tick(to), name: 0, earlier: 0 }), 0),
        };
        let (world, tick) = (WorldId(world), Tick(tick % (1 << 48)));
        let restore = restore.filter(|it| it.from < it.to && it.to <= tick);
        let cursor =
            Cursor { world, generation: generation as u32, tick, seen: seen as u32, restore, course };
        // One that has been cut short must not pass for an earlier one.
        if cursor.to_string() == text { Ok(cursor) } else { Err(BadCursor) }
    }
}
