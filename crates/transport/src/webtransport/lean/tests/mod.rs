mod addresses;
mod closing;
mod frames;
mod keys;
mod with_quinn;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use quinn_proto::Side;

use super::twins::{parameters, path, sealed, twin};
use super::{Heard, Link};
use crate::Ending;
use crate::webtransport::backlog::Backlog;

/// A gate's link, with a player's that the test speaks through.
struct Pair {
    now: Instant,
    gate: Link,
    player: Link,
    backlog: Backlog,
    /// What the gate has heard.
    datagrams: Vec<Vec<u8>>,
    session: (Vec<u8>, bool),
}

impl Pair {
    fn new() -> Pair {
        let mut pair = Pair::unsettled(0);
        pair.settle(0);
        pair
    }

    fn unsettled(packets: u64) -> Pair {
        let now = Instant::now();
        let [gate, player] =
            [Side::Server, Side::Client].map(|side| twin(now, side, packets, parameters(!side)));
        Pair {
            now,
            gate,
            player,
            backlog: Backlog::default(),
            datagrams: Vec::new(),
            session: Default::default(),
        }
    }

    fn deliver(&mut self, from: u8, packet: &[u8]) -> Result<(), Ending> {
        self.gate.receive(self.now, path(from), &mut packet.to_vec(), |heard| match heard {
            Heard::Datagram(datagram) => self.datagrams.push(datagram.to_vec()),
            Heard::Session { bytes, has_ended } => {
                self.session = ([&self.session.0, bytes].concat(), has_ended)
            }
        })
    }

    fn say(&mut self, from: u8, frames: &[u8]) -> Result<(), Ending> {
        let packet = sealed(&mut self.player, frames);
        self.deliver(from, &packet)
    }

    /// All that the gate now sends. None of it arrives.
    fn sent(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        let mut packet = Vec::new();
        let mut next = || {
            Some((self.gate.transmit(self.now, &mut self.backlog, &mut packet)?.destination, packet.clone()))
        };
        Vec::from_iter(std::iter::from_fn(&mut next))
    }

    /// Hands the player, who is on path `at`, what the gate sends there. Gives the datagrams.
    fn listen(&mut self, at: u8) -> Result<Vec<Vec<u8>>, Ending> {
        let mut datagrams = Vec::new();
        for (_, mut packet) in self.sent().into_iter().filter(|(to, _)| *to == path(at).remote) {
            self.player.receive(self.now, path(0), &mut packet, |heard| {
                if let Heard::Datagram(datagram) = heard {
                    datagrams.push(datagram.to_vec());
                }
            })?;
        }
        Ok(datagrams)
    }

    fn wait(&mut self, ms: u64) -> Result<(), Ending> {
        self.now += Duration::from_millis(ms);
        let is_due = self.gate.timeout().is_some_and(|at| at <= self.now);
        if is_due { self.gate.on_timeout(self.now) } else { Ok(()) }
    }

    /// Both ends behave for a few round trips, with the player on path `at`.
    fn settle(&mut self, at: u8) {
        for _ in 0..4 {
            self.listen(at).unwrap();
            self.wait(25).unwrap();
            self.player.on_timeout(self.now).unwrap();
            let mut packet = Vec::new();
            while self.player.transmit(self.now, &mut Backlog::default(), &mut packet).is_some() {
                self.deliver(at, &packet).unwrap();
            }
        }
        self.gate.tell_id_changes(drop);
    }

    #[track_caller]
    fn assert_carries(&mut self, at: u8) {
        self.backlog.push(vec![7; 1_161].into());
        assert_eq!(self.listen(at).unwrap().last(), Some(&vec![7; 1_161]));
        self.say(at, b"\x30input").unwrap();
        assert_eq!(self.datagrams.pop().unwrap(), b"input");
    }
}

#[test]
fn no_script_of_random_frames_makes_a_link_break_a_rule() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..5_000 {
        let mut script = vec![random.u8(..)];
        for _ in 0..20 {
            let kind =
                if random.u8(..4) == 0 { random.u8(..0x20) } else { [0x01, 0x1a, 0x30][random.usize(..3)] };
            script.extend([random.u8(..), 30, kind]);
            script.extend((1..30).map(|nth| if nth < 4 && kind != 1 { random.u8(..9) } else { 0 }));
        }
        super::fuzz::fuzz(&script);
    }
}
