//! How much a venue's blocks and zones can add to the cost of a move. Each that is near a body is looked at many
//! times in a tick, so a pile of them on a crowd would make ticks late.

use std::collections::BTreeSet;

use super::MARGIN;
use crate::strips::{Strips, count_in_both, in_both};
use crate::{Block, Bounds, Venue, Zone};

/// A zone's outline costs as much as one more block for so many corners.
const CORNERS_A_BLOCK: usize = 4;
/// And so many that are far away cost as much as one that is near.
const FAR_A_BLOCK: usize = 128;
/// A lot of 1,500 who are all inside so many blocks is still stepped within a tick.
pub(super) const MOST_IN_A_CHANGE: usize = 16;

/// Open or not, every zone goes to every part twice a second. With 3,000 the control group keeps changing its leader.
const MOST_ZONES: usize = 1000;
/// A zone's name takes as much room as one more zone for so many bytes.
const NAME_BYTES_A_ZONE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cluttered {
    #[error(
        "the venue has the like of {found} blocks and zones in one place, and over {most} can make ticks late; use fewer, \
         with fewer corners, or spread them out"
    )]
    Pile { found: usize, most: usize },
    #[error(
        "the venue has the like of {found} zones, and over {most} can make ticks late; use fewer, with fewer corners or \
         shorter names"
    )]
    Zones { found: usize, most: usize },
}

impl Venue {
    /// Whether it may take the place of any other.
    pub fn is_uncluttered(&self) -> bool {
        self.bulk_of_zones() <= MOST_ZONES && self.clutter() <= MOST_IN_A_CHANGE
    }

    /// Whether it may take the place of `now`. A pile that is there may stay, but nothing new goes on it or beside it.
    pub fn check_change(&self, now: &Venue) -> Result<(), Cluttered> {
        let (found, most) = (self.bulk_of_zones(), MOST_ZONES.max(now.bulk_of_zones()));
        if found > most {
            return Err(Cluttered::Zones { found, most });
        }
        at_most(MOST_IN_A_CHANGE.max(now.clutter()), self.clutter())?;
        let key = |&Block { rect: Bounds { min, max }, height, underside }: &Block| {
            [min.x, min.y, max.x, max.y, height, underside]
        };
        let had = BTreeSet::from_iter(now.blocks.iter().map(key));
        let is_new_zone = |name: &str, zone: &Zone| now.zones.get(name) != Some(zone);
        at_most(MOST_IN_A_CHANGE, self.highest_pile(|block| !had.contains(&key(block)), is_new_zone).0)
    }

    /// The room that its zones take in a message, in plain zones.
    fn bulk_of_zones(&self) -> usize {
        let bulk = |(name, zone): (&String, &Zone)| {
            1 + zone.outline.len() / CORNERS_A_BLOCK + name.len() / NAME_BYTES_A_ZONE
        };
        self.zones.iter().map(bulk).sum()
    }

    /// The most blocks, and zones with rules, that the step finds near any one place: within a metre or two, or more
    /// in a venue of over a kilometre.
    fn clutter(&self) -> usize {
        let (near, all) = self.highest_pile(|_| true, |_, _| true);
        near + all / FAR_A_BLOCK
    }

    /// Of the piles that have a chosen block or zone in them. With how many there are in the whole venue.
    fn highest_pile(
        &self,
        block: impl Fn(&Block) -> bool,
        zone: impl Fn(&str, &Zone) -> bool,
    ) -> (usize, usize) {
        let zones = self.zones.iter().filter(|(_, it)| it.has_rules()).flat_map(|(name, it)| {
            std::iter::repeat_n((it.rect, zone(name, it)), 1 + it.outline.len() / CORNERS_A_BLOCK)
        });
        let rects = self.blocks.iter().map(|it| (it.rect, block(it))).chain(zones);
        let (near, chosen): (Vec<Bounds>, Vec<bool>) =
            rects.map(|(rect, is)| (rect.grown(MARGIN), is)).unzip();
        let columns = Strips::new(self.size.x, near.iter().map(|near| near.min.x..=near.max.x));
        let rows = Strips::new(self.size.y, near.iter().map(|near| near.min.y..=near.max.y));
        let mut highest = 0;
        for (column, row) in columns.all().flat_map(|column| rows.all().map(move |row| (column, row))) {
            let pile = count_in_both(column, row);
            if pile > highest && in_both(column, row).any(|nth| chosen[nth]) {
                highest = pile;
            }
        }
        (highest, near.len())
    }
}

fn at_most(most: usize, found: usize) -> Result<(), Cluttered> {
    if found <= most { Ok(()) } else { Err(Cluttered::Pile { found, most }) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ground, Place, units};

    #[test]
    fn clutter_counts_what_is_piled_up_and_hardly_what_is_spread_out() {
        let hall = |count: u32, apart: f64| {
            let block = |nth: u32| {
                let [x, y] = [nth % 50, nth / 50].map(|nth| f64::from(nth) * apart);
                Block {
                    rect: Bounds::from_metres([x, y, x + 1.0, y + 1.0]),
                    height: units(1.0),
                    underside: 0,
                }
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

    #[test]
    fn thousands_of_open_zones_may_stay_but_no_change_brings_them() {
        let seats = |count: usize, digits: usize| {
            let mut venue = Venue::hall(Place::from_metres(99.0, 99.0), Vec::new());
            let seat = Zone::open(venue.bounds());
            venue.zones = (0..count).map(|nth| (format!("{nth:0digits$}"), seat.clone())).collect();
            venue
        };
        let is_taken = |new: Venue, now| new.is_uncluttered() || new.check_change(&seats(now, 4)).is_ok();
        assert!(is_taken(seats(1000, 4), 0) && is_taken(seats(2999, 4), 3000));
        assert!(
            !is_taken(seats(1001, 4), 0) && !is_taken(seats(3001, 4), 3000) && !is_taken(seats(600, 40), 0)
        );
    }

    #[test]
    fn a_move_on_top_of_a_pile_looks_at_few_of_its_blocks() {
        let block =
            |height| Block { rect: Bounds::from_metres([1.0, 1.0, 90.0, 90.0]), height, underside: 0 };
        let venue = Venue::hall(Place::from_metres(99.0, 99.0), (1..=300).map(block).collect());
        let near = Ground::new(&venue).outermost().near(Place::from_metres(50.0, 50.0)).count();
        assert!(near <= MOST_IN_A_CHANGE, "{near} blocks are looked at");
    }

    #[test]
    fn a_pile_may_stay_or_go_but_is_never_moved_onto_a_crowd_or_built_on() {
        let block = |x: f64, height| Block {
            rect: Bounds::from_metres([x, 0.0, x + 9.0, 9.0]),
            height,
            underside: 0,
        };
        let hall = |piles: &[(f64, i32)]| {
            let blocks = piles.iter().flat_map(|&(x, count)| (1..=count).map(move |nth| block(x, nth)));
            Venue::hall(Place::from_metres(99.0, 99.0), blocks.collect())
        };
        let now = hall(&[(0.0, 40)]);
        let is_taken = |piles| hall(piles).check_change(&now).is_ok();
        assert!(is_taken(&[(0.0, 40), (50.0, 16)]) && is_taken(&[(0.0, 30)]) && is_taken(&[]));
        assert!(!is_taken(&[(50.0, 40)]) && !is_taken(&[(0.0, 39), (1.0, 1)]) && !is_taken(&[(0.0, 41)]));
    }
}
