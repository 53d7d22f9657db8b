//! Names the commit, and embeds the web pages. It takes those in `web/dist/pages`, or else builds them with npm, as
//! `cargo install` needs. Without Node the program still builds, and has no pages.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

/// Folders under `web/` that the pages are not made from.
const NOT_SOURCES: [&str; 3] = ["node_modules", "dist", "test"];

fn main() -> io::Result<()> {
    println!("cargo::rustc-env=QUAYSIDE_COMMIT={}", commit());
    let folder = |variable| PathBuf::from(env::var_os(variable).expect("cargo sets it"));
    let (web, out) = (folder("CARGO_MANIFEST_DIR").join("../../web"), folder("OUT_DIR"));

    // The outer folder is in the repository. Watching one that may be missing would rebuild every time.
    println!("cargo::rerun-if-changed=../../web/dist");
    let mut root = web.join("dist/pages");
    if !root.is_dir() {
        root = out.join("web/dist/pages");
        if let Err(error) = build_pages(&web, &out.join("web")) {
            println!("cargo::warning=the program gets no web pages, which need Node 20.19 or later: {error}");
        }
    }
    let files = if root.is_dir() { files_under(&root, &[])? } else { Vec::new() };
    let entry = |file: &PathBuf| {
        let name = file.strip_prefix(&root).expect("it was found there");
        format!("({name:?}, include_bytes!({file:?})),")
    };
    fs::write(out.join("pages.rs"), format!("&[{}]", String::from_iter(files.iter().map(entry))))
}

/// Builds in a `copy` of `web`, as a build script must leave its sources alone. One that is up to date is kept.
fn build_pages(web: &Path, copy: &Path) -> io::Result<()> {
    let (sources, mut hasher) = (files_under(web, &NOT_SOURCES)?, DefaultHasher::new());
    for source in &sources {
        println!("cargo::rerun-if-changed={}", source.display());
        (source, fs::read(source)?).hash(&mut hasher);
    }
    let (stamp, hash) = (copy.join("built-from"), hasher.finish().to_string());
    if fs::read_to_string(&stamp).is_ok_and(|built_from| built_from == hash) {
        return Ok(());
    }
    if copy.exists() {
        fs::remove_dir_all(copy)?;
    }
    for source in &sources {
        let to = copy.join(source.strip_prefix(web).expect("it was found there"));
        fs::create_dir_all(to.parent().expect("it is in the copy"))?;
        fs::copy(source, to)?;
    }
    npm(copy, "ci --include=dev --prefer-offline --no-audit --no-fund")?;
    npm(copy, "run build")?;
    fs::remove_dir_all(copy.join("node_modules"))?;
    fs::write(stamp, hash)
}

fn npm(folder: &Path, arguments: &str) -> io::Result<()> {
    let complaint = match Command::new("npm").args(arguments.split(' ')).current_dir(folder).output() {
        Ok(output) if output.status.success() => return Ok(()),
        Ok(output) => String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).replace('\n', " "),
        Err(error) => error.to_string(),
    };
    Err(io::Error::other(format!("`npm {arguments}` failed: {complaint}")))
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

fn files_under(folder: &Path, except: &[&str]) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if except.iter().any(|name| path.ends_with(name)) => {}
            path if path.is_dir() => files.extend(files_under(&path, except)?),
            path => files.push(path),
        }
    }
    files.sort();
    Ok(files)
}
