//! Who is who, as any control replica tells a gate.

use quayside_wire::Person;
use quayside_world::BodyId;

use super::state::ControlState;
use crate::protocol::message::{AskPeople, People};

pub fn look_up(state: &ControlState, ask: AskPeople) -> People {
    let person = |body: BodyId| {
        let player = state.members.get(&body)?.session.player;
        Some(Person { player, profile: state.profiles.get(&body).cloned().unwrap_or_default() })
    };
    // This replica may be behind, and must not say that a newcomer is nobody.
    let joined = ask.bodies.into_iter().filter(|&body| body <= state.last_body);
    let body_of = |player| state.bodies.get(&player).copied().filter(|body| !state.leaving.contains(body));
    People {
        people: joined.map(|body| (body, person(body))).collect(),
        bodies: ask.players.into_iter().map(|player| (player, body_of(player))).collect(),
    }
}
