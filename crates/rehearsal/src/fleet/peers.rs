//! What the machines of a rehearsal know of each other.
//!
//! In each round, every machine sends every other one datagram that says how it stands. Rounds go by the wall clock,
//! so all machines that look up the same moment see the same states. The datagrams also probe the network.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::{MachineId, NodeId};
use quayside_host::clock::wall_time;
use quayside_host::misuse;
use quayside_wire::Time;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::Plan;
use crate::manifest::Probes;
use crate::run::PartState;

/// A round is as short as keeps each machine to 200 datagrams a second.
const ROUND_PER_MACHINE: Duration = Duration::from_millis(5);
const SHORTEST_ROUND: Duration = Duration::from_millis(100);
/// By this long after a round, everyone is taken to have heard it.
const HEARD_WITHIN: Duration = Duration::from_millis(300);
/// Nobody waits for a machine that has been silent for this long.
const GONE_AFTER: Duration = Duration::from_secs(10);
const ROUNDS_KEPT: usize = 32;
const STALLED_FROM_MS: f64 = 50.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Playing,
    /// Its bots have ended.
    Played,
    /// It has seen the archive reach the end of the show.
    Archived,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Standing {
    parts: BTreeMap<Address, PartState>,
    last_final: Tick,
    archived: Tick,
    phase: Phase,
}

type Proposal = (Time, Vec<NodeId>);

#[derive(Serialize, Deserialize)]
struct Datagram {
    run: u64,
    from: usize,
    sent: Time,
    news: News,
}

#[derive(Serialize, Deserialize)]
enum News {
    Standing {
        round: u64,
        standing: Standing,
    },
    /// Sent at once, as a fault may be waiting for it.
    Proposed(Proposal),
}

#[derive(Default)]
struct Peer {
    /// By round.
    standings: BTreeMap<u64, Standing>,
    heard: Time,
    /// Each round that came, and how long it seemed to take, in microseconds.
    trips: Vec<(u64, i64)>,
}

struct Knowledge {
    ours: Standing,
    /// By machine, with this one among them.
    peers: Vec<Peer>,
    proposal: Option<Proposal>,
}

struct Shared {
    run: u64,
    machine: usize,
    round: Duration,
    socket: UdpSocket,
    addresses: Vec<SocketAddr>,
    knowledge: Mutex<Knowledge>,
}

/// Its threads end soon after it is dropped.
pub struct Peers(Arc<Shared>);

impl Peers {
    pub fn join(plan: &Plan, machine: MachineId, run: u64) -> anyhow::Result<Peers> {
        let addresses = (0..plan.machines.len())
            .map(|machine| plan.address(machine))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let (machine, round) =
            (machine.index(), SHORTEST_ROUND.max(ROUND_PER_MACHINE * addresses.len() as u32));
        let socket = UdpSocket::bind(addresses[machine]).with_context(|| {
            misuse!(
                "cannot listen on {}; is this machine {machine}, and has its last rehearsal ended?",
                plan.machines[machine]
            )
        })?;
        socket.set_read_timeout(Some(SHORTEST_ROUND))?;
        let peers = addresses.iter().map(|_| Peer::default()).collect();
        let knowledge = Mutex::new(Knowledge { ours: Standing::default(), peers, proposal: None });
        let shared = Arc::new(Shared { run, machine, round, socket, addresses, knowledge });
        for work in [Shared::speak as fn(&Shared), Shared::listen] {
            let weak: Weak<Shared> = Arc::downgrade(&shared);
            thread::Builder::new().name("peers".into()).spawn(move || {
                while let Some(shared) = weak.upgrade() {
                    work(&shared);
                }
            })?;
        }
        Ok(Peers(shared))
    }

    pub fn tell(&self, parts: BTreeMap<Address, PartState>, last_final: Tick) {
        let ours = &mut self.0.knowledge().ours;
        (ours.parts, ours.last_final) = (parts, last_final);
    }

    /// As of the last round that everyone had heard by `at`, or for a machine whose datagram was lost, the one before.
    pub fn survey(&self, at: Time) -> BTreeMap<Address, PartState> {
        let (round, knowledge) = (self.0.round_at(at - HEARD_WITHIN), self.0.knowledge());
        let standings = knowledge.peers.iter().filter_map(|peer| peer.standings.range(..=round).next_back());
        standings.flat_map(|(_, standing)| standing.parts.clone()).collect()
    }

    /// The latest of all machines', given the latest of this one's directors.
    pub fn proposal(&self, ours: Option<Proposal>) -> Option<Proposal> {
        let mut knowledge = self.0.knowledge();
        if let Some(ours) = ours.filter(|ours| Some(ours) > knowledge.proposal.as_ref()) {
            self.0.send(News::Proposed(ours.clone()));
            knowledge.proposal = Some(ours);
        }
        knowledge.proposal.clone()
    }

    pub fn last_final(&self) -> Tick {
        self.latest(|standing| standing.last_final).into_iter().max().unwrap_or_default()
    }

    /// How far any machine's history goes, given how far this one's does.
    pub fn archived(&self, ours: Tick) -> Tick {
        self.0.knowledge().ours.archived = ours;
        self.latest(|standing| standing.archived).into_iter().fold(ours, Tick::max)
    }

    /// Says that this machine has come so far, and whether all that are still there have.
    pub fn meet(&self, phase: Phase) -> bool {
        self.0.knowledge().ours.phase = phase;
        self.latest(|standing| standing.phase).into_iter().all(|theirs| theirs >= phase)
    }

    pub fn in_touch(&self) -> usize {
        self.latest(|_| ()).len()
    }

    /// Of each machine that is still there.
    fn latest<T>(&self, of: impl Fn(&Standing) -> T) -> Vec<T> {
        let (now, knowledge) = (wall_time(), self.0.knowledge());
        let there = knowledge.peers.iter().filter(|peer| now.since(peer.heard) < GONE_AFTER);
        there.filter_map(|peer| peer.standings.values().next_back()).map(of).collect()
    }

    /// How the datagrams to this machine fared in a span of time.
    pub fn probes(&self, span: &Range<Time>) -> Probes {
        let (rounds, knowledge) =
            (self.0.round_at(span.start)..self.0.round_at(span.end), self.0.knowledge());
        let others = knowledge.peers.iter().enumerate().filter(|&(machine, _)| machine != self.0.machine);
        others.map(|(_, peer)| peer.probes(&rounds)).fold(Probes::default(), Probes::join)
    }
}

impl Peer {
    fn probes(&self, rounds: &Range<u64>) -> Probes {
        let trips =
            BTreeMap::from_iter(self.trips.iter().copied().filter(|(round, _)| rounds.contains(round)));
        let (sent, quickest) = (rounds.end - rounds.start, trips.values().copied().min().unwrap_or(0));
        let stalls = trips.values().map(|micros| (micros - quickest) as f64 / 1000.0);
        Probes {
            sent,
            lost: sent - trips.len() as u64,
            stalled: stalls.clone().filter(|&ms| ms > STALLED_FROM_MS).count() as u64,
            worst_stall_ms: stalls.fold(0.0, f64::max),
            clocks_apart_ms: quickest.abs() as f64 / 1000.0,
            clocks_surely_apart_ms: (-quickest).max(0) as f64 / 1000.0,
        }
    }
}

impl Probes {
    pub(super) fn join(self, other: Probes) -> Probes {
        Probes {
            sent: self.sent + other.sent,
            lost: self.lost + other.lost,
            stalled: self.stalled + other.stalled,
            worst_stall_ms: self.worst_stall_ms.max(other.worst_stall_ms),
            clocks_apart_ms: self.clocks_apart_ms.max(other.clocks_apart_ms),
            clocks_surely_apart_ms: self.clocks_surely_apart_ms.max(other.clocks_surely_apart_ms),
        }
    }
}

impl Shared {
    fn knowledge(&self) -> MutexGuard<'_, Knowledge> {
        self.knowledge.lock().expect("nothing panics with the lock")
    }

    fn round_at(&self, time: Time) -> u64 {
        time.0 / self.round.as_micros() as u64
    }

    /// Waits for the next round. A machine that stands still for longer than one leaves rounds out, and they count as lost.
    fn speak(&self) {
        let round = self.round_at(wall_time()) + 1;
        thread::sleep(
            Time(round * self.round.as_micros() as u64).since(wall_time()) + Duration::from_millis(1),
        );
        let standing = self.knowledge().ours.clone();
        self.send(News::Standing { round, standing });
    }

    fn send(&self, news: News) {
        let datagram = Datagram { run: self.run, from: self.machine, sent: wall_time(), news };
        let bytes = postcard::to_stdvec(&datagram).expect("a datagram can be encoded");
        // One that cannot be sent is lost, as any may be.
        self.addresses.iter().for_each(|address| _ = self.socket.send_to(&bytes, address));
    }

    fn listen(&self) {
        let mut bytes = [0; 1 << 16];
        let Ok(length) = self.socket.recv(&mut bytes) else { return };
        let (now, datagram) = (wall_time(), postcard::from_bytes::<Datagram>(&bytes[..length]).ok());
        let Some(Datagram { from, sent, news, .. }) =
            datagram.filter(|it| it.run == self.run && it.from < self.addresses.len())
        else {
            return;
        };
        let mut knowledge = self.knowledge();
        match news {
            News::Proposed(proposal) => knowledge.proposal = knowledge.proposal.take().max(Some(proposal)),
            News::Standing { round, standing } => {
                let peer = &mut knowledge.peers[from];
                peer.heard = now;
                peer.trips.push((round, now.0.wrapping_sub(sent.0) as i64));
                peer.standings.insert(round, standing);
                if peer.standings.len() > ROUNDS_KEPT {
                    peer.standings.pop_first();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_or_a_loss_is_told_from_a_clock_that_is_off() {
        let peer = Peer {
            trips: vec![(0, 900_000), (1, -3000), (2, -2500), (2, -2500), (4, 117_000)],
            ..Peer::default()
        };
        assert_eq!(
            peer.probes(&(1..5)),
            Probes {
                sent: 4,
                lost: 1,
                stalled: 1,
                worst_stall_ms: 120.0,
                clocks_apart_ms: 3.0,
                clocks_surely_apart_ms: 3.0
            }
        );
    }
}
