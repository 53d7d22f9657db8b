//! The one file of a broadcast that changes. It is written after the clips that it lists, so every version of it is true.

use std::collections::BTreeSet;

use anyhow::ensure;
use quayside_archive::broadcast::{REEL_TICKS, Take};
use quayside_cluster::protocol::lineage::{Lineage, WorldId};
use quayside_wire::broadcast::Clip;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use crate::misuse;

const FORMAT: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub format: u32,
    pub world: String,
    /// The cluster that adds to it, and its generation. None if only `replay` has.
    pub writer: Option<(String, u32)>,
    pub topics: BTreeSet<String>,
    /// Every tick after `after`, up to `through`, is in a show or had nobody in it, unless history has lost it.
    /// Before that, the broadcast may have been switched off between any two shows.
    pub after: Tick,
    pub through: Tick,
    pub shows: Vec<Show>,
}

/// An unbroken run of clips.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Show {
    pub after: Tick,
    pub through: Tick,
    /// When that last tick started, in milliseconds since 1970.
    pub time_ms: u64,
}

impl Index {
    /// It begins with the first reel that has no tick up to `after`.
    pub fn new(world: WorldId, topics: BTreeSet<String>, after: Tick) -> Index {
        let (world, after) = (world.to_string(), Tick(after.0.next_multiple_of(REEL_TICKS)));
        Index { format: FORMAT, world, writer: None, topics, after, through: after, shows: Vec::new() }
    }

    pub fn add(&mut self, take: &Take) {
        if take.last <= self.through {
            return;
        }
        self.through = take.last;
        if take.files.is_some() {
            let before = take.last - Clip::TICKS;
            let after = self.shows.pop_if(|show| show.through == before).map_or(before, |show| show.after);
            self.shows.push(Show { after, through: take.last, time_ms: take.time.0 / 1000 });
        }
    }

    /// Whether the clip that ends with `last` is of a time when the broadcast was on.
    pub fn covers(&self, last: Tick) -> bool {
        last > self.after || self.shows.iter().any(|show| show.after < last && last <= show.through)
    }

    /// What a writer goes on from, who finds `there` in its place. One that ends earlier is a slow twin's, unless it began
    /// elsewhere, as on a share that is mounted again. Then the clips that this one lists may not be there.
    pub fn merged_with(self, there: Index) -> anyhow::Result<Index> {
        ensure!(there.after == self.after, "it has another index than the one that was written there");
        Ok(if there.through >= self.through { there } else { self })
    }

    /// Lists the other's clips too.
    pub fn joined_with(mut self, other: &Index) -> Index {
        self.through = self.through.max(other.through);
        self.shows.extend(&other.shows);
        self.shows.sort_by_key(|show| show.after);
        self.shows.dedup_by(|next, show| {
            let touches = next.after <= show.through;
            if touches && next.through > show.through {
                *show = Show { after: show.after, ..*next };
            }
            touches
        });
        self
    }

    /// Whether its clips are those that `ours` would list.
    pub fn check_against(&self, ours: &Index) -> anyhow::Result<()> {
        let refusal = |what: String| misuse!("it holds {what}; give this broadcast an empty place");
        ensure!(self.format == FORMAT, refusal(format!("a broadcast of format {}", self.format)));
        ensure!(self.world == ours.world, refusal(format!("the broadcast of world {}", self.world)));
        ensure!(
            self.topics == ours.topics,
            refusal(format!("a broadcast with the topics {:?}", self.topics))
        );
        Ok(())
    }

    /// A copy of a world has other clips of the same names, so it must not add to the original's broadcast.
    pub fn is_open_to(&self, lineage: &Lineage) -> bool {
        self.writer.as_ref().is_none_or(|(cluster, generation)| {
            *cluster == lineage.cluster.to_string()
                || (*generation < lineage.generation && !lineage.may_be_a_trial())
        })
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::lineage::{Start, StartId};

    use super::*;

    #[test]
    fn a_writer_replaces_a_slow_twins_index_but_not_one_that_began_elsewhere() {
        let index = |after, through| Index {
            through: Tick(through),
            ..Index::new(WorldId(1), BTreeSet::new(), Tick(after))
        };
        assert_eq!(index(900, 1500).merged_with(index(900, 1470)).unwrap(), index(900, 1500));
        assert_eq!(index(900, 1500).merged_with(index(900, 1530)).unwrap(), index(900, 1530));
        assert!(index(900, 1500).merged_with(index(0, 750)).is_err());
    }

    #[test]
    fn a_broadcast_is_open_to_its_cluster_and_its_successors_but_not_to_a_copy_or_a_forerunner() {
        let generation = |nth: u32| Lineage::of_generation(WorldId(1), nth, StartId(nth.into()));
        let mut index = Index::new(WorldId(1), BTreeSet::new(), Tick(0));
        index.writer = Some((generation(2).cluster.to_string(), 2));
        let copy_of = |mut lineage: Lineage| {
            lineage.add(Start::new(9, Some(lineage.cluster)));
            lineage
        };
        let clusters =
            [generation(2), generation(3), generation(1), copy_of(generation(2)), copy_of(generation(3))];
        assert_eq!(clusters.map(|it| index.is_open_to(&it)), [true, true, false, false, false]);
    }
}
