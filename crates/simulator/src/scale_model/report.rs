//! What a span of a model's run came to.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::{AddAssign, Range};
use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::{Address, Event};
use quayside_wire::{FINAL_WITHIN, Schedule, TICK, Time};
use quayside_world::Tick;

use super::Model;
use super::gate::partners;
use super::process::Process;
use super::showing::Passes;
use crate::event_queue::true_time;

/// A gate's partners step in so long after they have had a tick.
const COVERED_AFTER: Duration = Duration::from_millis(25);
/// A span tells of the ticks that are this old during it, so that there is time to see them be late.
const JUDGED_AFTER: Duration = FINAL_WITHIN.saturating_add(TICK.saturating_mul(2));

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Traffic {
    pub messages: u64,
    pub writes: u64,
    pub bytes: u64,
}

/// In order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spread(Vec<Duration>);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    pub span: Duration,
    pub lots: usize,
    /// From a tick's start until: each shard has sealed it, two lanes of each lot have stepped it, a director has announced
    /// it, each gate has heard that, and each has its scenes. A gate's partners cover for it.
    pub sealed: Spread,
    pub stepped: Spread,
    pub announced: Spread,
    pub heard: Spread,
    pub whole: Spread,
    /// From a tick's start until a gate has its provisional view.
    pub predicted: Spread,
    /// From an input's arrival at a gate until its thread has the answer, and until a view there shows it.
    pub answers: Spread,
    pub shown: Spread,
    pub answered: u64,
    pub accepted: u64,
    /// Between machines, by kind.
    pub sent: BTreeMap<&'static str, Traffic>,
    /// Of the log's machines, the sim nodes' and the gates': the most that one's interface was busy, and its writes.
    pub busiest: [(Duration, u64); 3],
    /// By kind of part: the time of all threads, and of the busiest part's own.
    pub spent: BTreeMap<&'static str, [Duration; 2]>,
    /// The most gates that a shard's replica has had inputs from.
    pub gates_of_a_replica: usize,
    /// The sim nodes' machines on which an owner has stepped, and on which any lane has.
    pub machines_at_work: [BTreeSet<usize>; 2],
    /// How often each happened.
    pub upsets: BTreeMap<&'static str, u32>,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, more: Traffic) {
        self.messages += more.messages;
        self.writes += more.writes;
        self.bytes += more.bytes;
    }
}

impl FromIterator<Duration> for Spread {
    fn from_iter<I: IntoIterator<Item = Duration>>(times: I) -> Spread {
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        Spread(times)
    }
}

impl Spread {
    pub fn at(&self, percent: usize) -> Duration {
        self.0.get(self.0.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    }
}

impl Report {
    pub fn late_ticks(&self) -> usize {
        self.heard.0.iter().filter(|&&lag| lag > FINAL_WITHIN).count()
    }

    pub fn all_sent(&self) -> Traffic {
        let mut all = Traffic::default();
        self.sent.values().for_each(|&more| all += more);
        all
    }

    pub(super) fn of(model: &Model, span: Range<Duration>) -> Report {
        let busiest = |machines: Range<usize>| {
            let counts = model.interfaces[machines].iter().map(|it| (it.counts.busy, it.counts.writes));
            counts.max().unwrap_or_default()
        };
        let mut report = Report {
            span: span.end - span.start,
            lots: model.lots,
            busiest: model.plan.machines_by_kind().map(busiest),
            ..Report::default()
        };
        model.processes.iter().for_each(|process| report.count(process, &span));
        let gates = || model.processes.iter().filter_map(Process::gate);
        report.answers = gates().flat_map(|gate| gate.seen.answers.waits.iter().copied()).collect();
        let passes = Passes::of_all(model.processes.iter().filter_map(Process::passes));
        let until = true_time(span.end) - FINAL_WITHIN;
        report.shown = gates().flat_map(|gate| gate.seen.showing.waits(&passes, until)).collect();
        if let Some(schedule) = gates().find_map(|gate| gate.schedule) {
            report.time_ticks(model, schedule, span);
        }
        report
    }

    fn count(&mut self, process: &Process, span: &Range<Duration>) {
        let events = || process.events.iter().filter(|(at, _)| span.contains(at)).map(|(_, event)| event);
        let kind = match process.me {
            Address::Log(Group::Control, _) => "control group",
            Address::Log(..) if events().any(|it| matches!(it, Event::Sealed { .. })) => "shards' leaders",
            Address::Log(..) => "their followers",
            Address::Sim(_) => "sim nodes",
            Address::Director(_) => "directors",
            Address::Archive(_) => "archives",
            Address::Gate(_) => "gates' backends",
        };
        let ([all, most], [own, by_workers]) = (self.spent.entry(kind).or_default(), process.counts.spent);
        (*all, *most) = (*all + own + by_workers, own.max(*most));
        process.counts.sent.iter().for_each(|(kind, &more)| *self.sent.entry(kind).or_default() += more);
        if let Some(gate) = process.gate() {
            self.answered += gate.seen.answers.all;
            self.accepted += gate.seen.answers.accepted;
        }
        self.gates_of_a_replica = self.gates_of_a_replica.max(process.counts.submitters.len());
        for event in events() {
            if let &Event::Stepped { owner, .. } = event {
                self.machines_at_work[0].extend(owner.then_some(process.machine));
                self.machines_at_work[1].insert(process.machine);
            }
        }
        let upset = |event: &Event| match event {
            Event::Restored { .. } => Some("lanes started"),
            Event::Leads(true) => Some("elections"),
            Event::Overloaded(true) => Some("overloads"),
            Event::Alarm { .. } => Some("ALARMS"),
            _ => None,
        };
        events().filter_map(upset).for_each(|upset| *self.upsets.entry(upset).or_default() += 1);
    }

    fn time_ticks(&mut self, model: &Model, schedule: Schedule, span: Range<Duration>) {
        let [first, last] = [span.start, span.end].map(|at| schedule.tick_at(true_time(at) - JUDGED_AFTER));
        let (ticks, never) = (|| first.next().through(last), true_time(span.end));
        let spread =
            |of: &dyn Fn(Tick) -> Time| ticks().map(|it| of(it).since(schedule.start_of(it))).collect();

        // For each stage, who must reach it, and when each of its parts did.
        let mut stages: [BTreeMap<Tick, BTreeMap<usize, Vec<Time>>>; 4] = Default::default();
        for (me, (at, event)) in
            model.processes.iter().flat_map(|it| it.events.iter().map(|event| (it.me, event)))
        {
            let (stage, tick, who) = match (me, event) {
                (Address::Log(Group::Shard(shard), _), &Event::Sealed { tick }) => (0, tick, shard.index()),
                (_, &Event::Stepped { tick, lot, .. }) => (1, tick, lot.index()),
                (_, &Event::Announced { tick, .. }) => (2, tick, 0),
                (Address::Gate(gate), &Event::HeardFinal { tick, .. }) => (3, tick, gate.index()),
                _ => continue,
            };
            let times = stages[stage].entry(tick).or_default().entry(who).or_default();
            times.insert(times.partition_point(|&it| it < true_time(*at)), true_time(*at));
        }
        let reached = |stage: usize, nth: usize, tick| {
            let each = stages[stage].get(&tick).into_iter().flat_map(BTreeMap::values);
            each.map(|times| times.get(nth).copied().unwrap_or(never)).max().unwrap_or(never)
        };
        self.sealed = spread(&|tick| reached(0, 0, tick));
        self.stepped = spread(&|tick| reached(1, 1, tick));
        self.announced = spread(&|tick| reached(2, 0, tick));

        let gates =
            Vec::from_iter(model.processes.iter().filter_map(|it| Some((it.paused_until, it.gate()?))));
        let partners = partners(&model.plan);
        let is_running = |gate: &usize, tick| true_time(gates[*gate].0) <= schedule.start_of(tick);
        let at_the_last_gate = |when: &dyn Fn(usize, Tick) -> Option<Time>| {
            spread(&|tick| {
                let when = |gate| when(gate, tick).unwrap_or(never);
                let covered = |gate: usize| {
                    let partners = partners[gate].into_iter().filter(|it| is_running(it, tick));
                    partners.map(when).max().map_or(never, |last| last + COVERED_AFTER)
                };
                let running = (0..gates.len()).filter(|it| is_running(it, tick));
                running.map(|gate| when(gate).min(covered(gate))).max().unwrap_or(never)
            })
        };
        self.heard = at_the_last_gate(&|gate, tick| stages[3].get(&tick)?.get(&gate)?.first().copied());
        self.whole = at_the_last_gate(&|gate, tick| gates[gate].1.seen.whole.get(&tick).copied());
        let views = gates.iter().flat_map(|(_, gate)| gate.seen.predicted.range(first.next()..));
        self.predicted = views.map(|(&tick, at)| at.since(schedule.start_of(tick))).collect();
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        [50, 90, 99, 100].into_iter().try_for_each(|it| write!(f, "{:8.1}", self.at(it).as_secs_f64() * 1e3))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, share) = (self.span.as_secs_f64(), |time: Duration| time.div_duration_f64(self.span));
        writeln!(
            f,
            "{} of {} ticks were late, with {} lots",
            self.late_ticks(),
            self.heard.0.len(),
            self.lots
        )?;
        let accepted = 100.0 * self.accepted as f64 / self.answered.max(1) as f64;
        writeln!(f, "{:.0} answers a second, {accepted:.2}% accepted", self.answered as f64 / seconds)?;
        self.upsets.iter().try_for_each(|(upset, count)| writeln!(f, "{count} {upset}"))?;

        writeln!(f, "\n{:24}  median     p90     p99   worst", "ms")?;
        for (name, spread) in [
            ("sealed", &self.sealed),
            ("stepped", &self.stepped),
            ("announced", &self.announced),
            ("at the last gate", &self.heard),
            ("with its scenes", &self.whole),
            ("provisional view", &self.predicted),
            ("answer", &self.answers),
            ("input in a view", &self.shown),
        ] {
            writeln!(f, "{name:24}{spread}")?;
        }

        writeln!(f, "\n{:24}  busy %  writes", "busiest machine")?;
        for (kind, (busy, writes)) in ["log", "sim", "gate"].into_iter().zip(self.busiest) {
            writeln!(f, "{kind:24}{:8.0}{:8.0}", 100.0 * share(busy), writes as f64 / seconds)?;
        }

        writeln!(f, "\n{:24}     all busiest", "cores")?;
        writeln!(f, "{:24}{:8.1}", "all parts", share(self.spent.values().map(|it| it[0]).sum()))?;
        for (kind, &[all, most]) in &self.spent {
            writeln!(f, "{kind:24}{:8.1}{:8.2}", share(all), share(most))?;
        }

        writeln!(f, "\n{:24}messages  writes      MB", "a second")?;
        let mut kinds = Vec::from_iter(self.sent.iter().map(|(&kind, &sent)| (kind, sent)));
        kinds.sort_by_key(|(_, sent)| std::cmp::Reverse(sent.messages));
        kinds.insert(0, ("all kinds", self.all_sent()));
        kinds.into_iter().try_for_each(|(kind, Traffic { messages, writes, bytes })| {
            let [messages, writes, bytes] = [messages, writes, bytes].map(|count| count as f64 / seconds);
            writeln!(f, "{kind:24}{messages:8.0}{writes:8.0}{:8.1}", bytes / 1e6)
        })
    }
}
