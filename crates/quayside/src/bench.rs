use std::process::ExitCode;
use std::time::Instant;

use quayside_world::scenes::{self, Scene, quantile};
use quayside_world::{Piece, Solver};

/// Times a part of the server on this computer.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside bench step --bodies 20000")]
pub struct Options {
    #[command(subcommand)]
    part: Part,
}

#[derive(clap::Subcommand)]
enum Part {
    /// Steps a crowd on one thread, broad phase included, and times it once it has packed
    #[command(after_help = "Example:\n  quayside bench step --bodies 20000")]
    Step(Step),
}

#[derive(clap::Args)]
struct Step {
    /// How many bodies
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=2_000_000))]
    bodies: u32,
    /// What they do
    #[arg(long, value_enum, default_value_t = Crowd::Press)]
    crowd: Crowd,
    /// How many steps are timed
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    steps: u32,
    /// Also time the crowd cut into pieces of this many bodies, each moved with its halo
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    piece: Option<u32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Crowd {
    /// Everyone presses on the stage
    Press,
    /// The same, with jumping, shoving, surfers and mosh pits
    Riot,
    /// One walker to the square metre
    Wander,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Part::Step(step) = self.part;
        let mut scene = step.crowd.packed(step.bodies as usize);
        let times = (0..step.steps).map(|_| {
            scene.script();
            milliseconds(|| scene.play())
        });
        let median = quantile(times, 0.5);
        let contacts = scene.touches().count();
        let mut result =
            serde_json::json!({ "bodies": step.bodies, "contacts": contacts, "step_ms_median": median });
        if let Some(size) = step.piece {
            result["piece_ms_median"] = time_pieces(&scene, step.bodies.div_ceil(size) as usize).into();
        }
        println!("{result}");
        Ok(ExitCode::SUCCESS)
    }
}

impl Crowd {
    fn packed(self, bodies: usize) -> Scene {
        let mut scene = match self {
            Crowd::Press => scenes::gathered_at_stage(bodies),
            Crowd::Riot => scenes::riot(bodies, 1),
            Crowd::Wander => scenes::wandering(bodies),
        };
        eprintln!("Letting {bodies} bodies settle.");
        match self {
            Crowd::Press | Crowd::Riot => scene.pack(),
            Crowd::Wander => scene.run(5.0),
        }
        scene
    }
}

/// Each piece is handed everyone within reach of it, as a node is.
fn time_pieces(scene: &Scene, count: usize) -> f64 {
    let mut solver = Solver::default();
    let pieces = Piece::cut(&scene.bodies, count).into_iter();
    quantile(pieces.map(|mut piece| milliseconds(|| piece.advance(&scene.ground, &mut solver))), 0.5)
}

fn milliseconds(work: impl FnOnce()) -> f64 {
    let start = Instant::now();
    work();
    start.elapsed().as_secs_f64() * 1000.0
}
