//! How high bodies are, which the map does not show. Undo tells by it who stood on a block.

use quayside_cluster::protocol::message::CheckpointPart;
use quayside_world::{Body, BodyId, Tick, metres};
use serde::Serialize;

/// As `web/console/src/riders.ts` reads it.
#[derive(Serialize)]
pub struct Elevations {
    /// That of the oldest part.
    tick: Tick,
    /// Those who are off the ground: how many metres, and whether they surf.
    bodies: Vec<(BodyId, f64, bool)>,
}

impl Elevations {
    pub fn of(parts: &[CheckpointPart]) -> Elevations {
        let raised = parts.iter().flat_map(|part| part.bodies.iter()).filter(|body| body.elevation() > 0);
        Elevations {
            tick: parts.iter().map(|part| part.tick).min().unwrap_or_default(),
            bodies: raised
                .map(|it| (it.id, metres(it.elevation()), it.pose() & Body::SURFING != 0))
                .collect(),
        }
    }
}
