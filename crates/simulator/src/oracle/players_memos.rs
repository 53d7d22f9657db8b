//! A player's new body begins with the memo that their last one had, unless the rules have been unloaded meanwhile.

use std::collections::BTreeMap;

use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_rules::{LEAD_TICKS, WholeShow};
use quayside_wire::PlayerId;
use quayside_world::{Body, BodyId, Memo, Tick};

use super::promise;
use crate::Breach;

#[derive(Default)]
pub struct PlayersMemos {
    players: BTreeMap<BodyId, PlayerId>,
    /// None if they left so soon after an unload that it may be forgotten.
    memos: BTreeMap<PlayerId, Option<Memo>>,
    /// For how many more ticks that is so.
    unsure_for: u64,
}

impl PlayersMemos {
    pub fn part_with(&mut self, body: &Body) {
        self.memos.insert(self.players[&body.id], (self.unsure_for == 0).then(|| body.memo()));
    }

    /// `show` has just been taken through this tick. Gives the number of memos that were handed back.
    pub fn follow(&mut self, tick_events: &TickEvents, show: &WholeShow) -> Result<u64, Breach> {
        let (tick, mut returned): (Tick, _) = (tick_events.tick, 0);
        for (join, &player) in tick_events.joins.iter().zip(&tick_events.players) {
            self.players.insert(join.body, player);
            let given =
                show.returns().iter().find(|it| it.0 == join.body).map(|it| it.1.memo).unwrap_or_default();
            let had = self.memos.remove(&player).unwrap_or(Some(Memo::default()));
            promise!(
                2,
                had.is_none_or(|it| it == given),
                "{player:?} had {had:?}, and has {given:?} in tick {tick}"
            );
            returned += u64::from(given != Memo::default());
        }
        self.unsure_for = self.unsure_for.saturating_sub(1);
        if tick_events.modules.iter().any(|module| module.is_none()) {
            self.memos.clear();
            self.unsure_for = LEAD_TICKS + HORIZON;
        }
        Ok(returned)
    }
}
