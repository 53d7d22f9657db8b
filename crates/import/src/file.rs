//! A glTF file's JSON and buffers.
//!
//! The `gltf` crate's own readers panic on a file whose indices or lengths are wrong, and keep transforms in 32
//! bits, which is half a metre at a map's coordinates. So we take its container and its types, and look things up
//! ourselves.

use std::borrow::Cow;
use std::cell::Cell;
use std::fmt::Display;
use std::path::Path;

use gltf::binary::Glb;
use gltf::json::Root;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::limits::{MOST_BYTES, MOST_VALUES};
use crate::sources::{Source, Sources};
use crate::{Unusable, compression};

pub struct File<'a> {
    pub json: Value,
    /// Only what holds geometry: a texture of a kind that is new to the crate is no reason to stop.
    pub root: Root,
    /// Each buffer, or why it cannot be had.
    pub buffers: Vec<Result<Source<'a>, String>>,
    pub sources: Sources,
    /// By all accessors so far.
    pub items_read: Cell<u64>,
}

impl<'a> File<'a> {
    pub fn read(bytes: &'a [u8], folder: &Path) -> Result<File<'a>, Unusable> {
        if bytes.len() as u64 > MOST_BYTES {
            return Err(Unusable(format!("takes over {} MiB; export it with less detail", MOST_BYTES >> 20)));
        }
        let (text, bin) = match bytes {
            [b'g', b'l', b'T', b'F', _, _, _, _, a, b, c, d, ..] => {
                let length = u32::from_le_bytes([*a, *b, *c, *d]) as usize;
                if !(20..=bytes.len()).contains(&length) {
                    return Err(broken(format!("it has {} of its {length} bytes", bytes.len())));
                }
                let glb = Glb::from_slice(&bytes[..length]).map_err(broken)?;
                (glb.json, glb.bin.map(Source::embedded))
            }
            _ => (Cow::Borrowed(bytes), None),
        };
        let json = parse(&text)?;
        let root = Root {
            accessors: typed(&json, "accessors")?,
            buffer_views: typed(&json, "bufferViews")?,
            meshes: typed(&json, "meshes")?,
            ..Root::default()
        };
        let sources = Sources::new(folder, bytes.len() as u64);
        let load = |buffer: &Value| match buffer["uri"].as_str() {
            None => bin.clone().ok_or_else(|| "the file has no binary chunk".to_owned()),
            Some(uri) => sources.fetch(uri),
        };
        let buffers = list(&json["buffers"]).iter().map(load).collect();
        let mut file = File { json, root, buffers, sources, items_read: Cell::new(0) };
        compression::unpack(&mut file)?;
        Ok(file)
    }

    /// One of its "meshes", "textures" and so on. Null if it is not there.
    pub fn item(&self, kind: &str, nth: &Value) -> &Value {
        &self.json[kind][index(nth).unwrap_or(usize::MAX)]
    }

    /// The bytes of a buffer view, and the buffer that has them.
    pub fn view(&self, nth: usize) -> Result<(&Source<'a>, &[u8]), String> {
        let view = self.root.buffer_views.get(nth).ok_or("it names a buffer view that is not there")?;
        self.slice(
            view.buffer.value(),
            view.byte_offset.unwrap_or_default().0 as usize,
            view.byte_length.0 as usize,
        )
    }

    pub fn slice(&self, buffer: usize, offset: usize, length: usize) -> Result<(&Source<'a>, &[u8]), String> {
        let source = self.buffers.get(buffer).ok_or("it names a buffer that is not there")?.as_ref()?;
        let bytes = source.bytes.get(offset..).and_then(|rest| rest.get(..length));
        Ok((source, bytes.ok_or_else(|| format!("its data runs past the end of buffer {buffer}"))?))
    }
}

/// The items of what should be an array.
pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub fn index(value: &Value) -> Option<usize> {
    value.as_u64().map(|index| index as usize)
}

fn broken(why: impl Display) -> Unusable {
    Unusable(format!("is not sound glTF ({why}); export it again as glTF 2.0"))
}

fn parse(bytes: &[u8]) -> Result<Value, Unusable> {
    let (text, _, false) = encoding_rs::UTF_8.decode(bytes) else {
        return Err(broken("it is neither a .glb nor JSON in UTF-8"));
    };
    if text.bytes().filter(|byte| b",[{".contains(byte)).count() > MOST_VALUES {
        return Err(Unusable(format!(
            "has over {MOST_VALUES} values in its JSON; join its small objects into larger ones"
        )));
    }
    // Some exporters pad a .glb's JSON as they pad its buffer.
    let mut json: Value = serde_json::from_str(text.trim_end_matches('\0')).map_err(broken)?;
    tidy(&mut json);
    match json["asset"]["version"].to_string() {
        version if version.trim_start_matches('"').starts_with('2') => Ok(json),
        version => Err(broken(format!("its version is {version}"))),
    }
}

/// glTF lets a whole number be written `4.0`, and some serialisers write `null` for what is absent.
fn tidy(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|_, field| !field.is_null());
            fields.values_mut().for_each(tidy);
        }
        Value::Array(items) => items.iter_mut().for_each(tidy),
        _ => {
            if let Some(whole) = value.as_f64().filter(|&it| it == f64::from(it as u32)) {
                *value = (whole as u32).into();
            }
        }
    }
}

/// They may be any value, and the `gltf` crate takes only objects.
fn without_extras(item: &Value) -> Value {
    match item {
        Value::Object(fields) => fields
            .iter()
            .filter(|(key, _)| *key != "extras")
            .map(|(key, it)| (key, without_extras(it)))
            .collect(),
        Value::Array(items) => items.iter().map(without_extras).collect(),
        other => other.clone(),
    }
}

fn typed<T: DeserializeOwned>(json: &Value, kind: &str) -> Result<Vec<T>, Unusable> {
    let read = |(nth, item)| {
        T::deserialize(without_extras(item)).map_err(|why| broken(format!("{kind}[{nth}]: {why}")))
    };
    list(&json[kind]).iter().enumerate().map(read).collect()
}
