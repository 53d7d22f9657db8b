//! The loop that runs a part, and the thread that runs its worker.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{io, thread};

use quayside_cluster::{Outbox, Part, Worker};

use crate::Shell;
use crate::busy_reporter::BusyReporter;
use crate::process::Priority;
use crate::sabotage::throttled;

/// How long a part that leaves waits for its worker to put its files in order.
const WORKER_ENDS_WITHIN: Duration = Duration::from_secs(1);

/// Runs a part until it is told to leave.
pub fn drive<P: Part>(
    mut shell: Shell,
    mut part: P,
    worker: impl Worker<P> + Send + 'static,
    precedence_of_jobs: Priority,
) -> anyhow::Result<()> {
    let worker_thread = WorkerThread::open(&shell, worker, precedence_of_jobs)?;
    let (busy_reporter, mut listeners) = (BusyReporter::start()?, Vec::new());
    let mut out = Outbox::default();
    let mut draining = false;
    loop {
        let now = shell.now();
        shell.refusals().for_each(|peer| part.refused_by(peer));
        shell.arrivals().for_each(|(from, message)| part.handle(now, from, message, &mut out));
        worker_thread.finished().for_each(|done| part.finish(now, done, &mut out));
        if shell.is_draining() && !std::mem::replace(&mut draining, true) {
            part.drain();
        }
        let now = shell.now();
        part.while_busy().clone_into(&mut listeners);
        if listeners.is_empty() {
            part.wake(now, &mut out);
        } else {
            let used;
            (shell, used) = busy_reporter.during(shell, &listeners, || part.wake(now, &mut out));
            part.worked(used);
        }
        out.jobs.drain(..).for_each(|job| worker_thread.begin(job));
        shell.dispatch(&mut out);
        if shell.may_leave(draining && part.is_drained()) {
            worker_thread.close();
            return Ok(());
        }
        shell.wait(part.next_wake())?;
    }
}

/// A worker on a thread of its own. Its queues need no bound: a part knows which of its jobs have ended.
pub struct WorkerThread<P: Part> {
    jobs: Sender<P::Job>,
    finished: Receiver<P::Done>,
}

impl<P: Part> WorkerThread<P> {
    pub fn open(
        shell: &Shell,
        mut worker: impl Worker<P> + Send + 'static,
        priority: Priority,
    ) -> io::Result<WorkerThread<P>> {
        let (jobs, begun) = mpsc::channel();
        let (finish, finished) = mpsc::channel();
        let waker = shell.waker();
        thread::Builder::new().name("worker".into()).spawn(move || {
            priority.assume();
            for job in begun {
                if finish.send(throttled(|| worker.work(job))).is_err() || waker.wake().is_err() {
                    break;
                }
            }
            // Before `finish`, whose end tells that this is done.
            drop(worker);
        })?;
        Ok(WorkerThread { jobs, finished })
    }

    /// Lets the worker end its jobs and be dropped, unless that takes long.
    fn close(self) {
        drop(self.jobs);
        while self.finished.recv_timeout(WORKER_ENDS_WITHIN).is_ok() {}
    }

    pub fn begin(&self, job: P::Job) {
        self.jobs.send(job).expect("the worker lives as long as its part");
    }

    pub fn finished(&self) -> impl Iterator<Item = P::Done> {
        self.finished.try_iter()
    }
}
