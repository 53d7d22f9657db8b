//! The loop that runs a part, and the threads that run its workers.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{io, thread};

use quayside_cluster::timeouts::GRACE;
use quayside_cluster::{Address, Outbox, Part, Worker};
use quayside_host::busy_reporter::{BusyReporter, processor_time};
use quayside_host::priority::Priority;
use quayside_host::sabotage::throttled;
use quayside_host::stalls;

use crate::Shell;
use crate::rest::Rest;
use crate::stand_ins::{Call, Duty, Post};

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
    Driven::post(shell, part, workers)?.serve().map(Driven::close)
}

/// A part with all that it runs on.
pub(crate) struct Driven<P: Part> {
    /// None while the busy reporter has it.
    shell: Option<Shell>,
    part: P,
    workers: WorkerThreads<P>,
    busy_reporter: BusyReporter<Shell>,
    listeners: Vec<Address>,
    out: Outbox<P::Job>,
    draining: bool,
    looks_again: bool,
}

impl<P: Part> Driven<P> {
    pub fn post(mut shell: Shell, part: P, workers: WorkerThreads<P>) -> io::Result<Arc<Post<Driven<P>>>> {
        // However long the part took to start, it was not stopped.
        shell.rest(shell.now());
        let (busy_reporter, (listeners, out, draining, looks_again)) =
            (BusyReporter::start()?, Default::default());
        let driven = Driven {
            shell: Some(shell),
            part,
            workers,
            busy_reporter,
            listeners,
            out,
            draining,
            looks_again,
        };
        Post::new(driven, Call::default())
    }

    pub fn close(self) {
        self.workers.close();
    }
}

impl<P: Part> Duty for Driven<P> {
    fn turn(&mut self) -> anyhow::Result<Option<Rest>> {
        let Driven { shell: slot, part, workers, listeners, out, .. } = self;
        let mut shell = slot.as_mut().expect("it was given back");
        shell.look()?;
        let now = shell.now();
        shell.refusals().for_each(|peer| part.refused_by(peer));
        shell.arrivals().for_each(|(from, message)| part.handle(now, from, message, out));
        workers.finished().for_each(|done| part.finish(now, done, out));
        if shell.is_draining() && !std::mem::replace(&mut self.draining, true) {
            part.drain();
        }
        let now = shell.now();
        // After a stall a shard would seal its tick, and a follower campaign, with what came meanwhile still unread.
        self.looks_again = !self.looks_again && shell.unseen_for() > GRACE / 2;
        if self.looks_again {
            return Ok(Some(shell.rest(now)));
        }
        part.while_busy().clone_into(listeners);
        if listeners.is_empty() {
            part.wake(now, out);
        } else {
            let lent = slot.take().expect("it was given back");
            let (lent, used) = self.busy_reporter.during(lent, listeners, || part.wake(now, out));
            shell = slot.insert(lent);
            part.worked(used);
        }
        out.jobs.drain(..).for_each(|job| workers.begin(job));
        shell.dispatch(out);
        shell.set_pressed(part.is_pressed());
        Ok((!shell.may_leave(self.draining && part.is_drained())).then(|| shell.rest(part.next_wake())))
    }

    fn sockets(&self) -> Option<BorrowedFd<'_>> {
        self.shell.as_ref().map(|shell| shell.registry().as_fd())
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
