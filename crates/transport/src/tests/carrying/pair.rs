//! A gate's hub and a players' hub, on one thread.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use crate::{ConnectionId, Event, Hub, Identity, MAX_DATAGRAM_BYTES, Page, Transport, Trust};

/// One end, and all that it has been told.
pub struct End {
    pub hub: Hub,
    pub opened: Vec<ConnectionId>,
    pub messages: Vec<(ConnectionId, Vec<u8>)>,
    pub closed: Vec<(ConnectionId, String)>,
}

impl End {
    pub fn new(hub: Hub) -> End {
        End { hub, opened: Vec::new(), messages: Vec::new(), closed: Vec::new() }
    }

    pub fn turn(&mut self) {
        self.hub.flush();
        self.hub.wait(Duration::from_millis(1)).unwrap();
        self.hub.receive(|id, event| match event {
            Event::Opened => self.opened.push(id),
            Event::Message(message, _) => self.messages.push((id, message.to_vec())),
            Event::Closed(ending) => self.closed.push((id, ending.0)),
        });
    }

    pub fn reason_for(&self, id: ConnectionId) -> Option<&str> {
        self.closed.iter().find(|(closed, _)| *closed == id).map(|(_, reason)| reason.as_str())
    }
}

pub struct Pair {
    pub gate: End,
    pub players: End,
    pub address: SocketAddr,
}

impl Pair {
    pub fn new() -> Pair {
        let identity = Identity::self_signed();
        Pair::trusting(&identity, &identity)
    }

    pub fn trusting(shown: &Identity, pinned: &Identity) -> Pair {
        let page = Page { content_type: "text/plain", body: vec![b'q'; 3 << 20].into() };
        let pages = Box::new(move |path: &str| (path == "/page").then(|| page.clone()));
        let (gate, address) = Hub::listening(([127, 0, 0, 1], 0).into(), shown, pages).unwrap();
        let players = Hub::dialling(&Trust::Pinned(vec![pinned.hash()])).unwrap();
        Pair { gate: End::new(gate), players: End::new(players), address }
    }

    /// The limit only turns a hang into a failure.
    #[track_caller]
    pub fn run_until(&mut self, mut done: impl FnMut(&mut Pair) -> bool) {
        let started = Instant::now();
        while !done(self) {
            assert!(
                started.elapsed() < Duration::from_secs(40),
                "{:?} {:?}",
                self.gate.closed,
                self.players.closed
            );
            self.gate.turn();
            self.players.turn();
        }
    }

    /// The connection's id at the player's end, and at the gate's.
    pub fn connect(&mut self, transport: Transport) -> (ConnectionId, ConnectionId) {
        let before = self.gate.opened.len();
        let near = self.players.hub.dial(&self.address.into(), transport).unwrap();
        self.run_until(|pair| pair.players.opened.contains(&near) && pair.gate.opened.len() > before);
        (near, self.gate.opened[before])
    }

    pub fn admit(&mut self, transport: Transport) -> (ConnectionId, ConnectionId) {
        let (near, far) = self.connect(transport);
        self.gate.hub.admit(far, 1);
        (near, far)
    }

    #[track_caller]
    pub fn assert_carries(&mut self, (near, far): (ConnectionId, ConnectionId)) {
        let longest = vec![7; MAX_DATAGRAM_BYTES];
        self.gate.messages.clear();
        self.players.messages.clear();
        self.run_until(|pair| {
            pair.players.hub.send(near, &longest);
            pair.gate.hub.send(far, &longest);
            pair.gate.messages.contains(&(far, longest.clone()))
                && pair.players.messages.contains(&(near, longest.clone()))
        });
    }

    /// Sends raw bytes over TCP, and returns all that comes back until the gate hangs up.
    pub fn exchange(&mut self, request: &[u8]) -> String {
        let mut socket = TcpStream::connect(self.address).unwrap();
        socket.write_all(request).unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut reply = Vec::new();
        self.run_until(|_| socket.read_to_end(&mut reply).is_ok());
        String::from_utf8_lossy(&reply).into()
    }
}
