//! The loop that runs a part, and the threads that run its workers.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{io, thread};

use quayside_cluster::timeouts::GRACE;
use quayside_cluster::{Outbox, Part, Worker};
use quayside_host::busy_reporter::{BusyReporter, processor_time};
use quayside_host::priority::Priority;
use quayside_host::sabotage::throttled;
use quayside_host::stalls;

use crate::Shell;

/// How long a part that leaves waits for its worker to put its files in order.
const WORKER_ENDS_WITHIN: Duration = Duration::from_secs(1);

/// Runs a part that has one worker until it is told to leave.
pub fn drive<P: Part>(
    shell: Shell,
    part: P,
    worker: impl Worker<P> + Send + 'static,
    precedence_of_jobs: Priority,
) -> anyhow::Result<()> {
    let mut workers = WorkerThreads::new();
    workers.add(&shell, worker, precedence_of_jobs)?;
    drive_with(shell, part, workers)
}

pub(crate) fn drive_with<P: Part>(
    mut shell: Shell,
    mut part: P,
    workers: WorkerThreads<P>,
) -> anyhow::Result<()> {
    let (busy_reporter, mut listeners) = (BusyReporter::start()?, Vec::new());
    let mut out = Outbox::default();
    let (mut draining, mut looks_again) = (false, false);
    loop {
        let now = shell.now();
        shell.refusals().for_each(|peer| part.refused_by(peer));
        shell.arrivals().for_each(|(from, message)| part.handle(now, from, message, &mut out));
        workers.finished().for_each(|done| part.finish(now, done, &mut out));
        if shell.is_draining() && !std::mem::replace(&mut draining, true) {
            part.drain();
        }
        let now = shell.now();
        // After a stall a shard would seal its tick, and a follower campaign, with what came meanwhile still unread.
        looks_again = !looks_again && shell.unseen_for() > GRACE / 2;
        if looks_again {
            shell.wait(now)?;
            continue;
        }
        part.while_busy().clone_into(&mut listeners);
        if listeners.is_empty() {
            part.wake(now, &mut out);
        } else {
            let used;
            (shell, used) = busy_reporter.during(shell, &listeners, || part.wake(now, &mut out));
            part.worked(used);
        }
        out.jobs.drain(..).for_each(|job| workers.begin(job));
        shell.dispatch(&mut out);
        if shell.may_leave(draining && part.is_drained()) {
            workers.close();
            return Ok(());
        }
        shell.wait(part.next_wake())?;
    }
}

/// Workers, each on a thread of its own. Their queues need no bound: a part knows which of its jobs have ended.
pub(crate) struct WorkerThreads<P: Part> {
    /// By [`Part::worker_of`].
    jobs: Vec<Sender<P::Job>>,
    finish: Sender<P::Done>,
    finished: Receiver<P::Done>,
}

impl<P: Part> WorkerThreads<P> {
    pub fn new() -> WorkerThreads<P> {
        let (finish, finished) = mpsc::channel();
        WorkerThreads { jobs: Vec::new(), finish, finished }
    }

    pub fn add(
        &mut self,
        shell: &Shell,
        mut worker: impl Worker<P> + Send + 'static,
        priority: Priority,
    ) -> io::Result<()> {
        let (jobs, begun) = mpsc::channel();
        let finish = self.finish.clone();
        let (waker, may_block) = (shell.waker(), shell.launch.me.has_disk());
        thread::Builder::new().name("worker".into()).spawn(move || {
            priority.assume();
            for job in begun {
                stalls::after_rest(None);
                let began = processor_time();
                let mut done = throttled(|| worker.work(job));
                P::note_job_time(&mut done, processor_time().saturating_sub(began));
                stalls::before_rest(may_block);
                if finish.send(done).is_err() || waker.wake().is_err() {
                    break;
                }
            }
            // Before `finish`, whose end tells that this is done.
            drop(worker);
        })?;
        self.jobs.push(jobs);
        Ok(())
    }

    /// Lets the workers end their jobs and be dropped, unless that takes long.
    fn close(self) {
        drop((self.jobs, self.finish));
        while self.finished.recv_timeout(WORKER_ENDS_WITHIN).is_ok() {}
    }

    pub fn begin(&self, job: P::Job) {
        self.jobs[P::worker_of(&job)].send(job).expect("the worker lives as long as its part");
    }

    pub fn finished(&self) -> impl Iterator<Item = P::Done> {
        self.finished.try_iter()
    }
}
