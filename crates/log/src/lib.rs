//! The log: Raft groups that answer inputs, seal ticks, and record who is in the venue. See `docs/log.md`.
//!
//! A group's leader decides, and an entry records what was decided. So an entry can be read without the
//! ones before it, and the log on disk is itself the store of old answers, inputs and tick events.

mod bookmarks;
mod control;
mod disk;
mod genesis;
mod held_replies;
mod mark_writes;
mod marks;
mod memory_disk;
mod shard;
pub mod stored;
#[cfg(test)]
mod tests;
mod unread;
mod waiting;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

pub use control::{Confirmations, LeftOut, MOST_JOINS_IN_A_TICK, Memos, QueueLimits, Residents, Secret};
use control::{Control, Detours, Shadow, TicketChecks};
pub use disk::{DisklessWorker, Done, Job};
pub use genesis::{Genesis, Legacy, Remains};
use held_replies::HeldReplies;
pub use mark_writes::MARK_SLOTS;
use mark_writes::Target;
use marks::MarkKeeper;
pub use memory_disk::MemoryDisk;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::lineage::ClusterId;
use quayside_cluster::protocol::message::{Detour, LogEnd};
use quayside_cluster::{Address, Event, Layout, Message, Outbox, Part};
use quayside_consensus::{Consensus, Disk, DurableState, Holder, Store, ToApply};
use quayside_wire::{TicketChecker, Time};
use quayside_world::{TICKS_PER_SECOND, Venue};
pub use shard::{Answered, MOST_TICKS_AHEAD, ShardRemains};
use shard::{Seals, Shard};
pub use stored::{Unreadable, check_entry, check_snapshot};
use stored::{decode, encode};
pub use unread::{Unread, UnreadInputs};

/// What a replica is told when it starts.
#[derive(Clone, Debug)]
pub struct Settings {
    pub layout: Layout,
    pub group: Group,
    pub replica: ReplicaId,
    /// The replica that leads when all are well. The same for the whole group.
    pub preferred_leader: ReplicaId,
    /// The venue that a new world opens with. A world that has opened keeps its own.
    pub venue: Venue,
    /// Joins are refused past this many bodies.
    pub capacity: u32,
    pub queue: QueueLimits,
    /// The control group admits only those whose tickets pass this.
    pub tickets: TicketChecker,
    /// Tick events are sealed no further than this beyond the latest checkpoint. See [`MOST_UNKEPT_TICKS`].
    pub most_unkept_ticks: u64,
    /// A shard's leader decides no more than this between two looks at its clock. See [`INPUTS_DECIDED_IN_A_WAKE`].
    pub inputs_in_a_wake: usize,
    /// A candidate raises its term by no more than this. See [`LONGEST_STRIDE`].
    pub longest_stride: u64,
    /// The operator's word, by which four replicas of five may recover without the fifth (`docs/recovery.md`, rule 13).
    pub disks_never_roll_back: bool,
    /// Random. A control replica logs it if its generation has none yet.
    pub secret: Secret,
    /// For a control replica: the cluster from whose folders this whole cluster has been copied, if it has.
    pub copy_of: Option<ClusterId>,
}

impl Settings {
    /// Opens the log on `disk`, and hands each entry that is known to be committed to `apply`.
    fn load_consensus(
        &self,
        nonce: u64,
        durable_state: DurableState,
        disk: &mut impl Disk,
        apply: impl FnMut(&Entry),
    ) -> io::Result<Consensus> {
        let &Settings {
            layout, group, replica, preferred_leader, longest_stride, disks_never_roll_back, ..
        } = self;
        let settings = quayside_consensus::Settings {
            layout,
            group,
            replica,
            preferred_leader,
            longest_stride,
            disks_never_roll_back,
        };
        let check = |entry: &Entry| Ok(check_entry(group, &entry.data)?);
        let store = Store::load(&settings, durable_state, disk, check, apply)?;
        Ok(Consensus::new(&settings, nonce, store))
    }
}

/// A recovery needs every tick since the latest checkpoint, so sim nodes and directors hold them all. If none is logged for
/// this long, the venue waits rather than have them grow further. It takes no archive to log one.
pub const MOST_UNKEPT_TICKS: u64 = 60 * TICKS_PER_SECOND;

/// About two milliseconds' work. It is also the most in an entry. A shard that is sized as advised makes no more than its
/// four in a tick, though every input comes through two gates.
pub const INPUTS_DECIDED_IN_A_WAKE: usize = 4096;

/// So a copy of a world comes upon the original's next term once in this many times. Terms last for 2^36 elections.
pub const LONGEST_STRIDE: u64 = 1 << 28;

const LOG_WORKER: usize = 0;
const FIRST_MARK_WORKER: usize = 3;
const FIRST_TAIL_WORKER: usize = FIRST_MARK_WORKER + MARK_SLOTS;

/// In bytes. A shorter one is applied in less time than another turn would take.
const LONG_ENTRY: usize = 4096;

/// Just long enough to end the wake.
const AT_ONCE: Duration = Duration::from_micros(1);

/// A group's replicated state machine: a shard, or the control group.
trait Machine: Send {
    /// Forgets everything, and starts again from a summary that a machine of this group once made.
    fn restore(&mut self, snapshot: &LogSnapshot);

    /// Takes in a committed entry.
    fn apply(&mut self, entry: &Entry, out: &mut Outbox<Job>);

    /// For a leader: how much of a turn's work it is to apply its next entry, and answer for it.
    fn share_of_next_entry(&self) -> f32 {
        0.0
    }

    /// How many answers to inputs may leave in this turn.
    fn share_of_answers(&self, _now: Time) -> usize {
        usize::MAX
    }

    /// Whether the last turn has left answers that wait for nothing but such a share.
    fn note_free_answers(&mut self, _has_some: bool) {}

    /// See [`Part::is_pressed`].
    fn is_pressed(&self) -> bool {
        false
    }

    /// Returns whether the next turn is to come at once.
    fn sent_share_of_answers(&mut self, _now: Time, has_more: bool) -> bool {
        has_more
    }

    /// The messages from the `first` on wait for no mark, and leave as this turn ends.
    fn sends(&mut self, _now: Time, _first: usize, _out: &mut Outbox<Job>) {}

    /// This replica now leads and has applied all of earlier leaders' entries, or it has stopped leading.
    fn set_leading(&mut self, leads: bool, out: &mut Outbox<Job>);

    fn handle(&mut self, now: Time, from: Address, message: Message, log: &Consensus, out: &mut Outbox<Job>);

    /// Proposes and answers whatever is due, and returns when it next has something to do.
    fn wake(&mut self, now: Time, log: &mut Consensus, out: &mut Outbox<Job>) -> Time;

    /// The control group's [`Job::CatchUp`] has ended.
    fn caught_up(&mut self, _: Box<Shadow>, _: &mut Outbox<Job>) {}

    /// And its [`Job::CheckTickets`].
    fn tickets_checked(&mut self, _: TicketChecks) {}

    /// A summary that can take the place of all entries up to its own, once nobody needs those.
    fn take_snapshot(&mut self) -> Option<LogSnapshot>;

    /// The last entry that has sealed a shard's tick; or, in the control group, that has held a call, or changed a session or
    /// the cues. What is told of those rests on no later one.
    fn milestone(&self) -> LogEnd;

    /// A shard's.
    fn seals(&self) -> Option<&Seals> {
        None
    }

    /// A reply is overdue, so it is to ask its keepers in reserve, if it has any, to save the mark of all that it has applied.
    fn ask_keepers_in_reserve(&mut self, _now: Time, _log: &Consensus, _out: &mut Outbox<Job>) {}

    /// The furthest entry of the log whose mark one of those has saved.
    fn saved_in_reserve(&self, _log: &Consensus) -> LogEnd {
        LogEnd::default()
    }

    /// Whether it holds something of a world that has opened, or has heard of one.
    fn knows_of_world(&self) -> bool;

    /// Whether other parts have acted on ticks that it has not sealed. For a leader that means lost entries.
    fn is_behind_the_world(&self) -> bool;

    /// Whether it has waited long enough for those, apart from the other groups, who may know that its group's disks are old.
    fn has_heard_enough(&mut self, _now: Time) -> bool {
        true
    }

    /// The furthest entry that any of them knows to be committed, and that its log lacks.
    fn furthest_receipt(&self) -> Option<(LogEnd, Holder)> {
        None
    }

    /// Why this program must not go on with this log, if it must not.
    fn objection(&self) -> Option<String> {
        None
    }
}

/// One member of one group.
pub struct Replica {
    log: Consensus,
    machine: Box<dyn Machine>,
    marks: MarkKeeper,
    replies: HeldReplies,
    /// The control group's. A shard is sent nothing that concerns them.
    detours: Detours,
    /// The term in which the state machine has been told that it leads.
    leading_term: Option<u64>,
    /// What is committed, and waits for a later turn. See [`Replica::hurry`] and [`Replica::settle`].
    unapplied: VecDeque<ToApply>,
    machine_due: Time,
    /// As the operator was last told.
    disk_refuses: bool,
}

impl Replica {
    /// Starts from what the disk holds, which may be nothing, or less than it once did. The disk then
    /// serves as this part's [`Worker`](quayside_cluster::Worker). `nonce` must be different at every start.
    pub fn recover(settings: Settings, nonce: u64, disk: &mut impl Disk) -> io::Result<Replica> {
        let mut machine: Box<dyn Machine> = match settings.group {
            Group::Control => Box::new(Control::new(settings.clone(), nonce)),
            Group::Shard(shard) => Box::new(
                Shard::new(settings.layout, shard, settings.replica).deciding(settings.inputs_in_a_wake),
            ),
        };
        let durable_state = disk.durable_state()?;
        let marks = MarkKeeper::new(settings.layout, settings.group, &durable_state.marks);
        let had_log = durable_state.set_aside;
        if let Some(snapshot) = &durable_state.snapshot {
            check_snapshot(settings.group, &snapshot.summary)?;
            machine.restore(snapshot);
        }
        let mut log = settings.load_consensus(nonce, durable_state, disk, |entry| {
            machine.apply(entry, &mut Outbox::default())
        })?;
        if let Some(objection) = machine.objection() {
            return Err(io::Error::new(io::ErrorKind::Unsupported, objection));
        }
        log.set_mark(None);
        log.space.note(Time::default(), disk.room());
        if had_log || machine.knows_of_world() {
            log.know_of_world();
        }
        Ok(Replica {
            log,
            machine,
            marks,
            replies: HeldReplies::default(),
            detours: Detours::default(),
            leading_term: None,
            unapplied: VecDeque::new(),
            machine_due: Time::default(),
            disk_refuses: false,
        })
    }

    /// For one that has just been recovered, by a caller who knows that no process has been this replica in this generation.
    /// No disk can tell that, as it may have gone back. The replica then needs no witnesses (`docs/recovery.md`, rule 12).
    pub fn be_the_first(&mut self) {
        self.log.be_the_first();
    }

    /// Whether this replica leads its group, as far as it knows.
    pub fn leads(&self) -> bool {
        self.leading_term.is_some()
    }

    /// Whether it has shown, since it started, that it lacks nothing that it ever acknowledged.
    pub fn is_trusted(&self) -> bool {
        self.log.is_trusted()
    }

    /// Sends and writes what Raft has ready.
    fn flush(&mut self, now: Time, out: &mut Outbox<Job>) {
        self.unapplied.extend(self.log.flush(now, out));
        // First, so that a deposed leader never takes its successor's entries for its own.
        if self.leading_term.is_some() && self.leading_term != self.log.term_led() {
            self.set_leading_term(None, out);
        }
    }

    /// The same, and applies what has been committed. A leader applies only as much as is left of the turn's `work`, or its
    /// heartbeats would wait.
    fn settle(&mut self, now: Time, work: &mut f32, out: &mut Outbox<Job>) {
        self.flush(now, out);
        while let Some(to_apply) = self.unapplied.pop_front_if(|_| *work < 1.0) {
            *work += self.machine.share_of_next_entry();
            match to_apply {
                ToApply::LogSnapshot(snapshot) => self.machine.restore(&snapshot),
                ToApply::Entry(entry) => {
                    self.machine.apply(&entry, out);
                    if self.leading_term.is_none() && self.log.term_led() == Some(entry.term) {
                        self.set_leading_term(Some(entry.term), out);
                    }
                }
            }
        }
        if self.machine.knows_of_world() {
            self.log.know_of_world();
        }
    }

    /// Nothing leaves before a turn ends, and a busy shard's entry takes a millisecond to apply. So one is left for the next
    /// turn, and this one begins the sync, or asks for the mark, that the show is waiting for. Returns whether it is to end here.
    fn hurry(&mut self, now: Time, out: &mut Outbox<Job>) -> bool {
        let was_settled = self.unapplied.is_empty();
        self.flush(now, out);
        let is_a_shards = self.machine.seals().is_some();
        let is_long = |it: &ToApply| matches!(it, ToApply::Entry(entry) if entry.data.len() >= LONG_ENTRY);
        if !(was_settled && is_a_shards && self.is_believed() && self.unapplied.iter().any(is_long)) {
            return false;
        }
        let committed = self.log.committed();
        let awaited = (self.leads() || self.log.has_awaited_commit())
            .then_some(committed)
            .max(self.replies.needs_mark());
        self.marks.wake(now, committed, awaited, &self.log, out);
        true
    }

    /// Until a world has opened, a group may lose its logs and begin again.
    fn is_believed(&self) -> bool {
        self.log.is_trusted() && self.machine.knows_of_world()
    }

    /// The rest of a turn.
    fn work(&mut self, now: Time, first: usize, out: &mut Outbox<Job>) {
        let mut work = 0.0;
        self.settle(now, &mut work, out);
        self.set_mark(now);
        let is_behind = || {
            self.log.contradicted_by.is_some()
                || self.machine.is_behind_the_world()
                || self.marks.contradicts(&self.log)
        };
        self.log.set_behind_the_world(self.leading_term.is_some() && is_behind());
        self.machine.note_free_answers(self.replies.has_free());
        self.machine_due = self.machine.wake(now, &mut self.log, out);
        if self.log.may_compact(now)
            && let Some(snapshot) = self.machine.take_snapshot()
        {
            self.log.compact(snapshot);
        }
        if self.marks.needs_write(now, &self.log) {
            self.log.write_if_idle();
        }
        self.settle(now, &mut work, out);
        let committed = if self.is_believed() { self.log.committed() } else { LogEnd::default() };
        self.replies.hold(now, self.log.committed(), &*self.machine, first, out);
        self.release_replies(now, out);
        if !self.unapplied.is_empty() {
            self.machine_due = self.machine_due.min(now + AT_ONCE);
        }
        self.marks.wake(now, committed, self.replies.needs_mark(), &self.log, out);
    }

    /// Tells the log how far it must reach, by all that is known outside its group.
    fn set_mark(&mut self, now: Time) {
        let (receipt, mark) = (self.machine.furthest_receipt(), self.marks.own_mark(now));
        let mark = mark.map(|mark| mark.max(receipt.map_or(mark, |(entry, _)| entry)));
        self.log.set_mark(mark.filter(|_| self.machine.has_heard_enough(now)));
        self.log.contradicted_by = receipt.map(|(_, holder)| holder);
    }

    fn release_replies(&mut self, now: Time, out: &mut Outbox<Job>) {
        if self.replies.needs_mark().is_none() {
            return;
        }
        let saved = self.marks.saved_elsewhere(&self.log).with_one(self.machine.saved_in_reserve(&self.log));
        if self.replies.release(now, saved, self.machine.seals(), self.machine.share_of_answers(now), out) {
            self.log.end_long_turn(now);
            self.unapplied.extend(self.log.flush(now, out));
            if self.machine.sent_share_of_answers(now, self.replies.has_free()) {
                self.machine_due = self.machine_due.min(now + AT_ONCE);
            }
        }
        if self.replies.is_overdue(now) {
            self.machine.ask_keepers_in_reserve(now, &self.log, out);
        }
    }

    fn set_leading_term(&mut self, leading_term: Option<u64>, out: &mut Outbox<Job>) {
        self.leading_term = leading_term;
        self.machine.set_leading(leading_term.is_some(), out);
        out.note(Event::Leads(leading_term.is_some()));
    }
}

impl Part for Replica {
    type Job = Job;
    type Done = Done;

    /// The log's comes first, then a [`DisklessWorker`] for the shadow and one for tickets, and then one for each of the [`MARK_SLOTS`]
    /// and [`TAIL_SLOTS`].
    fn worker_of(job: &Job) -> usize {
        match job {
            Job::CatchUp(_) => 1,
            Job::CheckTickets(_) => 2,
            Job::SaveMarks { slot, .. } => FIRST_MARK_WORKER + slot,
            Job::SaveTail { slot, .. } => FIRST_TAIL_WORKER + slot,
            _ => LOG_WORKER,
        }
    }

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Outbox<Job>) {
        let Some((from, message)) = self.detours.hear(now, (from, message), &self.log, out) else { return };
        match message {
            Message::PeerEnvelope(envelope) => {
                if !self.log.is_trusted() {
                    self.set_mark(now);
                }
                self.log.hear(now, from, envelope)
            }
            Message::Excuse(excuse) => self.log.excuse(excuse),
            Message::AskOpened(ask) => out.send(from, self.log.answer_roll_call(ask)),
            Message::TellOpened(tell) => self.log.hear_roll_call(from, tell),
            Message::Marks(marks) => self.marks.hear(from, marks),
            // More batches would age the answers that nobody has heard yet, until they were forgotten. The gate sends it again.
            Message::Submit(_) | Message::Detour(Detour::Inputs(..))
                if self.leads() && self.replies.is_stuck() => {}
            message => {
                let first = out.messages.len();
                self.machine.handle(now, from, message, &self.log, out);
                self.replies.hold(now, self.log.committed(), &*self.machine, first, out);
                self.detours.pass_back(now, first, &self.log, out);
            }
        }
    }

    fn finish(&mut self, now: Time, done: Done, out: &mut Outbox<Job>) {
        match done {
            Done::Written(_) | Done::NotWritten(_) => self.log.overlap.end(now, LOG_WORKER),
            Done::MarksSaved { slot, .. } => self.log.overlap.end(now, FIRST_MARK_WORKER + slot),
            Done::TailSaved { slot, .. } => self.log.overlap.end(now, FIRST_TAIL_WORKER + slot),
            _ => {}
        }
        match done {
            Done::Written(room) => {
                self.log.space.note(now, room);
                self.log.written(now, out);
                self.marks.written(Target::Log, true);
            }
            Done::MarksSaved { slot, is_synced } => self.marks.written(Target::Slot(slot), is_synced),
            Done::TailSaved { slot, is_synced } => self.log.tail_saved(now, slot, is_synced, out),
            Done::CaughtUp(shadow) => {
                let first = out.messages.len();
                self.machine.caught_up(shadow, out);
                self.replies.hold(now, self.log.committed(), &*self.machine, first, out);
            }
            Done::TicketsChecked(checks) => self.machine.tickets_checked(*checks),
            Done::Measured(room) => self.log.space.note(now, room),
            Done::NotWritten(write) => self.log.not_written(now, write, out),
            Done::EvictionEnded(has_ended) => self.log.eviction_ended(has_ended),
            Done::Fetched(entries) => self.log.fetched(entries),
            Done::PartlyRecalled(recall) => out.begin(Job::Recall(recall)),
            Done::Recalled(answers) => {
                self.log.recalled();
                let first = out.messages.len();
                out.messages.extend(answers);
                self.replies.hold(now, self.log.committed(), &*self.machine, first, out);
            }
        }
        if self.log.disk_refuses() != self.disk_refuses {
            self.disk_refuses = !self.disk_refuses;
            out.note(Event::DiskRefuses(self.disk_refuses));
        }
    }

    fn wake(&mut self, now: Time, out: &mut Outbox<Job>) {
        let first = out.messages.len();
        self.log.wake(now, out);
        self.detours.announce_election(now, &self.log, out);
        if self.hurry(now, out) {
            self.replies.hold(now, self.log.committed(), &*self.machine, first, out);
            self.machine_due = now + AT_ONCE;
        } else {
            self.work(now, first, out);
        }
        self.machine.sends(now, first, out);
        self.detours.pass_back(now, first, &self.log, out);
        let marks_due = self.marks.save(now, &self.log, out);
        for job in &out.jobs {
            if let Job::Write(_) | Job::SaveMarks { .. } | Job::SaveTail { .. } = job {
                self.log.overlap.begin(now, Replica::worker_of(job));
            }
        }
        self.machine_due = self.machine_due.min(marks_due).min(self.replies.next_wake(now));
    }

    fn next_wake(&self) -> Time {
        self.log.next_wake().min(self.machine_due)
    }

    fn is_pressed(&self) -> bool {
        self.machine.is_pressed()
    }

    fn refused_by(&mut self, peer: Address) {
        self.log.refused_by(peer);
    }

    fn drain(&mut self) {
        self.log.drain();
    }

    fn is_drained(&self) -> bool {
        self.log.is_drained()
    }
}

/// For what is never stored.
fn to_bytes(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}
