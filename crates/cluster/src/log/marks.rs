//! The groups keep marks of how far each other have committed (`docs/recovery.md`, rule 7).
//!
//! If most of a group's disks go back together, nothing inside the group can tell. So the control replicas keep a mark for
//! each shard, and each shard's replicas one for the control group: in memory, and on the disk with their next write. They write
//! at once if a reply [waits for that](super::held_replies).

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
/// From when one shard has told its marks. Only one need have saved the last, but any may be gone for good.
const WAIT_FOR_EVERY_GROUP: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct MarkKeeper {
    layout: Layout,
    /// The groups with which this one swaps marks, each with the last entry that it is known to have committed.
    kept: BTreeMap<Group, LogEnd>,
    /// Those in the last write to be begun, and in the last to be synced.
    saving: BTreeMap<Group, LogEnd>,
    saved: BTreeMap<Group, LogEnd>,
    /// What each of their replicas has last said that this group has committed.
    heard: BTreeMap<Address, LogEnd>,
    /// All that each last said, even if it is untried.
    received: BTreeMap<Address, Marks>,
    /// When a majority of some group had first spoken.
    first_heard: Option<Time>,
    /// Those who are waiting to hear.
    askers: Vec<Address>,
    /// Those who are waiting to hear that a mark has been saved.
    awaited_by: BTreeMap<Address, LogEnd>,
    /// Those whose mark or ours is in an earlier term than its group. Replies wait until the two have agreed to raise it.
    behind: Vec<Address>,
    /// What each was last told.
    sent: BTreeMap<Address, Marks>,
    told: LogEnd,
    told_awaited: LogEnd,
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
        MarkKeeper {
            layout,
            kept: others.into_iter().map(mark).collect(),
            saving: BTreeMap::new(),
            saved: BTreeMap::new(),
            heard: BTreeMap::new(),
            received: BTreeMap::new(),
            first_heard: None,
            askers: Vec::new(),
            awaited_by: BTreeMap::new(),
            behind: Vec::new(),
            sent: BTreeMap::new(),
            told: LogEnd::default(),
            told_awaited: LogEnd::default(),
            told_at: Time::default(),
            is_stuck: false,
        }
    }

    pub fn hear(&mut self, from: Address, marks: Marks) {
        let Marks { yours, is_untried, ours, found, asks, saved: _, awaited } = marks;
        let Address::Log(group, _) = from else { return };
        let Some(kept) = self.kept.get_mut(&group) else { return };
        // A later term may be that of a group which has forgotten. Then this mark is the evidence, and must stay.
        let goes_on_from_it = ours.term == kept.term || found == *kept;
        if goes_on_from_it {
            *kept = ours.max(*kept);
        }
        self.is_stuck |= ours > *kept;
        if (ours > *kept || yours.term < self.told.term) && !self.behind.contains(&from) {
            self.behind.push(from);
        }
        self.heard.extend((!is_untried).then_some((from, yours)));
        self.received.insert(from, marks);
        if awaited > LogEnd::default() {
            self.awaited_by.insert(from, awaited);
        }
        if asks && !self.askers.contains(&from) {
            self.askers.push(from);
        }
    }

    /// The furthest that this group is said to have committed. None until a majority of every other group have said, or
    /// of some group a while ago.
    pub fn own_mark(&mut self, now: Time) -> Option<LogEnd> {
        let has_spoken = |&group: &Group| {
            let spoken = self.layout.replicas_of(group).filter(|replica| self.heard.contains_key(replica));
            2 * spoken.count() > self.layout.replicas.into()
        };
        self.first_heard = self.first_heard.or_else(|| self.kept.keys().any(has_spoken).then_some(now));
        let is_enough = now >= self.first_heard? + WAIT_FOR_EVERY_GROUP || self.kept.keys().all(has_spoken);
        self.heard.values().max().copied().filter(|_| is_enough)
    }

    /// The furthest mark of this group that is on the disks of a majority of another, and the furthest that is on any.
    pub fn saved_elsewhere(&self, log: &Consensus) -> (LogEnd, LogEnd) {
        // A follower may lack the last entries of its term. Any other mark that the log lacks may be a copy's.
        let is_ours = |&mark: &LogEnd| log.holds(mark) || mark.term == log.committed().term;
        let saved =
            |replica| self.received.get(&replica).map(|it| it.saved).filter(is_ours).unwrap_or_default();
        let by_a_majority = |&group: &Group| {
            let mut marks = Vec::from_iter(self.layout.replicas_of(group).map(saved));
            marks.sort_unstable();
            marks[(marks.len() - 1) / 2]
        };
        let by_one = self.received.keys().copied().map(saved).max();
        (self.kept.keys().map(by_a_majority).max().unwrap_or_default(), by_one.unwrap_or_default())
    }

    /// Whether another group waits for a mark that only a new write would save.
    pub fn needs_write(&self) -> bool {
        self.awaited_by.iter().any(|(&waiter, &awaited)| {
            mark_of(waiter, &self.saving) < awaited && awaited <= mark_of(waiter, &self.kept)
        })
    }

    /// A waiter hears of each step, as it may by now be waiting for a later mark too.
    pub fn written(&mut self) {
        let has_news = |&waiter: &Address| mark_of(waiter, &self.saving) > mark_of(waiter, &self.saved);
        self.askers.extend(self.awaited_by.keys().copied().filter(has_news));
        self.saved.clone_from(&self.saving);
    }

    /// Whether anybody knows of a committed entry that this log lacks.
    pub fn contradicts(&self, log: &Consensus) -> bool {
        self.heard.values().any(|&mark| !log.holds(mark))
    }

    /// That replica's mark of this group, if this log holds it.
    fn found(&self, keeper: Address, log: &Consensus) -> LogEnd {
        self.received.get(&keeper).map(|it| it.yours).filter(|&mark| log.holds(mark)).unwrap_or_default()
    }

    /// `ours` is the last entry that this replica knows to be committed, if it may be believed. A leader tells of each in
    /// the turn in which it is committed. A reply waits for the mark of `awaited` to be saved.
    pub fn wake(
        &mut self,
        now: Time,
        ours: LogEnd,
        awaited: Option<LogEnd>,
        log: &Consensus,
        out: &mut Outbox<Job>,
    ) {
        let asks = !log.is_trusted() && self.own_mark(now).is_none();
        let every = if asks || self.is_stuck || awaited.is_some() { HASTILY_EVERY } else { TELL_EVERY };
        let (mut listeners, awaited) = (std::mem::take(&mut self.askers), awaited.unwrap_or_default());
        let served = self.awaited_by.extract_if(.., |&waiter, it| *it <= mark_of(waiter, &self.saved));
        listeners.extend(served.map(|(waiter, _)| waiter));
        let behind = std::mem::take(&mut self.behind).into_iter();
        listeners.extend(behind.filter(|&other| {
            let now_true = (mark_of(other, &self.kept), self.found(other, log));
            self.sent.get(&other).is_none_or(|sent| (sent.yours, sent.found) != now_true)
        }));
        listeners.sort_unstable();
        listeners.dedup();
        let is_news = (log.term_led().is_some() && ours > self.told) || awaited > self.told_awaited;
        if now >= self.told_at + every || is_news {
            (self.told, self.told_awaited, self.told_at, self.is_stuck) = (ours, awaited, now, false);
            listeners = self.kept.keys().flat_map(|&group| self.layout.replicas_of(group)).collect();
        }
        // The marks on a copy's disk are of entries that this world never had, and would stop it.
        let standing = log.standing();
        let is_untried = standing == Standing::Untried;
        listeners.retain(|it| match standing {
            Standing::Agreed | Standing::Foreign => true,
            Standing::Untried => self.awaited_by.contains_key(it) || !self.saved.is_empty(),
            Standing::Disputed => false,
        });
        for listener in listeners {
            let Address::Log(group, _) = listener else { continue };
            let found = self.found(listener, log);
            let yours = if standing == Standing::Foreign { LogEnd::default() } else { self.kept[&group] };
            let saved = mark_of(listener, &self.saved);
            let marks = Marks { yours, is_untried, ours, found, asks, saved, awaited };
            self.sent.insert(listener, marks);
            out.send(listener, marks);
        }
        for job in &mut out.jobs {
            if let Job::Write(write) = job
                && write.marks.is_empty()
            {
                write.marks.extend(self.kept.iter().map(|(&group, &mark)| (group, mark)));
                self.saving.clone_from(&self.kept);
            }
        }
    }
}

/// That of this replica's group.
fn mark_of(replica: Address, marks: &BTreeMap<Group, LogEnd>) -> LogEnd {
    let Address::Log(group, _) = replica else { return LogEnd::default() };
    marks.get(&group).copied().unwrap_or_default()
}
