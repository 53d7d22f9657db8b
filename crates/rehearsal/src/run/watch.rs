//! How the cluster stands, as far as its parts' records tell while they are being written.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::time::Duration;

use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::{Address, Event};
use quayside_server::recorder::{Reader, Recorded};
use quayside_wire::Time;
use quayside_world::Tick;

/// What a node last said of its bodies holds for this long.
const OWNING_LASTS: Duration = Duration::from_secs(1);

pub struct ClusterWatch {
    readers: BTreeMap<Address, Reader>,
    /// When each part that believes that it leads began to.
    claims: BTreeMap<Address, Time>,
    /// How many bodies each node owned, and when.
    owned: BTreeMap<Address, (u32, Time)>,
    /// The last final tick that each gate has heard of.
    pub heard: BTreeMap<Address, Tick>,
    /// The latest plan that moves bodies: when it was proposed, and whom it involves.
    pub proposal: Option<(Time, Vec<NodeId>)>,
    pub alarms: Vec<String>,
}

impl ClusterWatch {
    pub fn new(parts: &BTreeSet<Address>, folder: &Path) -> ClusterWatch {
        ClusterWatch {
            readers: parts.iter().map(|&part| (part, Reader::new(folder, part))).collect(),
            claims: BTreeMap::new(),
            owned: BTreeMap::new(),
            heard: parts
                .iter()
                .filter(|part| matches!(part, Address::Gate(_)))
                .map(|&gate| (gate, Tick::OPENING))
                .collect(),
            proposal: None,
            alarms: Vec::new(),
        }
    }

    /// Says whether the part is new to it.
    pub fn add(&mut self, part: Address, folder: &Path) -> bool {
        !self.readers.contains_key(&part) && self.readers.insert(part, Reader::new(folder, part)).is_none()
    }

    /// Reads what the chosen parts have added.
    pub fn follow(&mut self, chosen: impl Fn(Address) -> bool) -> io::Result<()> {
        let mut news = Vec::new();
        for (&part, reader) in self.readers.iter_mut().filter(|(part, _)| chosen(**part)) {
            news.push((part, reader.read()?));
        }
        for (part, records) in news {
            records.into_iter().for_each(|recorded| self.note(part, recorded));
        }
        Ok(())
    }

    /// Whatever the part claimed has ended with its process.
    pub fn forget(&mut self, part: Address) {
        self.claims.remove(&part);
    }

    pub fn leads_since(&self, part: Address) -> Option<Time> {
        self.claims.get(&part).copied()
    }

    pub fn bodies_of(&self, part: Address, now: Time) -> u32 {
        self.owned.get(&part).filter(|(_, at)| now.since(*at) < OWNING_LASTS).map_or(0, |&(bodies, _)| bodies)
    }

    pub fn last_final(&self) -> Tick {
        self.heard.values().copied().max().unwrap_or(Tick::OPENING)
    }

    fn note(&mut self, part: Address, Recorded { at, event, .. }: Recorded) {
        match (event, part) {
            (Event::Leads(true), _) => drop(self.claims.insert(part, at)),
            (Event::Leads(false), _) => self.forget(part),
            (Event::Stepped { bodies, owner: true, .. }, _) => {
                self.owned.insert(part, (bodies, at));
            }
            (Event::HeardFinal { tick, .. }, _) => drop(self.heard.insert(part, tick)),
            (Event::Proposed { involves, .. }, _) if !involves.is_empty() => {
                self.proposal = Some((at, involves))
            }
            (Event::Alarm { tick, what }, _) => self.alarms.push(format!("{part}, in tick {tick}: {what}")),
            _ => {}
        }
    }
}
