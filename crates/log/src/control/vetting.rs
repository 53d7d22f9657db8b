//! A leader's last look at an entry, before it proposes it.
//!
//! To apply an entry that breaks one of these rules would end every replica, and again at each start. Caught here, a
//! mistake ends only the leader that made it, and the log stays sound.

use std::collections::BTreeSet;

use super::state::{ControlEntry, ControlState};

/// The first rule that the entry would break, if it were the next that `state` applies.
pub fn flaw_in(entry: &ControlEntry, state: &ControlState) -> Option<&'static str> {
    let events = || entry.tick_events.iter();
    let (joins, leaves) = (|| events().flat_map(|it| &it.joins), || events().flat_map(|it| &it.leaves));
    let joined = BTreeSet::from_iter(joins().map(|join| join.body));
    let left = BTreeSet::from_iter(leaves().map(|&(body, _)| body));
    let players = BTreeSet::from_iter(entry.sessions.iter().map(|session| session.player));
    let was_member = |body| state.members.contains_key(body);
    let rules = [
        ("ticks are sealed in order", events().zip(1..).all(|(it, nth)| it.tick == state.sealed + nth)),
        (
            "only members are handed off",
            events().flat_map(|it| &it.handoffs).flat_map(|it| &it.bodies).all(was_member),
        ),
        (
            "a body's id is never used again",
            [state.last_body].into_iter().chain(joins().map(|it| it.body)).is_sorted_by(|a, b| a < b),
        ),
        (
            "a player has one body at a time",
            players.len() == joined.len() && players.iter().all(|player| !state.bodies.contains_key(player)),
        ),
        (
            "a body goes once, and only after its leaving is logged",
            left.len() == leaves().count()
                && left.iter().all(|body| state.leaving.contains(body) && was_member(body)),
        ),
        (
            "only members are taken over",
            entry
                .takeovers
                .iter()
                .all(|(body, _)| (was_member(body) || joined.contains(body)) && !left.contains(body)),
        ),
    ];
    rules.into_iter().find_map(|(rule, holds)| (!holds).then_some(rule))
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use quayside_cluster::protocol::ids::{Epoch, LotId, SessionKey};
    use quayside_cluster::protocol::tick_events::{Handoff, TickEvents};
    use quayside_wire::{PlayerId, SessionId};
    use quayside_world::{BodyId, Tick};

    use super::super::state::Member;
    use super::*;

    #[test]
    fn a_leader_finds_the_flaw_in_each_entry_that_would_end_every_replica() {
        let (member, stranger, lot) = (BodyId(1), BodyId(2), LotId(0));
        let session = SessionKey { player: PlayerId(1), id: SessionId(1) };
        let state = || {
            let mut state = ControlState::default();
            state.members.insert(member, Member { session, epoch: Epoch(0), since: Tick(0), lot });
            state
        };
        let sealing = |tick_events: TickEvents| ControlEntry {
            tick_events: vec![tick_events.into()],
            ..Default::default()
        };
        let next = TickEvents { tick: Tick(1), ..TickEvents::default() };
        let taking = |body| ControlEntry { takeovers: vec![(body, SessionId(2))], ..Default::default() };
        assert_eq!([taking(member), sealing(next.clone())].map(|it| flaw_in(&it, &state())), [None; 2]);
        let handoffs = vec![Handoff { giver: lot, taker: lot, bodies: [stranger].into_iter().collect() }];
        for entry in [
            taking(stranger),
            sealing(TickEvents { tick: Tick(2), ..next.clone() }),
            sealing(TickEvents { handoffs, ..next.clone() }),
            sealing(TickEvents { leaves: vec![(member, lot)], ..next }),
        ] {
            assert!(flaw_in(&entry, &state()).is_some(), "{entry:?}");
            assert!(catch_unwind(AssertUnwindSafe(|| state().apply(&entry))).is_err(), "{entry:?}");
        }
    }
}
