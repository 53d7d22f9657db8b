//! Where the other parts are. Files and name servers can be slow, so they are asked on another thread.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use quayside_cluster::Address;

use crate::Config;

const LOOK_UP_EVERY: Duration = Duration::from_millis(500);

type Known = Mutex<BTreeMap<Address, SocketAddr>>;

pub struct Directory {
    known: Arc<Known>,
    looked_up: BTreeMap<Address, Instant>,
    doubts: SyncSender<Address>,
}

impl Directory {
    pub fn new(config: &Config) -> Directory {
        let numeric = config.parts.iter().filter_map(|(&part, post)| Some((part, post.inner.parse().ok()?)));
        let known = Arc::new(Mutex::new(numeric.collect()));
        let (doubts, doubted) = mpsc::sync_channel(1024);
        let (config, shared) = (config.clone(), known.clone());
        thread::spawn(move || look_up(config, &doubted, &shared));
        Directory { known, looked_up: BTreeMap::new(), doubts }
    }

    pub fn find(&self, part: Address) -> Option<SocketAddr> {
        self.known.lock().expect("no holder panics").get(&part).copied()
    }

    /// The part is unknown or does not answer. It may have been added to the file, or have moved.
    pub fn doubt(&mut self, part: Address, now: Instant) {
        let due = self.looked_up.get(&part).is_none_or(|&then| now - then > LOOK_UP_EVERY);
        if due && self.doubts.try_send(part).is_ok() {
            self.looked_up.insert(part, now);
        }
    }
}

fn look_up(mut config: Config, doubted: &Receiver<Address>, known: &Known) {
    let changed = |path: &Path| fs::metadata(path).and_then(|file| file.modified()).ok();
    let mut read = None;
    for part in doubted {
        if std::mem::replace(&mut read, changed(&config.path)) != read {
            match Config::load(&config.path) {
                Ok(newer) => config = newer,
                Err(error) => tracing::warn!("keeping the old configuration: {error}"),
            }
        }
        let resolve =
            || config.parts.get(&part)?.inner.to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6);
        if let Some(address) = resolve() {
            known.lock().expect("no holder panics").insert(part, address);
        }
    }
}
