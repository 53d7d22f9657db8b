//! Where the parts are after moves to spares, as their monitors tell it.

use std::collections::BTreeMap;
use std::thread;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::airing::{Airing, Channel};
use quayside_cluster::repair::Report;
use quayside_host::config::{Broadcast, Moves, teams};
use quayside_host::{Config, Misuse, misuse};
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use crate::ask::Monitors;

/// A part's answer to `GET /moves`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Whereabouts {
    pub moves: Moves,
    #[serde(default)]
    pub report: Report,
    pub is_ready: bool,
    /// A control replica's: the directors and archives that it no longer hears.
    #[serde(default)]
    pub silent: Vec<String>,
    /// An archive's: the others that it knows to have no history that its own copy lacks.
    #[serde(default)]
    pub covers: Vec<ArchiveId>,
    #[serde(default)]
    pub airs: Option<Airs>,
    /// It has been asked to end.
    #[serde(default)]
    pub is_going: bool,
    /// A replica's: the log cannot go on without it, and has been told to take nothing new.
    #[serde(default)]
    pub closes_the_log: bool,
    /// A replica's: the others of its group that it has just heard.
    #[serde(default)]
    pub hears: Option<Vec<String>>,
    /// Those of them that have been asked to end.
    #[serde(default)]
    pub hears_going: Vec<String>,
    /// A control replica's.
    #[serde(default)]
    pub sealed_tick: Option<Tick>,
    /// An archive's: by the schedule, however far the log is behind that.
    #[serde(default)]
    pub present_tick: Option<Tick>,
    /// An archive's: the last that the log knows the store to have.
    #[serde(default)]
    pub archived_tick: Option<Tick>,
}

/// The broadcast, as the log has it. An archive's file counts as the operator's word on that, so a new archive's must agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Airs {
    /// None if it has been switched off.
    pub broadcast: Option<Broadcast>,
}

impl Airs {
    /// `own` is what the part's file has. None if there has never been a broadcast, or it is not that one.
    pub fn of(airing: &Airing, own: Option<Broadcast>) -> Option<Airs> {
        let broadcast = own.filter(|it| airing.on_after(Channel::of(&it.to)).is_some());
        (broadcast.is_some() || airing.is_switched_off).then_some(Airs { broadcast })
    }

    /// What the running archives tell of, if `config` has something else. Of those that differ, one that says off is believed.
    pub fn unlike(config: &Config, answers: &Answers) -> Option<Airs> {
        let told = config.layout.archives().filter_map(|it| answers.get(&it)?.airs.as_ref());
        let believed = told.min_by_key(|it| (it.broadcast.is_some(), it.broadcast != config.broadcast));
        believed.filter(|it| it.broadcast != config.broadcast).cloned()
    }
}

impl Whereabouts {
    pub fn knows(&self, moves: &Moves) -> bool {
        self.moves.clone().merge(moves.clone()).is_empty()
    }
}

pub type Answers = BTreeMap<Address, Whereabouts>;

/// Brings `config` up to date with a running cluster. Returns what the replicas, directors and archives that answer have said.
pub fn catch_up(config: &mut Config) -> anyhow::Result<Answers> {
    loop {
        let (monitors, before) = (&Monitors::new(config)?, config.moves());
        let ask =
            |part| Some((part, serde_json::from_slice(&monitors.ask(part, "", "GET /moves").ok()?).ok()?));
        let answers: Answers = thread::scope(|scope| {
            let askers = Vec::from_iter(
                teams(config.layout).concat().into_iter().map(|part| scope.spawn(move || ask(part))),
            );
            askers.into_iter().filter_map(|asker| asker.join().expect("asking does not panic")).collect()
        });
        config.follow_the_latest(believed(&answers));
        if config.moves() == before {
            return Ok(answers);
        }
    }
}

fn believed(answers: &Answers) -> impl Iterator<Item = &Moves> + Clone {
    answers.iter().filter(|(part, _)| matches!(part, Address::Log(..))).map(|(_, answer)| &answer.moves)
}

/// For whoever is to move a part, after [`catch_up`]. The replicas would ignore a move from an earlier generation's file.
pub fn check_is_current(config: &Config, answers: &Answers) -> Result<(), Misuse> {
    match believed(answers).any(|it| it.epoch > config.epoch) {
        true => Err(misuse!(
            "{} is from before the cluster's last switch, upgrade or restore; use the file that came of that",
            config.path.display()
        )),
        false => Ok(()),
    }
}
