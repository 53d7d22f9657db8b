//! Prunes an archive's store as `[history]` in the cluster's file says. It has a thread of its own, so no upload waits for it.

use std::io;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::history::Head;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::config::{Age, Retention, Sharing, StorePlace, WhenFull};
use quayside_host::priority::Priority;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::{History, Kind, Stretch, room};
use crate::generation::{hold_off_upgrades, prune_older_than, prune_through};

/// After a look it rests this many times as long, so that a large store is not listed all the time.
const RESTS: u32 = 4;
/// History outlives its age by at most one part in so many, or by [`MOST_OVERDUE`].
const LOOKS_IN_AN_AGE: u32 = 16;
const MOST_OVERDUE: Duration = Duration::from_secs(3600);
/// After a failure.
const AGAIN_AFTER: Duration = Duration::from_secs(60);

const NOT_AGREED: &str = "`[history]` asks to keep less than the store has been told to, as a trial's might. If this is the real \
cluster, run `quayside claim`";

/// What an operator must know of an archive's pruning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pruning {
    /// Since it started, it has deleted the history up to this tick for want of room.
    pub made_room_through: Option<Tick>,
    /// Why it cannot delete what it should.
    pub trouble: Option<String>,
}

/// From an archive that has just found this cluster's line of the store to be the live one.
pub(crate) struct Nudge {
    pub ours: Lineage,
    /// Where history ends.
    pub head: Head,
    /// Its store is a copy, to which the others may yet give one.
    pub awaits_an_opening: bool,
}

pub struct Pruner {
    nudge: SyncSender<Nudge>,
    pub(crate) makes_room: bool,
}

impl Pruner {
    pub fn start(
        retention: Retention,
        (place, sharing): (StorePlace, Sharing),
        tell: impl Fn(Pruning) + Send + 'static,
    ) -> io::Result<Pruner> {
        // With no queue, so that it never acts on an old word.
        let (nudge, nudges) = mpsc::sync_channel(0);
        let mut rounds = Rounds::new(retention, sharing);
        thread::Builder::new().name("pruner".into()).spawn(move || {
            Priority::Spare.assume();
            for nudge in nudges {
                let began = Instant::now();
                rounds.take(&place, &nudge, began);
                tell(rounds.pruning());
                thread::sleep((RESTS * began.elapsed()).min(AGAIN_AFTER));
            }
        })?;
        Ok(Pruner { nudge, makes_room: retention.when_full == WhenFull::Prune })
    }

    pub(crate) fn nudge(&self, nudge: Nudge) {
        _ = self.nudge.try_send(nudge);
    }
}

pub(crate) struct Rounds {
    /// As the archive's file says.
    retention: Retention,
    /// The store is known to keep no more than that. One beside the cluster's file is in any snapshot of it, and so is its own.
    is_agreed: bool,
    ages_are_due: Option<Instant>,
    made_room_through: Option<Tick>,
    /// In pruning by age, in pruning for room, and with the store's own setting.
    troubles: [Option<String>; 3],
}

impl Rounds {
    pub fn new(retention: Retention, sharing: Sharing) -> Rounds {
        let is_agreed = sharing != Sharing::Shared;
        Rounds {
            retention,
            is_agreed,
            ages_are_due: None,
            made_room_through: None,
            troubles: Default::default(),
        }
    }

    pub fn pruning(&self) -> Pruning {
        let trouble = self.troubles.iter().flatten().next().cloned();
        Pruning { made_room_through: self.made_room_through, trouble }
    }

    pub fn take(&mut self, place: &StorePlace, nudge: &Nudge, now: Instant) {
        let retention = self.in_force(place);
        if let Some(Age(age)) = retention.keep_for.filter(|_| Some(now) >= self.ages_are_due) {
            let pruned = on_own_store(place, nudge, |history| {
                let pruned = prune_older_than(history, age, Some(nudge.head.stored()), false)?;
                if pruned.files > 0 {
                    let (through, bytes) = (pruned.begins_after, pruned.bytes);
                    tracing::info!(%through, bytes, "deleted the history that is older than `keep_for`");
                }
                Ok(())
            });
            let most = if pruned.is_ok() { MOST_OVERDUE } else { AGAIN_AFTER };
            self.ages_are_due = Some(now + most.min(age / LOOKS_IN_AN_AGE));
            self.note(0, pruned);
        }
        if retention.when_full == WhenFull::Prune {
            let pruned = match place.space().is_some_and(room::may_be_past_its_mark) {
                true => on_own_store(place, nudge, |history| self.make_room(history)),
                false => Ok(()),
            };
            self.note(1, pruned);
        }
    }

    fn in_force(&mut self, place: &StorePlace) -> Retention {
        if self.is_agreed {
            return self.retention;
        }
        let agreed = History::open(place).and_then(|history| history.agreed_retention());
        let in_force = agreed.as_ref().map_or_else(|_| Retention::default(), |it| it.or_more(self.retention));
        self.is_agreed = in_force == self.retention;
        let outcome = agreed.map_err(Into::into).and_then(|_| {
            anyhow::ensure!(self.is_agreed, NOT_AGREED);
            Ok(())
        });
        self.note(2, outcome);
        in_force
    }

    fn note(&mut self, nth: usize, outcome: anyhow::Result<()>) {
        let trouble = outcome.err().map(|error| format!("{error:#}"));
        if let Some(trouble) = trouble.as_ref().filter(|_| trouble != self.troubles[nth]) {
            tracing::warn!("cannot prune the history: {trouble}");
        }
        self.troubles[nth] = trouble;
    }

    fn make_room(&mut self, history: &History) -> anyhow::Result<()> {
        // For a small crowd the least that a file takes is many times its length.
        let Some((disk, least)) = history.space() else { return Ok(()) };
        let mut files = Vec::new();
        // Each segment has a manifest.
        for (kind, beside) in [(Kind::Segment, least), (Kind::Checkpoint, 0)] {
            let on_disk = |(tick, bytes): (Tick, u64)| (tick, bytes.next_multiple_of(least.max(1)) + beside);
            files.extend(history.ticks(kind)?.into_iter().map(on_disk));
        }
        files.sort_unstable();
        let total = files.iter().map(|&(_, bytes)| bytes).sum();
        let mut wanted = room::bytes_to_free(disk, total);
        let oldest = files.iter().take_while(|&&(_, bytes)| {
            let goes = wanted > 0;
            wanted = wanted.saturating_sub(bytes);
            goes
        });
        let Some(&(last, _)) = oldest.last() else { return Ok(()) };
        let mut pruned = prune_through(history, last)?;
        if pruned.files == 0 {
            // What lies before a cut that the copy has taken from another may have holes, and is not cut again.
            let (whole, _) = history.readable_stretches()?;
            if whole[0].begins_at_a_cut() && whole[0].start.0 > last {
                pruned = prune_through(history, whole[0].start.0)?;
            }
        }
        if pruned.files > 0 {
            let (through, bytes) = (pruned.begins_after, pruned.bytes);
            tracing::warn!(%through, bytes, "deleted the oldest history to make room, as `when_full` says");
            self.made_room_through = Some(through);
        }
        Ok(())
    }
}

/// A trial, or a cluster that has been passed over, may have other settings than the one whose history this is.
fn on_own_store(
    place: &StorePlace,
    &Nudge { ref ours, head, awaits_an_opening }: &Nudge,
    prune: impl FnOnce(&History) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let _lock = hold_off_upgrades(place)?;
    let history = History::open(place)?;
    // A new world or an empty copy has nothing to prune, and no hole.
    if history.segments()?.is_empty() {
        return Ok(());
    }
    // Its cut would give a false account of the generations before, and the other copies would take that.
    if awaits_an_opening && Stretch::last_in_doubt(&history.stretches()?).is_some() {
        return Ok(());
    }
    history.check_has_no_rival()?;
    anyhow::ensure!(history.claim()?.is_some_and(|it| it.is_of(ours)), "the store is another cluster's");
    // It fails if the live line has another file in that place. A copy that is behind has none yet.
    history.wait(history.find(head.into(), false))?;
    prune(&history)
}
