//! The latest provisional scene of each lot, and the picture that they make together.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{FAR_EVERY, Record, Time};
use quayside_world::{BodyId, Tick};

use super::picture::Picture;
use super::tableau::{Sieve, Tableau};
use crate::address::NodeId;
use crate::control::{Cast, LotId};
use crate::message::Scene;

/// A round does not wait for a lot that has been silent for this long.
const AWAITED_FOR: Duration = Duration::from_millis(120);
/// After this long its bodies are taken out of the picture, rather than shown standing still.
const SHOWN_FOR: Duration = Duration::from_secs(2);
/// So that a record's age fits its byte.
const MOST_TICKS_BEHIND: u64 = 200;

#[derive(Debug)]
struct Held {
    scene: Scene,
    /// The one before, from the same node.
    earlier: Option<Scene>,
    from: NodeId,
    heard: Time,
}

impl Held {
    /// The next tick's scenes come while a round is still under way. Its last players must not skip a tick.
    fn for_round(&self, round: Tick) -> &Scene {
        self.earlier.as_ref().filter(|_| self.scene.tick > round).unwrap_or(&self.scene)
    }
}

#[derive(Debug, Default)]
pub struct Provisional {
    lots: BTreeMap<LotId, Held>,
    /// The tick of each lot's scene in the picture.
    drawn: BTreeMap<LotId, Tick>,
    /// Counts the pictures, from 1.
    pub serial: u64,
    /// The newest lot's. Each record's age counts back from it.
    pub tick: Tick,
    pub everyone: Tableau,
    /// The share of the crowd whose turn it is to be shown to those who are far from it.
    pub in_turn: Picture,
    turn: usize,
    sieve: Sieve,
    scratch: Vec<Record>,
}

impl Provisional {
    /// Only the owner in the latest cast is heard (P6). The sender may know a later cast than we do.
    pub fn hear(&mut self, now: Time, from: NodeId, scene: Scene, cast: &Cast) {
        let owns = scene.cast > cast.id || cast.role(scene.lot).is_some_and(|role| role.owner == from);
        let overtaken = |held: &Held| {
            if held.from == from {
                held.scene.tick > scene.tick && now < held.heard + AWAITED_FOR
            } else {
                held.scene.cast > scene.cast.max(cast.id)
            }
        };
        if owns && !self.lots.get(&scene.lot).is_some_and(overtaken) {
            let earlier = self.lots.remove(&scene.lot).filter(|held| held.from == from);
            let earlier = earlier
                .and_then(|held| if held.scene.tick < scene.tick { Some(held.scene) } else { held.earlier });
            self.lots.insert(scene.lot, Held { scene, earlier, from, heard: now });
        }
    }

    /// Whether every lot that is keeping up, and has anyone for this gate, has shown `tick`.
    pub fn has_reached(&self, now: Time, tick: Tick) -> bool {
        let awaited = self
            .lots
            .values()
            .filter(|held| now < held.heard + AWAITED_FOR && !held.scene.records.is_empty());
        awaited.map(|held| held.scene.tick).min().is_some_and(|slowest| slowest >= tick)
    }

    /// Whether there is a scene for this round that is not in the picture.
    pub fn has_news(&self, round: Tick) -> bool {
        self.lots.iter().any(|(lot, held)| self.drawn.get(lot) != Some(&held.for_round(round).tick))
    }

    pub fn pass_the_turn(&mut self) {
        self.turn = (self.turn + 1) % FAR_EVERY;
    }

    pub fn draw(&mut self, now: Time, round: Tick, row_steps: u32) {
        self.lots.retain(|_, held| now < held.heard + SHOWN_FOR);
        let scenes = self.lots.values().map(|held| held.for_round(round));
        self.drawn = scenes.clone().map(|scene| (scene.lot, scene.tick)).collect();
        let tick = scenes.clone().map(|scene| scene.tick).max().unwrap_or_default();
        let scenes = scenes.map(|scene| (tick.since(scene.tick), scene.records.clone()));
        let scenes = scenes.filter(|&(behind, _)| behind <= MOST_TICKS_BEHIND).collect();
        self.everyone.draw_sifted(scenes, &mut self.sieve, row_steps);

        // Every record is written, and kept or not by a sum: a branch here would often be guessed wrong.
        let mut count = 0;
        self.scratch.resize(self.sieve.records().len(), Record::default());
        for record in self.sieve.records() {
            self.scratch[count] = *record;
            count += usize::from(turn_of(record.body()) == self.turn);
        }
        self.in_turn.draw(self.scratch[..count].iter(), row_steps * 2);
        (self.tick, self.serial) = (tick, self.serial + 1);
    }
}

/// Hashed, because neighbours' ids are often in step with their places.
#[inline]
fn turn_of(body: BodyId) -> usize {
    ((u64::from(body.0.wrapping_mul(0x9e37_79b1)) * FAR_EVERY as u64) >> 32) as usize
}
