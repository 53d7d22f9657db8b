//! Writes simple glTF scenes, for the amphitheatre and for tests. Places are given in the venue's axes.

use gltf::binary::{Glb, Header};
use serde_json::{Value, json};

pub type Point = [f64; 3];

/// Triangles, anticlockwise from outside.
#[derive(Clone, Debug, Default)]
pub struct Shape(pub Vec<[Point; 3]>);

#[derive(Debug, Default)]
pub struct Model {
    nodes: Vec<Value>,
    meshes: Vec<Value>,
    materials: Vec<Value>,
    accessors: Vec<Value>,
    bin: Vec<u8>,
}

impl Shape {
    /// A convex polygon with no thickness.
    pub fn sheet(corners: &[Point]) -> Shape {
        Shape(corners[1..].windows(2).map(|pair| [corners[0], pair[0], pair[1]]).collect())
    }

    /// A closed solid under a convex top, whose corners go anticlockwise.
    pub fn prism(top: &[Point], bottom: f64) -> Shape {
        let under = |&[x, y, _]: &Point| [x, y, bottom];
        let side = |(a, b): (&Point, &Point)| Shape::sheet(&[under(a), under(b), *b, *a]);
        let ends = [Shape::sheet(top), Shape::sheet(&Vec::from_iter(top.iter().rev().map(under)))];
        top.iter().zip(top.iter().cycle().skip(1)).map(side).chain(ends).collect()
    }

    pub fn level([x0, y0, x1, y1]: [f64; 4], z: f64) -> Shape {
        Shape::sheet(&[[x0, y0, z], [x1, y0, z], [x1, y1, z], [x0, y1, z]])
    }

    pub fn cuboid([x0, y0, x1, y1]: [f64; 4], bottom: f64, top: f64) -> Shape {
        Shape::prism(&[[x0, y0, top], [x1, y0, top], [x1, y1, top], [x0, y1, top]], bottom)
    }

    pub fn cylinder([x, y]: [f64; 2], radius: f64, sides: u32, bottom: f64, top: f64) -> Shape {
        let corner = |nth: u32| {
            let (sine, cosine) = (std::f64::consts::TAU * f64::from(nth) / f64::from(sides)).sin_cos();
            [x + radius * cosine, y + radius * sine, top]
        };
        Shape::prism(&Vec::from_iter((0..sides).map(corner)), bottom)
    }

    /// A solid piece of a ring around the origin, with straight sides. Angles are in degrees from east.
    pub fn sector([inner, outer]: [f64; 2], [from, to]: [f64; 2], bottom: f64, top: f64) -> Shape {
        let at = |radius: f64, degrees: f64| {
            [radius * degrees.to_radians().cos(), radius * degrees.to_radians().sin(), top]
        };
        Shape::prism(&[at(inner, from), at(outer, from), at(outer, to), at(inner, to)], bottom)
    }
}

impl FromIterator<Shape> for Shape {
    fn from_iter<I: IntoIterator<Item = Shape>>(shapes: I) -> Shape {
        Shape(shapes.into_iter().flat_map(|shape| shape.0).collect())
    }
}

impl Model {
    /// Adds a node with a mesh of its own, and gives its number.
    pub fn solid(&mut self, name: &str, shape: &Shape) -> usize {
        let mesh = self.mesh(shape, [0.5; 3]);
        self.node(json!({ "name": name, "mesh": mesh }))
    }

    /// Adds a node as glTF has it. One that no other names as a child is at the root.
    pub fn node(&mut self, node: Value) -> usize {
        self.nodes.push(node);
        self.nodes.len() - 1
    }

    pub fn mesh(&mut self, shape: &Shape, [red, green, blue]: [f64; 3]) -> usize {
        let corners =
            Vec::from_iter(shape.0.as_flattened().iter().map(|&[x, y, z]| [x, z, -y].map(|it| it as f32)));
        let extreme =
            |pick: fn(f32, f32) -> f32| [0, 1, 2].map(|axis| corners.iter().map(|it| it[axis]).reduce(pick));
        self.accessors.push(json!({
            "bufferView": 0, "byteOffset": self.bin.len(), "componentType": 5126, "type": "VEC3",
            "count": corners.len(), "min": extreme(f32::min), "max": extreme(f32::max),
        }));
        self.bin.extend(corners.as_flattened().iter().flat_map(|number| number.to_le_bytes()));
        self.materials.push(json!({ "pbrMetallicRoughness": { "baseColorFactor": [red, green, blue, 1], "metallicFactor": 0 } }));
        let nth = self.meshes.len();
        self.meshes.push(json!({ "primitives": [{ "attributes": { "POSITION": nth }, "material": nth }] }));
        nth
    }

    pub fn glb(&self) -> Vec<u8> {
        self.edited_glb(|_| {})
    }

    pub fn edited_glb(&self, edit: impl FnOnce(&mut Value)) -> Vec<u8> {
        let is_child = |nth: usize| {
            self.nodes.iter().any(|node| crate::file::list(&node["children"]).contains(&nth.into()))
        };
        let mut json = json!({
            "asset": { "version": "2.0" },
            "scenes": [{ "nodes": Vec::from_iter((0..self.nodes.len()).filter(|&nth| !is_child(nth))) }],
            "nodes": self.nodes, "meshes": self.meshes, "materials": self.materials, "accessors": self.accessors,
            "bufferViews": [{ "buffer": 0, "byteLength": self.bin.len(), "byteStride": 12 }],
            "buffers": [{ "byteLength": self.bin.len() }],
        });
        edit(&mut json);
        let header = Header { magic: *b"glTF", version: 2, length: 0 };
        let glb =
            Glb { header, json: json.to_string().into_bytes().into(), bin: Some(self.bin.as_slice().into()) };
        glb.to_vec().expect("writing to memory does not fail")
    }
}

/// A node's `rotation` that turns it anticlockwise, seen from above.
pub fn turned(degrees: f64) -> [f64; 4] {
    let (sine, cosine) = (degrees.to_radians() / 2.0).sin_cos();
    [0.0, sine, 0.0, cosine]
}
