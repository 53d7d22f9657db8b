//! Stores a ban, a dismissal or a change of keys at once. Its segment is whole only up to two seconds later, and a restore
//! must not undo such a call. Every archive does so, on duty or not.

use std::collections::VecDeque;
use std::sync::Arc;

use quayside_cluster::Outbox;
use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::calls::{CallRecord, UnsealedCalls};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::history::Head;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_world::Tick;

use crate::Job;

/// They pile up only while the store takes no segments.
const MOST_TICKS: usize = 1024;

/// The calls about access that no stored segment has yet. They take the place of those that this archive stored before.
#[derive(Clone, Debug, PartialEq)]
pub struct LatestCalls {
    pub by: ArchiveId,
    pub lineage: Lineage,
    /// Where history ended.
    pub after: Head,
    /// Oldest first, and never none. Each has only its calls.
    pub ticks: Vec<Arc<TickEvents>>,
}

#[derive(Debug)]
pub(crate) struct CallWatcher {
    id: ArchiveId,
    /// The first tick that it has not looked at.
    next: Tick,
    unstored: VecDeque<Arc<TickEvents>>,
    /// Those of a later tick, which may not be sealed for long.
    unsealed: Option<Arc<TickEvents>>,
    has_news: bool,
}

impl CallWatcher {
    pub fn new(id: ArchiveId) -> CallWatcher {
        CallWatcher { id, next: Tick::OPENING, unstored: VecDeque::new(), unsealed: None, has_news: false }
    }

    /// A tick's calls only grow in number.
    pub fn hear(&mut self, UnsealedCalls { tick, calls }: UnsealedCalls) {
        let known = self.unsealed.as_ref().map(|it| (it.tick, it.calls.len()));
        if tick >= self.next && !calls.is_empty() && Some((tick, calls.len())) > known {
            (self.unsealed, self.has_news) =
                (Some(TickEvents { tick, calls, ..TickEvents::default() }.into()), true);
        }
    }

    /// Gives the first tick whose events it still needs.
    pub fn wake(&mut self, state: &ClusterState, control: &ControlClient, out: &mut Outbox<Job>) -> Tick {
        self.next = self.next.max(state.archived.next());
        self.unstored.retain(|it| it.tick > state.archived);
        let known = self.unstored.len();
        while let Some(TickEvents { tick, calls, .. }) = control.tick_events(self.next).map(|it| &**it) {
            if calls.iter().any(CallRecord::is_about_access) {
                let calls = TickEvents { tick: *tick, calls: calls.clone(), ..TickEvents::default() };
                self.unstored.push_back(calls.into());
            }
            self.next = tick.next();
        }
        self.unsealed.take_if(|it| it.tick < self.next);
        if (std::mem::take(&mut self.has_news) && self.unsealed.is_some()) || self.unstored.len() > known {
            self.unstored.drain(..self.unstored.len().saturating_sub(MOST_TICKS));
            let ticks = self.unstored.iter().chain(&self.unsealed).cloned().collect();
            let calls = LatestCalls { by: self.id, lineage: state.lineage, after: state.head, ticks };
            out.begin(Job::StoreCalls(Box::new(calls)));
        }
        self.next
    }
}
