//! Playing a scenario against a cluster of real processes on this computer, and keeping the record.

mod clearing;
mod meter;
mod stage;
mod troupe;
mod watch;

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use quayside_cluster::finality::CHECKPOINT_EVERY;
use quayside_server::archive::History;
use quayside_server::config::{Ports, Size};
use quayside_server::launcher::Interrupt;
use quayside_server::recorder::wall_time;
use quayside_server::{Config, keys};
use quayside_wire::Time;
use quayside_world::TICKS_PER_SECOND;

use self::meter::{Meter, Reading};
pub(crate) use self::stage::Stage;
use self::troupe::Troupe;
pub(crate) use self::watch::Watch;
use crate::faults::Saboteur;
use crate::manifest::{Manifest, RunFolder};
use crate::scenario::Scenario;

const OPEN_WITHIN: Duration = Duration::from_secs(60);
/// For the bots to read their script and sign their tickets.
const CURTAIN: Duration = Duration::from_secs(1);
const CURTAIN_PER_PLAYER: Duration = Duration::from_micros(50);
/// After the script, for the bots' last answers and for writing their record.
const BOTS_END_WITHIN: Duration = Duration::from_secs(120);
const ARCHIVED_WITHIN: Duration = Duration::from_secs(30);
const ROUND: Duration = Duration::from_millis(100);
const MEASURE_EVERY: Duration = Duration::from_secs(1);

/// Whoever is shown how a rehearsal goes.
pub trait Onlooker {
    /// How things stand. It replaces what stood before.
    fn standing(&mut self, line: String);
    fn news(&mut self, line: String);
}

pub struct Rehearsal {
    /// The `quayside` that parts and bots are run with.
    pub program: PathBuf,
    pub folder: RunFolder,
    pub scenario: Scenario,
    pub size: Size,
    pub players_per_connection: u32,
}

impl Rehearsal {
    /// Leaves everything that the check needs in the folder, and no process behind. `source` is the
    /// scenario's file.
    pub fn play(&self, source: &Path, onlooker: &mut dyn Onlooker) -> anyhow::Result<Manifest> {
        let script = fs::read(source)?;
        let _lock = self.folder.home().occupy()?;
        let stage = Stage::new(&self.program, self.prepare(&script)?, &self.folder)?;
        let manifest = Manifest {
            seed: self.scenario.seed,
            players_per_connection: self.players_per_connection,
            ..Manifest::default()
        };
        let mut show = Show { rehearsal: self, stage, manifest, interrupt: Interrupt::catch()?, onlooker };
        show.open()?;
        show.perform()?;
        show.stage.launcher.stop();
        self.folder.save(&show.manifest)?;
        Ok(show.manifest)
    }

    fn prepare(&self, script: &[u8]) -> anyhow::Result<Config> {
        clearing::make_ready(&self.folder, script)?;
        let mut config = Config::new(self.folder.home().config(), self.size.layout());
        (config.venue, config.capacity) = (self.scenario.venue.clone(), self.scenario.capacity);
        config.place(self.size, Ports::local())?;
        config.save()?;
        keys::make_missing(&config)?;
        Ok(config)
    }
}

struct Show<'a> {
    rehearsal: &'a Rehearsal,
    stage: Stage,
    manifest: Manifest,
    interrupt: Interrupt,
    onlooker: &'a mut dyn Onlooker,
}

impl Show<'_> {
    /// Starts every part, and waits until each gate has heard ticks become final at their proper pace.
    fn open(&mut self) -> anyhow::Result<()> {
        self.stage.parts().try_for_each(|part| self.stage.launcher.start(part))?;
        let deadline = Instant::now() + OPEN_WITHIN;
        loop {
            let (before, since) = (self.stage.watch.heard.clone(), Instant::now());
            self.onlooker.standing(format!("Opening: {} parts started", self.stage.launcher.running()));
            self.rest(Duration::from_millis(500))?;
            if let Some(&(part, status)) = self.stage.launcher.reap().first() {
                bail!("{part} ended at the start ({status}):\n{}", self.stage.launcher.last_words(part));
            }
            self.stage.watch.follow(|_| true)?;
            let due = (since.elapsed().as_secs_f64() * TICKS_PER_SECOND as f64) as u64;
            let keeps_pace = |(gate, now): (_, &quayside_world::Tick)| {
                before[gate].0 > 0 && now.since(before[gate]).abs_diff(due) <= 2
            };
            if self.stage.watch.heard.iter().all(keeps_pace) {
                return Ok(());
            }
            let logs = self.stage.launcher.home.logs();
            ensure!(Instant::now() < deadline, "ticks do not become final; see {}", logs.display());
        }
    }

    fn perform(&mut self) -> anyhow::Result<()> {
        let scenario = &self.rehearsal.scenario;
        self.manifest.start = wall_time() + CURTAIN + CURTAIN_PER_PLAYER * scenario.players();
        let mut troupe = Troupe::start(self.rehearsal, self.manifest.start)?;
        let mut saboteur = Saboteur::new(scenario, self.manifest.start);
        let mut meter = Meter::default();
        let (mut round, mut measure) = (Time::default(), self.manifest.start);
        loop {
            let now = wall_time();
            if now >= measure {
                measure = self.measure(now, &mut troupe, &mut meter);
            }
            if now >= round {
                round = now + ROUND;
                saboteur.reap(&mut self.stage)?;
                self.tell(now, &mut saboteur)?;
                if self.is_over(now, &mut troupe) {
                    break;
                }
            }
            let next = saboteur.tend(&mut self.stage)?;
            self.rest(next.min(round).min(measure).since(wall_time()))?;
        }
        drop(troupe);
        self.manifest.end = wall_time();
        saboteur.relent(&mut self.stage)?;
        self.let_archive_catch_up(&mut saboteur)?;
        meter.settle(self.stage.measure(), &mut self.manifest);
        saboteur.settle(&mut self.manifest);
        Ok(())
    }

    /// Says when to measure next.
    fn measure(&mut self, now: Time, troupe: &mut Troupe, meter: &mut Meter) -> Time {
        let scenario = &self.rehearsal.scenario;
        let (warm, end) = (self.manifest.start + scenario.warmup, self.manifest.start + scenario.duration);
        let reading = Reading { at: Instant::now(), bots: troupe.cpu(), parts: self.stage.measure().clone() };
        if now >= warm {
            meter.note(reading);
        }
        let edge = [warm, end].into_iter().find(|&edge| edge > now);
        edge.map_or(Time::NEVER, |edge| edge.min(now + MEASURE_EVERY))
    }

    fn tell(&mut self, now: Time, saboteur: &mut Saboteur) -> anyhow::Result<()> {
        let watch = &mut self.stage.watch;
        watch.follow(|_| true)?;
        let played = now.since(self.manifest.start).as_secs_f64();
        for news in saboteur.take_news().into_iter().chain(watch.alarms.drain(..)) {
            self.onlooker.news(format!("{played:6.1} s  {news}"));
        }
        let (length, tick) = (self.rehearsal.scenario.duration.as_secs_f64(), watch.last_final());
        let (owners, running) = (watch.owners(now), self.stage.launcher.running());
        self.onlooker.standing(format!(
            "{played:6.1} s  of {length}: tick {tick} is final, {owners} nodes own bodies, {running} parts run"
        ));
        Ok(())
    }

    fn is_over(&mut self, now: Time, troupe: &mut Troupe) -> bool {
        let end = self.manifest.start + self.rehearsal.scenario.duration;
        let mishap = match troupe.has_ended() {
            Ok(true) => return now >= end,
            Ok(false) if now < end + BOTS_END_WITHIN => return false,
            Ok(false) => "the bots did not end".to_owned(),
            Err(name) => format!("{name} failed: {}", self.stage.launcher.last_words(&name)),
        };
        self.onlooker.news(mishap.clone());
        self.manifest.mishaps.push(mishap);
        true
    }

    fn let_archive_catch_up(&mut self, saboteur: &mut Saboteur) -> anyhow::Result<()> {
        // A tick's digest is logged with the next checkpoint, once that has been kept.
        let wanted = self.stage.watch.last_final() + 2 * CHECKPOINT_EVERY;
        let config = &self.stage.launcher.config;
        let history = History::in_folder(&config.beside(&config.store))?;
        let deadline = Instant::now() + ARCHIVED_WITHIN;
        while history.segments()?.last().is_none_or(|&(last, _)| last < wanted) {
            if Instant::now() > deadline {
                self.onlooker.news(format!("the archive did not reach tick {wanted}"));
                break;
            }
            self.onlooker.standing(format!("Waiting for the archive to reach tick {wanted}"));
            self.rest(ROUND)?;
            saboteur.reap(&mut self.stage)?;
            saboteur.tend(&mut self.stage)?;
        }
        Ok(())
    }

    fn rest(&self, span: Duration) -> anyhow::Result<()> {
        sleep(span);
        ensure!(!self.interrupt.has_come(), "interrupted");
        Ok(())
    }
}
