//! `change` says that it is done only when it is, and a supervisor runs only its own build.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use quayside_host::{Config, process};
use quayside_operations::launcher::Child;

use super::deployment::Deployment;
use super::part;
use crate::{PROGRAM, take_turn, wait_until};

#[test]
fn a_change_writes_through_a_linked_file_and_fails_if_a_gate_stays_shut() {
    let cluster = Deployment::open(3, "");
    let links = [cluster.path("show/cluster.toml"), cluster.file_of(1)];
    let targets = ["operator.toml", "machine.toml"].map(|it| cluster.path(it));
    for (link, target) in links.iter().zip(&targets) {
        // Parts may read the file at any moment.
        fs::copy(link, target).unwrap();
        symlink(target, link.with_extension("new")).unwrap();
        fs::rename(link.with_extension("new"), link).unwrap();
    }
    cluster.await_supervisors();
    let machine = cluster.config().parts[&part("gate-0")].machine.0;
    let mut command = cluster.command(Path::new(PROGRAM), "--shards 2");
    let mut change = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    for line in BufReader::new(change.stdout.take().unwrap()).lines().map(Result::unwrap) {
        assert!(!line.starts_with("Changed"), "{line}");
        if line.contains("Copying the log") {
            // It has passed the check, and the wait for the store leaves seconds for this.
            fs::write(cluster.home(machine).changes().join("staged/keys/gate-0.pem"), "rotten").unwrap();
        }
    }
    let output = change.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains("gate-0 takes no players"), "{said}");
    assert!(!said.contains("gate-1"), "{said}");
    for (link, target) in links.iter().zip(&targets) {
        assert!(link.is_symlink());
        assert_eq!(Config::load(target).unwrap().layout.shards, 2);
    }
    cluster.close();
}

/// The folder in `/proc` of the process that runs this part from `home`.
fn process_of(part: &str, home: &Path) -> Option<PathBuf> {
    let is_it =
        |line: String| line.contains(&format!("\0run\0{part}\0")) && line.contains(home.to_str().unwrap());
    let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|it| it.path());
    processes.find(|it| fs::read_to_string(it.join("cmdline")).is_ok_and(is_it))
}

#[test]
fn a_part_that_dies_starts_again_as_its_supervisors_build_though_the_file_has_been_replaced() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let [installed, next, home] = ["quayside", "next", "show"].map(|it| top.path().join(it));
    // By a process of its own, or a child of this one could keep the file busy.
    assert!(Command::new("cp").arg(PROGRAM).arg(&installed).status().unwrap().success());
    let build = installed.metadata().unwrap().ino();
    let mut command = process::child(&installed);
    let _up =
        Child::spawn(command.args(["up", "--nodes", "1", "--data"]).arg(&home), &top.path().join("log"));
    let has_started =
        |process: &PathBuf| fs::read_dir(process.join("task")).is_ok_and(|threads| threads.count() > 1);
    let replica = || process_of("control-1", &home).filter(has_started);
    wait_until("the replica runs", || replica().is_some());
    let before = replica().unwrap();

    symlink("/bin/false", &next).and_then(|()| fs::rename(&next, &installed)).unwrap();
    let mut kill = Command::new("sh");
    assert!(kill.args(["-c", "kill -KILL $0"]).arg(before.file_name().unwrap()).status().unwrap().success());
    wait_until("it runs again", || replica().is_some_and(|it| it != before));
    let after = replica().unwrap();
    assert_eq!(after.join("exe").metadata().unwrap().ino(), build);
    assert_eq!(fs::read_to_string(after.join("comm")).unwrap(), "quayside\n");
}
