//! Which replica of a shard to pull from.
//!
//! A follower is preferred, since every tick waits for the leader, and the leader has the gates to serve. The leader
//! is asked last, and is not asked first next time even if it answers first. It learns of a commit before its
//! followers, so after one late seal every asker would otherwise move to it.

use std::time::Duration;

use quayside_wire::Time;

use crate::Layout;
use crate::protocol::address::ReplicaId;

/// After this long with another follower, an asker tries its own again, so that the askers stay spread.
const AWAY_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub struct Source {
    layout: Layout,
    spread: usize,
    leader: ReplicaId,
    /// The follower that answered in place of this asker's own, and when it first did.
    stand_in: Option<(ReplicaId, Time)>,
}

impl Source {
    /// Askers whose `spread` differs by one have different followers.
    pub fn new(layout: Layout, spread: usize) -> Source {
        Source { layout, spread, leader: ReplicaId(0), stand_in: None }
    }

    pub fn spread(&mut self, spread: usize) {
        self.spread = spread;
    }

    /// Whom to ask, when the same pull has already been sent `tries` times.
    pub fn replica(&self, tries: u32) -> ReplicaId {
        let followers = usize::from(self.layout.replicas) - 1;
        let stand_in =
            (0..followers).find(|&nth| self.stand_in.is_some_and(|(it, _)| it == self.follower(nth)));
        match tries as usize % (followers + 1) {
            turn if turn == followers => self.leader,
            turn => self.follower(stand_in.unwrap_or(self.spread) + turn),
        }
    }

    /// As the last answer said.
    pub fn leader(&self) -> ReplicaId {
        self.leader
    }

    /// `leader` is who the replica that answered believes leads.
    pub fn answered(&mut self, now: Time, by: ReplicaId, leader: Option<ReplicaId>) {
        self.leader = leader.unwrap_or(self.leader);
        if by != self.leader && by != self.replica(0) {
            self.stand_in = Some((by, now));
        }
        self.stand_in.take_if(|(_, since)| now.since(*since) > AWAY_FOR);
    }

    fn follower(&self, nth: usize) -> ReplicaId {
        let replicas = usize::from(self.layout.replicas);
        ReplicaId(((self.leader.index() + 1 + nth % (replicas - 1)) % replicas) as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAYOUT: Layout = Layout { shards: 1, replicas: 3, directors: 1, archives: 1 };

    fn order(source: &Source) -> [u8; 3] {
        [0, 1, 2].map(|tries| source.replica(tries).0)
    }

    #[test]
    fn a_lots_two_lanes_ask_different_followers_and_the_leader_last_even_if_it_answered_first() {
        let mut lanes = [6, 7].map(|spread| Source::new(LAYOUT, spread));
        lanes.iter_mut().for_each(|lane| lane.answered(Time(0), ReplicaId(1), Some(ReplicaId(1))));
        assert_eq!(lanes.each_ref().map(order), [[2, 0, 1], [0, 2, 1]]);
    }

    #[test]
    fn a_follower_that_was_slow_is_passed_over_for_a_while() {
        let (mut source, leader) = (Source::new(LAYOUT, 0), Some(ReplicaId(0)));
        source.answered(Time(0), ReplicaId(2), leader);
        source.answered(Time(0) + AWAY_FOR, ReplicaId(2), leader);
        assert_eq!(order(&source), [2, 1, 0]);
        source.answered(Time(1) + AWAY_FOR, ReplicaId(2), leader);
        assert_eq!(order(&source), [1, 2, 0]);
    }
}
