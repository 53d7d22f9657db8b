//! Whose state a set of bodies depends on.

use crate::solver::Sweep;
use crate::{Body, HALO_DEPTH, REACH};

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
