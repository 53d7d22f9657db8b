//! The edges of a convex polygon. If they are many, runs of them that cannot matter are passed over, so that a round zone
//! costs little more than a square one. The answers are those that looking at every edge gives, to the bit.

use super::note_look;
use crate::Place;

/// So many are quicker to look at than to search.
const FEW: usize = 12;
/// Far more than rounding can add to a distance, in units, and to a sine.
const ROUNDING: f64 = 1e-3;
const ROUNDING_OF_A_SINE: f64 = 1e-9;

#[derive(Clone, Debug, Default)]
pub(super) struct Outline {
    /// Anticlockwise.
    pub edges: Vec<Edge>,
    /// Whether they are many, and go round only once.
    is_searched: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Edge {
    pub from: Place,
    /// Of length 1. The inside is on its left.
    pub along: [f64; 2],
    pub length: f64,
}

impl Edge {
    /// How far outside its line a place is.
    #[inline]
    pub fn beyond(&self, place: Place) -> f64 {
        note_look();
        self.outward(between(self.from, place))
    }

    #[inline]
    fn outward(&self, [x, y]: [f64; 2]) -> f64 {
        x * self.along[1] - y * self.along[0]
    }

    fn onward(&self, [x, y]: [f64; 2]) -> f64 {
        x * self.along[0] + y * self.along[1]
    }
}

impl Outline {
    pub fn new(corners: &[Place]) -> Outline {
        let edge = |(&from, &to): (&Place, &Place)| {
            let [x, y] = between(from, to);
            let length = (x * x + y * y).sqrt();
            Edge { from, along: [x / length, y / length], length }
        };
        let edges = Vec::from_iter(corners.iter().zip(corners.iter().cycle().skip(1)).map(edge));
        let turns_north = |(one, next): &(&Edge, &Edge)| one.along[1] < 0.0 && next.along[1] >= 0.0;
        let rounds = edges.iter().zip(edges.iter().cycle().skip(1)).filter(turns_north).count();
        Outline { is_searched: edges.len() > FEW && rounds == 1, edges }
    }

    /// The first of the edges whose lines a place is furthest outside, and how far, if that is under `limit`.
    #[inline]
    pub fn furthest_behind(&self, place: Place, limit: f64) -> Option<(&Edge, f64)> {
        if self.is_searched {
            let mut best = (0, f64::MIN);
            self.find_furthest(0, self.edges.len(), place, &mut best);
            return (best.1 < limit).then(|| (&self.edges[best.0], best.1));
        }
        let mut best = (&self.edges[0], f64::MIN);
        for edge in &self.edges {
            let beyond = edge.beyond(place);
            if beyond >= limit {
                return None;
            } else if beyond > best.1 {
                best = (edge, beyond);
            }
        }
        Some(best)
    }

    /// Whether all these places are more than `by` outside the line of one edge.
    #[inline]
    pub fn shuts_out<const N: usize>(&self, places: [Place; N], by: f64) -> bool {
        if self.is_searched {
            run_shuts_out(&self.edges, places, by)
        } else {
            any_shuts_out(&self.edges, places, by)
        }
    }

    /// Whether a corner is on the line through two places, or to the left of it.
    pub fn reaches_left_of(&self, line: [Place; 2]) -> bool {
        match self.is_searched {
            true => run_reaches_left_of(&self.edges, line),
            false => self.edges.iter().any(|edge| side(line, edge.from) >= 0),
        }
    }

    fn find_furthest(&self, start: usize, end: usize, place: Place, best: &mut (usize, f64)) {
        if end - start <= FEW / 2 {
            for (nth, edge) in (start..).zip(&self.edges[start..end]) {
                let beyond = edge.beyond(place);
                if beyond > best.1 || beyond == best.1 && nth < best.0 {
                    *best = (nth, beyond);
                }
            }
            return;
        }
        let halves = [(start, start.midpoint(end)), (start.midpoint(end), end)];
        let [one, other] =
            halves.map(|(start, end)| (most_beyond(&self.edges[start..end], place), start, end));
        for (most, start, end) in if one.0 >= other.0 { [one, other] } else { [other, one] } {
            if most >= best.1 {
                self.find_furthest(start, end, place, best);
            }
        }
    }
}

#[inline]
fn any_shuts_out<const N: usize>(edges: &[Edge], places: [Place; N], by: f64) -> bool {
    !edges.iter().all(|edge| places.iter().any(|&place| edge.beyond(place) <= by))
}

fn run_shuts_out<const N: usize>(run: &[Edge], places: [Place; N], by: f64) -> bool {
    if run.len() <= FEW / 2 {
        return any_shuts_out(run, places, by);
    }
    places.iter().all(|&place| most_beyond(run, place) > by)
        && run.chunks(run.len().div_ceil(2)).any(|half| run_shuts_out(half, places, by))
}

/// A corner within a run can be further to the left than both its ends only if the run faces that way.
fn run_reaches_left_of(run: &[Edge], line @ [from, to]: [Place; 2]) -> bool {
    let [x, y] = between(from, to);
    [run[0], run[run.len() - 1]].iter().any(|edge| side(line, edge.from) >= 0)
        || run.len() > 2
            && may_face(run, [-y, x])
            && run.chunks(run.len().div_ceil(2)).any(|half| run_reaches_left_of(half, line))
}

/// A place is no further outside the line of any edge of a run. For no corner is outside any, and from its middle
/// corner the place is furthest along the normal that points most nearly at it.
fn most_beyond(run: &[Edge], place: Place) -> f64 {
    let way @ [x, y] = between(run[run.len() / 2].from, place);
    let at_the_ends = run[0].outward(way).max(run[run.len() - 1].outward(way));
    ROUNDING + if may_face(run, way) { (x * x + y * y).sqrt() } else { at_the_ends }
}

/// If not, the normals of a run turn by under half a circle, and do not pass this way.
fn may_face(run: &[Edge], way @ [x, y]: [f64; 2]) -> bool {
    note_look();
    let (first, last, doubt) = (run[0], run[run.len() - 1], ROUNDING_OF_A_SINE * (x.abs() + y.abs()));
    last.outward(first.along) < ROUNDING_OF_A_SINE || first.onward(way) >= -doubt && last.onward(way) <= doubt
}

/// 1 if a place is to the left of a line, -1 if to the right, and 0 if on it. Exact.
pub(super) fn side([from, to]: [Place; 2], at: Place) -> i128 {
    let along = |a: i32, b: i32| i128::from(b) - i128::from(a);
    (along(from.x, to.x) * along(from.y, at.y) - along(from.y, to.y) * along(from.x, at.x)).signum()
}

/// Exact, however far apart they are.
#[inline]
pub(super) fn between(from: Place, to: Place) -> [f64; 2] {
    [f64::from(to.x) - f64::from(from.x), f64::from(to.y) - f64::from(from.y)]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::digest::mix;

    /// Sides in any directions, each with its opposite: round or flat, of any size.
    fn polygon(seed: u64) -> Vec<Place> {
        let draw = |nth: u64, below: u64| (mix(mix(seed) ^ nth) % below) as i64;
        let [wide, deep] = [0, 1].map(|axis| 4 << draw(axis, 19));
        let side =
            |nth: i64| [draw(2 * nth as u64, 2 * wide) - wide as i64, 1 + draw(2 * nth as u64 + 1, deep)];
        let mut sides = Vec::from_iter((2..20 + draw(2, 200)).map(side));
        sides.sort_by(|a, b| (a[1] * b[0]).cmp(&(a[0] * b[1])));
        sides.dedup_by(|a, b| a[1] * b[0] == a[0] * b[1]);
        let mut at = Place { x: 1 << 29, y: 1 << 20 };
        let corner = |[x, y]: [i64; 2]| {
            at = Place { x: at.x + x as i32, y: at.y + y as i32 };
            at
        };
        sides.iter().copied().chain(sides.iter().map(|&[x, y]| [-x, -y])).map(corner).collect()
    }

    #[test]
    fn a_search_finds_what_a_look_at_every_edge_does() {
        for seed in 0..300 {
            let corners = polygon(seed);
            let searched = Outline::new(&corners);
            assert_eq!(searched.is_searched, corners.len() > FEW);
            let scanned = Outline { is_searched: false, ..searched.clone() };
            let place = |nth: u64| {
                let draw = |of: u64, below: usize| (mix(mix(seed << 32 | nth) ^ of) % below as u64) as usize;
                let [a, b] = [0, 1].map(|of| corners[draw(of, corners.len())]);
                let (base, off) =
                    ([a, crate::Bounds { min: a, max: b }.centre()][draw(2, 2)], 1 << draw(3, 24));
                let [x, y] = [4, 5].map(|of| draw(of, off) as i32 - off as i32 / 2);
                Place { x: base.x + x, y: base.y + y }
            };
            for line @ [from, to] in (0..500).map(|nth| [place(2 * nth), place(2 * nth + 1)]) {
                let answers = [&searched, &scanned].map(|it| {
                    let furthest = it.furthest_behind(from, 9e3).map(|(edge, beyond)| (edge.from, beyond));
                    let shut_out = [-9e3, 0.0, 9e3].map(|by| it.shuts_out([from], by));
                    (furthest, shut_out, it.shuts_out(line, 0.0), it.reaches_left_of(line))
                });
                assert_eq!(answers[0], answers[1], "with seed {seed}, from {from:?} to {to:?}");
            }
        }
    }
}
