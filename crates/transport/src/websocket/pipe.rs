//! The bytes of one TCP connection, with TLS taken off and put on.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};
use std::net::Shutdown;

use mio::net::TcpStream;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Data, OpCode};

const TLS_RECORD_BYTES: usize = 16 << 10;
const TLS_RECORD_OVERHEAD: usize = 22;

/// Reads give what [`Pipe::feed`] has put in, and writes wait for [`Pipe::drain`]. So neither makes a
/// system call, and one call moves many messages.
pub struct Pipe {
    pub socket: TcpStream,
    layer: Layer,
    /// About how many bytes have been written and not yet taken by the kernel.
    unsent: usize,
    is_shut: bool,
}

enum Layer {
    Tls(Box<rustls::Connection>),
    Plain { incoming: VecDeque<u8>, outgoing: VecDeque<u8> },
}

impl Pipe {
    pub fn plain(socket: TcpStream) -> Pipe {
        Pipe {
            socket,
            layer: Layer::Plain { incoming: VecDeque::new(), outgoing: VecDeque::new() },
            unsent: 0,
            is_shut: false,
        }
    }

    /// Must come before any bytes.
    pub fn secure(&mut self, tls: impl Into<rustls::Connection>) {
        let mut tls = tls.into();
        // The connection bounds what it writes by whole messages, which this limit would split.
        tls.set_buffer_limit(None);
        self.layer = Layer::Tls(Box::new(tls));
    }

    pub fn unsent(&self) -> usize {
        self.unsent
    }

    /// Takes some of `bytes`, which came from the socket. Read all that they give before feeding more.
    pub fn feed(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        match &mut self.layer {
            Layer::Tls(tls) => {
                if tls.read_tls(bytes)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                tls.process_new_packets().map_err(io::Error::other)?;
            }
            Layer::Plain { incoming, .. } => {
                incoming.extend(bytes.split_off(..bytes.len().min(4096)).unwrap_or(&[]))
            }
        }
        Ok(())
    }

    /// Writes a binary message as a server does. The library would copy it twice on its way to TLS.
    pub fn write_unmasked(&mut self, message: &[u8]) -> io::Result<()> {
        let header = FrameHeader { opcode: OpCode::Data(Data::Binary), ..FrameHeader::default() };
        let mut head = [0; 10];
        header.format(message.len() as u64, &mut &mut head[..]).map_err(io::Error::other)?;
        let parts = [&head[..header.len(message.len() as u64)], message];
        self.count_unsent(parts[0].len() + parts[1].len());
        match &mut self.layer {
            // It has no limit, so it takes all.
            Layer::Tls(tls) => tls.writer().write_vectored(&parts.map(IoSlice::new)).map(drop),
            Layer::Plain { outgoing, .. } => parts.iter().try_for_each(|part| outgoing.write_all(part)),
        }
    }

    /// As the kernel will get them. Otherwise the count would drift below the truth while a peer reads slowly.
    fn count_unsent(&mut self, bytes: usize) {
        let records = if matches!(self.layer, Layer::Tls(_)) { bytes.div_ceil(TLS_RECORD_BYTES) } else { 0 };
        self.unsent += bytes + records * TLS_RECORD_OVERHEAD;
    }

    /// Gives the kernel all that it will take. Returns whether that was everything.
    pub fn drain(&mut self) -> io::Result<bool> {
        loop {
            let written = match &mut self.layer {
                Layer::Tls(tls) if tls.wants_write() => tls.write_tls(&mut Unsignalled(&self.socket)),
                Layer::Plain { outgoing, .. } if !outgoing.is_empty() => {
                    self.socket.write(outgoing.as_slices().0).inspect(|&count| drop(outgoing.drain(..count)))
                }
                _ => {
                    self.unsent = 0;
                    return Ok(true);
                }
            };
            match written {
                Ok(count) => self.unsent = self.unsent.saturating_sub(count),
                Err(error) if is_not_yet(&error) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
    }

    /// Tells the peer that no more will be written. Only once: each `shutdown` makes the socket ready again, so a
    /// loop that did it at every flush would never sleep until the peer hung up.
    pub fn shut(&mut self) {
        if !std::mem::replace(&mut self.is_shut, true) {
            // The peer may have gone already.
            let _ = self.socket.shutdown(Shutdown::Write);
        }
    }
}

/// A plain `writev` to a broken connection raises SIGPIPE, which ends any program that has not ignored it, such as a game
/// in C. `write` asks for no signal by itself, and on Apple's systems the socket does.
struct Unsignalled<'a>(&'a TcpStream);

impl Write for Unsignalled<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    #[cfg(target_os = "linux")]
    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        socket2::SockRef::from(self.0).send_vectored_with_flags(parts, nix::libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The socket is full, empty, or still connecting.
pub fn is_not_yet(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected)
}

impl Read for Pipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.layer {
            Layer::Tls(tls) => tls.reader().read(buffer),
            Layer::Plain { incoming, .. } if incoming.is_empty() => Err(io::ErrorKind::WouldBlock.into()),
            Layer::Plain { incoming, .. } => incoming.read(buffer),
        }
    }
}

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.count_unsent(bytes.len());
        match &mut self.layer {
            Layer::Tls(tls) => tls.writer().write(bytes),
            Layer::Plain { outgoing, .. } => outgoing.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::TcpListener;

    use nix::sys::signal::{SigSet, Signal};

    use super::*;
    use crate::Trust;

    /// A Rust program ignores the signal, but it stays pending on a thread that has blocked it.
    #[test]
    fn writing_to_a_broken_connection_raises_no_signal_that_would_end_a_game() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut pipe = Pipe::plain(TcpStream::from_std(socket));
        let tls = Trust::Pinned(Vec::new()).client_config(b"http/1.1").unwrap();
        pipe.secure(rustls::ClientConnection::new(tls.into(), "gate".try_into().unwrap()).unwrap());
        pipe.shut();
        std::thread::spawn(move || {
            SigSet::from(Signal::SIGPIPE).thread_block().unwrap();
            assert_eq!(pipe.drain().unwrap_err().kind(), io::ErrorKind::BrokenPipe);
            let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
            let pending = status.lines().find_map(|line| line.strip_prefix("SigPnd:")).unwrap();
            assert_eq!(u64::from_str_radix(pending.trim(), 16), Ok(0));
        })
        .join()
        .unwrap();
    }
}
