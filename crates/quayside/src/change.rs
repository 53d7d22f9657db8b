use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::Resized;
use quayside_host::files::Files;
use quayside_host::{Config, misuse};
use quayside_operations::change::{Conductor, LONGEST_STOP_S, Step, Wish, check_here};
use quayside_server::Operator;
use quayside_server::monitor::Status;

/// Changes a running cluster, so that it is as its file says, and runs this program.
///
/// It says what differs, stages that on every machine, and checks it there. Gates and sim nodes then come and go
/// with no stop. Other shards or replicas, a new authority or a new program take a switch: ticks stand still for
/// a moment, players reconnect by themselves, and no accepted input is lost. If a step before the switch fails, or
/// this command is killed, the old cluster goes on.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  quayside change --config show/cluster.toml --players 40000
  quayside change --config show/cluster.toml --shards 4 --replicas 5
  ./new/quayside change --config show/cluster.toml")]
pub struct Options {
    /// The cluster's configuration file, beside all of its keys. You may have edited it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// An edited copy, which takes the file's place if the change succeeds
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
    /// Grow or shrink the cluster for this many players, on those of its machines that run
    #[arg(long, value_name = "N")]
    players: Option<u32>,
    /// How many shards the log is to have [default: by --players, else as the file says]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    shards: Option<u8>,
    /// How many replicas each group is to have [default: as the file says]
    #[arg(long, value_name = "N", value_parser = replicas())]
    replicas: Option<u8>,
    // Gains an end to every certificate that may have been stolen. Off, because every copy of the old keys then stops
    // working too. Turn it on if the authority's key or a supervisor's has leaked. See journal/shutting-out-a-key.md.
    /// Give the cluster a new authority, and every part a new certificate. No old one works after that
    #[arg(long)]
    new_authority: bool,
    // Gains a change to a program with another players' protocol. Off, because nobody with an old client can come back.
    // Turn it on once new clients have been given out. See journal/changing-a-running-cluster.md.
    /// Go on though this program has another protocol for players, so that all need new clients
    #[arg(long)]
    new_clients: bool,
    /// Go back if the switch has not been decided after ticks have stood still for this long
    #[arg(long, value_name = "SECONDS", default_value_t = LONGEST_STOP_S, value_parser = clap::value_parser!(u64).range(1..=60))]
    longest_stop_s: u64,
    /// Stage and check everything, and then go back, with no stop
    #[arg(long)]
    dry_run: bool,
    /// Do not ask first. It asks only at a terminal
    #[arg(long)]
    yes: bool,
}

pub fn replicas() -> impl TypedValueParser<Value = u8> {
    PossibleValuesParser::new(["3", "5"]).try_map(|number| number.parse::<u8>())
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Options {
            config,
            to,
            players,
            shards,
            replicas,
            new_authority,
            new_clients,
            longest_stop_s,
            dry_run,
            yes,
        } = self;
        let (program, build) = (std::env::current_exe()?, crate::BUILD.into());
        let longest_stop = Duration::from_secs(longest_stop_s);
        quayside_host::process::allow_many_sockets();
        let wish = Wish {
            config,
            to,
            players,
            without: Vec::new(),
            shards,
            replicas,
            new_authority,
            new_clients,
            program,
            build,
            longest_stop,
        };
        players.map_or(Ok(()), |players| check_crowd_fits(&Config::load(&wish.config)?, players))?;
        let first = Conductor::survey(wish.clone())?;
        let Resized { relieved, outstaying } = first.resized().clone();
        let mut advice = advise_on_gates(&first, &outstaying);
        advice.extend(first.left_with_old_keys().iter().map(|MachineId(it)| {
            format!("The idle machine {it} does not answer, and keeps the old authority. Copy it its bundle before you start it again.")
        }));
        if let Some(players) = players {
            let mut last = first.wanted().clone();
            last.parts.retain(|part, _| !relieved.contains(part));
            say(&crate::init::report::needs(&last, players));
        }
        let is_done = change(first, &advice, dry_run, yes)?;
        if is_done && !dry_run && !relieved.is_empty() {
            say("The new sim nodes run, so the old ones can go.");
            let second = Wish { without: relieved, ..Wish::new(&wish.config, &wish.build)? };
            change(Conductor::survey(second)?, &[], dry_run, true)?;
        }
        Ok(if is_done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn check_crowd_fits(config: &Config, players: u32) -> anyhow::Result<()> {
    let operator = Operator::new(config.clone())?;
    let directors = Vec::from_iter(config.layout.directors().filter_map(|it| operator.status(it).ok()));
    let inside = Status::bodies_in_venue(&directors).unwrap_or(0);
    anyhow::ensure!(
        inside <= players,
        misuse!("{inside} are in the venue; give --players at least that, or wait until they have left")
    );
    Ok(())
}

/// Players dial only the gates that their admissions name, and the cluster cannot tell which those are.
fn advise_on_gates(conductor: &Conductor, outstaying: &[Address]) -> Vec<String> {
    let [come, go] = conductor.gates_that_come_and_go().map(|it| it.join(", "));
    let stay = Vec::from_iter(outstaying.iter().map(Address::to_string)).join(", ");
    let lines = [
        (&come, format!("Once they run, have your login service list the new gates: {come}.")),
        (&go, format!("Have your login service stop listing these gates: {go}.")),
        (
            &stay,
            format!(
                "This crowd has no need of {stay}, but players may know no other gate. Delete them from the file, and run \
                 `change`, once every player has an admission that names the others."
            ),
        ),
    ];
    lines.into_iter().filter(|(gates, _)| !gates.is_empty()).map(|(_, line)| line).collect()
}

/// False if the operator has said no.
fn change(conductor: Conductor, advice: &[String], dry_run: bool, yes: bool) -> anyhow::Result<bool> {
    advice.iter().for_each(|line| say(line));
    if conductor.differences().is_empty() {
        if !dry_run {
            tell_the_store(conductor.wanted())?;
        }
        say("The cluster is as its file says, and runs this program.");
        return Ok(true);
    }
    say(&format!("To change:\n  {}", conductor.differences().join("\n  ")));
    say(match conductor.switches() {
        true => "That takes a switch: ticks stand still for a moment, and players reconnect by themselves.",
        false => "That takes no stop.",
    });
    if !(yes || dry_run || is_confirmed()?) {
        say("Nothing has been changed.");
        return Ok(false);
    }
    let began = Instant::now();
    let mut tell = |step| say(&format!("{:7.2} s  {}", began.elapsed().as_secs_f64(), describe(step)));
    if conductor.keeps_less() && !dry_run {
        let wanted = conductor.wanted();
        Files::real().replace(&untold_retention(wanted), &serde_json::to_vec(&wanted.history)?)?;
    }
    let stop = conductor.conduct(dry_run, &mut tell)?;
    if !dry_run {
        tell_the_store(conductor.wanted())?;
        conductor.confirm()?;
    }
    say(&match stop {
        _ if dry_run => "Every machine has passed its check. Nothing has been changed.".into(),
        Some(stop) => format!("Changed. Ticks stood still for {:.2} s.", stop.as_secs_f64()),
        None => "Changed, with no stop.".into(),
    });
    Ok(true)
}

/// It holds a shorter `[history]` until the store has been told of that. Once the cluster has the file, a second run could not
/// tell that the operator had asked for it, and a trial's file must not shorten the real store's.
fn untold_retention(config: &Config) -> PathBuf {
    config.path.with_added_extension("history")
}

fn tell_the_store(config: &Config) -> anyhow::Result<()> {
    let note = untold_retention(config);
    let Ok(untold) = std::fs::read(&note) else { return Ok(()) };
    if serde_json::from_slice(&untold).ok() == Some(config.history) {
        crate::claim::agree_to_its_retention(config)?;
    }
    Ok(Files::real().remove(&note)?)
}

/// A terminal that has gone is no reason to stop half way.
fn say(line: &str) {
    _ = writeln!(io::stdout(), "{line}");
}

fn is_confirmed() -> io::Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(true);
    }
    eprint!("Go on? [y/N] ");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

fn describe(step: Step) -> String {
    match step {
        Step::Staging => "Staging the file, keys and program on every machine",
        Step::Checking => "Checking them there",
        Step::Copying => "Copying the log, while the show goes on",
        Step::Halting => "Halting the log",
        Step::Computing => "Computing the next generation",
        Step::Sending => "Sending the new disks",
        Step::Syncing => "Syncing what is staged",
        Step::Voting => "Voting",
        Step::Switching => "Decided: every machine puts the new files in place",
        Step::Starting => "Waiting for the new parts",
        Step::Restarting(part) => return format!("Restarting {part}"),
        Step::GoingBack => "Going back",
    }
    .into()
}

/// What a supervisor asks of the program that it is to switch to. Its arguments must stay as they are.
#[derive(clap::Args)]
pub struct CheckStaged {
    staged: PathBuf,
    running: PathBuf,
    machine: Option<u16>,
}

impl CheckStaged {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (staged, running) = (Config::load(&self.staged)?, Config::load(&self.running)?);
        check_here(&staged, &running, self.machine.map(MachineId)).map(|()| ExitCode::SUCCESS)
    }
}
