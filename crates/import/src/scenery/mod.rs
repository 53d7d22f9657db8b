//! Writes the scene again as the one .glb that clients draw.
//!
//! It is built up from what the importer has itself read, and holds nothing else: no names, no compression, and no
//! extension that the page lacks. So one part that a client cannot use never costs it the rest, and whatever is left out
//! is told.

mod document;
mod materials;

use std::collections::BTreeMap;

use gltf::json::accessor::Type;
use gltf::json::mesh::{Primitive, Semantic};
use gltf::json::validation::Checked;
use parry3d_f64::glamx::DQuat;
use serde_json::{Value, json};

use crate::accessor;
use crate::file::File;
use crate::limits::MOST_SCENERY_BYTES;
use crate::node::{INSTANCING, Node};
use crate::primitive::attribute;
use crate::problems::Problems;
use crate::scene::{Placed, Scene};
use document::Document;
use materials::Materials;

/// Maps are from an index in the file to that in the document.
struct Writer<'a> {
    file: &'a File<'a>,
    document: Document,
    materials: Materials,
    meshes: BTreeMap<usize, Option<usize>>,
    /// Also by how many numbers an item was read as.
    accessors: BTreeMap<(usize, usize), usize>,
    /// Of the node that is being written.
    losses: Vec<String>,
}

/// `offset` goes in the asset's extras. None if it is empty or too large, and then clients draw the slabs.
pub fn write(file: &File, scene: &Scene, offset: [f64; 3], problems: &mut Problems) -> Option<Vec<u8>> {
    let mut writer = Writer {
        file,
        document: Document::new(&file.json["asset"]["copyright"], offset),
        materials: Materials::default(),
        meshes: BTreeMap::new(),
        accessors: BTreeMap::new(),
        losses: Vec::new(),
    };
    let mut written = BTreeMap::new();
    // Children come first.
    for placed in scene.placed.iter().rev() {
        let (node, name) = (&scene.nodes[placed.node], &scene.names[placed.node]);
        let children = Vec::from_iter(node.children.iter().filter_map(|child| written.remove(child)));
        written.extend(writer.node(node, placed, children).map(|it| (placed.node, it)));
        writer.losses.drain(..).for_each(|loss| problems.add(placed.at(), format!("{name} {loss}")));
        if writer.document.is_full() {
            let most = MOST_SCENERY_BYTES >> 20;
            problems.add(
                placed.at(),
                format!("{name} takes the scenery past {most} MiB, so clients draw only plain shapes"),
            );
            return None;
        }
    }
    writer.document.add("scenes", json!({ "nodes": Vec::from_iter(written.values()) }));
    (!written.is_empty()).then(|| writer.document.into_glb())
}

impl Writer<'_> {
    /// None if nothing is drawn in it or under it.
    fn node(&mut self, node: &Node, placed: &Placed, children: Vec<usize>) -> Option<usize> {
        let mut written = node.written_transform();
        if let Some(mesh) = node.mesh.filter(|_| placed.purpose.is_drawn())
            && let Err(why) = self.give_mesh(node, mesh, &mut written)
        {
            self.losses.push(format!("is not drawn: {why}"));
        }
        if !children.is_empty() {
            written["children"] = children.into();
        }
        written.get("mesh").or(written.get("children"))?;
        Some(self.document.add("nodes", written))
    }

    fn give_mesh(&mut self, node: &Node, mesh: usize, written: &mut Value) -> Result<(), String> {
        let mut rotations = node.column(self.file, "ROTATION")?;
        rotations.iter_mut().for_each(|it| *it = DQuat::from_array(*it).normalize().to_array());
        let mut attributes = Value::Null;
        for name in ["TRANSLATION", "ROTATION", "SCALE"] {
            let Some(column) = node.instanced(name) else { continue };
            accessor::check_public(self.file, column)?;
            attributes[name] = match name {
                "ROTATION" => self.document.numbers(&rotations)?.into(),
                _ => self.document.numbers(&node.column::<3>(self.file, name)?)?.into(),
            };
        }
        let Some(mesh) = self.mesh(mesh) else { return Ok(()) };
        written["mesh"] = mesh.into();
        if !attributes.is_null() {
            self.document.extend(written, INSTANCING, json!({ "attributes": attributes }));
        }
        Ok(())
    }

    fn mesh(&mut self, index: usize) -> Option<usize> {
        if let Some(&known) = self.meshes.get(&index) {
            return known;
        }
        let mut primitives = Vec::new();
        let root = &self.file.root;
        let is_empty = |it: &Primitive| {
            attribute(it, Semantic::Positions)
                .and_then(|it| root.accessors.get(it))
                .is_some_and(|it| it.count.0 == 0)
        };
        for primitive in root.meshes.get(index)?.primitives.iter().filter(|it| !is_empty(it)) {
            match self.primitive(primitive) {
                Ok(written) => primitives.push(written),
                Err(why) => self.losses.push(format!("has a part that is not drawn: {why}")),
            }
        }
        let mesh = (!primitives.is_empty())
            .then(|| self.document.add("meshes", json!({ "primitives": primitives })));
        self.meshes.insert(index, mesh);
        mesh
    }

    fn primitive(&mut self, primitive: &Primitive) -> Result<Value, String> {
        let Checked::Valid(mode) = primitive.mode else { return Err("it is of an unknown kind".into()) };
        let positions = attribute(primitive, Semantic::Positions).ok_or("it has no positions")?;
        let points = accessor::count(self.file, positions);
        let mut written =
            json!({ "mode": mode, "attributes": { "POSITION": self.attribute::<3>(positions, points)? } });
        if let Some(indices) = primitive.indices.map(|it| it.value()) {
            accessor::check_public(self.file, indices)?;
            let indices = accessor::read::<1>(self.file, indices)?;
            written["indices"] = self.document.indices(indices.as_flattened(), points)?.into();
        }
        if let Err(why) = self.paint(primitive, points, &mut written) {
            self.losses.push(format!("is drawn in a plain colour: {why}"));
        }
        Ok(written)
    }

    fn paint(&mut self, primitive: &Primitive, points: u64, written: &mut Value) -> Result<(), String> {
        if let Some(material) = primitive.material.map(|it| it.value()) {
            let places = materials::texture_coordinates(self.file, material).map(|set| {
                let places = attribute(primitive, Semantic::TexCoords(set));
                self.attribute::<2>(places.ok_or("it has a texture, and no coordinates for it")?, points)
            });
            let is_mapped = matches!(places, Some(Ok(_)));
            written["material"] = self
                .materials
                .write(self.file, material, is_mapped, &mut self.document, &mut self.losses)
                .into();
            if let Some(places) = places {
                written["attributes"]["TEXCOORD_0"] = places?.into();
            }
        }
        if let Some(colours) = attribute(primitive, Semantic::Colors(0)) {
            written["attributes"]["COLOR_0"] = match self.file.root.accessors.get(colours).map(|it| it.type_)
            {
                Some(Checked::Valid(Type::Vec4)) => self.attribute::<4>(colours, points)?.into(),
                _ => self.attribute::<3>(colours, points)?.into(),
            };
        }
        Ok(())
    }

    fn attribute<const N: usize>(&mut self, index: usize, points: u64) -> Result<usize, String> {
        if accessor::count(self.file, index) != points {
            return Err(format!("accessor {index} has not one item for each point"));
        }
        if let Some(&known) = self.accessors.get(&(index, N)) {
            return Ok(known);
        }
        accessor::check_public(self.file, index)?;
        let written = self.document.numbers(&accessor::read::<N>(self.file, index)?)?;
        self.accessors.insert((index, N), written);
        Ok(written)
    }
}
