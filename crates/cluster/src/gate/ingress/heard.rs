//! Tells the shards whom this gate hears, so that a player's intent holds for as long as any gate does (P6).

use quayside_wire::Time;

use crate::Layout;
use crate::gate::Out;
use crate::gate::connections::Players;
use crate::protocol::address::Group;
use crate::protocol::message::Heard;
use crate::timeouts::REPORT_HEARD_EVERY;

/// Each packet is reported this many times, as a report may be lost.
const REPORTS: u8 = 3;

/// One player's latest packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct LastHeard {
    arrived: Time,
    reports_left: u8,
}

impl LastHeard {
    #[inline]
    pub fn note(&mut self, arrived: Time) {
        *self = LastHeard { arrived: self.arrived.max(arrived), reports_left: REPORTS };
    }

    pub fn is_reported(&self) -> bool {
        self.reports_left == 0
    }
}

#[derive(Debug, Default)]
pub struct HeardReports {
    next: Time,
}

impl HeardReports {
    /// They go to every replica: nothing would tell a quiet gate that a shard's leader has changed.
    pub fn wake(&mut self, now: Time, layout: Layout, players: &mut Players, out: &mut Out) {
        if now < self.next {
            return;
        }
        self.next = now + REPORT_HEARD_EVERY;
        let mut reports = vec![Heard::default(); layout.shards.into()];
        for (body, last) in players.last_heard().filter(|(_, last)| !last.is_reported()) {
            last.reports_left -= 1;
            let millis = now.since(last.arrived).as_millis().try_into().unwrap_or(u16::MAX);
            reports[layout.shard_of(body).index()].bodies.push((body, millis));
        }
        for (shard, report) in layout.shards().zip(reports).filter(|(_, report)| !report.bodies.is_empty()) {
            layout.replicas_of(Group::Shard(shard)).for_each(|replica| out.send(replica, report.clone()));
        }
    }

    pub fn next_wake(&self) -> Time {
        self.next
    }
}
