//! P1: before an acknowledgement leaves, its input is on a majority of disks.
//!
//! A power cut at just the right moment would show the same, and only one show in a hundred has such luck.

use quayside_cluster::log::MemoryDisk;
use quayside_world::{BodyId, InputNumber};

use super::{Breach, promise};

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
