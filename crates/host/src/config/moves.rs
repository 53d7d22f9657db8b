//! Parts that have been moved to other machines, and the spares to which they may be (`docs/repair.md`).
//!
//! A post lists those that it replaces. Of two with the same origin the one with the longer list holds, so copies of the
//! file need not be kept alike, and news of moves may come in any order.
//!
//! Moves count only in the generation in which they were made, which their [`Epoch`] names. A new generation's disks are
//! where its file says, whatever a machine remembers.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use serde::{Deserialize, Serialize};

use super::{Config, Epoch, Listen, Post, address, by_name, teams};
use crate::files::Files;
use crate::home::Home;
use crate::{Misuse, misuse};

/// In a machine's data folder.
const FILE: &str = "moves.json";
/// Room for the posts of two hundred parts.
const TRIAL_BYTES: usize = 64 << 10;
/// In a part's environment: the `inner` at which its launcher means it to run.
pub const OWN_POST: &str = "QUAYSIDE_POST";

/// A machine that takes over the replicas of dead ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spare {
    pub machine: MachineId,
    pub zone: Option<String>,
    pub host: String,
    /// Its parts take ports from this one up.
    pub first_port: u16,
}

/// The posts that replace others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Moves {
    #[serde(default)]
    pub epoch: Epoch,
    #[serde(flatten, with = "by_name")]
    pub posts: BTreeMap<Address, Post>,
}

impl Post {
    /// The `inner` that the part had before any move. So a copy of a cluster at other addresses ignores its original's moves.
    pub fn origin(&self) -> &str {
        self.replaces.first().unwrap_or(&self.inner)
    }

    /// If two spares have taken a part at once, their addresses decide.
    pub fn supersedes(&self, other: &Post) -> bool {
        self.origin() == other.origin()
            && (self.replaces.len(), &self.inner, !self.is_pending)
                > (other.replaces.len(), &other.inner, !other.is_pending)
    }
}

impl Moves {
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is plain data")
    }

    /// Returns the parts of which `others` had news. Those of a later generation replace all that was known.
    pub fn merge(&mut self, others: Moves) -> Vec<Address> {
        if others.epoch < self.epoch {
            return Vec::new();
        } else if others.epoch > self.epoch {
            *self = Moves { epoch: others.epoch, posts: BTreeMap::new() };
        }
        let is_news = |(part, post): &(Address, Post)| {
            self.posts.get(part).is_none_or(|known| post.supersedes(known) || post.origin() != known.origin())
        };
        let news = Vec::from_iter(others.posts.into_iter().filter(is_news));
        self.posts.extend(news.iter().cloned());
        news.into_iter().map(|(part, _)| part).collect()
    }

    /// Those that the machine with this data folder knows of.
    pub fn read(home: &Path) -> io::Result<Moves> {
        match std::fs::read(home.join(FILE)) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Ok(Moves::default())
            }
            read => Ok(serde_json::from_slice(&read?)?),
        }
    }

    /// Adds them to those, and syncs. All of a machine's processes may do so at once.
    pub fn save(&self, home: &Path) -> io::Result<()> {
        let (_lock, mut all) = (lock(home)?, Moves::read(home)?);
        let before = all.clone();
        all.merge(self.clone());
        match all == before {
            true => Files::real().sync_name(&home.join(FILE)),
            false => Files::real().replace(&home.join(FILE), &all.to_json()),
        }
    }

    /// Does all that [`Moves::save`] would, to another file.
    pub fn try_saving(home: &Path) -> io::Result<()> {
        let (_lock, trial) = (lock(home)?, home.join(FILE).with_extension("trial"));
        Files::real().replace(&trial, &[b' '; TRIAL_BYTES])?;
        Files::real().remove(&trial)
    }
}

fn lock(home: &Path) -> io::Result<File> {
    // The folder itself is its launcher's lock.
    let lock = File::create(home.join(FILE).with_extension("lock"))?;
    lock.lock().map(|()| lock)
}

impl Config {
    pub fn moves(&self) -> Moves {
        let moved = self.parts.iter().filter(|(_, post)| !post.replaces.is_empty());
        Moves { epoch: self.epoch, posts: moved.map(|(&part, post)| (part, post.clone())).collect() }
    }

    /// A move that the file has already is only confirmed, as its settings may have been edited there since.
    ///
    /// An older file is taken for one of their generation, unless it has a move that they lack. That must not be passed on.
    pub fn follow(&mut self, moves: &Moves) {
        if moves.epoch < self.epoch {
            return;
        } else if moves.clone().merge(Moves { epoch: moves.epoch, ..self.moves() }).is_empty() {
            self.epoch = moves.epoch;
        }
        for (part, post) in &moves.posts {
            if let Some(known) = self.parts.get_mut(part).filter(|known| post.supersedes(known)) {
                if (&known.inner, &known.replaces) == (&post.inner, &post.replaces) {
                    (known.machine, known.is_pending) = (post.machine, post.is_pending);
                } else {
                    known.clone_from(post);
                }
            }
        }
    }

    /// Follows those of the latest generation among them.
    pub fn follow_the_latest<'a>(&mut self, all: impl Iterator<Item = &'a Moves> + Clone) {
        let latest = all.clone().map(|it| it.epoch).max();
        all.filter(|it| Some(it.epoch) == latest).for_each(|moves| self.follow(moves));
    }

    /// As the machine with this data folder knows it. Moves that its parts hear of are kept there too.
    pub fn at_home(mut self, home: &Path) -> Result<Config, Misuse> {
        let advice = "remove it, and the other machines will tell this one what it held";
        let mut known = Vec::new();
        for folder in self.folders_with_moves(home) {
            let cannot = |why| misuse!("cannot read {}: {why}; {advice}", folder.join(FILE).display());
            known.push(Moves::read(&folder).map_err(cannot)?);
        }
        self.follow_the_latest(known.iter());
        Ok(Config { home: Some(home.into()), ..self })
    }

    /// A replica's folder that cannot be reached is that replica's trouble alone.
    fn folders_with_moves(&self, home: &Path) -> Vec<PathBuf> {
        let disks = self.parts.keys().filter(|it| matches!(it, Address::Log(..)));
        let disks = disks.map(|&part| Home(home.into()).disk(part));
        disks.filter(|it| it.join(FILE).exists()).chain([home.into()]).collect()
    }

    /// Makes it the file of a new generation. No process of an earlier one is let in, so no move has anybody left to shut out.
    pub fn open_epoch(&mut self) {
        self.epoch = self.epoch.next();
        self.parts.values_mut().for_each(|post| post.is_pending = false);
    }

    /// For new folders of all replicas, which are in `disks`. So the moves, and the end of all earlier ones, reach machines
    /// that have only an older file.
    pub fn enclose_moves(&self, disks: &Path) -> io::Result<()> {
        let json = self.moves().to_json();
        let mut replicas = self.parts.keys().filter(|it| matches!(it, Address::Log(..)));
        replicas.try_for_each(|it| Files::real().replace(&disks.join(it.to_string()).join(FILE), &json))
    }

    /// Makes a machine forget the moves of parts that this file lacks, lest they hold for new parts of those names.
    pub fn forget_moves_of_the_removed(&self, home: &Path) -> io::Result<()> {
        for folder in self.folders_with_moves(home) {
            if Moves::read(&folder).is_ok_and(|it| it.posts.keys().any(|part| !self.parts.contains_key(part)))
            {
                let (_lock, mut all) = (lock(&folder)?, Moves::read(&folder)?);
                all.posts.retain(|part, _| self.parts.contains_key(part));
                Files::real().replace(&folder.join(FILE), &all.to_json())?;
            }
        }
        Ok(())
    }

    /// Likewise, for the process that is to be `part`. On the machine that it has left, it must not pass for its successor.
    pub fn at_home_as(self, home: &Path, part: Address) -> anyhow::Result<Config> {
        let meant = std::env::var(OWN_POST).unwrap_or(self.post(part)?.inner.clone());
        let config = self.at_home(home)?;
        let Post { inner, replaces, is_pending, machine, .. } = config.post(part)?;
        anyhow::ensure!(
            replaces.is_empty() || *inner == meant,
            "{part} has been moved to {inner}, so it is not needed here"
        );
        // It would shut the old replica out at once, and only a supervisor can have it let in.
        anyhow::ensure!(
            !is_pending || std::env::var_os(OWN_POST).is_some(),
            misuse!(
                "{part} is being moved here, and its group must first make way for it; start it with `quayside run --machine {}`",
                machine.0
            )
        );
        Ok(config)
    }

    /// Those whose keys a machine needs.
    pub fn parts_that_may_run_on(&self, machine: MachineId) -> Vec<Address> {
        let is_spare = self.spares.iter().any(|spare| spare.machine == machine);
        self.parts_on(machine).chain(teams(self.layout).concat().into_iter().filter(|_| is_spare)).collect()
    }

    /// The spares to which it may move, as the file lists them.
    pub fn spares_for(&self, part: Address) -> Vec<&Spare> {
        let fits = |spare: &&Spare| {
            spare.machine != self.parts[&part].machine && self.check_move(part, spare).is_ok()
        };
        self.spares.iter().filter(fits).collect()
    }

    fn check_move(&self, part: Address, spare: &Spare) -> Result<(), Misuse> {
        let old = self.post(part)?;
        let team = teams(self.layout).into_iter().find(|team| team.contains(&part)).unwrap_or_default();
        let mates = || team.iter().filter(|&&mate| mate != part).map(|mate| (mate, &self.parts[mate]));
        if let Some((mate, _)) = mates().find(|(_, post)| post.machine == spare.machine) {
            return Err(misuse!("`{mate}` and `{part}` would fail together; choose another machine"));
        }
        let in_zone = 1 + mates().filter(|(_, post)| post.zone == spare.zone).count();
        if spare.zone != old.zone && in_zone > 1 && 2 * in_zone > team.len() {
            return Err(misuse!(
                "with `{part}` that zone would have a majority; choose a machine in another"
            ));
        }
        Ok(())
    }

    /// It fails, and changes nothing, if the part would then fail together with too many of its team.
    pub fn move_to(&mut self, part: Address, spare: &Spare) -> Result<(), Misuse> {
        self.check_move(part, spare)?;
        let old = self.post(part)?;
        let addresses = |post: &Post| [Some(post.inner.clone()), post.public.clone(), post.monitor.clone()];
        let taken =
            Vec::from_iter(self.parts.values().flat_map(addresses).flatten().chain(old.replaces.clone()));
        let mut free = (spare.first_port..=u16::MAX)
            .map(|port| address::join(&spare.host, port))
            .filter(|it| !taken.contains(it));
        let mut next = || free.next().ok_or_else(|| misuse!("the ports run out; start lower"));
        let post = Post {
            machine: spare.machine,
            zone: spare.zone.clone(),
            inner: next()?,
            public: old.public.as_ref().map(|_| next()).transpose()?,
            monitor: old.monitor.as_ref().map(|_| next()).transpose()?,
            listen: Listen::default(),
            replaces: old.replaces.iter().chain([&old.inner]).cloned().collect(),
            is_pending: matches!(part, Address::Log(..)),
            ..old.clone()
        };
        self.parts.insert(part, post);
        Ok(())
    }

    pub(super) fn validate_spares(&self) -> Result<(), String> {
        // It takes at most one part of each team, with an inner port and a monitor.
        let first_ports = 1..=(usize::from(u16::MAX) + 1).saturating_sub(2 * teams(self.layout).len());
        for (nth, Spare { machine, zone, host, first_port }) in self.spares.iter().enumerate() {
            let flaw = if address::read_host(host).as_ref() != Ok(host) {
                "write its `host` as a name or an address, with no port"
            } else if !first_ports.contains(&usize::from(*first_port)) {
                "its parts would have no ports; make its `first_port` 7400, say"
            } else if self.spares[..nth].iter().any(|other| other.machine == *machine || other.host == *host)
            {
                "it is listed twice"
            } else if self.parts.values().any(|post| {
                post.machine != *machine && address::split(&post.inner).is_some_and(|it| it.0 == host)
            }) {
                "its host is another machine's; give it that machine's number"
            } else if zone.is_none() != self.zones().is_empty()
                || zone.as_ref().is_some_and(|zone| zone.trim().is_empty())
                || self.parts.values().any(|post| post.machine == *machine && post.zone != *zone)
            {
                "give it its machine's `zone` if parts have zones, and otherwise none"
            } else if self
                .parts
                .iter()
                .any(|(part, post)| matches!(part, Address::Log(..)) && post.monitor.is_none())
            {
                "it watches the replicas' monitors, so give each a `monitor` address"
            } else {
                continue;
            };
            return Err(format!("the spare machine {}: {flaw}", machine.0));
        }
        Ok(())
    }
}
