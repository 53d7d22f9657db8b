//! Which files one copy of the history has. Archives that each keep a copy compare these.

use quayside_world::Tick;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::protocol::history::{HISTORY_CHECKPOINT_EVERY, SEGMENT_TICKS};

/// The kinds of file that go from copy to copy. Of one tick, the last of these is fetched first: an opening needs its
/// checkpoint, and a segment of the same tick belongs to the generation before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileKind {
    Segment,
    Opening,
    Checkpoint,
}

impl FileKind {
    pub const ALL: [FileKind; 3] = [FileKind::Segment, FileKind::Checkpoint, FileKind::Opening];

    /// Files are named for the multiples of this, so an unbroken history is one run of bits.
    fn spacing(self) -> u64 {
        if self == FileKind::Segment { SEGMENT_TICKS } else { HISTORY_CHECKPOINT_EVERY }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    pub tick: Tick,
    pub kind: FileKind,
}

impl FileId {
    /// None for a name that no archive writes.
    fn bit(self) -> Option<u64> {
        let spacing = self.kind.spacing();
        self.tick.0.is_multiple_of(spacing).then_some(self.tick.0 / spacing)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalogue {
    /// This copy has been pruned up to this tick.
    pub cut: Tick,
    /// The first tick after that which it is known to lack.
    pub first_hole: Option<Tick>,
    /// By kind.
    files: [RoaringTreemap; 3],
}

impl Catalogue {
    pub fn has(&self, file: FileId) -> bool {
        file.bit().is_some_and(|bit| self.files[file.kind as usize].contains(bit))
    }

    pub fn has_any(&self, kind: FileKind) -> bool {
        !self.files[kind as usize].is_empty()
    }

    pub fn remove(&mut self, file: FileId) {
        file.bit().into_iter().for_each(|bit| _ = self.files[file.kind as usize].remove(bit));
    }

    /// What any of `others` has and this one lacks, without what this one has pruned.
    ///
    /// Another copy's cut becomes this one's only if no copy has the history that leads up to it. Else to prune one small
    /// disk would take history from all.
    pub fn lacking(&self, others: &[&Catalogue]) -> Catalogue {
        let mut lacking = Catalogue { cut: self.cut, ..Catalogue::default() };
        for other in others {
            let mut offered = other.files.clone();
            if others.iter().chain([&self]).any(|it| it.leads_up_to(other.cut)) {
                offered[FileKind::Opening as usize]
                    .remove_range(..=other.cut.0 / FileKind::Opening.spacing());
            } else {
                lacking.cut = lacking.cut.max(other.cut);
            }
            for ((lacking, theirs), ours) in lacking.files.iter_mut().zip(offered).zip(&self.files) {
                *lacking |= theirs - ours;
            }
        }
        for kind in FileKind::ALL {
            // What is left begins with the opening and the checkpoint of the cut's own tick.
            let first = lacking.cut.0 / kind.spacing() + u64::from(kind == FileKind::Segment);
            lacking.files[kind as usize].remove_range(..first);
        }
        lacking
    }

    fn leads_up_to(&self, tick: Tick) -> bool {
        self.cut < tick
            && self.has(FileId { tick, kind: FileKind::Segment })
            && self.first_hole.is_none_or(|hole| hole > tick)
    }

    /// Those of its files that `other` has too.
    pub fn among(mut self, other: &Catalogue) -> Catalogue {
        self.files.iter_mut().zip(&other.files).for_each(|(ours, theirs)| *ours &= theirs);
        self
    }

    /// How many files are named for this tick or an earlier one.
    pub fn count_through(&self, tick: Tick) -> u64 {
        FileKind::ALL.iter().map(|&kind| self.files[kind as usize].rank(tick.0 / kind.spacing())).sum()
    }

    /// Newest first.
    pub fn newest(&self, most: usize) -> Vec<FileId> {
        let of = |kind: FileKind| {
            let bits = self.files[kind as usize].iter().rev().take(most);
            bits.map(move |bit| FileId { tick: Tick(bit.saturating_mul(kind.spacing())), kind })
        };
        let mut files = Vec::from_iter(FileKind::ALL.into_iter().flat_map(of));
        files.sort_unstable_by(|a, b| b.cmp(a));
        files.truncate(most);
        files
    }
}

impl Extend<FileId> for Catalogue {
    fn extend<I: IntoIterator<Item = FileId>>(&mut self, files: I) {
        files.into_iter().for_each(|file| self.files[file.kind as usize].extend(file.bit()));
        self.files.iter_mut().for_each(|bits| _ = bits.optimize());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unbroken(first: u64, last: u64) -> Catalogue {
        let mut catalogue = Catalogue::default();
        for kind in [FileKind::Segment, FileKind::Checkpoint] {
            catalogue.extend((first..=last).step_by(60).map(|tick| FileId { tick: Tick(tick), kind }));
        }
        catalogue
    }

    #[test]
    fn a_month_of_history_is_listed_in_under_a_kilobyte() {
        assert!(postcard::to_stdvec(&unbroken(60, 30 * 86_400 * 30)).unwrap().len() < 1000);
    }

    const CUT: FileId = FileId { tick: Tick(600), kind: FileKind::Opening };

    fn pruned() -> Catalogue {
        let mut catalogue = Catalogue { cut: CUT.tick, ..unbroken(600, 660) };
        catalogue.extend([CUT]);
        catalogue
    }

    #[test]
    fn a_cut_is_one_copys_own_while_another_has_what_it_has_pruned() {
        let (whole, pruned) = (unbroken(60, 660), pruned());
        assert_eq!(pruned.lacking(&[&whole]).newest(99), []);
        assert_eq!(whole.lacking(&[&pruned]).newest(99), []);
        assert_eq!(Catalogue::default().lacking(&[&whole, &pruned]).newest(99), whole.newest(99));
    }

    #[test]
    fn a_copy_that_nobody_can_make_whole_takes_anothers_cut() {
        let left = [(660, FileKind::Segment), (600, FileKind::Checkpoint), (600, FileKind::Opening)];
        let left = left.map(|(tick, kind)| FileId { tick: Tick(tick), kind });
        let (behind, pruned) = (unbroken(60, 300), pruned());
        assert_eq!(behind.lacking(&[&pruned]).newest(99), left);
        assert_eq!(Catalogue::default().lacking(&[&behind, &pruned]).newest(99), left);
        let half_filled = Catalogue { first_hole: Some(Tick(1)), ..unbroken(540, 660) };
        assert_eq!(half_filled.lacking(&[&pruned]).newest(99), [CUT]);
    }
}
