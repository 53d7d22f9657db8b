//! One machine's way through a rehearsal: opening, the script with its faults, and the wait for the archive.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use quayside_cluster::Address;
use quayside_cluster::protocol::address::DirectorId;
use quayside_cluster::protocol::finality::CHECKPOINT_EVERY;
use quayside_host::clock::wall_time;
use quayside_operations::launcher::Interrupt;
use quayside_server::Operator;
use quayside_server::api::ApiClient;
use quayside_store::archive::History;
use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};

use super::calls::Caller;
use super::changes::Changer;
use super::growth::GrowthSampler;
use super::host::CoreTimes;
use super::meter::{Meter, Reading};
use super::{BotProcesses, Observer, Stage};
use crate::faults::FaultInjector;
use crate::fleet::{Counters, Phase};
use crate::manifest::Manifest;
use crate::scenario::Scenario;

const CURTAIN: Duration = Duration::from_secs(1);
const CURTAIN_PER_PLAYER: Duration = Duration::from_micros(50);
/// After the script, for the bots' last answers and for writing their record.
const BOTS_END_WITHIN: Duration = Duration::from_secs(120);
const ARCHIVED_WITHIN: Duration = Duration::from_secs(30);
const ROUND: Duration = Duration::from_millis(100);
const MEASURE_EVERY: Duration = Duration::from_secs(1);

/// How long the bots need to read their script and sign their tickets.
pub fn curtain(scenario: &Scenario) -> Duration {
    CURTAIN + CURTAIN_PER_PLAYER * scenario.players()
}

/// Dropping it kills every process that it started.
pub struct RunningShow<'a> {
    scenario: &'a Scenario,
    stage: Stage,
    manifest: Manifest,
    interrupt: Interrupt,
    observer: &'a mut dyn Observer,
}

impl<'a> RunningShow<'a> {
    pub fn new(
        scenario: &'a Scenario,
        stage: Stage,
        observer: &'a mut dyn Observer,
    ) -> anyhow::Result<RunningShow<'a>> {
        let manifest = Manifest { seed: scenario.seed, ..Manifest::default() };
        Ok(RunningShow { scenario, stage, manifest, interrupt: Interrupt::catch()?, observer })
    }

    /// Starts this machine's parts, and waits until each of its gates has heard ticks become final at their proper pace.
    pub fn open(&mut self, deadline: Time) -> anyhow::Result<()> {
        self.stage.ours.clone().into_iter().try_for_each(|part| self.stage.start(part))?;
        loop {
            let (before, since) = (self.stage.watch.heard.clone(), Instant::now());
            self.observer.standing(format!("Opening: {} parts started", self.stage.launcher.running()));
            self.rest(Duration::from_millis(500))?;
            if let Some(&(part, status)) = self.stage.launcher.reap().first() {
                bail!("{part} ended at the start ({status}):\n{}", self.stage.launcher.last_words(part));
            }
            self.stage.follow()?;
            let due = (since.elapsed().as_secs_f64() * TICKS_PER_SECOND as f64) as u64;
            let keeps_pace =
                |(gate, now): (_, &Tick)| before[gate].0 > 0 && now.since(before[gate]).abs_diff(due) <= 2;
            if self.stage.watch.heard.iter().all(keeps_pace) {
                return Ok(());
            }
            let logs = self.stage.launcher.home.logs();
            ensure!(wall_time() < deadline, "ticks do not become final; see {}", logs.display());
        }
    }

    /// Stops the parts when it is over.
    pub fn perform(&mut self, start: Time, mut bot_processes: BotProcesses) -> anyhow::Result<Manifest> {
        self.manifest.start = start;
        let (mut injector, mut meter) = (FaultInjector::new(self.scenario, start), Meter::default());
        let (mut round, mut measure) = (Time::default(), start);
        let mut growth = GrowthSampler::new(self.scenario.duration, &self.stage);
        // Of several machines, one plays the operator.
        let makes_calls = (!self.scenario.calls.is_empty() || self.scenario.rules.is_some())
            && self.stage.ours.contains(&Address::Director(DirectorId(0)));
        let api = makes_calls.then(|| ApiClient::as_operator(&self.stage.launcher.config)).transpose()?;
        if let Some((api, wasm)) = api.as_ref().zip(self.scenario.rules.as_ref()) {
            let code = quayside_rules::admit(wasm)?.code;
            api.forward("PUT", "rules", None, &code)
                .map_err(|error| error.context("cannot load the rules"))?;
        }
        let mut caller = api.map(|api| Caller::new(self.scenario, api, start));
        let mut changer = Changer::if_needed(self.scenario, &mut self.stage, start)?;
        loop {
            let now = wall_time();
            if now >= measure {
                measure = self.measure(now, &mut bot_processes, &mut meter);
                growth.tend(now.since(start), &self.stage);
            }
            if now >= round {
                round = now + ROUND;
                injector.reap(&mut self.stage)?;
                self.tell(now, &mut injector)?;
                caller.iter().flat_map(Caller::take_news).for_each(|news| self.observer.news(news));
                if self.is_over(now, &mut bot_processes) {
                    break;
                }
            }
            let next_call = caller.as_mut().map_or(Time::NEVER, |caller| caller.tend(now));
            let next = injector.tend(&mut self.stage)?.min(next_call);
            let until = next.min(round).min(measure);
            match &mut changer {
                Some(changer) => changer
                    .tend(until, &mut self.stage, &mut self.manifest)
                    .and_then(|()| self.rest(Duration::ZERO))?,
                None => self.rest(until.since(wall_time()))?,
            }
        }
        drop(bot_processes);
        self.manifest.end = wall_time();
        injector.relent(&mut self.stage)?;
        self.let_archive_catch_up(&mut injector)?;
        meter.settle(self.stage.measure(), &mut self.manifest);
        self.manifest.growth = growth.finish();
        injector.settle(&mut self.manifest);
        self.stage.launcher.stop();
        Ok(std::mem::take(&mut self.manifest))
    }

    pub fn into_stage(self) -> Stage {
        self.stage
    }

    /// Says when to measure next.
    fn measure(&mut self, now: Time, bot_processes: &mut BotProcesses, meter: &mut Meter) -> Time {
        let (warm, end) =
            (self.manifest.start + self.scenario.warmup, self.manifest.start + self.scenario.duration);
        let network = self.stage.peers.as_ref().map(|_| Counters::read());
        let reading = Reading {
            at: Instant::now(),
            bots: bot_processes.cpu(),
            parts: self.stage.measure().clone(),
            network,
            core_times: CoreTimes::read(),
        };
        if now >= warm {
            meter.note(reading);
        }
        let edge = [warm, end].into_iter().find(|&edge| edge > now);
        // Equal steps to the edge, as a share of a short last one would be mostly rounding.
        edge.map_or(Time::NEVER, |edge| {
            let left = edge.since(now);
            now + left / (left.div_duration_f64(MEASURE_EVERY).round() as u32).max(1)
        })
    }

    fn tell(&mut self, now: Time, injector: &mut FaultInjector) -> anyhow::Result<()> {
        self.stage.follow()?;
        let played = now.since(self.manifest.start).as_secs_f64();
        for news in injector.take_news().into_iter().chain(self.stage.watch.alarms.drain(..)) {
            self.observer.news(format!("{played:6.1} s  {news}"));
        }
        let (length, tick, parts) =
            (self.scenario.duration.as_secs_f64(), self.stage.last_final(), self.stage.survey(now));
        let bodies: u32 = parts.values().map(|part| part.bodies).sum();
        let (owners, running) = (
            parts.values().filter(|part| part.bodies > 0).count(),
            parts.values().filter(|part| part.is_running).count(),
        );
        let machines = self.stage.peers.as_ref().map(|peers| format!(" on {} machines", peers.in_touch()));
        self.observer.standing(format!(
            "{played:6.1} s  of {length}: tick {tick} is final, {owners} nodes own {bodies} bodies, {running} parts run{}",
            machines.unwrap_or_default()
        ));
        Ok(())
    }

    fn is_over(&mut self, now: Time, bot_processes: &mut BotProcesses) -> bool {
        let end = self.manifest.start + self.scenario.duration;
        let mishap = match bot_processes.has_ended() {
            Ok(true) if now < end => return false,
            Ok(true) => return self.stage.meet(Phase::Played) || now >= end + BOTS_END_WITHIN,
            Ok(false) if now < end + BOTS_END_WITHIN => return false,
            Ok(false) => "the bots did not end".to_owned(),
            Err(name) => format!("{name} failed: {}", self.stage.launcher.last_words(&name)),
        };
        self.observer.news(mishap.clone());
        self.manifest.mishaps.push(mishap);
        true
    }

    fn let_archive_catch_up(&mut self, injector: &mut FaultInjector) -> anyhow::Result<()> {
        // A tick's digest is logged with the next checkpoint, once that has been kept.
        let wanted = self.stage.last_final() + 2 * CHECKPOINT_EVERY;
        let history = History::of(&self.stage.launcher.config)?;
        self.end_idleness();
        let (mut reached, mut deadline) = (Tick::OPENING, Instant::now() + ARCHIVED_WITHIN);
        loop {
            let ours = history.segments()?.last().map_or(Tick::OPENING, |&(last, _)| last);
            let archived = self.stage.peers.as_ref().map_or(ours, |peers| peers.archived(ours));
            if archived >= wanted && self.stage.meet(Phase::Archived) {
                return Ok(());
            }
            // The check takes what the archive lacks for lost, so one that is only slow is waited for.
            if reached < archived.min(wanted) {
                (reached, deadline) = (archived, Instant::now() + ARCHIVED_WITHIN);
            }
            if Instant::now() > deadline {
                self.observer.news(format!("the archive did not reach tick {wanted}"));
                self.stage.meet(Phase::Archived);
                return Ok(());
            }
            self.observer.standing(format!("Waiting for the archive to reach tick {wanted}"));
            self.rest(ROUND)?;
            injector.reap(&mut self.stage)?;
            injector.tend(&mut self.stage)?;
        }
    }

    /// An idle venue stores its ticks only once something happens again, and the check needs them all.
    fn end_idleness(&self) {
        let Ok(operator) = Operator::new(self.stage.launcher.config.clone()) else { return };
        if let Some(cluster_state) =
            operator.cluster_state().ok().filter(|cluster_state| cluster_state.kept.lots.len() <= 1)
        {
            // If this fails the archive is waited for in vain, which is reported.
            _ = operator.set_doors(cluster_state.closed);
        }
    }

    fn rest(&self, span: Duration) -> anyhow::Result<()> {
        sleep(span);
        ensure!(!self.interrupt.has_come(), "interrupted");
        Ok(())
    }
}
