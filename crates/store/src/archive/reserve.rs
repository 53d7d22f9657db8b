//! Room that a folder store keeps for `prune`, which must write an opening before it may delete any history.

use super::{History, HistoryError, StoredFile};

const FOLDER: &str = "reserve";
/// For the blocks of a small file and its folder.
const LEAST_BYTES: usize = 16 << 10;
/// There is a file for each that `prune` needs at once, named for its size.
const ENDINGS: [&str; 2] = [".opening", ".inputs"];

impl History {
    /// Sees that there is room for an opening and a segment's inputs, by the size of an upload of a checkpoint and a segment.
    pub(crate) fn keep_reserve(&self, upload_bytes: usize) -> Result<(), HistoryError> {
        let wanted = upload_bytes.max(LEAST_BYTES).next_power_of_two() as u64;
        for ending in ENDINGS.into_iter().filter(|_| self.is_folder()) {
            if self.wait(self.list(FOLDER, ending))?.iter().all(|&(held, _)| held < wanted) {
                // Every archive writes the same, and no file system can compress it.
                let mut bytes = vec![0; wanted as usize];
                fastrand::Rng::with_seed(wanted).fill(&mut bytes);
                self.wait(
                    self.create_all(&[&StoredFile { name: format!("{FOLDER}/{wanted}{ending}"), bytes }]),
                )?;
                self.delete_reserves_under(wanted, ending)?;
            }
        }
        Ok(())
    }

    /// The archive makes it again after its next upload.
    pub(crate) fn give_up_reserve(&self) -> Result<(), HistoryError> {
        ENDINGS.into_iter().try_for_each(|ending| self.delete_reserves_under(u64::MAX, ending))
    }

    fn delete_reserves_under(&self, bytes: u64, ending: &str) -> Result<(), HistoryError> {
        let mut smaller = self.wait(self.list(FOLDER, ending))?.into_iter().filter(|it| it.0 < bytes);
        smaller.try_for_each(|(_, file)| self.delete_if_there(file.location.as_ref()))
    }
}
