//! How this computer's cores spend their time, by the kernel's counts.

use std::fs;

use crate::manifest::Host;

/// In the kernel's ticks, summed over all cores, since the computer started.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CoreTimes {
    cores: usize,
    all: u64,
    computing: u64,
    kernel: u64,
    idle: u64,
    waiting_for_disk: u64,
    stolen: u64,
}

impl CoreTimes {
    /// None where the system does not say.
    pub fn read() -> Option<CoreTimes> {
        CoreTimes::parse(&fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(stat: &str) -> Option<CoreTimes> {
        let mut rows = stat.lines().filter(|line| line.starts_with("cpu"));
        // The columns after these are guests' time, which the first two already hold.
        let counts = rows.next()?.split_whitespace().skip(1).take(8).map(|count| count.parse().ok());
        let counts: [u64; 8] = counts.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let [user, nice, system, idle, waiting_for_disk, interrupts, soft_interrupts, stolen] = counts;
        Some(CoreTimes {
            cores: rows.count(),
            all: counts.iter().sum(),
            computing: user + nice,
            kernel: system + interrupts + soft_interrupts,
            idle: idle + waiting_for_disk,
            waiting_for_disk,
            stolen,
        })
    }

    fn share_since(self, before: CoreTimes, count: fn(CoreTimes) -> u64) -> f64 {
        count(self).saturating_sub(count(before)) as f64 / self.all.saturating_sub(before.all).max(1) as f64
    }
}

/// From readings that were taken a second apart.
pub fn summarise(readings: &[CoreTimes]) -> Option<Host> {
    let &[first, .., last] = readings else { return None };
    let seconds = readings.windows(2).map(|pair| pair[1].share_since(pair[0], |it| it.stolen));
    Some(Host {
        machine: None,
        cores: last.cores,
        computing_share: last.share_since(first, |it| it.computing),
        kernel_share: last.share_since(first, |it| it.kernel),
        idle_share: last.share_since(first, |it| it.idle),
        disk_wait_share: last.share_since(first, |it| it.waiting_for_disk),
        stolen_share: last.share_since(first, |it| it.stolen),
        worst_second_stolen_share: seconds.fold(0.0, f64::max),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_given_for_the_whole_run_and_for_its_worst_second() {
        let rows =
            ["500 0 0 500 0 0 0 900 7 0", "550 10 20 600 10 5 5 900 8 0", "600 10 20 650 10 5 5 1000 9 0"];
        let readings =
            rows.map(|row| CoreTimes::parse(&format!("cpu  {row}\ncpu0 1\ncpu1 1\nintr 4")).unwrap());
        let host = Host {
            machine: None,
            cores: 2,
            computing_share: 0.275,
            kernel_share: 0.075,
            idle_share: 0.4,
            disk_wait_share: 0.025,
            stolen_share: 0.25,
            worst_second_stolen_share: 0.5,
        };
        assert_eq!(summarise(&readings), Some(host));
        assert_eq!((summarise(&readings[..1]), CoreTimes::parse("cpu 1 2 3 4")), (None, None));
    }
}
