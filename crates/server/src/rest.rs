//! How a thread waits between two turns of its loop.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::time::{self as os, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

/// What a loop waits for, after a turn.
#[derive(Clone, Copy, Debug)]
pub struct Rest {
    pub until: Instant,
    /// Its sockets end the rest. Otherwise only unparking does.
    pub listens: bool,
}

impl Rest {
    /// Nobody minds a turn after this long, and it keeps the sums in range.
    const LONGEST: Duration = Duration::from_secs(60);

    pub fn listening(span: Duration) -> Rest {
        Rest { until: Instant::now() + span.min(Rest::LONGEST), listens: true }
    }

    pub fn parked(span: Duration) -> Rest {
        Rest { listens: false, ..Rest::listening(span) }
    }
}

/// Ends a wait to the microsecond. A poll's own time-out is rounded up, which every seal would pay, and is set anew for each wait.
pub struct WakeTimer {
    timer: OwnedFd,
    set_for: Instant,
}

impl WakeTimer {
    /// Deadlines are carried over from the venue's clock, so the same one comes out a little different.
    const SAME: Duration = Duration::from_micros(20);

    pub fn new() -> io::Result<WakeTimer> {
        let timer = os::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(WakeTimer { timer, set_for: Instant::now() })
    }

    /// Sleeps `until` then, or until one of up to two files has something to read. It takes nothing from them, and may return sooner.
    pub fn wait(&mut self, until: Instant, files: &[BorrowedFd<'_>]) -> io::Result<()> {
        let now = Instant::now();
        if until <= now {
            return Ok(());
        }
        self.set(now, until)?;
        let files = files.iter().copied().chain([self.timer.as_fd()]);
        let mut asked: ArrayVec<_, 3> = files.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)).collect();
        match poll(&mut asked, None) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// One that is no longer needed is put off, as that costs a tenth of what a wake does.
    fn set(&mut self, now: Instant, until: Instant) -> io::Result<()> {
        if now < self.set_for && self.set_for.max(until) - self.set_for.min(until) <= WakeTimer::SAME {
            return Ok(());
        }
        self.set_for = until;
        let it_value = (until - now).try_into().expect("a wait is short");
        let once = Itimerspec { it_value, it_interval: Default::default() };
        os::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }
}

pub fn is_readable(file: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::from_borrowed_fd(file, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}
