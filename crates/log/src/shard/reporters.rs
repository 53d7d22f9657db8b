//! What each thread of each gate has said of a player's last packet, and how far that can be believed.
//!
//! A report says how long ago the packet came, so that no two clocks need agree. One that has been held up, by a cut link
//! or a pause of this replica, so makes it seem later than it was. Gates repeat themselves, and the next puts that right.
//!
//! Not so behind a queue that lasts, as at a gate whose machine is starved. So a report also says when it was made, and the time
//! that it spent in such a queue is taken off. See journal/a-starved-gate.md.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::timeouts::{LISTEN_FOR, REPORT_HEARD_EVERY};
use quayside_wire::Time;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// A gate, a partner, and those that they have lately replaced.
const MOST_REPORTS: usize = 6;

/// A gate, and one of its threads.
pub type Thread = (Address, u8);

#[derive(Debug, Default)]
pub struct Reporters {
    threads: FxHashMap<Thread, Reporter>,
    /// When this replica last ran.
    awake: Time,
}

#[derive(Debug, Default)]
struct Reporter {
    /// From then on, all that waited during the last break in its reports has been read.
    steady_from: Time,
    last_report: Time,
    /// The least that a report has taken to come. It is read across two clocks, so only what another takes beyond it counts.
    quickest: Option<Duration>,
    /// What the last report took, and how much of that was beyond the quickest.
    took: Duration,
    queued: Duration,
}

impl Reporters {
    /// A gap may be a jump of this replica's clock, which would pass for a queue at each gate whose own has yet to follow.
    pub fn wake(&mut self, now: Time) {
        if now > std::mem::replace(&mut self.awake, now) + REPORT_HEARD_EVERY {
            self.threads.values_mut().for_each(|reporter| reporter.quickest = None);
        }
    }

    /// When a report that was `made` then would have come, but for a queue. One that every thread meets may be this replica's
    /// own. It is not taken off, as nobody could then tell in time of a player who is heard.
    ///
    /// Nor is more taken off than the report is older than theirs. A thread's quickest misleads if that met the queue too, or
    /// if its gate has since restarted with another clock.
    pub fn date(&mut self, now: Time, thread: Thread, made: Time) -> Time {
        self.wake(now);
        let (reporter, took) = (self.threads.entry(thread).or_default(), now.since(made));
        let quickest = reporter.quickest.map_or(took, |quickest| quickest.min(took));
        let queued = took - quickest;
        (reporter.quickest, reporter.took, reporter.queued) = (Some(quickest), took, queued);
        let others =
            self.threads.iter().filter(|(it, other)| **it != thread && now < other.last_report + LISTEN_FOR);
        let beyond =
            |other: &Reporter| queued.saturating_sub(other.queued).min(took.saturating_sub(other.took));
        now - others.map(|(_, other)| beyond(other)).max().unwrap_or_default()
    }

    /// Returns whether its reports have been coming without a break.
    pub fn hear(&mut self, now: Time, thread: Thread) -> bool {
        let reporter = self.threads.entry(thread).or_default();
        if now >= std::mem::replace(&mut reporter.last_report, now) + LISTEN_FOR {
            reporter.steady_from = now + LISTEN_FOR;
        }
        now >= reporter.steady_from
    }

    pub fn have_all_gone_quiet(&self, now: Time) -> bool {
        self.threads
            .values()
            .map(|reporter| reporter.last_report)
            .max()
            .is_some_and(|last| now >= last + LISTEN_FOR)
    }

    /// Whether to listen for longer would change nothing about a player who seems silent, or who does not.
    pub fn are_sure(&self, now: Time, reports: &Reports, seems_silent: bool) -> bool {
        reports.0.iter().map(|report| &self.threads[&report.thread]).all(|reporter| {
            let is_quiet = now >= reporter.last_report + LISTEN_FOR;
            if is_quiet { !seems_silent } else { now >= reporter.steady_from }
        })
    }
}

/// About one player. Those of a gate and its partner are inline, as every replica visits them all ten times a second.
#[derive(Debug, Default)]
pub struct Reports(SmallVec<[Report; 2]>);

#[derive(Debug)]
struct Report {
    thread: Thread,
    packet_came: Time,
    told: Time,
}

impl Reports {
    /// A steady reporter takes nothing back, or a jump of its clock would make all of its players silent.
    pub fn note(&mut self, now: Time, thread: Thread, millis_ago: u32, is_steady: bool) {
        let packet_came = now - Duration::from_millis(millis_ago.into());
        if let Some(known) = self.0.iter_mut().find(|it| it.thread == thread) {
            known.packet_came = if is_steady { known.packet_came.max(packet_came) } else { packet_came };
            known.told = now;
            return;
        }
        self.0.push(Report { thread, packet_came, told: now });
        if self.0.len() > MOST_REPORTS {
            self.0.sort_by_key(|it| std::cmp::Reverse(it.packet_came));
            self.0.pop();
        }
    }

    pub fn last(&self) -> Time {
        self.0.iter().map(|it| it.packet_came).max().unwrap_or_default()
    }

    /// Forgets what has not been told since then, and returns whether anything is left.
    pub fn keep_since(&mut self, time: Time) -> bool {
        self.0.retain(|it| it.told > time);
        !self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::GateId;

    use super::*;

    /// The most that is taken off any report. `age` gives that of a gate's nth, by the replica's clock, if it sends one.
    fn most_taken_off(age: impl Fn(u16, u32) -> Option<Duration>) -> Duration {
        let (mut reporters, mut most) = (Reporters::default(), Duration::ZERO);
        for nth in 0..60 {
            let now = Time(1 << 40) + REPORT_HEARD_EVERY * nth;
            for (gate, age) in (0..3).filter_map(|gate| Some((gate, age(gate, nth)?))) {
                let thread = (Address::Gate(GateId(gate)), 0);
                most = most.max(now.since(reporters.date(now, thread, now - age)));
                reporters.hear(now, thread);
            }
        }
        most
    }

    #[test]
    fn a_queue_is_still_everyones_if_a_gate_first_reports_in_it() {
        let growth = Duration::from_millis(100);
        let age = |gate, nth: u32| (gate > 0 || nth > 40).then(|| growth * nth.min(30));
        assert_eq!(most_taken_off(age), growth, "only what it has grown since the others' last reports");
    }

    #[test]
    fn a_gate_that_was_as_far_ahead_as_the_replica_meets_no_queue_by_restarting() {
        let age = |gate, nth| match (gate, nth) {
            (0, ..10) => Some(Duration::ZERO),
            (0, 10..30) => None,
            _ => Some(Duration::from_secs(3)),
        };
        assert_eq!(most_taken_off(age), Duration::ZERO);
    }

    #[test]
    fn a_jump_of_the_venues_clock_is_no_queue_at_a_gate_that_has_yet_to_follow() {
        let (mut reporters, jump) = (Reporters::default(), Duration::from_secs(30));
        for nth in 1..20 {
            let old = Time(1 << 40) + REPORT_HEARD_EVERY * nth;
            let clock = |jumps_at| if nth < jumps_at { old } else { old + jump };
            for (gate, jumps_at) in [(0, 4), (1, 6), (2, 11)] {
                let (now, thread) = (clock(6), (Address::Gate(GateId(gate)), 0));
                assert_eq!(reporters.date(now, thread, clock(jumps_at)), now);
                reporters.hear(now, thread);
            }
        }
    }
}
