//! What is said about a tick once it has been stepped.

use quayside_world::{Body, BodyId, Bounds, Digest, MAX_MOVE, MemberHash, StateSum, Terrain, Tick, Venue};
use serde::{Deserialize, Serialize};

use crate::control::{LotId, TickEvents};
use crate::control_client::ControlClient;

/// How many ticks ahead a [`FootprintMap`] looks. More lets lanes run further ahead of the last final tick, and
/// widens every halo by twice the most that a body can move in the extra ticks.
pub const HORIZON: u64 = 3;

/// A checkpoint is taken of every tick that is a multiple of this.
pub const CHECKPOINT_EVERY: u64 = 30;

/// Where each lot of one tick can be: its bodies are inside its rectangle in that tick, and in the tick
/// before. It is worked out [`HORIZON`] ticks earlier from the cap on speed, so it is a proof and not a
/// guess, and like final state it is a pure function of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FootprintMap {
    /// By lot. A lot with no entry has no bodies.
    pub footprints: Vec<(LotId, Bounds)>,
}

impl FootprintMap {
    pub fn footprint(&self, lot: LotId) -> Option<Bounds> {
        let at = self.footprints.binary_search_by_key(&lot, |&(lot, _)| lot).ok()?;
        Some(self.footprints[at].1)
    }
}

/// A director's word that a tick is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub tick: Tick,
    pub digest: Digest,
    /// The footprint map of `tick + HORIZON`.
    pub footprint_map: FootprintMap,
}

/// All that is needed to go on from a final tick, apart from the bodies, which the archives keep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub tick: Tick,
    pub digest: Digest,
    pub venue: Venue,
    /// By lot: what the bodies of each lot that has any must add up to.
    pub lots: Vec<(LotId, MemberHash, StateSum)>,
    /// The footprint maps of `tick` up to `tick + HORIZON`, both included.
    pub footprint_maps: Vec<FootprintMap>,
}

impl Checkpoint {
    /// The empty venue. Its footprint maps are true because nobody joins before tick `HORIZON + 1`.
    pub fn opening(venue: Venue) -> Checkpoint {
        let footprint_maps = vec![FootprintMap::default(); HORIZON as usize + 1];
        Checkpoint { tick: Tick::OPENING, digest: Digest::default(), venue, lots: Vec::new(), footprint_maps }
    }

    /// The same, with its venue on this terrain. It is sent and logged on a bare one, as that happens every second.
    pub fn on(&self, terrain: &Terrain) -> Checkpoint {
        Checkpoint { venue: self.venue.on(terrain), ..self.clone() }
    }
}

/// The events of the [`HORIZON`] ticks after some tick: enough to tell whose each body will be by then.
pub struct Lookahead<'a> {
    tick_events: [&'a TickEvents; HORIZON as usize],
}

impl<'a> Lookahead<'a> {
    pub fn after(tick: Tick, control: &'a ControlClient) -> Option<Lookahead<'a>> {
        // Tick events are consecutive, so whoever has the first and the last has them all.
        control.tick_events(tick.next())?;
        control.tick_events(tick + HORIZON)?;
        let tick_events =
            std::array::from_fn(|i| &**control.tick_events(tick + 1 + i as u64).expect("consecutive"));
        Some(Lookahead { tick_events })
    }

    /// Where the bodies of `lot` are, by the lot that they will be in at the horizon.
    pub fn ahead(&self, lot: LotId, bodies: &[Body]) -> Vec<(LotId, Bounds)> {
        let gives =
            |tick_events: &&TickEvents| tick_events.handoffs.iter().any(|handoff| handoff.giver == lot);
        if !self.tick_events.iter().any(gives) {
            return Bounds::around(bodies.iter().map(Body::place))
                .map(|all| (lot, all))
                .into_iter()
                .collect();
        }
        merge(bodies.iter().map(|body| (destiny(body.id, lot, &self.tick_events), Bounds::at(body.place()))))
    }

    /// The footprint map of the horizon's tick, from every lot's [`Lookahead::ahead`] and the joins and relocations
    /// in between.
    pub fn footprint_map(&self, ahead: impl Iterator<Item = (LotId, Bounds)>) -> FootprintMap {
        let joiners = self.tick_events.iter().enumerate().flat_map(|(i, tick_events)| {
            let later = &self.tick_events[i + 1..];
            let arrivals = tick_events.joins.iter().chain(&tick_events.relocations);
            arrivals.map(|join| (destiny(join.body, join.lot, later), Bounds::at(join.place)))
        });
        let mut footprints = merge(ahead.chain(joiners));
        footprints.iter_mut().for_each(|(_, bounds)| *bounds = bounds.grown(HORIZON as i32 * MAX_MOVE));
        FootprintMap { footprints }
    }
}

/// A leaver stays in its last lot's footprint, which is then only a little too large.
fn destiny(body: BodyId, lot: LotId, tick_events: &[&TickEvents]) -> LotId {
    tick_events.iter().fold(lot, |lot, tick_events| {
        let mut handoffs = tick_events.handoffs.iter().filter(|handoff| handoff.giver == lot);
        handoffs.find(|handoff| handoff.bodies.binary_search(&body).is_ok()).map_or(lot, |h| h.taker)
    })
}

fn merge(parts: impl Iterator<Item = (LotId, Bounds)>) -> Vec<(LotId, Bounds)> {
    let mut merged: Vec<(LotId, Bounds)> = Vec::new();
    for (lot, bounds) in parts {
        match merged.binary_search_by_key(&lot, |&(lot, _)| lot) {
            Ok(at) => merged[at].1 = merged[at].1.union(bounds),
            Err(at) => merged.insert(at, (lot, bounds)),
        }
    }
    merged
}
