//! How long this process has run, by a clock that nobody steers.
//!
//! A time daemon puts a wrong wall clock right by changing its rate, by as much as a twelfth. On Linux [`Instant`] changes its
//! rate with it, and the venue's clock would be out by many times what a seal allows before it is next corrected.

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
    clock_gettime(ClockId::MonotonicRaw).try_into().expect("it counts up from the boot")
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

    /// It runs itself again, with the clock slewed.
    #[test]
    fn a_clock_that_is_being_slewed_does_not_carry_the_uptime_with_it() {
        if std::env::var_os("IS_SLEWED").is_some() {
            let (began, uptime) = (Instant::now(), Uptime::start());
            std::thread::sleep(Duration::from_millis(300));
            let (uptime, slewed) = (uptime.now(), began.elapsed());
            return assert!(uptime < slewed * 2 / 3, "{uptime:?} of {slewed:?}");
        }
        let (_alone, folder) = (crate::tests::storage::CHILDREN.write(), tempfile::tempdir().unwrap());
        std::fs::write(folder.path().join("slew.c"), SLEW).unwrap();
        let build = ["-shared", "-fPIC", "-o", "slew.so", "slew.c"];
        assert!(Command::new("cc").args(build).current_dir(&folder).status().unwrap().success());
        let mut again = Command::new(std::env::current_exe().unwrap());
        again.arg("uptime::").env("IS_SLEWED", "1").env("LD_PRELOAD", folder.path().join("slew.so"));
        let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
        assert!(said.contains("ok. 1 passed"), "{said}");
    }
}
