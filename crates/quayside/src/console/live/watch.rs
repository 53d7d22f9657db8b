//! Follows the parts' status reports and the cluster state.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_cluster::Address;
use quayside_cluster::protocol::control::ClusterState;
use quayside_host::Config;
use quayside_server::Operator;
use quayside_server::monitor::{Status, StatusReport};
use quayside_wire::Time;

use super::Pace;
use crate::console::board::{self, Board, FloorPlan, Health, Part, Source};
use crate::console::chronicle::Chronicle;

#[derive(Default)]
pub struct Watch {
    pub asked: Pace,
    chronicle: Chronicle,
    cluster_state: Option<Arc<ClusterState>>,
    now: Time,
    parts: BTreeMap<Address, Seen>,
}

#[derive(Default)]
struct Seen {
    /// None if it did not answer.
    status: Option<Status>,
    at: Time,
    /// Its events up to this time are in the chronicle.
    read: Time,
    cores: Option<f64>,
}

impl Watch {
    pub fn look(&mut self, operator: &Operator) {
        let read = |part| self.parts.get(&part).map_or(Time::default(), |seen| seen.read);
        let status_reports = operator.ask_all(|part| operator.status_report(part, read(part)).ok());
        // By the median, as one part's clock may be wrong, or not yet set.
        let mut clocks =
            Vec::from_iter(status_reports.values().flatten().filter(|it| it.status.ready).map(|it| it.now));
        clocks.sort_unstable();
        let last_look = self.now;
        self.now = clocks.get(clocks.len() / 2).copied().unwrap_or(last_look);
        let answers = |director: &Address| matches!(status_reports.get(director), Some(Some(_)));
        let cluster_states =
            operator.config.layout.directors().filter(answers).flat_map(|it| operator.cluster_state_at(it));
        if let Some(cluster_state) = cluster_states.max_by_key(|cluster_state| cluster_state.version) {
            self.post(cluster_state);
        }
        self.parts.retain(|part, _| status_reports.contains_key(part));
        status_reports.into_iter().for_each(|(part, status_report)| self.read(part, status_report));
        self.chronicle.move_on_to(self.chronicle.tick_at(self.now));
        // Of a tick at a status report's edge we may have only a lane's going over it again, which would look late.
        if self.now.since(last_look) > StatusReport::SPAN {
            self.chronicle.forget_before(self.chronicle.tick_at(self.now - StatusReport::SPAN).next());
        }
    }

    fn read(&mut self, part: Address, status_report: Option<StatusReport>) {
        let was = self.parts.get(&part).map(Seen::health);
        let seen = self.parts.entry(part).or_default();
        let before = seen.status.take();
        if let Some(StatusReport { status, now, events }) = status_report {
            events.iter().for_each(|(at, event)| self.chronicle.hear(part, *at, event));
            let cores = before.map(|before| (status.cpu_s - before.cpu_s) / now.since(seen.at).as_secs_f64());
            let read = events.last().map_or(seen.read, |&(at, _)| at);
            *seen = Seen { status: Some(status), at: now, read, cores: cores.filter(|&cores| cores >= 0.0) };
        }
        let news = match seen.health() {
            health if was.is_none_or(|was| was == health) => return,
            Health::Ready => "is ready",
            Health::Draining => "is draining",
            Health::Hung => "hangs",
            Health::Down => "does not answer",
            Health::Starting | Health::Unknown => return,
        };
        self.chronicle.report(self.now, format!("{part} {news}"));
    }

    fn post(&mut self, cluster_state: Arc<ClusterState>) {
        self.chronicle.keep_time_by(cluster_state.schedule);
        if let Some(old) = self.cluster_state.as_ref().filter(|old| old.version < cluster_state.version) {
            let doors = if cluster_state.closed { "The doors are closed" } else { "The doors are open" };
            let mut news = board::reassignments(&old.assignment, &cluster_state.assignment);
            news.extend((old.closed != cluster_state.closed).then(|| doors.into()));
            news.extend((old.venue != cluster_state.venue).then(|| board::REBUILT.into()));
            news.into_iter().for_each(|news| self.chronicle.report(self.now, news));
        }
        self.cluster_state = Some(cluster_state);
    }

    pub fn board(&self, config: &Config, may_kill: bool) -> Board {
        let cluster_state = self.cluster_state.as_deref();
        let lags =
            config.layout.directors().filter_map(|it| self.parts.get(&it)?.status.as_ref()?.worst_lag_ms);
        let describe = |(&part, seen): (&Address, &Seen)| Part {
            machine: config.parts.get(&part).map(|post| post.machine.0),
            leads: seen.status.as_ref().is_some_and(|status| status.leads),
            cores: seen.cores.filter(|_| seen.status.is_some()),
            alarm: seen.status.as_ref().and_then(|status| status.alarm.clone()),
            ..Part::new(part, seen.health())
        };
        Board {
            source: Source::Live {
                closed: cluster_state.is_some_and(|cluster_state| cluster_state.closed),
                overloaded: cluster_state.is_some_and(|cluster_state| cluster_state.overloaded),
                may_kill,
                worst_lag_ms: lags.min_by(f64::total_cmp),
                rules_halted: config
                    .layout
                    .directors()
                    .filter_map(|it| self.parts.get(&it)?.status.as_ref()?.rules.as_ref())
                    .any(|rules| rules.is_halted),
            },
            venue: FloorPlan::of(cluster_state.map_or(&config.venue, |cluster_state| &cluster_state.venue)),
            assignment: cluster_state
                .map(|cluster_state| board::names(&cluster_state.assignment))
                .unwrap_or_default(),
            parts: self.parts.iter().map(describe).collect(),
            past: self.chronicle.past(self.chronicle.tick_at(self.now)),
        }
    }
}

impl Seen {
    fn health(&self) -> Health {
        match &self.status {
            None => Health::Down,
            Some(status) if !status.healthy => Health::Hung,
            Some(status) if status.draining => Health::Draining,
            Some(status) if status.ready => Health::Ready,
            Some(_) => Health::Starting,
        }
    }
}
