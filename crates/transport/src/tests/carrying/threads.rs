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
    let ports = Port::bind(([127, 0, 0, 1], 0).into(), 3).unwrap();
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
    let mut lines = Vec::new();
    for _ in 0..EACH {
        lines.push(
            players.hub.dial(&nat.inner.local_addr().unwrap().into(), Transport::WebTransport).unwrap(),
        );
        lines.push(players.hub.dial(&gate.into(), Transport::WebSocket).unwrap());
    }
    for round in 0..4u8 {
        let (started, mut heard) = (Instant::now(), std::collections::BTreeSet::new());
        while heard.len() < lines.len() {
            assert!(started.elapsed() < Duration::from_secs(40), "{} heard in round {round}", heard.len());
            (0..).zip(&lines).for_each(|(nth, &line)| players.hub.send(line, &[round, nth]));
            players.turn();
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
fn a_second_gate_cannot_share_the_first_ones_port() {
    let (_threads, address) = hubs(&Identity::self_signed());
    assert!(Port::bind(address, 3).is_err());
}
