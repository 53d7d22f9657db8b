//! How a gate's threads pass things to each other. A wake costs far more than a message, so most messages cause none.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, fence};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError, TrySendError};
use std::thread::Thread;
use std::time::Instant;

use mio::Waker;
use quayside_gate::{IndexReport, Out, Status, Update, can_join_a_batch};
use quayside_world::Tick;

use super::backlog::Backlog;
use crate::stand_ins::Call;

const NO_BATCH: u64 = u64::MAX;
/// Some seconds of a full house. The backend may be waiting for the sender, so any more are lost, as on the network.
const MOST_REPORTS: usize = 16_384;

/// To the backend. One channel keeps the order of what was caused by what.
pub enum Report {
    Frontend { nth: usize, status: Status, said: Out },
    Indexer(IndexReport),
}

#[derive(Clone)]
pub struct Reporter {
    reports: SyncSender<Report>,
    waker: Arc<Waker>,
    batch_takes_from: Arc<AtomicU64>,
}

/// The backend's end.
pub struct Reports {
    reports: Receiver<Report>,
    batch_takes_from: Arc<AtomicU64>,
}

pub fn to_backend(waker: Arc<Waker>) -> (Reporter, Reports) {
    let ((sender, reports), batch_takes_from) =
        (mpsc::sync_channel(MOST_REPORTS), Arc::new(AtomicU64::new(NO_BATCH)));
    (
        Reporter { reports: sender, waker, batch_takes_from: batch_takes_from.clone() },
        Reports { reports, batch_takes_from },
    )
}

impl Reporter {
    /// Returns whether there was room for it.
    pub fn send(&self, report: Report) -> io::Result<bool> {
        let (is_news, can_join_up_to) = match &report {
            Report::Frontend { said, .. } => (true, can_join_a_batch(said)),
            Report::Indexer(report) => (report.is_urgent(), None),
        };
        // A backend that has gone has also closed its other channels.
        let has_room = !matches!(self.reports.try_send(report), Err(TrySendError::Full(_)));
        // With the fence in `take`: either this sees that the batch has left, or the backend sees the report.
        fence(SeqCst);
        let from = self.batch_takes_from.load(Relaxed);
        let joins = from != NO_BATCH && can_join_up_to >= Some(Tick(from));
        if is_news && !joins {
            self.waker.wake()?;
        }
        Ok(has_room)
    }
}

impl Reports {
    pub fn take(&self) -> impl Iterator<Item = Report> {
        self.batch_takes_from.store(NO_BATCH, Relaxed);
        fence(SeqCst);
        self.reports.try_iter()
    }

    /// See [`quayside_gate::Backend::batch_takes_from`].
    pub fn note_batch(&self, takes_from: Option<Tick>) {
        self.batch_takes_from.store(takes_from.map_or(NO_BATCH, |tick| tick.0), Relaxed);
    }
}

/// The way to one frontend.
pub struct Mailbox {
    updates: Sender<Update>,
    signals: Arc<Signals>,
    waker: Waker,
    thread: Thread,
    call: Call,
}

/// The frontend's end.
pub struct Mail {
    updates: Receiver<Update>,
    signals: Arc<Signals>,
}

#[derive(Default)]
struct Signals {
    backlog: Backlog,
    is_woken: AtomicBool,
    /// Some have come since the mail was last taken.
    has_answers: AtomicBool,
    /// They are too late to wait for the frontend's next look.
    wants_answers: AtomicBool,
}

/// What a frontend must be woken for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    None,
    /// A thread that waits for packets is woken, and one that looks for them at set times is not.
    LikeAPacket,
    /// The same, unless the frontend has said that it is impatient for them.
    Answers,
    AtOnce,
}

/// Gives the frontend's end, and what makes the other once its thread has started.
pub fn to_frontend(waker: Waker, call: Call) -> (Mail, impl FnOnce(Thread) -> Mailbox) {
    let ((sender, updates), signals) = (mpsc::channel(), Arc::<Signals>::default());
    let mail = Mail { updates, signals: signals.clone() };
    (mail, move |thread| Mailbox { updates: sender, signals, waker, thread, call })
}

/// All have their mail before any is woken, as one that is woken may take this thread's core. Then waits for any that is far behind.
pub fn deliver(to: &[Mailbox], mut put: impl FnMut(usize, &Mailbox) -> io::Result<Haste>) -> io::Result<()> {
    let mut hastes = [Haste::None; 1 << u8::BITS];
    for (nth, mailbox) in to.iter().enumerate() {
        hastes[nth] = put(nth, mailbox)?;
    }
    to.iter().zip(hastes).try_for_each(|(mailbox, haste)| mailbox.wake(haste))?;
    to.iter().try_for_each(|mailbox| mailbox.signals.backlog.wait("frontend", || mailbox.wake(Haste::AtOnce)))
}

impl Mailbox {
    /// Wakes nobody.
    pub fn put(&self, mut updates: impl Iterator<Item = Update>) -> io::Result<Haste> {
        updates.try_fold(Haste::None, |haste, update| {
            self.signals.backlog.add(Instant::now());
            let own = match () {
                _ if update.is_worth_a_wake() => Haste::AtOnce,
                _ if update.has_answers() => Haste::Answers,
                _ if update.can_wait() => Haste::None,
                _ => Haste::LikeAPacket,
            };
            self.updates
                .send(update)
                .map_err(|_| io::Error::other("a thread that served players has ended"))?;
            Ok(haste.max(own))
        })
    }

    fn wake(&self, haste: Haste) -> io::Result<()> {
        let Signals { is_woken, has_answers, wants_answers, .. } = &*self.signals;
        if haste == Haste::Answers {
            has_answers.store(true, SeqCst);
        }
        if haste == Haste::AtOnce || (haste == Haste::Answers && wants_answers.load(SeqCst)) {
            self.call.make();
            self.thread.unpark();
        }
        if haste > Haste::None && !is_woken.swap(true, SeqCst) { self.waker.wake() } else { Ok(()) }
    }

    /// The frontend ends at its next turn.
    pub fn close(&mut self) -> io::Result<()> {
        self.updates = mpsc::channel().0;
        self.waker.wake()
    }
}

impl Mail {
    /// Before a rest: whether answers are to end it. Says whether such have come already.
    pub fn wake_for_answers(&self, is_wanted: bool) -> bool {
        self.signals.wants_answers.store(is_wanted, SeqCst);
        is_wanted && self.signals.has_answers.load(SeqCst)
    }

    /// Hands over all that has come. Returns whether more can.
    pub fn take(&self, mut hear: impl FnMut(Update)) -> bool {
        self.signals.is_woken.swap(false, SeqCst);
        self.signals.backlog.clear();
        self.signals.has_answers.store(false, SeqCst);
        loop {
            match self.updates.try_recv() {
                Ok(update) => hear(update),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }
}
