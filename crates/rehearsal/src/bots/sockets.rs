//! One group's sockets. Any thread may read them, also while another is in the middle of the group's script.

use std::io;
use std::time::Duration;

use quayside_client::transport::{ConnectionId, Event, Hub};
use quayside_wire::Time;
use serde::{Deserialize, Serialize};

use super::wheel::Slot;
use super::{Clock, Performance};
use crate::record::BotKind;

/// While the script is this many bytes behind, packets are left to the kernel. The run is long void by then.
const MOST_UNHEARD: usize = 64 << 20;

/// What a read has found on a connection.
#[derive(Clone, Copy, Debug)]
pub struct News {
    pub connection: ConnectionId,
    /// When it had been read and deciphered. Every age is timed to this.
    pub read_at: Time,
    pub what: Finding,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    Opened,
    /// With the kernel's stamp, and when a read last began that left nothing waiting.
    Packet {
        arrived: Time,
        unread_since: Time,
    },
    /// Packets that had waited for room have only now left.
    LeftLate,
    /// A packet that a relay was to send then has only now left.
    RelayedLate(Time),
    /// The relay's first turn after then came only now, and the window of an input in this packet had closed meanwhile.
    RelayedPastWindow(Time),
    Closed,
}

pub struct Sockets {
    pub hub: Hub,
    clock: Clock,
    /// In order, with each packet's bytes.
    unheard: Slot<News>,
    all_read_at: Time,
}

impl Sockets {
    pub fn open(performance: &Performance, kind: BotKind, clock: Clock) -> io::Result<Sockets> {
        let mut hub = Hub::dialling(&performance.trust)?;
        hub.poll_for_packets(true)?;
        match kind {
            BotKind::Control => hub.acknowledge_as_browsers_do(),
            BotKind::Lean => {
                let gates = performance.gates.iter().zip(&performance.gate_threads);
                hub.acknowledge_in_bulk(
                    gates.filter_map(|(gate, &threads)| Some((gate.address, threads?))).collect(),
                );
                hub.use_own_data_path(true);
            }
        }
        Ok(Sockets::new(hub, clock))
    }

    pub fn new(hub: Hub, clock: Clock) -> Sockets {
        Sockets { hub, clock, unheard: Slot::default(), all_read_at: Time::default() }
    }

    /// For a few milliseconds at most. It does not wait.
    pub fn read(&mut self) -> io::Result<()> {
        let Sockets { hub, clock, unheard, all_read_at } = self;
        if unheard.bytes() >= MOST_UNHEARD {
            return Ok(());
        }
        let began = clock.now();
        hub.wait(Duration::ZERO)?;
        hub.receive(|connection, event| {
            let (what, bytes) = match event {
                Event::Opened => (Finding::Opened, &[][..]),
                Event::Message(bytes, arrived) => {
                    (Finding::Packet { arrived: clock.at(arrived), unread_since: *all_read_at }, bytes)
                }
                Event::Closed(ending) => {
                    tracing::debug!("a connection ended: {ending}");
                    (Finding::Closed, &[][..])
                }
            };
            unheard.push(News { connection, read_at: clock.now(), what }, bytes);
        });
        if !hub.has_unread() {
            *all_read_at = began;
        }
        Ok(())
    }

    pub fn flush(&mut self) {
        self.hub.flush();
        for (connection, _) in self.hub.left_late() {
            self.unheard.push(News { connection, read_at: self.clock.now(), what: Finding::LeftLate }, &[]);
        }
    }

    /// When a read last began that left nothing waiting.
    pub fn all_read_at(&self) -> Time {
        self.all_read_at
    }

    /// Replaces `news` with all that has been read since the last call.
    pub fn take_news(&mut self, news: &mut Slot<News>) {
        news.clear();
        std::mem::swap(news, &mut self.unheard);
    }
}
