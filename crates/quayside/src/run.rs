use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::home::Home;
use quayside_host::process::THIS_PROGRAM;
use quayside_host::{Config, Launch, misuse};
use quayside_operations::change::{Agent, start_again};
use quayside_operations::launcher::{Interrupt, Launcher, Signal, Supervisor, outlive_the_terminal};
use quayside_operations::repair::Roster;

use crate::logging;

/// Runs one part of a cluster, or all the parts of one machine.
///
/// SIGTERM makes a part hand its work over and leave. Ctrl-C stops it at once. SIGHUP is ignored.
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
    // Gains an upgrade with nothing to copy first. Off, because whoever has the operator's token could then run any program
    // on this machine. Turn it on where the same people hold the token and look after the machines. See
    // journal/changing-a-running-cluster.md.
    /// Let `quayside change` bring a program of its own. Otherwise it must be in DIR/programs already
    #[arg(long, conflicts_with = "part")]
    accept_programs: bool,
    /// Record events in this folder, for `quayside check`
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// For rehearsals only: suffer the faults that are written in this folder
    #[arg(long, value_name = "DIR")]
    sabotage: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Options { part, machine, config, data, accept_programs, record, sabotage } = self;
        if let Some(Address::Gate(_) | Address::Log(..)) = part {
            quayside_host::process::start_again_with_huge_pages();
        }
        outlive_the_terminal()?;
        logging::never_block()?;
        let home = Home(data);
        let _in_use = part.and_then(|_| home.enter());
        home.check_is_not_set_aside()?;
        match (part, machine) {
            (Some(me), _) => quayside_server::run(Launch {
                config: Config::load(&config)?.at_home_as(&home.0, me)?,
                me,
                data: home.disk(me),
                record,
                sabotage,
                build: crate::BUILD,
            })?,
            (None, machine) => {
                // A machine that has been changed may have a file that only its new program can read.
                let lock = home.changes().exists().then(|| home.occupy()).transpose()?;
                if let Some(program) = Agent::recover(&home, &config)? {
                    return Err(start_again(&program, &[]));
                }
                drop(lock);
                let launcher =
                    Launcher::new(THIS_PROGRAM.as_ref(), Config::load(&config)?.at_home(&home.0)?, home);
                let machine = MachineId(machine.expect("one of the two is required"));
                run_machine(launcher.recording(record).sabotaged(sabotage), machine, accept_programs)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn run_machine(mut launcher: Launcher, machine: MachineId, accepts_programs: bool) -> anyhow::Result<()> {
    let (pending, parts): (Vec<_>, Vec<_>) =
        launcher.config.parts_on(machine).partition(|part| launcher.config.parts[part].is_pending);
    // One whose parts have all been moved away runs idle.
    if !Config::load(&launcher.config.path)?.machines_and_idle_ones().contains(&machine) {
        let file = launcher.config.path.display();
        return Err(misuse!("no part in {file} has `machine = {}`; name another", machine.0).into());
    }
    let _lock = launcher.home.occupy()?;
    let interrupt = Interrupt::catch()?;
    let names = Vec::from_iter(parts.iter().map(Address::to_string)).join(", ");
    let names = if parts.is_empty() { "no part for now" } else { &names };
    logging::say(&format!("Running {names}. Their logs are in {}.", launcher.home.logs().display()));
    for part in pending {
        logging::say(&format!("{part} starts once a majority of each group are ready without this machine."));
    }
    let roster = Roster::watch(launcher.config.clone(), machine);
    let mut agent = Agent::start(&mut launcher, Some(machine), crate::BUILD, accepts_programs)?;
    let mut supervisor = Supervisor::new(launcher, parts);
    supervisor.spare_the_parts_that_hold_a_world();
    while !interrupt.has_come() {
        if !agent.is_changing() {
            roster.tend(&mut supervisor).iter().for_each(|news| logging::say(news));
        }
        supervisor.tend()?.iter().for_each(|news| logging::say(news));
        if let Some(program) = agent.attend(&mut supervisor, Duration::from_millis(50))? {
            return Err(start_again(&program, &agent.environment("")));
        }
    }
    let signal = if interrupt.asks_to_drain() { Signal::TERM } else { Signal::INT };
    supervisor.launcher.store_the_last_ticks(signal).iter().for_each(|news| logging::say(news));
    if interrupt.asks_to_drain() {
        supervisor.drain();
    }
    supervisor.launcher.stop();
    Ok(())
}
