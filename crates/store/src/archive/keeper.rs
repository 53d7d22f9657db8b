//! All that an archive writes to its store, one job at a time.

use quayside_archive::{LatestCalls, Shipping, Tend, Tended, Upload};
use quayside_cluster::protocol::catalogue::FileKind;
use quayside_cluster::protocol::history::Head;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_history::Line;
use quayside_world::Tick;

use super::doubles::Doubler;
use super::own_copy::OwnCopy;
use super::pruner::{Nudge, Pruner};
use super::uptimes::UptimeNotes;
use super::{History, HistoryError, Outbox, Reach, Uploader, Uptime};

const STORE_IS_AWAY: &str =
    "history stays in the live log until the object store takes it; check `store` in the cluster's file";

pub(super) struct StoreKeeper {
    uploader: Uploader,
    outbox: Outbox,
    reach: Reach,
    /// It is opened afresh after any failure.
    reached: Option<History>,
    uptime_notes: UptimeNotes,
    own_copy: OwnCopy,
    /// The line that that knows.
    listed: Option<Line>,
    doubler: Doubler,
    pruner: Option<Pruner>,
    /// It is a copy, to which the others may yet give one.
    awaits_an_opening: bool,
}

impl StoreKeeper {
    pub fn new(uploader: Uploader, outbox: Outbox, reach: Reach) -> StoreKeeper {
        let (uptime_notes, own_copy) = Default::default();
        StoreKeeper {
            awaits_an_opening: uploader.keeps_a_copy(),
            uploader,
            outbox,
            reach,
            reached: None,
            uptime_notes,
            own_copy,
            listed: None,
            doubler: Doubler::default(),
            pruner: None,
        }
    }

    pub fn with_pruner(self, pruner: Option<Pruner>) -> StoreKeeper {
        StoreKeeper { pruner, ..self }
    }

    pub fn ship(&mut self, upload: &Upload) -> Shipping {
        self.try_to_ship(upload).unwrap_or_else(|error| {
            self.own_copy.forget_listing();
            if error.is_in_the_history() {
                return Shipping::Refused(error.to_string());
            }
            tracing::warn!(%error, "{STORE_IS_AWAY}");
            Shipping::Failed
        })
    }

    pub fn tend(&mut self, tend: &Tend) -> Tended {
        self.try_to_tend(tend).unwrap_or_else(|error| {
            self.own_copy.forget_listing();
            Tended { trouble: Some(error.to_string()), ..Tended::default() }
        })
    }

    /// History is whole without them, so a failure holds nothing up.
    pub fn store_calls(&mut self, calls: &LatestCalls) {
        let stored = self.open(false).and_then(|it| self.uploader.store_calls(&it, calls).map(|()| it));
        self.reached =
            stored.inspect_err(|error| tracing::debug!(%error, "cannot store the latest calls")).ok();
    }

    /// Empties the outbox, as an upload would first.
    pub fn deliver(&mut self, ours: &Lineage) -> Result<(), HistoryError> {
        self.uploader.check_has_own_name(ours)?;
        let history = self.open(self.uploader.keeps_a_copy())?;
        self.uploader
            .deliver(&self.outbox, &history, ours)
            .inspect_err(|_| self.own_copy.forget_listing())?;
        self.reached = Some(history);
        Ok(())
    }

    fn try_to_ship(&mut self, upload: &Upload) -> Result<Shipping, HistoryError> {
        self.uploader.check_has_own_name(&upload.lineage)?;
        let history = self.open(self.uploader.may_begin(upload))?;
        self.uploader.deliver(&self.outbox, &history, &upload.lineage)?;
        let shipped = self.uploader.ship(&history, upload);
        // Also after a failure, which may be for want of room.
        // One that has started on a full store has yet to find out whether it is live. The pruner looks for itself.
        let may_be_live = self.uploader.is_live() || (shipped.is_err() && self.uploader.own_line().is_none());
        if may_be_live {
            self.nudge_pruner(&upload.lineage, upload.after);
        }
        let head = shipped?;
        if self.uploader.is_live() {
            self.note_uptime(&history, (upload.tick_logs[0].tick_events.tick, upload.last()));
        }
        if let Err(error) = history.keep_reserve(self.uploader.last_shipped_bytes()) {
            tracing::debug!(%error, "cannot keep room for `prune`");
        }
        self.uploader.last_segments().for_each(|(tick, bytes)| self.doubler.note(tick, bytes));
        // History that is catching up needs all of a thin link.
        if let Some(line) = self.uploader.own_line().filter(|_| self.uploader.last_segments().count() <= 1) {
            self.doubler.write_some(&history.along(line));
        }
        let files = self.uploader.last_shipped().to_vec();
        let segments = files.iter().filter(|it| it.kind == FileKind::Segment).map(|it| it.tick).collect();
        let (hole, fork) = if self.uploader.keeps_a_copy() {
            self.follow_the_uploader();
            self.own_copy.note(files);
            (None, None)
        } else {
            (self.uploader.survey(&history), self.uploader.fork())
        };
        self.reached = Some(history);
        Ok(Shipping::Arrived { head, segments, hole, fork })
    }

    fn try_to_tend(&mut self, tend: &Tend) -> Result<Tended, HistoryError> {
        let place = self.uploader.swap_places(&tend.places);
        self.uploader.check_has_own_name(&tend.lineage)?;
        let whole = self.open(true)?;
        self.uploader.deliver(&self.outbox, &whole, &tend.lineage)?;
        let (history, claim, has_head) =
            self.uploader.open_copy(&whole, &tend.lineage, tend.head, tend.freshness)?;
        self.follow_the_uploader();
        self.awaits_an_opening = !tend.has_all_openings;
        if self.uploader.is_live() {
            self.nudge_pruner(&tend.lineage, tend.head);
        }
        let ended = self.own_copy.end();
        let tended = self.own_copy.tend(&history, &claim, has_head, tend)?;
        if let Some(newest) = tend.received.0.iter().map(|(file, _)| file.tick).max().filter(|&it| it > ended)
            && self.uploader.is_live()
        {
            self.note_uptime(&history, (ended.next(), newest));
        }
        if tended.trouble.is_none() {
            let segments = tend.received.0.iter().filter(|(file, _)| file.kind == FileKind::Segment);
            let newest = segments.clone().map(|(file, _)| file.tick).max();
            self.uploader.note_end(&history, &tend.lineage, newest.filter(|&it| it >= ended));
            segments.for_each(|(file, bytes)| self.doubler.note(file.tick, bytes));
            self.doubler.write_some(&history);
        }
        self.reached = Some(whole);
        let prunes_for_room = self.pruner.as_ref().is_some_and(|it| it.makes_room);
        Ok(Tended { fork: self.uploader.fork(), place, prunes_for_room, ..tended })
    }

    fn nudge_pruner(&self, ours: &Lineage, head: Head) {
        if let Some(pruner) = &self.pruner {
            pruner.nudge(Nudge { ours: *ours, head, awaits_an_opening: self.awaits_an_opening });
        }
    }

    /// What it knows of one line says nothing of another.
    fn follow_the_uploader(&mut self) {
        if self.listed.as_ref() != self.uploader.own_line() {
            (self.listed, self.own_copy) = (self.uploader.own_line().cloned(), OwnCopy::default());
        }
    }

    fn open(&mut self, may_create: bool) -> Result<History, HistoryError> {
        self.reached.take().map_or_else(|| (self.reach)(may_create), Ok)
    }

    fn note_uptime(&mut self, history: &History, ticks: (Tick, Tick)) {
        // A bucket dates its files by a clock of its own.
        if let Some(uptime) = Uptime::now().filter(|_| history.is_folder()) {
            self.uptime_notes.keep(history, ticks, uptime);
        }
    }
}
