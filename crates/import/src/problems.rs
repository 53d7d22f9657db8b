//! What could not be used, and where.

use std::collections::BTreeMap;

use parry3d_f64::math::Vector2;
use serde::Serialize;

use crate::Unusable;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Problem {
    /// In the venue's metres. The origin, for what has no place.
    pub at: [f64; 2],
    pub what: String,
}

/// A fault in the shape of things. Many cells may have the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Roof,
    Overhang,
    Steep,
    ThinGap,
    Crack,
    Hole,
    OutOfHeight,
    Tangle,
    Sealed,
    InsideOut,
}

/// Where one cell has a fault.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub fault: Fault,
    pub node: usize,
    /// Sightings of one fault, node and group are told as one.
    pub group: usize,
    pub at: Vector2,
    /// Square metres, or for what has no area, metres.
    pub size: f64,
}

#[derive(Default)]
pub struct Problems {
    told: Vec<(Option<Vector2>, String)>,
    sighted: BTreeMap<(Fault, usize, usize), Vec<(Vector2, f64)>>,
}

impl Fault {
    fn tell(self, node: &str) -> String {
        match self {
            Fault::Roof => format!(
                "{node} is a roof or an overhang with no way up; it is drawn, and one stands under it"
            ),
            Fault::Overhang => {
                format!("{node} is an overhang with less than 1.9 m of headroom, so nobody can go under it")
            }
            Fault::Steep => format!("{node} slopes by over 40 degrees, too steep to stand on; it is a wall"),
            Fault::ThinGap => {
                format!("the gap beside {node} is too thin: under 0.42 m, which the broadest body needs")
            }
            Fault::Crack => format!("the gap beside {node} is too thin to matter, and has been closed"),
            Fault::Hole => format!("there is a hole in the floor beside {node}; it is walled off"),
            Fault::Tangle => format!(
                "{node} is a tangle of faces; floors and walls there may be off by a metre, unless you name it \"decor\""
            ),
            Fault::Sealed => {
                format!("a place on {node} is sealed: nobody can walk out of it, as it has no door")
            }
            Fault::InsideOut => format!(
                "{node} covers a sealed place and faces into it, so it is baked as a solid that is inside out; if it is a \
                 room, give it a door or walls with a thickness"
            ),
            Fault::OutOfHeight => {
                format!("{node} is over 30 m above or below the other floors; it is a wall")
            }
        }
    }

    /// Less than this is a bevel, a wall that leans or a hollow post, and is as its maker meant it.
    fn least_size(self) -> f64 {
        if matches!(self, Fault::Steep | Fault::Sealed | Fault::InsideOut) { 1.0 } else { 0.0 }
    }
}

impl Problems {
    pub fn add(&mut self, at: Vector2, what: String) {
        self.told.push((Some(at), what));
    }

    pub fn add_anywhere(&mut self, what: String) {
        self.told.push((None, what));
    }

    pub fn sight(&mut self, Sighting { fault, node, group, at, size }: Sighting) {
        self.sighted.entry((fault, node, group)).or_default().push((at, size));
    }

    pub fn shift(&mut self, by: Vector2) {
        self.told.iter_mut().filter_map(|(at, _)| at.as_mut()).for_each(|at| *at += by);
    }

    /// For when nothing is left, perhaps because of these.
    pub fn leave_nothing(&self, why: &str) -> Unusable {
        Unusable(self.told.iter().fold(why.to_owned(), |all, (_, what)| format!("{all}; {what}")))
    }

    /// `names` are those of the nodes.
    pub fn list(self, names: &[String]) -> Vec<Problem> {
        let sighted = self.sighted.into_iter().filter_map(|((fault, node, _), places)| {
            let size: f64 = places.iter().map(|&(_, size)| size).sum();
            let middle = places.iter().map(|&(at, size)| at * size).sum::<Vector2>() / size;
            // The middle of a ring is not on it.
            let at = places
                .iter()
                .map(|&(at, _)| at)
                .min_by(|a, b| a.distance(middle).total_cmp(&b.distance(middle)));
            (size >= fault.least_size()).then(|| (at, fault.tell(&names[node])))
        });
        let centimetres = |at: Option<Vector2>| ((at.unwrap_or_default() * 100.0).round() / 100.0).to_array();
        self.told.into_iter().chain(sighted).map(|(at, what)| Problem { at: centimetres(at), what }).collect()
    }
}
