//! The shards that a gate's players mostly use.
//!
//! A gate writes to every shard that has one of its bodies, several times a tick. So a player who joins is given a body of
//! one of their gate's *home shards*, and gates with the same ones are each other's partners. That only saves messages: any
//! gate serves any body.

use quayside_world::BodyId;
use serde::{Deserialize, Serialize};

use crate::protocol::address::{GateId, Layout, MachineId, ZoneId};

/// So many gates at least have the same home shards. With three in each of three zones, each has partners among them
/// though two are slow, and they can take each other's players.
const FEWEST_GATES: usize = 9;

/// One of so many equal sets of shards. The default is all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HomeShards {
    nth: u8,
    of: u8,
}

impl Default for HomeShards {
    fn default() -> HomeShards {
        HomeShards { nth: 0, of: 1 }
    }
}

impl HomeShards {
    /// Those of `gate`, given where all the gates are. They are dealt out zone by zone, so each set has gates in every zone.
    pub fn of(
        gate: GateId,
        all: impl IntoIterator<Item = (ZoneId, MachineId, GateId)>,
        layout: Layout,
    ) -> HomeShards {
        let mut all = Vec::from_iter(all);
        all.sort_unstable();
        let will_do =
            |sets: &u8| layout.shards.is_multiple_of(*sets) && FEWEST_GATES * usize::from(*sets) <= all.len();
        let sets = (1..=layout.shards).rfind(will_do).unwrap_or(1);
        let place = all.iter().position(|&(.., other)| other == gate);
        place.map_or_else(HomeShards::default, |place| HomeShards {
            nth: (place % usize::from(sets)) as u8,
            of: sets,
        })
    }

    /// A gate may name anything. Its word counts only if that is a set of these shards.
    pub fn fits(self, layout: Layout) -> bool {
        self.nth < self.of && layout.shards.is_multiple_of(self.of)
    }

    /// Into how many such sets the shards are divided.
    pub fn sets(self) -> u8 {
        self.of
    }

    pub fn has(self, body: BodyId) -> bool {
        body.0.checked_rem(self.of.into()) == Some(self.nth.into())
    }

    /// Whether they have a shard in common. Gates that started with different files may divide the shards differently.
    pub fn meets(self, other: HomeShards) -> bool {
        (0..other.of)
            .any(|round| other.has(BodyId(u32::from(self.nth) + u32::from(round) * u32::from(self.of))))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn layout(shards: u8) -> Layout {
        Layout { shards, replicas: 3, directors: 3, archives: 3 }
    }

    /// The zone of each gate that has each set. Gates are dealt round three zones.
    fn deal(gates: u16, shards: u8) -> BTreeMap<HomeShards, Vec<u32>> {
        let all = (0..gates).map(|id| (ZoneId(u32::from(id) % 3), MachineId(id), GateId(id)));
        let mut sets = BTreeMap::<_, Vec<_>>::new();
        for (zone, _, gate) in all.clone() {
            sets.entry(HomeShards::of(gate, all.clone(), layout(shards))).or_default().push(zone.0);
        }
        sets
    }

    #[test]
    fn shards_are_divided_as_finely_as_leaves_nine_gates_to_each_set() {
        let sets = [(4, 4), (17, 2), (18, 2), (36, 4), (35, 4), (64, 10), (90, 10), (64, 7), (60, 7)];
        assert_eq!(sets.map(|(gates, shards)| deal(gates, shards).len()), [1, 1, 2, 4, 2, 5, 10, 7, 1]);
    }

    #[test]
    fn each_shard_is_in_one_set_and_each_set_has_its_share_of_every_zone() {
        for (gates, shards) in
            (9..100).step_by(7).flat_map(|gates| (1..=12).map(move |shards| (gates, shards)))
        {
            let sets = deal(gates, shards);
            let sizes = BTreeSet::from_iter(sets.values().map(Vec::len));
            assert!(sizes.last().unwrap() - sizes.first().unwrap() <= 1, "{sets:?}");
            for (set, zones) in &sets {
                assert!((0..3).all(|zone| zones.iter().filter(|&&it| it == zone).count() >= 3), "{sets:?}");
                assert!(
                    set.fits(layout(shards)) && sets.keys().all(|other| set.meets(*other) == (set == other))
                );
            }
            for body in (1..30).map(BodyId) {
                let shard = BodyId(layout(shards).shard_of(body).0.into());
                assert_eq!(sets.keys().filter(|set| set.has(body) && set.has(shard)).count(), 1);
            }
        }
    }

    #[test]
    fn sets_of_different_sizes_meet_if_they_have_a_shard_in_common() {
        let set = |nth, of| HomeShards { nth, of };
        for (one, other, meet) in
            [(set(0, 1), set(3, 4), true), (set(1, 2), set(3, 4), true), (set(0, 2), set(3, 4), false)]
        {
            assert_eq!([one.meets(other), other.meets(one)], [meet; 2]);
        }
        assert!([set(0, 0), set(2, 2), set(0, 3)].iter().all(|it| !it.fits(layout(4))));
        assert!(!set(0, 0).has(BodyId(0)));
    }
}
