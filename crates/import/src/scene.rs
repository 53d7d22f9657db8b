//! Walks a glTF scene's nodes, and gathers their triangles in the venue's axes: x east, y north, z up.

use std::collections::BTreeSet;

use gltf::json::mesh::{Mode, Primitive, Semantic};
use gltf::json::validation::Checked;
use parry3d_f64::glamx::{DMat4, DQuat};
use parry3d_f64::math::{Vector2, Vector3};
use serde::Deserialize;
use serde_json::Value;

use crate::file::{File, list};
use crate::problems::Problems;
use crate::soup::Face;
use crate::zones::ZoneNode;
use crate::{Unusable, accessor};

/// Extensions that bear only on how things look, or that are understood.
const HARMLESS: [&str; 6] =
    ["KHR_materials_", "KHR_texture_", "EXT_texture_", "KHR_lights_", "KHR_xmp", "KHR_mesh_quantization"];
const INSTANCING: &str = "EXT_mesh_gpu_instancing";
const COMPRESSIONS: [&str; 3] =
    ["KHR_draco_mesh_compression", "EXT_meshopt_compression", "KHR_meshopt_compression"];
/// Those of zones count too.
const MOST_FACES: usize = 1 << 23;
const MOST_INSTANCES: u64 = 1 << 20;

#[derive(Default)]
pub struct Scene {
    /// All that is solid.
    pub faces: Vec<Face>,
    pub zones: Vec<ZoneNode>,
    /// Of each node, for messages.
    pub names: Vec<String>,
    triangles: usize,
}

/// What a node is for. Its name says so, for it and all under it that do not say otherwise.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Solid,
    Zone(usize),
    Decor,
}

#[derive(Deserialize)]
struct Node {
    #[serde(default)]
    name: String,
    #[serde(default)]
    children: Vec<usize>,
    mesh: Option<usize>,
    skin: Option<usize>,
    weights: Option<Vec<f32>>,
    matrix: Option<[f64; 16]>,
    translation: Option<[f64; 3]>,
    rotation: Option<[f64; 4]>,
    scale: Option<[f64; 3]>,
    #[serde(default)]
    extras: Value,
    #[serde(default)]
    extensions: Value,
}

impl Scene {
    pub fn read(file: &File, problems: &mut Problems) -> Result<Scene, Unusable> {
        check_extensions(file, problems)?;
        let nodes = list(&file.json["nodes"]).iter().map(Node::deserialize).collect::<Result<Vec<_>, _>>();
        let nodes = nodes.map_err(|why| Unusable(format!("has a node that is not sound glTF ({why})")))?;
        let name = |(index, node): (usize, &Node)| match node.name.as_str() {
            "" => format!("node {index}"),
            name => format!("{name:?}"),
        };
        let mut scene = Scene { names: nodes.iter().enumerate().map(name).collect(), ..Scene::default() };
        let channels = list(&file.json["animations"]).iter().flat_map(|it| list(&it["channels"]));
        let mut animated = BTreeSet::from_iter(channels.filter_map(|it| it["target"]["node"].as_u64()));

        // glTF has y up and z toward the viewer.
        let axes = DMat4::from_cols_array(&[1., 0., 0., 0., 0., 0., 1., 0., 0., -1., 0., 0., 0., 0., 0., 1.]);
        let mut todo =
            Vec::from_iter(roots(file, &nodes, problems).into_iter().map(|it| (it, axes, Purpose::Solid)));
        let mut seen = BTreeSet::new();
        while let Some((index, parent, mut purpose)) = todo.pop() {
            let Some(node) = nodes.get(index).filter(|_| seen.insert(index)) else {
                return Err(Unusable(format!("names node {index}, which is missing, or has two parents")));
            };
            let (pose, is_collider) =
                (parent * node.transform(), after_word("collider", &node.name).is_some());
            if after_word("decor", &node.name).is_some() {
                purpose = Purpose::Decor;
            } else if is_collider && purpose == Purpose::Decor {
                purpose = Purpose::Solid;
            } else if let Some(name) = after_word("zone", &node.name).filter(|name| !name.is_empty()) {
                purpose = Purpose::Zone(scene.zones.len());
                scene.zones.push(ZoneNode::new(name, node.extras.clone(), pose));
            }
            todo.extend(node.children.iter().map(|&child| (child, pose, purpose)));
            if purpose == Purpose::Decor {
                // Nothing is said of decor that moves, so it is said of what moves with it.
                let moves = animated.contains(&(index as u64));
                animated.extend(node.children.iter().filter(|_| moves).map(|&child| child as u64));
                continue;
            }
            let (at, name) = (pose.w_axis.truncate().truncate(), scene.names[index].clone());
            if is_collider && purpose != Purpose::Solid {
                problems.add(at, format!("{name} is under a zone, so it is part of that, and is not solid"));
            }
            if node.is_morphed(file) {
                problems.add(at, format!("{name} is baked without its morph targets; apply its shape keys"));
            }
            if node.skin.is_some() || animated.contains(&(index as u64)) {
                problems.add(at, format!("{name} moves, and is baked as it stands at rest"));
            }
            for loss in scene.add_mesh(file, node, (index, pose, purpose)) {
                problems.add(at, format!("a part of {name} is left out: {loss}"));
            }
        }
        Ok(scene)
    }

    /// The least and the most of each coordinate.
    pub fn extent(&self) -> Option<(Vector3, Vector3)> {
        let corners = self.faces.iter().flat_map(|face| face.corners);
        corners.map(|at| (at, at)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    pub fn shift(&mut self, by: Vector3) {
        self.faces.iter_mut().flat_map(|face| &mut face.corners).for_each(|corner| *corner += by);
        self.zones.iter_mut().for_each(|zone| zone.shift(by.truncate()));
    }

    /// Says what could not be used.
    fn add_mesh(
        &mut self,
        file: &File,
        node: &Node,
        (index, pose, purpose): (usize, DMat4, Purpose),
    ) -> Vec<String> {
        let Some(mesh) = node.mesh else { return Vec::new() };
        let Some(mesh) = file.root.meshes.get(mesh) else { return vec!["its mesh is not there".into()] };
        let add = |primitive: &Primitive| {
            let instances = node.instances(file)?;
            let count = triangle_count(file, primitive).saturating_mul(instances.len());
            if count > MOST_FACES - self.triangles {
                return Err(format!("the scene has over {MOST_FACES} triangles"));
            }
            let triangles = triangles(file, primitive)?;
            self.triangles += count;
            for pose in instances.into_iter().map(|instance| pose * instance) {
                // In a mirror the corners go round the other way.
                let order = if pose.determinant() < 0.0 { [0, 2, 1] } else { [0, 1, 2] };
                let posed = Vec::from_iter(
                    triangles.iter().map(|it| order.map(|nth| pose.transform_point3(it[nth]))),
                );
                if !posed.as_flattened().iter().all(|corner| corner.is_finite()) {
                    return Err("it has a place that is not a number".to_owned());
                }
                match purpose {
                    Purpose::Solid => {
                        self.faces.extend(posed.into_iter().map(|corners| Face { corners, node: index }))
                    }
                    Purpose::Decor => {}
                    Purpose::Zone(zone) => {
                        self.zones[zone].points.extend(posed.as_flattened().iter().map(|at| at.truncate()))
                    }
                }
            }
            Ok(())
        };
        mesh.primitives.iter().map(add).filter_map(Result::err).collect()
    }
}

impl Node {
    fn is_morphed(&self, file: &File) -> bool {
        let of_mesh = || file.root.meshes.get(self.mesh?)?.weights.as_ref();
        self.weights.as_ref().or_else(of_mesh).is_some_and(|weights| weights.iter().any(|&it| it != 0.0))
    }

    fn transform(&self) -> DMat4 {
        self.matrix
            .as_ref()
            .map_or_else(|| transform(self.scale, self.rotation, self.translation), DMat4::from_cols_array)
    }

    /// Where each copy of its mesh is, from the node.
    fn instances(&self, file: &File) -> Result<Vec<DMat4>, String> {
        fn column<const N: usize>(file: &File, index: &Value) -> Result<Vec<[f64; N]>, String> {
            match index.as_u64().map(|index| index as usize) {
                Some(index) if accessor::count(file, index) > MOST_INSTANCES => {
                    Err(format!("it has over {MOST_INSTANCES} instances"))
                }
                index => index.map_or(Ok(Vec::new()), |index| accessor::read(file, index)),
            }
        }
        let attributes = &self.extensions[INSTANCING]["attributes"];
        let scales = column(file, &attributes["SCALE"])?;
        let rotations = column(file, &attributes["ROTATION"])?;
        let translations = column(file, &attributes["TRANSLATION"])?;
        let one = |nth| {
            transform(scales.get(nth).copied(), rotations.get(nth).copied(), translations.get(nth).copied())
        };
        Ok((0..scales.len().max(rotations.len()).max(translations.len()).max(1)).map(one).collect())
    }
}

fn transform(scale: Option<[f64; 3]>, rotation: Option<[f64; 4]>, translation: Option<[f64; 3]>) -> DMat4 {
    DMat4::from_scale_rotation_translation(
        scale.map_or(Vector3::ONE, Vector3::from),
        rotation.map_or(DQuat::IDENTITY, |rotation| DQuat::from_array(rotation).normalize()),
        translation.map_or(Vector3::ZERO, Vector3::from),
    )
}

/// The rest of a name that begins with `word`, in any case, and then no other letter: "Zone_pit", "decor.001".
fn after_word<'a>(word: &str, name: &'a str) -> Option<&'a str> {
    let (start, rest) = name.split_at_checked(word.len())?;
    (start.eq_ignore_ascii_case(word) && !rest.starts_with(char::is_alphabetic))
        .then(|| rest.trim_start_matches([' ', '_', '-', '.', ':']))
}

/// Those of the default scene. A file with no scenes is taken whole.
fn roots(file: &File, nodes: &[Node], problems: &mut Problems) -> Vec<usize> {
    let (scenes, chosen) = (list(&file.json["scenes"]), file.json["scene"].as_u64().unwrap_or(0) as usize);
    let Some(scene) = scenes.get(chosen) else {
        let children = BTreeSet::from_iter(nodes.iter().flat_map(|node| &node.children));
        return (0..nodes.len()).filter(|index| !children.contains(index)).collect();
    };
    if scenes.len() > 1 {
        problems
            .add_anywhere(format!("the file has {} scenes, and only scene {chosen} is used", scenes.len()));
    }
    list(&scene["nodes"])
        .iter()
        .map(|index| index.as_u64().map_or(usize::MAX, |index| index as usize))
        .collect()
}

fn check_extensions(file: &File, problems: &mut Problems) -> Result<(), Unusable> {
    let named = |key: &str| BTreeSet::from_iter(list(&file.json[key]).iter().filter_map(Value::as_str));
    let (used, required) = (named("extensionsUsed"), named("extensionsRequired"));
    for &name in used.union(&required) {
        if required.contains(name) && COMPRESSIONS.contains(&name) {
            return Err(Unusable(format!("needs the extension {name}; export it without compression")));
        } else if name != INSTANCING && !HARMLESS.iter().any(|known| name.starts_with(known)) {
            let node = list(&file.json["nodes"]).iter().position(|node| !node["extensions"][name].is_null());
            let place = node.map_or(String::new(), |node| format!(", which node {node} has,"));
            problems.add_anywhere(format!("the extension {name}{place} is not understood, and is ignored"));
        }
    }
    Ok(())
}

/// How many [`triangles`] would give, if it is sound. Nothing is read.
fn triangle_count(file: &File, primitive: &Primitive) -> usize {
    let corners =
        primitive.indices.or(primitive.attributes.get(&Checked::Valid(Semantic::Positions)).copied());
    let corners = corners.map_or(0, |index| accessor::count(file, index.value())) as usize;
    match primitive.mode {
        Checked::Valid(Mode::Triangles) => corners / 3,
        Checked::Valid(Mode::TriangleStrip | Mode::TriangleFan) => corners.saturating_sub(2),
        _ => 0,
    }
}

fn triangles(file: &File, primitive: &Primitive) -> Result<Vec<[Vector3; 3]>, String> {
    let positions =
        primitive.attributes.get(&Checked::Valid(Semantic::Positions)).ok_or("it has no positions")?;
    let mut corners = Vec::from_iter(accessor::read(file, positions.value())?.into_iter().map(Vector3::from));
    if let Some(indices) = primitive.indices {
        let indexed = accessor::read(file, indices.value())?
            .into_iter()
            .map(|[nth]| corners.get(nth as usize).copied());
        corners = indexed.collect::<Option<_>>().ok_or("an index is out of range")?;
    }
    let threes = corners.windows(3);
    Ok(match primitive.mode {
        Checked::Valid(Mode::Triangles) => corners.as_chunks().0.to_vec(),
        Checked::Valid(Mode::TriangleStrip) => {
            threes.enumerate().map(|(nth, it)| [it[nth % 2], it[1 - nth % 2], it[2]]).collect()
        }
        Checked::Valid(Mode::TriangleFan) => threes.map(|it| [corners[0], it[1], it[2]]).collect(),
        _ => return Err("it is points or lines, which have no surface".into()),
    })
}

/// Where a node's own square of two metres lies, which is how editors draw an empty as a cube.
pub fn square_of(pose: DMat4) -> Vec<Vector2> {
    let corner = |nth: u32| Vector3::from([1, 2, 4].map(|bit| if nth & bit == 0 { -1.0 } else { 1.0 }));
    (0..8).map(|nth| pose.transform_point3(corner(nth)).truncate()).collect()
}
