//! Which threads run first when cores are short.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use nix::libc;
use rustix::process::{getpriority_process, setpriority_process};

static USES_REAL_TIME: AtomicBool = AtomicBool::new(false);

/// The values are steps of niceness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// The log, the directors, the final lanes and gates' backends: every tick waits for all of them.
    Finality = 0,
    /// Provisional lanes and gates' frontends: a frame waits for each in turn.
    Players = 3,
    /// Real players use none of their gate's processor, so bots run at a lower priority than it.
    Bots = 6,
    /// What can be put off: plans, and archives' writing.
    Spare = 8,
}

impl Priority {
    /// From now on, a thread that assumes a priority for which a tick or a frame waits goes before all ordinary ones.
    pub fn use_real_time() {
        USES_REAL_TIME.store(true, Relaxed);
    }

    /// Gives this priority to the calling thread. The threads that it starts from now on inherit only its niceness.
    pub fn assume(self) {
        let thread = Some(rustix::thread::gettid());
        let lowered = getpriority_process(thread)
            .and_then(|niceness| setpriority_process(thread, niceness + self as i32));
        if let Err(error) = lowered {
            tracing::warn!("cannot give way to more urgent work: {error}");
        }
        if USES_REAL_TIME.load(Relaxed)
            && let Err(error) = self.assume_in_real_time()
        {
            tracing::warn!(
                "`real_time` needs LimitRTPRIO=2 or CAP_SYS_NICE, so a thread runs without it: {error}"
            );
        }
    }

    #[allow(unsafe_code, reason = "neither rustix nor nix has this call")]
    fn assume_in_real_time(self) -> io::Result<()> {
        let sched_priority: libc::c_int = match self {
            Priority::Finality => 2,
            Priority::Players => 1,
            Priority::Bots | Priority::Spare => return Ok(()),
        };
        let policy = libc::SCHED_RR | libc::SCHED_RESET_ON_FORK;
        // SAFETY: the kernel only reads that one integer, which outlives the call.
        let result =
            unsafe { libc::syscall(libc::SYS_sched_setscheduler, 0, policy, &raw const sched_priority) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

#[cfg(test)]
mod tests {
    use std::thread::spawn;

    use super::*;

    /// The 40th field of the calling thread's `stat`. It is 0 for an ordinary thread.
    fn real_time_priority() -> u32 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit_once(") ").unwrap().1.split(' ').nth(37).unwrap().parse().unwrap()
    }

    #[test]
    fn only_threads_that_a_tick_or_frame_waits_for_run_in_real_time_and_not_those_that_they_start() {
        use Priority::*;
        for (priority, wanted) in [(Finality, 2), (Players, 1), (Bots, 0), (Spare, 0)] {
            let check = move || {
                let refusal = priority.assume_in_real_time().err().map(|error| error.kind());
                assert!(refusal.is_none_or(|kind| kind == io::ErrorKind::PermissionDenied && wanted > 0));
                assert_eq!(real_time_priority(), if refusal.is_some() { 0 } else { wanted });
                assert_eq!(spawn(real_time_priority).join().unwrap(), 0);
            };
            spawn(check).join().unwrap();
        }
    }
}
