//! What players do at a concert, beside running about.

use std::time::Duration;

use quayside_client::Session;
use quayside_wire::{CueDraft, PlayerId, Profile};
use quayside_world::{BodyId, PlayerRole, Tick};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::Dice;

const PERFORMERS: u64 = 2;

pub fn profile(player: PlayerId) -> Profile {
    let role = if player.0 < PERFORMERS { PlayerRole::Performer } else { PlayerRole::Fan };
    Profile::new(role, &format!("player {}", player.0), &"?".repeat(player.0 as usize))
        .expect("crowds are small")
}

/// Returns the cue that the player has given, if they have, with its key. No two cues have the same data.
pub fn take_part(
    now: Duration,
    player: PlayerId,
    session: &mut Session,
    dice: &mut Dice,
) -> Option<(u64, CueDraft)> {
    let gives_in = if player.0 < PERFORMERS { 20 } else { 1 };
    match dice.random_range(0..200) {
        190.. => _ = session.ask_who(BodyId(dice.random_range(1..50))),
        186.. => {
            _ = session.follow(&Vec::from_iter(
                (0..dice.random_range(0..=8)).map(|_| PlayerId(dice.random_range(0..50))),
            ))
        }
        roll if roll < gives_in => {
            let draft = CueDraft {
                // Now and then too late.
                tick: if dice.random() {
                    Tick(0)
                } else {
                    session.tick(now)? + *[10, 75, 75, 150].choose(dice)?
                },
                lasts: *[0, 30, u32::MAX].choose(dice)?,
                elapsed: 0,
                topic: (*["song", "lights", "jump"].choose(dice)?).into(),
                data: format!("{:.<1$}", dice.random::<u64>(), dice.random_range(0..400)).into(),
            };
            return Some((session.give_cue(now, draft.clone()).ok()?, draft));
        }
        _ => {}
    }
    None
}
