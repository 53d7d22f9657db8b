//! The first view of each body in one tick, to hold every later copy against.

use std::collections::BTreeMap;

use quayside_world::BodyId;

use crate::record::ViewMark;

/// A bit that no mark has. It says that the body's own player got the view.
pub const OWN: u64 = 1;
/// Ids count up from 1, so only a venue that is very old, or wrong, shows one beyond this.
const TABLED_IDS: usize = 1 << 20;

/// It is filled and emptied in one go. Between two frames it would leave the cache, and each view would wait for memory.
#[derive(Debug, Default)]
pub struct Marks {
    /// The lower half of each body's first mark, by its id. Zero for none.
    table: Vec<u32>,
    others: BTreeMap<BodyId, u32>,
}

impl Marks {
    /// Leaves the first mark of each body, as [`OWN`] if any of its copies was. Tells of each copy that differs from it.
    pub fn sift(&mut self, marks: &mut Vec<ViewMark>, mut differs: impl FnMut(BodyId)) {
        let highest = marks.iter().map(|mark| mark.body().0 as usize).max().unwrap_or(0);
        self.table.resize(self.table.len().max(TABLED_IDS.min(highest + 1)), 0);
        let mut kept = 0;
        for nth in 0..marks.len() {
            let (mark, new) = (marks[nth], marks[nth].0 as u32);
            let first = self.first(mark.body());
            // Which of the two it is cannot be foreseen, so there is no branch.
            let is_first = *first == 0;
            *first |= new & (u32::from(is_first).wrapping_neg() | OWN as u32);
            if *first ^ new > OWN as u32 {
                differs(mark.body());
            }
            marks[kept] = mark;
            kept += usize::from(is_first);
        }
        marks.truncate(kept);
        for mark in marks {
            *mark = ViewMark::from_halves(mark.body(), std::mem::take(self.first(mark.body())));
        }
        self.others.clear();
    }

    #[inline]
    fn first(&mut self, body: BodyId) -> &mut u32 {
        self.table.get_mut(body.0 as usize).unwrap_or_else(|| self.others.entry(body).or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_held_against_the_first_whatever_the_body_is_numbered() {
        let mut marks = Marks::default();
        let mark = |id, half| ViewMark::from_halves(BodyId(id), half);
        let ids = [u32::MAX, 70_000, 0, 1];
        let mut sift = |halves: &[u32]| {
            let all = halves.iter().flat_map(|&half| ids.map(|id| mark(id, half)));
            let (mut all, mut differing) = (Vec::from_iter(all), Vec::new());
            marks.sift(&mut all, |body| differing.push(body.0));
            (all, differing)
        };
        assert_eq!(sift(&[6, 7, 6]), (ids.map(|id| mark(id, 7)).into(), vec![]));
        assert_eq!(sift(&[6, 7, 6, 4]), (ids.map(|id| mark(id, 7)).into(), ids.into()));
        assert_eq!(sift(&[4]), (ids.map(|id| mark(id, 4)).into(), vec![]));
    }
}
