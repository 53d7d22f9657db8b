//! Calls, from their arrival at the control leader until they are answered. One that is dropped is sent again.

use quayside_wire::Time;

use super::state::ControlState;
use crate::log::Job;
use crate::protocol::calls::{Call, CallReply, Caller, Query, Request};
use crate::token_bucket::TokenBucket;
use crate::{Address, Outbox};

const MOST_IN_AN_ENTRY: usize = 64;

#[derive(Debug, Default)]
pub struct CallQueue {
    /// Calls for the next entry, and those in the one on its way, each with the director that waits.
    waiting: Vec<(Address, Call)>,
    in_flight: Vec<(Address, Call)>,
    /// For all stewards together, so that none can make a tick late. An action sends every part a new cluster
    /// state, and a search reads every name on the thread that seals.
    actions: TokenBucket<50, 200>,
    searches: TokenBucket<30, 5>,
}

impl CallQueue {
    pub fn take(
        &mut self,
        now: Time,
        from: Address,
        call: Call,
        state: &ControlState,
        out: &mut Outbox<Job>,
    ) {
        let is_known = |(asker, other): &(Address, Call)| (*asker, other.id) == (from, call.id);
        if state.cluster_state.is_none() || self.waiting.iter().chain(&self.in_flight).any(is_known) {
            return;
        }
        let is_steward = call.caller != Caller::Operator && state.staff.name_of(call.caller).is_ok();
        let is_paid = match call.request {
            _ if !is_steward => true,
            Request::Ask(Query::Me) => true,
            Request::Ask(_) => self.searches.take(now),
            Request::Act(_) => self.actions.take(now),
        };
        if is_paid {
            self.answer_or_queue(from, call, state, out);
        }
    }

    pub fn for_the_next_entry(&mut self) -> Vec<Call> {
        self.in_flight = std::mem::take(&mut self.waiting);
        self.in_flight.iter().map(|(_, call)| call.clone()).collect()
    }

    /// `state` has applied the entry that was on its way.
    pub fn committed(&mut self, state: &ControlState, out: &mut Outbox<Job>) {
        for (director, call) in std::mem::take(&mut self.in_flight) {
            self.answer_or_queue(director, call, state, out);
        }
    }

    fn answer_or_queue(&mut self, from: Address, call: Call, state: &ControlState, out: &mut Outbox<Job>) {
        match state.reply_to(&call) {
            Some(result) => out.send(from, CallReply { id: call.id, result }),
            None if self.waiting.len() < MOST_IN_AN_ENTRY => self.waiting.push((from, call)),
            None => {}
        }
    }
}
