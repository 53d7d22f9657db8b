//! The glTF scenes that the venue's page draws. Each is named by its hash, as the venue's terrain names it.

use std::fs;
use std::path::{Path, PathBuf};

use quayside_host::files::Files;
use quayside_world::fnv1a;

use super::{Reply, Request, Route};

/// A folder of them.
pub struct Scenery(PathBuf);

impl Scenery {
    pub fn in_world(folder: &Path) -> Scenery {
        Scenery(folder.join("scenery"))
    }

    pub fn keep(&self, glb: &[u8]) -> std::io::Result<()> {
        Files::real().create_dir_all(&self.0)?;
        Files::real().replace(&self.file(fnv1a(glb)), glb)
    }

    /// The name and the content of each.
    pub fn all(&self) -> std::io::Result<Vec<(String, Vec<u8>)>> {
        let files = if self.0.is_dir() { Files::real().list(&self.0)? } else { Vec::new() };
        let scenes = files.iter().filter(|file| file.extension().is_some_and(|it| it == "glb"));
        scenes
            .map(|file| Ok((file.file_name().unwrap_or_default().display().to_string(), fs::read(file)?)))
            .collect()
    }

    fn file(&self, hash: u32) -> PathBuf {
        self.0.join(format!("{hash:08x}.glb"))
    }
}

impl Route for Scenery {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let hash = request.path.strip_prefix("/venue/scenery/")?.strip_suffix(".glb")?;
        let glb = fs::read(self.file(u32::from_str_radix(hash, 16).ok()?)).ok()?;
        Some(Reply::content("model/gltf-binary", glb))
    }
}
