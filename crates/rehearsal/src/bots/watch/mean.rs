//! A running mean, small enough to keep for each player.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Mean {
    sum: f32,
    count: u32,
}

impl Mean {
    /// Gives the value back, for whoever else records it.
    pub fn note(&mut self, value: f64) -> f64 {
        self.join(Mean { sum: value as f32, count: 1 });
        value
    }

    pub fn join(&mut self, more: Mean) {
        *self = Mean { sum: self.sum + more.sum, count: self.count + more.count };
    }

    pub fn value(self) -> Option<f64> {
        (self.count > 0).then(|| f64::from(self.sum) / f64::from(self.count))
    }
}
