//! Finds a place for those whom easing has left in a closed zone, or in a block.

use serde::{Deserialize, Serialize};

use super::{Landing, Landings, Overflow};
use crate::{Access, Body, BodyId, Ground, Lattice, Place};

/// A way out is looked for over about three hectares.
const MOST_TILES: usize = 1 << 17;

/// A body whose centre is in a zone that does not admit it, or in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Straggler {
    pub body: BodyId,
    pub place: Place,
    pub elevation: i32,
}

impl Straggler {
    pub fn among(bodies: &[Body], ground: &Ground) -> Vec<Straggler> {
        let inside = bodies.iter().filter(|body| ground.is_trap_at(body.place(), body.z, body.access()));
        inside
            .map(|body| Straggler { body: body.id, place: body.place(), elevation: body.elevation() })
            .collect()
    }
}

impl Landings {
    /// Whether a place is one that this role must be moved out of, in the tick that has begun.
    pub fn is_trap_at(&self, place: Place, z: i32, role: impl Into<Access>) -> bool {
        self.ground.as_ref().is_some_and(|ground| ground.is_trap_at(place, z, role))
    }

    /// Free ground that they could walk to, through no zone but those that they are in. If there is none, they land as a
    /// joiner does who may go anywhere.
    pub fn land_straggler(
        &mut self,
        Straggler { place, elevation, .. }: Straggler,
        role: impl Into<Access>,
    ) -> Landing {
        let Some(whole) = self.venue.as_ref().map(|venue| venue.bounds()).filter(|_| !self.has_run_short())
        else {
            return Landing::NoRoom;
        };
        let role = role.into();
        let anywhere = self.lattice(whole, role);
        let ground = self.ground.as_ref().expect("a tick has begun");
        // From inside a block under the open sky, the nearest ground would be its top.
        if !ground.has_ceiling_at(place, role) && !ground.is_closed_at(place, elevation, role) {
            return self.land_anywhere(&anywhere);
        }
        self.way_out.take_if(|(whose, search)| *whose != role || !search.has_reached(place, elevation));
        let (_, search) = self.way_out.get_or_insert_with(|| (role, Overflow::leaving(place, elevation)));
        let mut tiles_left = self.tiles_left.min(MOST_TILES.saturating_sub(search.tiles_reached()));
        self.tiles_left -= tiles_left;
        let free = search.next_free(&anywhere, &self.occupancy, &mut tiles_left);
        self.tiles_left += tiles_left;
        match free {
            Some((place, z)) => {
                self.occupancy.add(self.tick, place, z);
                Landing::At(place, z)
            }
            None if self.tiles_left == 0 => Landing::NoRoom,
            None => self.land_anywhere(&anywhere),
        }
    }

    fn land_anywhere(&mut self, anywhere: &Lattice) -> Landing {
        let mut cursor = self.cursor_anywhere;
        let landing = self.land(anywhere, &mut cursor);
        self.cursor_anywhere = cursor;
        landing
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::PlayerRole;
    use crate::{Bounds, Tick, Venue, Zone, metres};

    /// Where each of so many who are left at (5, 1) lands, in a hall with these closed zones.
    fn landed(count: usize, size: [f64; 2], zones: &[[f64; 4]]) -> Vec<[f64; 2]> {
        let mut venue = Venue::hall(Place::from_metres(size[0], size[1]), Vec::new());
        venue.zones.extend(zones.iter().map(|&it| (format!("{it:?}"), Zone::stage(Bounds::from_metres(it)))));
        let (venue, mut landings, mut places) = (Arc::new(venue), Landings::default(), Vec::new());
        let straggler = Straggler { body: BodyId(1), place: Place::from_metres(5.0, 1.0), elevation: 0 };
        for tick in 1..200 {
            landings.begin(Tick(tick), &venue);
            while places.len() < count
                && let Landing::At(place, _) = landings.land_straggler(straggler, PlayerRole::Fan)
            {
                assert!(!landings.is_trap_at(place, 0, PlayerRole::Fan));
                places.push([place.x, place.y].map(metres));
            }
        }
        assert_eq!(places.len(), count);
        places
    }

    #[test]
    fn stragglers_are_taken_round_a_corner_and_not_over_a_fence() {
        let (corridor, fence, side) = ([0.0, 0.0, 30.0, 2.0], [0.0, 2.0, 20.0, 2.2], [19.8, 2.0, 20.0, 20.0]);
        assert!(
            landed(150, [30.0, 20.0], &[corridor, fence, side]).iter().all(|&[x, y]| x > 20.0 && y > 2.0)
        );
    }

    #[test]
    fn one_who_is_deep_inside_a_block_is_a_straggler_and_lands_beside_it_if_there_is_any_ground() {
        let (rect, underside) = (Bounds::from_metres([0.0, 150.0, 4.0, 154.0]), crate::units(210.0));
        let far_roof = crate::Block { rect, height: underside + crate::units(1.0), underside };
        for (depth, height, lands_at, roof) in
            [(110.0, 2.0, 0.0, None), (110.0, 2.0, 0.0, Some(far_roof)), (160.0, 200.0, 200.0, None)]
        {
            let (rect, height) = (Bounds::from_metres([0.0, 0.0, 200.0, depth]), crate::units(height));
            let venue = Arc::new(Venue::hall(
                Place::from_metres(200.0, 160.0),
                [crate::Block { rect, height, underside: 0 }].into_iter().chain(roof).collect(),
            ));
            let (body, ground) =
                (Body::grown(BodyId(1), Place::from_metres(100.0, 20.0)), Ground::new(&venue));
            let stragglers = Straggler::among(&[body, body.at_elevation(height)], &ground);
            assert_eq!(stragglers.len(), 1);
            let mut landings = Landings::default();
            let landed = (1..200).find_map(|tick| {
                landings.begin(Tick(tick), &venue);
                if let Landing::At(_, z) = landings.land_straggler(stragglers[0], PlayerRole::Fan) {
                    Some(z)
                } else {
                    None
                }
            });
            assert_eq!(landed, Some(crate::units(lands_at)));
        }
    }

    #[test]
    fn those_who_could_walk_nowhere_or_only_very_far_land_anywhere() {
        landed(20, [30.0, 20.0], &[[0.0, 0.0, 30.0, 2.0], [0.0, 2.0, 30.0, 2.2]]);
        landed(20, [3000.0, 3000.0], &[[0.0, 0.0, 2000.0, 2000.0]]);
    }
}
