//! Putting one file in the place of another.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::files::{File, Files};

/// Replaces a file in one step, if it differs. A new one is only its owner's to read, and none can be run.
pub fn adopt(from: &Path, to: &Path) -> io::Result<()> {
    let (bytes, to) = (fs::read(from)?, std::path::absolute(to)?);
    if fs::read(&to).is_ok_and(|old| old == bytes) {
        return Ok(());
    }
    if let Ok(target) = to.read_link() {
        tracing::warn!(
            "{} is no longer a link, and {} keeps its old content",
            to.display(),
            target.display()
        );
    }
    let draft = tempfile::NamedTempFile::new_in(to.parent().expect("it is a file"))?;
    let keep =
        |old: fs::Metadata| draft.as_file().set_permissions(fs::Permissions::from_mode(old.mode() & 0o666));
    to.metadata().map_or(Ok(()), keep)?;
    File::write_at(draft.as_file(), &bytes, 0).and_then(|()| draft.as_file().sync_all())?;
    draft.persist(&to)?;
    Files::real().sync_name(&to)
}

/// `path`, with as many `+` at its end as make it the name of nothing.
pub fn unused(mut path: PathBuf) -> PathBuf {
    while path.exists() {
        path.as_mut_os_string().push("+");
    }
    path
}
