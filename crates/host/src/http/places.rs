//! Which connection must go when there are too many.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use quayside_transport::Prefix;
use tokio::task::AbortHandle;

/// Those that have sent nothing cost little, and have places of their own, so that they push out nobody who has spoken.
pub const MOST_SILENT: usize = 512;
pub const MOST_SPEAKING: usize = 192;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Silent,
    Speaking,
    /// It is never pushed out. The server has only so many turns.
    BeingAnswered,
}

/// How far a connection has got, and since when.
#[derive(Clone)]
pub struct Progress(Arc<Mutex<(Stage, Instant)>>);

impl Progress {
    pub fn new() -> Progress {
        Progress(Arc::new(Mutex::new((Stage::Silent, Instant::now()))))
    }

    pub fn set(&self, stage: Stage) {
        *self.0.lock().expect("no holder panics") = (stage, Instant::now());
    }

    fn get(&self) -> (Stage, Instant) {
        *self.0.lock().expect("no holder panics")
    }
}

#[derive(Default)]
pub struct Places(Vec<(Prefix, Progress, AbortHandle)>);

impl Places {
    pub fn enter(&mut self, network: Prefix, progress: Progress, task: AbortHandle) {
        self.0.retain(|(_, _, task)| !task.is_finished());
        self.0.push((network, progress, task));
        for (stage, most) in [(Stage::Silent, MOST_SILENT), (Stage::Speaking, MOST_SPEAKING)] {
            while let Some(surplus) = self.surplus(stage, most) {
                self.0.swap_remove(surplus).2.abort();
            }
        }
    }

    /// Of the network that holds most, the one that has been at this stage longest.
    fn surplus(&self, stage: Stage, most: usize) -> Option<usize> {
        let all =
            self.0.iter().enumerate().map(|(nth, (network, progress, _))| (nth, network, progress.get()));
        let there = Vec::from_iter(all.filter(|(_, _, (its, _))| *its == stage));
        if there.len() <= most {
            return None;
        }
        let mut held = BTreeMap::<Prefix, usize>::new();
        there.iter().for_each(|(_, network, _)| *held.entry(**network).or_default() += 1);
        let claim = |&(_, network, (_, since)): &(_, &Prefix, _)| (std::cmp::Reverse(held[network]), since);
        there.into_iter().min_by_key(claim).map(|(nth, ..)| nth)
    }
}
