//! A supervisor's part in a change.

mod desk;
mod outdated;
mod readiness;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, ensure};
use quayside_cluster::protocol::address::MachineId;
use quayside_host::Config;
use quayside_host::clock::wall_time;
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::process::THIS_PROGRAM;

use self::desk::{Desk, HaltRequest};
pub use self::readiness::{ask_spares, has_a_supervisor_running};
use super::decision::Outcome;
use super::draft::Draft;
use super::ledger::{Entry, Ledger};
use super::orders::SILENCE;
use super::programs::sha256;
use super::staging::{Staging, unless_absent};
use crate::launcher::{Launcher, Supervisor};

/// In the environment of a supervisor that has started again for a switch.
pub const SWITCHED: &str = "QUAYSIDE_SWITCHED";
/// Likewise. It is `true` if that supervisor knows that the new disks have never run.
const DISKS_ARE_NEW: &str = "QUAYSIDE_DISKS_ARE_NEW";

/// While the disk refuses a change that has been decided.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What a supervisor must do next.
pub enum Turn {
    CarryOn,
    /// The launcher has a new file. Start and end parts to match it.
    Refiled,
    /// Every part has been killed, and the next generation's files are in place. Start them with this program.
    Switched(PathBuf),
}

pub struct Agent {
    desk: Arc<Desk>,
    /// Anything on it ends a rest.
    wakings: Receiver<Option<HaltRequest>>,
    halt: Option<HaltRequest>,
    /// Of the last switch. One that has started since the vote cannot tell: its whole folder may be a backup from that moment.
    disks_are_new: bool,
    /// When the open change could last not be carried out.
    failed: Option<Instant>,
}

impl Agent {
    /// Comes first, before the cluster's file is read for good. It finishes a change whose outcome is known, and gives the
    /// program to become, if this one has been superseded.
    pub fn recover(home: &Home, config: &Path) -> anyhow::Result<Option<PathBuf>> {
        let (mut ledger, staging) = (Ledger::load(home)?, Staging::of(home));
        warn_if_left(staging.sweep_beside());
        while drop_if_overtaken(&mut ledger, home, config).inspect_err(warn_of_delay).is_err() {
            thread::sleep(TRY_AGAIN_AFTER);
        }
        match &ledger.open {
            Some(open) if open.ballot.outcome.is_some() => {
                let switches = open.change.switches && open.ballot.outcome == Some(Outcome::Go);
                // Without a switch the parts can run by either file, and [`Agent::tend`] goes on trying.
                while carry_out(&mut ledger, home, config).inspect_err(warn_of_delay).is_err() && switches {
                    thread::sleep(TRY_AGAIN_AFTER);
                }
            }
            Some(_) => {}
            // The folder is made before the ledger opens a change, and removed after it has closed it.
            None => warn_if_left(staging.discard()),
        }
        let Some(program) =
            ledger.program.filter(|it| std::env::current_exe().ok() != it.canonicalize().ok())
        else {
            return Ok(None);
        };
        Ok(ledger.superseded.contains_key(&sha256(THIS_PROGRAM.as_ref())?).then_some(program))
    }

    /// Takes orders from now on, for the parts of one machine, or with none for all. Call it before any part is started.
    pub fn start(
        launcher: &mut Launcher,
        machine: Option<MachineId>,
        build: &str,
        accepts_programs: bool,
    ) -> anyhow::Result<Agent> {
        let (wake, wakings) = mpsc::channel();
        let desk = Desk::open(launcher, machine, build, accepts_programs, wake)?;
        // A power cut may have taken the marker.
        if desk.ledger().open.as_ref().is_some_and(|it| it.halted.is_some()) {
            // Either way this supervisor starts no part that has a disk.
            _ = mark_halt(&launcher.home)
                .inspect_err(|error| tracing::warn!("cannot mark the halt: {error}"));
            launcher.set_halted(true);
        } else {
            unless_absent(Files::real().remove(&launcher.home.halt_marker()))?;
        }
        if std::env::var_os(DISKS_ARE_NEW).is_some_and(|it| it == "true") {
            launcher.never_started = desk.parts();
        }
        Ok(Agent { desk, wakings, halt: None, disks_are_new: false, failed: None })
    }

    /// For the program that this process becomes after a switch. It finds `note` under [`SWITCHED`].
    pub fn environment(&self, note: &str) -> [(&'static str, String); 2] {
        [(SWITCHED, note.into()), (DISKS_ARE_NEW, self.disks_are_new.to_string())]
    }

    pub fn is_changing(&self) -> bool {
        self.desk.ledger().open.is_some()
    }

    /// Sleeps, but not past the moment at which [`Agent::tend`] has something to do.
    pub fn rest(&mut self, span: Duration) {
        self.halt = self.halt.take().or_else(|| self.wakings.recv_timeout(span).ok().flatten());
    }

    /// Rests, and does what is due. After a switch it gives the program that this process is to become.
    pub fn attend(&mut self, supervisor: &mut Supervisor, span: Duration) -> anyhow::Result<Option<PathBuf>> {
        self.forget_the_restarted(&supervisor.launcher);
        self.rest(span);
        if self.is_changing() || std::env::var_os(SWITCHED).is_some() {
            supervisor.carry_on_regardless();
        }
        match self.tend(&mut supervisor.launcher)? {
            Turn::CarryOn => {}
            Turn::Refiled => supervisor.keep_only(&self.desk.parts().into_iter().collect()),
            Turn::Switched(program) => return Ok(Some(program)),
        }
        Ok(None)
    }

    fn forget_the_restarted(&self, launcher: &Launcher) {
        self.desk.outdated().forget_the_restarted(|part| Some(launcher.child(part)?.started));
    }

    /// A change that the disk refuses stays open, and is tried again. Meanwhile the parts run on, unless it is a switch.
    pub fn tend(&mut self, launcher: &mut Launcher) -> anyhow::Result<Turn> {
        self.desk.follow_moves(&launcher.config);
        if let Some(HaltRequest { opened, done }) = self.halt.take() {
            _ = done.send(self.halt(launcher, opened));
        }
        let decided = |it: &Entry| Some((it.ballot.outcome?, it.change.switches));
        let Some(decided) = self.desk.ledger().open.as_ref().and_then(decided) else {
            return Ok(Turn::CarryOn);
        };
        if self.failed.is_some_and(|then| then.elapsed() < TRY_AGAIN_AFTER) {
            return Ok(Turn::CarryOn);
        } else if decided == (Outcome::Go, true) {
            launcher.clear();
            self.disks_are_new = self.desk.has_got_ready();
        }
        let (home, path) = (launcher.home.clone(), launcher.config.path.clone());
        let closed = self.desk.close(|ledger| {
            carry_out(ledger, &home, &path)?;
            // After a switch it may be a file that only the new program can read.
            if let (Outcome::Go, Ok(config)) =
                (decided.0, Config::load(&path).and_then(|it| it.at_home(&home.0)))
            {
                self.desk.outdated().note(Instant::now(), &launcher.config, &config);
                launcher.config = config;
                self.forget_the_restarted(launcher);
            }
            Ok((launcher.config.clone(), ledger.program.clone()))
        });
        self.failed = closed.as_ref().inspect_err(|error| warn_of_delay(error)).err().map(|_| Instant::now());
        let Ok(program) = closed else { return Ok(Turn::CarryOn) };
        launcher.set_halted(false);
        if decided == (Outcome::Go, true) {
            launcher.never_started = if self.disks_are_new { self.desk.parts() } else { Vec::new() };
        }
        Ok(match decided {
            (Outcome::Back, _) => Turn::CarryOn,
            (Outcome::Go, false) => Turn::Refiled,
            (Outcome::Go, true) => Turn::Switched(program.context("no program was checked")?),
        })
    }

    /// A part that has started lately may be about to find its folder taken, by a process that would then run on.
    fn halt(&self, launcher: &mut Launcher, opened: Instant) -> anyhow::Result<()> {
        ensure!(self.is_changing(), "it has given the change up");
        mark_halt(&launcher.home)?;
        launcher.set_halted(true);
        let deadline = Instant::now() + SILENCE;
        for part in self.desk.parts().into_iter().filter(|part| part.has_disk()) {
            let child = launcher.child(part).filter(|child| child.started < opened);
            let child =
                child.with_context(|| format!("{part} has not been running since the change began"))?;
            while !child.is_stopped() {
                ensure!(Instant::now() < deadline, "{part} has ended, or hangs on its disk");
                thread::sleep(Duration::from_micros(200));
            }
        }
        Ok(())
    }
}

/// A change has nothing to say of a later generation than its own, whose file or folders have been carried here since.
fn drop_if_overtaken(ledger: &mut Ledger, home: &Home, config: &Path) -> anyhow::Result<()> {
    let is_overtaken = |open: &&Entry| {
        Config::load(config).and_then(|it| it.at_home(&home.0)).is_ok_and(|it| it.epoch > open.change.epoch)
    };
    if let Some(Entry { change, .. }) = ledger.open.as_ref().filter(is_overtaken) {
        tracing::warn!(
            "this machine now has a later generation, so it drops an unfinished change: {}",
            change.what
        );
        ledger.amend(home, |it| it.open = None)?;
    }
    Ok(())
}

fn mark_halt(home: &Home) -> io::Result<()> {
    Files::real().write_from(&home.halt_marker(), 0, &[])
}

fn warn_of_delay(error: &anyhow::Error) {
    tracing::warn!("a change cannot be ended until this machine's disk takes it: {error:#}");
}

/// Does to the files what the open change's outcome says. After a crash it is simply done again.
fn carry_out(ledger: &mut Ledger, home: &Home, config: &Path) -> anyhow::Result<()> {
    let (mut entry, staging) = (ledger.open.clone().expect("a change is open"), Staging::of(home));
    let goes = entry.ballot.outcome == Some(Outcome::Go);
    if goes {
        // By the file that is about to be replaced. One that cannot be read is a later program's, so this has been done.
        if let Ok(old) = Config::load(config) {
            old.forget_moves_of_the_removed(&home.0).context("cannot bring moves.json up to date")?;
        }
        // With `up` these are the operator's own keys, and must not be left with half of a new authority.
        let draft = Draft::beside(config);
        if draft.change().is_some_and(|it| it.id == entry.change.id) {
            unless_absent(draft.adopt(config, &entry.keys).map(drop))?;
        }
        staging.put_in_place(home, config, &entry.keys).context("cannot put the new files in place")?;
    }
    unless_absent(Files::real().remove(&home.halt_marker()))?;
    entry.stop = entry.halted.map(|halted| wall_time().since(halted));
    let close = |ledger: &mut Ledger| {
        if let Some((new, hash, old)) = entry.programs.clone().filter(|_| goes && entry.change.switches) {
            ledger.superseded.insert(hash, old);
            ledger.superseded.remove(&entry.change.program);
            ledger.program = Some(new);
        }
        ledger.open = None;
        ledger.ended.push(entry.clone());
    };
    match ledger.amend(home, close) {
        // A full disk must not keep the old cluster halted. A restart would come to the same outcome.
        Err(_) if !goes => close(ledger),
        amended => amended?,
    }
    warn_if_left(staging.discard());
    Ok(())
}

/// What a change has left behind is no reason to end a machine's parts.
fn warn_if_left(removal: io::Result<()>) {
    match unless_absent(removal) {
        // A --data that is no folder is refused later, in better words.
        Err(error) if error.kind() != io::ErrorKind::NotADirectory => {
            tracing::warn!("cannot remove what a change has left behind: {error}")
        }
        _ => {}
    }
}
