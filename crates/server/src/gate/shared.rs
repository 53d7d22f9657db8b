//! What a gate's other threads need of the shell, which lives on the backend's.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use quayside_wire::Time;

use crate::Shell;

pub struct Shared {
    origin: Instant,
    /// What the venue's clock said at the origin, by its latest setting. It is zero until the shell has the time.
    time_at_origin: AtomicU64,
    /// Rehearsed faults.
    mute: AtomicBool,
    deaf: AtomicBool,
}

impl Shared {
    pub fn new() -> Shared {
        let (time_at_origin, mute, deaf) = Default::default();
        Shared { origin: Instant::now(), time_at_origin, mute, deaf }
    }

    pub fn follow(&self, shell: &Shell) {
        let moment = Instant::now();
        self.time_at_origin.store((shell.time_at(moment) - (moment - self.origin)).0, Relaxed);
        self.mute.store(shell.sabotage().mute, Relaxed);
        self.deaf.store(shell.sabotage().deaf, Relaxed);
    }

    /// None while [`Shared::time_at`] still counts from zero.
    pub fn time_at_origin(&self) -> Option<Time> {
        Some(self.time_at_origin.load(Relaxed)).filter(|&it| it > 0).map(Time)
    }

    /// The venue's clock. It may slip back by a microsecond when it is steered.
    pub fn time_at(&self, moment: Instant) -> Time {
        Time(self.time_at_origin.load(Relaxed)) + moment.saturating_duration_since(self.origin)
    }

    pub fn is_mute(&self) -> bool {
        self.mute.load(Relaxed)
    }

    pub fn is_deaf(&self) -> bool {
        self.deaf.load(Relaxed)
    }
}
