//! Samples how much memory and disk the parts hold, all through a show.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use walkdir::WalkDir;

use super::Stage;
use crate::manifest::{Held, Holdings, kind_of};

/// So that a report of two hours is no larger than one of two minutes.
const MOST_SAMPLES: u64 = 120;

pub struct GrowthSampler {
    every_s: u64,
    next_s: u64,
    history: PathBuf,
    /// Each has a thread, as a fault that waited for a walk of the disks would strike late.
    samples: Vec<JoinHandle<Holdings>>,
}

impl GrowthSampler {
    pub fn new(duration: Duration, stage: &Stage) -> GrowthSampler {
        let every_s = duration.as_secs().div_ceil(MOST_SAMPLES).max(2);
        GrowthSampler {
            every_s,
            next_s: 0,
            history: stage.launcher.home.0.join("history"),
            samples: Vec::new(),
        }
    }

    /// Takes a sample if one is due, so far into the script.
    pub fn tend(&mut self, played: Duration, stage: &Stage) {
        let at_s = played.as_secs_f64().round() as u64 / self.every_s * self.every_s;
        if at_s < self.next_s {
            return;
        }
        self.next_s = at_s + self.every_s;
        let resident = |&part| Some((kind_of(part), stage.launcher.child(part)?.resident_bytes()?));
        let memory = by_kind(stage.ours.iter().filter_map(resident));
        let disks = stage.ours.iter().filter(|part| part.has_disk());
        let mut folders = Vec::from_iter(disks.map(|&part| (kind_of(part), stage.launcher.home.disk(part))));
        folders.push(("history", self.history.clone()));
        self.samples.push(thread::spawn(move || {
            let present = folders.iter().filter(|(_, folder)| folder.exists());
            Holdings {
                at_s,
                memory,
                disk: by_kind(present.map(|(kind, folder)| (*kind, bytes_below(folder)))),
            }
        }));
    }

    pub fn finish(self) -> Vec<Holdings> {
        self.samples.into_iter().map(|sample| sample.join().expect("sampling does not panic")).collect()
    }
}

fn by_kind(parts: impl Iterator<Item = (&'static str, u64)>) -> BTreeMap<String, Held> {
    let mut kinds = BTreeMap::<String, Held>::new();
    parts.for_each(|(kind, bytes)| {
        kinds.entry(kind.into()).or_default().join(Held { bytes, most_bytes: bytes })
    });
    kinds
}

/// By the blocks that files take. One that goes meanwhile counts for nothing.
fn bytes_below(folder: &Path) -> u64 {
    let entries = WalkDir::new(folder).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    entries.filter(|it| it.is_file()).map(|file| file.blocks() * 512).sum()
}
