//! Whatever is baked as solid is drawn, or the importer says so.

use serde_json::{Value, json};

use super::site::{Gltf, Site, data_uri, staged, yard};
use crate::file::list;
use crate::model::Shape;

const PNG: &[u8] = b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR";
const KTX2: &[u8] = b"\xabKTX 20\xbb\r\n\x1a\n\0\0\0\0";

/// The stage has this texture, by its second set of coordinates.
fn textured(texture: Value, uris: &[String]) -> Site {
    let mut gltf = Gltf::of(&staged());
    gltf.json["meshes"][1]["primitives"][0]["attributes"]["TEXCOORD_1"] = gltf.floats(&[[0.5; 2]; 36]).into();
    gltf.json["materials"][1]["pbrMetallicRoughness"]["baseColorTexture"] =
        json!({ "index": 0, "texCoord": 1 });
    gltf.json["textures"] = json!([texture]);
    gltf.json["images"] = uris.iter().map(|uri| json!({ "uri": uri })).collect();
    gltf.json["extensionsRequired"] = json!(["KHR_texture_basisu"]);
    Site::of(&gltf.bytes())
}

#[test]
fn a_texture_that_the_page_cannot_show_costs_only_itself_and_is_named() {
    let basis = json!({ "extensions": { "KHR_texture_basisu": { "source": 0 } } });
    for (texture, uri, word) in
        [(basis, data_uri(KTX2), "KTX2"), (json!({ "source": 0 }), "oak.png".into(), "oak.png")]
    {
        let site = textured(texture, &[uri]);
        site.assert_problems(&[(word, [0.0; 2]), ("\"thing\" is drawn without its texture", [0.0; 2])]);
        site.assert_drawn_as_baked();
        assert!(site.scenery().json["textures"].is_null());
    }
}

#[test]
fn a_textures_fallback_is_used() {
    let texture = json!({ "source": 1, "extensions": { "KHR_texture_basisu": { "source": 0 } } });
    let site = textured(texture, &[KTX2, PNG].map(data_uri));
    site.assert_problems(&[]);
    let scenery = site.scenery();
    assert_eq!(
        scenery.view(scenery.json["images"][0]["bufferView"].as_u64().unwrap() as usize).unwrap().1,
        PNG
    );
    assert!(
        list(&scenery.json["meshes"])
            .iter()
            .any(|it| it["primitives"][0]["attributes"]["TEXCOORD_0"].is_u64())
    );
}

#[test]
fn the_importer_alone_decides_what_is_unseen() {
    let mut model = yard([]);
    let names = ["Zone", "zoneé", "pillar", "collider", "zone.pit"];
    for (name, x) in names.into_iter().zip([2.0, 8.0, 14.0, 20.0, 26.0]) {
        model.solid(name, &Shape::cuboid([x, 2.0, x + 3.0, 5.0], 0.0, 1.0));
    }
    let site = Site::of(&model.edited_glb(|json| json["meshes"][3]["name"] = json!("collider")));
    assert!(!site.scenery().json.to_string().contains("\"name\""));
    let drawn = Site::of(site.0.file.scenery.as_ref().unwrap());
    drawn.assert_floors(
        &[(3.0, 1.0), (9.0, 1.0), (15.0, 1.0), (21.0, 0.0), (27.0, 0.0)].map(|(x, z)| ([x, 3.0], Some(z))),
    );
}

#[test]
fn damaged_decor_costs_only_itself_and_is_named() {
    let mut model = staged();
    model.solid("decor_flag", &Shape::cuboid([1.0, 1.0, 2.0, 2.0], 0.0, 1.0));
    let site = Site::of(&model.edited_glb(|json| json["accessors"][2]["count"] = json!(9999)));
    site.assert_problems(&[("\"decor_flag\" has a part that is not drawn", [0.0; 2])]);
    site.assert_drawn_as_baked();
}

#[test]
fn every_instance_is_drawn_where_it_is_solid() {
    let mut gltf = Gltf::of(&yard([Shape::cuboid([0.0, 0.0, 2.0, 4.0], 0.0, 4.0)]));
    let attributes = json!({
        "TRANSLATION": gltf.floats(&[[10.0, 0.0, -10.0], [20.0, 0.0, -10.0]]),
        "ROTATION": gltf.floats(&[[0.0, 0.0, 0.0, 1.0], [0.0, 2.0, 0.0, 0.0]]),
        "SCALE": gltf.floats(&[[-1.0, 1.0, 1.0], [1.0, 0.5, 1.0]]),
    });
    gltf.json["nodes"][1]["extensions"] = json!({ "EXT_mesh_gpu_instancing": { "attributes": attributes } });
    let site = Site::of(&gltf.bytes());
    site.assert_floors(&[([9.0, 12.0], Some(4.0)), ([19.0, 8.0], Some(2.0))]);
    site.assert_drawn_as_baked();
}
