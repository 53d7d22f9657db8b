//! How many there are of everything, and where each part runs: the log's machines, then the sim nodes', then one for each gate.

use std::ops::Range;

use clap::{Args, Command, FromArgMatches, value_parser};
use quayside_cluster::protocol::address::{GateId, Group, MachineId, NodeId, ZoneId};
use quayside_cluster::protocol::home_shards::HomeShards;
use quayside_cluster::{Address, Layout};
use quayside_placement::Sizing;

const ZONES: usize = 3;
/// What the machines of `benchmarks/runs/shared-machines/h1-*` lost to their hosts, in percent: the log's, the sim
/// nodes' and the gates'.
const LOST: [&[u8]; 3] = [
    &[14, 15, 2, 2, 1, 1, 8, 2, 12, 3, 13, 5, 33, 4, 5],
    &[1, 3, 0, 22, 15, 1, 1, 4, 2, 1, 38, 1],
    &[
        2, 17, 3, 5, 4, 3, 4, 2, 3, 1, 22, 6, 2, 10, 2, 0, 8, 3, 18, 6, 12, 3, 2, 1, 12, 3, 5, 8, 3, 4, 1, 2,
        25, 18, 3, 4,
    ],
];

/// The same for `k1-*`.
const LOST_WHEN_NOISY: [&[u8]; 3] = [
    &[19, 19, 10, 25, 1, 20, 6, 2, 7, 5, 14, 1, 9, 5, 22],
    &[3, 7, 15, 14, 3, 5, 7, 6, 5, 11, 16, 2, 9, 2, 11, 8, 5, 1, 3, 2, 5, 4, 3, 3, 5],
    &[
        28, 2, 20, 18, 2, 4, 6, 9, 36, 35, 32, 20, 1, 9, 54, 15, 9, 1, 29, 2, 2, 25, 2, 26, 7, 4, 11, 15, 0,
        12, 36, 5, 18, 9, 10, 13, 8, 22, 5, 6,
    ],
];

/// The defaults are a full house, as in `benchmarks/README.md`.
#[derive(Args, Clone, Debug)]
pub struct Plan {
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(100..=1_000_000))]
    pub players: u32,
    /// From each player.
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u32).range(1..=30))]
    pub inputs_a_second: u32,
    /// Each has a machine to itself.
    #[arg(long, default_value_t = 36, value_parser = value_parser!(u16).range(1..=1000))]
    pub gates: u16,
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(1..=64))]
    pub shards: u8,
    /// Of each group of the log.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(3..=5))]
    pub replicas: u8,
    /// Sim nodes.
    #[arg(long, default_value_t = 400, value_parser = value_parser!(u16).range(3..=2000))]
    pub nodes: u16,
    /// Bodies in a lot.
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u32).range(10..))]
    pub lot: u32,
    /// They also run the directors and archives.
    #[arg(long, default_value_t = 15, value_parser = value_parser!(u16).range(3..=1000))]
    pub log_machines: u16,
    #[arg(long, default_value_t = 12, value_parser = value_parser!(u16).range(3..=1000))]
    pub sim_machines: u16,
    /// The hosts are those of a worse run, in which a quarter of the gates' machines lost over a fifth of their time.
    #[arg(long)]
    pub noisy: bool,
    /// No machine loses more than this share of its time to its host, in percent.
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u8).range(0..=90))]
    pub most_lost: u8,
    /// Except these, which lose half. Machines are numbered from 0: the log's, the sim nodes', the gates'.
    #[arg(long, value_delimiter = ',')]
    pub slow_machines: Vec<usize>,
    /// Bad spells: every 3.5 s the machine of each shard's leader loses more of its time, for so many milliseconds.
    #[arg(long, default_value_t = 0)]
    pub spell_ms: u16,
    /// How much more, in percent. At 100 a spell is one stall.
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u8).range(1..=100))]
    pub spell_percent: u8,
    /// So many players in a thousand are at any gate, and not at one whose home shards have their body.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u16).range(0..=1000))]
    pub strays_per_mille: u16,
    /// How long the parts' own work takes, in percent of what it takes on this computer. At 0 a seed repeats exactly.
    #[arg(long, default_value_t = 100)]
    pub work_percent: u16,
    /// What a provisional pass takes besides that, in milliseconds. With it a small crowd can stand in for a large one.
    #[arg(long, default_value_t = 0)]
    pub pass_ms: u8,
    /// The same for a final lane's step, in microseconds. Three quarters of it come after the report, as the next tick's first half.
    #[arg(long, default_value_t = 0)]
    pub step_us: u16,
    /// What a packet costs a machine's network thread, in microseconds.
    #[arg(long, default_value_t = 12)]
    pub packet_us: u16,
    /// And what a kilobyte costs it, in steps of 500 nanoseconds. At 25,000 a machine's network carries 40 MB a second, both ways together.
    #[arg(long, default_value_t = 1500)]
    pub kilobyte_ns: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl Default for Plan {
    fn default() -> Plan {
        Plan::from_arg_matches(&Plan::augment_args(Command::new("")).get_matches_from([""]))
            .expect("everything has a default")
    }
}

impl Plan {
    pub fn layout(&self) -> Layout {
        Layout { shards: self.shards, replicas: self.replicas, directors: 3, archives: 3 }
    }

    pub(super) fn sizing(&self) -> Sizing {
        Sizing { largest_lot: self.lot as usize }
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = Address> + use<> {
        let layout = self.layout();
        let groups = [Group::Control].into_iter().chain(layout.shards().map(Group::Shard));
        (layout.directors().chain(layout.archives()))
            .chain(groups.flat_map(move |group| layout.replicas_of(group)))
            .chain((0..self.nodes).map(|id| Address::Sim(NodeId(id))))
            .chain((0..self.gates).map(|id| Address::Gate(GateId(id))))
    }

    pub fn machines(&self) -> usize {
        self.machines_by_kind()[2].end
    }

    /// The log's, the sim nodes' and the gates'.
    pub fn machines_by_kind(&self) -> [Range<usize>; 3] {
        let (first_sim, first_gate) =
            (usize::from(self.log_machines), usize::from(self.log_machines + self.sim_machines));
        [0..first_sim, first_sim..first_gate, first_gate..first_gate + usize::from(self.gates)]
    }

    /// Directors, control group, archives and shards are dealt round the log's machines in teams.
    pub(super) fn team_of(group: Group) -> usize {
        if let Group::Shard(shard) = group { 3 + shard.index() } else { 1 }
    }

    pub(super) fn machine_of(&self, part: Address) -> usize {
        let [log, sims, gates] = self.machines_by_kind();
        let member = |team: usize, nth: usize| (usize::from(self.replicas) * team + nth) % log.len();
        match part {
            Address::Director(id) => member(0, id.index()),
            Address::Archive(id) => member(2, id.index()),
            Address::Log(group, replica) => member(Plan::team_of(group), replica.index()),
            Address::Sim(id) => sims.start + id.index() % sims.len(),
            Address::Gate(id) => gates.start + id.index(),
        }
    }

    pub fn zone_of(machine: usize) -> ZoneId {
        ZoneId((machine % ZONES) as u32)
    }

    pub(super) fn home_shards(&self, gate: GateId) -> HomeShards {
        let [.., machines] = self.machines_by_kind();
        let all = machines.zip(0..).map(|(it, id)| (Plan::zone_of(it), MachineId(it as u16), GateId(id)));
        HomeShards::of(gate, all, self.layout())
    }

    pub(super) fn share_lost_by(&self, machine: usize) -> f64 {
        let mut kinds =
            self.machines_by_kind().into_iter().zip(if self.noisy { LOST_WHEN_NOISY } else { LOST });
        let (kind, lost) =
            kinds.find(|(kind, _)| kind.contains(&machine)).expect("it is one of the machines");
        let usual = lost[(machine - kind.start) % lost.len()].min(self.most_lost);
        f64::from(if self.slow_machines.contains(&machine) { 50 } else { usual }) / 100.0
    }
}
