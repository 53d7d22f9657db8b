//! Numbers each tick's new bodies, so that each is of its gate's home shards.
//!
//! Ids only go up, so one that suits none of the tick's joiners is skipped. Nobody waits for an id, and nobody has to move.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quayside_cluster::protocol::home_shards::HomeShards;
use quayside_cluster::{Address, Layout};
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};

use super::sessions::is_id_available;

/// Shards with this many bodies each, and a quarter over their share, are given no more for their gates' sake. Players may
/// all be coming to a few gates.
const CROWDED_FROM: usize = 5_000;

#[derive(Debug, Default)]
pub struct BodyIds {
    homes: BTreeMap<Address, HomeShards>,
    /// The bodies of each shard, and the tick in which they were last counted afresh.
    counts: (Vec<usize>, Option<Tick>),
    /// Until their shards have closed them, as they do a body that has left. Each would otherwise part two runs of those for ever.
    pub skipped: BTreeSet<BodyId>,
}

impl BodyIds {
    pub fn hear(&mut self, gate: Address, home_shards: HomeShards) {
        self.homes.insert(gate, home_shards);
    }

    /// Returns the ids after `last` in order, each with the joiner who gets it. `gates` has the gate that each has come to.
    pub fn deal(
        &mut self,
        gates: &[Option<Address>],
        (tick, last): (Tick, BodyId),
        members: impl Iterator<Item = BodyId>,
        layout: Layout,
    ) -> Vec<(BodyId, usize)> {
        if gates.is_empty() {
            return Vec::new();
        } else if self.counts.1.is_none_or(|counted| tick.since(counted) >= TICKS_PER_SECOND) {
            self.counts = (vec![0; layout.shards.into()], Some(tick));
            members.for_each(|body| self.counts.0[layout.shard_of(body).index()] += 1);
        }
        // Half of a world's ids are kept for joins that skip none.
        let may_skip = is_id_available(2 * u64::from(last.0), tick);
        let mut waiting = BTreeMap::<_, VecDeque<_>>::new();
        for (joiner, gate) in gates.iter().enumerate() {
            let home = gate.and_then(|gate| self.homes.get(&gate).copied());
            let home = home.filter(|&it| may_skip && it.fits(layout) && !self.is_crowded(it));
            waiting.entry(home.unwrap_or_default()).or_default().push_back(joiner);
        }
        // The choosiest go first.
        let mut waiting = Vec::from_iter(waiting);
        waiting.sort_by_key(|(home, _)| std::cmp::Reverse(home.sets()));
        let (mut dealt, mut body) = (Vec::with_capacity(gates.len()), last);
        while dealt.len() < gates.len() {
            body.0 += 1;
            match waiting
                .iter_mut()
                .filter(|(home, _)| home.has(body))
                .find_map(|(_, joiners)| joiners.pop_front())
            {
                Some(joiner) => {
                    self.counts.0[layout.shard_of(body).index()] += 1;
                    dealt.push((body, joiner));
                }
                None => _ = self.skipped.insert(body),
            }
        }
        dealt
    }

    fn is_crowded(&self, home: HomeShards) -> bool {
        let counts = &self.counts.0;
        let own = (0..).zip(counts).filter(|&(shard, _)| home.has(BodyId(shard))).map(|it| it.1);
        let (shards, own) = (own.clone().count(), own.sum::<usize>());
        own * counts.len() >= shards * (CROWDED_FROM * counts.len()).max(counts.iter().sum::<usize>() * 5 / 4)
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::{GateId, MachineId, ZoneId};

    use super::*;

    const LAYOUT: Layout = Layout { shards: 4, replicas: 3, directors: 3, archives: 3 };

    /// Gate N's home is shard N modulo 4. Gate 36 has not named any.
    fn ids() -> BodyIds {
        let (mut ids, all) = (BodyIds::default(), (0..36).map(|id| (ZoneId(0), MachineId(id), GateId(id))));
        all.clone()
            .for_each(|(.., gate)| ids.hear(Address::Gate(gate), HomeShards::of(gate, all.clone(), LAYOUT)));
        ids
    }

    fn deal(ids: &mut BodyIds, gates: &[u16], last: u32, members: &[u32]) -> Vec<(u32, usize)> {
        let gates = Vec::from_iter(gates.iter().map(|&id| Some(Address::Gate(GateId(id)))));
        let dealt = ids.deal(&gates, (Tick(9), BodyId(last)), members.iter().copied().map(BodyId), LAYOUT);
        dealt.into_iter().map(|(body, joiner)| (body.0, joiner)).collect()
    }

    #[test]
    fn each_joiner_gets_an_id_of_their_gates_shards_and_only_those_that_suit_nobody_are_skipped() {
        let ids = &mut ids();
        assert_eq!(deal(ids, &[3, 1, 36, 5], 8, &[]), [(9, 1), (10, 2), (11, 0), (13, 3)]);
        assert_eq!(ids.skipped, [BodyId(12)].into());
    }

    #[test]
    fn a_shards_lead_is_bounded_though_everyone_comes_to_one_gate() {
        let (ids, mut last) = (&mut ids(), 0);
        (0..400).for_each(|_| last = deal(ids, &[2; 100], last, &[]).last().unwrap().0);
        assert_eq!(ids.counts.0, [8_750, 8_750, 8_750 + CROWDED_FROM, 8_750]);
    }

    #[test]
    fn no_id_is_skipped_once_half_of_a_worlds_are_used() {
        assert_eq!(deal(&mut ids(), &[0], (1 << 29) + 4, &[]), [((1 << 29) + 5, 0)]);
    }
}
