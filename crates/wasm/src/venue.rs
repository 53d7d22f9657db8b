//! The venue in metres, as `web/client/src/venue.ts` describes it.

use quayside_wire::read_venue;
use quayside_world::{Bounds, Footing, Heights, Place, Slab, Terrain, UNITS_PER_METRE, Venue, Zone};

use crate::exports;
use crate::js::{Js, ToJs, object};
use crate::show::hex;

fn metres(units: i32) -> f64 {
    f64::from(units) / f64::from(UNITS_PER_METRE)
}

fn lengths(units: &[i32]) -> Js {
    Js::list(units.iter().map(|&it| metres(it)))
}

impl ToJs for Place {
    fn to_js(&self) -> Js {
        lengths(&[self.x, self.y])
    }
}

impl ToJs for Bounds {
    fn to_js(&self) -> Js {
        lengths(&[self.min.x, self.min.y, self.max.x, self.max.y])
    }
}

impl ToJs for Venue {
    fn to_js(&self) -> Js {
        let has_storeys = self.blocks.iter().any(|it| it.underside != 0)
            || self.zones.values().any(|it| it.heights != Heights::ALL);
        let blocks = self.blocks.iter().map(|it| {
            object! { rect: it.rect, height: metres(it.height), underside: has_storeys.then(|| metres(it.underside)) }
        });
        let zones = self.zones.iter().map(|(name, zone)| object! { zone; name: Js::text(name) });
        object! { size: self.size, blocks: Js::list(blocks), zones: Js::list(zones), terrain: self.terrain }
    }
}

impl ToJs for Zone {
    fn to_js(&self) -> Js {
        let Heights { bottom, top } = self.heights;
        let top = if top == Heights::ALL.top { f64::INFINITY } else { metres(top) };
        object! {
            rect: self.rect,
            admits: Js::list(self.admits.iter().map(|role| Js::word(role.name()))),
            passes: (self.passes != 0).then_some(self.passes),
            calm: self.calm,
            outline: Js::list(&self.outline),
            heights: (self.heights != Heights::ALL).then(|| Js::list([metres(bottom), top])),
        }
    }
}

impl ToJs for Terrain {
    fn to_js(&self) -> Js {
        let slab = |it: &Slab| {
            let footing = match it.footing {
                Footing::Floor => "floor",
                Footing::Perch => "perch",
                Footing::Wall => "wall",
            };
            object! {
                footing: Js::word(footing),
                height: metres(it.height),
                slope: lengths(&it.slope),
                corners: Js::list(&it.corners),
                underside: self.has_ceilings().then(|| metres(it.underside)),
            }
        };
        let scenery = self.scenery().map(|hash| Js::text(&(hex(&hash.to_be_bytes()) + ".glb")));
        object! { tag: self.tag(), scenery: scenery, slabs: Js::list(self.slabs().iter().map(slab)) }
    }
}

exports! {
    fn venue_of(description: Js) {
        read_venue(&description.to_bytes())
    }
}
