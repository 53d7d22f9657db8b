//! Which world something belongs to, and which course that world has taken. See `docs/worlds.md`.
//!
//! A copy of a world shares its name. But it cannot go on without starting a control replica, each start draws
//! a random id, and a leader logs its own with its first entry. So two copies that have both gone on have
//! different chains of starts, while a disk that is merely old has the beginning of the live world's chain.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How many of the latest starts are remembered.
const REMEMBERED: usize = 32;
/// A start that may name a trial's cluster has this in place of its first random bits. The name is in every cluster
/// state, so an archive knows it for a trial's even if it has lost its folder.
const TRIALS_MARK: u64 = 0x7e_57ed;
const BITS_AFTER_THE_MARK: u32 = 40;

macro_rules! random_ids {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, "{:016x}", self.0)
            }
        }
    )*};
}

random_ids! {
    /// Drawn at a world's first tick, and kept through every restore and upgrade.
    WorldId;
    /// What claims an object store. A cluster that finds that it runs from copied disks draws a new one.
    ClusterId;
    /// One run of one control replica.
    StartId;
}

/// A control replica's start, as it logs it when it comes to lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    pub id: StartId,
    /// A majority of the control replicas started from copies of this cluster's folders.
    pub copy_of: Option<ClusterId>,
}

impl StartId {
    /// For the start that names a copy, or a generation that nobody has said is to take the last one's place.
    pub fn of_a_trial(random: u64) -> StartId {
        StartId(TRIALS_MARK << BITS_AFTER_THE_MARK | (random % (1 << BITS_AFTER_THE_MARK)))
    }
}

impl Start {
    pub fn new(random: u64, copy_of: Option<ClusterId>) -> Start {
        Start { id: if copy_of.is_some() { StartId::of_a_trial(random) } else { StartId(random) }, copy_of }
    }
}

/// The default belongs to no world yet, and so can join any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub world: WorldId,
    /// From 1. Each restore and each upgrade opens the next.
    pub generation: u32,
    pub cluster: ClusterId,
    /// How many this generation has had.
    pub starts: u64,
    /// The nth start is at n modulo the length.
    latest: [StartId; REMEMBERED],
}

/// Why two lineages must not be mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LineageMismatch {
    #[error("another world")]
    World,
    #[error("another generation of this world")]
    Generation,
    #[error("a copy of this world that has gone its own way")]
    Fork,
}

impl Lineage {
    pub fn of_generation(world: WorldId, generation: u32, first: StartId) -> Lineage {
        let mut lineage = Lineage { world, generation, cluster: ClusterId(first.0), ..Lineage::default() };
        lineage.add(Start { id: first, copy_of: None });
        lineage
    }

    pub fn is_named(&self) -> bool {
        self.generation > 0
    }

    pub fn has(&self, start: StartId) -> bool {
        self.is_named() && self.latest.contains(&start)
    }

    /// Whether its nth start was this one, or is too long ago to tell.
    pub fn may_have_had(&self, nth: u64, start: StartId) -> bool {
        nth <= self.starts && self.start(nth).is_none_or(|own| own == start)
    }

    /// Whether its cluster has taken a new name on finding its folders copied or moved. After the first generation that is
    /// forgotten with the first start.
    pub fn has_been_copied(&self) -> bool {
        let first = if self.generation == 1 { Some(self.world.0) } else { self.start(1).map(|it| it.0) };
        first.is_some_and(|first| first != self.cluster.0)
    }

    /// Whether its cluster's name says so. None does that an earlier build than the mark has drawn.
    pub fn may_be_a_trial(&self) -> bool {
        self.cluster.0 >> BITS_AFTER_THE_MARK == TRIALS_MARK
    }

    pub fn last_start(&self) -> StartId {
        self.latest[self.starts as usize % REMEMBERED]
    }

    /// The very first start names the world.
    pub fn add(&mut self, start: Start) {
        if !self.is_named() {
            (self.world, self.generation, self.cluster) = (WorldId(start.id.0), 1, ClusterId(start.id.0));
        } else if start.copy_of == Some(self.cluster) {
            self.cluster = ClusterId(start.id.0);
        }
        self.starts += 1;
        self.latest[self.starts as usize % REMEMBERED] = start.id;
    }

    /// Whether one of the two can be an earlier state of the other.
    pub fn reconcile(&self, other: &Lineage) -> Result<(), LineageMismatch> {
        let (earlier, later) = if self.starts <= other.starts { (self, other) } else { (other, self) };
        let same_course = match later.start(earlier.starts) {
            Some(start) => earlier.start(earlier.starts) == Some(start),
            // Too long ago to tell by the starts.
            None => earlier.cluster == later.cluster,
        };
        match () {
            () if !earlier.is_named() => Ok(()),
            () if self.world != other.world => Err(LineageMismatch::World),
            () if self.generation != other.generation => Err(LineageMismatch::Generation),
            () if !same_course => Err(LineageMismatch::Fork),
            () => Ok(()),
        }
    }

    fn start(&self, nth: u64) -> Option<StartId> {
        (self.starts - nth < REMEMBERED as u64).then(|| self.latest[nth as usize % REMEMBERED])
    }
}

impl fmt::Display for Lineage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Lineage { world, generation, cluster, starts, .. } = *self;
        match self.start(starts).filter(|_| self.is_named()) {
            Some(start) => {
                write!(
                    f,
                    "world {world} (generation {generation}, cluster {cluster}, start {starts}: {start})"
                )
            }
            None => f.write_str("no world yet"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(mut lineage: Lineage, starts: impl IntoIterator<Item = u64>) -> Lineage {
        starts.into_iter().for_each(|id| lineage.add(Start { id: StartId(id), copy_of: None }));
        lineage
    }

    #[test]
    fn an_old_or_empty_disk_belongs_however_long_ago_it_was_used() {
        let old = after(Lineage::default(), [7, 8]);
        for starts in 0..100 {
            let live = after(old, 100..100 + starts);
            assert_eq!((old.reconcile(&live), live.reconcile(&old)), (Ok(()), Ok(())));
            assert_eq!(live.reconcile(&Lineage::default()), Ok(()));
        }
    }

    #[test]
    fn a_copy_that_has_gone_on_is_refused_whichever_has_started_more_often() {
        let backup = after(Lineage::default(), [7, 8]);
        let mut copy = backup;
        copy.add(Start { id: StartId(9), copy_of: Some(backup.cluster) });
        assert_eq!((copy.world, copy.cluster == backup.cluster), (backup.world, false));
        for (ours, theirs) in (1..80).flat_map(|ours| (0..80).map(move |theirs| (ours, theirs))) {
            let (live, copy) = (after(backup, 100..100 + ours), after(copy, 200..200 + theirs));
            assert_eq!(live.reconcile(&copy), Err(LineageMismatch::Fork));
        }
    }

    #[test]
    fn a_copy_is_known_by_its_name_however_often_it_has_started() {
        let mut live = Lineage::of_generation(WorldId(1), 2, StartId(2));
        live.add(Start::new(3, None));
        let mut copy = live;
        copy.add(Start::new(u64::MAX, Some(live.cluster)));
        assert_eq!([live, copy].map(|it| after(it, 100..200).may_be_a_trial()), [false, true]);
    }

    #[test]
    fn other_worlds_and_generations_are_refused() {
        let live = after(Lineage::default(), [7, 8]);
        let restored = |first| Lineage::of_generation(live.world, 2, StartId(first));
        assert_eq!(live.reconcile(&after(Lineage::default(), [9])), Err(LineageMismatch::World));
        assert_eq!(live.reconcile(&restored(1)), Err(LineageMismatch::Generation));
        assert_eq!(restored(1).reconcile(&restored(2)), Err(LineageMismatch::Fork));
    }
}
