//! Shows any tick of a history, by stepping on from where it is or from the nearest checkpoint.

use quayside_cluster::protocol::ids::LotId;
use quayside_rules::WholeShow;
use quayside_store::archive::{Entry, History, Stretch};
use quayside_world::{Body, BodyId, Digest, Tick, Touch, World};
use rustc_hash::FxHashMap;

use super::{ReplayError, step, world_at};

/// It shows the latest generation.
pub struct Projector {
    history: History,
    stretch: Stretch,
    history_checkpoints: Vec<Tick>,
    world: World,
    show: WholeShow,
    lots: FxHashMap<BodyId, LotId>,
    /// The rest of the segment in hand.
    ahead: std::vec::IntoIter<Entry>,
}

/// One tick, when it is over.
pub struct Still {
    pub digest: Digest,
    /// By id.
    pub bodies: Vec<Body>,
    /// Of each body.
    pub lots: Vec<LotId>,
    pub touches: Vec<Touch>,
}

impl Projector {
    pub fn new(history: History) -> Result<Projector, ReplayError> {
        let stretch = history.last_stretch()?;
        let mut projector = Projector {
            history_checkpoints: history.checkpoints()?.into_iter().map(|(tick, _)| tick).collect(),
            world: world_at(&history, &stretch, stretch.start.0)?.0,
            show: WholeShow::default(),
            lots: FxHashMap::default(),
            ahead: Default::default(),
            history,
            stretch,
        };
        projector.jump_to(projector.stretch.start.0).map(|()| projector)
    }

    /// Who touches whom is found by the next step, so the history must hold the tick after this one.
    pub fn show(&mut self, tick: Tick) -> Result<Still, ReplayError> {
        let history_checkpoint = self
            .history_checkpoints
            .iter()
            .copied()
            .rfind(|&history_checkpoint| history_checkpoint <= tick)
            .unwrap_or_default();
        if !(history_checkpoint..=tick).contains(&self.world.tick()) {
            self.jump_to(history_checkpoint)?;
        }
        while self.world.tick() < tick {
            self.step()?;
        }
        let (digest, bodies) = (self.world.digest(), self.world.bodies().to_vec());
        let lots = bodies.iter().map(|body| self.lots.get(&body.id).copied().unwrap_or_default()).collect();
        Ok(Still { digest, bodies, lots, touches: self.step()? })
    }

    fn jump_to(&mut self, history_checkpoint: Tick) -> Result<(), ReplayError> {
        let lots = self.history.state(&self.stretch, history_checkpoint)?.lots;
        ((self.world, self.show), self.ahead) =
            (world_at(&self.history, &self.stretch, history_checkpoint)?, Default::default());
        self.lots = lots.iter().flat_map(|(lot, bodies)| bodies.iter().map(|body| (body.id, *lot))).collect();
        Ok(())
    }

    fn step(&mut self) -> Result<Vec<Touch>, ReplayError> {
        let tick = self.world.tick().next();
        if self.ahead.len() == 0 {
            let read = self.history.follow(&self.stretch, tick - 1).next().ok_or(ReplayError::Gap(tick))?;
            self.ahead = read?.0.entries.into_iter();
        }
        let entry = self.ahead.next().ok_or(ReplayError::Gap(tick))?;
        for handoff in &entry.tick_events.handoffs {
            self.lots.extend(handoff.bodies.iter().map(|&body| (body, handoff.taker)));
        }
        self.lots.extend(entry.tick_events.joins.iter().map(|join| (join.body, join.lot)));
        entry.tick_events.leaves.iter().for_each(|(body, _)| _ = self.lots.remove(body));
        step(&mut self.world, &mut self.show, &entry, None)
    }
}
