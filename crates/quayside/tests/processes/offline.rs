//! `upgrade` and `restore` doubt whatever a live cluster would, and one that refuses has changed nothing.

use std::fs;
use std::path::Path;
use std::process::Command;

use quayside_server::Config;

use crate::generations::{WORLD_OF_E83258B, succeed, unpack};
use crate::worlds::{contents, copy};
use crate::{PROGRAM, quayside};

/// A folder that holds `show`, which has never been upgraded.
fn old_world() -> tempfile::TempDir {
    let top = tempfile::tempdir().unwrap();
    unpack(WORLD_OF_E83258B, top.path());
    top
}

/// What the command says as it refuses.
fn refused(folder: &Path, line: &str) -> String {
    let (before, output) = (contents(folder), quayside(folder, line));
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert_eq!(output.status.code(), Some(2), "{line}: {said}");
    assert!(contents(folder) == before, "{line} has changed something: {said}");
    said
}

#[test]
fn a_prepared_folder_is_refused_with_an_old_cluster_file_and_by_another_part() {
    let top = old_world();
    let folder = top.path();
    succeed(folder, "upgrade --data show --shards 1");
    copy(&folder.join("show/cluster.toml"), &folder.join("show/old.toml"));
    fs::create_dir(folder.join("show/machines")).unwrap();
    succeed(folder, "upgrade --data show --shards 2");
    assert!(folder.join("show/machines/0/cluster.toml").exists());

    let parts = folder.join("show/parts");
    fs::remove_dir_all(parts.join("shard0-1")).unwrap();
    copy(&parts.join("shard1-1"), &parts.join("shard0-1"));
    for (file, part) in [("old.toml", "shard0-0"), ("cluster.toml", "shard0-1")] {
        let mut config = Config::load(&folder.join("show").join(file)).unwrap();
        let post = config.parts.get_mut(&part.parse().unwrap()).unwrap();
        (post.inner, post.monitor) = ("127.0.0.1:0".into(), None);
        config.save().unwrap();
        let mut run = Command::new("timeout");
        run.args(["60", PROGRAM, "run", part, "--data", "show", "--config"]).arg(&config.path);
        let output = run.current_dir(folder).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains("it belongs to"), "{said}");
    }
    assert!(refused(folder, "upgrade --data show --anew").contains("it belongs to"));
}
