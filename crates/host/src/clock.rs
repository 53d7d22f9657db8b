//! The time of day.

use std::time::SystemTime;

use quayside_wire::Time;

/// The machine's wall clock.
pub fn wall_time() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}
