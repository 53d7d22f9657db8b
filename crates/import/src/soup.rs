//! The scene's triangles, in no order, and the questions that are asked of them.

use std::collections::BTreeMap;

use parry3d_f64::bounding_volume::Aabb;
use parry3d_f64::math::{Vector2, Vector3};
use parry3d_f64::partitioning::{Bvh, BvhBuildStrategy};
use parry3d_f64::query::{Ray, RayCast};
use parry3d_f64::shape::Triangle;
use quayside_world::Slab;

use crate::geometry::{EPSILON, Plane, Segment};

/// A face whose plan is thinner than this is upright: a line on the ground, and no surface over it.
const THIN: f64 = 0.004;
/// Of those that have no top.
const THICKEST_WALL: f64 = 1.5;

#[derive(Clone, Copy, Debug)]
pub struct Face {
    /// Anticlockwise, seen from outside.
    pub corners: [Vector3; 3],
    pub node: usize,
}

/// A face where it passes over some place.
#[derive(Clone, Copy, Debug)]
pub struct Surface {
    pub plane: Plane,
    pub height: f64,
    pub faces_up: bool,
    pub node: usize,
}

pub struct Hit {
    pub distance: f64,
    /// Of length 1, out of the face.
    pub normal: Vector3,
    pub node: usize,
}

pub struct Soup<'a> {
    faces: &'a [Face],
    tree: Bvh,
}

impl Face {
    fn normal(&self) -> Vector3 {
        let [a, b, c] = self.corners;
        (b - a).cross(c - a)
    }

    fn edges(&self) -> [Segment; 3] {
        [0, 1, 2].map(|nth| Segment(self.corners[nth].truncate(), self.corners[(nth + 1) % 3].truncate()))
    }

    fn longest_edge(&self) -> Segment {
        self.edges().into_iter().max_by(|a, b| a.length().total_cmp(&b.length())).expect("it has three")
    }

    fn is_upright(&self) -> bool {
        let normal = self.normal();
        normal.z.abs() <= THIN * self.longest_edge().length() && normal.z.abs() <= 0.2 * normal.length()
    }

    fn over(&self, place: Vector2) -> Option<Surface> {
        let normal = self.normal();
        let is_inside =
            |edge: Segment| (edge.1 - edge.0).perp_dot(place - edge.0) * normal.z.signum() >= -1e-9;
        (!self.is_upright() && self.edges().into_iter().all(is_inside)).then(|| {
            let plane = Plane { point: self.corners[0], slope: -normal.truncate() / normal.z };
            Surface { plane, height: plane.at(place), faces_up: normal.z > 0.0, node: self.node }
        })
    }

    fn stands_along(&self, segment: Segment) -> bool {
        let edge = self.longest_edge();
        let within = self.normal().z.abs() / edge.length() + 2.0 * EPSILON;
        self.is_upright()
            && edge.length() > EPSILON
            && edge.line().normal.dot(segment.line().normal).abs() > 0.99
            && [segment.0, segment.1].iter().all(|&end| edge.line().side(end).abs() <= within)
    }

    /// For an upright face: its lowest and highest at a place on its line, if it reaches so far.
    pub fn span(&self, place: Vector2) -> Option<(f64, f64)> {
        let edge = self.longest_edge();
        let along = |corner: Vector3| (corner.truncate() - place).dot(edge.1 - edge.0);
        let crossing = |nth: usize| {
            let (a, b) = (self.corners[nth], self.corners[(nth + 1) % 3]);
            (along(a) * along(b) <= 0.0 && along(a) != along(b))
                .then(|| a.z + (b.z - a.z) * along(a) / (along(a) - along(b)))
        };
        (0..3).filter_map(crossing).map(|z| (z, z)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }
}

impl Surface {
    pub fn is_gentle(&self) -> bool {
        self.plane.slope.length() <= Slab::STEEPEST
    }
}

impl<'a> Soup<'a> {
    pub fn new(faces: &'a [Face]) -> Soup<'a> {
        let boxes = Vec::from_iter(faces.iter().map(|face| Aabb::from_points(face.corners)));
        Soup { faces, tree: Bvh::from_leaves(BvhBuildStrategy::Binned, &boxes) }
    }

    /// Every line on the ground across which the surfaces overhead may change, or on which a face stands.
    pub fn creases(&self) -> Vec<Segment> {
        let key = |at: Vector3| (at / EPSILON).round().to_array().map(|part| part as i64);
        // The normal of the one face at each edge. Two that lie in one plane make no crease.
        let mut edges = BTreeMap::new();
        let mut creases = Vec::new();
        for face in self.faces {
            let Some(normal) = face.normal().try_normalize() else { continue };
            if face.is_upright() {
                creases.push(face.longest_edge());
                continue;
            }
            for (nth, edge) in face.edges().into_iter().enumerate() {
                let (from, to) = (key(face.corners[nth]), key(face.corners[(nth + 1) % 3]));
                match edges.remove(&(to, from)) {
                    Some((other, _)) if normal.distance(other) < 1e-4 => {}
                    Some(_) => creases.push(edge),
                    None => creases.extend(edges.insert((from, to), (normal, edge)).map(|(_, edge)| edge)),
                }
            }
        }
        creases.extend(edges.into_values().map(|(_, edge)| edge));
        creases.retain(|crease| crease.length() > 2.0 * EPSILON);
        creases
    }

    /// From the lowest.
    pub fn surfaces(&self, place: Vector2) -> Vec<Surface> {
        let mut surfaces = Vec::new();
        self.near(place, place, |face| surfaces.extend(face.over(place)));
        surfaces.sort_by(|a, b| a.height.total_cmp(&b.height));
        // On an edge, both of its faces are found.
        surfaces.dedup_by(|a, b| (a.height - b.height).abs() < EPSILON && a.faces_up == b.faces_up);
        surfaces
    }

    /// The upright faces that may stand on a segment.
    pub fn uprights(&self, segment: Segment) -> Vec<Face> {
        let (least, most, mut faces) = (segment.0.min(segment.1), segment.0.max(segment.1), Vec::new());
        self.near(least - THIN, most + THIN, |face| {
            faces.extend(face.stands_along(segment).then_some(*face))
        });
        faces
    }

    /// What is first met by looking level from a point. Where two faces lie back to back, it is the one that is
    /// seen `from_behind`, or not.
    pub fn look(&self, from: Vector3, toward: Vector2, reach: f64, from_behind: bool) -> Option<Hit> {
        let ray = Ray::new(from, toward.extend(0.0));
        let meets = |nth: u32, reach: f64| {
            let (face, [a, b, c]) = (&self.faces[nth as usize], self.faces[nth as usize].corners);
            let handicap = if (face.normal().dot(ray.dir) > 0.0) == from_behind { 0.0 } else { THIN };
            Some(Triangle::new(a, b, c).cast_local_ray(&ray, reach, false)? + handicap)
        };
        let (nth, distance) = self.tree.cast_ray(&ray, reach, meets)?;
        let face = &self.faces[nth as usize];
        Some(Hit { distance, normal: face.normal().normalize_or_zero(), node: face.node })
    }

    /// Whether any face is met by looking level from a point.
    pub fn is_blocked(&self, from: Vector3, toward: Vector2, reach: f64) -> bool {
        [true, false].into_iter().any(|from_behind| self.look(from, toward, reach, from_behind).is_some())
    }

    /// How many more faces are met from behind than from the front, on a level way from a point to the open air. If solids
    /// are closed, it is how many of them the point is in. The air is open under no more than so many `lids`: a fence or a
    /// hall's shell that lies further out holds no solid.
    pub fn depth(&self, from: Vector3, toward: Vector2, lids: i32) -> i32 {
        let ray = Ray::new(from, toward.extend(0.0));
        let near = self.tree.leaves(|node| node.aabb().intersects_local_ray(&ray, f64::MAX));
        let mut met = Vec::from_iter(near.map(|nth| &self.faces[nth as usize]).filter_map(|face| {
            let [a, b, c] = face.corners;
            let distance = Triangle::new(a, b, c).cast_local_ray(&ray, f64::MAX, false)?;
            Some((distance, if face.normal().dot(ray.dir) > 0.0 { 1 } else { -1 }))
        }));
        met.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (mut depth, mut reached) = (0, 0.0);
        for (distance, outward) in met {
            let between = ray.point_at((reached + distance) / 2.0);
            if distance - reached > THIN && self.lids_over(between) <= lids {
                break;
            }
            (depth, reached) = (depth + outward, distance);
        }
        depth
    }

    /// Whether the face that is seen at `distance`, from under a ceiling that faces down, is the near side of a wall
    /// that has a thickness. Behind the side of a solid that is inside out there is open air.
    pub fn is_thick_wall(&self, from: Vector3, toward: Vector2, distance: f64) -> bool {
        let behind = from + toward.extend(0.0) * (distance + THIN);
        let far_side = self.look(behind, toward, f64::MAX, true);
        let Some(far_side) = far_side.filter(|hit| hit.normal.truncate().dot(toward) > 0.0) else {
            return false;
        };
        let [room, wall] =
            [from, behind + toward.extend(0.0) * far_side.distance / 2.0].map(|at| self.over(at));
        let tops = |above: &[Surface]| above.iter().filter(|it| it.faces_up).count();
        // A wall that reaches the ceiling needs no top of its own, but then only its thinness tells it from a solid.
        let is_ceiling = |it: &Surface| {
            room.first().is_some_and(|lid| (lid.height - it.plane.at(from.truncate())).abs() < THIN)
        };
        tops(&wall) > tops(&room) || far_side.distance < THICKEST_WALL && wall.iter().any(is_ceiling)
    }

    /// From the lowest.
    fn over(&self, point: Vector3) -> Vec<Surface> {
        let mut above = self.surfaces(point.truncate());
        above.retain(|surface| surface.height > point.z);
        above
    }

    /// How many more of the surfaces over a point face up than down, and at least one if the nearest faces up.
    fn lids_over(&self, point: Vector3) -> i32 {
        let above = self.over(point);
        let lids = above.iter().map(|it| if it.faces_up { 1 } else { -1 }).sum::<i32>();
        if above.first().is_some_and(|nearest| nearest.faces_up) { lids.max(1) } else { lids }
    }

    fn near(&self, least: Vector2, most: Vector2, mut visit: impl FnMut(&Face)) {
        let column = Aabb::new(least.extend(f64::MIN), most.extend(f64::MAX));
        self.tree.intersect_aabb(&column).for_each(|nth| visit(&self.faces[nth as usize]));
    }
}
