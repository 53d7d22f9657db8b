//! The crowd is alive: each claim of `docs/crowd.md`, held to its figure. Run with `--nocapture` for the figures.
//!
//! `SEED` picks another crowd. With `FIGURES` set to a folder, the tests also write there what
//! `tools/crowd/draw.py` plots.

mod doors;
mod getting_through;
mod moving_as_a_mass;
mod packing;
mod surfing;

use std::fmt::Write;
use std::ops::RangeBounds;
use std::sync::LazyLock;

use crate::scenes::{Movement, Scene, quantile};
use crate::{Block, Body, Bounds, Place, Venue, metres, units};

type Point = [f64; 2];

/// The middle of the stage's edge, and the patch before it whose density is "the front's".
const STAGE: Point = [100.0, 10.0];
const FRONT: [f64; 4] = [95.0, 11.0, 105.0, 16.0];
const PIT: usize = 9000;

fn seed() -> u64 {
    std::env::var("SEED").map_or(101, |seed| seed.parse().expect("SEED is a number"))
}

/// The pit as it is let in, at four to the square metre.
fn pit(movement: Movement) -> Scene {
    let mut scene = Scene::new(Venue::plaza(), seed());
    scene.fill(Bounds::from_metres([72.0, 10.0, 128.0, 50.0]), PIT, movement.into());
    scene
}

/// That pit after a minute of pressing on the stage.
fn pressed() -> Scene {
    static PRESSED: LazyLock<Scene> = LazyLock::new(|| {
        let mut scene = pit(Movement::Press { to: place(STAGE) });
        scene.run(60.0);
        scene
    });
    PRESSED.fork()
}

fn hall(size: Point, walls: &[[f64; 4]]) -> Scene {
    let blocks =
        walls.iter().map(|&rect| Block { rect: Bounds::from_metres(rect), height: units(2.0), underside: 0 });
    Scene::new(Venue::hall(place(size), blocks.collect()), seed())
}

#[track_caller]
fn assert_within(what: &str, value: f64, band: impl RangeBounds<f64> + std::fmt::Debug) {
    println!("\n{what}: {value:.3}");
    assert!(band.contains(&value), "{what} is {value}, outside {band:?}");
}

/// Writes a table for a plot, if any are wanted. `columns` are separated by commas.
fn plot<const N: usize>(name: &str, columns: &str, rows: impl IntoIterator<Item = [f64; N]>) {
    let Ok(folder) = std::env::var("FIGURES") else { return };
    let mut table = format!("{columns}\n");
    for row in rows {
        writeln!(table, "{}", row.map(|cell| format!("{cell:.4}")).join(",")).unwrap();
    }
    std::fs::write(format!("{folder}/{name}.csv"), table).expect("FIGURES names a folder");
}

/// The 99th percentile of the last tick, over the pairs whose solid bodies overlap.
fn overlap(scene: &Scene) -> f64 {
    quantile(scene.overlaps(), 0.99)
}

fn density(scene: &Scene, area: [f64; 4]) -> f64 {
    scene.density(Bounds::from_metres(area))
}

/// Indices, the nearest first.
fn nearest(bodies: &[Body], to: Point, count: usize) -> Vec<usize> {
    let mut all = Vec::from_iter(bodies.iter().map(|body| distance(at(body), to).to_bits()).zip(0..));
    all.sort_unstable();
    all.into_iter().take(count).map(|(_, index)| index).collect()
}

fn centre(bodies: &[Body], some: &[usize]) -> Point {
    [0, 1].map(|axis| mean(some.iter().map(|&index| at(&bodies[index])[axis])))
}

fn mean(values: impl IntoIterator<Item = f64>) -> f64 {
    let (sum, count) = values.into_iter().fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

fn place([x, y]: Point) -> Place {
    Place::from_metres(x, y)
}

fn at(body: &Body) -> Point {
    [body.place().x, body.place().y].map(metres)
}

fn speed(body: &Body) -> f64 {
    body.velocity()[0].hypot(body.velocity()[1]).into()
}

fn distance(a: Point, b: Point) -> f64 {
    ((a[0] - b[0]).powi(2) + (a[1] - b[1]).powi(2)).sqrt()
}
