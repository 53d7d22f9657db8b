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
/// In this long, each of the cluster's parts may call on both of its channels and not wait.
const EXPECTED_EVERY: Duration = Duration::from_secs(2);

/// Where a caller is. It only decides who is served first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// At the cluster's hosts, and no more than its own parts can account for. These wait for no slice: hundreds call
    /// at a cold start, and if each gave up before it was greeted, and called again, none would ever be.
    Expected,
    /// A host that is in the cluster's file, or from which a part has proved itself.
    Cluster,
    Elsewhere,
}

pub struct Callers {
    listeners: Vec<TcpListener>,
    pub hosts: BTreeSet<IpAddr>,
    waiting: [VecDeque<TcpStream>; 2],
    /// When to look at the kernel's queue, unless it is known to be empty.
    look_at: Option<Instant>,
    /// One expected caller's share of the time, and until when the shares have been used.
    share: Duration,
    used_until: Instant,
}

impl Callers {
    pub fn new(listeners: Vec<TcpListener>, hosts: BTreeSet<IpAddr>, parts: usize) -> Callers {
        let (share, used_until) = (EXPECTED_EVERY / (2 * parts.max(1) as u32), Instant::now());
        Callers { listeners, hosts, waiting: Default::default(), look_at: None, share, used_until }
    }

    pub fn on_knock(&mut self) {
        self.look_at = Some(Instant::now());
    }

    /// Takes some off the kernel's queue, as that one is first come, first served.
    pub fn accept(&mut self) {
        if self.look_at.is_none_or(|due| Instant::now() < due) {
            return;
        }
        self.look_at = (0..self.listeners.len()).filter_map(|nth| self.accept_at(nth)).min();
    }

    /// Returns when to look at this listener again.
    fn accept_at(&mut self, nth: usize) -> Option<Instant> {
        for _ in 0..ACCEPTS_IN_A_TURN {
            match self.listeners[nth].accept() {
                Ok((stream, from)) => {
                    let queue = usize::from(!self.hosts.contains(&from.ip()));
                    let waiting = &mut self.waiting[queue];
                    waiting.push_back(stream);
                    waiting.drain(..waiting.len().saturating_sub(MOST_WAITING[queue]));
                }
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                // As for lack of files. The kernel's queue then fills, and nobody can knock any more.
                Err(_) => return Some(Instant::now() + TRY_AGAIN_AFTER),
            }
        }
        self.look_at
    }

    pub fn next(&mut self, origin: Origin) -> Option<TcpStream> {
        self.waiting[usize::from(origin == Origin::Elsewhere)].pop_front()
    }

    pub fn next_expected(&mut self, now: Instant) -> Option<TcpStream> {
        if self.used_until >= now + EXPECTED_EVERY {
            return None;
        }
        let stream = self.next(Origin::Cluster).or_else(|| (self.accept(), self.next(Origin::Cluster)).1)?;
        self.used_until = self.used_until.max(now) + self.share;
        Some(stream)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        if self.waiting.iter().all(VecDeque::is_empty) { self.look_at } else { Some(Instant::now()) }
    }
}
