//! A crowd that never goes home: the same bots play one set after another, and find their bodies again.

use std::fs;
use std::time::Duration;

use anyhow::bail;
use quayside_server::launcher::{Child, Home};
use quayside_server::process;
use quayside_server::recorder::wall_time;
use quayside_wire::Time;

use super::set::Set;

const NAME: &str = "bots";
const PLAYERS_PER_CONNECTION: &str = "50";
/// The page's lights keep 120 beats a minute by the venue's clock, so a set starts on such a beat.
const BEAT_MICROS: u64 = 500_000;
const COUNT_IN: Duration = Duration::from_secs(1);

pub struct Crowd {
    set: Set,
    home: Home,
    sets_begun: u64,
    playing: Option<Child>,
}

impl Crowd {
    pub fn new(set: Set, home: Home) -> Crowd {
        Crowd { set, home, sets_begun: 0, playing: None }
    }

    /// Starts the next set when the last is over.
    pub fn tend(&mut self) -> anyhow::Result<()> {
        match self.playing.as_mut().map(Child::ended) {
            _ if self.set.players == 0 => {}
            Some(None) => {}
            Some(Some(status)) if !status.success() => {
                let log = fs::read_to_string(self.home.log(NAME))?;
                bail!("the bots ended ({status}): {}", log.lines().last().unwrap_or_default());
            }
            _ => self.playing = Some(self.begin_set()?),
        }
        Ok(())
    }

    fn begin_set(&mut self) -> anyhow::Result<Child> {
        let start = Time((wall_time() + COUNT_IN).0 / BEAT_MICROS * BEAT_MICROS);
        let script = self.home.0.join("set.toml");
        fs::write(&script, self.set.script(self.sets_begun, start))?;
        self.sets_begun += 1;

        let mut command = process::child(&std::env::current_exe()?);
        command.arg("bots").arg(script).arg("--config").arg(self.home.config());
        command.arg("--out").arg(self.home.0.join(NAME));
        command.args(["--start", &start.0.to_string(), "--players-per-connection", PLAYERS_PER_CONNECTION]);
        Ok(Child::spawn(&mut command, &self.home.log(NAME))?)
    }
}
