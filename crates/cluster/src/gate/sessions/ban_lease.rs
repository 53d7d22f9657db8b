//! How a gate knows that its ban list is current. It serves players only while it does (P11).
//!
//! This is a *quorum read*. The gate asks every control replica where its log ends. A ban that was confirmed before
//! the question is in a majority of those logs, so any majority's answers name an entry at or after it. Once the gate
//! has every sanction up to that entry, it holds a lease. The lease counts from when the gate *asked*, by its own
//! clock, so an answer that waited in a queue, or for a pause to end, proves nothing. No leader is needed, and no
//! replica's clock.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quayside_wire::Time;

use crate::Layout;
use crate::gate::Out;
use crate::protocol::address::{Group, ReplicaId};
use crate::protocol::calls::{LogPosition, PullSanctions, Sanctions};
use crate::timeouts::{BAN_LEASE, RENEW_BAN_LEASE_EVERY};

/// The backend's half of the ban list: it fetches sanctions, and keeps the lease.
#[derive(Debug, Default)]
pub struct SanctionFeed {
    heard: u64,
    announced: u64,
    /// The gate has every sanction in the entries up to this one.
    known_through: u64,
    /// Those that could still lengthen the lease, oldest first.
    questions: VecDeque<Question>,
    last_asked: Time,
    lease: Time,
}

#[derive(Debug)]
struct Question {
    asked: Time,
    log_ends: BTreeMap<ReplicaId, u64>,
}

impl SanctionFeed {
    /// The cluster state counts so many sanctions. If that is news, they are fetched at once.
    pub fn expect(&mut self, count: u64) {
        if count > self.announced.max(self.heard) {
            self.last_asked = Time::default();
        }
        self.announced = count;
    }

    /// Returns them if they are the next that the frontends need.
    pub fn hear(&mut self, news: Sanctions) -> Option<Arc<Sanctions>> {
        (news.count > self.heard && news.after.is_none_or(|after| after == self.heard)).then(|| {
            self.heard = news.count;
            news.into()
        })
    }

    /// Returns when the lease now ends, if that is later than before.
    pub fn hear_position(&mut self, from: ReplicaId, position: LogPosition, layout: Layout) -> Option<Time> {
        if position.sanctions <= self.heard {
            self.known_through = self.known_through.max(position.applied);
        }
        if let Some(question) = self.questions.iter_mut().find(|it| it.asked == position.asked) {
            question.log_ends.entry(from).or_insert(position.last);
        }
        let is_settled = |question: &Question| {
            let covered = question.log_ends.values().filter(|&&last| last <= self.known_through);
            2 * covered.count() > layout.replicas.into()
        };
        let newest = self.questions.iter().rposition(is_settled)?;
        self.lease = self.questions.drain(..=newest).next_back()?.asked + BAN_LEASE;
        Some(self.lease)
    }

    pub fn wake(&mut self, now: Time, layout: Layout, out: &mut Out) {
        if now >= self.next_wake() {
            self.last_asked = now;
            self.questions.retain(|question| now < question.asked + BAN_LEASE);
            self.questions.push_back(Question { asked: now, log_ends: BTreeMap::new() });
            let pull = PullSanctions { heard: self.heard, asked: now };
            layout.replicas_of(Group::Control).for_each(|replica| out.send(replica, pull));
        }
    }

    /// Twice as often while it lacks sanctions, or a few questions in a row have come to nothing.
    pub fn next_wake(&self) -> Time {
        let is_pressed = self.heard < self.announced || self.questions.len() > 2;
        self.last_asked + RENEW_BAN_LEASE_EVERY / (1 + u32::from(is_pressed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replica 1 and a leader that the gate cannot hear may have committed entry 8, and it may be a ban.
    #[test]
    fn an_entry_that_is_not_known_to_be_committed_holds_up_the_lease() {
        let (layout, asked) = (Layout { shards: 1, replicas: 3, directors: 1, archives: 1 }, Time(1 << 50));
        let mut feed = SanctionFeed::default();
        feed.wake(asked, layout, &mut Out::default());
        let mut hear = |replica, last, applied| {
            feed.hear_position(ReplicaId(replica), LogPosition { asked, last, applied, sanctions: 0 }, layout)
        };
        assert_eq!([hear(0, 7, 7), hear(0, 7, 7), hear(1, 8, 7)], [None; 3]);
        assert_eq!(hear(1, 9, 8), Some(asked + BAN_LEASE));
    }
}
