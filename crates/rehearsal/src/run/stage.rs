//! A cluster under rehearsal: its processes, what they record, and what they cost.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_server::Config;
use quayside_server::launcher::{Launcher, Usage};

use super::Watch;
use crate::manifest::RunFolder;

pub struct Stage {
    pub launcher: Launcher,
    pub watch: Watch,
    /// For the parts' sabotage, and for copies of their disks.
    pub backstage: PathBuf,
    usage: BTreeMap<Address, Usage>,
    /// CPU time between the last two measurements.
    lately: BTreeMap<Address, Duration>,
}

impl Stage {
    /// Starts nothing.
    pub fn new(program: &Path, config: Config, folder: &RunFolder) -> anyhow::Result<Stage> {
        let backstage = folder.sabotage();
        std::fs::create_dir_all(&backstage)?;
        let watch = Watch::new(&config, &folder.events());
        let launcher = Launcher::new(program, config, folder.home())
            .recording(Some(folder.events()))
            .sabotaged(Some(backstage.clone()));
        Ok(Stage { launcher, watch, backstage, usage: BTreeMap::new(), lately: BTreeMap::new() })
    }

    pub fn parts(&self) -> impl Iterator<Item = Address> + use<> {
        Vec::from_iter(self.launcher.config.parts.keys().copied()).into_iter()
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

    pub fn cpu_lately(&self, part: Address) -> Duration {
        self.lately.get(&part).copied().unwrap_or_default()
    }

    /// Reads all that a part's last process recorded, and then forgets what it claimed.
    pub fn bury(&mut self, part: Address) -> anyhow::Result<()> {
        self.watch.follow(|other| other == part)?;
        self.watch.forget(part);
        Ok(())
    }
}
