//! Bakes a glTF scene into a venue. This runs offline: nothing here is part of the step.
//!
//! 1. [`scene`] reads the file into triangles and zones.
//! 2. [`partition`] cuts the ground plan along the triangles' edges, into convex cells with the same surfaces over
//!    all of each.
//! 3. [`survey`] finds, as a navigation mesh does, where there is room to stand and what can be walked to from
//!    where, and so chooses one floor for each cell, or none.
//! 4. [`slabs`] joins the cells again into as few slabs as it can.
//!
//! Whatever is lost on the way is told in [`Baked::problems`].

mod accessor;
mod file;
mod geometry;
pub mod model;
mod partition;
mod problems;
mod scene;
mod slabs;
mod soup;
mod survey;
#[cfg(test)]
mod tests;
mod zones;

use std::path::Path;

use parry3d_f64::math::Vector3;
use quayside_world::{LONGEST_SIDE_M, Place, Terrain, Venue, VenueFile, fnv1a};

use file::File;
use partition::Partition;
pub use problems::Problem;
use problems::Problems;
use scene::Scene;
use soup::Soup;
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

    let soup = Soup::new(&scene.faces);
    let partition = Partition::new(&soup, size).map_err(|worst| {
        let (node, at) =
            (worst.main_node().map_or("it", |node| &scene.names[node]), worst.middle - to_corner.truncate());
        Unusable(format!(
            "has too many faces that cross each other, as {node} does at x = {:.1}, z = {:.1}; {ADVICE}",
            at.x, -at.y
        ))
    })?;
    let Some(survey) = Survey::take(&soup, &partition, &mut problems) else {
        return Err(problems.leave_nothing("has no floor with room to stand on"));
    };
    let offset = (to_corner - Vector3::Z * survey.lowest).to_array();
    let scenery = file.scenery(offset, &mut problems);
    let slabs = slabs::join(&partition, &survey, size);
    let terrain = Terrain::new(&slabs, scenery.as_deref().map_or(0, fnv1a))
        .map_err(|why| Unusable(format!("{why}; {ADVICE}")))?;
    let mut venue = Venue::hall(Place::from_metres(size.x, size.y), Vec::new()).on(&terrain);
    venue.zones = zones::place(&scene.zones, venue.bounds(), &mut problems);
    let file = VenueFile { venue, scenery };
    VenueFile::from_toml("the venue", &file.to_toml())
        .map_err(|why| Unusable(format!("would give a venue that cannot be opened ({why})")))?;
    Ok(Baked { file, offset, problems: problems.list(&scene.names) })
}
