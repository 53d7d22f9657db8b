//! What the faults that now hold add up to for one part, and how a process is brought to that state.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_host::sabotage::Sabotage;
use quayside_host::stalls::Stalls;
use quayside_operations::launcher::Signal;
use quayside_wire::Time;

use crate::run::Stage;
use crate::scenario::Harm;

/// A slow process runs for this long, and is then stopped for nine times as long as it really ran.
const SLOW_RUNS_FOR: Duration = Duration::from_millis(5);
const SLOW_RESTS_TIMES: u32 = 9;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Condition {
    /// It is not to be started.
    pub away: bool,
    pub paused: bool,
    pub slow: bool,
    pub sabotage: Sabotage,
}

impl Condition {
    /// `fellows` are the parts that share the harm as one victim.
    pub fn add(&mut self, harm: Harm, fellows: &[Address]) {
        let sabotage = &mut self.sabotage;
        match harm {
            Harm::Kill | Harm::Wipe | Harm::Rewind | Harm::Drain => self.away = true,
            Harm::Pause => self.paused = true,
            Harm::Slow => self.slow = true,
            Harm::Throttle => sabotage.throttled = true,
            Harm::Skew { micros } => sabotage.skew_us += micros,
            Harm::Stall { thousandths, lengths, only } => sabotage.stalls.push(Stalls {
                share: f64::from(thousandths) / 1000.0,
                lengths,
                thread: only.map(|thread| thread.name().into()),
            }),
            Harm::Delay { by } => sabotage.delay += by,
            Harm::Full => sabotage.disk_full = true,
            Harm::Cut { one_way } => {
                match sabotage.mute {
                    true => sabotage.spared.retain(|part| fellows.contains(part)),
                    false => sabotage.spared = fellows.to_vec(),
                }
                sabotage.mute = true;
                sabotage.deaf |= !one_way;
            }
        }
    }

    pub fn is_out(&self) -> bool {
        self.away || self.paused || self.sabotage.mute
    }
}

/// One part, and what has been done to it.
#[derive(Default)]
pub struct FaultedPart {
    pub condition: Condition,
    /// It was asked to leave, so its end is no death.
    pub leaving: bool,
    pub not_before: Time,
    stopped: bool,
    /// When it was last stopped or let go, and when a slow one is next.
    switched: Time,
    switch_at: Time,
}

impl FaultedPart {
    pub fn suffer(&mut self, part: Address, condition: Condition, stage: &Stage) -> anyhow::Result<()> {
        if condition.sabotage != self.condition.sabotage {
            stage.write_sabotage(part, condition.sabotage.clone())?;
            // A process that has no handler yet would die of the signal, and has yet to read the file anyway.
            if stage.launcher.child(part).is_some_and(|child| child.catches(Signal::USR1)) {
                stage.launcher.signal(part, Signal::USR1);
            }
        }
        if condition.slow && !self.condition.slow {
            (self.switched, self.switch_at) = (Time::NEVER, Time::default());
        }
        self.condition = condition;
        Ok(())
    }

    /// Starts, stops or wakes the process as is due, and says when to be called again.
    pub fn tend(&mut self, part: Address, now: Time, stage: &mut Stage) -> anyhow::Result<Time> {
        if !stage.is_running(part) {
            if self.condition.away || !stage.ours.contains(&part) || now < self.not_before {
                return Ok(Time::NEVER);
            }
            stage.start(part)?;
            (self.stopped, self.leaving) = (false, false);
        }
        let Condition { paused, slow, .. } = self.condition;
        let stopped = paused || slow && self.stopped != (now >= self.switch_at);
        if stopped != self.stopped {
            stage.launcher.signal(part, if stopped { Signal::STOP } else { Signal::CONT });
            let ran = now.since(self.switched).clamp(SLOW_RUNS_FOR, 4 * SLOW_RUNS_FOR);
            self.switch_at = now + if stopped { ran * SLOW_RESTS_TIMES } else { SLOW_RUNS_FOR };
            (self.stopped, self.switched) = (stopped, now);
        }
        Ok(if slow && !paused { self.switch_at } else { Time::NEVER })
    }
}
