//! What each thread of each gate has said of a player's last packet, and how far that can be believed.
//!
//! A report says how long ago the packet came, so that no two clocks need agree. One that has been held up, by a cut link
//! or a pause of this replica, so makes it seem later than it was. Gates repeat themselves, and the next puts that right.

use std::time::Duration;

use quayside_wire::Time;
use rustc_hash::FxHashMap;

use crate::Address;
use crate::timeouts::LISTEN_FOR;

/// A gate, a partner, and those that they have lately replaced.
const MOST_REPORTS: usize = 6;

/// A gate, and one of its threads.
pub type Thread = (Address, u8);

#[derive(Debug, Default)]
pub struct Reporters(FxHashMap<Thread, Reporter>);

#[derive(Debug, Default)]
struct Reporter {
    /// From then on, all that waited during the last break in its reports has been read.
    steady_from: Time,
    last_report: Time,
}

impl Reporters {
    /// Returns whether its reports have been coming without a break.
    pub fn hear(&mut self, now: Time, thread: Thread) -> bool {
        let reporter = self.0.entry(thread).or_default();
        if now >= std::mem::replace(&mut reporter.last_report, now) + LISTEN_FOR {
            reporter.steady_from = now + LISTEN_FOR;
        }
        now >= reporter.steady_from
    }

    pub fn have_all_gone_quiet(&self, now: Time) -> bool {
        self.0
            .values()
            .map(|reporter| reporter.last_report)
            .max()
            .is_some_and(|last| now >= last + LISTEN_FOR)
    }

    /// Whether to listen for longer would change nothing about a player who seems silent, or who does not.
    pub fn are_sure(&self, now: Time, reports: &Reports, seems_silent: bool) -> bool {
        reports.0.iter().map(|report| &self.0[&report.thread]).all(|reporter| {
            let is_quiet = now >= reporter.last_report + LISTEN_FOR;
            if is_quiet { !seems_silent } else { now >= reporter.steady_from }
        })
    }
}

/// About one player.
#[derive(Debug, Default)]
pub struct Reports(Vec<Report>);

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
