//! Registers, snapshots and searches by name are made off the sealing thread, as they take time in proportion to the crowd
//! (`journal/a-shadow-for-snapshots.md`).
//!
//! Even to copy the state would. So a worker has a second one, the *shadow*, and applies the same entries to it a little later.

use quayside_cluster::protocol::calls::CallReply;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_cluster::protocol::message::Register;
use quayside_cluster::{Address, Outbox};
use quayside_world::{TICKS_PER_SECOND, Tick};

use super::call_queue::{MOST_WAITING, NameSearch};
use super::state::{ControlEntry, ControlState};
use crate::stored::REGISTER;
use crate::{Job, encode};

const SNAPSHOT_EVERY: u64 = 20 * TICKS_PER_SECOND;
/// The worker is given entries once there are this many, or a register or a search is due.
const ENTRIES_IN_A_JOB: usize = 64;
/// Only a replica that is reading a long log gathers so many between two wakes. It applies them itself, to bound its memory.
const MOST_GATHERED: usize = 4096;

const _: () =
    assert!(SNAPSHOT_EVERY.is_multiple_of(HISTORY_CHECKPOINT_EVERY), "a snapshot would be made late");

/// The shadow, with what it is to do next or has just made. It goes to the worker and back.
#[derive(Debug, Default)]
pub struct Shadow {
    state: ControlState,
    backlog: Backlog,
    made: Made,
}

#[derive(Debug, Default)]
struct Backlog {
    /// Comes before the entries.
    restore: Option<LogSnapshot>,
    entries: Vec<Entry>,
    is_register_due: bool,
    /// Come after the entries.
    searches: Vec<NameSearch>,
}

/// Oldest first.
#[derive(Debug, Default)]
pub struct Made {
    pub registers: Vec<Register>,
    /// Each with its last sealed tick.
    pub snapshots: Vec<(Tick, LogSnapshot)>,
    pub replies: Vec<(Address, CallReply)>,
}

impl Shadow {
    pub fn catch_up(&mut self) {
        let Backlog { restore, entries, is_register_due: _, searches } = std::mem::take(&mut self.backlog);
        if let Some(snapshot) = restore {
            self.state = ControlState::restore(&snapshot.summary);
        }
        entries.iter().for_each(|entry| self.apply(entry));
        for NameSearch { director, call, at } in searches {
            let reply = self.state.reply_to(&call).map(|result| CallReply { id: call.id, result, at });
            self.made.replies.extend(reply.map(|reply| (director, reply)));
        }
    }

    fn apply(&mut self, entry: &Entry) {
        let before = self.state.sealed;
        // Just after a tick is sealed, the state is what the tick events so far add up to.
        self.state.apply_noting_seals(&ControlEntry::of(entry), |state| {
            if state.sealed.0.is_multiple_of(HISTORY_CHECKPOINT_EVERY) {
                let bytes = REGISTER.write(&(state.residents(), state.open_cluster_state().schedule)).into();
                self.made.registers.push(Register { tick: state.sealed, bytes });
            }
        });
        if before.0 / SNAPSHOT_EVERY != self.state.sealed.0 / SNAPSHOT_EVERY {
            self.made
                .snapshots
                .push((self.state.sealed, LogSnapshot::through(entry, encode(&self.state).into())));
        }
    }
}

/// The sealing thread's end of it.
#[derive(Debug)]
pub struct ShadowFeed {
    /// None while the worker has it.
    shadow: Option<Box<Shadow>>,
    backlog: Backlog,
}

impl ShadowFeed {
    pub fn new() -> ShadowFeed {
        ShadowFeed { shadow: Some(Box::default()), backlog: Backlog::default() }
    }

    pub fn restore(&mut self, snapshot: &LogSnapshot) {
        self.backlog = Backlog { restore: Some(snapshot.clone()), ..Backlog::default() };
    }

    /// The entry has sealed the ticks after `before`, up to `sealed`.
    pub fn follow(&mut self, entry: &Entry, before: Tick, sealed: Tick) -> Made {
        self.backlog.entries.push(entry.clone());
        self.backlog.is_register_due |=
            before.0 / HISTORY_CHECKPOINT_EVERY != sealed.0 / HISTORY_CHECKPOINT_EVERY;
        let Some(mut shadow) = self.take_if(self.backlog.entries.len() >= MOST_GATHERED) else {
            return Made::default();
        };
        shadow.catch_up();
        self.take_back(shadow)
    }

    /// It is answered from a state that has every entry which has been followed so far.
    pub fn search(&mut self, search: NameSearch) {
        let searches = &mut self.backlog.searches;
        let is_repeat = |it: &NameSearch| (it.director, it.call.id) == (search.director, search.call.id);
        if searches.len() < MOST_WAITING && !searches.iter().any(is_repeat) {
            searches.push(search);
        }
    }

    pub fn wake(&mut self, out: &mut Outbox<Job>) {
        let Backlog { entries, is_register_due, searches, .. } = &self.backlog;
        let is_due = *is_register_due || !searches.is_empty() || entries.len() >= ENTRIES_IN_A_JOB;
        out.jobs.extend(self.take_if(is_due).map(Job::CatchUp));
    }

    pub fn take_back(&mut self, shadow: Box<Shadow>) -> Made {
        let mut made = std::mem::take(&mut self.shadow.insert(shadow).made);
        // They are of a log that has since been replaced.
        if self.backlog.restore.is_some() {
            made.snapshots.clear();
        }
        made
    }

    fn take_if(&mut self, is_due: bool) -> Option<Box<Shadow>> {
        let mut shadow = self.shadow.take_if(|_| is_due)?;
        shadow.backlog = std::mem::take(&mut self.backlog);
        Some(shadow)
    }
}
