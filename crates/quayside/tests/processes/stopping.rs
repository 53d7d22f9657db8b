//! After a clean stop the store has all that was confirmed.

use std::fs;

use quayside_cluster::Address;
use quayside_host::Config;
use quayside_host::config::Size;
use quayside_operations::launcher::{Launcher, Signal};
use quayside_store::archive::History;
use quayside_world::Tick;

use crate::changes::deployment::Deployment;
use crate::operator::operate;
use crate::show::Show;
use crate::worlds::archived;
use crate::{PROGRAM, wait_until};

const SIZE: Size = Size { nodes: 3, gates: 1, gate_threads: Some(2), shards: 1, machines: 3 };

fn stored(config: &Config) -> Tick {
    History::of(config).unwrap().end().unwrap()
}

/// Stops what runs, just after a call.
fn stop_after_a_ban(show: &mut Show, config: &Config) {
    let said = operate(config, "ban 9").unwrap();
    let tick = Tick(said.split(' ').nth(1).unwrap().parse().unwrap());
    show.launcher.store_the_last_ticks(Signal::INT);
    show.launcher.stop();
    assert!(stored(config) >= tick, "the store lacks the last call");
}

#[test]
fn the_store_has_all_that_was_confirmed_though_the_archives_have_ended_before_the_stop() {
    let (mut show, config) = Show::without_a_crowd(SIZE, &[]);
    wait_until("history has begun", || archived(&config) > Tick::OPENING);
    config.layout.archives().for_each(|archive| show.launcher.kill(archive));
    stop_after_a_ban(&mut show, &config);
}

#[test]
#[should_panic(expected = "the store lacks the last call")]
fn the_store_has_all_that_was_confirmed_though_the_archives_machines_were_stopped_first() {
    let (mut show, config) = Show::without_a_crowd(SIZE, &[]);
    wait_until("history has begun", || archived(&config) > Tick::OPENING);
    let others = Launcher::new(PROGRAM.as_ref(), config.clone(), show.launcher.home.clone());
    drop(std::mem::replace(&mut show.launcher, others));
    let parts = || config.parts.keys().filter(|it| !matches!(it, Address::Archive(_)));
    parts().for_each(|&part| show.launcher.start(part).unwrap());
    wait_until("the show goes on", || parts().all(|&part| show.status(part).ready));
    stop_after_a_ban(&mut show, &config);
}

/// The first machine has a gate, which takes inputs throughout.
#[test]
fn the_store_has_all_that_was_confirmed_when_machines_are_stopped_in_turn() {
    let mut cluster = Deployment::open(3, "");
    for (machine, signal) in [(2, Signal::TERM), (1, Signal::INT)] {
        cluster.play_on();
        cluster.machines[&machine].signal(signal);
        wait_until("it has ended", || cluster.machines.get_mut(&machine).unwrap().ended().is_some());
    }
    let said = fs::read_to_string(cluster.path("machine-1/log")).unwrap();
    let (stored, accepted) = (stored(&Config::load(&cluster.file_of(0)).unwrap()), cluster.last_accepted());
    assert!(stored >= accepted, "the store ends at {stored}, before {accepted}: {said}");
    [1, 2].into_iter().for_each(|machine| cluster.start(machine));
    cluster.close();
}

/// As under Kubernetes. One replica is not missed, so the show goes on until the next is stopped.
#[test]
fn the_store_has_all_that_was_confirmed_when_parts_that_run_by_themselves_are_stopped_before_the_gates() {
    let (mut show, config) = Show::without_a_crowd(SIZE, &[]);
    (0..4).for_each(|_| show.admit());
    let [first, second] = ["shard0-2", "shard0-1"].map(|it| it.parse().unwrap());
    show.play_on();
    show.drain(first);
    assert!(!show.log_of(first).contains("takes no more inputs"));
    show.play_on();
    show.drain(second);
    assert!(stored(&config) >= show.last_accepted(), "{}", show.log_of(second));

    [first, second].into_iter().for_each(|part| show.launcher.start(part).unwrap());
    show.play_on();
    let with_disks = || config.parts.keys().copied().filter(|it| it.has_disk());
    with_disks().for_each(|part| show.launcher.signal(part, Signal::TERM));
    wait_until("they have left", || {
        assert!(show.launcher.reap().iter().all(|it| it.1.success()));
        with_disks().all(|part| show.launcher.child(part).is_none())
    });
    assert!(stored(&config) >= show.last_accepted(), "{}", show.log_of(second));
    with_disks().for_each(|part| show.launcher.start(part).unwrap());
    show.close();
}

#[test]
fn a_ban_that_is_confirmed_while_the_venue_waits_reaches_the_store_and_is_restored() {
    let (mut show, config) = Show::without_a_crowd(SIZE, &[]);
    wait_until("history has a checkpoint", || {
        History::of(&config).is_ok_and(|it| it.checkpoints().is_ok_and(|it| !it.is_empty()))
    });
    ["shard0-1", "shard0-2"].into_iter().for_each(|it| show.launcher.kill(it.parse().unwrap()));
    let tick = |part: &str| show.status(part.parse().unwrap()).tick.unwrap_or_default();
    wait_until("the venue waits", || tick("control-0") >= tick("shard0-0") + 40);
    wait_until("no more ticks are sealed", || {
        let before = tick("control-0");
        std::thread::sleep(std::time::Duration::from_millis(200));
        tick("control-0") == before
    });
    wait_until("a ban is confirmed", || operate(&config, "ban 9").is_ok());
    let top = tempfile::tempdir().unwrap();
    wait_until("a restore keeps it", || {
        _ = fs::remove_dir_all(top.path().join("new"));
        let line = format!("restore --store {} --data new", config.beside(&config.store).display());
        let said = String::from_utf8(crate::quayside(top.path(), &line).stdout).unwrap();
        said.contains("ban player 9") && !said.contains(r#""kept_calls":[]"#)
    });
}
