//! One TLS connection between two parts. Either may send on it, whichever dialled.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use quayside_cluster::{Address, Message};
use quayside_host::keys::{Credentials, Editions, server_name};
use quayside_host::membership::Provenance;
use rustls::server::ParsedCertificate;
use rustls::{ClientConnection, Connection, ServerConnection};
use socket2::{SockRef, TcpKeepalive};

use super::Route;
use super::backlog::Backlog;
use super::callers::Origin;
use super::frame::{self, Channel, Deframer, EncodedInputs, Flaw, Hello};

/// The most that is read from one connection, or written to it, before the part gets its turn.
const TURN: usize = 512 << 10;
/// Likewise, as a message of five bytes takes hundreds in memory.
const MESSAGES_IN_A_TURN: usize = 4096;
/// TCP doubles its wait after each loss, so after a cut of seconds it would stay silent for seconds more.
/// A connection that gets nothing through for this long is given up, and dialled afresh.
const UNACKNOWLEDGED: Duration = Duration::from_millis(700);
/// Likewise, TCP waits a second before it repeats a call.
const CONNECT_WITHIN: Duration = Duration::from_millis(250);
const GREET_WITHIN: Duration = Duration::from_secs(2);
/// What the kernel has taken can no longer be dropped when it goes stale, so it is given little.
const UNSENT_IN_KERNEL: u32 = 256 << 10;
/// For 5 MB a second while a round trip takes 200 ms. Only a peer that has proved who it is may fill it.
const PROMPT_WINDOW: u32 = 1 << 20;
/// With a move of every replica of the largest layout.
const LONGEST_HELLO: usize = 64 << 10;
/// Gates face the public, so one that is broken into must not be able to fill the others' memory.
const LONGEST_FROM_A_GATE: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum Breakage {
    #[error(transparent)]
    Lost(#[from] io::Error),
    #[error("TLS failed ({0}); only holders of this cluster's keys may connect")]
    Stranger(#[from] rustls::Error),
    #[error(transparent)]
    Flawed(#[from] Flaw),
}

pub struct Link {
    pub stream: TcpStream,
    tls: Connection,
    editions: Arc<Editions>,
    /// Known from the start if we dialled, and otherwise from the peer's hello.
    pub route: Option<Route>,
    /// Where we dialled it, if we did.
    pub dialled: Option<std::net::SocketAddr>,
    pub origin: Origin,
    /// The peer has proved who it is, and has our versions.
    pub greeted: bool,
    /// What the peer has said of itself, even if it was then refused for that.
    pub provenance: Option<Provenance>,
    /// From the peer's hello.
    pub place: u64,
    pub moves: usize,
    pub told: Vec<u8>,
    pub opened: Instant,
    connected: bool,
    /// The peer has hung up, so there will be no further word that there is something to read.
    pub closing: bool,
    inbound: Deframer,
    /// Those that have come, for the mesh to take.
    pub submits: Vec<EncodedInputs>,
    /// A batch, and how much of it has been handed to TLS.
    outbound: (Vec<u8>, usize),
}

impl Link {
    pub fn dial(
        stream: TcpStream,
        route: Route,
        keys: &Credentials,
        hello: Hello,
        told: &[u8],
    ) -> Result<Link, Breakage> {
        let tls = ClientConnection::new(keys.client.clone(), server_name(route.peer))?;
        Link::new(stream, keys, tls.into(), Some(route), Hello { channel: route.channel, ..hello }, told)
    }

    pub fn answer(
        stream: TcpStream,
        origin: Origin,
        keys: &Credentials,
        hello: Hello,
        told: &[u8],
    ) -> Result<Link, Breakage> {
        Ok(Link {
            origin,
            ..Link::new(stream, keys, ServerConnection::new(keys.server.clone())?.into(), None, hello, told)?
        })
    }

    fn new(
        stream: TcpStream,
        keys: &Credentials,
        mut tls: Connection,
        route: Option<Route>,
        hello: Hello,
        told: &[u8],
    ) -> Result<Link, Breakage> {
        let socket = SockRef::from(&stream);
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED))?;
        socket.set_tcp_notsent_lowat(UNSENT_IN_KERNEL)?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(30)))?;
        tls.set_buffer_limit(None);
        let mut greeting = Vec::new();
        frame::encode(&(hello, told), &mut greeting);
        tls.writer().write_all(&greeting)?;
        Ok(Link {
            stream,
            editions: keys.editions.clone(),
            tls,
            route,
            dialled: None,
            origin: Origin::Cluster,
            greeted: false,
            provenance: None,
            place: 0,
            moves: 0,
            told: Vec::new(),
            opened: Instant::now(),
            connected: route.is_none(),
            closing: false,
            inbound: Deframer::default(),
            submits: Vec::new(),
            outbound: Default::default(),
        })
    }

    /// When to give up, unless the peer has greeted us by then.
    pub fn deadline(&self) -> Instant {
        self.opened + if self.connected { GREET_WITHIN } else { CONNECT_WITHIN }
    }

    /// Says whether it stopped with more to read.
    pub fn read(
        &mut self,
        ours: &Hello,
        scratch: &mut [u8],
        inbox: &mut Vec<(Address, Message)>,
    ) -> Result<bool, Breakage> {
        let enough = inbox.len() + MESSAGES_IN_A_TURN;
        for _ in 0..TURN / scratch.len() {
            let count = match self.stream.read(scratch) {
                Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
            self.decrypt(&scratch[..count])?;
            self.unpack(ours, inbox)?;
            // A short read has emptied the socket, which saves asking again only to be told so.
            if count < scratch.len() && !self.closing {
                // Where nothing is sent back, Linux acknowledges each message as it is read. This has it wait for
                // a second one. It forgets that whenever it has waited in vain. See journal/bare-acknowledgements.md.
                SockRef::from(&self.stream).set_tcp_quickack(false)?;
                return Ok(false);
            } else if !self.greeted || inbox.len() + self.submits.len() > enough {
                break;
            }
        }
        Ok(true)
    }

    fn decrypt(&mut self, mut sealed: &[u8]) -> Result<(), Breakage> {
        while !sealed.is_empty() {
            if self.tls.read_tls(&mut sealed)? == 0 {
                return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
            }
            self.tls.process_new_packets()?;
            let mut reader = self.tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let count = plain.len();
                self.inbound.feed(plain);
                reader.consume(count);
            }
        }
        Ok(())
    }

    fn unpack(&mut self, ours: &Hello, inbox: &mut Vec<(Address, Message)>) -> Result<(), Breakage> {
        while let Some(frame) = self.inbound.take_at_most(self.longest_frame())? {
            match self.route {
                Some(route) if self.greeted => match EncodedInputs::of(route.peer, frame) {
                    Some(inputs) => self.submits.push(inputs),
                    None => inbox.push((route.peer, frame::decode_message(route.peer, frame)?)),
                },
                _ => {
                    let theirs = ours.meet(frame)?;
                    self.told = frame::decode::<(Hello, Vec<u8>)>(frame).map_or(Vec::new(), |it| it.1);
                    self.verify(theirs.from)?;
                    self.route.get_or_insert(Route { peer: theirs.from, channel: theirs.channel });
                    ours.accept(self.provenance.insert(theirs.provenance))?;
                    (self.greeted, self.place) = (true, theirs.place);
                    self.moves = theirs.moves;
                    if self.route.is_some_and(|route| route.channel == Channel::Prompt) {
                        quayside_host::tcp::make_room(&self.stream, PROMPT_WINDOW);
                    }
                }
            }
        }
        Ok(())
    }

    fn longest_frame(&self) -> usize {
        match self.route.filter(|_| self.greeted) {
            None => LONGEST_HELLO,
            Some(Route { peer: Address::Gate(_), .. }) => LONGEST_FROM_A_GATE,
            Some(_) => frame::MAX_FRAME,
        }
    }

    /// Fails if they shut out the peer. One that has yet to greet is judged when it does.
    pub fn heed(&mut self, editions: &Arc<Editions>) -> Result<(), Breakage> {
        self.editions = editions.clone();
        self.route.filter(|_| self.greeted).map_or(Ok(()), |route| self.check_edition(route.peer))
    }

    fn check_edition(&self, peer: Address) -> Result<(), Breakage> {
        match self.editions.shut_out(peer, self.tls.peer_certificates()) {
            true => Err(Flaw::ShutOut(peer).into()),
            false => Ok(()),
        }
    }

    fn verify(&self, claimed: Address) -> Result<(), Breakage> {
        self.check_edition(claimed)?;
        let certificate =
            self.tls.peer_certificates().and_then(<[_]>::first).ok_or(Flaw::Impostor(claimed))?;
        rustls::client::verify_server_name(&ParsedCertificate::try_from(certificate)?, &server_name(claimed))
            .map_err(|_| Flaw::Impostor(claimed).into())
    }

    /// Says whether it stopped with more that could be written.
    pub fn write(&mut self, mut backlog: Option<&mut Backlog>) -> Result<bool, Breakage> {
        let mut allowance = TURN;
        loop {
            while self.tls.wants_write() {
                match self.tls.write_tls(&mut self.stream) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                    result => self.connected |= result? > 0,
                }
            }
            if self.outbound.1 == self.outbound.0.len() {
                let next = backlog.as_deref_mut().filter(|_| self.greeted).and_then(Backlog::pop);
                self.outbound = (next.unwrap_or_default(), 0);
            }
            let (batch, sent) = &mut self.outbound;
            let count = allowance.min(batch.len() - *sent);
            if count == 0 {
                return Ok(!batch.is_empty());
            }
            self.tls.writer().write_all(&batch[*sent..][..count])?;
            *sent += count;
            allowance -= count;
        }
    }
}
