//! An AF_XDP socket that sends by one of the card's queues. All of the crate's unsafe code is here.
#![allow(unsafe_code, reason = "the kernel shares this memory")]

use std::io::ErrorKind;
use std::os::fd::BorrowedFd;
use std::thread::sleep;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{SendFlags, send, sockopt};
use xdp::nic::NicIndex;
use xdp::slab::{HeapSlab, Slab};
use xdp::socket::{SocketError, XdpSocket, XdpSocketBuilder};
use xdp::umem::{FrameSize, UmemCfgBuilder};
use xdp::{RingConfigBuilder, Rings, Umem};

/// The most that the kernel sends for one call.
pub const BATCH: usize = 32;
/// As many as a card's own ring holds. They are 2 MiB of locked memory.
const FRAMES: u32 = 1_024;

/// Its fields are dropped in this order, so nothing that points into `memory` outlives it.
pub struct Queue {
    staged: HeapSlab,
    rings: Rings,
    socket: XdpSocket,
    memory: Umem,
}

// SAFETY: its pointers lead only to memory that it owns, and none leaves this file.
unsafe impl Send for Queue {}

impl Queue {
    /// On the card's first queues: one at least.
    pub fn open_up_to(card: u32, most: u8) -> anyhow::Result<Vec<Queue>> {
        let mut queues = Vec::new();
        // The kernel frees the queues of a gate that has just ended only a little later.
        let mut pauses = [Duration::from_millis(50); 20].into_iter();
        while queues.len() < most.into() {
            match Queue::open(card, queues.len() as u32) {
                Ok(queue) => queues.push(queue),
                Err(error) => match refusal(&error) {
                    Some(ErrorKind::InvalidInput) if !queues.is_empty() => break,
                    Some(ErrorKind::ResourceBusy) => sleep(pauses.next().ok_or(error)?),
                    _ => return Err(error),
                },
            }
        }
        Ok(queues)
    }

    fn open(card: u32, nth: u32) -> anyhow::Result<Queue> {
        let shape = UmemCfgBuilder { frame_size: FrameSize::TwoK, frame_count: FRAMES, ..Default::default() };
        let memory = Umem::map(shape.build()?)?;
        let sizes =
            RingConfigBuilder { rx_count: 0, fill_count: 1, tx_count: FRAMES, completion_count: FRAMES };
        let mut builder = XdpSocketBuilder::new()?;
        let (rings, mut flags) = builder.build_rings(&memory, sizes.build()?)?;
        // Without copies the card would also receive into our memory, which has no room for that.
        flags.force_copy();
        let socket = builder.bind(NicIndex(card), nth, flags)?;
        let queue = Queue { staged: HeapSlab::with_capacity(BATCH), rings, socket, memory };
        sockopt::set_socket_send_buffer_size(queue.fd(), 4 << 20)?;
        Ok(queue)
    }

    /// Takes at most [`BATCH`] frames. Returns whether the card has taken all, with those that were waiting. A frame that
    /// finds no memory is lost, as it might have been further on.
    pub fn send<'a>(&mut self, frames: impl Iterator<Item = &'a [u8]>) -> bool {
        self.rings.completion_ring.dequeue(&mut self.memory, FRAMES as usize);
        for frame in frames.take(BATCH) {
            // SAFETY: the packet goes back to `memory`, or into a ring that is dropped before it.
            let Some(mut packet) = (unsafe { self.memory.alloc() }) else { break };
            match packet.append(frame) {
                Ok(()) => _ = self.staged.push_front(packet),
                Err(_) => self.memory.free_packet(packet),
            }
        }
        // SAFETY: each is of this socket's memory, and is used again only once the kernel has given it back. The ring has
        // a place for every frame, so it takes them all.
        unsafe { self.rings.tx_ring.as_mut().expect("it was asked for").send(&mut self.staged) };
        // A call that has sent a whole batch asks for another, and so does one that has found the card full.
        let kick = || send(self.fd(), &[], SendFlags::DONTWAIT);
        let outcome = kick().or_else(|error| if error == Errno::AGAIN { kick() } else { Err(error) });
        outcome.is_ok() && self.memory.allocatable() >= BATCH
    }

    fn fd(&self) -> BorrowedFd<'_> {
        // SAFETY: `socket` owns it, and is borrowed for as long.
        unsafe { BorrowedFd::borrow_raw(self.socket.raw_fd()) }
    }
}

fn refusal(error: &anyhow::Error) -> Option<ErrorKind> {
    match error.downcast_ref()? {
        SocketError::Bind(error) => Some(error.kind()),
        _ => None,
    }
}
