//! Parts and tools on a computer that is not as it should be: its clock, its disk, its terminal or its other users.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use quayside_cluster::Address;
use quayside_host::config::Size;
use quayside_host::{Config, keys, process};
use quayside_operations::launcher::{Child, Signal};
use quayside_server::Operator;

use crate::generations::succeed;
use crate::show::Show;
use crate::up::Up;
use crate::{PROGRAM, quayside, take_turn, wait_until};

const SMALL: Size = Size { nodes: 2, gates: 1, gate_threads: Some(1), shards: 1, machines: 3 };

fn build_library(folder: &Path) -> PathBuf {
    let (source, library) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/surroundings.c"), folder.join("odd.so"));
    assert!(
        Command::new("cc").args([source, "-shared", "-fPIC", "-o"]).arg(&library).status().unwrap().success()
    );
    library
}

/// Starts a part again with one `setting` of `surroundings.c`, and waits until it is ready.
fn start_in(show: &mut Show, part: Address, setting: &str) -> Child {
    let home = show.launcher.home.clone();
    let library = build_library(&home.0);
    show.launcher.kill(part);
    let mut command = process::child(Path::new(PROGRAM));
    command.args(["run", &part.to_string(), "--config"]).arg(home.config()).arg("--data").arg(&home.0);
    command.env("LD_PRELOAD", library).env(setting, home.0.join(setting)).env_remove("GLIBC_TUNABLES");
    let child = Child::spawn(&mut command, &home.log(part)).unwrap();
    wait_until(&format!("{part} is ready"), || show.status(part).ready);
    child
}

#[test]
fn a_gate_starts_though_the_c_library_takes_its_tuning_away() {
    let (mut show, _) = Show::without_a_crowd(SMALL, &[]);
    start_in(&mut show, "gate-0".parse().unwrap(), "NO_TUNABLES");
}

#[test]
fn a_replica_comes_back_though_its_clock_says_1970() {
    let (mut show, _) = Show::without_a_crowd(SMALL, &[]);
    start_in(&mut show, "shard0-1".parse().unwrap(), "IN_1970");
}

#[test]
fn a_replica_is_not_ready_while_its_syncs_hang() {
    let ((mut show, _), part) = (Show::without_a_crowd(SMALL, &[]), "shard0-1".parse().unwrap());
    let (_replica, hangs) = (start_in(&mut show, part, "HANGS"), show.launcher.home.0.join("HANGS"));
    File::create(&hangs).unwrap();
    wait_until("it says that its disk fails", || {
        show.operator().status(part).is_ok_and(|it| it.healthy && it.disk_refuses && !it.ready)
    });
    fs::remove_file(hangs).unwrap();
    wait_until("it is ready again", || show.status(part).ready);
}

/// It saves a checkpoint several times in the time that it is given.
#[test]
fn an_archive_is_not_ready_while_its_syncs_hang() {
    let ((mut show, _), part) = (Show::without_a_crowd(SMALL, &[]), "archive-1".parse().unwrap());
    let (_archive, hangs) = (start_in(&mut show, part, "HANGS"), show.launcher.home.0.join("HANGS"));
    File::create(&hangs).unwrap();
    let says_so = (0..15).any(|_| {
        std::thread::sleep(std::time::Duration::from_secs(1));
        show.operator().status(part).is_ok_and(|it| it.disk_refuses && !it.ready)
    });
    fs::remove_file(hangs).unwrap();
    assert!(says_so, "it does not say that its disk fails");
}

#[test]
fn up_starts_restarts_and_stops_its_parts_though_nobody_reads_its_output() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (_unread, mut full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b".").is_ok() {}
    full.set_nonblocking(false).unwrap();
    let output = || OwnedFd::from(full.try_clone().unwrap());
    let mut command = process::child(Path::new(PROGRAM));
    command.args(["up", "--nodes", "3", "--data"]).arg(top.path());
    let mut up = command.stdout(output()).stderr(output()).spawn().unwrap();

    let (operator, part) = (|| Operator::new(Config::load(&top.path().join("cluster.toml"))?), "sim-0");
    let starts =
        || fs::read_to_string(top.path().join("logs/sim-0.log")).unwrap().matches(" started ").count();
    wait_until("a part has been restarted", || {
        operator().is_ok_and(|it| it.restart(part.parse().unwrap()).is_ok())
    });
    wait_until("it is back", || starts() > 1);
    assert!(Command::new("sh").arg("-c").arg(format!("kill {}", up.id())).status().unwrap().success());
    wait_until("`up` has ended", || up.try_wait().unwrap().is_some());
    assert!(up.wait().unwrap().success());
}

#[test]
fn up_gives_tickets_only_to_whoever_has_the_operators_token() {
    let (_turn, top) = (take_turn(), tempfile::tempdir().unwrap());
    let (up, said) = (Up::start(top.path(), 2), || fs::read_to_string(top.path().join("up.log")).unwrap());
    wait_until("it has named its site", || said().contains("/console/"));
    let (said, token) = (said(), keys::operator_token(&up.config).unwrap());
    assert!(!said.contains(&token), "the token is in a log");
    let site = said.split_once("console http://").unwrap().1.split_once('/').unwrap().0;
    let ask = |header: &str| {
        let (mut stream, mut reply) = (TcpStream::connect(site).unwrap(), String::new());
        let body = r#"{"role":"performer"}"#;
        let head = format!("POST /api/admission HTTP/1.0\r\nHost: {site}\r\n{header}");
        write!(stream, "{head}Content-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        stream.read_to_string(&mut reply).unwrap();
        (reply.split(' ').nth(1).unwrap().to_owned(), reply.contains(r#""ticket":"#))
    };
    assert_eq!(ask(""), ("401".into(), false));
    assert_eq!(ask("Authorization: Bearer guess\r\n"), ("401".into(), false));
    assert_eq!(ask(&format!("Authorization: Bearer {token}\r\n")), ("200".into(), true));
    up.stop(Signal::INT);
}

#[test]
fn up_leaves_the_file_of_several_machines_as_it_is() {
    let top = tempfile::tempdir().unwrap();
    succeed(top.path(), "init --hosts a,b,c --out show");
    let file = || fs::read_to_string(top.path().join("show/cluster.toml")).unwrap();
    let (before, mut command) = (file(), process::child(Path::new(PROGRAM)));
    command.args(["up", "--data", "show"]).current_dir(&top);
    let mut up = Child::spawn(&mut command, &top.path().join("up.log")).unwrap();
    wait_until("it has refused", || up.ended().is_some() || file() != before);
    assert_eq!(file(), before);
    assert_eq!(up.ended().unwrap().code(), Some(2));
    assert!(fs::read_to_string(top.path().join("up.log")).unwrap().contains("run --machine"));
}

#[test]
fn a_command_whose_output_is_lost_does_its_work_and_exits_1() {
    let top = tempfile::tempdir().unwrap();
    let (gone, closed) = UnixStream::pair().unwrap();
    gone.shutdown(std::net::Shutdown::Both).unwrap();
    let full = File::options().write(true).open("/dev/full").unwrap();
    for (out, output, words) in
        [("a", Stdio::from(OwnedFd::from(closed)), ""), ("b", full.into(), "No space")]
    {
        let mut command = Command::new(PROGRAM);
        command.args(["init", "--hosts", "a,b,c", "--out", out]).current_dir(&top);
        let output = command.stdout(output).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(words), "{}: {said}", output.status);
        assert!(
            quayside(top.path(), &format!("ticket --config {out}/cluster.toml --player 1")).status.success()
        );
    }
}

/// It becomes that program at its start, just as it does in a switch.
#[test]
fn a_broken_pipe_does_not_kill_a_supervisor_that_is_becoming_its_next_program() {
    let (top, hash) =
        (tempfile::tempdir().unwrap(), Command::new("sha256sum").arg(PROGRAM).output().unwrap().stdout);
    let hash = str::from_utf8(&hash[..64]).unwrap();
    let ledger = serde_json::json!({ "ended": [], "program": "/bin/echo", "superseded": { hash: PROGRAM } });
    fs::create_dir(top.path().join("change")).unwrap();
    fs::write(top.path().join("change/ledger.json"), ledger.to_string()).unwrap();

    let mut command = process::child(Path::new(PROGRAM));
    command.args(["up", "--data", "."]).current_dir(&top);
    command.env("LD_PRELOAD", build_library(top.path())).env("BROKEN_PIPE", "1");
    let mut up = Child::spawn(&mut command, &top.path().join("up.log")).unwrap();
    wait_until("it has ended", || up.ended().is_some());
    assert!(up.ended().unwrap().success(), "{:?}", up.ended());
    assert_eq!(fs::read_to_string(top.path().join("up.log")).unwrap(), "up --data .\n");
}
