//! A second copy of the newest segments. A checkpoint makes up for any older one, but nothing else has these ticks.
//!
//! They take turns in a few files, so no archive needs the right to delete. Each is written after its segment, so one that
//! lies past the end of history shows that segments are lost.

use std::collections::BTreeMap;

use object_store::PutMode;
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Link, SEGMENT_TICKS};
use quayside_world::Tick;

use super::{Header, History, HistoryError, Kind, Unpacked, unless_lost};

const FOLDER: &str = "doubles";
const BETWEEN_CHECKPOINTS: u64 = HISTORY_CHECKPOINT_EVERY / SEGMENT_TICKS;
/// Enough though a checkpoint is skipped, or damaged too.
const FILES: u64 = 2 * BETWEEN_CHECKPOINTS + 1;
/// So a backlog shrinks, and holds up no upload for long.
const WRITTEN_AT_ONCE: usize = 2;

/// The segments that an archive has yet to double.
#[derive(Default)]
pub(super) struct Doubler {
    waiting: BTreeMap<Tick, Vec<u8>>,
    newest: Tick,
    has_failed: bool,
}

impl Doubler {
    /// For a segment that is in the store.
    pub fn note(&mut self, tick: Tick, bytes: &[u8]) {
        self.newest = self.newest.max(tick);
        self.waiting.insert(tick, bytes.to_vec());
        self.waiting.retain(|&tick, _| tick + HISTORY_CHECKPOINT_EVERY > self.newest);
    }

    /// History is whole without them, so a failure holds nothing up.
    pub fn write_some(&mut self, history: &History) {
        for (tick, bytes) in std::iter::from_fn(|| self.waiting.pop_last()).take(WRITTEN_AT_ONCE) {
            let name = format!("{FOLDER}/{}", tick.0 / SEGMENT_TICKS % FILES);
            let written = history.wait(history.put_with(&name, &bytes, PutMode::Overwrite.into()));
            if let (false, Err(error)) = (std::mem::replace(&mut self.has_failed, written.is_err()), written)
            {
                tracing::warn!(%error, "cannot keep a second copy of the newest segments");
            }
        }
    }
}

struct Double {
    /// What its segment is named for.
    tick: Tick,
    header: Header,
    previous: Link,
    bytes: Vec<u8>,
}

impl History {
    /// From now on a segment that is lost or damaged is read from its double, if that fits into the chain. Nothing is written.
    pub fn with_doubles(mut self) -> Result<History, HistoryError> {
        let mut doubles = Vec::new();
        for name in self.names_of_doubles()? {
            doubles.extend(self.double(&name).inspect_err(|_| self.note_withheld(&name)).unwrap_or_default());
        }
        doubles.sort_by_key(|double| double.tick);
        for double in doubles {
            if self.link_named_by(double.tick)?.is_none() && self.has_a_place_for(&double)? {
                tracing::warn!(
                    "{} is lost or damaged, and is read from its double",
                    Kind::Segment.name(double.tick)
                );
                self.doubles.insert(double.tick, double.bytes);
            }
        }
        Ok(self)
    }

    /// Puts those doubles in the places of their segments.
    pub fn mend_from_doubles(&self) -> Result<(), HistoryError> {
        self.doubles.iter().try_for_each(|(&tick, bytes)| {
            self.wait(self.put_with(&Kind::Segment.name(tick), bytes, PutMode::Overwrite.into()))
        })
    }

    /// Fails if a double shows that history had gone further than the store's segments do.
    pub fn check_reaches_its_doubles(&self) -> Result<(), HistoryError> {
        // In this order, as the store may grow meanwhile.
        let doubles: Vec<_> =
            self.names_of_doubles()?.iter().map(|name| self.double(name)).collect::<Result<_, _>>()?;
        let live = self.last_stretch()?;
        let ours = doubles.iter().flatten().filter(|it| it.header.world == live.header.world);
        match ours.map(|it| it.tick).max().filter(|&tick| tick > live.last) {
            Some(tick) => Err(HistoryError::Hole(Kind::Segment.name(tick))),
            None => Ok(()),
        }
    }

    /// For `prune`. One that is damaged goes too, as it may be as old.
    pub(crate) fn forget_doubles_through(&self, tick: Tick) -> Result<(), HistoryError> {
        for name in self.names_of_doubles()? {
            if self.double(&name)?.is_none_or(|double| double.tick <= tick) {
                self.delete_if_there(&name)?;
            }
        }
        Ok(())
    }

    fn names_of_doubles(&self) -> Result<Vec<String>, HistoryError> {
        Ok(self.wait(self.list(FOLDER, ""))?.iter().map(|(_, file)| file.location.to_string()).collect())
    }

    fn double(&self, name: &str) -> Result<Option<Double>, HistoryError> {
        let read = |bytes: Vec<u8>| {
            let file = Unpacked::of(&bytes).ok()?;
            let (previous, _, segment) = file.segment().ok()?;
            Some(Double {
                tick: segment.entries.last()?.tick_events.tick,
                header: file.header,
                previous,
                bytes,
            })
        };
        Ok(unless_lost(self.wait(self.get(name)))?.flatten().and_then(read))
    }

    /// Whether it goes on from the file before it, and the one after it does not. It may be left from another course.
    fn has_a_place_for(&self, double: &Double) -> Result<bool, HistoryError> {
        let (segments, openings) = (self.segments()?, self.ticks(Kind::Opening)?);
        let before = |files: &[(Tick, u64)]| files.iter().map(|it| it.0).rfind(|&tick| tick < double.tick);
        let previous = match (before(&segments), before(&openings)) {
            (segment, Some(tick)) if Some(tick) > segment => self.read(Kind::Opening, tick, |file| {
                file.opening().map(|it| if it.pruned.is_some() { it.after.1 } else { file.link() })
            }),
            (Some(tick), _) => self.read(Kind::Segment, tick, |file| Ok(file.link())),
            (None, _) => Ok(Link::default()),
        };
        let next = segments.iter().find(|it| it.0 > double.tick).map(|it| self.link_named_by(it.0));
        Ok(unless_lost(previous)? == Some(double.previous)
            && next.transpose()?.flatten() != Some(double.previous))
    }

    /// None if that segment is lost or damaged.
    fn link_named_by(&self, segment: Tick) -> Result<Option<Link>, HistoryError> {
        unless_lost(self.read(Kind::Segment, segment, |file| Ok(file.segment()?.0)))
    }
}
