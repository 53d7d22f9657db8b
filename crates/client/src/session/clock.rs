//! What a player knows of the venue's clock, and of the path to it.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::{Pong, Time};

/// A player who is nearer than this, one way, always stamps the tick in which they act.
const NEAR: Duration = Duration::from_millis(250);
/// For how long pongs must keep saying otherwise. Those that a hiccup has held up all come at once.
const FAR_AFTER: Duration = Duration::from_millis(700);

/// For how long one quick frame or answer outweighs the pings. Longer than a few frames, in case those are slow or lost.
const QUICK_FRAME_COUNTS_FOR: Duration = Duration::from_millis(300);

/// One ping's two trips, in microseconds. Each is read across two clocks: `up` is the way there plus the
/// offset between them, and `down` is the way back minus it.
#[derive(Clone, Copy, Debug)]
struct Sample {
    up: i64,
    down: i64,
    /// For how long it lay at the gate before it was read.
    wait: i64,
}

impl Sample {
    fn round_trip(self) -> i64 {
        self.up + self.down
    }
}

/// The least time that a trip takes, as it was last reckoned.
#[derive(Clone, Copy, Debug)]
struct Way {
    micros: i64,
    at: Duration,
}

/// What the samples come to.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    offset: i64,
    /// Whether the path is beyond doubt longer than [`NEAR`].
    pub is_far: bool,
    /// Hardly any packet takes longer than this to the gate, and through it.
    pub longest_way_up: Duration,
    pub round_trip: Duration,
}

impl Estimate {
    pub fn venue_time(&self, now: Duration) -> Time {
        Time((now.as_micros() as u64).saturating_add_signed(self.offset))
    }
}

#[derive(Debug, Default)]
pub struct Clock {
    samples: VecDeque<Sample>,
    /// How many of the latest samples were taken since the path last changed.
    on_this_path: usize,
    way: Option<Way>,
    first_heard: Option<Duration>,
    far_since: Option<Duration>,
    near_until: Duration,
    /// How many samples in a row have put the clock a step away from where it is held.
    steps_doubted: usize,
    estimate: Option<Estimate>,
}

impl Clock {
    const KEPT: usize = 16;
    /// For how long pongs are heard before the first estimate. The first few may have waited for the
    /// handshake, and would put the clock ahead.
    const FIRST_AFTER: Duration = Duration::from_millis(150);
    /// With fewer samples than this, ping quickly.
    const ENOUGH: usize = 8;
    /// This many samples in a row that are unlike the others mean a new path, not jitter.
    const NEW_PATH_AFTER: usize = 3;
    const STEP_AFTER: usize = 6;
    /// How far two good clocks drift apart while the samples are kept.
    const DRIFT_US: i64 = 3_000;
    const CREEP_US_PER_S: i64 = 1_000;
    const PLAIN_STEP_US: i64 = 60_000;
    /// Assumed of every path, since a few samples can agree by chance.
    const LEAST_JITTER_US: i64 = 15_000;
    const MOST_FOR_A_BUSY_GATE_US: i64 = 66_000;

    pub fn estimate(&self) -> Option<&Estimate> {
        self.estimate.as_ref()
    }

    /// The estimate to stamp by.
    pub fn path_at(&self, now: Duration) -> Option<Estimate> {
        self.estimate.map(|path| Estimate { is_far: path.is_far && now >= self.near_until, ..path })
    }

    pub fn is_far(&self) -> bool {
        self.estimate.is_some_and(|path| path.is_far)
    }

    /// No frame leaves before its tick starts, so a young one shows a short path, sooner than a ping can.
    pub fn on_frame(&mut self, now: Duration, tick_started: Time) {
        if self.estimate.is_some_and(|path| path.venue_time(now).since(tick_started) < NEAR) {
            self.near_until = now + QUICK_FRAME_COUNTS_FOR;
        }
    }

    /// So does a quick answer, which a busy gate's frames may be too old and too few to do.
    pub fn on_answer(&mut self, now: Duration, acted: Duration) {
        if now < acted + 2 * NEAR {
            self.near_until = now + QUICK_FRAME_COUNTS_FOR;
        }
    }

    pub fn is_settled(&self) -> bool {
        let in_doubt = self.far_since.is_some() && !self.is_far();
        self.on_this_path >= Self::ENOUGH && !in_doubt && self.steps_doubted == 0
    }

    /// `pong.echo` is when the ping was sent, on the same clock as `now`.
    pub fn learn(&mut self, now: Duration, pong: &Pong) {
        // Far beyond any real time, and small enough that no sum of a few overflows.
        let micros = |time: u64| time.min(1 << 56) as i64;
        let up = micros(pong.received.0) - micros(pong.echo);
        let down = micros(now.as_micros() as u64) - micros(pong.sent.0);
        let sample = Sample { up, down, wait: (micros(pong.sent.0) - micros(pong.received.0)).max(0) };

        // No trip takes less than no time. If these would, one of the clocks has jumped in between.
        self.samples.retain(|old| (old.up + sample.down).min(sample.up + old.down) >= -Self::DRIFT_US);
        if self.samples.len() == Self::KEPT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.on_this_path = (self.on_this_path + 1).min(self.samples.len());
        if self.path_has_changed() {
            self.on_this_path = Self::NEW_PATH_AFTER;
        }
        self.follow_way(now);
        let offset = self.follow_offset();
        let mut estimate = self.reckon(offset);
        self.far_since = estimate.is_far.then(|| self.far_since.unwrap_or(now));
        estimate.is_far = self.far_since.is_some_and(|since| now >= since + FAR_AFTER);
        // A newcomer who may be far waits to be sure, or their first inputs would all be late.
        let sure = estimate.is_far == self.far_since.is_some();
        let heard_enough = now >= *self.first_heard.get_or_insert(now) + Self::FIRST_AFTER;
        if self.estimate.is_some() || (sure && heard_enough) {
            self.estimate = Some(estimate);
        }
    }

    /// Newest first.
    fn path(&self) -> impl Iterator<Item = Sample> + Clone {
        self.samples.iter().rev().take(self.on_this_path).copied()
    }

    fn path_has_changed(&self) -> bool {
        let trips = self.path().map(Sample::round_trip);
        let older = trips.clone().skip(Self::NEW_PATH_AFTER);
        let Some((least, most)) = older.clone().min().zip(older.max()) else { return false };
        let usual = least - Self::LEAST_JITTER_US..=most + Self::LEAST_JITTER_US;
        trips.take(Self::NEW_PATH_AFTER).all(|trip| !usual.contains(&trip))
    }

    /// A busy computer at either end adds a little to every ping for seconds on end, which must not make a
    /// near player far. So the way lengthens slowly, unless it has plainly become another.
    fn follow_way(&mut self, now: Duration) {
        let least = |trip: fn(Sample) -> i64| self.path().map(trip).min().expect("there is a sample");
        let measured = (least(|it| it.up) + least(|it| it.down)) / 2;
        let known = self.way.filter(|way| measured < way.micros + Self::PLAIN_STEP_US);
        let crept = known.map(|way| {
            way.micros + Self::CREEP_US_PER_S * now.saturating_sub(way.at).as_millis() as i64 / 1_000
        });
        self.way = Some(Way { micros: crept.map_or(measured, |crept| crept.min(measured)), at: now });
    }

    /// A ping that is under way when the path changes is slow one way and quick the other, which looks like
    /// a step of the clock. So a step is believed only once it has lasted, or if nothing else is possible.
    fn follow_offset(&mut self) -> i64 {
        let least =
            |trip: fn(&Sample) -> i64| self.samples.iter().map(trip).min().expect("there is a sample");
        // Jitter only ever adds, so the quickest trip each way is the truest, and they need not be one ping's.
        let (up, down) = (least(|it| it.up), least(|it| it.down));
        let measured = (up - down) / 2;
        let known = self.estimate.map(|path| path.offset).filter(|_| self.samples.len() > Self::ENOUGH);
        let kept = known.filter(|known| {
            let is_step = (known - measured).abs() > Self::LEAST_JITTER_US;
            is_step && (-down..=up).contains(known) && self.steps_doubted < Self::STEP_AFTER
        });
        self.steps_doubted = kept.map_or(0, |_| self.steps_doubted + 1);
        kept.unwrap_or(measured)
    }

    /// The log seals a tick a few milliseconds after its window closes, so what reaches a busy gate just in
    /// time is still refused. Pongs say how long that gate leaves packets unread. An input then waits about
    /// as long again, while the gate reads on.
    fn busy_gate(&self) -> i64 {
        let longest = self.samples.iter().map(|sample| sample.wait).max().expect("there is a sample");
        (2 * longest).min(Self::MOST_FOR_A_BUSY_GATE_US)
    }

    fn reckon(&self, offset: i64) -> Estimate {
        let count = self.on_this_path;
        let mut ups = [0; Self::KEPT];
        ups.iter_mut().zip(self.path()).for_each(|(up, sample)| *up = sample.up - offset);
        let ups = &mut ups[..count];
        ups.sort_unstable();
        // One ping that was held up says little about the next packet, so the median bounds the spread.
        let seen = (ups[count - 1] - ups[0]).min(3 * (ups[count / 2] - ups[0]) + Self::LEAST_JITTER_US);
        // What so few samples may have missed, at either end of the spread.
        let jitter = seen.max(Self::LEAST_JITTER_US);
        let unseen = 2 * jitter / count as i64;
        let one_way = self.way.expect("there is a sample").micros;

        // It takes more to become far than to stay so.
        let doubt = jitter.min(if self.is_far() { unseen } else { 2 * unseen });

        let span = |micros: i64| Duration::from_micros(micros.max(0) as u64);
        Estimate {
            offset,
            is_far: span(one_way - doubt) >= NEAR,
            longest_way_up: span(ups[0] + seen + unseen + self.busy_gate()),
            round_trip: span(2 * (one_way + seen)),
        }
    }
}
