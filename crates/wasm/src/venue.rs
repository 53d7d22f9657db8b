//! The venue in metres, as `web/client/src/venue.ts` describes it.

use quayside_wire::read_venue;
use quayside_world::{
    Block, Bounds, Footing, Heights, Place, PlayerRole, Slab, Terrain, UNITS_PER_METRE, Venue, Zone, units,
};

use crate::exports;
use crate::js::{FromJs, Js, ToJs, object};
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
        let rest = OnItsTerrain(self);
        object! { rest; terrain: self.terrain }
    }
}

/// All but the terrain, for one who has that.
pub struct OnItsTerrain<'a>(pub &'a Venue);

impl ToJs for OnItsTerrain<'_> {
    fn to_js(&self) -> Js {
        let Venue { size, blocks, zones, .. } = self.0;
        let has_storeys =
            blocks.iter().any(|it| it.underside != 0) || zones.values().any(|it| it.heights != Heights::ALL);
        let blocks = blocks.iter().map(|it| {
            object! { rect: it.rect, height: metres(it.height), underside: has_storeys.then(|| metres(it.underside)) }
        });
        let zones = zones.iter().map(|(name, zone)| object! { zone; name: Js::text(name) });
        object! { size: size, blocks: Js::list(blocks), zones: Js::list(zones) }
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

impl FromJs for Place {
    fn from_js(it: Js) -> Place {
        Place::from_metres(it.at(0), it.at(1))
    }
}

/// 0 if there is none.
fn length(it: Js, key: &'static str) -> i32 {
    units(it.get::<Option<f64>>(key).unwrap_or(0.0))
}

/// The way back, but for the name of the scenery.
impl FromJs for Venue {
    fn from_js(it: Js) -> Venue {
        let rect = |it: Js| Bounds::from_metres(it.get("rect"));
        let block =
            |it| Block { rect: rect(it), height: length(it, "height"), underside: length(it, "underside") };
        let zone = |it: Js| {
            let (admits, heights): (Vec<String>, Option<[f64; 2]>) = (it.get("admits"), it.get("heights"));
            let mut zone = Zone {
                outline: it.get("outline"),
                heights: heights
                    .map_or(Heights::ALL, |it| Heights { bottom: units(it[0]), top: units(it[1]) }),
                admits: Default::default(),
                passes: it.get::<Option<u8>>("passes").unwrap_or(0),
                calm: it.get("calm"),
                rect: rect(it),
            };
            zone.admits
                .extend(PlayerRole::ALL.into_iter().filter(|role| admits.iter().any(|it| it == role.name())));
            (it.get("name"), zone)
        };
        let slab = |it: Js| Slab {
            corners: it.get("corners"),
            height: length(it, "height"),
            slope: it.get::<[f64; 2]>("slope").map(units),
            footing: match &*it.get::<String>("footing") {
                "floor" => Footing::Floor,
                "perch" => Footing::Perch,
                _ => Footing::Wall,
            },
            underside: length(it, "underside"),
        };
        let list = |it: Js, key| it.get::<Vec<Js>>(key).into_iter();
        let mut venue = Venue::hall(it.get("size"), list(it, "blocks").map(block).collect());
        venue.zones.extend(list(it, "zones").map(zone));
        match Terrain::new(&Vec::from_iter(list(it.get("terrain"), "slabs").map(slab)), 0) {
            Ok(terrain) => venue.terrain = terrain,
            Err(_) => _ = Js::malformed("a venue's terrain is not sound"),
        }
        venue
    }
}

exports! {
    fn venue_of(description: Js) {
        read_venue(&description.to_bytes())
    }
}
