//! Names the commit, and embeds the built web pages, if there are any. The program builds without them, and so
//! without Node.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rustc-env=QUAYSIDE_COMMIT={}", commit());

    // The outer folder is in the repository. Watching one that may be missing would rebuild every time.
    let watched = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../web/dist");
    println!("cargo::rerun-if-changed={}", watched.display());

    let root = watched.join("pages");
    let mut files = if root.is_dir() { files_under(&root)? } else { Vec::new() };
    files.sort();
    let entry = |file: &PathBuf| {
        let name = file.strip_prefix(&root).expect("it was found there");
        format!("({name:?}, include_bytes!({file:?})),")
    };
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    fs::write(out.join("pages.rs"), format!("&[{}]", String::from_iter(files.iter().map(entry))))
}

/// Where there is no repository, as in a container's build, set `QUAYSIDE_COMMIT`.
fn commit() -> String {
    let git = |arguments: &str| {
        let output = Command::new("git").args(arguments.split(' ')).output().ok()?;
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    };
    println!("cargo::rerun-if-env-changed=QUAYSIDE_COMMIT");
    let moves = ["HEAD", "logs/HEAD"].map(|file| git(&format!("rev-parse --git-path {file}")));
    for path in moves.into_iter().flatten().filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={path}");
    }
    env::var("QUAYSIDE_COMMIT").ok().or_else(|| git("rev-parse --short HEAD")).unwrap_or("unknown".into())
}

fn files_under(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if path.is_dir() => files.extend(files_under(&path)?),
            path => files.push(path),
        }
    }
    Ok(files)
}
