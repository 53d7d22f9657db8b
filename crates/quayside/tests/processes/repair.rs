//! Machines die for good while a player plays, and their parts go to spares, or to where `quayside repair` says.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use quayside_client::Client;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::{Broadcast, DEFAULT_STORE, Spare};
use quayside_host::home::Home;
use quayside_host::keys::certificate;
use quayside_host::membership::Stamp;
use quayside_host::{Config, process};
use quayside_operations::launcher::Child;
use quayside_server::Operator;
use tempfile::TempDir;

use crate::generations::succeed;
use crate::{PROGRAM, processes_in, quayside, take_turn, wait_until};

/// Three at work, two spares, and one that is not in the file.
struct Machines {
    running: [Option<Child>; 7],
    hosts: [String; 6],
    top: TempDir,
}

impl Machines {
    fn start() -> Machines {
        Machines::start_with(|_, _| {})
    }

    /// `edit` is given the file and the hosts.
    fn start_with(edit: impl FnOnce(&mut Config, &[String])) -> Machines {
        let (top, network) = (tempfile::tempdir().unwrap(), fastrand::u16(..).to_le_bytes());
        let hosts = [1, 2, 3, 4, 5, 6].map(|host| format!("127.{}.{}.{host}", network[0] | 1, network[1]));
        let (working, spares, store) =
            (hosts[..3].join(","), hosts[3..5].join(","), top.path().join("store"));
        let sizes = "--zones a,b,c,c,c --nodes 3 --players 100 --gate-threads 2 --first-port 12400";
        succeed(
            top.path(),
            &format!(
                "init --hosts {working} --spares {spares} {sizes} --out show --store {}",
                store.display()
            ),
        );
        let mut config = Config::load(&top.path().join("show/cluster.toml")).unwrap();
        config.repair_after_s = 3.try_into().ok();
        edit(&mut config, &hosts);
        config.save().unwrap();
        succeed(top.path(), "keys --config show/cluster.toml");
        let mut machines = Machines { running: Default::default(), hosts, top };
        config.machines().into_iter().for_each(|machine| machines.boot(machine.0.into()));
        machines.become_whole();
        machines
    }

    fn disk(&self, machine: usize) -> PathBuf {
        self.top.path().join(format!("disk-{machine}"))
    }

    fn boot(&mut self, machine: usize) {
        let (disk, mut command) = (self.disk(machine), process::child(Path::new(PROGRAM)));
        if !disk.exists() {
            crate::worlds::copy(&self.top.path().join(format!("show/machines/{machine}")), &disk);
        }
        command.args(["run", "--machine", &machine.to_string(), "--data"]).arg(&disk);
        command.arg("--config").arg(disk.join("cluster.toml"));
        self.running[machine] = Some(Child::spawn(&mut command, &disk.join("said")).unwrap());
    }

    fn kill(&mut self, machine: usize) {
        self.running[machine].take().unwrap().kill();
        wait_until("its parts have ended", || processes_in(&self.disk(machine)) == 0);
        // A process that is killed loses its command line before it lets go of its ports and files.
        let is_free = |port| TcpListener::bind((self.hosts[machine].as_str(), port)).is_ok();
        wait_until("they have let go", || {
            (12400..12440).all(is_free) && Home(self.disk(machine)).check_no_part_runs().is_ok()
        });
    }

    fn config(&self) -> Config {
        Config::load(&self.top.path().join("show/cluster.toml")).unwrap()
    }

    fn edit(&self, edit: impl FnOnce(&mut Config)) {
        let mut config = self.config();
        edit(&mut config);
        config.save().unwrap();
    }

    /// For a command that refuses a cluster which is not yet well.
    fn insist(&self, command: &str) {
        wait_until(command, || {
            let output = quayside(self.top.path(), &format!("{command} --config show/cluster.toml"));
            eprint!("{}", String::from_utf8_lossy(&output.stderr));
            output.status.success()
        });
    }

    /// `new` must be the lowest number that the file has not reached.
    fn replace(&mut self, old: usize, new: usize) {
        self.insist(&format!("repair --machine {old} --host {}", self.hosts[new]));
        self.boot(new);
        self.become_whole();
    }

    /// Where each part's folder is when it has been gathered, and where on its machine.
    fn folders(&self) -> impl Iterator<Item = (PathBuf, PathBuf)> {
        self.config().parts.into_iter().filter(|(part, _)| part.has_disk()).map(|(part, post)| {
            (Home(self.top.path().join("show")).disk(part), Home(self.disk(post.machine.0.into())).disk(part))
        })
    }

    fn start_with_the_gathered_folders(&mut self) {
        self.folders().for_each(|(gathered, own)| carry(&gathered, &own));
        self.config().machines().into_iter().for_each(|machine| self.boot(machine.0.into()));
        self.become_whole();
    }

    fn has_said(&self, machine: usize, words: &str) -> bool {
        fs::read_to_string(self.disk(machine).join("said")).unwrap().contains(words)
    }

    fn see_move(&self, machine: usize, to: usize) {
        for part in ["control-2", "shard0-2", "director-2", "archive-2"] {
            let words = format!("{part} has moved to machine {to}.");
            wait_until(&words, || self.has_said(machine, &words));
        }
    }

    /// A busy computer may have late ticks, so the exit code of `status` would not do.
    fn become_whole(&self) {
        wait_until("every part is ready", || {
            let status = quayside(self.top.path(), "status --config show/cluster.toml").stdout;
            String::from_utf8_lossy(&status).contains("17 of 17 parts ready; tick")
        });
    }

    /// Gives how many of the player's inputs have been accepted. They play until it is dropped.
    fn play(&self) -> Arc<AtomicU64> {
        let config = Config::load(&self.top.path().join("show/cluster.toml")).unwrap();
        let ticket = String::from_utf8(
            quayside(self.top.path(), "ticket --config show/cluster.toml --player 7").stdout,
        )
        .unwrap();
        let accepted = Arc::new(AtomicU64::new(0));
        let count = Arc::downgrade(&accepted);
        let play = async move {
            let (gates, trust) =
                (Vec::from_iter(config.gates().map(|it| it.1)), certificate::trust(&config).unwrap());
            let client = loop {
                match Client::join(&gates, &trust, ticket.trim()).await {
                    Err(_) if count.strong_count() > 0 => {
                        tokio::time::sleep(Duration::from_millis(200)).await
                    }
                    joined => break joined.unwrap(),
                }
            };
            while count.strong_count() > 0 {
                crate::up::act(&client).await;
                count.upgrade().inspect(|count| _ = count.fetch_add(1, SeqCst));
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        std::thread::spawn(move || runtime.block_on(play));
        accepted
    }
}

fn carry(from: &Path, to: &Path) {
    fs::create_dir_all(to.parent().unwrap()).unwrap();
    fs::rename(from, to).unwrap();
}

impl Drop for Machines {
    fn drop(&mut self) {
        for disk in (0..self.running.len()).map(|machine| self.disk(machine)) {
            crate::tell_logs_on_failure(&Home(disk.clone()), disk.join("said"));
        }
    }
}

#[test]
fn dead_machines_are_replaced_by_spares_and_by_one_command_though_each_step_is_cut_short() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let (top, accepted) = (machines.top.path().to_owned(), machines.play());
    let plays_on = || {
        let before = accepted.load(SeqCst);
        wait_until("more inputs are accepted", || accepted.load(SeqCst) > before + 5);
    };
    plays_on();

    // The first spare dies as soon as it has taken over, and the second dies once while it catches up.
    machines.kill(2);
    for spare in [3, 4] {
        machines.boot(spare);
        machines.see_move(spare, spare);
        wait_until("the move is known", || {
            fs::read_to_string(machines.disk(0).join("moves.json"))
                .is_ok_and(|it| it.contains(&machines.hosts[spare]))
        });
        machines.kill(spare);
        plays_on();
    }
    [4, 2].into_iter().for_each(|machine| machines.boot(machine));
    machines.see_move(2, 4);
    let by_itself = quayside(&top, "run control-2 --config disk-2/cluster.toml --data disk-2").stderr;
    assert!(String::from_utf8_lossy(&by_itself).contains("not needed here"));
    machines.become_whole();
    machines.boot(3);
    machines.see_move(3, 4);
    machines.kill(3);

    // The ban's majority has the rebuilt replica in it.
    machines.kill(1);
    wait_until("a ban is confirmed", || {
        quayside(&top, "operate --config show/cluster.toml ban 9").status.success()
    });
    let repair = format!("repair --config show/cluster.toml --machine 1 --host {}", machines.hosts[5]);
    let refusal = |line: &str| String::from_utf8(quayside(&top, line).stderr).unwrap();
    wait_until("the zone is refused", || {
        refusal(&format!("{repair} --zone c")).contains("would have a majority")
    });
    assert!(refusal(&repair.replace("machine 1", "machine 0")).contains("too few"));
    wait_until("the command succeeds", || quayside(&top, &repair).status.success());
    machines.boot(5);
    machines.become_whole();
    plays_on();

    // Each machine still has the file that it was first given.
    [0, 2, 4, 5].into_iter().for_each(|machine| machines.kill(machine));
    [1, 0, 2, 4, 5].into_iter().for_each(|machine| machines.boot(machine));
    wait_until("the old machine gives up", || machines.has_said(1, "control-1 has moved to machine 5."));
    machines.become_whole();
    plays_on();

    // A power cut that machine 5 does not survive. The one that it had replaced takes its place, with a new disk.
    [0, 1, 2, 4, 5].into_iter().for_each(|machine| machines.running[machine].as_mut().unwrap().kill());
    [0, 1, 2, 4, 5].into_iter().for_each(|machine| machines.kill(machine));
    [0, 2, 4].into_iter().for_each(|machine| machines.boot(machine));
    let repair = format!("repair --config show/cluster.toml --machine 5 --host {}", machines.hosts[1]);
    wait_until("it asks for the operator's word", || refusal(&repair).contains("--no-disk-is-old"));
    wait_until("it has that", || quayside(&top, &format!("{repair} --no-disk-is-old")).status.success());
    machines.boot(6);
    machines.become_whole();
    plays_on();
    wait_until("history replays, and has the ban", || {
        let calls = quayside(&top, "replay store --calls");
        calls.status.success() && String::from_utf8_lossy(&calls.stdout).contains("ban player 9")
    });
}

#[test]
fn status_and_targets_name_each_spare_and_status_warns_of_one_that_is_dead() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    machines.boot(3);
    let top = machines.top.path().to_owned();
    let said = |command| {
        String::from_utf8(quayside(&top, &format!("{command} --config show/cluster.toml")).stdout).unwrap()
    };
    wait_until("the spare is ready", || said("status").contains("spare        machine 3    ready"));
    let uncovered =
        |status: &str| status.lines().find(|it| it.contains("no spare is left")).unwrap().to_owned();
    let status = said("status");
    assert!(status.contains("WARNING: the spare machine 4 can take over nothing (unreachable"), "{status}");
    assert!(
        uncovered(&status).contains("control-1") && !uncovered(&status).contains("control-2"),
        "{status}"
    );
    machines.kill(3);
    assert!(uncovered(&said("status")).contains("control-2"));
    assert!(said("targets").contains(&format!("{}:12399", machines.hosts[3])));
}

/// A folder where the lock should be stands in for a disk that is full to the last byte.
#[test]
fn a_spare_shuts_out_no_replica_while_another_machine_could_not_note_the_move() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let lock = machines.disk(1).join("moves.lock");
    let _ = fs::remove_file(&lock);
    fs::create_dir(&lock).unwrap();
    machines.boot(3);
    machines.kill(2);
    wait_until("the move is due", || {
        let log = fs::read_to_string(Home(machines.disk(1)).log("control-1")).unwrap();
        log.contains("no spare can take over") || machines.has_said(3, "has moved")
    });
    machines.boot(2);
    wait_until("the old replicas are back", || {
        assert!(!machines.has_said(3, "control-2 has moved"), "the move cannot be finished");
        String::from_utf8_lossy(&quayside(machines.top.path(), "status --config show/cluster.toml").stdout)
            .contains("17 of 17")
    });
}

#[test]
fn an_edit_to_a_repaired_replica_takes_effect() {
    let (_turn, mut machines) = (take_turn(), Machines::start_with(|config, _| config.spares.clear()));
    machines.kill(2);
    machines.replace(2, 3);
    let (part, monitor) = ("control-2".parse().unwrap(), Some(format!("{}:12439", machines.hosts[3])));
    machines.edit(|config| config.parts.get_mut(&part).unwrap().monitor.clone_from(&monitor));
    machines.insist("change");
    assert_eq!(machines.config().parts[&part].monitor, monitor);
    assert!(std::net::TcpStream::connect(monitor.unwrap()).is_ok(), "it listens where it did");

    let lower = format!("{}:10001", machines.hosts[3]);
    machines.edit(|config| config.parts.get_mut(&part).unwrap().inner.clone_from(&lower));
    let said =
        String::from_utf8(quayside(machines.top.path(), "change --config show/cluster.toml").stderr).unwrap();
    assert!(said.contains("only `repair` can move it again"), "{said}");
}

#[test]
fn a_spare_sets_aside_its_folders_of_another_generation() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    machines.boot(3);
    let names = ["control-2", "shard0-2", "archive-2"];
    for name in names {
        let [live, old] = [2, 3].map(|it| Home(machines.disk(it)).disk(name.parse().unwrap()));
        wait_until("it is stamped", || Stamp::lineage_in(&live).is_some());
        let mut lineage = Stamp::lineage_in(&live).unwrap();
        lineage.generation += 1;
        fs::create_dir_all(&old).unwrap();
        Stamp::new(lineage).write(&quayside_host::files::Files::real(), &old).unwrap();
    }
    machines.kill(2);
    machines.see_move(3, 3);
    assert!(names.iter().all(|it| machines.disk(3).join("parts.replaced").join(it).exists()));
    machines.boot(2);
    machines.see_move(2, 3);
    machines.become_whole();
}

#[test]
fn neither_a_spare_nor_repair_switches_off_a_broadcast_that_only_the_archives_files_have() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let place = machines.top.path().join("watch");
    let broadcast = Some(Broadcast { to: place.display().to_string(), ..Broadcast::default() });
    for machine in 0..3 {
        machines.kill(machine);
        let file = Config::load(&machines.disk(machine).join("cluster.toml")).unwrap();
        Config { broadcast: broadcast.clone(), ..file }.save().unwrap();
        machines.boot(machine);
    }
    machines.become_whole();
    let _player = machines.play();
    let folders = || fs::read_dir(place.join("clips")).into_iter().flatten().flatten();
    let clips = || folders().map(|it| fs::read_dir(it.path()).map_or(0, Iterator::count)).sum::<usize>();
    wait_until("it is on", || clips() > 0);
    machines.kill(2);
    let repair = format!("repair --config show/cluster.toml --machine 2 --host {}", machines.hosts[5]);
    wait_until("the line is asked for", || {
        let output = quayside(machines.top.path(), &repair);
        assert!(!output.status.success(), "the bundle lacks the broadcast");
        String::from_utf8_lossy(&output.stderr).contains("put `broadcast = { to = ")
    });
    machines.boot(3);
    machines.see_move(3, 3);
    assert_eq!(Config::load(&machines.disk(3).join("cluster.toml")).unwrap().broadcast, broadcast);
    let before = clips();
    wait_until("it goes on", || clips() > before + 5);
}

#[test]
fn repair_replaces_a_machine_that_has_no_replica() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    machines.kill(2);
    machines.boot(3);
    machines.see_move(3, 3);
    wait_until("the replicas have left the old machine", || {
        machines.insist("repair");
        machines.config().parts_on(MachineId(2)).all(|part| !part.has_disk())
    });
    machines.replace(2, 5);
}

#[test]
fn a_repairs_new_machine_does_not_shut_out_replicas_that_their_groups_need() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let old = machines.config();
    let (operator, replicas) = (Operator::new(old.clone()).unwrap(), || {
        old.parts.keys().filter(|it| matches!(it, Address::Log(..)))
    });
    machines.kill(2);
    machines.insist(&format!("repair --machine 2 --host {}", machines.hosts[5]));
    machines.boot(2);
    wait_until("the old machine is back", || {
        replicas().all(|&it| operator.status(it).is_ok_and(|it| it.ready))
    });
    machines.kill(1);
    machines.boot(5);
    wait_until("the new machine runs", || processes_in(&machines.disk(5)) > 1);
    let (director, mut first) = ("director-0".parse().unwrap(), None);
    wait_until("the show has gone on for five seconds", || {
        let tick = operator.status(director).ok().and_then(|it| it.tick);
        tick.is_some_and(|tick| tick > *first.get_or_insert(tick) + 150)
    });
    machines.boot(1);
    machines.become_whole();
}

#[test]
fn the_show_goes_on_though_a_machine_restarts_just_after_a_repair_has_displaced_running_replicas() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let old = machines.config();
    let operator = Operator::new(old.clone()).unwrap();
    machines.kill(2);
    machines.insist(&format!("repair --machine 2 --host {}", machines.hosts[5]));
    machines.boot(2);
    let (director, mut first) = ("director-0".parse().unwrap(), None);
    let tick = || operator.status(director).ok().and_then(|it| it.tick);
    wait_until("the old machine has been back for five seconds", || {
        let is_back = old.parts.keys().all(|&it| operator.status(it).is_ok_and(|it| it.ready));
        is_back && tick().is_some_and(|tick| tick > *first.get_or_insert(tick) + 150)
    });
    machines.boot(5);
    wait_until("its replicas are displaced", || {
        let moves = fs::read_to_string(machines.disk(0).join("moves.json")).unwrap_or_default();
        moves.contains("control-2") && moves.contains("shard0-2")
    });
    machines.kill(1);
    machines.boot(1);
    let (began, mut first) = (std::time::Instant::now(), None);
    wait_until("the show goes on", || {
        assert!(began.elapsed() < Duration::from_secs(25), "the venue has stopped");
        tick().is_some_and(|tick| tick > *first.get_or_insert(tick) + 60)
    });
}

#[test]
fn a_replica_that_is_being_moved_does_not_start_without_its_supervisor() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    machines.kill(2);
    machines.insist(&format!("repair --machine 2 --host {}", machines.hosts[5]));
    let alone = "run control-2 --config show/machines/5/cluster.toml --data disk-5";
    let (mut command, said) = (process::child(Path::new(PROGRAM)), machines.top.path().join("said"));
    let mut part =
        Child::spawn(command.args(alone.split(' ')).current_dir(machines.top.path()), &said).unwrap();
    wait_until("it has refused", || part.ended().is_some());
    assert!(fs::read_to_string(said).unwrap().contains("start it with `quayside run --machine 5`"));
    assert!(
        !fs::read_to_string(machines.disk(0).join("moves.json")).unwrap_or_default().contains("control-2")
    );
}

#[test]
fn a_part_that_cannot_start_after_a_reboot_does_not_end_its_machines_replicas() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let config = machines.config();
    let sim = config.parts_on(MachineId(2)).find(|it| matches!(it, Address::Sim(_))).unwrap();
    let folder = Home(machines.disk(2)).disk("control-2".parse().unwrap());
    wait_until("the machine has served", || Stamp::lineage_in(&folder).is_some());
    machines.kill(2);
    let squatter = TcpListener::bind(&config.parts[&sim].inner).unwrap();
    machines.boot(2);
    wait_until("it tells of the cause", || machines.has_said(2, "stop whatever has that port"));
    let operator = Operator::new(config.clone()).unwrap();
    wait_until("its replicas are ready", || {
        assert!(machines.running[2].as_mut().unwrap().ended().is_none(), "the whole machine has ended");
        let mut parts = config.parts_on(MachineId(2)).filter(|it| it.has_disk());
        parts.all(|part| operator.status(part).is_ok_and(|it| it.ready))
    });
    drop(squatter);
    machines.become_whole();
}

#[test]
fn a_spare_takes_over_an_archive_and_a_director_whose_machine_has_no_replica() {
    lose_a_machine_with_no_replica(|_| {});
}

#[test]
fn a_spare_takes_over_an_archive_that_keeps_its_own_copy() {
    lose_a_machine_with_no_replica(|config| config.store = DEFAULT_STORE.into());
}

fn lose_a_machine_with_no_replica(edit: impl FnOnce(&mut Config)) {
    let (_turn, names) = (take_turn(), ["director-2", "archive-2"]);
    let mut machines = Machines::start_with(|config, hosts| {
        edit(config);
        let own = Spare { machine: MachineId(5), host: hosts[5].clone(), ..config.spares[0].clone() };
        for part in names.map(|it| it.parse().unwrap()) {
            config.move_to(part, &own).unwrap();
            config.parts.get_mut(&part).unwrap().replaces.clear();
        }
    });
    machines.kill(5);
    machines.boot(3);
    machines.become_whole();
    machines.boot(5);
    for words in names.map(|part| format!("{part} has moved to machine 3.")) {
        wait_until(&words, || machines.has_said(5, &words));
    }
}

#[test]
fn a_world_that_is_restored_after_a_repair_starts_with_the_files_that_its_machines_have() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let top = machines.top.path().to_owned();
    machines.kill(2);
    machines.replace(2, 5);
    wait_until("there is history", || quayside(&top, "replay store").status.success());
    for machine in [0, 1, 5] {
        machines.kill(machine);
        fs::remove_dir_all(machines.disk(machine).join("parts")).unwrap();
        fs::remove_file(machines.disk(machine).join("moves.json")).unwrap();
    }
    succeed(&top, "restore --store store --data show --take-over");
    machines.start_with_the_gathered_folders();
}

#[test]
fn a_world_that_is_restored_with_the_file_from_before_a_takeover_runs_where_that_file_says() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let top = machines.top.path().to_owned();
    machines.kill(2);
    machines.boot(3);
    machines.see_move(3, 3);
    wait_until("the move is known", || {
        fs::read_to_string(machines.disk(0).join("moves.json")).is_ok_and(|it| it.contains("shard0-2"))
    });
    machines.boot(2);
    machines.see_move(2, 3);
    machines.become_whole();
    wait_until("there is history", || quayside(&top, "replay store").status.success());
    for machine in [0, 1, 2, 3] {
        machines.kill(machine);
        fs::remove_dir_all(machines.disk(machine).join("parts")).unwrap();
    }
    succeed(&top, "restore --store store --data show --take-over");
    machines.start_with_the_gathered_folders();
}

#[test]
fn no_machine_that_runs_is_given_up_for_dead_and_none_ends_with_its_terminal() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    machines.running[2].as_ref().unwrap().signal(quayside_operations::launcher::Signal::HUP);
    let repair = format!(
        "repair --config show/cluster.toml --machine 2 --host {} --no-disk-is-old",
        machines.hosts[5]
    );
    let said = String::from_utf8(quayside(machines.top.path(), &repair).stderr).unwrap();
    assert!(said.contains("machine 2 runs"), "{said}");
    machines.become_whole();
    assert_eq!(machines.running[2].as_mut().unwrap().ended(), None);
}

#[test]
fn a_world_that_is_upgraded_after_a_repair_starts_with_the_files_that_its_machines_have() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    machines.kill(2);
    machines.replace(2, 5);
    for machine in [0, 1, 5] {
        machines.kill(machine);
        fs::remove_file(machines.disk(machine).join("moves.json")).unwrap();
    }
    machines.folders().for_each(|(gathered, own)| carry(&own, &gathered));
    succeed(machines.top.path(), "upgrade --data show --take-over --anew");
    machines.start_with_the_gathered_folders();
}

#[test]
fn the_copy_of_history_on_a_spare_can_be_claimed_with_the_spares_own_file() {
    let _turn = take_turn();
    let mut machines = Machines::start_with(|config, _| config.store = DEFAULT_STORE.into());
    machines.kill(2);
    machines.boot(3);
    wait_until("the claim is taken", || {
        quayside(machines.top.path(), "claim --config disk-3/cluster.toml --data disk-3").status.success()
    });
}

#[test]
fn a_part_that_was_moved_and_removed_is_added_again_where_the_file_says() {
    let _turn = take_turn();
    let mut machines = Machines::start_with(|config, _| {
        config.spares.clear();
        config.supervisors.retain(|machine, _| machine.0 < 3);
    });
    let (first, old) = (machines.config(), MachineId(2));
    let part = first.parts_on(old).find(|it| matches!(it, Address::Sim(_))).unwrap();
    machines.kill(2);
    machines.replace(2, 3);
    machines.edit(|config| drop(config.parts.remove(&part)));
    machines.insist("change");

    machines.edit(|config| drop(config.supervisors.insert(old, first.supervisors[&old].clone())));
    machines.insist("keys");
    fs::remove_dir_all(machines.disk(2)).unwrap();
    machines.boot(2);
    machines.edit(|config| drop(config.parts.insert(part, first.parts[&part].clone())));
    machines.insist("change");
    assert_eq!(machines.config().parts[&part], first.parts[&part]);
    machines.become_whole();
    machines.insist("repair");
    assert_eq!(machines.config().parts[&part], first.parts[&part], "a replica still has the old move");
}

#[test]
fn an_expired_copy_of_the_gates_certificate_holds_up_neither_repair_nor_new_keys() {
    let (_turn, mut machines) = (take_turn(), Machines::start());
    let (top, key) = (machines.top.path().to_owned(), rcgen::KeyPair::generate().unwrap());
    let mut params = rcgen::CertificateParams::default();
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    fs::write(top.join("show/keys/public.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(top.join("show/keys/public.key"), key.serialize_pem()).unwrap();

    let output = quayside(&top, "keys --config show/cluster.toml --replace sim-0");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("public.pem expired"), "{said}");
    let key_in = |folder: &str| fs::read(top.join(folder).join("keys/sim-0.pem")).unwrap();
    let MachineId(its) = machines.config().parts[&"sim-0".parse().unwrap()].machine;
    assert!(key_in("show") == key_in(&format!("show/machines/{its}")));
    machines.kill(2);
    machines.insist(&format!("repair --machine 2 --host {}", machines.hosts[5]));
    assert!(top.join("show/machines/5/keys/control-2.pem").exists());
    assert_eq!(quayside(&top, "keys --config show/cluster.toml").status.code(), Some(2));
}
