//! Solids that have an underside, and so several floors over one spot.
//!
//! To a body, a solid is either overhead or just what it would be if it reached the ground. So walls and floors know
//! nothing of undersides. All that is added is that no move may bring a body's head into what was over it.

use super::solid::Solid;
use super::tree::Question;
use super::walk::SLOP;
use super::{Disc, Ground, Walk};
use crate::body::MAX_HEIGHT;
use crate::{Access, Body, Footing, Place, units};

/// Any body passes under what is this far above its feet. It is the same for a speck and a surfer, who must have room
/// to grow and to stand up.
pub const HEADROOM: i32 = units(1.85);

/// The lowest underside over a body.
#[derive(Clone, Copy)]
pub(crate) struct Ceiling(i32);

impl Ceiling {
    /// Whether there is room under it to stand on a floor.
    pub fn clears(self, floor: i32) -> bool {
        floor <= self.0 - HEADROOM
    }

    /// How high feet that are at `z` may be thrown or lifted.
    pub fn highest_from(self, z: i32) -> i32 {
        z.max(self.0 - MAX_HEIGHT)
    }
}

impl Ground {
    #[inline(always)]
    pub fn has_ceilings(&self) -> bool {
        self.has_ceilings
    }

    /// Whether one whose feet are at a place and a height is in a closed zone, or inside a solid. The way out may be long, and
    /// nobody is eased through a floor, so those who stay there are [moved](crate::Straggler).
    pub fn is_trap_at(&self, place: Place, z: i32, role: impl Into<Access>) -> bool {
        let role = role.into();
        let holds_them = |it: &Solid| !it.is_over(z) && it.top(place) > z.saturating_add(SLOP);
        self.is_closed_at(place, z, role) || self.built_at(place, role).any(holds_them)
    }

    /// Whether there is a ceiling over a body that is no higher than the feet of another.
    pub(crate) fn has_floor_between(&self, lower: &Body, upper: &Body) -> bool {
        self.built_at(lower.place(), lower.access())
            .any(|it| it.is_over(lower.z) && it.underside() <= upper.z)
    }

    /// Whether some solid at a place has an underside, so that it may have several floors.
    pub(crate) fn has_ceiling_at(&self, place: Place, role: Access) -> bool {
        self.built_at(place, role).any(Solid::is_raised)
    }

    /// The blocks and slabs at a place, at any height. Of a pile of blocks, at least the highest.
    fn built_at(&self, place: Place, role: Access) -> impl Iterator<Item = &Solid> {
        self.near(place, role, Question::Underfoot(place)).filter(move |it| !it.is_zone && it.contains(place))
    }

    /// Every height at which one of this role can stand at a place, from the lowest.
    pub fn floors_at(&self, place: Place, role: impl Into<Access> + Copy) -> impl Iterator<Item = i32> {
        self.footings(place, role).map(|(z, _)| z).filter(move |_| self.bounds().contains(place))
    }

    /// Of those, the floor of someone whose feet are at about `z`.
    pub fn floor_under(&self, place: Place, z: i32, role: impl Into<Access> + Copy) -> Option<i32> {
        let (height, footing) = self.underfoot(place, z, role);
        (footing != Footing::Wall && self.bounds().contains(place)).then_some(height)
    }

    /// The same whatever zones there are, with its footing, and whether there is another floor under it.
    pub(crate) fn storey_at(&self, place: Place, z: i32) -> Option<(i32, Footing, bool)> {
        let (floor, footing) = self.underfoot(place, z, Access::ALL);
        let is_upstairs = self.footings(place, Access::ALL).any(|(lower, _)| lower < floor);
        (footing != Footing::Wall && self.bounds().contains(place)).then_some((floor, footing, is_upstairs))
    }

    /// The tops at a place that have headroom and are no walls, from the lowest.
    pub(super) fn footings(
        &self,
        place: Place,
        role: impl Into<Access> + Copy,
    ) -> impl Iterator<Item = (i32, Footing)> {
        let mut next = Some(0);
        let tops = std::iter::from_fn(move || {
            loop {
                let z = next.take()?;
                let (top, footing) = self.underfoot(place, z, role);
                if self.has_ceilings && top > z {
                    next = Some(top);
                } else {
                    next = self.has_ceilings.then(|| self.next_top(place, z, role)).flatten();
                    return Some((top, footing));
                }
            }
        });
        tops.filter(|&(_, footing)| footing != Footing::Wall)
    }

    /// The lowest top of what is overhead.
    fn next_top(&self, place: Place, z: i32, role: impl Into<Access> + Copy) -> Option<i32> {
        let overhead = self.near(place, role.into(), Question::Underfoot(place)).filter(|it| it.is_over(z));
        let met = overhead.filter_map(|it| it.intrusion(place, Body::MIN_RADIUS));
        met.filter(|it| it.is_underfoot(Body::MIN_RADIUS) && it.top > z).map(|it| it.top).min()
    }

    /// Over all within `clearance` of a body, as any of that would be a wall to it if it rose.
    pub(crate) fn ceiling(&self, body: Disc, clearance: i32) -> Ceiling {
        let near = self.near(body.centre, body.role, Question::Wall(Disc { radius: clearance, ..body }));
        let over = near.filter(|it| it.is_over(body.z) && it.intrusion(body.centre, clearance).is_some());
        Ceiling(over.map(|it| it.underside()).min().unwrap_or(i32::MAX))
    }

    /// A step with no headroom over it is a wall, which one follows along either axis.
    #[inline(never)]
    pub(super) fn walk_under_ceilings(
        &self,
        body: Disc,
        clearance: i32,
        wanted: [i32; 2],
        most: i32,
    ) -> Walk {
        let fits = |walk: &Walk| {
            walk.floor <= body.z || self.ceiling(body.moved(walk.step), clearance).clears(walk.floor)
        };
        let walk = self.walk_among_walls(body, clearance, wanted, most);
        if fits(&walk) {
            return walk;
        }
        let parts = [[wanted[0], 0], [0, wanted[1]]].into_iter().filter(|&part| part != [0, 0]);
        let mut walks = parts.map(|part| self.walk_among_walls(body, clearance, part, most));
        walks.find(fits).unwrap_or_else(|| self.halt(walk, body))
    }

    /// What is left of a walk that would end with no headroom.
    pub(crate) fn halt(&self, walk: Walk, body: Disc) -> Walk {
        let floor = if walk.buried { body.z } else { self.floor(body).min(body.z) };
        Walk { step: [0, 0], kept: [0, 0], floor, ..walk }
    }
}
