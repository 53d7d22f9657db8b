mod diagnosis;
mod hardware;
mod headroom;
mod knocking;
mod losses;
mod spares;
mod stops;

use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use quayside_cluster::Address;
use quayside_cluster::protocol::show::ShowHealth;
use quayside_host::Config;
use quayside_host::clock::wall_time;
use quayside_host::config::by_name;
use quayside_host::keys::Editions;
use quayside_host::process::at_once;
use quayside_server::Operator;
use quayside_server::monitor::Status;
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
                let zone =
                    config.parts[part].zone.as_ref().map(|zone| format!("in {zone}  ")).unwrap_or_default();
                writeln!(stdout(), "{name:<12} machine {machine:<4} {zone}{}", answer.describe())?;
            }
            for (machine, state) in &survey.spares {
                writeln!(stdout(), "{:<12} machine {machine:<4} {state}", "spare")?;
            }
            survey
                .rules
                .iter()
                .try_for_each(|rules| writeln!(stdout(), "{}", crate::rules::describe(rules)))?;
            survey.worst_loss.iter().try_for_each(|loss| writeln!(stdout(), "{loss}"))?;
            survey.last_change.iter().try_for_each(|it| writeln!(stdout(), "{}", stops::describe(it)))?;
            survey.fatal_losses.iter().try_for_each(|loss| writeln!(stdout(), "NO SLACK: {loss}"))?;
            survey.warnings.iter().try_for_each(|warning| writeln!(stdout(), "WARNING: {warning}"))?;
            writeln!(stdout(), "{}", survey.summary())?;
            survey.problems.iter().try_for_each(|problem| writeln!(stdout(), "PROBLEM: {problem}"))?;
        }
        Ok(if survey.problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// A cluster that is starting may not have written its file or its keys yet.
    fn survey(&self) -> anyhow::Result<(Config, Survey)> {
        let deadline = Instant::now() + Duration::from_secs(self.wait_s.into());
        let ask = || -> anyhow::Result<_> {
            let operator = Operator::new(Config::load(&self.config)?)?;
            Ok((
                operator.config.clone(),
                Survey::take(&operator)
                    .with_last_change(&operator)
                    .with_spares(&operator)
                    .with_stores(&operator)
                    .with_a_knock(&operator.config),
            ))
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
    /// Unknown, as the final tick is, while no director tells of one.
    bodies: Option<u32>,
    queued: u32,
    /// The show's own, as the director that has counted longest has them.
    rules: Option<ShowHealth>,
    /// Why players cannot play, with causes before effects.
    problems: Vec<String>,
    /// Slow disks, links and machines, disks that are nearly full, old keys that still work, and stores out of reach.
    warnings: Vec<String>,
    /// Each machine or zone whose loss would stop the show.
    fatal_losses: Vec<String>,
    /// The one whose loss would leave the rest busiest.
    worst_loss: Option<headroom::WorstLoss>,
    /// The one that is under way, or else the last for which ticks stood still.
    last_change: Option<quayside_operations::change::Account>,
    #[serde(with = "by_name")]
    parts: BTreeMap<Address, Answer>,
    /// By machine: `ready`, or why it could take no replica now.
    spares: BTreeMap<u16, String>,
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
        // One that has no monitor may well be ready.
        let is_ready =
            |part: &Address| parts.get(part).is_none_or(|it| it.status().is_some_and(|it| it.ready));
        let usage =
            parts.iter().filter_map(|(&part, it)| Some((part, it.status().filter(|it| it.ready)?.usage)));
        let answers = parts.iter().filter_map(|(&part, answer)| Some((part, answer.status()?))).collect();
        Survey {
            warnings: [
                hardware::warnings(config, &answers),
                old_keys(config, &answers),
                old_ticket_key(config, &answers),
                pruning(&answers),
            ]
            .concat(),
            worst_loss: headroom::worst(losses::each(config), &usage.collect()),
            last_change: None,
            spares: BTreeMap::new(),
            fatal_losses: losses::fatal(config, &config.parts.keys().copied().filter(is_ready).collect()),
            problems: Diagnosis { config, parts: statuses, wall }.problems(),
            rules: directors().filter_map(|status| status.rules.clone()).max_by_key(|it| it.usage.calls),
            final_tick: directors().filter_map(|status| Some(status.tick?.0)).max(),
            worst_lag_ms: directors().filter_map(|status| status.worst_lag_ms).min_by(f64::total_cmp),
            bodies: Status::bodies_in_venue(parts.values().filter_map(Answer::status)),
            queued: parts.values().filter_map(Answer::status).map(|status| status.queued).max().unwrap_or(0),
            parts,
        }
    }

    /// The show may be well while one archive does the work, and the others could not take it over.
    fn with_stores(mut self, operator: &Operator) -> Survey {
        let runs = |it: &Address| self.parts.get(it).and_then(Answer::status).is_some_and(|it| it.healthy);
        let warn =
            |archive| Some(format!("{archive} cannot reach its store: {}", operator.store_trouble(archive)?));
        let warnings = at_once(operator.config.layout.archives().filter(runs), warn);
        self.warnings.extend(warnings.into_iter().flatten());
        self
    }

    /// Players who are in show that gates can be reached, even if this computer has no way to them.
    fn with_a_knock(mut self, config: &Config) -> Survey {
        let has_players = self.parts.values().filter_map(Answer::status).any(|it| it.players > 0);
        if self.problems.is_empty() && !has_players {
            self.problems.extend(knocking::no_gate_answers(config));
        }
        self
    }

    pub fn summary(&self) -> String {
        let ready = self.parts.values().filter_map(Answer::status).filter(|status| status.ready).count();
        let finality = match self.final_tick.zip(self.worst_lag_ms).zip(self.bodies) {
            Some(((tick, lag), bodies)) => {
                format!("tick {tick} is final, worst lag lately {lag:.0} ms, {bodies} bodies")
            }
            None => "no director tells of a final tick".to_owned(),
        };
        let queue = if self.queued > 0 { format!(", {} in the queue", self.queued) } else { String::new() };
        format!("{ready} of {} parts ready; {finality}{queue}", self.parts.len())
    }
}

/// What the archives have deleted for want of room, and what they should delete and cannot.
fn pruning(parts: &BTreeMap<Address, &Status>) -> Vec<String> {
    let tell = |(part, Status { pruning, .. }): (&Address, &&Status)| {
        let deleted = pruning
            .made_room_through
            .map(|tick| format!("{part} has deleted the history up to tick {tick} to make room"));
        [deleted, pruning.trouble.as_ref().map(|why| format!("{part} cannot prune the history: {why}"))]
    };
    parts.iter().flat_map(tell).flatten().collect()
}

/// Names the parts that have yet to hear that a key is shut out.
fn old_keys(config: &Config, parts: &BTreeMap<Address, &Status>) -> Vec<String> {
    let warn = |(owner, latest): (String, u32)| {
        let unaware = parts.iter().filter(|(_, status)| status.editions.get(&owner) < Some(&latest));
        let names = Vec::from_iter(unaware.map(|(part, _)| part.to_string())).join(", ");
        (!names.is_empty())
            .then(|| format!("an old key of {owner} still works at {names}; give them the new authority.pem"))
    };
    Editions::read(&config.keys_folder()).unwrap_or_default().by_name().into_iter().filter_map(warn).collect()
}

/// Names the parts that started with another `tickets.pub` than the operator now has, and still go by it.
fn old_ticket_key(config: &Config, parts: &BTreeMap<Address, &Status>) -> Vec<String> {
    let Ok(own) = quayside_host::keys::public_ticket_key(config) else { return Vec::new() };
    let others = parts.iter().filter(|(_, status)| status.ticket_key.as_ref().is_some_and(|it| *it != own));
    let names = Vec::from_iter(others.map(|(part, _)| part.to_string())).join(", ");
    let file = config.keys_folder().join(quayside_host::keys::TICKET_CHECKER);
    Vec::from_iter((!names.is_empty()).then(|| {
        format!(
            "{names} accept tickets of another key than {0}; to accept only that one, run `quayside operate ticket-keys {0}`",
            file.display()
        )
    }))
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
            (false, true) if status.catches_up && status.kept_tick.is_some() => "catching up",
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
            status.queue_rate.map(|rate| format!("lets in at most {rate} a second")),
            status.xdp.map(|is_on| if is_on { "XDP" } else { "sockets" }.to_owned()),
            status.xdp_refused.as_ref().map(|why| format!("cannot use XDP: {why}")),
            status.strained.then(|| "strained".to_owned()),
            status.slow.then(|| "slow".to_owned()),
            status.cut_off.clone().or(status.out_of_touch.then(|| "hears no control replica".to_owned())),
            status.alarm.as_ref().map(|alarm| format!("ALARM: {alarm}")),
        ];
        Vec::from_iter(facts.into_iter().flatten()).join(", ")
    }
}

#[cfg(test)]
mod tests {
    use quayside_host::config::Size;
    use quayside_host::keys;

    use super::*;

    #[test]
    fn a_part_that_goes_by_another_ticket_key_than_the_operators_is_named() {
        let top = tempfile::tempdir().unwrap();
        let config = Config::new(top.path().join("cluster.toml"), Size::for_this_computer(4, 100).layout());
        keys::make_missing(&config).unwrap();
        let other = keys::new_ticket_issuer().unwrap().checker().to_pem();
        let statuses = [keys::public_ticket_key(&config).ok(), Some(other), None]
            .map(|ticket_key| Status { ticket_key, ..Status::default() });
        let parts = ["gate-0", "gate-1", "gate-2"].map(|it| it.parse().unwrap()).into_iter().zip(&statuses);
        let warnings = old_ticket_key(&config, &parts.collect());
        assert!(warnings.len() == 1 && warnings[0].starts_with("gate-1 accept"), "{warnings:?}");
    }
}
