//! Tells the shards whom this gate hears, so that a player's intent holds for as long as any gate does, and no longer (P6).

use quayside_wire::Time;

use crate::Layout;
use crate::gate::Out;
use crate::gate::connections::Players;
use crate::gate::context::Context;
use crate::protocol::address::Group;
use crate::protocol::message::Heard;
use crate::timeouts::{LAPSE_AFTER, REPORT_HEARD_EVERY};

/// Each packet is reported at least this many times, as a report may be lost.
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

    pub fn arrived(&self) -> Time {
        self.arrived
    }

    pub fn is_reported(&self) -> bool {
        self.reports_left == 0
    }

    /// How many milliseconds ago it came, if that is still to be reported. It is until the tick in which its player's intent
    /// would lapse is final, since a replica that restarts meanwhile has no other way to learn of it.
    fn report(&mut self, now: Time, final_through: Time) -> Option<u32> {
        self.reports_left = self.reports_left.checked_sub(1)?;
        if final_through < self.arrived + LAPSE_AFTER {
            self.reports_left = self.reports_left.max(1);
        }
        Some(now.since(self.arrived).as_millis().try_into().unwrap_or(u32::MAX))
    }
}

#[derive(Debug, Default)]
pub struct HeardReports {
    next: Time,
    /// When the last final tick began.
    final_through: Time,
}

impl HeardReports {
    /// They go to every replica: nothing would tell a quiet gate that a shard's leader has changed.
    pub fn wake(
        &mut self,
        now: Time,
        layout: Layout,
        context: &Context,
        players: &mut Players,
        out: &mut Out,
    ) {
        if now < self.next {
            return;
        }
        self.next = now + REPORT_HEARD_EVERY;
        let (schedule, latest) =
            (context.config.as_ref().map(|it| it.terms.schedule), context.announcements.latest());
        // A schedule that has restarted does not tell when the ticks before it began.
        if let Some(schedule) = schedule.filter(|it| latest >= it.tick) {
            self.final_through = schedule.start_of(latest);
        }
        let report = |last: &mut LastHeard| last.report(now, self.final_through);
        let callers = players.callers().filter_map(|(player, last)| Some((player, report(last)?))).collect();
        let mut reports = vec![Heard { callers, ..Heard::default() }; layout.shards.into()];
        for (body, player, last) in players.last_heard() {
            reports[layout.shard_of(body).index()].bodies.extend(report(last).map(|ago| (body, player, ago)));
        }
        for (shard, report) in layout.shards().zip(reports).filter(|(_, report)| *report != Heard::default())
        {
            layout.replicas_of(Group::Shard(shard)).for_each(|replica| out.send(replica, report.clone()));
        }
    }

    pub fn next_wake(&self) -> Time {
        self.next
    }
}
