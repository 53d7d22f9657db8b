//! One TCP connection to each other process of bots that this one has letters for. Nothing here waits.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};

const LISTENER: Token = Token(usize::MAX);
/// A letter begins with its length and its addressee.
const HEADER: usize = 8;
/// Far more than a bot with all that is on its link.
const LONGEST_LETTER: usize = 64 << 20;
/// The addressee of a dialler's first letter, which has the number of its part.
const GREETING: u32 = u32::MAX;

pub struct Trunks {
    poll: Poll,
    events: Events,
    listener: TcpListener,
    part: u16,
    /// By part: where it listens, and the trunk that is written to. It is always the same, so letters keep their order.
    peers: Vec<(SocketAddr, Option<usize>)>,
    /// None for one that has ended.
    trunks: Vec<Option<Trunk>>,
    buffer: Box<[u8]>,
}

struct Trunk {
    stream: TcpStream,
    /// Unless it has yet to greet.
    part: Option<u16>,
    unread: Vec<u8>,
    unsent: Vec<u8>,
}

pub enum Arrival<'a> {
    Letter {
        from: u16,
        to: u32,
        bytes: &'a [u8],
    },
    /// Letters for that part are dropped from now on.
    Lost(u16, io::Error),
}

impl Trunks {
    /// Each part listens at its own of the `addresses`.
    pub fn open(listener: std::net::TcpListener, part: u16, addresses: &[SocketAddr]) -> io::Result<Trunks> {
        listener.set_nonblocking(true)?;
        let (poll, mut listener) = (Poll::new()?, TcpListener::from_std(listener));
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let peers = addresses.iter().map(|&address| (address, None)).collect();
        let (events, buffer) = (Events::with_capacity(2 * addresses.len() + 1), vec![0; 1 << 18].into());
        Ok(Trunks { poll, events, listener, part, peers, trunks: Vec::new(), buffer })
    }

    /// It leaves with the next [`Trunks::write`].
    pub fn post(&mut self, part: u16, to: u32, letter: &[u8]) -> io::Result<()> {
        let nth = match self.peers[usize::from(part)] {
            (_, Some(nth)) => nth,
            (address, None) => {
                let nth = self.add(TcpStream::connect(address)?, Some(part))?;
                self.peers[usize::from(part)].1 = Some(nth);
                self.post(part, GREETING, &self.part.to_le_bytes())?;
                nth
            }
        };
        if let Some(Trunk { unsent, .. }) = &mut self.trunks[nth] {
            unsent.extend([letter.len() as u32, to].into_iter().flat_map(u32::to_le_bytes));
            unsent.extend_from_slice(letter);
        }
        Ok(())
    }

    fn add(&mut self, mut stream: TcpStream, part: Option<u16>) -> io::Result<usize> {
        stream.set_nodelay(true)?;
        self.poll.registry().register(&mut stream, Token(self.trunks.len()), Interest::READABLE)?;
        self.trunks.push(Some(Trunk { stream, part, unread: Vec::new(), unsent: Vec::new() }));
        Ok(self.trunks.len() - 1)
    }

    /// With one call for each trunk. Says whether all has left.
    pub fn write(&mut self, mut hear: impl FnMut(Arrival)) -> bool {
        for place in &mut self.trunks {
            let Some(trunk) = place.as_mut().filter(|trunk| !trunk.unsent.is_empty()) else { continue };
            match trunk.stream.write(&trunk.unsent) {
                Ok(count) => drop(trunk.unsent.drain(..count)),
                Err(error) if is_passing(&error) => {}
                Err(error) => end(place, error, &mut hear),
            }
        }
        self.trunks.iter().flatten().all(|trunk| trunk.unsent.is_empty())
    }

    pub fn read(&mut self, mut hear: impl FnMut(Arrival)) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if is_passing(&error) => return Ok(()),
            other => other?,
        }
        for (token, has_ended) in
            Vec::from_iter(self.events.iter().map(|it| (it.token(), it.is_read_closed())))
        {
            if token == LISTENER {
                self.accept()?;
            } else if let Err(error) = self.read_trunk(token.0, has_ended, &mut hear) {
                end(&mut self.trunks[token.0], error, &mut hear);
            }
        }
        Ok(())
    }

    fn accept(&mut self) -> io::Result<()> {
        loop {
            match self.listener.accept() {
                Ok((stream, _)) => _ = self.add(stream, None)?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => return Err(error),
            }
        }
    }

    fn read_trunk(&mut self, nth: usize, has_ended: bool, hear: &mut impl FnMut(Arrival)) -> io::Result<()> {
        let Trunks { trunks, peers, buffer, .. } = self;
        let Some(Trunk { stream, part, unread, .. }) = &mut trunks[nth] else { return Ok(()) };
        loop {
            let count = match stream.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if is_passing(&error) => return Ok(()),
                other => other?,
            };
            unread.extend_from_slice(&buffer[..count]);
            let mut rest = &unread[..];
            while let Some((to, bytes)) = take_letter(&mut rest)? {
                match (*part, to, bytes) {
                    (Some(from), ..) => hear(Arrival::Letter { from, to, bytes }),
                    (None, GREETING, &[low, high]) => {
                        let from = u16::from_le_bytes([low, high]);
                        // Replying on the same connection saves both machines their bare acknowledgements.
                        peers.get_mut(usize::from(from)).ok_or(ErrorKind::InvalidData)?.1.get_or_insert(nth);
                        *part = Some(from);
                    }
                    _ => return Err(ErrorKind::InvalidData.into()),
                }
            }
            unread.drain(..unread.len() - rest.len());
            if count < buffer.len() && !has_ended {
                return Ok(());
            }
        }
    }
}

fn take_letter<'a>(from: &mut &'a [u8]) -> io::Result<Option<(u32, &'a [u8])>> {
    let Some((header, rest)) = from.split_first_chunk::<HEADER>() else { return Ok(None) };
    let [length, to] = bytemuck::cast::<_, [[u8; 4]; 2]>(*header).map(u32::from_le_bytes);
    if length as usize > LONGEST_LETTER {
        return Err(ErrorKind::InvalidData.into());
    }
    let Some((letter, rest)) = rest.split_at_checked(length as usize) else { return Ok(None) };
    *from = rest;
    Ok(Some((to, letter)))
}

/// A caller who never greeted is no loss.
fn end(trunk: &mut Option<Trunk>, error: io::Error, hear: &mut impl FnMut(Arrival)) {
    if let Some(part) = trunk.take().and_then(|trunk| trunk.part) {
        hear(Arrival::Lost(part, error));
    }
}

fn is_passing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted | ErrorKind::NotConnected)
}
