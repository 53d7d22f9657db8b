//! What players and the operator do at a concert.

use std::time::Duration;

use quayside_client::Session;
use quayside_cluster::protocol::calls::Action;
use quayside_cluster::protocol::set_list::{Item, ItemCue, SetCommand, SetList};
use quayside_wire::{CueDraft, PlayerId, Profile};
use quayside_world::{BodyId, PlayerRole, Tick};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::SimRng;

const PERFORMERS: u64 = 2;
/// The set list has so many items of so many ticks. Each has one cue on this topic, whose data is its number.
pub const ITEMS: u64 = 4;
pub const ITEM_TICKS: u64 = 60;
pub const SET_TOPIC: &str = "item";

pub fn is_performer(player: PlayerId) -> bool {
    player.0 < PERFORMERS
}

pub fn profile(player: PlayerId) -> Profile {
    let role = if is_performer(player) { PlayerRole::Performer } else { PlayerRole::Fan };
    Profile::new(role, &format!("player {}", player.0), &"?".repeat(player.0 as usize))
        .expect("crowds are small")
}

/// Returns the cue that the player has given, if they have, with its key. No two cues have the same data.
pub fn take_part(
    now: Duration,
    player: PlayerId,
    session: &mut Session,
    rng: &mut SimRng,
) -> Option<(u64, CueDraft)> {
    let gives_in = if is_performer(player) { 20 } else { 1 };
    match rng.random_range(0..200) {
        190.. => _ = session.ask_who(BodyId(rng.random_range(1..50))),
        186.. => {
            _ = session.follow(&Vec::from_iter(
                (0..rng.random_range(0..=8)).map(|_| PlayerId(rng.random_range(0..50))),
            ))
        }
        roll if roll < gives_in => {
            let draft = CueDraft {
                // Now and then too late.
                tick: if rng.random() {
                    Tick(0)
                } else {
                    session.tick(now)? + *[10, 75, 75, 150].choose(rng)?
                },
                lasts: *[0, 30, u32::MAX].choose(rng)?,
                elapsed: 0,
                topic: (*["song", "lights", "jump"].choose(rng)?).into(),
                data: format!("{:.<1$}", rng.random::<u64>(), rng.random_range(0..400)).into(),
            };
            return Some((session.give_cue(draft.clone()).ok()?, draft));
        }
        _ => {}
    }
    None
}

/// It is for two seconds after it is given.
pub fn long_cue(nth: u64) -> Action {
    Action::Cue(CueDraft {
        topic: "lights".into(),
        data: format!("{nth:.<390}").into(),
        ..CueDraft::default()
    })
}

/// Called ten times a second.
pub fn operate(rng: &mut SimRng) -> Option<Action> {
    let item = |nth: u64| {
        let cue = ItemCue { at: 0, lasts: u32::MAX, topic: SET_TOPIC.into(), data: nth.to_string().into() };
        Item { title: "".into(), ticks: ITEM_TICKS as u32, cues: vec![cue] }
    };
    Some(Action::Set(match rng.random_range(0..50) {
        0 | 1 => SetCommand::Run(SetList { items: (0..ITEMS).map(item).collect() }.into()),
        2 | 3 => SetCommand::Pause,
        4..8 => SetCommand::Resume,
        8 | 9 => SetCommand::Skip,
        10 => SetCommand::Stop,
        11 | 12 => {
            let data = rng.random::<u64>().to_string().into();
            return Some(Action::Cue(CueDraft {
                lasts: 90,
                topic: "lights".into(),
                data,
                ..CueDraft::default()
            }));
        }
        _ => return None,
    }))
}
