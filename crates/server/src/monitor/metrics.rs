//! What a part tells Prometheus.

use std::time::Duration;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::{Registry, Unit};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::{Address, Event};
use quayside_host::timings::{new_histogram, syncs};
use quayside_wire::FINAL_WITHIN;

use super::{Machine, Status};

/// The media type of what `/metrics` answers.
pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Finest between the window's closing and the deadline.
const LAG_BUCKETS_S: [f64; 12] = [0.31, 0.32, 0.33, 0.34, 0.35, 0.36, 0.38, 0.4, 0.5, 1.0, 2.0, 5.0];

type OneLabel = [(&'static str, String); 1];

/// Clones count together.
#[derive(Clone)]
pub struct Metrics {
    pub messages_sent: Counter,
    pub messages_received: Counter,
    pub messages_denied: Counter,
    lag: Histogram,
    late_ticks: Counter,
    rollback_depth: Histogram,
    plans: Counter,
    restores: Counter,
    handoffs: Counter,
    answers: Family<[(&'static str, &'static str); 1], Counter>,
    missed_seal: Counter,
    joins_refused: Counter,
    sent_on: Counter,
    elections: Counter,
    round_trips: Family<OneLabel, Histogram>,
}

impl Default for Metrics {
    fn default() -> Metrics {
        Metrics {
            messages_sent: Counter::default(),
            messages_received: Counter::default(),
            messages_denied: Counter::default(),
            lag: Histogram::new(LAG_BUCKETS_S),
            late_ticks: Counter::default(),
            rollback_depth: Histogram::new((0..=12).map(f64::from)),
            plans: Counter::default(),
            restores: Counter::default(),
            handoffs: Counter::default(),
            answers: Family::default(),
            missed_seal: Counter::default(),
            joins_refused: Counter::default(),
            sent_on: Counter::default(),
            elections: Counter::default(),
            round_trips: Family::new_with_constructor(new_histogram),
        }
    }
}

impl Metrics {
    pub fn round_trips_to(&self, peer: Address) -> Histogram {
        self.round_trips.get_or_create(&[("peer", peer.to_string())]).clone()
    }

    pub fn count(&self, event: &Event, lag: Option<Duration>) {
        if let Some(lag) = lag {
            self.late_ticks.inc_by((lag > FINAL_WITHIN).into());
        }
        match event {
            Event::Announced { .. } | Event::HeardFinal { .. } => {
                lag.into_iter().for_each(|lag| self.lag.observe(lag.as_secs_f64()))
            }
            Event::RolledBack { depth, .. } => self.rollback_depth.observe((*depth).into()),
            Event::Leads(true) => _ = self.elections.inc(),
            Event::Proposed { .. } => _ = self.plans.inc(),
            Event::Restored { .. } => _ = self.restores.inc(),
            Event::HandedOff { bodies, .. } => _ = self.handoffs.inc_by((*bodies).into()),
            Event::SentOn { players } => _ = self.sent_on.inc_by((*players).into()),
            Event::Served { verdicts: told, .. } => {
                for (answer, count) in
                    [("accepted", told.accepted), ("late", told.late), ("unfit", told.unfit)]
                {
                    self.answers.get_or_create(&[("answer", answer)]).inc_by(count.into());
                }
                self.missed_seal.inc_by(told.missed_seal.into());
                self.joins_refused.inc_by(told.turned_away.into());
            }
            _ => {}
        }
    }

    /// In the OpenMetrics text format.
    pub fn encode(&self, status: &Status, cluster_state: Option<&ClusterState>) -> String {
        let mut registry = Registry::with_prefix("quayside");
        let counters = [
            ("messages_sent", "Messages to other parts", &self.messages_sent),
            ("messages_received", "Messages from other parts", &self.messages_received),
            ("messages_denied", "Messages that their sender had no right to send", &self.messages_denied),
            (
                "late_ticks",
                "Ticks that were final later than 400 ms after their start, and one a second while scenes come late",
                &self.late_ticks,
            ),
            (
                "inputs_missed_seal",
                "Inputs that came in time, but reached the log too late",
                &self.missed_seal,
            ),
            ("plans", "Plans with handoffs that this director proposed", &self.plans),
            ("restores", "Lots that this node started from a checkpoint", &self.restores),
            (
                "handoffs",
                "Bodies that changed lots in the ticks that this director announced",
                &self.handoffs,
            ),
            ("elections", "Times that this part took the lead", &self.elections),
            ("joins_refused", "Joins that this gate refused", &self.joins_refused),
            ("sent_on", "Players whom this gate asked to move to one with more room", &self.sent_on),
        ];
        counters.into_iter().for_each(|(name, help, counter)| registry.register(name, help, counter.clone()));
        registry.register("inputs", "Answers to inputs that this gate gave", self.answers.clone());
        for (name, help, value) in
            own_gauges(status).into_iter().chain(cluster_state.into_iter().flat_map(venue_gauges))
        {
            registry.register(name, help, ConstGauge::new(value));
        }
        if let Some(time) = status.ticket_time {
            let (help, seconds) = ("The Unix time by which it judges tickets", (time.0 / 1_000_000) as i64);
            registry.register_with_unit("ticket_time", help, Unit::Seconds, ConstGauge::new(seconds));
        }
        if let Some(bytes) = resident_bytes() {
            registry.register_with_unit(
                "resident",
                "This process's memory",
                Unit::Bytes,
                ConstGauge::new(bytes),
            );
        }
        if let Some(time) = status.certificate_expires {
            let (help, seconds) =
                ("The Unix time at which this gate's certificate expires", (time.0 / 1_000_000) as i64);
            registry.register_with_unit("certificate_expiry", help, Unit::Seconds, ConstGauge::new(seconds));
        }
        registry.register("build", "What it was built from", Info::new([("commit", status.build.clone())]));
        let round_trip = "From asking a control replica the time until reading its answer";
        registry.register_with_unit("round_trip", round_trip, Unit::Seconds, self.round_trips.clone());
        register_machine(&mut registry, &status.machine);
        let cpu = ConstCounter::new(status.cpu_s);
        registry.register_with_unit("cpu", "Used by this process", Unit::Seconds, cpu);
        let lag = "From a tick's start until this director announced it, or this gate heard that";
        registry.register_with_unit("finality_lag", lag, Unit::Seconds, self.lag.clone());
        registry.register(
            "rollback_depth",
            "Ticks stepped again in a provisional pass",
            self.rollback_depth.clone(),
        );

        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string can be written");
        text
    }
}

fn register_machine(registry: &mut Registry, machine: &Machine) {
    let histogram = syncs().histogram.clone();
    registry.register_with_unit("sync", "Syncing a file or a folder", Unit::Seconds, histogram);
    let stolen =
        "Of the time that this machine wanted in the last 30 s, the share that its host gave to others";
    registry.register("stolen_ratio", stolen, ConstGauge::new(machine.stolen));
    let waiting = "The share of the last 30 s for which this part's loop waited for a core";
    registry.register("kept_waiting_ratio", waiting, ConstGauge::new(machine.kept_waiting));
    let [free, size]: [Family<OneLabel, Gauge>; 2] = Default::default();
    for (holds, space) in &machine.disks {
        for (gauges, bytes) in [(&free, space.free_bytes), (&size, space.size_bytes)] {
            gauges.get_or_create(&[("holds", holds.clone())]).set(bytes.try_into().unwrap_or(i64::MAX));
        }
    }
    registry.register_with_unit(
        "disk_free",
        "On the disk with its data, or with the store",
        Unit::Bytes,
        free,
    );
    registry.register_with_unit("disk_size", "Of that disk", Unit::Bytes, size);
}

/// A gauge's name, help and value.
type Reading = (&'static str, &'static str, i64);

fn own_gauges(status: &Status) -> [Reading; 23] {
    let tick = status.tick.unwrap_or_default().0 as i64;
    [
        ("healthy", "1 if its loop turns", status.healthy.into()),
        (
            "ready",
            "1 if it has the time, is neither leaving nor unproven, and its disk takes writes",
            status.ready.into(),
        ),
        ("disk_refuses", "1 if this part's disk is full or failing", status.disk_refuses.into()),
        (
            "store_hole",
            "1 if this archive has found older history to be missing",
            status.store_hole.is_some().into(),
        ),
        (
            "store_fork",
            "1 if this archive's branch of the store is not the live one, or another may be the real history",
            status.store_fork.is_some().into(),
        ),
        (
            "broadcast_trouble",
            "1 if this archive cannot add to the broadcast",
            status.broadcast_trouble.is_some().into(),
        ),
        ("copy_lacks", "Files that this archive's own copy of the history lacks", status.copy_lacks as i64),
        ("unproven", "1 if this replica has yet to show that its disk lacks nothing", status.unproven.into()),
        ("draining", "1 if it has been asked to hand its work over", status.draining.into()),
        ("leads", "1 if it leads its group, or places the islands", status.leads.into()),
        ("alarm", "1 if it found two results that must be equal not to be", status.alarm.is_some().into()),
        ("tick", "The last tick that it sealed, stepped or knows to be final", tick),
        ("bodies", "Bodies that this node owns", status.bodies.into()),
        (
            "final_bodies",
            "Bodies in the last tick that this director announced",
            status.final_bodies.unwrap_or(0).into(),
        ),
        ("players", "Players that this gate serves", status.players.into()),
        (
            "cut_off",
            "1 if this gate is out of touch with the log, the directors or the sim nodes",
            status.cut_off.is_some().into(),
        ),
        ("queued", "Players in the queue, if this replica leads the control group", status.queued.into()),
        (
            "queue_rate",
            "Likewise, the operator's limit on newcomers in a second, or 0",
            status.queue_rate.unwrap_or(0).into(),
        ),
        (
            "rules_halted",
            "1 if this director has found the show's own rules halted",
            status.rules.as_ref().is_some_and(|it| it.is_halted).into(),
        ),
        (
            "cannot_run_rules",
            "1 if this part's machine cannot run the show's own rules",
            status.cannot_run_rules.is_some().into(),
        ),
        ("strained", "1 if this gate thins its frames", status.strained.into()),
        ("slow", "1 if this gate lags far behind its partners", status.slow.into()),
        ("xdp", "1 if this gate uses XDP, and 0 if sockets alone", (status.xdp == Some(true)).into()),
    ]
}

/// What the control group last told this part.
fn venue_gauges(cluster_state: &ClusterState) -> [Reading; 4] {
    [
        ("overloaded", "1 if the venue refuses joins because of overload", cluster_state.overloaded.into()),
        ("doors_closed", "1 if an operator has closed the doors", cluster_state.closed.into()),
        (
            "kept_tick",
            "The tick of the checkpoint that a recovery starts from",
            cluster_state.kept.tick.0 as i64,
        ),
        ("archived_tick", "The last tick that is in the object store", cluster_state.archived.0 as i64),
    ]
}

fn resident_bytes() -> Option<i64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<i64>().ok()? * rustix::param::page_size() as i64)
}
