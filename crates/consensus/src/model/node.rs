//! One replica of the model: a small Raft, driven by its rules for recovery as `safety::Member` drives the real one.

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{Course, Incarnation, LogEnd, RecoveryReport};

use super::rules::Rules;
use crate::safety::{Acknowledged, Phase};
use crate::{Eviction, HardState};

pub const MOST_ENTRIES: usize = 4;
/// The term in which a copy of the group has gone on. The group itself strides over it.
pub const COPY_TERM: u8 = 8;

/// The term of each entry, and then zeroes. An entry is known by its term and index, as a term has one leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(pub [u8; MOST_ENTRIES]);

impl Log {
    pub fn len(self) -> usize {
        self.0.iter().take_while(|&&term| term > 0).count()
    }

    pub fn end(self) -> LogEnd {
        LogEnd { term: self.0[..self.len()].last().map_or(0, |&term| term.into()), index: self.len() as u64 }
    }

    pub fn prefix(mut self, len: usize) -> Log {
        self.0[len..].fill(0);
        self
    }

    pub fn course(self, commit: u8) -> Course {
        let ends = (1..=self.len()).map(|len| self.prefix(len).end());
        let mut terms = Vec::from_iter(ends);
        terms.dedup_by_key(|first| first.term);
        Course { terms, last: self.end(), commit: commit.into() }
    }

    pub fn starts_with(self, other: Log) -> bool {
        self.prefix(other.len()) == other
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: u8,
    pub vote: Option<u8>,
    pub log: Log,
    pub recovered: bool,
    pub era: u32,
    pub eviction: Option<Eviction>,
    /// How much of the log it knows to be committed. None in a group that does not compare courses.
    pub commit: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    /// With a bit for each vote.
    Candidate(u8),
    Leader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Body {
    /// With the log and how much of it is committed, if courses are compared.
    Status(RecoveryReport, Option<(Log, u8)>),
    Append {
        term: u8,
        log: Log,
    },
    /// To any other replica, from a follower or the leader.
    Acknowledge {
        term: u8,
        index: u8,
    },
    AskVote {
        term: u8,
        last: LogEnd,
    },
    Vote {
        term: u8,
    },
    /// The leader hands over.
    TimeoutNow {
        term: u8,
    },
    NewState {
        end: LogEnd,
        log: Log,
    },
}

/// A rule to leave out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    PromisesToAnyone,
    WitnessesNeedNotAgree,
    EarlierTermCounts,
    LeaderAcknowledgesBeforeItsSync,
    DropsEntriesWithinATerm,
    SufficesWithAShorterLog,
    WitnessesNeedNotBeKnown,
    CoursesAreNotCompared,
    CopiesAnyLog,
    WitnessesNeedNotForgetAnEviction,
    MovesAreNotSynced,
    MovesAnyReplica,
    FirstStartOutranksAnEviction,
    AnyOpeningIsAFirstStart,
    /// Two of three that have restarted evict the third, and go on if a log reaches the mark.
    PairGoesOnByMarks,
    /// Four of five are each other's witnesses with no more ado.
    FourBeginNoEra,
    /// A start takes no era from its disk.
    ErasAreNotSynced,
    /// One that has restarted takes three witnesses in an era that was begun before it started.
    AnyEraButTheFirstWillDo,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node<R> {
    pub me: u8,
    pub rules: R,
    pub memory: Disk,
    pub disk: Disk,
    /// It was wiped or rewound, and has not been trusted since.
    pub is_old: bool,
    pub role: Role,
    /// How much of this term's leader's log it has.
    pub matched: u8,
    /// Its vote was asked for by the candidate's present incarnation.
    pub has_granted: bool,
    acknowledged: Acknowledged,
}

impl<R: Rules> Node<R> {
    pub fn start(me: u8, replicas: u8, nonce: u64, disk: Disk, is_old: bool) -> Self {
        let Disk { recovered, era, eviction, .. } = disk;
        let on_disk = HardState { recovered, era, eviction, ..HardState::default() };
        let (rules, acknowledged) =
            (R::start(ReplicaId(me), replicas, nonce, on_disk), Acknowledged::new(replicas));
        let role = Role::Follower;
        Node { me, rules, memory: disk, disk, is_old, role, matched: 0, has_granted: false, acknowledged }
    }

    pub fn be_the_first(&mut self, flaw: Option<Flaw>) {
        if flaw != Some(Flaw::FirstStartOutranksAnEviction) {
            return self.rules.be_the_first();
        }
        // It makes its witnesses up, and so keeps the count of any other start.
        let vector = self.rules.vector().to_vec();
        let report = RecoveryReport { trusted: true, ..self.rules.report(1, LogEnd::default()) };
        (0..vector.len() as u8).for_each(|other| _ = self.rules.hear(ReplicaId(other), &vector, report));
    }

    pub fn is_trusted(&self) -> bool {
        self.rules.phase() == Phase::Trusted
    }

    pub fn is_synced(&self) -> bool {
        self.memory == self.disk
            && self.rules.phase() != Phase::Syncing
            && !self.rules.eviction().1
            && self.rules.report(0, LogEnd::default()).has_era
    }

    pub fn sync(&mut self) {
        self.rules.synced();
        self.memory.recovered |= self.is_trusted();
        self.disk = self.memory;
        self.settle();
    }

    /// All that a full disk can do.
    pub fn end_eviction(&mut self) {
        self.disk.eviction = None;
        self.rules.eviction_ended();
    }

    pub fn settle(&mut self) {
        self.rules.holds(self.memory.log.end(), self.disk.log.end());
        (self.memory.eviction, self.memory.era) = (self.rules.eviction().0, self.rules.vector()[0].era);
        self.is_old &= !self.is_trusted();
    }

    pub fn status(&self) -> Body {
        let Disk { term, log, commit, .. } = self.memory;
        Body::Status(self.rules.report(term.into(), log.end()), commit.map(|commit| (log, commit)))
    }

    /// All that it might say to that replica now, apart from its status. It may say each any number of times.
    pub fn raft_messages(&self, to: u8, flaw: Option<Flaw>, say: &mut impl FnMut(Body)) {
        let Disk { term, vote, log, .. } = self.memory;
        if self.rules.phase() == Phase::Suspect {
            return;
        }
        match self.role {
            Role::Leader => {
                (1..=log.len()).for_each(|len| say(Body::Append { term, log: log.prefix(len) }));
                say(Body::TimeoutNow { term });
                let index = if flaw == Some(Flaw::LeaderAcknowledgesBeforeItsSync) {
                    log.len()
                } else {
                    self.synced()
                };
                if index > 0 {
                    say(Body::Acknowledge { term, index: index as u8 });
                }
            }
            _ if self.memory != self.disk => {}
            Role::Candidate(_) => say(Body::AskVote { term, last: log.end() }),
            Role::Follower => {
                if self.matched > 0 {
                    say(Body::Acknowledge { term, index: self.matched });
                }
                if self.has_granted && vote == Some(to) {
                    say(Body::Vote { term });
                }
            }
        }
    }

    pub fn campaign(&mut self) {
        let is_taken = self.memory.term + 1 == COPY_TERM;
        self.follow(self.memory.term + 1 + u8::from(is_taken));
        (self.memory.vote, self.role) = (Some(self.me), Role::Candidate(1 << self.me));
    }

    pub fn propose(&mut self) {
        self.memory.log.0[self.memory.log.len()] = self.memory.term;
    }

    pub fn evict(&mut self, other: u8) {
        if self.rules.evict(ReplicaId(other)) {
            self.disregard_past_of(ReplicaId(other));
        }
    }

    pub fn give_up(&mut self, absent: Option<u8>, flaw: Option<Flaw>) {
        let begins_no_era = flaw == Some(Flaw::FourBeginNoEra)
            || (flaw == Some(Flaw::AnyEraButTheFirstWillDo) && self.memory.era > 0);
        if self.rules.give_up(absent.map(ReplicaId), begins_no_era) {
            (0..self.rules.vector().len() as u8)
                .for_each(|replica| self.disregard_past_of(ReplicaId(replica)));
        }
    }

    fn disregard_past_of(&mut self, restarted: ReplicaId) {
        self.acknowledged.forget(restarted);
        self.has_granted &= restarted.0 != self.me && Some(restarted.0) != self.memory.vote;
        if restarted.0 == self.me || matches!(self.role, Role::Candidate(_)) {
            self.role = Role::Follower;
        }
    }

    pub fn receive(&mut self, from: u8, vector: &[Incarnation], body: Body, flaw: Option<Flaw>) {
        let sender = ReplicaId(from);
        for restarted in self.rules.merge(sender, vector) {
            self.disregard_past_of(restarted);
        }
        if !self.rules.is_current(sender, vector) {
            return;
        }
        match body {
            Body::Status(mut recovery_report, course) => {
                if let Some((log, commit)) = course.filter(|_| flaw != Some(Flaw::CoursesAreNotCompared)) {
                    let ours = self.memory.log.course(self.memory.commit.unwrap_or(0));
                    self.rules.hear_course(sender, vector, log.course(commit), ours);
                }
                recovery_report.is_known |= flaw == Some(Flaw::WitnessesNeedNotBeKnown);
                let is_back =
                    |it: &mut ReplicaId| vector[it.index()].nonce != u64::MAX && vector[it.index()].count > 0;
                recovery_report
                    .keeps_out
                    .take_if(|it| flaw == Some(Flaw::WitnessesNeedNotForgetAnEviction) && is_back(it));
                let own = self.rules.vector().to_vec();
                let vector = if flaw == Some(Flaw::WitnessesNeedNotAgree) { &own } else { vector };
                let is_blind = flaw == Some(Flaw::SufficesWithAShorterLog);
                let last = if is_blind { recovery_report.last } else { self.memory.log.end() };
                let ours = self.rules.report(self.memory.term.into(), last);
                self.rules.compare(sender, vector, recovery_report, ours);
                if let Some(term) = self.rules.hear(sender, vector, recovery_report) {
                    self.follow(term as u8);
                    (self.memory.vote, self.has_granted) = (Some(self.me), false);
                }
            }
            Body::Acknowledge { term, index } => {
                let counts_as = if flaw == Some(Flaw::EarlierTermCounts) { self.memory.term } else { term };
                self.acknowledged
                    .hear(sender, LogEnd { term: counts_as.max(term).into(), index: index.into() });
            }
            Body::NewState { .. }
                if self.memory.commit.is_some() && flaw.is_none() && !self.rules.may_copy(sender) => {}
            Body::NewState { end, log } => self.take_state(end, log, flaw),
            _ if self.rules.phase() == Phase::Suspect => {}
            Body::Append { term, log } if term >= self.memory.term => {
                self.follow(term);
                self.take(log);
                self.matched = self.matched.max(log.len() as u8);
            }
            Body::AskVote { term, last } if term >= self.memory.term && self.rules.may_vote_for(last) => {
                if term > self.memory.term {
                    self.follow(term);
                }
                if self.memory.vote.is_none_or(|vote| vote == from) && last >= self.memory.log.end() {
                    (self.memory.vote, self.has_granted) = (Some(from), true);
                }
            }
            Body::Vote { term } if term == self.memory.term => {
                if let Role::Candidate(votes) = &mut self.role {
                    *votes |= 1 << from;
                    if votes.count_ones() as usize > vector.len() / 2 {
                        self.role = Role::Leader;
                    }
                }
            }
            Body::TimeoutNow { term } if term == self.memory.term && self.is_trusted() => self.campaign(),
            _ => {}
        }
    }

    /// The part of its log that it knows to be committed, by what has been acknowledged to it.
    pub fn commit(&self) -> Log {
        let Disk { term, log, .. } = self.memory;
        let synced = self.synced();
        let by_a_majority = |own| self.acknowledged.by_a_majority(term.into(), ReplicaId(self.me), own);
        let index = match self.role {
            // A leader may commit what is not yet on its own disk, if a majority of the others have it.
            Role::Leader => {
                self.acknowledged.held_by_a_majority(term.into(), ReplicaId(self.me), synced as u64)
            }
            Role::Follower if self.is_trusted() => by_a_majority(synced as u64),
            _ => 0,
        };
        Some(log.prefix(index as usize)).filter(|log| log.end().term == u64::from(term)).unwrap_or_default()
    }

    /// How much of its log is on its disk.
    fn synced(&self) -> usize {
        let log = self.memory.log;
        (0..=log.len()).rfind(|&len| self.disk.log.starts_with(log.prefix(len))).unwrap_or(0)
    }

    fn take_state(&mut self, end: LogEnd, log: Log, flaw: Option<Flaw>) {
        let own = self.memory.log;
        if matches!(self.rules.phase(), Phase::CatchingUp { .. }) && end > own.end() {
            let drops = !own.starts_with(log) && !log.starts_with(own);
            let leaves = drops && flaw != Some(Flaw::DropsEntriesWithinATerm);
            self.follow((end.term as u8).max(self.memory.term + u8::from(leaves)));
            self.take(log);
        }
    }

    fn take(&mut self, log: Log) {
        if !self.memory.log.starts_with(log) {
            self.memory.log = log;
        }
    }

    fn follow(&mut self, term: u8) {
        self.role = Role::Follower;
        if term > self.memory.term {
            (self.memory.term, self.memory.vote, self.matched, self.has_granted) = (term, None, 0, false);
        }
    }
}
