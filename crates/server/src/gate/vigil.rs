//! Whether a packet wakes the gate.

use std::io;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quayside_transport::Hub;
use quayside_wire::Time;

use crate::Shell;

/// Waking costs more than a packet does. So a quiet gate is woken by each, and a busy one looks every
/// 2 ms and takes them by the dozen, the cluster's as well as its players'.
pub struct Vigil {
    woken_by_packets: bool,
    packets: u32,
    counted_since: Instant,
}

impl Vigil {
    const LOOK_EVERY: Duration = Duration::from_millis(2);
    const COUNT_FOR: Duration = Duration::from_millis(100);
    /// Four for each look.
    const BUSY_ABOVE: u32 = 200;

    pub fn new(registry: &Registry, hub: &Hub) -> io::Result<Vigil> {
        watch(registry, hub)?;
        Ok(Vigil { woken_by_packets: true, packets: 0, counted_since: Instant::now() })
    }

    /// Rests after a turn that `began` then, but not if the gate or its hub have work that is due.
    pub fn rest(&self, shell: &mut Shell, began: Instant, due: Time, patience: Duration) -> io::Result<()> {
        let now = shell.now();
        if self.woken_by_packets || due <= now || patience.is_zero() {
            return shell.wait(due.min(now + patience.min(Duration::from_secs(1))));
        }
        shell.nap(Self::LOOK_EVERY.saturating_sub(began.elapsed()))
    }

    /// After a turn that took `packets` from players.
    pub fn count(&mut self, registry: &Registry, hub: &Hub, packets: u32) -> io::Result<()> {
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
        Ok(())
    }
}

fn watch(registry: &Registry, hub: &Hub) -> io::Result<()> {
    registry.register(&mut SourceFd(&hub.as_raw_fd()), Token(0), Interest::READABLE)
}
