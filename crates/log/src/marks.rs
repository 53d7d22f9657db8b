//! The groups keep marks of how far each other have committed (`docs/recovery.md`, rule 7).
//!
//! If most of a group's disks go back together, nothing inside the group can tell. So the control replicas keep a mark for
//! each shard, and each shard's replicas one for the control group: in memory, and on the disk with their next write. They write
//! at once if a reply [waits for that](super::held_replies).

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::message::{LogEnd, Marks};
use quayside_cluster::{Address, Layout, Outbox};
use quayside_consensus::{Consensus, Standing};
use quayside_wire::Time;

use super::Job;
use super::mark_writes::{MarkSet, MarkWrites, Target};

const TELL_EVERY: Duration = Duration::from_millis(200);
/// While it needs an answer, or owes one.
const HASTILY_EVERY: Duration = Duration::from_millis(10);
/// From when one shard has told its marks. Only one need have saved the last, but any may be gone for good.
const WAIT_FOR_EVERY_GROUP: Duration = Duration::from_millis(500);

/// The groups whose replicas keep this one's marks. It keeps theirs in turn, and hears them all after a restart.
fn keepers_of(layout: Layout, group: Group) -> Vec<Group> {
    match group {
        Group::Control => layout.shards().map(Group::Shard).collect(),
        Group::Shard(_) => vec![Group::Control],
    }
}

/// How far a group's marks are on disks outside it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Saved {
    /// On those of a majority of some other group.
    by_a_group: LogEnd,
    by_one: LogEnd,
}

impl Saved {
    /// Adds what each replica of one group has saved.
    pub fn with_group(self, marks: impl Iterator<Item = LogEnd>) -> Saved {
        let mut marks = Vec::from_iter(marks);
        marks.sort_unstable();
        let by_a_group = self.by_a_group.max(marks[(marks.len() - 1) / 2]);
        Saved { by_a_group, ..self }.with_one(marks[marks.len() - 1])
    }

    pub fn with_one(self, mark: LogEnd) -> Saved {
        Saved { by_one: self.by_one.max(mark), ..self }
    }

    /// Whether a reply that tells of this entry may leave.
    pub fn covers(self, entry: LogEnd, is_overdue: bool) -> bool {
        entry <= if is_overdue { self.by_one } else { self.by_a_group }
    }
}

#[derive(Debug)]
pub struct MarkKeeper {
    layout: Layout,
    /// The groups with which this one swaps marks, each with the last entry that it is known to have committed.
    kept: MarkSet,
    writes: MarkWrites,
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
        let mark =
            |other| saved.iter().find(|it| it.0 == other).copied().unwrap_or((other, LogEnd::default()));
        MarkKeeper {
            layout,
            kept: keepers_of(layout, group).into_iter().map(mark).collect(),
            writes: MarkWrites::default(),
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
        if ours.may_replace(*kept, found) {
            *kept = ours;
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

    pub fn saved_elsewhere(&self, log: &Consensus) -> Saved {
        // A follower may lack the last entries of its term. Any other mark that the log lacks may be a copy's.
        let is_ours = |&mark: &LogEnd| log.holds(mark) || mark.term == log.committed().term;
        let saved =
            |replica| self.received.get(&replica).map(|it| it.saved).filter(is_ours).unwrap_or_default();
        let groups = self.kept.keys().map(|&group| self.layout.replicas_of(group).map(saved));
        groups.fold(Saved::default(), Saved::with_group)
    }

    /// Whether another group waits for a mark that is known here, and is not among these.
    fn is_awaited_beyond(&self, marks: &MarkSet) -> bool {
        self.awaited_by.iter().any(|(&waiter, &awaited)| {
            mark_of(waiter, marks) < awaited && awaited <= mark_of(waiter, &self.kept)
        })
    }

    /// Whether the log should be written for the sake of a mark.
    pub fn needs_write(&self, now: Time, log: &Consensus) -> bool {
        let are_slots_enough = log.overlap.pays(now) && self.writes.are_slots_enough();
        !are_slots_enough && self.is_awaited_beyond(self.writes.after_log_write())
    }

    /// A waiter hears of each step, as it may by now be waiting for a later mark too.
    pub fn written(&mut self, target: Target, is_synced: bool) {
        let before = self.writes.saved().clone();
        self.writes.end(target, is_synced);
        let has_news = |&waiter: &Address| mark_of(waiter, self.writes.saved()) > mark_of(waiter, &before);
        self.askers.extend(self.awaited_by.keys().copied().filter(has_news));
    }

    /// Puts the marks in any write of the log that has just begun, and otherwise in a slot if they should not wait for the
    /// next. Returns when to try that again.
    pub fn save(&mut self, now: Time, log: &Consensus, out: &mut Outbox<Job>) -> Time {
        for job in &mut out.jobs {
            if let Job::Write(write) = job
                && write.marks.is_empty()
            {
                write.marks.extend(self.kept.clone());
                self.writes.begin(now, Target::Log, &self.kept);
            }
        }
        let is_needed = log.may_write_marks()
            && log.overlap.pays(now)
            && self.is_awaited_beyond(self.writes.after_all_writes());
        let Some(slot) = self.writes.free_slot().filter(|_| is_needed) else { return Time::NEVER };
        if now < self.writes.may_overtake_at() {
            return self.writes.may_overtake_at();
        }
        self.writes.begin(now, Target::Slot(slot), &self.kept);
        out.begin(Job::SaveMarks { slot, marks: Vec::from_iter(self.kept.clone()) });
        Time::NEVER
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
        let served =
            self.awaited_by.extract_if(.., |&waiter, it| *it <= mark_of(waiter, self.writes.saved()));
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
            Standing::Untried => self.awaited_by.contains_key(it) || !self.writes.saved().is_empty(),
            Standing::Disputed => false,
        });
        for listener in listeners {
            let Address::Log(group, _) = listener else { continue };
            let found = self.found(listener, log);
            let yours = if standing == Standing::Foreign { LogEnd::default() } else { self.kept[&group] };
            let saved = mark_of(listener, self.writes.saved());
            let marks = Marks { yours, is_untried, ours, found, asks, saved, awaited };
            self.sent.insert(listener, marks);
            out.send(listener, marks);
        }
    }
}

/// That of this replica's group.
fn mark_of(replica: Address, marks: &MarkSet) -> LogEnd {
    let Address::Log(group, _) = replica else { return LogEnd::default() };
    marks.get(&group).copied().unwrap_or_default()
}
