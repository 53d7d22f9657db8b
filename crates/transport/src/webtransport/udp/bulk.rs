//! A load generator's packets, handed to the kernel many at a time (GSO). One call takes packets of one length for one
//! socket, and the kernel parts them again before the gate reads them. See journal/bots-at-a-third.md.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::num::NonZeroU8;

/// Linux takes 64 in a call, and 64 KB.
const MOST_SEGMENTS: usize = 48;

pub struct Bulk {
    /// Each with the number of threads that share its port.
    gates: Vec<(SocketAddr, NonZeroU8)>,
    /// With where each starts in `bytes`.
    packets: Vec<(Class, u32)>,
    bytes: Vec<u8>,
    joined: Vec<u8>,
}

/// Packets that may share a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Class {
    /// A gate, and one of its threads. Unless a network card parts them on the way, all go to the thread that the first
    /// one's connection id names.
    socket: (u16, u8),
    bytes: Reverse<u16>,
}

impl Bulk {
    pub fn new(gates: Vec<(SocketAddr, NonZeroU8)>) -> Bulk {
        Bulk { gates, packets: Vec::new(), bytes: Vec::new(), joined: Vec::new() }
    }

    /// Says whether it has taken the packet. It leaves those of handshakes, and those for other gates.
    pub fn take(&mut self, to: SocketAddr, packet: &[u8]) -> bool {
        let gate = self.gates.iter().position(|&(address, _)| address == to);
        let (Some(gate), &[..0x80, id, ..]) = (gate, packet) else { return false };
        let class =
            Class { socket: (gate as u16, id % self.gates[gate].1), bytes: Reverse(packet.len() as u16) };
        self.packets.push((class, self.bytes.len() as u32));
        self.bytes.extend_from_slice(packet);
        true
    }

    /// `send` is given packets end to end, and the length of each. The last may be shorter.
    pub fn flush(&mut self, mut send: impl FnMut(SocketAddr, &[u8], usize)) {
        self.packets.sort_unstable();
        let mut rest = &self.packets[..];
        while let Some(&(first, _)) = rest.first() {
            let alike = rest.iter().take(MOST_SEGMENTS).take_while(|(class, _)| *class == first).count();
            let takes_next = rest.get(alike).is_some_and(|(next, _)| next.socket == first.socket);
            self.joined.clear();
            for &(class, at) in rest.split_off(..alike + usize::from(takes_next)).expect("they were counted")
            {
                self.joined.extend_from_slice(&self.bytes[at as usize..][..class.bytes.0.into()]);
            }
            send(self.gates[usize::from(first.socket.0)].0, &self.joined, first.bytes.0.into());
        }
        self.packets.clear();
        self.bytes.clear();
    }
}
