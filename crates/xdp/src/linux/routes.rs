//! Where each peer's packets go next. The kernel is asked, so all of its routes, rules and neighbours hold.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::netlink::{Card, Changes, Mac, Netlink};

/// How soon a change of route, or of a router's hardware address, is followed. A packet for each router then goes by the
/// socket, so that the kernel goes on checking that the router is there.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A question costs as much as several packets. One is asked for so many, or for a batch, and the rest go by the socket.
const PACKETS_FOR_A_QUESTION: u32 = 16;
/// With more, all are forgotten, as most of them have left.
const MOST_PEERS: usize = 100_000;

#[derive(Clone, Copy)]
pub struct Hop {
    pub from: Mac,
    pub to: Mac,
}

pub struct Routes {
    card: Card,
    kernel: Netlink,
    changes: Changes,
    /// For our address and a peer's, the neighbour that is next. None if the way is not through our card.
    peers: HashMap<(IpAddr, IpAddr), Option<IpAddr>>,
    /// There are usually one or two. None if the kernel does not know it yet.
    neighbours: Vec<(IpAddr, Option<Mac>)>,
    packets_until_a_question: u32,
    next_review: Instant,
}

impl Routes {
    pub fn new(card: Card) -> io::Result<Routes> {
        Ok(Routes {
            card,
            kernel: Netlink::open()?,
            changes: Changes::watch()?,
            peers: HashMap::new(),
            neighbours: Vec::new(),
            packets_until_a_question: 0,
            next_review: Instant::now(),
        })
    }

    /// None if this packet must go by the socket.
    pub fn hop(&mut self, from: IpAddr, to: IpAddr) -> Option<Hop> {
        let Some(&next) = self.peers.get(&(from, to)) else {
            if self.may_ask() {
                self.peers.insert((from, to), self.kernel.next_hop(self.card, from, to));
            }
            return None;
        };
        let next = next?;
        match self.neighbours.binary_search_by_key(&next, |&(address, _)| address) {
            Ok(nth) => Some(Hop { from: self.card.mac, to: self.neighbours[nth].1? }),
            Err(nth) => {
                if self.may_ask() {
                    self.neighbours.insert(nth, (next, self.kernel.neighbour(self.card, next)));
                }
                None
            }
        }
    }

    fn may_ask(&mut self) -> bool {
        let left = self.packets_until_a_question.checked_sub(1);
        self.packets_until_a_question = left.unwrap_or(PACKETS_FOR_A_QUESTION);
        left.is_none()
    }

    pub fn after_a_batch(&mut self) {
        let now = Instant::now();
        self.packets_until_a_question = 0;
        if now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            self.neighbours.clear();
            if self.changes.take() || self.peers.len() > MOST_PEERS {
                self.peers.clear();
                self.card = self.kernel.card_again(self.card);
            }
        }
    }
}
