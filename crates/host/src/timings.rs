//! How long something takes: all of it for Prometheus, and the latest for `status`.

use std::collections::VecDeque;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use prometheus_client::metrics::histogram::Histogram;

const BUCKETS_S: [f64; 10] = [0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 1.0];
/// How far back `status` looks at disks, links and processors.
pub const RECENT: Duration = Duration::from_secs(30);
const MOST_KEPT: usize = 512;

/// Of every file of this process.
static SYNCS: LazyLock<Mutex<Timings>> = LazyLock::new(Mutex::default);

#[derive(Clone)]
pub struct Timings {
    pub histogram: Histogram,
    latest: VecDeque<(Instant, Duration)>,
}

impl Default for Timings {
    fn default() -> Timings {
        Timings::counted_in(new_histogram())
    }
}

pub fn new_histogram() -> Histogram {
    Histogram::new(BUCKETS_S)
}

impl Timings {
    pub fn counted_in(histogram: Histogram) -> Timings {
        Timings { histogram, latest: VecDeque::new() }
    }

    pub fn note(&mut self, took: Duration) {
        self.histogram.observe(took.as_secs_f64());
        self.latest.truncate(MOST_KEPT - 1);
        self.latest.push_front((Instant::now(), took));
    }

    /// The 90th percentile of the recent ones, once there are ten.
    pub fn slow_ms(&self) -> Option<f64> {
        let now = Instant::now();
        let mut recent =
            Vec::from_iter(self.latest.iter().take_while(|it| now - it.0 < RECENT).map(|it| it.1));
        let (count, slower) = (recent.len(), recent.len() / 10);
        (slower > 0).then(|| recent.select_nth_unstable(count - 1 - slower).1.as_micros() as f64 / 1000.0)
    }
}

pub fn syncs() -> MutexGuard<'static, Timings> {
    SYNCS.lock().expect("no holder panics")
}

pub(crate) fn time_sync<T>(sync: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let done = sync();
    syncs().note(began.elapsed());
    done
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_reading_in_ten_is_passed_over_and_two_are_not() {
        let mut timings = Timings::default();
        let figures = [200, 1, 1, 1, 1, 1, 1, 1, 1, 1, 200].map(|ms| {
            timings.note(Duration::from_millis(ms));
            timings.slow_ms()
        });
        assert_eq!(figures[8..], [None, Some(1.0), Some(200.0)]);
    }
}
