//! Whether a player is far, and so may stamp ahead.
//!
//! Whatever is slow at either end only ever adds to a trip. So one quick trip proves a short path, and no
//! number of slow ones proves a long one: the quickest trips are remembered until the path has plainly
//! become another. Times are in microseconds.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::clock::{LEAST_JITTER_US, Sample};

/// A player who is nearer than this, one way, always stamps the tick in which they act.
pub const NEAR: Duration = Duration::from_millis(250);
const NEAR_US: i64 = NEAR.as_micros() as i64;
/// For how long a newcomer's pongs must keep saying otherwise. Those that a hiccup has held up all come at once.
const FAR_AFTER: Duration = Duration::from_millis(700);
/// What two idle computers add to the quickest trip.
const OVERHEAD_US: i64 = 1_000;
/// A path that is this much longer both ways is another. A busy computer at one end lengthens one way.
const PLAIN_RISE_US: i64 = 60_000;
const PLAIN_AFTER: i64 = 8;
/// For so long. Pings then follow each other closely, and those that a stall has held up do not agree.
const PLAIN_FOR: Duration = Duration::from_millis(350);
/// So is one that has been this much longer for a whole stretch.
const LASTING_RISE_US: i64 = 5_000;
/// Short enough for two clocks to drift by no more than a millisecond or two.
const STRETCH: Duration = Duration::from_secs(10);
const JITTER_FADES_OVER: i64 = 32;
/// Pongs that come closer together than this were let go by one stall, and count as one.
pub const TOGETHER: Duration = Duration::from_millis(2);
/// More samples than these show nothing more.
const PLENTY: i64 = 128;

/// How far the latest samples can be trusted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Noise {
    jitter: i64,
    /// What busy computers may have added to every one of them, one way.
    busy: i64,
}

impl Noise {
    /// By how much the quickest of `count` trips may have missed the quickest possible, but for a chance
    /// of about e to the power of `-2 * sure`.
    fn luck(self, sure: i64, count: i64) -> i64 {
        self.jitter.min(sure * self.jitter / count.min(PLENTY))
    }

    fn doubt(self, count: i64) -> i64 {
        self.luck(8, count) + self.busy + OVERHEAD_US
    }
}

/// The quickest trips of some samples in a row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stretch {
    began: Duration,
    count: i64,
    up: i64,
    down: i64,
    round_trip: i64,
}

impl Stretch {
    fn new(began: Duration) -> Stretch {
        Stretch { began, count: 0, up: i64::MAX, down: i64::MAX, round_trip: i64::MAX }
    }

    fn with(self, sample: Sample) -> Stretch {
        Stretch {
            count: self.count + 1,
            up: self.up.min(sample.up),
            down: self.down.min(sample.down),
            round_trip: self.round_trip.min(sample.round_trip()),
            ..self
        }
    }

    /// The two quickest trips need not be one ping's, unless a clock has stepped between them.
    fn way(self, noise: Noise) -> i64 {
        ((self.up + self.down) / 2).max(self.round_trip / 2 - noise.jitter)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Distance {
    first_heard: Duration,
    /// The least that a trip has taken on this path, and of how many.
    way: i64,
    count: i64,
    /// The quickest round trip of one ping on this path.
    quickest_ping: i64,
    /// The present stretch, and the one before it.
    stretches: [Stretch; 2],
    /// The latest samples, for as long as each was plainly slower both ways.
    rise: Option<Stretch>,
    /// The most of late. A few samples in a row often agree by chance, and one such moment would do.
    jitter: i64,
    /// The same, before the last sample. One that a stall has held up is not remembered.
    jitter_before: i64,
    last_heard: Duration,
    is_far: bool,
}

impl Distance {
    pub fn new(now: Duration) -> Distance {
        let stretches = [Stretch::new(now); 2];
        let (count, rise, jitter, last_heard, is_far) = Default::default();
        Distance {
            way: i64::MAX,
            first_heard: now,
            quickest_ping: i64::MAX,
            count,
            stretches,
            rise,
            jitter,
            jitter_before: jitter,
            last_heard,
            is_far,
        }
    }

    pub fn is_far(&self) -> bool {
        self.is_far
    }

    /// Whether no one ping has been nearly as quick as the path is taken to be. A step of a clock may be why.
    pub fn is_unproven(&self) -> bool {
        self.way < (self.quickest_ping - PLAIN_RISE_US) / 2
    }

    pub fn is_rising(&self) -> bool {
        self.rise.is_some()
    }

    /// Whether more pings may soon show that the player is far.
    pub fn is_in_doubt(&self) -> bool {
        let may_be_far = self.way >= NEAR_US && self.count < PLENTY;
        let present = Some(self.stretches[0]).filter(|it| it.count > 1);
        let may_have_grown =
            present.is_some_and(|it| (it.up + it.down) / 2 >= NEAR_US.max(self.way + LASTING_RISE_US));
        !self.is_far && (self.is_rising() || may_be_far || may_have_grown)
    }

    /// Whether the path has plainly grown, or is growing, to a length at which a few more pings would prove the player far.
    pub fn may_have_turned_far(&self) -> bool {
        let (way, count) = self.rise.map_or((self.way, self.count), |it| (it.round_trip / 2, 0));
        !self.is_far && way >= NEAR_US && count < PLENTY / 4
    }

    /// Frames come many times as often as pongs, and so find the gaps between stalls that those miss.
    pub fn on_frame(&mut self, down: i64) {
        let is_quick = !is_plainly_slower(down, self.stretches.map(|it| it.down));
        self.rise.take_if(|rise| is_quick || down < rise.down - LEAST_JITTER_US);
    }

    /// `jitter_of` gives that of so many of the latest samples. A step from one path to another must not pass for jitter,
    /// which would take seconds to fade.
    pub fn learn(&mut self, now: Duration, sample: Sample, busy: i64, jitter_of: impl Fn(usize) -> i64) {
        let is_slower = is_plainly_slower(sample.up, self.stretches.map(|it| it.up))
            && is_plainly_slower(sample.down, self.stretches.map(|it| it.down));
        self.rise = is_slower.then(|| self.rise.unwrap_or(Stretch::new(now)).with(sample));
        let risen = self.rise.filter(|it| it.count >= PLAIN_AFTER && now >= it.began + PLAIN_FOR);
        let has_fallen = self.count > 0 && sample.round_trip() / 2 < self.way - LEAST_JITTER_US;
        if sample.was_held {
            self.jitter = self.jitter_before;
        }
        self.jitter_before = self.jitter;
        let jitter = match risen {
            Some(rise) => jitter_of(rise.count as usize),
            None if has_fallen => self.jitter,
            None => jitter_of(self.count as usize + 1).max(self.jitter - self.jitter / JITTER_FADES_OVER),
        };
        if !sample.was_held {
            self.jitter = jitter;
        }
        let noise = Noise { jitter, busy };
        let (present, heard_before) =
            (self.stretches[0].with(sample), std::mem::replace(&mut self.last_heard, now));

        if let Some(rise) = risen {
            self.begin_path(rise, noise);
        } else if has_fallen {
            // A new path has few samples, so it must not inherit the confidence of the old path's many.
            self.begin_path(Stretch::new(now).with(sample), noise);
        } else {
            let is_apart = self.count == 0 || now >= heard_before + TOGETHER;
            (self.way, self.count) = (self.way.min(present.way(noise)), self.count + i64::from(is_apart));
            self.stretches[0] = present;
            if now >= present.began + STRETCH {
                self.end_stretch(now, noise);
            }
        }
        self.quickest_ping = self.quickest_ping.min(sample.round_trip() - sample.skew);
        // Hysteresis: it takes more evidence to become far than to stay so.
        let doubt = if self.is_far { noise.luck(3, self.count) } else { noise.doubt(self.count) };
        self.is_far = self.way - doubt >= NEAR_US && now >= self.first_heard + FAR_AFTER;
    }

    fn begin_path(&mut self, first: Stretch, noise: Noise) {
        if first.way(noise) > self.way {
            self.quickest_ping = i64::MAX;
        }
        (self.way, self.count) = (first.way(noise), first.count);
        (self.stretches, self.rise) = ([first; 2], None);
    }

    fn end_stretch(&mut self, now: Duration, noise: Noise) {
        let ended = self.stretches[0];
        if ended.way(noise) - noise.doubt(ended.count) >= self.way + LASTING_RISE_US {
            self.begin_path(ended, noise);
        }
        self.stretches = [Stretch::new(now), ended];
    }
}

fn is_plainly_slower(trip: i64, [one, other]: [i64; 2]) -> bool {
    trip.saturating_sub(one.min(other)) >= PLAIN_RISE_US
}
