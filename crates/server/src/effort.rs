//! What the system says of this process's use of its processors.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quayside_cluster::effort::Used;
use quayside_cluster::protocol::message::Computer;
use quayside_host::busy_reporter::processor_time;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

static LEFT_OUT_NANOS: AtomicU64 = AtomicU64::new(0);

/// Some thread has spent this on work that is not the crowd's.
pub fn leave_out(time: Duration) {
    LEFT_OUT_NANOS.fetch_add(time.as_nanos() as u64, Relaxed);
}

/// Parts share a computer if they have the same host, and may run on the same cores of it.
pub fn computer(host: &str) -> io::Result<Computer> {
    let set = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)));
    let id = BuildHasherDefault::<DefaultHasher>::new().hash_one((host, &cores));
    Ok(Computer { id, cores: cores.len() as u16 })
}

/// Called on the thread that runs the part.
pub fn used() -> Used {
    let by_turns = processor_time();
    let by_all = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    Used {
        by_turns,
        by_jobs: by_all.saturating_sub(by_turns + Duration::from_nanos(LEFT_OUT_NANOS.load(Relaxed))),
    }
}
