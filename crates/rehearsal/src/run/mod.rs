//! Playing a scenario against a cluster of real processes on this computer, and keeping the record.

mod bot_processes;
mod calls;
mod changes;
mod clearing;
mod growth;
mod host;
mod meter;
mod show;
mod split;
mod stage;
mod watch;

use std::path::{Path, PathBuf};
use std::time::Duration;

use quayside_cluster::protocol::address::MachineId;
use quayside_host::clock::wall_time;
use quayside_host::config::{Ports, Size};
use quayside_host::{Config, keys};

pub(crate) use self::bot_processes::BotProcesses;
pub(crate) use self::clearing::make_ready;
pub(crate) use self::show::{RunningShow, curtain};
pub use self::split::CoreSplit;
pub(crate) use self::stage::{PartState, Stage};
pub(crate) use self::watch::ClusterWatch;
use crate::feeding::Feeding;
use crate::manifest::{Manifest, Pinned, RunFolder};
use crate::scenario::Scenario;

const OPEN_WITHIN: Duration = Duration::from_secs(60);
/// A process may have 20,000 files open, and a connection takes one.
const CONNECTIONS_PER_PROCESS: u32 = 10_000;

/// Whoever is shown how a rehearsal goes.
pub trait Observer {
    /// How things stand. It replaces what stood before.
    fn standing(&mut self, line: String);
    fn news(&mut self, line: String);
}

pub struct Rehearsal {
    /// The `quayside` that parts and bots are run with.
    pub program: PathBuf,
    pub folder: RunFolder,
    pub scenario: Scenario,
    pub size: Size,
    /// That of each machine, or none.
    pub zones: Vec<String>,
    pub players_per_connection: u32,
    /// As the bots' `--transport` takes it.
    pub transport: Option<String>,
    pub split: Option<CoreSplit>,
    /// None if every player is connected.
    pub feeding: Option<Feeding>,
}

impl Rehearsal {
    /// Leaves everything that the check needs in the folder, and no process behind. `source` is the
    /// scenario's file.
    pub fn play(&self, source: &Path, observer: &mut dyn Observer) -> anyhow::Result<Manifest> {
        self.scenario.check_zones(&self.zones)?;
        let script = Scenario::standalone(source)?.into_bytes();
        let _lock = self.folder.home().occupy()?;
        let config = self.prepare(&script)?;
        let parts = config.parts.keys().copied().collect();
        let mut stage = Stage::new(&self.program, config, parts, &self.folder, self.scenario.conditions)?;
        stage.launcher.cores = self.split.as_ref().map(|split| split.servers.clone());
        stage.feeder_cores = self.split.as_ref().map(|split| split.bots.clone());
        let mut show = RunningShow::new(&self.scenario, stage, observer)?;
        show.open(wall_time() + OPEN_WITHIN)?;

        let start = wall_time() + curtain(&self.scenario);
        let mut bot_processes = BotProcesses::new(&self.program, &self.folder, start, self.scenario.seed);
        bot_processes.cores = self.split.as_ref().map(|split| &split.bots);
        let connected = self.feeding.map_or(self.scenario.players(), |feeding| feeding.connected);
        let (connections, fed_parts) =
            (connected.div_ceil(self.players_per_connection), self.feeding.is_some().into());
        let of = connections.div_ceil(CONNECTIONS_PER_PROCESS).max(1) + fed_parts;
        let mut options = vec![("--players-per-connection", self.players_per_connection.to_string())];
        options.extend(self.transport.clone().map(|transport| ("--transport", transport)));
        options.extend(self.feeding.iter().flat_map(|feeding| feeding.bot_options(fed_parts)));
        (0..of).try_for_each(|part| bot_processes.start(part, of, &self.folder.bots(), &options))?;

        let manifest = Manifest {
            players_per_connection: self.players_per_connection,
            pinned: self
                .split
                .as_ref()
                .map(|split| Pinned { servers: split.servers.to_string(), bots: split.bots.to_string() }),
            ..show.perform(start, bot_processes)?
        };
        self.folder.save(&manifest)?;
        Ok(manifest)
    }

    fn prepare(&self, script: &[u8]) -> anyhow::Result<Config> {
        make_ready(&self.folder, script)?;
        let mut config = Config::new(self.folder.home().config(), self.size.layout());
        (config.venue, config.capacity) = (self.scenario.venue.clone(), self.scenario.capacity);
        config.bodies_per_node = self.scenario.bodies_per_node;
        config.supervisors.extend(self.scenario.changes_the_cluster().then(Default::default));
        config.broadcast = self.scenario.broadcast.then(Default::default);
        config.place_in_zones(self.size, Ports::local(), &self.zones)?;
        if let Some(feeding) = self.feeding {
            let (machine, mut ports) =
                ((MachineId(self.size.machines), self.zones.first().cloned()), Ports::local());
            let machines = vec![machine; feeding.local_feeders().into()];
            feeding.add_feeders(&mut config, &machines, |machine| ports.next(machine, None))?;
        }
        config.save()?;
        keys::make_missing(&config)?;
        Ok(config)
    }
}
