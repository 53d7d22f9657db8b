//! How a part looks from outside: its health, its readiness, its metrics and its status.
//!
//! All of it is worked out from the part's events, and served from another thread, so that a part that
//! hangs is reported as hung. It is also where the console looks, and where an operator's calls come in.

mod console_cache;
mod machine;
mod metrics;
mod silence;
mod touch;
mod usage;
mod vitals;

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use mio::Waker;
use quayside_cluster::permissions::Denial;
use quayside_cluster::protocol::address::{ArchiveId, Group};
use quayside_cluster::protocol::calls;
use quayside_cluster::protocol::message::{AskFeed, Stored, WallOffset};
use quayside_cluster::{Address, Event, Message};
use quayside_host::config::{Moves, Sharing, StorePlace};
use quayside_host::disk_watch::{DiskTimer, Watched};
use quayside_host::keys::certificate;
use quayside_host::timings::Timings;
use quayside_host::{Launch, keys};
use quayside_store::archive::{Pruning, StoredLinks};
use quayside_store::feed::Desk;
use quayside_wire::Time;

use self::console_cache::ConsoleCache;
pub use self::console_cache::StatusReport;
pub use self::machine::Machine;
use self::metrics::Metrics;
pub use self::metrics::OPEN_METRICS;
use self::silence::Silences;
use self::touch::Connectivity;
pub(crate) use self::touch::OUT_OF_TOUCH;
pub use self::usage::Usage;
pub use self::vitals::Status;
use self::vitals::Vitals;
#[cfg(test)]
pub(crate) use self::vitals::tests::control_update;
use crate::api::{FeedRelay, Relay};
use crate::last_ticks::Hearing;
use crate::whereabouts::Whereabouts;

/// An operator's claim on a part ends by itself, in case they never come back.
pub(crate) const CLAIM_LASTS: Duration = Duration::from_secs(30);
const MOST_CALLS_WAITING: usize = 256;
/// Clocks that are further apart than this are complained of.
const CLOCKS_APART_US: i64 = 60_000_000;

/// What an operator asks of a part.
#[derive(Clone, Debug)]
pub(crate) enum Call {
    /// Hand the work over, and stay.
    Drain,
    /// Hand the work over, and end.
    Leave,
    /// For a director to send to the log.
    Relay(calls::CallAttempt),
    /// A request for the feed, or its answer.
    Send(Address, Box<Message>),
}

/// The way from the monitor's threads to the part's loop.
#[derive(Clone)]
pub(crate) struct Calls {
    pub queue: SyncSender<Call>,
    pub waker: Arc<Waker>,
}

impl Calls {
    pub fn pass_on(&self, call: Call) {
        // Relayed calls are sent again, and leave room for the others unless the loop hangs.
        if self.queue.try_send(call).is_ok() {
            let _ = self.waker.wake();
        }
    }
}

#[derive(Clone)]
pub(crate) struct Monitor {
    pub me: Address,
    pub calls: Calls,
    /// A director's.
    pub relay: Option<Arc<Relay>>,
    pub feed_relay: Option<Arc<FeedRelay>>,
    /// An archive's.
    pub links: Option<StoredLinks>,
    feed_desk: Option<Desk>,
    vitals: Arc<Mutex<Vitals>>,
    whereabouts: Arc<Mutex<Whereabouts>>,
    silences: Arc<Mutex<Silences>>,
    hearing: Arc<Mutex<Hearing>>,
    pub metrics: Metrics,
}

impl Monitor {
    /// Each call wakes the part's loop.
    pub fn open(
        launch @ Launch { config, me, data, build, .. }: &Launch,
        waker: Arc<Waker>,
    ) -> anyhow::Result<(Monitor, Receiver<Call>)> {
        let (queue, called) = mpsc::sync_channel(MOST_CALLS_WAITING);
        let links = matches!(me, Address::Archive(_)).then(|| StoredLinks::of(data));
        let monitor = Monitor { links, ..Monitor::new(*me, Calls { queue, waker }) };
        let monitor = monitor.with_feed(config)?;
        *monitor.silences() = Silences::new(Instant::now(), *me, config.layout);
        monitor.vitals().touch = matches!(me, Address::Gate(_)).then(Connectivity::default);
        // One that cannot be read keeps the gate from starting, with a better message.
        monitor.vitals().certificate_ends =
            certificate::ends(config).filter(|_| matches!(me, Address::Gate(_)));
        if matches!(me, Address::Gate(_) | Address::Log(Group::Control, _)) {
            let (key, mut vitals) = (keys::public_ticket_key(config).ok(), monitor.vitals());
            (vitals.status.ticket_key, vitals.status.ticket_key_in_file) = (key.clone(), key);
        }
        monitor.vitals().status.unproven = matches!(me, Address::Log(..));
        if let Address::Archive(id) = *me {
            if Sharing::of(config, &StorePlace::of(config)?) == Sharing::Scattered {
                let others = (0..config.layout.archives).map(ArchiveId).filter(|&other| other != id);
                monitor.vitals().status.copy_awaits = others.collect();
            }
            monitor.vitals().broadcast.clone_from(&config.broadcast);
        }
        monitor.vitals().status.build = build.to_string();
        monitor.vitals().status.started = quayside_host::clock::wall_time();
        let vitals = Arc::downgrade(&monitor.vitals);
        machine::watch(launch, move |machine| {
            let Some(vitals) = vitals.upgrade() else { return false };
            vitals.lock().expect("no holder panics").status.machine = machine;
            true
        })?;
        let post = config.post(*me)?;
        monitor.vitals().status.usage.computer = Some(crate::effort::computer(post.host())?);
        Ok((monitor, called))
    }

    pub fn new(me: Address, calls: Calls) -> Monitor {
        let to_the_loop = calls.clone();
        let relay = Relay::new(move |call| to_the_loop.pass_on(Call::Relay(call)));
        let relay = matches!(me, Address::Director(_)).then(|| relay.into());
        Monitor {
            me,
            calls,
            relay,
            feed_relay: None,
            links: None,
            feed_desk: None,
            vitals: Arc::default(),
            whereabouts: Arc::default(),
            silences: Arc::default(),
            hearing: Arc::default(),
            metrics: Metrics::default(),
        }
    }

    fn with_feed(mut self, config: &quayside_host::Config) -> anyhow::Result<Monitor> {
        let (calls, monitor) = (self.calls.clone(), self.clone());
        let send = move |to, message: Message| calls.pass_on(Call::Send(to, message.into()));
        let stored = move || monitor.with_console_cache(|it| it.cluster_state.as_deref().map(Stored::of));
        match self.me {
            Address::Archive(_) => {
                self.feed_desk = Some(Desk::open(config, move |to, page| send(to, page.into()))?)
            }
            Address::Director(_) => {
                let ask = move |to, ask: AskFeed| send(to, ask.into());
                self.feed_relay =
                    Some(FeedRelay::new(config.layout.archives().collect(), ask, stored).into());
            }
            _ => {}
        }
        Ok(self)
    }

    /// Call it with every message that the part receives.
    pub fn overhear(&self, from: Address, message: &Message) {
        self.keep_in_touch(from, message);
        if matches!(message, Message::TellTime(_)) {
            self.vitals().answered = Some(Instant::now());
        }
        if matches!(message, Message::AskTime(_)) {
            self.silences().hear(Instant::now(), from);
        }
        if matches!(message, Message::PeerEnvelope(_)) {
            self.hearing().hear(Instant::now(), from);
        }
        if matches!(message, Message::Going(_)) {
            self.hearing().hear_going(Instant::now(), from);
        }
        self.metrics.messages_received.inc();
        match (message, &self.relay) {
            (Message::CallReply(reply), Some(relay)) => relay.hear(reply),
            (Message::Unconfirmed(reply), Some(relay)) => relay.hear_unconfirmed(reply),
            (Message::AskFeed(ask), _) => self.feed_desk.iter().for_each(|desk| desk.hear(from, ask)),
            (Message::FeedPage(page), _) => self.feed_relay.iter().for_each(|relay| relay.hear(from, page)),
            _ => {}
        }
        if ConsoleCache::cares_for(self.me, message) {
            self.vitals().console_cache.overhear(message);
        }
    }

    pub fn note_round_trip(&self, peer: Address, took: Duration) {
        let first = || Timings::counted_in(self.metrics.round_trips_to(peer));
        self.vitals().round_trips.entry(peer).or_insert_with(first).note(took);
    }

    /// Logs ever fewer of them, so that a flood cannot fill the disk.
    pub fn note_denial(&self, from: Address, denial: Denial) {
        let count = self.metrics.messages_denied.inc() + 1;
        if count.is_power_of_two() {
            tracing::warn!(%from, count, "dropped a message: {denial}");
        }
    }

    /// Call it with all that the part is about to send.
    pub fn oversee(&self, messages: &[(Address, Message)]) {
        for (to, message) in messages {
            self.keep_in_touch(*to, message);
            // Every director is sent the same.
            if *to == Address::Director(Default::default()) && Usage::cares_for(message) {
                let mut vitals = self.vitals();
                vitals.status.usage.note(message);
                vitals.usage_told = Some(Instant::now());
            }
        }
    }

    fn keep_in_touch(&self, peer: Address, message: &Message) {
        if matches!(self.me, Address::Gate(_)) && Connectivity::cares_for(message) {
            self.vitals().touch.iter_mut().for_each(|touch| touch.note(Instant::now(), peer, message));
        }
    }

    /// Complains, once, when the venue's clock, the timekeepers' wall clocks and this machine's come apart.
    pub fn compare_clocks(&self, venue: Option<Time>, timekeepers: WallOffset, own: Time) {
        let Some(venue) = venue else { return };
        let own_ahead = (own.0 as i64 - venue.0 as i64).saturating_sub(timekeepers.micros);
        let apart = [timekeepers.micros, own_ahead].map(|micros| micros.abs() > CLOCKS_APART_US);
        let mut vitals = self.vitals();
        vitals.wall_offset = timekeepers;
        let were_apart = std::mem::replace(&mut vitals.clocks_apart, apart);
        drop(vitals);
        if apart[0] && !were_apart[0] {
            tracing::error!(
                ahead_s = timekeepers.micros / 1_000_000,
                "the control replicas' wall clocks are far from the venue's clock: they are wrong, or were at the \
                 cold start. Tickets are judged by them, so see that they are right now"
            );
        }
        if apart[1] && !were_apart[1] {
            let ahead_s = own_ahead / 1_000_000;
            tracing::error!(ahead_s, "this machine's wall clock is far from the control replicas'");
        }
    }

    /// The part's loop has turned, and this is what it told.
    pub fn turn(&self, now: Option<Time>, draining: bool, events: &[Event]) {
        self.relay.iter().for_each(|relay| relay.set_clock(now));
        let mut vitals = self.vitals();
        let cluster = vitals.console_cache.cluster_state.as_ref().map(|it| it.lineage.cluster);
        self.relay.iter().for_each(|relay| relay.set_cluster(cluster));
        let numbering = vitals.console_cache.cluster_state.as_ref().and_then(|it| it.admission.numbering);
        self.relay.iter().for_each(|relay| relay.set_numbering(numbering));
        if let Some((relay, state)) = self.relay.as_ref().zip(vitals.console_cache.cluster_state.as_ref()) {
            relay.set_archived(state.archived);
        }
        vitals.turned = Some((Instant::now(), now));
        vitals.status.ready = now.is_some() && !draining;
        vitals.status.draining = draining;
        if draining {
            let ended = std::mem::take(&mut vitals.claims_until_draining).min(vitals.claims.len());
            vitals.claims.drain(..ended);
        }
        for event in events {
            if let Event::Judges(verdicts) = event {
                self.whereabouts().report.verdicts.clone_from(verdicts);
            }
            vitals.console_cache.note(now.unwrap_or_default(), event);
            let lag = vitals.note(now.unwrap_or_default(), event);
            self.metrics.count(event, lag);
        }
    }

    /// For a worker whose every job is for the part's own disk.
    pub fn watch_disk<W>(&self, worker: W) -> Watched<W> {
        self.vitals().disk.watch(worker)
    }

    /// For a worker that has other jobs too.
    pub fn disk_timer(&self) -> DiskTimer {
        self.vitals().disk.timer()
    }

    pub fn note_editions(&self, editions: &keys::Editions) {
        self.vitals().status.editions = editions.by_name();
    }

    pub fn note_pruning(&self, pruning: Pruning) {
        self.vitals().status.pruning = pruning;
    }

    pub fn note_moves(&self, moves: Moves) {
        self.whereabouts().moves = moves;
    }

    pub fn whereabouts(&self) -> MutexGuard<'_, Whereabouts> {
        self.whereabouts.lock().expect("no holder panics")
    }

    pub(crate) fn hearing(&self) -> MutexGuard<'_, Hearing> {
        self.hearing.lock().expect("no holder panics")
    }

    pub fn silences(&self) -> MutexGuard<'_, Silences> {
        self.silences.lock().expect("no holder panics")
    }

    /// Of a thread that the part's loop does not wait for.
    pub fn note_held_thread(&self, is_held: bool) {
        self.vitals().has_held_thread = is_held;
    }

    pub fn note_leaving(&self) {
        self.vitals().status.going = true;
    }

    pub fn claim(&self) {
        let (mut vitals, now) = (self.vitals(), Instant::now());
        vitals.claims.retain(|&ends| now < ends);
        vitals.claims.push_back(now + CLAIM_LASTS);
    }

    /// The oldest goes, so that every other operator's lasts at least as long as they think.
    pub fn release(&self) {
        self.vitals().claims.pop_front();
    }

    /// Until then, nothing but the claim keeps another operator from counting on this part.
    pub fn release_once_draining(&self) {
        self.vitals().claims_until_draining += 1;
    }

    pub fn status(&self) -> Status {
        self.vitals().status()
    }

    pub fn status_report(&self, after: Time) -> StatusReport {
        let vitals = self.vitals();
        StatusReport {
            status: vitals.status(),
            now: vitals.now(),
            events: vitals.console_cache.events_after(after),
        }
    }

    /// The part's loop takes this lock too, so `look` must only copy pointers.
    pub fn with_console_cache<T>(&self, look: impl FnOnce(&ConsoleCache) -> T) -> T {
        look(&self.vitals().console_cache)
    }

    pub fn vitals(&self) -> MutexGuard<'_, Vitals> {
        self.vitals.lock().expect("no holder panics")
    }
}
