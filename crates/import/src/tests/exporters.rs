//! However an editor or a converter writes a scene, it bakes to the same floors.

use std::fs;

use serde_json::{Value, json};

use super::site::{Gltf, Site, staged};
use crate::bake;

/// The stage's top, in the scene's axes, in the order of a fan.
pub const TOP: [[f32; 3]; 4] = [[12.0, 1.2, 0.0], [28.0, 1.2, 0.0], [28.0, 1.2, -6.0], [12.0, 1.2, -6.0]];

#[track_caller]
pub fn assert_staged(site: &Site) {
    let on = [[12.1, 0.1], [27.9, 0.1], [27.9, 5.9], [12.1, 5.9], [20.0, 3.0]];
    site.assert_floors(&on.map(|at| (at, Some(1.2))));
    site.assert_floors(&[([11.9, 3.0], Some(0.0)), ([28.1, 3.0], Some(0.0)), ([20.0, 6.1], Some(0.0))]);
    site.assert_drawn_as_baked();
}

/// With the stage's mesh replaced by the primitive that `make` gives.
pub fn restaged(make: impl FnOnce(&mut Gltf) -> Value) -> Vec<u8> {
    let mut gltf = Gltf::of(&staged());
    gltf.json["meshes"][1]["primitives"][0] = make(&mut gltf);
    gltf.bytes()
}

#[test]
fn a_buffer_is_found_however_its_name_is_written_and_goes_into_the_scenery() {
    for (name, uri) in [
        ("Bühne.bin", "B%C3%BChne.bin"),
        ("Bühne 2.bin", "./Bühne 2.bin"),
        ("a+b #1.bin", "a+b%20%231.bin"),
        ("100%25.bin", "100%25.bin"),
        ("data/hall.bin", "data\\hall.bin"),
    ] {
        let (folder, mut gltf) = (tempfile::tempdir().unwrap(), Gltf::of(&staged()));
        fs::create_dir(folder.path().join("data")).unwrap();
        fs::write(folder.path().join(name), &gltf.bin).unwrap();
        gltf.json["buffers"][0]["uri"] = uri.into();
        let site = Site(bake(&gltf.bytes(), folder.path()).unwrap());
        assert_staged(&site);
        site.assert_problems(&[]);
    }
}

#[test]
fn a_file_outside_the_scenes_folder_is_baked_and_never_served() {
    let (folder, mut gltf) = (tempfile::tempdir().unwrap(), Gltf::of(&staged()));
    fs::create_dir(folder.path().join("scene")).unwrap();
    fs::write(folder.path().join("private.bin"), &gltf.bin).unwrap();
    gltf.json["buffers"][0]["uri"] = json!("../private.bin");
    let site = Site(bake(&gltf.bytes(), &folder.path().join("scene")).unwrap());
    site.assert_floors(&[([20.0, 3.0], Some(1.2))]);
    site.assert_problems(&[("private.bin is outside", [0.0; 2])]);
    assert_eq!(site.0.file.scenery, None);
}

#[test]
fn text_is_read_as_editors_save_it() {
    let gltf = Gltf::of(&staged());
    let text = serde_json::to_string_pretty(&gltf.json).unwrap();
    let marked = format!("\u{feff}{text}");
    let edited = |from: &str, to: &str| {
        assert!(text.contains(from));
        text.replace(from, to).into_bytes()
    };
    let escaped = String::from_iter(gltf.bin.iter().map(|byte| format!("%{byte:02x}")));
    for bytes in [
        marked.clone().into_bytes(),
        marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        format!("{text}\0\0").into_bytes(),
        edited("\n", "\r\n"),
        edited("\"count\": 36", "\"count\": 36.0"),
        edited("\"mesh\": 1", "\"mesh\": 1, \"children\": null"),
        edited(
            "data:application/octet-stream;base64,",
            "DATA:application/gltf-buffer;charset=utf-8;base64,\\r\\n",
        ),
        edited(gltf.json["buffers"][0]["uri"].as_str().unwrap(), &format!("data:,{escaped}")),
    ] {
        assert_eq!(Site::of(&bytes).0.file, Site::of(&staged().glb()).0.file);
    }
}

#[test]
fn strips_and_fans_are_read() {
    for (mode, order) in [(5, [0, 1, 3, 2]), (6, [0, 1, 2, 3])] {
        let top = order.map(|nth| TOP[nth]);
        assert_staged(&Site::of(&restaged(
            |gltf| json!({ "mode": mode, "attributes": { "POSITION": gltf.floats(&top) } }),
        )));
    }
}

#[test]
fn a_sparse_accessor_is_read() {
    assert_staged(&Site::of(&restaged(|gltf| {
        let (points, places) = (gltf.floats(&[TOP[0], [9.0; 3], TOP[2], [9.0; 3]]), gltf.view(&[1, 3]));
        let values =
            gltf.view(&Vec::from_iter([TOP[1], TOP[3]].concat().into_iter().flat_map(f32::to_le_bytes)));
        let indices = json!({ "bufferView": places, "componentType": 5121 });
        gltf.json["accessors"][points]["sparse"] =
            json!({ "count": 2, "indices": indices, "values": { "bufferView": values } });
        json!({ "mode": 6, "attributes": { "POSITION": points } })
    })));
}

#[test]
fn a_quantised_accessor_is_read() {
    for (normalized, full) in [(true, 1.0), (false, 127.0)] {
        assert_staged(&Site::of(&restaged(|gltf| {
            let view = gltf.view(&[0, 127, 0, 0, 127, 127, 0, 0, 127, 127, 0x81, 0, 0, 127, 0x81, 0]);
            gltf.json["bufferViews"][view]["byteStride"] = json!(4);
            gltf.json["nodes"][1]["translation"] = json!([12, 0, 0]);
            gltf.json["nodes"][1]["scale"] = json!([16.0 / full, 1.2 / full, 6.0 / full]);
            let mut points = json!({ "bufferView": view, "componentType": 5120, "type": "VEC3", "count": 4 });
            points["normalized"] = normalized.into();
            json!({ "mode": 6, "attributes": { "POSITION": gltf.add("accessors", points) } })
        })));
    }
}

#[test]
fn of_several_scenes_the_default_is_baked_and_drawn() {
    let site = Site::of(&staged().edited_glb(|json| {
        (json["scenes"], json["scene"]) = (json!([{ "nodes": [0] }, { "nodes": [0, 1] }]), json!(1));
    }));
    assert_staged(&site);
    site.assert_problems(&[("only scene 1", [0.0; 2])]);
    assert_staged(&Site::of(&staged().edited_glb(|json| json["scenes"] = Value::Null)));
}

#[test]
fn what_is_not_gltf_2_is_told_so() {
    for (bytes, why) in
        [(&br#"{"asset":{"version":"1.0"}}"#[..], "version is \"1.0\""), (b"Kaydara FBX \xff", "neither")]
    {
        let refusal = bake(bytes, "".as_ref()).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[test]
fn too_many_instances_are_refused_by_name_unless_they_are_decor() {
    let mut gltf = Gltf::of(&staged());
    let attributes = json!({ "TRANSLATION": gltf.floats(&vec![[0.0; 3]; 200_000]) });
    gltf.json["nodes"][1]["extensions"] = json!({ "EXT_mesh_gpu_instancing": { "attributes": attributes } });
    let refusal = bake(&gltf.bytes(), "".as_ref()).unwrap_err().to_string();
    assert!(refusal.contains("2400002 triangles, of which the mesh of \"thing\" makes 2400000"), "{refusal}");
    gltf.json["nodes"][1]["name"] = json!("decor");
    Site::of(&gltf.bytes()).assert_problems(&[]);
}
