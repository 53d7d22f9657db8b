//! Writes history to the object store, in the line of branches that holds this cluster's history so far.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use futures_util::future::join;
use quayside_archive::{Freshness, LatestCalls, Upload};
use quayside_cluster::Address;
use quayside_cluster::protocol::catalogue::FileId;
use quayside_cluster::protocol::history::{Head, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::{ClusterId, Lineage};
use quayside_history::{Line, Point, Standing, Start, Store, Tree, Writer};
use quayside_host::Config;
use quayside_host::config::{Retention, Sharing};
use quayside_host::home::Home;
use quayside_host::membership::Stamp;
use quayside_wire::Time;
use quayside_world::Tick;

use super::abridged::abridge;
use super::census::CopyPlace;
use super::holes::{Hole, HoleFinder};
use super::outbox::{self, Outbox};
use super::own_copy::id_of;
use super::places::Places;
use super::scrub::Scrubber;
use super::stored::{Header, Kind, StoredFile};
use super::whereabouts::Whereabouts;
use super::{Claim, History, HistoryError, LastStored, Segment, StoredLinks, branches};

/// What was shipped lately is kept, to mend a store that is rolled back: ten minutes, or this much.
const MOST_RECENT_UPLOADS: usize = 300;
const MOST_RECENT_BYTES: usize = 128 << 20;

pub struct Uploader {
    sharing: Sharing,
    build: String,
    /// The cluster that this one's folders were copied from.
    copy_of: Option<ClusterId>,
    /// Whether a copy of the archive's folder comes with a copy of the store.
    is_copied_with_its_store: bool,
    /// Though it should, this store has not been copied or moved since these disks last had it.
    store_has_stayed: bool,
    /// Until they have been noted.
    whereabouts: Option<Whereabouts>,
    /// What the cluster's file says, until a shared store has been offered that.
    retention: Option<Retention>,
    links: Option<StoredLinks>,
    last_stored: Option<LastStored>,
    /// As the archive's folder had it at the start.
    stamped: Option<Lineage>,
    /// When it first found a start in its own copy that it has yet to hear of. If that is its own cluster's, any later cluster
    /// state has it.
    doubts_since: Option<Time>,
    /// Where it has last written.
    line: Option<Line>,
    /// The claim and the number of branches with which it last chose a line for its own copy.
    chosen_at: Option<(Option<Claim>, usize, ClusterId)>,
    /// Whether it may add to that line, and whether that is the live one.
    standing: (bool, bool),
    fork: Option<String>,
    /// Consecutive, oldest first.
    recent: VecDeque<Shipment>,
    last_shipped: Vec<FileId>,
    has_failed_to_write: bool,
    /// By the latest claim.
    accepted: Vec<Hole>,
    accepted_flaws: Vec<String>,
    /// What the last survey found, and how many uploads go before the next.
    hole: Option<String>,
    uploads_to_survey: usize,
    hole_finder: HoleFinder,
    scrubber: Scrubber,
}

struct Shipment {
    after: (Tick, Head),
    /// None, if all its ticks are idle.
    files: Vec<StoredFile>,
    /// Of the segments among them.
    links: Vec<Point>,
    end: (Tick, Head),
    /// Its last segment, if that is left out though it has bodies.
    idle_end: Option<StoredFile>,
}

impl Shipment {
    fn segments(&self) -> impl Iterator<Item = Tick> {
        self.files.iter().filter_map(|file| Kind::Segment.tick_of(&file.name))
    }
}

impl Uploader {
    pub fn new(sharing: Sharing, build: &str) -> Uploader {
        let (recent, accepted, hole, uploads_to_survey, hole_finder) = Default::default();
        Uploader {
            sharing,
            build: build.into(),
            copy_of: None,
            is_copied_with_its_store: sharing != Sharing::Shared,
            store_has_stayed: false,
            whereabouts: None,
            retention: None,
            links: None,
            last_stored: None,
            stamped: None,
            doubts_since: None,
            line: None,
            chosen_at: None,
            standing: (false, false),
            fork: None,
            recent,
            last_shipped: Vec::new(),
            has_failed_to_write: false,
            accepted,
            hole,
            uploads_to_survey,
            hole_finder,
            accepted_flaws: Vec::new(),
            scrubber: Scrubber::default(),
        }
    }

    pub fn in_copy_of(self, copy_of: Option<ClusterId>) -> Uploader {
        Uploader { copy_of, ..self }
    }

    /// For an archive whose folder is this one. A store beside the cluster's file is copied only with the disks that are there too.
    pub fn on_disk(self, config: &Config, archive: Address, folder: &Path) -> Uploader {
        let real = |path: &Path| Path::new(".").join(path).canonicalize().ok();
        let is_at_home =
            real(&Home(config.beside("")).disk(archive)).is_some_and(|it| Some(it) == real(folder));
        let is_copied_with_its_store = self.is_copied_with_its_store && is_at_home;
        let links = Some(StoredLinks::of(folder));
        let copies = if self.keeps_a_copy() { config.layout.archives().count() } else { 1 };
        let post = config.post(archive).ok().filter(|_| self.keeps_a_copy());
        let place = post
            .zip(real(&config.beside("")))
            .map(|(post, home)| CopyPlace::new(post.host(), &home.join(&config.store)));
        let last_stored = Some(LastStored::of(folder, archive, copies).at(place).in_epoch(config.epoch));
        let store_has_stayed = is_copied_with_its_store && Whereabouts::store_has_stayed(config);
        let whereabouts = is_copied_with_its_store.then(|| Whereabouts::of(config, archive));
        Uploader {
            is_copied_with_its_store,
            store_has_stayed,
            whereabouts,
            retention: (self.sharing == Sharing::Shared).then_some(config.history),
            links,
            last_stored,
            stamped: Stamp::lineage_in(folder),
            ..self
        }
    }

    /// Until a copy's first leader has logged its start, the cluster state has the original's name, and so would pass
    /// the original's claim.
    pub fn check_has_own_name(&self, ours: &Lineage) -> Result<(), HistoryError> {
        match (!self.is_copied_with_its_store || self.store_has_stayed) && self.copy_of == Some(ours.cluster)
        {
            true => Err(HistoryError::Unnamed),
            false => Ok(()),
        }
    }

    /// Empties the outbox into the store. Its files all go to one branch.
    pub fn deliver(&self, outbox: &Outbox, history: &History, ours: &Lineage) -> Result<(), HistoryError> {
        if !outbox.is_there()? {
            return Ok(());
        }
        let (claim, mut tree, is_admitted) = self.look_at(history, ours)?;
        let live = tree.live();
        let files = outbox.files_for(&history.along(&live))?;
        let Some((head, opening)) = outbox::span_of(&files) else { return outbox.discard() };
        let mut writer = Writer { tree: &mut tree, ours, is_admitted };
        let mut places = Places { files: &files, opens_a_generation: true, ..Places::in_store(history) };
        let line = match writer.find(&mut places, opening, None)? {
            Start::Found(line)
                if history.along(&line).ticks(Kind::Opening)?.iter().any(|it| it.0 == opening.tick) =>
            {
                line
            }
            _ => {
                let start = match writer.find(&mut places, head, None)? {
                    // The others have what this copy lacks.
                    Start::Nowhere if self.keeps_a_copy() && history.along(&live).end()? < head.tick => {
                        Start::Lacking(live.clone())
                    }
                    start => start,
                };
                writer.go_on(&mut places, start, head, &[opening])?
            }
        };
        if writer.may_add_to(&line) {
            // Only a cluster that is admitted mends the branches from which its own has forked.
            let is_ours_to_add =
                |id: FileId| is_admitted || id.tick >= head.tick || line.holder_of(id.tick) == line.tip();
            let view = history.along(&line);
            let mut files = outbox.files_for(&view)?;
            files.retain(|file| id_of(&file.name).is_some_and(is_ours_to_add));
            files.chunks(1).try_for_each(|file| view.put(file))?;
        }
        if is_admitted && line == live {
            pass_on(history, claim.as_ref(), ours)?;
        }
        outbox.discard()
    }

    /// They open no branch, and claim no store. A cluster that has neither yet stores them only with their segment.
    pub(super) fn store_calls(&self, history: &History, calls: &LatestCalls) -> Result<(), HistoryError> {
        self.check_has_own_name(&calls.lineage)?;
        let (claim, mut tree, is_admitted) = self.look_at(history, &calls.lineage)?;
        let (live, writer) = (tree.live(), Writer { tree: &mut tree, ours: &calls.lineage, is_admitted });
        let mut lines = self.own_line().into_iter().chain(claim.and(Some(&live)));
        lines
            .find(|it| writer.may_add_to(it))
            .map_or(Ok(()), |it| history.along(it).put_calls(calls, &self.build))
    }

    /// The last claim, the branches, and whether this cluster may add to the live line. It fails if the store is another world's.
    fn look_at(
        &self,
        history: &History,
        ours: &Lineage,
    ) -> Result<(Option<Claim>, Tree, bool), HistoryError> {
        let (claim, branches) = history.wait(join(history.last_claim(), history.branches()));
        let claim = claim?;
        let has_come_along = self.is_copied_with_its_store && !self.store_has_stayed;
        let is_renamed = self.copy_of.is_some() || ours.has_been_copied();
        let is_admitted = match &claim {
            Some(claim) if claim.world != ours.world => return Err(claim.refuse(ours)),
            Some(claim) if claim.generation == ours.generation => claim.is_of(ours) || has_come_along,
            // A world that was restored into a folder of its own keeps a trial's name through its upgrades there.
            Some(claim) => {
                let is_at_home = has_come_along || (self.is_copied_with_its_store && !is_renamed);
                claim.admits(ours) || (is_at_home && claim.generation < ours.generation)
            }
            None => {
                let root = history.along(&Line::default());
                root.check_is_no_other_worlds(ours)?;
                has_come_along || !is_renamed || root.is_empty()?
            }
        };
        let tree = Tree { pointer: claim.as_ref().map(|it| it.pointer.clone()), branches: branches? };
        Ok((claim, tree, is_admitted))
    }

    /// Notes where it stands, and gives the store as this cluster sees it.
    fn settle_on(&mut self, history: &History, writer: &Writer, line: Line) -> History {
        if self.line.as_ref() != Some(&line) {
            (self.hole, self.uploads_to_survey, self.hole_finder, self.scrubber) = Default::default();
        }
        self.standing = (writer.may_add_to(&line), writer.is_admitted && line == writer.tree.live());
        self.fork = branches::trouble(writer, &line);
        history.along(self.line.insert(line))
    }

    /// The line to which it has last added, unless it has only found its files there.
    pub(super) fn own_line(&self) -> Option<&Line> {
        self.line.as_ref().filter(|_| self.standing.0)
    }

    /// Whether that is the live one.
    pub(super) fn is_live(&self) -> bool {
        self.standing.1
    }

    /// What an operator must be told of the store's branches.
    pub fn fork(&self) -> Option<String> {
        self.fork.clone()
    }

    pub fn keeps_a_copy(&self) -> bool {
        self.sharing == Sharing::Scattered
    }

    /// The size of the last upload that had any files.
    pub fn last_shipped_bytes(&self) -> usize {
        self.recent.back().map_or(0, |shipment| shipment.files.iter().map(|file| file.bytes.len()).sum())
    }

    /// The files of the last upload that has arrived.
    pub fn last_shipped(&self) -> &[FileId] {
        &self.last_shipped
    }

    /// The segments among those, with their bytes.
    pub(super) fn last_segments(&self) -> impl Iterator<Item = (Tick, &[u8])> {
        let shipment = self.recent.back().filter(|_| !self.last_shipped.is_empty());
        let files = shipment.into_iter().flat_map(|shipment| &shipment.files);
        files.filter_map(|file| Some((Kind::Segment.tick_of(&file.name)?, &*file.bytes)))
    }

    /// Comes before the archive's own copy gives or takes a file. Gives this cluster's line of the copy and the last claim, and
    /// tells whether that line has the file at which the log says that history ends.
    pub(super) fn open_copy(
        &mut self,
        history: &History,
        ours: &Lineage,
        head: Head,
        Freshness { now, as_of }: Freshness,
    ) -> Result<(History, Claim, bool), HistoryError> {
        // A control replica that is behind must not make the copy's newest files look like another course's.
        let ours =
            &self.stamped.filter(|it| it.cluster == ours.cluster && it.starts > ours.starts).unwrap_or(*ours);
        let (claim, mut tree, is_admitted) = self.look_at(history, ours)?;
        let (live, mut writer) = (tree.live(), Writer { tree: &mut tree, ours, is_admitted });
        let look = |writer: &Writer| Some((claim.clone(), writer.tree.branches.len(), ours.cluster));
        // A rotten file is fetched again.
        let mut places = Places { passes_over_rot: true, ..Places::in_store(history) };
        places.may_be_behind = self.doubts_since.is_none_or(|since| as_of <= since);
        let line = match self.own_line().filter(|_| self.chosen_at == look(&writer)) {
            Some(line) => line.clone(),
            None => places.home(&mut writer, head.into(), self.line.as_ref()).inspect_err(|error| {
                if matches!(error, HistoryError::Fork(_)) {
                    self.doubts_since.get_or_insert(now);
                }
            })?,
        };
        self.doubts_since = None;
        self.chosen_at = look(&writer);
        let is_live = is_admitted && line == live;
        let view = self.settle_on(history, &writer, line);
        let has_head = match view.wait(view.find(head.into(), false)) {
            Err(HistoryError::Damaged(..)) => false,
            found => found.inspect_err(|_| self.chosen_at = None)?.is_some(),
        };
        if is_live {
            self.note_whereabouts(ours);
        }
        let claim = if is_live {
            pass_on(history, claim.as_ref(), ours)?
        } else {
            Claim::after(claim.as_ref(), ours)
        };
        Ok((view, claim, has_head))
    }

    fn note_whereabouts(&mut self, ours: &Lineage) {
        if self.copy_of != Some(ours.cluster) {
            self.whereabouts.take_if(|it| it.note().is_ok());
        }
    }

    /// Whether a folder that is not there is one that has yet to be made, and not one that has vanished.
    pub fn may_begin(&self, upload: &Upload) -> bool {
        self.keeps_a_copy() || upload.tick_logs[0].tick_events.tick == Tick(1)
    }

    /// Tells how history now ends. If the store is refused, nothing has been written to it.
    pub fn ship(&mut self, history: &History, upload: &Upload) -> Result<Head, HistoryError> {
        let (shipment, ours, head) = (self.pack(upload), &upload.lineage, Point::from(upload.after));
        self.recent.retain(|earlier| earlier.end.0 <= shipment.after.0);
        let follows_own = self.recent.back().is_some_and(|last| last.end == shipment.after);
        if !follows_own {
            self.recent.clear();
        }
        let (mut claim, mut tree, is_admitted) = self.look_at(history, ours)?;
        (self.accepted, self.accepted_flaws) =
            claim.as_ref().map(|it| (it.holes.clone(), it.flawed.clone())).unwrap_or_default();
        let (live, last) = (tree.live(), self.own_line().cloned());
        let excused = claim.as_ref().map(|it| it.excused_through);
        let mut writer = Writer { tree: &mut tree, ours, is_admitted };
        let mut places = Places {
            files: &shipment.files,
            unbroken_in: last.as_ref().filter(|_| follows_own),
            excused: excused.map(|tick| (&live, tick)),
            goes_singly: self.has_failed_to_write,
            ..Places::in_store(history)
        };
        let start = writer.find(&mut places, head, last.as_ref())?;
        places.trusted = is_admitted.then_some(&live);
        if start == Start::Nowhere && is_admitted {
            places.holds(&live, head)?;
        }
        if let Start::Lacking(line) = &start
            && !self.may_begin(upload)
            && (*line != live || excused < Some(head.tick))
            && writer.tree.branch(line.tip()).is_none_or(|it| it.after != head.tick)
        {
            self.mend(&history.along(line), head.tick, claim.is_some())?;
        }
        if claim.is_none() && is_admitted {
            claim = Some(pass_on(history, None, ours)?);
            writer.tree.pointer = claim.as_ref().map(|it| it.pointer.clone());
        }
        // An idle cluster may write nothing for an hour. Only a branch of its own shows that a trial's has ticks of the real one.
        let is_in_a_trials = |line: &Line| {
            let holder = writer.tree.branch(line.holder_of(head.tick));
            holder.is_some_and(|it| it.standing == Standing::Copy && it.cluster != ours.cluster)
                && !writer.may_add_to(line)
        };
        let line = match start {
            Start::Found(line) if shipment.links.is_empty() && !is_in_a_trials(&line) => line,
            start => writer
                .go_on(&mut places, start, head, &shipment.links)
                .inspect_err(|_| self.has_failed_to_write = true)?,
        };
        if is_admitted && line == live {
            pass_on(history, claim.as_ref(), ours)?;
        }
        let view = self.settle_on(history, &writer, line.clone());
        // A course that may not add to a line has found its segments there. It adds no checkpoint to them.
        let is_ours_to_add = |tick| {
            (is_admitted && live.holder_of(tick) == line.holder_of(tick))
                || (self.standing.0 && line.holder_of(tick) == line.tip())
        };
        let (lacking, openings) =
            view.wait(join(view.lacking(&shipment.files), view.list(Kind::Opening.folder(), ".bin")));
        let (mut lacking, cut) =
            (lacking?, openings?.last().map(|it| Tick(it.0)).filter(|&it| it > head.tick));
        lacking.retain(|file| {
            id_of(&file.name).is_some_and(|id| {
                Some(id.tick) > cut && (Kind::from(id.kind) == Kind::Segment || is_ours_to_add(id.tick))
            })
        });
        self.write(&view, &lacking)?;
        if let Some(links) = &self.links
            && let Err(error) = shipment.links.iter().try_for_each(|it| links.note(it.tick, it.link))
        {
            tracing::debug!(%error, "cannot note what has been stored");
        }
        shipment.idle_end.iter().filter(|_| self.standing.0).for_each(|it| view.note_idle_end(it));
        self.note_end(&view, ours, shipment.segments().last().filter(|_| self.standing.0));
        if self.is_live() {
            self.note_whereabouts(ours);
            self.retention.take_if(|own| history.offer_retention(*own).is_ok());
        }

        let head = shipment.end.1;
        self.last_shipped = shipment.files.iter().filter_map(|file| id_of(&file.name)).collect();
        match self.recent.back_mut() {
            Some(last) if shipment.files.is_empty() => last.end = shipment.end,
            _ => self.recent.push_back(shipment),
        }
        while self.recent.len() > MOST_RECENT_UPLOADS || self.recent_bytes() > MOST_RECENT_BYTES {
            self.recent.pop_front();
        }
        Ok(head)
    }

    /// Takes in where the other archives' copies are, and tells where its own is.
    pub(super) fn swap_places(&mut self, others: &BTreeMap<Address, String>) -> Option<String> {
        self.last_stored.as_mut()?.swap_places(others)
    }

    /// For a segment that has just become the store's last.
    pub(super) fn note_end(&self, history: &History, ours: &Lineage, segment: Option<Tick>) {
        if let Some((last_stored, segment)) = self.last_stored.as_ref().zip(segment) {
            last_stored.note(history, ours, segment);
        }
    }

    /// Follows each upload that has arrived. Says what older history the store has lost or let rot, unless it can be mended:
    /// `replay` stops at a hole, and an operator must know that before it is needed.
    pub fn survey(&mut self, history: &History) -> Option<String> {
        let history = &history.along(self.own_line()?);
        self.uploads_to_survey = self.uploads_to_survey.saturating_sub(1);
        let is_due = self.uploads_to_survey == 0;
        if is_due {
            match self.first_missing(history) {
                Ok(missing) => self.hole = missing.map(|name| HistoryError::Hole(name).to_string()),
                Err(error) => tracing::warn!(%error, "cannot look for holes in the history"),
            }
        }
        let refilled = if is_due { self.scrubber.refill(history) } else { Ok(()) };
        if let Err(error) = refilled.and_then(|()| self.scrubber.take_a_turn(history)) {
            tracing::warn!(%error, "cannot look for rot in the history");
        }
        self.hole.clone().or_else(|| self.scrubber.first_flaw(&self.accepted_flaws))
    }

    fn first_missing(&mut self, history: &History) -> Result<Option<String>, HistoryError> {
        let mut stored = BTreeSet::from_iter(history.segments()?.into_iter().map(|(tick, _)| tick));
        self.uploads_to_survey = turns_to_a_survey(stored.len());
        let start = history.ticks(Kind::Opening)?.last().map_or(Tick::OPENING, |&(tick, _)| tick);
        let end = self.recent.back().map_or(start, |shipment| shipment.end.1.stored());
        for file in self.recent.iter().flat_map(|shipment| &shipment.files) {
            if Kind::Segment.tick_of(&file.name).is_some_and(|tick| tick > start && stored.insert(tick)) {
                history.put(std::slice::from_ref(file))?;
            }
        }
        let holes = self.hole_finder.find(history, &Vec::from_iter(stored), end)?;
        let is_new = |hole: &&Hole| !self.accepted.iter().any(|accepted| accepted.covers(hole));
        Ok(holes.iter().find(is_new).map(|hole| Kind::Segment.name(hole.through)))
    }

    /// Files that share a thin link can all run out of time together, so after a failure they go one at a time.
    fn write(&mut self, history: &History, files: &[&StoredFile]) -> Result<(), HistoryError> {
        let at_once = if self.has_failed_to_write { 1 } else { usize::MAX };
        let written = files.chunks(at_once).try_for_each(|some| history.wait(history.create_all(some)));
        self.has_failed_to_write = written.is_err();
        written
    }

    fn pack(&self, upload: &Upload) -> Shipment {
        let header = Header::new(&upload.lineage, &self.build);
        let (first, mut head) = (upload.tick_logs[0].tick_events.tick, upload.after);
        let (mut segments, mut links, mut idle_end) = (Vec::new(), Vec::new(), None);
        for tick_logs in upload.tick_logs.chunks(SEGMENT_TICKS as usize) {
            let (before, segment) = (head, Segment::of(tick_logs));
            let file;
            (file, head) = StoredFile::segment_unless_idle(&header, before, &segment);
            idle_end = (file.is_none() && head.idle.has_bodies())
                .then(|| StoredFile::segment(&header, before, &segment).0.with_receipt(upload.receipt));
            links.extend(file.is_some().then_some(Point::from(head)));
            segments.extend(file.map(|file| file.with_receipt(upload.receipt)));
        }
        let history_checkpoint = upload.history_checkpoint.iter().filter(|(it, _)| head.wants(it));
        let files = history_checkpoint
            .map(|(it, register)| StoredFile::checkpoint(&header, it, &abridge(it.checkpoint.tick, register)))
            .chain(segments)
            .collect();
        Shipment { after: (first - 1, upload.after), files, links, end: (upload.last(), head), idle_end }
    }

    fn mend(&self, history: &History, missing: Tick, is_claimed: bool) -> Result<(), HistoryError> {
        if !is_claimed {
            return Err(HistoryError::Hole("the claim that this cluster had on the store".into()));
        }
        let reaches_back = |first: &Shipment| {
            Ok(first.after.0 == Tick::OPENING
                || history.wait(history.find(first.after.1.into(), false))?.is_some())
        };
        if !self.recent.front().map_or(Ok::<_, HistoryError>(false), reaches_back)? {
            return Err(HistoryError::Hole(Kind::Segment.name(missing)));
        }
        self.recent.iter().try_for_each(|shipment| history.put(&shipment.files))?;
        tracing::warn!("the store had lost its history up to tick {missing}, which has been written again");
        Ok(())
    }

    fn recent_bytes(&self) -> usize {
        self.recent.iter().flat_map(|shipment| &shipment.files).map(|file| file.bytes.len()).sum()
    }
}

/// A store is listed more seldom as it grows, so that the cost does not grow with it.
pub(super) fn turns_to_a_survey(segments: usize) -> usize {
    4 + segments / 100
}

/// Gives the live line to a cluster that it admits, unless that has it.
fn pass_on(history: &History, claim: Option<&Claim>, ours: &Lineage) -> Result<Claim, HistoryError> {
    match claim {
        Some(claim) if claim.is_of(ours) => Ok(claim.clone()),
        earlier => {
            let claim = Claim::after(earlier, ours);
            history.put(&[claim.file()]).map(|()| claim)
        }
    }
}
