//! The two threads that follow the whole crowd: the indexer's and the coder's.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use anyhow::anyhow;
use quayside_gate::{Coder, Feed, Indexed, Indexer, Uncoded, Update};
use quayside_host::priority::Priority;
use quayside_host::stalls;
use quayside_wire::Time;

use super::backlog::Backlog;
use super::mail::{self, Mailbox, Report, Reporter};
use super::shared::Shared;

/// Two seconds of a full house. An indexer that is further behind loses scenes, and asks for those that it still needs.
const MOST_QUEUED: usize = 4096;
/// A coder that is three seconds behind leaves ticks out. Until then it catches up in time for some to be drawn, and all can be gone on from.
const MOST_UNCODED: usize = 90;

/// The backend's end.
pub struct CrowdThreads {
    feed: Sender<Feed>,
    queue: Arc<Queue>,
    /// The indexer's is first.
    threads: [JoinHandle<()>; 2],
}

/// Of what waits for the indexer.
#[derive(Default)]
struct Queue {
    length: AtomicUsize,
    /// Scenes wake it only once they are so many. Each side writes its number before it reads the other's.
    wakes_at: AtomicUsize,
    backlog: Backlog,
    /// Nobody waits for the coder, as the show goes on without the whole crowd.
    coders_backlog: Backlog,
}

impl CrowdThreads {
    pub fn start(
        frontends: Arc<[Mailbox]>,
        shared: Arc<Shared>,
        backend: Reporter,
    ) -> io::Result<CrowdThreads> {
        let ((feed, fed), (to_coder, uncoded)) = (mpsc::channel(), mpsc::sync_channel(MOST_UNCODED));
        let queue = Arc::<Queue>::default();
        let indexing =
            Indexing { fed, queue: queue.clone(), frontends: frontends.clone(), to_coder, backend };
        let coders = queue.clone();
        let threads = [
            spawn("indexer", Priority::Finality, move || indexing.run(&shared))?,
            spawn("coder", Priority::Players, move || code(&uncoded, &coders.coders_backlog, &frontends))?,
        ];
        Ok(CrowdThreads { feed, queue, threads })
    }

    pub fn feed(&self, feed: impl Iterator<Item = Feed>) -> anyhow::Result<()> {
        let (Queue { length, wakes_at, backlog, .. }, mut is_due) = (&*self.queue, false);
        for feed in feed.filter(|it| !matches!(it, Feed::Scene(..)) || length.load(SeqCst) < MOST_QUEUED) {
            let is_a_scene = matches!(feed, Feed::Scene(..));
            backlog.add(Instant::now());
            length.fetch_add(1, SeqCst);
            self.feed.send(feed).map_err(|_| anyhow!("the thread that indexed the crowd has ended"))?;
            is_due |= !is_a_scene || length.load(SeqCst) >= wakes_at.load(SeqCst);
        }
        if is_due {
            self.threads[0].thread().unpark();
        }
        let wake = || {
            self.threads[0].thread().unpark();
            Ok(())
        };
        Ok(backlog.wait("indexer", wake)?)
    }

    pub fn is_coder_held(&self) -> bool {
        self.queue.coders_backlog.is_overdue(Instant::now())
    }

    pub fn stop(self) -> anyhow::Result<()> {
        drop(self.feed);
        self.threads[0].thread().unpark();
        self.threads.into_iter().try_for_each(JoinHandle::join).map_err(|_| anyhow!("a thread has panicked"))
    }
}

fn spawn(
    name: &'static str,
    priority: Priority,
    run: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.into()).spawn(move || {
        priority.assume();
        run().unwrap_or_else(|error| tracing::error!("the {name} has failed: {error}"));
    })
}

struct Indexing {
    fed: Receiver<Feed>,
    queue: Arc<Queue>,
    frontends: Arc<[Mailbox]>,
    to_coder: SyncSender<Uncoded>,
    backend: Reporter,
}

impl Indexing {
    fn run(self, shared: &Shared) -> io::Result<()> {
        let (mut indexer, mut latest) = (Indexer::default(), Time::default());
        let mut now = || {
            latest = latest.max(shared.time_at(Instant::now()));
            latest
        };
        loop {
            stalls::before_rest(false);
            let (from, span) = (Instant::now(), indexer.next_wake().since(now()));
            let awaited = indexer.scenes_awaited();
            self.queue.wakes_at.store(awaited, SeqCst);
            if self.queue.length.load(SeqCst) < awaited {
                thread::park_timeout(span);
            }
            stalls::after_rest(from.checked_add(span));
            // It is awake, and will look at the queue before it rests again.
            self.queue.wakes_at.store(usize::MAX, SeqCst);
            self.queue.backlog.clear();
            let began = now();
            for _ in 0..MOST_QUEUED {
                match self.fed.try_recv() {
                    Ok(feed) => indexer.hear(began, feed),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return Ok(()),
                }
                self.queue.length.fetch_sub(1, SeqCst);
            }
            let mut failure = None;
            // By the time at which it began to look: a scene that has come since is not overdue.
            indexer.wake(began, |indexed| failure = self.pass_on(indexed).err().or(failure.take()));
            failure.map_or(Ok(()), Err)?;
        }
    }

    fn pass_on(&self, indexed: Indexed) -> io::Result<()> {
        match indexed {
            Indexed::ToFrontends(snapshot) => publish(&self.frontends, &Update::Snapshot(snapshot)),
            Indexed::ToBackend(report) => self.backend.send(Report::Indexer(report)).map(drop),
            Indexed::ToCoder(tick) => {
                self.queue.coders_backlog.add(Instant::now());
                match self.to_coder.try_send(tick) {
                    Err(mpsc::TrySendError::Disconnected(_)) => Err(io::Error::other("the coder has ended")),
                    _ => Ok(()),
                }
            }
        }
    }
}

fn code(uncoded: &Receiver<Uncoded>, backlog: &Backlog, frontends: &[Mailbox]) -> io::Result<()> {
    let (mut coder, mut made) = (Coder::default(), Vec::new());
    uncoded.iter().try_for_each(|tick| {
        backlog.clear();
        stalls::after_rest(None);
        coder.code(tick, |snapshot| made.push(Update::Snapshot(snapshot)));
        stalls::before_rest(false);
        made.drain(..).try_for_each(|update| publish(frontends, &update))
    })
}

fn publish(frontends: &[Mailbox], update: &Update) -> io::Result<()> {
    mail::deliver(frontends, |_, mailbox| mailbox.put(std::iter::once(update.clone())))
}
