//! Tells the shards whom this gate hears, so that a player's intent holds for as long as any gate does, and no longer (P6).

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::message::Heard;
use quayside_cluster::timeouts::REPORT_HEARD_EVERY;
use quayside_wire::Time;

use crate::Out;
use crate::context::Context;
use crate::players::{LastHeard, Players};

const EVERY_MICROS: u64 = REPORT_HEARD_EVERY.as_micros() as u64;

#[derive(Debug)]
pub struct HeardReports {
    /// All of a gate's threads report together, so that a replica gets one packet and not one from each. Gates take turns.
    phase_micros: u64,
    next: Time,
    /// When the last final tick began.
    final_through: Time,
}

impl HeardReports {
    pub fn new(gate: GateId) -> HeardReports {
        let phase_micros = u64::from(gate.0) * EVERY_MICROS * 38 / 100 % EVERY_MICROS;
        HeardReports { phase_micros, next: Time::default(), final_through: Time::default() }
    }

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
        self.next = Time(now.0 + EVERY_MICROS - (now.0 + self.phase_micros) % EVERY_MICROS);
        let (schedule, latest) =
            (context.config.as_ref().map(|it| it.terms.schedule), context.announcements.latest());
        // A schedule that has restarted does not tell when the ticks before it began.
        if let Some(schedule) = schedule.filter(|it| latest >= it.tick) {
            self.final_through = schedule.start_of(latest);
        }
        let report = |last: &mut LastHeard| last.report(now, self.final_through);
        let callers = players.callers.report(now, self.final_through);
        let mut reports = vec![Heard { callers, made: now, ..Heard::default() }; layout.shards.into()];
        for (body, player, last) in players.last_heard() {
            reports[layout.shard_of(body).index()].bodies.extend(report(last).map(|ago| (body, player, ago)));
        }
        let names_anyone = |report: &Heard| !(report.bodies.is_empty() && report.callers.is_empty());
        for (shard, report) in layout.shards().zip(reports).filter(|(_, report)| names_anyone(report)) {
            layout.replicas_of(Group::Shard(shard)).for_each(|replica| out.send(replica, report.clone()));
        }
    }

    pub fn next_wake(&self) -> Time {
        self.next
    }
}
