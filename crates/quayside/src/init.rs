use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use quayside_cluster::protocol::address::MachineId;
use quayside_rehearsal::scenario::Scenario;
use quayside_server::archive::StorePlace;
use quayside_server::config::{Age, DEFAULT_STORE, Ports, Retention, Size, Spare, WhenFull, address};
use quayside_server::files::Files;
use quayside_server::launcher::Home;
use quayside_server::{Config, Misuse, bundles, keys, misuse};

use crate::sizing::{Sizing, zone_of_each};

/// Writes a configuration file and keys for a cluster on several machines.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  quayside init --hosts a.internal,b.internal,c.internal --nodes 12 --out show"
)]
pub struct Options {
    /// The machines' names or addresses: at least three. The first is machine 0
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true, value_parser = address::read_host)]
    hosts: Vec<String>,
    /// The failure zone of each host and then of each spare, in the same order, as in a,a,b,b,c,c. With three, the show outlives any one
    #[arg(long, value_name = "ZONE,...", value_delimiter = ',')]
    zones: Vec<String>,
    /// Machines that take over the log replicas of a dead, stuck or slow one by themselves
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = address::read_host)]
    spares: Vec<String>,
    /// How many replicas each group of the log has. Five go on by themselves after a power cut that one machine does not survive [default: 5 if the hosts and zones allow it, else 3]
    #[arg(long, value_name = "3|5", value_parser = crate::sizing::replicas())]
    replicas: Option<u8>,
    /// The folder for cluster.toml, keys/, and a bundle for each machine in machines/
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    sizing: Sizing,
    /// How many players to size the gates and the log for
    #[arg(long, value_name = "N", default_value_t = 2000)]
    players: u32,
    /// Take the venue, its capacity and the number of players from this scenario
    #[arg(long, value_name = "FILE", conflicts_with = "players")]
    scenario: Option<PathBuf>,
    /// Each machine's parts take ports from this one up, and its supervisor the one below
    #[arg(long, value_name = "PORT", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(2..))]
    first_port: u16,
    /// Where the archives put history: a URL such as s3://bucket/prefix, or a folder that they all have at that path [default: a copy on each archive's machine]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Have the archives delete history that is older than this, such as 12h or 30d [default: keep it all]
    #[arg(long, value_name = "AGE")]
    keep_history: Option<Age>,
    /// When a disk is full of history: `prune` deletes the oldest, and the show goes on. `wait` deletes nothing, and the show stops
    #[arg(long, value_name = "wait|prune", default_value = "wait")]
    when_full: WhenFull,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = self.plan()?;
        let (file, folder) = (config.path.display(), self.out.display());
        if config.path.exists() {
            return Err(misuse!("{file} exists; edit it, or give --out another folder").into());
        }
        Files::real()
            .create_dir_all(&self.out)
            .with_context(|| misuse!("cannot make {folder}; give --out another folder"))?;
        config.save()?;
        keys::make_missing(&config)?;
        bundles::write_all(&config)?;
        let (bundles, keys) = (bundles::folder(&config), config.keys_folder());
        println!("Wrote {file}, with {} parts.", config.parts.len());
        println!("Copy {}/NUMBER to the machine of that number, and there:", bundles.display());
        println!("  quayside run --config NUMBER/cluster.toml --data DIR --machine NUMBER");
        println!(
            "Keep {} off those machines: it can add parts, issue tickets and stop the show.",
            keys.display()
        );
        if config.store == DEFAULT_STORE {
            println!("Each archive keeps a whole copy of the history, in NUMBER/history on its machine.");
        } else {
            println!("History goes to {}, which every archive's machine must reach.", config.store);
        }
        if let Some(age) = config.history.keep_for {
            println!("History is deleted once it is {age} old.");
        }
        if matches!(StorePlace::of(&config)?, StorePlace::Folder(_)) {
            println!(
                "{}",
                match config.history.when_full {
                    WhenFull::Wait =>
                        "If history fills its disks, the show stops until there is room. To have the oldest \
                                   deleted instead, give --when-full prune.",
                    WhenFull::Prune => "If history fills a disk, the oldest of it is deleted there.",
                }
            );
        }
        Ok(ExitCode::SUCCESS)
    }

    /// `zones` has each host's, or is empty.
    fn replicas_in(&self, zones: &[String]) -> Result<u8, Misuse> {
        // With three zones or more, none may have a majority.
        let names = BTreeSet::from_iter(zones);
        let room_in = |name| zones.iter().filter(|&zone| zone == name).count().min(2);
        let room = if names.len() < 3 { self.hosts.len() } else { names.into_iter().map(room_in).sum() };
        match self.replicas {
            Some(5) if room < 5 => Err(misuse!(
                "five replicas need five machines, at most two of them in any one zone; add to --hosts"
            )),
            asked => Ok(asked.unwrap_or(if room < 5 { 3 } else { 5 })),
        }
    }

    fn plan(&self) -> Result<Config, Misuse> {
        let machines = u16::try_from(self.hosts.len()).ok().filter(|&machines| machines >= 3);
        let machines =
            machines.ok_or_else(|| misuse!("three replicas need three machines; add to --hosts"))?;
        let scenario =
            self.scenario.as_deref().map(Scenario::load).transpose().map_err(|error| misuse!("{error}"))?;
        let players = scenario.as_ref().map_or(self.players, Scenario::players);
        let size = self.sizing.or(Size::for_machines(
            machines,
            self.sizing.nodes,
            players,
            self.sizing.gate_threads,
        ));

        let mut config = Config::new(Home(self.out.clone()).config(), size.layout());
        let hosts = [&self.hosts[..], &self.spares].concat();
        let mut seen = BTreeSet::new();
        if let Some(host) = hosts.iter().find(|host| !seen.insert(host.to_ascii_lowercase())) {
            return Err(misuse!(
                "{host} is named twice, and its parts would share ports; on one computer use `quayside up`, or \
                 127.0.0.1, 127.0.0.2 and so on"
            ));
        }
        let zones = zone_of_each(&hosts, &self.zones)?;
        config.layout.replicas = self.replicas_in(&zones[..zones.len().min(machines.into())])?;
        config.place_in_zones(size, Ports::on_hosts(&self.hosts, self.first_port), &zones)?;
        for (host, number) in self.spares.iter().cloned().zip(machines..) {
            let (machine, zone) = (MachineId(number), zones.get(usize::from(number)).cloned());
            config.spares.push(Spare { machine, zone, host, first_port: self.first_port });
        }
        config.supervise(&hosts, self.first_port);
        config.store = self.store.as_deref().map(shared_store).transpose()?.unwrap_or(config.store);
        config.history = Retention { keep_for: self.keep_history, when_full: self.when_full };
        config.validate().map_err(Misuse)?;
        if let Some(scenario) = scenario {
            (config.venue, config.capacity) = (scenario.venue, scenario.capacity);
        }
        Ok(config)
    }
}

/// In the cluster's file a folder that is not given from the root would count from each machine's own bundle.
fn shared_store(typed: &str) -> Result<String, Misuse> {
    match StorePlace::parse(typed, Path::new(""))? {
        // The default, spelt out.
        StorePlace::Folder(folder) if typed == DEFAULT_STORE && folder.symlink_metadata().is_err() => {
            Ok(typed.into())
        }
        StorePlace::Folder(folder) if folder.is_relative() => {
            let found = folder.canonicalize().ok().filter(|it| it.is_dir());
            found.and_then(|it| it.into_os_string().into_string().ok()).ok_or_else(|| {
                misuse!(
                    "there is no folder {typed} here; give --store the path from the root at which every machine has \
                     the share, or leave it out for a copy on each archive's machine"
                )
            })
        }
        _ => Ok(typed.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_has_five_replicas_wherever_five_can_fail_apart() {
        use clap::{Args, FromArgMatches};
        let replicas = |words: &str| {
            let out = tempfile::tempdir().unwrap();
            let line = format!("init --out {} {words}", out.path().display());
            let matches = Options::augment_args(clap::Command::new("init")).get_matches_from(line.split(' '));
            let config = Options::from_arg_matches(&matches).unwrap().plan().ok()?;
            config.save().unwrap();
            Some(config.layout.replicas)
        };
        for (words, expected) in [
            ("--hosts a,b,c,d --spares e", Some(3)),
            ("--hosts a,b,c,d,e", Some(5)),
            ("--hosts a,b,c,d,e --replicas 3", Some(3)),
            ("--hosts a,b,c,d,e,f --zones x,x,x,y,y,z", Some(5)),
            ("--hosts a,b,c,d,e --spares f --zones x,x,x,y,z,z", Some(3)),
            ("--hosts a,b,c,d --replicas 5", None),
        ] {
            assert_eq!(replicas(words), expected, "{words}");
        }
    }

    #[test]
    fn a_store_is_the_folder_that_its_name_means_here_and_not_one_in_each_bundle() {
        assert_eq!(Path::new(&shared_store("src").unwrap()), Path::new("src").canonicalize().unwrap());
        assert!(shared_store("share/history").unwrap_err().to_string().contains("from the root"));
        for typed in ["/mnt/share", "s3://bucket/show"] {
            assert_eq!(shared_store(typed).unwrap(), typed);
        }
    }
}
