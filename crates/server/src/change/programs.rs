//! Which programs a machine may run. The operator's token only chooses among those that whoever looks after the machine has
//! put there, unless they have said that it may bring its own. See SECURITY.md.

use std::collections::BTreeMap;
use std::fs::{File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use ring::digest::{Context, SHA256};

use crate::files::Files;
use crate::launcher::Home;

/// This one, though its file may have been replaced.
pub const THIS_PROGRAM: &str = "/proc/self/exe";

pub fn sha256(path: &Path) -> io::Result<String> {
    let (mut file, mut hash, mut buffer) = (File::open(path)?, Context::new(&SHA256), vec![0; 1 << 20]);
    while let count @ 1.. = file.read(&mut buffer)? {
        hash.update(&buffer[..count]);
    }
    Ok(hex::encode(hash.finish()))
}

/// By their SHA-256: those in the folder for them, and whatever is now where this supervisor's own programs were.
pub fn allowed<'a>(home: &Home, own: impl Iterator<Item = &'a PathBuf>) -> BTreeMap<String, PathBuf> {
    let paths = own.cloned().chain(Files::real().list(&home.programs()).unwrap_or_default());
    paths.filter_map(|path| Some((sha256(&path).ok()?, std::path::absolute(path).ok()?))).collect()
}

/// Puts a copy among a machine's programs.
pub fn install(home: &Home, from: &Path, hash: &str) -> io::Result<()> {
    let files = Files::real();
    files.create_dir(&home.programs())?;
    let mut draft = tempfile::NamedTempFile::new_in(home.programs())?;
    io::copy(&mut File::open(from)?, &mut draft)?;
    if sha256(draft.path())? != hash {
        return Err(io::Error::other("the program is not the one that the operator has signed for"));
    }
    draft.as_file().set_permissions(Permissions::from_mode(0o755))?;
    draft.as_file().sync_all()?;
    let path = home.programs().join(format!("quayside-{}", &hash[..12]));
    draft.persist(&path)?;
    files.sync_name(&path)
}

/// Turns this process into `program`, with the same command line. It returns only if that fails.
pub fn start_again(program: &Path, environment: &[(&str, String)]) -> anyhow::Error {
    let error =
        Command::new(program).args(std::env::args_os().skip(1)).envs(environment.iter().cloned()).exec();
    anyhow::Error::from(error)
        .context(format!("cannot run {}, to which this machine was changed", program.display()))
}
