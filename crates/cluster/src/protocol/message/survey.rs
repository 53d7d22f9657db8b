//! What the leading director is told of where bodies and islands are.

use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use quayside_world::{BodyId, Place, Straggler, Tick};
use serde::{Deserialize, Serialize};

use crate::protocol::ids::LotId;
use crate::protocol::packed::Packed;

/// A sim node shares a long pass among up to so many workers. With more, its final lane would be what takes longest.
pub const MOST_PASS_WORKERS: usize = 3;

/// A lot's owner to the leading director, a few times a second. It is only advice: any placement is correct.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    pub tick: Tick,
    pub lot: LotId,
    /// Sightings are measured from here, in steps of `step` units.
    pub origin: Place,
    pub step: u16,
    /// By id: the bodies that the lot moved through this tick, which is before its joins and leaves.
    #[serde(with = "crate::protocol::packed::compressed")]
    pub sightings: Packed<Sighting>,
    /// The other lot reports each of these too.
    #[serde(with = "crate::protocol::packed::compressed")]
    pub contacts: Packed<Contact>,
    /// Of each sighting's feet, if the venue has a floor over another.
    #[serde(with = "crate::protocol::packed::compressed")]
    pub elevations: Packed<i32>,
    /// How many others each sighting might have touched in this tick, which is most of what makes one dearer than another.
    #[serde(with = "crate::protocol::packed::compressed")]
    pub pairs: Packed<u16>,
    pub stragglers: Vec<Straggler>,
    /// The processor time that the owner has lately spent on the mean body in a tick, if it has measured that yet.
    pub price: Option<Duration>,
    /// How many threads the owner can share that work among.
    pub workers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Sighting {
    pub body: BodyId,
    pub steps: [u16; 2],
    /// The index of the sighting that stands for its island, which is its own if it touches nobody.
    pub island: u32,
    /// East and north, in units a tick.
    pub velocity: [i16; 2],
}

/// A touch between a body of this lot and a body of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Contact {
    /// The index of our body's sighting.
    pub ours: u32,
    pub theirs: BodyId,
}

impl Survey {
    /// What all of the lot takes in a tick.
    pub fn time(&self) -> Duration {
        self.price.unwrap_or_default().saturating_mul(self.sightings.len() as u32)
    }

    /// What it says of its workers, as far as that can be true.
    pub fn believed_workers(&self) -> u32 {
        u32::from(self.workers).clamp(1, MOST_PASS_WORKERS as u32)
    }

    /// Where each sighting is, with its elevation if that is told.
    pub fn feet(&self) -> impl Iterator<Item = (Place, i32)> {
        let elevations = self.elevations.iter().copied().chain(std::iter::repeat(0));
        self.sightings.iter().map(|sighting| self.place(sighting)).zip(elevations)
    }

    pub fn place(&self, sighting: &Sighting) -> Place {
        let [east, north] = sighting.steps.map(|steps| u32::from(steps) * u32::from(self.step));
        Place {
            x: self.origin.x.saturating_add_unsigned(east),
            y: self.origin.y.saturating_add_unsigned(north),
        }
    }
}
