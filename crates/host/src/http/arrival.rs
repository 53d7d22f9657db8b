//! When a request began to reach this computer. If this process has stood still, it is read long after.
//!
//! Linux joins the segments that wait in a socket, and keeps the stamp of the last. So bytes are dated by the last moment
//! at which they are known not to have come, which is never too late.

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixDatagram;
use std::pin::{Pin, pin};
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Interval, MissedTickBehavior, interval};

/// A request may seem this much older than it is. That is well within the span in which the log takes calls as simultaneous.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Looks at a socket again and again while it is waited for.
pub struct Vigil {
    /// Whatever the socket holds has come since.
    pub empty_at: Instant,
    looks: Interval,
}

impl Vigil {
    pub fn since(empty_at: Instant) -> Vigil {
        let mut looks = interval(LOOK_EVERY);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Vigil { empty_at, looks }
    }

    pub async fn over<T>(&mut self, socket: &impl AsFd, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        std::future::poll_fn(|cx| {
            let outcome = wait.as_mut().poll(cx);
            if outcome.is_pending() {
                self.look(socket, cx);
            }
            outcome
        })
        .await
    }

    /// It asks the kernel, as what the runtime knows may be from before a pause.
    fn look(&mut self, socket: &impl AsFd, cx: &mut Context) {
        let now = Instant::now();
        if poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&Timespec::default())) == Ok(0) {
            self.empty_at = now;
        }
        while self.looks.poll_tick(cx).is_ready() {}
    }
}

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

    /// That of the next byte, if one is waiting, or of any that were joined to it. A pause in here can only make it seem later.
    pub fn arrival(&self, stream: &impl AsRawFd) -> Option<Instant> {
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
///
/// Part of the next request may be read with this one, and lie in a library's buffer. So it is taken to have begun then,
/// unless those buffers are seen to be empty.
#[derive(Default)]
pub struct FirstByte(Mutex<Reads>);

#[derive(Default)]
struct Reads {
    /// The date of the first that may have brought some of the next request.
    first: Option<Instant>,
    last: Option<Instant>,
    /// A request has been read whole, and is not yet answered.
    is_between_requests: bool,
}

impl FirstByte {
    /// Call it as soon as a head is parsed, before anything more is read.
    pub fn take(&self) -> Option<Instant> {
        let reads = &mut *self.reads();
        std::mem::replace(&mut reads.first, reads.last)
    }

    /// Call it once the body has been read. Until it has a reply, hyper reads only to notice a hang-up, and only if it holds
    /// no byte. So a read that finds nothing in the turn that this gives it shows that no other request has begun.
    pub async fn end_request(&self) {
        self.reads().is_between_requests = true;
        tokio::task::yield_now().await;
        self.reads().is_between_requests = false;
    }

    fn reads(&self) -> MutexGuard<'_, Reads> {
        self.0.lock().expect("no holder panics")
    }
}

/// Follows TLS's records, as its library does not tell whether it holds part of one.
#[derive(Default)]
pub struct Records {
    header: Vec<u8>,
    rest: usize,
}

impl Records {
    fn follow(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped = self.rest.min(bytes.len());
            self.rest -= skipped;
            let Some((&byte, later)) = bytes[skipped..].split_first() else { return };
            bytes = later;
            self.header.push(byte);
            if let [_, _, _, high, low] = self.header[..] {
                self.rest = u16::from_be_bytes([high, low]).into();
                self.header.clear();
            }
        }
    }

    fn are_whole(&self) -> bool {
        self.header.is_empty() && self.rest == 0
    }
}

/// A connection that notes each request's [`FirstByte`].
pub struct Stamped<'a> {
    pub stream: TcpStream,
    pub vigil: Vigil,
    pub first_byte: &'a FirstByte,
    /// If it speaks TLS.
    pub records: Option<Records>,
}

impl AsyncRead for Stamped<'_> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Stamped { stream, vigil, first_byte, records } = self.get_mut();
        let before = buffer.filled().len();
        let outcome = Pin::new(&mut *stream).poll_read(cx, buffer);
        let mut reads = first_byte.reads();
        if outcome.is_pending() {
            vigil.look(stream, cx);
            if reads.is_between_requests && records.as_ref().is_none_or(Records::are_whole) {
                reads.first = None;
            }
        } else {
            records.iter_mut().for_each(|records| records.follow(&buffer.filled()[before..]));
            reads.first.get_or_insert(vigil.empty_at);
            reads.last = Some(vigil.empty_at);
        }
        outcome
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
