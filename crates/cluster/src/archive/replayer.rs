//! Steps a world on from a checkpoint through its log, and follows which lot each body is in.

use std::collections::BTreeMap;

use quayside_world::{Body, BodyId, Events, Input, Rules, World};

use super::FullCheckpoint;
use crate::protocol::ids::LotId;
use crate::protocol::packed::Packed;
use crate::protocol::tick_events::TickEvents;

pub struct Replayer {
    world: World,
    lots: BTreeMap<BodyId, LotId>,
    /// The first half of the next tick is done.
    has_moved: bool,
}

impl Replayer {
    pub fn new(FullCheckpoint { checkpoint, lots }: &FullCheckpoint) -> Replayer {
        let bodies = || lots.iter().flat_map(|(lot, bodies)| bodies.iter().map(move |body| (*body, *lot)));
        let (venue, crowd) = (checkpoint.venue.clone(), bodies().map(|(body, _)| body).collect());
        Replayer {
            world: World::restore(checkpoint.tick, checkpoint.digest, venue, crowd),
            lots: bodies().map(|(body, lot)| (body.id, lot)).collect(),
            has_moved: false,
        }
    }

    /// To step ticks that earlier rules made.
    pub fn under(self, rules: Rules) -> Replayer {
        Replayer { world: self.world.under(rules), ..self }
    }

    pub fn world(&self) -> &World {
        &self.world
    }

    /// Does the half of the next tick that needs nothing from the log, unless that is done. The bodies are then of no tick.
    pub fn move_crowd(&mut self) {
        if !std::mem::replace(&mut self.has_moved, true) {
            _ = self.world.advance();
        }
    }

    /// `tick_events` are the next tick's, and `inputs` are sorted.
    pub fn step(&mut self, tick_events: &TickEvents, inputs: &[Input]) {
        assert_eq!(tick_events.tick, self.world.tick().next(), "ticks are replayed in order");
        for handoff in &tick_events.handoffs {
            self.lots.extend(handoff.bodies.iter().map(|&body| (body, handoff.taker)));
        }
        self.lots.extend(tick_events.joins.iter().map(|join| (join.body, join.lot)));
        let joins = Vec::from_iter(tick_events.joins.iter().map(|join| join.newcomer()));
        let leaves = Vec::from_iter(tick_events.leaves.iter().map(|&(body, _)| body));
        leaves.iter().for_each(|body| _ = self.lots.remove(body));
        self.move_crowd();
        self.has_moved = false;
        self.world.resume().act(Events {
            joins: &joins,
            leaves: &leaves,
            relocations: &tick_events.relocated(),
            venue: tick_events.venue.as_ref(),
            inputs,
        });
    }

    /// Those that have any bodies.
    pub fn lots(&self) -> Vec<(LotId, Packed<Body>)> {
        let mut lots = BTreeMap::<LotId, Vec<Body>>::new();
        self.world.bodies().iter().for_each(|body| lots.entry(self.lots[&body.id]).or_default().push(*body));
        lots.into_iter().map(|(lot, bodies)| (lot, bodies.into())).collect()
    }
}
