//! The end of one generation's history and the opening of the next, on their way to the store.

use std::path::{Path, PathBuf};
use std::{fs, io};

use quayside_cluster::protocol::catalogue::{FileId, FileKind};
use quayside_cluster::protocol::history::{Link, SEGMENT_TICKS};
use quayside_history::Point;
use quayside_host::files::Files;
use quayside_world::Tick;

use super::course::another_course;
use super::own_copy::id_of;
use super::{History, HistoryError, Kind, StoredFile, Unpacked, unless_lost};
use crate::generation::FINDINGS;

pub(super) const OUTBOX: &str = "outbox";

/// Files that `upgrade` has left in an archive's folder. It cannot change the store and the cluster's folders in
/// one step, so it changes the folders, and the store follows.
pub struct Outbox(PathBuf);

impl Outbox {
    pub fn of(archive_folder: &Path) -> Outbox {
        Outbox(archive_folder.join(OUTBOX))
    }

    pub fn fill(&self, files: &[StoredFile]) -> io::Result<()> {
        self.fill_on(&Files::real(), files)
    }

    pub(crate) fn fill_on(&self, disk: &Files, files: &[StoredFile]) -> io::Result<()> {
        disk.create_dir_all(&self.0)?;
        files
            .iter()
            .try_for_each(|file| disk.write_new(&self.0.join(file.name.replace('/', "-")), &file.bytes))
    }

    /// Openings come last: a generation is in the history only once all that it follows is.
    pub fn files(&self) -> io::Result<Vec<StoredFile>> {
        let read = |path: PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy().replacen('-', "/", 1);
            // A folder that has been carried about may hold anything else.
            id_of(&name).map(|_| Ok(StoredFile { name, bytes: fs::read(path)? }))
        };
        let paths = if self.0.try_exists()? { Files::real().list(&self.0)? } else { Vec::new() };
        let mut files = paths.into_iter().filter_map(read).collect::<io::Result<Vec<_>>>()?;
        files.sort_by_key(|file| file.name.starts_with(Kind::Opening.folder()));
        Ok(files)
    }

    /// Whether it has an opening that the store's history stops short of.
    pub fn goes_beyond(&self, history: &History) -> Result<bool, HistoryError> {
        let opens = last_opening(&self.files().map_err(|error| self.failed(error))?);
        let last = |kind| history.ticks(kind).map(|all| all.last().map(|&(tick, _)| tick));
        Ok(last(Kind::Opening)? < opens && last(Kind::Segment)? <= opens && !history.is_empty()?)
    }

    /// For `upgrade`, which opens no branch. Fails if the store has gone on past the opening.
    pub fn check_follows(&self, history: &History) -> Result<(), HistoryError> {
        let files = self.files().map_err(|error| self.failed(error))?;
        let Some(opens) = last_opening(&files) else { return Ok(()) };
        match history.chain()?.pop() {
            Some((tick, kind)) if tick > opens && !history.not_yet_stored(&files)?.is_empty() => {
                Err(another_course(kind, tick))
            }
            _ => Ok(()),
        }
    }

    /// Whether an upgrade has made it from logs that the cluster has since gone on from, as an archive's own copy shows.
    /// A restore may give stored ticks up, but an upgrade never does.
    pub fn is_outdated_by(&self, copy: &History) -> Result<bool, HistoryError> {
        let files = self.files().map_err(|error| self.failed(error))?;
        let sound = |kind: Kind| {
            let name = kind.name(last_opening(&files)?);
            Unpacked::of(&files.iter().find(|it| it.name == name)?.bytes).ok()
        };
        let Some((ours, checkpoint)) = sound(Kind::Opening).zip(sound(Kind::Checkpoint)) else {
            return Ok(false);
        };
        let (Ok(opening), Ok(None)) = (ours.opening(), checkpoint.after_register(FINDINGS)) else {
            return Ok(false);
        };
        let follows = point_before(FileId { tick: opening.tick, kind: FileKind::Opening }, Some(&ours));
        let chain = copy.chain()?;
        for &(tick, kind) in chain.iter().filter(|it| it.1 == Kind::Opening || Some(*it) == chain.last()) {
            let read = copy.read(kind, tick, |file| {
                let opens = kind == Kind::Opening && file.opening()?.pruned.is_none();
                Ok((file.header.clone(), opens, file.link()))
            });
            let Some((header, opens, link)) = unless_lost(read)?.filter(|it| it.0.world == ours.header.world)
            else {
                continue;
            };
            let goes_on = tick > follows.tick
                || (tick == follows.tick && kind == Kind::Segment && link != follows.link);
            let is_a_rival = opens && header.generation == ours.header.generation && link != ours.link();
            if is_a_rival || (header.generation < ours.header.generation && goes_on) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn is_there(&self) -> Result<bool, HistoryError> {
        self.0.try_exists().map_err(|error| self.failed(error))
    }

    pub(super) fn discard(&self) -> Result<(), HistoryError> {
        fs::remove_dir_all(&self.0).map_err(|error| self.failed(error))
    }

    pub fn deliver(&self, history: &History) -> Result<(), HistoryError> {
        if self.is_there()? { self.copy_to(history).and_then(|()| self.discard()) } else { Ok(()) }
    }

    pub fn copy_to(&self, history: &History) -> Result<(), HistoryError> {
        self.files_for(history)?.chunks(1).try_for_each(|file| history.put(file))
    }

    /// Without those that a prune has deleted there. An archive that is down keeps its outbox for as long as it is.
    pub fn files_for(&self, history: &History) -> Result<Vec<StoredFile>, HistoryError> {
        let mut files = self.files().map_err(|error| self.failed(error))?;
        if files.is_empty() {
            return Ok(files);
        }
        for (cut, _) in history.ticks(Kind::Opening)?.into_iter().rev() {
            if unless_lost(history.read(Kind::Opening, cut, |file| Ok(file.opening()?.pruned.is_some())))?
                == Some(true)
            {
                let stays =
                    |id: FileId| id.tick > cut || (id.tick == cut && Kind::from(id.kind) != Kind::Segment);
                files.retain(|file| id_of(&file.name).is_some_and(stays));
                break;
            }
        }
        Ok(files)
    }

    fn failed(&self, error: io::Error) -> HistoryError {
        HistoryError::Open(self.0.display().to_string(), error)
    }
}

fn last_opening(files: &[StoredFile]) -> Option<Tick> {
    files.iter().filter_map(|file| Kind::Opening.tick_of(&file.name)).max()
}

/// The file that the last unbroken run of these follows, and their last opening. A link that cannot be read is left blank.
///
/// Whatever lies before a gap was left in an earlier outbox, by an archive that was down, or was killed as it deleted that.
/// It has no say in where the rest belongs: the hash of the file that the run follows stands for all before.
pub(super) fn span_of(files: &[StoredFile]) -> Option<(Point, Point)> {
    let chain = files.iter().filter_map(|file| Some((id_of(&file.name)?, Unpacked::of(&file.bytes).ok())));
    let mut chain = Vec::from_iter(chain.filter(|(id, _)| id.kind != FileKind::Checkpoint));
    chain.sort_by_key(|(id, _)| (id.tick, id.kind == FileKind::Opening));
    let last = chain.iter().rposition(|(id, _)| id.kind == FileKind::Opening)?;
    let point = |nth: usize| {
        let (id, file) = &chain[nth];
        Point { tick: id.tick, link: file.as_ref().map(Unpacked::link).unwrap_or_default() }
    };
    let before = |nth: usize| point_before(chain[nth].0, chain[nth].1.as_ref());
    let follows_a_gap = |&nth: &usize| match (before(nth), point(nth - 1)) {
        (named, _) if named.link == Link::default() => false,
        (named, there) if there.link == Link::default() => named.tick != there.tick,
        (named, there) => named.link != there.link,
    };
    Some((before((1..=last).rfind(follows_a_gap).unwrap_or(0)), point(last)))
}

/// The file that this one says that it follows.
fn point_before(id: FileId, file: Option<&Unpacked>) -> Point {
    let before = file.and_then(|file| match id.kind {
        FileKind::Opening => {
            file.opening().ok().map(|it| (Tick(it.after.0.0.next_multiple_of(SEGMENT_TICKS)), it.after.1))
        }
        _ => file
            .segment()
            .ok()
            .map(|(link, idle, _)| (idle.map_or(id.tick - SEGMENT_TICKS, |it| it.after), link)),
    });
    let (tick, link) = before.unwrap_or((id.tick - SEGMENT_TICKS, Link::default()));
    Point { tick, link }
}
