//! How a figure was spread.

use serde::Serialize;

use crate::record::Samples;

/// Each is the least value that that share of the samples do not exceed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl Spread {
    /// Of values in rising order, each with how often it occurred.
    pub fn of_counts(counts: impl Iterator<Item = (f64, u64)>) -> Spread {
        let counts = Vec::from_iter(counts);
        let total: u64 = counts.iter().map(|&(_, count)| count).sum();
        let at = |share: f64| {
            let (rank, mut seen) = (((share * total as f64).ceil() as u64).max(1), 0);
            counts.iter().find_map(|&(value, count)| {
                seen += count;
                (seen >= rank).then_some(value)
            })
        };
        Spread { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0) }
    }
}

impl FromIterator<f64> for Spread {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Spread {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        Spread::of_counts(values.into_iter().map(|value| (value, 1)))
    }
}

impl From<&Samples> for Spread {
    fn from(samples: &Samples) -> Spread {
        Spread::of_counts(samples.buckets())
    }
}
