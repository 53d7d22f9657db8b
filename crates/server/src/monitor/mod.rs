//! How a part looks from outside: its health, its readiness, its metrics and its status.
//!
//! All of it is worked out from the part's events, and served from another thread, so that a part that
//! hangs is reported as hung. It is also where the console looks, and where an operator's calls come in.

mod ask;
mod glimpses;
mod http;
mod metrics;

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use mio::Waker;
use quayside_cluster::control::{LotId, Proposal};
use quayside_cluster::{Address, Event, Message};
use quayside_wire::{Schedule, Time};
use quayside_world::Tick;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

pub use self::ask::{Refused, ask, ask_status};
pub use self::glimpses::Diary;
use self::glimpses::Glimpses;
use self::metrics::Metrics;
use crate::{Launch, keys};

/// An idle part's loop turns once a second.
const HUNG_AFTER: Duration = Duration::from_secs(3);
/// How far back "lately" goes.
const LATELY: Duration = Duration::from_secs(5);
const MOST_CALLS_WAITING: usize = 16;
const OWNING_LASTS: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Its loop turns.
    pub healthy: bool,
    /// It is healthy, has the venue's time, has not been asked to leave, and is not `unproven`.
    pub ready: bool,
    /// For a log replica: it has not yet shown, since it started, that its disk lacks nothing. Until it has, no
    /// other disk of its group may be replaced.
    pub unproven: bool,
    /// It has been asked to hand its work over.
    pub draining: bool,
    /// It leads its Raft group, or places the islands.
    pub leads: bool,
    /// The last that it sealed, stepped, announced or heard to be final, whichever is its job.
    pub tick: Option<Tick>,
    /// For a director or a gate: the worst finality lag of the last few seconds, counting the tick that it
    /// is still waiting for.
    pub worst_lag_ms: Option<f64>,
    /// For a sim node: the bodies that it owns.
    pub bodies: u32,
    /// For a gate: the players that it serves.
    pub players: u32,
    /// For a gate: it cannot keep up, so it thins its frames and refuses joins.
    pub strained: bool,
    /// Why finality has stopped, if this part raised the alarm.
    pub alarm: Option<String>,
    /// Used by its process so far.
    pub cpu_s: f64,
}

/// What an operator asks of a part.
#[derive(Clone, Debug)]
pub(crate) enum Call {
    /// Hand the work over, and stay.
    Drain,
    /// Hand the work over, and end.
    Leave,
    Propose(Proposal),
}

#[derive(Default)]
struct Vitals {
    glimpses: Glimpses,
    status: Status,
    turned: Option<(Instant, Option<Time>)>,
    schedule: Option<Schedule>,
    /// When each recent tick became final, and its lag.
    lags: VecDeque<(Time, Duration)>,
    /// Each lot's bodies, and when it was last stepped as its owner.
    owned: BTreeMap<LotId, (u32, Time)>,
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
            let listener = crate::mesh::listen_blocking(address, &format!("parts.{me}.monitor"))?;
            let (token, monitor) = (keys::operator_token(config)?, monitor.clone());
            std::thread::Builder::new()
                .name("monitor".into())
                .spawn(move || http::serve(&listener, &token, &monitor))?;
        }
        Ok((monitor, called))
    }

    /// Lag is counted from the schedule, which comes to the part in the control group's notices.
    pub fn overhear(&self, message: &Message) {
        self.metrics.messages_received.inc();
        if Glimpses::cares_for(self.me, message) {
            self.vitals().glimpses.overhear(message);
        }
        if let Message::Bulletin(bulletin) = message
            && let Some(notice) = &bulletin.notice
        {
            let schedule = &mut self.vitals().schedule;
            *schedule =
                schedule.filter(|known| known.starts > notice.schedule.starts).or(Some(notice.schedule));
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

impl Vitals {
    /// Returns the finality lag, if the event is a tick becoming final.
    fn note(&mut self, now: Time, event: &Event) -> Option<Duration> {
        match *event {
            Event::Leads(leads) => self.status.leads = leads,
            Event::Trusted => self.status.unproven = false,
            Event::Served { players, .. } => self.status.players = players,
            Event::Strained(strained) => self.status.strained = strained,
            Event::Sealed { tick, .. } => self.status.tick = Some(tick),
            Event::Stepped { tick, lot, bodies, owner, .. } => {
                self.status.tick = Some(tick);
                self.owned.insert(lot, (if owner { bodies } else { 0 }, now));
            }
            Event::Alarm { ref what, .. } => self.status.alarm = Some(what.clone()),
            Event::Announced { tick, .. } | Event::HeardFinal { tick, .. } => {
                self.status.tick = Some(tick);
                let lag = now.since(self.schedule?.start_of(tick));
                while self.lags.pop_front_if(|(at, _)| now.since(*at) > LATELY).is_some() {}
                self.lags.push_back((now, lag));
                return Some(lag);
            }
            _ => {}
        }
        None
    }

    fn now(&self) -> Time {
        self.turned.map_or(Time::default(), |(turned, time)| time.unwrap_or_default() + turned.elapsed())
    }

    fn status(&self) -> Status {
        let Some((turned, _)) = self.turned else { return self.status.clone() };
        let (healthy, now) = (turned.elapsed() < HUNG_AFTER, self.now());
        let awaited = self
            .schedule
            .zip(self.status.tick)
            .map(|(schedule, tick)| now.since(schedule.start_of(tick + 1)));
        let worst =
            self.lags.iter().map(|&(_, lag)| lag).max().map(|worst| worst.max(awaited.unwrap_or_default()));
        let owned = self.owned.values().filter(|(_, at)| now.since(*at) < OWNING_LASTS);
        Status {
            healthy,
            cpu_s: Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))
                .unwrap_or_default()
                .as_secs_f64(),
            ready: healthy && self.status.ready && !self.status.unproven,
            worst_lag_ms: worst.map(|worst| worst.as_micros() as f64 / 1000.0),
            bodies: owned.map(|(bodies, _)| bodies).sum(),
            ..self.status.clone()
        }
    }
}
