//! Cuts the ground plan into convex cells, each with the same surfaces in the same order over all of it.
//!
//! It is a binary space partition along the scene's own edges. A grid of samples would turn a slanting wall into a
//! saw, on which a crowd snags.

use std::ops::Range;

use parry3d_f64::math::Vector2;

use crate::geometry::{EPSILON, Line, Polygon, Segment};
use crate::limits::MOST_WORK;
use crate::progress::Progress;
use crate::soup::{Soup, Surface};

/// What a body needs above its floor, in metres. Doors are 2 m high.
pub const HEADROOM: f64 = 1.9;
/// A cell that is this small each way is not cut again, whatever detail it has.
const FINEST: f64 = 0.03;
/// A cell with more creases than this is simply halved, which keeps the tree shallow and each cut short.
const MOST_TO_WEIGH: usize = 48;

/// Faces that cross make cells by the cube of their number. So much work, counted in cells and their surfaces, is
/// allowed for any scene, and so much more for each of its creases.
const WORK: usize = 400_000;
const WORK_A_CREASE: usize = 50;
/// If that is not enough, a cell that is this small each way, and has more than so many surfaces, is a *tangle*.
const TANGLE_SIZE: f64 = 1.0;
const TANGLE_SURFACES: usize = 4;

pub struct Cell {
    /// Whether it is a tangle, and was not cut although its surfaces differ from place to place.
    pub is_tangle: bool,
    pub outline: Polygon,
    pub middle: Vector2,
    /// Over its middle, from the lowest.
    pub surfaces: Vec<Surface>,
}

/// A cut, with the cells behind it and those in front.
pub struct Cut {
    pub line: Line,
    pub sides: [Range<usize>; 2],
}

/// Where two cells meet.
#[derive(Clone, Copy)]
pub struct Border {
    pub cells: [usize; 2],
    pub segment: Segment,
    /// From the first cell into the second.
    pub across: Vector2,
}

#[derive(Default)]
pub struct Partition {
    pub cells: Vec<Cell>,
    /// Each after all that were made within it.
    pub cuts: Vec<Cut>,
    leaves_tangles: bool,
    work_left: usize,
}

impl Partition {
    /// Exact if that can be afforded, and else with tangles. If that cannot either, gives the cell with the most surfaces.
    pub fn new(soup: &Soup, size: Vector2, progress: &Progress) -> Result<Partition, Cell> {
        let creases = soup.creases();
        let attempt = |leaves_tangles: bool| {
            let work_left = (WORK + WORK_A_CREASE * creases.len()) * if leaves_tangles { 10 } else { 1 };
            let mut partition =
                Partition { leaves_tangles, work_left: work_left.min(MOST_WORK), ..Partition::default() };
            let note_done = |area: f64| progress.advance(area / size.element_product());
            partition.divide(soup, Polygon::rectangle(Vector2::ZERO, size), creases.clone(), &note_done);
            match partition.work_left {
                0 => Err(partition
                    .cells
                    .into_iter()
                    .max_by_key(|cell| cell.surfaces.len())
                    .expect("work was done")),
                _ => Ok(partition),
            }
        };
        attempt(false).or_else(|_| {
            progress.begin("cutting the ground plan again, more coarsely where faces are tangled");
            attempt(true)
        })
    }

    pub fn borders(&self) -> impl Iterator<Item = Border> {
        self.cuts.iter().flat_map(|cut| cut.borders(|cell| Some(&self.cells[cell].outline)))
    }

    fn divide(&mut self, soup: &Soup, outline: Polygon, mut creases: Vec<Segment>, note_done: &impl Fn(f64)) {
        if self.work_left == 0 {
            return;
        }
        let ((least, most), middle) = (outline.extent(), outline.middle());
        if self.leaves_tangles && (most - least).max_element() <= TANGLE_SIZE {
            let surfaces = soup.surfaces(middle);
            if surfaces.len() > TANGLE_SURFACES {
                let is_tangle =
                    !creases.is_empty() || crossings(&surfaces, middle).any(|it| outline.split(it).is_some());
                return self.add(Cell { is_tangle, outline, middle, surfaces }, note_done);
            }
        }
        let is_large = (most - least).max_element() > FINEST;
        let cut = |line: Line| Some((line, outline.split(line).filter(|_| is_large)?));
        let halves = if creases.len() > MOST_TO_WEIGH {
            cut(halving(least, most, &creases))
        } else {
            creases.retain(|crease| cut(crease.line()).is_some());
            best_line(&creases).and_then(cut)
        };
        let surfaces = if halves.is_none() { soup.surfaces(middle) } else { Vec::new() };
        let Some((line, halves)) = halves.or_else(|| crossings(&surfaces, middle).find_map(cut)) else {
            return self.add(Cell { is_tangle: false, outline, middle, surfaces }, note_done);
        };
        let parts = Vec::from_iter(creases.into_iter().map(|crease| crease.split(line)));
        let mut side = 0;
        let sides = halves.map(|half| {
            let (first, within) = (self.cells.len(), parts.iter().filter_map(|parts| parts[side]));
            self.divide(soup, half, within.filter(|crease| crease.length() > EPSILON).collect(), note_done);
            side += 1;
            first..self.cells.len()
        });
        self.cuts.push(Cut { line, sides });
    }

    fn add(&mut self, mut cell: Cell, note_done: &impl Fn(f64)) {
        cell.surfaces.shrink_to_fit();
        note_done(cell.outline.area());
        self.work_left = self.work_left.saturating_sub(1 + cell.surfaces.len());
        self.cells.push(cell);
    }
}

impl Cell {
    /// The node that has the most surfaces over it.
    pub fn main_node(&self) -> Option<usize> {
        let mut nodes = Vec::from_iter(self.surfaces.iter().map(|surface| surface.node));
        nodes.sort_unstable();
        nodes.chunk_by(usize::eq).max_by_key(|same| same.len()).map(|same| same[0])
    }
}

impl Cut {
    /// Where the cells of its two sides meet, by whatever outlines they have now.
    pub fn borders<'a>(&self, outline: impl Fn(usize) -> Option<&'a Polygon>) -> Vec<Border> {
        let [behind, ahead] = self.sides.clone().map(|cells| {
            let mut touching =
                Vec::from_iter(cells.filter_map(|it| Some((outline(it)?.stretch_on(self.line)?, it))));
            touching.sort_by(|a, b| a.0.0.total_cmp(&b.0.0));
            touching
        });
        let (mut borders, mut a, mut b) = (Vec::new(), 0, 0);
        while let (Some(&(one, first)), Some(&(other, second))) = (behind.get(a), ahead.get(b)) {
            let (from, to) = (one.0.max(other.0), one.1.min(other.1));
            if to - from > EPSILON {
                let segment = Segment(self.line.at(from), self.line.at(to));
                borders.push(Border { cells: [first, second], segment, across: self.line.normal });
            }
            *(if one.1 < other.1 { &mut a } else { &mut b }) += 1;
        }
        borders
    }
}

/// Across the longer side, near its middle, and through the end of a crease if one is near, to leave no sliver.
fn halving(least: Vector2, most: Vector2, creases: &[Segment]) -> Line {
    let (size, middle) = (most - least, least.midpoint(most));
    let normal = if size.x > size.y { Vector2::X } else { Vector2::Y };
    let off = |at: &Vector2| (*at - middle).dot(normal).abs();
    let nearest = creases.iter().map(|crease| crease.0).min_by(|a, b| off(a).total_cmp(&off(b)));
    Line { point: nearest.filter(|at| off(at) < size.max_element() / 4.0).unwrap_or(middle), normal }
}

/// That of the crease which cuts the fewest others, and of those the longest.
fn best_line(creases: &[Segment]) -> Option<Line> {
    let cost = |crease: &Segment| {
        let line = crease.line();
        let cuts = creases.iter().filter(|other| line.side(other.0) * line.side(other.1) < 0.0).count();
        (cuts, (1e3 / crease.length()) as u64)
    };
    creases.iter().min_by_key(|crease| cost(crease)).map(|crease| crease.line())
}

/// Where one surface passes through another, and where it comes to leave room to stand under it.
fn crossings(surfaces: &[Surface], near: Vector2) -> impl Iterator<Item = Line> {
    let floors = surfaces.iter().filter(|floor| floor.is_gentle());
    let pairs = floors.flat_map(|floor| surfaces.iter().map(move |other| (floor, other)));
    pairs
        .flat_map(move |(floor, other)| [0.0, HEADROOM].map(|by| other.plane.above(floor.plane, by, near)))
        .flatten()
}
