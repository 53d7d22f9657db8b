//! Bakes a glTF scene into a venue. This runs offline: nothing here is part of the step.
//!
//! 1. [`scene`] reads the file into triangles and zones.
//! 2. [`partition`] cuts the ground plan along the triangles' edges, into convex cells with the same surfaces over
//!    all of each.
//! 3. [`survey`] finds, as a navigation mesh does, where there is room to stand and what can be walked to from
//!    where, and so chooses the floors of each cell, if it has any.
//! 4. [`slabs`] joins the cells again into as few slabs as it can.
//! 5. [`scenery`] writes what clients draw.
//!
//! Whatever is lost on the way is told in [`Baked::problems`].

mod accessor;
mod compression;
mod file;
mod geometry;
mod limits;
pub mod model;
mod names;
mod node;
mod partition;
mod primitive;
mod problems;
mod progress;
mod scene;
mod scenery;
mod slabs;
mod soup;
mod sources;
mod survey;
#[cfg(test)]
mod tests;
mod zone_rules;
mod zones;

use std::path::Path;

use parry3d_f64::math::{Vector2, Vector3};
use quayside_world::{LONGEST_SIDE_M, Place, Slab, Terrain, Venue, VenueFile, fnv1a};

use file::File;
pub use limits::MOST_BYTES;
use partition::Partition;
pub use problems::Problem;
use problems::Problems;
pub use progress::Progress;
use scene::Scene;
use soup::{Face, Soup};
use survey::Survey;

const ADVICE: &str = "name the nodes of fine detail \"decor\", and model a plain \"collider\" for them";

#[derive(Debug)]
pub struct Baked {
    pub file: VenueFile,
    /// The scene's point (x, y, z) is the venue's (x, -z, y) plus this.
    pub offset: [f64; 3],
    pub problems: Vec<Problem>,
}

/// Why nothing could be made of a file, and what to change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unusable(String);

/// Takes a .glb or a .gltf. Any files that it names are looked for in `folder`.
pub fn bake(bytes: &[u8], folder: &Path) -> Result<Baked, Unusable> {
    bake_with_progress(bytes, folder, &Progress::default())
}

pub fn bake_with_progress(bytes: &[u8], folder: &Path, progress: &Progress) -> Result<Baked, Unusable> {
    progress.begin("reading the scene");
    let mut problems = Problems::default();
    let file = File::read(bytes, folder)?;
    let mut scene = Scene::read(&file, &mut problems)?;
    let Some((least, most)) = scene.extent() else { return Err(problems.leave_nothing("has no triangles")) };
    let size = (most - least).truncate();
    if size.min_element() < 1.0 || size.max_element() > LONGEST_SIDE_M {
        return Err(Unusable(format!(
            "is {:.2} by {:.2} m, and a venue's sides are from 1 to {LONGEST_SIDE_M} m; export it in metres, with y \
             up, and without stray objects",
            size.x, size.y
        )));
    }
    let to_corner = Vector3::ZERO - least;
    scene.shift(to_corner);
    problems.shift(to_corner.truncate());

    let (_, triangles) = scene.size(&file);
    progress.begin(format!("cutting the ground plan under {triangles}"));
    let faces = std::mem::take(&mut scene.faces);
    let (slabs, lowest) = shape(faces, size, progress, &mut problems).map_err(|failure| match failure {
        Failure::NoFloor => problems.leave_nothing("has no floor with room to stand on"),
        Failure::TooIntricate { node, at } => {
            let (node, at) = (node.map_or("it", |node| &scene.names[node]), at - to_corner.truncate());
            Unusable(format!(
                "has too much detail, or too many faces that cross each other, as {node} does at x = {:.1}, z = {:.1}; \
                 {ADVICE}",
                at.x, -at.y
            ))
        }
    })?;
    progress.begin("writing the scenery");
    let offset = (to_corner - Vector3::Z * lowest).to_array();
    let scenery = scenery::write(&file, &scene, offset, &mut problems);
    drop(file);
    let terrain = Terrain::new(&slabs, scenery.as_deref().map_or(0, fnv1a))
        .map_err(|why| Unusable(format!("has {triangles}, and {why}; {ADVICE}")))?;
    let mut venue = Venue::hall(Place::from_metres(size.x, size.y), Vec::new()).on(&terrain);
    venue.zones = zones::place(&scene.zones, &venue, offset[2], &mut problems);
    Venue::from_toml("the venue", &venue.to_toml())
        .map_err(|why| Unusable(format!("would give a venue that cannot be opened ({why})")))?;
    Ok(Baked { file: VenueFile { venue, scenery }, offset, problems: problems.list(&scene.names) })
}

/// Why faces give no slabs.
enum Failure {
    NoFloor,
    /// With the worst place.
    TooIntricate {
        node: Option<usize>,
        at: Vector2,
    },
}

/// The slabs, and the height of the lowest floor.
fn shape(
    faces: Vec<Face>,
    size: Vector2,
    progress: &Progress,
    problems: &mut Problems,
) -> Result<(Vec<Slab>, f64), Failure> {
    let soup = Soup::new(&faces);
    let partition = Partition::new(&soup, size, progress)
        .map_err(|worst| Failure::TooIntricate { node: worst.main_node(), at: worst.middle })?;
    progress.begin(format!("finding the floors of {} cells", partition.cells.len()));
    let survey = Survey::take(&soup, &partition, problems)?;
    progress.begin("joining the cells into slabs");
    Ok((slabs::join(&partition, &survey, size), survey.lowest))
}
