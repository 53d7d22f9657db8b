//! How a gate knows that its ban list and its ticket keys are current. It serves players, and judges their tickets, only
//! while it does (P11). All else that decides who gets in is decided by the log itself.
//!
//! This is a *quorum read*. The gate asks every control replica where its log ends. A ban that was confirmed before
//! the question is in a majority of those logs, so any majority's answers name an entry at or after it. Once the gate
//! has every sanction up to that entry, it holds a lease. The lease counts from when the gate *asked*, by its own
//! clock, so an answer that waited in a queue, or for a pause to end, proves nothing. No leader is needed, and no
//! replica's clock.
//!
//! The way by which an answer comes does not matter either. So a gate that hears too few replicas has those whom it does
//! hear ask the others.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::calls::{LogPosition, PullSanctions, Sanctions};
use quayside_cluster::timeouts::{BAN_LEASE, RENEW_BAN_LEASE_EVERY};
use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::{TicketKey, Time};

use crate::Out;

/// The backend's half of the ban list: it fetches sanctions, and keeps the lease.
#[derive(Debug, Default)]
pub struct SanctionFeed {
    heard: u64,
    announced: u64,
    /// The latest that any replica has told of, with the version of their cluster state.
    ticket_keys: (u64, Vec<TicketKey>),
    /// The gate has every sanction and every change of keys in the entries up to this one.
    known_through: u64,
    /// Those that could still lengthen the lease, oldest first.
    questions: VecDeque<Question>,
    last_asked: Time,
    /// For questions out of turn, which any stranger can cause.
    extra: TokenBucket<10, 3>,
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

    /// Asks at once, if it has not since then.
    pub fn ask_since(&mut self, now: Time, since: Time) {
        if since > self.last_asked && self.extra.take(now) {
            self.last_asked = Time::default();
        }
    }

    /// Returns them if they are the next that the frontends need.
    pub fn hear(&mut self, news: Sanctions) -> Option<Arc<Sanctions>> {
        (news.count > self.heard && news.after.is_none_or(|after| after == self.heard)).then(|| {
            self.heard = news.count;
            news.into()
        })
    }

    /// Returns them if the frontends need them.
    pub fn hear_keys(&mut self, version: u64, keys: &[TicketKey]) -> Option<Arc<[TicketKey]>> {
        let (known_version, known) = &mut self.ticket_keys;
        let is_news = version > *known_version && keys != known;
        *known_version = version.max(*known_version);
        is_news.then(|| {
            *known = keys.to_vec();
            keys.into()
        })
    }

    /// Returns when the lease now ends, if that is later than before. Its keys must have been heard first.
    pub fn hear_position(&mut self, position: &LogPosition, layout: Layout) -> Option<Time> {
        if position.sanctions <= self.heard {
            self.known_through = self.known_through.max(position.applied);
        }
        if let Some(question) = self.questions.iter_mut().find(|it| it.asked == position.asked) {
            question.log_ends.entry(position.replica).or_insert(position.last);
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
            let pass_on = self.questions.iter().any(|it| 2 * it.log_ends.len() <= layout.replicas.into());
            self.questions.push_back(Question { asked: now, log_ends: BTreeMap::new() });
            let pull = PullSanctions { heard: self.heard, asked: now, pass_on };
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
            let (replica, (gate, sanctions, version, ticket_keys)) = (ReplicaId(replica), Default::default());
            let position =
                LogPosition { replica, gate, asked, last, applied, sanctions, version, ticket_keys };
            feed.hear_position(&position, layout)
        };
        assert_eq!([hear(0, 7, 7), hear(0, 7, 7), hear(1, 8, 7)], [None; 3]);
        assert_eq!(hear(1, 9, 8), Some(asked + BAN_LEASE));
    }
}
