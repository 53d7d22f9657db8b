//! Finds the machines that keep losing time, so that lanes leave them for others that have room.
//!
//! The three lanes of a lot do the same work, so one whose report comes later than the first has lost that much on its way: to its
//! host, to its neighbours or to its network. No load of the crowd's shows in that. See `journal/lots-by-time.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::MachineId;
use quayside_cluster::protocol::ids::LotId;
use quayside_wire::{TICK, Time};
use quayside_world::{TICKS_PER_SECOND, Tick};

/// A machine's delay is the median of the means of three such periods. So one stall, however long, is no slowness.
const PERIOD: Duration = Duration::from_secs(1);
/// It is slow if that is this much more than twice the median machine's.
const MARGIN: Duration = Duration::from_millis(2);
/// It stays so for this long. A host takes time only from a machine that has work, so one that has been emptied always seems well.
const REMEMBERED: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SlowMachines {
    /// When the first report of each lot came, in the last second's ticks.
    firsts: BTreeMap<(Tick, LotId), Time>,
    machines: BTreeMap<MachineId, Machine>,
    period_ends: Time,
}

#[derive(Default)]
struct Machine {
    /// The sum and the number of its reports' delays in this period.
    delays: (Duration, u32),
    /// Of the last periods in which it had lanes, the newest first.
    means: [Duration; 3],
    slow_until: Time,
    /// Its longest since it became slow. The last, from while it was being emptied, says little.
    worst: Duration,
}

impl SlowMachines {
    /// A report from a lane that has caught up.
    pub fn hear(&mut self, now: Time, machine: MachineId, lot: LotId, tick: Tick, last_final: Tick) {
        if tick > last_final {
            self.firsts.entry((tick, lot)).or_insert(now);
        }
        if let Some(&first) = self.firsts.get(&(tick, lot)) {
            let (sum, count) = &mut self.machines.entry(machine).or_default().delays;
            (*sum, *count) = (*sum + now.since(first).min(TICK), *count + 1);
        }
    }

    /// Of the sim nodes' `machines`, fewer than half are slow at a time: the rest would only become so with all of the work.
    pub fn review(&mut self, now: Time, last_final: Tick, machines: impl FnOnce() -> usize) {
        if now < self.period_ends {
            return;
        }
        self.period_ends = now + PERIOD;
        self.firsts = self.firsts.split_off(&(last_final - TICKS_PER_SECOND, LotId(0)));
        let mut at_work = Vec::new();
        for (&id, machine) in &mut self.machines {
            if let (sum, count @ 1..) = std::mem::take(&mut machine.delays) {
                machine.means = [sum / count, machine.means[0], machine.means[1]];
                at_work.push((machine.delay(), id));
            }
        }
        at_work.sort_unstable();
        let Some(&(median, _)) = at_work.get(at_work.len().saturating_sub(1) / 2) else { return };
        let is_late = |id| at_work.iter().any(|&(delay, it)| it == id && delay > 2 * median + MARGIN);
        let mut slow =
            Vec::from_iter(self.machines.iter_mut().filter(|(id, it)| now < it.slow_until || is_late(**id)));
        // One that is let off is filled again. So it gives way only to another that is twice as late.
        slow.sort_by_key(|(_, it)| Reverse(if now < it.slow_until { 2 * it.worst } else { it.delay() }));
        let most = machines().saturating_sub(1) / 2;
        for (nth, (&id, machine)) in slow.into_iter().enumerate() {
            if nth >= most {
                machine.slow_until = now;
            } else if is_late(id) {
                machine.worst = machine.delay().max(machine.worst * u32::from(now < machine.slow_until));
                machine.slow_until = now + REMEMBERED;
            }
        }
    }

    pub fn is_slow(&self, now: Time, machine: MachineId) -> bool {
        self.machines.get(&machine).is_some_and(|machine| now < machine.slow_until)
    }
}

impl Machine {
    fn delay(&self) -> Duration {
        let mut means = self.means;
        means.sort_unstable();
        means[1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Those of six machines that are slow after ten seconds. Each has a lane of one lot, whose report of a tick takes so many ms.
    fn slow_ones(delay_ms: impl Fn(u16, u64) -> u64) -> Vec<u16> {
        let (mut machines, mut now) = (SlowMachines::default(), Time(1 << 40));
        for tick in 1..=300 {
            let mut reports = Vec::from_iter((0..6).map(|machine| (delay_ms(machine, tick), machine)));
            reports.sort_unstable();
            now = now + TICK;
            for (ms, machine) in reports {
                let at = now + Duration::from_millis(ms);
                machines.hear(at, MachineId(machine), LotId(0), Tick(tick), Tick(tick - 1));
            }
            machines.review(now, Tick(tick), || 6);
        }
        (0..6).filter(|&machine| machines.is_slow(now, MachineId(machine))).collect()
    }

    #[test]
    fn a_machine_whose_reports_keep_coming_last_is_slow() {
        assert_eq!(slow_ones(|machine, tick| if machine == 4 { tick % 2 * 15 } else { tick % 3 }), [4]);
    }

    #[test]
    fn one_long_stall_makes_no_machine_slow() {
        let is_stalled = |machine, tick| machine == 4 && (100..110).contains(&tick);
        assert_eq!(slow_ones(|machine, tick| if is_stalled(machine, tick) { 300 } else { 0 }), [0; 0]);
    }

    #[test]
    fn no_machine_is_slow_if_all_lose_time_alike() {
        assert_eq!(slow_ones(|machine, tick| (tick + u64::from(machine)) % 6 * 5), [0; 0]);
    }

    #[test]
    fn of_too_many_slow_machines_one_gives_way_only_to_another_that_is_far_worse() {
        let in_turn = |third_ms| {
            slow_ones(|machine, tick| {
                if tick / 100 == u64::from(machine) { [10, 12, third_ms, 0][tick as usize / 100] } else { 0 }
            })
        };
        assert_eq!([15, 30].map(in_turn), [[0, 1], [1, 2]]);
    }
}
