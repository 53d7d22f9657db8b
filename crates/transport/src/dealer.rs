//! Deals TCP callers to a port's threads in turn. The kernel deals them by a hash, which is even enough for thousands, but
//! not for a few dozen connections that carry hundreds of players each.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};

use mio::net::{TcpStream, UnixDatagram};
use mio::{Interest, Registry, Token};

/// A thread that has so many still to take, as one that has stalled does, is passed over.
const MOST_UNTAKEN: usize = 16;

type Caller = (TcpStream, SocketAddr);

/// One thread's end.
#[derive(Debug)]
pub struct Dealer {
    nth: usize,
    dealt: Arc<AtomicUsize>,
    /// For each thread, with what wakes it.
    hands: Arc<[(SyncSender<Caller>, UnixDatagram)]>,
    hand: Receiver<Caller>,
    bell: UnixDatagram,
}

impl Dealer {
    pub fn for_threads(threads: u8) -> io::Result<Vec<Dealer>> {
        let ends = |_| {
            let ((sender, hand), (ringer, bell)) = (mpsc::sync_channel(MOST_UNTAKEN), UnixDatagram::pair()?);
            Ok(((sender, ringer), (hand, bell)))
        };
        let (hands, own): (Vec<_>, Vec<_>) = (0..threads).map(ends).collect::<io::Result<_>>()?;
        let (hands, dealt) = (Arc::<[_]>::from(hands), Arc::<AtomicUsize>::default());
        let dealer =
            |(nth, (hand, bell))| Dealer { nth, dealt: dealt.clone(), hands: hands.clone(), hand, bell };
        Ok(own.into_iter().enumerate().map(dealer).collect())
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.bell, token, Interest::READABLE)
    }

    /// Gives back a caller who is to stay with this thread.
    pub fn deal(&self, caller: Caller) -> Option<Caller> {
        let turn = self.dealt.fetch_add(1, Relaxed) % self.hands.len();
        if turn == self.nth {
            return Some(caller);
        }
        let (hand, ringer) = &self.hands[turn];
        if let Err(TrySendError::Full(caller) | TrySendError::Disconnected(caller)) = hand.try_send(caller) {
            return Some(caller);
        }
        // A bell that takes no more has rung already.
        let _ = ringer.send(&[0]);
        None
    }

    /// Those whom other threads have dealt to this one.
    pub fn take(&self) -> impl Iterator<Item = Caller> {
        while self.bell.recv(&mut [0]).is_ok() {}
        self.hand.try_iter().take(MOST_UNTAKEN)
    }
}
