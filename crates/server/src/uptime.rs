//! How long this process has run, by a clock that nobody steers.
//!
//! A time daemon puts a wrong wall clock right by changing its rate, by as much as a twelfth. On Linux [`Instant`] changes its
//! rate with it, and the venue's clock would be out by many times what a seal allows before it is next corrected.
//!
//! Time for which the machine was suspended counts, or a lease would outlast it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Two readings that are further apart than this were interrupted.
const AT_ONCE: Duration = Duration::from_micros(50);

pub struct Uptime {
    started: Duration,
}

impl Uptime {
    pub fn start() -> Uptime {
        Uptime { started: unsteered() }
    }

    pub fn now(&self) -> Duration {
        unsteered().saturating_sub(self.started)
    }

    /// What it was at a recent moment.
    pub fn at(&self, moment: Instant) -> Duration {
        let read = || {
            let (before, uptime) = (Instant::now(), self.now());
            (uptime.saturating_sub(before.saturating_duration_since(moment)), before.elapsed())
        };
        let (uptime, took) = read();
        if took <= AT_ONCE { uptime } else { read().0 }
    }
}

fn unsteered() -> Duration {
    static SUSPENDED_NS: AtomicU64 = AtomicU64::new(0);
    since_boot(|clock| clock_gettime(clock).try_into().expect("it counts up from the boot"), &SUSPENDED_NS)
}

/// The two steered clocks differ by just the time suspended. Read in this order they never overstate it, so the most that
/// was ever seen is the best measure.
fn since_boot(mut read: impl FnMut(ClockId) -> Duration, suspended_ns: &AtomicU64) -> Duration {
    let seen = read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic)).as_nanos() as u64;
    if seen > suspended_ns.load(Ordering::Relaxed) {
        suspended_ns.fetch_max(seen, Ordering::Relaxed);
    }
    read(ClockId::MonotonicRaw) + Duration::from_nanos(suspended_ns.load(Ordering::Relaxed))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Preloaded, it makes the monotonic clock run twice as fast, as a far hastier daemon would.
    const SLEW: &str = "
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_MONOTONIC) {
                time->tv_sec = 2 * time->tv_sec + 2 * time->tv_nsec / 1000000000;
                time->tv_nsec = 2 * time->tv_nsec % 1000000000;
            }
            return result;
        }";

    #[test]
    fn time_for_which_the_machine_was_suspended_counts_and_a_slow_reading_takes_none_back() {
        let suspended_ns = AtomicU64::new(0);
        let at = |raw, steered, with_suspends| {
            let read = |clock| match clock {
                ClockId::MonotonicRaw => Duration::from_secs(raw),
                ClockId::Monotonic => Duration::from_secs(steered),
                _ => Duration::from_secs(with_suspends),
            };
            since_boot(read, &suspended_ns).as_secs()
        };
        assert_eq!(at(100, 103, 103), 100);
        assert_eq!(at(101, 104, 164), 161);
        // Two seconds pass between the first two readings.
        assert_eq!(at(104, 107, 165), 164);
    }

    /// It runs itself again, with the clock slewed.
    #[test]
    fn a_clock_that_is_being_slewed_does_not_carry_the_uptime_with_it() {
        if std::env::var_os("IS_SLEWED").is_some() {
            let (began, uptime) = (Instant::now(), Uptime::start());
            std::thread::sleep(Duration::from_millis(300));
            let (uptime, slewed) = (uptime.now(), began.elapsed());
            return assert!(uptime < slewed * 2 / 3, "{uptime:?} of {slewed:?}");
        }
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("slew.c"), SLEW).unwrap();
        let build = ["-shared", "-fPIC", "-o", "slew.so", "slew.c"];
        assert!(Command::new("cc").args(build).current_dir(&folder).status().unwrap().success());
        let mut again = Command::new(std::env::current_exe().unwrap());
        again
            .arg("uptime::tests::a_clock")
            .env("IS_SLEWED", "1")
            .env("LD_PRELOAD", folder.path().join("slew.so"));
        let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
        assert!(said.contains("ok. 1 passed"), "{said}");
    }
}
