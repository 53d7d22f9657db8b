//! How full a disk is.

use std::path::Path;

use serde::{Deserialize, Serialize};

/// A file takes whole ones.
const BLOCK_BYTES: u64 = 4096;

/// A disk can run out of blocks or of inodes. Whichever has the smaller share left counts, as that share of its size.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Space {
    pub free_bytes: u64,
    pub size_bytes: u64,
}

impl Space {
    /// None if the disk does not tell its size.
    pub fn at(folder: &Path) -> Option<Space> {
        Space::with_least_file(folder).map(|it| it.0)
    }

    /// Also gives how much of that any file takes, however short it is.
    pub fn with_least_file(folder: &Path) -> Option<(Space, u64)> {
        let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_blocks > 0)?;
        let [free_bytes, size_bytes] =
            [disk.f_bavail, disk.f_blocks].map(|it| it.saturating_mul(disk.f_frsize));
        // Some file systems count no inodes.
        let by_inodes = (u128::from(size_bytes) * u128::from(disk.f_favail)).checked_div(disk.f_files.into());
        Some(match by_inodes.filter(|&it| it < free_bytes.into()) {
            Some(free) => (Space { free_bytes: free as u64, size_bytes }, size_bytes / disk.f_files),
            None => (Space { free_bytes, size_bytes }, BLOCK_BYTES),
        })
    }
}
