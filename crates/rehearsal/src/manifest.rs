//! What `rehearse` did and saw from outside, and where a run's files are.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_host::config::by_name;
use quayside_host::home::Home;
use quayside_host::{Config, Misuse, misuse};
use quayside_wire::Time;
use serde::{Deserialize, Serialize};

use crate::fleet;
use crate::record::Record;
use crate::scenario::{Fault, Harm, Scenario};

/// All times are by the computer's own clock, like [`quayside_server::recorder::Recorded::at`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The scenario's, unless the command line gave another.
    pub seed: u64,
    /// The most, if the bots of some machines shared connections and others did not.
    pub players_per_connection: u32,
    /// When the script began.
    pub start: Time,
    /// When the bots had ended and faults were lifted. What follows is only the archive catching up.
    pub end: Time,
    /// Every fault that was due, struck or not, in the order in which they fell due.
    pub strikes: Vec<Strike>,
    /// Processes that ended unasked. Each was started again.
    pub deaths: Vec<Death>,
    /// Why the run proves nothing, if the bots or the rehearsal itself failed.
    pub mishaps: Vec<String>,
    /// CPU seconds a second, from the end of warm-up to the end of the script.
    pub server_cores: Option<f64>,
    pub bot_cores: Option<f64>,
    #[serde(default)]
    pub pinned: Option<Pinned>,
    #[serde(with = "by_name")]
    pub parts: BTreeMap<Address, Cost>,
    /// Only where the machines are real ones.
    #[serde(default)]
    pub network: Option<Network>,
    #[serde(default)]
    pub probes: Option<Probes>,
    #[serde(default)]
    pub hosts: Vec<Host>,
    /// In order of time.
    #[serde(default)]
    pub growth: Vec<Holdings>,
    #[serde(default)]
    pub stops: Vec<Stop>,
}

/// One that the operator asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stop {
    /// From the order to halt until a tick was final again.
    pub span: std::ops::Range<Time>,
    pub what: String,
    /// Why, if the cluster went back.
    pub given_up: Option<String>,
}

/// The cores that servers and bots were kept to, each as in `0-3,8`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pinned {
    pub servers: String,
    pub bots: String,
}

/// What each kind of part held at one moment of the script. A history that is kept in the run's folder is one more kind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    pub at_s: u64,
    pub memory: BTreeMap<String, Held>,
    pub disk: BTreeMap<String, Held>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub bytes: u64,
    /// Of the one part that held the most.
    pub most_bytes: u64,
}

impl Holdings {
    pub fn join(&mut self, more: &Holdings) {
        for (ours, theirs) in [(&mut self.memory, &more.memory), (&mut self.disk, &more.disk)] {
            theirs.iter().for_each(|(kind, &held)| ours.entry(kind.clone()).or_default().join(held));
        }
    }
}

impl Held {
    pub fn join(&mut self, more: Held) {
        *self = Held { bytes: self.bytes + more.bytes, most_bytes: self.most_bytes.max(more.most_bytes) };
    }
}

/// As a report spells it.
pub fn kind_of(part: Address) -> &'static str {
    match part {
        Address::Log(..) => "log",
        Address::Sim(_) => "sim",
        Address::Gate(_) => "gate",
        Address::Director(_) => "director",
        Address::Archive(_) => "archive",
    }
}

/// One real computer of a rehearsal, over the same time as the cores. Shares are of all its cores' time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Host {
    /// Its number in a fleet. None if the whole rehearsal was on one computer.
    pub machine: Option<u16>,
    pub cores: usize,
    /// Programs' own work, the bots' too, and the kernel's, which is mostly sending and receiving.
    #[serde(default)]
    pub computing_share: f64,
    #[serde(default)]
    pub kernel_share: f64,
    pub idle_share: f64,
    /// The part of that in which a thread waited for a disk.
    #[serde(default)]
    pub disk_wait_share: f64,
    /// Time in which a virtual core had work to do, and the hypervisor did not run it.
    pub stolen_share: f64,
    pub worst_second_stolen_share: f64,
}

/// What machines send to other machines in a second, over the same time as the cores, and what goes wrong with that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Network {
    pub packets: f64,
    pub bytes: f64,
    /// These two also count what stays on a machine.
    pub tcp_segments_resent: f64,
    pub udp_datagrams_dropped: f64,
}

/// How the rehearsal's own small datagrams fared, from every machine to every other, after warm-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Probes {
    pub sent: u64,
    pub lost: u64,
    /// Those that took over 50 ms more than the quickest on their way: the network or a machine stood still.
    pub stalled: u64,
    pub worst_stall_ms: f64,
    /// The furthest that the quickest seemed to be from taking no time. Two machines' clocks differ by no more.
    pub clocks_apart_ms: f64,
    /// The most that any seemed to come before it was sent. Two machines' clocks differ by at least that.
    #[serde(default)]
    pub clocks_surely_apart_ms: f64,
}

/// One occurrence of a scenario's fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Strike {
    pub fault: Fault,
    /// Since the script began. For a fault that repeats, this is not `fault.at`.
    pub due: Duration,
    /// None if it never struck, which voids the run.
    pub struck: Option<Time>,
    /// When it was undone or its victims were started again, if that was before the end.
    pub undone: Option<Time>,
    /// Every process that it hit.
    #[serde(with = "names")]
    pub victims: Vec<Address>,
}

impl Strike {
    /// Every occurrence of the scenario's faults, in order, and none struck yet.
    pub fn all_due(scenario: &Scenario) -> Vec<Strike> {
        let occurrences = |&fault: &Fault| {
            let strike = move |due| Strike { fault, due, struck: None, undone: None, victims: Vec::new() };
            fault.times(scenario.duration).map(strike)
        };
        let mut strikes = Vec::from_iter(scenario.faults.iter().flat_map(occurrences));
        strikes.sort_by_key(|strike| strike.due);
        strikes
    }

    /// The victims in which it had anything to break.
    pub fn harmed(&self) -> impl Iterator<Item = &Address> {
        self.victims.iter().filter(|part| match self.fault.harm {
            Harm::Skew { micros } => micros != 0 && matches!(part, Address::Log(Group::Control, _)),
            Harm::Full => part.has_disk(),
            Harm::Stall { only, .. } => only.is_none_or(|thread| thread.is_in(**part)),
            Harm::Throttle => !matches!(part, Address::Gate(_)),
            _ => true,
        })
    }

    pub fn harms(&self, part: Address) -> bool {
        self.harmed().any(|&harmed| harmed == part)
    }

    /// The most time that it can itself have taken from anything: how long it lasted, or what it added to a clock or a message.
    /// There is no bound for one that ends a process, as what that knew is gone.
    pub fn size(&self) -> Duration {
        match (self.fault.harm, self.struck.zip(self.undone)) {
            (Harm::Skew { micros }, _) => Duration::from_micros(micros.unsigned_abs()),
            (Harm::Delay { by }, _) => by,
            (harm, Some((struck, undone))) if !harm.ends_the_process() => undone.since(struck),
            _ => Duration::MAX,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Death {
    pub part: Address,
    pub at: Time,
    pub status: String,
    /// The end of its log.
    pub last_words: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    pub cores: f64,
    pub peak_resident_bytes: u64,
}

/// The folder that `rehearse --out` fills, and `check` and `replay` read.
#[derive(Clone, Debug)]
pub struct RunFolder(pub PathBuf);

impl RunFolder {
    pub fn new(path: &Path) -> RunFolder {
        RunFolder(path.to_owned())
    }

    /// The cluster's configuration, disks and logs, laid out as `up` does.
    pub fn home(&self) -> Home {
        Home(self.0.clone())
    }

    /// The parts' records, for [`quayside_server::recorder::read_all`].
    pub fn events(&self) -> PathBuf {
        self.0.join("events")
    }

    /// The bots' records, one file for each of their processes.
    pub fn bots(&self) -> PathBuf {
        self.0.join("bots")
    }

    /// Those of the bots that had machines of their own.
    pub fn witnesses(&self) -> PathBuf {
        self.bots().join("witnesses")
    }

    /// After a rehearsal on several machines: the manifest of each, as `NUMBER.json`.
    pub fn machines(&self) -> PathBuf {
        self.0.join("machines")
    }

    /// What the parts are told to suffer, and copies of their disks.
    pub fn sabotage(&self) -> PathBuf {
        self.0.join("sabotage")
    }

    /// A copy of the file that was played.
    pub fn scenario_file(&self) -> PathBuf {
        self.0.join("scenario.toml")
    }

    pub fn manifest_file(&self) -> PathBuf {
        self.0.join("manifest.json")
    }

    pub fn config(&self) -> anyhow::Result<Config> {
        Ok(Config::load(&self.home().config())?)
    }

    /// With the seed that was used.
    pub fn scenario(&self) -> anyhow::Result<Scenario> {
        Ok(Scenario { seed: self.manifest()?.seed, ..self.script()? })
    }

    pub fn manifest(&self) -> anyhow::Result<Manifest> {
        let path = self.manifest_file();
        // `init` puts only folders there, which are bundles.
        let is_of_a_fleet =
            fs::read_dir(self.machines()).is_ok_and(|it| it.flatten().any(|it| it.path().is_file()));
        if !path.exists() && is_of_a_fleet {
            self.save(&fleet::joined_manifest(self)?)?;
        } else if !path.exists() && self.bots().exists() {
            self.save(&self.infer_manifest()?)?;
        }
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| misuse!("cannot read {}; name a folder that `rehearse` wrote", path.display()))
    }

    /// For bots that played against a cluster which no rehearsal had started. The scenario's faults are listed as
    /// never struck, for whoever struck them to fill in.
    fn infer_manifest(&self) -> anyhow::Result<Manifest> {
        let (scenario, record) = (self.script()?, Record::load_all(&self.bots())?);
        Ok(Manifest {
            seed: scenario.seed,
            players_per_connection: record.players_per_connection,
            start: record.start,
            end: record.start + scenario.duration.max(Duration::from_secs(record.seconds.len() as u64)),
            strikes: Strike::all_due(&scenario),
            ..Manifest::default()
        })
    }

    fn script(&self) -> Result<Scenario, Misuse> {
        Scenario::load(&self.scenario_file()).map_err(|error| misuse!("{error}"))
    }

    pub fn save(&self, manifest: &Manifest) -> anyhow::Result<()> {
        Ok(fs::write(self.manifest_file(), serde_json::to_vec_pretty(manifest)?)?)
    }
}

/// Parts as people write them.
mod names {
    use quayside_cluster::Address;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(parts: &[Address], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(parts.iter().map(Address::to_string))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Address>, D::Error> {
        Vec::<String>::deserialize(from)?.iter().map(|name| name.parse().map_err(de::Error::custom)).collect()
    }
}
