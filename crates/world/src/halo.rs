//! Whose state a set of bodies depends on.

use crate::solver::Sweep;
use crate::{Axis, Body, Bounds, HALO_DEPTH, Place, REACH, units};

/// Everyone else in `crowd` who is at most `depth` pairs from one of `own`, as indices, the nearest ring
/// first. At [`HALO_DEPTH`] this is the least that is sure to give `own` the same bits as the whole crowd
/// would. Everyone within [`REACH`] is more, and cheaper to find.
pub fn halo(crowd: &[Body], own: &[u32], depth: usize) -> Vec<u32> {
    const PAIR_REACH: i32 = REACH / HALO_DEPTH as i32;
    let mut by_x: Vec<(i32, u32)> = (0..).zip(crowd).map(|(index, body)| (body.place().x, index)).collect();
    by_x.sort_unstable();
    let (sweeps, mut found) = (Sweep::all(crowd), vec![false; crowd.len()]);
    own.iter().for_each(|&index| found[index as usize] = true);

    let (mut halo, mut ring) = (Vec::new(), own.to_vec());
    for _ in 0..depth {
        for index in std::mem::take(&mut ring) {
            let (body, sweep) = (&crowd[index as usize], sweeps[index as usize]);
            let (west, east) =
                (body.place().x.saturating_sub(PAIR_REACH), body.place().x.saturating_add(PAIR_REACH));
            let beside = &by_x[by_x.partition_point(|&(x, _)| x < west)..];
            for &(_, other) in beside.iter().take_while(|&&(x, _)| x <= east) {
                if !found[other as usize] && sweep.may_touch(sweeps[other as usize], crowd) {
                    found[other as usize] = true;
                    ring.push(other);
                }
            }
        }
        halo.extend(&ring);
    }
    halo
}

/// Drops most of those after `bodies[..own]` who are not in their halo. It leaves a little more than [`halo`] does, and
/// takes only a glance at each body.
pub fn trim_to_halo(bodies: &mut Vec<Body>, own: usize) {
    let Some(ground) = Bounds::around(bodies[..own].iter().map(Body::place)) else { return };
    let (mut sweeps, mut swept) = (Sweep::all(bodies), Swept::over(ground.grown(REACH)));
    let (mut ring, mut kept) = (0, own);
    for _ in 0..HALO_DEPTH {
        sweeps[ring..kept].iter().for_each(|&sweep| swept.add(sweep));
        ring = kept;
        for at in ring..sweeps.len() {
            if swept.may_meet(sweeps[at]) {
                sweeps.swap(kept, at);
                bodies.swap(kept, at);
                kept += 1;
            }
        }
    }
    bodies.truncate(kept);
}

/// A picture of where a narrow sweep may be centred if it meets one of some others. What lies outside the ground
/// counts as being on its edge.
struct Swept {
    ground: Bounds,
    /// A pixel is 2 to this power units wide: a quarter of a metre, or as much more as a large ground needs.
    shift: u32,
    words_a_row: usize,
    pixels: Vec<u64>,
}

impl Swept {
    const MOST_PIXELS: u64 = 1 << 22;
    /// The radius of anyone's sweep who stands or sways.
    const NARROW: i32 = units(0.28);

    fn over(ground: Bounds) -> Swept {
        let shape = |shift: u32| [Axis::X, Axis::Y].map(|axis| u64::from(ground.extent(axis) >> shift) + 1);
        let fits = |&shift: &u32| shape(shift).iter().product::<u64>() <= Swept::MOST_PIXELS;
        let shift = (14..32).find(fits).expect("four pixels span all");
        let [columns, rows] = shape(shift).map(|count| count as usize);
        let words_a_row = columns.div_ceil(64);
        Swept { ground, shift, words_a_row, pixels: vec![0; words_a_row * rows] }
    }

    fn add(&mut self, sweep: Sweep) {
        self.words(sweep.bounds().grown(Swept::NARROW)).for_each(|(word, bits)| self.pixels[word] |= bits);
    }

    #[inline]
    fn may_meet(&self, sweep: Sweep) -> bool {
        let (centre, wider) = (Place { x: sweep.x, y: sweep.y }, sweep.radius - Swept::NARROW);
        if wider > 0 {
            return self
                .words(Bounds::at(centre).grown(wider))
                .any(|(word, bits)| self.pixels[word] & bits != 0);
        }
        let [column, row] = self.pixel(centre);
        self.pixels[row * self.words_a_row + column / 64] >> (column % 64) & 1 != 0
    }

    /// The words that have pixels of an area, and the bits of those.
    #[inline]
    fn words(&self, area: Bounds) -> impl Iterator<Item = (usize, u64)> + use<> {
        let ([west, south], [east, north], width) =
            (self.pixel(area.min), self.pixel(area.max), self.words_a_row);
        (west / 64..east / 64 + 1).flat_map(move |word| {
            let (first, last) = (west.saturating_sub(64 * word), (east - 64 * word).min(63));
            let bits = (u64::MAX << first) & (u64::MAX >> (63 - last));
            (south..north + 1).map(move |row| (row * width + word, bits))
        })
    }

    #[inline]
    fn pixel(&self, Place { x, y }: Place) -> [usize; 2] {
        let Bounds { min, max } = self.ground;
        [x.min(max.x).max(min.x).abs_diff(min.x), y.min(max.y).max(min.y).abs_diff(min.y)]
            .map(|units| (units >> self.shift) as usize)
    }
}
