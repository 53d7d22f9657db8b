//! A venue's floors and zones, in metres, for those who draw it.

use quayside_world::{Body, Ground, Place, PlayerRole, Venue, Zone, metres, units};

use crate::crowd::Showing;

/// Where a far body may really be, from its rounded place. One who jumps at the edge of a stage is not surfing.
const AROUND: [[f32; 2]; 5] = [[0.0, 0.0], [-0.5, -0.5], [-0.5, 0.5], [0.5, -0.5], [0.5, 0.5]];

#[derive(Debug)]
pub struct Floors {
    venue: Venue,
    ground: Ground,
    /// With no zones, which are solid to some.
    built: Ground,
}

impl Floors {
    pub fn new(venue: &Venue) -> Floors {
        let built = Ground::new(&Venue { zones: Default::default(), ..venue.clone() });
        Floors { venue: venue.clone(), ground: Ground::new(venue), built }
    }

    pub fn venue(&self) -> &Venue {
        &self.venue
    }

    pub(super) fn ground(&self) -> &Ground {
        &self.ground
    }

    /// The height of the floor of someone whose feet are at about this place. There is none in a wall, or outside the venue.
    /// For the highest floor, give an infinite height.
    pub fn floor_under(&self, [x, y, z]: [f32; 3]) -> Option<f32> {
        let floor =
            self.built.floor_under(Place::from_metres(x.into(), y.into()), units(z.into()), PlayerRole::Fan);
        floor.map(|it| metres(it) as f32)
    }

    /// The zones that hold someone whose feet are at this place, by name.
    pub fn zones_at(&self, [x, y, z]: [f32; 3]) -> impl Iterator<Item = (&str, &Zone)> {
        let (place, z) = (Place::from_metres(x.into(), y.into()), units(z.into()));
        let holding = self.venue.zones.iter().filter(move |(_, it)| it.contains(place) && it.heights.hold(z));
        holding.map(|(name, zone)| (name.as_str(), zone))
    }

    /// A showing's heights are rounded down to half a metre. This stands everyone on their floor, and has whoever was
    /// caught on their way up to the heads, or down from them, surf.
    pub(super) fn stand(&self, showing: &mut Showing) {
        for track in &mut showing.tracks {
            let before = self.settle(super::along(track.at, track.way, -1.0), &mut track.earlier_pose);
            track.at[2] = self.settle(track.at, &mut track.pose);
            track.way[2] = track.at[2] - before;
        }
    }

    fn settle(&self, [x, y, rounded]: [f32; 3], pose: &mut u8) -> f32 {
        let is_over = |[east, north]: &[f32; 2]| {
            self.floor_under([x + east, y + north, rounded]).unwrap_or(0.0) + 1.0 <= rounded
        };
        if *pose & Body::AIRBORNE != 0 && rounded >= 1.0 && AROUND.iter().all(is_over) {
            *pose |= Body::SURFING;
        }
        if *pose & Body::SURFING != 0 {
            return rounded + 0.25;
        }
        // The rounded place may be over the edge of the floor that it stands on.
        let is_near = |floor: &f32| (rounded - 0.75..rounded + 1.0).contains(floor);
        self.floor_under([x, y, rounded]).filter(is_near).unwrap_or(rounded)
    }
}
