//! Running parts as child processes of this one.

mod child;
mod supervise;

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::Address;
pub use rustix::process::Signal;

pub use self::child::{Child, Usage};
pub use self::supervise::{Interrupt, Supervisor};
use crate::files::Files;
use crate::{Config, misuse, process};

const STOP_WITHIN: Duration = Duration::from_secs(3);
/// Those of a launcher that has been killed outlive it for a moment.
const DEAD_PARTS_LET_GO_WITHIN: Duration = Duration::from_secs(3);

/// Starting hundreds of sim nodes takes a while, and nothing can happen without the other parts.
pub fn sims_last<T>(parts: &mut BTreeMap<Address, T>) -> Vec<(Address, &mut T)> {
    let mut parts = Vec::from_iter(parts.iter_mut().map(|(&part, value)| (part, value)));
    parts.sort_by_key(|(part, _)| matches!(part, Address::Sim(_)));
    parts
}

/// Where things are in the folder that `up`, `run` or `rehearse` is given.
#[derive(Clone, Debug)]
pub struct Home(pub PathBuf);

impl Home {
    pub fn config(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// Holds each part's disk.
    pub fn disks(&self) -> PathBuf {
        self.0.join("parts")
    }

    pub fn disk(&self, part: Address) -> PathBuf {
        self.disks().join(part.to_string())
    }

    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }

    pub fn log(&self, process: impl std::fmt::Display) -> PathBuf {
        self.logs().join(format!("{process}.log"))
    }

    /// Makes the folder if need be, and keeps other launchers out of it for as long as the file is open.
    pub fn occupy(&self) -> anyhow::Result<File> {
        let name = self.0.display();
        let lock = Files::real().create_dir_all(&self.logs()).and_then(|()| File::open(&self.0));
        let lock = lock.with_context(|| misuse!("cannot use {name}; name a folder that you can write to"))?;
        lock.try_lock()
            .map_err(|_| misuse!("a cluster is running in {name}; stop it, or name another folder"))?;
        Ok(lock)
    }

    /// A part that was started by itself holds only a lock on its own folder. If it is of an earlier build, one on its log.
    pub fn check_no_part_runs(&self) -> anyhow::Result<()> {
        let folders = Files::real().list(&self.disks()).unwrap_or_default();
        let paths = Vec::from_iter(folders.into_iter().flat_map(|folder| [folder.join("log"), folder]));
        let is_held =
            |path| File::open(path).is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)));
        let patience = Instant::now() + DEAD_PARTS_LET_GO_WITHIN;
        while paths.iter().any(is_held) {
            let name = self.0.display();
            anyhow::ensure!(
                Instant::now() < patience,
                misuse!("a cluster is running in {name}; stop it, or name another folder")
            );
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }
}

/// Dropping it kills every part that it started.
pub struct Launcher {
    pub config: Config,
    pub home: Home,
    program: PathBuf,
    /// Added to each part's command line.
    flags: Vec<(&'static str, PathBuf)>,
    running: BTreeMap<Address, Child>,
    /// By runs that are over.
    used: BTreeMap<Address, Usage>,
}

impl Launcher {
    /// `program` is a `quayside`.
    pub fn new(program: &Path, config: Config, home: Home) -> Launcher {
        let flags = vec![("--config", config.path.clone()), ("--data", home.0.clone())];
        Launcher {
            config,
            home,
            program: program.into(),
            flags,
            running: BTreeMap::new(),
            used: BTreeMap::new(),
        }
    }

    pub fn recording(mut self, folder: Option<PathBuf>) -> Launcher {
        self.flags.extend(folder.map(|folder| ("--record", folder)));
        self
    }

    pub fn sabotaged(mut self, folder: Option<PathBuf>) -> Launcher {
        self.flags.extend(folder.map(|folder| ("--sabotage", folder)));
        self
    }

    /// Does nothing if it is running.
    pub fn start(&mut self, part: Address) -> anyhow::Result<()> {
        if !self.running.contains_key(&part) {
            let mut command = process::child(&self.program);
            command.arg("run").arg(part.to_string());
            for (flag, path) in &self.flags {
                command.arg(flag).arg(path);
            }
            let child = Child::spawn(&mut command, &self.home.log(part));
            self.running.insert(part, child.with_context(|| format!("cannot start {part}"))?);
        }
        Ok(())
    }

    pub fn child(&self, part: Address) -> Option<&Child> {
        self.running.get(&part)
    }

    pub fn running(&self) -> usize {
        self.running.len()
    }

    pub fn signal(&self, part: Address, signal: Signal) {
        self.running.get(&part).inspect(|child| child.signal(signal));
    }

    /// Returns once it is gone.
    pub fn kill(&mut self, part: Address) {
        if let Some(mut child) = self.running.remove(&part) {
            child.kill();
            let used = self.used.entry(part).or_default();
            *used = used.then(child.measure());
        }
    }

    /// The parts that have ended by themselves since the last call.
    pub fn reap(&mut self) -> Vec<(Address, ExitStatus)> {
        let ended = self.running.iter_mut().filter_map(|(&part, child)| Some((part, child.ended()?)));
        let ended: Vec<_> = ended.collect();
        ended.iter().for_each(|&(part, _)| self.kill(part));
        ended
    }

    /// What each part has used, over all of its runs.
    pub fn measure(&mut self) -> BTreeMap<Address, Usage> {
        let mut usage = self.used.clone();
        for (&part, child) in &mut self.running {
            let used = usage.entry(part).or_default();
            *used = used.then(child.measure());
        }
        usage
    }

    /// The end of a part's log, which says why it ended if it knew.
    pub fn last_words(&self, process: impl std::fmt::Display) -> String {
        let log = fs::read_to_string(self.home.log(process)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join("\n")
    }

    /// Stops every part. None hands its work over, as there is nobody to take it.
    pub fn stop(&mut self) {
        self.stop_by(Signal::INT, STOP_WITHIN);
    }

    fn stop_by(&mut self, signal: Signal, within: Duration) {
        for child in self.running.values_mut() {
            child.measure();
            child.signal(signal);
            child.signal(Signal::CONT);
        }
        let deadline = Instant::now() + within;
        while !self.running.is_empty() && Instant::now() < deadline {
            sleep(Duration::from_millis(10));
            self.reap();
        }
        Vec::from_iter(self.running.keys().copied()).into_iter().for_each(|part| self.kill(part));
    }
}
