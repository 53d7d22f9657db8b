mod network;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::thread::sleep;
use std::time::{Duration, Instant};

use quayside_transport::{Bypass, Event, Hub, Identity, MAX_DATAGRAM_BYTES, Port, Transport, Trust};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};

use self::network::{Network, addresses};
use super::{Frames, Netlink, Queue, open, routes::Hop};

const PORT: u16 = 7443;
const THREADS: u8 = 3;

/// The limit only turns a hang into a failure.
#[track_caller]
fn until<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(started.elapsed() < Duration::from_secs(40));
        sleep(Duration::from_millis(1));
    }
}

fn socket(address: IpAddr, port: u16) -> UdpSocket {
    let socket = UdpSocket::bind((address, port)).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn read(socket: &UdpSocket) -> Option<(Vec<u8>, SocketAddr)> {
    let mut buffer = [0; 4096];
    socket.recv_from(&mut buffer).ok().map(|(length, from)| (buffer[..length].into(), from))
}

fn short_packet(thread: u8, bytes: usize) -> Vec<u8> {
    [0x40, 30 + thread].into_iter().chain((0..=250).cycle()).take(bytes).collect()
}

fn take(lane: &mut Box<dyn Bypass>) -> Option<(Vec<u8>, SocketAddr, Instant)> {
    let mut taken = None;
    lane.receive(1, &mut |packet| taken = Some((packet.bytes.into(), packet.from, packet.at)));
    taken
}

/// A gate's port with no QUIC behind it, and a player who has reached its first thread.
struct Bare {
    lanes: Vec<Box<dyn Bypass>>,
    socket: UdpSocket,
    player: UdpSocket,
    gate: SocketAddr,
}

impl Bare {
    fn new(network: &Network, (gate, players): (IpAddr, IpAddr)) -> Bare {
        network.gate.enter();
        let (lanes, own) = (open("card", PORT, THREADS).unwrap(), socket(gate, PORT));
        network.players.enter();
        let mut bare = Bare { lanes, socket: own, player: socket(players, 0), gate: (gate, PORT).into() };
        assert!(!bare.send(b"first"), "nothing has come by XDP yet");
        until(|| {
            bare.player.send_to(&short_packet(0, 30), bare.gate).unwrap();
            take(&mut bare.lanes[0])
        });
        bare.player.send_to(b"\xffend", bare.gate).unwrap();
        until(|| read(&bare.socket).filter(|(packet, _)| packet == b"\xffend"));
        while take(&mut bare.lanes[0]).is_some() {}
        bare
    }

    /// As a hub does. Returns whether it went by XDP.
    fn send(&mut self, packet: &[u8]) -> bool {
        let to = self.player.local_addr().unwrap();
        let is_taken = self.lanes[0].send(self.gate, to, packet);
        self.lanes[0].flush();
        if !is_taken {
            let _ = self.socket.send_to(b"by the socket", to);
        }
        is_taken
    }

    /// The player's kernel checks the headers and their sums.
    #[track_caller]
    fn assert_sends(&mut self, packet: &[u8]) {
        until(|| {
            self.send(packet);
            std::iter::from_fn(|| read(&self.player)).find(|got| *got == (packet.into(), self.gate))
        });
    }
}

#[test]
fn a_packet_comes_whole_to_the_thread_that_it_names_by_any_queue_with_the_time_that_it_came() {
    let Some(network) = Network::new() else { return };
    for family in addresses() {
        let mut bare = Bare::new(&network, family);
        // Each has a port of its own, by which the card chooses a queue.
        for (thread, bytes) in (0..THREADS).cycle().zip([2, 21, 135, 136, 137, 1_232, 1_452].repeat(3)) {
            let (player, packet, before) = (socket(family.1, 0), short_packet(thread, bytes), Instant::now());
            player.send_to(&packet, bare.gate).unwrap();
            // This passes the program later on the same queue.
            player.send_to(b"\xffbehind", bare.gate).unwrap();
            until(|| read(&bare.socket));
            let after = Instant::now();
            sleep(Duration::from_millis(20));
            let reading = Instant::now();
            let (got, from, at) = take(&mut bare.lanes[usize::from(thread)]).unwrap();
            assert_eq!((got, from), (packet, player.local_addr().unwrap()));
            assert!(before <= at && at < reading.max(after + reading.elapsed()), "{:?}", at - before);
        }
        assert!(bare.lanes.iter_mut().all(|lane| take(lane).is_none()));
    }
}

#[test]
fn handshakes_fragments_other_ports_and_other_addresses_are_left_to_the_kernel() {
    let Some(network) = Network::new() else { return };
    network.gate.ip("address add 10.61.1.3/24 dev card\n address add fd77::3/64 dev card nodad");
    for (family, other) in addresses().into_iter().zip(["10.61.1.3", "fd77::3"]) {
        let mut bare = Bare::new(&network, family);
        network.gate.enter();
        let (other_port, other_address) = (socket(family.0, PORT + 1), socket(other.parse().unwrap(), PORT));
        let cases = [
            (&bare.socket, vec![0xc0; 1_200]),
            (&bare.socket, short_packet(0, 3_000)),
            (&bare.socket, vec![]),
            (&other_port, short_packet(0, 50)),
            (&other_address, short_packet(0, 50)),
        ];
        for (socket, packet) in cases {
            bare.player.send_to(&packet, socket.local_addr().unwrap()).unwrap();
            assert_eq!(until(|| read(socket)).0, packet);
        }
        assert!(bare.lanes.iter_mut().all(|lane| take(lane).is_none()));
    }
}

#[test]
fn a_sender_that_cannot_be_is_not_heard() {
    let Some(network) = Network::new() else { return };
    network.gate.enter();
    let card = Netlink::open().unwrap().card("card").unwrap();
    network.players.enter();
    let router = Netlink::open().unwrap().card("router").unwrap();
    let mut queue = Queue::open_up_to(router.index, 1).unwrap().remove(0);
    let martians = [["127.0.0.1", "0.0.0.1", "224.0.0.1"], ["::1", "::ffff:10.78.0.1", "ff02::1"]];
    for ((gate, players), martians) in addresses().into_iter().zip(martians) {
        let (mut bare, mut frames) = (Bare::new(&network, (gate, players)), Frames::default());
        for from in martians.map(|it| it.parse().unwrap()).into_iter().chain([gate, players]) {
            let hop = Hop { from: router.mac, to: card.mac };
            assert!(frames.push(hop, (from, 9).into(), bare.gate, &short_packet(0, 50)));
        }
        assert!(queue.send(frames.iter()));
        assert_eq!(until(|| take(&mut bare.lanes[0])).1, (players, 9).into());
    }
}

#[test]
fn what_finds_an_inbox_full_comes_by_the_socket() {
    let Some(network) = Network::new() else { return };
    let (bare, packet) = (Bare::new(&network, addresses()[0]), short_packet(1, 1_200));
    let spilled = until(|| {
        (0..100).for_each(|_| _ = bare.player.send_to(&packet, bare.gate));
        read(&bare.socket)
    });
    assert_eq!(spilled.0, packet);
}

#[test]
fn packets_follow_the_kernels_routes_and_neighbours_as_those_change() {
    let Some(network) = Network::new() else { return };
    for (nth, family) in addresses().into_iter().enumerate() {
        let mut bare = Bare::new(&network, family);
        [1, 50, 1_231, 1_232].into_iter().for_each(|bytes| bare.assert_sends(&short_packet(0, bytes)));

        network.players.ip(&format!("link set router address 02:00:00:00:00:0{nth}"));
        network.gate.ip("neighbour flush dev card");
        bare.assert_sends(b"to a new router");

        // Many in a row, as single ones go by the socket anyway.
        network.gate.ip(&format!("route add {} dev lo", family.1));
        let mut refused = 0;
        until(|| {
            refused = if bare.send(b"elsewhere") { 0 } else { refused + 1 };
            (refused > 600).then_some(())
        });
        network.gate.ip(&format!("route del {} dev lo", family.1));
        bare.assert_sends(b"back again");

        network.gate.ip("link set card down");
        (0..5_000).for_each(|_| _ = bare.send(b"lost"));
        network.gate.ip("link set card up
             address replace fd77::2/64 dev card nodad
             route add default via 10.61.1.1
             route add default via fd77::1");
        bare.assert_sends(b"up again");
    }
}

#[test]
fn xdp_needs_only_the_documented_privileges_and_says_why_it_cannot_be_used() {
    let Some(network) = Network::new() else { return };
    network.gate.enter();
    let refusal = |card| format!("{:#}", open(card, PORT, 1).err().unwrap());
    let keep = |some| {
        let sets = CapabilitySets { effective: some, permitted: some, inheritable: CapabilitySet::empty() };
        set_capabilities(None, sets).unwrap()
    };
    keep(CapabilitySet::BPF | CapabilitySet::NET_ADMIN | CapabilitySet::NET_RAW | CapabilitySet::IPC_LOCK);
    let first = open("card", PORT, THREADS).unwrap();
    assert!(refusal("card").contains("only one gate"));
    drop(first);
    assert!(refusal("eth9").contains("no network interface called `eth9`"));
    assert!(refusal("lo").contains("not Ethernet"));
    keep(CapabilitySet::empty());
    assert!(refusal("card").contains("CAP_BPF"));
}

#[test]
fn players_of_both_families_play_through_it_on_every_thread_and_the_sockets_carry_next_to_nothing() {
    const EACH: usize = 30;
    let Some(network) = Network::new() else { return };
    network.gate.enter();
    let identity = Identity::self_signed();
    let ports = Port::bind(&["0.0.0.0", "::"].map(|any| any.parse().unwrap()), PORT, THREADS).unwrap();
    let hub = |(port, bypass)| {
        let mut hub = Hub::listening_on(port, &identity, Box::new(|_| None)).unwrap();
        hub.use_bypass(bypass).unwrap();
        hub
    };
    let mut threads = Vec::from_iter(ports.into_iter().zip(open("card", PORT, THREADS).unwrap()).map(hub));
    network.players.enter();
    let mut players = addresses().map(|(gate, own)| {
        let mut hub = Hub::dialling(&Trust::Pinned(vec![identity.hash()])).unwrap();
        hub.dial_from(own);
        let route = SocketAddr::new(gate, PORT).into();
        let lines = Vec::from_iter((0..EACH).map(|_| hub.dial(&route, Transport::WebTransport).unwrap()));
        (hub, lines)
    });

    // Returns how many echoes have come.
    let mut round = |number: u8| {
        let (message, mut echoed) = (vec![number; MAX_DATAGRAM_BYTES], BTreeSet::new());
        let mut count = 0;
        until(|| {
            for (family, (hub, lines)) in players.iter_mut().enumerate() {
                lines
                    .iter()
                    .filter(|&&id| !echoed.contains(&(family, id)))
                    .for_each(|&id| hub.send(id, &message));
                hub.flush();
                for thread in &mut threads {
                    echo(thread);
                }
                hub.wait(Duration::from_millis(20)).unwrap();
                hub.receive(|id, event| {
                    if matches!(event, Event::Message(echo, _) if echo == message) {
                        count += u64::from(echoed.insert((family, id)));
                    }
                });
            }
            (echoed.len() == 2 * EACH).then_some(count)
        })
    };
    let mut numbers = (0..=u8::MAX).cycle();
    until(|| {
        let before = network.gate.socket_packets();
        let echoes = round(numbers.next().unwrap());
        (10 * (network.gate.socket_packets() - before) < echoes).then_some(())
    });
    assert!(threads.iter().all(|thread| thread.connections_on_own_data_path() > 0));
}

fn echo(hub: &mut Hub) {
    let mut heard = Vec::new();
    hub.wait(Duration::ZERO).unwrap();
    hub.receive(|id, event| {
        if let Event::Message(message, _) = event {
            heard.push((id, message.to_vec()));
        }
    });
    for (id, message) in heard {
        hub.admit(id, 1);
        hub.send(id, &message);
    }
    hub.flush();
}
