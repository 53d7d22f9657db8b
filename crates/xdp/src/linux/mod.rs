//! One thread's way in and out.

mod frame;
mod inbox;
mod netlink;
mod program;
mod queue;
mod routes;
#[cfg(test)]
mod tests;

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use quayside_transport::{Arrived, Bypass};

use self::frame::Frames;
use self::inbox::Inbox;
use self::netlink::Netlink;
use self::program::Program;
use self::queue::Queue;
use self::routes::Routes;

const NEEDS: &str = "it needs Linux 5.18, and CAP_BPF, CAP_NET_ADMIN and CAP_NET_RAW";

struct Lane {
    program: Arc<Program>,
    /// The gate's addresses that the program has been told of.
    claimed: Vec<IpAddr>,
    inbox: Inbox,
    /// Until a packet has come this way, none leaves by it: something in the kernel may be translating the port.
    has_heard: bool,
    routes: Routes,
    frames: Frames,
    /// Threads share one only if the card has too few.
    queue: Arc<Mutex<Queue>>,
    /// Whether the card has not taken all that it was given. The kernel has room for more to wait.
    is_behind: bool,
}

pub fn open(interface: &str, port: u16, threads: u8) -> anyhow::Result<Vec<Box<dyn Bypass>>> {
    let card = Netlink::open()?.card(interface)?;
    let (mut program, inboxes) =
        Program::load(port, threads).with_context(|| format!("cannot load its program; {NEEDS}"))?;
    let queues = Queue::open_up_to(card.index, threads)
        .with_context(|| format!("cannot send by {interface}, which only one gate can; {NEEDS}"))?;
    program.attach(card.index).with_context(|| format!("{interface} does not take its program"))?;
    let (program, queues) =
        (Arc::new(program), Vec::from_iter(queues.into_iter().map(Mutex::new).map(Arc::new)));
    let lane = |(inbox, queue): (Inbox, &Arc<Mutex<Queue>>)| {
        Ok(Box::new(Lane {
            program: program.clone(),
            claimed: Vec::new(),
            inbox,
            has_heard: false,
            routes: Routes::new(card)?,
            frames: Frames::default(),
            queue: queue.clone(),
            is_behind: false,
        }) as Box<dyn Bypass>)
    };
    inboxes.into_iter().zip(queues.iter().cycle()).map(lane).collect()
}

impl Bypass for Lane {
    fn receive(&mut self, most: usize, take: &mut dyn FnMut(Arrived<'_>)) {
        self.has_heard |= self.inbox.read(most, take) > 0;
    }

    fn send(&mut self, from: SocketAddr, to: SocketAddr, packet: &[u8]) -> bool {
        if !self.claimed.contains(&from.ip()) {
            self.claimed.push(from.ip());
            self.program.claim(from.ip());
        }
        let may_pass = self.has_heard && !self.is_behind;
        let Some(hop) = may_pass.then(|| self.routes.hop(from.ip(), to.ip())).flatten() else { return false };
        let is_taken = self.frames.push(hop, from, to, packet);
        if self.frames.count() == queue::BATCH {
            self.flush();
        }
        is_taken
    }

    fn flush(&mut self) {
        if self.frames.count() > 0 || self.is_behind {
            let mut queue = self.queue.lock().expect("no thread panics while it sends");
            self.is_behind = !queue.send(self.frames.iter());
            self.frames.clear();
        }
        self.routes.after_a_batch();
    }
}

impl AsRawFd for Lane {
    fn as_raw_fd(&self) -> RawFd {
        self.inbox.as_raw_fd()
    }
}
