//! WebTransport: `quinn-proto` driven directly, with no task, lock or timer for each connection.

mod connection;
mod http3;
mod outbox;
mod prefetch;
#[cfg(test)]
mod tests;
mod tuning;
mod udp;
mod window;

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem};

use mio::Registry;
use quinn_proto::{
    ClientConfig, ConnectionEvent, ConnectionHandle, DatagramEvent, Endpoint, EndpointConfig, EndpointEvent,
    Incoming, ServerConfig, Transmit,
};
use slotmap::{DefaultKey, SecondaryMap, SlotMap};

use self::connection::Connection;
use self::http3::Http3;
use self::outbox::Outbox;
use self::prefetch::Region;
use self::udp::{Packet, Udp};
use crate::allowance::Turn;
use crate::lobby::Lobby;
use crate::port::{OwnIds, Share};
use crate::strangers::{Strangers, Verdict};
use crate::{ConnectionId, Ending, Event, Identity, Listener, Route, Transport, Trust};

/// With more strangers than this, a newcomer must first show that its address is its own. That costs it
/// a round trip, and keeps forged addresses from taking the places of real players.
const ASK_PROOF_ABOVE: usize = 1_024;
/// Strangers' packets that may wait their turn.
const MOST_STRANGERS_PACKETS: usize = 8_192;
const REFUSALS_IN_A_STEP: usize = 8;
const IP_AND_UDP_BYTES: usize = 28;

pub struct WebTransports {
    endpoint: Endpoint,
    dial_with: Option<ClientConfig>,
    /// Whether an acknowledgement may wait for a message to ride with, for longer than QUIC's own 25 ms.
    pub holds_acks: bool,
    /// For IPv4 and for IPv6.
    sockets: [Option<Udp>; 2],
    connections: SlotMap<DefaultKey, Box<Connection>>,
    by_handle: Vec<DefaultKey>,
    /// Apart from the connections, so that a sweep reads a few cache lines and not thousands.
    due: SecondaryMap<DefaultKey, Instant>,
    to_flush: Vec<DefaultKey>,
    pub left_late: Vec<(DefaultKey, usize)>,
    pub held_up: Vec<(DefaultKey, Duration)>,
    waiting: Lobby<Incoming>,
    strangers: Strangers,
    packets: Vec<Packet>,
    routed: VecDeque<Routed>,
    /// Apart, so that no player's packet waits behind a handshake, or behind whatever a stranger asks.
    strangers_packets: Lobby<Routed>,
    /// Messages that wait for the next flush, so that their connections are read only then.
    outbox: Outbox,
    buffer: Vec<u8>,
}

/// A packet whose connection is known.
struct Routed {
    key: DefaultKey,
    event: ConnectionEvent,
    bytes: usize,
    arrived: Instant,
}

impl WebTransports {
    pub fn listening(
        registry: &Registry,
        socket: UdpSocket,
        share: Share,
        identity: &Identity,
    ) -> io::Result<Self> {
        let mut config = EndpointConfig::default();
        config.cid_generator(move || Box::new(OwnIds::new(share)));
        let mut this = WebTransports::new(config, Some(tuning::server(identity)), None);
        let family = family(socket.local_addr()?);
        this.sockets[family] = Some(Udp::new(registry, socket)?);
        Ok(this)
    }

    pub fn dialling(trust: &Trust) -> io::Result<Self> {
        Ok(WebTransports::new(EndpointConfig::default(), None, Some(tuning::client(trust)?)))
    }

    pub fn trust(&mut self, trust: &Trust) -> io::Result<()> {
        self.dial_with = Some(tuning::client(trust)?);
        Ok(())
    }

    fn new(config: EndpointConfig, server: Option<ServerConfig>, dial_with: Option<ClientConfig>) -> Self {
        WebTransports {
            endpoint: Endpoint::new(Arc::new(config), server.map(Arc::new), false, None),
            dial_with,
            holds_acks: true,
            sockets: [None, None],
            connections: SlotMap::new(),
            by_handle: Vec::new(),
            due: SecondaryMap::new(),
            to_flush: Vec::new(),
            left_late: Vec::new(),
            held_up: Vec::new(),
            waiting: Lobby::new(tuning::MOST_WAITING),
            strangers: Strangers::default(),
            packets: Vec::new(),
            routed: VecDeque::new(),
            strangers_packets: Lobby::new(MOST_STRANGERS_PACKETS),
            outbox: Outbox::default(),
            buffer: Vec::new(),
        }
    }

    pub fn dial(
        &mut self,
        registry: &Registry,
        route: &Route,
        from: Option<IpAddr>,
    ) -> io::Result<DefaultKey> {
        let config = self.dial_with.clone().ok_or(io::ErrorKind::Unsupported)?;
        let http3 = Http3::asking(route).map_err(io::Error::other)?;
        let family = family(route.address);
        if self.sockets[family].is_none() {
            let any: [IpAddr; 2] = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
            self.sockets[family] =
                Some(Udp::new(registry, UdpSocket::bind((from.unwrap_or(any[family]), 0))?)?);
        }
        let now = Instant::now();
        let (handle, quic) =
            self.endpoint.connect(now, config, route.address, &route.name).map_err(io::Error::other)?;
        Ok(self.insert(Connection::new(now, handle, quic, http3)))
    }

    pub fn admit(&mut self, key: DefaultKey, players: u32) {
        if let Some(connection) = self.connections.get_mut(key) {
            connection.admit(players);
            if !connection.is_closing() {
                self.strangers.note_ticket(key);
            }
        }
    }

    pub fn send(&mut self, key: DefaultKey, message: &[u8]) {
        self.outbox.push(key, message);
    }

    pub fn close(&mut self, key: DefaultKey, ending: &Ending) {
        // Once it is closed, QUIC sends nothing else.
        self.empty_the_outbox(Instant::now());
        self.transmit(Instant::now(), key);
        self.flush_sockets();
        if let Some(connection) = self.touch(key) {
            connection.close(Instant::now(), ending.clone());
        }
    }

    pub fn deafen(&mut self, key: DefaultKey) {
        if let Some(connection) = self.connections.get_mut(key) {
            connection.deaf = true;
        }
    }

    pub fn abandon(&mut self, key: DefaultKey) {
        if let Some(connection) = self.connections.get_mut(key) {
            (connection.deaf, connection.mute) = (true, true);
        }
    }

    pub fn count(&self) -> usize {
        self.connections.len() + self.waiting.count()
    }

    pub fn has_unread(&self) -> bool {
        self.sockets.iter().flatten().any(|socket| socket.readable)
    }

    pub fn has_work(&self) -> bool {
        self.has_unread()
            || self.strangers_packets.count() > 0
            || !(self.to_flush.is_empty() && self.outbox.is_empty())
            || self.waiting.has_next(|prefix| self.strangers.may_enter(Instant::now(), prefix))
    }

    pub fn on_readable(&mut self) {
        self.sockets.iter_mut().flatten().for_each(|socket| socket.readable = true);
    }

    pub fn receive(&mut self, turn: Turn, listener: Listener<'_>) {
        let slice = turn.for_reading();
        self.held_up.clear();
        let mut packets = mem::take(&mut self.packets);
        while let Some(socket) = self.sockets.iter_mut().flatten().find(|socket| socket.readable)
            && let Some(now) = slice.now()
        {
            socket.receive(&mut packets);
            packets.drain(..).for_each(|packet| self.route(now, packet));
            let mut routed = mem::take(&mut self.routed);
            while let Some(packet) = routed.pop_front() {
                self.look_ahead(routed.iter().map(|later| later.key)).prefetch();
                let connection = &self.connections[packet.key];
                match connection.caller.filter(|_| connection.allowance.is_stranger()) {
                    // One that finds no place is lost, as any packet may be.
                    Some(prefix) => drop(self.strangers_packets.enter(now, prefix, packet)),
                    None => self.on_packet(now, packet, listener),
                }
            }
            self.routed = routed;
        }
        self.packets = packets;
    }

    /// Returns whether there was one.
    pub fn read_a_strangers_packet(&mut self, now: Instant, listener: Listener<'_>) -> bool {
        let Some((_, packet)) = self.strangers_packets.next(now, |_| true) else { return false };
        if self.connections.contains_key(packet.key) {
            self.on_packet(now, packet, listener);
        }
        true
    }

    pub fn sweep(&mut self, now: Instant, listener: Listener<'_>) {
        for (key, verdict) in self.strangers.review(now, |key| self.connections[key].standing()) {
            let Some(connection) = self.touch(key) else { continue };
            connection.fail(now, verdict.ending(), tell(listener, key));
            if verdict == Verdict::Evict {
                connection.hang_up(now, &verdict.ending());
                self.transmit(now, key);
                self.remove(key);
            }
        }
        let now = if self.holds_acks { now } else { now + tuning::BROWSERS_ACK_SOONER };
        let due: Vec<_> = self.due.iter().filter(|&(_, &due)| due <= now).map(|(key, _)| key).collect();
        for key in due {
            self.touch(key).expect("only connections are due").on_timeout(now, tell(listener, key));
        }
    }

    fn empty_the_outbox(&mut self, now: Instant) {
        let mut outbox = mem::take(&mut self.outbox);
        while let Some((key, datagram)) = outbox.pop() {
            // In two halves with work between them, as a processor that asks for too much at once has to wait.
            let [some, rest] = self.look_ahead(outbox.keys()).halves();
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.send(datagram);
            some.prefetch();
            // Small messages that follow each other share a packet.
            if outbox.keys().next() != Some(key) {
                self.serve(now, key);
            }
            rest.prefetch();
        }
        self.outbox = outbox;
    }

    pub fn flush(&mut self) {
        let now = Instant::now();
        self.left_late.clear();
        self.empty_the_outbox(now);
        let mut keys = mem::take(&mut self.to_flush);
        for key in keys.drain(..) {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.listed = false;
            self.serve(now, key);
        }
        self.to_flush = keys;
        self.flush_sockets();
    }

    /// Called before each connection is served, with those that come after it. What the next one points to is
    /// asked of memory now, and the caller asks for the one after that, which is returned.
    fn look_ahead(&self, later: impl Iterator<Item = DefaultKey>) -> Region {
        let mut later = later.map(|key| self.connections.get(key));
        later.next().flatten().inspect(|next| next.prefetch_window());
        later.next().flatten().map(|after| Region::of::<Connection>(after)).unwrap_or_default()
    }

    pub fn flush_sockets(&mut self) {
        self.sockets.iter_mut().flatten().for_each(Udp::flush);
    }

    /// Sends all that a connection can, and notes when it must next be looked at.
    fn serve(&mut self, now: Instant, key: DefaultKey) {
        self.transmit(now, key);
        let connection = &mut self.connections[key];
        match connection.due(now, self.holds_acks) {
            Some(due) => self.due.insert(key, due),
            None => self.due.remove(key),
        };
        if connection.is_gone() {
            self.remove(key);
        } else if let Some(prefix) = connection.caller.filter(|_| connection.is_closing()) {
            self.strangers.note_closing(now, key, prefix);
        }
    }

    fn remove(&mut self, key: DefaultKey) {
        if let Some(connection) = self.connections.remove(key).filter(|connection| !connection.is_gone()) {
            self.endpoint.handle_event(connection.handle, EndpointEvent::drained());
        }
        self.due.remove(key);
        self.strangers.leave(Instant::now(), key);
    }

    fn transmit(&mut self, now: Instant, key: DefaultKey) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        connection.confer(&mut self.endpoint);
        self.buffer.clear();
        while let Some(transmit) = connection.transmit(now, &mut self.buffer) {
            if connection.mute {
                self.buffer.clear();
                continue;
            }
            self.left_late.extend(connection.was_jammed.then_some((key, transmit.size + IP_AND_UDP_BYTES)));
            send(&mut self.sockets, &transmit, &mut self.buffer);
        }
        connection.note_jam();
        // Sending can end a connection too, and the endpoint must not route to one that is removed.
        connection.confer(&mut self.endpoint);
    }

    fn on_packet(&mut self, now: Instant, packet: Routed, listener: Listener<'_>) {
        let Routed { key, event, bytes, arrived } = packet;
        let connection = &mut self.connections[key];
        let was_at_ease = connection.is_at_ease();
        connection.on_packet(now, arrived, event, bytes, tell(listener, key));
        self.held_up.extend(connection.take_hold_up(now, arrived).map(|delay| (key, delay)));
        if self.holds_acks && was_at_ease && connection.is_at_ease() {
            let hold = now + tuning::HOLD_ACKS;
            self.due.insert(key, self.due.get(key).map_or(hold, |&due| due.min(hold)));
        } else {
            self.touch(key);
        }
    }

    fn route(&mut self, now: Instant, packet: Packet) {
        let (bytes, arrived) = (packet.bytes.len(), packet.arrived);
        self.buffer.clear();
        match self.endpoint.handle(now, packet.from, packet.to, None, packet.bytes, &mut self.buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                self.routed.push_back(Routed { key: self.by_handle[handle.0], event, bytes, arrived });
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.on_knock(arrived, incoming),
            Some(DatagramEvent::Response(transmit)) => send(&mut self.sockets, &transmit, &mut self.buffer),
            None => {}
        }
    }

    /// Its wait counts from when it `arrived`: a gate that is seldom run has its queue in the socket.
    fn on_knock(&mut self, arrived: Instant, incoming: Incoming) {
        let crowded = self.strangers.count() + self.waiting.count() > ASK_PROOF_ABOVE;
        if crowded && !incoming.remote_address_validated() {
            let transmit = self.endpoint.retry(incoming, &mut self.buffer).expect("it has not been retried");
            send(&mut self.sockets, &transmit, &mut self.buffer);
        } else if let Some(surplus) = self.waiting.enter(arrived, incoming.remote_address().into(), incoming)
        {
            let transmit = self.endpoint.refuse(surplus, &mut self.buffer);
            send(&mut self.sockets, &transmit, &mut self.buffer);
        }
    }

    /// Refuses a few who have waited too long, and begins one handshake. Returns whether it did anything.
    pub fn answer_a_knock(&mut self, now: Instant) -> bool {
        let mut refused = 0;
        self.waiting.refuse_stale(now, |stale| {
            self.buffer.clear();
            let transmit = self.endpoint.refuse(stale, &mut self.buffer);
            send(&mut self.sockets, &transmit, &mut self.buffer);
            refused += 1;
            refused < REFUSALS_IN_A_STEP
        });
        let Some((prefix, incoming)) = self.waiting.next(now, |it| self.strangers.may_enter(now, it)) else {
            return refused > 0;
        };
        self.buffer.clear();
        match self.endpoint.accept(incoming, now, &mut self.buffer, None) {
            Ok((handle, quic)) => {
                let key = self.insert(Connection::new(now, handle, quic, Http3::answering()));
                self.strangers.enter(now, key, prefix);
                self.transmit(now, key);
            }
            Err(refusal) => {
                refusal.response.inspect(|transmit| send(&mut self.sockets, transmit, &mut self.buffer));
            }
        }
        true
    }

    fn insert(&mut self, connection: Connection) -> DefaultKey {
        let ConnectionHandle(handle) = connection.handle;
        let key = self.connections.insert(Box::new(connection));
        self.by_handle.resize(self.by_handle.len().max(handle + 1), key);
        self.by_handle[handle] = key;
        self.touch(key);
        key
    }

    /// The connection, which the next flush will now visit.
    fn touch(&mut self, key: DefaultKey) -> Option<&mut Connection> {
        let connection = self.connections.get_mut(key)?;
        if !mem::replace(&mut connection.listed, true) {
            self.to_flush.push(key);
        }
        Some(connection)
    }
}

fn family(address: SocketAddr) -> usize {
    usize::from(address.is_ipv6())
}

fn send(sockets: &mut [Option<Udp>; 2], transmit: &Transmit, buffer: &mut Vec<u8>) {
    if let Some(socket) = &mut sockets[family(transmit.destination)] {
        socket.send(transmit, buffer);
    }
    buffer.clear();
}

fn tell(listener: Listener<'_>, key: DefaultKey) -> impl FnMut(Event<'_>) {
    move |event| listener(ConnectionId::new(Transport::WebTransport, key), event)
}
