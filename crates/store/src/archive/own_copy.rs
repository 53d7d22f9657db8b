//! An archive's own copy of the history, where each machine has one: what is in it, and the files that go to and come
//! from the other archives.

use std::sync::Arc;

use quayside_archive::{Tend, Tended, Unbroken};
use quayside_cluster::protocol::catalogue::{Catalogue, FileId, FileKind};
use quayside_cluster::protocol::history::{Head, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::message::HistoryFiles;
use quayside_world::Tick;

use super::history::whose;
use super::holes::HoleFinder;
use super::scrub::Scrubber;
use super::uploader::turns_to_a_survey;
use super::{Claim, Damaged, History, HistoryError, Kind, StoredFile, Unpacked, unless_lost};

/// An answer to another archive ends with the file that takes it past this.
const ANSWER_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct OwnCopy {
    /// From the last listing, with what has been added since, and without what has rotted.
    catalogue: Arc<Catalogue>,
    /// Those of that listing. A `prune` shows in them. None if the copy must be listed again.
    openings: Option<Vec<(Tick, u64)>>,
    /// Why the last files that came were not stored.
    trouble: Option<String>,
    hole: Option<String>,
    /// In any generation, and whether or not an operator has accepted it.
    first_missing: Option<Tick>,
    /// By the last listing, and the segments that have followed it with no gap.
    unbroken: Option<Unbroken>,
    turns_to_survey: usize,
    hole_finder: HoleFinder,
    scrubber: Scrubber,
}

impl From<FileKind> for Kind {
    fn from(kind: FileKind) -> Kind {
        match kind {
            FileKind::Segment => Kind::Segment,
            FileKind::Checkpoint => Kind::Checkpoint,
            FileKind::Opening => Kind::Opening,
        }
    }
}

pub(super) fn id_of(name: &str) -> Option<FileId> {
    FileKind::ALL.into_iter().find_map(|kind| Some(FileId { tick: Kind::from(kind).tick_of(name)?, kind }))
}

impl OwnCopy {
    /// The folder may not be the one that was listed.
    pub fn forget_listing(&mut self) {
        self.openings = None;
    }

    /// This archive has written these itself.
    pub fn note(&mut self, files: impl IntoIterator<Item = FileId>) {
        Arc::make_mut(&mut self.catalogue).extend(files);
    }

    /// The tick that its newest file is named for.
    pub fn end(&self) -> Tick {
        self.catalogue.newest(1).first().map_or(Tick::OPENING, |file| file.tick)
    }

    /// `claim` is this cluster's, and `has_head` says whether the file that the log names is there and sound.
    pub fn tend(
        &mut self,
        history: &History,
        claim: &Claim,
        has_head: bool,
        tend: &Tend,
    ) -> Result<Tended, HistoryError> {
        if !has_head && let Some(file) = self.listed_as(tend.head) {
            self.scrubber.read_again(history, file.kind.into(), file.tick)?;
            self.forget_listing();
        }
        if self.openings != Some(history.ticks(Kind::Opening)?) {
            self.list(history)?;
        }
        if !tend.received.0.is_empty() {
            self.trouble = self.store(history, &tend.lineage, &tend.received).err().map(|it| it.to_string());
        }
        let read = self.read(history, &tend.wanted)?;
        self.extend_unbroken();
        if tend.surveys {
            self.survey(history, claim)?;
        }
        for file in self.scrubber.flawed_files() {
            Arc::make_mut(&mut self.catalogue).remove(file);
        }
        let rotten =
            self.scrubber.flawed_files().filter(|it| it.kind != FileKind::Checkpoint).map(|it| it.tick);
        let first_hole = rotten.chain(self.first_missing).filter(|&tick| tick > self.catalogue.cut).min();
        Arc::make_mut(&mut self.catalogue).first_hole = first_hole;
        let hole = self.hole.clone().or_else(|| self.scrubber.first_flaw(&claim.flawed));
        let is_a_loss = |file: &FileId| {
            file.kind != FileKind::Checkpoint
                && file.tick > self.catalogue.cut
                && !claim.flawed.contains(&Kind::from(file.kind).name(file.tick))
        };
        let last_loss = self.scrubber.flawed_files().filter(is_a_loss).map(|it| it.tick).max();
        let unbroken =
            self.unbroken.map(|it| Unbroken { after: it.after.max(last_loss.unwrap_or_default()), ..it });
        Ok(Tended {
            catalogue: self.catalogue.clone(),
            trouble: self.trouble.clone(),
            is_short: history.space().is_some_and(|it| super::room::is_short(it.0)),
            prunes_for_room: false,
            hole,
            fork: None,
            read,
            unbroken,
            place: None,
        })
    }

    /// Only a survey can tell whether a gap is of idle ticks.
    fn extend_unbroken(&mut self) {
        let Some(Unbroken { through, .. }) = &mut self.unbroken else { return };
        while self.catalogue.has(FileId { tick: *through + SEGMENT_TICKS, kind: FileKind::Segment }) {
            *through = *through + SEGMENT_TICKS;
        }
        let later = self.catalogue.count_through(Tick(u64::MAX)) - self.catalogue.count_through(*through);
        if self.catalogue.newest(later as usize).iter().any(|file| file.kind == FileKind::Segment) {
            self.unbroken = None;
        }
    }

    fn find_unbroken(
        &mut self,
        history: &History,
        claim: &Claim,
        segments: &[Tick],
    ) -> Result<(), HistoryError> {
        let opened = self.openings.iter().flatten().last().map_or(Tick::OPENING, |&(tick, _)| tick);
        let through = segments.last().copied().unwrap_or_default().max(opened);
        let mut holes = self.hole_finder.find(history, segments, through)?;
        holes.retain(|hole| !claim.holes.iter().any(|it| it.covers(hole)));
        // No hole is found before an opening that cannot be read.
        let hidden = if unless_lost(history.stretches())?.is_some() { Tick::OPENING } else { opened };
        self.unbroken =
            Some(Unbroken { after: holes.iter().map(|it| it.through).fold(hidden, Ord::max), through });
        Ok(())
    }

    fn listed_as(&self, head: Head) -> Option<FileId> {
        let files = [FileKind::Opening, FileKind::Segment].map(|kind| FileId { tick: head.stored(), kind });
        files.into_iter().find(|&file| self.catalogue.has(file))
    }

    /// Gives the segments. Openings are listed last, as a `prune` stores one before it deletes anything.
    fn list(&mut self, history: &History) -> Result<Vec<Tick>, HistoryError> {
        let [segments, checkpoints, openings] = FileKind::ALL.map(|kind| history.ticks(kind.into()));
        let (listed, mut catalogue) = ([segments?, checkpoints?, openings?], Catalogue::default());
        for (kind, files) in FileKind::ALL.into_iter().zip(&listed) {
            catalogue.extend(files.iter().map(|&(tick, _)| FileId { tick, kind }));
        }
        let [segments, _, openings] = listed;
        catalogue.cut = history.last_cut(&openings)?.unwrap_or_default();
        (self.catalogue, self.openings, self.unbroken) = (catalogue.into(), Some(openings), None);
        Ok(segments.into_iter().map(|(tick, _)| tick).collect())
    }

    fn store(&mut self, history: &History, ours: &Lineage, files: &HistoryFiles) -> Result<(), HistoryError> {
        let end = self.end();
        for &(id @ FileId { tick, kind }, ref bytes) in &files.0 {
            let file = StoredFile { name: Kind::from(kind).name(tick), bytes: bytes.to_vec() };
            match Unpacked::of(bytes).map(|it| it.header) {
                Ok(header) if header.world != ours.world || header.generation > ours.generation => {
                    let (name, whose) = (file.name, whose(bytes));
                    return Err(HistoryError::Fork(format!("another archive's {name} is of {whose}")));
                }
                Ok(_) | Err(Damaged::FirstFormat) => {}
                Err(damage) => return Err(HistoryError::unreadable(file.name, damage)),
            }
            // Only a file that cannot be read gives way, so no archive can overwrite another's history.
            if self.scrubber.has_flawed(&file.name) && self.scrubber.read_again(history, kind.into(), tick)? {
                history.delete_if_there(&file.name)?;
            }
            history.put(std::slice::from_ref(&file))?;
            self.scrubber.forget(&file.name);
            self.note([id]);
            self.unbroken.take_if(|it| tick <= it.after);
            if kind == FileKind::Segment && tick < end && self.hole.take().is_some() {
                (self.turns_to_survey, self.hole_finder) = Default::default();
            }
        }
        Ok(())
    }

    /// A file that turns out to be lost or rotten is offered no more.
    fn read(&mut self, history: &History, wanted: &[FileId]) -> Result<HistoryFiles, HistoryError> {
        let (mut files, mut bytes) = (Vec::new(), 0);
        for &id in wanted {
            match history.file(id.kind.into(), id.tick).ok() {
                Some(file) => {
                    bytes += file.bytes.len();
                    files.push((id, file.bytes.into()));
                }
                None => {
                    self.scrubber.read_again(history, id.kind.into(), id.tick)?;
                    Arc::make_mut(&mut self.catalogue).remove(id);
                }
            }
            if bytes >= ANSWER_BYTES {
                break;
            }
        }
        Ok(HistoryFiles(files))
    }

    /// Holes count only in the generations that have had this copy: machines that were given a restored world need not have the earlier ones.
    fn survey(&mut self, history: &History, claim: &Claim) -> Result<(), HistoryError> {
        self.turns_to_survey = self.turns_to_survey.saturating_sub(1);
        if self.turns_to_survey == 0 {
            let segments = self.list(history)?;
            self.turns_to_survey = turns_to_a_survey(segments.len());
            let opened = self.openings.iter().flatten().last().map_or(Tick::OPENING, |&(tick, _)| tick);
            let stretches = unless_lost(history.stretches())?.unwrap_or_default();
            let first = stretches.iter().find(|it| it.header.generation >= claim.first_generation());
            let opened = first.map_or(opened, |it| it.start.0);
            let mut holes =
                self.hole_finder.find(history, &segments, segments.last().copied().unwrap_or_default())?;
            self.first_missing = holes.first().map(|hole| hole.after.next());
            holes.retain(|hole| hole.after >= opened && !claim.holes.iter().any(|it| it.covers(hole)));
            self.hole =
                holes.first().map(|it| HistoryError::Hole(Kind::Segment.name(it.through)).to_string());
            self.scrubber.refill(history)?;
            self.find_unbroken(history, claim, &segments)?;
        } else if self.unbroken.is_none() {
            let segments = self.list(history)?;
            self.find_unbroken(history, claim, &segments)?;
        }
        self.scrubber.take_a_turn(history)
    }
}
