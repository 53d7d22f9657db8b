//! The processes of bots that play a rehearsal, or one machine's share of it.

use std::path::Path;
use std::time::Duration;

use quayside_host::process;
use quayside_operations::launcher::{Child, Cores};
use quayside_wire::Time;

use crate::manifest::RunFolder;

/// Dropping it kills them.
pub struct BotProcesses<'a> {
    /// Without them, bots run wherever this thread may.
    pub cores: Option<&'a Cores>,
    program: &'a Path,
    folder: &'a RunFolder,
    start: Time,
    seed: u64,
    children: Vec<(String, Child)>,
}

impl<'a> BotProcesses<'a> {
    pub fn new(program: &'a Path, folder: &'a RunFolder, start: Time, seed: u64) -> BotProcesses<'a> {
        BotProcesses { cores: None, program, folder, start, seed, children: Vec::new() }
    }

    /// `options` are more of `quayside bots`.
    pub fn start(
        &mut self,
        part: u32,
        of: u32,
        out: &Path,
        options: &[(&str, String)],
    ) -> anyhow::Result<()> {
        let (name, home) = (format!("bots-{part}"), self.folder.home());
        let mut command = process::child(self.program);
        command.arg("bots").arg(self.folder.scenario_file());
        command.arg("--config").arg(home.config()).arg("--out").arg(out);
        command.args(["--start", &self.start.0.to_string(), "--seed", &self.seed.to_string()]);
        command.args(["--part", &part.to_string(), "--of", &of.to_string()]);
        command.args(options.iter().flat_map(|(name, value)| [name, value.as_str()]));
        let child = Child::spawn_on(self.cores, &mut command, &home.log(&name))?;
        self.children.push((name, child));
        Ok(())
    }

    pub fn cpu(&mut self) -> Duration {
        self.children.iter_mut().map(|(_, child)| child.measure().cpu).sum()
    }

    /// Whether all have ended well, or else the name of one that has ended badly.
    pub fn has_ended(&mut self) -> Result<bool, String> {
        let mut all = true;
        for (name, child) in &mut self.children {
            match child.ended() {
                Some(status) if !status.success() => return Err(name.clone()),
                ended => all &= ended.is_some(),
            }
        }
        Ok(all)
    }
}
