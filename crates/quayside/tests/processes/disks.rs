use std::fs;
use std::path::Path;

use quayside_cluster::Address;
use quayside_cluster::protocol::lineage::{Start, StartId};
use quayside_host::config::Size;
use quayside_host::files::Files;
use quayside_host::membership::Stamp;

use crate::operator::operate;
use crate::show::Show;
use crate::worlds::{archived, contents, copy};
use crate::{quayside, wait_until};

fn part(name: &str) -> Address {
    name.parse().unwrap()
}

fn wait_for_words(show: &Show, part: Address, words: &str, times: usize) {
    wait_until(&format!("{part} says `{words}`"), || show.log_of(part).matches(words).count() >= times);
}

/// Every replica of a shard in turn, so that none is left that has never been full.
#[test]
fn parts_start_on_full_disks_and_nothing_is_lost_when_all_are_killed_later() {
    let (mut show, config) =
        Show::open(Size { nodes: 2, gates: 1, gate_threads: Some(2), shards: 1, machines: 3 }, &[]);
    let turns = [["shard0-0", "control-1"], ["shard0-1", "archive-2"], ["shard0-2", "archive-0"]];
    for turn in turns.map(|names| names.map(part)) {
        for part in turn {
            let is_replica = matches!(part, Address::Log(..));
            let complaint = if is_replica { "the disk takes no more" } else { "cannot save a checkpoint" };
            show.set_disk_full(part, true);
            wait_for_words(&show, part, complaint, 1);
            assert!(show.log_of(part).contains("os error 28"), "{part} was not given ENOSPC");
            show.launcher.kill(part);
            let complaints = show.log_of(part).matches(complaint).count();
            show.launcher.start(part).unwrap();
            wait_for_words(&show, part, complaint, complaints + 1);
        }
        show.play_on();
        for part in turn {
            let status = show.status(part);
            assert!(status.disk_refuses && !status.ready, "{part} does not show it: {status:?}");
            show.set_disk_full(part, false);
            wait_until(&format!("{part} is ready"), || show.status(part).ready);
        }
        assert_eq!(show.launcher.reap(), []);
    }

    let timekeepers = Vec::from_iter(config.parts.keys().copied().filter(|part| part.has_disk()));
    timekeepers.iter().for_each(|&part| show.launcher.kill(part));
    timekeepers.iter().for_each(|&part| show.launcher.start(part).unwrap());
    show.play_on();
    assert!(timekeepers.iter().all(|&part| !show.log_of(part).contains("corrupt")));
    show.close();
}

#[test]
fn a_new_disk_that_is_full_is_waited_for() {
    let (mut show, _) =
        Show::open(Size { nodes: 2, gates: 1, gate_threads: Some(2), shards: 1, machines: 3 }, &[]);
    let parts = ["shard0-1", "archive-1"].map(part);
    for part in parts {
        show.launcher.kill(part);
        fs::remove_dir_all(show.launcher.home.disk(part)).unwrap();
        show.set_disk_full(part, true);
        show.launcher.start(part).unwrap();
        wait_for_words(&show, part, "is full; free some space", 1);
    }
    show.play_on();
    for part in parts {
        assert!(!show.status(part).ready, "{part} says that it is ready");
        show.set_disk_full(part, false);
        wait_until(&format!("{part} is ready"), || show.status(part).ready);
    }
    show.close();
}

/// Such a folder takes itself for the original, and has one start more than the live world.
#[test]
fn a_disk_of_a_copy_of_whole_machines_is_kept_from_its_group() {
    let (mut show, _) =
        Show::open(Size { nodes: 2, gates: 1, gate_threads: Some(2), shards: 1, machines: 3 }, &[]);
    let (replica, operator) = (part("shard0-1"), show.operator());
    let (folder, mut logged) = (show.launcher.home.disk(replica), None);
    show.launcher.kill(replica);
    wait_until("the lineage is told", || {
        logged = operator.cluster_state().ok().map(|cluster_state| cluster_state.lineage);
        logged.is_some()
    });
    let mut stamp = Stamp::new(logged.unwrap());
    stamp.lineage.add(Start { id: StartId(1), copy_of: None });
    stamp.stamped = vec![stamp.lineage.starts; 3];
    stamp.write(&Files::real(), &folder).unwrap();
    let before = contents(&folder);

    show.launcher.start(replica).unwrap();
    wait_for_words(&show, replica, "has gone its own way", 1);
    show.play_on();
    show.launcher.kill(replica);
    assert!(contents(&folder) == before);
    fs::remove_dir_all(folder).unwrap();
    show.start(replica);
    show.close();
}

/// As a snapshot of its machine would: the folder itself stays, and so takes itself for the original.
fn put_back(backup: &Path, folder: &Path) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap();
    }
    copy(&backup.join("."), folder);
}

#[test]
fn when_all_else_has_gone_back_one_archives_folder_or_the_store_stops_the_venue_and_says_so() {
    let size = Size { nodes: 2, gates: 1, gate_threads: Some(2), shards: 1, machines: 3 };
    let (mut show, config) = Show::without_a_crowd(size, &[]);
    let (home, parts) = (show.launcher.home.0.clone(), Vec::from_iter(config.parts.keys().copied()));
    let (store, knower) = (config.beside("history"), part("archive-1"));
    let disks = parts.iter().filter(|part| part.has_disk()).map(|&part| show.launcher.home.disk(part));
    let folders = Vec::from_iter(disks.chain([store.clone()]));
    let backup = |name: &str, folder: &Path| home.join(name).join(folder.file_name().unwrap());
    let stop = |show: &mut Show| parts.iter().for_each(|&part| show.launcher.kill(part));
    let start = |show: &mut Show| parts.iter().for_each(|&part| show.launcher.start(part).unwrap());
    let ban_and_stop = |show: &mut Show, player: u32, name| {
        wait_until("the ban is confirmed", || operate(&config, &format!("ban {player}")).is_ok());
        let before = archived(&config);
        wait_until("it is archived", || archived(&config) > before + 120);
        stop(show);
        folders.iter().for_each(|folder| copy(folder, &backup(name, folder)));
    };
    ban_and_stop(&mut show, 8, "old");
    start(&mut show);
    ban_and_stop(&mut show, 9, "latest");

    let start_with_latest = |show: &mut Show, is_latest: &dyn Fn(&Path) -> bool| {
        stop(show);
        let name = |folder| if is_latest(folder) { "latest" } else { "old" };
        folders.iter().for_each(|folder| put_back(&backup(name(folder), folder), folder));
        start(show);
    };
    let says = |words: &str| {
        wait_until(&format!("`status` names {words}"), || {
            let status = quayside(&home, "status --config cluster.toml");
            let said = String::from_utf8_lossy(&status.stdout);
            status.status.code() == Some(1) && said.contains("may have lost") && said.contains(words)
        })
    };
    let bans = |players: &[u32]| {
        let has_them = |bans: String| players.iter().all(|it| bans.contains(&format!("ban player {it}")));
        wait_until("it goes on", || operate(&config, "bans").is_ok_and(has_them))
    };
    start_with_latest(&mut show, &|folder| folder == store);
    says("the store of archive-");
    start_with_latest(&mut show, &|_| true);
    bans(&[8, 9]);

    // Just so would a sound world look, with one folder of a copy that has run.
    let folder = show.launcher.home.disk(knower);
    start_with_latest(&mut show, &|it| it == folder);
    says("the folder of archive-1");
    show.launcher.kill(knower);
    fs::remove_dir_all(folder).unwrap();
    show.start(knower);
    bans(&[8]);
}
