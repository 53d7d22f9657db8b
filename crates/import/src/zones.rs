//! Zones, from the nodes that are named for them.

use std::collections::{BTreeMap, BTreeSet};

use parry3d_f64::glamx::DMat4;
use parry3d_f64::math::Vector2;
use quayside_world::{Bounds, Place, PlayerRole, Slab, Zone};
use serde_json::Value;

use crate::geometry::{Polygon, grid_hull};
use crate::problems::Problems;
use crate::scene::square_of;

pub struct ZoneNode {
    name: String,
    /// What editors call custom properties.
    extras: Value,
    /// Of its mesh, and of those under it: three for each triangle.
    pub points: Vec<Vector2>,
    /// In their place, if it has none.
    square: Vec<Vector2>,
}

impl ZoneNode {
    pub fn new(name: &str, extras: Value, pose: DMat4) -> ZoneNode {
        ZoneNode { name: name.to_owned(), extras, points: Vec::new(), square: square_of(pose) }
    }

    pub fn shift(&mut self, by: Vector2) {
        self.points.iter_mut().chain(&mut self.square).for_each(|point| *point += by);
    }

    /// Whether its meshes leave over a square metre of their hull bare, or are too many to tell.
    fn is_hollow(&self, hull: &Polygon) -> bool {
        const SIDE: usize = 64;
        let (least, most) = hull.extent();
        let cell = (most - least) / SIDE as f64;
        let middle = |x: usize, y: usize| least + cell * Vector2::new(x as f64 + 0.5, y as f64 + 0.5);
        let is_left = |a: Vector2, b: Vector2, at: Vector2| (b - a).perp_dot(at - a) >= -1e-9;
        let (mut is_covered, mut tests) = ([[false; SIDE]; SIDE], 0);
        for &[a, b, c] in self.points.as_chunks().0 {
            let [b, c] = if is_left(a, b, c) { [b, c] } else { [c, b] };
            let [from, to] = [a.min(b).min(c), a.max(b).max(c)].map(|at| (at - least) / cell);
            let span = |from: f64, to: f64| (from - 0.5).ceil() as usize..((to + 0.5) as usize).min(SIDE);
            for (x, y) in span(from.x, to.x).flat_map(|x| span(from.y, to.y).map(move |y| (x, y))) {
                is_covered[x][y] |=
                    [(a, b), (b, c), (c, a)].iter().all(|&(a, b)| is_left(a, b, middle(x, y)));
                tests += 1;
            }
            if tests > SIDE * (self.points.len() + SIDE * SIDE) {
                break;
            }
        }
        let cells = (0..SIDE * SIDE).map(|nth| (nth / SIDE, nth % SIDE)).filter(|&(x, y)| !is_covered[x][y]);
        let mut bare =
            cells.filter(|&(x, y)| hull.edges().all(|edge| !is_left(edge.1, edge.0, middle(x, y))));
        !self.points.is_empty() && bare.nth((1.0 / (cell.x * cell.y)) as usize).is_some()
    }

    fn zone(&self, outline: &Polygon, venue: Bounds) -> Result<Zone, String> {
        // Corners are rounded to the grain, which must not take them past a wall.
        let [x, y] = [venue.max.x, venue.max.y].map(|side| side / Slab::GRAIN * Slab::GRAIN);
        let venue = Bounds { max: Place { x, y }, ..venue };
        let mut outline = grid_hull(&outline.within(venue).0);
        let rect = Bounds::around(outline.iter().copied()).ok_or("it has no area inside the venue")?;
        let admits = match &self.extras["admits"] {
            Value::Null if self.name == "stage" => Zone::stage(rect).admits,
            Value::Null => Zone::open(rect).admits,
            Value::String(names) => roles(names.split(',').map(str::trim).filter(|name| !name.is_empty()))?,
            Value::Array(names) => roles(names.iter().map(|name| name.as_str().unwrap_or_default()))?,
            _ => return Err("`admits` is a list of roles".into()),
        };
        let calm = match &self.extras["calm"] {
            Value::Null => false,
            Value::Bool(calm) => *calm,
            Value::Number(number) => number.as_f64() != Some(0.0),
            _ => return Err("`calm` is true or false".into()),
        };
        let is_corner =
            |at: &Place| [rect.min.x, rect.max.x].contains(&at.x) && [rect.min.y, rect.max.y].contains(&at.y);
        if outline.len() == 4 && outline.iter().all(is_corner) {
            outline.clear();
        }
        Ok(Zone { rect, outline, admits, calm })
    }
}

fn roles<'a>(names: impl Iterator<Item = &'a str>) -> Result<BTreeSet<PlayerRole>, String> {
    names.map(|name| name.parse().map_err(|why| format!("`admits` has {name:?}, and {why}"))).collect()
}

pub fn place(nodes: &[ZoneNode], venue: Bounds, problems: &mut Problems) -> BTreeMap<String, Zone> {
    let mut zones = BTreeMap::new();
    for node in nodes {
        let points = if node.points.is_empty() { &node.square } else { &node.points };
        let hull = Polygon::hull(points.clone());
        if node.is_hollow(&hull) {
            let loss =
                "is not convex, and takes in all that lies between its parts; make it of several zones";
            problems.add(points[0], format!("the zone {:?} {loss}", node.name));
        }
        let made = match node.zone(&hull, venue) {
            Ok(_) if zones.contains_key(&node.name) => Err("another has the same name".to_owned()),
            made => made,
        };
        match made {
            Ok(zone) => _ = zones.insert(node.name.clone(), zone),
            Err(why) => problems.add(points[0], format!("the zone {:?} is left out: {why}", node.name)),
        }
    }
    zones
}
