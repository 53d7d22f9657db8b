//! Holds each checkpoint back until two nodes have computed the same state for it, in every lot that has two lanes.
//!
//! A tick is final on the first report, so one node's wrong result can be announced before the other lane's report
//! raises the alarm. The checkpoint from which everyone then restarts must not depend on that one node.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{StateSum, Tick};

use super::tally::{Alarm, HELD_TICKS};
use crate::protocol::address::NodeId;
use crate::protocol::assignment::Assignment;
use crate::protocol::finality::{CHECKPOINT_EVERY, Checkpoint};
use crate::protocol::ids::LotId;
use crate::protocol::message::{Report, ResendReports};
use crate::{Address, Event, Outbox};

/// A second lane that has confirmed nothing for this long does not count as one. It may be unable to catch up
/// until there is a newer checkpoint to start from, so to wait for it could be to wait for ever.
const PATIENCE: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(200);
const MOST_WAITING: usize = 16;

#[derive(Default)]
pub struct Crosscheck {
    /// Of checkpoints' ticks only.
    results: BTreeMap<(Tick, LotId), Outcome>,
    /// Oldest first.
    waiting: VecDeque<Arc<Checkpoint>>,
    /// Since when checkpoints have been waiting with none released.
    since: Option<Time>,
    next_ask: Time,
}

struct Outcome {
    sum: StateSum,
    first: NodeId,
    confirmed: bool,
}

impl Crosscheck {
    pub fn hear(&mut self, node: NodeId, report: &Report, last_final: Tick) -> Result<(), Alarm> {
        let &Report { tick, lot, sum, .. } = report;
        if !tick.0.is_multiple_of(CHECKPOINT_EVERY) || tick >= last_final + HELD_TICKS {
            return Ok(());
        }
        let outcome =
            self.results.entry((tick, lot)).or_insert(Outcome { sum, first: node, confirmed: false });
        if outcome.sum != sum {
            return Err(Alarm::lanes_differ(tick, lot));
        }
        outcome.confirmed |= outcome.first != node;
        Ok(())
    }

    pub fn add(&mut self, checkpoint: Arc<Checkpoint>) {
        if self.waiting.len() == MOST_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back(checkpoint);
    }

    pub fn forget_through(&mut self, kept: Tick) {
        while self.waiting.pop_front_if(|checkpoint| checkpoint.tick <= kept).is_some() {}
        while self.results.first_key_value().is_some_and(|(&(tick, _), _)| tick <= kept) {
            self.results.pop_first();
        }
    }

    /// Stops the clock on second lanes. Called while this director does not lead, or does not hear the log.
    pub fn pause(&mut self) {
        self.since = None;
    }

    /// The next checkpoint that may be kept. Earlier ones that are still unconfirmed are given up.
    pub fn release<Job>(
        &mut self,
        now: Time,
        assignment: &Assignment,
        out: &mut Outbox<Job>,
    ) -> Option<Arc<Checkpoint>> {
        let newest = self.waiting.back()?;
        let at = match self
            .waiting
            .iter()
            .position(|waiting| self.unconfirmed(waiting, assignment).next().is_none())
        {
            Some(at) => at,
            None if now.since(*self.since.get_or_insert(now)) > PATIENCE => {
                let lots = self.unconfirmed(newest, assignment).collect();
                out.note(Event::Unconfirmed { tick: newest.tick, lots });
                self.waiting.len() - 1
            }
            None => {
                self.ask_for_reports(now, assignment, out);
                return None;
            }
        };
        self.since = None;
        self.waiting.drain(..=at).next_back()
    }

    /// The second report may have been lost, or sent before this director started.
    fn ask_for_reports<Job>(&mut self, now: Time, assignment: &Assignment, out: &mut Outbox<Job>) {
        let Some((newest, since)) = self.waiting.back().zip(self.since) else { return };
        if now < self.next_ask.max(since + ASK_EVERY) {
            return;
        }
        for lot in self.unconfirmed(newest, assignment) {
            let first = self.results.get(&(newest.tick, lot)).map(|outcome| outcome.first);
            let nodes = assignment.of(lot).into_iter().flat_map(|assigned| assigned.nodes());
            for node in nodes.filter(|&node| Some(node) != first) {
                out.send(Address::Sim(node), ResendReports { lot, from: newest.tick });
            }
        }
        self.next_ask = now + ASK_EVERY;
    }

    fn unconfirmed(&self, checkpoint: &Checkpoint, assignment: &Assignment) -> impl Iterator<Item = LotId> {
        checkpoint.lots.iter().map(|&(lot, ..)| lot).filter(|&lot| {
            let has_two_lanes = assignment.of(lot).is_some_and(|assigned| !assigned.understudies.is_empty());
            has_two_lanes
                && !self.results.get(&(checkpoint.tick, lot)).is_some_and(|outcome| outcome.confirmed)
        })
    }
}
