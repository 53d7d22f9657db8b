//! A supervisor's thread that follows moves, and makes those that are to its own machine.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::Config;
use quayside_host::config::{Moves, Post};
use quayside_host::home::Home;
use quayside_host::process::at_once;
use quayside_server::mesh::{AskExcuse, ask_to_excuse};
use quayside_server::whereabouts::{Answers, catch_up, check_is_current};

use super::announce;
use super::folders::{check_disk, make_ready_for};
use super::mover::{Mover, Wishes, pending_on};
use crate::launcher::Supervisor;

pub(super) const LOOK_EVERY: Duration = Duration::from_millis(500);
/// After each step of a move so many looks are made at ten times that rate, as its group has a replica less meanwhile.
const HASTY_LOOKS: u32 = 20;

/// Keeps a machine's supervisor to the parts that are now its own.
pub struct Roster {
    /// Those that have moved, with their new posts, and whether they had been waiting to start here.
    changes: Receiver<(Address, Post, bool)>,
    /// The launcher's, which a `change` may replace.
    file: Arc<Mutex<Config>>,
    machine: MachineId,
}

struct Lookout {
    machine: MachineId,
    home: PathBuf,
    began: Instant,
    mover: Mover,
    wishes: Wishes,
    hasty_looks: u32,
}

impl Lookout {
    /// Brings `config` up to date. Returns whether its pending replicas may start.
    fn look(&mut self, config: &mut Config) -> anyhow::Result<bool> {
        config.follow(&Moves::read(&self.home)?);
        let machine = self.machine;
        let is_spare = config.spares.iter().any(|spare| spare.machine == machine);
        if !is_spare && pending_on(config, machine).next().is_none() {
            return Ok(false);
        }
        let mut newer = config.clone();
        let answers = catch_up(&mut newer)?;
        check_is_current(&newer, &answers)?;
        let had = Vec::from_iter(newer.parts_on(machine));
        let wishes = self.mover.look(self.began.elapsed(), &mut newer, machine, &answers);
        if wishes.excuses.iter().any(|part| !had.contains(part)) {
            check_disk(&self.home).context("this spare can take no replica")?;
        }
        for part in newer.parts_on(machine).filter(|part| !had.contains(part)) {
            make_ready_for(part, &newer, &Home(self.home.clone()), &answers);
        }
        let has_moved = newer.moves() != config.moves();
        if has_moved {
            newer.moves().save(&self.home)?;
            *config = newer;
        }
        if has_moved || wishes.excuses != self.wishes.excuses {
            self.hasty_looks = HASTY_LOOKS;
        }
        self.wishes = wishes;
        self.ask_for_excuses(config, &answers);
        if is_spare {
            let mut own = config.moves();
            own.posts.retain(|part, post| post.machine == machine && !matches!(part, Address::Log(..)));
            announce(config, &own, &answers)?;
        }
        Ok(self.wishes.may_start)
    }

    fn ask_for_excuses(&self, config: &Config, answers: &Answers) {
        let mut asks = Vec::new();
        for &part in &self.wishes.excuses {
            let (Address::Log(group, _), post) = (part, &config.parts[&part]) else { continue };
            let replaces = post.replaces.len() + usize::from(post.machine != self.machine);
            let others =
                config.layout.replicas_of(group).filter(|&it| it != part && answers.contains_key(&it));
            asks.extend(others.map(|other| (other, part, AskExcuse { replaces })));
        }
        at_once(asks, |(other, part, ask)| {
            if let Err(error) = ask_to_excuse(config, other, part, ask) {
                tracing::warn!(
                    "cannot reach {other} at {}, to prepare a move: {error:#}",
                    config.parts[&other].inner
                );
            }
        });
    }

    fn rest(&mut self) {
        thread::sleep(if self.hasty_looks > 0 { LOOK_EVERY / 10 } else { LOOK_EVERY });
        self.hasty_looks = self.hasty_looks.saturating_sub(1);
    }
}

impl Roster {
    /// `config` must be [at home](Config::at_home). Its pending replicas are left to this to start.
    pub fn watch(config: Config, machine: MachineId) -> Roster {
        let ((tell, changes), file) = (mpsc::channel(), Arc::new(Mutex::new(config.clone())));
        let (latest, mut told) = (file.clone(), config.moves());
        let (home, began) = (config.home.clone().expect("it is at home"), Instant::now());
        let (mover, wishes, hasty_looks) = Default::default();
        let mut lookout = Lookout { machine, home, began, mover, wishes, hasty_looks };
        let mut held = Vec::from_iter(pending_on(&config, machine));
        thread::spawn(move || {
            loop {
                lookout.rest();
                let mut config = latest.lock().expect("no holder panics").clone();
                let may_start = lookout.look(&mut config).unwrap_or_else(|error| {
                    tracing::warn!("cannot look for parts that have moved, or must: {error:#}");
                    false
                });
                told.posts.retain(|part, _| config.parts.contains_key(part));
                told.epoch = config.epoch;
                let (mut news, waited) = (told.merge(config.moves()), held.clone());
                held.retain(|part| config.parts.contains_key(part) && !news.contains(part));
                if may_start {
                    news.append(&mut held);
                }
                if news.into_iter().any(|part| {
                    tell.send((part, config.parts[&part].clone(), waited.contains(&part))).is_err()
                }) {
                    return;
                }
            }
        });
        Roster { changes, file, machine }
    }

    /// Says what has come or gone.
    pub fn tend(&self, supervisor: &mut Supervisor) -> Vec<String> {
        let mut file = self.file.lock().expect("no holder panics");
        if *file != supervisor.launcher.config {
            file.clone_from(&supervisor.launcher.config);
        }
        drop(file);
        let apply = |(part, post, waited): (Address, Post, bool)| {
            // A part reads its post as it starts.
            let (ran, runs) = (supervisor.dismiss(part), post.machine == self.machine);
            if runs {
                supervisor.add(part);
            }
            let news = format!("{part} has moved to machine {}.", post.machine.0);
            supervisor.launcher.config.parts.insert(part, post);
            (ran != runs || waited).then_some(news)
        };
        self.changes.try_iter().filter_map(apply).collect()
    }
}
