//! P4 and P7, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group, ShardId};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Lane, Scene};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{FINAL_WITHIN, Schedule, Time};
use quayside_world::Tick;

use super::{Breach, Summary, promise};
use crate::event_queue::true_time;
use crate::script::SETTLED;
use crate::{FaultProfile, Script};

const RECOVERY: Duration = Duration::from_secs(2);
/// By now every process has started. Ticks of the empty venue before that are not timed.
const OPEN: Duration = Duration::from_millis(1500);

/// For each tick of the show itself, from its start until the last gate heard of it.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Lags(pub Vec<Duration>);

impl fmt::Debug for Lags {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ticks, the worst {:?}", self.0.len(), self.0.iter().max())
    }
}

/// How long after a tick's start every shard's leader had sealed it, a director had announced it, and every gate had heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passage {
    pub tick: Tick,
    pub sealed: Duration,
    pub announced: Duration,
    pub heard: Duration,
    /// And when every lot had predicted it, or a later tick.
    pub predicted: Duration,
    /// When the median gate had been brought every lot's provisional scene of it or a later tick, and every final one.
    pub scenes: [Duration; 2],
}

#[derive(Default)]
pub struct Deadlines {
    /// By the tick from which each holds.
    schedules: BTreeMap<Tick, Schedule>,
    /// When each gate first heard of each tick.
    heard: BTreeMap<Address, BTreeMap<Tick, Duration>>,
    sealed: BTreeMap<ShardId, BTreeMap<Tick, Duration>>,
    announced: BTreeMap<Tick, Duration>,
    predicted: BTreeMap<LotId, BTreeMap<Tick, Duration>>,
    empty_passes: BTreeSet<(LotId, Tick)>,
    scenes: BTreeMap<(Lane, Address), BTreeMap<LotId, BTreeMap<Tick, Duration>>>,
    faults: BTreeMap<usize, Outage>,
}

struct Outage {
    struck: Duration,
    undone: Duration,
    victims: BTreeSet<Address>,
}

impl Outage {
    fn is_felt(&self, at: Duration) -> bool {
        (self.struck.saturating_sub(FINAL_WITHIN)..self.undone.saturating_add(RECOVERY)).contains(&at)
    }
}

impl Deadlines {
    pub fn schedule(&mut self, tick_events: &TickEvents) {
        self.schedules.extend(tick_events.schedule.map(|schedule| (tick_events.tick, schedule)));
    }

    pub fn schedule_of(&self, tick: Tick) -> Option<Schedule> {
        self.schedules.range(..=tick).next_back().map(|(_, &schedule)| schedule)
    }

    pub fn sealed(&mut self, now: Duration, replica: Address, tick: Tick) {
        if let Address::Log(Group::Shard(shard), _) = replica {
            self.sealed.entry(shard).or_default().entry(tick).or_insert(now);
        }
    }

    pub fn announced(&mut self, now: Duration, tick: Tick) {
        self.announced.entry(tick).or_insert(now);
    }

    pub fn predicted(&mut self, now: Duration, lot: LotId, frame: Tick, is_empty: bool) {
        self.empty_passes.extend(is_empty.then_some((lot, frame)));
        self.predicted.entry(lot).or_default().entry(frame).or_insert(now);
    }

    pub fn brought(&mut self, now: Duration, gate: Address, scene: &Scene) {
        let lots = self.scenes.entry((scene.lane, gate)).or_default();
        // Nobody waits for a lot that is empty.
        let came = if scene.delta.is_empty() { Duration::ZERO } else { now };
        lots.entry(scene.lot).or_default().entry(scene.tick).or_insert(came);
    }

    fn passages(&self, script: &Script) -> Vec<Passage> {
        let passage = |tick| {
            let starts = self.schedule_of(tick)?.start_of(tick).since(true_time(Duration::ZERO));
            let reached = |ticks: &BTreeMap<Tick, Duration>| {
                ticks.range(tick..).next().map_or(Duration::MAX, |(_, at)| at.saturating_sub(starts))
            };
            let (sealed, announced) = (self.sealed.values().map(reached).max()?, reached(&self.announced));
            let heard = self.heard.values().map(reached).max()?;
            // A lot that is empty for long has no passes.
            let has_passes = |frames: &&BTreeMap<Tick, Duration>| {
                [tick - 15..tick, tick..tick + 15]
                    .into_iter()
                    .all(|ticks| frames.range(ticks).next().is_some())
            };
            // Nor is one late that has stopped them for a moment, with nobody in its last.
            let rests = |lot: LotId, frames: &BTreeMap<Tick, Duration>| {
                let last = frames.range(..=tick).next_back();
                last.is_some_and(|(&last, _)| last < tick && self.empty_passes.contains(&(lot, last)))
            };
            let at_work = self.predicted.iter().filter(|&(&lot, frames)| !rests(lot, frames)).map(|it| it.1);
            let predicted = at_work.filter(has_passes).map(reached).max().unwrap_or_default();
            let scenes = [Lane::Provisional, Lane::Final].map(|lane| {
                let gates = self.scenes.iter().filter(|((of, _), _)| *of == lane).map(|(_, lots)| lots);
                let mut times = Vec::from_iter(
                    gates.flat_map(|lots| lots.values().filter(has_passes).map(reached).max()),
                );
                times.sort();
                times.get(times.len() / 2).copied().unwrap_or_default()
            });
            // Followers hand out a seal that their leader has stalled before noting.
            let passage =
                Passage { tick, sealed: sealed.min(announced), announced, heard, predicted, scenes };
            (SETTLED..script.length).contains(&starts).then_some(passage)
        };
        Tick(1).through(self.last_final()).filter_map(passage).collect()
    }

    pub fn heard(&mut self, now: Duration, gate: Address, tick: Tick) {
        self.heard.entry(gate).or_default().entry(tick).or_insert(now);
    }

    pub fn heard_by(&self, gate: Address, tick: Tick) -> Option<Duration> {
        self.heard.get(&gate)?.get(&tick).copied()
    }

    pub fn struck(&mut self, now: Duration, index: usize, victims: BTreeSet<Address>) {
        self.faults.insert(index, Outage { struck: now, undone: Duration::MAX, victims });
    }

    pub fn undone(&mut self, now: Duration, index: usize) {
        self.faults.get_mut(&index).expect("it struck").undone = now;
    }

    pub fn last_final(&self) -> Tick {
        self.heard.values().filter_map(|heard| heard.keys().next_back()).max().copied().unwrap_or_default()
    }

    /// A storm can set the venue's clock wrong, so this goes by pace: a gate that is up to date has heard of
    /// one tick in each of the last few ticks' time.
    pub fn lagging_gate(&self, now: Duration, gates: u16) -> Option<Address> {
        const TICKS: usize = 15;
        let steady = Duration::from_millis(400)..Duration::from_millis(620);
        (0..gates).map(|gate| Address::Gate(GateId(gate))).find(|gate| {
            let earlier = self.heard.get(gate).and_then(|heard| heard.values().nth_back(TICKS));
            earlier.is_none_or(|&earlier| !steady.contains(&(now - earlier)))
        })
    }

    pub fn verdict(&self, script: &Script, summary: &mut Summary) -> Result<(), Breach> {
        summary.ticks = self.last_final().0;
        summary.schedule_restarts = self.schedules.len() as u64 - 1;
        let gaps = self.heard.values().flat_map(|heard| heard.values().zip(heard.values().skip(1)));
        summary.longest_standstill =
            gaps.map(|(&one, next)| next.saturating_sub(one)).max().unwrap_or_default();
        let since_start = |time: Time| time.since(true_time(Duration::ZERO));
        let lag = |tick| {
            let starts = since_start(self.schedule_of(tick)?.start_of(tick));
            let heard = self.heard.values().filter_map(|heard| heard.get(&tick)).max()?;
            (OPEN..script.length).contains(&starts).then(|| heard.saturating_sub(starts))
        };
        summary.lags = Lags(Tick(1).through(self.last_final()).filter_map(lag).collect());
        if !script.weather.is_empty() {
            summary.passages = self.passages(script);
        }
        if script.profile == FaultProfile::Storm {
            return Ok(());
        }
        promise!(4, self.schedules.len() == 1, "the schedule restarted, though no majority was lost");
        for tick in Tick(1).through(self.last_final() - 3) {
            let starts = since_start(self.schedule_of(tick).expect("tick 1 has a schedule").start_of(tick));
            let gates = (0..script.gates).map(|gate| Address::Gate(GateId(gate)));
            let heard = gates.filter(|gate| !self.is_out(gate, starts)).map(|gate| {
                let later = self.heard.get(&gate).and_then(|heard| heard.range(tick..).next());
                later.map_or(Duration::MAX, |(_, &at)| at)
            });
            let Some(heard) = heard.max().filter(|_| starts >= OPEN) else { continue };
            let lag = heard.saturating_sub(starts);
            summary.worst_lag = summary.worst_lag.max(lag);
            if lag > FINAL_WITHIN {
                summary.late_ticks += 1;
                let excuses = |fault: &Outage| {
                    fault.struck <= starts + FINAL_WITHIN && heard <= fault.struck + RECOVERY
                };
                promise!(
                    4,
                    script.profile != FaultProfile::Calm,
                    "tick {tick}, of {starts:.3?}, took {lag:.3?}"
                );
                promise!(
                    7,
                    self.faults.values().any(excuses),
                    "tick {tick}, of {starts:.3?}, took {lag:.3?}"
                );
            }
        }
        Ok(())
    }

    /// Whether a fault may have cost an input that reached its gate at this time.
    pub fn is_troubled(&self, at: Duration) -> bool {
        self.faults.values().any(|fault| fault.is_felt(at))
    }

    /// Whether a part is about to be, or has lately been, the victim of a fault that `counts`.
    pub fn is_harmed(&self, part: &Address, at: Duration, counts: impl Fn(usize) -> bool) -> bool {
        self.faults
            .iter()
            .any(|(&index, fault)| counts(index) && fault.victims.contains(part) && fault.is_felt(at))
    }

    /// A gate that is itself a victim hears nothing in time, and its players go elsewhere.
    pub fn is_out(&self, gate: &Address, tick_starts: Duration) -> bool {
        self.is_harmed(gate, tick_starts, |_| true)
    }
}
