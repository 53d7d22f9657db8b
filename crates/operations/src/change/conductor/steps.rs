//! The steps of a change, in order.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, anyhow, ensure};
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::keys::certificate;
use quayside_host::process::at_once;
use quayside_host::{Config, bundles, keys};
use quayside_store::archive::Claim;
use quayside_world::Tick;

use super::last_tick::LastTick;
use super::watching::{Directors, roll, until};
use super::{Conductor, PATIENCE, UNDECIDED, history, settle_draft};
use crate::change::carrying::{Carrier, put};
use crate::change::decision::{Outcome, tally};
use crate::change::draft::Draft;
use crate::change::ledger::ask_voters;
use crate::change::line::{Line, Signed};
use crate::change::orders::{Order, SILENCE};
use crate::change::plan::supervisor_of;
use crate::change::{programs, staging};

/// Each is told as it begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Staging,
    Checking,
    Copying,
    Halting,
    Computing,
    Sending,
    Syncing,
    Voting,
    Switching,
    Starting,
    /// Only where there is no switch.
    Restarting(Address),
    GoingBack,
}

/// How far it has got.
#[derive(Default)]
struct Course {
    halted: Option<Instant>,
    opens_after: Option<Tick>,
}

impl Conductor {
    /// Gives for how long ticks stood still. With `only_checks` it goes back before any would.
    pub fn conduct(&self, only_checks: bool, tell: &mut dyn FnMut(Step)) -> anyhow::Result<Option<Duration>> {
        let (draft, new) = (Draft::beside(&self.wish.config), &self.plan.new);
        draft.write(&self.change, new, &self.text, &self.originals, self.wish.new_authority)?;
        let (mut carrier, mut course) = (Carrier::new(&self.lines, &self.plan, PATIENCE)?, Course::default());
        let tls = keys::client_trusting(&[new.keys_folder(), draft.keys()])?;
        let (is_decided, lost) = (AtomicBool::new(false), OnceLock::new());
        // Whether it asks for votes to go, or has all give up. Both at once could leave the outcome to later rounds, in the stop.
        let asks_to_go = OnceLock::new();
        thread::scope(|scope| {
            self.lines
                .values()
                .for_each(|line| _ = scope.spawn(|| self.hold(line, &is_decided, &lost, &asks_to_go)));
            let deciding = SetOnDrop(&is_decided);
            let prepared = self.prepare(only_checks, &mut carrier, &mut course, tell);
            let outcome = if prepared.is_ok() && !only_checks && *asks_to_go.get_or_init(|| true) {
                tell(Step::Voting);
                let vote = |machine| self.lines[machine].ask(&Order::VoteToGo, SILENCE).ok();
                tally(&at_once(self.change.voters.keys(), vote))
            } else {
                Some(Outcome::Back)
            };
            // From here on a machine that has ended the change refuses to hold it, which is no loss.
            let lost = lost.get();
            outcome.inspect(|&it| tell(if it == Outcome::Go { Step::Switching } else { Step::GoingBack }));
            drop(deciding);
            self.lines
                .values()
                .for_each(|line| _ = scope.spawn(move || line.order(&Order::End(outcome), &[], SILENCE)));
            let outcome = outcome.or_else(|| until(PATIENCE, || ask_voters(&self.change, &tls)));
            let outcome = outcome.with_context(|| format!("the change is undecided: {UNDECIDED}"))?;
            if course.halted.is_none() && (lost.is_none() || outcome == Outcome::Go) {
                // No part may be restarted before its machine has the new file, and the next change must find this one over.
                _ = self.order(&self.lines.keys().copied().collect(), Order::End(Some(outcome)), PATIENCE);
            }
            let stop = self.see_through(outcome, &course, tell);
            let why = match prepared {
                Ok(()) if outcome == Outcome::Go || only_checks => return stop,
                Ok(()) => anyhow!("most voters had given it up"),
                Err(error) => error,
            };
            let why = lost.map_or(why, |lost| anyhow!("{lost}"));
            Err(why.context(match stop {
                Ok(None) => "nothing has been changed, and the cluster runs as before".into(),
                Ok(Some(stop)) => format!(
                    "nothing has been changed, and the cluster runs as before, after a stop of {stop:.1?}"
                ),
                Err(error) => format!("nothing has been changed, but {error}"),
            }))
        })
    }

    /// Keeps a machine from giving up, and has all give up if it is needed and has gone before the vote.
    fn hold(
        &self,
        line: &Signed,
        is_decided: &AtomicBool,
        lost: &OnceLock<String>,
        asks_to_go: &OnceLock<bool>,
    ) {
        let is_needed = self.plan.needed().contains(&line.line.machine);
        while !is_decided.load(SeqCst) {
            let order = if asks_to_go.get() == Some(&false) { Order::End(None) } else { Order::Hold };
            if let (Err(error), true) = (line.order(&order, &[], SILENCE), is_needed) {
                lost.get_or_init(|| format!("{error:#}"));
                asks_to_go.get_or_init(|| false);
                // The others go on now. To wait on for this one would be counted as part of the stop.
                if !is_decided.load(SeqCst) {
                    line.line.stop_waiting();
                }
            }
            thread::sleep(SILENCE / 10);
        }
    }

    fn each<'a>(
        &self,
        machines: impl Iterator<Item = &'a MachineId>,
        work: impl Fn(&Signed) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        at_once(machines, |machine| work(&self.lines[machine])).into_iter().collect()
    }

    fn order(&self, machines: &BTreeSet<MachineId>, order: Order, patience: Duration) -> anyhow::Result<()> {
        self.each(machines.iter(), |line| line.order(&order, &[], patience).map(drop))
    }

    /// All that comes before the vote.
    fn prepare(
        &self,
        only_checks: bool,
        carrier: &mut Carrier,
        course: &mut Course,
        tell: &mut dyn FnMut(Step),
    ) -> anyhow::Result<()> {
        let (all, needed) = (self.lines.keys().copied().collect(), self.plan.needed());
        tell(Step::Staging);
        let open = |line: &Signed| {
            let is_needed = needed.contains(&line.line.machine);
            line.order(&Order::Open { change: self.change.clone(), is_needed }, &[], PATIENCE).map(drop)
        };
        // The voters first, or another machine could wait for an outcome of which they know nothing.
        self.each(self.change.voters.keys(), open)?;
        self.each(self.lines.keys(), |line| open(line).and_then(|()| self.stage(line)))?;
        tell(Step::Checking);
        self.order(&all, Order::Check, PATIENCE)?;
        if self.plan.switches {
            tell(Step::Copying);
            self.check_store(&carrier.follow()?)?;
            history::await_stored(&self.old_file(), &self.token)?;
            history::await_whole_copies(&self.old_file(), &self.token, &self.plan.archives_that_leave())?;
            carrier.send_ahead()?;
            self.order(&needed, Order::Sync, PATIENCE)?;
        }
        let mut is_sent = None;
        if only_checks {
            return Ok(());
        } else if self.plan.switches {
            carrier.follow()?;
            // Every tick after the kept checkpoint is stepped again in the stop: here, and then by the archives.
            let directors = Directors::of(&self.old_file(), &self.token)?;
            let is_kept = directors.see_pass("kept_tick", None, PATIENCE);
            ensure!(is_kept, "no checkpoint is being kept; mend what `quayside status` names first");
            let last = LastTick::name(&self.old_file(), &self.token, &directors);
            tell(Step::Halting);
            (course.halted, carrier.patience) = (Some(Instant::now()), self.change.longest_stop);
            is_sent = last.as_ref().and_then(LastTick::await_final);
            self.order(&needed, Order::Halt, carrier.patience)?;
            tell(Step::Computing);
            let voter = self.change.voters.keys().next().expect("there is a control group");
            let builds = [&*self.found[voter].build.commit, &self.wish.build];
            course.opens_after = Some(carrier.finish(last.map(|it| it.tick), builds)?);
            tell(Step::Sending);
            carrier.send()?;
        }
        tell(Step::Syncing);
        self.order(&needed, Order::GetReady, carrier.patience)?;
        thread::sleep(is_sent.map_or(Duration::ZERO, |at| at.saturating_duration_since(Instant::now())));
        Ok(())
    }

    /// With the operator's keys.
    pub(super) fn old_file(&self) -> Config {
        Config { keys: self.plan.new.keys.clone(), ..self.plan.old.clone() }
    }

    fn stage(&self, line: &Signed) -> anyhow::Result<()> {
        let (machine, new) = (line.line.machine, &self.plan.new);
        let (found, folders) = (&self.found[&machine], [Draft::beside(&new.path).keys(), new.keys_folder()]);
        let keys = toml::from_str::<Config>(&found.config)?.keys;
        let text = if keys == new.keys {
            self.text.clone()
        } else {
            toml::to_string(&Config { keys, ..new.clone() })?
        };
        put(line, "cluster.toml".as_ref(), text.as_bytes(), 0, PATIENCE)?;
        let its_own =
            new.machines_and_idle_ones().into_iter().filter(|&it| supervisor_of(new, it) == machine);
        for name in BTreeSet::from_iter(its_own.flat_map(|it| bundles::key_names(new, it, &folders[1]))) {
            match fs::read(folders[0].join(&name)).or_else(|_| fs::read(folders[1].join(&name))) {
                Ok(key) => put(line, &Path::new("keys").join(name), &key, 0, PATIENCE)?,
                // The machine may have its own.
                Err(_) if certificate::is_one_of_its_files(&name) => {}
                Err(error) => return Err(error).with_context(|| format!("cannot read the key {name}")),
            }
        }
        match self.own_home(machine) {
            _ if found.programs.contains(&self.change.program) => Ok(()),
            Some(home) => Ok(programs::install(&home, &self.wish.program, &self.change.program)?),
            None => put(line, staging::PROGRAM.as_ref(), &fs::read(&self.wish.program)?, 0, PATIENCE),
        }
    }

    /// The new generation takes the store over, so it must be the old one's. A trial on a backup would shut production out.
    fn check_store(&self, ours: &Lineage) -> anyhow::Result<()> {
        let machines = BTreeSet::from_iter(self.plan.old.layout.archives().map(|it| self.plan.homes[&it]));
        self.each(machines.iter(), |line| {
            // A generation claims it with its first upload, some seconds after it has opened.
            let is_to_come =
                |claim: &Option<Claim>| claim.as_ref().is_none_or(|it| it.generation < ours.generation);
            let read = || {
                Some(line.ask(&Order::ReadClaim, PATIENCE)).filter(|it| !it.as_ref().is_ok_and(is_to_come))
            };
            match until(PATIENCE, read).transpose()?.flatten() {
                Some(claim) if claim.is_of(ours) => Ok(()),
                Some(claim) => Err(claim.refuse(ours).into()),
                None => Err(anyhow!(
                    "no history reaches the store of machine {}; see `quayside status`",
                    line.line.machine.0
                )),
            }
        })
    }

    /// Brings the operator's files up to date, waits for the show to go on, and tells the machines how long that took.
    fn see_through(
        &self,
        outcome: Outcome,
        course: &Course,
        tell: &mut dyn FnMut(Step),
    ) -> anyhow::Result<Option<Duration>> {
        let (new, goes) = (&self.plan.new, outcome == Outcome::Go);
        let stale = || match goes {
            true => "the cluster has been changed, but not all of your own files; run `change` again",
            false => "its draft cannot be removed",
        };
        if goes {
            Draft::beside(&new.path).adopt(&new.path, &new.keys_folder()).with_context(stale)?;
            tell(Step::Starting);
        }
        let measure = |halted: Instant| {
            let directors = Directors::of(&if goes { new.clone() } else { self.old_file() }, &self.token)?;
            let goes_on = directors.see_pass("tick", course.opens_after.filter(|_| goes), PATIENCE);
            ensure!(goes_on, "no tick has become final since; see `quayside status`");
            let (stop, tls) = (halted.elapsed(), keys::monitor_client(new)?);
            _ = self.each(self.plan.needed().iter(), |Signed { line, .. }| {
                let anew =
                    Signed::open(Line::new(line.machine, &line.address, &tls), &self.token, self.change.id)?;
                anew.order(&Order::Measured(stop), &[], SILENCE).map(drop)
            });
            Ok(stop)
        };
        let stop = course.halted.map(measure).transpose();
        settle_draft(new, outcome).with_context(stale)?;
        if goes && !self.plan.switches {
            roll(&self.plan, |part| tell(Step::Restarting(part))).context(
                "every machine has the new file, but not every part; run `change` again for the rest",
            )?;
        }
        if goes { stop.context("the cluster has been changed") } else { stop }
    }
}

/// So that the threads which wait for it end after a panic too.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
