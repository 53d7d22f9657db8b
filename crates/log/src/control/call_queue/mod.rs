//! Calls, from their arrival at the control leader until they are answered. One that is dropped is sent again.
//!
//! Each waits for an entry that is proposed after it has come, even if it only reads. That entry's commit shows that
//! this replica still led, and so that it knew of every call that had been confirmed.

use std::time::Duration;

use quayside_cluster::protocol::calls::{
    Action, Call, CallAttempt, CallError, CallReply, Caller, Conditions, LeaderTime, OLDEST_CALL, Obstacle,
    Query, QueueFigures, Reply, Request, Search, venue_version,
};
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::set_list::BadSetList;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_cluster::{Address, Outbox};
use quayside_wire::Time;

use super::state::ControlState;
use crate::Job;

/// More than all directors have waiting for one kind of caller.
pub const MOST_WAITING: usize = 256;
const MOST_IN_AN_ENTRY: usize = 64;
/// Reads alone cause no more entries than one in this long.
const READS_EVERY: Duration = Duration::from_millis(4);
/// For this long after it has proposed an entry that was committed, a leader refuses an unknown token at once. So
/// strangers cost the log next to nothing. It is far too short for a successor to be elected and to appoint anyone.
const REFUSES_STRANGERS_FOR: Duration = Duration::from_millis(40);
/// Calls that are made this close together may be logged in either order.
const SIMULTANEOUS_WITHIN: Duration = Duration::from_millis(150);
/// By a call that needs the body of a player who is between two. Its director still has time to hear a refusal.
const NEW_BODY_AWAITED_FOR: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct Waiter {
    director: Address,
    call: Call,
    conditions: Conditions,
    /// Its deadline had passed when the entry on its way was made.
    has_expired: bool,
}

/// A search by name that may be answered now. It reads every name, so it is left to the [shadow](super::shadow).
#[derive(Debug)]
pub struct NameSearch {
    pub director: Address,
    pub call: Call,
    pub at: LeaderTime,
}

#[derive(Debug, Default)]
pub struct CallQueue {
    /// For the next entry, and for the one on its way.
    waiting: Vec<Waiter>,
    in_flight: Vec<Waiter>,
    /// When the last entry was proposed, and when the last was that has been committed.
    proposed: LeaderTime,
    confirmed: Time,
    /// For all stewards together, so that none can make a tick late. An action sends every part a new cluster
    /// state, and a search reads every name.
    actions: TokenBucket<50, 200>,
    searches: TokenBucket<30, 5>,
    name_searches: Vec<NameSearch>,
    has_taken_over: bool,
    /// What kept newcomers out as the last entry was proposed, apart from what the log holds.
    pub obstacles: Vec<Obstacle>,
    pub queue: QueueFigures,
}

impl CallQueue {
    pub fn take(
        &mut self,
        now: LeaderTime,
        director: Address,
        CallAttempt { call, conditions }: CallAttempt,
        state: &ControlState,
        out: &mut Outbox<Job>,
    ) {
        let is_known = |other: &Waiter| (other.director, other.call.id) == (director, call.id);
        if state.cluster_state.is_none() || self.waiting.iter().chain(&self.in_flight).any(is_known) {
            return;
        }
        let is_stranger = state.name_for(&call).is_err();
        if is_stranger && (self.confirmed..self.confirmed + REFUSES_STRANGERS_FOR).contains(&now.time) {
            return out
                .send(director, CallReply { id: call.id, result: Err(CallError::UnknownCaller), at: now });
        }
        let is_paid = match call.request {
            _ if is_stranger || call.caller == Caller::Operator => true,
            Request::Ask(Query::Me | Query::MakerOf(_)) => true,
            Request::Ask(_) => self.searches.take(now.time),
            Request::Act(_) => self.actions.take(now.time),
        };
        let has_room = call.request.to_log().is_none()
            || state.staff.has_room_for(call.caller)
            || state.has_reply_to(&call);
        if is_paid && has_room && self.waiting.len() < MOST_WAITING {
            self.waiting.push(Waiter { director, call, conditions, has_expired: false });
        }
    }

    /// Call it in every turn in which this replica leads.
    pub fn wake(&mut self, now: Time) {
        if !std::mem::replace(&mut self.has_taken_over, true) {
            // Its predecessor may just have allowed stewards their burst.
            self.actions.spend(now, 195);
        }
    }

    /// When those who wait need an entry, if none has been proposed for another reason by then.
    pub fn due(&self) -> Time {
        let due = |waiter: &Waiter| match waiter.call.request {
            Request::Act(_) => Time::default(),
            Request::Ask(_) => self.proposed.time + READS_EVERY,
        };
        self.waiting.iter().map(due).min().unwrap_or(Time::NEVER)
    }

    /// Call it for every entry. `state` has applied all that come before it, and `successors` are its own.
    pub fn for_the_next_entry(
        &mut self,
        now: LeaderTime,
        state: &ControlState,
        successors: &[SessionKey],
    ) -> Vec<Call> {
        let awaits_a_body = |call: &Call| match call.request {
            Request::Act(Action::Move { player, .. }) | Request::Ask(Query::Find(Search::Player(player))) => {
                call.made.is_some_and(|made| now.time < made + NEW_BODY_AWAITED_FOR)
                    && (state.successors.contains_key(&player)
                        || successors.iter().any(|it| it.player == player))
            }
            _ => false,
        };
        let is_rebuilding = |call: &Call| matches!(call.request, Request::Act(Action::Venue(_)));
        let is_for_the_list = |call: &Call| matches!(call.request, Request::Act(Action::Set(_)));
        let mut calls = Vec::new();
        self.proposed = now;
        // So that within an entry, too, no call undoes a newer one.
        self.waiting.sort_by_key(|waiter| waiter.call.made);
        for mut waiter in std::mem::take(&mut self.waiting) {
            let call = &waiter.call;
            if call.request.to_log().is_some() && !state.has_reply_to(call) {
                // Its director sends it again.
                if awaits_a_body(call) {
                    continue;
                }
                // The conditions of a second change to the venue or the set list can be checked only once the first has
                // been applied.
                let names_a_list = is_for_the_list(call) && waiter.conditions.version.is_some();
                if calls.len() == MOST_IN_AN_ENTRY
                    || (is_rebuilding(call) && calls.iter().any(is_rebuilding))
                    || (names_a_list && calls.iter().any(is_for_the_list))
                {
                    self.waiting.push(waiter);
                    continue;
                }
                waiter.has_expired = waiter.conditions.deadline.is_some_and(|it| !now.is_before(it));
                let logged = || match call.refused.or_else(|| waiter.check(now, state).err()) {
                    Some(why) => call.refused_for(why),
                    None => call.clone(),
                };
                calls.extend((!waiter.has_expired).then(logged));
            }
            self.in_flight.push(waiter);
        }
        calls
    }

    pub fn take_name_searches(&mut self) -> impl Iterator<Item = NameSearch> {
        self.name_searches.drain(..)
    }

    /// `state` has applied the entry that was on its way.
    pub fn committed(&mut self, state: &ControlState, out: &mut Outbox<Job>) {
        self.confirmed = self.proposed.time;
        for Waiter { director, call, has_expired, .. } in self.in_flight.drain(..) {
            if matches!(call.request, Request::Ask(Query::Find(Search::Name(_)))) && state.has_reply_to(&call)
            {
                self.name_searches.push(NameSearch { director, call, at: self.proposed });
                continue;
            }
            // A copy through another director may have been logged, though this one has expired.
            if let Some(mut result) = state.reply_to(&call).or(has_expired.then_some(Err(CallError::Expired)))
            {
                match &mut result {
                    Ok(Reply::Doors(obstacles)) => obstacles.extend(&self.obstacles),
                    Ok(Reply::Queue(figures)) => *figures = self.queue,
                    _ => {}
                }
                out.send(director, CallReply { id: call.id, result, at: self.proposed });
            }
        }
    }
}

impl Waiter {
    fn check(&self, now: LeaderTime, state: &ControlState) -> Result<(), CallError> {
        let (version, cluster_state) = (self.conditions.version, state.open_cluster_state());
        if self.call.made.is_some_and(|made| now.time.since(made) > OLDEST_CALL) {
            return Err(CallError::HeldUp);
        }
        let Request::Act(action) = &self.call.request else { return Ok(()) };
        if let Some(meant) = version {
            let (present, why) = match action {
                Action::Set(_) => (state.cues.list_version(state.sealed), BadSetList::OtherList.into()),
                _ => (Some(venue_version(&cluster_state.venue)), CallError::VenueChanged),
            };
            if present.is_some_and(|it| it != meant) {
                return Err(why);
            }
        }
        let (Some(made), schedule) = (self.call.made, cluster_state.schedule) else { return Ok(()) };
        // A call is recorded in a tick that has begun, or in the one from which the schedule holds.
        let its_own = schedule.tick_at(made + SIMULTANEOUS_WITHIN).max(schedule.tick);
        let logged_later = state.staff.latest().take_while(|record| record.tick > its_own);
        let mut later = logged_later.chain(state.staff.made_in(made + SIMULTANEOUS_WITHIN..now.time));
        let rebuilds = matches!(action, Action::Venue(new) if *new != cluster_state.venue.without_terrain());
        match later.any(|record| record.refused.is_none() && action.would_undo(&record.action)) {
            true => Err(CallError::Overtaken),
            // Only a version shows that its caller knows of the changes that have been confirmed.
            false if version.is_none() && rebuilds && state.staff.may_have_rebuilt() => {
                Err(CallError::NoVersion)
            }
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests;
