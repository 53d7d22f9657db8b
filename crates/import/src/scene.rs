//! Walks a glTF scene's nodes, and gathers their triangles in the venue's axes: x east, y north, z up.

use std::collections::BTreeSet;

use parry3d_f64::glamx::DMat4;
use parry3d_f64::math::{Vector2, Vector3};
use serde::Deserialize;
use serde_json::Value;

use crate::file::{File, list};
use crate::limits::MOST_TRIANGLES;
use crate::names::{Label, words};
use crate::node::{INSTANCING, Node};
use crate::primitive::{triangle_count, triangles};
use crate::problems::Problems;
use crate::soup::Face;
use crate::zone_rules::ZoneRules;
use crate::zones::ZoneNode;
use crate::{ADVICE, Unusable, compression};

/// Extensions that bear only on how things look, or that are understood.
const HARMLESS: [&str; 7] = [
    "KHR_materials_",
    "KHR_texture_",
    "EXT_texture_",
    "KHR_lights_",
    "KHR_xmp",
    "KHR_mesh_quantization",
    INSTANCING,
];

#[derive(Default)]
pub struct Scene {
    /// All that the file has.
    pub nodes: Vec<Node>,
    /// Of each node, for messages.
    pub names: Vec<String>,
    /// Those that are in the scene, each before its children.
    pub placed: Vec<Placed>,
    /// All that is solid.
    pub faces: Vec<Face>,
    pub zones: Vec<ZoneNode>,
}

#[derive(Clone, Copy)]
pub struct Placed {
    pub node: usize,
    pose: DMat4,
    pub purpose: Purpose,
}

/// What a node is for. Its name says so, for it and all under it that do not say otherwise.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Solid,
    Collider,
    Zone(usize),
    Decor,
}

impl Purpose {
    pub fn is_drawn(self) -> bool {
        matches!(self, Purpose::Solid | Purpose::Decor)
    }
}

impl Placed {
    pub fn at(&self) -> Vector2 {
        self.pose.w_axis.truncate().truncate()
    }
}

impl Scene {
    pub fn read(file: &File, problems: &mut Problems) -> Result<Scene, Unusable> {
        check_extensions(file, problems);
        let mut scene = Scene::default();
        for (index, node) in list(&file.json["nodes"]).iter().enumerate() {
            let mut node = Node::deserialize(node).map_err(|why| {
                Unusable(format!("has a node, number {index}, that is not sound glTF ({why})"))
            })?;
            if node.name.is_empty() {
                node.name = mesh_of(file, &node)["name"].as_str().unwrap_or_default().to_owned();
            }
            scene.names.push(if node.name.is_empty() {
                format!("node {index}")
            } else {
                format!("{:?}", node.name)
            });
            scene.nodes.push(node);
        }
        scene.place_nodes(file, problems)?;
        let (count, size) = scene.size(file);
        if count > MOST_TRIANGLES {
            return Err(Unusable(format!("has {size}, and at most {MOST_TRIANGLES} can be baked; {ADVICE}")));
        }
        for placed in scene.placed.clone().into_iter().filter(|it| it.purpose != Purpose::Decor) {
            for loss in scene.add_mesh(file, placed) {
                problems
                    .add(placed.at(), format!("a part of {} is left out: {loss}", scene.names[placed.node]));
            }
        }
        Ok(scene)
    }

    /// How many triangles there are to bake, and that in words, with the mesh that has the most. No mesh is read.
    pub fn size(&self, file: &File) -> (u64, String) {
        let each = |mesh: &gltf::json::Mesh| {
            mesh.primitives.iter().map(|it| triangle_count(file, it)).fold(0, u64::saturating_add)
        };
        let each = Vec::from_iter(file.root.meshes.iter().map(each));
        let mut by_mesh = vec![(0u64, ""); each.len()];
        for placed in self.placed.iter().filter(|it| it.purpose != Purpose::Decor) {
            let node = &self.nodes[placed.node];
            let Some(mesh) = node.mesh.filter(|&mesh| mesh < each.len()) else { continue };
            let count = each[mesh].saturating_mul(node.instance_count(file));
            by_mesh[mesh] = (by_mesh[mesh].0.saturating_add(count), &self.names[placed.node]);
        }
        let total = by_mesh.iter().map(|&(count, _)| count).fold(0, u64::saturating_add);
        let (most, name) = by_mesh.into_iter().max().unwrap_or_default();
        (total, format!("{total} triangles, of which the mesh of {name} makes {most}"))
    }

    /// The least and the most of each coordinate.
    pub fn extent(&self) -> Option<(Vector3, Vector3)> {
        let corners = self.faces.iter().flat_map(|face| face.corners);
        corners.map(|at| (at, at)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    pub fn shift(&mut self, by: Vector3) {
        self.faces.iter_mut().flat_map(|face| &mut face.corners).for_each(|corner| *corner += by);
        self.placed.iter_mut().for_each(|placed| placed.pose.w_axis += by.extend(0.0));
        self.zones.iter_mut().for_each(|zone| zone.shift(by.truncate()));
    }

    /// Finds where each node is, and what it is for.
    fn place_nodes(&mut self, file: &File, problems: &mut Problems) -> Result<(), Unusable> {
        let channels = list(&file.json["animations"]).iter().flat_map(|it| list(&it["channels"]));
        let mut animated =
            BTreeSet::from_iter(channels.filter_map(|it| crate::file::index(&it["target"]["node"])));
        // glTF has y up and z toward the viewer.
        let axes = DMat4::from_cols_array(&[1., 0., 0., 0., 0., 0., 1., 0., 0., -1., 0., 0., 0., 0., 0., 1.]);
        let mut todo = Vec::from_iter(
            roots(file, &self.nodes, problems).into_iter().map(|it| (it, None::<Placed>, BTreeSet::new())),
        );
        let mut seen = BTreeSet::new();
        while let Some((index, parent, rules_above)) = todo.pop() {
            let Some(node) = self.nodes.get(index).filter(|_| seen.insert(index)) else {
                return Err(Unusable(format!("names node {index}, which is missing, or has two parents")));
            };
            let pose = parent.map_or(axes, |it| it.pose) * node.transform();
            let is_part = parent.is_some_and(|it| is_part_of(node, &self.nodes[it.node]));
            let purpose = match (Label::of(&node.name), parent.map_or(Purpose::Solid, |it| it.purpose)) {
                (Some(Label::Decor), _) => Purpose::Decor,
                (Some(Label::Collider), Purpose::Solid | Purpose::Decor) => Purpose::Collider,
                // Any name begins with that of a parent which has none, so the zone's own is compared too.
                (Some(Label::Zone(name)), Purpose::Zone(zone))
                    if is_part && name.starts_with(&self.zones[zone].name) =>
                {
                    Purpose::Zone(zone)
                }
                (Some(Label::Zone(name)), _) => {
                    self.zones.push(ZoneNode::new(
                        name,
                        pose,
                        !node.children.is_empty(),
                        rules_above.clone(),
                    ));
                    Purpose::Zone(self.zones.len() - 1)
                }
                (_, inherited) => inherited,
            };
            let placed = Placed { node: index, pose, purpose };
            self.placed.push(placed);
            let rules = &rules_above | &rules_given(file, node);
            todo.extend(node.children.iter().map(|&child| (child, Some(placed), rules.clone())));
            if let Purpose::Zone(zone) = purpose {
                gather_rules(file, node, &mut self.zones[zone].rules);
            }
            let moves = animated.contains(&index);
            if purpose == Purpose::Decor {
                // Nothing is said of decor that moves, so it is said of what moves with it.
                animated.extend(node.children.iter().filter(|_| moves));
                continue;
            }
            for doubt in doubts(file, node, purpose, moves) {
                problems.add(placed.at(), format!("{} {doubt}", self.names[index]));
            }
        }
        Ok(())
    }

    /// Says what could not be used.
    fn add_mesh(&mut self, file: &File, Placed { node: index, pose, purpose }: Placed) -> Vec<String> {
        let node = &self.nodes[index];
        let Some(mesh) = node.mesh else { return Vec::new() };
        let Some(mesh) = file.root.meshes.get(mesh) else { return vec!["its mesh is not there".into()] };
        let add = |primitive| {
            let (instances, triangles) = (node.instances(file)?, triangles(file, primitive)?);
            let mut posed = Vec::new();
            for pose in instances.into_iter().map(|instance| pose * instance) {
                // In a mirror the corners go round the other way.
                let order = if pose.determinant() < 0.0 { [0, 2, 1] } else { [0, 1, 2] };
                posed.extend(triangles.iter().map(|it| order.map(|nth| pose.transform_point3(it[nth]))));
            }
            if !posed.as_flattened().iter().all(|corner| corner.is_finite()) {
                return Err("it has a place that is not a number".to_owned());
            }
            match purpose {
                Purpose::Zone(zone) => self.zones[zone].extend(posed.as_flattened()),
                _ => self.faces.extend(posed.into_iter().map(|corners| Face { corners, node: index })),
            }
            Ok(())
        };
        mesh.primitives.iter().map(add).filter_map(Result::err).collect()
    }
}

/// Converters make one object a parent with no mesh, and children that are named after it: a single "NAMEShape", or a
/// numbered "NAME_MATERIAL_0" for each material.
fn is_part_of(node: &Node, parent: &Node) -> bool {
    let is_made_up = |rest: &str| parent.children.len() == 1 || !rest.ends_with(char::is_alphabetic);
    parent.mesh.is_none() && node.name.strip_prefix(&parent.name).is_some_and(is_made_up)
}

fn mesh_of<'a>(file: &'a File, node: &Node) -> &'a Value {
    file.item("meshes", &node.mesh.into())
}

fn gather_rules(file: &File, node: &Node, rules: &mut ZoneRules) {
    let mesh = mesh_of(file, node);
    rules.gather(&node.extras);
    let primitives = list(&mesh["primitives"]);
    let materials = primitives.iter().map(|it| file.item("materials", &it["material"]));
    primitives.iter().chain([mesh]).chain(materials).for_each(|it| rules.gather(&it["extras"]));
}

fn rules_given(file: &File, node: &Node) -> BTreeSet<&'static str> {
    let mut rules = ZoneRules::default();
    gather_rules(file, node, &mut rules);
    rules.given()
}

/// Ways in which a node may not be baked as its maker meant.
fn doubts(file: &File, node: &Node, purpose: Purpose, moves: bool) -> impl Iterator<Item = &'static str> {
    let (is_zone, label) = (matches!(purpose, Purpose::Zone(_)), Label::of(&node.name));
    let is_like_a_zone = || {
        let names = [node.name.as_str(), mesh_of(file, node)["name"].as_str().unwrap_or_default()];
        !rules_given(file, node).is_empty() || names.into_iter().flat_map(words).any(|word| word == "zone")
    };
    let doubts = [
        (
            is_zone && label == Some(Label::Collider),
            "is under a zone, so it is part of that, and is not solid",
        ),
        (!is_zone && is_like_a_zone(), "is solid, and no zone; a zone's node has a name like \"zone_pit\""),
        (node.is_morphed(file), "is baked without its morph targets; apply its shape keys"),
        (node.skin.is_some() || moves, "moves, and is baked as it stands at rest"),
        (purpose.is_drawn() && node.is_sheared(), "is sheared, and is not drawn so; apply its transform"),
    ];
    doubts.into_iter().filter_map(|(holds, doubt)| holds.then_some(doubt))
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

fn check_extensions(file: &File, problems: &mut Problems) {
    let named = ["extensionsUsed", "extensionsRequired"].into_iter().flat_map(|key| list(&file.json[key]));
    for name in BTreeSet::from_iter(named.filter_map(Value::as_str)) {
        if !HARMLESS.iter().chain(&compression::EXTENSIONS).any(|known| name.starts_with(known)) {
            let node = list(&file.json["nodes"]).iter().position(|node| !node["extensions"][name].is_null());
            let place = node.map_or(String::new(), |node| format!(", which node {node} has,"));
            problems.add_anywhere(format!("the extension {name}{place} is not understood, and is ignored"));
        }
    }
}
