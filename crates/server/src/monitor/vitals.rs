//! A part's status, as it is worked out from its events.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::finality::CHECKPOINT_EVERY;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Timeliness;
use quayside_cluster::protocol::message::WallOffset;
use quayside_cluster::protocol::show::ShowHealth;
use quayside_cluster::{Address, Event};
use quayside_host::disk_watch::DiskWatch;
use quayside_host::timings::Timings;
use quayside_store::archive::Pruning;
use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::console_cache::ConsoleCache;
use super::machine::Machine;
use super::touch::{Connectivity, OUT_OF_TOUCH};
use super::usage::Usage;

/// An idle part's loop turns once a second.
const HUNG_AFTER: Duration = Duration::from_secs(3);
/// How far back "lately" goes.
const LATELY: Duration = Duration::from_secs(5);
const EXPIRED: &str =
    "its certificate has expired; renew it, or run `quayside keys`, and start the gate again";
/// A tick that a player is sent later than this is late, whenever its digest came (P4).
const SCENES_ARE_LATE_AFTER: Duration = Duration::from_millis(500);
/// Directors are asked at about the same time, so they have some of these ticks in common.
const DIGESTS_SHOWN: usize = 5;
const OWNING_LASTS: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Its loop turns, and none of its threads is stuck.
    pub healthy: bool,
    /// It is healthy, has the venue's time, has not been asked to leave, and is not `unproven`, `catches_up` or `disk_refuses`.
    pub ready: bool,
    /// For a log replica: it has not yet shown, since it started, that its disk lacks nothing. Until it has, no
    /// other disk of its group may be replaced.
    pub unproven: bool,
    /// For a sim node: one of its lanes is still far behind the show. For a log replica: it is far behind its leader.
    #[serde(default)]
    pub catches_up: bool,
    /// It has been asked to hand its work over.
    pub draining: bool,
    /// It is about to end, or an operator is about to drain or restart it. So nobody counts on it to take over.
    pub going: bool,
    /// It leads its Raft group, or places the islands.
    pub leads: bool,
    /// The last that it sealed or saw sealed, stepped, announced or heard to be final, whichever is its job.
    pub tick: Option<Tick>,
    /// For a director or a gate: the worst finality lag of the last few seconds, counting the tick that it
    /// is still waiting for, and at a gate scenes that keep coming too late to be sent in time.
    pub worst_lag_ms: Option<f64>,
    /// For a director or a gate: how long ago the tick that it is waiting for started.
    pub awaited_ms: Option<f64>,
    /// For a sim node: the bodies that it has stepped as their owner in the last second.
    pub bodies: u32,
    /// For a director: all the bodies in the last tick that it announced.
    pub final_bodies: Option<u32>,
    /// For a gate: the players that it serves.
    pub players: u32,
    /// For a gate: it cannot keep up, so it thins its frames and refuses joins.
    pub strained: bool,
    /// For a gate: it has final ticks much later than its partners, and so gives them its players.
    #[serde(default)]
    pub slow: bool,
    /// For a gate: whether it uses XDP or sockets alone, and why not XDP if its file asks for that.
    pub xdp: Option<bool>,
    pub xdp_refused: Option<String>,
    /// For a gate: which of the parts that its players need it is out of touch with, or that they will
    /// refuse its certificate.
    pub cut_off: Option<String>,
    /// No other control replica has answered it for some seconds.
    #[serde(default)]
    pub out_of_touch: bool,
    /// How long ago another control replica last answered it. It asks each second.
    #[serde(default)]
    pub unanswered_ms: Option<f64>,
    /// For a log replica: what it last said that it waits for, unless it has got further since.
    pub waits: Option<String>,
    /// The time by which it judges tickets: the median of the control replicas' wall clocks.
    pub ticket_time: Option<Time>,
    /// From the latest cluster state that it has: the kept checkpoint, the end of stored history, and why joins are refused, if they are.
    pub kept_tick: Option<Tick>,
    pub archived_tick: Option<Tick>,
    pub overloaded: bool,
    pub closed: bool,
    /// For the control group's leader: how many are in the queue, and the operator's limit on newcomers in a second.
    #[serde(default)]
    pub queued: u32,
    pub queue_rate: Option<u32>,
    /// Why finality has stopped, if this part raised the alarm.
    pub alarm: Option<String>,
    /// For an archive: why it will not write to the object store.
    pub store_refused: Option<String>,
    /// The object store has not taken this archive's upload for a long while.
    pub store_is_away: bool,
    /// For the archive on duty, or one that keeps its own copy: what older history the store has lost.
    pub store_hole: Option<String>,
    /// Likewise: that this cluster's branch of the store is not the live one, or that another may be the real history.
    #[serde(default)]
    pub store_fork: Option<String>,
    /// For an archive that keeps its own copy of the history: how many files of other copies it lacks, and why it cannot take them.
    pub copy_lacks: u64,
    pub copy_trouble: Option<String>,
    /// The other archives, by number, that it knows to have no history that its copy lacks.
    #[serde(default)]
    pub copy_covers: Vec<ArchiveId>,
    /// Those that it has yet to catch up with, since it started. Till then `copy_lacks` may be too low.
    #[serde(default)]
    pub copy_awaits: Vec<ArchiveId>,
    /// For an archive that prunes by itself.
    #[serde(default)]
    pub pruning: Pruning,
    /// For an archive: why it cannot add to the broadcast.
    pub broadcast_trouble: Option<String>,
    /// For a log replica or an archive: its disk is full, fails or hangs.
    pub disk_refuses: bool,
    /// For a director: how the show's own rules do, if it has any.
    #[serde(default)]
    pub rules: Option<ShowHealth>,
    /// Why this part's machine cannot run those rules.
    #[serde(default)]
    pub cannot_run_rules: Option<String>,
    /// When its process began, by its machine's wall clock.
    #[serde(default)]
    pub started: Time,
    /// Used by its process so far.
    pub cpu_s: f64,
    #[serde(default)]
    pub usage: Usage,
    #[serde(default)]
    pub machine: Machine,
    /// To each control replica: the 90th percentile of the recent ones.
    #[serde(default)]
    pub round_trips_ms: BTreeMap<String, f64>,
    /// For a gate that shows the operator's certificate.
    #[serde(default)]
    pub certificate_expires: Option<Time>,
    /// The commit that it was built from.
    #[serde(default)]
    pub build: String,
    /// For each part whose key has been replaced: the earliest certificate that this part accepts.
    #[serde(default)]
    pub editions: BTreeMap<String, u32>,
    /// For a part that checks tickets: the `tickets.pub` that it started with, unless a call has set other keys.
    #[serde(default)]
    pub ticket_key: Option<String>,
    /// The same, whichever keys are in force.
    #[serde(default)]
    pub ticket_key_in_file: Option<String>,
    /// For a director: what it has announced for the last few checkpoints' ticks. Each digest covers all ticks before it.
    #[serde(default)]
    pub digests: BTreeMap<u64, String>,
}

impl Status {
    /// How many bodies the last final tick has, if a director tells of one. What sim nodes own adds up to that only while
    /// they all answer and keep up.
    pub fn bodies_in_venue<'a>(parts: impl IntoIterator<Item = &'a Status>) -> Option<u32> {
        parts.into_iter().filter_map(|it| it.tick.zip(it.final_bodies)).max().map(|(_, bodies)| bodies)
    }
}

#[derive(Default)]
pub(crate) struct Vitals {
    pub console_cache: ConsoleCache,
    pub status: Status,
    pub disk: DiskWatch,
    /// For a gate.
    pub touch: Option<Connectivity>,
    /// When a control replica last told it the time, which every part asks each second.
    pub answered: Option<Instant>,
    pub round_trips: BTreeMap<Address, Timings>,
    pub usage_told: Option<Instant>,
    pub certificate_ends: Option<Time>,
    /// For an archive: what its file has.
    pub broadcast: Option<quayside_host::config::Broadcast>,
    pub wall_offset: WallOffset,
    /// Whether the timekeepers' wall clocks are far from the venue's clock, and this machine's from theirs.
    pub clocks_apart: [bool; 2],
    /// When the part's loop last turned, and the venue's time then.
    pub turned: Option<(Instant, Option<Time>)>,
    pub has_held_thread: bool,
    /// For each operator who is about to drain or restart it, when their claim runs out.
    pub claims: VecDeque<Instant>,
    pub claims_until_draining: usize,
    /// For a gate: for how many seconds in a row it has been a second short of the ticks that it knows to be final.
    seconds_without_scenes: u32,
    /// For a gate, in each of the last two seconds: the age of the first tick that it could not yet send.
    scenes_awaited: [Duration; 2],
    /// When each recent tick became final, and its lag.
    lags: VecDeque<(Time, Duration)>,
    /// Each lot's bodies, and when it was last stepped as its owner.
    owned: BTreeMap<LotId, (u32, Time)>,
}

impl Vitals {
    /// Returns the finality lag, if the event is a tick becoming final, or a gate finding that scenes keep coming late.
    pub fn note(&mut self, now: Time, event: &Event) -> Option<Duration> {
        if let Event::Announced { tick, digest } = *event
            && tick.0.is_multiple_of(CHECKPOINT_EVERY)
        {
            self.status.digests.insert(tick.0, digest.to_string());
            if self.status.digests.len() > DIGESTS_SHOWN {
                self.status.digests.pop_first();
            }
        }
        match *event {
            Event::Leads(leads) => {
                (self.status.leads, self.status.queued, self.status.queue_rate) = (leads, 0, None)
            }
            Event::Queue { waiting, rate } => (self.status.queued, self.status.queue_rate) = (waiting, rate),
            Event::StoreRefused(ref why) => self.status.store_refused.clone_from(why),
            Event::StoreIsAway(is_away) => self.status.store_is_away = is_away,
            Event::BroadcastFails(ref why) => self.status.broadcast_trouble.clone_from(why),
            Event::StoreForked(ref fork) => self.status.store_fork.clone_from(fork),
            Event::StoreHasHole(ref hole) => self.status.store_hole.clone_from(hole),
            Event::CopyLacks { files, ref why } => {
                (self.status.copy_lacks, self.status.copy_trouble) = (files, why.clone())
            }
            Event::CopyCovers(ref others) => self.status.copy_covers.clone_from(others),
            Event::CopyAwaits(ref others) => self.status.copy_awaits.clone_from(others),
            Event::DiskRefuses(refuses) => self.status.disk_refuses = refuses,
            Event::Trusted => (self.status.unproven, self.status.waits) = (false, None),
            Event::CatchesUp(catches_up) => self.status.catches_up = catches_up,
            Event::Waits(ref what) => self.status.waits = Some(what.clone()),
            Event::Served { players, .. } => self.status.players = players,
            Event::Assembled { tick } => {
                let is_short = self.status.tick.is_some_and(|heard| heard > tick + TICKS_PER_SECOND);
                self.seconds_without_scenes = if is_short { self.seconds_without_scenes + 1 } else { 0 };
                self.scenes_awaited = [self.scenes_awaited[1], self.age_of(tick.next(), now)?];
                return self.late_scenes().filter(|_| self.status.tick > Some(tick));
            }
            Event::UsesXdp { is_on, ref refused } => {
                (self.status.xdp, self.status.xdp_refused) = (Some(is_on), refused.clone())
            }
            Event::CannotRunRules(ref why) => self.status.cannot_run_rules = why.clone(),
            Event::Ruled(ref health) => self.status.rules = health.clone(),
            Event::Timeliness(now) => self.status.slow = now == Timeliness::Slow,
            Event::Strained(strained) => self.status.strained = strained,
            Event::Sealed { tick, .. } => (self.status.tick, self.status.waits) = (Some(tick), None),
            Event::Followed { tick } => self.status.tick = Some(tick),
            Event::Stepped { tick, lot, bodies, owner, .. } => {
                self.status.tick = Some(tick);
                self.owned.insert(lot, (if owner { bodies } else { 0 }, now));
            }
            Event::Counted { bodies } => self.status.final_bodies = Some(bodies),
            Event::Alarm { ref what, .. } => self.status.alarm = Some(what.clone()),
            Event::Announced { tick, .. } | Event::HeardFinal { tick, .. } => {
                self.status.tick = Some(tick);
                let lag = self.age_of(tick, now)?;
                while self.lags.pop_front_if(|(at, _)| now.since(*at) > LATELY).is_some() {}
                self.lags.push_back((now, lag));
                return Some(lag);
            }
            _ => {}
        }
        None
    }

    pub fn now(&self) -> Time {
        self.turned.map_or(Time::default(), |(turned, time)| time.unwrap_or_default() + turned.elapsed())
    }

    pub fn status(&self) -> Status {
        let Some((turned, time)) = self.turned else { return self.status.clone() };
        let (healthy, now) = (turned.elapsed() < HUNG_AFTER && !self.has_held_thread, self.now());
        let awaited = self.status.tick.and_then(|tick| self.age_of(tick.next(), now));
        let worst = self.lags.iter().map(|&(_, lag)| lag).max();
        let worst = worst.map(|worst| worst.max(awaited.max(self.late_scenes()).unwrap_or_default()));
        let owned = self.owned.values().filter(|(_, at)| now.since(*at) < OWNING_LASTS);
        let hears_ticks = awaited.is_some_and(|awaited| awaited < OUT_OF_TOUCH);
        let lack = |touch: &Connectivity| {
            let scenes =
                (self.seconds_without_scenes > 1).then(|| "gets no final scenes from sim nodes".into());
            touch.lack(Instant::now()).or((!hears_ticks).then(|| "hears of no final tick".into())).or(scenes)
        };
        let ticket_time = time.map(|_| Time(now.0.saturating_add_signed(self.wall_offset.micros)));
        let has_expired = self.certificate_ends.is_some_and(|ends| ticket_time > Some(ends));
        let cluster_state = self.console_cache.cluster_state.as_deref();
        let disk_refuses = self.status.disk_refuses || self.disk.longest_wait() > HUNG_AFTER;
        Status {
            healthy,
            disk_refuses,
            going: self.status.going || self.claims.back().is_some_and(|&ends| Instant::now() < ends),
            awaited_ms: awaited.map(|awaited| awaited.as_micros() as f64 / 1000.0),
            cut_off: self.touch.as_ref().and_then(lack).or(has_expired.then(|| EXPIRED.into())),
            out_of_touch: self.answered.is_none_or(|answered| answered.elapsed() > OUT_OF_TOUCH),
            unanswered_ms: self.answered.map(|answered| answered.elapsed().as_micros() as f64 / 1000.0),
            ticket_time,
            certificate_expires: self.certificate_ends,
            round_trips_ms: (self.round_trips.iter())
                .filter_map(|(peer, timings)| Some((peer.to_string(), timings.slow_ms()?)))
                .collect(),
            usage: match self.usage_told.is_some_and(|told| told.elapsed() < LATELY) {
                true => self.status.usage,
                false => self.status.usage.when_silent(),
            },
            kept_tick: cluster_state.map(|cluster_state| cluster_state.kept.tick),
            archived_tick: cluster_state.map(|cluster_state| cluster_state.archived),
            overloaded: cluster_state.is_some_and(|cluster_state| cluster_state.overloaded),
            closed: cluster_state.is_some_and(|cluster_state| cluster_state.closed),
            ticket_key: (self.status.ticket_key.clone())
                .filter(|_| cluster_state.is_some_and(|it| it.admission.ticket_keys.is_empty())),
            cpu_s: Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))
                .unwrap_or_default()
                .as_secs_f64(),
            ready: healthy
                && self.status.ready
                && !self.status.unproven
                && !self.status.catches_up
                && !disk_refuses,
            worst_lag_ms: worst.map(|worst| worst.as_micros() as f64 / 1000.0),
            bodies: owned.map(|(bodies, _)| bodies).sum(),
            ..self.status.clone()
        }
    }

    fn late_scenes(&self) -> Option<Duration> {
        self.scenes_awaited.into_iter().min().filter(|&age| age > SCENES_ARE_LATE_AFTER)
    }

    pub fn present_tick(&self) -> Option<Tick> {
        Some(self.console_cache.cluster_state.as_ref()?.schedule.tick_at(self.now()))
    }

    /// By the latest cluster state's schedule. That need not start the latest, as the venue's clock can be set back.
    fn age_of(&self, tick: Tick, now: Time) -> Option<Duration> {
        Some(now.since(self.console_cache.cluster_state.as_ref()?.schedule.start_of(tick)))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use quayside_cluster::protocol::control::ClusterState;
    use quayside_cluster::protocol::finality::Checkpoint;
    use quayside_cluster::protocol::message::ControlUpdate;
    use quayside_wire::Schedule;
    use quayside_world::Venue;

    use super::*;

    pub fn control_update(version: u64, schedule: Schedule) -> ControlUpdate {
        let cluster_state = ClusterState {
            lineage: Default::default(),
            head: Default::default(),
            version,
            rules: 1,
            schedule,
            venue: Venue::plaza().into(),
            assignment: Default::default(),
            director: Default::default(),
            kept: Checkpoint::opening(Venue::plaza()).into(),
            kept_hashes: Default::default(),
            unsynced: None,
            archived: Tick::OPENING,
            overloaded: false,
            closed: false,
            airing: Default::default(),
            admission: Default::default(),
        };
        ControlUpdate {
            version,
            cluster_state: Some(cluster_state.into()),
            terrain: Some(Default::default()),
            ..ControlUpdate::default()
        }
    }

    #[test]
    fn the_venue_has_the_bodies_of_its_last_final_tick_however_long_ago_that_was() {
        let then = Time(1 << 40);
        let announced = |tick, bodies| {
            vec![Event::Counted { bodies }, Event::Announced { tick: Tick(tick), digest: Default::default() }]
        };
        let (tick, lot, plan) = (Tick(500), LotId(0), Default::default());
        let stepped = vec![Event::Stepped { tick, lot, plan, bodies: 2098, owner: true }];
        for standstill in [0, 2, 600].map(Duration::from_secs) {
            let parts = [announced(500, 2098), announced(470, 2100), stepped.clone()].map(|events| {
                let turned = Some((Instant::now(), Some(then + standstill)));
                let mut vitals = Vitals { turned, ..Vitals::default() };
                events.iter().for_each(|event| _ = vitals.note(then, event));
                vitals.status()
            });
            assert_eq!(Status::bodies_in_venue(&parts), Some(2098));
            assert_eq!(Status::bodies_in_venue(&parts[..2]), Some(2098), "their owner does not answer");
            assert_eq!(Status::bodies_in_venue(&parts[2..]), None, "no director answers");
        }
    }

    #[test]
    fn a_gate_whose_certificate_expires_while_it_runs_says_so() {
        let (day, started) = (Duration::from_secs(86_400), Time(1 << 50));
        for (now, has_expired) in [(started + 13 * day, false), (started + 15 * day, true)] {
            let (turned, certificate_ends) = (Some((Instant::now(), Some(now))), Some(started + 14 * day));
            assert_eq!(
                Vitals { turned, certificate_ends, ..Vitals::default() }.status().cut_off.is_some(),
                has_expired
            );
        }
    }

    #[test]
    fn a_gate_that_hears_of_final_ticks_and_has_none_to_send_says_so() {
        let (schedule, now) = (Schedule { tick: Tick(500), starts: Time(1 << 40) }, Instant::now());
        let mut touch = Connectivity::default();
        touch.control_heard = Some(now + Duration::from_secs(600));
        let mut vitals = Vitals { touch: Some(touch), ..Vitals::default() };
        vitals.turned = Some((now + Duration::from_secs(600), Some(schedule.starts)));
        vitals.console_cache.overhear(&control_update(1, schedule).into());
        vitals.note(schedule.starts, &Event::HeardFinal { tick: Tick(500), digest: Default::default() });
        let lacks = [0, 499, 400, 400, 499].map(|tick| {
            vitals.note(schedule.starts, &Event::Assembled { tick: Tick(tick) });
            vitals.status().cut_off.is_some_and(|lack| lack.contains("scenes"))
        });
        assert_eq!(lacks, [false, false, false, true, false]);
    }

    #[test]
    fn a_gate_whose_scenes_keep_coming_late_is_late_though_it_hears_the_digests_in_time() {
        let schedule = Schedule { tick: Tick(1), starts: Time(1 << 40) };
        let now = schedule.start_of(Tick(500)) + Duration::from_millis(310);
        // In the future, so that no time passes.
        let turned = Some((Instant::now() + Duration::from_secs(600), Some(now)));
        let mut vitals = Vitals { turned, ..Vitals::default() };
        vitals.console_cache.overhear(&control_update(1, schedule).into());
        vitals.note(now, &Event::HeardFinal { tick: Tick(500), digest: Default::default() });
        let is_late = [0, 499, 488, 488, 499].map(|tick| {
            vitals.note(now, &Event::Assembled { tick: Tick(tick) });
            vitals.status().worst_lag_ms > Some(400.0)
        });
        assert_eq!(is_late, [false, false, false, true, false]);
    }

    /// Bug 178. `QuaysideTicksLate` goes by this counter.
    #[test]
    fn a_gate_whose_scenes_keep_coming_late_tells_prometheus_so() {
        let schedule = Schedule { tick: Tick(1), starts: Time(1 << 40) };
        let (mut vitals, metrics) = (Vitals::default(), crate::monitor::metrics::Metrics::default());
        vitals.console_cache.overhear(&control_update(1, schedule).into());
        for tick in [500, 530, 560].map(Tick) {
            let now = schedule.start_of(tick) + Duration::from_millis(310);
            let heard = Event::HeardFinal { tick, digest: Default::default() };
            for event in [heard, Event::Assembled { tick: tick - 12 }] {
                metrics.count(&event, vitals.note(now, &event));
            }
        }
        assert!(vitals.scenes_awaited.iter().all(|&age| age > SCENES_ARE_LATE_AFTER));
        let told = metrics.encode(&vitals.status(), None);
        assert!(!told.contains("quayside_late_ticks_total 0"), "no tick is counted as late");
    }

    #[test]
    fn a_gate_is_not_late_for_scenes_that_are_in_time_nor_for_a_tick_that_is_not_final() {
        let schedule = Schedule { tick: Tick(1), starts: Time(1 << 40) };
        for [heard, assembled] in [[500, 499], [400, 400]].map(|ticks| ticks.map(Tick)) {
            let (mut vitals, now) = (Vitals::default(), schedule.start_of(Tick(510)));
            vitals.console_cache.overhear(&control_update(1, schedule).into());
            vitals.note(now, &Event::HeardFinal { tick: heard, digest: Default::default() });
            assert!((0..3).all(|_| vitals.note(now, &Event::Assembled { tick: assembled }).is_none()));
        }
    }

    #[test]
    fn lag_is_measured_by_the_newest_schedule_even_if_the_clock_was_set_back() {
        let old = Schedule { tick: Tick(1), starts: Time(9_000_000_000) };
        let new = Schedule { tick: Tick(500), starts: Time(1_000_000_000) };
        let mut vitals = Vitals::default();
        for (version, schedule) in [(1, old), (2, new), (1, old)] {
            vitals.console_cache.overhear(&control_update(version, schedule).into());
        }
        let (lag, heard) =
            (Duration::from_millis(450), Event::HeardFinal { tick: new.tick, digest: Default::default() });
        assert_eq!(vitals.note(new.starts + lag, &heard), Some(lag));
    }
}
