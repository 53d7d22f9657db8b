//! Answers what [`quayside_history`] asks of a store, for one upload or one outbox.

use futures_util::future::{join, try_join_all};
use quayside_cluster::protocol::history::{Link, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::Lineage;
use quayside_history::{Branch, Holding, Line, Point, Start, Store, Writer};
use quayside_world::Tick;
use serde::Serialize;

use super::branches::{file_of, name_of};
use super::course::another_course;
use super::{History, HistoryError, Kind, StoredFile};

const MANIFESTS: &str = "manifests";

/// Says which segment follows a file in its branch. It is written before that segment, and only if there is none. Every archive
/// of one course writes the same bytes.
#[derive(Serialize)]
struct Manifest {
    file: String,
    hash: String,
}

fn manifest(from: Point, next: Point) -> StoredFile {
    let hex = |link: Link| format!("{:032x}", u128::from_be_bytes(link.0));
    let manifest = Manifest { file: Kind::Segment.name(next.tick), hash: hex(next.link) };
    let name = format!("{MANIFESTS}/{:012}-{}.json", from.tick.0, hex(from.link));
    StoredFile { name, bytes: serde_json::to_vec(&manifest).expect("it is plain data") }
}

pub(super) struct Places<'a> {
    pub history: &'a History,
    /// What is to be stored.
    pub files: &'a [StoredFile],
    /// They are an outbox's, which go to one branch together.
    pub opens_a_generation: bool,
    /// Files that share a thin link can all run out of time together.
    pub goes_singly: bool,
    /// A file that cannot be read counts as the one that is looked for.
    pub passes_over_rot: bool,
    /// The line to which this archive has itself added the last file, if every tick since has a segment.
    pub unbroken_in: Option<&'a Line>,
    /// The live line, and the tick from which an operator has accepted that it goes on, whatever it lacks.
    pub excused: Option<(&'a Line, Tick)>,
    /// The live line, if it is this cluster's. Where that lacks `head` and goes on past it, the upload may only be one that
    /// another archive has long overtaken. So it is refused, and no branch is opened unless an operator says so.
    pub trusted: Option<&'a Line>,
    /// Its cluster may have started again unheard, and another archive have stored ticks since. A later start than its own is
    /// then an error, to be looked at again, and no reason for a branch.
    pub may_be_behind: bool,
}

impl<'a> Places<'a> {
    pub fn in_store(history: &'a History) -> Places<'a> {
        Places {
            history,
            files: &[],
            opens_a_generation: false,
            passes_over_rot: false,
            goes_singly: false,
            unbroken_in: None,
            excused: None,
            trusted: None,
            may_be_behind: false,
        }
    }

    fn excused_through(&self, line: &Line) -> Option<Tick> {
        self.excused.filter(|(live, _)| live.tip() == line.tip()).map(|(_, tick)| tick)
    }

    /// For a cluster that has nothing to add just now: a line to which it may, and which has no other course's files at its
    /// end. `ours` must be no older than those.
    pub fn home(
        &mut self,
        writer: &mut Writer,
        head: Point,
        last: Option<&Line>,
    ) -> Result<Line, HistoryError> {
        let start = writer.find(self, head, last)?;
        let (Start::Found(first) | Start::Lacking(first)) = &start else {
            return writer.go_on(self, start, head, &[]);
        };
        let parting = self.history.along(first).parts_from(writer.ours)?;
        let Some(after) = parting.filter(|_| writer.may_add_to(first)) else {
            return writer.go_on(self, start, head, &[]);
        };
        for line in writer.tree.lines().into_iter().filter(|it| it != first && writer.may_add_to(it)) {
            if self.holds(&line, head)? != Holding::Another
                && self.history.along(&line).parts_from(writer.ours)?.is_none()
            {
                return Ok(line);
            }
        }
        if self.may_be_behind
            && self.history.along(first).last_receipt()?.is_some_and(|it| it.starts > writer.ours.starts)
        {
            return Err(HistoryError::Fork("it has a start that this archive has yet to hear of".into()));
        }
        self.branch_apart(writer, first, after)
    }

    /// This cluster's branch after that tick of `parent`. Another course may have the same name, and have been there first.
    pub fn branch_apart(
        &mut self,
        writer: &mut Writer,
        parent: &Line,
        after: Tick,
    ) -> Result<Line, HistoryError> {
        let mut tried = Vec::new();
        loop {
            let line = writer.branch_off(self, Some(parent), after, &tried)?;
            if self.history.along(&line).parts_from(writer.ours)?.is_none() {
                return Ok(line);
            }
            tried.push(line.tip());
        }
    }

    fn without_its_file(
        &self,
        view: &History,
        head: Tick,
        is_excused: bool,
    ) -> Result<Holding, HistoryError> {
        if view.cut_within(head, self.files)?.is_some() || head == Tick::OPENING {
            return Ok(Holding::That);
        }
        let last = self.files.iter().filter_map(|it| Kind::Segment.tick_of(&it.name)).fold(head, Ord::max);
        // Nothing shows that our ticks lead to any that the store has after them.
        match is_excused.then(|| view.end()).transpose()?.filter(|&end| end > last) {
            Some(end) => Err(another_course(Kind::Segment, end)),
            None => Ok(Holding::Nothing),
        }
    }

    fn takes_the_outbox(&self, view: &History, from: Point, may_add: bool) -> Result<bool, HistoryError> {
        let is_ours = |&(tick, kind): &(Tick, Kind)| {
            tick <= from.tick || self.files.iter().any(|it| it.name == kind.name(tick))
        };
        // In this order: if another archive delivers and goes on meanwhile, nothing is lacking by the time that its files show.
        let is_free = may_add && view.chain()?.iter().all(is_ours);
        match view.not_yet_stored(self.files) {
            Err(HistoryError::Fork(_)) => Ok(false),
            lacking => Ok(lacking?.is_empty() || is_free),
        }
    }

    /// Files of earlier releases have no manifests, nor have openings. So they are looked for too.
    fn is_free_after(
        &self,
        view: &History,
        line: &Line,
        from: Point,
        next: &[Point],
    ) -> Result<bool, HistoryError> {
        let ticks = Vec::from_iter(next.iter().map(|it| it.tick));
        let last = ticks.last().copied().unwrap_or(from.tick);
        let is_unbroken =
            self.unbroken_in == Some(line) && last == from.tick + next.len() as u64 * SEGMENT_TICKS;
        Ok(self.excused_through(line).is_none_or(|tick| tick <= from.tick)
            && (is_unbroken || view.in_the_way_of(from.tick, &ticks, last)?.is_none()))
    }
}

impl Store for Places<'_> {
    type Error = HistoryError;

    fn holds(&mut self, line: &Line, head: Point) -> Result<Holding, HistoryError> {
        let (view, is_excused) =
            (self.history.along(line), self.excused_through(line).is_some_and(|it| head.tick <= it));
        // The first format has no links.
        if self.opens_a_generation && head.link == Link::default() {
            return Ok(Holding::That);
        }
        match view.wait(view.find(head, self.unbroken_in == Some(line))) {
            Ok(Some(_)) => Ok(Holding::That),
            Err(HistoryError::Damaged(..))
                if is_excused || self.opens_a_generation || self.passes_over_rot =>
            {
                Ok(Holding::That)
            }
            Err(HistoryError::Fork(_)) => Ok(Holding::Another),
            Err(error) => Err(error),
            Ok(None) if self.opens_a_generation => Ok(Holding::Nothing),
            Ok(None) => match self.without_its_file(&view, head.tick, is_excused) {
                Err(HistoryError::Fork(_)) if self.trusted != Some(line) => Ok(Holding::Another),
                holding => holding,
            },
        }
    }

    fn take(
        &mut self,
        line: &Line,
        from: Point,
        next: &[Point],
        may_add: bool,
    ) -> Result<usize, HistoryError> {
        let view = self.history.along(line);
        if self.opens_a_generation {
            return Ok(if self.takes_the_outbox(&view, from, may_add)? { next.len() } else { 0 });
        }
        let looks = try_join_all(next.iter().map(|&point| view.holding(point)));
        let (looks, openings) = view.wait(join(looks, view.list(Kind::Opening.folder(), ".bin")));
        let (looks, has_a_later_opening) = (looks?, openings?.last().is_some_and(|it| it.0 > from.tick.0));
        let there = looks.iter().take_while(|&&it| it == Holding::That).count();
        if has_a_later_opening {
            return match view.cut_within(from.tick, self.files) {
                Ok(cut) => Ok(there.max(next.iter().take_while(|it| Some(it.tick) <= cut).count())),
                Err(HistoryError::Fork(_))
                    if there > 0 || self.trusted != Some(line) || view.is_succeeded()? =>
                {
                    Ok(there)
                }
                Err(error) => Err(error),
            };
        }
        if there > 0 || !may_add {
            return Ok(there);
        }
        // What is there of ours, after a gap, has been left by an archive that died halfway.
        let free = &next[..looks.iter().take_while(|&&it| it != Holding::Another).count()];
        if free.is_empty() || !self.is_free_after(&view, line, from, next)? {
            return Ok(0);
        }
        let free = if self.goes_singly { &free[..1] } else { free };
        let before = [from].into_iter().chain(free.iter().copied());
        let manifests = Vec::from_iter(before.zip(free).map(|(from, &next)| manifest(from, next)));
        let reserved = view.wait(try_join_all(manifests.iter().map(|it| view.reserve(it))))?;
        Ok(reserved.into_iter().take_while(|&is_ours| is_ours).count())
    }

    fn open(&mut self, branch: Branch) -> Result<Branch, HistoryError> {
        let (history, id) = (self.history, branch.line.tip());
        match history.put(&[file_of(&branch)]) {
            Ok(()) => {
                tracing::warn!("history goes on in branch {id} of the store, after tick {}", branch.after);
                Ok(branch)
            }
            Err(HistoryError::Fork(_)) => {
                history.wait(history.branch(id))?.ok_or_else(|| HistoryError::Hole(name_of(id)))
            }
            Err(error) => Err(error),
        }
    }
}

impl History {
    async fn holding(&self, segment: Point) -> Result<Holding, HistoryError> {
        let name = Kind::Segment.name(segment.tick);
        let Some(bytes) = self.get(&name).await? else { return Ok(Holding::Nothing) };
        let link =
            super::Unpacked::of(&bytes).map_err(|damage| HistoryError::unreadable(name, damage))?.link();
        Ok(if link == segment.link { Holding::That } else { Holding::Another })
    }

    /// Whether its last opening is a generation's, and not a prune's.
    fn is_succeeded(&self) -> Result<bool, HistoryError> {
        Ok(!self.last_stretch()?.begins_at_a_cut())
    }

    /// Whether the place is this course's now. A manifest that cannot be read says nothing.
    async fn reserve(&self, manifest: &StoredFile) -> Result<bool, HistoryError> {
        let write = async { self.create_all(&self.lacking(std::slice::from_ref(manifest)).await?).await };
        let Err(error) = write.await else { return Ok(true) };
        let HistoryError::Fork(_) = error else { return Err(error) };
        let read = |bytes: &[u8]| {
            serde_json::from_slice::<serde_json::Value>(bytes)
                .map(|_| bytes == manifest.bytes)
                .map_err(super::stored::damaged)
        };
        self.checked(&manifest.name, read).await
    }

    /// For `prune`: those of the files that follow any before this tick, in each branch of its line.
    pub(crate) fn forget_manifests_before(&self, tick: Tick) -> Result<(), HistoryError> {
        for view in self.line()?.branches().map(|branch| self.along(&Line::of_only(branch))) {
            let is_old = |name: &str| {
                name.split_once('-').and_then(|it| it.0.parse().ok()).is_some_and(|it| Tick(it) < tick)
            };
            let mut old = view.wait(view.files_in(MANIFESTS))?;
            old.retain(|file| file.location.filename().is_some_and(is_old));
            view.delete(old.iter().map(|file| file.location.to_string()).collect())?;
        }
        Ok(())
    }

    /// For a cluster that has stopped, as the store knows of a start that it has not had. Either that was a copy's, or these
    /// disks are old. So it opens a branch where the two part, and no reader takes either for the real history until an operator
    /// has chosen. Tells what they must know.
    pub(super) fn note_fork(&self, ours: &Lineage) -> Result<Option<String>, HistoryError> {
        let (mut tree, live) = (self.tree()?, self.line()?);
        let is_admitted = tree.pointer.as_ref().is_some_and(|it| it.is_of(ours));
        let Some(after) = self.parts_from(ours)?.filter(|_| is_admitted) else { return Ok(None) };
        let own = Places::in_store(self).branch_apart(
            &mut Writer { tree: &mut tree, ours, is_admitted },
            &live,
            after,
        )?;
        Ok(Some(format!(
            "the history has forked after tick {after}. This cluster's disks end there, and the store goes on in branch {live}. \
             If that was a trial, run `quayside claim --config FILE --branch {own}`, and the cluster goes on. If these disks are \
             old, use `restore --branch {live}`",
            live = live.tip(),
            own = own.tip()
        )))
    }
}
