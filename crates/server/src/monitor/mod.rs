//! How a part looks from outside: its health, its readiness, its metrics and its status.
//!
//! All of it is worked out from the part's events, and served from another thread, so that a part that
//! hangs is reported as hung. It is also where the console looks, and where an operator's calls come in.

pub mod access;
mod ask;
mod glimpses;
mod http;
mod listener;
mod metrics;
mod vitals;

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use mio::Waker;
use quayside_cluster::control::Proposal;
use quayside_cluster::permissions::Denial;
use quayside_cluster::{Address, Event, Message};
use quayside_wire::Time;

pub use self::ask::{Refused, ask, ask_status, call};
pub use self::glimpses::Diary;
use self::glimpses::Glimpses;
use self::metrics::Metrics;
pub use self::vitals::Status;
use self::vitals::Vitals;
use crate::{Launch, keys};

const MOST_CALLS_WAITING: usize = 16;

/// What an operator asks of a part.
#[derive(Clone, Debug)]
pub(crate) enum Call {
    /// Hand the work over, and stay.
    Drain,
    /// Hand the work over, and end.
    Leave,
    Propose(Proposal),
}

#[derive(Clone)]
pub(crate) struct Monitor {
    me: Address,
    calls: SyncSender<Call>,
    waker: Arc<Waker>,
    vitals: Arc<Mutex<Vitals>>,
    pub metrics: Metrics,
}

impl Monitor {
    /// Serves at the part's `monitor` address, if it has one. Each call wakes the part's loop.
    pub fn open(
        Launch { config, me, .. }: &Launch,
        waker: Arc<Waker>,
    ) -> anyhow::Result<(Monitor, Receiver<Call>)> {
        let (calls, called) = mpsc::sync_channel(MOST_CALLS_WAITING);
        let monitor = Monitor { me: *me, calls, waker, vitals: Arc::default(), metrics: Metrics::default() };
        monitor.vitals().status.unproven = matches!(me, Address::Log(..));
        if let Some(address) = &config.post(*me)?.monitor {
            let listener = crate::mesh::listen(address, &format!("parts.{me}.monitor"))?;
            let mut routes = http::Routes::new(monitor.clone(), keys::operator_verifier(config)?)?;
            std::thread::Builder::new().name("monitor".into()).spawn(move || {
                if let Err(error) = listener::serve(listener, |request| routes.respond(&request)) {
                    tracing::error!("the monitor has stopped: {error}");
                }
            })?;
        }
        Ok((monitor, called))
    }

    /// Call it with every message that the part receives.
    pub fn overhear(&self, message: &Message) {
        self.metrics.messages_received.inc();
        if Glimpses::cares_for(self.me, message) {
            self.vitals().glimpses.overhear(message);
        }
    }

    /// Logs ever fewer of them, so that a flood cannot fill the disk.
    pub fn note_denial(&self, from: Address, denial: Denial) {
        let count = self.metrics.messages_denied.inc() + 1;
        if count.is_power_of_two() {
            tracing::warn!(%from, count, "dropped a message: {denial}");
        }
    }

    /// The part's loop has turned, and this is what it told.
    pub fn turn(&self, now: Option<Time>, draining: bool, events: &[Event]) {
        let mut vitals = self.vitals();
        vitals.turned = Some((Instant::now(), now));
        vitals.status.ready = now.is_some() && !draining;
        vitals.status.draining = draining;
        for event in events {
            vitals.glimpses.note(now.unwrap_or_default(), event);
            let lag = vitals.note(now.unwrap_or_default(), event);
            self.metrics.count(event, lag);
        }
    }

    fn status(&self) -> Status {
        self.vitals().status()
    }

    fn diary(&self, after: Time) -> Diary {
        let vitals = self.vitals();
        Diary { status: vitals.status(), now: vitals.now(), events: vitals.glimpses.events_after(after) }
    }

    /// The part's loop takes this lock too, so `look` must only copy pointers.
    fn glimpse<T>(&self, look: impl FnOnce(&Glimpses) -> T) -> T {
        look(&self.vitals().glimpses)
    }

    fn pass_on(&self, call: Call) -> bool {
        self.calls.try_send(call).is_ok() && self.waker.wake().is_ok()
    }

    fn vitals(&self) -> MutexGuard<'_, Vitals> {
        self.vitals.lock().expect("no holder panics")
    }
}
