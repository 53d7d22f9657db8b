//! The processes of bots that play a rehearsal.

use std::time::Duration;

use quayside_server::launcher::Child;
use quayside_server::process;
use quayside_wire::Time;

use super::Rehearsal;

/// A process may have 20,000 files open, and a connection takes one.
const CONNECTIONS_PER_PROCESS: u32 = 10_000;

/// Dropping it kills them.
pub struct Troupe(Vec<Child>);

impl Troupe {
    pub fn start(rehearsal: &Rehearsal, start: Time) -> anyhow::Result<Troupe> {
        let Rehearsal { program, folder, scenario, players_per_connection, .. } = rehearsal;
        let of =
            scenario.players().div_ceil(*players_per_connection).div_ceil(CONNECTIONS_PER_PROCESS).max(1);
        let start = |part: u32| {
            let mut command = process::child(program);
            command.arg("bots").arg(folder.scenario_file());
            command.arg("--config").arg(folder.home().config()).arg("--out").arg(folder.bots());
            command.args(["--start", &start.0.to_string(), "--seed", &scenario.seed.to_string()]);
            command.args(["--part", &part.to_string(), "--of", &of.to_string()]);
            command.args(["--players-per-connection", &players_per_connection.to_string()]);
            Child::spawn(&mut command, &folder.home().log(name(part as usize)))
        };
        Ok(Troupe((0..of).map(start).collect::<Result<_, _>>()?))
    }

    pub fn cpu(&mut self) -> Duration {
        self.0.iter_mut().map(|child| child.measure().cpu).sum()
    }

    /// Whether all have ended well, or else the name of one that has ended badly.
    pub fn has_ended(&mut self) -> Result<bool, String> {
        let mut all = true;
        for (part, child) in self.0.iter_mut().enumerate() {
            match child.ended() {
                Some(status) if !status.success() => return Err(name(part)),
                ended => all &= ended.is_some(),
            }
        }
        Ok(all)
    }
}

fn name(part: usize) -> String {
    format!("bots-{part}")
}
