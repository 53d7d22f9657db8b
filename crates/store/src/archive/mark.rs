//! The file in which an archive keeps a mark for the control group (`docs/recovery.md`, rule 7).

use std::io;
use std::path::{Path, PathBuf};

use quayside_cluster::protocol::message::Receipt;
use quayside_formats::Record;
use quayside_host::files::Files;
use quayside_world::fnv1a;

/// A checksum follows it.
pub(super) const MARK: Record<Receipt> = Record::named("archive_mark");

pub struct MarkFile {
    files: Files,
    path: PathBuf,
}

impl MarkFile {
    pub fn in_folder(files: Files, folder: &Path) -> MarkFile {
        MarkFile { files, path: folder.join("mark") }
    }

    /// It is synced when this returns.
    pub fn save(&self, mark: Receipt) -> io::Result<()> {
        let mut bytes = MARK.write(&mark);
        bytes.extend(fnv1a(&bytes).to_le_bytes());
        self.files.replace(&self.path, &bytes)
    }

    /// A damaged mark is lost, as it would be with its disk.
    pub fn load(&self) -> Option<Receipt> {
        let bytes = match self.files.read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
            // Whoever saved it may have died before its name was synced.
            read => self.files.sync_name(&self.path).and(read).unwrap_or_default(),
        };
        let whole = bytes.split_last_chunk().filter(|(record, sum)| fnv1a(record).to_le_bytes() == **sum);
        let mark = whole.and_then(|(record, _)| MARK.read(record).ok());
        if mark.is_none() {
            tracing::warn!(path = %self.path.display(), "a mark is unreadable");
        }
        mark
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_read_back_unless_it_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let file = MarkFile::in_folder(Files::real(), folder.path());
        let mark = Receipt { entry: Default::default(), starts: 1, start: Default::default(), tag: [7; 16] };
        file.save(mark).unwrap();
        assert_eq!(file.load(), Some(mark));
        let mut bytes = std::fs::read(&file.path).unwrap();
        bytes[1] ^= 1;
        std::fs::write(&file.path, bytes).unwrap();
        assert_eq!(file.load(), None);
    }
}
