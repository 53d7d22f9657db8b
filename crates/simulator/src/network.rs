//! What a network does to a message.

use std::time::Duration;

use quayside_cluster::Message;
use rand::RngExt;

use crate::SimRng;

#[derive(Clone, Copy, Debug, Default)]
pub struct Link {
    pub delay: Duration,
    /// Each message draws its own, so messages overtake each other.
    pub jitter: Duration,
    pub loss: f64,
    pub duplicate: f64,
    /// The share of messages that turn up long after everyone has moved on.
    pub stray: f64,
}

const LONGEST_STRAY: Duration = Duration::from_secs(3);

impl Link {
    /// After how long each copy of a message arrives.
    pub fn copies(&self, rng: &mut SimRng) -> impl Iterator<Item = Duration> + use<> {
        let arrives = [!rng.random_bool(self.loss), rng.random_bool(self.duplicate)];
        let delays = arrives.map(|arrives| {
            let most = if arrives && rng.random_bool(self.stray) { LONGEST_STRAY } else { self.jitter };
            arrives.then(|| self.delay + up_to(most, rng))
        });
        delays.into_iter().flatten()
    }
}

/// A part's one way out, which its messages take in turn. A simulated crowd is tiny, so each kind of message takes
/// as long as it would at a full house. The default takes no time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uplink {
    pub message: Duration,
    pub kilobyte: Duration,
    /// Each gate stands for so many more.
    pub more_gates: u32,
}

impl Uplink {
    pub(crate) fn time_for(&self, message: &Message) -> Duration {
        let (kilobytes, more) = match message {
            Message::Scene(scene) => (if scene.delta.stands_alone() { 20 } else { 3 }, self.more_gates),
            Message::Halo(halo) => (if halo.base.is_none() { 15 } else { 6 }, 0),
            Message::Shown(shown) => (if shown.delta.stands_alone() { 20 } else { 3 }, 0),
            Message::Inputs(_) | Message::Preview(_) => (5, 0),
            _ => (0, 0),
        };
        (self.message + self.kilobyte * kilobytes) * (1 + more)
    }
}

pub fn up_to(most: Duration, rng: &mut SimRng) -> Duration {
    Duration::from_micros(rng.random_range(0..=most.as_micros() as u64))
}
