use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use quayside_server::misuse;
use quayside_world::{Ground, Place, PlayerRole, VenueFile, metres};
use serde_json::json;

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
        /// Where to write the venue
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Print the height at which one stands at a place, or null where nobody can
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
                let floor = PlayerRole::ALL.into_iter().find_map(|role| ground.floor_at(place, role));
                let floor =
                    floor.filter(|_| !(x + y).is_nan()).map(|floor| (metres(floor) * 1e3).round() / 1e3);
                println!("{}", json!({ "floor": floor }));
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

pub fn read(path: &Path) -> anyhow::Result<VenueFile> {
    let name = path.display().to_string();
    let bytes = fs::read(path).with_context(|| misuse!("cannot read {name}"))?;
    let text = String::from_utf8(bytes).map_err(|_| {
        misuse!("cannot read {name} as a venue; a glTF scene must first go through `quayside venue import`")
    })?;
    Ok(VenueFile::from_toml(&name, &text).map_err(|error| misuse!("{error}"))?)
}

fn import(file: &Path, out: &Path) -> anyhow::Result<()> {
    let name = file.display();
    let bytes = fs::read(file).with_context(|| misuse!("cannot read {name}"))?;
    let baked = quayside_import::bake(&bytes, file.parent().unwrap_or(file))
        .map_err(|why| misuse!("{name} {why}"))?;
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
