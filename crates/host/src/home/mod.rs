//! The folder that holds a machine's parts, logs and staged changes.

mod occupancy;

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use quayside_cluster::Address;

const LOOK_FOR_THE_MARKER_EVERY: Duration = Duration::from_millis(20);

/// Where things are in the folder that `up`, `run` or `rehearse` is given.
#[derive(Clone, Debug)]
pub struct Home(pub PathBuf);

impl Home {
    pub fn config(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// Holds each part's disk.
    pub fn disks(&self) -> PathBuf {
        self.0.join("parts")
    }

    pub fn disk(&self, part: Address) -> PathBuf {
        self.disks().join(part.to_string())
    }

    /// Holds what `change` has staged, and its record.
    pub fn changes(&self) -> PathBuf {
        self.0.join("change")
    }

    /// While this file is there, the disks may have been succeeded, and no part that has one may say anything.
    pub fn halt_marker(&self) -> PathBuf {
        self.changes().join("halted")
    }

    /// Holds the programs that `change` may switch this machine to.
    pub fn programs(&self) -> PathBuf {
        self.0.join("programs")
    }

    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }

    pub fn log(&self, process: impl std::fmt::Display) -> PathBuf {
        self.logs().join(format!("{process}.log"))
    }
}

/// For a part that has the disk `folder`, when it starts and whenever it has been stopped. Something other than its supervisor
/// may have woken it, as systemd does before it ends a service, and whatever it confirmed now would be lost.
pub fn stand_while_halted(folder: &Path, must_leave: impl Fn() -> bool) {
    let Some(marker) = folder.ancestors().nth(2).map(|home| Home(home.into()).halt_marker()) else { return };
    if marker.exists() {
        tracing::warn!(
            "a `change` has halted this machine; this part waits until its supervisor has the outcome"
        );
    }
    while marker.exists() {
        if must_leave() {
            std::process::exit(0);
        }
        thread::sleep(LOOK_FOR_THE_MARKER_EVERY);
    }
}
