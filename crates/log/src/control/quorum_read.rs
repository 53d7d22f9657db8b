//! How a leader knows that no session has ended without its knowing, though it logs nothing. It may have been deposed.
//!
//! It asks the other replicas where their logs end. Whatever was committed before the question is in a majority of the logs,
//! so its state is current once it has applied as much as any majority holds. That takes no clock, and no new entry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::calls::LeaderTime;
use quayside_cluster::protocol::message::{AskLogEnd, TellLogEnd};
use quayside_cluster::{Address, Layout, Outbox};
use quayside_wire::Time;

use crate::Job;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(10);
const MOST_WAITING: usize = 1 << 16;

/// One question is on its way at a time, for all the readers who came before it.
#[derive(Debug)]
pub struct QuorumRead<Reader> {
    waiting: BTreeSet<Reader>,
    question: Option<Question<Reader>>,
}

#[derive(Debug)]
struct Question<Reader> {
    asked: LeaderTime,
    readers: BTreeSet<Reader>,
    log_ends: BTreeMap<ReplicaId, u64>,
    repeat_at: Time,
}

impl<Reader> Default for QuorumRead<Reader> {
    fn default() -> Self {
        QuorumRead { waiting: BTreeSet::new(), question: None }
    }
}

impl<Reader: Ord> QuorumRead<Reader> {
    pub fn add(&mut self, reader: Reader) {
        if self.waiting.len() < MOST_WAITING {
            self.waiting.insert(reader);
        }
    }

    pub fn hear(&mut self, replica: ReplicaId, told: TellLogEnd) {
        if let Some(question) = self.question.as_mut().filter(|it| it.asked == told.asked) {
            question.log_ends.insert(replica, told.last);
        }
    }

    /// Returns those who may now be answered from the leader's state, which has `applied` so much of its log.
    pub fn wake(
        &mut self,
        now: LeaderTime,
        (layout, me): (Layout, ReplicaId),
        (applied, last): (u64, u64),
        out: &mut Outbox<Job>,
    ) -> BTreeSet<Reader> {
        let is_settled = |it: &mut Question<Reader>| {
            2 * it.log_ends.values().filter(|&&last| last <= applied).count() > layout.replicas.into()
        };
        let mut ready = self.question.take_if(is_settled).map(|it| it.readers).unwrap_or_default();
        if self.question.is_none() && !self.waiting.is_empty() {
            let (readers, log_ends) = (std::mem::take(&mut self.waiting), [(me, last)].into());
            self.question = Some(Question { asked: now, readers, log_ends, repeat_at: now.time });
            // A group of one has nobody to ask.
            ready.extend(self.question.take_if(is_settled).into_iter().flat_map(|it| it.readers));
        }
        if let Some(question) = self.question.as_mut().filter(|it| now.time >= it.repeat_at) {
            question.repeat_at = now.time + ASK_AGAIN_AFTER;
            let others =
                layout.replicas_of(Group::Control).filter(|&it| it != Address::Log(Group::Control, me));
            others.for_each(|other| out.send(other, AskLogEnd { asked: question.asked }));
        }
        ready
    }

    pub fn next_wake(&self) -> Time {
        self.question.as_ref().map_or(Time::NEVER, |question| question.repeat_at)
    }
}
