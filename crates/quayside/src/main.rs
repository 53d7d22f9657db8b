//! The command line. Each command has a file of its own, with its options and a `run`.

// First, as its macros take the place of the standard ones in all that follows.
#[macro_use]
mod output;

mod admission;
mod aftermovie;
mod bench;
mod bots;
mod change;
mod check;
mod claim;
mod console;
mod cueing;
mod demo;
mod fleet;
mod init;
mod keys;
mod locate;
mod logging;
mod operate;
mod probe;
mod progress;
mod prune;
mod rehearse;
mod repair;
mod replay;
mod restore;
mod rules;
mod run;
mod site;
mod sizing;
mod status;
mod stewarding;
mod targets;
mod ticket;
mod up;
mod upgrade;
mod venue;
mod watch_page;

use std::io;
use std::process::ExitCode;

use clap::Parser;
use quayside_host::{Misuse, process};

/// The commit that this program was built from.
const BUILD: &str = env!("QUAYSIDE_COMMIT");

fn version() -> &'static str {
    let (rules, protocol) = (quayside_world::RULES_VERSION, quayside_wire::VERSION);
    format!("{} (rules {rules}, protocol {protocol}, commit {BUILD})", env!("CARGO_PKG_VERSION")).leak()
}

/// The server for a persistent virtual venue with one shared, physical crowd.
///
/// Every command exits 0 on success, 1 when a promise is broken or a run fails or is void, and 2 on bad
/// usage or a bad file. Set RUST_LOG (such as `debug`) for more of the log, and QUAYSIDE_LOG_JSON for JSON.
#[derive(Parser)]
#[command(name = "quayside", version = version(), after_help = "Example:\n  quayside demo")]
enum Command {
    Demo(demo::Options),
    Up(up::Options),
    Rehearse(rehearse::Options),
    Fleet(fleet::Options),
    Check(check::Options),
    Replay(replay::Options),
    Restore(restore::Options),
    Upgrade(upgrade::Options),
    Change(change::Options),
    #[command(hide = true)]
    CheckStaged(change::CheckStaged),
    Venue(venue::Options),
    Rules(rules::Options),
    WatchPage(watch_page::Options),
    Prune(prune::Options),
    Claim(claim::Options),
    Status(status::Options),
    Probe(probe::Options),
    Targets(targets::Options),
    Locate(locate::Options),
    Console(console::Options),
    Operate(operate::Options),
    Ticket(ticket::Options),
    Init(init::Options),
    Repair(repair::Options),
    Keys(keys::Options),
    Run(run::Options),
    Bench(bench::Options),
    Bots(bots::Options),
}

fn main() -> ExitCode {
    process::die_with_parent();
    process::take_own_name();
    let command = Command::parse();
    logging::start();
    let outcome = match command {
        Command::Demo(options) => options.run(),
        Command::Up(options) => options.run(),
        Command::Rehearse(options) => options.run(),
        Command::Fleet(options) => options.run(),
        Command::Check(options) => options.run(),
        Command::Replay(options) => options.run(),
        Command::Restore(options) => options.run(),
        Command::Upgrade(options) => options.run(),
        Command::Change(options) => options.run(),
        Command::CheckStaged(options) => options.run(),
        Command::Venue(options) => options.run(),
        Command::Rules(options) => options.run(),
        Command::WatchPage(options) => options.run(),
        Command::Prune(options) => options.run(),
        Command::Claim(options) => options.run(),
        Command::Status(options) => options.run(),
        Command::Probe(options) => options.run(),
        Command::Targets(options) => options.run(),
        Command::Locate(options) => options.run(),
        Command::Console(options) => options.run(),
        Command::Operate(options) => options.run(),
        Command::Ticket(options) => options.run(),
        Command::Init(options) => options.run(),
        Command::Repair(options) => options.run(),
        Command::Keys(options) => options.run(),
        Command::Run(options) => options.run(),
        Command::Bench(options) => options.run(),
        Command::Bots(options) => options.run(),
    };
    let code = outcome.and_then(|code| output::check().map(|()| code)).unwrap_or_else(|error| {
        // Whoever closed our output, as `head` does, has heard enough.
        if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
            logging::say(&format!("error: {error:#}"));
        }
        let inner = error.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
        ExitCode::from(if error.is::<Misuse>() || inner.is_some_and(|it| it.is::<Misuse>()) { 2 } else { 1 })
    });
    logging::flush();
    code
}
