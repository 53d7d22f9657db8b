//! The ring in which the program leaves one thread's packets.

use std::net::{Ipv6Addr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};

use aya::maps::{MapData, RingBuf};
use bytemuck::AnyBitPattern;
use quayside_transport::Arrived;
use rustix::time::{ClockId, clock_gettime};

/// As `arrival` in steer.bpf.c.
#[derive(Clone, Copy, AnyBitPattern)]
#[repr(C)]
struct Arrival {
    monotonic_ns: u64,
    from: [u8; 16],
    to: [u8; 16],
    port: u16,
    bytes: u16,
    _unused: u32,
}

pub struct Inbox(pub RingBuf<MapData>);

impl Inbox {
    /// Returns how many there were.
    pub fn read(&mut self, most: usize, take: &mut dyn FnMut(Arrived<'_>)) -> usize {
        // In this order, a pause between the two can only make an arrival seem later than it was.
        let (monotonic, now) =
            (Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default(), Instant::now());
        for count in 0..most {
            let Some(record) = self.0.next() else { return count };
            let (head, packet) = record.split_at(size_of::<Arrival>());
            let Arrival { monotonic_ns, from, to, port, bytes, .. } = bytemuck::pod_read_unaligned(head);
            let waited = monotonic.checked_sub(Duration::from_nanos(monotonic_ns));
            take(Arrived {
                from: SocketAddr::new(Ipv6Addr::from(from).to_canonical(), port),
                to: Ipv6Addr::from(to).to_canonical(),
                // One may have come since the clocks were read.
                at: waited.and_then(|waited| now.checked_sub(waited)).unwrap_or_else(Instant::now),
                bytes: &packet[..bytes.into()],
            });
        }
        most
    }
}

impl AsRawFd for Inbox {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}
