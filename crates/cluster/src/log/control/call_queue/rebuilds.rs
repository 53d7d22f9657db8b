//! The latest changes to the venue. One that names no version replaces whatever is there, so only the time tells whether its
//! caller can have known of another. If not, the two are *rivals*, and one of them is refused.
//!
//! That is the later one, unless the earlier named a version and has yet to be confirmed. Its caller reads the venue
//! before changing it, and so can make the change again.

use std::collections::VecDeque;

use quayside_wire::Time;

use crate::log::control::state::ControlState;
use crate::protocol::calls::{
    Action, Call, CallError, CallId, CallRecord, REBUILD_CONFIRMED_AFTER, RIVALS_WITHIN, Request,
};

const MOST_REMEMBERED: usize = 256;

/// Those that this leader has logged, oldest first.
#[derive(Debug, Default)]
pub struct Rebuilds(VecDeque<Rebuild>);

#[derive(Debug)]
struct Rebuild {
    id: CallId,
    logged: Time,
    has_version: bool,
    replaced_by: Option<CallId>,
}

impl Rebuilds {
    /// For a call that is to be logged now, unless this refuses it.
    pub fn admit(
        &mut self,
        now: Time,
        call: &Call,
        has_version: bool,
        state: &ControlState,
    ) -> Result<(), CallError> {
        let Request::Act(action @ Action::Venue(venue)) = &call.request else { return Ok(()) };
        let is_blind = !has_version && *venue != state.open_cluster_state().venue.without_terrain();
        if let Some(made) = call.made.filter(|_| is_blind) {
            let span = (made - RIVALS_WITHIN).min(now - REBUILD_CONFIRMED_AFTER)..now + RIVALS_WITHIN;
            let is_another_leaders = |it: &CallRecord| {
                it.refused.is_none()
                    && action.would_undo(&it.action)
                    && self.0.iter().all(|own| own.id != it.id)
            };
            if state.staff.made_in(span.clone()).any(is_another_leaders) {
                return Err(CallError::VenueChanged);
            }
            let is_rival = |it: &&mut Rebuild| span.contains(&it.logged) && took_effect(it.id, state);
            let rivals = Vec::from_iter(self.0.iter_mut().filter(is_rival));
            if !rivals.iter().all(|it| it.has_version && now < it.logged + REBUILD_CONFIRMED_AFTER) {
                return Err(CallError::VenueChanged);
            }
            rivals.into_iter().for_each(|it| it.replaced_by = Some(call.id));
        }
        if self.0.len() == MOST_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back(Rebuild { id: call.id, logged: now, has_version, replaced_by: None });
        Ok(())
    }

    pub fn has_replaced(&self, id: CallId, state: &ControlState) -> bool {
        self.0.iter().any(|it| it.id == id && it.replaced_by.is_some_and(|by| took_effect(by, state)))
    }
}

fn took_effect(id: CallId, state: &ControlState) -> bool {
    state.staff.record_of(id).is_some_and(|it| it.refused.is_none())
}
