mod kubernetes;
pub mod report;
mod systemd;

use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::{
    Age, DEFAULT_STORE, Demand, Ports, Retention, Role, Spare, StorePlace, WhenFull, address,
};
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::{Config, Misuse, bundles, keys, misuse};
use quayside_rehearsal::scenario::Scenario;

use crate::site::Scenery;
use crate::sizing::{Sizing, hosts_of, zone_of_each};

/// Lays out a cluster for a crowd, on several machines, and writes its file, its keys, and its units or manifests.
///
/// It says what each machine needs, and what is lacking. With neither --hosts nor --kubernetes, it only says what the crowd takes.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  quayside init --players 40000
  quayside init --hosts a.internal,b.internal,c.internal --nodes 12 --out show
  quayside init --kubernetes example.com --players 10000 --store s3://bucket/show --out show")]
#[command(group = clap::ArgGroup::new("place").args(["hosts", "kubernetes"]).requires("out"))]
pub struct Options {
    /// The machines' names or addresses: at least three. The first is machine 0
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = address::read_host)]
    #[arg(required_unless_present_any = ["players", "scenario", "kubernetes"])]
    hosts: Vec<String>,
    /// What each host is for, in the same order: log, sim or gate, two as in log+sim, or several hosts' as in gate:11 [default: by the number of players]
    #[arg(long, value_name = "ROLE,...", value_delimiter = ',', requires = "hosts")]
    roles: Vec<String>,
    /// How many cores each machine has [default: 8]
    #[arg(long, value_name = "N", value_parser = crate::sizing::cores())]
    cores: Option<u16>,
    // See `Post::xdp` for what it gains, and why it is off.
    /// Let each gate that has a machine to itself use XDP on this network interface. Its players then go round that machine's firewall
    #[arg(long, value_name = "INTERFACE", requires = "hosts", conflicts_with = "kubernetes", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    xdp: Option<String>,
    /// Write manifests for Kubernetes in three zones. Players reach the gates at gate-0.DOMAIN and so on
    #[arg(long, value_name = "DOMAIN", value_parser = address::read_host, requires = "store")]
    #[arg(conflicts_with_all = ["zones", "spares", "first_port", "roles"])]
    kubernetes: Option<String>,
    /// With --kubernetes: the container image
    #[arg(long, value_name = "NAME", value_parser = image, default_value = concat!("quayside:", env!("CARGO_PKG_VERSION")))]
    image: String,
    /// The failure zone of each host and then of each spare, in the same order, as in a,a,b,b,c,c. With three, the show outlives any one
    #[arg(long, value_name = "ZONE,...", value_delimiter = ',')]
    zones: Vec<String>,
    /// Machines that take over the log replicas of a dead, stuck or slow one by themselves
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = address::read_host, requires = "hosts")]
    spares: Vec<String>,
    /// How many replicas each group of the log has. Five go on by themselves after a power cut that one machine does not survive [default: 5 if the hosts and zones allow it, else 3]
    #[arg(long, value_name = "3|5", value_parser = crate::sizing::replicas())]
    replicas: Option<u8>,
    /// The folder for cluster.toml, keys/, and a bundle for each machine in machines/ with its units in systemd/
    #[arg(long, value_name = "DIR", requires = "place")]
    out: Option<PathBuf>,
    #[command(flatten)]
    sizing: Sizing,
    /// How many players to size the cluster for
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
    #[arg(long, value_name = "AGE", value_parser = unmistakable_age)]
    keep_history: Option<Age>,
    /// When a disk is full of history: `prune` deletes the oldest, and the show goes on. `wait` deletes nothing, and the show stops
    #[arg(long, value_name = "wait|prune", default_value = "wait")]
    when_full: WhenFull,
}

fn image(typed: &str) -> Result<String, &'static str> {
    let is_plain = typed.chars().all(|it| it.is_ascii_alphanumeric() || "._-/:@".contains(it));
    let ends_well =
        [typed.chars().next(), typed.chars().last()].iter().all(|it| it.is_some_and(char::is_alphanumeric));
    if is_plain && ends_well {
        Ok(typed.into())
    } else {
        Err("write it as in registry.example.com/quayside:1.2")
    }
}

/// So few minutes may be meant as months, and what is deleted cannot be made again.
fn unmistakable_age(text: &str) -> Result<Age, String> {
    match text.strip_suffix('m').map(str::parse::<u32>) {
        Some(Ok(count @ 1..=24)) => {
            Err(format!("write {}d for {count} months, or {}s for {count} minutes", 31 * count, 60 * count))
        }
        _ => Ok(text.parse()?),
    }
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (config, demand, scenery) = self.plan()?;
        let Some(out) = &self.out else {
            println!("{}", report::of(&config, demand));
            println!("That is {} machines. Name them with --hosts, and give --out.", config.machines().len());
            return Ok(ExitCode::SUCCESS);
        };
        let (file, folder) = (config.path.display(), out.display());
        if config.path.exists() {
            return Err(misuse!("{file} exists; edit it, or give --out another folder").into());
        }
        let files = match self.kubernetes {
            Some(_) => kubernetes::files(&config, demand.players, &self.image),
            None => systemd::files(&config, demand.players),
        };
        if let Some((name, _)) = files.iter().find(|(name, _)| out.join(name).exists()) {
            return Err(misuse!(
                "{} exists; move it, or give --out another folder",
                out.join(name).display()
            )
            .into());
        }
        Files::real()
            .create_dir_all(out)
            .with_context(|| misuse!("cannot make {folder}; give --out another folder"))?;
        scenery.iter().try_for_each(|glb| Scenery::in_world(out).keep(glb))?;
        config.save()?;
        keys::make_missing(&config)?;
        for (name, text) in files {
            let path = out.join(name);
            Files::real().create_dir_all(path.parent().expect("it is in the folder"))?;
            Files::real().write_new(&path, text.as_bytes())?;
        }
        let (bundles, keys) = (config.bundles_folder(), config.keys_folder());
        if self.kubernetes.is_some() {
            println!(
                "Wrote {file}, with {} parts. A machine here is all the nodes of one zone.",
                config.parts.len()
            );
            println!("{}", report::of(&config, Demand { cores: u16::MAX, ..demand }));
            println!("{}", kubernetes::nodes(&config, demand.players));
            println!("Put the store's credentials in {folder}/s3.env, and run: sh {folder}/apply.sh");
        } else {
            bundles::write_all(&config)?;
            println!("Wrote {file}, with {} parts.", config.parts.len());
            println!("{}", report::of(&config, demand));
            println!("Copy {}/NUMBER to the machine of that number, and there:", bundles.display());
            println!("  quayside run --config NUMBER/cluster.toml --data DIR --machine NUMBER");
            println!("Or have systemd do that, with the units in {folder}/systemd.");
        }
        println!(
            "Keep {} off those machines: it can add parts, issue tickets and stop the show.",
            keys.display()
        );
        tell_of_history(&config)?;
        Ok(ExitCode::SUCCESS)
    }

    /// The last is the venue's scenery.
    fn plan(&self) -> Result<(Config, Demand, Option<Vec<u8>>), Misuse> {
        let scenario =
            self.scenario.as_deref().map(Scenario::load).transpose().map_err(|error| misuse!("{error}"))?;
        let players = scenario.as_ref().map_or(self.players, Scenario::players);
        let demand = self.sizing.demand(players, self.cores, self.replicas);
        demand.check()?;
        let mut config = Config::new(Home(self.out.clone().unwrap_or_default()).config(), demand.layout(3));
        config.store = self.store.as_deref().map(shared_store).transpose()?.unwrap_or(config.store);
        config.history = Retention { keep_for: self.keep_history, when_full: self.when_full };
        config.machine_cores = self.cores.and_then(NonZeroU16::new);
        match &self.kubernetes {
            Some(_) if matches!(StorePlace::of(&config)?, StorePlace::Folder(_)) => {
                return Err(misuse!("pods share no folder; give --store as s3://bucket/prefix"));
            }
            Some(domain) => kubernetes::lay_out(&mut config, demand, domain)?,
            None if self.hosts.is_empty() => {
                let zones = Vec::from_iter(BTreeSet::from_iter(self.zones.iter().cloned()));
                let count = demand.machines(zones.len(), self.replicas.unwrap_or(5)).iter().sum();
                let names = Vec::from_iter((0..count).map(|nth| format!("host-{nth}")));
                self.lay_out(
                    &mut config,
                    demand,
                    &names,
                    &Vec::from_iter(zones.into_iter().cycle().take(count)),
                )?
            }
            None => self.lay_out(&mut config, demand, &self.hosts, &self.zones)?,
        }
        let mut scenery = None;
        if let Some(scenario) = scenario {
            (config.venue, config.capacity, scenery) = (scenario.venue, scenario.capacity, scenario.scenery);
        }
        self.kubernetes.iter().try_for_each(|_| kubernetes::check_fits(&config))?;
        config.validate().map_err(Misuse).map(|()| (config, demand, scenery))
    }

    fn lay_out(
        &self,
        config: &mut Config,
        demand: Demand,
        names: &[String],
        zones: &[String],
    ) -> Result<(), Misuse> {
        let (all, mut seen) = ([names, &self.spares].concat(), BTreeSet::new());
        if let Some(host) = all.iter().find(|host| !seen.insert(host.to_ascii_lowercase())) {
            return Err(misuse!(
                "{host} is named twice, and its parts would share ports; on one computer use `quayside up`, or \
                 127.0.0.1, 127.0.0.2 and so on"
            ));
        }
        let zones = zone_of_each(&all, zones)?;
        let hosts = hosts_of(0..names.len(), &zones, &self.roles)?;
        config.place_as_dealt(&demand.deal(&hosts)?, Ports::on_hosts(names, self.first_port), &hosts)?;
        for (host, number) in self.spares.iter().cloned().zip(names.len()..) {
            let (machine, zone) = (MachineId(number as u16), zones.get(number).cloned());
            config.spares.push(Spare { machine, zone, host, first_port: self.first_port });
        }
        config.supervise(&all, self.first_port);
        // The machines may have served another world.
        config.open_epoch();
        let is_alone = |&gate: &_| {
            Role::of(gate) == Role::Gate && config.parts_on(config.parts[&gate].machine).count() == 1
        };
        let alone = Vec::from_iter(config.parts.keys().copied().filter(is_alone));
        if self.xdp.is_some() && alone.is_empty() {
            return Err(misuse!(
                "no gate has a machine to itself, as --xdp needs; add to --hosts, or give --roles"
            ));
        }
        let posts = config.parts.iter_mut().filter(|(part, _)| alone.contains(part));
        posts.for_each(|(_, post)| post.xdp.clone_from(&self.xdp));
        Ok(())
    }
}

fn tell_of_history(config: &Config) -> Result<(), Misuse> {
    if config.store == DEFAULT_STORE {
        println!("Each archive keeps a whole copy of the history, in NUMBER/history on its machine.");
    } else {
        println!("History goes to {}, which every archive's machine must reach.", config.store);
    }
    if let Some(age) = config.history.keep_for {
        println!("History is deleted once it is {age} old.");
    }
    if matches!(StorePlace::of(config)?, StorePlace::Folder(_)) {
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
    Ok(())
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
            let config = Options::from_arg_matches(&matches).unwrap().plan().ok()?.0;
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

    fn planned(words: &str) -> Result<(Config, Demand), Misuse> {
        use clap::{Args, FromArgMatches};
        let line = format!("init --out show {words}");
        let matches = Options::augment_args(clap::Command::new("init")).get_matches_from(line.split(' '));
        Options::from_arg_matches(&matches).unwrap().plan().map(|(config, demand, _)| (config, demand))
    }

    #[test]
    fn only_a_gate_with_a_machine_to_itself_gets_xdp_and_only_its_unit_the_privileges() {
        let words = "--hosts a,b,c,d,e --roles log+sim:2,log+sim+gate,gate:2 --xdp eth0";
        let (config, _) = planned(words).unwrap();
        let with_xdp = config.parts.values().filter(|it| it.xdp.is_some()).map(|it| it.machine.0);
        assert_eq!((Vec::from_iter(with_xdp), config.gates().count()), (vec![3, 4], 3));
        let privileged = systemd::files(&config, 2000).into_iter().filter(|it| it.1.contains("CAP_BPF"));
        let names =
            [3, 4].map(|it| PathBuf::from(format!("systemd/quayside-machine@{it}.service.d/xdp.conf")));
        assert_eq!(Vec::from_iter(privileged.map(|it| it.0)), names);
        for (words, why) in [
            ("--hosts a,b,c --players 4294967295", "over 1000 machines"),
            ("--hosts a,b,c --players 1000000 --cores 1", "over 1000 machines"),
            ("--hosts a,b,c --xdp eth0", "to itself"),
            ("--hosts a,b,c --roles log:2", "for 2 hosts, and there are 3"),
            ("--hosts a,b,c --roles log,log,gates", "`gates` is no role"),
            ("--hosts a,b,c --roles log+sim,log,gate", "three machines for the log"),
        ] {
            assert!(planned(words).unwrap_err().to_string().contains(why), "{words}");
        }
    }

    #[test]
    fn an_imported_venue_keeps_its_scenery() {
        use clap::{Args, FromArgMatches};
        use quayside_world::{Terrain, Venue, VenueFile, fnv1a};
        let (top, glb) = (tempfile::tempdir().unwrap(), b"glTF".to_vec());
        let venue = Venue { terrain: Terrain::new(&[], fnv1a(&glb)).unwrap(), ..Venue::plaza() };
        let text = VenueFile { venue, scenery: Some(glb.clone()) }.to_toml();
        std::fs::write(top.path().join("hall.venue"), text).unwrap();
        let scenario = "duration_s = 9\n[venue]\nfile = \"hall.venue\"\n[[crowd]]\nname = \"fans\"\ncount = 9\nspawn = \"pit\"";
        std::fs::write(top.path().join("night.toml"), scenario).unwrap();
        let line =
            format!("init --hosts a,b,c --scenario {0}/night.toml --out {0}/show", top.path().display());
        let matches = Options::augment_args(clap::Command::new("init")).get_matches_from(line.split(' '));
        Options::from_arg_matches(&matches).unwrap().run().unwrap();
        let kept = Scenery::in_world(&top.path().join("show")).all().unwrap();
        assert_eq!(kept, [(format!("{:08x}.glb", fnv1a(&glb)), glb)]);
    }

    #[test]
    fn a_file_that_no_config_map_would_hold_is_refused() {
        let (config, _) = planned("--kubernetes example.com --store s3://b/show").unwrap();
        let refusal =
            kubernetes::check_fits(&Config { audience: Some("a".repeat(1 << 20)), ..config }).unwrap_err();
        assert!(refusal.to_string().contains("ConfigMap"), "{refusal}");
    }

    /// After a change, run `deploy/check --write`.
    #[test]
    fn the_example_for_kubernetes_is_what_init_writes() {
        let (config, _) = planned("--kubernetes example.com --store s3://your-bucket/show").unwrap();
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/kubernetes");
        assert_eq!(Config::load(&folder.join("cluster.toml")).unwrap().parts, config.parts);
        let (name, manifests) =
            kubernetes::files(&config, 2000, concat!("quayside:", env!("CARGO_PKG_VERSION"))).remove(0);
        assert!(std::fs::read_to_string(folder.join(name)).unwrap() == manifests);
    }

    #[test]
    fn the_manifests_of_a_full_house_start_each_part_once_at_its_own_address() {
        let (config, _) = planned("--kubernetes example.com --store s3://b/show --players 40000").unwrap();
        let manifests = kubernetes::files(&config, 40_000, "quayside").remove(0).1;
        let between = |text: &str, from: &str, to: &str| {
            text.split(from).nth(1).unwrap().split(to).next().unwrap().to_owned()
        };
        let mut started = Vec::new();
        for set in manifests.split("---").filter(|it| it.contains("kind: StatefulSet")) {
            let (name, stem) = (between(set, "{ name: ", " "), between(set, "/var/lib/quayside, ", "$"));
            started.extend(
                (0..3)
                    .map(|index| (format!("{stem}{index}"), format!("{name}-{index}.quayside:7400"), index)),
            );
        }
        let filed =
            config.parts.iter().map(|(part, post)| (part.to_string(), post.inner.clone(), post.machine.0));
        assert_eq!(started, Vec::from_iter(filed));
        let sets = manifests.matches("kind: StatefulSet").count();
        for setting in ["type: OnDelete", "topologySpreadConstraints", "$(POD_IP),127.0.0.1"] {
            assert_eq!(manifests.matches(setting).count(), sets, "{setting}");
        }
        assert_eq!(manifests.matches("weight: 100").count(), sets - config.gates().count() / 3);
        assert_eq!(manifests.matches("kind: NetworkPolicy").count(), 1);
        assert_eq!(manifests.matches("type: LoadBalancer").count(), config.gates().count());
        assert!(!manifests.contains(['<', '?']) && config.under(40_000).lacks(u16::MAX).is_empty());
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
