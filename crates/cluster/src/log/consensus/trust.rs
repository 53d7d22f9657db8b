//! A disk cannot tell that it is old, so every start is suspect (P10). This is the recovery of
//! Viewstamped Replication (Liskov and Cowling, 2012), with the crash vectors of Michael, Ports, Sharma
//! and Szekeres (2017), set in front of a Raft that knows nothing of it.
//!
//! A replica may have forgotten two kinds of promise. *I follow no earlier term*: so it hears nothing of
//! Raft until enough others have told it their terms. *I hold this entry*: so until its own log is as good
//! as the best of theirs, it does not stand, and votes only for a log that is.

use crate::address::ReplicaId;
use crate::message::{Life, LogEnd, Standing};

#[derive(Debug)]
pub struct Trust {
    me: ReplicaId,
    /// By replica. Every message carries them, and counts only between the latest lives of both ends.
    lives: Vec<Life>,
    /// By replica: the last that its present life has said to this one.
    standings: Vec<Option<Standing>>,
    grade: Grade,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Grade {
    Suspect,
    /// A log that ends here or later holds every entry that was committed on this replica's word.
    Bound(LogEnd),
    Trusted,
}

/// What the lives on one message have told us.
#[derive(Debug, Default)]
pub struct News {
    /// These have started again. Nothing that they said before may be counted on.
    pub reborn: Vec<ReplicaId>,
    /// The message is from the sender's present life, and was sent after it had heard of ours.
    pub current: bool,
}

impl Trust {
    pub fn new(me: ReplicaId, replicas: u8, nonce: u64) -> Trust {
        let mut lives = vec![Life::default(); replicas.into()];
        lives[me.index()] = Life { count: 1, nonce };
        Trust { me, lives, standings: vec![None; replicas.into()], grade: Grade::Suspect }
    }

    pub fn lives(&self) -> Vec<Life> {
        self.lives.clone()
    }

    pub fn standing(&self, replica: ReplicaId) -> Option<Standing> {
        self.standings[replica.index()]
    }

    pub fn is_suspect(&self) -> bool {
        self.grade == Grade::Suspect
    }

    pub fn is_trusted(&self) -> bool {
        self.grade == Grade::Trusted
    }

    pub fn may_vote_for(&self, log: LogEnd) -> bool {
        match self.grade {
            Grade::Suspect => false,
            Grade::Bound(bar) => log >= bar,
            Grade::Trusted => true,
        }
    }

    pub fn compare(&mut self, from: ReplicaId, theirs: &[Life]) -> News {
        if theirs.len() != self.lives.len() || from.index() >= theirs.len() || from == self.me {
            return News::default();
        }
        let mut reborn = Vec::new();
        for (replica, (known, &told)) in (0..).map(ReplicaId).zip(self.lives.iter_mut().zip(theirs)) {
            if told <= *known {
                continue;
            } else if replica == self.me {
                // An earlier life of ours still outranks this one.
                known.count = told.count + 1;
                self.standings.fill(None);
            } else {
                *known = told;
                self.standings[replica.index()] = None;
                reborn.push(replica);
            }
        }
        let current = [from, self.me].iter().all(|end| theirs[end.index()] == self.lives[end.index()]);
        News { reborn, current }
    }

    /// Returns, once, the latest term in which an earlier life can have made a promise that counted.
    pub fn hear(&mut self, from: ReplicaId, standing: Standing) -> Option<u64> {
        self.standings[from.index()] = Some(standing);
        let witnesses = self.witnesses()?;
        let bar = witnesses.iter().map(|witness| witness.last).max()?;
        match self.grade {
            Grade::Suspect => {
                self.grade = Grade::Bound(bar);
                return witnesses.iter().map(|witness| witness.term).max();
            }
            // Any set of witnesses gives a sound bar. Without the lowest, one that stood on entries which
            // a crash then took from their only holder could never be met.
            Grade::Bound(earlier) => self.grade = Grade::Bound(earlier.min(bar)),
            Grade::Trusted => {}
        }
        None
    }

    /// This replica's own log is synced up to here.
    pub fn holds(&mut self, log: LogEnd) {
        if self.may_vote_for(log) {
            self.grade = Grade::Trusted;
        }
    }

    /// Others among whom someone still holds whatever a majority once held: a majority's worth who are
    /// trusted, or else all of them, of whom with us no more than a minority have old disks.
    fn witnesses(&self) -> Option<Vec<Standing>> {
        let heard: Vec<Standing> = self.standings.iter().flatten().copied().collect();
        let trusted: Vec<Standing> = heard.iter().filter(|other| other.trusted).copied().collect();
        let replicas = self.lives.len();
        if trusted.len() > replicas / 2 {
            Some(trusted)
        } else {
            (heard.len() == replicas - 1).then_some(heard)
        }
    }
}
