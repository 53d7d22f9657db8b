//! P1: before an acknowledgement leaves, its input is on a majority of disks. So is whatever a lane is given to
//! step (P5), which a follower may know to be committed before its leader does.
//!
//! A power cut at just the right moment would show the same, and only one show in a hundred has such luck.

use quayside_cluster::protocol::message::LogEnd;
use quayside_log::MemoryDisk;
use quayside_world::{BodyId, InputNumber, Tick};

use super::{Breach, promise};
use crate::disks::Disk;

/// `disks` are the shard's. None stands for one that a fault has damaged, and that may have held the input.
pub fn check(disks: &[Option<&MemoryDisk>], body: BodyId, number: InputNumber) -> Result<(), Breach> {
    let mut unsure: Vec<&MemoryDisk> = disks.iter().flatten().copied().collect();
    let (mut holders, mut back) = (disks.len() - unsure.len(), 0);
    // All disks in step, from their ends, as one that is behind would be read through for nothing.
    while 2 * holders <= disks.len() {
        promise!(1, !unsure.is_empty(), "{number:?} of body {body} was acknowledged from {holders} disks");
        unsure.retain(|disk| {
            let accepts = disk.accepts(back, body, number);
            holders += usize::from(accepts == Some(true));
            accepts == Some(false)
        });
        back += 1;
    }
    Ok(())
}

/// A replica has handed out its log up to `index`. Entries of one index and term are the same entry.
pub fn check_handed_out(disks: &[Option<&MemoryDisk>], LogEnd { index, .. }: LogEnd) -> Result<(), Breach> {
    let readable = || disks.iter().flatten().filter(|disk| !disk.is_past(index));
    let terms = || readable().filter_map(|disk| disk.term_at(index));
    let alike = terms().map(|term| terms().filter(|&other| other == term).count()).max().unwrap_or(0);
    let holders = disks.len() - readable().count() + alike;
    promise!(5, index == 0 || 2 * holders > disks.len(), "entry {index} was handed out from {holders} disks");
    Ok(())
}

/// A director proposes that this checkpoint is kept, after which the log may drop what led to it. `disks` are the archives'.
pub fn check_kept(disks: &[Option<&Disk>], tick: Tick) -> Result<(), Breach> {
    let holders = disks.iter().filter(|disk| disk.is_none_or(|disk| disk.covers(tick))).count();
    promise!(10, 2 * holders > disks.len(), "the checkpoint of tick {tick} was kept on {holders} disks");
    Ok(())
}
