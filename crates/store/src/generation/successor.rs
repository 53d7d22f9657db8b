//! The next generation of a cluster that runs on other machines, built as `upgrade` builds it, but mostly beforehand.
//!
//! Nearly all of the work is the shards': a minute of inputs to read, and their answers to write again. So their logs are
//! followed while the cluster runs, the answers so far are written ahead, and the stop is left only with the difference.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use object_store::memory::InMemory;
use quayside_cluster::protocol::address::{ArchiveId, Group, ReplicaId};
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::{Address, Layout};
use quayside_consensus::{Disk, Write};
use quayside_host::config::teams;
use quayside_host::files::Files;
use quayside_host::membership::Stamp;
use quayside_host::misuse;
use quayside_host::process::at_once;
use quayside_log::{Answered, Genesis, Remains};
use quayside_world::{Rules, Tick};

use super::Generation;
use super::logs::{End, Followed, Log};
use super::stopped::Stopped;
use crate::archive::{History, Outbox};
use crate::log::EngineDisk;

pub struct Successor {
    scratch: PathBuf,
    old: Layout,
    new: Layout,
    followed: Followed,
    /// The inputs up to this tick have been dropped from that.
    forgotten: Tick,
    ahead: Answered,
    /// The tick that the cluster has been told is its last.
    pub last_named: Option<Tick>,
    /// Freeing it can wait until the stop is over.
    generation: Option<Generation>,
}

impl Successor {
    pub fn new(scratch: &Path, old: Layout, new: Layout) -> Successor {
        let (followed, forgotten, ahead, last_named, generation) = Default::default();
        Successor { scratch: scratch.into(), old, new, followed, forgotten, ahead, last_named, generation }
    }

    /// Where to put a copy of an old part's folder, without its log.
    pub fn old_folder(&self, part: Address) -> PathBuf {
        self.scratch.join("old").join(part.to_string())
    }

    /// What a new part's folder is made of: what all of its team have, and its own.
    pub fn new_folders(&self, part: Address) -> [PathBuf; 2] {
        let team = if let Address::Log(group, _) = part { group.to_string() } else { "archive".into() };
        [team, part.to_string()].map(|name| self.scratch.join("new").join(name))
    }

    /// How far a group's log need not be sent again.
    pub fn has(&self, group: Group) -> Option<End> {
        self.followed.get(&group)?.as_ref().map(|shard| (shard.end().term, shard.end().index))
    }

    /// Takes in one log of each group, from replicas that still run, and tells whose they are. The control replica's folder
    /// must have been copied.
    pub fn follow(&mut self, logs: BTreeMap<Address, Log>) -> anyhow::Result<Lineage> {
        let control = *logs.keys().next().expect("the control group comes first");
        let format = Stamp::format_of(&self.old_folder(control))?.context("no world has opened yet")?;
        let with_its_past = |(part, log)| {
            let Address::Log(group, _) = part else { unreachable!("only replicas have logs") };
            (group, log, self.followed.remove(&group).flatten())
        };
        let read =
            at_once(logs.into_iter().map(with_its_past), |(group, mut log, mut shard): (_, Log, _)| {
                let mut remains = Remains::default();
                let read =
                    log.convert(format, group).map_err(anyhow::Error::from).and_then(|()| match group {
                        Group::Control => log.tell(&mut remains),
                        // Its replica is behind the one that was read last time.
                        Group::Shard(_) if log.is_behind(&shard) => Ok(()),
                        Group::Shard(_) => log.continuing(&mut shard).map(drop),
                    });
                read.with_context(|| format!("cannot read the log of {group}"))
                    .map(|()| (remains, (group, shard)))
            });
        let remains: Vec<Remains>;
        (remains, self.followed) = read.into_iter().collect::<Result<_, _>>()?;
        let Remains { lineage, rules, kept, archived: (archived, _), .. } = remains[0];
        ensure!(lineage.is_named(), "{control} has no world yet");
        ensure!(
            Rules::of(rules).is_some(),
            misuse!("this program cannot step the cluster's rules, version {rules}")
        );
        self.forgotten = self.forgotten.max(kept.min(archived));
        self.followed.values_mut().flatten().for_each(|shard| shard.forget_inputs_through(self.forgotten));
        Ok(lineage)
    }

    /// Begins the new shards' logs with the answers that have been followed. Call it once.
    pub fn write_ahead(&mut self) -> io::Result<()> {
        self.followed.values().flatten().for_each(|shard| shard.hand_on(&mut self.ahead));
        let write =
            |shard| self.write(Group::Shard(shard), &Genesis::write_ahead(&self.ahead, self.new, shard));
        at_once(self.new.shards(), write).into_iter().collect()
    }

    /// Completes the new folders, from every log and folder of a cluster that has been halted. Its store is not looked at, and
    /// must be known to be its own. `builds` are the old one and this. Gives the tick after which the new one opens.
    pub fn finish(&mut self, mut logs: BTreeMap<Address, Log>, builds: [&str; 2]) -> anyhow::Result<Tick> {
        let mut stopped =
            Stopped::open(self.scratch.join("old"), self.old)?.context("no world has opened")?;
        let mut log_of = |replica| logs.remove(&replica).ok_or_else(|| io::Error::other("it was not sent"));
        let no_store = History::over(Arc::new(InMemory::new()))?;
        (stopped.build, stopped.forgotten) = (Some(builds[0].into()), self.forgotten);
        stopped.last_named = self.last_named;
        let (ending, mut stored, _) = stopped.read_from(&mut log_of, &mut self.followed, &no_store)?;
        tracing::debug!("read and replayed");
        let generation = Generation::after(ending, None, false, builds[1])?;
        stored.extend(generation.files.iter().cloned());
        for archive in self.old.archives() {
            stored.extend(Outbox::of(&self.old_folder(archive)).files()?);
        }
        stored.sort_by(|a, b| a.name.cmp(&b.name));
        stored.dedup();
        tracing::debug!("opened");

        let (files, now) = (Files::unsynced(), quayside_host::clock::wall_time());
        let prepare = |team: Vec<Address>| {
            team.iter()
                .try_for_each(|&it| generation.label(&files, it, self.new, &self.new_folders(it)[1]))?;
            if let Address::Log(group, _) = team[0] {
                return self.write(group, &generation.genesis.write_after(&self.ahead, self.new, group, now));
            }
            let [folder, _] = self.new_folders(Address::Archive(ArchiveId(0)));
            Outbox::of(&folder).fill_on(&files, &stored)?;
            generation.stock_archive(&files, &folder)
        };
        let teams = teams(self.new).into_iter().filter(|team| team[0].has_disk());
        at_once(teams, prepare).into_iter().collect::<io::Result<()>>()?;
        Ok(self.generation.insert(generation).tick())
    }

    fn write(&self, group: Group, write: &Write) -> io::Result<()> {
        let (files, [folder, _]) = (Files::unsynced(), self.new_folders(Address::Log(group, ReplicaId(0))));
        files.create_dir_all(&folder)?;
        EngineDisk::open(&files, &folder.join("log"))?.write(write)
    }
}

#[cfg(test)]
mod tests {
    use quayside_archive::Replayer;
    use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
    use quayside_cluster::protocol::lineage::WorldId;
    use quayside_host::Config;
    use quayside_host::config::{Ports, Size};
    use quayside_world::{RULES_VERSION, Venue};

    use super::*;
    use crate::archive::Header;
    use crate::generation::{Derivation, Ending};
    use crate::tests::storage::CHILDREN;

    /// Makes the folders of a cluster that has kept and archived a tick just after `horizon`, and reads their logs.
    fn logs(config: &Config, parts: &Path, horizon: Tick) -> BTreeMap<Address, Log> {
        let start =
            FullCheckpoint { checkpoint: Checkpoint::opening(Venue::plaza()).into(), lots: Vec::new() };
        let header = Header { world: WorldId(1), generation: 1, rules: RULES_VERSION, build: String::new() };
        let (last_ticks, residents, legacy, link, account) = Default::default();
        let (replayer, derivation) = (Replayer::new(&start), Derivation::starting_at(start, None));
        let ending = Ending {
            derivation,
            last_ticks,
            replayer,
            residents,
            legacy,
            header,
            link,
            horizon,
            highest_generation: 0,
            account,
        };
        Generation::after(ending, None, false, "").unwrap().prepare_disks(config, parts).unwrap();
        let read = |&part: &Address| {
            let (folder, view) = (parts.join(part.to_string()).join("log"), parts.with_extension("view"));
            (part, Log::read(quayside_formats::Format::CURRENT, &folder, &view, None).unwrap())
        };
        config.parts.keys().filter(|part| matches!(part, Address::Log(..))).map(read).collect()
    }

    #[test]
    fn a_replica_that_is_behind_the_one_that_was_followed_so_far_changes_nothing() {
        let (_no_children, scratch) = (CHILDREN.read(), tempfile::tempdir().unwrap());
        let size = Size { nodes: 3, gates: 2, gate_threads: None, shards: 1, machines: 3 };
        let mut config = Config::new("cluster.toml".into(), size.layout());
        config.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
        let (scratch, replica) = (scratch.path(), "shard0-0".parse().unwrap());
        let Address::Log(shard, _) = replica else { unreachable!() };
        let mut successor = Successor::new(scratch, config.layout, config.layout);
        let halted = logs(&config, &scratch.join("old"), Tick(100));
        let one_of_each = |name| {
            let mut logs = logs(&config, &scratch.join(name), Tick(100));
            logs.retain(|part, _| matches!(part, Address::Log(_, ReplicaId(0))));
            logs
        };
        successor.follow(one_of_each("first")).unwrap();

        let (mut next, (term, index)) = (one_of_each("next"), successor.has(shard).unwrap());
        next.insert(replica, Log { after: Some((term, index - 1)), ..Log::default() });
        successor.follow(next).unwrap();
        assert_eq!(successor.has(shard), Some((term, index)));
        successor.finish(halted, [""; 2]).unwrap();
    }

    #[test]
    fn no_generation_is_built_without_inputs_that_were_forgotten_on_the_word_of_an_uncommitted_entry() {
        let (_no_children, scratch) = (CHILDREN.read(), tempfile::tempdir().unwrap());
        let size = Size { nodes: 3, gates: 2, gate_threads: None, shards: 1, machines: 3 };
        let mut config = Config::new("cluster.toml".into(), size.layout());
        config.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
        for (followed, is_built) in [(Tick(100), true), (Tick(400), false)] {
            let scratch = scratch.path().join(followed.to_string());
            let mut successor = Successor::new(&scratch, config.layout, config.layout);
            let halted = logs(&config, &scratch.join("old"), Tick(100));
            successor.follow(logs(&config, &scratch.join("running"), followed)).unwrap();
            match successor.finish(halted, [""; 2]) {
                Ok(_) => assert!(is_built),
                Err(error) => assert!(!is_built && error.to_string().contains("taken back"), "{error:#}"),
            }
        }
    }
}
