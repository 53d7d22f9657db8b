//! A second copy of the newest segments. A checkpoint makes up for any older one, but nothing else has these ticks.
//!
//! They take turns in a few files, so no archive needs the right to delete. Each is written after its segment, so one that
//! lies past the end of history shows that segments are lost.
//!
//! The checkpoint at which history has been pruned has a double too, as nothing is left from which to compute it again.

use std::collections::BTreeMap;

use object_store::PutMode;
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, Link, SEGMENT_TICKS};
use quayside_world::Tick;

use super::stored::damaged;
use super::{Header, History, HistoryError, Kind, Stretch, Unpacked, unless_lost};

pub(super) const FOLDER: &str = "doubles";
const OF_THE_CUT: &str = "doubles/cut";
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
    /// Those that it has written since it last looked for a cut.
    written: Vec<Tick>,
    /// Whether it has seen to those that an archive which was killed before it had looked may have left.
    has_swept: bool,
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
            self.written.retain(|&it| name_of(it) != name_of(tick));
            self.written.push(tick);
            let written = history.wait(history.put_with(&name_of(tick), &bytes, PutMode::Overwrite.into()));
            if let (false, Err(error)) = (std::mem::replace(&mut self.has_failed, written.is_err()), written)
            {
                tracing::warn!(%error, "cannot keep a second copy of the newest segments");
            }
        }
        if let Err(error) = self.empty_the_pruned(history) {
            tracing::debug!(%error, "cannot make sure that no double is of pruned history");
        }
    }

    /// `prune` stores its cut before it looks for doubles, and this looks for a cut after it has written them. So one of
    /// the two sees what the other has done. Any other opening makes up for the segments before it too.
    fn empty_the_pruned(&mut self, history: &History) -> Result<(), HistoryError> {
        if !self.written.is_empty() {
            let cut = history.ticks(Kind::Opening)?.last().map(|it| it.0);
            for &tick in self.written.iter().filter(|&&tick| Some(tick) <= cut) {
                history.wait(history.put_with(&name_of(tick), &[], PutMode::Overwrite.into()))?;
            }
            self.written.clear();
        }
        if !self.has_swept {
            history.empty_pruned_doubles()?;
            self.has_swept = true;
        }
        Ok(())
    }
}

fn name_of(segment: Tick) -> String {
    format!("{FOLDER}/{}", segment.0 / SEGMENT_TICKS % FILES)
}

struct Double {
    /// What its segment is named for.
    tick: Tick,
    header: Header,
    /// What the file before it is named for.
    follows: Tick,
    previous: Link,
    link: Link,
    bytes: Vec<u8>,
}

impl History {
    /// From now on a segment that is lost or damaged is read from its double, if that fits into the chain. Nothing is written.
    pub fn with_doubles(mut self) -> Result<History, HistoryError> {
        let mut foreign = Vec::new();
        for double in self.sound_doubles()? {
            if self.predecessor_of(double.tick)?.is_some() {
                continue;
            }
            if foreign.contains(&double.previous) || !self.has_a_place_for(&double)? {
                foreign.push(double.link);
            } else {
                tracing::warn!(
                    "{} is lost or damaged, and is read from its double",
                    Kind::Segment.name(double.tick)
                );
                self.doubles.insert(double.tick, double.bytes);
            }
        }
        let (openings, mut cuts) = (self.ticks(Kind::Opening)?, Vec::new());
        for copy in self.copies() {
            cuts.extend(
                copy.stored_double_of_the_cut()?.filter(|(tick, _)| openings.iter().any(|it| it.0 == *tick)),
            );
        }
        if let Some((tick, bytes)) = cuts.into_iter().max()
            && unless_lost(self.file(Kind::Checkpoint, tick))?.is_none()
        {
            tracing::warn!("{} is lost or damaged, and is read from its double", Kind::Checkpoint.name(tick));
            self.double_of_the_cut = Some((tick, bytes));
        }
        Ok(self)
    }

    /// Those that stand in for files of this kind.
    pub(super) fn doubles_of(&self, kind: Kind) -> impl Iterator<Item = (Tick, &[u8])> {
        let segments = self.doubles.iter().filter(move |_| kind == Kind::Segment);
        let cut = self.double_of_the_cut.iter().filter(move |_| kind == Kind::Checkpoint);
        segments.chain(cut.map(|(tick, bytes)| (tick, bytes))).map(|(&tick, bytes)| (tick, &bytes[..]))
    }

    /// For `prune`, once it has made room. The double of an earlier cut goes in any case.
    pub(crate) fn double_the_cut(&self, cut: Tick) -> Result<(), HistoryError> {
        if self.stored_double_of_the_cut()?.is_some_and(|it| it.0 >= cut) {
            return Ok(());
        }
        self.forget_the_double_of_the_cut()?;
        let written = self
            .file(Kind::Checkpoint, cut)
            .and_then(|file| self.wait(self.put_with(OF_THE_CUT, &file.bytes, PutMode::Overwrite.into())));
        if let Err(error) = written {
            tracing::warn!(%error, "cannot keep a second copy of the checkpoint at which history now begins");
        }
        Ok(())
    }

    pub(super) fn forget_the_double_of_the_cut(&self) -> Result<(), HistoryError> {
        self.delete_if_there(OF_THE_CUT)
    }

    fn stored_double_of_the_cut(&self) -> Result<Option<(Tick, Vec<u8>)>, HistoryError> {
        let check = |bytes: &[u8]| {
            Ok((Kind::Checkpoint.unpack(bytes)?.full_checkpoint()?.checkpoint.tick, bytes.into()))
        };
        unless_lost(self.wait(self.checked(OF_THE_CUT, check)))
    }

    /// The segments that have a sound double, and whose each is.
    pub(super) fn doubled(&self) -> Result<Vec<(Tick, Header)>, HistoryError> {
        Ok(self.sound_doubles()?.into_iter().map(|it| (it.tick, it.header)).collect())
    }

    /// Oldest first.
    fn sound_doubles(&self) -> Result<Vec<Double>, HistoryError> {
        let mut doubles = Vec::new();
        for copy in self.copies() {
            for name in copy.names_of_doubles()? {
                doubles.extend(copy.double(&name)?);
            }
        }
        doubles.sort_by_key(|double| double.tick);
        Ok(doubles)
    }

    /// For `prune`. One that is damaged goes too, as it may be as old.
    pub(crate) fn forget_doubles_through(&self, tick: Tick) -> Result<(), HistoryError> {
        for name in self.names_of_doubles()? {
            if self.double(&name)?.is_none_or(|double| double.tick <= tick) {
                self.delete_if_there(&name)?;
            }
        }
        self.forget_calls_through(tick)
    }

    /// For an archive, which may have no right to delete.
    fn empty_pruned_doubles(&self) -> Result<(), HistoryError> {
        let Some(cut) = self.cut()? else { return Ok(()) };
        for name in self.names_of_doubles()? {
            if self.double(&name)?.is_some_and(|double| double.tick <= cut) {
                self.wait(self.put_with(&name, &[], PutMode::Overwrite.into()))?;
            }
        }
        Ok(())
    }

    fn names_of_doubles(&self) -> Result<Vec<String>, HistoryError> {
        Ok(self.wait(self.list(FOLDER, ""))?.iter().map(|(_, file)| file.location.to_string()).collect())
    }

    fn double(&self, name: &str) -> Result<Option<Double>, HistoryError> {
        let check = |bytes: &[u8]| {
            let file = Unpacked::of(bytes)?;
            let (previous, idle, segment) = file.segment()?;
            let tick = segment.entries.last().ok_or_else(|| damaged("it has no ticks"))?.tick_events.tick;
            let follows = idle.map_or(tick - SEGMENT_TICKS, |it| it.after);
            Ok(Double {
                tick,
                follows,
                link: file.link(),
                header: file.header,
                previous,
                bytes: bytes.into(),
            })
        };
        unless_lost(self.wait(self.checked(name, check)))
    }

    /// Whether it goes on from the file before it, and the one after it does not. It may be left from another course.
    /// If the file before it is lost too, it must be of the latest generation, and no sound segment may go on from another.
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
        let next = segments.iter().find(|it| it.0 > double.tick).map(|it| self.predecessor_of(it.0));
        let (previous, next) = (unless_lost(previous)?, next.transpose()?.flatten());
        if previous == Some(double.previous) {
            return Ok(next.is_none_or(|(_, link)| link != double.previous));
        }
        let last_before = before(&segments).max(before(&openings)).unwrap_or_default();
        let follows_a_loss =
            last_before < double.follows || (last_before == double.follows && previous.is_none());
        let is_of = |Stretch { header, start, .. }| {
            header.world == double.header.world
                && header.generation <= double.header.generation
                && start.0 < double.tick
        };
        Ok(follows_a_loss
            && next.is_none_or(|(follows, link)| follows > double.tick || link == double.link)
            && unless_lost(self.last_stretch())?.is_none_or(is_of))
    }

    /// The name and the link of the file that a segment follows. None if the segment is lost or damaged.
    pub(crate) fn predecessor_of(&self, segment: Tick) -> Result<Option<(Tick, Link)>, HistoryError> {
        let read = unless_lost(self.read(Kind::Segment, segment, Unpacked::segment))?;
        Ok(read.map(|(link, idle, _)| (idle.map_or(segment - SEGMENT_TICKS, |it| it.after), link)))
    }
}
