//! When a request began to reach this computer, by the kernel's stamp. If this process has stood still, it is read long after.

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixDatagram;
use std::pin::Pin;
use std::sync::Mutex;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Reads the clock that stamps are on, by having a byte stamped. This process's wall clock may be another, as under `faketime`.
pub struct Stamps {
    from: UnixDatagram,
    to: UnixDatagram,
}

impl Stamps {
    /// What comes to `listener` is stamped from now on.
    pub fn of(listener: &std::net::TcpListener) -> io::Result<Stamps> {
        let (from, to) = UnixDatagram::pair()?;
        // Without them, a request arrives when it is read.
        let _ = setsockopt(listener, sockopt::ReceiveTimestampns, &true);
        let _ = setsockopt(&to, sockopt::ReceiveTimestampns, &true);
        Ok(Stamps { from, to })
    }

    /// That of the next byte, if one is waiting. A pause in here can only make it seem later.
    fn arrival(&self, stream: &impl AsRawFd) -> Option<Instant> {
        let arrived = stamp(stream, MsgFlags::MSG_PEEK)?;
        self.from.send(&[0]).ok()?;
        let waited = stamp(&self.to, MsgFlags::empty())?.checked_sub(arrived)?;
        Instant::now().checked_sub(waited)
    }

    #[cfg(test)]
    pub fn has_stamped(&self, stream: &std::net::TcpStream) -> bool {
        stream.peek(&mut [0]).is_ok() && self.arrival(stream).is_some()
    }
}

fn stamp(socket: &impl AsRawFd, flags: MsgFlags) -> Option<Duration> {
    #[repr(align(8))]
    struct Control([u8; 64]);

    let (mut byte, mut control) = ([0], Control([0; 64]));
    let (mut buffers, flags) = ([IoSliceMut::new(&mut byte)], flags | MsgFlags::MSG_DONTWAIT);
    let read = recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control.0), flags).ok()?;
    read.cmsgs().ok()?.find_map(|message| match message {
        ControlMessageOwned::ScmTimestampns(stamp) => Some(stamp.into()),
        _ => None,
    })
}

/// When the first byte of the request that is being read arrived. A connection's first request begins with its handshake.
#[derive(Default)]
pub struct FirstByte(Mutex<Option<Instant>>);

impl FirstByte {
    /// The next byte begins another request.
    pub fn take(&self) -> Option<Instant> {
        self.0.lock().expect("no holder panics").take()
    }
}

/// A connection that notes each request's [`FirstByte`].
pub struct Stamped<'a> {
    pub stream: TcpStream,
    pub stamps: &'a Stamps,
    pub first_byte: &'a FirstByte,
}

impl AsyncRead for Stamped<'_> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut first_byte = self.first_byte.0.lock().expect("no holder panics");
        let arrived = first_byte.or_else(|| self.stamps.arrival(&self.stream));
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        *first_byte = arrived.or_else(|| Some(Instant::now()));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stamped<'_> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
