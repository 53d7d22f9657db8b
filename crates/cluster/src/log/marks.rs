//! The groups keep marks of how far each other have committed (`docs/recovery.md`, rule 7).
//!
//! If most of a group's disks go back together, nothing inside the group can tell. So the control replicas keep a mark for
//! each shard, and each shard's replicas one for the control group: in memory, and on the disk with their next write.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;

use super::Job;
use super::consensus::{Consensus, Standing};
use crate::protocol::address::Group;
use crate::protocol::message::{LogEnd, Marks};
use crate::{Address, Layout, Outbox};

const TELL_EVERY: Duration = Duration::from_millis(200);
/// While it needs an answer, or owes one.
const HASTILY_EVERY: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub struct MarkKeeper {
    layout: Layout,
    /// The groups with which this one swaps marks, each with the last entry that it is known to have committed.
    kept: BTreeMap<Group, LogEnd>,
    /// What each of their replicas has last said that this group has committed.
    heard: BTreeMap<Address, LogEnd>,
    /// Those who are waiting to hear.
    askers: Vec<Address>,
    told: LogEnd,
    told_at: Time,
    /// A mark cannot be raised until its group has found it in its log.
    is_stuck: bool,
}

impl MarkKeeper {
    pub fn new(layout: Layout, group: Group, saved: &[(Group, LogEnd)]) -> MarkKeeper {
        let others = match group {
            Group::Control => layout.shards().map(Group::Shard).collect(),
            Group::Shard(_) => vec![Group::Control],
        };
        let mark =
            |other| saved.iter().find(|it| it.0 == other).copied().unwrap_or((other, LogEnd::default()));
        let (kept, (heard, askers, told, told_at)) =
            (others.into_iter().map(mark).collect(), Default::default());
        MarkKeeper { layout, kept, heard, askers, told, told_at, is_stuck: false }
    }

    pub fn hear(&mut self, from: Address, Marks { yours, ours, found, asks }: Marks) {
        let Address::Log(group, _) = from else { return };
        let Some(kept) = self.kept.get_mut(&group) else { return };
        // A later term may be that of a group which has forgotten. Then this mark is the evidence, and must stay.
        let goes_on_from_it = ours.term == kept.term || found == *kept;
        if goes_on_from_it {
            *kept = ours.max(*kept);
        }
        self.is_stuck |= ours > *kept;
        self.heard.insert(from, yours);
        if asks && !self.askers.contains(&from) {
            self.askers.push(from);
        }
    }

    /// The furthest that this group is said to have committed. None until a majority of some other group have said.
    pub fn own_mark(&self) -> Option<LogEnd> {
        let has_spoken = |&group: &Group| {
            let spoken = self.layout.replicas_of(group).filter(|replica| self.heard.contains_key(replica));
            2 * spoken.count() > self.layout.replicas.into()
        };
        self.heard.values().max().copied().filter(|_| self.kept.keys().any(has_spoken))
    }

    /// Whether anybody knows of a committed entry that this log lacks.
    pub fn contradicts(&self, log: &Consensus) -> bool {
        self.heard.values().any(|&mark| !log.holds(mark))
    }

    /// `ours` is the last entry that this replica knows to be committed, if it may be believed. A leader tells of each in
    /// the turn in which it answers for it, so that no gate knows more than the other groups do.
    pub fn wake(&mut self, now: Time, ours: LogEnd, log: &Consensus, out: &mut Outbox<Job>) {
        let asks = !log.is_trusted() && self.own_mark().is_none();
        let every = if asks || self.is_stuck { HASTILY_EVERY } else { TELL_EVERY };
        let mut listeners = std::mem::take(&mut self.askers);
        if now >= self.told_at + every || (log.term_led().is_some() && ours > self.told) {
            (self.told, self.told_at, self.is_stuck) = (ours, now, false);
            listeners = self.kept.keys().flat_map(|&group| self.layout.replicas_of(group)).collect();
        }
        // The marks on a copy's disk are of entries that this world never had, and would stop it.
        let standing = log.standing();
        listeners.retain(|_| matches!(standing, Standing::Agreed | Standing::Foreign));
        for listener in listeners {
            let Address::Log(group, _) = listener else { continue };
            let found =
                self.heard.get(&listener).copied().filter(|&mark| log.holds(mark)).unwrap_or_default();
            let yours = if standing == Standing::Agreed { self.kept[&group] } else { LogEnd::default() };
            out.send(listener, Marks { yours, ours, found, asks });
        }
        for job in &mut out.jobs {
            if let Job::Write(write) = job
                && write.marks.is_empty()
            {
                write.marks.extend(self.kept.iter().map(|(&group, &mark)| (group, mark)));
            }
        }
    }
}
