//! Joins cells into slabs. They are joined in the reverse of the order in which they were cut, so a shape that was
//! cut only for the sake of something else comes whole again.

use parry3d_f64::math::Vector2;
use quayside_world::{Footing, Slab, metres, units};

use crate::geometry::{EPSILON, Plane, Polygon, Segment, grid_hull};
use crate::partition::{Cell, Partition};
use crate::survey::{Sheet, Survey, Top};

/// Tops that differ by less than this are the same.
const FLUSH: f64 = 0.003;
/// Half the thickness that a wall is given if it has none.
const HALF_SHEET: f64 = 0.05;

/// A ceiling that slopes is made of level ones, each so much higher than the last.
const CEILING_STEP: f64 = 0.1;

struct Piece {
    outline: Polygon,
    top: Top,
}

pub fn join(partition: &Partition, survey: &Survey, size: Vector2) -> Vec<Slab> {
    let mut sheets = Vec::<Piece>::new();
    for sheet in survey.sheets.iter().map(Piece::sheet) {
        match sheets.last().and_then(|last| last.joined(&sheet)) {
            Some(joined) => *sheets.last_mut().expect("it was joined") = joined,
            None => sheets.push(sheet),
        }
    }
    let pieces = survey.layers.iter().flat_map(|tops| join_layer(partition, tops, survey.lowest));
    pieces
        .chain(sheets)
        .flat_map(Piece::stepped)
        .filter_map(|piece| piece.slab(survey.lowest, size))
        .collect()
}

fn join_layer(partition: &Partition, tops: &[Option<Top>], lowest: f64) -> impl Iterator<Item = Piece> {
    let piece = |(cell, &top): (&Cell, &Option<Top>)| {
        let top = top?;
        let is_bare =
            top.footing != Footing::Wall && agree(top.plane, Some(Plane::level(lowest)), &cell.outline);
        (!is_bare).then(|| Piece { outline: cell.outline.clone(), top })
    };
    let mut pieces = Vec::from_iter(partition.cells.iter().zip(tops).map(piece));
    for cut in &partition.cuts {
        for border in cut.borders(|cell| pieces[cell].as_ref().map(|piece| &piece.outline)) {
            let [a, b] = border.cells;
            if let Some(joined) = pieces[a].as_ref().zip(pieces[b].as_ref()).and_then(|(a, b)| a.joined(b)) {
                (pieces[a], pieces[b]) = (Some(joined), None);
            }
        }
    }
    pieces.into_iter().flatten()
}

impl Piece {
    fn sheet(&Sheet { segment: Segment(from, to), top }: &Sheet) -> Piece {
        let aside = (to - from).normalize().perp() * HALF_SHEET;
        Piece { outline: Polygon(vec![from - aside, to - aside, to + aside, from + aside]), top }
    }

    /// The two as one, if they are alike and that is convex.
    fn joined(&self, other: &Piece) -> Option<Piece> {
        let larger = if self.outline.area() > other.outline.area() { self } else { other };
        let is_alike = self.top.footing == other.top.footing
            && (self.top.underside.or(other.top.underside).is_none()
                || [self, other].iter().all(|it| agree(larger.top.underside, it.top.underside, &it.outline)))
            && match self.top.footing {
                Footing::Wall => self.top.plane.is_some() == other.top.plane.is_some(),
                _ => [self, other].iter().all(|it| agree(larger.top.plane, it.top.plane, &it.outline)),
            };
        let outline = is_alike.then(|| Polygon::hull([&self.outline.0[..], &other.outline.0].concat()))?;
        let gained = outline.area() - self.outline.area() - other.outline.area();
        (gained.abs() < EPSILON * self.outline.perimeter().min(other.outline.perimeter()))
            .then_some(Piece { outline, top: larger.top })
    }

    fn lowest_underside(&self) -> Option<f64> {
        self.top.underside.and_then(|plane| self.outline.0.iter().map(|&at| plane.at(at)).reduce(f64::min))
    }

    /// In strips, under each of which the ceiling is nearly level.
    fn stepped(mut self) -> Vec<Piece> {
        let mut strips = Vec::new();
        while let Some((plane, lowest)) = self.top.underside.zip(self.lowest_underside())
            && let Some(line) = plane.above(Plane::level(lowest), CEILING_STEP, self.outline.0[0])
            && let Some([outline, rest]) = self.outline.split(line)
        {
            strips.push(Piece { outline, top: self.top });
            self.outline = rest;
        }
        strips.push(self);
        strips
    }

    /// None if nothing is left of it once it is rounded.
    fn slab(&self, lowest: f64, size: Vector2) -> Option<Slab> {
        let mut points = self.outline.0.clone();
        // A pane of glass must outlast the rounding. Any other sliver of wall comes of rounding, and must not.
        if self.top.footing == Footing::Wall && self.outline.area() < FLUSH * self.outline.perimeter() / 2.0 {
            self.top.plane.filter(|_| self.outline.perimeter() > 0.1)?;
            let around = |&at: &Vector2| Polygon::rectangle(at - FLUSH, at + FLUSH).0;
            points = points.iter().flat_map(around).collect();
        }
        let corners = grid_hull(&Vec::from_iter(points.iter().map(|at| at.clamp(Vector2::ZERO, size))));
        let first = Vector2::new(metres(corners.first()?.x), metres(corners[0].y));
        let plane = self.top.plane.unwrap_or(Plane::level(lowest));
        let height = units((plane.at(first) - lowest).clamp(0.0, 1000.0));
        let underside = self.lowest_underside().map_or(0, |it| units((it - lowest).clamp(0.0, 1000.0)));
        Some(Slab {
            corners,
            height,
            underside,
            slope: plane.slope.to_array().map(units),
            footing: self.top.footing,
        })
    }
}

fn agree(one: Option<Plane>, other: Option<Plane>, over: &Polygon) -> bool {
    one.zip(other)
        .is_some_and(|(one, other)| over.0.iter().all(|&at| (one.at(at) - other.at(at)).abs() < FLUSH))
}
