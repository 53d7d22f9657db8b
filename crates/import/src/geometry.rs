//! Lines, convex polygons and planes, in metres.

use parry3d_f64::math::{Vector2, Vector3};
use quayside_world::{Bounds, Place, Slab, metres, units};

/// Points nearer than this are one.
pub const EPSILON: f64 = 2e-4;

#[derive(Clone, Copy, Debug)]
pub struct Segment(pub Vector2, pub Vector2);

/// A line with two sides.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub point: Vector2,
    /// Of length 1, toward the front.
    pub normal: Vector2,
}

/// Convex and anticlockwise.
#[derive(Clone, Debug, Default)]
pub struct Polygon(pub Vec<Vector2>);

/// A height for every place.
#[derive(Clone, Copy, Debug)]
pub struct Plane {
    pub point: Vector3,
    pub slope: Vector2,
}

impl Segment {
    pub fn length(self) -> f64 {
        self.0.distance(self.1)
    }

    pub fn at(self, share: f64) -> Vector2 {
        self.0.lerp(self.1, share)
    }

    pub fn line(self) -> Line {
        Line { point: self.0, normal: (self.1 - self.0).normalize().perp() }
    }

    /// Its parts behind a line and in front. It has neither if it lies along it.
    pub fn split(self, line: Line) -> [Option<Segment>; 2] {
        let (a, b) = (line.side(self.0), line.side(self.1));
        if a * b >= 0.0 {
            return [(a + b < 0.0).then_some(self), (a + b > 0.0).then_some(self)];
        }
        let (crossing, (behind, ahead)) =
            (self.at(a / (a - b)), if a < 0.0 { (self.0, self.1) } else { (self.1, self.0) });
        [Some(Segment(behind, crossing)), Some(Segment(crossing, ahead))]
    }
}

impl Line {
    /// How far in front a point is: exactly 0 if it is as good as on the line.
    pub fn side(self, at: Vector2) -> f64 {
        let distance = (at - self.point).dot(self.normal);
        if distance.abs() < EPSILON { 0.0 } else { distance }
    }

    /// How far along the line a point is.
    pub fn along(self, at: Vector2) -> f64 {
        (at - self.point).dot(self.normal.perp())
    }

    pub fn at(self, along: f64) -> Vector2 {
        self.point + self.normal.perp() * along
    }
}

impl Polygon {
    pub fn rectangle(least: Vector2, most: Vector2) -> Polygon {
        Polygon(vec![least, Vector2::new(most.x, least.y), most, Vector2::new(least.x, most.y)])
    }

    /// Andrew's monotone chain, without the corners that hardly turn.
    pub fn hull(mut points: Vec<Vector2>) -> Polygon {
        points.sort_by(|a, b| a.x.total_cmp(&b.x).then(a.y.total_cmp(&b.y)));
        let bulge = |a: Vector2, b: Vector2, c: Vector2| (b - a).perp_dot(c - a);
        let mut hull: Vec<Vector2> = Vec::new();
        for _ in 0..2 {
            let start = hull.len();
            for &point in &points {
                while matches!(hull[start..], [.., a, b] if bulge(a, b, point) <= 0.0) {
                    hull.pop();
                }
                hull.push(point);
            }
            hull.pop();
            points.reverse();
        }
        let is_straight = |hull: &[Vector2], nth: usize| {
            let [a, b, c] = [hull.len() - 1, 0, 1].map(|by| hull[(nth + by) % hull.len()]);
            bulge(a, b, c) <= EPSILON * a.distance(c) && (a - b).dot(c - b) <= EPSILON
        };
        while let Some(nth) = (0..hull.len()).find(|&nth| hull.len() > 3 && is_straight(&hull, nth)) {
            hull.remove(nth);
        }
        Polygon(hull)
    }

    pub fn edges(&self) -> impl Iterator<Item = Segment> {
        self.0.iter().zip(self.0.iter().cycle().skip(1)).map(|(&from, &to)| Segment(from, to))
    }

    pub fn area(&self) -> f64 {
        self.edges().map(|edge| (edge.0 - self.0[0]).perp_dot(edge.1 - self.0[0]) / 2.0).sum()
    }

    pub fn perimeter(&self) -> f64 {
        self.edges().map(Segment::length).sum()
    }

    /// A point well inside.
    pub fn middle(&self) -> Vector2 {
        self.edges().map(|edge| edge.at(0.5) * edge.length()).sum::<Vector2>() / self.perimeter()
    }

    /// The least and the most of each coordinate.
    pub fn extent(&self) -> (Vector2, Vector2) {
        self.0.iter().fold((Vector2::MAX, Vector2::MIN), |(least, most), &at| (least.min(at), most.max(at)))
    }

    /// Its parts behind a line and in front, if it has both.
    pub fn split(&self, line: Line) -> Option<[Polygon; 2]> {
        let reaches = |sign: f64| self.0.iter().any(|&at| line.side(at) * sign > 0.0);
        (reaches(-1.0) && reaches(1.0)).then(|| [self.part(line, -1.0), self.part(line, 1.0)])
    }

    pub fn within(&self, bounds: Bounds) -> Polygon {
        let point = |Place { x, y }| Vector2::new(metres(x), metres(y));
        let walls = Polygon::rectangle(point(bounds.min), point(bounds.max));
        walls.edges().fold(self.clone(), |rest, wall| rest.part(wall.line(), 1.0))
    }

    /// From where to where along a line it touches that.
    pub fn stretch_on(&self, line: Line) -> Option<(f64, f64)> {
        let on_it = self.0.iter().filter(|&&at| line.side(at) == 0.0).map(|&at| line.along(at));
        on_it
            .map(|at| (at, at))
            .reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
            .filter(|(from, to)| to - from > EPSILON)
    }

    fn part(&self, line: Line, sign: f64) -> Polygon {
        let corners = self.edges().flat_map(|edge| {
            let (a, b) = (line.side(edge.0) * sign, line.side(edge.1) * sign);
            [(a >= 0.0).then_some(edge.0), (a * b < 0.0).then(|| edge.at(a / (a - b)))]
        });
        Polygon(corners.flatten().collect())
    }
}

impl Plane {
    pub fn level(height: f64) -> Plane {
        Plane { point: Vector3::Z * height, slope: Vector2::ZERO }
    }

    pub fn at(self, place: Vector2) -> f64 {
        self.point.z + self.slope.dot(place - self.point.truncate())
    }

    /// Where it is `by` above another. In front of that line it is more.
    pub fn above(self, other: Plane, by: f64, near: Vector2) -> Option<Line> {
        let slope = self.slope - other.slope;
        let normal = slope.try_normalize().filter(|_| slope.length() > 1e-3)?;
        Some(Line { point: near + normal * (by - self.at(near) + other.at(near)) / slope.length(), normal })
    }
}

/// The hull of some points, each moved to the nearest that a terrain can hold. Empty if that has no area.
pub fn grid_hull(points: &[Vector2]) -> Vec<Place> {
    let grain = metres(Slab::GRAIN);
    let hull = Polygon::hull(points.iter().map(|at| (*at / grain).round() * grain).collect());
    let corners = hull.0.iter().map(|at| Place { x: units(at.x), y: units(at.y) });
    if hull.0.len() < 3 { Vec::new() } else { corners.collect() }
}
