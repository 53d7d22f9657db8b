//! Carries a gate's QUIC packets past Linux's network stack, where a gate spends more time than in any code of its own.
//!
//! Packets leave by AF_XDP. They come by an XDP program, which stamps each and puts it in a ring of the thread that has
//! its connection, whichever of the card's queues it came by. The gate's sockets still take handshakes, and any packet
//! that cannot go this way. See journal/xdp.md.

#[cfg(target_os = "linux")]
mod linux;

use quayside_transport::Bypass;

/// Takes over UDP `port` on the network `interface`, for as long as any bypass lives. There is one for each of the
/// port's `threads`, in their order.
#[cfg(target_os = "linux")]
pub fn open(interface: &str, port: u16, threads: u8) -> anyhow::Result<Vec<Box<dyn Bypass>>> {
    linux::open(interface, port, threads)
}

#[cfg(not(target_os = "linux"))]
pub fn open(_interface: &str, _port: u16, _threads: u8) -> anyhow::Result<Vec<Box<dyn Bypass>>> {
    anyhow::bail!("only Linux has it")
}
