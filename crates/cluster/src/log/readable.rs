//! Whether what a disk holds can be read by this program.

use std::io;

use serde::de::DeserializeOwned;

use super::{control, shard};
use crate::protocol::address::Group;

/// Bytes on the disk that this program cannot decode. They passed their checksum, so they are not damaged, and every
/// replica has the same. To set them aside as corrupt would empty the whole group.
#[derive(Debug, thiserror::Error)]
#[error("it was written by a program of another version ({0}); run that one, or `quayside upgrade`")]
pub struct Unreadable(postcard::Error);

impl From<Unreadable> for io::Error {
    fn from(unreadable: Unreadable) -> io::Error {
        io::Error::new(io::ErrorKind::Unsupported, unreadable)
    }
}

pub fn check_entry(group: Group, data: &[u8]) -> Result<(), Unreadable> {
    match group {
        // A new leader's first entry.
        _ if data.is_empty() => Ok(()),
        Group::Control => check::<control::ControlEntry>(data),
        Group::Shard(_) => check::<shard::Batch>(data),
    }
}

pub fn check_snapshot(group: Group, summary: &[u8]) -> Result<(), Unreadable> {
    match group {
        Group::Control => check::<control::ControlState>(summary),
        Group::Shard(_) => check::<shard::Summary>(summary),
    }
}

fn check<T: DeserializeOwned>(bytes: &[u8]) -> Result<(), Unreadable> {
    postcard::from_bytes::<T>(bytes).map(drop).map_err(Unreadable)
}
