//! Copies the log to the object store, a segment at a time.
//!
//! Any archive can write any segment, so nobody is elected. An archive starts to write when history stops advancing,
//! and stops when another archive gets ahead of it. The log keeps whatever is not archived, so while the store is away
//! the log grows, and the archive does not.
//!
//! The log wants two archives' word that ticks are stored. So a second one *follows* the writer: it reads the same ticks
//! from the log, and stores them once the writer claims to have. It then finds the files there, and uploads nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::address::{ArchiveId, Group, ShardId};
use quayside_cluster::protocol::control::{ClusterState, Proposal};
use quayside_cluster::protocol::history::{Head, SEGMENT_TICKS};
use quayside_cluster::protocol::message::{
    AskToConfirm, Confirmation, Fingerprint, Inputs, PullInputs, Whose,
};
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_cluster::source::Source;
use quayside_cluster::{Address, Event, Layout, Outbox};
use quayside_wire::{FINAL_WITHIN, Schedule, TICK, Time};
use quayside_world::{Input, Tick};

use super::copies::Copies;
use super::history_checkpoint::HistoryCheckpoint;
use super::latest_calls::CallWatcher;
use super::{Job, Shipping, TickLog, Upload};

/// The fewest ticks that one pull asks for. An archive that is behind asks for all that it lacks, or slow answers
/// would leave it ever further behind. The log keeps each answer short, so that lanes do not wait.
const PULL_TICKS: u64 = 3;
const PULL_PATIENCE: Duration = Duration::from_millis(250);
/// Each archive stays this far behind the one before it, so that if two are writing, one is soon overtaken and stops.
const RANK_GAP: Duration = Duration::from_millis(500);
/// A standby begins to follow once a claim has waited this long for each archive that ranks before it.
const FOLLOW_AFTER: Duration = Duration::from_secs(2);
/// An upload takes all the segments that are due, up to this many, so that a slow store is caught up with.
pub const MOST_SEGMENTS: u64 = 16;
pub(crate) const TRACK_EVERY: Duration = Duration::from_millis(20);
const SHIP_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A store that has neither taken nor refused an upload in this long is reported.
const AWAY_AFTER: Duration = Duration::from_secs(10);
pub(crate) const PROPOSE_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) struct HistoryWriter {
    layout: Layout,
    id: ArchiveId,
    /// What the cluster state and the other archives say is stored, and when this archive starts to write if they still do.
    progress: Option<([Tick; 2], Time)>,
    claim: Claim,
    /// It stores only what another archive has claimed.
    follows: bool,
    /// How its uploads beyond the cluster state's `archived` have ended.
    heads: BTreeMap<Tick, Head>,
    /// Every tick up to here is in the store. It can be ahead of the cluster state.
    shipped: (Tick, Head),
    /// The segments that this archive has stored beyond the cluster state's `archived`.
    unlogged: Vec<Tick>,
    /// The tick of the latest checkpoint. All ticks up to it are known to be sealed.
    kept: Tick,
    /// Why the store was last refused, if it was.
    refusal: Option<String>,
    /// Its copy is short of room, so it writes only when no other archive does, and then only once.
    stands_aside: bool,
    is_away: bool,
    has_own_copy: bool,
    /// When an upload last failed or was refused, if none has arrived since.
    failed_at: Option<Time>,
    hole: Option<String>,
    fork: Option<String>,
    propose_at: Time,
    state: WriterState,
    /// By shard.
    sources: Vec<Source>,
    pub history_checkpoint: HistoryCheckpoint,
    pub call_watcher: CallWatcher,
    next_wake: Time,
}

/// The furthest that another archive has told the log that history is stored.
#[derive(Debug)]
struct Claim {
    tick: Tick,
    /// Since when some claim has been beyond what this archive knows to be stored.
    since: Time,
    /// How many archives should follow sooner than this one.
    rank: u32,
}

#[derive(Debug)]
enum WriterState {
    Standby,
    Gathering(PendingUpload),
    /// `next` is the job to begin and its time. There is none while the worker has one.
    Shipping {
        upload: Arc<Upload>,
        since: Time,
        next: Option<(Time, Job)>,
    },
}

impl HistoryWriter {
    pub fn new(layout: Layout, id: ArchiveId) -> HistoryWriter {
        HistoryWriter {
            layout,
            id,
            progress: None,
            claim: Claim { tick: Tick::OPENING, since: Time::default(), rank: layout.archives.into() },
            follows: false,
            heads: BTreeMap::new(),
            shipped: Default::default(),
            unlogged: Vec::new(),
            kept: Tick::OPENING,
            refusal: None,
            stands_aside: false,
            is_away: false,
            has_own_copy: false,
            failed_at: None,
            hole: None,
            fork: None,
            propose_at: Time::default(),
            state: WriterState::Standby,
            sources: vec![Source::new(layout, id.index()); layout.shards.into()],
            history_checkpoint: HistoryCheckpoint::default(),
            call_watcher: CallWatcher::new(id),
            next_wake: Time::NEVER,
        }
    }

    pub fn hear(&mut self, now: Time, from: Address, inputs: Inputs) {
        let Address::Log(Group::Shard(shard), replica) = from else { return };
        if let (WriterState::Gathering(gathering), Some(source)) =
            (&mut self.state, self.sources.get_mut(shard.index()))
        {
            source.answered(now, replica, inputs.leader);
            gathering.hear(shard.index(), inputs);
        }
    }

    /// Tells how history ends at a tick, if this archive has stored up to there. Otherwise it may set about that.
    /// Without the store it cannot find out, so it says nothing, and the log counts it as absent.
    pub fn confirm(
        &mut self,
        now: Time,
        AskToConfirm { proposer, subject }: AskToConfirm,
    ) -> Option<Confirmation> {
        if subject.tick > self.claim.tick {
            let since = if self.claim.tick > self.shipped.0 { self.claim.since } else { now };
            let before_it = self.layout.archives().take(self.id.index()).filter(|&it| it != proposer);
            let rank = if self.stands_aside { self.layout.archives.into() } else { before_it.count() as u32 };
            self.claim = Claim { tick: subject.tick, since, rank };
        }
        let fingerprint = self.heads.get(&subject.tick).map(Fingerprint::of_head);
        (fingerprint.is_some() || !self.lacks_the_shared_store(now))
            .then_some(Confirmation { subject, fingerprint })
    }

    /// An old failure does not count, nor does an upload that is merely long, or a false claim could keep it silent.
    /// Where each archive has a copy, history needs two of them whatever the log takes.
    fn lacks_the_shared_store(&self, now: Time) -> bool {
        let has_failed = self.failed_at.is_some_and(|at| now < at + AWAY_AFTER);
        let hangs = matches!(&self.state, WriterState::Shipping { upload, since, .. }
                if now >= *since + AWAY_AFTER + TICK * upload.tick_logs.len() as u32);
        !self.has_own_copy && (has_failed || hangs)
    }

    pub fn tracked(&mut self, now: Time, shipping: Shipping, out: &mut Outbox<Job>) {
        let WriterState::Shipping { upload, next, .. } = &mut self.state else {
            panic!("no upload was on its way")
        };
        match shipping {
            Shipping::UnderWay => *next = Some((now + TRACK_EVERY, Job::Track)),
            Shipping::Failed => {
                *next = Some((now + SHIP_AGAIN_AFTER, Job::Ship(upload.clone())));
                self.failed_at = Some(now);
            }
            Shipping::Refused(why) => {
                *next = Some((now + SHIP_AGAIN_AFTER, Job::Ship(upload.clone())));
                self.failed_at = Some(now);
                self.note_refusal(Some(why), out);
            }
            Shipping::Arrived { head, segments, hole, fork } => {
                self.failed_at = None;
                self.unlogged.extend(segments);
                let last = upload.last();
                let is_overtaken = last <= self.shipped.0;
                self.reach(last, head, (hole, fork), out);
                self.heads.insert(last, head);
                self.propose_at = now;
                self.follows |= is_overtaken || last <= self.claim.tick;
                self.state = if self.stands_aside || (is_overtaken && self.claim.rank > 0) {
                    WriterState::Standby
                } else if self.follows {
                    self.gather(1)
                } else {
                    // All who go on aim for the same tick, or each would pass the others in turn.
                    self.gather(
                        self.segments_due().min(MOST_SEGMENTS - last.0 / SEGMENT_TICKS % MOST_SEGMENTS),
                    )
                };
            }
        }
    }

    pub fn wake(
        &mut self,
        now: Time,
        cluster_state: &ClusterState,
        control: &mut ControlClient,
        copies: Option<&Copies>,
        out: &mut Outbox<Job>,
    ) {
        self.next_wake = Time::NEVER;
        self.kept = cluster_state.latest().tick;
        self.has_own_copy = copies.is_some();
        self.stands_aside = copies.is_some_and(Copies::stands_aside);
        self.reach(cluster_state.archived, cluster_state.head, (None, None), out);
        self.update_state(now, cluster_state.archived);
        let claimed = self.claimed(cluster_state.archived);
        if let WriterState::Gathering(gathering) = &mut self.state {
            gathering.copy_tick_events(control);
            let behind = FINAL_WITHIN + RANK_GAP * self.id.0.into();
            self.next_wake = gathering.pull(now, &self.sources, cluster_state.schedule, behind, out);
            // After a restart one upload must cover all that the log has not heard of, as a prune may cut there.
            let is_in_reach = gathering.last() <= cluster_state.archived + MOST_SEGMENTS * SEGMENT_TICKS;
            let is_its_turn = !self.follows
                || (gathering.last() <= claimed && now >= self.claim.since + RANK_GAP * self.claim.rank);
            if is_in_reach
                && is_its_turn
                && let Some(tick_logs) = gathering.take_if_complete()
            {
                let (after, history_checkpoint) = (gathering.after, self.history_checkpoint.take());
                let (lineage, receipt) = (cluster_state.lineage, control.receipt());
                let upload = Arc::new(Upload { lineage, after, tick_logs, history_checkpoint, receipt });
                self.state = WriterState::Shipping {
                    next: Some((now, Job::Ship(upload.clone()))),
                    upload,
                    since: now,
                };
            }
        }
        if let WriterState::Shipping { next, .. } = &mut self.state {
            if let Some((_, mut job)) = next.take_if(|(at, _)| now >= *at) {
                if let Job::Ship(upload) = &mut job
                    && upload.lineage != cluster_state.lineage
                {
                    Arc::make_mut(upload).lineage = cluster_state.lineage;
                }
                out.begin(job);
            }
            self.next_wake = next.as_ref().map_or(Time::NEVER, |(at, _)| *at);
        }
        self.note_absence(now, out);
        if !matches!(self.state, WriterState::Standby) {
            self.next_wake = self.next_wake.min(self.history_checkpoint.ask(now, self.layout, out));
        }
        let unwatched = self.call_watcher.wake(cluster_state, control, out);
        let ungathered = match &self.state {
            WriterState::Gathering(gathering) => gathering.next_tick_events(),
            _ => None,
        };
        control.keep_from(Some(ungathered.map_or(unwatched, |it| it.min(unwatched))));
        self.unlogged.retain(|&segment| segment > cluster_state.archived);
        self.heads.retain(|&tick, _| tick > cluster_state.archived);
        let is_safe = copies.is_none_or(|it| self.unlogged.iter().all(|&segment| it.most_have(segment)));
        if self.shipped.0 > cluster_state.archived && is_safe {
            if now >= self.propose_at {
                control.propose(Proposal::Archived(self.shipped.0, self.shipped.1), out);
                self.propose_at = now + PROPOSE_EVERY;
            }
            self.next_wake = self.next_wake.min(self.propose_at);
        }
    }

    pub fn next_wake(&self) -> Time {
        self.next_wake
    }

    /// Notes that the store has every tick up to `tick`. Only the archive that wrote the latest segment reports a
    /// hole, or a fork.
    fn reach(
        &mut self,
        tick: Tick,
        head: Head,
        (hole, fork): (Option<String>, Option<String>),
        out: &mut Outbox<Job>,
    ) {
        if tick > self.shipped.0 {
            self.shipped = (tick, head);
            self.note_refusal(None, out);
            if std::mem::replace(&mut self.hole, hole) != self.hole {
                out.note(Event::StoreHasHole(self.hole.clone()));
            }
            if std::mem::replace(&mut self.fork, fork) != self.fork {
                out.note(Event::StoreForked(self.fork.clone()));
            }
        }
    }

    fn note_refusal(&mut self, refusal: Option<String>, out: &mut Outbox<Job>) {
        if self.refusal != refusal {
            self.refusal.clone_from(&refusal);
            out.note(Event::StoreRefused(refusal));
        }
    }

    /// An upload that another archive has overtaken holds nothing up.
    fn note_absence(&mut self, now: Time, out: &mut Outbox<Job>) {
        let is_away = self.refusal.is_none()
            && matches!(&self.state, WriterState::Shipping { upload, since, .. }
                if upload.last() > self.shipped.0 && now >= *since + AWAY_AFTER);
        if std::mem::replace(&mut self.is_away, is_away) != is_away {
            out.note(Event::StoreIsAway(is_away));
        }
    }

    fn update_state(&mut self, now: Time, archived: Tick) {
        let first_look = self.progress.is_none();
        // A writer that keeps pace with the show is left alone, as a second would share its link.
        let under_way = if first_look { 1 } else { self.segments_due() };
        let rank = if self.stands_aside { self.layout.archives } else { self.id.0 };
        let patience = TICK * (SEGMENT_TICKS * (under_way + 1 + u64::from(rank))) as u32;
        let claimed = self.claimed(archived);
        let progress = [archived, claimed];
        let stalled_at =
            self.progress.filter(|&(known, _)| known == progress).map_or(now + patience, |(_, at)| at);
        self.progress = Some((progress, stalled_at));
        let claimed_segments = claimed.since(self.shipped.0) / SEGMENT_TICKS;
        match &self.state {
            WriterState::Standby
                if claimed_segments > 0 && now >= self.claim.since + FOLLOW_AFTER * self.claim.rank =>
            {
                (self.follows, self.state) = (true, self.gather(claimed_segments))
            }
            WriterState::Standby if now >= stalled_at || (first_look && self.id.0 == 0) => {
                (self.follows, self.state) = (false, self.gather(self.segments_due()))
            }
            WriterState::Standby => self.next_wake = stalled_at,
            WriterState::Gathering(gathering) if gathering.first <= archived => {
                self.state = WriterState::Standby
            }
            // Two words agree only if they are about the same tick.
            WriterState::Gathering(gathering) if claimed_segments > 0 => {
                let must_begin_again = gathering.last() > claimed
                    || (gathering.last() < claimed && gathering.inputs.len() as u64 == SEGMENT_TICKS);
                self.follows = true;
                if must_begin_again {
                    self.state = self.gather(claimed_segments);
                }
            }
            WriterState::Gathering(_) if now >= stalled_at => self.follows = false,
            // An upload that is with the store has to be waited for. One that has failed can be dropped.
            WriterState::Shipping { upload, next: Some((_, Job::Ship(_))), .. }
                if upload.tick_logs[0].tick_events.tick <= archived || upload.last() < claimed =>
            {
                self.state = WriterState::Standby;
            }
            _ => {}
        }
    }

    /// The end of the last segment that is claimed, and that one upload can reach.
    fn claimed(&self, archived: Tick) -> Tick {
        archived + (self.claim.tick.since(archived) / SEGMENT_TICKS).min(MOST_SEGMENTS) * SEGMENT_TICKS
    }

    fn segments_due(&self) -> u64 {
        (self.kept.since(self.shipped.0) / SEGMENT_TICKS).clamp(1, MOST_SEGMENTS)
    }

    fn gather(&self, segments: u64) -> WriterState {
        let (first, after) = (self.shipped.0.next(), self.shipped.1);
        let ticks = PendingUpload::of(first, segments * SEGMENT_TICKS, self.layout.shards.into());
        WriterState::Gathering(PendingUpload { after, ..ticks })
    }
}

/// An upload that is still being read from the log.
#[derive(Debug)]
pub(super) struct PendingUpload {
    pub first: Tick,
    after: Head,
    tick_events: Vec<Arc<TickEvents>>,
    inputs: Vec<Vec<Packed<Input>>>,
    /// By shard.
    pulls: Vec<Pull>,
}

#[derive(Clone, Copy, Debug)]
struct Pull {
    from: Tick,
    tries: u32,
    overdue: Option<Time>,
}

impl PendingUpload {
    pub fn of(first: Tick, ticks: u64, shards: usize) -> PendingUpload {
        PendingUpload {
            first,
            after: Head::default(),
            tick_events: Vec::new(),
            inputs: vec![Vec::new(); ticks as usize],
            pulls: vec![Pull { from: first, tries: 0, overdue: None }; shards],
        }
    }

    fn last(&self) -> Tick {
        self.first + self.inputs.len() as u64 - 1
    }

    fn next_tick_events(&self) -> Option<Tick> {
        Some(self.first + self.tick_events.len() as u64).filter(|&tick| tick <= self.last())
    }

    pub fn copy_tick_events(&mut self, control: &ControlClient) {
        while let Some(tick_events) = self.next_tick_events().and_then(|tick| control.tick_events(tick)) {
            self.tick_events.push(tick_events.clone());
        }
    }

    /// Asks each shard for ticks that started at least `behind` ago, and tells when to come back.
    pub fn pull(
        &mut self,
        now: Time,
        sources: &[Source],
        schedule: Schedule,
        behind: Duration,
        out: &mut Outbox<Job>,
    ) -> Time {
        let (last, mut next_wake) = (self.last(), Time::NEVER);
        for (shard, pull) in (0..).map(ShardId).zip(&mut self.pulls).filter(|(_, pull)| pull.from <= last) {
            let least = last.min(pull.from + (PULL_TICKS - 1));
            let mut due = pull.overdue.unwrap_or(schedule.start_of(least) + behind);
            if now >= due {
                pull.tries = if pull.overdue.is_some() { pull.tries + 1 } else { 0 };
                let replica = sources[shard.index()].replica(pull.tries);
                let through = schedule.tick_at(now - behind).clamp(least, last);
                let bodies = Whose::Sealed { through, only: None };
                let request = PullInputs { tag: pull.from.0, from: pull.from, bodies };
                out.send(Address::Log(Group::Shard(shard), replica), request);
                due = now + PULL_PATIENCE;
                pull.overdue = Some(due);
            }
            next_wake = next_wake.min(due);
        }
        next_wake
    }

    pub fn hear(&mut self, shard: usize, answer: Inputs) {
        let last = self.last();
        let Some(pull) = self.pulls.get_mut(shard).filter(|pull| pull.from.0 == answer.tag) else { return };
        let covered = pull.from..=answer.sealed.min(last);
        if covered.is_empty() {
            return;
        }
        for (tick, inputs) in answer.inputs.into_iter().filter(|(tick, _)| covered.contains(tick)) {
            self.inputs[tick.since(self.first) as usize].push(inputs);
        }
        (pull.from, pull.overdue) = (covered.end().next(), None);
    }

    pub fn take_if_complete(&mut self) -> Option<Vec<TickLog>> {
        let complete =
            self.next_tick_events().is_none() && self.pulls.iter().all(|pull| pull.from > self.last());
        let tick_log = |(tick_events, inputs)| TickLog { tick_events, inputs };
        complete.then(|| self.tick_events.drain(..).zip(self.inputs.drain(..)).map(tick_log).collect())
    }
}
