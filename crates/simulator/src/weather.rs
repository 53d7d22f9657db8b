//! Time that shared machines lose to their hosts. It is no fault, so it excuses nothing.

use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group, MachineId};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::host::Host;
use crate::script::SETTLED;
use crate::{Script, SimRng};

/// Stalls that come again and again, from when the players are in until the show is healed.
#[derive(Clone, Debug)]
pub struct Steal {
    pub from: Tenant,
    /// How long each stall is, and the gap before it.
    pub stall_ms: Range<u64>,
    pub gap_ms: Range<u64>,
}

/// Who is not run during a stall. `Any` is drawn anew for each.
#[derive(Clone, Copy, Debug)]
pub enum Tenant {
    AnyGate,
    AnyMachine,
    /// Of any group of the log.
    AnyReplica,
    Machine(MachineId),
    Part(Address),
    /// Only that thread of the gate.
    Indexer(GateId),
}

impl Steal {
    /// As in `scenarios/noisy-neighbours.toml`.
    pub fn noisy_neighbours() -> Vec<Steal> {
        vec![
            Steal { from: Tenant::AnyGate, stall_ms: 25..27, gap_ms: 100..110 },
            Steal { from: Tenant::AnyMachine, stall_ms: 60..62, gap_ms: 300..320 },
        ]
    }

    /// One replica of the log after another stalls, for any time from a moment to most of a second.
    pub fn one_replica_at_a_time() -> Vec<Steal> {
        vec![Steal { from: Tenant::AnyReplica, stall_ms: 10..600, gap_ms: 50..150 }]
    }

    /// A gate of a full house on a shared machine. Its indexer is busy for half of the time, and the whole
    /// process loses this `share` of it, in short stalls.
    pub fn at_a_full_house(gate: GateId, share: f64) -> [Steal; 2] {
        let gap_ms = 1..(25.0 * (1.0 - share) / share) as u64;
        [
            Steal { from: Tenant::Indexer(gate), stall_ms: 5..(20.0 + 60.0 * share) as u64, gap_ms: 1..25 },
            Steal { from: Tenant::Part(Address::Gate(gate)), stall_ms: 5..20, gap_ms },
        ]
    }

    /// As on rented machines: two lose half of their time, and a third of all lose a tenth.
    pub fn rented(machines: u16, longest_ms: u64, seed: u64) -> Vec<Steal> {
        let rng = &mut SimRng::seed_from_u64(seed);
        let losers = rand::seq::index::sample(rng, machines.into(), usize::from(2 + machines / 3));
        let steal = |(nth, machine)| Steal {
            from: Tenant::Machine(MachineId(machine as u16)),
            stall_ms: 1..longest_ms,
            gap_ms: if nth < 2 { 1..longest_ms } else { 1..longest_ms * 37 / 4 },
        };
        losers.into_iter().enumerate().map(steal).collect()
    }
}

/// When one process is not run, in order of onset.
#[derive(Debug, Default)]
pub struct Stolen(Vec<Range<Duration>>);

impl Stolen {
    /// Every host draws all of the show's stalls, from a generator of their own, and keeps those that strike it, and those that strike only its indexer.
    pub fn from(host: &Host, script: &Script) -> [Stolen; 2] {
        let (rng, mut stalls) = (&mut SimRng::seed_from_u64(script.seed.rotate_left(17)), [vec![], vec![]]);
        let draw = |ms: &Range<u64>, rng: &mut SimRng| {
            Duration::from_micros(rng.random_range(1000 * ms.start..1000 * ms.end))
        };
        let groups = script.layout.shards().map(Group::Shard).chain([Group::Control]);
        let replicas = Vec::from_iter(groups.flat_map(|group| script.layout.replicas_of(group)));
        for steal in &script.weather {
            let mut onset = SETTLED + draw(&steal.gap_ms, rng);
            while onset < script.length {
                let end = onset + draw(&steal.stall_ms, rng);
                let strikes = match steal.from {
                    Tenant::AnyGate => {
                        host.address == Address::Gate(GateId(rng.random_range(0..script.gates)))
                    }
                    Tenant::AnyMachine => host.machine == MachineId(rng.random_range(0..script.machines)),
                    Tenant::AnyReplica => replicas.choose(rng) == Some(&host.address),
                    Tenant::Machine(machine) => host.machine == machine,
                    Tenant::Part(part) => host.address == part,
                    Tenant::Indexer(gate) => host.address == Address::Gate(gate),
                };
                stalls[usize::from(matches!(steal.from, Tenant::Indexer(_)))]
                    .extend(strikes.then_some(onset..end));
                onset = end + draw(&steal.gap_ms, rng);
            }
        }
        stalls.map(Stolen::in_order)
    }

    /// A thread that loses this `share` of its time. A machine that loses more does so in longer stalls.
    pub fn at_random(share: f64, during: Range<Duration>, rng: &mut SimRng) -> Stolen {
        let usual = Duration::from_secs_f64((0.7 + 16.0 * share) / 1000.0);
        let mut about = |mean: Duration| mean.mul_f64(-(1.0 - rng.random::<f64>()).ln());
        let (mut stalls, mut end) = (Vec::new(), during.start);
        while share > 0.0 && end < during.end {
            let onset = end + about(usual.mul_f64((1.0 - share) / share));
            end = onset + about(usual);
            stalls.push(onset..end);
        }
        Stolen::in_order(stalls)
    }

    pub fn add(&mut self, stall: Range<Duration>) {
        self.add_all(Stolen(vec![stall]));
    }

    pub fn add_all(&mut self, more: Stolen) {
        *self = Stolen::in_order(self.0.drain(..).chain(more.0).collect());
    }

    fn in_order(mut stalls: Vec<Range<Duration>>) -> Stolen {
        stalls.sort_by_key(|stall| stall.start);
        stalls.dedup_by(|next, last| {
            let overlaps = next.start <= last.end;
            last.end = if overlaps { last.end.max(next.end) } else { last.end };
            overlaps
        });
        Stolen(stalls)
    }

    /// The first moment from `at` on that is not stolen.
    pub fn next_free(&self, at: Duration) -> Duration {
        let stall = self.0.get(self.0.partition_point(|stall| stall.end <= at));
        stall.filter(|stall| stall.contains(&at)).map_or(at, |stall| stall.end)
    }

    /// When so much `work` ends that could begin `at`.
    pub fn after(&self, at: Duration, work: Duration) -> Duration {
        let mut end = at + work;
        for stall in &self.0[self.0.partition_point(|stall| stall.end <= at)..] {
            if stall.start > end {
                break;
            }
            end += stall.end - stall.start.max(at);
        }
        end
    }
}
