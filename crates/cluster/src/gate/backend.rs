//! The cluster's side of a gate. There is one in each process, however many threads serve players.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{TicketKey, Time};
use quayside_world::Tick;

use super::Out;
use super::batcher::Batcher;
use super::peers::{Own, PeerTable, Peers};
use super::sessions::SanctionFeed;
use super::view::{CrowdView, Snapshot};
use crate::control_client::ControlClient;
use crate::hails::Hails;
use crate::protocol::address::{DirectorId, GateId, MachineId};
use crate::protocol::calls::Sanctions;
use crate::protocol::control::ClusterState;
use crate::protocol::event::Verdicts;
use crate::protocol::message::{Heard, Load, SessionRequest, Subscribe};
use crate::timeouts::RENEW_ANNOUNCEMENTS_EVERY;
use crate::{Address, Event, Layout, Message, Part};

/// When an announcement seems to have been lost.
const SUBSCRIBE_AGAIN: Duration = Duration::from_millis(30);
/// A standby director is heeded if the one that last named this gate's partners has been silent for so long.
const ANOTHER_NAMES_PARTNERS_AFTER: Duration = Duration::from_secs(1);
const TELL_SERVED_EVERY: Duration = Duration::from_secs(1);

/// From the backend to every frontend. None is lost, and they come in order.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub enum Update {
    /// Each frontend takes from it what concerns its own players.
    Message(Address, Message),
    ClusterState(Arc<ClusterState>),
    Snapshot(Snapshot),
    Peers(PeerTable),
    Sanctions(Arc<Sanctions>),
    TicketKeys(Arc<[TicketKey]>),
    /// With the sanctions and keys so far, the gate may serve until then.
    BanLease(Time),
    Drain,
}

impl Update {
    /// The others can wait for a frontend's next look.
    pub fn starts_a_round(&self) -> bool {
        matches!(self, Update::Snapshot(Snapshot::Provisional(_)))
    }
}

/// How a frontend is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Not those for whom it is only the partner.
    pub players: u32,
    /// Those who have a partner have been sent every final tick up to this one.
    pub sent: Tick,
    /// How much of the time its thread has lately had no rest.
    pub busy_percent: u8,
    pub overloaded: bool,
    /// It has no players, and nothing that still needs the log.
    pub idle: bool,
    /// A ticket waits for a lease that was asked for no sooner than this.
    pub doubted: Time,
}

/// Which gate this is.
#[derive(Clone, Debug)]
pub struct Identity {
    pub id: GateId,
    pub machine: MachineId,
    /// Where players can reach it.
    pub address: String,
}

/// Follows the cluster once for all of a gate's frontends, and speaks for them in one stream of messages.
#[derive(Debug)]
pub struct Backend {
    layout: Layout,
    me: Identity,
    control: ControlClient,
    crowd: CrowdView,
    batcher: Batcher,
    peers: Peers,
    /// By whom, and when. Directors that hear different gates name different partners, so only one is heeded.
    partners_named: Option<(DirectorId, Time)>,
    hails: Hails,
    sanctions: SanctionFeed,
    frontends: Vec<Status>,
    updates: Vec<Update>,
    subscribed: Time,
    /// Since they were last told, and when they next are.
    served: (Verdicts, Time),
    draining: bool,
}

impl Backend {
    pub fn new(layout: Layout, me: Identity, frontends: usize) -> Backend {
        Backend {
            layout,
            control: ControlClient::new(layout, me.id.index()).with_cues(),
            me,
            peers: Peers::default(),
            partners_named: None,
            hails: Hails::default(),
            sanctions: SanctionFeed::default(),
            crowd: CrowdView::default(),
            batcher: Batcher::default(),
            frontends: vec![Status::default(); frontends],
            updates: Vec::new(),
            subscribed: Time::default(),
            served: Default::default(),
            draining: false,
        }
    }

    /// Each goes to every frontend.
    pub fn updates(&mut self) -> impl ExactSizeIterator<Item = Update> {
        self.updates.drain(..)
    }

    /// Takes what the `nth` frontend has `said`.
    pub fn hear_frontend(&mut self, now: Time, nth: usize, status: Status, said: &mut Out, out: &mut Out) {
        let was_overloaded = self.is_overloaded();
        self.frontends[nth] = status;
        self.sanctions.ask_since(now, status.doubted);
        if self.is_overloaded() != was_overloaded {
            out.note(Event::Strained(!was_overloaded));
        }
        let schedule = self.control.cluster_state().map(|cluster_state| cluster_state.schedule);
        for (to, message) in said.messages.drain(..) {
            if matches!(message, Message::Submit(_) | Message::SessionRequest(_)) {
                self.hails.call(now, to);
            }
            match (message, schedule) {
                (Message::Submit(submit), Some(schedule)) => self.batcher.add(now, to, submit, schedule),
                (Message::SessionRequest(session_request), _) => {
                    out.send(to, SessionRequest { thread: nth as u8, ..session_request })
                }
                (Message::Heard(heard), _) => out.send(to, Heard { thread: nth as u8, ..heard }),
                (seated @ Message::SpectatorSeated(_), _) => self.updates.push(Update::Message(to, seated)),
                (other, _) => out.send(to, other),
            }
        }
        for event in said.events.drain(..) {
            match event {
                Event::Served { verdicts, .. } => self.served.0.add(verdicts),
                other => out.note(other),
            }
        }
    }

    /// Does the part of a wake that is urgent and cheap, so that it need not wait for the crowd to be indexed.
    pub fn hurry(&mut self, now: Time, out: &mut Out) {
        self.batcher.wake(now, out);
        self.wake_peers(now, out);
    }

    fn wake_peers(&mut self, now: Time, out: &mut Out) {
        let Some(cluster_state) = self.control.cluster_state() else { return };
        let own = Own {
            sent: self.frontends.iter().map(|frontend| frontend.sent).min().unwrap_or_default(),
            overloaded: self.is_overloaded(),
            address: Some(self.me.address.as_str()).filter(|_| !self.draining),
        };
        self.updates.extend(self.peers.wake(now, cluster_state.schedule, own, out).map(Update::Peers));
    }

    pub fn players(&self) -> u32 {
        self.frontends.iter().map(|frontend| frontend.players).sum()
    }

    /// Whether it is thinning provisional updates and refusing joins, because it cannot keep up (P9).
    pub fn is_overloaded(&self) -> bool {
        self.frontends.iter().any(|frontend| frontend.overloaded)
    }

    fn load(&self) -> Load {
        let busiest = self.frontends.iter().map(|frontend| frontend.busy_percent).max().unwrap_or(0);
        // An overloaded gate sends half of its frames. If it would now have time for all, the overload is ending, and
        // the gate will recover sooner than its players could move elsewhere.
        let busy_percent = busiest.saturating_mul(1 + u8::from(self.is_overloaded())).min(100);
        let (machine, players_a_thread) = (self.me.machine, self.players() / self.frontends.len() as u32);
        Load {
            machine,
            busy_percent,
            overloaded: self.is_overloaded(),
            players_a_thread,
            address: (!self.draining).then(|| self.me.address.clone()),
        }
    }

    fn next_subscribe(&self) -> Time {
        self.subscribed + if self.crowd.has_gap() { SUBSCRIBE_AGAIN } else { RENEW_ANNOUNCEMENTS_EVERY }
    }
}

impl Part for Backend {
    type Job = Infallible;
    type Done = Infallible;

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Out) {
        self.hails.hear(from);
        match (from, message) {
            (_, Message::HailReply(_)) => {}
            (Address::Sim(node), Message::Scene(scene)) => {
                if let Some(cluster_state) = self.control.cluster_state() {
                    self.crowd.hear_scene(now, node, scene, &cluster_state.assignment, out);
                }
            }
            (_, Message::Announcement(announcement)) => {
                if self.crowd.hear_announcement(now, &announcement) {
                    out.note(Event::HeardFinal { tick: announcement.tick, digest: announcement.digest });
                    self.peers.hear_final(now, announcement.tick);
                    self.updates.push(Update::Message(from, announcement.into()));
                }
            }
            (_, Message::ControlUpdate(control_update)) => {
                let known = self.control.cluster_state().map(|cluster_state| cluster_state.version);
                let known_cues = self.control.cues().map(|cues| cues.version);
                self.control.hear(from, control_update.clone());
                let cues = self.control.cues().filter(|cues| Some(cues.version) != known_cues);
                self.updates.extend(cues.map(|cues| Update::Snapshot(Snapshot::Cues(cues.clone()))));
                let news =
                    self.control.cluster_state().filter(|cluster_state| Some(cluster_state.version) != known);
                news.inspect(|cluster_state| self.sanctions.expect(cluster_state.admission.sanctions));
                let keys =
                    news.and_then(|it| self.sanctions.hear_keys(it.version, &it.admission.ticket_keys));
                self.updates.extend(keys.map(Update::TicketKeys));
                self.updates.extend(news.cloned().map(Update::ClusterState));
                self.updates.push(Update::Message(from, control_update.into()));
            }
            (Address::Gate(gate), Message::GateHeartbeat(heartbeat)) => {
                self.peers.hear_heartbeat(now, gate, heartbeat)
            }
            (_, Message::Sanctions(news)) => {
                self.updates.extend(self.sanctions.hear(news).map(Update::Sanctions))
            }
            (_, Message::LogPosition(position)) => {
                let keys = self.sanctions.hear_keys(position.version, &position.ticket_keys);
                self.updates.extend(keys.map(Update::TicketKeys));
                let lease = self.sanctions.hear_position(&position, self.layout);
                self.updates.extend(lease.map(Update::BanLease));
            }
            (Address::Director(director), Message::Partners(partners)) => {
                let leads = self.control.cluster_state().is_some_and(|it| it.director == director);
                let is_heeded = |(last, at)| last == director || now.since(at) > ANOTHER_NAMES_PARTNERS_AFTER;
                if leads || self.partners_named.is_none_or(is_heeded) {
                    self.partners_named = Some((director, now));
                    self.peers.set_regulars(partners.gates);
                }
            }
            (_, Message::Relief(relief)) => {
                self.peers.expect_movers(now, &relief);
                self.wake_peers(now, out);
                self.updates.push(Update::Message(from, relief.into()));
            }
            (_, other) => self.updates.push(Update::Message(from, other)),
        }
    }

    fn finish(&mut self, _: Time, done: Infallible, _: &mut Out) {
        match done {}
    }

    fn wake(&mut self, now: Time, out: &mut Out) {
        self.hurry(now, out);
        self.control.wake(now, out);
        self.hails.wake(now, out);
        self.sanctions.wake(now, self.layout, out);
        if now >= self.next_subscribe() {
            self.subscribed = now;
            let subscribe = Subscribe { next: self.crowd.awaited(), load: self.load() };
            self.layout.directors().for_each(|director| out.send(director, subscribe.clone()));
        }
        if now >= self.served.1 {
            let (verdicts, _) =
                std::mem::replace(&mut self.served, (Verdicts::default(), now + TELL_SERVED_EVERY));
            out.note(Event::Served { players: self.players(), verdicts });
            out.note(Event::Assembled { tick: self.crowd.assembled() });
        }
        let overloaded = self.is_overloaded();
        if let Some(cluster_state) = self.control.cluster_state() {
            let publish = |snapshot| self.updates.push(Update::Snapshot(snapshot));
            if let Some(tick) = self.crowd.wake(now, cluster_state, overloaded, out, publish) {
                self.peers.note_passed_over(now, tick);
            }
        }
    }

    fn next_wake(&self) -> Time {
        let crowd = self
            .control
            .cluster_state()
            .map(|cluster_state| self.crowd.next_wake(cluster_state, self.is_overloaded()));
        let own = [
            self.batcher.next_wake(),
            self.control.next_wake(),
            self.hails.next_wake(),
            self.sanctions.next_wake(),
            self.next_subscribe(),
            self.served.1,
        ];
        own.into_iter().chain(crowd).chain(crowd.map(|_| self.peers.next_wake())).min().expect("never empty")
    }

    fn drain(&mut self) {
        if !std::mem::replace(&mut self.draining, true) {
            self.updates.push(Update::Drain);
        }
    }

    fn is_drained(&self) -> bool {
        self.frontends.iter().all(|frontend| frontend.idle)
    }
}
