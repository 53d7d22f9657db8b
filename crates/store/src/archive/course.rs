//! Whether what a cluster has to add goes on from what a store holds. Archives and `upgrade` ask the same.

use quayside_cluster::protocol::history::{Head, Link};
use quayside_history::Point;
use quayside_world::Tick;

use super::stored::{Kind, StoredFile, Unpacked};
use super::{History, HistoryError, unless_lost};

impl History {
    /// Looks for the file that the log says history has reached. One that this archive wrote need not be read.
    pub(super) async fn find(
        &self,
        Point { tick, link }: Point,
        is_own: bool,
    ) -> Result<Option<Kind>, HistoryError> {
        if is_own {
            return Ok(self.exists(&Kind::Segment.name(tick)).await?.then_some(Kind::Segment));
        }
        // A generation may open at the tick that the last, short segment before it is named for.
        for kind in [Kind::Opening, Kind::Segment].into_iter().filter(|_| tick > Tick::OPENING) {
            let name = kind.name(tick);
            return match self.checked(&name, Unpacked::of).await {
                Err(HistoryError::Hole(_)) => continue,
                Ok(file) if file.link() == link => Ok(Some(kind)),
                // A prune has cut just here, and its opening stands for the segment.
                Ok(file) if file.opening().is_ok_and(|it| it.pruned.is_some() && it.after.1 == link) => {
                    Ok(Some(Kind::Segment))
                }
                Ok(Unpacked { header, .. }) => Err(HistoryError::Fork(format!(
                    "{name} (world {}, generation {}) is not what this cluster wrote",
                    header.world, header.generation
                ))),
                Err(error) => Err(error),
            };
        }
        Ok(None)
    }

    /// The tick at which the store's history begins, if that is after `head`: no reader looks before it. A prune
    /// may have cut within an upload that the log never heard of, and then `files` lead to the cut. Otherwise it fails.
    pub(super) fn cut_within(&self, head: Tick, files: &[StoredFile]) -> Result<Option<Tick>, HistoryError> {
        let openings = self.ticks(Kind::Opening)?;
        let Some(&(cut, _)) = openings.last().filter(|&&(tick, _)| tick > head) else {
            return Ok(None);
        };
        let opening = self.read(Kind::Opening, cut, Unpacked::opening)?;
        let ours = files.iter().find(|file| file.name == Kind::Segment.name(cut));
        let link = ours.and_then(|file| Some(Unpacked::of(&file.bytes).ok()?.link()));
        match opening.pruned.is_some() && link == Some(opening.after.1) {
            true => Ok(Some(cut)),
            false => Err(another_course(Kind::Opening, cut)),
        }
    }

    /// Only reads. Fails unless the store can take `files`, which go on from `head`. Its file may be lost or damaged.
    pub fn check_takes(&self, head: Head, files: &[StoredFile]) -> Result<(), HistoryError> {
        let is_on_its_way = files.iter().any(|file| file.name == Kind::Opening.name(head.stored()));
        // The first format has no links.
        if !is_on_its_way && head.link != Link::default() {
            match self.wait(self.find(head.into(), false)) {
                Ok(_) | Err(HistoryError::Damaged(..)) => {}
                Err(error) => return Err(error),
            }
        }
        self.cut_within(head.stored(), files)?;
        self.wait(self.lacking(files)).map(drop)
    }

    /// For `upgrade`, whose `files` hold all that is to be stored from `head` through the tick `last`.
    pub fn check_course(&self, head: Head, files: &[StoredFile], last: Tick) -> Result<(), HistoryError> {
        let ticks = Vec::from_iter(files.iter().filter_map(|file| Kind::Segment.tick_of(&file.name)));
        self.in_the_way_of(head.stored(), &ticks, last)?
            .map_or(Ok(()), |tick| Err(another_course(Kind::Segment, tick)))
    }

    /// A stored segment that `ours` leave out as idle, between `head` and `last`, or one that has left out one of ours.
    pub(super) fn in_the_way_of(
        &self,
        head: Tick,
        ours: &[Tick],
        last: Tick,
    ) -> Result<Option<Tick>, HistoryError> {
        let Some(&newest) = ours.iter().max() else { return Ok(None) };
        let mut stored = self.segments()?.into_iter().map(|(tick, _)| tick);
        let Some(tick) = stored.find(|tick| *tick > head && !ours.contains(tick)) else { return Ok(None) };
        // One that is further on may be from another of this cluster's archives.
        let idle = || unless_lost(self.read(Kind::Segment, tick, |file| Ok(file.segment()?.1)));
        Ok((tick <= last || idle()?.flatten().is_some_and(|idle| idle.after < newest)).then_some(tick))
    }
}

pub(super) fn another_course(kind: Kind, tick: Tick) -> HistoryError {
    HistoryError::Fork(format!(
        "{} is from another course of this world's history. If these disks are older copies, give them a `store` of \
         their own, or `restore` from this one",
        kind.name(tick)
    ))
}
