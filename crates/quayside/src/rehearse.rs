use std::path::PathBuf;
use std::process::ExitCode;

use quayside_host::config::{Size, numbered_zones};
use quayside_host::misuse;
use quayside_operations::launcher::Cores;
use quayside_rehearsal::feeding::Feeding;
use quayside_rehearsal::manifest::RunFolder;
use quayside_rehearsal::run::{CoreSplit, Observer, Rehearsal};
use quayside_rehearsal::scenario::Scenario;

use crate::progress::Progress;
use crate::sizing::Sizing;

/// Plays a scenario, with its faults, against a cluster on this computer, and checks every promise.
///
/// It writes DIR/report.json and DIR/report.html, and leaves no process behind.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside rehearse scenarios/club.toml --nodes 8 --out runs/club")]
pub struct Options {
    /// The scenario
    file: PathBuf,
    #[command(flatten)]
    sizing: Sizing,
    /// Deal the machines among this many failure zones
    #[arg(long, value_name = "N")]
    zones: Option<u8>,
    /// The folder for the record and the report. An earlier rehearsal in it is replaced
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Connect only N players to gates, drawn evenly from every crowd, and feed the others' inputs to the log
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    connected: Option<u32>,
    /// Let K players share a connection, each still with its own delay, inputs and view
    #[arg(long, value_name = "K", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    players_per_connection: u32,
    /// [default: webtransport, or websocket for shared connections]
    #[arg(long, value_parser = ["webtransport", "websocket"])]
    transport: Option<String>,
    /// In place of the scenario's seed
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Keep the servers to these cores, as in 0-3,8 [default: those that --bot-cores leaves, or all]
    #[arg(long, value_name = "LIST")]
    server_cores: Option<Cores>,
    /// Keep the bots to these cores [default: those that --server-cores leaves, or all]
    #[arg(long, value_name = "LIST")]
    bot_cores: Option<Cores>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let mut scenario = Scenario::load(&self.file).map_err(|error| misuse!("{error}"))?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        let allowed = Cores::allowed()?;
        let split = CoreSplit::new(&allowed, self.server_cores, self.bot_cores)?;
        let server_cores = split.as_ref().map_or(&allowed, |split| &split.servers);
        let feeding = Feeding::new(&scenario, self.connected)?;
        let size_for = |players| Size::for_this_computer(self.sizing.nodes(), players);
        let size = server_cores.confine(|| Feeding::size(feeding, scenario.players(), size_for))?;
        let rehearsal = Rehearsal {
            program: std::env::current_exe()?,
            folder: RunFolder(self.out),
            size: self.sizing.or(size),
            zones: numbered_zones(self.zones, size.machines)?,
            players_per_connection: self.players_per_connection,
            transport: self.transport,
            split,
            feeding,
            scenario,
        };
        rehearsal.play(&self.file, &mut Progress::new())?;
        crate::check::check(&rehearsal.folder.0)
    }
}

impl Observer for Progress {
    fn standing(&mut self, line: String) {
        self.show(|| line);
    }

    fn news(&mut self, line: String) {
        self.say(&line);
    }
}
