//! P6: a deposed owner is ignored, provisional output included.
//!
//! A deposed owner's provisional state may equal its successor's, so it has to be marked to be recognised. When a
//! node sends a gate a provisional scene of a lot that the gate knows is no longer that node's, the scene is *dyed*
//! on its way: its bodies are raised far above the venue. No player may ever see one.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::delta::{Bodies, Codec, Decoder};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Lane;
use quayside_cluster::{Address, Message};
use quayside_wire::{PlayerId, Record, View};
use quayside_world::Tick;

use super::{Breach, promise};

const DYE: u16 = 255;

#[derive(Default)]
pub struct Fencing {
    /// By each gate's process.
    gates: BTreeMap<(Address, Duration), Known>,
    codec: Codec,
}

#[derive(Default)]
struct Known {
    /// The latest that it has been sent.
    assignment: Assignment,
    /// A scene has to be decoded to be dyed. The last that could be stands in for one that has overtaken its base.
    scenes: BTreeMap<LotId, (Decoder<Tick>, Bodies)>,
}

impl Fencing {
    pub fn delivering(&mut self, from: Address, to: (Address, Duration), message: &mut Message) {
        let Address::Gate(_) = to.0 else { return };
        let Known { assignment, scenes } = self.gates.entry(to).or_default();
        match message {
            Message::ControlUpdate(control_update) => {
                if let Some(cluster_state) = control_update
                    .cluster_state
                    .as_ref()
                    .filter(|cluster_state| cluster_state.assignment.id > assignment.id)
                {
                    *assignment = cluster_state.assignment.clone();
                }
            }
            Message::Scene(scene) if scene.lane == Lane::Provisional => {
                let (decoder, bodies) = scenes.entry(scene.lot).or_default();
                let decoded = decoder.hear(&mut self.codec, scene.tick, scene.delta.clone());
                let deposed =
                    assignment.of(scene.lot).is_some_and(|assigned| Address::Sim(assigned.owner) != from);
                decoded.into_iter().take(1).for_each(|(_, this)| *bodies = this);
                if deposed && scene.assignment < assignment.id {
                    let dyed =
                        bodies.records.iter().map(|record| Record::new(View { z: DYE, ..record.view() }));
                    scene.delta =
                        self.codec.encode(&Bodies::default(), &Bodies::default().then(dyed.collect()));
                }
            }
            _ => {}
        }
    }

    pub fn check(player: PlayerId, view: View) -> Result<(), Breach> {
        promise!(6, view.z != DYE, "{player:?} was shown body {} by a deposed owner", view.body);
        Ok(())
    }
}
