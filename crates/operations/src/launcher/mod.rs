//! Running parts as child processes of this one.

mod child;
mod cores;
mod supervise;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::thread::sleep;
use std::time::{Duration, Instant};

use quayside_host::config::OWN_POST;
use quayside_host::home::Home;
use quayside_host::launch::FIRST_START;
use quayside_host::{Config, process};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_server::ask::Monitors;
use quayside_server::last_ticks::{LOOK_EVERY, LastTicks, Lookout, confirms};
pub use rustix::process::Signal;

pub use self::child::{Child, Usage};
pub use self::cores::Cores;
pub use self::supervise::{Interrupt, Supervisor, outlive_the_terminal};

const STOP_WITHIN: Duration = Duration::from_secs(3);
/// Ticks stand still meanwhile.
const HANG_UP_WITHIN: Duration = Duration::from_millis(200);

/// Starting hundreds of sim nodes takes a while, and nothing can happen without the other parts.
pub fn sims_last<T>(parts: &mut BTreeMap<Address, T>) -> Vec<(Address, &mut T)> {
    let mut parts = Vec::from_iter(parts.iter_mut().map(|(&part, value)| (part, value)));
    parts.sort_by_key(|(part, _)| matches!(part, Address::Sim(_)));
    parts
}

/// Dropping it kills every part that it started.
pub struct Launcher {
    pub config: Config,
    pub home: Home,
    /// Without them, parts run wherever this thread may.
    pub cores: Option<Cores>,
    /// The parts that are known, and not from any disk, never to have run in their generation.
    pub(crate) never_started: Vec<Address>,
    program: PathBuf,
    /// Added to each part's command line.
    flags: Vec<(&'static str, PathBuf)>,
    running: BTreeMap<Address, Child>,
    /// Parts that have disks are stopped, and none is started.
    is_halted: bool,
    /// No part at all is started, as the files are being replaced.
    is_cleared: bool,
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
            cores: None,
            never_started: Vec::new(),
            program: program.into(),
            flags,
            running: BTreeMap::new(),
            is_halted: false,
            is_cleared: false,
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

    /// Does nothing if it is running, or halted.
    pub fn start(&mut self, part: Address) -> anyhow::Result<()> {
        if !(self.running.contains_key(&part) || self.is_cleared || self.is_halted && part.has_disk()) {
            let mut command = process::child(&self.program);
            command.arg("run").arg(part.to_string());
            command.envs(self.config.parts.get(&part).map(|post| (OWN_POST, &post.inner)));
            let is_first = self.never_started.extract_if(.., |it| *it == part).count() > 0;
            command.env_remove(FIRST_START).envs(is_first.then_some((FIRST_START, "1")));
            for (flag, path) in &self.flags {
                command.arg(flag).arg(path);
            }
            let child = Child::spawn_on(self.cores.as_ref(), &mut command, &self.home.log(part));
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

    /// Returns once they are gone.
    fn kill_all(&mut self) {
        self.running.values().for_each(|child| child.signal(Signal::KILL));
        Vec::from_iter(self.running.keys().copied()).into_iter().for_each(|part| self.kill(part));
    }

    /// Stops the parts that have disks where they are, or lets them go on.
    pub fn set_halted(&mut self, is_halted: bool) {
        self.is_cleared &= is_halted;
        if std::mem::replace(&mut self.is_halted, is_halted) != is_halted {
            let with_disks = self.running.iter().filter(|(part, _)| part.has_disk());
            with_disks
                .for_each(|(_, child)| child.signal(if is_halted { Signal::STOP } else { Signal::CONT }));
        }
    }

    /// The parts that have ended by themselves since the last call. It also keeps all parts' logs within their bound.
    pub fn reap(&mut self) -> Vec<(Address, ExitStatus)> {
        self.running.values().for_each(Child::rotate_log);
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

    /// The first half of a clean stop. It sends `signal` to the gates and directors, gives the replicas and archives notice,
    /// and waits until the store has all that was confirmed. Gives what an operator must know if it has not.
    pub fn store_the_last_ticks(&mut self, signal: Signal) -> Option<String> {
        if self.is_halted || !self.running.keys().any(|part| part.has_disk()) {
            return None;
        }
        let warning = format!(
            "The store may lack the last ticks. The log keeps those in {}, and they are stored once the cluster runs again.",
            self.home.disks().display()
        );
        let Ok(mut lookout) = Monitors::new(&self.config).map(Lookout::for_a_machine) else {
            return Some(warning);
        };
        self.start_dead_archives();
        let (mut fronts, mut others): (Vec<_>, Vec<_>) =
            self.running.iter_mut().partition(|it| confirms(*it.0));
        fronts
            .iter()
            .for_each(|(_, child)| [signal, Signal::CONT].into_iter().for_each(|it| child.signal(it)));
        let (began, mut last_ticks) = (Instant::now(), LastTicks::default());
        loop {
            // Each time, as one that is starting misses it.
            others.iter().filter(|it| it.0.has_disk()).for_each(|(_, child)| child.signal(Signal::URG));
            let has_own = fronts.iter_mut().any(|(_, child)| child.ended().is_none());
            let mut look = lookout.look();
            look.is_confirming |= has_own;
            // One that is starting does not listen yet.
            look.has_no_archive &= !others
                .iter_mut()
                .any(|(part, child)| matches!(part, Address::Archive(_)) && child.ended().is_none());
            match last_ticks.follow(began.elapsed(), look) {
                Some(has_all) => return (!has_all).then_some(warning),
                None => sleep(LOOK_EVERY),
            }
        }
    }

    /// Nothing else can write to the store. One that has been moved to another machine stays dead.
    fn start_dead_archives(&mut self) {
        self.reap();
        let machine_of = |part: &Address| self.config.parts.get(part).map(|it| it.machine);
        let is_here = |archive: &Address| self.running.keys().any(|it| machine_of(it) == machine_of(archive));
        let own = self.config.layout.archives().filter(|it| self.used.contains_key(it) && is_here(it));
        for archive in Vec::from_iter(own) {
            _ = self.start(archive).inspect_err(|error| tracing::warn!("{error:#}"));
        }
    }

    /// Stops every part. None hands its work over, as there is nobody to take it.
    pub fn stop(&mut self) {
        self.stop_by(Signal::INT, STOP_WITHIN);
    }

    /// Kills every part, but gives gates a moment to hang up, so that their players dial again at once. None starts
    /// until the halt is ended.
    pub fn clear(&mut self) {
        self.is_cleared = true;
        for (part, child) in &self.running {
            child.signal(if matches!(part, Address::Gate(_)) { Signal::INT } else { Signal::KILL });
        }
        self.kill_after(HANG_UP_WITHIN);
    }

    fn stop_by(&mut self, signal: Signal, within: Duration) {
        if self.is_halted {
            return self.kill_all();
        }
        for child in self.running.values_mut() {
            child.measure();
            child.signal(signal);
            child.signal(Signal::CONT);
        }
        self.kill_after(within);
    }

    fn kill_after(&mut self, patience: Duration) {
        let deadline = Instant::now() + patience;
        while !self.running.is_empty() && Instant::now() < deadline {
            sleep(Duration::from_millis(10));
            self.reap();
        }
        self.kill_all();
    }
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Ports, Size};

    use super::*;

    #[test]
    #[should_panic(expected = "a gate has read a replica's key")]
    fn a_part_cannot_read_the_keys_of_the_others_on_its_machine() {
        let (top, size) = (tempfile::tempdir().unwrap(), Size::for_this_computer(3, 100));
        let (home, program) = (Home(top.path().into()), top.path().join("reader"));
        let mut config = Config::new(home.config(), size.layout());
        config.place(size, Ports::local()).unwrap();
        quayside_host::keys::make_missing(&config).unwrap();
        // Another process writes it, as a file cannot be run while any child of this one has it open for writing.
        let write = r#"printf '#!/bin/sh\ncat "%s"\n' "$1" >"$0" && chmod +x "$0""#;
        let key = config.keys_folder().join("control-0.pem");
        assert!(
            std::process::Command::new("sh")
                .args(["-c", write])
                .args([&program, &key])
                .status()
                .unwrap()
                .success()
        );

        let (mut launcher, gate) = (Launcher::new(&program, config, home), "gate-0".parse().unwrap());
        launcher.start(gate).unwrap();
        while launcher.reap().is_empty() {
            sleep(Duration::from_millis(10));
        }
        let said = fs::read_to_string(launcher.home.log(gate)).unwrap();
        assert!(!said.contains("PRIVATE KEY"), "a gate has read a replica's key");
    }
}
