//! The last ticks of the generation before, which an archive steps to check this one's opening. No sim node has them any more,
//! and players may still ask for them (P5).

use std::collections::BTreeMap;

use quayside_cluster::protocol::message::{EarlierReply, ExactQuery};
use quayside_cluster::protocol::packed::Packed;
use quayside_wire::KEPT_TICKS;
use quayside_world::{Body, Digest, Tick, World};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct EarlierTicks(BTreeMap<Tick, (Digest, Packed<Body>)>);

impl EarlierTicks {
    pub fn keep(&mut self, world: &World) {
        self.0.insert(world.tick(), (world.digest(), world.bodies().to_vec().into()));
        if self.0.len() > KEPT_TICKS as usize {
            self.0.pop_first();
        }
    }

    pub(crate) fn answer(&self, ExactQuery { wanted, .. }: ExactQuery) -> EarlierReply {
        let mut ticks = BTreeMap::<Tick, (Digest, Vec<Body>)>::new();
        for &(tick, id) in &wanted {
            let Some((digest, bodies)) = self.0.get(&tick) else { continue };
            let found = bodies.binary_search_by_key(&id, |it| it.id).map(|at| bodies[at]);
            ticks.entry(tick).or_insert((*digest, Vec::new())).1.extend(found);
        }
        let ticks = ticks.into_iter().map(|(tick, (digest, found))| (tick, (digest, found.into()))).collect();
        EarlierReply { wanted, ticks }
    }
}
