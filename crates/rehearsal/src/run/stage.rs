//! A cluster under rehearsal: its processes, what they record, and what they cost.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::NodeId;
use quayside_host::Config;
use quayside_host::clock::wall_time;
use quayside_host::conditions::Conditions;
use quayside_host::sabotage::Sabotage;
use quayside_operations::launcher::{Cores, Launcher, Usage};
use quayside_wire::Time;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::ClusterWatch;
use crate::fleet::{Peers, Phase};
use crate::manifest::RunFolder;

/// What a fault is aimed by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartState {
    pub is_running: bool,
    /// If it believes that it leads. One that is cut off may believe so still.
    pub leads_since: Option<Time>,
    /// That it owns.
    pub bodies: u32,
    /// CPU time between the last two measurements.
    pub cpu_lately: Duration,
}

pub struct Stage {
    /// The parts that this machine runs.
    pub ours: BTreeSet<Address>,
    /// The machines that run the rest, if there are any.
    pub peers: Option<Peers>,
    pub launcher: Launcher,
    /// Those of the bots, if they are kept apart from the servers.
    pub feeder_cores: Option<Cores>,
    pub watch: ClusterWatch,
    /// For the parts' sabotage, and for copies of their disks.
    pub sabotage_folder: PathBuf,
    conditions: Conditions,
    usage: BTreeMap<Address, Usage>,
    /// CPU time between the last two measurements.
    lately: BTreeMap<Address, Duration>,
}

impl Stage {
    /// Starts nothing.
    pub fn new(
        program: &Path,
        config: Config,
        ours: BTreeSet<Address>,
        folder: &RunFolder,
        conditions: Conditions,
    ) -> anyhow::Result<Stage> {
        let sabotage_folder = folder.sabotage();
        std::fs::create_dir_all(&sabotage_folder)?;
        let watch = ClusterWatch::new(&ours, &folder.events());
        let launcher = Launcher::new(program, config, folder.home())
            .recording(Some(folder.events()))
            .sabotaged(Some(sabotage_folder.clone()));
        let stage = Stage {
            ours,
            peers: None,
            launcher,
            feeder_cores: None,
            watch,
            sabotage_folder,
            conditions,
            usage: BTreeMap::new(),
            lately: BTreeMap::new(),
        };
        stage.ours.iter().try_for_each(|&part| stage.write_sabotage(part, Sabotage::default()))?;
        Ok(stage)
    }

    /// Writes what a part is to suffer: these faults, on top of the scenario's conditions.
    pub fn write_sabotage(&self, part: Address, faults: Sabotage) -> anyhow::Result<()> {
        Sabotage { conditions: self.conditions, ..faults }.write(&self.sabotage_folder, part)
    }

    pub fn start(&mut self, part: Address) -> anyhow::Result<()> {
        if !self.launcher.config.post(part)?.is_feeder {
            return self.launcher.start(part);
        }
        let servers = std::mem::replace(&mut self.launcher.cores, self.feeder_cores.clone());
        let started = self.launcher.start(part);
        self.launcher.cores = servers;
        started
    }

    pub fn is_running(&self, part: Address) -> bool {
        self.launcher.child(part).is_some()
    }

    pub fn measure(&mut self) -> &BTreeMap<Address, Usage> {
        let usage = self.launcher.measure();
        let before = |part| self.usage.get(part).map_or(Duration::ZERO, |usage: &Usage| usage.cpu);
        self.lately = usage.iter().map(|(part, now)| (*part, now.cpu.saturating_sub(before(part)))).collect();
        self.usage = usage;
        &self.usage
    }

    /// Reads what the parts have recorded, and tells the other machines how they stand.
    pub fn follow(&mut self) -> anyhow::Result<()> {
        self.watch.follow(|_| true)?;
        self.peers
            .as_ref()
            .inspect(|peers| peers.tell(self.our_states(wall_time()), self.watch.last_final()));
        Ok(())
    }

    /// How every part stands. On several machines it is how they stood a moment before `at`, so that all agree.
    pub fn survey(&self, at: Time) -> BTreeMap<Address, PartState> {
        self.peers.as_ref().map_or_else(|| self.our_states(wall_time()), |peers| peers.survey(at))
    }

    fn our_states(&self, now: Time) -> BTreeMap<Address, PartState> {
        let state = |part| PartState {
            is_running: self.is_running(part),
            leads_since: self.watch.leads_since(part),
            bodies: self.watch.bodies_of(part, now),
            cpu_lately: self.lately.get(&part).copied().unwrap_or_default(),
        };
        self.ours.iter().map(|&part| (part, state(part))).collect()
    }

    /// The latest plan that moves bodies: when it was proposed, and whom it involves.
    pub fn proposal(&mut self) -> anyhow::Result<Option<(Time, Vec<NodeId>)>> {
        self.watch.follow(|part| matches!(part, Address::Director(_) | Address::Log(..)))?;
        let ours = self.watch.proposal.clone();
        Ok(match &self.peers {
            Some(peers) => peers.proposal(ours),
            None => ours,
        })
    }

    pub fn last_final(&self) -> Tick {
        self.peers.as_ref().map_or(self.watch.last_final(), Peers::last_final)
    }

    /// Says that this machine has come so far, and whether all have.
    pub fn meet(&self, phase: Phase) -> bool {
        self.peers.as_ref().is_none_or(|peers| peers.meet(phase))
    }

    /// Reads all that a part's last process recorded, and then forgets what it claimed.
    pub fn bury(&mut self, part: Address) -> anyhow::Result<()> {
        self.watch.follow(|other| other == part)?;
        self.watch.forget(part);
        Ok(())
    }
}
