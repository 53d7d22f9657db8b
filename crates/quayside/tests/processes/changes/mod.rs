//! One command changes a running cluster, or leaves it as it was.

pub mod deployment;
mod every_write;
mod sizes;
mod stalls;
mod truthful;

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quayside_client::Update;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::Config;
use quayside_host::config::Post;
use quayside_operations::change::{Conductor, Step, Wish};
use quayside_operations::launcher::Signal;
use quayside_server::Operator;
use quayside_store::archive::History;
use quayside_wire::{Finding, KEPT_TICKS, Tier};
use quayside_world::Intent;

use self::deployment::{Attempt, Deployment};
use self::stalls::{StallWatch, story};
use crate::generations::{run, succeed};
use crate::up::{Up, act};
use crate::worlds::copy;
use crate::{PROGRAM, quayside, take_turn, wait_until};

fn part(name: &str) -> Address {
    name.parse().unwrap()
}

struct Failure {
    attempt: Attempt,
    said: String,
}

impl Failure {
    /// For a change that had to be made. The story fails, unless a stall ends it.
    #[track_caller]
    fn was_not_to_be(self, cluster: &Deployment) -> ! {
        cluster.end_if_stalled(&self.attempt, &self.said);
        panic!("the change failed, and no stall explains that: {}", self.said)
    }
}

/// Runs the command, and kills it as soon as it has printed `word`.
fn kill_at(cluster: &Deployment, options: &str, word: &str) {
    let (attempt, mut command) = (cluster.begin_attempt(), cluster.command(Path::new(PROGRAM), options));
    let mut command = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(command.stdout.take().unwrap()).lines();
    let has_come = lines.any(|line| line.unwrap().contains(word));
    let said = command.kill().and_then(|()| command.wait_with_output()).unwrap().stderr;
    if !has_come {
        Failure { attempt, said: String::from_utf8_lossy(&said).into_owned() }.was_not_to_be(cluster);
    }
}

/// Changes the authority, and the number of shards to another, with `meddle` called `before` one step.
fn conduct(
    cluster: &mut Deployment,
    before: Step,
    mut meddle: impl FnMut(&mut Deployment),
) -> Result<(), Failure> {
    conduct_past(cluster, before, |cluster, step| _ = (step == before).then(|| meddle(cluster)))
}

/// The same, with `meddle` called before every step.
fn conduct_past(
    cluster: &mut Deployment,
    before: Step,
    mut meddle: impl FnMut(&mut Deployment, Step),
) -> Result<(), Failure> {
    let config = cluster.config();
    let wish = Wish {
        shards: Some(config.layout.shards % 2 + 1),
        new_authority: true,
        program: PROGRAM.into(),
        longest_stop: Duration::from_secs(60),
        ..Wish::new(&config.path, "test").unwrap()
    };
    let (attempt, mut has_come) = (cluster.begin_attempt(), false);
    let mut tell = |step| {
        meddle(cluster, step);
        has_come |= step == before;
    };
    let outcome = Conductor::survey(wish).and_then(|it| it.conduct(false, &mut tell));
    println!("meddling before {before:?}: {outcome:?}");
    match outcome.map(drop).map_err(|why| Failure { attempt, said: format!("{why:#}") }) {
        Err(failure) if !has_come => failure.was_not_to_be(cluster),
        outcome => {
            assert!(has_come, "the change never came to {before:?}");
            outcome
        }
    }
}

#[test]
fn a_show_goes_on_through_other_shards_five_replicas_a_new_authority_and_a_new_program() {
    story(|| {
        let (mut cluster, program) = (Deployment::open(5, "--replicas 3"), Path::new(PROGRAM));
        assert!(cluster.change(program, "").contains("is as its file says"));
        let before = cluster.config();
        assert!(cluster.change(program, "--shards 3 --dry-run").contains("shards from 1 to 3"));
        assert_eq!((cluster.settle(), cluster.config()), (1, before));

        copy(&cluster.path("show"), &cluster.path("old"));
        assert!(
            cluster
                .change(program, "--shards 3 --replicas 5 --new-authority")
                .contains("Ticks stood still for")
        );
        wait_until("the last replica is trusted", || {
            cluster.operator().status(part("shard2-4")).is_ok_and(|it| it.ready)
        });
        let with_old_keys = Operator::new(Config::load(&cluster.path("old/cluster.toml")).unwrap()).unwrap();
        assert!(with_old_keys.status(part("control-0")).is_err());

        let another = cluster.another_program();
        let (code, said) = cluster.try_change(&another, "");
        assert!(code == Some(2) && said.contains("machine 4 may not run this program"), "{said}");
        fs::create_dir(cluster.home(4).programs()).unwrap();
        fs::hard_link(&another, cluster.home(4).programs().join("next")).unwrap();
        cluster.change(&another, "--shards 2");
        assert_eq!(cluster.settle(), 3);
        wait_until("`status` tells of the stop", || {
            let status = quayside(cluster.top.path(), "status --config show/cluster.toml").stdout;
            String::from_utf8(status)
                .unwrap()
                .lines()
                .any(|it| it.starts_with("STOP") && it.contains("shards from 3 to 2"))
        });

        // It boots with the old program, and must go on with the new.
        cluster.kill(4);
        cluster.start(4);
        assert!(cluster.change(&another, "").contains("runs this program"));
        cluster.close();
    });
}

#[test]
fn gates_and_sim_nodes_come_and_go_with_no_switch_and_a_file_that_cannot_work_changes_nothing() {
    story(|| {
        let (cluster, program) = (Deployment::open(3, ""), Path::new(PROGRAM));
        let (before, cluster_name) =
            (cluster.config(), cluster.operator().cluster_state().unwrap().lineage.cluster);
        let mut next = Config { path: cluster.path("next.toml"), ..before.clone() };
        let at = |port: u16| format!("{}:{port}", before.parts[&part("control-2")].host());
        let sim = next.parts.remove(&part("sim-0")).unwrap();
        let machine = before.parts[&part("control-2")].machine;
        next.parts.insert(
            part("sim-9"),
            Post { machine, inner: at(24490), monitor: Some(at(24491)), ..sim.clone() },
        );
        let gate = Post {
            machine,
            inner: at(24492),
            monitor: Some(at(24493)),
            public: Some(at(24494)),
            ..before.parts[&part("gate-0")].clone()
        };
        next.parts.insert(part("gate-2"), gate);
        next.parts.get_mut(&part("gate-1")).unwrap().threads = 2.try_into().ok();
        next.save().unwrap();

        let squatter = std::net::TcpListener::bind(at(24490)).unwrap();
        let (code, said) = cluster.try_change(program, "--to next.toml");
        assert!(code == Some(1) && said.contains("cannot listen on"), "{said}");
        assert_eq!((cluster.settle(), cluster.config()), (1, before.clone()));
        drop(squatter);

        assert!(cluster.change(program, "--to next.toml").contains("Changed, with no stop"));
        assert_eq!(Config::load(&cluster.file_of(0)).unwrap().parts, next.parts);
        let old = Operator::new(before).unwrap();
        wait_until("sim-0 has left", || old.status(part("sim-0")).is_err());
        assert_eq!(cluster.operator().cluster_state().unwrap().lineage.cluster, cluster_name);

        copy(&cluster.path("show"), &cluster.path("viewer"));
        fs::copy(cluster.path("show/keys/viewer.token"), cluster.path("viewer/keys/operator.token")).unwrap();
        let refusal = quayside(cluster.top.path(), "change --config viewer/cluster.toml --shards 2").stderr;
        assert!(String::from_utf8(refusal).unwrap().contains("operator.token"));
        cluster.close();
    });
}

#[test]
fn a_cluster_is_changed_after_a_repair_and_takes_replaced_keys() {
    story(|| {
        let (mut cluster, program) = (Deployment::open(3, "--store store"), Path::new(PROGRAM));
        let config = cluster.config();
        let has_no_gate =
            |&it: &u16| !config.parts_on(MachineId(it)).any(|it| matches!(it, Address::Gate(_)));
        let dead = (0..3).find(has_no_gate).unwrap();
        let network = config.parts[&part("control-0")].host().rsplit_once('.').unwrap().0;
        config.parts.keys().for_each(|&part| {
            wait_until("it is ready", || cluster.operator().status(part).is_ok_and(|it| it.ready))
        });
        cluster.kill(dead);
        let repair = format!("repair --config show/cluster.toml --machine {dead} --host {network}.9");
        wait_until("the others have leaders", || quayside(cluster.top.path(), &repair).status.success());
        cluster.start(3);
        for part in cluster.config().parts_on(MachineId(3)) {
            wait_until("it has been rebuilt", || cluster.operator().status(part).is_ok_and(|it| it.ready));
        }
        succeed(cluster.top.path(), "keys --config show/cluster.toml --replace control-0,control-1");
        assert!(cluster.change(program, "--dry-run").contains("replaced keys"));
        cluster.change(program, "--shards 2");
        assert!(cluster.change(program, "").contains("is as its file says"));
        assert_eq!(cluster.settle(), 2);
        cluster.close();
    });
}

#[test]
fn no_command_goes_by_a_file_that_a_killed_change_has_outdated() {
    story(|| {
        let mut cluster = Deployment::open(3, "--store store");
        kill_at(&cluster, "--shards 2", "Decided");
        assert_eq!(cluster.settle(), 2);
        // On a busy computer the signal may come only after the command has brought the file up to date.
        if cluster.config().layout.shards == 1 {
            for line in ["upgrade --data show --anew", "restore --store store --data show"] {
                let said = String::from_utf8(quayside(cluster.top.path(), line).stderr).unwrap();
                assert!(said.contains("a `change` was cut short"), "{line}: {said}");
            }
        }
        cluster.kill(2);
        let host = cluster.config().parts[&part("control-0")].host().to_owned() + "9";
        let repair = format!("repair --config show/cluster.toml --machine 2 --host {host} --no-disk-is-old");
        wait_until("the others answer", || quayside(cluster.top.path(), &repair).status.success());
        assert_eq!(Config::load(&cluster.path("show/machines/3/cluster.toml")).unwrap().layout.shards, 2);
    });
}

#[test]
fn a_spare_that_is_off_is_not_left_behind() {
    story(|| {
        let (cluster, program) = (Deployment::open(3, "--spares 127.0.0.9"), Path::new(PROGRAM));
        let (code, said) = cluster.try_change(program, "--shards 2");
        assert!(code == Some(1) && said.contains("start this spare") && said.contains("machine 3"), "{said}");
        assert_eq!(cluster.settle(), 1);
        let mut next = Config { path: cluster.path("next.toml"), ..cluster.config() };
        next.supervisors.remove(&MachineId(3));
        next.save().unwrap();
        let (code, said) = cluster.try_change(program, "--to next.toml --new-authority");
        assert!(code == Some(2) && said.contains("the spare, machine 3, is not in"), "{said}");
        Config { spares: Vec::new(), ..cluster.config() }.save().unwrap();
        cluster.change(program, "--shards 2");
        cluster.close();
    });
}

#[test]
fn no_switch_is_made_while_the_store_can_be_read_but_takes_no_history() {
    story(|| {
        let cluster = Deployment::open(3, "--store store");
        let segments = cluster.path("store/segments");
        wait_until("the store has been claimed", || {
            cluster.operator().cluster_state().is_ok_and(|it| it.archived.0 > 0)
        });
        wait_until("a file is in the segments' way", || {
            _ = fs::remove_dir_all(&segments);
            fs::write(&segments, "").is_ok()
        });
        // Not by `try_change`, as no history can be checked in this store.
        let attempt = cluster.begin_attempt();
        let output = cluster.command(Path::new(PROGRAM), "--shards 2").output().unwrap();
        let said = format!("{output:?}");
        assert_eq!((output.status.code(), cluster.settle()), (Some(1), 1), "{said}");
        if let Some(stall) =
            attempt.stalls.explain(&said).filter(|_| !said.contains("history does not reach"))
        {
            stall.end_the_story();
        }
        assert!(said.contains("history does not reach the store"), "{said}");
    });
}

#[test]
fn the_last_ticks_before_a_switch_outlive_each_archives_folder_while_the_store_is_away() {
    story(|| {
        let mut cluster = Deployment::open(3, "--store store");
        let (store, away) = (cluster.path("store"), cluster.path("away"));
        if let Err(failure) = conduct(&mut cluster, Step::Computing, |_| fs::rename(&store, &away).unwrap()) {
            fs::rename(&away, &store).unwrap();
            failure.was_not_to_be(&cluster);
        }
        let (config, operator) = (cluster.config(), cluster.operator());
        for archive in config.layout.archives() {
            for &part in config.parts.keys() {
                wait_until("it is ready", || operator.status(part).is_ok_and(|it| it.ready));
            }
            let machine = config.parts[&archive].machine.0;
            let folder = cluster.home(machine).disk(archive);
            cluster.kill(machine);
            fs::remove_dir_all(&folder).unwrap();
            cluster.start(machine);
            wait_until("it has fetched the outbox", || folder.join("outbox").exists());
        }
        fs::rename(&away, &store).unwrap();
        for archive in config.layout.archives() {
            let outbox = cluster.home(config.parts[&archive].machine.0).disk(archive).join("outbox");
            wait_until("a standby's outbox has gone too", || !outbox.exists());
        }
        cluster.close();
    });
}

#[test]
fn under_up_parts_whose_keys_are_replaced_start_again_with_them() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 3);
    succeed(top.path(), "keys --config show/cluster.toml --replace control-0,control-1");
    let operator = Operator::new(up.config.clone()).unwrap();
    for name in ["control-0", "control-1"] {
        let log = up.config.beside(format!("logs/{name}.log"));
        wait_until("it has started again", || {
            fs::read_to_string(&log).unwrap().matches(" started ").count() > 1
        });
        wait_until("it is ready", || operator.status(part(name)).is_ok_and(|it| it.ready));
    }
    run(async { act(&up.join().await.0).await });
    up.stop(Signal::INT);
}

const STEPS: [(Step, &str); 10] = [
    (Step::Staging, "Staging"),
    (Step::Checking, "Checking"),
    (Step::Copying, "Copying"),
    (Step::Halting, "Halting"),
    (Step::Computing, "Computing"),
    (Step::Sending, "Sending"),
    (Step::Syncing, "Syncing"),
    (Step::Voting, "Voting"),
    (Step::Switching, "Decided"),
    (Step::Starting, "Waiting"),
];

#[test]
fn a_command_that_is_killed_at_any_step_leaves_one_generation_running() {
    story(|| {
        let (cluster, program) = (Deployment::open(3, ""), Path::new(PROGRAM));
        let mut generation = 1;
        for (_, word) in STEPS {
            let shards = cluster.config().layout.shards % 2 + 1;
            kill_at(&cluster, &format!("--shards {shards} --new-authority"), word);
            let before = std::mem::replace(&mut generation, cluster.settle());
            println!("killed at {word}: generation {generation}");
            // That brings the operator's own file and keys up to date.
            assert!(cluster.change(program, "").contains("is as its file says"));
            assert_eq!(cluster.config().layout.shards == shards, generation > before);
        }
        cluster.close();
    });
}

#[test]
fn a_machine_that_is_killed_before_any_step_leaves_one_generation_running() {
    story(|| {
        let mut cluster = Deployment::open(3, "--store store");
        let mut generation = 1;
        for ((fatal, word), victim) in STEPS.into_iter().zip((0..3).cycle()) {
            let outcome = conduct(&mut cluster, fatal, |cluster| {
                cluster.kill(victim);
                cluster.start(victim);
            });
            let before = std::mem::replace(&mut generation, cluster.settle());
            println!("killed at {word}: generation {generation}");
            assert_eq!(generation > before, outcome.is_ok());
        }
        cluster.close();
    });
}

#[test]
fn a_power_cut_leaves_one_generation_running_and_the_old_one_goes_on_without_a_machine_that_hangs() {
    story(|| {
        let mut cluster = Deployment::open(3, "");
        let mut generation = 1;
        for fatal in [Step::Sending, Step::Voting, Step::Switching] {
            let outcome = conduct(&mut cluster, fatal, |cluster| {
                (0..3).for_each(|machine| cluster.kill(machine));
                (0..3).for_each(|machine| cluster.start(machine));
            });
            let before = std::mem::replace(&mut generation, cluster.settle());
            println!("cut at {fatal:?}: generation {generation}");
            assert_eq!(generation > before, outcome.is_ok());
        }

        let (operator, replicas) = (cluster.operator(), cluster.config().parts.into_keys());
        replicas
            .for_each(|part| wait_until("it is ready", || operator.status(part).is_ok_and(|it| it.ready)));
        assert!(
            conduct(&mut cluster, Step::Sending, |cluster| cluster.machines[&1].signal(Signal::STOP))
                .is_err()
        );
        cluster.play_on();
        cluster.machines[&1].signal(Signal::CONT);
        assert_eq!(cluster.settle(), generation);
        cluster.close();
    });
}

#[test]
fn the_show_goes_on_without_a_machine_that_dies_with_its_new_disks_staged() {
    story(|| {
        let mut cluster = Deployment::open(3, "--store store");
        let config = cluster.config();
        let has_no_gate =
            |&it: &u16| !config.parts_on(MachineId(it)).any(|it| matches!(it, Address::Gate(_)));
        let dead = (0..3).find(has_no_gate).unwrap();
        if let Err(failure) = conduct(&mut cluster, Step::Switching, |cluster| cluster.kill(dead)) {
            cluster.start(dead);
            failure.was_not_to_be(&cluster);
        }
        assert_eq!(cluster.settle(), 2);

        cluster.start(dead);
        for part in cluster.config().parts_on(MachineId(dead)) {
            wait_until("it has caught up", || cluster.operator().status(part).is_ok_and(|it| it.ready));
        }
        let first_starts = |machine| {
            let home = cluster.home(machine).0.display().to_string();
            let has = |it: &fs::DirEntry, file, text: &str| {
                fs::read_to_string(it.path().join(file)).is_ok_and(|it| it.contains(text))
            };
            let processes = fs::read_dir("/proc").unwrap().flatten();
            processes
                .filter(|it| has(it, "cmdline", &home) && has(it, "environ", "QUAYSIDE_FIRST_START"))
                .count()
        };
        assert!(first_starts((dead + 1) % 3) > 0);
        assert_eq!(first_starts(dead), 0, "its folder might have been a backup of one that has run since");
        cluster.close();
    });
}

/// The first would lead the first round. The second gives up as it starts, and the third votes to go.
#[test]
fn a_switch_is_decided_without_a_dead_voter_though_another_has_restarted() {
    story(|| {
        let mut cluster = Deployment::open(3, "--store store");
        let meddle = |cluster: &mut Deployment, step| match step {
            Step::Voting => {
                [0, 1].into_iter().for_each(|machine| cluster.kill(machine));
                cluster.start(1);
            }
            // It has been decided by then. The log itself waits for a machine that has died so soon before a restart.
            Step::Starting => cluster.start(0),
            _ => {}
        };
        conduct_past(&mut cluster, Step::Voting, meddle)
            .unwrap_or_else(|failure| failure.was_not_to_be(&cluster));
        assert_eq!(cluster.settle(), 2);
        cluster.close();
    });
}

#[test]
fn a_command_that_has_begun_the_vote_tells_nobody_to_give_up() {
    story(|| {
        let mut cluster = Deployment::open(3, "--store store");
        let be_missed = |cluster: &mut Deployment| {
            cluster.kill(2);
            std::thread::sleep(Duration::from_secs(1));
            cluster.start(2);
        };
        conduct(&mut cluster, Step::Voting, be_missed)
            .unwrap_or_else(|failure| failure.was_not_to_be(&cluster));
        assert_eq!(cluster.settle(), 2);
        cluster.close();
    });
}

/// As systemd does to every process of a service before it ends them.
#[test]
fn a_halted_replica_that_is_woken_confirms_nothing() {
    story(|| {
        let mut cluster = Deployment::open(3, "");
        let wake = |cluster: &mut Deployment| {
            for machine in 0..3 {
                let (home, parts) = (cluster.home(machine), cluster.config());
                let stands = |part| {
                    fs::read_to_string(home.log(part)).unwrap().matches("has halted this machine").count()
                };
                let with_disks = parts.parts_on(MachineId(machine)).filter(|part| part.has_disk());
                let stood = Vec::from_iter(with_disks.map(|part| (part, stands(part))));
                let is_its = |it: &fs::DirEntry| {
                    fs::read_to_string(it.path().join("cmdline"))
                        .is_ok_and(|it| it.contains(home.0.to_str().unwrap()))
                };
                let ids = fs::read_dir("/proc").unwrap().flatten().filter(is_its).map(|it| it.file_name());
                assert!(
                    Command::new("sh")
                        .args(["-c", r#"kill -CONT "$@""#, "sh"])
                        .args(ids)
                        .status()
                        .unwrap()
                        .success()
                );
                // Before the vote, that folder goes only if the change is given up.
                let is_given_up = || !home.changes().join("staged").exists();
                for (part, before) in stood {
                    wait_until("it stands", || stands(part) > before || is_given_up());
                }
            }
        };
        conduct(&mut cluster, Step::Sending, wake).unwrap_or_else(|failure| failure.was_not_to_be(&cluster));
        cluster.close();
    });
}

#[test]
fn up_is_changed_in_place_and_its_folder_goes_on_so() {
    story(|| {
        let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
        let up = Up::start(top.path(), 3);
        let body = run(async {
            let (client, body) = up.join().await;
            let before = act(&client).await;
            let line = "change --config show/cluster.toml --shards 2 --replicas 5 --new-authority";
            let (stalls, output) = (StallWatch::start(), quayside(top.path(), line));
            let said = String::from_utf8_lossy(&output.stderr);
            let stall = stalls.explain(&said);
            assert!(output.status.success() || stall.is_some(), "{said}");
            assert!(act(&client).await > before);
            if let Some(stall) = stall {
                assert_eq!(Config::load(&up.config.path).unwrap(), up.config);
                stall.end_the_story();
            }
            body
        });
        up.stop(Signal::INT);
        assert!(succeed(top.path(), "upgrade --data show").contains("up to date"));
        let up = Up::start(top.path(), 3);
        assert_eq!((up.config.layout.replicas, run(up.join()).1), (5, body));
        up.stop(Signal::INT);
    });
}

/// Asks for the tick that is so many before the old generation's last.
fn ask_after_a_switch(before_the_last: u64) -> Result<Finding, quayside_client::Error> {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 3);
    let finding = run(async {
        let (client, body) = up.join().await;
        // It sits a stall out.
        wait_until("the change is made", || {
            wait_until("no change is open", || !top.path().join("show/change/staged").exists());
            let stalls = StallWatch::start();
            let output = quayside(top.path(), "change --config show/cluster.toml --shards 2");
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() || stalls.explain(&said).is_some(), "{said}");
            output.status.success()
        });
        let mut opening = None;
        wait_until("its opening is stored", || {
            let stretch = || quayside_store::archive::History::of(&up.config).ok()?.last_stretch().ok();
            opening =
                std::thread::scope(|scope| scope.spawn(stretch).join().unwrap()).and_then(|it| it.opening);
            opening.is_some()
        });
        act(&client).await;
        let began = std::time::Instant::now();
        loop {
            match client.exact(opening.as_ref().unwrap().after.0 - before_the_last, body).await {
                Ok(Finding::TryAgain) if began.elapsed() < crate::PATIENCE => {
                    tokio::time::sleep(Duration::from_millis(300)).await
                }
                finding => break finding,
            }
        }
    });
    up.stop(Signal::INT);
    finding
}

#[test]
fn the_last_final_ticks_can_be_asked_for_after_a_switch() {
    let finding = ask_after_a_switch(0);
    assert!(matches!(finding, Ok(Finding::Found(..))), "the last tick before the switch: {finding:?}");
}

#[test]
#[should_panic(expected = "the oldest kept tick before the switch: Ok(NoLongerKept)")]
fn each_of_the_last_120_final_ticks_can_be_asked_for_after_a_switch() {
    let finding = ask_after_a_switch(KEPT_TICKS);
    let is_told = matches!(finding, Ok(Finding::Found(..) | Finding::Absent));
    assert!(is_told, "the oldest kept tick before the switch: {finding:?}");
}

/// On a computer that is too busy for P4, `change` does not wait for the last tick. So this waits for a switch at which it is not.
#[test]
fn some_switch_costs_a_player_no_final_tick() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let up = Up::start(top.path(), 3);
    let (finals, (mut client, _)) = (Mutex::new(BTreeSet::new()), run(up.join()));
    let (mut shards, is_over) = ([2, 1].into_iter().cycle(), AtomicBool::new(false));
    let openings = || History::of(&up.config).ok()?.last_stretch().ok().map(|it| it.opening);
    let play = async {
        while !is_over.load(Relaxed) {
            match tokio::time::timeout(Duration::from_millis(100), client.next()).await {
                Ok(Ok(Update::Scene { tick, tier: Tier::Final { .. }, .. })) => {
                    finals.lock().unwrap().insert(tick);
                    drop(client.act(Intent::default().and_jump()));
                }
                Ok(Err(error)) => panic!("the player has failed: {error}"),
                _ => {}
            }
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| run(play));
        let switch = AssertUnwindSafe(|| {
            wait_until("a switch costs no final tick", || {
                let before = openings().flatten().map(|it| it.tick);
                let line = format!("change --config show/cluster.toml --shards {}", shards.next().unwrap());
                if !String::from_utf8_lossy(&quayside(top.path(), &line).stdout).contains("Ticks stood still")
                {
                    return false;
                }
                let mut opening = None;
                wait_until("its opening is stored", || {
                    opening = openings().flatten().filter(|it| Some(it.tick) > before);
                    opening.is_some()
                });
                let last = opening.unwrap().after.0;
                let missed = Vec::from_iter(
                    (last - 20).through(last).filter(|it| !finals.lock().unwrap().contains(it)),
                );
                println!("the generation ends with tick {last}, and the player has missed {missed:?}");
                missed.is_empty()
            })
        });
        let outcome = catch_unwind(switch);
        is_over.store(true, Relaxed);
        outcome.unwrap_or_else(|failure| resume_unwind(failure));
    });
    up.stop(Signal::INT);
}

#[test]
fn a_machine_whose_ledger_is_damaged_in_a_switch_does_as_the_others_have_decided() {
    story(|| {
        let (mut cluster, mut generation) = (Deployment::open(3, ""), 1);
        for fatal in [Step::Checking, Step::Sending, Step::Switching] {
            let outcome = conduct(&mut cluster, fatal, |cluster| {
                cluster.kill(1);
                fs::write(cluster.home(1).changes().join("ledger.json"), "{\"open\": nu").unwrap();
                cluster.start(1);
            });
            let before = std::mem::replace(&mut generation, cluster.settle());
            assert_eq!(generation > before, outcome.is_ok());
            wait_until("its replica is back", || {
                cluster.operator().status(part("control-1")).is_ok_and(|it| it.ready)
            });
        }
        cluster.close();
    });
}

#[test]
fn a_second_change_tells_the_store_of_a_shorter_history_that_the_first_could_not() {
    story(|| {
        let (cluster, program) = (Deployment::open(3, "--store store"), Path::new(PROGRAM));
        let (record, mut config) = (cluster.path("store/retention.json"), cluster.config());
        wait_until("the store keeps all", || fs::remove_file(&record).is_ok());
        // No file can take a folder's place.
        wait_until("it takes no record", || {
            fs::create_dir(&record).is_ok() || fs::remove_file(&record).is_err()
        });
        config.history.keep_for = "30d".parse().ok();
        config.save().unwrap();
        let (status, said) = cluster.try_change(program, "");
        assert!(status == Some(1) && said.contains("has not been told"), "{said}");

        fs::remove_dir(&record).unwrap();
        History::of(&config).unwrap().agree_to(Default::default()).unwrap();
        assert!(cluster.change(program, "").contains("is as its file says"));
        assert!(fs::read_to_string(&record).unwrap().contains("30d"));
    });
}

#[test]
fn status_names_an_archive_that_stands_by_and_cannot_reach_the_store() {
    let mut cluster = Deployment::open(3, "--store store");
    let status = |cluster: &Deployment| {
        String::from_utf8(quayside(cluster.top.path(), "status --config show/cluster.toml").stdout).unwrap()
    };
    wait_until("history is stored", || crate::worlds::archived(&cluster.config()).0 > 0);
    assert!(!status(&cluster).contains("finds no history"));
    let machine = cluster.config().parts[&part("archive-2")].machine.0;
    cluster.kill(machine);
    let mut its_own = Config::load(&cluster.file_of(machine)).unwrap();
    its_own.store = cluster.path("not-mounted").display().to_string();
    its_own.save().unwrap();
    cluster.start(machine);
    wait_until("status names it", || {
        status(&cluster).contains("archive-2 cannot reach its store: it finds no history")
    });
}
