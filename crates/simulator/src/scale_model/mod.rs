//! The cluster behind the players' port, at any size, on a few cores.
//!
//! Replicas, sim nodes, directors, archives, and gates' backends, relays and indexers are the real ones. They run in a
//! virtual time that follows their real processor time. Sockets, syncs, each machine's network and the time that it loses to
//! its host are modelled. Frontends and players are not: see `docs/scale-model.md`.

mod costs;
mod crowd;
mod gate;
mod hollow;
mod network;
mod parts;
mod plan;
mod process;
mod report;
mod showing;

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ShardId;
use rand::SeedableRng;
use rayon::prelude::*;

use self::costs::Costs;
use self::crowd::Crowd;
use self::network::{Interface, Packet};
use self::parts::Opening;
pub use self::plan::Plan;
use self::process::Process;
pub use self::report::{Report, Spread, Traffic};
use crate::SimRng;
use crate::weather::Stolen;

/// Elections and the first assignment come first, with no inputs and no costs.
const OPENS_FOR: Duration = Duration::from_millis(1500);
/// Parts learn what is usual, so costs then come on in steps.
const RAMP: (u32, Duration) = (5, Duration::from_millis(300));
/// From one of a shard's bad spells to its next.
const SPELL_EVERY: Duration = Duration::from_millis(3500);
/// The longest that a model can run after that.
pub const LONGEST_RUN: Duration = Duration::from_secs(60);

fn stalls_of_a_thread(plan: &Plan, machine: usize, rng: &mut SimRng) -> Stolen {
    let during = OPENS_FOR + RAMP.1..OPENS_FOR + RAMP.0 * RAMP.1 + LONGEST_RUN;
    Stolen::at_random(plan.share_lost_by(machine), during, &mut SimRng::from_rng(rng))
}

pub struct Model {
    plan: Plan,
    lots: usize,
    now: Duration,
    processes: Vec<Process>,
    /// Where each part is in `processes`.
    slots: BTreeMap<Address, usize>,
    /// By machine.
    interfaces: Vec<Interface>,
}

impl Model {
    /// A cluster whose crowd is in and playing.
    pub fn open(plan: &Plan) -> Model {
        let crowd = Crowd::of(plan.players as usize, plan.sizing());
        let (opening, rng) = (Opening::new(plan, &crowd), &mut SimRng::seed_from_u64(plan.seed));
        let stolen = |machine: usize, rng: &mut SimRng| stalls_of_a_thread(plan, machine, rng);
        let interfaces = (0..plan.machines()).map(|machine| Interface::new(stolen(machine, rng))).collect();
        let start = |me| {
            let machine = plan.machine_of(me);
            let threads = [stolen(machine, rng), stolen(machine, rng)];
            Process::new(me, machine, opening.start(me, rng), threads, SimRng::from_rng(rng))
        };
        let mut model = Model {
            plan: plan.clone(),
            lots: crowd.lots.len(),
            now: Duration::ZERO,
            processes: plan.parts().map(start).collect(),
            slots: plan.parts().zip(0..).collect(),
            interfaces,
        };
        model.advance(OPENS_FOR, &Costs::of(plan, 0.0));
        let gates = model.processes.iter_mut().filter_map(Process::gate_mut);
        gates.for_each(|gate| gate.play(plan.inputs_a_second));
        (1..=RAMP.0)
            .for_each(|nth| model.advance(RAMP.1, &Costs::of(plan, f64::from(nth) / f64::from(RAMP.0))));
        model
    }

    /// From now on nothing runs on this machine for so long.
    pub fn pause(&mut self, machine: usize, lasts: Duration) {
        let pause = self.now..self.now + lasts;
        self.interfaces[machine].stolen.add(pause.clone());
        self.processes.iter_mut().filter(|it| it.machine == machine).for_each(|it| it.pause(pause.clone()));
    }

    fn begin_spell(&mut self, shard: ShardId) {
        let Some(machine) = self.processes.iter().find(|it| it.leads(shard)).map(|it| it.machine) else {
            return;
        };
        let during = self.now..self.now + Duration::from_millis(self.plan.spell_ms.into());
        if self.plan.spell_percent == 100 {
            return self.pause(machine, during.end - during.start);
        }
        let rng = &mut SimRng::seed_from_u64(self.plan.seed ^ self.now.as_micros() as u64);
        let on_it = self.processes.iter_mut().filter(|it| it.machine == machine);
        for stolen in on_it.flat_map(|it| &mut it.stolen).chain([&mut self.interfaces[machine].stolen]) {
            stolen.add_all(Stolen::at_random(
                f64::from(self.plan.spell_percent) / 100.0,
                during.clone(),
                rng,
            ));
        }
    }

    /// Runs on, and tells of that span alone.
    pub fn run_for(&mut self, span: Duration) -> Report {
        self.processes.iter_mut().for_each(Process::reset_counts);
        self.interfaces.iter_mut().for_each(|it| it.counts = Default::default());
        let from = self.now;
        let mut shards = Vec::from_iter(self.plan.layout().shards()).into_iter().cycle();
        while self.plan.spell_ms > 0 && self.now < from + span {
            self.begin_spell(shards.next().expect("there is a shard"));
            let until_the_next = (SPELL_EVERY / u32::from(self.plan.shards)).min(from + span - self.now);
            self.advance(until_the_next, &Costs::of(&self.plan, 1.0));
        }
        self.advance(from + span - self.now, &Costs::of(&self.plan, 1.0));
        Report::of(self, from..self.now)
    }

    /// Nothing arrives sooner than a leg after it was sent, so the turns that begin within one are independent.
    fn advance(&mut self, span: Duration, costs: &Costs) {
        let until = self.now + span;
        while self.now < until {
            let end = until.min(self.now + costs.leg);
            let due = Vec::from_iter(self.processes.iter_mut().filter(|it| it.next_turn() < end));
            let run = |process: &mut Process| (process.machine, process.run_until(end, costs, &self.plan));
            let mut sent = Vec::new();
            due.into_par_iter().with_max_len(1).map(run).collect_into_vec(&mut sent);
            let mut passed = Vec::new();
            for (machine, packets) in sent {
                for packet in packets {
                    let is_local = self.plan.machine_of(packet.to) == machine;
                    passed.push(((!is_local).then_some(machine), packet));
                }
            }
            for (machine, interface) in self.interfaces.iter_mut().enumerate() {
                interface.serve(end, costs, |packet| {
                    passed.push((Some(self.plan.machine_of(packet.to)).filter(|&to| to != machine), packet))
                });
            }
            for (interface, packet) in passed {
                let packet = Packet { at: packet.at + costs.leg, ..packet };
                match interface {
                    Some(machine) => self.interfaces[machine].take(packet),
                    None => self.processes[self.slots[&packet.to]].take(packet),
                }
            }
            self.now = end;
        }
    }
}
