//! A compressed scene bakes as a plain one does, and its scenery is plain.

use draco_core::{
    DataType, EncoderBuffer, EncoderOptions, GeometryAttributeType, Mesh, MeshEncoder, PointAttribute,
};
use meshoptimizer_rs::{Workspace, codec};
use serde_json::json;

use super::exporters::{TOP, assert_staged, restaged};
use super::site::Site;
use crate::bake;

fn points() -> Vec<u8> {
    TOP.as_flattened().iter().flat_map(|number| number.to_le_bytes()).collect()
}

fn draco(damage: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let (mut mesh, mut positions) = (Mesh::new(), PointAttribute::new());
    positions.init(GeometryAttributeType::Position, 3, DataType::Float32, false, 4);
    positions.buffer_mut().write(0, &points());
    mesh.add_attribute(positions);
    [[0u32, 1, 2], [0, 2, 3]].into_iter().for_each(|face| mesh.add_face(face.map(Into::into)));
    let (mut encoder, mut packed) = (MeshEncoder::new(), EncoderBuffer::new());
    encoder.set_mesh(mesh);
    encoder.encode(&EncoderOptions::new(), &mut packed).unwrap();
    let mut packed = packed.data().to_vec();
    damage(&mut packed);
    restaged(|gltf| {
        let points = gltf.add("accessors", json!({ "componentType": 5126, "type": "VEC3", "count": 4 }));
        let packed = json!({ "bufferView": gltf.view(&packed), "attributes": { "POSITION": 0 } });
        json!({ "attributes": { "POSITION": points }, "extensions": { "KHR_draco_mesh_compression": packed } })
    })
}

fn meshopt(extension: &str, version: u8, count: u64) -> Vec<u8> {
    let encoding = codec::VertexEncoding::new(version, 2).unwrap();
    let packed = codec::encode_vertex_buffer(&points(), 4, 12, encoding, &mut Workspace::default()).unwrap();
    restaged(|gltf| {
        let (buffer, points) = (gltf.view(&packed), gltf.floats(&[[0.0; 3]; 4]));
        gltf.json["bufferViews"][buffer + 1]["extensions"][extension] = json!({ "buffer": buffer, "byteLength": packed.len(), "byteStride": 12, "count": count, "mode": "ATTRIBUTES" });
        json!({ "mode": 6, "attributes": { "POSITION": points } })
    })
}

#[test]
fn draco_and_meshopt_are_unpacked() {
    for scene in
        [draco(|_| {}), meshopt("EXT_meshopt_compression", 0, 4), meshopt("KHR_meshopt_compression", 1, 4)]
    {
        let site = Site::of(&scene);
        assert_staged(&site);
        assert!(!site.scenery().json.to_string().contains("compression"));
    }
}

#[test]
fn damage_to_a_compressed_mesh_is_named_and_no_panic() {
    let site = Site::of(&draco(|packed| packed.truncate(20)));
    site.assert_problems(&[("cannot be unpacked", [0.0; 2]), ("\"thing\" is left out", [0.0; 2])]);
    for (at, byte) in (0..100).flat_map(|at| [0, 0x7f, 0xff].map(|byte| (at, byte))) {
        _ = bake(&draco(|packed| packed.get_mut(at).into_iter().for_each(|it| *it = byte)), "".as_ref());
    }
}

#[test]
fn a_small_file_that_claims_to_unpack_to_gigabytes_is_refused() {
    let refusal = bake(&meshopt("EXT_meshopt_compression", 0, 1 << 30), "".as_ref()).unwrap_err().to_string();
    assert!(refusal.contains("unpacks to over"), "{refusal}");
}
