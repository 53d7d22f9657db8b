//! Several hubs on one port.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use super::pair::End;
use crate::{Hub, Identity, Port, Transport, Trust};

/// Stands between the players and the gate as a home router does, and can change its outer port.
struct Nat {
    inner: UdpSocket,
    outer: UdpSocket,
    player: Option<SocketAddr>,
    gate: SocketAddr,
}

fn socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

impl Nat {
    fn turn(&mut self) {
        let mut packet = [0; 2048];
        while let Ok((length, from)) = self.inner.recv_from(&mut packet) {
            self.player = Some(from);
            self.outer.send_to(&packet[..length], self.gate).unwrap();
        }
        while let Ok(length) = self.outer.recv(&mut packet) {
            self.inner.send_to(&packet[..length], self.player.unwrap()).unwrap();
        }
    }
}

fn hubs(identity: &Identity) -> (Vec<End>, SocketAddr) {
    // A port is let go before it is shared. Another test may take it then, or hold it in a child that it has just forked.
    let bind = || Port::bind(&[[127, 0, 0, 1].into()], 0, 3);
    let ports = bind().or_else(|_| bind()).unwrap();
    let address = ports[0].address().unwrap();
    let hub = |port| End::new(Hub::listening_on(port, identity, Box::new(|_| None)).unwrap());
    (ports.into_iter().map(hub).collect(), address)
}

#[test]
fn connections_spread_over_threads_and_stay_with_theirs_when_the_players_address_changes() {
    const EACH: usize = 60;
    let identity = Identity::self_signed();
    let (mut threads, gate) = hubs(&identity);
    let mut nat = Nat { inner: socket(), outer: socket(), player: None, gate };
    let mut players = End::new(Hub::dialling(&Trust::Pinned(vec![identity.hash()])).unwrap());
    let ways = [(nat.inner.local_addr().unwrap(), Transport::WebTransport), (gate, Transport::WebSocket)];
    let dial = |hub: &mut Hub, nth: usize| hub.dial(&ways[nth % 2].0.into(), ways[nth % 2].1).unwrap();
    let dialled = Instant::now();
    let mut lines = Vec::from_iter((0..2 * EACH).map(|nth| dial(&mut players.hub, nth)));
    for round in 0..4u8 {
        let (started, mut heard) = (Instant::now(), std::collections::BTreeSet::new());
        while heard.len() < lines.len() {
            assert!(started.elapsed() < Duration::from_secs(40), "{} heard in round {round}", heard.len());
            (0..).zip(&lines).for_each(|(nth, &line)| players.hub.send(line, &[round, nth]));
            players.turn();
            // A gate refuses a handshake that has waited for 3 s, as one may on a busy computer.
            for (nth, line) in lines.iter_mut().enumerate() {
                if let Some(why) = players.reason_for(*line) {
                    assert!(
                        round == 0 && !heard.contains(&(nth as u8)) && dialled.elapsed().as_secs() >= 3,
                        "{why}"
                    );
                    *line = dial(&mut players.hub, nth);
                }
            }
            nat.turn();
            for thread in &mut threads {
                thread.turn();
                thread.opened.iter().for_each(|&id| thread.hub.admit(id, 1));
                heard.extend(thread.messages.drain(..).filter(|(_, it)| it[0] == round).map(|(_, it)| it[1]));
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        nat.outer = socket();
    }
    for transport in [Transport::WebTransport, Transport::WebSocket] {
        assert!(threads.iter().all(|thread| thread.opened.iter().any(|id| id.transport() == transport)));
    }
}

#[test]
fn a_caller_who_asks_for_a_thread_gets_it() {
    let identity = Identity::self_signed();
    let (mut threads, gate) = hubs(&identity);
    let mut players = End::new(Hub::dialling(&Trust::Pinned(vec![identity.hash()])).unwrap());
    let (started, mut expected) = (Instant::now(), [0; 3]);
    for asked in [2, 2, 0, 1, 2, 0, 1, 1] {
        players.hub.dial_thread(&gate.into(), asked).unwrap();
        expected[usize::from(asked)] += 1;
        while threads.iter().map(|thread| thread.opened.len()).sum::<usize>() < expected.iter().sum() {
            assert!(started.elapsed() < Duration::from_secs(40));
            players.turn();
            for thread in &mut threads {
                thread.turn();
                thread.opened.iter().for_each(|&id| thread.hub.admit(id, 1));
            }
        }
        assert!(threads.iter().map(|thread| thread.opened.len()).eq(expected));
    }
}

#[test]
fn a_few_websockets_are_dealt_evenly() {
    let identity = Identity::self_signed();
    let (mut threads, gate) = hubs(&identity);
    let mut players = End::new(Hub::dialling(&Trust::Pinned(vec![identity.hash()])).unwrap());
    let started = Instant::now();
    for dialled in 1..=12 {
        players.hub.dial(&gate.into(), Transport::WebSocket).unwrap();
        while threads.iter().map(|thread| thread.opened.len()).sum::<usize>() < dialled {
            assert!(started.elapsed() < Duration::from_secs(40));
            players.turn();
            for thread in &mut threads {
                thread.turn();
                thread.opened.iter().for_each(|&id| thread.hub.admit(id, 1));
            }
        }
        let counts = Vec::from_iter(threads.iter().map(|thread| thread.opened.len()));
        assert!(counts.iter().all(|count| [dialled / 3, dialled.div_ceil(3)].contains(count)), "{counts:?}");
    }
}

#[test]
fn packets_that_are_sent_in_bulk_each_reach_their_own_thread() {
    const LINES: u8 = 60;
    let identity = Identity::self_signed();
    let (mut threads, gate) = hubs(&identity);
    let mut players = End::new(Hub::dialling(&Trust::Pinned(vec![identity.hash()])).unwrap());
    players.hub.use_own_data_path(true);
    players.hub.acknowledge_in_bulk(vec![(gate, 3.try_into().unwrap())]);
    let dial = |_| players.hub.dial(&gate.into(), Transport::WebTransport).unwrap();
    let (lines, started) = (Vec::from_iter((0..LINES).map(dial)), Instant::now());
    let mut turn = |players: &mut End| {
        assert!(started.elapsed() < Duration::from_secs(40));
        players.turn();
        threads.iter_mut().for_each(End::turn);
        threads.iter_mut().for_each(|thread| thread.opened.iter().for_each(|&id| thread.hub.admit(id, 1)));
        threads.iter().map(|thread| thread.messages.len()).sum::<usize>()
    };
    while players.hub.connections_on_own_data_path() < lines.len() {
        turn(&mut players);
    }
    // Each is sent once, so none may go astray.
    (0..).zip(&lines).for_each(|(nth, &line)| players.hub.send(line, &[nth]));
    while turn(&mut players) < lines.len() {}
}

#[test]
fn a_second_gate_cannot_share_the_first_ones_port() {
    let (_threads, address) = hubs(&Identity::self_signed());
    assert!(Port::bind(&[address.ip()], address.port(), 3).is_err());
}
