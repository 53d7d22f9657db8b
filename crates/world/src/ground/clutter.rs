//! How much a venue's blocks and zones can add to the cost of a move. Each that is near a body is looked at many
//! times in a tick, so a pile of them on a crowd would make ticks late.

use super::MARGIN;
use crate::strips::Strips;
use crate::{Bounds, Venue};

/// A zone's outline costs as much as one more block for so many corners.
const CORNERS_A_BLOCK: usize = 4;
/// And so many that are far away cost as much as one that is near.
const FAR_A_BLOCK: usize = 128;

impl Venue {
    /// A lot of 1,500 who are all inside so many blocks is still stepped within a tick.
    pub const MOST_CLUTTER: usize = 16;

    /// The most blocks, and zones with rules, that the step finds near any one place: within a metre or two, or more
    /// in a venue of over a kilometre.
    pub fn clutter(&self) -> usize {
        let zones = self.zones.values().filter(|zone| zone.has_rules());
        let zones =
            zones.flat_map(|zone| std::iter::repeat_n(zone.rect, 1 + zone.outline.len() / CORNERS_A_BLOCK));
        let rects = self.blocks.iter().map(|block| block.rect).chain(zones);
        let near: Vec<Bounds> = rects.map(|rect| rect.grown(MARGIN)).collect();
        let columns = Strips::new(self.size.x, near.iter().map(|near| near.min.x..=near.max.x));
        let rows = Strips::new(self.size.y, near.iter().map(|near| near.min.y..=near.max.y));
        let in_both = |column: &[u64], row: &[u64]| -> u32 {
            column.iter().zip(row).map(|(one, other)| (one & other).count_ones()).sum()
        };
        let piles = columns.all().flat_map(|column| rows.all().map(move |row| in_both(column, row)));
        piles.max().unwrap_or(0) as usize + near.len() / FAR_A_BLOCK
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Block, Place, Zone, units};

    #[test]
    fn clutter_counts_what_is_piled_up_and_hardly_what_is_spread_out() {
        let hall = |count: u32, apart: f64| {
            let block = |nth: u32| {
                let [x, y] = [nth % 50, nth / 50].map(|nth| f64::from(nth) * apart);
                Block { rect: Bounds::from_metres([x, y, x + 1.0, y + 1.0]), height: units(1.0) }
            };
            Venue::hall(Place::from_metres(300.0, 300.0), (0..count).map(block).collect())
        };
        assert_eq!(
            [hall(0, 0.0), hall(100, 0.0), hall(100, 5.0), hall(2500, 5.0)].map(|it| it.clutter()),
            [0, 100, 1, 20]
        );

        let mut venue = hall(0, 0.0);
        venue.zones.insert("open".into(), Zone::open(venue.bounds()));
        venue.zones.insert(
            "round".into(),
            Zone { outline: vec![Place::default(); 100], ..Zone::stage(venue.bounds()) },
        );
        assert_eq!(venue.clutter(), 26);
    }
}
