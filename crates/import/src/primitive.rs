//! The triangles of one part of a mesh.

use gltf::json::mesh::{Mode, Primitive, Semantic};
use gltf::json::validation::Checked;
use parry3d_f64::math::Vector3;

use crate::accessor;
use crate::file::File;

/// Its accessor.
pub fn attribute(primitive: &Primitive, semantic: Semantic) -> Option<usize> {
    primitive.attributes.get(&Checked::Valid(semantic)).map(|index| index.value())
}

/// How many [`triangles`] would give, if it is sound. Nothing is read.
pub fn triangle_count(file: &File, primitive: &Primitive) -> u64 {
    let corners = primitive.indices.map(|it| it.value()).or(attribute(primitive, Semantic::Positions));
    let corners = corners.map_or(0, |index| accessor::count(file, index));
    match primitive.mode {
        Checked::Valid(Mode::Triangles) => corners / 3,
        Checked::Valid(Mode::TriangleStrip | Mode::TriangleFan) => corners.saturating_sub(2),
        _ => 0,
    }
}

pub fn triangles(file: &File, primitive: &Primitive) -> Result<Vec<[Vector3; 3]>, String> {
    let positions = attribute(primitive, Semantic::Positions).ok_or("it has no positions")?;
    let mut corners = Vec::from_iter(accessor::read(file, positions)?.into_iter().map(Vector3::from));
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
