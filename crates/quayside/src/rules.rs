//! `quayside rules`, and the calls of `operate` that are about a show's own rules.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use quayside_cluster::protocol::show::{Module, ShowHealth, Usage};
use quayside_host::misuse;
use quayside_rehearsal::bots::{DryRun, dry_run};
use quayside_rehearsal::scenario::Scenario;
use quayside_rules::abi::{MEAN_BODY_FUEL, SHOW_FUEL};
use quayside_rules::{LEAD_TICKS, NotAdmitted, admit};
use quayside_server::api::ApiClient;
use quayside_store::feed::record::Record;

/// Works on a show's own rules, which are a WebAssembly module. `operate rules load` gives one to a cluster.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside rules try scenarios/games.wasm scenarios/games.toml")]
pub struct Options {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Play a scenario's crowd under a module, with no cluster, and say what it cost and where it trapped. Exits 1
    /// if it trapped or was halted
    #[command(after_help = "Example:\n  quayside rules try scenarios/games.wasm scenarios/games.toml")]
    Try {
        /// The .wasm file. It takes the place of any that the scenario names
        module: PathBuf,
        /// The scenario's file
        scenario: PathBuf,
    },
}

#[derive(clap::Subcommand)]
pub enum Call {
    /// Try a module, and log it in the place of any other. Memos and the board carry over
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml rules load games.wasm")]
    Load {
        /// The .wasm file. docs/rules.md says how to write one
        file: PathBuf,
    },
    /// Go on without rules, and forget every memo and the board
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml rules unload")]
    Unload,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Step::Try { module, scenario } = self.step;
        let (module, wasm) = read(&module)?;
        let scenario = Scenario::load(&scenario).map_err(|error| misuse!("{error}"))?;
        writeln!(stdout(), "Trying {module:?} on the {} players of {}.", scenario.players(), scenario.name)?;
        let run = dry_run(&scenario, module, &wasm)?;
        account_of(&run).iter().try_for_each(|line| writeln!(stdout(), "{line}"))?;
        Ok(if run.first_trap.is_none() && run.halted.is_none() {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }
}

impl Call {
    pub fn make(self, api: &ApiClient) -> anyhow::Result<String> {
        let (method, module) = match self {
            Call::Load { file } => ("PUT", read(&file)?.0),
            Call::Unload => ("DELETE", Module::default()),
        };
        let record: Record = serde_json::from_slice(&api.forward(method, "rules", None, &module.code)?.1)?;
        let tick = record.tick + LEAD_TICKS;
        Ok(match module.is_none() {
            true => format!("The show has no rules from tick {tick} on."),
            false => format!("The rules {} are in the log, and take over in tick {tick}.", module.id),
        })
    }
}

fn read(file: &Path) -> anyhow::Result<(Module, Vec<u8>)> {
    let wasm = std::fs::read(file).with_context(|| misuse!("cannot read {}", file.display()))?;
    match admit(&wasm) {
        Ok(module) => Ok((module, wasm)),
        Err(why @ NotAdmitted::Unfit(_)) => Err(misuse!("{} {why}", file.display()).into()),
        Err(why @ NotAdmitted::Host(_)) => anyhow::bail!("{} {why}", file.display()),
    }
}

fn account_of(run: &DryRun) -> Vec<String> {
    let cost = |name, Usage { calls, traps, fuel, .. }, most, limit| {
        let mean = fuel / calls.max(1);
        format!(
            "{name}: {calls} calls, {traps} traps, {mean} fuel a call, and {most} in the worst tick, of {limit}."
        )
    };
    let mut lines = vec![
        cost("body", run.body, run.most_fuel[0], MEAN_BODY_FUEL),
        cost("show", run.show, run.most_fuel[1], SHOW_FUEL.into()),
        format!("A call of body takes {} ns on this computer.", run.body_time.as_nanos()),
        format!("The public board ends as {:02x?}.", run.board),
    ];
    lines.extend(
        run.events.iter().take(16).map(|(event, count)| format!("Event {event} was emitted {count} times.")),
    );
    lines.extend(run.first_trap.iter().map(|trap| format!("The first trap: {trap}.")));
    lines.extend(
        run.halted.map(|tick| format!("The rules were halted in tick {tick}, for the fuel that they used.")),
    );
    lines
}

/// For `status`.
pub fn describe(ShowHealth { module, is_halted, cues_held, usage }: &ShowHealth) -> String {
    let Usage { calls, traps, events, .. } = usage;
    let state =
        if *is_halted { "are HALTED, as they trapped too often or used too much fuel" } else { "run" };
    let held = match cues_held {
        0 => String::new(),
        count => format!(". {count} cues that they could not take wait for the next module"),
    };
    format!("The show's rules {module} {state}: {calls} calls, {traps} traps, {events} events{held}")
}
