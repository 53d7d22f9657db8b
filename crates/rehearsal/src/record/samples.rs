//! Histograms that are small enough to keep one for each second, and that add up without loss.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Values are kept in tenths of their unit, and to two significant digits, rounded up both times. So a
/// figure may read 0.1 or 0.8% too high, and never too low. The greatest is rounded only to a tenth, as guards on the
/// worst case are judged by it.
const STEPS_PER_UNIT: f64 = 10.0;
const DIGITS: u8 = 2;

/// Takes samples quickly.
#[derive(Clone, Debug)]
pub struct Sampler {
    histogram: Histogram<u64>,
    most: u64,
}

impl Default for Sampler {
    fn default() -> Sampler {
        Sampler { histogram: Histogram::new(DIGITS).expect("two digits are allowed"), most: 0 }
    }
}

impl Sampler {
    /// Anything below zero counts as zero.
    pub fn record(&mut self, value: f64) {
        let steps = (value * STEPS_PER_UNIT).ceil() as u32;
        self.histogram.record(steps.into()).expect("the histogram grows as needed");
        self.most = self.most.max(steps.into());
    }

    /// Hands over what was recorded, and starts afresh.
    pub fn take(&mut self) -> Samples {
        let buckets = self.histogram.iter_recorded().map(|at| (at.value_iterated_to(), at.count_at_value()));
        let samples = Samples { buckets: buckets.collect(), most: std::mem::take(&mut self.most) };
        self.histogram.reset();
        samples
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Samples {
    /// Those that are not empty: the top of each, rising, and its count.
    buckets: Vec<(u64, u64)>,
    most: u64,
}

impl Samples {
    pub fn count(&self) -> u64 {
        self.buckets.iter().map(|&(_, count)| count).sum()
    }

    /// The least value that this share of the samples do not exceed.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let rank = (share * self.count() as f64).ceil() as u64;
        let mut seen = 0;
        let reached = self.buckets().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        reached.map(|(value, _)| value)
    }

    pub fn mean(&self) -> Option<f64> {
        let sum = self.buckets().map(|(value, count)| value * count as f64).reduce(|a, b| a + b)?;
        Some(sum / self.count() as f64)
    }

    pub fn max(&self) -> Option<f64> {
        self.buckets().next_back().map(|(value, _)| value)
    }

    pub fn buckets(&self) -> impl DoubleEndedIterator<Item = (f64, u64)> {
        self.buckets.iter().map(|&(steps, count)| (steps.min(self.most) as f64 / STEPS_PER_UNIT, count))
    }

    pub fn join(&mut self, other: &Samples) {
        self.most = self.most.max(other.most);
        self.buckets.extend(&other.buckets);
        // A stable sort merges two sorted runs in one pass.
        self.buckets.sort_by_key(|&(steps, _)| steps);
        self.buckets.dedup_by(|later, kept| {
            let same = later.0 == kept.0;
            kept.1 += if same { later.1 } else { 0 };
            same
        });
    }
}

impl FromIterator<f64> for Samples {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Samples {
        let mut sampler = Sampler::default();
        values.into_iter().for_each(|value| sampler.record(value));
        sampler.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_samples_equal_those_taken_together_and_never_read_low() {
        let values = |range: std::ops::Range<u32>| range.map(|step| f64::from(step) * 0.37);
        let mut joined = Samples::from_iter(values(0..1500).step_by(2));
        joined.join(&values(1..1500).step_by(2).collect());

        assert_eq!(joined, values(0..1500).collect());
        for (share, truth) in [(0.5, 749.0 * 0.37), (0.99, 1484.0 * 0.37), (1.0, 1499.0 * 0.37)] {
            assert!((truth..truth * 1.01).contains(&joined.quantile(share).unwrap()));
        }
        assert_eq!(Samples::default().quantile(0.5), None);
    }
}
