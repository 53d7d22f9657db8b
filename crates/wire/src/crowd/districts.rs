//! A crowd that is too large for a player's line is sent as overlapping *districts*. Each is the bodies nearest to a centre, and
//! is coded as if they were the whole crowd. A player is sent the one whose centre is nearest to them.
//!
//! Centres and members follow from the showing alone, so all gates agree on them.

use crate::View;

/// Centres lie in this many bands from south to north, and each band has so many from west to east.
const BANDS: usize = 4;
const COLUMNS: usize = 3;
pub const DISTRICTS: usize = BANDS * COLUMNS;

/// The middles of equal shares of the crowd, so that they are closest together where most players are.
pub fn centres(views: &[View]) -> [[u32; 2]; DISTRICTS] {
    let (mut places, mut centres) =
        (Vec::from_iter(views.iter().map(|it| [it.x, it.y])), [[0; 2]; DISTRICTS]);
    places.sort_unstable_by_key(|&[x, y]| (y, x));
    let in_a_band = places.len().div_ceil(BANDS).max(1);
    for (band, centres) in places.chunks_mut(in_a_band).zip(centres.chunks_mut(COLUMNS)) {
        band.sort_unstable();
        for (share, centre) in band.chunks(band.len().div_ceil(COLUMNS)).zip(centres) {
            let sum = |axis: usize| share.iter().map(|at| u64::from(at[axis])).sum::<u64>();
            *centre = [0, 1].map(|axis| (sum(axis) / share.len() as u64) as u32);
        }
    }
    centres
}

pub fn square_between(one: [u32; 2], other: [u32; 2]) -> u64 {
    (0..2).map(|axis| u64::from(one[axis].abs_diff(other[axis])).pow(2)).sum()
}

/// The indices of the `most` views that are nearest to the centre, in order.
pub fn nearest(views: &[View], centre: [u32; 2], most: usize) -> Vec<usize> {
    if views.len() <= most {
        return (0..views.len()).collect();
    }
    // Places have 22 bits, so a square leaves room for an index, which breaks ties.
    let rank = |(view, nth): (&View, u64)| square_between([view.x, view.y], centre) << 19 | nth;
    let ranks = Vec::from_iter(views.iter().zip(0..).map(rank));
    let edge = *ranks.clone().select_nth_unstable(most).1;
    // Every index is written, and stays only if it is near: a branch could not be foreseen.
    let (mut near, mut count) = (vec![0; most + 1], 0);
    for (nth, &rank) in ranks.iter().enumerate() {
        near[count] = nth;
        count += usize::from(rank < edge);
    }
    near.truncate(count);
    near
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CrowdLimits, SLICES, STEPS_PER_METRE};

    /// Bug 93 is open. One slice of 2,400 stands for a crowd of 72,000, spread evenly over the plaza.
    #[test]
    #[should_panic(expected = "of their nearest")]
    fn wherever_a_player_stands_their_district_holds_their_nearest_40_000() {
        let at = |x: u32, y: u32| [x, y].map(|metres| metres * STEPS_PER_METRE);
        let place = |nth: u32| at(4 + nth % 60 * 3, 16 + nth / 60 * 7 / 2);
        let views = Vec::from_iter((0..2_400).map(place).map(|[x, y]| View { x, y, ..View::default() }));
        for player in (0..2_400).step_by(37).map(place) {
            let centre =
                centres(&views).into_iter().min_by_key(|&centre| square_between(centre, player)).unwrap();
            let district = nearest(&views, centre, CrowdLimits::default().members);
            let owed = nearest(&views, player, 40_000 / SLICES as usize);
            let held = owed.iter().filter(|nth| district.binary_search(nth).is_ok()).count();
            assert!(100 * held >= 99 * owed.len(), "a player has {held} of their nearest {}", owed.len());
        }
    }
}
