//! Which programs a machine may run. The operator's token only chooses among those that whoever looks after the machine has
//! put there, unless they have said that it may bring its own. See SECURITY.md.

use std::collections::BTreeMap;
use std::ffi::{CString, OsStr, OsString};
use std::fs::{File, Permissions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use quayside_host::files::Files;
use quayside_host::home::Home;
use ring::digest::{Context, SHA256};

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
    paths
        .filter(|it| it.extension().is_none_or(|it| it != "draft") && !Files::is_draft(it))
        .filter_map(|path| Some((sha256(&path).ok()?, std::path::absolute(path).ok()?)))
        .collect()
}

/// Puts a copy among a machine's programs.
pub fn install(home: &Home, from: &Path, hash: &str) -> io::Result<()> {
    let files = Files::real();
    files.create_dir(&home.programs())?;
    let bytes = std::fs::read(from)?;
    if hex::encode(ring::digest::digest(&SHA256, &bytes)) != hash {
        return Err(io::Error::other("the program is not the one that the operator has signed for"));
    }
    // It has its name only once it can be run.
    let [draft, path] =
        [".draft", ""].map(|end| home.programs().join(format!("quayside-{}{end}", &hash[..12])));
    files.replace(&draft, &bytes)?;
    let file = File::open(&draft)?;
    file.set_permissions(Permissions::from_mode(0o755)).and_then(|()| file.sync_all())?;
    files.rename(&draft, &path)
}

/// Turns this process into `program`, with the same command line. It returns only if that fails.
///
/// `Command::exec` would first make SIGPIPE deadly again, while other threads may still write to callers who have gone.
pub fn start_again(program: &Path, environment: &[(&str, String)]) -> anyhow::Error {
    let text =
        |it: OsString| CString::new(it.into_vec()).expect("no path, argument or variable holds a zero");
    let words = Vec::from_iter([program.into()].into_iter().chain(std::env::args_os().skip(1)).map(text));
    let given = environment.iter().map(|(name, value)| (name.into(), value.into()));
    let variables = BTreeMap::<OsString, OsString>::from_iter(std::env::vars_os().chain(given));
    let variables = variables.into_iter().map(|(name, value)| text([name, value].join(OsStr::new("="))));
    let Err(error) = nix::unistd::execve(&words[0], &words, &Vec::from_iter(variables));
    anyhow::Error::from(io::Error::from(error))
        .context(format!("cannot run {}, to which this machine was changed", program.display()))
}
