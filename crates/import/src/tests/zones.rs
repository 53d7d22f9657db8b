//! A zone's rule holds over the mesh that was drawn, or a problem names the zone.

use quayside_world::{Bounds, Zone};
use serde_json::{Value, json};

use super::site::{STAGE, Site, staged};
use crate::model::{Model, Shape};

fn with_zone(name: &str) -> Model {
    let mut model = staged();
    model.solid(name, &Shape::cuboid(STAGE, 1.2, 4.0));
    model
}

#[track_caller]
fn assert_only_zone(glb: &[u8], name: &str, calm: bool) {
    let site = Site::of(glb);
    let zone = Zone { calm, ..Zone::stage(Bounds::from_metres(STAGE)) };
    assert_eq!(site.0.file.venue.zones, [(name.to_owned(), zone)].into());
    site.assert_problems(&[]);
    site.assert_drawn_as_baked();
}

#[test]
fn a_stage_is_closed_however_its_name_is_spelt() {
    for name in [
        "Zone_Stage",
        "ZONE STAGE",
        "zone_stage.001",
        "zone_stage (1)",
        " zone.stage ",
        "zone_stage2",
        "Zone_Stage(Clone)",
    ] {
        assert_only_zone(&with_zone(name).glb(), "stage", false);
    }
    assert_only_zone(
        &with_zone("").edited_glb(|json| json["meshes"][2]["name"] = json!("zone_stage")),
        "stage",
        false,
    );
}

#[test]
fn rules_are_read_wherever_an_exporter_puts_them() {
    let fbx = json!({ "admits": { "type": "eFbxString", "value": "performer" }, "calm": { "type": "eFbxBool", "value": true } });
    for extras in [
        json!({ "Admits": "Performer", "Calm": "True" }),
        json!({ "ADMITS ": "['performer']", "calm": 1.0 }),
        json!({ "components": [{ "admits": "performer" }, { "calm": true }] }),
        json!({ "fromFBX": { "userProperties": fbx } }),
        json!(r#"{ "admits": ["performer"], "calm": true }"#),
    ] {
        for owner in ["/nodes/2", "/meshes/2", "/meshes/2/primitives/0"] {
            let edit = |json: &mut Value| json.pointer_mut(owner).unwrap()["extras"] = extras.clone();
            assert_only_zone(&with_zone("zone_VIP").edited_glb(edit), "VIP", true);
        }
    }
}

#[test]
fn rules_are_read_from_a_zones_material() {
    let glb = with_zone("zone_VIP").edited_glb(|json| {
        json["materials"] = json!([{}, { "extras": { "admits": "performer" } }]);
        for (mesh, material) in [0, 0, 1].into_iter().enumerate() {
            json["meshes"][mesh]["primitives"][0]["material"] = json!(material);
        }
    });
    assert_only_zone(&glb, "VIP", false);
}

#[test]
fn a_zone_that_lacks_the_rules_of_a_node_above_it_is_named() {
    for above in ["decor", "Restricted", "zone_vip"] {
        for (own, is_named) in [(json!({}), true), (json!({ "admits": "fan" }), false)] {
            let mut model = staged();
            let zone = model.solid("zone_lounge", &Shape::level(STAGE, 2.0));
            let between = model.node(json!({ "children": [zone] }));
            model.node(json!({ "name": above, "children": [between], "extras": { "admits": "performer" } }));
            let problems = Site::of(&model.edited_glb(|json| json["nodes"][2]["extras"] = own)).0.problems;
            let names_it = |it: &crate::Problem| it.what.contains("\"lounge\" does not get `admits`");
            assert_eq!(problems.iter().any(names_it), is_named, "{above}: {problems:?}");
        }
    }
}

#[test]
fn the_children_that_a_converter_makes_of_one_object_are_one_zone() {
    let halves =
        [("zone_stage_Oak_0", [12.0, 0.0, 20.0, 6.0]), ("zone_stage_Steel_0", [20.0, 0.0, 28.0, 6.0])];
    for parts in
        [&halves[..], &[("zone_stageShape", STAGE)], &[("zone_stage", STAGE)], &[("Object_4", STAGE)]]
    {
        let mut model = staged();
        let children =
            Vec::from_iter(parts.iter().map(|&(name, rect)| model.solid(name, &Shape::level(rect, 2.0))));
        model.node(json!({ "name": "zone_stage", "children": children }));
        assert_only_zone(&model.glb(), "stage", false);
    }
}

#[test]
fn every_copy_of_a_stage_is_closed() {
    let mut model = with_zone("zone_stage");
    for x in [1.0, 32.0] {
        model.solid("zone_stage.001", &Shape::level([x, 0.0, x + 4.0, 4.0], 0.0));
    }
    let zones = Site::of(&model.glb()).0.file.venue.zones;
    assert_eq!(Vec::from_iter(zones.keys()), ["stage", "stage.001", "stage.001.2"]);
    assert!(
        zones["stage"].rect == Bounds::from_metres(STAGE)
            && zones.values().all(|it| *it == Zone::stage(it.rect))
    );
}

#[test]
fn what_may_have_been_meant_as_a_rule_and_is_none_is_named() {
    for (name, extras, word) in [
        ("SM_ZoneStage", json!({}), "no zone"),
        ("backstage", json!({ "admits": "performer" }), "no zone"),
        ("zone_main_stage", json!({}), "admits everyone"),
        ("zone_vip", json!({ "admit": "performer" }), "\"admit\", which is ignored"),
        ("zone_vip", json!({ "admits": "performer", "Admits": "fan" }), "differ in `admits`"),
    ] {
        let problems =
            Site::of(&with_zone(name).edited_glb(|json| json["nodes"][2]["extras"] = extras)).0.problems;
        assert!(problems.iter().any(|it| it.what.contains(word)), "{name}: {problems:?}");
    }
}

#[test]
fn a_zone_that_reaches_down_through_its_floor_holds_below_only_if_a_problem_says_so() {
    for (middle, half_height, holds_below, is_told) in [
        (3.35, 0.45, false, false),
        (3.6, 1.0, false, false),
        (3.6, 2.5, true, true),
        (3.6, 3.6, true, false),
    ] {
        let mut model = staged();
        model.solid("balcony", &Shape::cuboid([10.0, 15.0, 30.0, 25.0], 3.3, 3.6));
        let ramp = [[1.0, 15.0, 0.0], [10.0, 15.0, 3.6], [10.0, 18.0, 3.6], [1.0, 18.0, 0.0]];
        model.solid("ramp", &Shape::prism(&ramp, -1.0));
        model.node(json!({
            "name": "zone_vip",
            "translation": [20.0, middle, -20.0],
            "scale": [5.0, half_height, 3.0],
            "extras": { "admits": "performer" },
        }));
        let site = Site::of(&model.glb());
        let heights = site.0.file.venue.zones["vip"].heights;
        assert_eq!(
            [0.0, 3.6].map(|z| heights.hold(quayside_world::units(z))),
            [holds_below, true],
            "{half_height}"
        );
        let tells = site.0.problems.iter().any(|it| it.what.contains("holds on the floor below too"));
        assert_eq!(tells, is_told, "{half_height}: {:?}", site.0.problems);
    }
}
