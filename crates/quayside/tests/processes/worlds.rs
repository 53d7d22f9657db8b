//! An operator's mistakes: folders and stores of other worlds, and of copies of this one.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use quayside_cluster::Address;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::Config;
use quayside_host::config::{Ports, Size};
use quayside_host::membership::Stamp;
use quayside_operations::launcher::Signal;
use quayside_server::Operator;
use quayside_store::archive::Kind;
use quayside_world::Tick;

use crate::operator::operate;
use crate::show::Show;
use crate::up::Up;
use crate::{PATIENCE, PROGRAM, quayside, take_turn, wait_until};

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
    let earlier = Stamp::lineage_in(&folder.join("show/parts/control-0")).unwrap_or_default();
    let up = Up::start(folder, 2);
    let operator = Operator::new(up.config.clone()).unwrap();
    let stamp = |part| Stamp::lineage_in(&folder.join(format!("show/parts/{part}")));
    let parts = Vec::from_iter(up.config.parts.keys().filter(|part| part.has_disk()));
    let logged = || {
        operator
            .cluster_state()
            .ok()
            .map(|cluster_state| cluster_state.lineage)
            .filter(|it| it.starts > earlier.starts)
    };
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
    assert!(copied.world == ours.world && copied.cluster != ours.cluster, "{copied}, from {ours}");
    assert_ne!(foreign.world, ours.world);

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

pub fn archived(config: &Config) -> Tick {
    Operator::new(config.clone())
        .unwrap()
        .cluster_state()
        .map_or(Tick::OPENING, |cluster_state| cluster_state.archived)
}

fn wait_for_more_history(config: &Config) {
    let before = archived(config);
    wait_until("more is archived", || archived(config) > before);
}

/// What `status` says once it fails because of the store.
fn complaint_of(config: &Config, words: &str) -> String {
    let mut said = String::new();
    wait_until(words, || {
        let status = quayside(config.path.parent().unwrap(), "status --config cluster.toml");
        said = String::from_utf8_lossy(&status.stdout).into_owned();
        status.status.code() == Some(1) && said.contains(words)
    });
    said
}

#[test]
fn a_backup_that_is_tried_out_leaves_productions_history_alone_until_an_operator_gives_it_that() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let [live, trial, moved, store] = ["live", "trial", "moved", "store"].map(|name| top.path().join(name));
    let size = Size::for_this_computer(2, 100);
    let mut config = Config::new(live.join("show/cluster.toml"), size.layout());
    config.store = store.display().to_string();
    config.place(size, Ports::local()).unwrap();
    fs::create_dir_all(live.join("show")).unwrap();
    config.save().unwrap();
    let up = Up::start(&live, 2);
    wait_for_more_history(&up.config);
    let ours = Operator::new(up.config.clone()).unwrap().cluster_state().unwrap().lineage;
    // The backup has ticks that are not stored yet.
    let (away, operator) = (top.path().join("away"), Operator::new(up.config.clone()).unwrap());
    fs::rename(&store, &away).unwrap();
    wait_until("history is behind", || {
        operator.cluster_state().is_ok_and(|it| it.kept.tick > it.archived + 120)
    });
    up.stop(Signal::INT);
    fs::rename(&away, &store).unwrap();

    copy(&live, &trial);
    let (before, up) = (contents(&store), Up::start(&trial, 2));
    let (said, theirs) = (
        complaint_of(&up.config, "the live branch is root"),
        Operator::new(up.config.clone()).unwrap().cluster_state().unwrap(),
    );
    assert!([ours, theirs.lineage].iter().all(|it| said.contains(&it.cluster.to_string())), "{said}");
    wait_for_more_history(&up.config);
    up.stop(Signal::INT);
    let mut after = contents(&store);
    let is_a_branchs = |path: &Path| {
        path.starts_with(store.join("branches")) || path.to_string_lossy().contains("last-stored-")
    };
    after.retain(|path, _| !is_a_branchs(path) && !path.starts_with(store.join("reserve")));
    assert!(after.iter().eq(before.iter().filter(|it| !it.0.starts_with(store.join("reserve")))));

    fs::rename(&live, &moved).unwrap();
    let up = Up::start(&moved, 2);
    complaint_of(&up.config, "the live branch is root");
    assert!(quayside(&moved, "claim --config show/cluster.toml").status.success());
    wait_for_more_history(&up.config);
    up.stop(Signal::INT);
    assert!(quayside(top.path(), "replay store").status.success());
}

#[test]
fn a_trial_from_snapshots_is_no_part_of_the_real_history_and_the_real_cluster_goes_on_once_it_is_named() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (folder, parts) = (top.path(), top.path().join("show/parts"));
    let store_a_ban = |up: &Up, player: u64| {
        let mut said = None;
        wait_until("a ban is confirmed", || {
            said = operate(&up.config, &format!("ban {player}")).ok();
            said.is_some()
        });
        let tick = Tick(said.unwrap().split(' ').nth(1).unwrap().parse().unwrap());
        wait_until("it is in history", || archived(&up.config) > tick);
    };
    let bans_in = |options: &str| {
        let calls = quayside(folder, &format!("replay show --calls{options}")).stdout;
        [1, 2, 3].map(|player| String::from_utf8_lossy(&calls).contains(&format!("ban player {player}")))
    };
    let up = Up::start(folder, 2);
    store_a_ban(&up, 1);
    up.stop(Signal::INT);
    copy(&parts, &folder.join("snapshot"));
    let up = Up::start(folder, 2);
    store_a_ban(&up, 2);
    let config = up.config.clone();
    up.stop(Signal::INT);
    // As with a machine's snapshot, each folder stays what it is.
    contents(&parts).keys().for_each(|file| fs::remove_file(file).unwrap());
    copy(&folder.join("snapshot/."), &parts);

    let up = Up::begin(folder, 2, config.clone());
    let said = complaint_of(&config, "claim --config FILE --branch ");
    let refused = quayside(folder, "restore --store show/history --data new");
    assert!(
        refused.status.code() == Some(2) && String::from_utf8_lossy(&refused.stderr).contains("--branch")
    );
    assert_eq!(bans_in(""), [false; 3]);

    let branch = &said.split("claim --config FILE --branch ").nth(1).unwrap()[..16];
    assert!(
        quayside(folder, &format!("claim --config show/cluster.toml --branch {branch}")).status.success()
    );
    store_a_ban(&up, 3);
    up.stop(Signal::INT);
    assert_eq!([bans_in(""), bans_in(" --branch root")], [[true, false, true], [true, true, false]]);
    for line in ["replay show", "restore --store show/history --data trial --branch root"] {
        assert!(quayside(folder, line).status.success(), "{line}");
    }
}

/// Bug 22.
#[test]
fn a_backup_in_new_folders_stops_while_its_store_knows_better_and_runs_with_one_of_its_own() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let [live, backup, store] = ["live", "backup", "store"].map(|name| top.path().join(name));
    let size = Size::for_this_computer(2, 100);
    let mut config = Config::new(live.join("show/cluster.toml"), size.layout());
    config.store = store.display().to_string();
    config.place(size, Ports::local()).unwrap();
    fs::create_dir_all(live.join("show")).unwrap();
    config.save().unwrap();
    run_briefly(&live);
    copy(&live, &backup);
    let up = Up::start(&live, 2);
    let said = operate(&up.config, "ban 9").unwrap();
    let tick = Tick(said.split(' ').nth(1).unwrap().parse().unwrap());
    wait_until("the ban is in history", || archived(&up.config) > tick);
    up.stop(Signal::INT);

    let (mut config, before) = (Config::load(&backup.join("show/cluster.toml")).unwrap(), contents(&store));
    let up = Up::begin(&backup, 2, config.clone());
    wait_until("`status` names the store", || {
        assert!(operate(&config, "bans").is_err(), "it has gone on without the ban");
        let said = quayside(&backup, "status --config show/cluster.toml").stdout;
        ["may have lost", "the store of archive-"]
            .iter()
            .all(|it| String::from_utf8_lossy(&said).contains(it))
    });
    up.stop(Signal::INT);
    assert!(contents(&store) == before);

    config.store = top.path().join("own").display().to_string();
    config.save().unwrap();
    Up::start(&backup, 2).stop(Signal::INT);
}

#[test]
fn a_show_outlives_the_loss_of_every_checkpoint_and_a_store_that_vanishes_or_is_rolled_back() {
    let (mut show, config) = Show::open(Size { shards: 2, ..Size::for_this_computer(3, 100) }, &[]);
    let (store, away) = (config.beside("history"), config.beside("away"));
    wait_for_more_history(&config);
    fs::rename(&store, &away).unwrap();
    assert!(complaint_of(&config, "will not write to the store").contains("hole") && !store.exists());
    fs::rename(&away, &store).unwrap();
    wait_for_more_history(&config);

    let newest = store.join(Kind::Segment.name(archived(&config)));
    fs::remove_file(&newest).unwrap();
    wait_until("the store is mended", || newest.exists());

    let holders =
        config.parts.keys().copied().filter(|part| matches!(part, Address::Sim(_) | Address::Archive(_)));
    let holders = Vec::from_iter(holders);
    holders.iter().for_each(|&part| show.launcher.kill(part));
    holders.iter().for_each(|&part| fs::remove_dir_all(show.launcher.home.disk(part)).unwrap());
    holders.iter().for_each(|&part| show.launcher.start(part).unwrap());
    // Inputs are accepted while the venue waits, and word of a kept checkpoint may have been on its way at the kill.
    wait_until("the kept checkpoint is rebuilt", || {
        holders.iter().any(|&part| show.log_of(part).contains("rebuilt the kept checkpoint"))
    });
    show.play_on();
    show.close();
}
