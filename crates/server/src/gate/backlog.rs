//! Bounds what waits for one of a gate's threads, where nothing may be dropped.
//!
//! Whoever feeds a thread that has stopped reading waits for it. So the backend stops too: the gate then grows no further, its
//! monitor says that it hangs, and its partners cover for it. If that lasts it ends, to be started again.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Of ticks' views, this much is less than a frontend keeps anyway.
const MOST_BEHIND: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// Ten seconds. Looks are counted and not time, so that a pause of the whole process ends nothing.
const MOST_LOOKS: u32 = 2_000;
const NONE: u64 = u64::MAX;

pub struct Backlog {
    origin: Instant,
    /// When the first thing was sent since the thread last read, in microseconds from the origin.
    since: AtomicU64,
}

impl Default for Backlog {
    fn default() -> Backlog {
        Backlog { origin: Instant::now(), since: NONE.into() }
    }
}

impl Backlog {
    /// The thread is about to read.
    pub fn clear(&self) {
        self.since.store(NONE, Relaxed);
    }

    /// Something is about to be sent.
    pub fn add(&self, now: Instant) {
        if self.since.load(Relaxed) == NONE {
            self.since.store(now.saturating_duration_since(self.origin).as_micros() as u64, Relaxed);
        }
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.origin)
            > Duration::from_micros(self.since.load(Relaxed)) + MOST_BEHIND
    }

    /// Returns once the thread is not too far behind.
    pub fn wait(&self, name: &str, wake: impl Fn() -> io::Result<()>) -> io::Result<()> {
        self.wait_by(name, Instant::now, || wake().map(|()| std::thread::sleep(LOOK_EVERY)))
    }

    fn wait_by(
        &self,
        name: &str,
        now: impl Fn() -> Instant,
        mut pause: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        for _ in 0..MOST_LOOKS {
            if !self.is_overdue(now()) {
                return Ok(());
            }
            pause()?;
        }
        Err(io::Error::other(format!("the gate's {name} thread has not run for over ten seconds")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_waits_for_a_thread_that_is_seconds_behind_and_gives_up_on_one_that_never_reads() {
        // How far behind, in which pause it reads, and how many pauses the sender makes.
        for (behind_s, reads_in, expected) in
            [(1, None, Some(0)), (3, Some(7), Some(7)), (600, Some(1), Some(1)), (3, None, None)]
        {
            let (backlog, mut pauses) = (Backlog::default(), 0);
            let now = backlog.origin + Duration::from_secs(behind_s);
            [backlog.origin, now].into_iter().for_each(|sent| backlog.add(sent));
            let pause = || {
                pauses += 1;
                if Some(pauses) == reads_in {
                    backlog.clear();
                }
                Ok(())
            };
            assert_eq!(backlog.wait_by("test", || now, pause).ok().map(|()| pauses), expected);
        }
    }
}
