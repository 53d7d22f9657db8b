//! What a world keeps on disks and in its object store, and all that reads it: the log's files, stored history, the
//! generations that are opened from those, and the event feed.

pub mod archive;
pub mod feed;
pub mod generation;
pub mod log;
#[cfg(test)]
mod tests;
