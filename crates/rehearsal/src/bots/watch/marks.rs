//! The first view of each body in one tick, to hold every later copy against.

use std::collections::BTreeMap;

use quayside_world::BodyId;

use crate::record::ViewMark;

/// A bit that no mark has. It says that the body's own player got the view.
pub const OWN: u64 = 1;
/// Ids count up from 1, so only a venue that is very old, or wrong, shows one beyond this.
const TABLED_IDS: usize = 1 << 20;

/// A full house makes 37 million comparisons a second, so one that finds nothing new is a single load.
#[derive(Debug, Default)]
pub struct Marks {
    /// The lower half of each body's mark, by its id. Zero for none.
    table: Vec<u32>,
    tabled: Vec<BodyId>,
    others: BTreeMap<BodyId, u32>,
}

impl Marks {
    /// Whether it agrees with the copy that came first.
    #[inline]
    pub fn compare(&mut self, mark: ViewMark) -> bool {
        let (body, new) = (mark.body(), mark.0 as u32);
        let index = body.0 as usize;
        self.table.get(index).is_some_and(|&first| first | OWN as u32 == new ^ OWN as u32)
            || self.note(body, new)
    }

    /// For a body's first view, its own player's, or one that differs.
    #[inline(never)]
    fn note(&mut self, body: BodyId, new: u32) -> bool {
        let index = body.0 as usize;
        if (self.table.len()..TABLED_IDS).contains(&index) {
            self.table.resize((index + 1).next_multiple_of(4096), 0);
        }
        let first = match self.table.get_mut(index) {
            Some(first) => {
                self.tabled.extend((*first == 0).then_some(body));
                first
            }
            None => self.others.entry(body).or_default(),
        };
        *first = if *first == 0 { new } else { *first | new & OWN as u32 };
        *first ^ new <= OWN as u32
    }

    /// In no order. It leaves none.
    pub fn take(&mut self) -> Vec<ViewMark> {
        let tabled = self.tabled.drain(..);
        let tabled = tabled.map(|body| (body, std::mem::take(&mut self.table[body.0 as usize])));
        let all = tabled.chain(std::mem::take(&mut self.others));
        all.map(|(body, half)| ViewMark::from_halves(body, half)).collect()
    }

    pub fn by_body(&self) -> impl Iterator<Item = ViewMark> {
        let tabled = self.table.iter().zip(0..).filter(|&(&half, _)| half != 0);
        let all = tabled
            .map(|(half, id)| (BodyId(id), half))
            .chain(self.others.iter().map(|(&id, half)| (id, half)));
        all.map(|(body, &half)| ViewMark::from_halves(body, half))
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
        for id in ids {
            assert_eq!([6, 7, 6, 4].map(|half| marks.compare(mark(id, half))), [true, true, true, false]);
        }
        assert!(marks.by_body().eq([0, 1, 70_000, u32::MAX].map(|id| mark(id, 7))));
        assert_eq!(marks.take().len(), ids.len());
        assert!(ids.iter().all(|&id| marks.compare(mark(id, 4))));
    }
}
