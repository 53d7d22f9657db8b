//! Steps the whole venue, for a cluster whose sim nodes are on too few machines to check each other, or that has lost the bodies
//! of its latest checkpoint.
//!
//! It reads only the log and a checkpoint, and tells only the directors what it comes to. So it is independent
//! of every sim node, and nothing that players see depends on it but finality.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::lookahead::Lookahead;
use quayside_cluster::protocol::address::{ArchiveId, Group, MachineId};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::finality::CHECKPOINT_EVERY;
use quayside_cluster::protocol::message::{
    CallVerifiers, CheckpointPart, ControlUpdate, Inputs, PullInputs, Report, ResendReports, VerifierReport,
    Whose,
};
use quayside_cluster::source::Source;
use quayside_cluster::timeouts::VERIFIER_STAYS_FOR;
use quayside_cluster::{Address, Layout, Outbox};
use quayside_rules::{Fitness, HostFault};
use quayside_wire::Time;
use quayside_world::{Input, RULES_VERSION, Tick};

use super::checkpoint_store::CheckpointStore;
use super::{Job, Replayer};

/// Set in the tags of its pulls, and in none of the history writer's.
const TAGGED: u64 = 1 << 63;
/// It holds the inputs of no more ticks than twice this.
const PULL_TICKS: u64 = 60;
/// A seal normally arrives well within this of its window's end.
const SEAL_PATIENCE: Duration = Duration::from_millis(28);
const SLOWEST_ASKING: Duration = Duration::from_millis(100);
const MOST_RESENT_REPORTS: usize = 64;

pub(super) struct Verifier {
    layout: Layout,
    id: ArchiveId,
    machine: MachineId,
    called_until: Time,
    fitness: Fitness,
    replay: Option<Replay>,
}

struct Replay {
    /// Its own, as the history writer may be hours behind.
    control: ControlClient,
    replayer: Replayer,
    /// By shard.
    pulls: Vec<Pull>,
    inputs: BTreeMap<Tick, Vec<Input>>,
    /// Of every tick since the latest checkpoint, which is where a director starts.
    reports: VecDeque<Report>,
    next_wake: Time,
}

struct Pull {
    source: Source,
    /// The first tick whose inputs have not come.
    from: Tick,
    tries: u32,
    again: Time,
}

impl Verifier {
    pub fn new(layout: Layout, id: ArchiveId, machine: MachineId) -> Verifier {
        Verifier {
            layout,
            id,
            machine,
            called_until: Time::default(),
            fitness: Fitness::default(),
            replay: None,
        }
    }

    pub fn hear_call(&mut self, now: Time, call: &CallVerifiers) {
        if !call.stepping.contains(&self.machine) {
            self.called_until = now + VERIFIER_STAYS_FOR;
        }
    }

    pub fn hear_log(&mut self, from: Address, control_update: &ControlUpdate) {
        self.replay.iter_mut().for_each(|replay| replay.control.hear(from, control_update.clone()));
    }

    pub fn has_asked_for(inputs: &Inputs) -> bool {
        inputs.tag & TAGGED != 0
    }

    pub fn hear_inputs(&mut self, now: Time, from: Address, answer: Inputs) {
        let (Address::Log(Group::Shard(shard), replica), Some(replay)) = (from, &mut self.replay) else {
            return;
        };
        let is_awaited = |pull: &&mut Pull| pull.from.0 | TAGGED == answer.tag && pull.from <= answer.sealed;
        let Some(pull) = replay.pulls.get_mut(shard.index()).filter(is_awaited) else { return };
        pull.source.answered(now, replica, answer.leader);
        let covered = pull.from..=answer.sealed;
        for (tick, inputs) in answer.inputs.iter().filter(|(tick, _)| covered.contains(tick)) {
            replay.inputs.entry(*tick).or_default().extend_from_slice(inputs);
        }
        (pull.from, pull.tries, pull.again) = (answer.sealed.next(), 0, now);
    }

    pub fn resend(&self, to: Address, ResendReports { lot, from }: ResendReports, out: &mut Outbox<Job>) {
        let Some(Replay { reports, .. }) = &self.replay else { return };
        let since = reports.range(reports.partition_point(|report| report.tick < from)..);
        for report in since.filter(|report| report.lot == lot).take(MOST_RESENT_REPORTS) {
            out.send(to, VerifierReport { machine: self.machine, report: report.clone() });
        }
    }

    /// Does at most one tick, so that checkpoints are served in between.
    pub fn wake(
        &mut self,
        now: Time,
        cluster_state: &ClusterState,
        checkpoints: &mut CheckpointStore,
        out: &mut Outbox<Job>,
    ) {
        let (latest, is_lost) = (cluster_state.latest().tick, checkpoints.is_latest_lost());
        self.fitness.review(now, cluster_state.latest(), out);
        let is_called = now < self.called_until;
        let is_wanted =
            (is_called || is_lost) && self.fitness.is_fit() && cluster_state.rules == RULES_VERSION;
        self.replay.take_if(|replay| !is_wanted || (replay.done() < latest) != is_lost);
        if is_wanted && self.replay.is_none() {
            let origin = match is_lost {
                true => checkpoints.take_origin(&cluster_state.kept, out),
                false => checkpoints.whole(cluster_state.latest()),
            };
            self.replay = origin.map(|origin| {
                let (source, from) =
                    (Source::new(self.layout, self.id.index()), origin.checkpoint.tick.next());
                Replay {
                    control: ControlClient::new(self.layout, self.id.index()),
                    replayer: Replayer::new(&origin),
                    pulls: self
                        .layout
                        .shards()
                        .map(|_| Pull { source, from, tries: 0, again: now })
                        .collect(),
                    inputs: BTreeMap::new(),
                    reports: VecDeque::new(),
                    next_wake: now,
                }
            });
        }
        let Some(replay) = &mut self.replay else { return };
        replay.reports.drain(..replay.reports.partition_point(|report| report.tick <= latest));
        let next = replay.done().next();
        let stepped = match replay.step().transpose() {
            Ok(stepped) => stepped,
            Err(fault) => {
                self.replay = None;
                return self.fitness.fail(next, fault, out);
            }
        };
        replay.next_wake = if stepped.is_some() { now } else { Time::NEVER };
        if stepped.is_some() && next >= latest && next.0.is_multiple_of(CHECKPOINT_EVERY) {
            let lots = replay.replayer.lots().into_iter();
            lots.for_each(|(lot, bodies)| checkpoints.put_part(CheckpointPart { tick: next, lot, bodies }));
        }
        for report in stepped.into_iter().flatten().filter(|_| next > latest) {
            let verifier_report = VerifierReport { machine: self.machine, report: report.clone() };
            self.layout.directors().for_each(|director| out.send(director, verifier_report.clone()));
            replay.reports.push_back(report);
        }
        replay.pull(now, self.layout, cluster_state, out);
    }

    pub fn next_wake(&self) -> Time {
        self.replay.as_ref().map_or(Time::NEVER, |replay| replay.next_wake)
    }
}

impl Replay {
    fn done(&self) -> Tick {
        self.replayer.world().tick()
    }

    /// The next tick's reports, once it is sealed. As in a lane, the crowd moves while it waits.
    fn step(&mut self) -> Option<Result<Vec<Report>, HostFault>> {
        let tick = self.done().next();
        let (tick_events, lookahead) =
            (self.control.tick_events(tick)?, Lookahead::after(tick, &self.control)?);
        self.replayer.move_crowd();
        if self.pulls.iter().any(|pull| pull.from <= tick) {
            return None;
        }
        let mut inputs = self.inputs.remove(&tick).unwrap_or_default();
        inputs.sort();
        if let Err(fault) = self.replayer.step(tick_events, &inputs) {
            return Some(Err(fault));
        }
        let mut lots =
            BTreeMap::from_iter(tick_events.parting().iter().map(|&(_, lot)| (lot, Default::default())));
        lots.extend(self.replayer.lots());
        let reports = lots.iter().map(|(lot, bodies)| lookahead.report(tick_events, *lot, bodies));
        Some(Ok(reports.map(|report| self.replayer.with_takings(tick_events, report)).collect()))
    }

    fn pull(&mut self, now: Time, layout: Layout, cluster_state: &ClusterState, out: &mut Outbox<Job>) {
        let next = self.done().next();
        self.control.keep_from(Some(next));
        self.control.wake(now, out);
        self.next_wake = self.next_wake.min(self.control.next_wake());
        let wanting = layout.shards().zip(&mut self.pulls).filter(|(_, pull)| pull.from < next + PULL_TICKS);
        for (shard, pull) in wanting {
            if now >= pull.again {
                let bodies = Whose::Sealed { through: pull.from + PULL_TICKS, only: None };
                let request = PullInputs { tag: pull.from.0 | TAGGED, from: pull.from, bodies };
                out.send(Address::Log(Group::Shard(shard), pull.source.replica(pull.tries)), request);
                pull.tries += 1;
                let expected = cluster_state.schedule.window_closes(pull.from) + SEAL_PATIENCE;
                let patience = (SEAL_PATIENCE * pull.tries).min(SLOWEST_ASKING);
                pull.again = expected.clamp(now + patience, now + SLOWEST_ASKING);
            }
            self.next_wake = self.next_wake.min(pull.again);
        }
    }
}
