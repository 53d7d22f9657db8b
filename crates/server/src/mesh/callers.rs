//! Those who have called this part's port, until there is time for their handshakes. Anyone may, with no key.

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};

/// Of the cluster's hosts, and of all others. Beyond this many, the one that has waited longest goes.
const MOST_WAITING: [usize; 2] = [1024, 128];
const ACCEPTS_IN_A_TURN: usize = 64;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// Where a caller is. It only decides who is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// A host that is in the cluster's file, or from which a part has proved itself.
    Cluster,
    Elsewhere,
}

pub struct Callers {
    listener: TcpListener,
    pub hosts: BTreeSet<IpAddr>,
    waiting: [VecDeque<TcpStream>; 2],
    /// When to look at the kernel's queue, unless it is known to be empty.
    look_at: Option<Instant>,
}

impl Callers {
    pub fn new(listener: TcpListener, hosts: BTreeSet<IpAddr>) -> Callers {
        Callers { listener, hosts, waiting: Default::default(), look_at: None }
    }

    pub fn on_knock(&mut self) {
        self.look_at = Some(Instant::now());
    }

    /// Takes some off the kernel's queue, as that one is first come, first served.
    pub fn accept(&mut self) {
        if self.look_at.is_none_or(|due| Instant::now() < due) {
            return;
        }
        for _ in 0..ACCEPTS_IN_A_TURN {
            match self.listener.accept() {
                Ok((stream, from)) => {
                    let origin =
                        if self.hosts.contains(&from.ip()) { Origin::Cluster } else { Origin::Elsewhere };
                    let waiting = &mut self.waiting[origin as usize];
                    waiting.push_back(stream);
                    waiting.drain(..waiting.len().saturating_sub(MOST_WAITING[origin as usize]));
                }
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return self.look_at = None,
                // As for lack of files. The kernel's queue then fills, and nobody can knock any more.
                Err(_) => return self.look_at = Some(Instant::now() + TRY_AGAIN_AFTER),
            }
        }
    }

    pub fn next(&mut self, origin: Origin) -> Option<TcpStream> {
        self.waiting[origin as usize].pop_front()
    }

    pub fn next_wake(&self) -> Option<Instant> {
        if self.waiting.iter().all(VecDeque::is_empty) { self.look_at } else { Some(Instant::now()) }
    }
}
