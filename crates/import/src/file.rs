//! A glTF file's JSON and buffers.
//!
//! The `gltf` crate's own readers panic on a file whose indices or lengths are wrong, and keep transforms in 32
//! bits, which is half a metre at a map's coordinates. So we take its container and its types, and look things up
//! ourselves.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::btree_map::{BTreeMap, Entry};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use base64::prelude::{BASE64_STANDARD, Engine};
use gltf::binary::{Glb, Header};
use gltf::json::Root;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Unusable;
use crate::problems::Problems;

pub struct File<'a> {
    pub json: Value,
    pub root: Root,
    /// Each buffer, or why it cannot be had.
    pub buffers: Vec<Result<Buffer<'a>, String>>,
    /// By all accessors so far.
    pub items_read: Cell<u64>,
    bin: Option<Cow<'a, [u8]>>,
}

impl<'a> File<'a> {
    pub fn read(bytes: &'a [u8], folder: &Path) -> Result<File<'a>, Unusable> {
        let broken =
            |why: &dyn std::fmt::Display| Unusable(format!("is not sound glTF ({why}); export it again"));
        let (text, bin) = match bytes {
            [b'g', b'l', b'T', b'F', _, _, _, _, a, b, c, d, ..] => {
                let length = u32::from_le_bytes([*a, *b, *c, *d]) as usize;
                if !(20..=bytes.len()).contains(&length) {
                    return Err(broken(&format!("it has {} of its {length} bytes", bytes.len())));
                }
                let glb = Glb::from_slice(&bytes[..length]).map_err(|why| broken(&why))?;
                (glb.json, glb.bin)
            }
            _ => (Cow::Borrowed(bytes), None),
        };
        let json: Value = serde_json::from_slice(&text).map_err(|why| broken(&why))?;
        // Only what holds geometry is checked: a texture of a kind that is new to the crate is no reason to stop.
        let keys = ["asset", "accessors", "buffers", "bufferViews", "meshes"];
        let geometry =
            Value::from_iter(keys.into_iter().filter_map(|key| Some((key, json.get(key)?.clone()))));
        let root = Root::deserialize(geometry).map_err(|why| broken(&why))?;
        let mut fetched = BTreeMap::new();
        let load = |buffer: &gltf::json::Buffer| match &buffer.uri {
            None => bin.clone().map(Rc::new).ok_or_else(|| "the file has no binary chunk".to_owned()),
            Some(uri) => fetch(uri, folder, &mut fetched),
        };
        Ok(File {
            buffers: root.buffers.iter().map(load).collect(),
            json,
            root,
            items_read: Cell::new(0),
            bin,
        })
    }

    /// The file as a client draws it: binary, and with the offset in its asset's extras.
    pub fn scenery(&self, offset: [f64; 3], problems: &mut Problems) -> Option<Vec<u8>> {
        let uris = ["buffers", "images"].into_iter().flat_map(|key| list(&self.json[key]));
        if let Some(uri) = uris.filter_map(|it| it["uri"].as_str()).find(|uri| !uri.starts_with("data:")) {
            let what =
                format!("{uri:?} is a file of its own, so clients draw only plain shapes; export one .glb");
            problems.add_anywhere(what);
            return None;
        }
        let mut json = self.json.clone();
        json["asset"] = json!({ "version": "2.0", "copyright": self.root.asset.copyright, "extras": { "offset": offset } });
        let header = Header { magic: *b"glTF", version: 2, length: 0 };
        Glb { header, json: json.to_string().into_bytes().into(), bin: self.bin.clone() }.to_vec().ok()
    }
}

type Buffer<'a> = Rc<Cow<'a, [u8]>>;

/// The items of what should be an array.
pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// Each file is read once, however many buffers name it.
fn fetch<'a>(
    uri: &str,
    folder: &Path,
    fetched: &mut BTreeMap<PathBuf, Buffer<'a>>,
) -> Result<Buffer<'a>, String> {
    if let Some(data) = uri.strip_prefix("data:") {
        let decoded = data.split_once(";base64,").and_then(|(_, data)| BASE64_STANDARD.decode(data).ok());
        return decoded
            .map(|it| Rc::new(it.into()))
            .ok_or_else(|| "its embedded buffer is damaged".to_owned());
    }
    let path = folder.join(uri.replace("%20", " "));
    let mut read = || match fetched.entry(path.canonicalize().ok().filter(|it| it.is_file())?) {
        Entry::Occupied(known) => Some(known.get().clone()),
        Entry::Vacant(new) => Some(new.insert(Rc::new(std::fs::read(&path).ok()?.into())).clone()),
    };
    read().ok_or_else(|| format!("its buffer {} cannot be read", path.display()))
}
