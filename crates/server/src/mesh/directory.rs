//! Where the other parts are.
//!
//! Files and name servers can be slow, so the cluster's file is read on another thread, and each host name is
//! looked up on a thread of its own. Parts on one host share its answer, which holds until there is another.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, thread};

use quayside_cluster::Address;

use super::frame::fingerprint;
use crate::Config;

const LOOK_UP_EVERY: Duration = Duration::from_millis(500);

/// Gives a host's address, with any port. It may take long.
type Resolver = Arc<dyn Fn(&str) -> Option<SocketAddr> + Send + Sync>;

#[derive(Default)]
struct Known {
    /// Each part's `host:port`, as in the file.
    parts: BTreeMap<Address, String>,
    hosts: BTreeMap<String, Host>,
}

#[derive(Default)]
struct Host {
    address: Option<SocketAddr>,
    is_being_looked_up: bool,
    looked_up: Option<Instant>,
}

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Known>>);

pub struct Directory {
    known: Shared,
    doubted: BTreeMap<Address, Instant>,
    doubts: SyncSender<Address>,
}

impl Directory {
    pub fn new(config: &Config) -> Directory {
        let resolve = |host: &str| (host, 0).to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6);
        Directory::with_resolver(config, Arc::new(resolve))
    }

    fn with_resolver(config: &Config, resolver: Resolver) -> Directory {
        let known = Shared::default();
        known.learn(config);
        let (doubts, doubted) = mpsc::sync_channel(1024);
        let (path, shared) = (config.path.clone(), known.clone());
        thread::spawn(move || settle_doubts(&path, &doubted, &shared, &resolver));
        Directory { known, doubted: BTreeMap::new(), doubts }
    }

    pub fn find(&self, part: Address) -> Option<SocketAddr> {
        let known = self.known.lock();
        let written = known.parts.get(&part)?;
        written.parse().ok().or_else(|| {
            let (host, port) = written.rsplit_once(':')?;
            let mut address = known.hosts.get(host)?.address?;
            address.set_port(port.parse().ok()?);
            Some(address)
        })
    }

    /// The fingerprint of the part's address, as the file has it.
    pub fn place_of(&self, part: Address) -> Option<u64> {
        self.known.lock().parts.get(&part).map(|written| fingerprint(written))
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
        self.lock().parts.extend(config.parts.iter().map(|(&part, post)| (part, post.inner.clone())));
    }

    /// The part's host, if it has a name that should be looked up now.
    fn begin_look_up(&self, part: Address) -> Option<String> {
        let mut known = self.lock();
        let written = known.parts.get(&part).filter(|written| written.parse::<SocketAddr>().is_err())?;
        let name = written.rsplit_once(':')?.0.to_owned();
        let host = known.hosts.entry(name.clone()).or_default();
        let is_fresh = host.looked_up.is_some_and(|then| then.elapsed() < LOOK_UP_EVERY);
        (!is_fresh && !std::mem::replace(&mut host.is_being_looked_up, true)).then_some(name)
    }

    fn end_look_up(&self, name: String, address: Option<SocketAddr>) {
        let mut known = self.lock();
        let host = known.hosts.entry(name).or_default();
        let address = address.or(host.address);
        *host = Host { address, is_being_looked_up: false, looked_up: Some(Instant::now()) };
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
            let address = resolver(&host);
            shared.end_look_up(host, address);
        };
        if let Err(error) = thread::Builder::new().name("resolver".into()).spawn(look_up) {
            tracing::warn!("cannot look up {name}: {error}");
            known.end_look_up(name, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use quayside_cluster::protocol::address::NodeId;

    use super::*;
    use crate::config::{Ports, Size};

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
            "10.0.0.1:0".parse().ok()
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
