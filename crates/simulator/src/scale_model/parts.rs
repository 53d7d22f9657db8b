//! The logic of each part, with its workers.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_archive::{Archive, Upload};
use quayside_cluster::protocol::address::{MachineId, ReplicaId};
use quayside_cluster::protocol::lineage::{Lineage, StartId, WorldId};
use quayside_cluster::{Address, Message, Outbox, Part, Worker};
use quayside_consensus::Disk as _;
use quayside_director::Director;
use quayside_gate::Identity;
use quayside_log::{self as log, Genesis, MemoryDisk, Replica, Residents, Settings};
use quayside_placement::Planner;
use quayside_sim::{Rollback, Sim};
use quayside_wire::{PlayerId, TicketIssuer, Time};
use quayside_world::{BodyId, Tick};
use rand::RngExt;

use super::gate::{Seat, StandIn, seats};
use super::showing::Passes;
use super::{Costs, Crowd, Plan, stalls_of_a_thread};
use crate::SimRng;
use crate::disks::{Disk, Store};
use crate::event_queue::true_time;
use crate::network::up_to;
use crate::weather::Stolen;

/// So tick 600, with its register and its snapshot, comes about a second into what is measured.
const FIRST_TICK: Tick = Tick(480);
const ARCHIVES_JOB: Duration = Duration::from_millis(5);

#[allow(clippy::large_enum_variant, reason = "there is one to a process, and it is never moved")]
pub enum Logic {
    Log(Timed<Replica>, MemoryDisk),
    Sim(Timed<Sim>, Rollback, Passes),
    Director(Timed<Director>, Planner),
    Archive(Timed<Archive>, Disk, Option<std::sync::Arc<Upload>>),
    Gate(StandIn),
}

/// A part whose jobs are done as they begin, to learn how long they take.
pub struct Timed<P: Part> {
    pub part: P,
    /// With when each is over.
    done: Vec<(Duration, P::Done)>,
    workers_free: BTreeMap<usize, Duration>,
}

/// What one turn is given, and what it leaves.
pub struct Turn<'a> {
    pub at: Duration,
    pub inbox: Vec<(Address, Message)>,
    pub costs: &'a Costs,
    pub workers_stolen: &'a Stolen,
    pub out: Outbox<()>,
    /// By the part's own thread, and by its workers.
    pub spent: [Duration; 2],
}

impl Logic {
    /// Returns when it next wants one.
    pub fn turn(&mut self, turn: &mut Turn, rng: &mut SimRng) -> Time {
        let costs = turn.costs;
        match self {
            Logic::Log(replica, disk) => replica.turn(turn, |job| {
                let syncs = matches!(
                    job,
                    log::Job::Write(_) | log::Job::SaveMarks { .. } | log::Job::SaveTail { .. }
                );
                (disk.work(job), (costs.sync / 3 + up_to(costs.sync * 2 / 3, rng)) * syncs.into())
            }),
            Logic::Sim(sim, rollback, passes) => sim.turn(turn, |job| {
                passes.note(&job);
                (rollback.work(job), costs.pass)
            }),
            Logic::Director(director, planner) => {
                director.turn(turn, |job| (planner.work(job), Duration::ZERO))
            }
            // The store keeps nothing.
            Logic::Archive(archive, disk, upload) => {
                archive.turn(turn, |job| (disk.archive(job, upload, &mut Store::default()), ARCHIVES_JOB))
            }
            Logic::Gate(gate) => gate.turn(turn),
        }
    }

    pub fn is_pressed(&self) -> bool {
        matches!(self, Logic::Log(replica, _) if replica.part.is_pressed())
    }
}

impl<P: Part> Timed<P> {
    fn new(part: P) -> Timed<P> {
        Timed { part, done: Vec::new(), workers_free: BTreeMap::new() }
    }

    /// `work` also says how much longer the job takes, as it waits for a disk.
    fn turn(&mut self, turn: &mut Turn, mut work: impl FnMut(P::Job) -> (P::Done, Duration)) -> Time {
        let (now, mut out) = (true_time(turn.at), Outbox::default());
        let ((), hearing) = turn.costs.time(|| {
            turn.inbox.drain(..).for_each(|(from, message)| self.part.handle(now, from, message, &mut out));
            let ended = self.done.extract_if(.., |(ends, _)| *ends <= turn.at);
            ended.for_each(|(_, done)| self.part.finish(now, done, &mut out));
        });
        let ((), waking) = turn.costs.time(|| self.part.wake(now + hearing, &mut out));
        self.part.worked(waking);
        turn.spent[0] = hearing + waking;
        for job in out.jobs {
            let free = self.workers_free.entry(P::worker_of(&job)).or_default();
            let ((done, waits), takes) = turn.costs.time(|| work(job));
            *free = turn.workers_stolen.after((turn.at + turn.spent[0]).max(*free), takes + waits);
            turn.spent[1] += takes;
            self.done.push((*free, done));
        }
        (turn.out.messages, turn.out.events) = (out.messages, out.events);
        // Rounded up to the clock's microsecond, or the part would be woken just before its job is over.
        let ends = self.done.iter().map(|&(ends, _)| true_time(ends) + Duration::from_micros(1));
        ends.fold(self.part.next_wake(), Time::min)
    }
}

/// What every part starts from: a generation that opens with the crowd in place.
pub struct Opening<'a> {
    plan: &'a Plan,
    genesis: Genesis,
    /// By gate.
    seats: Vec<Vec<Seat>>,
}

impl Opening<'_> {
    pub fn new<'a>(plan: &'a Plan, crowd: &Crowd) -> Opening<'a> {
        let residents = Residents {
            players: crowd.fans.iter().map(|fan| (fan.body, PlayerId(fan.draw(0)))).collect(),
            last_body: BodyId(plan.players),
            ..Residents::default()
        };
        let (digest, link, legacy) = Default::default();
        let full_checkpoint =
            Genesis::full_checkpoint(FIRST_TICK, digest, crowd.venue.clone(), crowd.lots.clone());
        let lineage = Lineage::of_generation(WorldId(1), 2, StartId(1));
        let genesis = Genesis { lineage, full_checkpoint, link, residents, legacy };
        Opening { plan, genesis, seats: seats(&crowd.fans, plan) }
    }

    pub fn start(&self, me: Address, rng: &mut SimRng) -> Logic {
        let (layout, machine) = (self.plan.layout(), self.plan.machine_of(me));
        let (machine, zone) = (MachineId(machine as u16), Plan::zone_of(machine));
        match me {
            Address::Log(group, replica) => {
                let mut disk = MemoryDisk::default();
                let first = self.genesis.first_write(layout, group, true_time(Duration::ZERO));
                disk.write(&first).expect("it is not full");
                // Groups that share their machines are led from different ones.
                let turn = Plan::team_of(group)
                    / usize::from(self.plan.log_machines / u16::from(layout.replicas)).max(1);
                let settings = Settings {
                    layout,
                    group,
                    replica,
                    preferred_leader: ReplicaId((turn % 3) as u8),
                    venue: self.genesis.full_checkpoint.checkpoint.venue.clone(),
                    capacity: u32::MAX,
                    queue: Default::default(),
                    tickets: TicketIssuer::from_secret([1; 32]).checker(),
                    most_unkept_ticks: log::MOST_UNKEPT_TICKS,
                    inputs_in_a_wake: log::INPUTS_DECIDED_IN_A_WAKE,
                    longest_stride: log::LONGEST_STRIDE,
                    disks_never_roll_back: false,
                    secret: [7; 16],
                    copy_of: None,
                };
                let replica = Replica::recover(settings, rng.random(), &mut disk);
                Logic::Log(Timed::new(replica.expect("a simulated disk can be read")), disk)
            }
            Address::Sim(id) => Logic::Sim(
                Timed::new(Sim::new(layout, id, machine).in_zone(zone)),
                Rollback::default(),
                Passes::default(),
            ),
            Address::Director(id) => {
                let director = Director::new(layout, id).with_sizing(self.plan.sizing());
                Logic::Director(Timed::new(director), Planner::default())
            }
            Address::Archive(id) => {
                let mut disk = Disk::default();
                disk.stock(&self.genesis.full_checkpoint);
                Logic::Archive(Timed::new(Archive::new(layout, id, machine)), disk, None)
            }
            Address::Gate(id) => {
                let me = Identity {
                    id,
                    machine,
                    zone,
                    home_shards: self.plan.home_shards(id),
                    address: id.0.to_string(),
                };
                let stalls = |rng: &mut SimRng| stalls_of_a_thread(self.plan, machine.0.into(), rng);
                Logic::Gate(StandIn::new(me, layout, &self.seats[id.index()], stalls, rng))
            }
        }
    }
}
