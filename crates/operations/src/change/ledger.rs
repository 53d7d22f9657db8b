//! What a machine remembers of changes. It is JSON, as the next build reads it too.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, ensure};
use quayside_cluster::protocol::address::Group;
use quayside_host::files::{Files, unused};
use quayside_host::home::Home;
use quayside_host::keys::access::viewer_token;
use quayside_host::process::at_once;
use quayside_host::{Config, keys, misuse};
use quayside_wire::Time;
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};

use super::decision::{Ballot, Outcome, tally};
use super::line::Line;
use super::orders::{Change, SILENCE};
use super::staging::Staging;

/// For machines that were away when they ended.
const REMEMBERED: usize = 32;
const COPY: &str = "entry.json";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Until its outcome has been carried out here.
    pub open: Option<Entry>,
    /// The latest last.
    pub ended: Vec<Entry>,
    /// The program that the last switch was to.
    pub program: Option<PathBuf>,
    /// Those that this machine has switched from, by their SHA-256. A supervisor that is started as one runs the other.
    pub superseded: BTreeMap<String, PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub change: Change,
    pub ballot: Ballot,
    /// Where this machine has its keys.
    pub keys: PathBuf,
    /// Where the new program is, once it has passed its check, and the SHA-256 and path of the one that runs.
    pub programs: Option<(PathBuf, String, PathBuf)>,
    pub halted: Option<Time>,
    /// As the command measured it, or else for how long this machine was halted.
    pub stop: Option<Duration>,
    pub is_measured: bool,
}

impl Entry {
    pub fn is_checked(&self) -> bool {
        self.programs.is_some()
    }

    /// Keeps all but the ballot among the staged files, in case the ledger is damaged. It goes with them.
    pub fn copy_beside(&self, staging: &Staging) -> io::Result<()> {
        let copy = Entry { ballot: Ballot::default(), ..self.clone() };
        Files::real().replace(&staging.0.0.join(COPY), &serde_json::to_vec_pretty(&copy)?)
    }

    fn beside(staging: &Staging) -> Option<Entry> {
        serde_json::from_slice(&std::fs::read(staging.0.0.join(COPY)).ok()?).ok()
    }

    /// None if no other machine could ever tell it.
    fn await_outcome(mut self, staging: &Staging) -> Option<Entry> {
        if !self.is_checked() {
            // No machine is halted, and none votes to go, before all have passed their check.
            self.ballot.learn(Some(Outcome::Back));
            return Some(self);
        }
        let tls = keys::client_trusting(&[self.keys.clone(), staging.keys()]);
        let tls = tls.or_else(|_| keys::client_trusting(std::slice::from_ref(&self.keys)));
        let tls = tls.ok().filter(|_| self.change.voters.len() > 2)?;
        tracing::warn!(
            "the record of changes is damaged, so no part starts until the other machines have settled this: {}. If the world \
             has been restored or upgraded since, move the folder `change` away",
            self.change.what
        );
        while self.ballot.outcome.is_none() {
            self.ballot.learn(ask_voters(&self.change, &tls));
            std::thread::sleep(SILENCE / 10);
        }
        Some(self)
    }
}

impl Ledger {
    fn path(home: &Home) -> PathBuf {
        home.changes().join("ledger.json")
    }

    pub fn load(home: &Home) -> anyhow::Result<Ledger> {
        let path = Ledger::path(home);
        match std::fs::read(&path) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                Ok(Ledger::default())
            }
            Err(error) if error.raw_os_error() != Some(rustix::io::Errno::IO.raw_os_error()) => {
                Err(error).with_context(|| misuse!("cannot read {}", path.display()))
            }
            read => (read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)))
                .or_else(|damage| Ledger::set_aside(home, &damage)),
        }
    }

    /// A machine with no record has no say in a vote, as after losing its disk. But one that may have promised to leave its
    /// replicas halted must not start them. It stays silent, as if it were dead, until the other voters have decided.
    fn set_aside(home: &Home, damage: &io::Error) -> anyhow::Result<Ledger> {
        let (path, changes, staging) = (Ledger::path(home), home.changes(), Staging::of(home));
        let open = Entry::beside(&staging).and_then(|it| it.await_outcome(&staging));
        ensure!(
            open.is_some() || !(home.halt_marker().exists() || staging.0.disks().exists()),
            misuse!(
                "{} is damaged ({damage}), and a switch was under way here. Keep {} as it is. Once `quayside status` shows that \
                 the switch has ended, move {} away, and start this machine with its latest bundle",
                path.display(),
                home.disks().display(),
                changes.display()
            )
        );
        let aside = unused(path.with_added_extension("damaged"));
        let mut ledger = Ledger::default();
        // A crash must leave the damaged one or the new one.
        let replaced = match open {
            Some(_) => {
                std::fs::hard_link(&path, &aside).and_then(|()| ledger.amend(home, |it| it.open = open))
            }
            None => Files::real().rename(&path, &aside),
        };
        replaced.with_context(|| misuse!("cannot move {} aside", path.display()))?;
        tracing::warn!(
            "the record of earlier changes is damaged ({damage}), and is kept as {}. If a change gave this machine another \
             program than the one that it is started with, start it with that",
            aside.display()
        );
        Ok(ledger)
    }

    /// Nothing is changed unless it is synced.
    pub fn amend(&mut self, home: &Home, amend: impl FnOnce(&mut Ledger)) -> io::Result<()> {
        let (mut next, files) = (self.clone(), Files::real());
        amend(&mut next);
        next.ended.drain(..next.ended.len().saturating_sub(REMEMBERED));
        files.replace(&Ledger::path(home), &serde_json::to_vec_pretty(&next)?).map(|()| *self = next)
    }

    pub fn entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.ended.iter().chain(&self.open)
    }

    /// The change that is under way, or else the last for which ticks were stopped.
    pub fn account(&self) -> Option<Account> {
        let entry = self.open.as_ref().or(self.ended.iter().rfind(|it| it.halted.is_some()))?;
        Some(Account {
            what: entry.change.what.clone(),
            outcome: entry.ballot.outcome,
            stopped_at: entry.halted,
            stop_ms: entry.stop.map(|it| it.as_millis() as u64),
            is_measured: entry.is_measured,
        })
    }
}

/// A change, as `status` tells of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Account {
    pub what: String,
    /// None while it is under way.
    pub outcome: Option<Outcome>,
    /// By the wall clock.
    pub stopped_at: Option<Time>,
    pub stop_ms: Option<u64>,
    /// Whether that is until a tick was final again. If the command did not live to see that, it is the least it can have been.
    pub is_measured: bool,
}

/// By the machines of the control group.
pub fn last_change(config: &Config, operator_token: &str) -> Option<Account> {
    let (tls, token) = (keys::monitor_client(config).ok()?, viewer_token(operator_token));
    let machines =
        Vec::from_iter(config.layout.replicas_of(Group::Control).map(|it| config.parts[&it].machine));
    let voters =
        config.supervisors.iter().filter(|(it, _)| machines.contains(it) || config.is_on_one_computer());
    let ask = |(&machine, address): (_, &String)| {
        Line::new(machine, address, &tls).get::<Option<Account>>("/change", &token).ok().flatten()
    };
    let accounts = at_once(voters, ask).into_iter().flatten();
    accounts.max_by_key(|it: &Account| (it.outcome.is_none(), it.stopped_at))
}

/// Asks each voter once, and waits for no more answers than decide it.
pub fn ask_voters(change: &Change, tls: &Arc<ClientConfig>) -> Option<Outcome> {
    tally(&hear_voters(change, tls, Duration::MAX))
}

/// The same, but once most are heard to have given up, which is enough for a round, it waits only so long for each of the rest.
pub fn hear_voters(change: &Change, tls: &Arc<ClientConfig>, grace: Duration) -> Vec<Option<Ballot>> {
    let ((answer, answers), mut heard) = (mpsc::channel(), vec![None::<Ballot>; change.voters.len()]);
    for (nth, (&machine, address)) in change.voters.iter().enumerate() {
        let (line, path, answer) = (Line::new(machine, address, tls), ballot_path(change), answer.clone());
        std::thread::spawn(move || answer.send((nth, line.get(&path, "").ok().flatten())));
    }
    drop(answer);
    while tally(&heard).is_none() {
        let has_most = 2 * heard.iter().flatten().filter(|it| it.round > 0).count() > heard.len();
        let Ok((nth, ballot)) = answers.recv_timeout(if has_most { grace } else { Duration::MAX }) else {
            break;
        };
        heard[nth] = ballot;
    }
    heard
}

pub fn ballot_path(change: &Change) -> String {
    format!("/ballot?id={}", change.id)
}
