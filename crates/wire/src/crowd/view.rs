//! The one rounded form in which a far body is shown to everyone (P5).

use quayside_world::{BodyId, Tick};

use crate::{RISES_PER_METRE, STEPS_PER_METRE, View};

/// How many slices the crowd is dealt into, which is also the ticks between two showings of a body.
pub const SLICES: u64 = 30;
/// A player is owed this many of the other bodies by their numbers: the nearest.
pub const MOST_OWED: usize = 40_000;
/// That holds from so long after they have joined. Until then they are owed the coarse grid.
pub const CROWD_OWED_AFTER: std::time::Duration = std::time::Duration::from_secs(15);
/// A jump lasts 13 ticks, so looking at a body this often misses none.
pub const SAMPLE_EVERY: u64 = 10;

const AIRBORNE: u8 = 2;
const SHOVING: u8 = 4;

/// How finely the crowd is shown: the side of a cell, in 64ths of a metre.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(pub u8);

impl Level {
    /// 62.5 cm, at which 99% of bodies are drawn within about 40 cm. The promise is 45.
    pub const USUAL: Level = Level(40);
    /// 65.6 cm, for a large crowd. That is 1.6 cm further out, and saves a full house 2.6 kbit/s. See `journal/where-a-players-bytes-go.md`.
    pub const THRIFTY: Level = Level(42);

    /// The side in a view's steps.
    #[inline]
    pub(super) fn steps(self) -> u32 {
        2 * u32::from(self.0)
    }

    /// Each body has a grid of its own. With one for all, a pit would be drawn as a lattice with several on each point.
    #[inline]
    fn offset(self, body: BodyId) -> [u32; 2] {
        let hash = body.0.wrapping_mul(0x9e37_79b9);
        let hash = (hash ^ hash >> 15).wrapping_mul(0x85eb_ca6b);
        [hash >> 24, hash >> 16 & 0xff].map(|byte| (byte * self.steps()) >> 8)
    }

    /// The cell of a place, and in which quarter of it the place is, along each axis.
    #[inline]
    pub fn locate(self, body: BodyId, at: [u32; 2]) -> ([u32; 2], [u8; 2]) {
        let offset = self.offset(body);
        let quarters = [0, 1].map(|axis| at[axis].wrapping_add(offset[axis]).wrapping_mul(4) / self.steps());
        (quarters.map(|it| it / 4), quarters.map(|it| (it % 4) as u8))
    }

    /// The middle of a cell, in a view's steps.
    pub(super) fn middle(self, body: BodyId, cell: [u32; 2]) -> [u32; 2] {
        let (offset, side) = (self.offset(body), self.steps());
        [0, 1].map(|axis| (cell[axis] * side + side / 2).saturating_sub(offset[axis]))
    }

    /// The south-west corner of a cell, in metres.
    #[inline]
    pub fn corner(self, body: BodyId, cell: [u32; 2]) -> [f32; 2] {
        let (offset, side) = (self.offset(body), self.steps());
        [0, 1].map(|axis| ((cell[axis] * side) as f32 - offset[axis] as f32 - 0.5) / STEPS_PER_METRE as f32)
    }

    pub fn metres(self) -> f32 {
        self.steps() as f32 / STEPS_PER_METRE as f32
    }
}

/// A pure function of a body's final state in its slice's tick, and 10 and 20 ticks before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct FarView {
    pub body: BodyId,
    pub cell: [u32; 2],
    /// Of its lowest point, in half metres, rounded down. A jump from the ground does not change it.
    pub height: u8,
    /// As a view's, but never shoving, and airborne if it was in any of the three ticks.
    pub pose: u8,
    /// How many of the three ticks passed before it was airborne, or had the emote that it has. 0 if it did neither.
    pub onset: u8,
}

impl FarView {
    pub const METRES_PER_HEIGHT: f32 = 0.5;

    /// `earlier` are its poses 20 and 10 ticks before, or 0 if it had not joined.
    #[inline]
    pub fn of(level: Level, view: View, earlier: [u8; 2]) -> FarView {
        let poses = [earlier[0], earlier[1], view.pose];
        let shows = |pose: &u8| pose & AIRBORNE != 0 || (pose >> 4 != 0 && pose >> 4 == view.pose >> 4);
        FarView {
            body: view.body,
            cell: level.locate(view.body, [view.x, view.y]).0,
            height: (u32::from(view.z) * 2 / RISES_PER_METRE) as u8,
            pose: view.pose & !SHOVING | (earlier[0] | earlier[1]) & AIRBORNE,
            onset: poses.iter().position(shows).unwrap_or(0) as u8,
        }
    }

    /// The slice that shows a body, or that a tick shows.
    pub fn slice_of_body(body: BodyId) -> usize {
        body.0 as usize % SLICES as usize
    }

    pub fn slice_of_tick(tick: Tick) -> usize {
        (tick.0 % SLICES) as usize
    }

    /// What a showing's checksum covers of it.
    #[inline]
    pub(super) fn checked_bytes(self) -> [u8; 16] {
        let FarView { body, cell: [x, y], height, pose, onset } = self;
        bytemuck::cast([body.0.to_le_bytes(), x.to_le_bytes(), y.to_le_bytes(), [height, pose, onset, 0]])
    }

    pub(super) fn is_acting(pose: u8) -> bool {
        pose & (AIRBORNE | 0xf0) != 0
    }
}
