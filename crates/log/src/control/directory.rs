//! Who is who, as any control replica tells a gate. Both name players by their public numbers.

use std::time::Duration;

use quayside_cluster::protocol::message::{AskPeople, People};
use quayside_wire::{Person, Profile, Time};
use quayside_world::BodyId;

use super::state::ControlState;

/// A follower whose last tick began longer ago may be cut off from its group. If the venue waits, only the leader tells.
const CURRENT_FOR: Duration = Duration::from_millis(500);

pub fn is_current(state: &ControlState, now: Time) -> bool {
    state.cluster_state.as_ref().is_some_and(|it| now < it.schedule.start_of(state.sealed) + CURRENT_FOR)
}

/// Whose a body is never changes, but who is in is told only from a state that `is_current`.
pub fn look_up(state: &ControlState, ask: AskPeople, is_current: bool) -> People {
    let person = |body: BodyId| {
        let player = state.public_number(state.members.get(&body)?.session.player);
        let profile = state.profiles.get(&body).cloned().unwrap_or_default();
        Some(Person { player, profile: Profile { login: None, reward: 0, ..profile } })
    };
    // This replica may be behind, and must not say that a newcomer is nobody.
    let joined = ask.bodies.into_iter().filter(|&body| body <= state.last_body);
    let body_of = |number| state.staying_body_of(*state.by_public_number.get(&number)?);
    People {
        people: joined.map(|body| (body, person(body))).collect(),
        bodies: ask
            .players
            .into_iter()
            .filter(|_| is_current)
            .map(|player| (player, body_of(player)))
            .collect(),
    }
}
