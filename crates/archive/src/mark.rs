//! The mark that an archive keeps for the control group when no shard does (`docs/recovery.md`, rule 7).

use quayside_cluster::Outbox;
use quayside_cluster::protocol::message::{KeepMark, Receipt};

use super::Job;

/// One save is under way at a time. The control group asks again until it has heard of a mark that is far enough.
#[derive(Debug, Default)]
pub(super) struct KeptMark {
    on_disk: Option<Receipt>,
    is_saving: bool,
}

impl KeptMark {
    pub fn new(on_disk: Option<Receipt>) -> KeptMark {
        KeptMark { on_disk, is_saving: false }
    }

    pub fn on_disk(&self) -> Option<Receipt> {
        self.on_disk
    }

    pub fn keep(&mut self, KeepMark { mark, found }: KeepMark, out: &mut Outbox<Job>) {
        if !self.is_saving && self.on_disk.is_none_or(|old| mark.entry.may_replace(old.entry, found)) {
            self.is_saving = true;
            out.begin(Job::SaveMark(mark));
        }
    }

    pub fn saved(&mut self, synced: Option<Receipt>) {
        (self.on_disk, self.is_saving) = (synced.or(self.on_disk), false);
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::message::LogEnd;

    use super::*;

    fn receipt(term: u64, index: u64) -> Receipt {
        Receipt { entry: LogEnd { term, index }, starts: 1, start: Default::default(), tag: [0; 16] }
    }

    fn saves(kept: &mut KeptMark, mark: Receipt, found: LogEnd) -> bool {
        let mut out = Outbox::default();
        kept.keep(KeepMark { mark, found }, &mut out);
        out.jobs == [Job::SaveMark(mark)]
    }

    #[test]
    fn a_mark_is_told_only_once_it_is_synced_and_a_failed_save_is_tried_again() {
        let (mut kept, mark) = (KeptMark::default(), receipt(1, 5));
        for synced in [None, Some(mark)] {
            assert!(saves(&mut kept, mark, LogEnd::default()) && kept.on_disk().is_none());
            kept.saved(synced);
            assert_eq!(kept.on_disk(), synced);
        }
    }

    #[test]
    fn neither_a_late_request_nor_a_group_that_has_forgotten_takes_a_mark_away() {
        let (old, none) = (receipt(1, 5), LogEnd::default());
        let asked = [(1, 4, old.entry), (2, 9, none), (2, 9, old.entry), (1, 6, none)];
        let saved = asked
            .map(|(term, index, found)| saves(&mut KeptMark::new(Some(old)), receipt(term, index), found));
        assert_eq!(saved, [false, false, true, true]);
    }
}
