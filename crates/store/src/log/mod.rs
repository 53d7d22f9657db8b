//! A log replica on a real disk.

mod engine;
mod engine_files;
mod eviction_switch;
mod folder;
mod high_water;
mod slots;

use std::io;
use std::path::Path;

use quayside_cluster::Address;
use quayside_host::files::Files;
use quayside_host::membership::owner;
use quayside_log::{Replica, Settings};

pub use self::engine::is_nearly_full;
#[cfg(test)]
pub(crate) use self::engine::room_on;
pub use self::engine::{EngineDisk, records};
pub use self::slots::{MARKS, Slot, TAILS};

/// Within a replica's folder.
pub const FOLDER: &str = "log";
/// How the names of logs that were set aside begin. The second is what earlier versions called theirs.
const SET_ASIDE: [&str; 2] = ["log.set-aside-", "log.corrupt"];

/// A corrupt log is set aside, and the replica starts with an empty one, and knows why.
pub fn recover(files: &Files, settings: &Settings, data: &Path) -> io::Result<(Replica, EngineDisk)> {
    files.create_dir_all(data)?;
    owner::claim(files, Address::Log(settings.group, settings.replica), settings.layout, data)?;
    let folder = data.join(FOLDER);
    let attempt = || {
        let set_aside = files.list(data)?.iter().any(|path| is_set_aside(path));
        let mut disk = EngineDisk::open(files, &folder)?.after_set_aside(set_aside);
        Ok((Replica::recover(settings.clone(), getrandom::u64()?, &mut disk)?, disk.in_service()))
    };
    attempt().or_else(|error: io::Error| {
        if error.kind() != io::ErrorKind::InvalidData {
            return Err(error);
        }
        let mut names = (1..).map(|number| data.join(format!("{}{number}", SET_ASIDE[0])));
        let aside = names.find(|name| !name.exists()).expect("there is no end of numbers");
        files.rename(&folder, &aside)?;
        tracing::error!(
            "the log is corrupt ({error}), and has been set aside as {}; keep that folder, as it may hold the \
             only copy of acknowledged inputs, and check the disk",
            aside.display()
        );
        attempt()
    })
}

fn is_set_aside(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    SET_ASIDE.iter().any(|start| name.starts_with(start))
}

#[cfg(test)]
mod tests;
