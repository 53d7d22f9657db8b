//! Readings of load, which come a few times a second from each part and are noisy.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_wire::Time;

/// A stall or a burst of handshakes is over sooner than this.
pub const WINDOW: Duration = Duration::from_secs(1);

/// The readings of the last [`WINDOW`].
#[derive(Debug, Default)]
pub struct Gauge(VecDeque<(Time, u32)>);

impl Gauge {
    /// However often a part reports, it fills no memory.
    const MOST: usize = 64;

    pub fn note(&mut self, now: Time, reading: u32) {
        while self.0.pop_front_if(|&mut (at, _)| now.since(at) > WINDOW).is_some() {}
        self.0.drain(..(self.0.len() + 1).saturating_sub(Gauge::MOST));
        self.0.push_back((now, reading));
    }

    pub fn least(&self) -> u32 {
        self.0.iter().map(|&(_, reading)| reading).min().unwrap_or(0)
    }

    /// Zero if there is none.
    pub fn typical(&self, now: Time) -> u32 {
        let fresh = self.0.iter().filter(|&&(at, _)| now.since(at) <= WINDOW);
        lower_median(fresh.map(|&(_, reading)| reading))
    }

    /// The same, unless the last two readings are both higher.
    pub fn rising(&self, now: Time) -> u32 {
        let last_two = self.0.iter().rev().take(2).filter(|&&(at, _)| now.since(at) <= WINDOW);
        self.typical(now).max(lower_median(last_two.map(|&(_, reading)| reading)))
    }
}

/// At least half are no worse than this, so the worst never sets it unless it is alone. Zero if there are none.
fn lower_median(values: impl IntoIterator<Item = u32>) -> u32 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

/// Over machines or shards, of each one's highest figure.
pub fn median_of_the_worst<K: Ord>(figures: impl Iterator<Item = (K, u32)>) -> u32 {
    let mut worst = BTreeMap::<K, u32>::new();
    figures.for_each(|(key, figure)| {
        _ = worst.entry(key).and_modify(|it| *it = figure.max(*it)).or_insert(figure)
    });
    lower_median(worst.into_values())
}

/// The most that is believed of any gate, since one may be a thief with a stolen key (P11): the second highest of their figures.
pub fn most_believed(figures: impl Iterator<Item = u32>) -> u32 {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable();
    figures.get(figures.len().saturating_sub(2)).copied().unwrap_or(0)
}
