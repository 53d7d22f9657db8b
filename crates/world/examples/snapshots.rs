//! Plays the scenes of `docs/crowd.md`, and writes their bodies as CSV files for `tools/crowd/draw.py`.
//!
//!     cargo run --example snapshots -- DIR

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use quayside_world::scenes::{self, GATE_LINE, Movement, Role, Scene};
use quayside_world::{Body, Bounds, Cutter, Place, PlacementUnit, TICKS_PER_SECOND, metres, units};

fn main() -> io::Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).ok_or(io::Error::other("name a folder to write to"))?);
    Film::new(&folder, "row")?.shoot(scenes::row_of_five().paths(2.5))?;
    gate(&folder)?;
    pit(&folder)?;
    show(&folder)?;
    Film::new(&folder, "surfer")?.shoot(ticks(&mut scenes::surfer(), 14))
}

/// From where the recorded people stood, until everyone is through.
fn gate(folder: &Path) -> io::Result<()> {
    let cells = |line: &str| line.split(',').filter_map(|cell| cell.parse().ok()).collect::<Vec<f64>>();
    let rows = include_str!("../../../crowd-data/entrance-gate.csv").lines().skip(1).map(cells);
    let starts: Vec<_> = rows.filter(|row| row[1] == 0.0).map(|row| [row[2], row[3]]).collect();
    let mut film = Film::new(folder, "gate")?;
    film.origin = GATE_LINE;
    film.shoot(ticks(&mut scenes::entrance_gate(&starts, 0.5, 1), 120))
}

/// A full pit that has packed against the stage, with a few surfers up, in the pieces of a full house.
fn pit(folder: &Path) -> io::Result<()> {
    let mut scene = scenes::pressing_on_stage(20_000);
    let (mut cutter, mut film) = (Cutter::default(), Film::new(folder, "pit")?);
    let stage = scene.venue.blocks[0].rect;
    let to = Place { x: stage.centre().x, y: stage.max.y };
    film.origin = [to.x, to.y].map(metres);
    film.pieces = vec![PlacementUnit::NO_PIECE; scene.bodies.len()];
    for round in 0..200 {
        if round == 170 {
            scene.cue(0.003, 1, |role| role.movement = Movement::Surf { to });
        }
        scene.run(0.2);
        let placement_unit = |(label, (body, &piece)): (u32, (&Body, &u16))| PlacementUnit {
            centre: body.place(),
            weight: 1,
            piece,
            label,
        };
        let mut placement_units: Vec<_> =
            (0..).zip(scene.bodies.iter().zip(&film.pieces)).map(placement_unit).collect();
        cutter.cut(&mut placement_units, 24);
        placement_units
            .iter()
            .for_each(|placement_unit| film.pieces[placement_unit.label as usize] = placement_unit.piece);
    }
    film.shoot([scene.bodies])
}

/// Twelve seconds of a pit of 4,000, at ten frames a second: a circle pit, some surfers, and a shove from the back.
fn show(folder: &Path) -> io::Result<()> {
    let (mut scene, mut film) = (scenes::gathered_at_stage(4000), Film::new(folder, "show")?);
    let stage = scene.venue.blocks[0].rect;
    film.origin = [stage.centre().x, stage.max.y].map(metres);
    let spot = |x: f64, y: f64| Place::from_metres(film.origin[0] + x, film.origin[1] + y);
    let cast = |scene: &mut Scene, at: Place, reach: f64, change: &dyn Fn(&mut Role)| {
        let near = |body: &Body| Bounds::at(at).grown(units(reach)).contains(body.place());
        scene
            .roles
            .iter_mut()
            .zip(&scene.bodies)
            .filter(|(_, body)| near(body))
            .for_each(|(role, _)| change(role));
    };
    scene.run(20.0);
    let circle = Movement::Circle { centre: spot(-6.0, 6.5), radius: 3.5 };
    cast(&mut scene, spot(-6.0, 6.5), 1.9, &|role| role.movement = circle);
    scene.run(12.0);
    for x in [2.0, 5.0, 8.0, 11.0] {
        cast(&mut scene, spot(x, 14.0 - x / 2.0), 0.2, &|role| {
            role.movement = Movement::Surf { to: spot(x, 2.0) }
        });
    }
    let frames = Vec::from_iter((0..120).map(|frame| {
        cast(&mut scene, spot(6.0, 11.0), 3.3, &|role| role.shoves_a_minute = 1800 * u64::from(frame == 60));
        scene.run(0.1);
        scene.cue(1.0, 1, |role| role.shoves_a_minute = 0);
        scene.bodies.clone()
    }));
    film.shoot(frames)
}

/// Everyone's state now, and after each tick.
fn ticks(scene: &mut Scene, seconds: u64) -> impl Iterator<Item = Vec<Body>> {
    (0..=seconds * TICKS_PER_SECOND).map(|_| {
        let bodies = scene.bodies.clone();
        scene.step();
        bodies
    })
}

/// One file, in metres, seconds and newtons.
struct Film {
    file: BufWriter<File>,
    origin: [f64; 2],
    /// By body, if the crowd is cut.
    pieces: Vec<u16>,
}

impl Film {
    fn new(folder: &Path, name: &str) -> io::Result<Film> {
        let file = BufWriter::new(File::create(folder.join(name).with_extension("csv"))?);
        Ok(Film { file, origin: [0.0; 2], pieces: Vec::new() })
    }

    fn shoot(mut self, frames: impl IntoIterator<Item = Vec<Body>>) -> io::Result<()> {
        writeln!(self.file, "frame,person,x,y,z,radius,height,speed,squeeze,lean,feet,piece")?;
        for (frame, bodies) in frames.into_iter().enumerate() {
            for (person, body) in bodies.iter().enumerate() {
                let (x, y) =
                    (metres(body.place().x) - self.origin[0], metres(body.place().y) - self.origin[1]);
                let [z, radius, height] = [body.elevation(), body.radius(), body.height()].map(metres);
                let ([east, north, _], (lean, feet)) = (body.velocity(), body.lean());
                let (speed, squeeze) = (east.hypot(north), body.squeeze());
                let piece = self.pieces.get(person).unwrap_or(&0);
                write!(self.file, "{frame},{person},{x:.4},{y:.4},{z:.3},{radius:.3},{height:.3},")?;
                writeln!(self.file, "{speed:.3},{squeeze},{lean},{feet},{piece}")?;
            }
        }
        self.file.flush()
    }
}
