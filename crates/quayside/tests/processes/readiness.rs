//! `upgrade` calls a folder up to date only if its parts could start on it.

use std::fs;
use std::path::Path;

use quayside_host::Config;
use quayside_host::files::Files;
use quayside_host::membership::{Found, Stamp};

use crate::generations::succeed;
use crate::quayside;
use crate::released::unpacked;
use crate::worlds::{contents, copy};

fn replace(show: &Path, part: &str, by: &str) {
    fs::remove_dir_all(show.join(part)).unwrap();
    copy(&show.join(by), &show.join(part));
}

fn give_five_replicas(show: &Path) {
    let mut config = Config::load(&show.join("cluster.toml")).unwrap();
    config.layout.replicas = 5;
    let added = ["control", "shard0", "shard1"].into_iter().flat_map(|group| [3, 4].map(|nth| (group, nth)));
    for (port, (group, nth)) in (1..).zip(added) {
        let mut post = config.parts[&"control-0".parse().unwrap()].clone();
        (post.machine.0, post.inner, post.monitor) = (nth, format!("127.0.0.1:{port}"), None);
        config.parts.insert(format!("{group}-{nth}").parse().unwrap(), post);
    }
    config.save().unwrap();
}

fn stamp_as_newer(show: &Path) {
    let folder = show.join("parts/archive-1");
    let Found::Stamp(mut stamp) = Stamp::read(&folder).unwrap() else { panic!("it has no stamp") };
    stamp.format += 1;
    stamp.write(&Files::real(), &folder).unwrap();
}

fn empty(show: &Path, parts: &[&str]) {
    for folder in parts.iter().map(|part| show.join("parts").join(part)) {
        fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
    }
}

#[test]
fn whatever_would_keep_a_part_from_starting_is_told_by_upgrade() {
    let top = unpacked();
    let (folder, trial) = (top.path(), top.path().join("trial"));
    copy(&folder.join("show"), &folder.join("twin"));
    succeed(folder, "upgrade --data twin");
    succeed(folder, "upgrade --data show");
    let check = |harm: fn(&Path), code, words| {
        copy(&folder.join("show"), &trial);
        harm(&trial);
        let (before, output) = (contents(&trial), quayside(folder, "upgrade --data trial"));
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert!(output.status.code() == Some(code) && said.contains(words), "{words}: {said}");
        assert!(contents(&trial) == before, "{words}: the folder has changed");
        fs::remove_dir_all(&trial).unwrap();
    };
    check(|_| {}, 0, "up to date");
    check(|it| empty(it, &["control-1", "archive-0"]), 0, "up to date");
    check(|it| fs::remove_file(it.join("keys/sim-0.pem")).unwrap(), 0, "keys of sim-0");

    check(give_five_replicas, 2, "of 3 replicas");
    check(stamp_as_newer, 2, "newer than this program's");
    check(|it| replace(it, "parts/shard0-1", "parts/shard1-1"), 2, "belongs to shard1-1");
    check(|it| replace(it, "parts/shard0-1", "../twin/parts/shard0-1"), 2, "move one away");
    check(|it| replace(it, "parts/control-2/log", "parts.generation-2/control-2/log"), 2, "another version");
    check(|it| empty(it, &["shard1-0", "shard1-2"]), 2, "lacks a majority");
    check(|it| empty(it, &["archive-0", "archive-1", "archive-2"]), 2, "no archive has the checkpoint");
    check(|it| fs::write(it.join("keys/sim-0.pem"), "junk").unwrap(), 2, "keys of sim-0");
    check(|it| fs::write(it.join("keys/tickets.pub"), "junk").unwrap(), 2, "tickets.pub");
}
