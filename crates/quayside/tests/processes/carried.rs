//! Folders that `restore` has made are carried to their machines twice: for a trial, and then for good.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use quayside_cluster::protocol::address::{Group, MachineId};
use quayside_host::Config;
use quayside_host::home::Home;
use quayside_operations::launcher::{Launcher, Signal};
use quayside_server::Operator;
use quayside_store::archive::History;

use crate::generations::succeed;
use crate::up::Up;
use crate::worlds::{archived, copy};
use crate::{PROGRAM, quayside, take_turn, wait_until};

fn file_of(top: &Path, machine: MachineId) -> PathBuf {
    top.join(format!("show/machines/{}/cluster.toml", machine.0))
}

/// Each machine runs from its bundle's file, and from a folder of this name, which gets copies of whatever is restored.
fn start(top: &Path, config: &Config, name: &str) -> Vec<Launcher> {
    let boot = |machine: MachineId| {
        let home = Home(top.join(format!("{name}-{}", machine.0)));
        let own = Config::load(&file_of(top, machine)).unwrap();
        let mut launcher = Launcher::new(Path::new(PROGRAM), own, home.clone());
        for part in config.parts_on(machine) {
            let restored = Home(top.join("show")).disk(part);
            if restored.exists() {
                copy(&restored, &home.disk(part));
            }
        }
        // Only now, as each part reads the moves in every replica's folder.
        config.parts_on(machine).for_each(|part| launcher.start(part).unwrap());
        launcher
    };
    config.machines().into_iter().map(boot).collect()
}

fn ban(top: &Path, player: u64) {
    let line = format!("operate --config show/cluster.toml ban {player}");
    wait_until("a ban is confirmed", || quayside(top, &line).status.success());
}

fn try_out_and_then_go_on(is_shared: bool) {
    let (_turn, top, network) = (take_turn(), tempfile::tempdir().unwrap(), fastrand::u16(..).to_le_bytes());
    let top = top.path();
    let hosts = [1, 2, 3].map(|host| format!("127.{}.{}.{host}", network[0] | 1, network[1])).join(",");
    let sizes = "--nodes 3 --players 100 --gate-threads 2 --first-port 12400";
    let (option, store) = match is_shared {
        true => (format!(" --store {}", top.join("store").display()), "store"),
        false => (String::new(), "show/machines/0/history"),
    };
    succeed(top, &format!("init --hosts {hosts} {sizes} --out show{option}"));
    let config = Config::load(&top.join("show/cluster.toml")).unwrap();
    let has_ban = |player: u64| {
        let calls = quayside(top, &format!("replay {store} --calls")).stdout;
        String::from_utf8_lossy(&calls).contains(&format!("ban player {player}"))
    };
    let lost = start(top, &config, "lost");
    ban(top, 1);
    wait_until("it is stored", || has_ban(1));
    drop(lost);

    let source = if is_shared { store } else { "show/history" };
    if !is_shared {
        let _ = fs::remove_dir(top.join(source));
        copy(&top.join(store), &top.join(source));
        // One copy had been claimed, and had yet to fetch anything.
        let behind = top.join("show/machines/1/history");
        let _ = fs::remove_dir_all(&behind);
        copy(&top.join(store).join("claims"), &behind.join("claims"));
    }
    let without_that = if is_shared { "" } else { " --accept-loss 0" };
    let said = succeed(top, &format!("restore --store {source} --data show --take-over{without_that}"));
    let summary: serde_json::Value = serde_json::from_str(said.lines().last().unwrap()).unwrap();
    let opens_after = summary["opens_after"].as_u64().unwrap();
    let new_segments = || {
        let stores = config.machines().into_iter().map(|it| Config::load(&file_of(top, it)).unwrap());
        let segments = stores.flat_map(|it| History::of(&it).unwrap().segments().unwrap());
        BTreeSet::from_iter(segments.map(|(tick, _)| tick).filter(|tick| tick.0 > opens_after))
    };
    let asks_for_a_claim = || {
        let status = quayside(top, "status --config show/cluster.toml");
        !status.status.success() && String::from_utf8_lossy(&status.stdout).contains("quayside claim")
    };

    let trial = start(top, &config, "trial");
    ban(top, 2);
    let operator = Operator::new(config.clone()).unwrap();
    wait_until("it has segments to store", || {
        operator.cluster_state().is_ok_and(|it| it.kept.tick.0 > opens_after + 120)
    });
    wait_until("it has stored them", || archived(&config).0 > opens_after && asks_for_a_claim());
    drop(trial);
    assert!(new_segments().is_empty(), "the trial has taken the store");

    let _real = start(top, &config, "real");
    ban(top, 3);
    wait_until("status asks for a claim", asks_for_a_claim);
    let has_a_backup = || {
        let branches = History::in_folder(&top.join(store)).unwrap().tree().unwrap().branches;
        let calls = |branch| quayside(top, &format!("replay {store} --calls --branch {branch}")).stdout;
        branches.iter().any(|it| String::from_utf8_lossy(&calls(it.line.tip())).contains("ban player 3"))
    };
    wait_until("it is stored before any claim", has_a_backup);
    wait_until("it is claimed", || quayside(top, "claim --config show/cluster.toml").status.success());
    let operator = Operator::new(config.clone()).unwrap();
    let is_settled = |archive| operator.status(archive).is_ok_and(|it| it.store_fork.is_none());
    wait_until("no archive asks any more", || config.layout.archives().all(is_settled));
    wait_until("it is in the live history", || archived(&config).0 > opens_after && has_ban(3));
    assert_eq!([1, 2].map(has_ban), [true, false]);
    wait_until("history replays", || quayside(top, &format!("replay {store}")).status.success());
    let name = operator.cluster_state().unwrap().lineage.cluster.to_string();
    wait_until("the feed has the name that the carried cluster has taken", || {
        let events = String::from_utf8(quayside(top, &format!("replay {store} --events")).stdout).unwrap();
        events.lines().rfind(|it| it.contains(r#""kind":"generation""#)).is_some_and(|it| it.contains(&name))
    });
}

#[test]
fn a_trial_on_the_very_machines_leaves_the_store_to_the_cluster_that_claims_it() {
    try_out_and_then_go_on(true);
}

#[test]
fn a_trial_on_the_very_machines_leaves_each_ones_copy_of_history_to_the_cluster_that_claims_them_all_at_once()
{
    try_out_and_then_go_on(false);
}

#[test]
fn upgrade_refuses_to_take_over_with_folders_that_were_left_behind_when_they_were_carried() {
    let top = crate::released::unpacked();
    let top = top.path();
    let mut config = Config::load(&top.join("show/cluster.toml")).unwrap();
    for post in config.parts.values_mut() {
        post.inner = post.inner.replace("127.0.0.1", &format!("127.0.0.{}", 1 + post.machine.0));
    }
    config.save().unwrap();
    succeed(top, "upgrade --data show --take-over");
    let output = quayside(top, "upgrade --data show --anew --take-over");
    assert!(String::from_utf8_lossy(&output.stderr).contains("have never run"), "{output:?}");
}

#[test]
fn an_upgrade_of_folders_that_were_gathered_before_the_cluster_last_ran_does_not_open() {
    let (_turn, top, network) = (take_turn(), tempfile::tempdir().unwrap(), fastrand::u16(..).to_le_bytes());
    let top = top.path();
    let hosts = [1, 2, 3].map(|host| format!("127.{}.{}.{host}", network[0] | 1, network[1])).join(",");
    succeed(
        top,
        &format!(
            "init --hosts {hosts} --nodes 3 --players 100 --gate-threads 1 --first-port 12400 --out show"
        ),
    );
    let config = Config::load(&top.join("show/cluster.toml")).unwrap();
    let parts_of = |machine: &MachineId| top.join(format!("real-{}/parts", machine.0));
    let has_ban = |machine: &MachineId, player: u64| {
        let calls = quayside(top, &format!("replay show/machines/{}/history --calls", machine.0)).stdout;
        String::from_utf8_lossy(&calls).contains(&format!("ban player {player}"))
    };
    let run_until_a_ban_is_stored = |player| {
        let _machines = start(top, &config, "real");
        ban(top, player);
        wait_until("every copy has it", || config.machines().iter().all(|it| has_ban(it, player)));
    };
    let upgrade = |gathered: &str| {
        fs::rename(top.join(gathered), top.join("show/parts")).unwrap();
        succeed(top, "upgrade --data show --anew --take-over");
        config.machines().iter().for_each(|it| fs::remove_dir_all(parts_of(it)).unwrap());
    };
    for (player, gathered) in [(1, "early"), (2, "late")] {
        run_until_a_ban_is_stored(player);
        config.machines().iter().for_each(|it| copy(&parts_of(it).join("."), &top.join(gathered)));
    }

    upgrade("early");
    let (mut machines, mut refusals) = (start(top, &config, "real"), 0);
    wait_until("every archive has refused", || {
        for machine in &mut machines {
            for (part, status) in machine.reap() {
                let said = machine.last_words(part);
                assert!(status.code() == Some(2) && said.contains("gathered before"), "{part}: {said}");
                refusals += 1;
            }
        }
        refusals == config.layout.archives().count()
    });
    let operator = Operator::new(config.clone()).unwrap();
    wait_until("the control group has a leader", || {
        config
            .layout
            .replicas_of(Group::Control)
            .any(|it| operator.status(it).is_ok_and(|it| it.leads && it.ready))
    });
    let output = quayside(top, "operate --config show/cluster.toml ban 4");
    assert!(!output.status.success(), "a call that will be lost is confirmed: {output:?}");
    let output = quayside(top, "upgrade --data show --anew --take-over");
    assert!(String::from_utf8_lossy(&output.stderr).contains("the cluster still runs"), "{output:?}");
    drop(machines);

    fs::remove_dir_all(top.join("show/parts")).unwrap();
    upgrade("late");
    run_until_a_ban_is_stored(3);
    assert!(config.machines().iter().all(|it| has_ban(it, 2)));
}

/// Snapshots of the machines are the very same folders. An earlier release left no `retention.json`.
#[test]
fn the_first_upgrade_lets_no_file_prune_a_shared_store_without_the_operators_word() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (top, store) = (top.path(), top.path().join("store"));
    Up::start(top, 3).stop(Signal::INT);
    let mut config = Config::load(&top.join("show/cluster.toml")).unwrap();
    fs::rename(top.join("show/history"), &store).unwrap();
    config.store = store.display().to_string();
    let mut upgrade = |when_full: &str, option: &str| {
        _ = fs::remove_file(store.join("retention.json"));
        config.history.when_full = when_full.parse().unwrap();
        config.save().unwrap();
        let said = quayside(top, format!("upgrade --data show --anew {option}").trim()).stderr;
        let recorded = fs::read_to_string(store.join("retention.json"));
        recorded.map_err(|_| String::from_utf8(said).unwrap())
    };
    let said = upgrade("prune", "").unwrap_err();
    assert!(said.contains("did not record whether it should"), "{said}");
    // So the file cannot be edited afterwards to the same effect.
    assert!(upgrade("wait", "").unwrap().contains("wait"));
    assert!(upgrade("prune", "--take-over").unwrap().contains("prune"));
}
