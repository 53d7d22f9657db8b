//! The count of broken promises.

use serde::{Serialize, Serializer};

/// Breaches of P1 to P11. All are counted, and the first few of each described.
#[derive(Clone, Debug, Default)]
pub struct Violations {
    counts: [u64; 11],
    examples: [Vec<String>; 11],
}

impl Violations {
    const EXAMPLES: usize = 5;

    /// Counts `times` breaches of a promise, given by its number.
    pub fn note(&mut self, promise: usize, times: u64, example: impl FnOnce() -> String) {
        self.counts[promise - 1] += times;
        if times > 0 && self.examples[promise - 1].len() < Violations::EXAMPLES {
            self.examples[promise - 1].push(example());
        }
    }

    pub fn join(&mut self, other: Violations) {
        for (at, examples) in other.examples.into_iter().enumerate() {
            self.counts[at] += other.counts[at];
            self.examples[at].extend(examples);
            self.examples[at].truncate(Violations::EXAMPLES);
        }
    }

    pub fn count(&self, promise: usize) -> u64 {
        self.counts[promise - 1]
    }

    /// Each promise that was broken: its number, how often, and examples.
    pub fn broken(&self) -> impl Iterator<Item = (usize, u64, &[String])> {
        let all = (1..).zip(self.counts).zip(&self.examples);
        all.map(|((promise, count), examples)| (promise, count, &examples[..]))
            .filter(|&(_, count, _)| count > 0)
    }
}

impl Serialize for Violations {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map((1..).zip(self.counts).map(|(promise, count)| (format!("P{promise}"), count)))
    }
}

/// For each of P1 to P11, whether the run met the danger that it is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exercised(pub [bool; 11]);

impl Exercised {
    pub fn has(self, promise: usize) -> bool {
        self.0[promise - 1]
    }
}

impl Serialize for Exercised {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map((1..).zip(self.0).map(|(promise, met)| (format!("P{promise}"), met)))
    }
}
