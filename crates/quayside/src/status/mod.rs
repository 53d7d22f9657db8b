mod diagnosis;

use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use quayside_cluster::Address;
use quayside_server::config::by_name;
use quayside_server::monitor::Status;
use quayside_server::recorder::wall_time;
use quayside_server::{Config, Operator};
use serde::Serialize;

use self::diagnosis::Diagnosis;

const ASK_EVERY: Duration = Duration::from_millis(250);

/// Asks every part of a running cluster how it is. Exits 1, and says why, unless ticks are becoming final in time
/// and players can join. A venue that is full, or closed on purpose, is well.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside status --config show/cluster.toml --json")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    // Gains output that a program can read. Off, because people read it most. Turn it on in scripts. No gain
    // was measured, and the journal has no page on it.
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Ask again until all is well, for at most this long, as after starting a cluster
    #[arg(long, value_name = "SECONDS", default_value_t = 0, hide_default_value = true)]
    wait_s: u32,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (config, survey) = self.survey()?;
        if self.json {
            writeln!(stdout(), "{}", serde_json::to_string_pretty(&survey)?)?;
        } else {
            for (part, answer) in &survey.parts {
                let (name, machine) = (part.to_string(), config.parts[part].machine.0);
                writeln!(stdout(), "{name:<12} machine {machine:<4} {}", answer.describe())?;
            }
            writeln!(stdout(), "{}", survey.summary())?;
            survey.problems.iter().try_for_each(|problem| writeln!(stdout(), "PROBLEM: {problem}"))?;
        }
        Ok(if survey.problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// A cluster that is starting may not have written its file or its keys yet.
    fn survey(&self) -> anyhow::Result<(Config, Survey)> {
        let deadline = Instant::now() + Duration::from_secs(self.wait_s.into());
        let ask = || -> anyhow::Result<_> {
            let config = Config::load(&self.config)?;
            Ok((config.clone(), Survey::take(&Operator::new(config)?)))
        };
        loop {
            let asked = ask();
            if asked.as_ref().is_ok_and(|(_, survey)| survey.problems.is_empty())
                || Instant::now() >= deadline
            {
                return asked;
            }
            std::thread::sleep(ASK_EVERY);
        }
    }
}

#[derive(Serialize)]
pub struct Survey {
    final_tick: Option<u64>,
    /// Of the last few seconds, at the director that did best.
    worst_lag_ms: Option<f64>,
    bodies: u32,
    /// Why players cannot play, with causes before effects.
    problems: Vec<String>,
    #[serde(with = "by_name")]
    parts: BTreeMap<Address, Answer>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Answer {
    Given(Box<Status>),
    None { unreachable: String },
}

impl Survey {
    pub fn take(operator: &Operator) -> Survey {
        let wall = wall_time();
        let parts = operator.ask_all(|part| match operator.status(part) {
            Ok(status) => Answer::Given(status.into()),
            Err(error) => Answer::None { unreachable: error.to_string() },
        });
        let config = &operator.config;
        let directors = || config.layout.directors().filter_map(|director| parts.get(&director)?.status());
        let statuses = parts.iter().map(|(&part, answer)| (part, answer.status())).collect();
        Survey {
            problems: Diagnosis { config, parts: statuses, wall }.problems(),
            final_tick: directors().filter_map(|status| Some(status.tick?.0)).max(),
            worst_lag_ms: directors().filter_map(|status| status.worst_lag_ms).min_by(f64::total_cmp),
            bodies: parts.values().filter_map(Answer::status).map(|status| status.bodies).sum(),
            parts,
        }
    }

    pub fn summary(&self) -> String {
        let ready = self.parts.values().filter_map(Answer::status).filter(|status| status.ready).count();
        let finality = match self.final_tick.zip(self.worst_lag_ms) {
            Some((tick, lag)) => {
                format!("tick {tick} is final, worst lag lately {lag:.0} ms, {} bodies", self.bodies)
            }
            None => "no tick is final yet".to_owned(),
        };
        format!("{ready} of {} parts ready; {finality}", self.parts.len())
    }
}

impl Answer {
    fn status(&self) -> Option<&Status> {
        match self {
            Answer::Given(status) => Some(status),
            Answer::None { .. } => None,
        }
    }

    fn describe(&self) -> String {
        let status = match self {
            Answer::Given(status) => status,
            Answer::None { unreachable } => return format!("unreachable: {unreachable}"),
        };
        let state = match (status.ready, status.healthy) {
            (true, _) => "ready",
            (false, true) if status.draining => "draining",
            (false, true) if status.disk_refuses => "disk is full or failing",
            (false, true) if status.unproven => "not yet trusted",
            (false, true) => "starting",
            (false, false) => "hung",
        };
        let facts = [
            Some(state.to_owned()),
            status.leads.then(|| "leads".to_owned()),
            status.tick.map(|tick| format!("tick {tick}")),
            status.worst_lag_ms.map(|lag| format!("worst lag {lag:.0} ms")),
            (status.bodies > 0).then(|| format!("{} bodies", status.bodies)),
            (status.players > 0).then(|| format!("{} players", status.players)),
            status.strained.then(|| "strained".to_owned()),
            status.cut_off.clone().or(status.out_of_touch.then(|| "hears no control replica".to_owned())),
            status.alarm.as_ref().map(|alarm| format!("ALARM: {alarm}")),
        ];
        Vec::from_iter(facts.into_iter().flatten()).join(", ")
    }
}
