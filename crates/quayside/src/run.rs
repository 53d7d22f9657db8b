use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_server::launcher::{Home, Interrupt, Launcher, Supervisor};
use quayside_server::{Config, Launch, misuse};

use crate::logging;

/// Runs one part of a cluster, or all the parts of one machine.
///
/// SIGTERM makes a part hand its work over and leave. Ctrl-C stops it at once.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  quayside run --config cluster.toml --data /var/lib/quayside sim-7
  quayside run --config cluster.toml --data /var/lib/quayside --machine 3")]
pub struct Options {
    /// The part's name in the configuration file, such as control-0, shard1-2, sim-7 or gate-0
    #[arg(required_unless_present = "machine", conflicts_with = "machine")]
    part: Option<Address>,
    /// Run every part of this machine, each as its own process, and start again any that dies
    #[arg(long, value_name = "NUMBER")]
    machine: Option<u16>,
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Each part keeps what it must in DIR/parts/NAME
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Record events in this folder, for `quayside check`
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// For rehearsals only: suffer the faults that are written in this folder
    #[arg(long, value_name = "DIR")]
    sabotage: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Options { part, machine, config, data, record, sabotage } = self;
        if let Some(Address::Gate(_) | Address::Log(..)) = part {
            quayside_server::process::start_again_with_huge_pages();
        }
        logging::never_block()?;
        let (config, home) = (Config::load(&config)?, Home(data));
        match (part, machine) {
            (Some(me), _) => quayside_server::run(Launch {
                config,
                me,
                data: home.disk(me),
                record,
                sabotage,
                build: crate::BUILD,
            })?,
            (None, machine) => {
                let launcher = Launcher::new(&std::env::current_exe()?, config, home);
                let machine = MachineId(machine.expect("one of the two is required"));
                run_machine(launcher.recording(record).sabotaged(sabotage), machine)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn run_machine(launcher: Launcher, machine: MachineId) -> anyhow::Result<()> {
    let parts: Vec<_> = launcher.config.parts_on(machine).collect();
    if parts.is_empty() {
        let file = launcher.config.path.display();
        return Err(misuse!("no part in {file} has `machine = {}`; name another", machine.0).into());
    }
    let _lock = launcher.home.occupy()?;
    let interrupt = Interrupt::catch()?;
    let names = Vec::from_iter(parts.iter().map(Address::to_string)).join(", ");
    logging::say(&format!("Running {names}. Their logs are in {}.", launcher.home.logs().display()));
    let mut supervisor = Supervisor::new(launcher, parts);
    while !interrupt.has_come() {
        supervisor.tend()?.iter().for_each(|news| logging::say(news));
        std::thread::sleep(Duration::from_millis(50));
    }
    if interrupt.asks_to_drain() {
        supervisor.drain();
    }
    supervisor.launcher.stop();
    Ok(())
}
