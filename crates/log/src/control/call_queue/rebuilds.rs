//! A change to the venue that names no version replaces whatever is there, so only the time tells whether its caller can
//! have known of the change before it. If not, the two are *rivals*, and the later one is refused.

use std::time::Duration;

use quayside_cluster::protocol::calls::{
    Action, CHANGE_THE_VENUE, Call, CallRecord, REBUILD_CONFIRMED_AFTER, RIVALS_WITHIN, Request,
};
use quayside_wire::Time;

use super::SIMULTANEOUS_WITHIN;
use crate::control::state::ControlState;

/// A change after which the last leader sealed fewer ticks may have been committed only by the election.
const COMMITTED_WITHIN_TICKS: u64 = 3;
/// No director waits longer for an answer.
const AWAITED_FOR: Duration = Duration::from_secs(3);

/// The log says when each change was proposed. This knows when the last was committed, which may have been much later.
#[derive(Debug, Default)]
pub struct Rebuilds {
    committed: Option<Time>,
    has_just_committed: bool,
}

impl Rebuilds {
    pub fn take_over(&mut self, now: Time, state: &ControlState) {
        let mut awaited = state.staff.made_in(now - AWAITED_FOR..now + SIMULTANEOUS_WITHIN);
        self.has_just_committed =
            awaited.any(|it| has_rebuilt(it) && it.tick + COMMITTED_WITHIN_TICKS > state.sealed);
    }

    /// For a call of the entry that has just been applied.
    pub fn note_commit(&mut self, call: &Call, state: &ControlState) {
        self.has_just_committed |= state.staff.record_of(call.id).is_some_and(has_rebuilt);
    }

    pub fn note_time(&mut self, now: Time) {
        if std::mem::take(&mut self.has_just_committed) {
            self.committed = Some(now);
        }
    }

    /// For a call that names no version.
    pub fn has_rival(&self, now: Time, call: &Call, state: &ControlState) -> bool {
        let (Request::Act(Action::Venue(venue)), Some(made)) = (&call.request, call.made) else {
            return false;
        };
        let span = (made - RIVALS_WITHIN).min(now - REBUILD_CONFIRMED_AFTER)..now + SIMULTANEOUS_WITHIN;
        *venue != state.open_cluster_state().venue.without_terrain()
            && (self.committed.is_some_and(|it| span.contains(&it))
                || state.staff.made_in(span).any(has_rebuilt))
    }
}

fn has_rebuilt(record: &CallRecord) -> bool {
    record.refused.is_none()
        && matches!(&record.action, Action::Abridged { text, .. } if text == CHANGE_THE_VENUE)
}
