//! A disk that hangs gives no error, and its part's loop goes on turning. So the threads that write to it are watched.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quayside_cluster::{Part, Worker};

/// When a worker began the job that it is at.
type Began = Arc<Mutex<Option<Instant>>>;

#[derive(Default)]
pub(super) struct DiskWatch(Vec<Began>);

pub(crate) struct Watched<W>(W, Began);

impl DiskWatch {
    pub fn watch<W>(&mut self, worker: W) -> Watched<W> {
        let began = Began::default();
        self.0.push(began.clone());
        Watched(worker, began)
    }

    /// Of the jobs that have not ended.
    pub fn longest_wait(&self) -> Duration {
        let began = self.0.iter().filter_map(|it| *it.lock().expect("no holder panics")).min();
        began.map_or(Duration::ZERO, |it| it.elapsed())
    }
}

impl<P: Part, W: Worker<P>> Worker<P> for Watched<W> {
    fn work(&mut self, job: P::Job) -> P::Done {
        *self.1.lock().expect("no holder panics") = Some(Instant::now());
        let done = self.0.work(job);
        *self.1.lock().expect("no holder panics") = None;
        done
    }
}
