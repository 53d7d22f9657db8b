//! What people really export is baked, and what cannot be used is named.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use quayside_world::VenueFile;
use serde_json::{Value, json};

use super::site::{STAGE, Site, YARD, inside_out, yard};
use crate::bake;
use crate::model::{Model, Shape, turned};

/// Twenty steps of 17.5 by 28 cm, eastward from x = 10, and a landing.
fn stairs(step: impl Fn([f64; 4], f64) -> Shape) -> Shape {
    let west = |nth: u32| 10.0 + 0.28 * f64::from(nth);
    let east = |nth: u32| if nth == 19 { 20.0 } else { west(nth + 1) };
    (0..20).map(|nth| step([west(nth), 10.0, east(nth), 14.0], 0.175 * f64::from(nth + 1))).collect()
}

fn upright([x0, y0]: [f64; 2], [x1, y1]: [f64; 2], bottom: f64, top: f64) -> Shape {
    Shape::sheet(&[[x0, y0, bottom], [x1, y1, bottom], [x1, y1, top], [x0, y0, top]])
}

#[test]
fn stairs_are_climbed_however_they_were_modelled() {
    let solid = stairs(|rect, top| Shape::cuboid(rect, 0.0, top));
    let stacked = stairs(|[x0, y0, _, y1], top| Shape::cuboid([x0, y0, 20.0, y1], top - 0.175, top));
    let gapped = stairs(|[x0, y0, x1, y1], top| Shape::cuboid([x0, y0, x1 - 0.005, y1], 0.0, top));
    let doubt = [("inside out", [17.0, 12.0])];
    for (shape, problems) in
        [(solid.clone(), &[][..]), (inside_out(solid), &doubt), (stacked, &[]), (gapped, &[])]
    {
        let site = Site::yard([shape]);
        site.assert_floors(&[
            ([9.9, 12.0], Some(0.0)),
            ([10.4, 12.0], Some(0.35)),
            ([18.0, 12.0], Some(3.5)),
        ]);
        site.assert_problems(problems);
        assert_eq!(site.walk([5.0, 12.0], [18.0, 12.0]), [18.0, 12.0, 3.5]);
    }
    let open = stairs(|[x0, y0, x1, y1], top| Shape::cuboid([x0 - 0.03, y0, x1, y1], top - 0.05, top));
    let leaning = stairs(|[x0, y0, x1, y1], top| {
        let riser =
            [[x0, y0, top - 0.175], [x0 + 0.04, y0, top], [x0 + 0.04, y1, top], [x0, y1, top - 0.175]];
        [Shape::sheet(&riser), Shape::level([x0 + 0.04, y0, x1, y1], top)].into_iter().collect()
    });
    for shape in [open, leaning] {
        let site = Site::yard([shape]);
        site.assert_problems(&[("overhang", [15.0, 12.0])]);
        assert_eq!(site.walk([5.0, 12.0], [18.0, 12.0]), [18.0, 12.0, 3.5]);
    }
}

#[test]
fn a_ramp_that_sinks_into_the_floor_is_walked_and_a_steep_one_is_named() {
    let ramp = |y: f64, top| {
        Shape::prism(&[[4.0, y, -1.0], [12.0, y, top], [12.0, y + 3.0, top], [4.0, y + 3.0, -1.0]], -2.0)
    };
    let site = Site::yard([ramp(5.0, 3.0), ramp(20.0, 9.0), Shape::cuboid([12.0, 5.0, 16.0, 8.0], 0.0, 3.0)]);
    site.assert_floors(&[([5.0, 6.0], Some(0.0)), ([9.0, 6.0], Some(1.5)), ([9.0, 21.0], None)]);
    site.assert_problems(&[("steep", [9.0, 21.5])]);
    assert_eq!(site.walk([1.0, 6.5], [14.0, 6.5]), [14.0, 6.5, 3.0]);
    assert_eq!(site.walk([1.0, 21.5], [14.0, 21.5]), [4.5, 21.5, 0.0]);
}

#[test]
fn floors_stand_at_any_height_up_to_30_m() {
    let tower = |x: f64, top| Shape::cuboid([x, 5.0, x + 6.0, 11.0], 0.0, top);
    let site =
        Site::yard([tower(2.0, 2.0), inside_out(tower(10.0, 12.5)), tower(18.0, 30.0), tower(26.0, 31.0)]);
    let tops = [Some(2.0), Some(12.5), Some(30.0), None];
    site.assert_floors(&[0, 1, 2, 3].map(|nth| ([5.0 + 8.0 * nth as f64, 8.0], tops[nth])));
    site.assert_problems(&[("over 30 m", [29.0, 8.0]), ("inside out", [13.0, 8.0])]);
}

#[test]
fn one_stands_under_a_roof_of_any_make() {
    let thick_walls =
        [[-0.3, -0.3, 40.3, 0.0], [-0.3, 30.0, 40.3, 30.3], [-0.3, 0.0, 0.0, 30.0], [40.0, 0.0, 40.3, 30.0]];
    let thick_walls = Shape::from_iter(thick_walls.map(|rect| Shape::cuboid(rect, 0.0, 6.0)));
    let corners = [[0.0, 0.0], [40.0, 0.0], [40.0, 30.0], [0.0, 30.0], [0.0, 0.0]];
    let thin_walls = Shape::from_iter(corners.windows(2).map(|it| upright(it[0], it[1], 0.0, 6.0)));
    let eaves = [-2.0, -2.0, 42.0, 32.0];
    let pitch =
        |y: f64| Shape::sheet(&[[-2.0, y, 6.0], [42.0, y, 6.0], [42.0, 15.0, 9.0], [-2.0, 15.0, 9.0]]);
    let pitched = Shape::from_iter([pitch(-2.0), inside_out(pitch(32.0))]);
    let flat = Shape::level(eaves, 6.0);
    for roof in [Shape::cuboid(eaves, 6.0, 6.3), flat.clone(), inside_out(flat), pitched] {
        for walls in
            [thick_walls.clone(), thin_walls.clone(), inside_out(thin_walls.clone()), Shape::default()]
        {
            let site = Site::yard([Shape::cuboid([5.0, 5.0, 15.0, 10.0], 0.0, 2.2), roof.clone(), walls]);
            site.assert_floors(&[([20.0, 20.0], Some(0.0)), ([10.0, 7.0], Some(2.2)), ([41.0, 15.0], None)]);
            assert!(
                site.0.problems.iter().all(|it| it.what.contains("roof")) && !site.0.problems.is_empty(),
                "{:#?}",
                site.0.problems
            );
        }
    }
}

#[test]
fn a_door_is_passed_and_the_wall_beside_it_is_not_even_with_no_thickness() {
    let spans = [(0.0, 14.0, 0.0), (14.0, 15.0, 2.05), (15.0, 30.0, 0.0)];
    let wall =
        |thick: f64| spans.map(|(y0, y1, bottom)| Shape::cuboid([20.0, y0, 20.0 + thick, y1], bottom, 4.0));
    for wall in
        [wall(0.3), wall(0.002), spans.map(|(y0, y1, bottom)| upright([20.0, y0], [20.0, y1], bottom, 4.0))]
    {
        let site = Site::yard(wall);
        assert_eq!(site.walk([15.0, 14.5], [25.0, 14.5]), [25.0, 14.5, 0.0]);
        assert!(site.walk([15.0, 10.0], [25.0, 10.0])[0] <= 20.0);
    }
}

#[test]
fn slanting_and_round_walls_are_where_they_were_drawn() {
    let mut model = yard([Shape::cylinder([10.0, 10.0], 3.0, 48, 0.0, 3.0)]);
    let wall = model.mesh(&Shape::cuboid([-8.0, -0.1, 8.0, 0.1], 0.0, 3.0), [0.5; 3]);
    model.node(json!({ "mesh": wall, "rotation": turned(30.0), "translation": [28, 0, -15] }));
    let site = Site::of(&model.glb());
    site.assert_problems(&[]);
    for nth in 0..100 {
        let (along, (sine, cosine)) = (f64::from(nth) * 0.15 - 7.5, f64::from(nth).sin_cos());
        let round = |radius: f64| [10.0 + radius * cosine, 10.0 + radius * sine];
        let beside = |by: f64| [28.0 + 0.866 * along - 0.5 * by, 15.0 + 0.5 * along + 0.866 * by];
        site.assert_floors(&[(round(2.98), Some(3.0)), (round(3.01), Some(0.0))]);
        site.assert_floors(&[(beside(0.09), None), (beside(0.11), Some(0.0))]);
    }
    assert!(site.0.file.venue.terrain.slabs().len() < 12, "cells are joined again");
}

#[test]
fn nested_and_mirrored_nodes_are_placed_also_far_from_the_origin() {
    let (east, north) = (500_000.25, 5_400_000.125);
    let mut model = Model::default();
    let floor = model.solid("floor", &Shape::cuboid([-20.0, -20.0, 20.0, 20.0], -3.0, 0.0));
    let stage = model.mesh(&Shape::cuboid([1.0, 0.0, 3.0, 2.0], 0.0, 1.25), [0.5; 3]);
    let inner = model.node(json!({ "mesh": stage, "scale": [2, 2, 2], "rotation": turned(90.0) }));
    let mirror = model
        .node(json!({ "children": [inner], "matrix": [1, 0, 0, 0, 0, 1, 0, 0, 0, 0, -1, 0, 5, 0, 0, 1] }));
    model.node(json!({ "children": [floor, mirror], "translation": [east, 412.5, -north] }));
    let site = Site::of(&model.glb());
    assert_eq!(site.0.offset, [20.0 - east, 20.0 - north, -412.5]);
    site.assert_floors(&[
        ([east + 1.01, north - 5.99], Some(415.0)),
        ([east + 0.99, north - 4.0], Some(412.5)),
    ]);
    site.assert_problems(&[]);
}

#[test]
fn overhangs_thin_gaps_and_holes_are_named_with_their_places() {
    let (table, ledge) =
        (Shape::cuboid([2.0, 2.0, 5.0, 4.0], 1.0, 1.2), Shape::cuboid([30.0, 2.0, 33.0, 5.0], 3.0, 3.2));
    let posts = [[10.0, 20.0, 12.0, 22.0], [12.3, 20.0, 14.0, 22.0], [14.5, 20.0, 16.0, 22.0]];
    let site = Site::yard([table, ledge].into_iter().chain(posts.map(|rect| Shape::cuboid(rect, 0.0, 3.0))));
    site.assert_floors(&[([3.0, 3.0], Some(1.2)), ([31.0, 3.0], Some(0.0))]);
    site.assert_problems(&[("overhang", [3.5, 3.0]), ("overhang", [31.5, 3.5]), ("too thin", [10.0, 21.0])]);

    let tiles = [
        [0.0, 0.0, 10.0, 4.0],
        [0.0, 6.0, 10.0, 10.0],
        [0.0, 4.0, 4.0, 6.0],
        [6.0, 4.0, 10.0, 6.0],
        [10.05, 0.0, 20.0, 10.0],
    ];
    let mut model = Model::default();
    model.solid("tiles", &tiles.map(|rect| Shape::level(rect, 0.0)).into_iter().collect());
    let site = Site::of(&model.glb());
    site.assert_floors(&[([5.0, 5.0], None), ([10.02, 5.0], Some(0.0))]);
    site.assert_problems(&[("hole", [5.0, 5.0]), ("too thin", [10.0, 5.0])]);
}

#[test]
fn zones_come_from_named_nodes_and_decor_is_not_solid() {
    let mut model = yard([]);
    model.solid("Decor.001", &Shape::cuboid([1.0, 1.0, 5.0, 5.0], 0.0, 3.0));
    model.solid("zone_stage", &Shape::cylinder([20.0, 10.0], 4.0, 8, 0.0, 3.0));
    model.node(json!({ "name": "Zone: quiet", "translation": [5, 0, -25], "scale": [4, 1, 2], "extras": { "calm": 1 } }));
    model.node(json!({ "name": "zone-vip", "translation": [30, 0, -20], "extras": { "admits": "royalty" } }));
    let site = Site::of(&model.glb());
    site.assert_floors(&[([3.0, 3.0], Some(0.0)), ([20.0, 10.0], Some(0.0))]);
    site.assert_problems(&[("royalty", [30.0, 20.0])]);
    let zones = &site.0.file.venue.zones;
    assert_eq!(Vec::from_iter(zones.keys()), ["quiet", "stage"]);
    assert!(
        zones["quiet"].calm
            && zones["quiet"].rect == quayside_world::Bounds::from_metres([1.0, 23.0, 9.0, 27.0])
    );
    assert_eq!((zones["stage"].outline.len(), zones["stage"].admits.len()), (8, 1));
}

#[test]
fn a_collider_and_a_zone_count_under_decor() {
    let mut model = yard([]);
    let [plain, fine] =
        [[1.0, 1.0, 5.0, 5.0], [8.0, 1.0, 12.0, 5.0]].map(|rect| Shape::cuboid(rect, 0.0, 1.0));
    let [plain, fine] = [plain, fine].map(|shape| model.mesh(&shape, [1.0; 3]));
    let children = [("collider", plain), ("zone_stage", plain), ("truss", fine)];
    let children = children.map(|(name, mesh)| model.node(json!({ "name": name, "mesh": mesh })));
    let decor = model.node(json!({ "name": "decor_stage", "children": children }));
    let site = Site::of(&model.edited_glb(|json| json["scenes"][0]["nodes"] = json!([0, decor])));
    site.assert_floors(&[([3.0, 3.0], Some(1.0)), ([10.0, 3.0], Some(0.0))]);
    assert!(site.0.file.venue.zones.contains_key("stage"));
}

#[test]
fn a_zone_that_is_not_convex_and_a_mesh_that_is_morphed_are_named() {
    let mut model = yard([Shape::cuboid([20.0, 20.0, 25.0, 25.0], 0.0, 1.0)]);
    let arms = [[1.0, 1.0, 15.0, 3.0], [1.0, 3.0, 3.0, 15.0]].map(|rect| Shape::cuboid(rect, 0.0, 2.0).0);
    model.solid("zone_backstage", &Shape(arms.concat()));
    let baked = bake(&model.edited_glb(|json| json["meshes"][1]["weights"] = json!([1.0])), "".as_ref());
    let told = format!("{:?}", baked.unwrap().problems);
    assert!(told.contains("not convex") && told.contains("morph targets"), "{told}");
}

#[test]
fn a_ring_whose_meshes_overlap_and_a_collider_that_moves_with_its_decor_are_named() {
    let mut model = yard([]);
    let sides =
        [[0.0, 0.0, 30.0, 9.0], [0.0, 21.0, 30.0, 30.0], [0.0, 0.0, 9.0, 30.0], [21.0, 0.0, 30.0, 30.0]];
    model.solid("zone_ring", &Shape(sides.map(|rect| Shape::cuboid(rect, 0.0, 2.0).0).concat()));
    let collider = model.solid("collider", &Shape::cuboid([1.0, 1.0, 5.0, 5.0], 0.0, 1.0));
    let lift = model.node(json!({ "name": "decor_lift", "children": [collider] }));
    let glb = model.edited_glb(|json| {
        json["scenes"][0]["nodes"] = json!([0, 1, lift]);
        json["animations"] = json!([{ "channels": [{ "sampler": 0, "target": { "node": lift, "path": "translation" } }], "samplers": [] }]);
    });
    let told = format!("{:?}", bake(&glb, "".as_ref()).unwrap().problems);
    assert!(told.contains("not convex") && told.contains("moves"), "{told}");
}

#[test]
fn extensions_and_broken_parts_are_named() {
    let model = yard([Shape::cuboid([1.0, 1.0, 5.0, 5.0], 0.0, 1.0)]);
    let tells = |word: &str, edit: fn(&mut Value)| {
        let told = match bake(&model.edited_glb(edit), "".as_ref()) {
            Ok(baked) => format!("{:?}", baked.problems),
            Err(why) => why.to_string(),
        };
        assert!(told.contains(word), "{told}");
    };
    tells("ACME_portals", |json| json["extensionsUsed"] = json!(["ACME_portals"]));
    tells("lines", |json| json["meshes"][1]["primitives"][0]["mode"] = json!(1));
    tells("past the end", |json| json["accessors"][1]["count"] = json!(9999));
    tells("two parents", |json| json["nodes"][1]["children"] = json!([1]));
    tells("not a number", |json| json["nodes"][1]["rotation"] = json!([0, 0, 0, 0]));
    tells("gone.bin", |json| json["buffers"][0]["uri"] = json!("gone.bin"));
    tells("in metres", |json| json["nodes"][0]["scale"] = json!([1000, 1000, 1000]));
    tells("triangles, of which the mesh of \"thing\"", |json| {
        let accessors = json["accessors"].as_array_mut().unwrap();
        accessors.push(json!({ "componentType": 5126, "type": "VEC3", "count": 1 << 21 }));
        let attributes = json!({ "attributes": { "TRANSLATION": accessors.len() - 1 } });
        json["nodes"][1]["extensions"] = json!({ "EXT_mesh_gpu_instancing": attributes });
    });
    tells("moves", |json| json["animations"] = json!([{ "channels": [{ "target": { "node": 1 } }] }]));
}

#[test]
fn no_damage_to_a_file_is_a_panic() {
    let glb = yard([Shape::cuboid([1.0, 1.0, 5.0, 5.0], 0.0, 1.0)]).glb();
    for at in 0..glb.len() {
        assert!(bake(&glb[..at], "".as_ref()).is_err());
        for byte in [0, b'9', 0xff, glb[at] ^ 1] {
            _ = bake(&[&glb[..at], &[byte], &glb[at + 1..]].concat(), "".as_ref());
        }
    }
}

#[test]
fn the_amphitheatre_that_is_shipped_is_what_its_scene_bakes_to() {
    let site = Site::of(include_bytes!("../../../../venues/amphitheatre.glb"));
    let shipped = VenueFile::from_toml("", include_str!("../../../../venues/amphitheatre.venue")).unwrap();
    assert!(site.0.file == shipped, "docs/venues.md says how to bake it again");
    // Besides the roof, there is the bare ground behind the stage and behind the outer wall.
    let others =
        Vec::from_iter(site.0.problems.iter().filter(|it| !it.what.starts_with("\"portico\" is a roof")));
    assert!(
        others.len() == 3 && others.iter().all(|it| it.what.contains("\"ground\" is sealed")),
        "{others:#?}"
    );
    site.assert_floors(&[([0.0, -8.0], Some(1.6)), ([0.0, 10.0], Some(0.0)), ([-40.0, 45.0], Some(13.5))]);
}

/// Huge triangles that cross each other at random, from 5 to 8 m above the floor.
fn tangle(count: u32, [width, depth]: [f64; 2]) -> Shape {
    let random = |seed: [u32; 3]| {
        f64::from(BuildHasherDefault::<DefaultHasher>::new().hash_one(seed) as u16) / 65536.0
    };
    let corner = |nth, corner| {
        let [x, y, z] = [0, 1, 2].map(|axis| random([nth, corner, axis]));
        [width * x, depth * y, 5.0 + 3.0 * z]
    };
    Shape((0..count).map(|nth| [0, 1, 2].map(|it| corner(nth, it))).collect())
}

#[test]
fn a_tangle_of_400_huge_triangles_is_named_and_all_else_is_exact() {
    let mut model = yard([Shape::cylinder([30.0, 10.0], 3.0, 48, 0.0, 1.0)]);
    model.solid("truss", &tangle(400, [20.0, 30.0]));
    let site = Site::of(&model.glb());
    site.assert_floors(&[([10.0, 15.0], Some(0.0)), ([32.98, 10.0], Some(1.0)), ([33.01, 10.0], Some(0.0))]);
    let is_named = |it: &crate::Problem| it.what.starts_with("\"truss\" is a tangle") && it.at[0] < 20.0;
    assert!(site.0.problems.iter().any(is_named), "{:#?}", site.0.problems);
}

#[test]
fn a_tangle_that_is_too_large_to_sample_is_refused_by_name() {
    let mut model = yard([]);
    model.solid("truss", &tangle(400, [2000.0, 2000.0]));
    let why = bake(&model.glb(), "".as_ref()).unwrap_err().to_string();
    assert!(why.contains("cross each other, as \"truss\" does at x = "), "{why}");
}

#[test]
fn a_stadium_of_round_tiers_under_a_trussed_roof_is_baked_exactly() {
    let mut model = Model::default();
    model.solid("floor", &Shape::level([-130.0, -130.0, 130.0, 130.0], 0.0));
    for (row, bay) in (0..40).flat_map(|row| (0..90).map(move |bay| (f64::from(row), f64::from(bay)))) {
        let (radii, turns) = ([row, row + 1.0].map(|it| 70.0 + it), [bay, bay + 1.0].map(|it| 4.0 * it));
        model.solid("tier", &Shape::sector(radii, turns, 0.0, 0.25 * (row + 1.0)));
    }
    for at in (-20..=20).map(|nth| 6.0 * f64::from(nth)) {
        model.solid("beam", &Shape::cuboid([at, -120.0, at + 0.3, 120.0], 24.0, 25.0));
        model.solid("purlin", &Shape::cuboid([-120.0, at, 120.0, at + 0.3], 25.0, 25.4));
    }
    model.solid("roof", &Shape::cuboid([-120.0, -120.0, 120.0, 120.0], 25.4, 25.6));
    let site = Site::of(&model.glb());
    site.assert_floors(&[([1.0, 1.0], Some(0.0)), ([70.02, 0.1], Some(0.25)), ([0.1, 109.5], Some(10.0))]);
    assert!(site.0.problems.iter().all(|it| !it.what.contains("tangle")), "{:#?}", site.0.problems);
}

#[test]
fn a_platform_is_a_floor_and_a_fence_that_is_flush_with_it_is_a_wall() {
    let platform = [10.0, 10.0, 12.0, 12.5];
    // Beside it, through it, and of two planks that cut it into strips.
    let beside = vec![[12.0, 11.0, 32.0, 11.02]];
    let through = vec![[2.0, 11.0, 32.0, 11.02]];
    let planks = vec![[2.0, 10.9, 38.0, 11.01], [2.0, 11.01, 38.0, 11.12]];
    for (fence, height) in [(beside.clone(), 1.2), (beside, 1.8), (through, 1.2), (planks, 1.2)] {
        let fence = fence.into_iter().map(|rect| Shape::cuboid(rect, 0.0, height));
        let site = Site::yard(fence.chain([Shape::cuboid(platform, 0.0, 1.2)]));
        let on_top = [[10.1, 10.1], [11.0, 11.01], [11.9, 12.4]];
        site.assert_floors(&on_top.map(|at| (at, Some(1.2))));
        site.assert_floors(&[([12.5, 11.01], None), ([30.0, 11.01], None), ([30.0, 12.0], Some(0.0))]);
        site.assert_problems(&[]);
    }
}

#[test]
fn a_platform_of_narrow_boards_is_a_floor_beside_a_flush_fence() {
    let boards = (0..10).map(|nth| 10.0 + 0.2 * f64::from(nth)).map(|x| [x, 10.0, x + 0.2, 12.5]);
    let rects = boards.chain([[12.0, 11.0, 32.0, 11.02]]).zip([1.2, 1.25].into_iter().cycle());
    let site = Site::yard(rects.map(|(rect, top)| Shape::cuboid(rect, 0.0, top)));
    site.assert_floors(&[([10.1, 11.0], Some(1.2)), ([11.9, 12.4], Some(1.25)), ([20.0, 11.01], None)]);
}

#[test]
fn a_platform_that_one_could_stand_under_is_a_floor_though_fences_cross_in_it() {
    let fences = [
        [[18.3, 19.05], [9.93, 9.23], [10.04, 9.13], [18.41, 18.96]],
        [[16.0, 23.6], [14.73, 7.21], [14.79, 7.2], [16.06, 23.59]],
    ];
    let fences = fences.map(|corners| Shape::prism(&corners.map(|[x, y]| [x, y, 3.1]), 0.0));
    let site = Site::yard(fences.into_iter().chain([Shape::cuboid([15.0, 15.0, 18.64, 18.26], 0.0, 3.1)]));
    site.assert_floors(&[([16.09, 16.63], Some(3.1))]);
}

/// Seen from within one, the side of another looks like the wall of a room.
#[test]
fn solids_that_overlap_are_stood_on_and_not_in() {
    let drum = |at, radius, top| Shape::cylinder(at, radius, 16, 0.0, top);
    let tower = Shape::cuboid([11.0, 8.0, 15.0, 18.0], 0.0, 6.0);
    let site = Site::yard([drum([17.0, 18.0], 3.0, 2.0), drum([12.0, 16.0], 5.0, 2.0), tower]);
    site.assert_floors(&[([15.5, 13.7], Some(2.0)), ([13.0, 13.0], Some(6.0))]);
    assert!(site.0.problems.iter().all(|it| it.what.contains("gap")), "{:#?}", site.0.problems);
}

/// On the way out of the scene the fence is left, and never entered.
#[test]
fn a_room_with_no_door_keeps_its_floor_inside_a_fence_that_faces_outward() {
    let walls = [
        [10.0, 10.0, 20.0, 10.3],
        [10.0, 19.7, 20.0, 20.0],
        [10.0, 10.0, 10.3, 20.0],
        [19.7, 10.0, 20.0, 20.0],
    ];
    let roof = Shape::level([10.0, 10.0, 20.0, 20.0], 4.0);
    let room = Shape::from_iter(walls.map(|rect| Shape::cuboid(rect, 0.0, 4.0)).into_iter().chain([roof]));
    Site::yard([room.clone()]).assert_floors(&[([14.0, 14.0], Some(0.0))]);

    let posts = [[1.0, 1.0], [39.0, 1.0], [39.0, 29.0], [1.0, 29.0], [1.0, 1.0]];
    let fence = posts.windows(2).map(|ends| upright(ends[0], ends[1], 0.0, 3.0)).collect();
    Site::yard([room, fence]).assert_floors(&[([15.0, 15.0], Some(0.0))]);
}

#[test]
fn a_room_with_no_door_keeps_its_floor_in_a_hall_that_is_one_shell_where_solids_that_overlap_are_still_stood_on()
 {
    let walls =
        [[25.0, 5.0, 32.0, 5.3], [25.0, 11.7, 32.0, 12.0], [25.0, 5.0, 25.3, 12.0], [31.7, 5.0, 32.0, 12.0]];
    let rect = [25.0, 5.0, 32.0, 12.0];
    let drum = |at, radius| Shape::cylinder(at, radius, 16, 0.0, 2.0);
    for roof in [Shape::level(rect, 4.0), Shape::cuboid(rect, 4.0, 4.3)] {
        let room = walls.map(|rect| Shape::cuboid(rect, 0.0, 4.0)).into_iter().chain([roof]).collect();
        let tower = Shape::cuboid([11.0, 10.0, 13.0, 16.0], 0.0, 6.0);
        let solids = [drum([14.5, 16.0], 1.8), drum([11.5, 15.0], 3.0), tower];
        let site = Site::yard([room, Shape::cuboid(YARD, 0.0, 12.0)].into_iter().chain(solids));
        site.assert_floors(&[([28.0, 8.0], Some(0.0)), ([13.5, 13.6], Some(2.0)), ([35.0, 25.0], Some(0.0))]);
    }
}

#[test]
fn a_room_with_no_door_keeps_its_floor_in_a_hall_whose_shell_faces_in() {
    let walls =
        [[25.0, 5.0, 32.0, 5.3], [25.0, 11.7, 32.0, 12.0], [25.0, 5.0, 25.3, 12.0], [31.7, 5.0, 32.0, 12.0]];
    let roof = Shape::cuboid([25.0, 5.0, 32.0, 12.0], 4.0, 4.3);
    let room = walls.map(|rect| Shape::cuboid(rect, 0.0, 4.0)).into_iter().chain([roof]).collect();
    let solid = Shape::cuboid([10.0, 10.0, 15.0, 15.0], 0.0, 3.0);
    let site = Site::yard([room, solid, inside_out(Shape::cuboid(YARD, -0.5, 12.0))]);
    site.assert_floors(&[([28.0, 8.0], Some(0.0)), ([12.0, 12.0], Some(3.0)), ([35.0, 25.0], Some(0.0))]);
}

fn ring([x0, y0, x1, y1]: [f64; 4], top: f64) -> Shape {
    let corners = [[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]];
    corners.windows(2).map(|it| upright(it[0], it[1], 0.0, top)).collect()
}

/// From within, the room looks like a box that is inside out.
#[test]
fn a_room_with_no_door_keeps_its_floor_under_a_ceiling_of_one_skin_that_faces_down() {
    let (outer, inner) = ([25.0, 5.0, 32.0, 12.0], [25.3, 5.3, 31.7, 11.7]);
    let walls =
        [[25.0, 5.0, 32.0, 5.3], [25.0, 11.7, 32.0, 12.0], [25.0, 5.0, 25.3, 12.0], [31.7, 5.0, 32.0, 12.0]];
    let boxes = |top| Shape::from_iter(walls.map(|rect| Shape::cuboid(rect, 0.0, top)));
    let topless = Shape::from_iter([ring(outer, 4.0), inside_out(ring(inner, 4.0))]);
    let hall = Shape::cuboid(YARD, -0.5, 12.0);
    for (walls, ceiling) in [(boxes(4.0), outer), (boxes(4.0), inner), (boxes(5.0), inner), (topless, outer)]
    {
        for around in
            [Shape::default(), ring([1.0, 1.0, 39.0, 29.0], 3.0), hall.clone(), inside_out(hall.clone())]
        {
            let table = Shape::cuboid([26.0, 6.0, 27.5, 7.5], 0.0, 1.2);
            let site = Site::yard([walls.clone(), inside_out(Shape::level(ceiling, 4.0)), table, around]);
            site.assert_floors(&[
                ([28.0, 8.0], Some(0.0)),
                ([27.0, 7.0], Some(1.2)),
                ([35.0, 25.0], Some(0.0)),
            ]);
            let is_told = |it: &crate::Problem| {
                it.what.contains("is sealed")
                    && (25.0..32.0).contains(&it.at[0])
                    && (5.0..12.0).contains(&it.at[1])
            };
            assert!(site.0.problems.iter().any(is_told), "{:#?}", site.0.problems);
        }
    }
}

#[test]
fn solids_that_are_inside_out_are_no_walls_to_each_other() {
    for gap in [0.0, 0.8] {
        let corner = |nth: u32| [nth / 3, nth % 3].map(|it| 10.0 + (3.0 + gap) * f64::from(it));
        let site = Site::yard(
            (0..9).map(corner).map(|[x, y]| inside_out(Shape::cuboid([x, y, x + 3.0, y + 3.0], 0.0, 3.0))),
        );
        site.assert_floors(&Vec::from_iter((0..9).map(|nth| (corner(nth).map(|it| it + 1.5), Some(3.0)))));
    }
}

#[test]
fn every_sealed_place_is_named_whatever_it_is_taken_for_and_none_with_a_door() {
    let pen = ring([2.0, 2.0, 6.0, 6.0], 2.0);
    let cell = inside_out(Shape::from_iter([
        ring([12.0, 2.0, 16.0, 6.0], 3.0),
        Shape::level([12.0, 2.0, 16.0, 6.0], 3.0),
    ]));
    let stall = Shape(ring([22.0, 2.0, 26.0, 6.0], 2.0).0[2..].to_vec());
    let site = Site::yard([pen, cell, stall]);
    site.assert_floors(&[([4.0, 4.0], Some(0.0)), ([14.0, 4.0], Some(3.0))]);
    site.assert_problems(&[("is sealed", [4.0, 4.0]), ("inside out", [14.0, 4.0])]);
}

/// The floor that is left between them is less than nine tenths of the ground.
#[test]
fn a_hall_that_is_one_shell_keeps_its_floor_however_much_stands_in_it() {
    let things = [(STAGE, 1.2), ([2.0, 10.0, 17.0, 28.0], 3.0), ([22.0, 10.0, 38.0, 28.0], 1.0)];
    for count in 1..=things.len() {
        let solids = things[..count].iter().map(|&(rect, top)| Shape::cuboid(rect, 0.0, top));
        let site = Site::yard(solids.chain([Shape::cuboid(YARD, 0.0, 12.0)]));
        site.assert_floors(&[([20.0, 8.0], Some(0.0)), ([20.0, 3.0], Some(1.2))]);
    }
}

#[test]
fn tiers_that_are_boxes_within_each_other_are_no_hall() {
    let tier = |(inset, top)| Shape::cuboid([inset, inset, 40.0 - inset, 30.0 - inset], 0.0, top);
    let site = Site::yard([(0.5, 2.0), (4.0, 4.0)].map(tier));
    site.assert_floors(&[([2.0, 15.0], Some(2.0)), ([20.0, 15.0], Some(4.0))]);
}

fn swivelled([x, y]: [f64; 2], angle: f64, corners: Vec<[f64; 2]>, top: f64) -> Shape {
    let (sine, cosine) = angle.sin_cos();
    let corner = |[u, v]: [f64; 2]| [x + u * cosine - v * sine, y + u * sine + v * cosine, top];
    Shape::prism(&Vec::from_iter(corners.into_iter().map(corner)), 0.0)
}

fn sides(u: f64, v: f64) -> Vec<[f64; 2]> {
    vec![[-u, -v], [u, -v], [u, v], [-u, v]]
}

fn round(radius: f64) -> Vec<[f64; 2]> {
    let angles = (0..16).map(|nth| std::f64::consts::TAU * f64::from(nth) / 16.0);
    Vec::from_iter(angles.map(|angle| [radius * angle.cos(), radius * angle.sin()]))
}

/// Two cells, one in the tower and one outside, share a quarter of a millimetre of a border that is not along its side.
#[test]
fn the_air_does_not_get_into_a_solid_where_sides_nearly_meet() {
    let site = Site::yard([
        Shape::cuboid(STAGE, 0.0, 1.2),
        swivelled([20.4405, 17.4194], 0.8166, round(2.5135), 1.0),
        swivelled([11.5663, 9.1057], 1.0968, sides(4.958, 3.774), 2.0),
        swivelled([22.0019, 18.1932], 4.6902, round(2.6859), 2.0),
        swivelled([22.5788, 10.3441], 0.4905, round(4.8562), 0.5),
        swivelled([29.7486, 18.8619], 2.0279, round(1.8353), 2.0),
        swivelled([29.1716, 11.2631], 1.8084, round(1.6722), 4.0),
        swivelled([30.1326, 17.1583], 4.969, sides(3.7789, 4.3778), 6.0),
        swivelled([16.2304, 18.9658], 4.4139, sides(3.1621, 1.933), 2.0),
        swivelled([30.8572, 17.8395], 6.9651, sides(4.8934, 3.9505), 2.0),
        swivelled([12.4599, 11.6778], 0.1021, sides(3.5872, 3.1728), 2.0),
    ]);
    site.assert_floors(&[([27.9, 15.1], Some(6.0)), ([32.7, 19.4], Some(6.0)), ([16.2, 19.0], Some(2.0))]);
}

/// From a ledge in the tower, a look at a round height would graze the top of the solid that is a metre taller.
#[test]
fn round_heights_make_no_room_of_a_solids_inside() {
    let site = Site::yard([
        Shape::cuboid(STAGE, 0.0, 1.2),
        swivelled([28.0463, 19.2824], 5.4685, round(4.4927), 1.0),
        swivelled([20.8513, 19.6846], 4.4412, sides(2.5846, 2.812), 4.0),
        swivelled([22.5424, 10.8899], 0.105, sides(1.2382, 1.7608), 1.0),
        swivelled([22.1916, 18.3373], 2.2841, sides(1.7813, 1.9346), 2.0),
        swivelled([19.995, 16.9494], 3.2013, round(4.9918), 6.0),
        swivelled([17.8088, 19.159], 2.7056, sides(4.3892, 1.0022), 1.0),
        swivelled([29.3949, 9.6279], 2.6282, sides(2.6792, 3.265), 1.0),
        swivelled([26.1272, 12.2373], 0.61, round(4.8743), 6.0),
        swivelled([29.3026, 10.6152], 4.9491, round(3.1273), 2.0),
    ]);
    site.assert_floors(&[([29.7, 10.7], Some(6.0)), ([20.0, 17.0], Some(6.0))]);
}
