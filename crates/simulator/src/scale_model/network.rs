//! A machine's way to the others. It is one thread, as a tunnel is, and so it limits the machine's packets.

use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::Address;

use super::Costs;
use crate::weather::Stolen;

const LARGEST_PACKET: u64 = 60_000;
/// The mesh drops what has waited so long.
const STALE_AFTER: Duration = Duration::from_millis(300);

/// One write.
pub struct Packet {
    pub at: Duration,
    pub from: Address,
    pub to: Address,
    /// Each is an encoded message.
    pub frames: Vec<Arc<[u8]>>,
    pub bytes: u64,
}

pub struct Interface {
    pub stolen: Stolen,
    pub counts: Counts,
    queue: Vec<Packet>,
    free: Duration,
}

/// In and out.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub writes: u64,
    pub busy: Duration,
}

impl Interface {
    pub fn new(stolen: Stolen) -> Interface {
        Interface { stolen, counts: Counts::default(), queue: Vec::new(), free: Duration::ZERO }
    }

    pub fn take(&mut self, packet: Packet) {
        self.queue.push(packet);
    }

    /// All that has come before `end`. Two writes in three draw a bare acknowledgement, which costs as much again.
    pub fn serve(&mut self, end: Duration, costs: &Costs, mut pass_on: impl FnMut(Packet)) {
        self.queue.sort_by_key(|it| it.at);
        for packet in self.queue.drain(..self.queue.partition_point(|it| it.at < end)) {
            let begins = self.stolen.next_free(self.free.max(packet.at));
            if begins > packet.at + STALE_AFTER {
                continue;
            }
            let packets = costs.packet * packet.bytes.div_ceil(LARGEST_PACKET) as u32;
            let (own, acknowledgement) =
                (packets + costs.of_bytes_at_an_interface(packet.bytes), packets * 2 / 3);
            let at = self.stolen.after(begins, own);
            self.free = self.stolen.after(at, acknowledgement);
            self.counts.writes += 1;
            self.counts.busy += own + acknowledgement;
            pass_on(Packet { at, ..packet });
        }
    }
}
