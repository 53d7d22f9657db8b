//! Models the amphitheatre, as an artist would: one wedge of seats, turned into place and mirrored, on a floor
//! that runs on under everything. docs/venues.md has the commands that remake venues/ from this.

use quayside_import::model::{Model, Shape, turned};
use serde_json::json;

/// The orchestra's radius, and each tier's depth and rise.
const ORCHESTRA: f64 = 20.0;
const DEPTH: f64 = 1.2;
const RISE: f64 = 0.45;
/// In each of the two banks.
const TIERS: u32 = 14;
/// The width of the walk between the banks, and of that at the top.
const WALK: f64 = 4.0;
const WEDGE_DEGREES: f64 = 30.0;
const STAIR_DEGREES: f64 = 5.0;
const RIM: f64 = ORCHESTRA + 2.0 * (TIERS as f64 * DEPTH + WALK);
const TOP: f64 = 2.0 * (TIERS as f64 + 1.0) * RISE;

const STONE: [f64; 3] = [0.62, 0.54, 0.42];
const MARBLE: [f64; 3] = [0.85, 0.82, 0.76];
const TILE: [f64; 3] = [0.55, 0.2, 0.12];
const WOOD: [f64; 3] = [0.2, 0.13, 0.09];

fn main() -> std::io::Result<()> {
    let path = std::env::args().nth(1).expect("name the .glb to write");
    let mut model = Model::default();
    let mut part = |name: &str, shape: Shape, colour| (name.to_owned(), model.mesh(&shape, colour));
    let wedge = [
        part("tiers", tiers(), STONE),
        part("stairs", stairs(), MARBLE),
        part("rim wall", round([RIM, RIM + 0.6], 0.0, TOP + 1.3), STONE),
        part("columns", columns(), MARBLE),
        part("portico", round([RIM - 3.4, RIM + 0.6], TOP + 4.0, TOP + 4.4), TILE),
    ];
    let side = [
        part("parapet", parapet(), STONE),
        part(
            "slanting wall",
            Shape::prism(
                &[[16.0, -15.0, 4.0], [16.3, -15.4, 4.0], [46.3, -0.6, 4.0], [45.2, -0.6, 4.0]],
                0.0,
            ),
            STONE,
        ),
        part(
            "ramp",
            Shape::prism(
                &[[12.0, -11.0, 1.6], [22.0, -11.0, 0.0], [22.0, -8.0, 0.0], [12.0, -8.0, 1.6]],
                -0.1,
            ),
            WOOD,
        ),
    ];
    let middle = [
        part("ground", Shape::level([-RIM - 0.6, -16.0, RIM + 0.6, RIM + 0.6], 0.0), [0.3, 0.28, 0.25]),
        part("stage", Shape::cuboid([-12.0, -14.0, 12.0, -5.0], 0.0, 1.6), WOOD),
        part("back wall", Shape::cuboid([-16.3, -15.4, 16.3, -14.0], 0.0, 9.0), STONE),
    ];
    let zones = [
        ("stage", [-12.0, -14.0, 12.0, -5.0], json!({ "admits": ["performer"] })),
        ("pit", [-14.0, -5.0, 14.0, 14.0], json!({})),
        ("lower", [-18.0, 21.0, 18.0, 35.0], json!({})),
        ("upper", [-22.0, 42.0, 22.0, 54.0], json!({})),
        ("quiet", [36.0, 0.0, RIM, 16.0], json!({ "calm": true })),
    ];
    for (name, rect, extras) in zones {
        let mesh = model.mesh(&Shape::level(rect, 0.0), MARBLE);
        model.node(json!({ "name": format!("zone_{name}"), "mesh": mesh, "extras": extras }));
    }

    let nodes = |model: &mut Model, parts: &[(String, usize)]| {
        Vec::from_iter(parts.iter().map(|(name, mesh)| model.node(json!({ "name": name, "mesh": mesh }))))
    };
    nodes(&mut model, &middle);
    for (name, mirror) in [("east", 1), ("west", -1)] {
        let mut children = nodes(&mut model, &side);
        for nth in 0..3 {
            let (parts, rotation) = (nodes(&mut model, &wedge), turned(f64::from(nth) * WEDGE_DEGREES));
            children.push(model.node(json!({ "name": "wedge", "rotation": rotation, "children": parts })));
        }
        model.node(json!({ "name": name, "scale": [mirror, 1, 1], "children": children }));
    }
    std::fs::write(path, model.glb())
}

/// The radii and the height of each tier and walk.
fn levels() -> impl Iterator<Item = ([f64; 2], f64)> {
    (0..2 * (TIERS + 1)).scan(ORCHESTRA, |inner, nth| {
        let is_walk = nth % (TIERS + 1) == TIERS;
        let radii = [*inner, *inner + if is_walk { WALK } else { DEPTH }];
        *inner = radii[1];
        Some((radii, f64::from(nth + 1) * RISE))
    })
}

fn round(radii: [f64; 2], bottom: f64, top: f64) -> Shape {
    let facet =
        |nth: u32| Shape::sector(radii, [nth, nth + 1].map(|it| f64::from(it) * STAIR_DEGREES), bottom, top);
    (0..(WEDGE_DEGREES / STAIR_DEGREES) as u32).map(facet).collect()
}

fn tiers() -> Shape {
    levels().map(|(radii, height)| round(radii, 0.0, height)).collect()
}

/// Two steps of 15 cm stand in front of each tier, at the wedge's far side.
fn stairs() -> Shape {
    let steps = |([inner, _], height): ([f64; 2], f64)| {
        let angles = [WEDGE_DEGREES - STAIR_DEGREES, WEDGE_DEGREES];
        [1.0, 2.0].map(|nth| {
            Shape::sector([inner - 0.4 * nth, inner], angles, height - RISE, height - nth * RISE / 3.0)
        })
    };
    levels().flat_map(steps).collect()
}

fn columns() -> Shape {
    let column = |degrees: f64| {
        let (sine, cosine) = degrees.to_radians().sin_cos();
        Shape::cylinder([(RIM - 3.0) * cosine, (RIM - 3.0) * sine], 0.3, 10, TOP, TOP + 4.0)
    };
    [2.5, 7.5, 12.5, 17.5, 22.5].map(column).into_iter().collect()
}

/// Along the cut end of the tiers, so that nobody falls off.
fn parapet() -> Shape {
    let [low, high] = [RISE + 1.3, TOP + 2.6];
    Shape::prism(
        &[[ORCHESTRA, -0.6, low], [RIM + 0.6, -0.6, high], [RIM + 0.6, 0.0, high], [ORCHESTRA, 0.0, low]],
        0.0,
    )
}
