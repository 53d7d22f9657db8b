//! Whether what a disk holds can be read by this program.

use std::io;

use serde::de::DeserializeOwned;

use super::{control, shard};
use crate::address::Group;

/// These bytes passed their checksum, so they are not damaged, and every replica has the same. To set them
/// aside as corrupt would empty the whole group.
#[derive(Debug, thiserror::Error)]
#[error("it was written by a program of another version ({0}); run that one, or `quayside upgrade`")]
pub struct Illegible(postcard::Error);

impl From<Illegible> for io::Error {
    fn from(illegible: Illegible) -> io::Error {
        io::Error::new(io::ErrorKind::Unsupported, illegible)
    }
}

pub fn vet_entry(group: Group, data: &[u8]) -> Result<(), Illegible> {
    match group {
        // A new leader's first entry.
        _ if data.is_empty() => Ok(()),
        Group::Control => vet::<control::Minutes>(data),
        Group::Shard(_) => vet::<shard::Batch>(data),
    }
}

pub fn vet_base(group: Group, summary: &[u8]) -> Result<(), Illegible> {
    match group {
        Group::Control => vet::<control::State>(summary),
        Group::Shard(_) => vet::<shard::Summary>(summary),
    }
}

fn vet<T: DeserializeOwned>(bytes: &[u8]) -> Result<(), Illegible> {
    postcard::from_bytes::<T>(bytes).map(drop).map_err(Illegible)
}
