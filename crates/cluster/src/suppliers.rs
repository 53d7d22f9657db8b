//! Which of a lot's nodes to ask for a halo or a scene that has not come.
//!
//! Only one is asked at a time. If all were, a venue that had fallen behind would send three times as much, and stay behind.
//! So that one must be likely to answer: it has reported the lot lately, and has not left this asker waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;

use crate::protocol::address::NodeId;
use crate::protocol::assignment::Assignment;
use crate::protocol::finality::Reporters;
use crate::protocol::ids::LotId;

/// A node that has not answered in this long is asked only after the others.
const ANSWERS_WITHIN: Duration = Duration::from_millis(10);
/// Until this long after it was last asked.
const AVOIDED_FOR: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Suppliers {
    /// When each was first and last asked, since it was last heard.
    unanswered: BTreeMap<NodeId, (Time, Time)>,
}

/// What is known of who has a lot's state.
#[derive(Clone, Copy)]
pub struct Candidates<'a> {
    pub assignment: &'a Assignment,
    pub reporters: &'a Reporters,
    /// It sends this unasked, so it has failed already, or will only send it twice.
    pub sender: Option<NodeId>,
}

impl Suppliers {
    pub fn hear(&mut self, node: NodeId) {
        self.unanswered.remove(&node);
    }

    /// The one to ask now. Where none answers, they are asked in turn.
    pub fn choose(&mut self, now: Time, lot: LotId, candidates: Candidates) -> Option<NodeId> {
        let Candidates { assignment, reporters, sender } = candidates;
        self.unanswered.retain(|_, (_, last)| now.since(*last) < AVOIDED_FOR);
        let node = assignment.of(lot)?.nodes().min_by_key(|&node| {
            let overdue = self.unanswered.get(&node).filter(|(first, _)| now.since(*first) >= ANSWERS_WITHIN);
            let place = reporters.of(lot).position(|reporter| reporter == node);
            (overdue.map(|&(_, last)| last), sender == Some(node), place.unwrap_or(usize::MAX))
        })?;
        self.unanswered.entry(node).or_insert((now, now)).1 = now;
        Some(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::assignment::LotAssignment;

    const LOT: LotId = LotId(0);

    /// Node 0 should have sent it. Nodes 0 and 2 have reported it, and node 1 has not.
    fn choose(suppliers: &mut Suppliers, ms: u64) -> u16 {
        let nodes = LotAssignment { owner: NodeId(0), understudies: vec![NodeId(1), NodeId(2)] };
        let assignment = &Assignment { by_lot: vec![nodes], ..Assignment::default() };
        let reporters = &[(LOT, NodeId(0)), (LOT, NodeId(2))].into_iter().collect();
        let candidates = Candidates { assignment, reporters, sender: Some(NodeId(0)) };
        suppliers.choose(Time(1000 * ms), LOT, candidates).unwrap().0
    }

    #[test]
    fn one_who_has_reported_is_asked_first_and_then_all_in_turn() {
        let suppliers = &mut Suppliers::default();
        assert_eq!([0, 15, 30, 45, 60, 75].map(|ms| choose(suppliers, ms)), [2, 1, 0, 2, 1, 0]);
    }

    #[test]
    fn a_node_is_asked_for_more_while_its_answer_may_be_on_its_way() {
        let suppliers = &mut Suppliers::default();
        assert_eq!([0, 0, 9].map(|ms| choose(suppliers, ms)), [2, 2, 2]);
    }

    #[test]
    fn a_node_that_has_not_answered_is_passed_over_until_it_is_heard_or_for_a_while() {
        let suppliers = &mut Suppliers::default();
        let mut answered_by_1 = |ms| (choose(suppliers, ms), suppliers.hear(NodeId(1))).0;
        assert_eq!([0, 15, 1000, 2999, 3000, 3015].map(&mut answered_by_1), [2, 1, 1, 1, 2, 1]);
        suppliers.hear(NodeId(2));
        assert_eq!(choose(suppliers, 3030), 2);
    }
}
