//! P6: a deposed owner is ignored, provisional output included.
//!
//! Provisional state has no right answer to compare with. So when a node sends a gate a provisional scene of
//! a lot that the gate has been told is no longer that node's, the scene is dyed on its way, by raising its
//! bodies far above the venue. No player may ever see one.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::control::Cast;
use quayside_cluster::message::Lane;
use quayside_cluster::{Address, Message};
use quayside_wire::{PlayerId, Record, View};

use super::{Breach, promise};

const DYE: u8 = u8::MAX;

/// The latest cast that each gate's process has been sent.
#[derive(Default)]
pub struct Fencing(BTreeMap<(Address, Duration), Cast>);

impl Fencing {
    pub fn delivering(&mut self, from: Address, to: (Address, Duration), message: &mut Message) {
        let Address::Gate(_) = to.0 else { return };
        let known = self.0.entry(to).or_default();
        match message {
            Message::Bulletin(bulletin) => {
                if let Some(notice) = bulletin.notice.as_ref().filter(|notice| notice.cast.id > known.id) {
                    *known = notice.cast.clone();
                }
            }
            Message::Scene(scene) if scene.lane == Lane::Provisional && scene.cast < known.id => {
                let deposed = known.role(scene.lot).is_some_and(|role| Address::Sim(role.owner) != from);
                if deposed {
                    let dyed = |mut record: Record| {
                        record.0[0] = DYE;
                        record
                    };
                    scene.records = scene.records.iter().copied().map(dyed).collect();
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
