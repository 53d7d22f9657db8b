//! The faults that cannot be done to a process from outside without root.
//!
//! A part that was started with `--sabotage FOLDER` reads its file there when it starts and on SIGUSR1.
//! Without that flag nothing here can be reached.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_wire::Time;
use serde::{Deserialize, Serialize};

use crate::busy_reporter::processor_time;
use crate::conditions::Conditions;
use crate::stalls::Stalls;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sabotage {
    /// What it sends is lost, to players too. Its connections stay open, so nobody is told.
    pub mute: bool,
    /// What is sent to it is lost, by players too.
    pub deaf: bool,
    /// Parts on the same side of the cut.
    pub spared: Vec<Address>,
    /// Added to its wall clock.
    pub skew_us: i64,
    /// Its disk has no space left. Its record, which is not meant to suffer, is still written.
    pub disk_full: bool,
    /// Its worker's thread gets a tenth of a core.
    pub throttled: bool,
    pub stalls: Vec<Stalls>,
    /// Added to every message that comes to it from another machine, beyond the conditions.
    pub delay: Duration,
    pub conditions: Conditions,
}

static THROTTLED: AtomicBool = AtomicBool::new(false);

pub fn throttle_worker(throttled: bool) {
    THROTTLED.store(throttled, Relaxed);
}

/// Does a worker's job. One that is throttled ends only after nine times as long again as it ran.
pub fn throttled<T>(job: impl FnOnce() -> T) -> T {
    let began = THROTTLED.load(Relaxed).then(processor_time);
    let done = job();
    began.into_iter().for_each(|began| std::thread::sleep((processor_time() - began) * 9));
    done
}

impl Sabotage {
    pub fn write(&self, folder: &Path, part: Address) -> anyhow::Result<()> {
        let path = path_of(folder, part);
        let draft = path.with_extension("draft");
        fs::write(&draft, toml::to_string(self)?)?;
        Ok(fs::rename(draft, path)?)
    }

    /// No file means no harm.
    pub fn read(folder: &Path, part: Address) -> anyhow::Result<Sabotage> {
        Ok(toml::from_str(&fs::read_to_string(path_of(folder, part)).unwrap_or_default())?)
    }

    pub fn reaches(&self, part: Address) -> bool {
        !self.mute || self.spared.contains(&part)
    }

    pub fn hears(&self, part: Address) -> bool {
        !self.deaf || self.spared.contains(&part)
    }

    pub fn skewed(&self, wall: Time) -> Time {
        Time(wall.0.saturating_add_signed(self.skew_us))
    }
}

fn path_of(folder: &Path, part: Address) -> PathBuf {
    folder.join(format!("{part}.toml"))
}
