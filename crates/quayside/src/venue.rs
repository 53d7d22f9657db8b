use std::collections::BTreeSet;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Context;
use quayside_host::{misuse, typed};
use quayside_import::{Baked, Unusable};
use quayside_world::{Ground, Place, PlayerRole, VenueFile, metres};
use serde_json::json;

use crate::progress::Progress;

/// Makes a venue from a glTF scene, and asks about one.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  quayside venue import venues/amphitheatre.glb --out amphitheatre.venue
  quayside venue floor amphitheatre.venue 62 50")]
pub struct Options {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Bake a glTF scene into a venue, for `up --venue` or a scenario's `file`, and name what cannot be used
    ///
    /// Every mesh is solid, except under a node whose name begins "decor", which is only drawn, or "zone", as in
    /// "zone_pit", which makes a zone. The scene's point (x, y, z) becomes (x, -z, y) plus the offset that is printed.
    #[command(
        after_help = "Example:\n  quayside venue import venues/amphitheatre.glb --out amphitheatre.venue"
    )]
    Import {
        /// The scene: a .glb or a .gltf, in metres
        file: PathBuf,
        /// Where to write the venue. One that is there is replaced, but never a scene
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Print the height at which one stands at a place, or null where nobody can
    ///
    /// Where there are several floors, that is the highest, and "floors" lists them all.
    #[command(
        allow_negative_numbers = true,
        after_help = "Example:\n  quayside venue floor amphitheatre.venue 62 50"
    )]
    Floor {
        /// The venue, baked or written by hand
        file: PathBuf,
        /// Metres east
        x: f64,
        /// Metres north
        y: f64,
    },
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self.step {
            Step::Import { file, out } => import(&file, &out)?,
            Step::Floor { file, x, y } => {
                let (ground, place) = (Ground::new(&read(&file)?.venue), Place::from_metres(x, y));
                let floors = PlayerRole::ALL.into_iter().flat_map(|role| ground.floors_at(place, role));
                let floors = BTreeSet::from_iter(floors.filter(|_| !(x + y).is_nan()));
                let floors =
                    Vec::from_iter(floors.into_iter().map(|floor| (metres(floor) * 1e3).round() / 1e3));
                let mut answer = json!({ "floor": floors.last() });
                if floors.len() > 1 {
                    answer["floors"] = floors.into();
                }
                println!("{answer}");
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

pub fn read(path: &Path) -> anyhow::Result<VenueFile> {
    let name = path.display().to_string();
    let text = typed::venue_text(path).map_err(|why| misuse!("cannot read {name}: {why}"))?;
    Ok(VenueFile::from_toml(&name, &text).map_err(|error| misuse!("{error}"))?)
}

/// Says how far it has got, once it has taken a second.
fn bake(bytes: &[u8], folder: &Path) -> Result<Baked, Unusable> {
    let (progress, began) = (&quayside_import::Progress::default(), Instant::now());
    thread::scope(|scope| {
        let (_baking, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            let mut line = Progress::new();
            while ended.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
                line.show(|| format!("{} s: {progress}", began.elapsed().as_secs()));
            }
        });
        quayside_import::bake_with_progress(bytes, folder, progress)
    })
}

fn import(file: &Path, out: &Path) -> anyhow::Result<()> {
    let name = file.display();
    // A scene, its buffers and its textures cannot be made again from the venue.
    if fs::metadata(out).is_ok_and(|it| it.is_file() && it.len() > 0) && typed::venue_text(out).is_err() {
        Err(misuse!("{} is no venue, and would be lost; give --out another name", out.display()))?;
    }
    // One byte more than is allowed is enough to have it refused.
    let mut bytes = Vec::new();
    fs::File::open(file)
        .and_then(|file| file.take(quayside_import::MOST_BYTES + 1).read_to_end(&mut bytes))
        .with_context(|| misuse!("cannot read {name}"))?;
    let baked = bake(&bytes, file.parent().unwrap_or(file)).map_err(|why| misuse!("{name} {why}"))?;
    drop(bytes);
    fs::write(out, baked.file.to_toml())
        .with_context(|| misuse!("cannot write {}; check --out", out.display()))?;

    for quayside_import::Problem { at: [x, y], what } in &baked.problems {
        eprintln!("at {x:.1}, {y:.1}: {what}");
    }
    let venue = &baked.file.venue;
    println!(
        "{} is {:.1} by {:.1} m, with {} slabs in {} kB, and the zones {:?}.",
        out.display(),
        metres(venue.size.x),
        metres(venue.size.y),
        venue.terrain.slabs().len(),
        venue.terrain.bytes().len().div_ceil(1000),
        Vec::from_iter(venue.zones.keys()),
    );
    println!("{}", json!({ "offset": baked.offset, "problems": baked.problems }));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_bytes(bytes: &[u8]) -> anyhow::Result<VenueFile> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, bytes)?;
        read(file.path())
    }

    #[test]
    fn a_venue_is_read_as_editors_save_it() {
        let text = "\u{feff}# Bühne\r\nsize = [40, 30]\r\n";
        let wide = [u16::to_le_bytes, u16::to_be_bytes].map(|it| text.encode_utf16().flat_map(it).collect());
        for bytes in wide.into_iter().chain([Vec::from(text)]) {
            assert_eq!(read_bytes(&bytes).unwrap().venue.size, Place::from_metres(40.0, 30.0));
        }
    }

    #[test]
    fn what_is_no_venue_is_told_what_it_is() {
        for (bytes, word) in
            [(&b"glTF\xff"[..], "import"), (b"{}", "import"), (b"# B\xfchne", "UTF-8"), (b"", "empty")]
        {
            let refusal = read_bytes(bytes).unwrap_err().to_string();
            assert!(refusal.contains(word), "{refusal}");
        }
    }
}
