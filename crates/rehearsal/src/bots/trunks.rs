//! A *trunk* carries one process's letters to another, once and in order, on one TCP connection. Nothing here waits.
//! See `journal/why-a-connection-stood-still.md`.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use quayside_host::tcp;
use slab::Slab;

const LISTENER: Token = Token(usize::MAX);
/// Far more than a bot with all that is on its link.
const LONGEST_LETTER: usize = 64 << 20;
/// Longer than any datagram. Such letters are counted until they have reached their machine, so that few need be ahead of a short one.
const LONG_LETTER: usize = 4 << 10;
/// For 7 MB a second, which is the frames of 400 players and more, while a round trip takes 300 ms.
const WINDOW: u32 = 2 << 20;
/// A trunk is in the log if a letter has not reached its machine after so many writes.
const WRITES_BETWEEN_LOOKS: u32 = 25;

pub struct Trunks {
    poll: Poll,
    events: Events,
    listener: TcpListener,
    part: u16,
    /// By part.
    trunks: Vec<Trunk>,
    connections: Slab<Connection>,
    buffer: Box<[u8]>,
    writes: u32,
}

/// The way to one part. Its bytes are numbered from 0.
#[derive(Default)]
struct Trunk {
    /// None once it is lost.
    address: Option<SocketAddr>,
    /// The first that there was with that part, whichever dialled, as replies on the same one save bare acknowledgements.
    connection: Option<usize>,
    /// How much the kernel has taken, and all that follows.
    written: u64,
    unwritten: Vec<u8>,
    /// Where each long letter ends that may still be on its way.
    long_letters: VecDeque<u64>,
    posted_at_last_look: u64,
}

/// Its dialler first sends the number of its own part.
struct Connection {
    stream: TcpStream,
    /// Unless it was accepted, and has yet to say.
    part: Option<u16>,
    /// The start of the next letter.
    unread: Vec<u8>,
}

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
        let trunks = addresses.iter().map(|&it| Trunk { address: Some(it), ..Trunk::default() }).collect();
        let (events, buffer) = (Events::with_capacity(2 * addresses.len() + 1), vec![0; 1 << 18].into());
        Ok(Trunks { poll, events, listener, part, trunks, connections: Slab::new(), buffer, writes: 0 })
    }

    /// It leaves with the next [`Trunks::write`].
    pub fn post(&mut self, part: u16, to: u32, letter: &[u8]) {
        let trunk = &mut self.trunks[usize::from(part)];
        if trunk.address.is_some() {
            trunk.unwritten.extend_from_slice([letter.len() as u32, to].map(u32::to_le_bytes).as_flattened());
            trunk.unwritten.extend_from_slice(letter);
            trunk.long_letters.extend((letter.len() > LONG_LETTER).then_some(trunk.posted()));
        }
    }

    /// Stands for all that has been posted so far.
    pub fn mark(&self) -> Mark {
        Mark(self.trunks.iter().map(Trunk::posted).collect())
    }

    /// To the machine of every part that is not lost.
    pub fn has_delivered(&self, Mark(ends): &Mark) -> bool {
        let has_delivered = |trunk: &Trunk, end| trunk.delivered(&self.connections) >= end;
        self.trunks.iter().zip(ends).all(|(trunk, &end)| trunk.address.is_none() || has_delivered(trunk, end))
    }

    /// By part.
    pub fn long_letters_under_way(&mut self) -> impl Iterator<Item = usize> {
        self.trunks.iter_mut().map(|trunk| {
            if !trunk.long_letters.is_empty() {
                let delivered = trunk.delivered(&self.connections);
                trunk.long_letters.retain(|&end| end > delivered);
            }
            trunk.long_letters.len()
        })
    }

    /// With one call for each trunk that has letters. It is to be called at an even pace.
    pub fn write(&mut self, mut hear: impl FnMut(Arrival)) {
        self.writes += 1;
        if self.writes.is_multiple_of(WRITES_BETWEEN_LOOKS) {
            self.log_those_behind();
        }
        for part in 0..self.trunks.len() as u16 {
            if let Err(error) = self.write_trunk(part) {
                self.lose(part, error, &mut hear);
            }
        }
    }

    fn log_those_behind(&mut self) {
        for (part, trunk) in self.trunks.iter_mut().enumerate() {
            let (posted, delivered) = (trunk.posted(), trunk.delivered(&self.connections));
            if delivered < std::mem::replace(&mut trunk.posted_at_last_look, posted) {
                let tcp =
                    trunk.connection.map(|key| tcp::State::of(&self.connections[key].stream).to_string());
                tracing::warn!(
                    part,
                    bytes = posted - delivered,
                    tcp,
                    "letters are slow to reach a gate's machine"
                );
            }
        }
    }

    fn write_trunk(&mut self, part: u16) -> io::Result<()> {
        let trunk = &self.trunks[usize::from(part)];
        let Some(address) = trunk.address.filter(|_| !trunk.unwritten.is_empty()) else { return Ok(()) };
        let key = trunk.connection.map_or_else(|| self.dial(part, address), Ok)?;
        let trunk = &mut self.trunks[usize::from(part)];
        match self.connections[key].stream.write(&trunk.unwritten) {
            Ok(count) => trunk.written += trunk.unwritten.drain(..count).len() as u64,
            Err(error) if is_passing(&error) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn dial(&mut self, part: u16, address: SocketAddr) -> io::Result<usize> {
        let key = self.add(TcpStream::connect(address)?, Some(part))?;
        let (trunk, greeting) = (&mut self.trunks[usize::from(part)], self.part.to_le_bytes());
        trunk.connection = Some(key);
        trunk.unwritten.splice(..0, greeting);
        trunk.long_letters.iter_mut().for_each(|end| *end += greeting.len() as u64);
        Ok(key)
    }

    fn add(&mut self, mut stream: TcpStream, part: Option<u16>) -> io::Result<usize> {
        stream.set_nodelay(true)?;
        tcp::make_room(&stream, WINDOW);
        let token = Token(self.connections.vacant_key());
        self.poll.registry().register(&mut stream, token, Interest::READABLE)?;
        Ok(self.connections.insert(Connection { stream, part, unread: Vec::new() }))
    }

    fn lose(&mut self, part: u16, error: io::Error, hear: &mut impl FnMut(Arrival)) {
        self.trunks[usize::from(part)] = Trunk::default();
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
                && let Some(part) = self.connections.remove(token.0).part
            {
                self.lose(part, error, &mut hear);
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
            connection.unread.extend_from_slice(&buffer[..count]);
            connection.take_letters(key, trunks, hear)?;
            if count < buffer.len() && !has_ended {
                return Ok(());
            }
        }
    }
}

impl Connection {
    fn take_letters(
        &mut self,
        key: usize,
        trunks: &mut [Trunk],
        hear: &mut impl FnMut(Arrival),
    ) -> io::Result<()> {
        let mut rest = &self.unread[..];
        if self.part.is_none()
            && let Some((greeting, letters)) = rest.split_first_chunk()
        {
            let part = u16::from_le_bytes(*greeting);
            let trunk = trunks.get_mut(usize::from(part)).filter(|it| it.address.is_some());
            trunk.ok_or(ErrorKind::InvalidData)?.connection.get_or_insert(key);
            (self.part, rest) = (Some(part), letters);
        }
        while let Some(from) = self.part
            && let Some((to, bytes)) = take_letter(&mut rest)?
        {
            hear(Arrival::Letter { from, to, bytes });
        }
        self.unread.drain(..self.unread.len() - rest.len());
        Ok(())
    }
}

impl Trunk {
    fn posted(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    /// How much the other machine has acknowledged.
    fn delivered(&self, connections: &Slab<Connection>) -> u64 {
        let under_way =
            self.connection.and_then(|key| tcp::unacknowledged_bytes(&connections[key].stream).ok());
        self.written.saturating_sub(under_way.unwrap_or(0).into())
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
    use std::net::TcpListener;
    use std::time::{Duration, Instant};

    use super::*;

    fn listen() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    fn pair() -> [Trunks; 2] {
        let [(ours, here), (theirs, there)] = [listen(), listen()];
        [(0, ours), (1, theirs)].map(|(part, listener)| Trunks::open(listener, part, &[here, there]).unwrap())
    }

    #[test]
    fn letters_come_once_and_in_order_whether_one_part_dials_or_both_do_and_however_long_they_lie_unread() {
        let letter = |nth: u32| vec![nth as u8; if nth % 10 == 9 { 300_000 } else { nth as usize % 300 }];
        for second_begins in [0, 60] {
            let (mut parts, mut heard, began) = (pair(), [0; 2], Instant::now());
            for step in 0u32.. {
                assert!(began.elapsed() < Duration::from_secs(60), "only {heard:?} have come");
                for (part, trunks) in parts.iter_mut().enumerate() {
                    let nth = step.checked_sub(part as u32 * second_begins).filter(|&nth| nth < 500);
                    nth.into_iter().for_each(|nth| trunks.post(1 - part as u16, nth, &letter(nth)));
                    let mut hear = |arrival: Arrival| {
                        let Arrival::Letter { from, to, bytes } = arrival else { panic!("a part is lost") };
                        assert_eq!((usize::from(from), to, bytes), (1 - part, heard[part], &letter(to)[..]));
                        heard[part] += 1;
                    };
                    trunks.write(&mut hear);
                    if !(100..450).contains(&step) {
                        trunks.read(&mut hear).unwrap();
                    }
                }
                if heard == [500; 2] && parts.iter().all(|trunks| trunks.has_delivered(&trunks.mark())) {
                    break;
                }
            }
            assert!(parts.iter_mut().flat_map(Trunks::long_letters_under_way).all(|count| count == 0));
        }
    }

    #[test]
    fn a_trunk_does_not_wait_for_its_reader_with_a_megabyte_under_way() {
        let ([mut ours, mut theirs], began, mut has_heard) = (pair(), Instant::now(), false);
        ours.post(1, 7, b"a packet");
        while !has_heard {
            assert!(began.elapsed() < Duration::from_secs(60));
            ours.write(|_| panic!("it still listens"));
            theirs.read(|_| has_heard = true).unwrap();
        }
        ours.post(1, 7, &vec![0; 1 << 20]);
        while !ours.has_delivered(&ours.mark()) {
            assert!(began.elapsed() < Duration::from_secs(60));
            ours.write(|_| panic!("it still listens"));
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn a_part_that_has_gone_is_lost_once_and_is_not_waited_for() {
        let (began, [(ours, here), (theirs, there)]) = (Instant::now(), [listen(), listen()]);
        let mut trunks = Trunks::open(ours, 0, &[here, there]).unwrap();
        trunks.post(1, 7, b"a packet");
        let (mark, mut lost) = (trunks.mark(), Vec::new());
        assert!(!trunks.has_delivered(&mark));
        trunks.write(|_| panic!("it still listens"));
        drop(theirs);
        while lost.is_empty() {
            assert!(began.elapsed() < Duration::from_secs(60));
            let mut hear = |arrival: Arrival| lost.push(matches!(arrival, Arrival::Lost(1, _)));
            trunks.write(&mut hear);
            trunks.read(&mut hear).unwrap();
        }
        trunks.post(1, 7, b"another");
        trunks.write(|_| panic!("it was lost already"));
        assert!(lost == [true] && trunks.has_delivered(&mark) && trunks.has_delivered(&trunks.mark()));
    }
}
