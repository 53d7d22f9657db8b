//! Records on disk: one file for each part of the crowd.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::Record;

const EXTENSION: &str = "record";
/// Changes whenever a record's layout does.
const MAGIC: &[u8] = b"quayside bots 18\n";

#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} is damaged, or was written by another version of the bots", .0.display())]
    Unreadable(PathBuf),
    #[error("there is no bots-*.record in {} or below it", .0.display())]
    None(PathBuf),
    #[error("{} is from another run than the records beside it", .0.display())]
    OtherRun(PathBuf),
    #[error("the crowd was split in {of} parts, but the records are of the parts {found:?}")]
    Incomplete { of: u32, found: Vec<u32> },
}

fn at(path: &Path) -> impl Fn(io::Error) -> RecordError {
    move |cause| RecordError::Io { path: path.to_owned(), cause }
}

impl Record {
    /// Writes `bots-<part>.record` in `folder`.
    pub fn save(&self, folder: &Path) -> Result<PathBuf, RecordError> {
        let path = folder.join(format!("bots-{}.{EXTENSION}", self.parts.first().unwrap_or(&0)));
        let plain = postcard::to_extend(self, MAGIC.to_vec()).expect("a record can be encoded");
        fs::create_dir_all(folder).map_err(at(folder))?;
        zstd::bulk::compress(&plain, 3).and_then(|packed| fs::write(&path, packed)).map_err(at(&path))?;
        Ok(path)
    }

    pub fn load(path: &Path) -> Result<Record, RecordError> {
        let packed = fs::read(path).map_err(at(path))?;
        let decode = || postcard::from_bytes(zstd::decode_all(&packed[..]).ok()?.strip_prefix(MAGIC)?).ok();
        let record: Record = decode().ok_or_else(|| RecordError::Unreadable(path.to_owned()))?;
        let parts_behind = record.fell_behind().map_or(Vec::new(), |_| record.parts.clone());
        Ok(Record { parts_behind, ..record })
    }

    /// Joins the records in `folder` and below it. They must be of one run, and hold each part once.
    pub fn load_all(folder: &Path) -> Result<Record, RecordError> {
        let whole = Record::load_some(folder)?;
        if !whole.parts.iter().copied().eq(0..whole.of) {
            return Err(RecordError::Incomplete { of: whole.of, found: whole.parts });
        }
        Ok(whole)
    }

    /// The same, though parts may be missing.
    pub fn load_some(folder: &Path) -> Result<Record, RecordError> {
        let mut paths = find(folder)?.into_iter();
        let mut whole = Record::load(&paths.next().ok_or_else(|| RecordError::None(folder.to_owned()))?)?;
        for path in paths {
            let part = Record::load(&path)?;
            if (part.start, part.of) != (whole.start, whole.of) {
                return Err(RecordError::OtherRun(path));
            }
            whole.join(part);
        }
        whole.parts.sort_unstable();
        Ok(whole)
    }
}

fn find(folder: &Path) -> Result<Vec<PathBuf>, RecordError> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).map_err(at(folder))? {
        let path = entry.map_err(at(folder))?.path();
        if path.is_dir() {
            found.extend(find(&path)?);
        } else if path.extension().is_some_and(|extension| extension == EXTENSION) {
            found.push(path);
        }
    }
    found.sort();
    Ok(found)
}

#[cfg(test)]
mod tests {
    use quayside_wire::Time;
    use quayside_world::{Digest, Tick};

    use super::*;
    use crate::record::{Announced, BreachKind};

    #[test]
    fn parts_are_joined_only_if_they_are_all_there_and_of_one_run() {
        let folder = tempfile::tempdir().unwrap();
        let save = |part: u32, start| {
            let mut record =
                Record { parts: vec![part], of: 2, start, players_wanted: 5, ..Record::default() };
            record.note_announced(Tick(9), Announced { digest: Digest(part.into()), first_heard: start });
            record.save(&folder.path().join(format!("machine-{part}"))).unwrap();
            Record::load_all(folder.path())
        };
        assert!(matches!(save(0, Time(1)), Err(RecordError::Incomplete { .. })));
        assert!(matches!(save(1, Time(2)), Err(RecordError::OtherRun(_))));

        let whole = save(1, Time(1)).unwrap();
        assert_eq!(whole.players_wanted, 10);
        assert_eq!(whole.breaches.counts[&BreachKind::DigestsDiffer], 1);
    }
}
