//! Finds a way to the control group's leader, for a part whose own link to it is cut (`journal/a-way-round-a-cut-link.md`).
//!
//! Silence alone shows nothing, as a leader may have nothing to say. So one that has not lately answered anything is *hailed*.
//! If it does not answer that either, the part also calls a follower, which passes on what the two say to each other.

use std::time::Duration;

use quayside_wire::Time;

use crate::protocol::address::{Group, ReplicaId};
use crate::protocol::message::Hail;
use crate::timeouts::{HAIL_AFTER, HAIL_EVERY};
use crate::{Address, Layout, Outbox};

/// A replica is passed over after so many hails. They are counted, so that this part's own stalls prove nothing.
const MOST_UNANSWERED: u8 = 2;

#[derive(Debug, Default)]
pub struct Detour {
    next_hail: Time,
    unanswered: u8,
    /// The follower that is asked to pass things on, and the hails that have gone that way since its last answer.
    way: Option<(ReplicaId, u8)>,
}

impl Detour {
    pub fn way(&self) -> Option<ReplicaId> {
        self.way.map(|(way, _)| way)
    }

    /// This replica has answered a question, so the link works both ways.
    pub fn hear(&mut self, now: Time, from: ReplicaId, leader: ReplicaId) {
        if from == leader {
            *self = Detour { next_hail: now + HAIL_AFTER, ..Detour::default() };
        } else if self.way() == Some(from) {
            self.way = Some((from, 0));
        }
    }

    pub fn wake<Job>(&mut self, now: Time, layout: Layout, leader: ReplicaId, out: &mut Outbox<Job>) {
        // The clock may have been set back.
        if (Duration::from_micros(1)..=HAIL_AFTER).contains(&self.next_hail.since(now)) {
            return;
        }
        self.next_hail = now + HAIL_EVERY;
        out.send(Address::Log(Group::Control, leader), Hail { is_cut_off: false });
        if self.unanswered < MOST_UNANSWERED {
            return self.unanswered += 1;
        }
        let (way, unanswered) =
            self.way.filter(|&(it, hails)| it != leader && hails < MOST_UNANSWERED).unwrap_or_else(|| {
                let next = layout.replica_after(self.way().unwrap_or(leader));
                (if next == leader { layout.replica_after(next) } else { next }, 0)
            });
        self.way = Some((way, unanswered + 1));
        out.send(Address::Log(Group::Control, way), Hail { is_cut_off: true });
    }

    pub fn next_wake(&self) -> Time {
        self.next_hail
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAYOUT: Layout = Layout { shards: 1, replicas: 5, directors: 1, archives: 1 };

    #[test]
    fn followers_are_tried_in_turn_until_one_answers_and_that_one_until_the_leader_does() {
        let (mut detour, mut now, leader) = (Detour::default(), Time(1 << 40), ReplicaId(3));
        let mut ways = |hails: usize, answers: Option<u8>| {
            let hail = |_| {
                now = now.max(detour.next_wake());
                detour.wake(now, LAYOUT, leader, &mut Outbox::<()>::default());
                answers.inspect(|&it| detour.hear(now, ReplicaId(it), leader));
                detour.way().map(|it| it.0)
            };
            Vec::from_iter((0..hails).map(hail))
        };
        assert_eq!(ways(3, Some(3)), [None; 3]);
        assert_eq!(ways(2, None), [None; 2]);
        assert_eq!(ways(10, None), [4, 4, 0, 0, 1, 1, 2, 2, 4, 4].map(Some));
        assert_eq!(ways(7, Some(1)), [0, 0, 1, 1, 1, 1, 1].map(Some));
        assert_eq!(ways(1, Some(3)), [None]);
    }
}
