//! Keeps any part up to date with the control group.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use crate::detour::Detour;
use crate::protocol::address::{Group, ReplicaId};
use crate::protocol::control::{ClusterState, Proposal};
use crate::protocol::cue_sheet::CueSheet;
use crate::protocol::message::{ControlUpdate, NotLeader, PullControl, Receipt};
use crate::protocol::tick_events::TickEvents;
use crate::timeouts::SEAL_EVENTS_AFTER;
use crate::{Address, Layout, Message, Outbox};

/// The control group seals every tick, so a replica that is silent for two is passed over.
const TICK_EVENTS_PATIENCE: Duration = Duration::from_millis(60);
/// The cluster state seldom changes, so silence means little. This bounds how stale a dead replica can leave us.
const CLUSTER_STATE_PATIENCE: Duration = Duration::from_millis(150);
/// For one whom nobody is waiting for. The cluster state changes each second, and a replica keeps a pull as long.
const DORMANT_PATIENCE: Duration = Duration::from_millis(1000);
/// A replica can be steadily behind, and never silent. If its news leaves the next tick's events this long overdue,
/// another replica is asked too. One that is up to date has two ticks more by then.
const BEHIND_BY: Duration = Duration::from_millis(40);
const ASK_ANOTHER_EVERY: Duration = Duration::from_millis(100);

/// Follows the cluster state, and on request a run of consecutive tick events.
#[derive(Debug)]
pub struct ControlClient {
    layout: Layout,
    replica: ReplicaId,
    leader: ReplicaId,
    /// If this part has anything to say to the leader.
    detour: Option<Detour>,
    cluster_state: Option<Arc<ClusterState>>,
    /// If it is wanted.
    cues: Option<Arc<CueSheet>>,
    /// The tick of `tick_events[0]`, if tick events are wanted.
    first: Option<Tick>,
    tick_events: VecDeque<Arc<TickEvents>>,
    /// Of the last entry that this part may have acted on.
    receipt: Option<Receipt>,
    /// When the pull that is out will be given up, if one is.
    overdue: Option<Time>,
    cluster_state_patience: Duration,
    /// The other replica that was last asked because this one seemed behind, and when.
    rival: Option<(ReplicaId, Time)>,
}

impl ControlClient {
    /// `spread` is any number that differs among askers, so that they do not all ask one replica.
    pub fn new(layout: Layout, spread: usize) -> ControlClient {
        let replica = ReplicaId((spread % usize::from(layout.replicas)) as u8);
        let tick_events = VecDeque::new();
        ControlClient {
            layout,
            replica,
            leader: replica,
            detour: None,
            cluster_state: None,
            cues: None,
            first: None,
            tick_events,
            receipt: None,
            overdue: None,
            cluster_state_patience: CLUSTER_STATE_PATIENCE,
            rival: None,
        }
    }

    pub fn cluster_state(&self) -> Option<&Arc<ClusterState>> {
        self.cluster_state.as_ref()
    }

    pub fn receipt(&self) -> Option<Receipt> {
        self.receipt
    }

    /// Also follows the cue sheet.
    pub fn with_cues(self) -> ControlClient {
        ControlClient { cues: Some(Arc::default()), ..self }
    }

    /// Also keeps a way open to the leader. It must then be shown every message, with [`ControlClient::overhear`].
    pub fn with_detour(self) -> ControlClient {
        ControlClient { detour: Some(Detour::default()), ..self }
    }

    /// Notes who leads, and which replicas answer.
    pub fn overhear(&mut self, now: Time, from: Address, message: &Message) {
        let (Address::Log(Group::Control, from), Some(detour)) = (from, &mut self.detour) else { return };
        match message {
            Message::HailReply(reply) => {
                self.leader = reply.leader.unwrap_or(self.leader);
                // One that has no leader is not the leader.
                reply.leader.inspect(|&leader| detour.hear(now, from, leader));
            }
            // So a gate, which asks that of every replica anyway, need not hail.
            Message::LogPosition(it) if it.replica == from && from == self.leader => {
                detour.hear(now, from, from)
            }
            Message::NotLeader(hint) => self.leader = hint.leader.unwrap_or(self.leader),
            _ => {}
        }
    }

    /// The follower that is to get a copy of whatever is sent to the leader alone, while that does not answer.
    pub fn detour(&self) -> Option<Address> {
        Some(Address::Log(Group::Control, self.detour.as_ref()?.way()?))
    }

    pub fn cues(&self) -> Option<&Arc<CueSheet>> {
        self.cues.as_ref()
    }

    pub fn tick_events(&self, tick: Tick) -> Option<&Arc<TickEvents>> {
        self.tick_events.get(tick.0.checked_sub(self.first?.0)? as usize)
    }

    pub fn last_tick_events(&self) -> Option<Tick> {
        self.awaited().map(|awaited| awaited - 1)
    }

    pub fn latest_tick_events(&self) -> Option<&Arc<TickEvents>> {
        self.tick_events.back()
    }

    /// Holds the events of `first` and every later tick, or none. Call it again to forget the oldest.
    pub fn keep_from(&mut self, first: Option<Tick>) {
        let awaited = self.awaited();
        match (self.first, first) {
            (Some(old), Some(new)) if old <= new => {
                self.tick_events.drain(..self.tick_events.len().min(new.since(old) as usize));
            }
            _ => self.tick_events.clear(),
        }
        self.first = first;
        if self.awaited() != awaited {
            self.overdue = None;
        }
    }

    /// A dormant part hears news as soon as ever, but is slow to pass over a replica that has died.
    pub fn set_dormant(&mut self, dormant: bool) {
        self.cluster_state_patience = if dormant { DORMANT_PATIENCE } else { CLUSTER_STATE_PATIENCE };
    }

    pub fn hear(&mut self, from: Address, control_update: ControlUpdate) {
        if let Some(new) = control_update.receipt {
            let stays = |old: &Receipt| !new.entry.may_replace(old.entry, control_update.found);
            self.receipt = self.receipt.filter(stays).or(Some(new));
        }
        let before = self.pull();
        self.leader = control_update.leader.unwrap_or(self.leader);
        // The answer to a pull that this part made before it was restarted may have no terrain.
        if control_update.cluster_state.as_ref().is_some_and(|it| it.version > self.version())
            && let Some(cluster_state) = control_update.cluster_state_for(self.cluster_state.as_deref())
            && let Some(terrain) = self
                .cluster_state
                .as_ref()
                .map(|known| known.venue.terrain.clone())
                .or(control_update.terrain)
            && let Some(cluster_state) = match control_update.venue_since {
                Some(_) => Arc::unwrap_or_clone(cluster_state),
                None => cluster_state.on(&terrain),
            }
            .with_code_of(self.cluster_state.as_deref())
        {
            self.cluster_state = Some(cluster_state.into());
        }
        if let Some(cues) = control_update.cues.and_then(|news| self.cues.as_ref()?.with(*news)) {
            self.cues = Some(cues.into());
        }
        for tick_events in control_update.tick_events {
            if Some(tick_events.tick) == self.awaited() {
                self.tick_events.push_back(tick_events);
            }
        }
        let is_well_ahead = self.awaited() > before.from.map(Tick::next);
        if let Some((rival, _)) = self.rival
            && is_well_ahead
            && from == Address::Log(Group::Control, rival)
        {
            self.replica = rival;
        }
        // Only news earns another pull at once. Otherwise two replicas' answers would each start a loop.
        if self.pull() != before {
            self.overdue = None;
        }
    }

    pub fn redirect(&mut self, hint: NotLeader) {
        self.leader = hint.leader.unwrap_or(self.layout.replica_after(self.leader));
    }

    /// Sends a proposal to whichever replica is believed to lead. Only the cluster state and the tick events tell
    /// whether it was taken.
    pub fn propose<Job>(&self, proposal: Proposal, out: &mut Outbox<Job>) {
        self.detour().inspect(|&way| out.send(way, proposal.clone()));
        out.send(self.leader(), proposal);
    }

    pub fn leader(&self) -> Address {
        Address::Log(Group::Control, self.leader)
    }

    pub fn wake<Job>(&mut self, now: Time, out: &mut Outbox<Job>) {
        // Before the world has opened nothing is said to a leader.
        if let Some(detour) = self.detour.as_mut().filter(|_| self.cluster_state.is_some()) {
            detour.wake(now, self.layout, self.leader, out);
        }
        match self.overdue {
            Some(overdue) if now < overdue => return,
            Some(_) => self.replica = self.layout.replica_after(self.replica),
            None => self.ask_another_if_behind(now, out),
        }
        let pull = self.pull();
        self.overdue =
            Some(now + if pull.from.is_some() { TICK_EVENTS_PATIENCE } else { self.cluster_state_patience });
        out.send(Address::Log(Group::Control, self.replica), pull);
    }

    /// The replica is kept until the other has shown that it is ahead: that one may be dead, or this part's clock fast.
    fn ask_another_if_behind<Job>(&mut self, now: Time, out: &mut Outbox<Job>) {
        let Some((cluster_state, awaited)) = self.cluster_state.as_ref().zip(self.awaited()) else { return };
        let is_behind = now > cluster_state.schedule.start_of(awaited) + SEAL_EVENTS_AFTER + BEHIND_BY;
        if !is_behind || self.rival.is_some_and(|(_, asked)| now.since(asked) < ASK_ANOTHER_EVERY) {
            return;
        }
        let next = self.layout.replica_after(self.rival.map_or(self.replica, |(rival, _)| rival));
        let rival = if next == self.replica { self.layout.replica_after(next) } else { next };
        if rival != self.replica {
            self.rival = Some((rival, now));
            out.send(Address::Log(Group::Control, rival), self.pull());
        }
    }

    pub fn next_wake(&self) -> Time {
        let hail = self.detour.as_ref().filter(|_| self.cluster_state.is_some()).map(Detour::next_wake);
        self.overdue.unwrap_or_default().min(hail.unwrap_or(Time::NEVER))
    }

    fn pull(&self) -> PullControl {
        let cues = self.cues.as_ref().map(|cues| cues.version);
        let modules = self.cluster_state.as_ref().map_or(0, |known| known.modules_tag());
        PullControl {
            cluster_state: self.version(),
            from: self.awaited(),
            cues,
            receipt: self.receipt,
            modules,
        }
    }

    fn version(&self) -> u64 {
        self.cluster_state.as_ref().map_or(0, |cluster_state| cluster_state.version)
    }

    fn awaited(&self) -> Option<Tick> {
        self.first.map(|first| first + self.tick_events.len() as u64)
    }
}
