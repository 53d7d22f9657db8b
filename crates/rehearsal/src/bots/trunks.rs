//! A *trunk* carries one process's letters to another, once and in order. It runs on a TCP connection, and outlives it: each end
//! keeps what the other has not confirmed, and dials afresh if that stops moving. TCP alone doubles its wait each time, and a
//! packet that is a second late voids the run. Nothing here waits. See `journal/trunks-that-redial.md`.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use slab::Slab;

const LISTENER: Token = Token(usize::MAX);
/// Far more than a bot with all that is on its link.
const LONGEST_LETTER: usize = 64 << 20;
/// Longer than any datagram. Such letters are counted until they are confirmed, so that few need be ahead of a short one.
const LONG_LETTER: usize = 4 << 10;
/// Time is counted in writes, so that a process which has stood still does not blame the network. A receipt waits for so many,
/// in case letters come that it can ride with.
const WRITES_BEFORE_A_RECEIPT: u32 = 4;
/// So many with nothing confirmed, and half as many more each time, as the way may only be long.
const WRITES_BEFORE_A_REDIAL: u32 = 20;

pub struct Trunks {
    poll: Poll,
    events: Events,
    listener: TcpListener,
    part: u16,
    /// By part.
    trunks: Vec<Trunk>,
    connections: Slab<Connection>,
    buffer: Box<[u8]>,
}

/// Each way is one stream of letters, whose bytes are numbered from 0.
struct Trunk {
    address: SocketAddr,
    is_lost: bool,
    /// The connection that is written to, and the one that this end has dialled.
    in_use: Option<usize>,
    dialled: Option<usize>,
    confirmed: u64,
    /// All that follows, and how far the connection in use has been given that.
    unconfirmed: Vec<u8>,
    given: u64,
    /// Where each of the long letters among it ends.
    long_letters: VecDeque<u64>,
    unanswered_writes: u32,
    redials: u32,
    received: u64,
    /// The end of that, which is not yet a whole letter.
    unread: Vec<u8>,
    /// How much the last receipt was for, and for how many writes a newer one has been owed.
    receipted: u64,
    owing_writes: u32,
}

/// It carries pieces of the two streams, each behind a [`Heading`].
struct Connection {
    stream: TcpStream,
    /// Unless it was accepted, and has yet to say.
    part: Option<u16>,
    unsent: Vec<u8>,
    /// The start of the next heading.
    heading: Vec<u8>,
    /// What is yet to come of the present piece.
    piece: std::ops::Range<u64>,
}

/// The sender's part, how much they have received, and where the piece that follows begins and ends.
type Heading = [[u8; 8]; 4];

pub struct Mark(Vec<u64>);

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
        let trunks = addresses.iter().copied().map(Trunk::new).collect();
        let (events, buffer) = (Events::with_capacity(2 * addresses.len() + 1), vec![0; 1 << 18].into());
        Ok(Trunks { poll, events, listener, part, trunks, connections: Slab::new(), buffer })
    }

    /// It leaves with the next [`Trunks::write`].
    pub fn post(&mut self, part: u16, to: u32, letter: &[u8]) {
        let trunk = &mut self.trunks[usize::from(part)];
        if !trunk.is_lost {
            trunk.unconfirmed.extend([letter.len() as u32, to].into_iter().flat_map(u32::to_le_bytes));
            trunk.unconfirmed.extend_from_slice(letter);
            trunk.long_letters.extend((letter.len() > LONG_LETTER).then_some(trunk.posted()));
        }
    }

    /// Stands for all that has been posted so far.
    pub fn mark(&self) -> Mark {
        Mark(self.trunks.iter().map(Trunk::posted).collect())
    }

    /// To every part that is not lost.
    pub fn has_delivered(&self, Mark(ends): &Mark) -> bool {
        self.trunks.iter().zip(ends).all(|(trunk, &end)| trunk.is_lost || trunk.confirmed >= end)
    }

    /// By part.
    pub fn long_letters_under_way(&self) -> impl Iterator<Item = usize> {
        self.trunks.iter().map(|trunk| trunk.long_letters.len())
    }

    /// With one call for each trunk. It is to be called at an even pace.
    pub fn write(&mut self, mut hear: impl FnMut(Arrival)) {
        for part in 0..self.trunks.len() as u16 {
            if let Err(error) = self.write_trunk(part) {
                self.lose(part, error, &mut hear);
            }
        }
    }

    fn write_trunk(&mut self, part: u16) -> io::Result<()> {
        let trunk = &mut self.trunks[usize::from(part)];
        let (is_stuck, has_something_to_say) = trunk.count_a_write();
        if is_stuck {
            tracing::warn!(
                part,
                bytes = trunk.unconfirmed.len(),
                "a gate's bots confirm no letters; dialling them afresh"
            );
        }
        let key = match trunk.in_use {
            Some(key) if !is_stuck => key,
            _ if is_stuck || has_something_to_say => self.dial(part)?,
            _ => return Ok(()),
        };
        let (trunk, Connection { stream, unsent, .. }) =
            (&mut self.trunks[usize::from(part)], &mut self.connections[key]);
        if is_stuck || has_something_to_say {
            trunk.give(self.part, unsent);
        }
        if unsent.is_empty() {
            return Ok(());
        }
        match stream.write(unsent) {
            Ok(count) => drop(unsent.drain(..count)),
            Err(error) if is_passing(&error) => {}
            Err(error) => self.end(key, error)?,
        }
        Ok(())
    }

    fn dial(&mut self, part: u16) -> io::Result<usize> {
        let key = self.add(TcpStream::connect(self.trunks[usize::from(part)].address)?, Some(part))?;
        let trunk = &mut self.trunks[usize::from(part)];
        trunk.dialled.replace(key).into_iter().for_each(|old| drop(self.connections.remove(old)));
        trunk.change_to(Some(key));
        Ok(key)
    }

    fn add(&mut self, mut stream: TcpStream, part: Option<u16>) -> io::Result<usize> {
        stream.set_nodelay(true)?;
        self.poll.registry().register(
            &mut stream,
            Token(self.connections.vacant_key()),
            Interest::READABLE,
        )?;
        let (unsent, heading, piece) = Default::default();
        Ok(self.connections.insert(Connection { stream, part, unsent, heading, piece }))
    }

    /// Only its dialler hangs up on a connection. So if we dialled it, the other process has gone, and the error is given back.
    fn end(&mut self, key: usize, error: io::Error) -> io::Result<()> {
        let Some(part) = self.connections.remove(key).part else { return Ok(()) };
        let trunk = &mut self.trunks[usize::from(part)];
        if trunk.in_use == Some(key) {
            trunk.change_to(None);
        }
        trunk.dialled.take_if(|dialled| *dialled == key).map_or(Ok(()), |_| Err(error))
    }

    fn lose(&mut self, part: u16, error: io::Error, hear: &mut impl FnMut(Arrival)) {
        let trunk = &mut self.trunks[usize::from(part)];
        *trunk = Trunk { is_lost: true, ..Trunk::new(trunk.address) };
        self.connections.retain(|_, connection| connection.part != Some(part));
        hear(Arrival::Lost(part, error));
    }

    pub fn read(&mut self, mut hear: impl FnMut(Arrival)) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(std::time::Duration::ZERO)) {
            Err(error) if is_passing(&error) => return Ok(()),
            other => other?,
        }
        for (token, has_ended) in
            Vec::from_iter(self.events.iter().map(|it| (it.token(), it.is_read_closed())))
        {
            if token == LISTENER {
                self.accept()?;
            } else if let Err(error) = self.read_connection(token.0, has_ended, &mut hear)
                && let part = self.connections[token.0].part
                && let Err(error) = self.end(token.0, error)
            {
                self.lose(part.expect("it was dialled"), error, &mut hear);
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

    fn read_connection(
        &mut self,
        key: usize,
        has_ended: bool,
        hear: &mut impl FnMut(Arrival),
    ) -> io::Result<()> {
        let Trunks { trunks, connections, buffer, .. } = self;
        let Some(connection) = connections.get_mut(key) else { return Ok(()) };
        loop {
            let count = match connection.stream.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if is_passing(&error) => return Ok(()),
                other => other?,
            };
            connection.take(key, &buffer[..count], trunks, hear)?;
            if count < buffer.len() && !has_ended {
                return Ok(());
            }
        }
    }
}

impl Connection {
    fn take(
        &mut self,
        key: usize,
        mut bytes: &[u8],
        trunks: &mut [Trunk],
        hear: &mut impl FnMut(Arrival),
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            let mut up_to = |most: usize| bytes.split_off(..most.min(bytes.len())).expect("it is no longer");
            if let Some(from) = self.part.filter(|_| !self.piece.is_empty()) {
                let piece = up_to((self.piece.end - self.piece.start) as usize);
                trunks[usize::from(from)].receive(from, self.piece.start, piece, hear)?;
                self.piece.start += piece.len() as u64;
                continue;
            }
            self.heading.extend_from_slice(up_to(size_of::<Heading>() - self.heading.len()));
            let Ok(heading) = bytemuck::try_pod_read_unaligned::<Heading>(&self.heading) else { break };
            let [from, received, start, end] = heading.map(u64::from_le_bytes);
            let is_sound = |trunk: &&mut Trunk| {
                let is_theirs = self.part.is_none_or(|part| u64::from(part) == from);
                is_theirs && !trunk.is_lost && received <= trunk.posted() && start <= trunk.received
            };
            let trunk = trunks.get_mut(from as usize).filter(is_sound).ok_or(ErrorKind::InvalidData)?;
            trunk.confirm(received);
            if self.part.replace(from as u16).is_none() {
                // They may have dialled as the last was stuck. And replies on the same connection save bare acknowledgements.
                trunk.change_to(Some(key));
            }
            self.piece = start..end;
            self.heading.clear();
        }
        Ok(())
    }
}

impl Trunk {
    fn new(address: SocketAddr) -> Trunk {
        let (is_lost, in_use, dialled, confirmed, unconfirmed, given, long_letters) = Default::default();
        let (unanswered_writes, redials, received, unread, receipted, owing_writes) = Default::default();
        Trunk {
            address,
            is_lost,
            in_use,
            dialled,
            confirmed,
            unconfirmed,
            given,
            long_letters,
            unanswered_writes,
            redials,
            received,
            unread,
            receipted,
            owing_writes,
        }
    }

    fn posted(&self) -> u64 {
        self.confirmed + self.unconfirmed.len() as u64
    }

    /// Whatever the last connection was given may be lost with it.
    fn change_to(&mut self, connection: Option<usize>) {
        (self.in_use, self.given, self.receipted, self.unanswered_writes) =
            (connection, self.confirmed, 0, 0);
    }

    /// Says whether it is time to dial afresh, and whether there are letters or a receipt to write.
    fn count_a_write(&mut self) -> (bool, bool) {
        self.unanswered_writes += u32::from(!self.unconfirmed.is_empty());
        let is_stuck = self.unanswered_writes > WRITES_BEFORE_A_REDIAL * (2 + self.redials) / 2;
        self.redials += u32::from(is_stuck);
        let owed = self.received - self.receipted;
        self.owing_writes += u32::from(owed > 0);
        let is_receipt_due = self.owing_writes > WRITES_BEFORE_A_RECEIPT || owed > LONG_LETTER as u64;
        (is_stuck, is_receipt_due || self.given < self.posted())
    }

    fn give(&mut self, own_part: u16, unsent: &mut Vec<u8>) {
        let heading: Heading =
            [own_part.into(), self.received, self.given, self.posted()].map(u64::to_le_bytes);
        unsent.extend_from_slice(heading.as_flattened());
        unsent.extend_from_slice(&self.unconfirmed[(self.given - self.confirmed) as usize..]);
        (self.given, self.receipted, self.owing_writes) = (self.posted(), self.received, 0);
    }

    fn confirm(&mut self, received: u64) {
        if received > self.confirmed {
            self.unconfirmed.drain(..(received - self.confirmed) as usize);
            self.long_letters.retain(|&end| end > received);
            (self.confirmed, self.given) = (received, self.given.max(received));
            (self.unanswered_writes, self.redials) = (0, 0);
        }
    }

    /// Another connection may have brought some of these bytes already.
    fn receive(
        &mut self,
        from: u16,
        start: u64,
        bytes: &[u8],
        hear: &mut impl FnMut(Arrival),
    ) -> io::Result<()> {
        let news = bytes.get((self.received - start) as usize..).unwrap_or_default();
        self.received += news.len() as u64;
        self.unread.extend_from_slice(news);
        let mut rest = &self.unread[..];
        while let Some((to, bytes)) = take_letter(&mut rest)? {
            hear(Arrival::Letter { from, to, bytes });
        }
        self.unread.drain(..self.unread.len() - rest.len());
        Ok(())
    }
}

/// A letter begins with its length and its addressee.
fn take_letter<'a>(from: &mut &'a [u8]) -> io::Result<Option<(u32, &'a [u8])>> {
    let Some((header, rest)) = from.split_first_chunk::<8>() else { return Ok(None) };
    let [length, to] = bytemuck::cast::<_, [[u8; 4]; 2]>(*header).map(u32::from_le_bytes);
    if length as usize > LONGEST_LETTER {
        return Err(ErrorKind::InvalidData.into());
    }
    let Some((letter, rest)) = rest.split_at_checked(length as usize) else { return Ok(None) };
    *from = rest;
    Ok(Some((to, letter)))
}

fn is_passing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted | ErrorKind::NotConnected)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::time::{Duration, Instant};

    use super::*;

    /// Passes on what comes, a little at a time, until a connection has had its share. It then holds that one up for good.
    struct Tunnel {
        listener: TcpListener,
        to: SocketAddr,
        ways: Vec<(TcpStream, TcpStream, usize)>,
    }

    fn listen() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    impl Tunnel {
        fn turn(&mut self, rng: &mut fastrand::Rng) {
            while let Ok((near, _)) = self.listener.accept() {
                let far = TcpStream::connect(self.to).unwrap();
                for (from, to) in [(&near, &far), (&far, &near)] {
                    from.set_nonblocking(true).and(to.set_nodelay(true)).unwrap();
                    self.ways.push((
                        from.try_clone().unwrap(),
                        to.try_clone().unwrap(),
                        rng.usize(..100_000),
                    ));
                }
            }
            for (from, to, share) in self.ways.iter_mut().filter(|way| way.2 > 0) {
                let mut bytes = vec![0; rng.usize(1..8_000).min(*share)];
                if let Ok(count) = from.read(&mut bytes) {
                    *share = to.write_all(&bytes[..count]).map_or(0, |()| *share - count);
                }
            }
        }
    }

    #[test]
    fn letters_come_once_and_in_order_though_every_connection_is_held_up_for_good_at_some_byte() {
        let (mut rng, began) = (fastrand::Rng::with_seed(1), Instant::now());
        let (ends, mouths) = ([listen(), listen()], [listen(), listen()]);
        let addresses = [mouths[0].1, mouths[1].1];
        let tunnel = |((listener, _), to): (_, &(_, _))| Tunnel { listener, to: to.1, ways: Vec::new() };
        let mut tunnels = Vec::from_iter(mouths.into_iter().zip(&ends).map(tunnel));
        let open = |(part, (listener, _))| Trunks::open(listener, part, &addresses).unwrap();
        let mut parts = Vec::from_iter((0..).zip(ends).map(open));
        let letter = |nth: u32| vec![nth as u8; if nth % 50 == 49 { 30_000 } else { nth as usize % 300 }];
        let mut heard = [0; 2];
        for step in 0.. {
            assert!(began.elapsed() < Duration::from_secs(60), "only {heard:?} have come");
            for (part, trunks) in parts.iter_mut().enumerate() {
                (step..500).take(1).for_each(|nth| trunks.post(1 - part as u16, nth, &letter(nth)));
                let mut hear = |arrival: Arrival| {
                    let Arrival::Letter { from, to, bytes } = arrival else { panic!("a part is lost") };
                    assert_eq!((usize::from(from), to, bytes), (1 - part, heard[part], &letter(to)[..]));
                    heard[part] += 1;
                };
                trunks.write(&mut hear);
                trunks.read(&mut hear).unwrap();
            }
            tunnels.iter_mut().for_each(|tunnel| tunnel.turn(&mut rng));
            if step >= 500 && parts.iter().all(|trunks| trunks.has_delivered(&trunks.mark())) {
                break;
            }
        }
        assert_eq!(heard, [500; 2]);
        assert!(parts.iter().flat_map(Trunks::long_letters_under_way).all(|count| count == 0));
        assert!(tunnels.iter().flat_map(|tunnel| &tunnel.ways).filter(|way| way.2 == 0).count() >= 3);
    }

    #[test]
    fn a_part_that_has_gone_is_lost_once_and_is_not_waited_for() {
        let (began, [(ours, here), (theirs, there)]) = (Instant::now(), [listen(), listen()]);
        let mut trunks = Trunks::open(ours, 0, &[here, there]).unwrap();
        trunks.post(1, 7, b"a packet");
        let (mark, mut lost) = (trunks.mark(), Vec::new());
        trunks.write(|_| panic!("it still listens"));
        assert!(!trunks.has_delivered(&mark));
        drop(theirs);
        while !trunks.has_delivered(&mark) {
            assert!(began.elapsed() < Duration::from_secs(60));
            let mut hear = |arrival: Arrival| lost.push(matches!(arrival, Arrival::Lost(1, _)));
            trunks.write(&mut hear);
            trunks.read(&mut hear).unwrap();
        }
        assert_eq!(lost, [true]);
    }
}
