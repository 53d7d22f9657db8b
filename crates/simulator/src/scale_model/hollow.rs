//! Scenes with their crowds taken out. Sixty gates would need twenty cores to index the real ones.

use quayside_cluster::protocol::delta::{Bodies, Codec};
use quayside_cluster::protocol::message::Scene;
use quayside_wire::{Record, View};
use quayside_world::BodyId;

/// It has one body, which stands for the checksum of all. So it can be decoded just when the real one could.
pub fn hollow(scene: &Scene, codec: &mut Codec) -> Scene {
    let [base, bodies] = scene.delta.checksums().map(|checksum| {
        let [x, y, z, facing, ..] = checksum.to_le_bytes();
        let (body, x, y, z) = (BodyId(1 + u32::from(scene.lot.0)), x.into(), y.into(), z.into());
        let record = Record::new(View { body, x, y, z, facing, ..View::default() });
        Bodies::default().then(Vec::from_iter((checksum != 0).then_some(record)))
    });
    Scene { delta: codec.encode(&base, &bodies), ..*scene }
}
