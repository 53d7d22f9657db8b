//! Where the other parts are.
//!
//! Files and name servers can be slow, so the cluster's file is read on another thread, and each host name is
//! looked up on a thread of its own. Parts on one host share its answer, which holds until there is another.
//! Where a name has several addresses, a part is dialled at each in turn until one answers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, thread};

use quayside_cluster::Address;
use quayside_host::Config;
use quayside_host::config::address;

use super::frame::fingerprint;

const LOOK_UP_EVERY: Duration = Duration::from_millis(500);

/// Gives a host's addresses, in order and with any port. It may take long.
type Resolver = Arc<dyn Fn(&str) -> Vec<SocketAddr> + Send + Sync>;

#[derive(Default)]
struct Known {
    /// Each part's `host:port`, as in the file, unless it is among the `moved`.
    parts: BTreeMap<Address, String>,
    origins: BTreeMap<Address, String>,
    moved: BTreeSet<Address>,
    hosts: BTreeMap<String, Host>,
}

#[derive(Default)]
struct Host {
    addresses: Vec<SocketAddr>,
    is_being_looked_up: bool,
    looked_up: Option<Instant>,
}

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Known>>);

/// How calls to one part have gone.
#[derive(Default)]
struct Calls {
    /// The next goes to the address after this one.
    failed_at: Option<SocketAddr>,
    answered_at: Option<SocketAddr>,
    /// Since it last answered.
    refused_at: BTreeSet<SocketAddr>,
}

pub struct Directory {
    known: Shared,
    calls: BTreeMap<Address, Calls>,
    doubted: BTreeMap<Address, Instant>,
    doubts: SyncSender<Address>,
}

impl Directory {
    pub fn new(config: &Config) -> Directory {
        let resolve = |host: &str| address::resolve(&address::join(host, 0)).unwrap_or_default();
        Directory::with_resolver(config, Arc::new(resolve))
    }

    fn with_resolver(config: &Config, resolver: Resolver) -> Directory {
        let known = Shared::default();
        known.learn(config);
        let (doubts, doubted) = mpsc::sync_channel(1024);
        let (path, shared) = (config.path.clone(), known.clone());
        thread::spawn(move || settle_doubts(&path, &doubted, &shared, &resolver));
        Directory { known, calls: BTreeMap::new(), doubted: BTreeMap::new(), doubts }
    }

    /// Where to dial it next.
    pub fn find(&self, part: Address) -> Option<SocketAddr> {
        let (all, failed_at) =
            (self.addresses(part), self.calls.get(&part).and_then(|calls| calls.failed_at));
        all.iter().find(|&&address| Some(address) > failed_at).or(all.first()).copied()
    }

    pub fn note_answer(&mut self, part: Address, at: SocketAddr) {
        let calls = self.calls.entry(part).or_default();
        calls.answered_at = Some(at);
        calls.refused_at.clear();
    }

    /// Returns whether this shows that the part does not run: nothing listens where it last answered, or anywhere.
    pub fn note_failure(&mut self, part: Address, at: SocketAddr, was_refused: bool) -> bool {
        let (all, calls) = (self.addresses(part), self.calls.entry(part).or_default());
        calls.failed_at = Some(at);
        calls.refused_at.retain(|address| all.contains(address));
        calls.refused_at.extend(was_refused.then_some(at));
        was_refused && (calls.answered_at == Some(at) || all.iter().all(|it| calls.refused_at.contains(it)))
    }

    fn addresses(&self, part: Address) -> Vec<SocketAddr> {
        let known = self.known.lock();
        let Some(written) = known.parts.get(&part) else { return Vec::new() };
        let by_name = || {
            let (host, port) = address::split(written)?;
            let mut addresses = known.hosts.get(host)?.addresses.clone();
            addresses.iter_mut().for_each(|address| address.set_port(port));
            Some(addresses)
        };
        written.parse().map_or_else(|_| by_name().unwrap_or_default(), |address| vec![address])
    }

    /// The fingerprint of the part's address, as the file has it.
    pub fn place_of(&self, part: Address) -> Option<u64> {
        self.known.lock().parts.get(&part).map(|written| fingerprint(written))
    }

    pub fn has_origin(&self, part: Address, origin: &str) -> bool {
        self.known.lock().origins.get(&part).is_some_and(|known| known == origin)
    }

    pub fn note_move(&mut self, part: Address, inner: &str) {
        let mut known = self.known.lock();
        known.parts.insert(part, inner.into());
        known.moved.insert(part);
    }

    /// The part is unknown or does not answer. It may have been added to the file, or have moved.
    pub fn doubt(&mut self, part: Address, now: Instant) {
        let due = self.doubted.get(&part).is_none_or(|&then| now - then > LOOK_UP_EVERY);
        if due && self.doubts.try_send(part).is_ok() {
            self.doubted.insert(part, now);
        }
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("no holder panics")
    }

    fn learn(&self, config: &Config) {
        let mut known = self.lock();
        for (&part, post) in &config.parts {
            known.origins.insert(part, post.origin().into());
            if !known.moved.contains(&part) {
                known.parts.insert(part, post.inner.clone());
            }
            known.moved.extend((!post.replaces.is_empty()).then_some(part));
        }
    }

    /// The part's host, if it has a name that should be looked up now.
    fn begin_look_up(&self, part: Address) -> Option<String> {
        let mut known = self.lock();
        let written = known.parts.get(&part).filter(|written| written.parse::<SocketAddr>().is_err())?;
        let name = address::split(written)?.0.to_owned();
        let host = known.hosts.entry(name.clone()).or_default();
        let is_fresh = host.looked_up.is_some_and(|then| then.elapsed() < LOOK_UP_EVERY);
        (!is_fresh && !std::mem::replace(&mut host.is_being_looked_up, true)).then_some(name)
    }

    fn end_look_up(&self, name: String, found: Vec<SocketAddr>) {
        let mut known = self.lock();
        let host = known.hosts.entry(name).or_default();
        let addresses = if found.is_empty() { std::mem::take(&mut host.addresses) } else { found };
        *host = Host { addresses, is_being_looked_up: false, looked_up: Some(Instant::now()) };
    }
}

fn settle_doubts(file: &Path, doubted: &Receiver<Address>, known: &Shared, resolver: &Resolver) {
    let mut read = None;
    for part in doubted {
        let changed = fs::metadata(file).and_then(|file| file.modified()).ok();
        if std::mem::replace(&mut read, changed) != changed {
            match Config::load(file) {
                Ok(newer) => known.learn(&newer),
                Err(error) => tracing::warn!("keeping the old configuration: {error}"),
            }
        }
        let Some(name) = known.begin_look_up(part) else { continue };
        let (shared, resolver, host) = (known.clone(), resolver.clone(), name.clone());
        let look_up = move || {
            let found = resolver(&host);
            shared.end_look_up(host, found);
        };
        if let Err(error) = thread::Builder::new().name("resolver".into()).spawn(look_up) {
            tracing::warn!("cannot look up {name}: {error}");
            known.end_look_up(name, Vec::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use quayside_cluster::protocol::address::NodeId;
    use quayside_host::config::{Ports, Size, Spare};

    use super::*;

    /// Doubts every part again and again, as a mesh does, until `part` is found at `address`.
    fn await_address(directory: &mut Directory, config: &Config, part: Address, address: &str) {
        let give_up = Instant::now() + Duration::from_secs(30);
        while directory.find(part) != address.parse().ok() {
            assert!(Instant::now() < give_up, "{part} was never found at {address}");
            config.parts.keys().for_each(|&part| directory.doubt(part, Instant::now()));
            thread::sleep(Duration::from_millis(5));
        }
    }

    #[test]
    fn a_move_that_was_known_at_the_start_outlasts_a_reading_of_the_old_file() {
        let size = Size { nodes: 3, gates: 1, gate_threads: None, shards: 1, machines: 3 };
        let (mut filed, part) = (Config::new("unsaved.toml".into(), size.layout()), Address::Sim(NodeId(0)));
        filed.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
        let (mut config, machine) = (filed.clone(), filed.parts[&part].machine);
        config.move_to(part, &Spare { machine, zone: None, host: "10.0.0.9".into(), first_port: 1 }).unwrap();
        let directory = Directory::new(&config);
        directory.known.learn(&filed);
        assert_eq!(directory.find(part), "10.0.0.9:1".parse().ok());
    }

    #[test]
    fn each_address_of_a_name_is_tried_and_a_refusal_at_a_wrong_one_is_not_taken_for_death() {
        let size = Size { nodes: 3, gates: 1, gate_threads: None, shards: 1, machines: 3 };
        let (mut config, part) = (Config::new("unsaved.toml".into(), size.layout()), Address::Sim(NodeId(0)));
        config.place(size, Ports::on_hosts(&["a", "b", "c"].map(String::from), 7000)).unwrap();
        config.parts.get_mut(&part).unwrap().inner = "a:1".into();
        let all: [SocketAddr; 3] = ["10.0.0.1:1", "10.0.0.2:1", "[fd00::1]:1"].map(|it| it.parse().unwrap());
        let mut directory = Directory::with_resolver(&config, Arc::new(move |_| all.into()));
        await_address(&mut directory, &config, part, "10.0.0.1:1");

        assert!(!directory.note_failure(part, all[0], true));
        assert_eq!(directory.find(part), Some(all[1]));
        assert!(!directory.note_failure(part, all[1], false));
        directory.note_answer(part, all[2]);
        assert_eq!(directory.find(part), Some(all[2]));
        assert!(directory.note_failure(part, all[2], true));
        assert_eq!(directory.find(part), Some(all[0]));
    }

    #[test]
    fn a_name_server_that_never_answers_delays_only_the_names_that_need_it() {
        let folder = tempfile::tempdir().unwrap();
        let size = Size { nodes: 3, gates: 1, gate_threads: None, shards: 1, machines: 3 };
        let mut config = Config::new(folder.path().join("cluster.toml"), size.layout());
        config.place(size, Ports::on_hosts(&["dead", "dead", "dead"].map(String::from), 7000)).unwrap();
        let [named, neighbour, moved] = [0, 1, 2].map(|node| Address::Sim(NodeId(node)));
        config.parts.get_mut(&named).unwrap().inner = "quick:1".into();
        config.parts.get_mut(&neighbour).unwrap().inner = "quick:2".into();
        config.save().unwrap();
        static STUCK: AtomicUsize = AtomicUsize::new(0);
        let resolve = |host: &str| {
            if host == "dead" {
                STUCK.fetch_add(1, SeqCst);
                thread::sleep(Duration::from_secs(3600));
            }
            vec!["10.0.0.1:0".parse().unwrap()]
        };
        let mut directory = Directory::with_resolver(&config, Arc::new(resolve));

        await_address(&mut directory, &config, named, "10.0.0.1:1");
        assert_eq!(directory.find(neighbour), "10.0.0.1:2".parse().ok());
        config.parts.get_mut(&moved).unwrap().inner = "10.0.0.2:3".into();
        config.save().unwrap();
        await_address(&mut directory, &config, moved, "10.0.0.2:3");
        assert!(STUCK.load(SeqCst) <= 1, "one name was asked for several times at once");
    }
}
