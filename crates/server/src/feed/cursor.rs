//! A place in the feed.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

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

/// A named restore is packed into 25 characters, so that no cursor is longer than one of an earlier release.
const TICK_BITS: u32 = 40;
const TAG_BITS: u32 = 24;
const PACKED_DIGITS: u32 = 25;
const RADIX: u32 = 36;

fn tag_of(words: &[u64]) -> u32 {
    (fnv1a(&Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()))) >> (32 - TAG_BITS)).max(1)
}

impl Restore {
    /// It stands for all restores up to this one.
    pub fn tag(self) -> u32 {
        tag_of(&[self.from.0, self.to.0, self.name.into(), self.earlier.into()])
    }

    fn unpack(text: &str) -> Option<Restore> {
        let mut rest = u128::from_str_radix(text, RADIX).ok()?;
        let [earlier, name, to, from] = [TAG_BITS, TAG_BITS, TICK_BITS, TICK_BITS].map(|bits| {
            let field = rest % (1 << bits);
            rest >>= bits;
            field as u64
        });
        Some(Restore { from: Tick(from), to: Tick(to), name: name as u32, earlier: earlier as u32 })
    }
}

impl fmt::Display for Restore {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let &Restore { from, to, name, earlier } = self;
        if name == 0 {
            return write!(f, "{:012x}-{:012x}", from.0, to.0);
        }
        let fields = [(to.0, TICK_BITS), (name.into(), TAG_BITS), (earlier.into(), TAG_BITS)];
        let packed =
            fields.iter().fold(u128::from(from.0), |all, &(field, bits)| all << bits | u128::from(field));
        let digit = |place| {
            char::from_digit((packed / u128::from(RADIX).pow(place) % u128::from(RADIX)) as u32, RADIX)
        };
        f.write_str(&String::from_iter((0..PACKED_DIGITS).rev().filter_map(digit)))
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
        Cursor { world, generation, tick, seen: Cursor::WHOLE, restore: None }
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
        let restore =
            Restore { from: self.tick, to: opening, name: name.map_or(0, |it| tag_of(&[it.0])), earlier };
        let restore = (opening.since(self.tick) >= SKIPPED_TICKS).then_some(restore);
        Cursor { generation, restore: restore.or(self.restore), ..self.at(opening) }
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
        self.restore.map_or(Ok(()), |restore| write!(f, "-{restore}"))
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
        let [tick, from, to] = [tick, from, to].map(|it| Tick(it % (1 << 48)));
        let named =
            text.split('-').nth(4).filter(|it| it.len() == PACKED_DIGITS as usize).and_then(Restore::unpack);
        let restore = named
            .or(Some(Restore { from, to, name: 0, earlier: 0 }))
            .filter(|it| it.from < it.to && it.to <= tick);
        let cursor =
            Cursor { world: WorldId(world), generation: generation as u32, tick, seen: seen as u32, restore };
        // One that has been cut short must not pass for an earlier one.
        if cursor.to_string() == text { Ok(cursor) } else { Err(BadCursor) }
    }
}
