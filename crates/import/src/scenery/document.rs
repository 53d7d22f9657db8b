//! A .glb that is being put together. Whatever adds something gives its index.

use gltf::binary::{Glb, Header};
use gltf::json::accessor::{FLOAT, UNSIGNED_INT, UNSIGNED_SHORT};
use serde_json::{Value, json};

use crate::file::list;
use crate::limits::MOST_SCENERY_BYTES;

pub struct Document {
    json: Value,
    bin: Vec<u8>,
    is_full: bool,
}

impl Document {
    pub fn new(copyright: &Value, offset: [f64; 3]) -> Document {
        let mut asset = json!({ "version": "2.0", "extras": { "offset": offset } });
        if copyright.is_string() {
            asset["copyright"] = copyright.clone();
        }
        Document { json: json!({ "asset": asset, "scene": 0 }), bin: Vec::new(), is_full: false }
    }

    /// Whether it had no room for some bytes, and so is of no use.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn add(&mut self, kind: &str, item: Value) -> usize {
        match &mut self.json[kind] {
            Value::Array(items) => items.push(item),
            none => *none = json!([item]),
        }
        list(&self.json[kind]).len() - 1
    }

    pub fn extend(&mut self, item: &mut Value, extension: &str, value: Value) {
        item["extensions"][extension] = value;
        if !list(&self.json["extensionsUsed"]).contains(&extension.into()) {
            self.add("extensionsUsed", extension.into());
        }
    }

    pub fn view(&mut self, bytes: &[u8]) -> usize {
        let offset = self.bin.len().next_multiple_of(4);
        self.is_full |= offset + bytes.len() > MOST_SCENERY_BYTES;
        if !self.is_full {
            self.bin.resize(offset, 0);
            self.bin.extend(bytes);
        }
        self.add("bufferViews", json!({ "buffer": 0, "byteOffset": offset, "byteLength": bytes.len() }))
    }

    pub fn numbers<const N: usize>(&mut self, items: &[[f64; N]]) -> Result<usize, String> {
        let numbers = || items.as_flattened().iter().map(|&number| number as f32);
        if !numbers().all(f32::is_finite) {
            return Err("it has a value that is not a number".into());
        }
        let bytes = Vec::from_iter(numbers().flat_map(f32::to_le_bytes));
        let index = self.accessor(&bytes, FLOAT, &format!("VEC{N}"), items.len())?;
        // Clients cull by these, so the file's own are not trusted.
        for (key, pick) in [("min", f32::min as fn(f32, f32) -> f32), ("max", f32::max)] {
            self.json["accessors"][index][key] =
                (0..N).map(|part| numbers().skip(part).step_by(N).reduce(pick)).collect();
        }
        Ok(index)
    }

    pub fn indices(&mut self, indices: &[f64], points: u64) -> Result<usize, String> {
        if indices.iter().any(|&index| index as u64 >= points) {
            return Err("an index is out of range".into());
        }
        let (kind, size) = if points < u16::MAX.into() { (UNSIGNED_SHORT, 2) } else { (UNSIGNED_INT, 4) };
        let bytes = Vec::from_iter(
            indices.iter().flat_map(|&index| (index as u32).to_le_bytes().into_iter().take(size)),
        );
        self.accessor(&bytes, kind, "SCALAR", indices.len())
    }

    pub fn into_glb(mut self) -> Vec<u8> {
        if !self.bin.is_empty() {
            self.add("buffers", json!({ "byteLength": self.bin.len() }));
        }
        let header = Header { magic: *b"glTF", version: 2, length: 0 };
        let bin = (!self.bin.is_empty()).then(|| self.bin.into());
        Glb { header, json: self.json.to_string().into_bytes().into(), bin }
            .to_vec()
            .expect("writing to memory does not fail")
    }

    fn accessor(&mut self, bytes: &[u8], kind: u32, shape: &str, count: usize) -> Result<usize, String> {
        if count == 0 {
            return Err("it is empty".into());
        }
        let view = self.view(bytes);
        Ok(self.add(
            "accessors",
            json!({ "bufferView": view, "componentType": kind, "type": shape, "count": count }),
        ))
    }
}
