//! What is modelled and not measured. The figures are fitted to the runs `h1` and `f6` in `benchmarks/runs/shared-machines`.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::Plan;

pub struct Costs {
    /// From a part to its machine's interface, from there to another's, and from that to a part. Within a machine there is one leg.
    pub leg: Duration,
    /// To a part: for a wake, and for each peer that it reads from or writes to.
    pub turn: Duration,
    pub read: Duration,
    pub write: Duration,
    /// To an interface.
    pub packet: Duration,
    /// A sync takes from a third of this up to all of it.
    pub sync: Duration,
    /// Added to each provisional pass.
    pub pass: Duration,
    /// And to each step of a final lane.
    pub step: Duration,
    share: f64,
    /// To an interface, as a multiple of what a byte costs a part.
    byte: u32,
    work: f64,
}

impl Costs {
    /// With this `share` of all that grows with the load.
    pub fn of(plan: &Plan, share: f64) -> Costs {
        let micros = Duration::from_micros;
        Costs {
            leg: micros(350),
            turn: micros(15),
            read: micros(4),
            write: micros(12).mul_f64(share),
            packet: micros(plan.packet_us.into()).mul_f64(share),
            sync: micros(1200),
            pass: Duration::from_millis(plan.pass_ms.into()).mul_f64(share),
            step: micros(plan.step_us.into()).mul_f64(share),
            share,
            byte: plan.kilobyte_ns / 500,
            work: share * f64::from(plan.work_percent) / 100.0,
        }
    }

    /// To a part that reads or writes so many.
    pub fn of_bytes(&self, bytes: u64) -> Duration {
        Duration::from_nanos((bytes as f64 * 0.5 * self.share) as u64)
    }

    pub fn of_bytes_at_an_interface(&self, bytes: u64) -> Duration {
        self.byte * self.of_bytes(bytes)
    }

    /// Does some work, and says how long it takes in the model.
    pub fn time<T>(&self, work: impl FnOnce() -> T) -> (T, Duration) {
        if self.work == 0.0 {
            return (work(), Duration::ZERO);
        }
        let clock =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it counts up from 0");
        let (began, outcome) = (clock(), work());
        (outcome, (clock() - began).mul_f64(self.work))
    }
}
