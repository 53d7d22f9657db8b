//! A glTF node, with its transform in 64 bits.

use parry3d_f64::glamx::{DMat4, DQuat};
use parry3d_f64::math::Vector3;
use serde::Deserialize;
use serde_json::Value;

use crate::accessor;
use crate::file::{File, index};

pub const INSTANCING: &str = "EXT_mesh_gpu_instancing";
const MOST_INSTANCES: u64 = 1 << 20;

#[derive(Deserialize)]
pub struct Node {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub children: Vec<usize>,
    pub mesh: Option<usize>,
    pub skin: Option<usize>,
    weights: Option<Vec<f32>>,
    matrix: Option<[f64; 16]>,
    translation: Option<[f64; 3]>,
    rotation: Option<[f64; 4]>,
    scale: Option<[f64; 3]>,
    #[serde(default)]
    pub extras: Value,
    #[serde(default)]
    extensions: Value,
}

impl Node {
    pub fn is_morphed(&self, file: &File) -> bool {
        let of_mesh = || file.root.meshes.get(self.mesh?)?.weights.as_ref();
        self.weights.as_ref().or_else(of_mesh).is_some_and(|weights| weights.iter().any(|&it| it != 0.0))
    }

    /// glTF forbids it, and a client draws such a node with its axes square.
    pub fn is_sheared(&self) -> bool {
        let [x, y, z] = [0, 1, 2].map(|axis| self.transform().col(axis).truncate().normalize_or_zero());
        [x.dot(y), y.dot(z), z.dot(x)].iter().any(|cosine| cosine.abs() > 1e-3)
    }

    pub fn transform(&self) -> DMat4 {
        self.matrix
            .as_ref()
            .map_or_else(|| transform(self.scale, self.rotation, self.translation), DMat4::from_cols_array)
    }

    /// The same transform, as the properties of a node.
    pub fn written_transform(&self) -> Value {
        let properties = match self.matrix {
            Some(matrix) => vec![("matrix", Some(matrix.to_vec()))],
            None => vec![
                ("translation", self.translation.map(Vec::from)),
                ("rotation", self.rotation.map(|it| DQuat::from_array(it).normalize().to_array().into())),
                ("scale", self.scale.map(Vec::from)),
            ],
        };
        properties.into_iter().filter_map(|(key, numbers)| Some((key, numbers?))).collect()
    }

    /// The accessor of its instances' "TRANSLATION", "ROTATION" or "SCALE".
    pub fn instanced(&self, attribute: &str) -> Option<usize> {
        index(&self.extensions[INSTANCING]["attributes"][attribute])
    }

    /// How many [`Node::instances`] would give, if they are sound. Nothing is read.
    pub fn instance_count(&self, file: &File) -> u64 {
        let columns = ["TRANSLATION", "ROTATION", "SCALE"].into_iter().filter_map(|it| self.instanced(it));
        columns.map(|column| accessor::count(file, column)).fold(1, u64::max)
    }

    /// One attribute of every instance. Empty if they do not have it.
    pub fn column<const N: usize>(&self, file: &File, attribute: &str) -> Result<Vec<[f64; N]>, String> {
        let Some(column) = self.instanced(attribute) else { return Ok(Vec::new()) };
        match accessor::count(file, column) {
            count if count > MOST_INSTANCES => Err(format!("it has over {MOST_INSTANCES} instances")),
            count if count < self.instance_count(file) => {
                Err(format!("some of its instances have no {attribute}"))
            }
            _ => accessor::read(file, column),
        }
    }

    /// Where each copy of its mesh is, from the node.
    pub fn instances(&self, file: &File) -> Result<Vec<DMat4>, String> {
        let scales = self.column(file, "SCALE")?;
        let rotations = self.column(file, "ROTATION")?;
        let translations = self.column(file, "TRANSLATION")?;
        let one = |nth| {
            transform(scales.get(nth).copied(), rotations.get(nth).copied(), translations.get(nth).copied())
        };
        Ok((0..self.instance_count(file) as usize).map(one).collect())
    }
}

fn transform(scale: Option<[f64; 3]>, rotation: Option<[f64; 4]>, translation: Option<[f64; 3]>) -> DMat4 {
    DMat4::from_scale_rotation_translation(
        scale.map_or(Vector3::ONE, Vector3::from),
        rotation.map_or(DQuat::IDENTITY, |rotation| DQuat::from_array(rotation).normalize()),
        translation.map_or(Vector3::ZERO, Vector3::from),
    )
}
