//! A cluster as `init` lays it out: each machine has an address, a bundle, a disk and a `run --machine` of its own. A crowd plays
//! throughout, and notes every answer.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use quayside_cluster::protocol::address::MachineId;
use quayside_host::home::Home;
use quayside_host::membership::Stamp;
use quayside_host::{Config, process};
use quayside_operations::launcher::Child;
use quayside_server::Operator;
use quayside_wire::PlayerId;
use tempfile::TempDir;

use super::stalls::StallWatch;
use crate::generations::succeed;
use crate::show::{Player, assert_history_holds, await_let_in, last_accepted};
use crate::{PROGRAM, Turn, processes_in, take_turn, wait_until};

const CROWD: u64 = 40;
const FAULTS: &str = "faults.so";

/// One try at a change, with what must still hold if it goes back.
pub struct Attempt {
    pub stalls: StallWatch,
    generation: u32,
    config: Box<Config>,
}

pub struct Deployment {
    pub machines: BTreeMap<u16, Child>,
    players: RefCell<Vec<Player>>,
    over: Arc<AtomicBool>,
    pub top: TempDir,
    _turn: Turn,
}

impl Deployment {
    /// The last machine takes no program from the operator.
    pub fn open(machines: u16, more_options: &str) -> Deployment {
        Deployment::open_in(tempfile::tempdir().unwrap(), machines, more_options)
    }

    /// With `nth_write.c` in its supervisors and commands, which heeds `operator.fault`, `machine-0.fault` and so on.
    pub fn with_faults(machines: u16) -> Deployment {
        let (top, mut compiler) = (tempfile::tempdir().unwrap(), Command::new("cc"));
        compiler.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/nth_write.c"));
        assert!(
            compiler.args(["-shared", "-fPIC", "-o", FAULTS]).current_dir(&top).status().unwrap().success()
        );
        Deployment::open_in(top, machines, "")
    }

    fn open_in(top: TempDir, machines: u16, more_options: &str) -> Deployment {
        let _turn = take_turn();
        fs::create_dir(top.path().join("store")).unwrap();
        let network = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
        let hosts = Vec::from_iter((1..=machines).map(|it| format!("{network}.{it}"))).join(",");
        let sizes = format!("--nodes {machines} --gates 2 --gate-threads 1 --players 100 --first-port 24400");
        succeed(top.path(), format!("init --hosts {hosts} {sizes} --out show {more_options}").trim());
        let (running, players, over) = Default::default();
        let mut it = Deployment { machines: running, players, over, top, _turn };
        (0..machines).for_each(|machine| it.start(machine));
        wait_until("ticks are final", || {
            it.config().gates().all(|(gate, _)| it.operator().status(gate).is_ok_and(|it| it.tick.is_some()))
        });
        *it.players.get_mut() =
            (0..CROWD).map(|player| Player::start(it.config(), PlayerId(player), it.over.clone())).collect();
        await_let_in(it.players.get_mut());
        it.play_on();
        it
    }

    pub fn path(&self, path: &str) -> PathBuf {
        self.top.path().join(path)
    }

    pub fn config(&self) -> Config {
        Config::load(&self.path("show/cluster.toml")).unwrap()
    }

    pub fn operator(&self) -> Operator {
        Operator::new(self.config()).unwrap()
    }

    pub fn home(&self, machine: u16) -> Home {
        Home(self.path(&format!("machine-{machine}/data")))
    }

    pub fn file_of(&self, machine: u16) -> PathBuf {
        self.path(&format!("machine-{machine}/etc/cluster.toml"))
    }

    /// With the command line that it first had, as after a boot.
    pub fn start(&mut self, machine: u16) {
        let (file, log) = (self.file_of(machine), self.path(&format!("machine-{machine}/log")));
        if !file.exists() {
            fs::create_dir(log.parent().unwrap()).unwrap();
            fs::rename(self.path(&format!("show/machines/{machine}")), file.parent().unwrap()).unwrap();
        }
        let mut command = self.child(Path::new(PROGRAM), &format!("machine-{machine}"));
        command
            .args(["run", "--machine", &machine.to_string(), "--config"])
            .arg(file)
            .arg("--data")
            .arg(self.home(machine).0);
        command.args(
            (usize::from(machine) + 1 < self.config().supervisors.len()).then_some("--accept-programs"),
        );
        self.machines.insert(machine, Child::spawn(&mut command, &log).unwrap());
    }

    fn child(&self, program: &Path, whose: &str) -> Command {
        let mut command = process::child(program);
        if self.path(FAULTS).exists() {
            command.env("LD_PRELOAD", self.path(FAULTS));
            command.env("FAULT", self.path(&format!("{whose}.fault")));
            command.env("FAULT_COUNT", self.path(&format!("{whose}.count")));
        }
        command
    }

    pub fn kill(&mut self, machine: u16) {
        drop(self.machines.remove(&machine));
        wait_until("its parts have ended", || processes_in(&self.home(machine).0) == 0);
        // One that is killed in a sync keeps its files and ports until the disk has answered.
        wait_until("they have let go", || self.home(machine).check_no_part_runs().is_ok());
    }

    pub fn command(&self, program: &Path, options: &str) -> Command {
        let mut command = self.child(program, "operator");
        let line = format!("change --config show/cluster.toml --longest-stop-s 60 {options}");
        command.current_dir(self.top.path()).args(line.split_whitespace());
        command
    }

    pub fn begin_attempt(&self) -> Attempt {
        self.await_supervisors();
        Attempt { stalls: StallWatch::start(), generation: self.generation(), config: self.config().into() }
    }

    /// If a stall explains what a change has `said`, checks that it has left no trace and lost nothing, and ends the story.
    pub fn end_if_stalled(&self, attempt: &Attempt, said: &str) {
        if let Some(stall) = attempt.stalls.explain(said) {
            assert_eq!((self.settle(), &self.config()), (attempt.generation, &*attempt.config), "{said}");
            self.close();
            stall.end_the_story();
        }
    }

    pub fn try_change(&self, program: &Path, options: &str) -> (Option<i32>, String) {
        let attempt = self.begin_attempt();
        let Output { status, stdout, stderr } = self.command(program, options).output().unwrap();
        let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
        println!("{said}");
        if status.code() == Some(1) {
            self.end_if_stalled(&attempt, &said);
        }
        (status.code(), said)
    }

    pub fn change(&self, program: &Path, options: &str) -> String {
        let (code, said) = self.try_change(program, options);
        assert_eq!(code, Some(0), "{said}");
        self.play_on();
        said
    }

    /// Two machines are enough to play, so the third may be ending a change, or starting. It listens before it starts its parts.
    pub fn await_supervisors(&self) {
        for &machine in self.machines.keys() {
            wait_until(&format!("machine {machine} has started its parts"), || self.has_started(machine));
        }
    }

    fn has_started(&self, machine: u16) -> bool {
        let parts = Config::load(&self.file_of(machine)).unwrap().parts_on(MachineId(machine)).count();
        !self.home(machine).changes().join("staged").exists() && processes_in(&self.home(machine).0) > parts
    }

    /// A program that is this one, but for its SHA-256.
    pub fn another_program(&self) -> PathBuf {
        let path = self.path("another-quayside");
        // Written by a process of its own. A child of this one, between its fork and its exec, would keep the file busy.
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"cp "$0" "$1" && echo >> "$1""#, PROGRAM]).arg(&path);
        assert!(shell.status().unwrap().success());
        path
    }

    pub fn last_accepted(&self) -> quayside_world::Tick {
        last_accepted(&self.players.borrow())
    }

    pub fn play_on(&self) {
        let players = self.players.borrow();
        let counts = || players.iter().map(|player| player.accepted.load(Relaxed));
        let counted = Vec::from_iter(counts());
        wait_until("everyone has played on", || {
            assert!(!players.iter().any(|it| it.playing.is_finished()), "a player has failed, as told above");
            counts().zip(&counted).all(|(now, then)| now >= then + 10)
        });
    }

    /// Returns once no machine has a change open. All disks must then be of one generation, which this gives.
    pub fn settle(&self) -> u32 {
        let homes = || self.machines.keys().map(|&machine| self.home(machine));
        wait_until("the change has ended", || homes().all(|home| !home.changes().join("staged").exists()));
        self.play_on();
        self.generation()
    }

    fn generation(&self) -> u32 {
        let homes = self.machines.keys().map(|&machine| self.home(machine));
        let disks = homes.filter_map(|home| home.disks().read_dir().ok()).flatten().flatten();
        let generations =
            BTreeSet::from_iter(disks.filter_map(|it| Some(Stamp::lineage_in(&it.path())?.generation)));
        assert_eq!(generations.len(), 1, "{generations:?}");
        generations.into_iter().sum()
    }

    /// The same, where a supervisor may end, and is then started again.
    pub fn settle_restarting_the_dead(&mut self) -> u32 {
        for machine in Vec::from_iter(self.machines.keys().copied()) {
            wait_until("the machine has ended the change", || {
                if self.machines.get_mut(&machine).unwrap().ended().is_some() {
                    self.kill(machine);
                    self.start(machine);
                }
                self.has_started(machine)
            });
        }
        self.settle()
    }

    /// Each player must have kept one body, and history must hold exactly the inputs that they were told were accepted.
    pub fn close(&self) {
        self.play_on();
        self.over.store(true, Relaxed);
        let visits = self.players.take().into_iter().map(|player| player.playing.join().unwrap());
        let told = BTreeMap::from_iter(visits.map(|visit| (visit.body, visit.accepted)));
        let (last, config) = (*told.values().flatten().max().unwrap(), self.config());
        let archive = config.layout.archives().next().unwrap();
        let there = Config::load(&self.file_of(config.parts[&archive].machine.0)).unwrap();
        let history = quayside_store::archive::History::of(&there).unwrap();
        wait_until("it is archived", || {
            let stored = history.segments().unwrap().last().map(|it| it.0);
            stored.is_some_and(|stored| stored > last + 90 && history.holes(stored).unwrap().is_empty())
        });
        assert_history_holds(&there, &told);
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        self.over.store(true, Relaxed);
        if std::thread::panicking() {
            let counts = Vec::from_iter(self.players.get_mut().iter().map(|it| it.accepted.load(Relaxed)));
            eprintln!("Each player's accepted inputs: {counts:?}");
            let story = r#""$0" status --config show/cluster.toml; df -h .; cat /proc/loadavg; tail -n 45 */data/change/ledger.json"#;
            if let Ok(told) = Command::new("sh").args(["-c", story, PROGRAM]).current_dir(&self.top).output()
            {
                eprintln!("{}", String::from_utf8_lossy(&[told.stdout, told.stderr].concat()));
            }
        }
        for &machine in self.machines.keys() {
            crate::tell_logs_on_failure(&self.home(machine), self.path(&format!("machine-{machine}/log")));
        }
    }
}
