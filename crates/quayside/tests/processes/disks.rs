use quayside_cluster::Address;
use quayside_cluster::protocol::lineage::{Start, StartId};
use quayside_server::config::Size;
use quayside_server::files::Files;
use quayside_server::membership::Stamp;

use crate::show::Show;
use crate::wait_until;
use crate::worlds::contents;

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
        std::fs::remove_dir_all(show.launcher.home.disk(part)).unwrap();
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
    std::fs::remove_dir_all(folder).unwrap();
    show.start(replica);
    show.close();
}
