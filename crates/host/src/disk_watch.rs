//! A disk that hangs gives no error, and its part's loop goes on turning. So the threads that write to it are watched.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quayside_cluster::{Part, Worker};

/// When one thread began what it is doing with the disk.
#[derive(Clone, Default)]
pub struct DiskTimer(Arc<Mutex<Option<Instant>>>);

#[derive(Default)]
pub struct DiskWatch(Vec<DiskTimer>);

pub struct Watched<W>(W, DiskTimer);

impl DiskWatch {
    pub fn timer(&mut self) -> DiskTimer {
        let timer = DiskTimer::default();
        self.0.push(timer.clone());
        timer
    }

    pub fn watch<W>(&mut self, worker: W) -> Watched<W> {
        Watched(worker, self.timer())
    }

    /// Of the jobs that have not ended.
    pub fn longest_wait(&self) -> Duration {
        let began = self.0.iter().filter_map(|it| *it.0.lock().expect("no holder panics")).min();
        began.map_or(Duration::ZERO, |it| it.elapsed())
    }
}

impl DiskTimer {
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        *self.0.lock().expect("no holder panics") = Some(Instant::now());
        let done = work();
        *self.0.lock().expect("no holder panics") = None;
        done
    }
}

impl<P: Part, W: Worker<P>> Worker<P> for Watched<W> {
    fn work(&mut self, job: P::Job) -> P::Done {
        self.1.time(|| self.0.work(job))
    }
}
