//! A cluster as `init` makes it without `--store`: each archive keeps a copy of the history on its own machine.

use std::fs;
use std::path::{Path, PathBuf};

use quayside_cluster::protocol::address::MachineId;
use quayside_host::Config;
use quayside_host::home::Home;
use quayside_operations::launcher::Launcher;
use quayside_server::Operator;
use quayside_store::archive::{History, Kind, Outbox};
use quayside_world::Tick;
use tempfile::TempDir;

use crate::generations::{PIT, succeed, unpack};
use crate::worlds::archived;
use crate::{PROGRAM, quayside, take_turn, wait_until};

/// Each has one disk, which holds its bundle, its parts' folders and its copy.
struct Machines {
    running: [Option<Launcher>; 3],
    config: Config,
    top: TempDir,
}

impl Machines {
    fn start() -> Machines {
        Machines::start_with("")
    }

    /// More options for `init`, each after a space.
    fn start_with(options: &str) -> Machines {
        let (top, network) = (tempfile::tempdir().unwrap(), fastrand::u16(..).to_le_bytes());
        let hosts = [1, 2, 3].map(|host| format!("127.{}.{}.{host}", network[0] | 1, network[1])).join(",");
        let sizes = "--nodes 3 --players 100 --gate-threads 2 --first-port 12400";
        succeed(top.path(), &format!("init --hosts {hosts} {sizes} --out show{options}"));
        let config = Config::load(&top.path().join("show/cluster.toml")).unwrap();
        let mut machines = Machines { running: Default::default(), config, top };
        (0..3).for_each(|machine| machines.boot(machine));
        machines.run_for(400);
        machines
    }

    fn disk(&self, machine: usize) -> PathBuf {
        self.top.path().join(format!("disk-{machine}"))
    }

    fn segment(&self, machine: usize, tick: u64) -> PathBuf {
        self.disk(machine).join("history").join(Kind::Segment.name(Tick(tick)))
    }

    fn boot(&mut self, machine: usize) {
        let home = Home(self.disk(machine));
        if !home.0.exists() {
            crate::worlds::copy(&self.top.path().join(format!("show/machines/{machine}")), &home.0);
        }
        let mut launcher = Launcher::new(Path::new(PROGRAM), Config::load(&home.config()).unwrap(), home);
        self.config.parts_on(MachineId(machine as u16)).for_each(|part| launcher.start(part).unwrap());
        self.running[machine] = Some(launcher);
    }

    /// Until so many more ticks are archived.
    fn run_for(&self, ticks: u64) {
        let through = archived(&self.config) + ticks;
        wait_until("more is archived", || archived(&self.config) >= through);
    }

    /// Calls keep the venue from falling idle, when it would store no checkpoint to cut at.
    fn prune_past(&self, machine: usize, segment: u64) {
        wait_until("there is a checkpoint to cut at", || {
            quayside(self.top.path(), "operate --config show/cluster.toml cue lights red");
            succeed(self.top.path(), &format!("prune disk-{machine} --older-than 0s"));
            !self.segment(machine, segment).exists()
        });
    }

    fn status(&self) -> String {
        String::from_utf8_lossy(&quayside(self.top.path(), "status --config show/cluster.toml").stdout).into()
    }
}

#[test]
fn history_replays_and_restores_from_any_machine_though_each_disk_is_lost_in_turn() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let (folder, operator) =
        (machines.top.path().to_owned(), Operator::new(machines.config.clone()).unwrap());
    for lost in 0..3 {
        let ban = format!("operate --config show/cluster.toml ban {}", lost + 1);
        wait_until("a ban is confirmed", || quayside(&folder, &ban).status.success());
        let banned_by = operator.cluster_state().unwrap().kept.tick + 120;
        wait_until("it is archived", || archived(&machines.config) >= banned_by);

        machines.running[lost] = None;
        fs::remove_dir_all(machines.disk(lost)).unwrap();
        let has_all = |machine: usize| {
            let calls = quayside(&folder, &format!("replay disk-{machine} --calls"));
            calls.status.success()
                && String::from_utf8_lossy(&calls.stdout).contains(&format!("ban player {}", lost + 1))
        };
        assert!((0..3).any(has_all), "history is lost with disk {lost}");

        machines.boot(lost);
        wait_until("every copy is whole", || (0..3).all(has_all));
        let is_ready = |&part| operator.status(part).is_ok_and(|it| it.ready && it.copy_lacks == 0);
        wait_until("all have caught up", || machines.config.parts.keys().all(is_ready));
    }
    machines.running = Default::default();
    for machine in 0..3 {
        succeed(&folder, &format!("replay disk-{machine}"));
        succeed(&folder, &format!("restore --store disk-{machine} --data new-{machine}"));
        let restored = History::in_folder(&folder.join(format!("new-{machine}/history"))).unwrap();
        assert_eq!(restored.last_stretch().unwrap().opening.unwrap().banned.len(), 3);
    }
}

#[test]
fn a_copy_that_is_behind_and_an_old_backup_of_another_restore_nothing_unasked_and_all_three_bring_the_ban_back()
 {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let folder = machines.top.path().to_owned();
    machines.running = Default::default();
    crate::worlds::copy(&machines.disk(1).join("history"), &folder.join("backup"));
    crate::worlds::copy(&machines.disk(0).join("history"), &folder.join("behind"));
    (0..3).for_each(|machine| machines.boot(machine));
    wait_until("a ban is confirmed", || {
        quayside(&folder, "operate --config show/cluster.toml ban 7").status.success()
    });
    let has_the_ban = |store: &str| {
        String::from_utf8_lossy(&quayside(&folder, &format!("replay {store} --calls")).stdout)
            .contains("ban player 7")
    };
    wait_until("it is stored", || has_the_ban("disk-1") && has_the_ban("disk-2"));
    machines.running = Default::default();

    let said = succeed(&folder, "restore --store behind --store backup --data found");
    assert!(said.contains("disk-2/history, and has been read too") && has_the_ban("found"), "{said}");

    succeed(&folder, "restore --store disk-1/history --data trial --take-over");
    let refused = quayside(&folder, "restore --store behind --data misled");
    assert_eq!(refused.status.code(), Some(2), "a later cluster's copy is read unasked: {refused:?}");

    (0..3).for_each(|machine| {
        fs::rename(machines.disk(machine), folder.join(format!("far-{machine}"))).unwrap()
    });
    for stores in ["behind", "behind --store backup"] {
        let refused = quayside(&folder, &format!("restore --store {stores} --data new"));
        let error = String::from_utf8_lossy(&refused.stderr);
        let host = machines.config.parts[&"archive-2".parse().unwrap()].host();
        assert_eq!(refused.status.code(), Some(2), "{refused:?}");
        assert!(
            error.contains(&format!("archive-2 at {host}:/")) && !folder.join("new/parts").exists(),
            "{error}"
        );
    }
    let said = succeed(&folder, "restore --store behind --store backup --store far-2 --data new");
    assert!(said.contains("The history is whole") && has_the_ban("new"), "{said}");
    crate::worlds::copy(&folder.join("show/keys"), &folder.join("apart/keys"));
    fs::copy(folder.join("show/cluster.toml"), folder.join("apart/cluster.toml")).unwrap();
    succeed(&folder, "restore --store behind --store backup --store far-2 --data apart");
    let refused = quayside(&folder, "restore --store apart/history --data again");
    let is_told = String::from_utf8_lossy(&refused.stderr).contains("has never been started");
    assert!(refused.status.code() == Some(2) && is_told, "its parts may have run elsewhere: {refused:?}");
    let said = succeed(&folder, "restore --store behind --data short --accept-loss 0");
    assert!(!said.contains("is whole") && !has_the_ban("short"), "{said}");
}

#[test]
fn a_replaced_disk_is_never_said_to_be_level_before_it_has_the_old_history() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let operator = Operator::new(machines.config.clone()).unwrap();
    wait_until("all have the first file", || (0..3).all(|it| machines.segment(it, 60).exists()));
    machines.running[2] = None;
    fs::remove_dir_all(machines.disk(2)).unwrap();
    machines.boot(2);
    wait_until("it says that it is level", || {
        let status = operator.status("archive-2".parse().unwrap());
        status.is_ok_and(|it| it.copy_lacks == 0 && it.copy_awaits.is_empty())
    });
    assert!(machines.segment(2, 60).exists());
}

#[test]
fn a_copy_mends_itself_from_the_others_and_status_names_what_cannot_be_mended() {
    let (_turn, machines) = (take_turn(), Machines::start());
    let read = |machine, tick| fs::read(machines.segment(machine, tick)).ok();
    wait_until("all have the first files", || {
        (0..3).all(|it| read(it, 60).and(read(it, 120)).and(read(it, 180)).is_some())
    });
    fs::write(machines.segment(1, 60), "rot").unwrap();
    fs::remove_file(machines.segment(2, 120)).unwrap();
    wait_until("both are fetched again", || {
        [read(0, 60), read(2, 60)].contains(&read(1, 60)) && read(2, 120).is_some()
    });

    let claim = machines.disk(2).join("history/claims/000000000099.json");
    fs::write(&claim, "rot").unwrap();
    wait_until("status names the copy", || machines.status().contains("at archive-2 is behind"));
    machines.run_for(120);
    fs::remove_file(claim).unwrap();
    wait_until("it is level", || !machines.status().contains("is behind"));

    wait_until("status names the hole", || {
        (0..3).for_each(|machine| _ = fs::remove_file(machines.segment(machine, 180)));
        machines.status().contains("000000000180.bin is missing")
    });
    for machine in 0..3 {
        let line = format!("claim --config disk-{machine}/cluster.toml --data disk-{machine}");
        succeed(machines.top.path(), &line);
    }
    wait_until("the hole is accepted", || !machines.status().contains("hole"));
}

#[test]
fn what_is_pruned_from_one_copy_is_not_fetched_again_and_the_others_keep_it() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let folder = &machines.top.path().to_owned();
    machines.prune_past(1, 60);
    machines.running[0] = None;
    fs::remove_dir_all(machines.disk(0)).unwrap();
    machines.boot(0);
    machines.run_for(360);
    assert!(!machines.segment(1, 60).exists() && machines.segment(2, 60).exists());
    assert!(["hole", "is behind"].iter().all(|problem| !machines.status().contains(problem)));
    for machine in [0, 2] {
        succeed(folder, &format!("prune disk-{machine} --older-than 30d"));
        assert!(machines.segment(machine, 60).exists(), "disk {machine} has lost what is a minute old");
    }
    (0..3).for_each(|machine| _ = succeed(folder, &format!("replay disk-{machine}")));
}

#[test]
fn an_upgrade_away_from_the_archives_store_leaves_them_the_end_of_history_to_deliver() {
    let top = tempfile::tempdir().unwrap();
    let folder = top.path();
    unpack(PIT, folder);
    succeed(folder, "upgrade --data show");
    // As when the parts of a cluster with one archive are gathered.
    fs::rename(folder.join("show/history"), folder.join("its-store")).unwrap();
    let store = History::in_folder(&folder.join("its-store")).unwrap();
    let before = store.last_stretch().unwrap().header.generation;
    succeed(folder, "upgrade --data show --anew --take-over");
    Outbox::of(&folder.join("show/parts/archive-0")).deliver(&store).unwrap();
    assert_eq!(store.last_stretch().unwrap().header.generation, before + 1);
    succeed(folder, "replay its-store");
}

#[test]
fn a_copy_that_was_down_while_the_others_were_pruned_begins_where_they_do() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    machines.running[2] = None;
    let missed = archived(&machines.config).0 + 120;
    machines.run_for(120);
    (0..2).for_each(|machine| machines.prune_past(machine, missed));
    machines.boot(2);
    wait_until("it replays from their cut", || {
        let replay = quayside(machines.top.path(), "replay disk-2");
        replay.status.success()
            && String::from_utf8_lossy(&[replay.stdout, replay.stderr].concat()).contains("pruned")
    });
    wait_until("it is level", || ["hole", "is behind"].iter().all(|it| !machines.status().contains(it)));
}

#[test]
fn every_copy_is_pruned_to_the_age_in_the_file_and_still_restores_what_was_called_before_it() {
    let (_turn, mut machines) = (take_turn(), Machines::start_with(" --keep-history 1s"));
    let folder = &machines.top.path().to_owned();
    wait_until("a ban is confirmed", || {
        quayside(folder, "operate --config show/cluster.toml ban 7").status.success()
    });
    let banned_by = Operator::new(machines.config.clone()).unwrap().cluster_state().unwrap().kept.tick + 120;
    let copy = |machine| History::in_folder(&machines.disk(machine).join("history")).unwrap();
    wait_until("no copy has the tick of the ban", || {
        quayside(folder, "operate --config show/cluster.toml cue lights red");
        (0..3).all(|it| copy(it).segments().unwrap().first().is_some_and(|first| first.0 > banned_by))
    });
    machines.running = Default::default();
    succeed(folder, "replay disk-1");
    succeed(folder, "restore --store disk-0 --store disk-1 --store disk-2 --data new");
    let restored = History::in_folder(&folder.join("new/history")).unwrap();
    assert_eq!(restored.last_stretch().unwrap().opening.unwrap().banned.len(), 1);
}
