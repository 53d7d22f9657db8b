//! The file that says whose a log's folder is. Another replica's log, or one that was sharded otherwise, would read
//! well and give wrong answers.

use std::io;
use std::path::Path;

use quayside_cluster::{Address, Layout};

use crate::files::Files;

const FILE: &str = "owner";

/// Fails if the folder is another's. Otherwise it is this replica's from now on.
pub fn claim(files: &Files, replica: Address, layout: Layout, folder: &Path) -> io::Result<()> {
    match is_claimed_by(files, replica, layout, folder)? {
        true => Ok(()),
        false => files.replace(&folder.join(FILE), name(replica, layout).as_bytes()),
    }
}

/// Only reads. False if the folder is nobody's, and an error if it is another's.
pub fn is_claimed_by(files: &Files, replica: Address, layout: Layout, folder: &Path) -> io::Result<bool> {
    let (file, ours) = (folder.join(FILE), name(replica, layout));
    let theirs = if file.try_exists()? { files.read(&file)? } else { Vec::new() };
    match String::from_utf8_lossy(&theirs) {
        theirs if theirs == ours || theirs.is_empty() => Ok(theirs == ours),
        theirs => Err(io::Error::other(format!(
            "it belongs to {theirs}, and this is {ours}; give each part its own folder, and the cluster.toml that \
             `upgrade` or `restore` last wrote. With that file, `change` or `upgrade` takes --shards and --replicas"
        ))),
    }
}

fn name(replica: Address, Layout { shards, replicas, .. }: Layout) -> String {
    format!("{replica} with {shards} shards of {replicas} replicas")
}
