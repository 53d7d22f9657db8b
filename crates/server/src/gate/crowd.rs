//! The two threads that follow the whole crowd: the indexer's and the coder's.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use quayside_gate::{Coder, Feed, Indexed, Indexer, Uncoded, Update};
use quayside_host::priority::Priority;
use quayside_host::stalls;
use quayside_wire::Time;

use super::backlog::Backlog;
use super::mail::{self, Mailbox, Report, Reporter};
use super::shared::Shared;
use crate::rest::Rest;
use crate::stand_ins::{Call, Duty, Post, Watched};

/// Two seconds of a full house. An indexer that is further behind loses scenes, and asks for those that it still needs.
const MOST_QUEUED: usize = 4096;
/// A coder that is three seconds behind leaves ticks out. Until then it catches up in time for some to be drawn, and all can be gone on from.
const MOST_UNCODED: usize = 90;

/// The backend's end.
pub struct CrowdThreads {
    feed: Sender<Feed>,
    queue: Arc<Queue>,
    call: Call,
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
    /// Also gives the indexer's post.
    pub fn start(
        frontends: Arc<[Mailbox]>,
        shared: Arc<Shared>,
        backend: Reporter,
    ) -> io::Result<(CrowdThreads, Arc<dyn Watched>)> {
        let ((feed, fed), (to_coder, uncoded)) = (mpsc::channel(), mpsc::sync_channel(MOST_UNCODED));
        let queue = Arc::<Queue>::default();
        let (call, indexer, latest) = Default::default();
        let (its, coders) = (frontends.clone(), queue.clone());
        let indexing =
            Indexing { indexer, latest, shared, fed, queue: queue.clone(), frontends, to_coder, backend };
        let post = Post::new(indexing, Call::clone(&call))?;
        let watched = post.clone();
        let threads = [
            spawn("indexer", Priority::Finality, move || post.serve().map(drop))?,
            spawn("coder", Priority::Players, move || Ok(code(&uncoded, &coders.coders_backlog, &its)?))?,
        ];
        Ok((CrowdThreads { feed, queue, call, threads }, watched))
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
            self.call.make();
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
    run: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name(name.into()).spawn(move || {
        priority.assume();
        run().unwrap_or_else(|error| tracing::error!("the {name} has failed: {error}"));
    })
}

struct Indexing {
    indexer: Indexer,
    latest: Time,
    shared: Arc<Shared>,
    fed: Receiver<Feed>,
    queue: Arc<Queue>,
    frontends: Arc<[Mailbox]>,
    to_coder: SyncSender<Uncoded>,
    backend: Reporter,
}

impl Duty for Indexing {
    fn turn(&mut self) -> anyhow::Result<Option<Rest>> {
        // It is awake, and will look at the queue before it rests again.
        self.queue.wakes_at.store(usize::MAX, SeqCst);
        self.queue.backlog.clear();
        let began = self.now();
        for _ in 0..MOST_QUEUED {
            match self.fed.try_recv() {
                Ok(feed) => self.indexer.hear(began, feed),
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => return Ok(None),
            }
            self.queue.length.fetch_sub(1, SeqCst);
        }
        let Indexing { indexer, queue, frontends, to_coder, backend, .. } = self;
        let mut has_made_a_final = false;
        let mut pass_on = |indexed| match indexed {
            Indexed::ToFrontends(snapshot) => publish(frontends, &Update::Snapshot(snapshot)),
            Indexed::ToBackend(report) => backend.send(Report::Indexer(report)).map(drop),
            Indexed::ToCoder(tick) => {
                has_made_a_final = true;
                queue.coders_backlog.add(Instant::now());
                match to_coder.try_send(tick) {
                    Err(mpsc::TrySendError::Disconnected(_)) => Err(io::Error::other("the coder has ended")),
                    _ => Ok(()),
                }
            }
        };
        let mut failure = None;
        // By the time at which it began to look: a scene that has come since is not overdue.
        indexer.wake(began, |indexed| failure = pass_on(indexed).err().or(failure.take()));
        failure.map_or(Ok(()), Err)?;
        // Final views are kept for seconds, so while the crowd grows each needs fresh memory. The next scenes are furthest off now.
        if has_made_a_final && queue.length.load(SeqCst) == 0 {
            quayside_host::process::touch_heap_ahead();
        }
        let awaited = indexer.scenes_awaited();
        queue.wakes_at.store(awaited, SeqCst);
        let has_work = queue.length.load(SeqCst) >= awaited;
        let span = if has_work { Duration::ZERO } else { self.indexer.next_wake().since(self.now()) };
        Ok(Some(Rest::parked(span)))
    }

    fn sockets(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

impl Indexing {
    fn now(&mut self) -> Time {
        self.latest = self.latest.max(self.shared.time_at(Instant::now()));
        self.latest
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
