//! What a player's line does to each message, in either direction.

use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::cues::Directions;
use crate::record::mix;
use crate::scenario::Link;

/// QUIC's first timeout, as our client sets it. Each further one is twice as long.
const SENT_AGAIN_AFTER: Duration = Duration::from_millis(300);
const MOST_LOSSES: u32 = 5;

#[derive(Debug, Serialize, Deserialize)]
pub struct EmulatedLink {
    base: Duration,
    usual_loss: f32,
    pub up: Path,
    pub down: Path,
}

/// One way of a link.
#[derive(Debug, Serialize, Deserialize)]
pub struct Path {
    delay_micros: u32,
    jitter_micros: u32,
    loss: f32,
    duplicate: f32,
    /// How many packets it has lost so far.
    lost: u32,
    #[serde(with = "crate::bots::saved::rng")]
    rng: Rng,
}

impl EmulatedLink {
    pub fn new(link: &Link, base: Duration, seed: u64) -> EmulatedLink {
        let path = |seed| Path {
            delay_micros: base.as_micros() as u32,
            jitter_micros: link.jitter.as_micros() as u32,
            loss: link.loss as f32,
            duplicate: link.duplicate as f32,
            lost: 0,
            rng: Rng::with_seed(seed),
        };
        EmulatedLink { base, usual_loss: link.loss as f32, up: path(seed), down: path(mix(seed)) }
    }

    pub fn direct(&mut self, directions: &Directions) {
        for (path, lag) in [(&mut self.up, directions.up), (&mut self.down, directions.down)] {
            path.delay_micros = (self.base + lag.delay).as_micros().min(u128::from(u32::MAX / 2)) as u32;
            path.loss = lag.loss.map_or(self.usual_loss, |loss| loss as f32);
        }
    }

    pub fn longest_round_trip(&self) -> Duration {
        self.up.longest() + self.down.longest()
    }

    /// Whether a cue that is sent two seconds ahead can be expected to get through in time.
    pub fn carries_cues(&self) -> bool {
        self.down.longest() <= Duration::from_millis(400) && self.down.loss <= 0.1
    }

    pub fn lost(&self) -> u32 {
        self.up.lost.wrapping_add(self.down.lost)
    }

    /// How long that many round trips take, when each packet that is lost is sent again, and so is the one
    /// that ends the handshake.
    pub fn handshake(&mut self, round_trips: u32) -> Duration {
        let EmulatedLink { up, down, .. } = self;
        let round_trip = |_| up.wait_out_losses() + up.draw() + down.wait_out_losses() + down.draw();
        (0..round_trips).map(round_trip).sum::<Duration>() + up.wait_out_losses()
    }
}

impl Path {
    /// Without jitter.
    pub fn delay(&self) -> Duration {
        Duration::from_micros(self.delay_micros.into())
    }

    pub fn longest(&self) -> Duration {
        Duration::from_micros((self.delay_micros + self.jitter_micros).into())
    }

    /// How long each copy of one message takes: none if it is lost, two if it is doubled.
    pub fn carry(&mut self) -> impl Iterator<Item = Duration> + Clone + use<> {
        let first = (!self.loses()).then(|| self.draw());
        let second = (first.is_some() && self.rng.f32() < self.duplicate).then(|| self.draw());
        first.into_iter().chain(second)
    }

    fn loses(&mut self) -> bool {
        let is_lost = self.rng.f32() < self.loss;
        self.lost = self.lost.wrapping_add(is_lost.into());
        is_lost
    }

    fn wait_out_losses(&mut self) -> Duration {
        let losses = (0..MOST_LOSSES).take_while(|_| self.loses()).count();
        SENT_AGAIN_AFTER * ((1 << losses) - 1)
    }

    fn draw(&mut self) -> Duration {
        Duration::from_micros((self.delay_micros + self.rng.u32(..=self.jitter_micros)).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_are_lost_doubled_and_delayed_each_on_its_own() {
        let asked = Link { jitter: Duration::from_millis(20), loss: 0.1, duplicate: 0.05, ..Link::PERFECT };
        let mut link = EmulatedLink::new(&asked, Duration::from_millis(100), 1);
        let fates: Vec<Vec<_>> = (0..10_000).map(|_| link.up.carry().collect()).collect();
        let with = |copies| fates.iter().filter(|fate| fate.len() == copies).count();

        assert!((900..1100).contains(&with(0)) && (380..520).contains(&with(2)));
        let millis = || fates.iter().flatten().map(Duration::as_millis);
        assert_eq!((millis().min(), millis().filter(|&ms| ms < 120).max()), (Some(100), Some(119)));
        assert!(millis().all(|ms| ms <= 120));
    }

    #[test]
    fn a_handshake_pays_its_round_trips_and_a_timeout_for_each_loss() {
        let mut link = EmulatedLink::new(&Link { loss: 0.1, ..Link::PERFECT }, Duration::from_millis(100), 1);
        let millis: Vec<_> = (0..10_000).map(|_| link.handshake(1).as_millis()).collect();
        let taking = |ms| millis.iter().filter(|&&took| took == ms).count();
        assert!((7_100..7_500).contains(&taking(200)) && (2_000..2_400).contains(&taking(500)));
    }
}
