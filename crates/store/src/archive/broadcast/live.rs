//! An archive's two threads for the broadcast: one films, and one publishes.
//!
//! They keep nothing, and the log says since when they may publish. After any failure, as after a restart, they read the index, film history from there,
//! and go on with the live log. So clips are published in order, and none is left out.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use quayside_archive::TickLog;
use quayside_archive::broadcast::{Breaks, REEL_TICKS, Take};
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::airing::Channel;
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::message::Stored;
use quayside_host::Config;
use quayside_host::config::{Broadcast, StorePlace};
use quayside_host::priority::Priority;
use quayside_wire::TICK;
use quayside_world::Tick;

use super::rewind::Shoot;
use super::{Index, Outlet};
use crate::archive::{Entry, History, HistoryError, Segment};

const SWITCHED_OFF: &str = "it is switched off, as other archives were last started without it, or with another `to`; \
                            restart them all with the same";
const REPLACED: &str = "its files have changed, as if a share had come or gone";
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A broadcast that is this far behind is reported. A writer that starts may go back almost as far.
const STALE_TICKS: u64 = 2 * REEL_TICKS;
/// A lost file may be put back. After so many tries in a row, the broadcast goes on past the hole.
const TRIES_BEFORE_SKIPPING: u32 = 60;
/// Each archive publishes this long after the one before it, so that it usually finds the work done.
const RANK_GAP_TICKS: u32 = 4;
/// While the venue is empty the index is written once in so many ticks, which bounds what a restart steps again.
const INDEXED_WHILE_EMPTY: u64 = 6 * REEL_TICKS;

/// Where an archive's own thread leaves what it has read of the live log.
#[derive(Default)]
pub struct Desk {
    papers: Mutex<Papers>,
    has_news: Condvar,
}

#[derive(Default)]
struct Papers {
    cluster_state: Option<Arc<ClusterState>>,
    /// In order, and at most a reel. Some may be missing.
    ticks: VecDeque<TickLog>,
    /// The last tick that has been dealt with, or at first the kept one.
    reached: Option<Tick>,
    /// What has failed since.
    failure: Option<String>,
    /// The other archives have files that this one's copy of history lacks.
    copy_is_behind: bool,
}

impl Desk {
    /// Gives what holds the broadcast up, if anything does.
    pub fn exchange(
        &self,
        cluster_state: Option<&Arc<ClusterState>>,
        ticks: Vec<TickLog>,
        copy_is_behind: bool,
    ) -> Option<String> {
        let mut papers = self.papers();
        papers.copy_is_behind = copy_is_behind;
        let version = |of: Option<&Arc<ClusterState>>| of.map(|it| it.version);
        if !ticks.is_empty() || version(cluster_state) != version(papers.cluster_state.as_ref()) {
            papers.cluster_state = cluster_state.cloned();
            papers.ticks.extend(ticks);
            let surplus = papers.ticks.len().saturating_sub(REEL_TICKS as usize);
            papers.ticks.drain(..surplus);
            self.has_news.notify_all();
        }
        let latest = cluster_state?.latest().tick;
        let is_stale = latest > *papers.reached.get_or_insert(latest) + STALE_TICKS;
        is_stale.then(|| papers.failure.clone().unwrap_or("the archive or the place is too slow".into()))
    }

    fn reach(&self, tick: Tick) {
        let mut papers = self.papers();
        if papers.reached < Some(tick) {
            (papers.reached, papers.failure) = (Some(tick), None);
        }
    }

    fn papers(&self) -> MutexGuard<'_, Papers> {
        self.papers.lock().expect("nobody panics at the desk")
    }

    fn cluster_state(&self) -> Arc<ClusterState> {
        self.cluster_state_at(Tick::OPENING)
    }

    /// Waits for one whose latest checkpoint has come to `tick`. That tells of every switch up to there.
    fn cluster_state_at(&self, tick: Tick) -> Arc<ClusterState> {
        let is_behind =
            |papers: &mut Papers| papers.cluster_state.as_ref().is_none_or(|it| it.latest().tick < tick);
        let papers = self.has_news.wait_while(self.papers(), is_behind);
        papers.expect("nobody panics at the desk").cluster_state.clone().expect("it has waited for one")
    }

    /// Waits for a tick, unless that is archived or the cluster state is no longer the `known` one.
    fn take(&self, tick: Tick, known: &ClusterState) -> Option<TickLog> {
        let is_it = |it: &TickLog| it.tick_events.tick == tick;
        let must_wait = |papers: &mut Papers| {
            let is_known = papers.cluster_state.as_ref().is_some_and(|it| it.version == known.version);
            is_known && tick > known.archived && !papers.ticks.iter().any(is_it)
        };
        let mut papers =
            self.has_news.wait_while(self.papers(), must_wait).expect("nobody panics at the desk");
        let at = papers.ticks.iter().position(is_it)?;
        papers.ticks.drain(..=at).next_back()
    }
}

pub struct Studio {
    desk: Arc<Desk>,
    id: ArchiveId,
    channel: Channel,
    history: StorePlace,
    place: StorePlace,
    /// The place is in the cluster's own folder, so a copy of that has its own.
    is_copied_along: bool,
    topics: BTreeSet<String>,
}

impl Studio {
    pub fn start(id: ArchiveId, config: &Config, broadcast: &Broadcast) -> anyhow::Result<Arc<Desk>> {
        let (desk, place) = (Arc::<Desk>::default(), broadcast.place(config)?);
        let studio = Studio {
            desk: desk.clone(),
            id,
            channel: Channel::of(&broadcast.to),
            history: StorePlace::of(config)?,
            is_copied_along: place.stays_in(&config.beside("")),
            place,
            topics: broadcast.topics.clone(),
        };
        thread::Builder::new().name("broadcast".into()).spawn(move || studio.run())?;
        Ok(desk)
    }

    fn run(self) {
        Priority::Spare.assume();
        loop {
            match self.on_after() {
                Some(allowed_after) => self.stay_on(allowed_after),
                None => {
                    self.desk.papers().failure = Some(SWITCHED_OFF.into());
                    thread::sleep(TRY_AGAIN_AFTER);
                }
            }
        }
    }

    fn on_after(&self) -> Option<Tick> {
        self.desk.cluster_state().airing.on_after(self.channel)
    }

    /// Until it is switched off.
    fn stay_on(&self, allowed_after: Tick) {
        let ClusterState { lineage, archived, .. } = *self.desk.cluster_state();
        let blank = Index::new(lineage.world, self.topics.clone(), archived.max(allowed_after));
        let mut stoppage = Stoppage::default();
        while self.on_after() == Some(allowed_after) {
            let error = self.attempt(&blank, allowed_after, &mut stoppage);
            tracing::debug!("the broadcast starts again: {error:#}");
            self.desk.papers().failure = Some(format!("{error:#}"));
            thread::sleep(TRY_AGAIN_AFTER);
        }
    }

    /// Each attempt begins where the index ends, so nothing is left out for a hole that has been filled since the last.
    fn attempt(&self, blank: &Index, allowed_after: Tick, stoppage: &mut Stoppage) -> anyhow::Error {
        let Err(error) = self.broadcast(blank, allowed_after, stoppage, false);
        stoppage.holes = if self.is_a_loss(&error) { stoppage.holes + 1 } else { 0 };
        if stoppage.ticks_to_skip() == 0 {
            return error;
        }
        let Err(error) = self.broadcast(blank, allowed_after, stoppage, true);
        error
    }

    /// A store that is away has lost nothing, nor has a copy that is still being filled.
    fn is_a_loss(&self, error: &anyhow::Error) -> bool {
        error.downcast_ref().is_some_and(HistoryError::is_in_the_history)
            && History::open(&self.history).and_then(|history| history.last_stretch()).is_ok()
            && !self.desk.papers().copy_is_behind
    }

    /// Goes on until something fails.
    fn broadcast(
        &self,
        blank: &Index,
        allowed_after: Tick,
        stoppage: &mut Stoppage,
        may_skip: bool,
    ) -> anyhow::Result<Infallible> {
        let in_place = || format!("cannot broadcast to {}", self.place);
        let (outlet, mut index) = self.open(blank, stoppage.at.is_some()).with_context(in_place)?;
        let first = Tick(allowed_after.0.next_multiple_of(REEL_TICKS));
        if index.through < first {
            index = Index { after: first, through: first, ..index };
            outlet.put_index(&index).with_context(in_place)?;
        }
        if stoppage.at.replace(index.through) != Some(index.through) {
            stoppage.holes = 0;
        }
        let history = History::open(&self.history)?;
        history.follow_course(Stored::of(&self.desk.cluster_state()))?;
        let skipped = if may_skip { stoppage.ticks_to_skip() } else { 0 };
        let past_holes = (index.through + skipped).min(self.desk.cluster_state().archived);
        let start = Index { through: past_holes.max(index.through), ..index.clone() };
        let (takes, taken) = mpsc::sync_channel(Outlet::BATCH);
        thread::scope(|scope| {
            let publishing = scope.spawn(|| self.publish(outlet, index, allowed_after, taken));
            let filmed = self.film(&history, &start, takes);
            publishing.join().expect("publishing does not panic").with_context(in_place)?;
            filmed
        })
    }

    fn open(&self, blank: &Index, was_there: bool) -> anyhow::Result<(Outlet, Index)> {
        let outlet = Outlet::open(&self.place)?;
        let index = match outlet.index()? {
            Some(there) if !outlet.was_emptied(&there)? => self.adopt(there, blank)?,
            left_over => {
                // One that somebody has deleted does not come back.
                let ClusterState { lineage, archived, .. } = *self.desk.cluster_state();
                let anew = Index::new(
                    lineage.world,
                    self.topics.clone(),
                    if was_there { archived.max(blank.after) } else { blank.after },
                );
                let anew = self.adopt(anew, blank)?;
                let put = if left_over.is_some() { Outlet::put_index } else { Outlet::create_index };
                put(&outlet, &anew).map(|()| anew)?
            }
        };
        Ok((outlet, index))
    }

    /// The same index as this cluster's, if this cluster may add to it.
    fn adopt(&self, there: Index, ours: &Index) -> anyhow::Result<Index> {
        let lineage = self.desk.cluster_state().lineage;
        there.check_against(ours)?;
        ensure!(
            self.is_copied_along || there.is_open_to(&lineage),
            "another copy or generation of this world has broadcast there; give this one an empty place"
        );
        Ok(Index { writer: Some((lineage.cluster.to_string(), lineage.generation)), ..there })
    }

    fn film(&self, history: &History, start: &Index, takes: SyncSender<Take>) -> anyhow::Result<Infallible> {
        let mut shoot = Shoot::through_history(history, start, Breaks::LeftOut, &takes)?;
        loop {
            let cluster_state = self.desk.cluster_state();
            let confirmed = shoot.camera.confirm(cluster_state.latest().tick, cluster_state.latest().digest);
            shoot.pass_on(confirmed)?;
            let tick = shoot.camera.tick().next();
            match self.desk.take(tick, &cluster_state) {
                Some(tick_log) => shoot.step(&Segment::of(&[tick_log]).entries[0])?,
                None if tick > cluster_state.archived => {}
                // It was idle, and no file says so yet.
                None if tick > cluster_state.head.stored() => {
                    let tick_events = shoot.camera.idle_tick().into();
                    shoot.step(&Entry { tick_events, inputs: Vec::new() })?;
                }
                None => {
                    history.follow_course(Stored::of(&cluster_state))?;
                    let stretch = history.last_stretch()?;
                    ensure!(
                        stretch.start.0 < tick && tick <= stretch.last,
                        "the store lacks tick {tick} so far"
                    );
                    shoot.follow(history, &stretch)?;
                }
            }
        }
    }

    /// Ends when filming does. A slow twin may put an older index back, which the next second puts right.
    fn publish(
        &self,
        mut outlet: Outlet,
        mut index: Index,
        allowed_after: Tick,
        taken: Receiver<Take>,
    ) -> anyhow::Result<()> {
        for take in &taken {
            if take.last > index.through && take.last + REEL_TICKS > self.desk.cluster_state().latest().tick {
                thread::sleep(TICK * RANK_GAP_TICKS * self.id.0.into());
            }
            let mut batch = Vec::from_iter([take].into_iter().chain(taken.try_iter()).take(Outlet::BATCH));
            let last = batch[batch.len() - 1].last;
            let on_after = self.desk.cluster_state_at(last).airing.on_after(self.channel);
            ensure!(on_after == Some(allowed_after), SWITCHED_OFF);
            batch.retain(|take| take.last > index.through);
            if batch
                .iter()
                .all(|take| take.files.is_none() && !take.last.0.is_multiple_of(INDEXED_WHILE_EMPTY))
            {
                self.desk.reach(last);
                continue;
            }
            let there = self.adopt(outlet.index_unless_emptied()?.context("its index has gone")?, &index)?;
            index = index.merged_with(there)?;
            batch.retain(|take| take.last > index.through);
            outlet.put(&index, &batch)?;
            // A share may have come or gone meanwhile.
            let there = self.adopt(outlet.index()?.context("its index has gone")?, &index)?;
            batch.iter().for_each(|take| index.add(take));
            index = index.pruned_through(there.pruned);
            if index.through > there.through {
                ensure!(outlet.bears_out(&index, &there)?, REPLACED);
                outlet.put_index(&index)?;
            }
            self.desk.reach(last);
        }
        Ok(())
    }
}

/// How long the broadcast has been held up.
#[derive(Default)]
struct Stoppage {
    /// Where the index ended when it was last opened.
    at: Option<Tick>,
    /// The tries in a row that have found a hole in history, while no other archive got further either.
    holes: u32,
}

impl Stoppage {
    /// One reel more with each try, so that little more is left out than history has lost.
    fn ticks_to_skip(&self) -> u64 {
        u64::from(self.holes.saturating_sub(TRIES_BEFORE_SKIPPING)) * REEL_TICKS
    }
}
