//! Doing a scenario's faults to real processes, without root.
//!
//! Faults overlap in any way, so none is undone as such. Each part's [`Condition`] is worked out afresh
//! from the faults that hold, and its process is brought to that.
//!
//! On several machines each works out every fault alike, and does to its own processes what falls to them.

mod aim;
mod condition;
mod disk;

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_host::clock::wall_time;
use quayside_operations::launcher::{Signal, sims_last};
use quayside_wire::Time;

use self::aim::Victim;
use self::condition::{Condition, FaultedPart};
use self::disk::Copies;
use crate::manifest::{Death, Manifest, Strike};
use crate::run::Stage;
use crate::scenario::{Harm, Scenario, Target};

const REWIND_BY: Duration = Duration::from_secs(10);
/// A plan goes into tick events that are sealed 200 ms or more before their tick can be final. One that we
/// learn of later than this is let pass, so that a strike is certain to come first.
const PROPOSAL_IS_FRESH: Duration = Duration::from_millis(100);
/// While a fault waits for a handoff, or for a leader to hit.
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// For a process that ended unasked, as a supervisor would.
const RESTART_AFTER: Duration = Duration::from_millis(500);

struct Blow {
    strike: Strike,
    /// While it holds.
    victims: Vec<Victim>,
    copies: Option<Copies>,
    random: fastrand::Rng,
    /// Among those that strike zones, from a start that the seed gives.
    turn: usize,
    has_looked: bool,
}

pub(crate) struct FaultInjector {
    start: Time,
    /// Nothing strikes after this.
    end: Time,
    blows: Vec<Blow>,
    patients: BTreeMap<Address, FaultedPart>,
    deaths: Vec<Death>,
    news: Vec<String>,
}

impl FaultInjector {
    pub fn new(scenario: &Scenario, start: Time) -> FaultInjector {
        let mut random = fastrand::Rng::with_seed(scenario.seed);
        let mut turns = usize::from(scenario.seed as u8)..;
        let blow = |strike: Strike| Blow {
            turn: (strike.fault.target == Target::Zone).then(|| turns.next()).flatten().unwrap_or(0),
            strike,
            victims: Vec::new(),
            copies: None,
            random: random.fork(),
            has_looked: false,
        };
        let blows = Strike::all_due(scenario).into_iter().map(blow).collect();
        let end = start + scenario.duration;
        FaultInjector { start, end, blows, patients: BTreeMap::new(), deaths: Vec::new(), news: Vec::new() }
    }

    /// Does whatever is due, and says when to be called again.
    pub fn tend(&mut self, stage: &mut Stage) -> anyhow::Result<Time> {
        let mut next = Time::NEVER;
        for index in 0..self.blows.len() {
            next = next.min(self.advance(index, stage)?);
        }
        Ok(next.min(self.tend_patients(stage)?))
    }

    /// Takes note of the processes that have ended by themselves.
    pub fn reap(&mut self, stage: &mut Stage) -> anyhow::Result<()> {
        for (part, status) in stage.launcher.reap() {
            stage.bury(part)?;
            let (at, patient) = (wall_time(), self.patients.entry(part).or_default());
            let in_good_order = status.success() || status.signal() == Some(Signal::TERM.as_raw());
            if !(patient.leaving && in_good_order) {
                patient.not_before = at + RESTART_AFTER;
                let last_words = stage.launcher.last_words(part);
                self.news.push(format!("{part} ended unasked ({status}):\n{last_words}"));
                self.deaths.push(Death { part, at, status: status.to_string(), last_words });
            }
        }
        Ok(())
    }

    /// Lifts every fault, for good.
    pub fn relent(&mut self, stage: &mut Stage) -> anyhow::Result<()> {
        self.end = Time::default();
        self.blows.iter_mut().for_each(|blow| blow.victims.clear());
        self.impose(stage)
    }

    pub fn take_news(&mut self) -> Vec<String> {
        std::mem::take(&mut self.news)
    }

    pub fn settle(self, manifest: &mut Manifest) {
        manifest.strikes = self.blows.into_iter().map(|blow| blow.strike).collect();
        manifest.deaths = self.deaths;
    }

    /// Takes one blow as far as is due, and says when its next step is.
    fn advance(&mut self, index: usize, stage: &mut Stage) -> anyhow::Result<Time> {
        let (now, blow) = (wall_time(), &mut self.blows[index]);
        let Strike { fault, due, struck, .. } = blow.strike;
        if let Some(struck) = struck {
            let lifts =
                fault.lasts.filter(|_| !blow.victims.is_empty()).map_or(Time::NEVER, |lasts| struck + lasts);
            return if now < lifts { Ok(lifts) } else { self.lift(index, stage).map(|()| Time::NEVER) };
        }
        let due = self.start + due;
        if now >= self.end {
            return Ok(Time::NEVER);
        }
        if fault.harm == Harm::Rewind && blow.copies.is_none() {
            if now < due - REWIND_BY {
                return Ok(due - REWIND_BY);
            }
            blow.copies = Some(copy_disks(fault.target, index, stage));
        }
        if now < due {
            return Ok(due);
        }
        match self.aim(index, stage)? {
            Some(victims) => self.strike(index, victims, stage).map(|()| now),
            None => Ok(now + LOOK_EVERY),
        }
    }

    fn aim(&mut self, index: usize, stage: &mut Stage) -> anyhow::Result<Option<Vec<Victim>>> {
        let Blow { strike: Strike { fault, due, .. }, random, turn, has_looked, .. } = &mut self.blows[index];
        let (proposal, now, due) = (stage.proposal()?, wall_time(), self.start + *due);
        // Every machine has to look at the same moment, however late it comes to do so.
        let (at, involved) = match proposal {
            _ if !fault.in_handoff => {
                (if std::mem::replace(has_looked, true) { now } else { due }, Vec::new())
            }
            Some((at, involved)) if at >= due.max(now - PROPOSAL_IS_FRESH) => (at, involved),
            _ => return Ok(None),
        };
        let is_out = |part| self.patients.get(&part).is_some_and(|patient| patient.condition.is_out());
        // A copy of the dice, so that the choice does not depend on how often we had to look.
        Ok(aim::choose(
            fault,
            &stage.launcher.config,
            &stage.survey(at),
            &involved,
            is_out,
            (&mut random.clone(), *turn),
        ))
    }

    fn strike(&mut self, index: usize, victims: Vec<Victim>, stage: &mut Stage) -> anyhow::Result<()> {
        let blow = &mut self.blows[index];
        let (harm, parts) = (blow.strike.fault.harm, victims.concat());
        (blow.strike.struck, blow.strike.victims, blow.victims) = (Some(wall_time()), parts.clone(), victims);
        self.news.push(format!("{} {}", harm.name(), names(&parts)));
        match harm {
            Harm::Kill | Harm::Wipe | Harm::Rewind => kill(blow, stage)?,
            Harm::Drain => parts.iter().for_each(|&part| {
                self.patients.entry(part).or_default().leaving = true;
                stage.launcher.signal(part, Signal::TERM);
            }),
            _ => {}
        }
        self.impose(stage)
    }

    fn lift(&mut self, index: usize, stage: &mut Stage) -> anyhow::Result<()> {
        let Blow { strike, victims, .. } = &mut self.blows[index];
        victims.clear();
        strike.undone = Some(wall_time());
        self.news.push(format!("end of {} {}", strike.fault.harm.name(), names(&strike.victims)));
        self.impose(stage)
    }

    fn impose(&mut self, stage: &mut Stage) -> anyhow::Result<()> {
        let mut conditions = BTreeMap::<Address, Condition>::new();
        for blow in &self.blows {
            for victim in &blow.victims {
                victim.iter().for_each(|&part| {
                    conditions.entry(part).or_default().add(blow.strike.fault.harm, victim)
                });
            }
        }
        conditions.keys().for_each(|&part| _ = self.patients.entry(part).or_default());
        for (&part, patient) in &mut self.patients {
            patient.suffer(part, conditions.remove(&part).unwrap_or_default(), stage)?;
        }
        self.tend_patients(stage).map(drop)
    }

    fn tend_patients(&mut self, stage: &mut Stage) -> anyhow::Result<Time> {
        let mut tended = sims_last(&mut self.patients)
            .into_iter()
            .map(|(part, patient)| patient.tend(part, wall_time(), stage));
        tended.try_fold(Time::NEVER, |next, tended| Ok(next.min(tended?)))
    }
}

/// Who will be hit is not known yet, so every disk that may be is copied.
fn copy_disks(target: Target, index: usize, stage: &Stage) -> Copies {
    let may_be_hit = |part: &Address| match part {
        Address::Log(..) => !matches!(target, Target::Sim | Target::Gate | Target::Director),
        _ => part.has_disk() && !target.is_of_one_kind(),
    };
    let disks = stage.ours.iter().copied().filter(may_be_hit).map(|part| stage.launcher.home.disk(part));
    Copies::begin(disks.collect(), stage.sabotage_folder.join(format!("copies-{index}")))
}

fn kill(blow: &mut Blow, stage: &mut Stage) -> anyhow::Result<()> {
    // All at once, as when a machine loses power.
    blow.strike.victims.iter().for_each(|&part| stage.launcher.signal(part, Signal::KILL));
    let mut copies = blow.copies.take();
    for &part in &blow.strike.victims {
        stage.launcher.kill(part);
        stage.bury(part)?;
        let disk = stage.launcher.home.disk(part);
        match &mut copies {
            Some(copies) => copies.put_back(&disk)?,
            None if blow.strike.fault.harm == Harm::Wipe => disk::wipe(&disk)?,
            None => {}
        }
    }
    Ok(())
}

fn names(parts: &[Address]) -> String {
    match parts.len() {
        0..=12 => Vec::from_iter(parts.iter().map(Address::to_string)).join(", "),
        many => format!("{many} processes"),
    }
}
