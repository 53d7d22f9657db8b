//! An operator's mistakes: folders and stores of other worlds, and of copies of this one.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use quayside_cluster::lineage::Lineage;
use quayside_server::Operator;
use quayside_server::launcher::Signal;
use quayside_server::membership::Stamp;

use crate::up::Up;
use crate::{PATIENCE, PROGRAM, take_turn, wait_until};

/// Every file under a folder, with what it holds.
pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

pub fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to.parent().unwrap()).unwrap();
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// What `up` says as it refuses to go on in `folder`.
pub fn refusal(folder: &Path) -> String {
    let mut command = Command::new("timeout");
    command.arg(PATIENCE.as_secs().to_string()).args([PROGRAM, "up", "--nodes", "2", "--data", "show"]);
    let output = command.current_dir(folder).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(2), "{said}");
    said
}

/// Runs the world in `folder` until every disk knows of this start.
fn run_briefly(folder: &Path) -> Lineage {
    fs::create_dir_all(folder).unwrap();
    let up = Up::start(folder, 2);
    let operator = Operator::new(up.config.clone()).unwrap();
    let stamp = |part| Stamp::lineage_in(&folder.join(format!("show/parts/{part}")));
    let parts = Vec::from_iter(up.config.parts.keys().filter(|part| part.has_disk()));
    let logged = || operator.notice().ok().map(|notice| notice.lineage);
    wait_until("all are stamped", || {
        parts.iter().all(|part| stamp(part).is_some() && stamp(part) == logged())
    });
    let lineage = logged().unwrap();
    up.stop(Signal::INT);
    lineage
}

#[test]
fn a_folder_of_another_world_or_of_a_copy_that_has_gone_on_is_refused_by_name_and_left_as_it_is() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let [live, trial, other] = ["live", "trial", "other"].map(|name| top.path().join(name));
    let ours = run_briefly(&live);
    copy(&live, &trial);
    let (copied, foreign) = (run_briefly(&trial), run_briefly(&other));
    assert!(copied.world == ours.world && copied.cluster != ours.cluster && foreign.world != ours.world);

    for (source, theirs, part) in [
        (&trial, copied, "control-2"),
        (&trial, copied, "shard0-1"),
        (&other, foreign, "control-0"),
        (&other, foreign, "archive-1"),
    ] {
        let (folder, aside) = (live.join("show/parts").join(part), top.path().join("aside"));
        fs::rename(&folder, &aside).unwrap();
        copy(&source.join("show/parts").join(part), &folder);
        let before = contents(&folder);

        let said = refusal(&live);
        assert!([ours, theirs].iter().all(|it| said.contains(&it.cluster.to_string())), "{said}");
        assert!(said.contains(part) && contents(&folder) == before, "{said}");
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(&aside, &folder).unwrap();
    }
    assert_eq!(run_briefly(&live).cluster, ours.cluster);
}
