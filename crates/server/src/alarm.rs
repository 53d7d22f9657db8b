//! Ends a wait to the microsecond. The poll's own time-out is rounded up to a millisecond, which every
//! seal would pay.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{self as os, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};

pub struct WakeTimer {
    timer: OwnedFd,
    set_for: Instant,
}

impl WakeTimer {
    /// Deadlines are carried over from the venue's clock, so the same one comes out a little different.
    const SAME: Duration = Duration::from_micros(20);

    pub fn new(registry: &Registry, token: Token) -> io::Result<WakeTimer> {
        let timer = os::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(WakeTimer { timer, set_for: Instant::now() })
    }

    /// One that is no longer needed is put off, as that costs a tenth of what a wake does.
    pub fn set(&mut self, now: Instant, until: Instant) -> io::Result<()> {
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
