//! What is said about a tick once it has been stepped.

use std::sync::Arc;

use quayside_wire::Time;
use quayside_world::{Body, Bounds, Digest, MemberHash, StateSum, Terrain, Tick, Venue};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::protocol::address::NodeId;
use crate::protocol::assignment::Assignment;
use crate::protocol::ids::LotId;
use crate::protocol::packed::Packed;
use crate::protocol::show::{Show, ShowNews};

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
    /// Those that have anyone in them when the tick is over, in order, and what each came to. A gate needs a scene
    /// with that sum from each.
    pub lots: Vec<(LotId, StateSum)>,
    /// The footprint map of `tick + HORIZON`.
    pub footprint_map: FootprintMap,
    /// If the show has rules of its own.
    pub show: Option<Arc<ShowNews>>,
    /// In this tick the venue has floors over one another, so heights count for who is nearest.
    pub has_ceilings: bool,
    /// When this director first said so. Gates measure their own lag from it.
    pub at: Time,
    /// Like `at`, and unlike the rest, this differs from one director to another.
    pub reporters: Reporters,
}

/// The nodes that had reported each lot when its tick became final, and so have its state. By lot, and then the quickest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reporters(Arc<[(LotId, NodeId)]>);

impl Reporters {
    pub fn of(&self, lot: LotId) -> impl Iterator<Item = NodeId> {
        let from_lot = &self.0[self.0.partition_point(|&(other, _)| other < lot)..];
        from_lot.iter().take_while(move |&&(other, _)| other == lot).map(|&(_, node)| node)
    }

    /// Who sends the gates a lot's final scene: the owner if that has reported, or else the first understudy that has. It goes
    /// by rank and not by speed, so that the directors choose alike.
    pub fn sender_of_scene(&self, lot: LotId, assignment: &Assignment) -> Option<NodeId> {
        assignment.of(lot)?.nodes().find(|&node| self.of(lot).any(|reporter| reporter == node))
    }
}

impl FromIterator<(LotId, NodeId)> for Reporters {
    fn from_iter<I: IntoIterator<Item = (LotId, NodeId)>>(reporters: I) -> Reporters {
        Reporters(reporters.into_iter().collect())
    }
}

/// What a lot came to, by an announcement's `lots`.
pub fn sum_of(lots: &[(LotId, StateSum)], lot: LotId) -> StateSum {
    lots.binary_search_by_key(&lot, |&(lot, _)| lot).map_or(StateSum::default(), |at| lots[at].1)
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
    #[serde(default)]
    pub show: Show,
}

impl Checkpoint {
    /// The empty venue. Its footprint maps are true because nobody joins before tick `HORIZON + 1`.
    pub fn opening(venue: Venue) -> Checkpoint {
        let footprint_maps = vec![FootprintMap::default(); HORIZON as usize + 1];
        Checkpoint {
            tick: Tick::OPENING,
            digest: Digest::default(),
            venue,
            lots: Vec::new(),
            footprint_maps,
            show: None,
        }
    }

    /// The same, with its venue on this terrain. It is sent and logged on a bare one, as that happens every second.
    pub fn on(&self, terrain: &Terrain) -> Checkpoint {
        Checkpoint { venue: self.venue.on(terrain), ..self.clone() }
    }

    /// Whether these are the bodies of one of its lots.
    pub fn has(&self, hashes: &LotHashes, lot: LotId, bodies: &[Body]) -> bool {
        self.lots.contains(&(lot, MemberHash::of(bodies.iter().map(|body| body.id)), StateSum::of(bodies)))
            && hashes.get(lot).is_none_or(|hash| hash == LotHash::of(bodies))
    }
}

/// The SHA-256 of a lot's bodies. Anyone can make up bodies that have a given [`StateSum`], but none that have this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LotHash([u8; 32]);

impl LotHash {
    pub fn of(bodies: &[Body]) -> LotHash {
        LotHash(Sha256::digest(bytemuck::cast_slice(bodies)).into())
    }
}

/// One for each lot of a checkpoint. They go with it to the archives and into the log, so that no archive can pass
/// off other bodies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LotHashes(Vec<(LotId, LotHash)>);

impl LotHashes {
    pub fn of(full_checkpoint: &FullCheckpoint) -> LotHashes {
        full_checkpoint.lots.iter().map(|(lot, bodies)| (*lot, LotHash::of(bodies))).collect()
    }

    /// None for a lot that was empty, which its member hash shows.
    pub fn get(&self, lot: LotId) -> Option<LotHash> {
        self.0.iter().find(|&&(other, _)| other == lot).map(|&(_, hash)| hash)
    }
}

impl FromIterator<(LotId, LotHash)> for LotHashes {
    fn from_iter<I: IntoIterator<Item = (LotId, LotHash)>>(hashes: I) -> LotHashes {
        LotHashes(hashes.into_iter().collect())
    }
}

/// A checkpoint with its bodies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FullCheckpoint {
    pub checkpoint: Arc<Checkpoint>,
    pub lots: Vec<(LotId, Packed<Body>)>,
}

impl FullCheckpoint {
    /// Whether a generation that opens with this was opened from the state whose digest is `ended`.
    pub fn goes_on_from(&self, ended: Digest) -> bool {
        let sum = self.lots.iter().map(|(_, bodies)| StateSum::of(bodies)).sum();
        self.checkpoint.digest == ended.then(self.checkpoint.tick, sum)
    }
}
