//! Tells a log of this group from one of a copy that has gone its own way (`docs/recovery.md`, rule 9).
//!
//! Raft takes entries of one term and index for the same, and a later term for a better log. Both hold only within one
//! course of events. So no two courses use the same term, and a replica that starts compares everybody's terms.

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{Course, Incarnation};

/// How far a candidate raises its term: from 1 to `longest`. Rivals have one crash vector, and so still meet in one term.
/// A copy has had to start every replica anew, and so has another.
pub fn stride(vector: &[Incarnation], longest: u64) -> u64 {
    let mix =
        |hash: u64, it: &Incarnation| (hash.rotate_left(32) ^ it.nonce).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    1 + (vector.iter().fold(0, mix) >> 32) % longest
}

/// How a replica's log stands with those that it has been compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// No majority has been compared yet.
    Untried,
    Agreed,
    /// It contradicts another, and no majority says which is wrong.
    Disputed,
    /// It contradicts a majority, and counts as an empty disk.
    Foreign,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Courses {
    /// By replica: the one that came with its latest report.
    heard: Vec<Option<Course>>,
    /// By replica: whether its present incarnation's has agreed with those of a whole set of witnesses.
    is_vetted: Vec<bool>,
}

impl Courses {
    pub fn new(replicas: usize) -> Courses {
        Courses { heard: vec![None; replicas], is_vetted: vec![false; replicas] }
    }

    pub fn note(&mut self, replica: ReplicaId, course: Course) {
        self.heard[replica.index()] = Some(course);
    }

    pub fn clear(&mut self) {
        self.heard.fill(None);
    }

    /// Enough have been heard to be witnesses.
    pub fn vet(&mut self) {
        for nth in 0..self.heard.len() {
            self.is_vetted[nth] |=
                self.heard[nth].is_some() && self.standing(ReplicaId(nth as u8)) == Standing::Agreed;
        }
    }

    pub fn note_restart(&mut self, replica: ReplicaId) {
        self.is_vetted[replica.index()] = false;
    }

    pub fn is_vetted(&self, replica: ReplicaId) -> bool {
        self.is_vetted[replica.index()]
    }

    pub fn standing(&self, replica: ReplicaId) -> Standing {
        match () {
            () if self.is_foreign(replica) => Standing::Foreign,
            () if self.rivals(replica).any(|rival| !self.is_foreign(rival)) => Standing::Disputed,
            () if self.heard.iter().flatten().count() > self.heard.len() / 2 => Standing::Agreed,
            () => Standing::Untried,
        }
    }

    /// Those whose logs contradict this one's.
    pub fn rivals(&self, replica: ReplicaId) -> impl Iterator<Item = ReplicaId> {
        let own = self.heard[replica.index()].as_ref();
        let is_rival = move |theirs: Option<&Course>| {
            own.zip(theirs).is_some_and(|(own, it)| {
                own.contradicts(it) && !self.heard.iter().flatten().any(|third| third.reconciles(own, it))
            })
        };
        (0..u8::MAX)
            .map(ReplicaId)
            .zip(&self.heard)
            .filter(move |(_, it)| is_rival(it.as_ref()))
            .map(|(other, _)| other)
    }

    pub fn is_foreign(&self, replica: ReplicaId) -> bool {
        self.rivals(replica).count() > self.heard.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::message::LogEnd;

    use super::*;

    /// Entry 2, of term 2, was committed only in term 4. One follower has been sent no more than that entry, and another
    /// replica died as the leader of term 3, whose one entry nobody got. Their group is sound.
    #[test]
    fn a_tail_that_can_never_be_committed_is_not_taken_for_a_copys() {
        let course = |terms: &[u64], commit| {
            let terms = Vec::from_iter(terms.iter().zip(1..).map(|(&term, index)| LogEnd { term, index }));
            Course { last: terms[terms.len() - 1], terms, commit }
        };
        let (mut courses, whole) = (Courses::new(5), course(&[1, 2, 4], 3));
        let logs = [course(&[1, 3], 1), course(&[1, 2], 2), whole.clone(), whole.clone(), whole];
        (0..).map(ReplicaId).zip(logs).for_each(|(replica, log)| courses.note(replica, log));
        assert_eq!(courses.standing(ReplicaId(0)), Standing::Agreed, "a sound log is in dispute");
    }
}
