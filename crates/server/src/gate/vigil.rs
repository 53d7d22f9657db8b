//! Whether a player's packet wakes the gate.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quayside_transport::Hub;

/// Waking costs more than a packet does. So a quiet gate is woken by each, and a busy one looks every
/// millisecond and takes them by the dozen.
pub struct Vigil {
    woken_by_packets: bool,
    packets: u32,
    counted_since: Instant,
}

impl Vigil {
    const LOOK_EVERY: Duration = Duration::from_millis(1);
    const COUNT_FOR: Duration = Duration::from_millis(100);
    /// Two for each look.
    const BUSY_ABOVE: u32 = 200;

    pub fn new(registry: &Registry, hub: &Hub) -> io::Result<Vigil> {
        watch(registry, hub)?;
        Ok(Vigil { woken_by_packets: true, packets: 0, counted_since: Instant::now() })
    }

    /// How long the gate may sleep, after a turn that took `packets`.
    pub fn patience(&mut self, registry: &Registry, hub: &Hub, packets: u32) -> io::Result<Duration> {
        self.packets += packets;
        if self.counted_since.elapsed() >= Self::COUNT_FOR {
            let quiet = self.packets <= Self::BUSY_ABOVE;
            match (self.woken_by_packets, quiet) {
                (true, false) => registry.deregister(&mut SourceFd(&hub.as_raw_fd()))?,
                (false, true) => watch(registry, hub)?,
                _ => {}
            }
            *self = Vigil { woken_by_packets: quiet, packets: 0, counted_since: Instant::now() };
        }
        let longest = if self.woken_by_packets { Duration::from_secs(1) } else { Self::LOOK_EVERY };
        Ok(hub.patience().min(longest))
    }
}

fn watch(registry: &Registry, hub: &Hub) -> io::Result<()> {
    registry.register(&mut SourceFd(&hub.as_raw_fd()), Token(0), Interest::READABLE)
}
