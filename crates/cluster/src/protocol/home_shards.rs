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

/// One of so many sets, among which the shards are dealt in turn. The first sets may have a shard more. The default is all shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HomeShards {
    nth: u8,
    of: u8,
    shards: u8,
}

impl Default for HomeShards {
    fn default() -> HomeShards {
        HomeShards { nth: 0, of: 1, shards: 1 }
    }
}

impl HomeShards {
    /// Those of `gate`, given where all the gates are. They are dealt out zone by zone, so each set has gates in every zone.
    /// A set gets gates in proportion to its shards, so that every shard has as many players.
    pub fn of(
        gate: GateId,
        all: impl IntoIterator<Item = (ZoneId, MachineId, GateId)>,
        Layout { shards, .. }: Layout,
    ) -> HomeShards {
        let mut all = Vec::from_iter(all);
        all.sort_unstable();
        let will_do = |of: &u8| all.len() * usize::from(shards / of) >= FEWEST_GATES * usize::from(shards);
        let place = all.iter().position(|&(.., other)| other == gate);
        let (Some(of), Some(place)) = ((2..=shards).rfind(will_do), place) else {
            return HomeShards::default();
        };
        // Each gate in turn goes to the set that then has fewest for each of its shards.
        let mut sets = Vec::from_iter((0..of).map(|nth| (HomeShards { nth, of, shards }, 0)));
        let sizes = [shards / of, shards.div_ceil(of)].map(usize::from);
        let deal = std::iter::repeat_with(|| {
            let fullness =
                |&(set, gates): &(HomeShards, usize)| (2 * gates + 1) * sizes[0] * sizes[1] / set.count();
            let (set, gates) = sets.iter_mut().min_by_key(|it| fullness(it)).expect("there are two at least");
            *gates += 1;
            *set
        });
        deal.take(place + 1).last().expect("the gate is among them")
    }

    /// A gate may name anything. Its word counts only if that is a set of these shards.
    pub fn fits(self, layout: Layout) -> bool {
        self == HomeShards::default()
            || (self.nth < self.of && self.of <= self.shards && self.shards == layout.shards)
    }

    /// Into how many such sets the shards are divided.
    pub fn sets(self) -> u8 {
        self.of
    }

    pub fn has(self, body: BodyId) -> bool {
        let shard = body.0.checked_rem(self.shards.into());
        shard.and_then(|it| it.checked_rem(self.of.into())) == Some(self.nth.into())
    }

    /// Whether they have a shard in common. Gates that started with different files may divide the shards differently.
    pub fn meets(self, other: HomeShards) -> bool {
        (0..self.shards.max(other.shards).into()).map(BodyId).any(|shard| self.has(shard) && other.has(shard))
    }

    fn count(self) -> usize {
        (self.shards - self.nth).div_ceil(self.of).into()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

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
        let sets = [
            (4, 4),
            (17, 2),
            (18, 2),
            (36, 4),
            (35, 4),
            (64, 10),
            (90, 10),
            (64, 7),
            (60, 7),
            (21, 7),
            (20, 7),
        ];
        assert_eq!(sets.map(|(gates, shards)| deal(gates, shards).len()), [1, 1, 2, 4, 2, 5, 10, 7, 3, 2, 1]);
    }

    #[test]
    fn each_shard_is_in_one_set_and_each_set_has_its_share_of_every_zone() {
        for (gates, shards) in
            (9..100).step_by(7).flat_map(|gates| (1..=12).map(move |shards| (gates, shards)))
        {
            let sets = deal(gates, shards);
            for (set, zones) in &sets {
                let share = f64::from(gates) * set.count() as f64 / f64::from(set.shards);
                assert!((zones.len() as f64 - share).abs() < 1.0, "{sets:?}");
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
        let set = |nth, of| HomeShards { nth, of, shards: 4 };
        for (one, other, meet) in
            [(set(0, 1), set(3, 4), true), (set(1, 2), set(3, 4), true), (set(0, 2), set(3, 4), false)]
        {
            assert_eq!([one.meets(other), other.meets(one)], [meet; 2]);
        }
        assert!(
            [set(0, 0), set(2, 2), set(0, 5), HomeShards { nth: 0, of: 2, shards: 6 }]
                .iter()
                .all(|it| !it.fits(layout(4)))
        );
        assert!(!set(0, 0).has(BodyId(0)));
    }
}
