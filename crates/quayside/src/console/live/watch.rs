//! Follows the parts' status reports and the cluster state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::control::ClusterState;
use quayside_host::Config;
use quayside_server::Operator;
use quayside_server::monitor::{Status, StatusReport};
use quayside_wire::Time;

use super::Pace;
use super::changes::Changes;
use crate::console::board::{self, Board, FloorPlan, Health, Part, Source};
use crate::console::chronicle::Chronicle;

/// As far back as the headline goes.
const LATELY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Watch {
    pub asked: Pace,
    chronicle: Chronicle,
    cluster_state: Option<Arc<ClusterState>>,
    /// A director gave it at the last look.
    is_state_fresh: bool,
    changes: Changes,
    now: Time,
    last_look: Time,
    /// The last look that found the show's rules to have trapped since the one before.
    trapped: Option<Time>,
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
    /// Of the last process that answered.
    started: Option<Time>,
}

impl Watch {
    pub fn look(&mut self, operator: &Operator) {
        let read = |part| self.parts.get(&part).map_or(Time::default(), |seen| seen.read);
        let status_reports = operator.ask_all(|part| operator.status_report(part, read(part)).ok());
        // By the median, as one part's clock may be wrong, or not yet set.
        let mut clocks =
            Vec::from_iter(status_reports.values().flatten().filter(|it| it.status.ready).map(|it| it.now));
        clocks.sort_unstable();
        self.last_look = self.now;
        self.now = clocks.get(clocks.len() / 2).copied().unwrap_or(self.last_look);
        let answers = |director: &Address| matches!(status_reports.get(director), Some(Some(_)));
        let cluster_states =
            operator.config.layout.directors().filter(answers).flat_map(|it| operator.cluster_state_at(it));
        let latest = cluster_states.max_by_key(|cluster_state| cluster_state.version);
        self.is_state_fresh = latest.is_some();
        if let Some(cluster_state) = latest {
            self.post(cluster_state);
        }
        self.parts.retain(|part, _| status_reports.contains_key(part));
        status_reports.into_iter().for_each(|(part, status_report)| self.read(part, status_report));
        self.changes.follow(operator, &mut self.chronicle);
        self.chronicle.move_on_to(self.chronicle.tick_at(self.now));
        // Of a tick at a status report's edge we may have only a lane's going over it again, which would look late.
        if self.now.since(self.last_look) > StatusReport::SPAN {
            self.chronicle.forget_before(self.chronicle.tick_at(self.now - StatusReport::SPAN).next());
        }
    }

    fn read(&mut self, part: Address, status_report: Option<StatusReport>) {
        let was = self.parts.get(&part).map(Seen::health);
        let seen = self.parts.entry(part).or_default();
        let (before, started) = (seen.status.take(), seen.started);
        if let Some(StatusReport { status, now, events }) = status_report {
            events.iter().for_each(|(at, event)| self.chronicle.hear(part, *at, event));
            let cores = before
                .as_ref()
                .map(|before| (status.cpu_s - before.cpu_s) / now.since(seen.at).as_secs_f64());
            let read = events.last().map_or(seen.read, |&(at, _)| at);
            let cores = cores.filter(|&cores| cores >= 0.0);
            *seen = Seen { started: Some(status.started), status: Some(status), at: now, read, cores };
        }
        let (health, has_restarted) = (seen.health(), started.is_some() && started != seen.started);
        if before.zip(seen.status.as_ref()).is_some_and(|(before, now)| has_trapped(&before, now)) {
            if !self.rules_trap() {
                self.notice("The show's rules have trapped".into());
            }
            self.trapped = Some(self.now);
        }
        if has_restarted {
            self.notice(format!("{part} has been started again"));
        }
        let news = match health {
            health if was.is_none_or(|was| was == health) => return,
            Health::Ready => "is ready",
            Health::Draining => "is draining",
            Health::Hung => "hangs",
            Health::Down => "does not answer",
            Health::Starting | Health::Unknown => return,
        };
        self.notice(format!("{part} {news}"));
    }

    /// Reports what has changed between two looks. While no page is open, they may be hours apart.
    fn notice(&mut self, mut news: String) {
        let gap = self.now.since(self.last_look);
        if gap > LATELY {
            news += &format!(" (at some time in the {} s before this)", gap.as_secs() + 1);
        }
        self.chronicle.report(self.now, news);
    }

    fn rules_trap(&self) -> bool {
        self.trapped.is_some_and(|at| self.now.since(at) <= LATELY)
    }

    /// By whichever part has the latest cluster state, as no director may answer.
    fn best_informed(&self) -> Option<&Status> {
        let informed = self.parts.values().filter_map(|it| it.status.as_ref());
        informed.filter(|it| it.kept_tick.is_some()).max_by_key(|it| it.kept_tick)
    }

    fn post(&mut self, cluster_state: Arc<ClusterState>) {
        self.chronicle.keep_time_by(cluster_state.schedule);
        let old = self.cluster_state.replace(cluster_state.clone());
        let Some(old) = old.filter(|old| old.version < cluster_state.version) else { return };
        for news in board::reassignments(&old.assignment, &cluster_state.assignment) {
            self.notice(news);
        }
        if old.closed != cluster_state.closed || old.venue != cluster_state.venue {
            self.changes.hurry();
        }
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
        let doors = match cluster_state.filter(|_| self.is_state_fresh) {
            Some(cluster_state) => Some((cluster_state.closed, cluster_state.overloaded)),
            None => self.best_informed().map(|status| (status.closed, status.overloaded)),
        };
        Board {
            source: Source::Live {
                closed: doors.map(|(closed, _)| closed),
                overloaded: doors.is_some_and(|(_, overloaded)| overloaded),
                may_kill,
                worst_lag_ms: lags.min_by(f64::total_cmp),
                rules_halted: config
                    .layout
                    .directors()
                    .filter_map(|it| self.parts.get(&it)?.status.as_ref()?.rules.as_ref())
                    .any(|rules| rules.is_halted),
                rules_trap: self.rules_trap(),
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

fn has_trapped(before: &Status, now: &Status) -> bool {
    now.rules.as_ref().is_some_and(|now| {
        let before = before.rules.as_ref().filter(|before| before.module == now.module);
        now.usage.traps > before.map_or(0, |before| before.usage.traps)
    })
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

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::show::{ShowHealth, Usage};
    use quayside_wire::Schedule;
    use quayside_world::Tick;

    use super::*;

    /// Looks at one director at each of these seconds, and gives the news, the earliest first.
    fn watch(looks: impl IntoIterator<Item = (u64, Option<Status>)>) -> (Watch, Vec<String>) {
        let mut watch = Watch::default();
        watch.chronicle.keep_time_by(Schedule { tick: Tick(1), starts: Time(0) });
        for (second, status) in looks {
            (watch.last_look, watch.now) = (watch.now, Time(second * 1_000_000));
            let report = status.map(|status| StatusReport { status, now: watch.now, events: Vec::new() });
            watch.read("director-0".parse().unwrap(), report);
        }
        let past = watch.chronicle.past(watch.chronicle.tick_at(watch.now));
        (watch, past.news.into_iter().rev().map(|(_, words)| words).collect())
    }

    fn ready(started: u64) -> Status {
        Status { healthy: true, ready: true, started: Time(started), ..Status::default() }
    }

    #[test]
    fn a_restart_between_two_looks_is_news_and_is_not_given_a_time_that_is_unknown() {
        let looks = [(1, 7), (2, 7), (3, 8), (4, 8), (64, 9)].map(|(at, started)| (at, Some(ready(started))));
        assert_eq!(
            watch(looks).1,
            [
                "director-0 has been started again",
                "director-0 has been started again (at some time in the 61 s before this)"
            ]
        );
    }

    #[test]
    fn rules_that_trap_are_news_once_and_a_warning_while_it_lasts() {
        let look = |second: u64| {
            let usage = Usage { traps: second.clamp(2, 4) - 2, ..Usage::default() };
            let rules = Some(ShowHealth {
                module: "m".into(),
                is_halted: false,
                usage,
                cues_held: Default::default(),
            });
            (second, Some(Status { rules, ..ready(7) }))
        };
        let warns = [2, 3, 9, 10].map(|last| watch((1..=last).map(look)).0.rules_trap());
        assert_eq!(warns, [false, true, true, false]);
        assert_eq!(watch((1..=10).map(look)).1, ["The show's rules have trapped"]);
    }

    #[test]
    fn the_doors_are_known_only_while_a_part_that_has_the_cluster_state_answers() {
        let informed = Status { kept_tick: Some(Tick(30)), closed: true, ..ready(7) };
        let closed = [Some(informed.clone()), Some(ready(8)), None].map(|last| {
            watch([(1, Some(informed.clone())), (2, last)]).0.best_informed().map(|it| it.closed)
        });
        assert_eq!(closed, [Some(true), None, None]);
    }
}
