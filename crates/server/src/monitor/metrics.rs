//! What a part tells Prometheus.

use std::time::Duration;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Registry, Unit};
use quayside_cluster::Event;
use quayside_wire::FINAL_WITHIN;

use super::Status;

/// Finest between the window's closing and the deadline.
const LAG_BUCKETS_S: [f64; 12] = [0.31, 0.32, 0.33, 0.34, 0.35, 0.36, 0.38, 0.4, 0.5, 1.0, 2.0, 5.0];

/// Clones count together.
#[derive(Clone)]
pub struct Metrics {
    pub messages_sent: Counter,
    pub messages_received: Counter,
    lag: Histogram,
    late_ticks: Counter,
    rollback_depth: Histogram,
    plans: Counter,
    restores: Counter,
}

impl Default for Metrics {
    fn default() -> Metrics {
        Metrics {
            messages_sent: Counter::default(),
            messages_received: Counter::default(),
            lag: Histogram::new(LAG_BUCKETS_S),
            late_ticks: Counter::default(),
            rollback_depth: Histogram::new((0..=12).map(f64::from)),
            plans: Counter::default(),
            restores: Counter::default(),
        }
    }
}

impl Metrics {
    pub fn count(&self, event: &Event, lag: Option<Duration>) {
        if let Some(lag) = lag {
            self.lag.observe(lag.as_secs_f64());
            self.late_ticks.inc_by((lag > FINAL_WITHIN).into());
        }
        match event {
            Event::RolledBack { depth, .. } => self.rollback_depth.observe((*depth).into()),
            Event::Proposed { .. } => _ = self.plans.inc(),
            Event::Restored { .. } => _ = self.restores.inc(),
            _ => {}
        }
    }

    /// In the OpenMetrics text format.
    pub fn encode(&self, status: &Status) -> String {
        let mut registry = Registry::with_prefix("quayside");
        let counters = [
            ("messages_sent", "Messages to other parts", &self.messages_sent),
            ("messages_received", "Messages from other parts", &self.messages_received),
            ("late_ticks", "Ticks that were final later than 400 ms after their start", &self.late_ticks),
            ("plans", "Plans with handoffs that this director proposed", &self.plans),
            ("restores", "Lots that this node started from a checkpoint", &self.restores),
        ];
        counters.into_iter().for_each(|(name, help, counter)| registry.register(name, help, counter.clone()));
        let gauges = [
            ("ready", "1 if it has the time and is not leaving", status.ready.into()),
            ("leads", "1 if it leads its group, or places the islands", status.leads.into()),
            (
                "alarm",
                "1 if it found two results that must be equal not to be",
                status.alarm.is_some().into(),
            ),
            (
                "tick",
                "The last tick that it sealed, stepped or knows to be final",
                status.tick.map_or(0, |tick| tick.0 as i64),
            ),
            ("bodies", "Bodies that this node owns", status.bodies.into()),
        ];
        for (name, help, value) in gauges {
            let gauge = <Gauge>::default();
            gauge.set(value);
            registry.register(name, help, gauge);
        }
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
