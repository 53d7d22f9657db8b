//! The one file that describes a whole cluster. Every part is given the same one.

pub mod address;
mod broadcast;
mod by_machine;
mod demand;
mod epoch;
mod hosts;
#[cfg(test)]
mod layout_properties;
mod moves;
mod needs;
mod plan;
mod pools;
mod relayout;
mod resize;
mod retention;
#[cfg(test)]
mod search;
#[cfg(test)]
mod sizing_tests;
mod store_place;
mod supervisors;
mod venue;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::IpAddr;
use std::num::{NonZeroU8, NonZeroU16};
use std::path::{Path, PathBuf};

use quayside_cluster::protocol::address::{GateId, Group, MachineId, ZoneId};
use quayside_cluster::protocol::home_shards::HomeShards;
use quayside_cluster::{Address, Layout};
use quayside_world::{Venue, fnv1a};
use serde::{Deserialize, Serialize};

pub use self::broadcast::{Broadcast, keep_apart};
pub use self::demand::{Deal, Demand, FEWEST_NODES, USUAL_CORES};
pub use self::epoch::Epoch;
pub use self::hosts::{Host, Hosts, Role};
pub use self::moves::{Moves, OWN_POST, Spare};
pub use self::needs::{Load, MOST_MODELLED, Needs};
pub use self::plan::{Ports, Size, threads_for_cores};
pub use self::resize::Resized;
pub use self::retention::{Age, Retention, WhenFull};
pub use self::store_place::{Sharing, StorePlace};
pub use self::zones::{Dealer, numbered_zones};
use crate::files::{Files, behind_links};
use crate::{Misuse, misuse, typed};

/// It is beside the cluster's file, so each machine has its own.
pub const DEFAULT_STORE: &str = "history";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The file that this was read from, or will be saved to. Relative paths start from its folder.
    #[serde(skip)]
    pub path: PathBuf,
    /// See [`Config::at_home`].
    #[serde(skip)]
    pub home: Option<PathBuf>,
    /// Marks the generation that this file is for. Moves that were made under an earlier mark do not count.
    #[serde(default, skip_serializing_if = "Epoch::is_first")]
    pub epoch: Epoch,
    /// The folder of certificates and keys.
    pub keys: PathBuf,
    /// Where the archives put history: a folder, or a URL such as `s3://bucket/prefix`.
    pub store: String,
    /// Joins are refused past this many bodies.
    pub capacity: Option<u32>,
    pub queue: Option<quayside_log::QueueLimits>,
    // Gains a demonstration or a test in which a small crowd is spread over many nodes. Off, because lots are sized by their
    // measured time, and more of them only cost more. See journal/lots-by-time.md.
    /// The most bodies that a sim node is given on average, while there are nodes enough.
    pub bodies_per_node: Option<NonZeroU16>,
    // Gains a shorter tail: on shared hosts a gate's slowest round ended at 83 ms, not 559. Off, because it needs a privilege, and
    // a busy gate then leaves other programs no time. Turn it on where gates' machines have cores to spare. See journal/who-goes-first.md.
    /// Gates' threads go before all ordinary ones of their machine.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub real_time: bool,
    /// What every ticket's `aud` must name. Without it, no ticket may have one.
    pub audience: Option<String>,
    /// For how long a replica must have been dead before a spare takes its place. Without it, a minute.
    pub repair_after_s: Option<NonZeroU16>,
    // Gains a show that goes on by itself, 10 s after a power cut that one machine of five did not survive. Off, because two disks
    // that are rolled back then lose acknowledged inputs. Turn it on where no machine or folder is ever put back from a
    // snapshot or a backup. See journal/no-rule-lets-four-go-on.md.
    /// The operator's word that a replica's disk may be lost or emptied, but is never put back as it once was.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disks_never_roll_back: bool,
    // Gains any number of viewers, at no cost for each. Off, because it writes the show to where others may see it, and each
    // archive then steps the whole venue. Turn it on for a show that is to be watched. See journal/a-broadcast-of-files.md.
    /// Where the archives put the show as files, for those who are not inside.
    pub broadcast: Option<Broadcast>,
    /// For `change --players`: how many each machine has. Without it, eight.
    pub machine_cores: Option<NonZeroU16>,
    #[serde(default, skip_serializing_if = "Retention::keeps_all")]
    pub history: Retention,
    pub layout: Layout,
    /// The venue that a new world opens with. From then on the log says what it is.
    #[serde(with = "venue", default = "Venue::plaza")]
    pub venue: Venue,
    /// `host:port`, at which each machine's `run --machine` takes the orders of `quayside change`.
    #[serde(default, with = "by_machine", skip_serializing_if = "BTreeMap::is_empty")]
    pub supervisors: BTreeMap<MachineId, String>,
    /// For `change --players`: what each machine may be used for.
    #[serde(default, with = "by_machine", skip_serializing_if = "BTreeMap::is_empty")]
    pub hosts: Hosts,
    #[serde(with = "by_name")]
    pub parts: BTreeMap<Address, Post>,
    // Gains groups that are whole again about a minute after a machine dies, with nobody there. Off, because it takes a machine
    // that stands idle. Turn it on for a cluster that runs unwatched. See journal/repair-with-nobody-there.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<Spare>,
}

/// Where one part is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Post {
    pub machine: MachineId,
    /// The name of the failure zone that its machine is in.
    pub zone: Option<String>,
    /// `host:port`, at which the other parts reach it.
    pub inner: String,
    /// For a gate: `host:port`, at which players reach it, over both UDP and TCP.
    pub public: Option<String>,
    /// For a gate: how many threads serve players. Without it, one for each of its machine's cores, less one in eight.
    pub threads: Option<NonZeroU8>,
    // Gains about a fifth of the time of a gate's threads. Off, because it needs privileges and a card of the gate's own, and open
    // connections then go round the machine's firewall and traffic shaping. Turn it on for a machine that is given over to
    // one gate. See journal/xdp.md.
    /// For a gate: the network interface on which it uses XDP.
    pub xdp: Option<String>,
    // Gains a full house on one computer. Off, because its players see nobody else. Only `--connected` turns it on, for
    // a rehearsal. See journal/feeding-a-crowd.md.
    /// For a gate: it only takes inputs to the log, and shows each player their own body.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_feeder: bool,
    /// `host:port`, at which it serves its health, readiness, metrics and status.
    pub monitor: Option<String>,
    #[serde(default, skip_serializing_if = "Listen::is_usual")]
    pub listen: Listen,
    /// Each `inner` from which a repair has moved it, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<String>,
    /// A replica that has moved is kept from its group until that has shut the old one out, and goes on without it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_pending: bool,
}

/// Where a part listens, for each of its addresses that is mapped to another port or interface on the way to it.
/// Each is `IP:port`, or `:port` for every interface.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { public = \":7443\" }")]
pub struct Listen {
    pub inner: Option<String>,
    pub public: Option<String>,
    pub monitor: Option<String>,
}

impl Listen {
    fn is_usual(&self) -> bool {
        *self == Listen::default()
    }
}

impl Config {
    pub fn load(path: &Path) -> Result<Config, Misuse> {
        let name = path.display();
        let text = typed::text(path).map_err(|error| match error.kind() {
            ErrorKind::InvalidData => misuse!("cannot read {name}: {error}"),
            _ => misuse!(
                "cannot read {name}: {error}; name the cluster.toml that `quayside up` or `quayside init` wrote"
            ),
        })?;
        let mut config: Config = typed::from_toml(&text).map_err(|error| misuse!("{name}: {error}"))?;
        config.path = path.to_owned();
        // Players are given these, and their URLs need brackets around an IPv6 address.
        for public in config.parts.values_mut().filter_map(|post| post.public.as_mut()) {
            if let Some((host, port)) =
                address::split(public).filter(|(host, _)| address::read_host(host).is_ok())
            {
                *public = address::join(host, port);
            }
        }
        config.validate().map_err(|flaw| misuse!("{name}: {flaw}"))?;
        Ok(config)
    }

    /// A cluster in Quayside Plaza with no parts yet, whose keys and history are beside its file.
    pub fn new(path: PathBuf, layout: Layout) -> Config {
        let (keys, store) = ("keys".into(), DEFAULT_STORE.into());
        Config {
            path,
            epoch: Epoch::default(),
            keys,
            store,
            capacity: None,
            queue: None,
            bodies_per_node: None,
            real_time: false,
            audience: None,
            broadcast: None,
            history: Retention::default(),
            layout,
            venue: Venue::plaza(),
            supervisors: BTreeMap::new(),
            machine_cores: None,
            hosts: Hosts::new(),
            parts: BTreeMap::new(),
            home: None,
            repair_after_s: None,
            disks_never_roll_back: false,
            spares: Vec::new(),
        }
    }

    /// Replaces the file in one step, as running parts may read it at any time. It is synced first, since it
    /// holds the layout that a world cannot go on without.
    pub fn save(&self) -> anyhow::Result<()> {
        self.validate().map_err(Misuse)?;
        Ok(Files::real().replace(&behind_links(&self.path), self.to_toml()?.as_bytes())?)
    }

    pub fn to_toml(&self) -> anyhow::Result<String> {
        Ok(toml::to_string(self)?)
    }

    pub fn post(&self, part: Address) -> Result<&Post, Misuse> {
        let missing = || misuse!("{} has no part `{part}`; add it under [parts]", self.path.display());
        self.parts.get(&part).ok_or_else(missing)
    }

    /// Machine 3's bundle is in the folder `3` of this one.
    pub fn bundles_folder(&self) -> PathBuf {
        self.beside("machines")
    }

    /// `QUAYSIDE_KEYS` overrides the file, for a supervisor that hands each part its own keys.
    pub fn keys_folder(&self) -> PathBuf {
        let named = std::env::var_os("QUAYSIDE_KEYS").filter(|it| !it.is_empty());
        named.map_or_else(|| self.beside(&self.keys), PathBuf::from)
    }

    /// A path from the file, as seen from the working directory.
    pub fn beside(&self, path: impl AsRef<Path>) -> PathBuf {
        self.path.parent().unwrap_or(Path::new("")).join(path)
    }

    pub fn machines(&self) -> BTreeSet<MachineId> {
        self.parts.values().map(|post| post.machine).collect()
    }

    pub fn machines_and_spares(&self) -> BTreeSet<MachineId> {
        self.spares.iter().map(|spare| spare.machine).chain(self.machines()).collect()
    }

    /// Whether two parts are on different machines.
    pub fn are_apart(&self, one: Address, other: Address) -> bool {
        let machine = |part| self.parts.get(&part).map(|post| post.machine);
        machine(one) != machine(other)
    }

    pub fn parts_on(&self, machine: MachineId) -> impl Iterator<Item = Address> {
        self.parts.iter().filter(move |(_, post)| post.machine == machine).map(|(&part, _)| part)
    }

    /// Each gate, with its public address.
    pub fn gates(&self) -> impl Iterator<Item = (Address, &str)> {
        self.parts.iter().filter_map(|(&part, post)| Some((part, post.public.as_deref()?)))
    }

    /// Those of [`Config::gates`] that are a rehearsal's feeders, or those that are not.
    /// A feeder's are all of them.
    pub fn home_shards(&self, gate: GateId) -> HomeShards {
        let all = self.parts.iter().filter_map(|(part, post)| match *part {
            Address::Gate(id) if !post.is_feeder => Some((post.zone_id(), post.machine, id)),
            _ => None,
        });
        HomeShards::of(gate, all, self.layout)
    }

    pub fn gates_that_feed(&self, is_feeder: bool) -> impl Iterator<Item = (Address, &str)> {
        self.gates().filter(move |(gate, _)| self.parts[gate].is_feeder == is_feeder)
    }

    pub fn validate(&self) -> Result<(), String> {
        let Layout { shards, replicas, directors, archives } = self.layout;
        if ![3, 5].contains(&replicas) {
            return Err(format!("layout.replicas is {replicas}; make it 3 or 5"));
        }
        if shards == 0 || directors == 0 || archives == 0 {
            return Err("the layout needs at least one shard, one director and one archive".into());
        }
        if self.keys.as_os_str().is_empty() {
            return Err("`keys` is empty; name the folder of keys, such as \"keys\"".into());
        }
        let store = StorePlace::of(self).map_err(|error| format!("store: {error}"))?;
        if self.history.keep_for.is_some_and(|age| age.0.is_zero()) {
            return Err("history.keep_for (--keep-history): an age of 0 would delete all history; \
                        give one such as 30d, or leave it out to keep it all"
                .into());
        }
        if self.history.when_full == WhenFull::Prune && !matches!(store, StorePlace::Folder(_)) {
            return Err("history.when_full: a bucket does not tell when it is full; use `keep_for`".into());
        }
        self.broadcast
            .iter()
            .try_for_each(|it| it.validate(self))
            .map_err(|error| format!("broadcast: {error}"))?;
        let teams = teams(self.layout);
        teams.iter().try_for_each(|team| self.validate_team(team))?;
        self.validate_second_machine()?;
        self.validate_zones()?;
        self.validate_spares()?;
        self.validate_supervisors()?;
        self.parts.iter().try_for_each(|(&part, post)| {
            let comes_and_goes = matches!(part, Address::Sim(_) | Address::Gate(_));
            if !comes_and_goes && !teams.iter().any(|team| team.contains(&part)) {
                return Err(format!("[layout] has no room for `{part}`; remove it from [parts]"));
            }
            post.validate(part)
        })
    }

    /// For whoever hands a file out. A machine that has such a file already still runs the parts that it can.
    pub fn check_ports_differ(&self) -> Result<(), Misuse> {
        let of_parts =
            self.parts.iter().flat_map(|(part, Post { machine, inner, public, monitor, listen, .. })| {
                let ports = [
                    (Some(inner), &listen.inner),
                    (public.as_ref(), &listen.public),
                    (monitor.as_ref(), &listen.monitor),
                ];
                // A mapped port may name no host, and is told apart by its machine.
                ports.into_iter().filter_map(move |(address, mapped)| {
                    Some((
                        format!("`{part}`"),
                        mapped.as_ref().map(|_| *machine),
                        mapped.as_ref().or(address)?,
                    ))
                })
            });
        let of_supervisors = self
            .supervisors
            .iter()
            .map(|(it, address)| (format!("the supervisor of machine {}", it.0), None, address));
        let mut taken = BTreeMap::new();
        for (owner, machine, address) in of_parts.chain(of_supervisors) {
            if let Some(other) = taken.insert((machine, address.to_ascii_lowercase()), owner.clone()) {
                return Err(misuse!(
                    "{other} and {owner} would both listen at {address}; give one another port"
                ));
            }
        }
        Ok(())
    }

    /// A tick is final only when a sim node agrees with another, or with an archive, on another machine.
    fn validate_second_machine(&self) -> Result<(), String> {
        let steps = |part: &Address| matches!(part, Address::Sim(_) | Address::Archive(_));
        let machines =
            Vec::from_iter(self.parts.iter().filter(|(part, _)| steps(part)).map(|(_, it)| it.machine));
        if machines.len() > 1 && machines.iter().all(|&machine| machine == machines[0]) {
            return Err(
                "no tick could be final with every sim node and archive on one machine; move one".into()
            );
        }
        Ok(())
    }

    fn validate_team(&self, team: &[Address]) -> Result<(), String> {
        let mut seen = BTreeMap::new();
        for part in team {
            let post =
                self.parts.get(part).ok_or_else(|| format!("[layout] needs `{part}`; add it to [parts]"))?;
            if let Some(other) = seen.insert(post.machine, part) {
                return Err(format!(
                    "`{other}` and `{part}` would fail together; move one to another machine"
                ));
            }
        }
        Ok(())
    }
}

impl Post {
    /// It follows from the name alone, so parts agree on it though their copies of the file differ.
    pub fn zone_id(&self) -> ZoneId {
        self.zone.as_ref().map_or(ZoneId::default(), |name| ZoneId(fnv1a(name.as_bytes())))
    }

    pub fn host(&self) -> &str {
        self.inner.rsplit_once(':').map_or(&self.inner, |(host, _)| host)
    }

    fn validate(&self, part: Address) -> Result<(), String> {
        if matches!(part, Address::Gate(_)) != self.public.is_some() {
            return Err(format!(
                "parts.{part}: every gate needs a `public` address, and no other part has one"
            ));
        }
        if self.is_feeder && self.public.is_none() {
            return Err(format!("parts.{part}: only a gate has `is_feeder`; remove it"));
        }
        if self.xdp.is_some() && self.public.is_none() {
            return Err(format!("parts.{part}: only a gate has `xdp`; remove it"));
        }
        for address in [&self.inner].into_iter().chain(&self.public).chain(&self.monitor) {
            if address::split(address).is_none_or(|(host, _)| address::read_host(host).as_deref() != Ok(host))
            {
                return Err(format!("parts.{part}: write `{address}` as host:port, or as [IPv6]:port"));
            }
        }
        let Listen { inner, public, monitor } = &self.listen;
        if (public.is_some() && self.public.is_none()) || (monitor.is_some() && self.monitor.is_none()) {
            return Err(format!(
                "parts.{part}.listen names an address that the part does not have; remove it"
            ));
        }
        for local in [inner, public, monitor].into_iter().flatten() {
            if address::split(local)
                .is_none_or(|(host, _)| !host.is_empty() && host.parse::<IpAddr>().is_err())
            {
                return Err(format!("parts.{part}.listen: write `{local}` as IP:port, or as :port"));
            }
        }
        Ok(())
    }
}

/// The sets of parts that stand in for each other, and so must be on different machines.
pub fn teams(layout: Layout) -> Vec<Vec<Address>> {
    let groups = [Group::Control].into_iter().chain(layout.shards().map(Group::Shard));
    let replicas = groups.map(|group| layout.replicas_of(group).collect());
    replicas.chain([layout.directors().collect(), layout.archives().collect()]).collect()
}

/// For `#[serde(with)]`: a map whose keys are parts, written by name.
pub mod by_name {
    use std::collections::BTreeMap;

    use quayside_cluster::Address;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    pub fn serialize<S: Serializer, T: Serialize>(
        map: &BTreeMap<Address, T>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        to.collect_map(map.iter().map(|(part, value)| (part.to_string(), value)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
        from: D,
    ) -> Result<BTreeMap<Address, T>, D::Error> {
        let mut parts = BTreeMap::new();
        for (name, value) in BTreeMap::<String, T>::deserialize(from)? {
            let part: Address = name.parse().map_err(de::Error::custom)?;
            if parts.insert(part, value).is_some() {
                return Err(de::Error::custom(format!(
                    "`{part}` is there twice, in two spellings; renumber one"
                )));
            }
        }
        Ok(parts)
    }
}
