//! How a replica that has started comes to be trusted. `docs/recovery.md` states the protocol and why it is
//! safe; the rules here carry its numbers. The model checker runs this very file.
//!
//! A disk cannot tell that it is old, so at every start a replica may have forgotten two kinds of promise.
//! *I follow no earlier term*: so it hears nothing of Raft until witnesses have told it their terms. *I hold this
//! entry*: so it neither votes nor campaigns until its log is as good as the best of theirs.

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{Course, Incarnation, LogEnd, RecoveryReport};

use super::courses::{Courses, Standing};
use crate::{Eviction, HardState};

/// No start draws this nonce. In a crash vector it stands for a replica that has been evicted, and outranks every start with
/// the same count.
const EVICTED: u64 = u64::MAX;

/// One replica's way from suspect to trusted, and the crash vector by which it tells incarnations apart.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    me: ReplicaId,
    /// The crash vector. By replica: the greatest incarnation of it that this one has heard of.
    vector: Vec<Incarnation>,
    /// By replica: whether its present incarnation has shown that it knows ours.
    knows_me: Vec<bool>,
    /// By replica: the latest report that it sent with a crash vector equal to ours.
    recovery_reports: Vec<Option<RecoveryReport>>,
    courses: Courses,
    phase: Phase,
    /// This replica has been trusted on this disk.
    recovered: bool,
    /// No part knows of a world, so there is nothing that this group could have lost.
    is_first_boot: bool,
    /// Where some witness's log must reach, by what other groups know. None while they have not said.
    mark: Option<LogEnd>,
    /// While this one stays evicted, this replica is witness enough for the one that is left.
    suffices_without: Option<ReplicaId>,
    /// What the disk may say.
    keeps_out: Option<Eviction>,
    /// That replica has been heard of since. To evict it again does not make up for what it may have committed meanwhile.
    is_back: bool,
    /// The last era that this process has synced.
    saved_era: u32,
    /// The operator has said so. Without that nobody is given up: four disks of which two have gone back look just like four
    /// sound ones.
    disks_never_roll_back: bool,
    /// The one of five that the other four have not heard for long.
    given_up: Option<ReplicaId>,
    /// No promise of an earlier process of this replica can be counted with any of the present era, unless it is known here.
    is_past_closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    /// It takes no part in Raft.
    Suspect,
    /// It follows a leader, but does not vote. `bar` is where its log must reach: a log that ends there or later
    /// holds every entry whose commit counted this replica's acknowledgement.
    CatchingUp {
        bar: LogEnd,
    },
    /// It has reached its bar, in memory.
    Syncing,
    Trusted,
}

impl Recovery {
    /// `nonce` must be different at every start.
    pub fn new(me: ReplicaId, replicas: u8, nonce: u64, on_disk: HardState) -> Recovery {
        let (replicas, HardState { recovered, era, eviction: keeps_out, .. }) = (replicas.into(), on_disk);
        let mut vector = vec![Incarnation { era, ..Incarnation::default() }; replicas];
        vector[me.index()] = Incarnation { era, count: 1, nonce: nonce.min(EVICTED - 1) };
        Recovery {
            me,
            vector,
            knows_me: vec![false; replicas],
            recovery_reports: vec![None; replicas],
            courses: Courses::new(replicas),
            phase: Phase::Suspect,
            recovered,
            is_first_boot: false,
            mark: Some(LogEnd::default()),
            suffices_without: None,
            keeps_out,
            is_back: false,
            saved_era: 0,
            disks_never_roll_back: false,
            given_up: None,
            is_past_closed: false,
        }
    }

    /// Rule 12. No process has been this replica before, so it has no promise to forget. Its count is below that of every
    /// other start, and an eviction by those who have never heard of it outranks it too.
    pub fn be_the_first(&mut self) {
        self.vector[self.me.index()] =
            Incarnation { era: 0, count: 0, nonce: self.incarnation().nonce.max(1) };
        self.phase = Phase::CatchingUp { bar: LogEnd::default() };
    }

    /// Rule 13. Takes the operator's word that a disk may be emptied, but is never put back as it once was.
    pub fn rule_out_rollbacks(&mut self) {
        self.disks_never_roll_back = true;
    }

    pub fn vector(&self) -> &[Incarnation] {
        &self.vector
    }

    pub fn incarnation(&self) -> Incarnation {
        self.vector[self.me.index()]
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    /// What this replica tells the others, given where Raft stands.
    pub fn report(&self, term: u64, last: LogEnd) -> RecoveryReport {
        let (trusted, suffices) = (self.phase == Phase::Trusted, self.suffices_without.is_some());
        let is_known = self.replicas().all(|other| other == self.me || self.knows_me[other.index()]);
        let keeps_out = self.keeps_out.map(|it| it.replica);
        let (recovered, has_era) = (self.recovered, self.has_era());
        RecoveryReport { term, last, trusted, recovered, is_known, suffices, keeps_out, has_era }
    }

    /// Rule 13. For the hard state.
    pub fn era(&self) -> u32 {
        self.incarnation().era
    }

    /// If not, the caller must write the hard state, and then call [`Recovery::era_saved`].
    pub fn has_era(&self) -> bool {
        self.saved_era == self.era()
    }

    pub fn era_saved(&mut self, era: u32) {
        self.saved_era = era;
    }

    /// Rule 13. Takes in which one of five, if any, counts as a lost disk for now. Returns whether that has begun a new era.
    /// Nothing that any replica has promised may then be counted any more.
    pub fn give_up(&mut self, absent: Option<ReplicaId>) -> bool {
        let may_give_up = self.disks_never_roll_back && self.vector.len() == 5;
        self.given_up = absent.filter(|&absent| may_give_up && absent != self.me);
        let begins = !self.is_past_closed && self.are_four_enough() && self.witnesses().is_none();
        if begins {
            let (era, nonce) = (self.era() + 1, self.incarnation().nonce);
            self.vector.fill(Incarnation { era, ..Incarnation::default() });
            self.vector[self.me.index()] = Incarnation { era, count: 1, nonce };
            (self.phase, self.is_past_closed) = (Phase::Suspect, true);
            self.knows_me.fill(false);
            self.forget_reports();
            self.replicas().for_each(|replica| self.courses.note_restart(replica));
        }
        begins
    }

    #[cfg(test)]
    pub fn given_up(&self) -> Option<ReplicaId> {
        self.given_up
    }

    /// For the model, to show what goes wrong without a new era.
    #[cfg(test)]
    pub fn take_the_past_for_closed(&mut self) {
        self.is_past_closed = true;
    }

    /// Rule 13. Whether this replica has no better way on than to take all but the one that has been given up for witnesses, and
    /// nothing shows that more than one of their disks is old.
    fn are_four_enough(&self) -> bool {
        let best = self.reports().map(|other| other.last).max();
        let is_stuck = match self.phase {
            Phase::Suspect => true,
            Phase::CatchingUp { bar } => best < Some(bar),
            Phase::Syncing | Phase::Trusted => false,
        };
        is_stuck
            && self.given_up.is_some_and(|absent| self.unheard().eq([absent]))
            && self.blank().count() <= 1
            && self.mark.is_some_and(|mark| best >= Some(mark))
            && self.dispute().is_none()
            && !self.courses.is_foreign(self.me)
    }

    /// Rule 10. The eviction for the hard state. It ends once the evicted replica has been heard of again.
    pub fn eviction(&self) -> Option<Eviction> {
        let kept = self.keeps_out.filter(|_| !self.is_back)?;
        Some(Eviction { count: kept.count.max(self.vector[kept.replica.index()].count), ..kept })
    }

    /// Whether the disk may still have an eviction that has ended.
    pub fn must_forget_eviction(&self) -> bool {
        self.is_back
    }

    /// The last write, which had this eviction, is on the disk.
    pub fn saved(&mut self, eviction: Option<Eviction>) {
        if eviction.is_none() && self.must_forget_eviction() {
            (self.keeps_out, self.is_back) = (None, false);
        }
    }

    /// Rule 10. Takes up the eviction on this replica's disk, if the other that is left has it too. Until then it may be an
    /// old disk's, and must not put a living replica out.
    fn resume_eviction(&mut self, from: ReplicaId, report: RecoveryReport) {
        let Some(Eviction { replica, count }) = self.eviction() else { return };
        let evicted = Incarnation { era: 0, count, nonce: EVICTED };
        if report.keeps_out == Some(replica) && from != replica && self.vector[replica.index()] < evicted {
            self.vector[replica.index()] = evicted;
            self.forget_reports();
        }
    }

    pub fn is_evicted(&self, replica: ReplicaId) -> bool {
        self.vector[replica.index()].nonce == EVICTED
    }

    /// The `recovered` flag for the hard state, in a write that saves everything that is in memory.
    pub fn is_recovered_once_synced(&self) -> bool {
        self.recovered || self.phase == Phase::Syncing
    }

    /// Rule 1. Takes in the vector on a message, and returns the replicas that have a new incarnation by it.
    /// Nothing that those promised before may be counted any more. This replica may be one of them.
    pub fn merge(&mut self, from: ReplicaId, theirs: &[Incarnation]) -> Vec<ReplicaId> {
        if !self.is_well_formed(from, theirs) {
            return Vec::new();
        }
        self.given_up.take_if(|&mut absent| absent == from);
        let restarted: Vec<_> =
            self.replicas().filter(|it| theirs[it.index()] > self.vector[it.index()]).collect();
        for &replica in &restarted {
            let (known, told) = (&mut self.vector[replica.index()], theirs[replica.index()]);
            if replica == self.me {
                // An earlier run of this replica had a greater incarnation. Take a greater one still, and recover
                // again, since no witness knows it yet.
                (known.era, known.count) = (told.era, told.count + 1);
                self.phase = Phase::Suspect;
                self.knows_me.fill(false);
            } else {
                *known = told;
                self.knows_me[replica.index()] = false;
            }
            self.forget_reports();
            self.courses.note_restart(replica);
            self.is_back |=
                self.keeps_out.is_some_and(|it| it.replica == replica) && !self.is_evicted(replica);
            self.suffices_without.take_if(|&mut evicted| [evicted, self.me].contains(&replica));
        }
        self.knows_me[from.index()] |= self.is_current(from, theirs);
        restarted
    }

    /// Rule 8. Outranks another replica of three, as if it had restarted. Returns whether that is news. The caller must then
    /// forget what it has promised.
    pub fn evict(&mut self, other: ReplicaId) -> bool {
        let evicts = self.vector.len() == 3 && self.phase == Phase::Trusted && self.evicted().is_none();
        if evicts {
            (self.vector[other.index()].nonce, self.knows_me[other.index()]) = (EVICTED, false);
        }
        evicts
    }

    /// Rule 8. A trusted replica that knows of an eviction promises nothing more to the evicted. So once `ours` covers its
    /// report, all that it has promised, or will, is known here.
    pub fn compare(
        &mut self,
        from: ReplicaId,
        theirs: &[Incarnation],
        report: RecoveryReport,
        ours: RecoveryReport,
    ) {
        let is_covered =
            report.trusted && ours.trusted && report.term <= ours.term && report.last <= ours.last;
        if is_covered && theirs == self.vector {
            self.suffices_without =
                self.suffices_without.or(self.evicted().filter(|&evicted| evicted != from));
            let eviction =
                |replica: ReplicaId| Eviction { replica, count: self.vector[replica.index()].count };
            self.keeps_out = self.keeps_out.or(self.suffices_without.map(eviction));
        }
    }

    /// Rule 11. Whether, for all that this one can say, another process may take that replica's place though the old one runs on.
    /// Of three, the old one might otherwise be witness enough for a disk that has forgotten the move.
    pub fn does_without(&self, other: ReplicaId) -> bool {
        self.phase == Phase::Trusted && (self.vector.len() > 3 || self.suffices_without == Some(other))
    }

    fn evicted(&self) -> Option<ReplicaId> {
        self.replicas().find(|&replica| self.is_evicted(replica))
    }

    /// Rule 2, for the receiver: a message counts only between the present incarnations of both ends.
    pub fn is_current(&self, from: ReplicaId, theirs: &[Incarnation]) -> bool {
        self.is_well_formed(from, theirs)
            && [from, self.me].iter().all(|end| theirs[end.index()] == self.vector[end.index()])
    }

    /// Rule 2, for the sender: promises go only to a replica that knows our incarnation. After a restart our next
    /// incarnation is then sure to be greater than the one that it knows, even if everybody else has forgotten that
    /// one.
    pub fn may_promise(&self, to: ReplicaId) -> bool {
        self.knows_me[to.index()]
    }

    /// Rule 9. Takes in the course that comes with a report, before that is given to [`Recovery::hear`].
    pub fn hear_course(&mut self, from: ReplicaId, theirs: &[Incarnation], course: Course, ours: Course) {
        if theirs == self.vector && matches!(self.phase, Phase::Suspect | Phase::CatchingUp { .. }) {
            self.courses.note(from, course);
            self.courses.note(self.me, ours);
        }
    }

    pub fn standing(&self) -> Standing {
        if self.phase == Phase::Suspect { self.courses.standing(self.me) } else { Standing::Agreed }
    }

    /// Two replicas whose logs contradict each other, with no majority to say which is wrong.
    pub fn dispute(&self) -> Option<[ReplicaId; 2]> {
        self.dispute_among(|_| true)
    }

    fn dispute_among(&self, counts: impl Fn(ReplicaId) -> bool) -> Option<[ReplicaId; 2]> {
        let counts = |&replica: &ReplicaId| counts(replica) && !self.courses.is_foreign(replica);
        self.replicas().filter(counts).find_map(|one| Some([one, self.courses.rivals(one).find(counts)?]))
    }

    /// A replica's latest report. A foreign log counts as an empty disk. One that may still say that a living replica is
    /// evicted does not count, as the group could then go on without it.
    fn report_of(&self, replica: ReplicaId) -> Option<RecoveryReport> {
        let is_true = |report: &RecoveryReport| report.keeps_out.is_none_or(|it| self.is_evicted(it));
        let (report, last) = (self.recovery_reports[replica.index()].filter(is_true)?, LogEnd::default());
        let blank = RecoveryReport { last, trusted: false, recovered: false, suffices: false, ..report };
        Some(if self.courses.is_foreign(replica) { blank } else { report })
    }

    fn reports(&self) -> impl Iterator<Item = RecoveryReport> + Clone {
        self.replicas().filter_map(|replica| self.report_of(replica))
    }

    fn forget_reports(&mut self) {
        self.recovery_reports.fill(None);
        self.courses.clear();
    }

    /// Rules 3 and 4. Returns, as this replica stops being suspect, the latest term in which an earlier incarnation
    /// can have made a promise that counts.
    pub fn hear(
        &mut self,
        from: ReplicaId,
        theirs: &[Incarnation],
        recovery_report: RecoveryReport,
    ) -> Option<u64> {
        if self.phase == Phase::Suspect {
            self.resume_eviction(from, recovery_report);
        }
        if theirs != self.vector || !self.is_well_formed(from, theirs) {
            return None;
        }
        let (Phase::Suspect | Phase::CatchingUp { .. }) = self.phase else { return None };
        self.recovery_reports[from.index()] = Some(recovery_report);
        let witnesses = self.witnesses()?;
        self.courses.vet();
        let bar = witnesses.iter().map(|witness| witness.last).max()?;
        if let Phase::CatchingUp { bar: earlier } = self.phase {
            // Any set of witnesses gives a safe bar, so keep the lowest. An earlier bar may have counted entries that
            // their only holder has since lost in a crash, and could then never be reached.
            self.phase = Phase::CatchingUp { bar: bar.min(earlier) };
            return None;
        }
        self.phase = Phase::CatchingUp { bar };
        witnesses.iter().map(|witness| witness.term).max()
    }

    /// Rule 5. This replica's log ends here, in memory. Returns true, once, if that is far enough: the caller must
    /// then write the log and the hard state, and call [`Recovery::synced`].
    pub fn holds(&mut self, last: LogEnd) -> bool {
        let has_caught_up = matches!(self.phase, Phase::CatchingUp { bar } if last >= bar);
        if has_caught_up {
            self.phase = Phase::Syncing;
            self.forget_reports();
        }
        has_caught_up
    }

    /// The write that `incarnation` began on catching up is on the disk. Returns whether it is trusted by that.
    pub fn synced(&mut self, incarnation: Incarnation) -> bool {
        let is_awaited = self.phase == Phase::Syncing && incarnation == self.incarnation();
        if is_awaited {
            (self.phase, self.recovered, self.is_past_closed) = (Phase::Trusted, true, true);
        }
        is_awaited
    }

    /// Rule 9. A replica that has started since the witnesses spoke may have brought a copy's log.
    pub fn may_copy(&self, donor: ReplicaId) -> bool {
        self.courses.is_vetted(donor) || self.report_of(donor).is_some_and(|it| it.trusted)
    }

    /// The replicas whose logs, by their latest reports, reach this one's bar. The best is first.
    pub fn donors(&self) -> Vec<ReplicaId> {
        let Phase::CatchingUp { bar } = self.phase else { return Vec::new() };
        let last =
            |&other: &ReplicaId| self.report_of(other).filter(|_| self.may_copy(other)).map(|it| it.last);
        let mut donors: Vec<_> = self.replicas().filter(|other| last(other) >= Some(bar)).collect();
        donors.sort_by_key(|other| std::cmp::Reverse(last(other)));
        donors
    }

    /// The others that a suspect has yet to hear from.
    pub fn unheard(&self) -> impl Iterator<Item = ReplicaId> {
        self.replicas().filter(|&other| other != self.me && self.report_of(other).is_none())
    }

    /// Rule 6. The replicas that have never been trusted on their disks, if they are a majority. Such a group knows
    /// nothing: it is new, or it may have lost entries.
    pub fn blank_majority(&self) -> Option<Vec<ReplicaId>> {
        (self.blank().count() > self.vector.len() / 2).then(|| self.blank().collect())
    }

    fn blank(&self) -> impl Iterator<Item = ReplicaId> {
        self.replicas().filter(|&replica| match replica == self.me {
            true => !self.recovered,
            false => self.report_of(replica).is_some_and(|it| !it.recovered),
        })
    }

    pub fn set_first_boot(&mut self, is_first_boot: bool) {
        self.is_first_boot = is_first_boot;
    }

    /// Rule 7. Other groups know that the entry at `mark` was committed, and this replica's own log ends at `last`.
    pub fn set_mark(&mut self, mark: Option<LogEnd>, last: LogEnd) {
        self.mark = mark.map(|mark| if last >= mark { LogEnd::default() } else { mark });
    }

    /// Whether all have reported, and no log reaches the mark. Then more disks are old than the group survives.
    pub fn falls_short_of_mark(&self) -> bool {
        let best = self.reports().map(|other| other.last).max();
        (self.unheard().next().is_none() || self.is_paired()) && best < self.mark
    }

    /// Rule 10. Whether this replica's disk and another's both keep the third out. One of the two is not old, and so is right.
    fn is_paired(&self) -> bool {
        let evicted = self.eviction().filter(|it| {
            self.vector[it.replica.index()] == Incarnation { era: 0, count: it.count, nonce: EVICTED }
        });
        evicted.is_some_and(|evicted| self.reports().any(|other| other.keeps_out == Some(evicted.replica)))
    }

    /// Rule 3. Reports from enough other replicas that one of them must still hold whatever a majority once held:
    /// from a majority of the group who are trusted, or from one that suffices, or else from all the others
    /// that are not kept out, or given up.
    fn witnesses(&self) -> Option<Vec<RecoveryReport>> {
        if self.courses.is_foreign(self.me) {
            return None;
        }
        let heard = self.reports();
        let trusted = heard.clone().filter(|other| other.trusted);
        if trusted.clone().count() > self.vector.len() / 2 || trusted.clone().any(|other| other.suffices) {
            let counts = |it| it == self.me || self.report_of(it).is_some_and(|it| it.trusted);
            return self.dispute_among(counts).is_none().then(|| trusted.collect());
        }
        // Rule 13. No promise is made in an era that a majority could forget.
        if heard.clone().filter(|other| other.has_era).count() + usize::from(self.has_era())
            <= self.vector.len() / 2
        {
            return None;
        }
        if self.is_past_closed && self.are_four_enough() {
            return Some(heard.collect());
        }
        // Of three, a replica may recover with one witness, and then outranks only those of its past that the witness knew.
        let counts = |other: RecoveryReport| other.trusted || other.is_known || self.vector.len() > 3;
        let is_everyone = self.unheard().next().is_none() && heard.clone().all(counts);
        let is_whole = self.blank_majority().is_none() && self.mark.is_some() && !self.falls_short_of_mark();
        ((is_everyone || self.is_paired()) && self.dispute().is_none() && (self.is_first_boot || is_whole))
            .then(|| heard.collect())
    }

    fn is_well_formed(&self, from: ReplicaId, theirs: &[Incarnation]) -> bool {
        theirs.len() == self.vector.len()
            && from.index() < theirs.len()
            && from != self.me
            && theirs.iter().all(|it| it.era == theirs[0].era)
    }

    fn replicas(&self) -> impl Iterator<Item = ReplicaId> + Clone + use<> {
        (0..self.vector.len() as u8).map(ReplicaId)
    }
}
