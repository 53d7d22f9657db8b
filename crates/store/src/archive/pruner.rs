//! Prunes an archive's store as `[history]` in the cluster's file says. It has a thread of its own, so no upload waits for it.

use std::io;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::history::Head;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::config::{Age, Retention, StorePlace, WhenFull};
use quayside_host::priority::Priority;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::{History, Kind, room};
use crate::generation::{hold_off_upgrades, prune_older_than, prune_through};

/// After a look it rests this many times as long, so that a large store is not listed all the time.
const RESTS: u32 = 4;
/// History outlives its age by at most one part in so many, or by [`MOST_OVERDUE`].
const LOOKS_IN_AN_AGE: u32 = 16;
const MOST_OVERDUE: Duration = Duration::from_secs(3600);
/// A file takes whole ones, which for a small crowd is many times its length.
const BLOCK_BYTES: u64 = 4096;
/// After a failure.
const AGAIN_AFTER: Duration = Duration::from_secs(60);

/// What an operator must know of an archive's pruning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pruning {
    /// Since it started, it has deleted the history up to this tick for want of room.
    pub made_room_through: Option<Tick>,
    /// Why it cannot delete what it should.
    pub trouble: Option<String>,
}

pub struct Pruner {
    nudge: SyncSender<(Lineage, Head)>,
    pub(crate) makes_room: bool,
}

impl Pruner {
    pub fn start(
        retention: Retention,
        place: StorePlace,
        tell: impl Fn(Pruning) + Send + 'static,
    ) -> io::Result<Pruner> {
        // With no queue, so that it never acts on an old word.
        let (nudge, nudges) = mpsc::sync_channel(0);
        let mut rounds = Rounds::new(retention);
        thread::Builder::new().name("pruner".into()).spawn(move || {
            Priority::Spare.assume();
            for (ours, head) in nudges {
                let began = Instant::now();
                rounds.take(&place, &ours, head, began);
                tell(rounds.pruning());
                thread::sleep((RESTS * began.elapsed()).min(AGAIN_AFTER));
            }
        })?;
        Ok(Pruner { nudge, makes_room: retention.when_full == WhenFull::Prune })
    }

    /// For an archive that has just found this cluster's line of the store to be the live one. History ends at `head`.
    pub(crate) fn nudge(&self, ours: &Lineage, head: Head) {
        _ = self.nudge.try_send((*ours, head));
    }
}

pub(crate) struct Rounds {
    retention: Retention,
    ages_are_due: Option<Instant>,
    made_room_through: Option<Tick>,
    /// In pruning by age, and for room.
    troubles: [Option<String>; 2],
}

impl Rounds {
    pub fn new(retention: Retention) -> Rounds {
        Rounds { retention, ages_are_due: None, made_room_through: None, troubles: Default::default() }
    }

    pub fn pruning(&self) -> Pruning {
        let trouble = self.troubles.iter().flatten().next().cloned();
        Pruning { made_room_through: self.made_room_through, trouble }
    }

    pub fn take(&mut self, place: &StorePlace, ours: &Lineage, head: Head, now: Instant) {
        if let Some(Age(age)) = self.retention.keep_for.filter(|_| Some(now) >= self.ages_are_due) {
            let pruned = on_own_store(place, ours, head, |history| {
                let pruned = prune_older_than(history, age, Some(head.stored()), false)?;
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
        if self.retention.when_full == WhenFull::Prune {
            let pruned = match place.space().is_some_and(room::may_be_past_its_mark) {
                true => on_own_store(place, ours, head, |history| self.make_room(history)),
                false => Ok(()),
            };
            self.note(1, pruned);
        }
    }

    fn note(&mut self, nth: usize, outcome: anyhow::Result<()>) {
        let trouble = outcome.err().map(|error| format!("{error:#}"));
        if let Some(trouble) = trouble.as_ref().filter(|_| trouble != self.troubles[nth]) {
            tracing::warn!("cannot prune the history: {trouble}");
        }
        self.troubles[nth] = trouble;
    }

    fn make_room(&mut self, history: &History) -> anyhow::Result<()> {
        let mut files = Vec::new();
        // Each segment has a manifest.
        for (kind, beside) in [(Kind::Segment, BLOCK_BYTES), (Kind::Checkpoint, 0)] {
            let on_disk = |(tick, bytes): (Tick, u64)| (tick, bytes.next_multiple_of(BLOCK_BYTES) + beside);
            files.extend(history.ticks(kind)?.into_iter().map(on_disk));
        }
        files.sort_unstable();
        let total = files.iter().map(|&(_, bytes)| bytes).sum();
        let mut wanted = history.space().map_or(0, |disk| room::bytes_to_free(disk, total));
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
        match pruned.held_by {
            Some(branch) => anyhow::bail!("branch {branch} goes on from the oldest history, and is younger"),
            None => Ok(()),
        }
    }
}

/// A trial, or a cluster that has been passed over, may have other settings than the one whose history this is.
fn on_own_store(
    place: &StorePlace,
    ours: &Lineage,
    head: Head,
    prune: impl FnOnce(&History) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let _lock = hold_off_upgrades(place)?;
    let history = History::open(place)?;
    // A new world or an empty copy has nothing to prune, and no hole.
    if history.segments()?.is_empty() {
        return Ok(());
    }
    history.check_has_no_rival()?;
    anyhow::ensure!(history.claim()?.is_some_and(|it| it.is_of(ours)), "the store is another cluster's");
    // It fails if the live line has another file in that place. A copy that is behind has none yet.
    history.wait(history.find(head.into(), false))?;
    prune(&history)
}
