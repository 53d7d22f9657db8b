//! The file in each part's folder that says whose the folder is: a line of JSON, and a line with its checksum.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use quayside_cluster::protocol::lineage::{ClusterId, Lineage};
use quayside_formats::Format;
use quayside_world::RULES_VERSION;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::files::Files;
use crate::{Misuse, misuse};

pub(super) const FILE: &str = "world";
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// Of logs and checkpoints. The first had no stamp.
pub const FOLDER_FORMAT: u32 = Format::CURRENT as u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    pub format: u32,
    pub rules: u32,
    pub lineage: Lineage,
    /// In a log replica's folder, by control replica: how many starts that one has said that its own stamp has.
    #[serde(default)]
    pub stamped: Vec<u64>,
    /// The name that this folder first knew its cluster by, unless that is the lineage's. A cluster with another may be a trial.
    #[serde(default)]
    pub(super) first_name: Option<ClusterId>,
    /// None in a folder that has been prepared for a part, and has yet to be taken to its machine.
    location: Option<Location>,
    /// That machine, by the cluster's file. On any other such a folder is a copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    bound_for: Option<String>,
    /// Where the folder has run. In a prepared one, the only places on that machine where it is no copy.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    paths: Vec<String>,
}

/// Every format's stamp has these.
#[derive(Deserialize)]
struct Versions {
    format: u32,
    rules: u32,
}

#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "it is read once")]
pub enum Found {
    /// The folder is new, or its stamp is lost or damaged. Either way it will learn its world from the control group.
    Nothing,
    Stamp(Stamp),
    /// What is wrong with it, to follow its name in a sentence.
    Outdated(String),
}

impl Stamp {
    pub fn new(lineage: Lineage) -> Stamp {
        Stamp {
            format: FOLDER_FORMAT,
            rules: RULES_VERSION,
            lineage,
            stamped: Vec::new(),
            first_name: None,
            location: None,
            bound_for: None,
            paths: Vec::new(),
        }
    }

    /// For a new generation that nobody has said is to take the last one's place. No cluster has its first name.
    pub fn of_a_trial(lineage: Lineage) -> Stamp {
        Stamp { first_name: Some(ClusterId::default()), ..Stamp::new(lineage) }
    }

    /// Notes in a prepared folder's stamp that it is to be moved to `destination` and run there, so that a copy is known for one.
    pub fn settle(folder: &Path, destination: &Path, host: &str) -> io::Result<()> {
        let location = Some(Location::at(destination, &folder.metadata()?, host));
        Stamp { location, paths: vec![destination.display().to_string()], ..Stamp::prepared(folder)? }
            .write(&Files::real(), folder)
    }

    /// The same for one that is to be carried to `host`, and to one of `paths` there. With none it is a copy everywhere.
    pub fn bind(folder: &Path, host: &str, paths: &[PathBuf]) -> io::Result<()> {
        let paths = paths.iter().map(|path| path.display().to_string()).collect();
        Stamp { bound_for: Some(host.into()), paths, ..Stamp::prepared(folder)? }
            .write(&Files::real(), folder)
    }

    /// Where the original of this folder belongs. Earlier releases did not note that.
    pub fn paths_in(folder: &Path) -> Vec<PathBuf> {
        Stamp::under_any_rules(folder).into_iter().flat_map(|stamp| stamp.paths).map(PathBuf::from).collect()
    }

    fn prepared(folder: &Path) -> io::Result<Stamp> {
        Stamp::under_any_rules(folder).ok_or_else(|| io::Error::other("a new stamp cannot be read"))
    }

    pub(super) fn first_name(&self) -> Option<ClusterId> {
        self.first_name.or(self.lineage.is_named().then_some(self.lineage.cluster))
    }

    pub fn first_name_in(folder: &Path) -> Option<ClusterId> {
        Stamp::under_any_rules(folder)?.first_name()
    }

    pub fn read(folder: &Path) -> io::Result<Found> {
        let bytes = match std::fs::read(folder.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(unstamped(folder)),
            read => read?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let Some(json) = verified(&text) else {
            tracing::warn!("{} is damaged, and will be written again", folder.join(FILE).display());
            return Ok(Found::Nothing);
        };
        let Versions { format, rules } = serde_json::from_str(json)?;
        Ok(match (format, rules) {
            (FOLDER_FORMAT, RULES_VERSION) => Found::Stamp(serde_json::from_str(json)?),
            _ => Found::Outdated(differs(format, &format!("version {rules} of the rules"))),
        })
    }

    /// The lineage in a folder of any format but the first, whatever its rules are.
    pub fn lineage_in(folder: &Path) -> Option<Lineage> {
        Stamp::under_any_rules(folder).map(|stamp| stamp.lineage).filter(Lineage::is_named)
    }

    pub fn is_of_first_format(folder: &Path) -> bool {
        !folder.join(FILE).exists() && unstamped(folder) != Found::Nothing
    }

    /// None if it has no sound stamp. Fails if this program cannot read that format.
    pub fn format_of(folder: &Path) -> Result<Option<Format>, Misuse> {
        let Some(Versions { format, .. }) = json_in(folder) else { return Ok(None) };
        let advice = match format > FOLDER_FORMAT {
            true => "which is newer than this program's. Go on with the build that wrote it, or a later one",
            false => {
                "which no release had. Go on with the build that wrote it, or `quayside restore` from its store"
            }
        };
        let refusal =
            || misuse!("{} is in format {format}, {advice}. Nothing has been changed", folder.display());
        Format::numbered(format).map(Some).ok_or_else(refusal)
    }

    /// Whether a folder has been copied or moved since it was stamped.
    pub fn is_copy(folder: &Path, host: &str) -> bool {
        Stamp::under_any_rules(folder).is_some_and(|stamp| match stamp.location {
            Some(then) => Location::of(folder, host).ok() != Some(then),
            None => stamp.bound_for.is_some_and(|own| {
                own != host || !real_path(folder).is_ok_and(|it| stamp.paths.contains(&it))
            }),
        })
    }

    /// Whether a folder has been prepared for a machine, and has yet to run there.
    pub fn is_on_its_way(folder: &Path) -> bool {
        Stamp::under_any_rules(folder).is_some_and(|it| it.location.is_none() && it.bound_for.is_some())
    }

    /// The lineage in a folder that has run where it now is.
    pub fn lineage_in_place(folder: &Path, host: &str) -> Option<Lineage> {
        let stamp = Stamp::under_any_rules(folder)?;
        (stamp.location? == Location::of(folder, host).ok()?).then_some(stamp.lineage)
    }

    fn under_any_rules(folder: &Path) -> Option<Stamp> {
        json_in(folder).filter(|stamp: &Stamp| Format::numbered(stamp.format).is_some())
    }

    pub fn write(&self, files: &Files, folder: &Path) -> io::Result<()> {
        let json = serde_json::to_string(self)?;
        files.replace(&folder.join(FILE), format!("{json}\n{}\n", hash(&json)).as_bytes())
    }
}

/// Keeps a folder's stamp up to date from a thread of its own, so that the part never waits for it.
pub struct Stamper {
    stamps: Sender<Stamp>,
    /// How many starts are in the last that it has written.
    starts: Arc<AtomicU64>,
}

impl Stamper {
    /// Stamps the folder at once if it has no stamp, as a log without one would look like the first format's.
    pub(super) fn start(folder: &Path, host: &str) -> io::Result<Stamper> {
        let files = Files::real();
        files.create_dir_all(folder)?;
        if !folder.join(FILE).exists() {
            Stamp::new(Lineage::default()).write(&files, folder)?;
        }
        let paths = vec![real_path(folder)?];
        let (folder, location) = (folder.to_owned(), Some(Location::of(folder, host)?));
        let is_written = move |stamp: &Stamp| {
            let stamp = Stamp { location, paths: paths.clone(), ..stamp.clone() };
            Stamp::read(&folder).is_ok_and(|found| matches!(found, Found::Stamp(it) if it == stamp))
                || stamp.write(&files, &folder).is_ok()
        };
        let ((send, stamps), starts) = (mpsc::channel(), Arc::new(AtomicU64::new(0)));
        let stamper = Stamper { stamps: send, starts: starts.clone() };
        std::thread::Builder::new().name("stamper".into()).spawn(move || {
            let mut next = stamps.recv().ok();
            while let Some(stamp) = stamps.try_iter().last().or(next) {
                next = if is_written(&stamp) {
                    starts.store(stamp.lineage.starts, Ordering::Relaxed);
                    stamps.recv().ok()
                } else {
                    // A full disk is the part's own to report.
                    std::thread::sleep(TRY_AGAIN_AFTER);
                    Some(stamp)
                };
            }
        })?;
        Ok(stamper)
    }

    pub(super) fn stamp(&self, stamp: Stamp) {
        self.stamps.send(stamp).expect("its thread lives as long as it does");
    }

    pub(super) fn starts(&self) -> u64 {
        self.starts.load(Ordering::Relaxed)
    }
}

fn real_path(folder: &Path) -> io::Result<String> {
    Ok(folder.canonicalize()?.display().to_string())
}

fn json_in<T: DeserializeOwned>(folder: &Path) -> Option<T> {
    serde_json::from_str(verified(&std::fs::read_to_string(folder.join(FILE)).ok()?)?).ok()
}

fn verified(text: &str) -> Option<&str> {
    text.split_once('\n').filter(|(json, sum)| sum.trim() == hash(json).to_string()).map(|(json, _)| json)
}

/// A folder of a later format may have lost its stamp. Its log then has a file `synced`, and its checkpoints another mark.
fn unstamped(folder: &Path) -> Found {
    let mut paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_of_the_first = |path: PathBuf| match path.extension().is_some_and(|it| it == "checkpoint") {
        true => !std::fs::read(path).is_ok_and(|bytes| bytes.starts_with(b"QCK")),
        false => path.ends_with("owner") && !folder.join("log/synced").exists(),
    };
    match paths.any(is_of_the_first) {
        true => Found::Outdated(differs(1, "older rules")),
        false => Found::Nothing,
    }
}

fn differs(format: u32, rules: &str) -> String {
    format!(
        "was written in format {format} with {rules}, and this program has format {FOLDER_FORMAT} and version \
         {RULES_VERSION} of the rules"
    )
}

/// Tells a folder from its copies: a hash of its host, its path, its inode and its creation time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location(u64);

impl Location {
    pub fn of(folder: &Path, host: &str) -> io::Result<Location> {
        Ok(Location::at(&folder.canonicalize()?, &folder.metadata()?, host))
    }

    pub fn at(path: &Path, metadata: &std::fs::Metadata, host: &str) -> Location {
        let born = metadata.created().ok().and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok());
        let born = born.unwrap_or_default().as_nanos();
        Location(hash(&format!("{host} {} {} {born}", path.display(), metadata.ino())))
    }
}

fn hash(text: &str) -> u64 {
    let digest = ring::digest::digest(&ring::digest::SHA256, text.as_bytes());
    u64::from_le_bytes(*digest.as_ref().first_chunk().expect("it is longer"))
}
