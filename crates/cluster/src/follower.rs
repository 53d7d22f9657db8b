//! Keeps any part up to date with the control group.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use crate::address::{Group, ReplicaId};
use crate::control::{Notice, Orders, Proposal};
use crate::cues::CueSheet;
use crate::message::{Bulletin, NotLeader, PullOrders};
use crate::{Address, Layout, Outbox};

/// Orders come every tick, so a replica that is silent for two is passed over.
const ORDERS_PATIENCE: Duration = Duration::from_millis(60);
/// Notices are rare, so silence means little. This bounds how stale a dead replica can leave us.
const NOTICE_PATIENCE: Duration = Duration::from_millis(150);
/// For one whom nobody is waiting for. There is a notice each second, and a replica keeps a pull as long.
const DOZING_PATIENCE: Duration = Duration::from_millis(1000);

/// Follows the notice, and on request a run of consecutive orders.
#[derive(Debug)]
pub struct Follower {
    layout: Layout,
    replica: ReplicaId,
    leader: ReplicaId,
    notice: Option<Arc<Notice>>,
    /// If it is wanted.
    cues: Option<Arc<CueSheet>>,
    /// The tick of `orders[0]`, if orders are wanted.
    first: Option<Tick>,
    orders: VecDeque<Arc<Orders>>,
    /// When the pull that is out will be given up, if one is.
    overdue: Option<Time>,
    notice_patience: Duration,
}

impl Follower {
    /// `spread` is any number that differs among askers, so that they do not all ask one replica.
    pub fn new(layout: Layout, spread: usize) -> Follower {
        let replica = ReplicaId((spread % usize::from(layout.replicas)) as u8);
        let orders = VecDeque::new();
        Follower {
            layout,
            replica,
            leader: replica,
            notice: None,
            cues: None,
            first: None,
            orders,
            overdue: None,
            notice_patience: NOTICE_PATIENCE,
        }
    }

    pub fn notice(&self) -> Option<&Arc<Notice>> {
        self.notice.as_ref()
    }

    /// Also follows the cue sheet.
    pub fn with_cues(self) -> Follower {
        Follower { cues: Some(Arc::default()), ..self }
    }

    pub fn cues(&self) -> Option<&Arc<CueSheet>> {
        self.cues.as_ref()
    }

    pub fn orders(&self, tick: Tick) -> Option<&Arc<Orders>> {
        self.orders.get(tick.0.checked_sub(self.first?.0)? as usize)
    }

    pub fn last_orders(&self) -> Option<Tick> {
        self.awaited().map(|awaited| awaited - 1)
    }

    pub fn latest_orders(&self) -> Option<&Arc<Orders>> {
        self.orders.back()
    }

    /// Holds the orders of `first` and every later tick, or none. Call it again to forget the oldest.
    pub fn keep_from(&mut self, first: Option<Tick>) {
        let awaited = self.awaited();
        match (self.first, first) {
            (Some(old), Some(new)) if old <= new => {
                self.orders.drain(..self.orders.len().min(new.since(old) as usize));
            }
            _ => self.orders.clear(),
        }
        self.first = first;
        if self.awaited() != awaited {
            self.overdue = None;
        }
    }

    /// One who dozes hears news as soon as ever, but is slow to pass over a replica that has died.
    pub fn doze(&mut self, dozes: bool) {
        self.notice_patience = if dozes { DOZING_PATIENCE } else { NOTICE_PATIENCE };
    }

    pub fn hear(&mut self, bulletin: Bulletin) {
        let before = self.pull();
        self.leader = bulletin.leader.unwrap_or(self.leader);
        // The answer to a pull that this part made before it was restarted may have no terrain.
        if let Some(notice) = bulletin.notice.filter(|notice| notice.version > self.version())
            && let Some(terrain) =
                self.notice.as_ref().map(|known| known.venue.terrain.clone()).or(bulletin.terrain)
        {
            self.notice = Some(notice.on(&terrain).into());
        }
        if let Some(cues) = bulletin.cues.filter(|cues| before.cues.is_some_and(|has| cues.version > has)) {
            self.cues = Some(cues);
        }
        for orders in bulletin.orders {
            if Some(orders.tick) == self.awaited() {
                self.orders.push_back(orders);
            }
        }
        // Only news earns another pull at once. Otherwise two replicas' answers would each start a loop.
        if self.pull() != before {
            self.overdue = None;
        }
    }

    pub fn redirect(&mut self, hint: NotLeader) {
        self.leader = hint.leader.unwrap_or(self.layout.replica_after(self.leader));
    }

    /// Sends a proposal to whichever replica is believed to lead. Only the notice and the orders tell
    /// whether it was taken.
    pub fn propose<Job>(&self, proposal: Proposal, out: &mut Outbox<Job>) {
        out.send(self.leader(), proposal);
    }

    pub fn leader(&self) -> Address {
        Address::Log(Group::Control, self.leader)
    }

    pub fn wake<Job>(&mut self, now: Time, out: &mut Outbox<Job>) {
        match self.overdue {
            Some(overdue) if now < overdue => return,
            Some(_) => self.replica = self.layout.replica_after(self.replica),
            None => {}
        }
        let pull = self.pull();
        self.overdue = Some(now + if pull.from.is_some() { ORDERS_PATIENCE } else { self.notice_patience });
        out.send(Address::Log(Group::Control, self.replica), pull);
    }

    pub fn next_wake(&self) -> Time {
        self.overdue.unwrap_or_default()
    }

    fn pull(&self) -> PullOrders {
        let cues = self.cues.as_ref().map(|cues| cues.version);
        PullOrders { notice: self.version(), from: self.awaited(), cues }
    }

    fn version(&self) -> u64 {
        self.notice.as_ref().map_or(0, |notice| notice.version)
    }

    fn awaited(&self) -> Option<Tick> {
        self.first.map(|first| first + self.orders.len() as u64)
    }
}
