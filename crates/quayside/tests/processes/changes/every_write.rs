//! A change is killed, or finds its disk full, at each of its writes, syncs and renames in turn. That takes hundreds of
//! changes, so it is run by hand. `SHARE=2/5` tries only every fifth, from the second on.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use super::deployment::Deployment;
use crate::PROGRAM;

/// `victim` is `operator` or a machine's folder.
fn strike_each_write(victim: &str, harm: &str) {
    let share = std::env::var("SHARE").unwrap_or("1/1".into());
    let (first, stride) = share.split_once('/').unwrap();
    let (mut cluster, program) = (Deployment::with_faults(3), Path::new(PROGRAM));
    let [fault, count] = ["fault", "count"].map(|it| cluster.path(&format!("{victim}.{it}")));
    let mut generation = 1;
    for nth in (first.parse::<u64>().unwrap()..).step_by(stride.parse().unwrap()) {
        let shards = cluster.config().layout.shards % 2 + 1;
        cluster.await_supervisors();
        fs::write(&count, "").and_then(|()| fs::write(&fault, format!("{nth} {harm}"))).unwrap();
        let mut command = cluster.command(program, &format!("--shards {shards} --new-authority"));
        let mut command = command.spawn().unwrap();
        let is_struck = || count.metadata().unwrap().len() >= nth;
        // A machine's disk has room again once the machine has ended, or after 5 s. A switch that is decided waits for that.
        let mut spared = Instant::now();
        let status = loop {
            let ended = Vec::from_iter(
                cluster.machines.iter_mut().filter_map(|(&it, child)| child.ended().map(|_| it)),
            );
            if !is_struck() {
                spared = Instant::now();
            }
            if !ended.is_empty() || victim != "operator" && spared.elapsed() > Duration::from_secs(5) {
                _ = fs::remove_file(&fault);
            }
            for machine in ended {
                cluster.kill(machine);
                cluster.start(machine);
            }
            match command.try_wait().unwrap() {
                Some(status) => break status,
                None => std::thread::sleep(Duration::from_millis(50)),
            }
        };
        _ = fs::remove_file(&fault);
        let before = std::mem::replace(&mut generation, cluster.settle_restarting_the_dead());
        println!("{harm} at write {nth} of {victim}: {status}, generation {generation}");
        assert!(generation > before || !status.success());
        assert!(cluster.change(program, "").contains("is as its file says"));
        assert_eq!(cluster.config().layout.shards == shards, generation > before);
        if status.success() && !is_struck() {
            break;
        }
    }
    cluster.close();
}

#[test]
#[ignore = "it takes about an hour"]
fn a_command_that_is_killed_at_any_write_loses_nothing() {
    strike_each_write("operator", "kill");
}

#[test]
#[ignore = "it takes about an hour"]
fn a_command_whose_disk_fills_at_any_write_loses_nothing() {
    strike_each_write("operator", "full");
}

#[test]
#[ignore = "it takes about an hour"]
fn a_machine_that_is_killed_at_any_write_loses_nothing() {
    strike_each_write("machine-1", "kill");
}

#[test]
#[ignore = "it takes about an hour"]
fn a_machine_whose_disk_fills_at_any_write_loses_nothing() {
    strike_each_write("machine-1", "full");
}
