//! The two sets of rules for recovery that the model can run: the real ones, and those that they replaced.

use std::fmt::Debug;
use std::hash::Hash;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{Course, Incarnation, LogEnd, RecoveryReport};

use crate::safety::{Phase, Recovery};
use crate::{Eviction, HardState};

pub trait Rules: Clone + Debug + Eq + Hash + Send + Sync + 'static {
    fn start(me: ReplicaId, replicas: u8, nonce: u64, on_disk: HardState) -> Self;
    fn vector(&self) -> &[Incarnation];
    fn phase(&self) -> Phase;
    fn merge(&mut self, from: ReplicaId, theirs: &[Incarnation]) -> Vec<ReplicaId>;
    fn is_current(&self, from: ReplicaId, theirs: &[Incarnation]) -> bool;
    fn may_promise(&self, to: ReplicaId) -> bool;
    fn may_vote_for(&self, log: LogEnd) -> bool;
    fn report(&self, term: u64, last: LogEnd) -> RecoveryReport;
    fn hear(
        &mut self,
        from: ReplicaId,
        theirs: &[Incarnation],
        recovery_report: RecoveryReport,
    ) -> Option<u64>;
    /// After every step: where the log ends in memory and on the disk.
    fn holds(&mut self, in_memory: LogEnd, on_disk: LogEnd);
    /// All that is in memory is on the disk.
    fn synced(&mut self);
    fn be_the_first(&mut self) {}
    fn rule_out_rollbacks(&mut self) {}
    fn set_mark(&mut self, _mark: LogEnd, _last: LogEnd) {}
    fn hear_course(&mut self, _: ReplicaId, _: &[Incarnation], _theirs: Course, _ours: Course) {}
    fn may_copy(&self, _: ReplicaId) -> bool {
        true
    }
    /// For the next write, and whether there must be one.
    fn eviction(&self) -> (Option<Eviction>, bool) {
        (None, false)
    }
    /// The disk has no eviction any more, whatever else it lacks.
    fn eviction_ended(&mut self) {}
    fn evict(&mut self, _: ReplicaId) -> bool {
        false
    }
    fn compare(&mut self, _: ReplicaId, _: &[Incarnation], _theirs: RecoveryReport, _ours: RecoveryReport) {}
    fn does_without(&self, _: ReplicaId) -> bool {
        false
    }
    fn give_up(&mut self, _: Option<ReplicaId>, _begins_no_era: bool) -> bool {
        false
    }
    fn given_up(&self) -> Option<ReplicaId> {
        None
    }
    const TRANSFERS_STATE: bool;
}

impl Rules for Recovery {
    const TRANSFERS_STATE: bool = true;

    fn start(me: ReplicaId, replicas: u8, nonce: u64, on_disk: HardState) -> Self {
        Recovery::new(me, replicas, nonce, on_disk)
    }
    fn vector(&self) -> &[Incarnation] {
        self.vector()
    }
    fn phase(&self) -> Phase {
        self.phase()
    }
    fn merge(&mut self, from: ReplicaId, theirs: &[Incarnation]) -> Vec<ReplicaId> {
        self.merge(from, theirs)
    }
    fn is_current(&self, from: ReplicaId, theirs: &[Incarnation]) -> bool {
        self.is_current(from, theirs)
    }
    fn may_promise(&self, to: ReplicaId) -> bool {
        self.may_promise(to)
    }
    fn may_vote_for(&self, _: LogEnd) -> bool {
        self.phase() == Phase::Trusted
    }
    fn report(&self, term: u64, last: LogEnd) -> RecoveryReport {
        self.report(term, last)
    }
    fn hear(
        &mut self,
        from: ReplicaId,
        theirs: &[Incarnation],
        recovery_report: RecoveryReport,
    ) -> Option<u64> {
        self.hear(from, theirs, recovery_report)
    }
    fn holds(&mut self, in_memory: LogEnd, _: LogEnd) {
        self.holds(in_memory);
    }
    fn synced(&mut self) {
        self.synced(self.incarnation());
        self.saved(self.eviction());
        self.era_saved(self.era());
    }
    fn give_up(&mut self, absent: Option<ReplicaId>, begins_no_era: bool) -> bool {
        if begins_no_era {
            self.take_the_past_for_closed();
        }
        self.give_up(absent)
    }
    fn given_up(&self) -> Option<ReplicaId> {
        self.given_up()
    }
    fn rule_out_rollbacks(&mut self) {
        self.rule_out_rollbacks();
    }
    fn be_the_first(&mut self) {
        self.be_the_first();
    }
    fn set_mark(&mut self, mark: LogEnd, last: LogEnd) {
        self.set_mark(Some(mark), last);
    }
    fn hear_course(&mut self, from: ReplicaId, vector: &[Incarnation], theirs: Course, ours: Course) {
        self.hear_course(from, vector, theirs, ours);
    }
    fn may_copy(&self, donor: ReplicaId) -> bool {
        self.may_copy(donor)
    }
    fn eviction(&self) -> (Option<Eviction>, bool) {
        (self.eviction(), self.must_forget_eviction())
    }
    fn eviction_ended(&mut self) {
        self.saved(None);
    }
    fn evict(&mut self, other: ReplicaId) -> bool {
        self.evict(other)
    }
    fn does_without(&self, other: ReplicaId) -> bool {
        self.does_without(other)
    }
    fn compare(
        &mut self,
        from: ReplicaId,
        vector: &[Incarnation],
        theirs: RecoveryReport,
        ours: RecoveryReport,
    ) {
        self.compare(from, vector, theirs, ours);
    }
}

/// The rules as they were first built (journal/old-disks.md), kept to show that the model finds their faults.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OldRules {
    me: ReplicaId,
    vector: Vec<Incarnation>,
    recovery_reports: Vec<Option<RecoveryReport>>,
    phase: Phase,
}

impl Rules for OldRules {
    const TRANSFERS_STATE: bool = false;

    fn start(me: ReplicaId, replicas: u8, nonce: u64, _: HardState) -> Self {
        let mut vector = vec![Incarnation::default(); replicas.into()];
        vector[me.index()] = Incarnation { era: 0, count: 1, nonce };
        OldRules { me, vector, recovery_reports: vec![None; replicas.into()], phase: Phase::Suspect }
    }
    fn vector(&self) -> &[Incarnation] {
        &self.vector
    }
    fn phase(&self) -> Phase {
        self.phase
    }
    fn merge(&mut self, _: ReplicaId, theirs: &[Incarnation]) -> Vec<ReplicaId> {
        let mut restarted = Vec::new();
        for (replica, (known, &told)) in (0..).map(ReplicaId).zip(self.vector.iter_mut().zip(theirs)) {
            if told <= *known {
                continue;
            } else if replica == self.me {
                known.count = told.count + 1;
                self.recovery_reports.fill(None);
            } else {
                *known = told;
                self.recovery_reports[replica.index()] = None;
                restarted.push(replica);
            }
        }
        restarted
    }
    fn is_current(&self, from: ReplicaId, theirs: &[Incarnation]) -> bool {
        [from, self.me].iter().all(|end| theirs[end.index()] == self.vector[end.index()])
    }
    fn may_promise(&self, _: ReplicaId) -> bool {
        true
    }
    fn may_vote_for(&self, log: LogEnd) -> bool {
        self.phase == Phase::Trusted || matches!(self.phase, Phase::CatchingUp { bar } if log >= bar)
    }
    fn report(&self, term: u64, last: LogEnd) -> RecoveryReport {
        RecoveryReport {
            term,
            last,
            trusted: self.phase == Phase::Trusted,
            recovered: true,
            is_known: true,
            suffices: false,
            keeps_out: None,
            has_era: true,
        }
    }
    fn hear(&mut self, from: ReplicaId, _: &[Incarnation], recovery_report: RecoveryReport) -> Option<u64> {
        if self.phase == Phase::Trusted {
            return None;
        }
        self.recovery_reports[from.index()] = Some(recovery_report);
        let heard: Vec<_> = self.recovery_reports.iter().flatten().collect();
        let trusted: Vec<_> = heard.iter().copied().filter(|other| other.trusted).collect();
        let replicas = self.vector.len();
        let witnesses = match trusted.len() > replicas / 2 {
            true => trusted,
            false => Some(heard).filter(|heard| heard.len() == replicas - 1)?,
        };
        let bar = witnesses.iter().map(|witness| witness.last).max()?;
        if let Phase::CatchingUp { bar: earlier } = self.phase {
            self.phase = Phase::CatchingUp { bar: bar.min(earlier) };
            return None;
        }
        self.phase = Phase::CatchingUp { bar };
        witnesses.iter().map(|witness| witness.term).max()
    }
    fn holds(&mut self, _: LogEnd, on_disk: LogEnd) {
        if self.may_vote_for(on_disk) {
            self.phase = Phase::Trusted;
            self.recovery_reports.fill(None);
        }
    }
    fn synced(&mut self) {}
}
