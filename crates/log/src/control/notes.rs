//! What a leader is waiting to give up on, told to its followers so that a successor goes on with the count. Otherwise a wait
//! that is longer than leaders last would never end.
//!
//! Notes are not logged, and may be a little out of date. So a successor first asks for a moment itself.

use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::message::LeadersNotes;
use quayside_cluster::{Address, Outbox};
use quayside_wire::Time;

use super::leader_state::LeaderState;
use super::state::ControlState;
use crate::{Job, Settings};

const TOLD_EVERY: Duration = Duration::from_millis(100);
/// After a longer time without a leader, whoever was silent may be back.
const BELIEVED_FOR: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Notes {
    latest: LeadersNotes,
    /// When this replica heard them, or made them.
    dated: Time,
    /// Its present term has begun from them.
    pub are_taken_up: bool,
}

impl Notes {
    pub fn hear(&mut self, now: Time, notes: LeadersNotes) {
        (self.latest, self.dated) = (notes, now);
    }

    /// For a leader. One that waits for nobody tells nothing.
    pub fn wake(
        &mut self,
        now: Time,
        leader_state: &mut LeaderState,
        (state, settings): (&ControlState, &Settings),
        out: &mut Outbox<Job>,
    ) {
        let LeaderState { confirmations, session_manager, .. } = leader_state;
        if !std::mem::replace(&mut self.are_taken_up, true) && now.since(self.dated) < BELIEVED_FOR {
            confirmations.inherit(now, &self.latest.silences);
            session_manager.queue.inherit(&self.latest.unheard);
            self.dated = now;
        }
        if (self.dated..self.dated + TOLD_EVERY).contains(&now) {
            return;
        }
        let notes = LeadersNotes {
            silences: confirmations.silences(now),
            unheard: session_manager.queue.unheard(&state.waitlist),
        };
        if notes != LeadersNotes::default() || notes != self.latest {
            let me = Address::Log(Group::Control, settings.replica);
            let followers = settings.layout.replicas_of(Group::Control).filter(|&it| it != me);
            followers.for_each(|follower| out.send(follower, notes.clone()));
        }
        self.hear(now, notes);
    }
}
