//! Models a hall with a balcony on pillars, and a flight of stairs to each of its ends.
//!
//!     cargo run -p quayside-import --example balcony venues/balcony.glb

use quayside_import::model::{Model, Shape};
use serde_json::json;

const DECK: f64 = 3.6;
const UNDERSIDE: f64 = 3.3;
const RAIL: f64 = 1.1;

fn main() -> std::io::Result<()> {
    let mut model = Model::default();
    model.solid("floor", &Shape::level([0.0, 0.0, 40.0, 30.0], 0.0));
    model.solid("stage", &Shape::cuboid([12.0, 0.0, 28.0, 6.0], 0.0, 1.2));
    model.solid("balcony", &Shape::cuboid([0.0, 20.0, 40.0, 30.0], UNDERSIDE, DECK));
    model.solid("railing", &Shape::cuboid([3.0, 20.0, 37.0, 20.1], DECK, DECK + RAIL));
    let pillars = [8.0, 16.0, 24.0, 32.0].map(|x| Shape::cylinder([x, 21.0], 0.3, 8, 0.0, UNDERSIDE));
    model.solid("pillars", &pillars.into_iter().collect());
    for (west, banister) in [(0.0, 3.0), (37.0, 36.9)] {
        let step = |nth: f64| {
            Shape::cuboid([west, 13.7 + 0.3 * nth, west + 3.0, 14.0 + 0.3 * nth], 0.0, DECK * nth / 20.0)
        };
        model.solid("stairs", &(1..=20).map(f64::from).map(step).collect());
        let (east, top) = (banister + 0.1, DECK + RAIL);
        let slope = [[banister, 14.0, RAIL], [east, 14.0, RAIL], [east, 20.0, top], [banister, 20.0, top]];
        model.solid("banister", &Shape::prism(&slope, 0.0));
    }
    model.solid("zone_stage", &Shape::cuboid([12.0, 0.0, 28.0, 6.0], 1.2, 3.0));
    model.solid("zone_pit", &Shape::cuboid([8.0, 6.0, 32.0, 18.0], 0.0, 2.0));
    model.solid("zone_arcade", &Shape::cuboid([1.0, 22.0, 39.0, 29.0], 0.0, 2.0));
    model.solid("zone_balcony", &Shape::cuboid([1.0, 22.0, 39.0, 29.0], DECK, DECK + 2.0));
    let lounge = model.mesh(&Shape::cuboid([18.0, 26.0, 22.0, 30.0], DECK, DECK + 2.0), [0.5; 3]);
    model.node(json!({ "name": "zone_lounge", "mesh": lounge, "extras": { "admits": "performer, pass1" } }));
    std::fs::write(std::env::args().nth(1).unwrap_or("balcony.glb".into()), model.glb())
}
