//! The records in a log, and whether this program can read what a disk holds.

use std::io;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_formats::pin::Catalogue;
use quayside_formats::{Format, Record};
use quayside_wire::Schedule;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Residents, control, shard};

/// It is stored with each of history's checkpoints.
pub const REGISTER: Record<(Residents, Schedule)> = Record::named("register");

pub fn records(catalogue: &mut Catalogue) {
    catalogue.add(control::ControlEntry::RECORD).add(control::ControlState::RECORD).add(REGISTER);
    catalogue.add(shard::Batch::RECORD).add(shard::Summary::RECORD);
}

/// An entry or a snapshot.
pub(crate) trait Logged: Serialize + DeserializeOwned {
    const RECORD: Record<Self>;
}

impl Logged for control::ControlEntry {
    const RECORD: Record<Self> = Record::named("control_entry");
}

impl Logged for control::ControlState {
    const RECORD: Record<Self> = Record::named("control_snapshot");
}

impl Logged for shard::Batch {
    const RECORD: Record<Self> = Record::named("shard_entry");
}

impl Logged for shard::Summary {
    const RECORD: Record<Self> = Record::named("shard_snapshot");
}

pub(crate) fn encode<T: Logged>(value: &T) -> Vec<u8> {
    T::RECORD.write(value)
}

/// Entries and snapshots come from members of the group, over channels and disks that have checksums.
pub(crate) fn decode<T: Logged>(bytes: &[u8]) -> T {
    T::RECORD.read(bytes).expect("the log was written by a program of another version")
}

/// Turns a log of an older format into today's, in memory.
pub fn convert(
    format: Format,
    group: Group,
    snapshot: Option<&mut LogSnapshot>,
    entries: &mut [Entry],
) -> Result<(), quayside_formats::Error> {
    fn converted<T: Logged>(format: Format, bytes: &[u8]) -> Result<Vec<u8>, quayside_formats::Error> {
        T::RECORD.read_as(format, bytes).map(|it| encode(&it))
    }
    let [of_snapshot, of_entry] = match group {
        Group::Control => [converted::<control::ControlState>, converted::<control::ControlEntry>],
        Group::Shard(_) => [converted::<shard::Summary>, converted::<shard::Batch>],
    };
    if let Some(snapshot) = snapshot {
        snapshot.summary = of_snapshot(format, &snapshot.summary)?.into();
    }
    for entry in entries.iter_mut().filter(|entry| !entry.data.is_empty()) {
        entry.data = of_entry(format, &entry.data)?.into();
    }
    Ok(())
}

/// Bytes on the disk that this program cannot decode. They passed their checksum, so they are not damaged, and every
/// replica has the same. To set them aside as corrupt would empty the whole group.
#[derive(Debug, thiserror::Error)]
#[error("it was written by a program of another version ({0}); run that one, or `quayside upgrade`")]
pub struct Unreadable(pub quayside_formats::Error);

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

pub(crate) fn check<T: Logged>(bytes: &[u8]) -> Result<(), Unreadable> {
    T::RECORD.read(bytes).map(drop).map_err(Unreadable)
}
