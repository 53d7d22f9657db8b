//! Which floors bodies are on, which the map does not show. Undo tells by it who stood on a block, and who is still where they fell.

use quayside_cluster::protocol::message::CheckpointPart;
use quayside_world::{Body, BodyId, Ground, PlayerRole, STEP, Tick, Venue, metres};
use serde::Serialize;

/// As `web/console/src/riders.ts` reads it.
#[derive(Serialize)]
pub struct Elevations {
    /// That of the oldest part.
    tick: Tick,
    /// Those whose floor is a block, though they jump or surf, and the metres to its top.
    bodies: Vec<(BodyId, f64)>,
    /// Those who are on the highest floor below the height that was asked about.
    fallen: Vec<BodyId>,
}

impl Elevations {
    pub fn of(parts: &[CheckpointPart], venue: &Venue, fell_from: Option<i32>) -> Elevations {
        // Without zones, which would be walls to some.
        let [built, bare] = [venue.blocks.clone(), Vec::new()]
            .map(|blocks| Ground::new(&Venue::hall(venue.size, blocks).on(&venue.terrain)));
        let on_a_block = |body: &Body| {
            let floor = |ground: &Ground| ground.floor_under(body.place(), body.elevation(), PlayerRole::Fan);
            let top = floor(&built)?;
            let is_inside = top > body.elevation() + STEP;
            (!is_inside && Some(top) > floor(&bare)).then(|| (body.id, metres(top)))
        };
        let has_fallen = |body: &&Body| {
            let floors = built.floors_at(body.place(), PlayerRole::Fan);
            let landing = floors.take_while(|&floor| Some(floor) < fell_from).last();
            landing.is_some() && landing == built.floor_under(body.place(), body.elevation(), PlayerRole::Fan)
        };
        let bodies = || parts.iter().flat_map(|part| part.bodies.iter());
        Elevations {
            tick: parts.iter().map(|part| part.tick).min().unwrap_or_default(),
            bodies: bodies().filter_map(on_a_block).collect(),
            fallen: bodies().filter(has_fallen).map(|body| body.id).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::ids::LotId;
    use quayside_world::{Footing, Place, Slab, Terrain, units};

    use super::*;

    /// A stage that is closed to fans, and a thin deck beside it.
    const VENUE: &str = "size = [60, 10]
        zones = { stage = { rect = [0, 0, 40, 10], admits = ['performer'] } }
        blocks = [{ rect = [0, 0, 40, 10], height = 2 }, { rect = [50, 0, 60, 10], height = 2.25, underside = 2.125 }]";

    fn slab(west: f64, underside: f64, height: f64) -> Slab {
        let corners = [(west, 0.0), (west + 8.0, 0.0), (west + 8.0, 10.0), (west, 10.0)];
        Slab {
            corners: corners.map(|(x, y)| Place::from_metres(x, y)).into(),
            height: units(height),
            underside: units(underside),
            slope: [0, 0],
            footing: Footing::Floor,
        }
    }

    #[test]
    fn a_body_has_fallen_only_if_it_is_on_the_next_floor_down() {
        let terrain = Terrain::new(&[slab(40.0, 8.0, 8.125)], 0);
        let venue = Venue::from_toml("", VENUE).unwrap().on(&terrain.unwrap());
        for (who, x, z, has_fallen) in [
            ("on the ground", 45.0, 0.0, true),
            ("still in the air", 45.0, 3.0, true),
            ("on an imported balcony above", 45.0, 8.125, false),
            ("on a deck between", 55.0, 2.25, true),
            ("under that deck", 55.0, 0.0, false),
        ] {
            let body = Body::grown(BodyId(1), Place::from_metres(x, 5.0)).at_elevation(units(z));
            let part = CheckpointPart { tick: Tick(1), lot: LotId(0), bodies: [body].into_iter().collect() };
            assert_eq!(
                Elevations::of(&[part], &venue, Some(units(5.0))).fallen.len() == 1,
                has_fallen,
                "{who}"
            );
        }
    }

    #[test]
    fn a_body_is_on_a_block_only_if_that_is_its_floor() {
        let terrain = Terrain::new(&[slab(10.0, 4.0, 4.125), slab(20.0, 0.0, 2.5), slab(30.0, 0.0, 2.0)], 0);
        let venue = Venue::from_toml("", VENUE).unwrap().on(&terrain.unwrap());
        for (who, x, z, top) in [
            ("on the stage", 5.0, 2.0, Some(2.0)),
            ("jumping on it", 5.0, 2.4, Some(2.0)),
            ("surfing on it", 5.0, 3.9, Some(2.0)),
            ("being eased out of it", 5.0, 0.1, None),
            ("on it, under a low balcony", 15.0, 2.0, Some(2.0)),
            ("on that balcony", 15.0, 4.125, None),
            ("surfing there", 15.0, 5.5, None),
            ("on an imported riser", 25.0, 2.5, None),
            ("on terrain that is flush with the stage", 35.0, 2.0, None),
            ("surfing beside the stage", 40.2, 1.9, None),
            ("surfing under a thin deck", 55.0, 0.2, None),
            ("on that deck", 55.0, 2.25, Some(2.25)),
        ] {
            let body = Body::grown(BodyId(1), Place::from_metres(x, 5.0)).at_elevation(units(z));
            let part = CheckpointPart { tick: Tick(1), lot: LotId(0), bodies: [body].into_iter().collect() };
            assert_eq!(Elevations::of(&[part], &venue, None).bodies.first().map(|it| it.1), top, "{who}");
        }
    }
}
