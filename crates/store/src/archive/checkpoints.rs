//! The checkpoints on an archive's own disk, one to a file.

use std::io;
use std::path::{Path, PathBuf};

use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::message::Receipt;
use quayside_host::files::Files;
use quayside_world::Tick;

use super::format::{decode_full_checkpoint, decode_receipt, encode_full_checkpoint};
use crate::generation::DERIVATION_EXTENSION;

pub struct Checkpoints {
    files: Files,
    folder: PathBuf,
}

impl Checkpoints {
    /// The folder is this archive's alone. One that is there already opens on a full disk too.
    pub fn open(files: Files, folder: &Path) -> io::Result<Checkpoints> {
        files.create_dir_all(folder)?;
        Ok(Checkpoints { files, folder: folder.to_owned() })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// It is synced when this returns.
    pub fn save(&self, full_checkpoint: &FullCheckpoint, receipt: Option<Receipt>) -> io::Result<()> {
        self.files.replace(
            &self.path(full_checkpoint.checkpoint.tick),
            &encode_full_checkpoint(full_checkpoint, receipt),
        )
    }

    pub fn load(&self, tick: Tick) -> Option<FullCheckpoint> {
        let read = match self.files.read(&self.path(tick)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
            read => read.and_then(|bytes| decode_full_checkpoint(&bytes).map_err(io::Error::other)),
        };
        read.inspect_err(|error| tracing::warn!(%tick, %error, "a checkpoint is unreadable")).ok()
    }

    /// The last that can be read, of those up to this tick.
    pub fn load_last(&self, through: Tick) -> Option<FullCheckpoint> {
        let paths = self.files.list(&self.folder).ok()?;
        let tick =
            |path: &PathBuf| path.file_name()?.to_str()?.strip_suffix(".checkpoint")?.parse().ok().map(Tick);
        paths.iter().rev().filter_map(tick).filter(|&tick| tick <= through).find_map(|tick| self.load(tick))
    }

    /// That of the latest checkpoint which has one, and can be read.
    pub fn last_receipt(&self) -> io::Result<Option<Receipt>> {
        let mut paths = self.files.list(&self.folder)?;
        paths.retain(|path| path.extension().is_some_and(|it| it == "checkpoint"));
        Ok(paths.iter().rev().find_map(|path| decode_receipt(&self.files.read(path).ok()?).ok()?))
    }

    /// And the derivation of any of them, and whatever a crash has left of a save.
    pub fn discard_before(&self, tick: Tick) -> io::Result<()> {
        let first = self.path(tick);
        let is_old = |path: &PathBuf| path.extension() == first.extension() && *path < first;
        let listed = self.files.list(&self.folder)?;
        let is_spent = |path: &&PathBuf| {
            path.extension().is_some_and(|it| it == DERIVATION_EXTENSION)
                && path.file_stem() < first.file_stem()
        };
        listed.iter().filter(is_spent).try_for_each(std::fs::remove_dir_all)?;
        // The folder's stamp is written by another thread, whose draft must be left alone.
        let is_ours = |path: &PathBuf| {
            path.extension().is_some_and(|it| it.to_string_lossy().starts_with("checkpoint"))
        };
        let mut unwanted =
            listed.iter().filter(|path| is_old(path) || (Files::is_draft(path) && is_ours(path)));
        unwanted.try_for_each(|path| self.files.remove(path))
    }

    fn path(&self, tick: Tick) -> PathBuf {
        self.folder.join(format!("{:012}.checkpoint", tick.0))
    }
}
