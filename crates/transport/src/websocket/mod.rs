//! WebSocket over TLS: for players whose network drops UDP, and for many players on one connection.

mod connection;
mod http;
mod pipe;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;
use std::{io, mem};

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use slotmap::{DefaultKey, SlotMap};
use socket2::{Domain, Socket, Type};

use self::connection::{Connection, Host};
pub use self::http::{Page, Pages};
use crate::allowance::{Strangers, Turn};
use crate::hub::TCP_LISTENER;
use crate::{ConnectionId, Ending, Event, Identity, Listener, Route, Transport, Trust};

const HTTP1: &[u8] = b"http/1.1";
/// The most that is read from one connection before the others have had a turn.
const READ_BYTES: usize = 128 << 10;

pub fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    // As long a queue as the system allows: a dead gate's players all come at once.
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

#[derive(Default)]
pub struct WebSockets {
    door: Option<(TcpListener, Host)>,
    knocked: bool,
    dial_with: Option<Arc<rustls::ClientConfig>>,
    connections: SlotMap<DefaultKey, Box<Connection>>,
    to_read: VecDeque<DefaultKey>,
    to_greet: VecDeque<DefaultKey>,
    to_flush: Vec<DefaultKey>,
    on_the_clock: BTreeSet<DefaultKey>,
    /// Found while flushing, when there was nobody to tell.
    broken: Vec<(DefaultKey, Ending)>,
    /// In the last flush.
    pub left_late: Vec<(DefaultKey, usize)>,
    strangers: Strangers,
    scratch: Vec<u8>,
}

impl WebSockets {
    pub fn listening(
        registry: &Registry,
        listener: std::net::TcpListener,
        identity: &Identity,
        pages: Pages,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, TCP_LISTENER, Interest::READABLE)?;
        let host = Host { tls: Arc::new(identity.server_config(HTTP1)), pages };
        Ok(WebSockets { door: Some((listener, host)), ..WebSockets::default() })
    }

    pub fn dialling(trust: &Trust) -> io::Result<Self> {
        Ok(WebSockets { dial_with: Some(Arc::new(trust.client_config(HTTP1)?)), ..WebSockets::default() })
    }

    pub fn dial(&mut self, registry: &Registry, route: &Route) -> io::Result<DefaultKey> {
        let config = self.dial_with.clone().ok_or(io::ErrorKind::Unsupported)?;
        let name = route.name.clone().try_into().map_err(io::Error::other)?;
        let tls = rustls::ClientConnection::new(config, name).map_err(io::Error::other)?;
        let socket = TcpStream::connect(route.address)?;
        self.insert(registry, Connection::dialled(Instant::now(), socket, tls, &http::request(route)))
    }

    pub fn admit(&mut self, key: DefaultKey, players: u32) {
        if let Some(connection) = self.connections.get_mut(key) {
            connection.admit(players);
        }
    }

    pub fn send(&mut self, key: DefaultKey, message: &[u8]) {
        if let Some(connection) = self.touch(key) {
            connection.send(message);
        }
    }

    pub fn close(&mut self, key: DefaultKey, ending: &Ending) {
        if let Some(connection) = self.touch(key) {
            connection.close(Instant::now(), ending);
        }
    }

    pub fn deafen(&mut self, key: DefaultKey) {
        if let Some(connection) = self.connections.get_mut(key) {
            connection.deaf = true;
        }
    }

    pub fn count(&self) -> usize {
        self.connections.len()
    }

    pub fn has_work(&self) -> bool {
        let idle = self.to_read.is_empty() && self.to_greet.is_empty() && self.to_flush.is_empty();
        !idle || !self.broken.is_empty() || (self.knocked && !self.strangers.is_full())
    }

    pub fn on_knock(&mut self) {
        self.knocked = true;
    }

    pub fn on_ready(&mut self, key: DefaultKey) {
        if let Some(connection) = self.connections.get_mut(key)
            && !mem::replace(&mut connection.ready, true)
        {
            if connection.is_unheard() { &mut self.to_greet } else { &mut self.to_read }.push_back(key);
        }
    }

    pub fn receive(&mut self, turn: Turn, registry: &Registry, listener: Listener<'_>) {
        for (key, ending) in mem::take(&mut self.broken) {
            self.remove(key, ending, listener);
        }
        let slice = turn.for_reading();
        while let Some(now) = slice.now()
            && let Some(key) = self.to_read.pop_front()
        {
            self.read(now, key, listener);
        }
        let slice = turn.for_handshakes();
        while let Some(now) = slice.now() {
            match self.to_greet.pop_front() {
                Some(key) => self.read(now, key, listener),
                None if self.knocked && !self.strangers.is_full() => self.accept(now, registry),
                None => break,
            }
        }
    }

    pub fn sweep(&mut self, now: Instant, listener: Listener<'_>) {
        self.strangers.keep(|key| self.connections.get(key).is_some_and(|it| it.allowance.is_stranger()));
        for key in self.strangers.overstayed(now) {
            let connection = self.touch(key).expect("strangers are connected");
            connection.fail(now, &Strangers::ending(), tell(listener, key));
        }
        self.on_the_clock.retain(|&key| self.connections.get(key).is_some_and(|it| it.is_on_the_clock()));
        let timed_out = |&key: &DefaultKey| Some((key, self.connections[key].check_clock(now).err()?));
        self.broken.extend(self.on_the_clock.iter().filter_map(timed_out));
    }

    pub fn flush(&mut self) {
        let now = Instant::now();
        self.left_late.clear();
        for key in self.to_flush.drain(..) {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.listed = false;
            match connection.flush(now) {
                Err(ending) => self.broken.push((key, ending)),
                Ok(late) => {
                    self.on_the_clock.extend(connection.is_on_the_clock().then_some(key));
                    self.left_late.extend((late > 0).then_some((key, late)));
                }
            }
        }
    }

    fn accept(&mut self, now: Instant, registry: &Registry) {
        let (listener, _) = self.door.as_ref().expect("only a listener is knocked at");
        match listener.accept() {
            Ok((socket, _)) => {
                if let Ok(key) = self.insert(registry, Connection::accepted(now, socket)) {
                    self.strangers.enter(now, key);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            // Nobody waits, or there are no files left to open. The next to knock makes us look again.
            Err(_) => self.knocked = false,
        }
    }

    fn read(&mut self, now: Instant, key: DefaultKey, listener: Listener<'_>) {
        // The socket may have become writable, or what is read may call for a reply.
        let Some(connection) = self.touch(key) else { return };
        connection.ready = false;
        if connection.deaf {
            return;
        }
        self.scratch.resize(READ_BYTES, 0);
        let host = self.door.as_ref().map(|(_, host)| host);
        match self.connections[key].receive(now, host, &mut self.scratch, tell(listener, key)) {
            Ok(true) => self.on_ready(key),
            Ok(false) => {}
            Err(ending) => self.remove(key, ending, listener),
        }
    }

    fn insert(&mut self, registry: &Registry, connection: Connection) -> io::Result<DefaultKey> {
        let key = self.connections.insert(Box::new(connection));
        let token = Token(ConnectionId::new(Transport::WebSocket, key).0 as usize);
        let socket = self.connections[key].socket();
        let registered = registry.register(socket, token, Interest::READABLE | Interest::WRITABLE);
        registered.map(|()| key).inspect_err(|_| drop(self.connections.remove(key)))
    }

    fn remove(&mut self, key: DefaultKey, ending: Ending, listener: Listener<'_>) {
        if self.connections.remove(key).is_some_and(|connection| connection.is_known()) {
            tell(listener, key)(Event::Closed(ending));
        }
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

fn tell(listener: Listener<'_>, key: DefaultKey) -> impl FnMut(Event<'_>) {
    move |event| listener(ConnectionId::new(Transport::WebSocket, key), event)
}
