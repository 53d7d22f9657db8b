//! A real file system for a test. The tests of `operations` use this file too.

use std::path::Path;
use std::process::Command;
use std::sync::RwLock;

use tempfile::TempDir;

/// A child process holds this one's locks on files until it has started its program. So none is started while a
/// story is being played.
pub static CHILDREN: RwLock<()> = RwLock::new(());

/// Mounted on `disk` in this folder, until it is dropped.
pub struct Mount(pub TempDir);

impl Mount {
    pub fn new(script: &str) -> Result<Mount, String> {
        let folder = tempfile::tempdir().unwrap();
        shell(&format!("mkdir disk && {script}"), folder.path()).map(|()| Mount(folder))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        shell("umount --lazy disk", self.0.path()).unwrap_or_else(|why| eprintln!("cannot unmount: {why}"));
    }
}

pub fn shell(script: &str, folder: &Path) -> Result<(), String> {
    let alone = CHILDREN.write();
    let output = Command::new("sh").args(["-c", script]).current_dir(folder).output().unwrap();
    drop(alone);
    if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into()) }
}
