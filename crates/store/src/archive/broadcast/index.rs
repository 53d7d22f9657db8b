//! The one file of a broadcast that changes. It is written after the clips that it lists, so every version of it is true.

use std::collections::BTreeSet;

use anyhow::ensure;
use quayside_archive::broadcast::{REEL_TICKS, Take};
use quayside_cluster::protocol::lineage::{Lineage, WorldId};
use quayside_host::misuse;
use quayside_wire::broadcast::Clip;
use quayside_world::Tick;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 2;
/// Its clips are named by their ticks alone. Such a broadcast stays so, as the page that was put beside it knows no other way.
const FLAT_FORMAT: u32 = 1;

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
    /// In order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub folders: Vec<Folder>,
    /// The clips up to this tick have been deleted for good.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pruned: Option<Tick>,
}

/// Where the clips after a tick are, up to the next such.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Folder {
    pub after: Tick,
    pub name: String,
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
        let (shows, folders, pruned) = Default::default();
        Index { format: FORMAT, world, writer: None, topics, after, through: after, shows, folders, pruned }
    }

    /// The name of a clip that it lists.
    pub fn clip_name(&self, last: Tick) -> String {
        Clip::file_name(self.folders.iter().rfind(|it| it.after < last).map(|it| &*it.name), last)
    }

    /// The name that a clip gets in this broadcast.
    pub fn name_for(&self, take: &Take) -> String {
        Clip::file_name(self.folder_for(take).as_deref(), take.last)
    }

    /// Clips are cached for ever, so two that differ must never share a name. A world takes another course only by starting,
    /// as a copy or a restore does, and then sets its schedule by the microsecond. The schedule is in history, so every
    /// archive and `replay` come to the same name.
    fn folder_for(&self, Take { schedule, .. }: &Take) -> Option<String> {
        let all = serde_json::json!([FORMAT, self.world, self.topics, schedule.tick.0, schedule.starts.0]);
        let hash = digest(&SHA256, all.to_string().as_bytes());
        (self.format != FLAT_FORMAT).then(|| hex::encode(&hash.as_ref()[..8]))
    }

    pub fn add(&mut self, take: &Take) {
        if take.last <= self.through {
            return;
        }
        self.through = take.last;
        if take.files.is_some() {
            let (before, time_ms) = (take.last - Clip::TICKS, take.schedule.start_of(take.last).0 / 1000);
            let after = self.shows.pop_if(|show| show.through == before).map_or(before, |show| show.after);
            self.shows.push(Show { after, through: take.last, time_ms });
            let folder =
                self.folder_for(take).filter(|it| self.folders.last().map(|it| &it.name) != Some(it));
            self.folders.extend(folder.map(|name| Folder { after: before, name }));
        }
    }

    /// Whether the clip that ends with `last` is of a time when the broadcast was on.
    pub fn covers(&self, last: Tick) -> bool {
        (last > self.after || self.lists(last)) && Some(last) > self.pruned
    }

    /// Without the clips up to a tick, which ends a reel. It keeps their folders, so that a prune that was killed finds them.
    pub fn pruned_through(mut self, tick: Option<Tick>) -> Index {
        self.pruned = self.pruned.max(tick);
        let cut = self.pruned.unwrap_or_default();
        self.shows.retain(|show| show.through > cut);
        self.shows.iter_mut().for_each(|show| show.after = show.after.max(cut));
        self
    }

    pub fn lists(&self, last: Tick) -> bool {
        self.shows.iter().any(|show| show.after < last && last <= show.through)
    }

    /// What a writer goes on from, who finds `there` in its place. One that ends earlier is a slow twin's, unless it began
    /// elsewhere, as on a share that is mounted again. Then the clips that this one lists may not be there.
    pub fn merged_with(self, there: Index) -> anyhow::Result<Index> {
        ensure!(there.after == self.after, "it has another index than the one that was written there");
        let pruned = self.pruned.max(there.pruned);
        Ok(if there.through >= self.through { there } else { self }.pruned_through(pruned))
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
        self.folders.extend_from_slice(&other.folders);
        self.folders.sort_by_key(|folder| folder.after);
        self.folders.dedup_by(|next, folder| next.name == folder.name);
        self.pruned_through(other.pruned)
    }

    /// Whether its clips are those that `ours` would list.
    pub fn check_against(&self, ours: &Index) -> anyhow::Result<()> {
        let refusal = |what: String| misuse!("it holds {what}; give this broadcast an empty place");
        let is_known = [FLAT_FORMAT, FORMAT].contains(&self.format);
        ensure!(is_known, refusal(format!("a broadcast of format {}", self.format)));
        ensure!(self.world == ours.world, refusal(format!("the broadcast of world {}", self.world)));
        ensure!(
            self.topics == ours.topics,
            refusal(format!("a broadcast with the topics {:?}", self.topics))
        );
        Ok(())
    }

    /// A copy of a world has other clips of the same ticks, so it must not add to the original's broadcast.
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

    use quayside_wire::broadcast::VenuePlan;
    use quayside_wire::{Schedule, Time};

    use super::*;

    /// Of a world whose clock was last set at `starts`.
    fn take(last: u64, starts: u64) -> Take {
        let files = Some((Vec::new(), VenuePlan::of(&quayside_world::Venue::plaza()).into()));
        let schedule = Schedule { tick: Tick(1), starts: Time(starts) };
        Take { last: Tick(last), schedule, is_in_a_break: false, files }
    }

    fn index_of(takes: &[Take]) -> Index {
        let mut index = Index::new(WorldId(1), BTreeSet::new(), Tick(0));
        takes.iter().for_each(|take| index.add(take));
        index
    }

    #[test]
    fn clips_of_one_tick_have_other_names_in_another_world_in_a_copy_and_with_other_topics() {
        let name = |world, topic: &str, starts| {
            Index::new(WorldId(world), [topic.into()].into(), Tick(0)).name_for(&take(30, starts))
        };
        let names = [name(1, "song", 7), name(2, "song", 7), name(1, "jump", 7), name(1, "song", 8)];
        assert_eq!(BTreeSet::from(names).len(), 4);
    }

    #[test]
    fn an_index_gives_each_clips_name_through_restarts_and_after_replay_has_added_to_it() {
        let takes = [take(30, 1), take(60, 1), take(90, 2), take(120, 2), take(150, 3)];
        let whole = index_of(&takes);
        assert_eq!((whole.shows.len(), whole.folders.len()), (1, 3));
        assert!(takes.iter().all(|take| whole.clip_name(take.last) == whole.name_for(take)));
        assert_eq!(index_of(&takes[3..]).joined_with(&index_of(&takes[..4])), whole);
    }

    #[test]
    fn a_broadcast_of_format_1_goes_on_under_its_old_names() {
        let stored = r#"{"format":1,"world":"0000000000000001","writer":null,"topics":[],"after":0,"through":30,"shows":[{"after":0,"through":30,"time_ms":0}]}"#;
        let mut index: Index = serde_json::from_str(stored).unwrap();
        index.check_against(&index_of(&[])).unwrap();
        assert_eq!(serde_json::to_string(&index).unwrap(), stored);
        index.add(&take(60, 7));
        assert_eq!([index.clip_name(Tick(60)), index.name_for(&take(60, 7))], ["clips/000000000060.bin"; 2]);
    }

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
