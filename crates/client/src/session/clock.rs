//! What a player knows of the venue's clock, and of the path to it.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::{Answer, Pong, Refusal, Time};
use serde::{Deserialize, Serialize};

use super::distance::{Distance, NEAR, TOGETHER};
use super::offset::{Offset, Trips};

/// Assumed of every path, since a few samples can agree by chance.
pub const LEAST_JITTER_US: i64 = 15_000;
/// For how long one quick frame or answer outweighs slow pings. Longer than a few frames, in case those are slow or lost.
const QUICK_FRAME_COUNTS_FOR: Duration = Duration::from_millis(300);

/// One ping's two trips, in microseconds. Each is read across two clocks: `up` is the way there plus the
/// offset between them, and `down` is the way back minus it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub up: i64,
    pub down: i64,
    /// When it left and when its pong came, by the player's clock.
    under_way: (i64, i64),
    /// For how long it lay at the gate before it was read.
    wait: i64,
    /// How long after it was due the session's owner asked for it.
    tardiness: i64,
    /// By how much a queue made the way up longer than the way down, or 0.
    pub skew: i64,
    /// Only a newcomer's. The gate answered it along with the ping before, which left well before it: one stall has let both go.
    pub was_held: bool,
    /// The same of the next. That one has waited less, and so tells more of the path.
    is_outdone: bool,
}

impl Sample {
    pub fn round_trip(self) -> i64 {
        self.up + self.down
    }

    fn answered(self) -> i64 {
        self.under_way.1 - self.down
    }

    /// The sample with both ways as long as its way up, since only the way up makes a player far.
    fn evened(self) -> Sample {
        Sample { down: self.down + self.skew, ..self }
    }
}

/// What is estimated from the samples.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Estimate {
    offset: i64,
    /// Whether the path is beyond doubt longer than [`NEAR`].
    pub is_far: bool,
    /// Hardly any packet takes longer than this to the gate, and through it.
    pub longest_way_up: Duration,
    /// So much of that is for a gate that has lately left packets unread.
    pub at_a_busy_gate: Duration,
    pub round_trip: Duration,
}

impl Estimate {
    #[cfg(test)]
    pub fn of_a_near_line(way: Duration) -> Estimate {
        Estimate {
            offset: 0,
            is_far: false,
            longest_way_up: way,
            at_a_busy_gate: Duration::ZERO,
            round_trip: 2 * way,
        }
    }

    pub fn venue_time(&self, now: Duration) -> Time {
        Time((now.as_micros() as u64).saturating_add_signed(self.offset))
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Clock {
    samples: VecDeque<Sample>,
    /// How many of the latest samples were taken since the path last changed.
    on_this_path: usize,
    distance: Option<Distance>,
    /// The echo and the tardiness of the latest pings that were tardy at all.
    tardy: VecDeque<(u64, Duration)>,
    first_heard: Option<Duration>,
    last_heard: Option<Duration>,
    /// When it first pinged at ease. Until then the player is a newcomer.
    first_at_ease: Option<Duration>,
    /// For how long pongs have been coming, but for the gate's stalls.
    listened: Duration,
    /// The first pongs have all come.
    has_begun: bool,
    /// A quick frame or answer has shown a short path. That holds until a slow pong comes after this time: silence says nothing against it.
    near_until: Option<Duration>,
    offset: Option<Offset>,
    /// How many samples in a row have met a queue on the way up.
    queued_up: usize,
    /// The quickest round trip that was ever borne out, and of how many.
    floor: Option<(i64, usize)>,
    /// When the last pong came that was far quicker than the others.
    too_quick: Option<Duration>,
    /// Since when inputs that were answered promptly have all been refused as late.
    late_since: Option<Duration>,
    /// That has gone on for too long, so what is known must be wrong.
    starts_afresh: bool,
    /// Since when answers have been as slow as a far player's, and slower than the path explains.
    slow_since: Option<Duration>,
    last_ping: Duration,
    estimate: Option<Estimate>,
}

impl Clock {
    const KEPT: usize = 16;
    /// For how long pongs are heard before the first estimate. The first few may have waited for the
    /// handshake, and would put the clock ahead.
    const FIRST_AFTER: Duration = Duration::from_millis(150);
    /// So many pongs cannot come in that time unless their pings were held up.
    const A_BUNCH: usize = 4;
    /// With fewer samples than this, ping quickly.
    const ENOUGH: usize = 8;
    /// This many samples in a row that are unlike the others mean a new path, not jitter.
    const NEW_PATH_AFTER: usize = 3;
    /// How far two good clocks drift apart while the samples are kept.
    const DRIFT_US: i64 = 3_000;
    /// More than any jitter could take off the quickest of enough round trips. A quiet line is allowed less.
    const PLAIN_STEP_US: i64 = 60_000;
    /// Longer than it takes to follow a path that has turned slow.
    const AFRESH_AFTER: Duration = Duration::from_secs(5);
    /// Beyond the round trip. An input whose answer took longer may have been held up, and says nothing of the clock.
    const PROMPT_WITHIN: Duration = Duration::from_millis(500);
    /// A newcomer who may be far waits up to this long to be sure, or their first inputs would be late.
    const SURE_WITHIN: Duration = Duration::from_millis(1_500);
    /// A silence teaches nothing, so no more of one counts towards that.
    const LONGEST_COUNTED: Duration = Duration::from_millis(300);
    const BORNE_OUT_WITHIN: Duration = Duration::from_secs(5);
    const CLOSEST_PINGS: Duration = Duration::from_millis(30);
    const MOST_FOR_A_BUSY_GATE_US: i64 = 66_000;

    pub fn estimate(&self) -> Option<&Estimate> {
        self.estimate.as_ref()
    }

    pub fn path_to_stamp_by(&self) -> Option<Estimate> {
        self.estimate.map(|path| Estimate { is_far: path.is_far && self.near_until.is_none(), ..path })
    }

    pub fn is_far(&self) -> bool {
        self.estimate.is_some_and(|path| path.is_far)
    }

    /// It is known from the first pong on, well before there is an estimate.
    pub fn quickest_round_trip(&self) -> Option<Duration> {
        self.path().map(Sample::round_trip).min().map(|micros| Duration::from_micros(micros.max(0) as u64))
    }

    pub fn heeds_frames(&self) -> bool {
        self.distance.as_ref().is_some_and(|it| it.is_far() || it.is_rising())
    }

    /// No frame leaves before its tick starts, so a young one shows a short path, sooner than a ping can.
    /// It says nothing of a queue on the way up, unless it is quicker than the pongs: the line then stalls both ways.
    pub fn on_frame(&mut self, now: Duration, tick_started: Time) {
        let down = micros(now.as_micros() as u64) - micros(tick_started.0);
        let mut pongs = self.samples.iter().rev().take(self.queued_up);
        if self.has_queue_up() && pongs.any(|pong| down >= pong.down - LEAST_JITTER_US) {
            return;
        }
        self.distance.iter_mut().for_each(|it| it.on_frame(down));
        if self.estimate.is_some_and(|path| path.venue_time(now).since(tick_started) < NEAR) {
            self.near_until = Some(now + QUICK_FRAME_COUNTS_FOR);
        }
    }

    /// So does a quick answer, which a busy gate's frames may be too old and too few to do.
    pub fn on_answer(&mut self, now: Duration, acted: Duration) {
        if now < acted + NEAR + if self.has_queue_up() { Duration::ZERO } else { NEAR } {
            self.near_until = Some(now + QUICK_FRAME_COUNTS_FOR);
        }
    }

    /// Only the log knows whether stamps are good, so it has the last word. But a player whose pings have proved them
    /// near stays so: it may be their own computer that is late.
    pub fn on_verdict(&mut self, now: Duration, acted: Duration, answer: Answer) {
        let is_prompt = self.estimate.is_some_and(|path| now < acted + path.round_trip + Self::PROMPT_WITHIN);
        match answer {
            Answer::Accepted(_) => self.late_since = None,
            Answer::Refused(Refusal::Late) if is_prompt => {
                self.starts_afresh |= now >= *self.late_since.get_or_insert(now) + Self::AFRESH_AFTER
                    && self.distance.as_ref().is_some_and(Distance::is_unproven);
            }
            _ => {}
        }
    }

    pub fn is_settled(&self) -> bool {
        let in_doubt = self.distance.as_ref().is_some_and(Distance::is_in_doubt);
        self.on_this_path >= Self::ENOUGH
            && !in_doubt
            && !self.offset.as_ref().is_some_and(Offset::is_in_doubt)
    }

    fn has_queue_up(&self) -> bool {
        self.queued_up >= Self::NEW_PATH_AFTER
    }

    /// Whether a packet that is going anyway should take a ping, as the path may just have turned long. Until that is proved, the
    /// player's inputs come at the very edge of their window. One pong ends the suspicion, so a slow log draws few.
    pub fn probes(&mut self, now: Duration, are_answers_slow: bool) -> bool {
        self.slow_since = are_answers_slow.then(|| self.slow_since.unwrap_or(now));
        let is_unexplained = |since: Duration| {
            self.samples.back().is_some_and(|it| it.under_way.0 < micros(since.as_micros() as u64))
        };
        let is_suspect = self.slow_since.is_some_and(is_unexplained) && !self.is_far();
        (is_suspect || self.distance.as_ref().is_some_and(|it| it.may_have_turned_far()))
            && now >= self.last_ping + Self::CLOSEST_PINGS
    }

    pub fn note_at_ease(&mut self, now: Duration) {
        self.first_at_ease.get_or_insert(now);
    }

    /// Gives the echo for a ping that is sent `now`.
    pub fn ping(&mut self, now: Duration, tardiness: Duration) -> u64 {
        self.last_ping = now;
        let echo = now.as_micros() as u64;
        if !tardiness.is_zero() {
            self.tardy.truncate(Self::KEPT - 1);
            self.tardy.push_front((echo, tardiness));
        }
        echo
    }

    /// `pong.echo` is when the ping was sent, on the same clock as `now`.
    pub fn learn(&mut self, now: Duration, pong: &Pong) {
        let up = micros(pong.received.0) - micros(pong.echo);
        let down = micros(now.as_micros() as u64) - micros(pong.sent.0);
        let wait = (micros(pong.sent.0) - micros(pong.received.0)).max(0);
        let tardy = self.tardy.iter().find(|&&(echo, _)| echo == pong.echo);
        let tardiness = tardy.map_or(0, |it| micros(it.1.as_micros() as u64));
        let under_way = (micros(pong.echo), micros(now.as_micros() as u64));
        let mut sample =
            Sample { up, down, under_way, wait, tardiness, skew: 0, was_held: false, is_outdone: false };
        // A newcomer has few other samples, so one stall would pass for their line's jitter. Later it must, as a line
        // that keeps stalling would otherwise pass for a longer one.
        let is_a_newcomers = self.first_at_ease.is_none_or(|at| pong.echo < at.as_micros() as u64);
        if let Some(last) = self.samples.back_mut().filter(|_| is_a_newcomers) {
            sample.was_held = sample.answered().abs_diff(last.answered()) < TOGETHER.as_micros() as u64
                && under_way.0 >= last.under_way.0 + Self::CLOSEST_PINGS.as_micros() as i64;
            last.is_outdone |= sample.was_held;
        }

        if self.may_span_a_stop(now, sample) {
            return;
        }
        if self.starts_afresh {
            *self =
                Clock { estimate: self.estimate, tardy: std::mem::take(&mut self.tardy), ..Clock::default() };
        }
        if self.estimate.is_none() && self.first_heard.is_some_and(|first| now >= first + Self::FIRST_AFTER) {
            self.forget_the_handshake();
        }
        // One sample's way up and another's way down make a round trip too. If that is quicker than any can be, one of
        // the clocks has stepped in between, and together they would make a far player seem near.
        let least = self.least_possible(sample);
        self.samples.retain(|old| (old.up + sample.down).min(sample.up + old.down) >= least);
        if self.samples.len() == Self::KEPT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.on_this_path = (self.on_this_path + 1).min(self.samples.len());
        if self.path_has_changed() {
            self.on_this_path = Self::NEW_PATH_AFTER;
        }
        let busy = self.busy();
        let sample = Sample { skew: self.skew(sample, busy), ..sample };
        *self.samples.back_mut().expect("there is a sample") = sample;
        self.queued_up = if sample.skew > 0 { self.queued_up + 1 } else { 0 };
        if sample.round_trip() >= 2 * NEAR.as_micros() as i64 || self.has_queue_up() {
            self.near_until.take_if(|until| now >= *until);
        }
        let offset = self.follow_offset(now);

        let mut distance = self.distance.take().unwrap_or_else(|| Distance::new(now));
        distance.learn(now, sample.evened(), self.always_busy(), |count| self.jitter_of(count));
        let distance = self.distance.insert(distance);
        let (is_far, is_in_doubt) = (distance.is_far(), distance.is_in_doubt());
        let first_after = if is_in_doubt { Self::SURE_WITHIN } else { Self::FIRST_AFTER };
        self.first_heard.get_or_insert(now);
        let silence = self.last_heard.replace(now).map_or(Duration::ZERO, |last| now.saturating_sub(last));
        self.listened += silence.min(Self::LONGEST_COUNTED);
        if self.estimate.is_some() || self.listened >= first_after {
            self.estimate = Some(self.reckon(offset, is_far));
        }
    }

    /// One such ping would make a far player seem near for many seconds. So it takes a second, sent after the first came back.
    fn may_span_a_stop(&mut self, now: Duration, sample: Sample) -> bool {
        let is_too_quick = |it: &Sample| sample.round_trip() < it.round_trip() - 2 * LEAST_JITTER_US;
        if !self.is_far() || !self.samples.iter().all(is_too_quick) {
            return false;
        }
        let first = self.too_quick.filter(|&first| now < first + Self::BORNE_OUT_WITHIN).unwrap_or(now);
        self.too_quick = Some(first);
        sample.under_way.0 <= micros(first.as_micros() as u64)
    }

    /// Pings that waited for the handshake all come back together. Their wait would pass for jitter, and a far player
    /// would take seconds longer to be sure of being far.
    fn forget_the_handshake(&mut self) {
        if std::mem::replace(&mut self.has_begun, true) || self.samples.len() < Self::A_BUNCH {
            return;
        }
        let quickest = self.samples.iter().map(|it| it.up).min().expect("there are samples");
        self.samples.retain(|it| it.up <= quickest + LEAST_JITTER_US);
        (self.on_this_path, self.distance, self.floor) = (self.samples.len(), None, None);
    }

    /// The least that a round trip can take, now that this sample has come.
    fn least_possible(&mut self, sample: Sample) -> i64 {
        let (floor, count) = self.floor.unwrap_or((i64::MAX, 0));
        let (floor, count) = *self.floor.insert((floor.min(self.sure_round_trip()), count.saturating_add(1)));
        let floor = floor.min(sample.round_trip());
        let mut trips = Vec::from_iter(self.samples.iter().chain([&sample]).map(|it| it.round_trip()));
        trips.sort_unstable();
        let noise = trips[trips.len() / 2] - floor;
        let step = (noise + LEAST_JITTER_US).min(Self::PLAIN_STEP_US);
        let plain = (count > Self::ENOUGH).then_some(floor - noise - step);
        plain.unwrap_or(i64::MIN).max(-Self::DRIFT_US)
    }

    /// Newest first.
    fn path(&self) -> impl Iterator<Item = Sample> + Clone {
        self.samples.iter().rev().take(self.on_this_path).copied()
    }

    fn path_has_changed(&self) -> bool {
        let trips = self.path().map(Sample::round_trip);
        let older = trips.clone().skip(Self::NEW_PATH_AFTER);
        let Some((least, most)) = older.clone().min().zip(older.max()) else { return false };
        let usual = least - LEAST_JITTER_US..=most + LEAST_JITTER_US;
        trips.take(Self::NEW_PATH_AFTER).all(|trip| !usual.contains(&trip))
    }

    /// The quickest of some trips on this path, and how much slower the others are.
    fn spread(&self, trip: fn(Sample) -> i64) -> (i64, i64) {
        spread_of(self.path().map(trip))
    }

    /// Among so many of the latest samples. What one stall has let go counts once.
    fn jitter_of(&self, latest: usize) -> i64 {
        let samples = self.path().filter(|it| !it.is_outdone).take(latest);
        let (up, down) =
            (spread_of(samples.clone().map(|it| it.up)), spread_of(samples.map(|it| it.evened().down)));
        up.1.max(down.1).max(LEAST_JITTER_US)
    }

    /// What may have been added to every trip. A computer that stalls now and then adds nothing to the quickest, so
    /// the median bounds this too.
    fn always_busy(&self) -> i64 {
        let latest = self.samples.iter().rev().filter(|it| !it.is_outdone).take(Self::ENOUGH);
        let mut delays = Vec::from_iter(latest.map(|it| it.wait + it.tardiness / 2));
        delays.sort_unstable();
        self.busy().min(4 * delays[delays.len() / 2])
    }

    /// A computer that is slow to take up one packet is about as slow to pass on another, and that would
    /// count as part of a trip.
    fn busy(&self) -> i64 {
        let latest = || self.samples.iter().rev().take(Self::ENOUGH);
        let longest = |delay: fn(&Sample) -> i64| latest().map(delay).max().expect("there is a sample");
        longest(|it| it.wait) + longest(|it| it.tardiness) / 2
    }

    /// Neither jitter, which is on both ways, nor what busy computers may have added is a queue.
    fn skew(&self, sample: Sample, busy: i64) -> i64 {
        let Some(offset) = self.offset.as_ref().filter(|_| self.samples.len() > Self::ENOUGH) else {
            return 0;
        };
        let jitter = self.spread(|it| it.up).1.min(self.spread(|it| it.down).1).max(LEAST_JITTER_US);
        let skew = offset.skew(sample, 2 * jitter);
        if skew < 0 || skew > 4 * busy { skew } else { 0 }
    }

    /// The quickest round trip that a pong and a later ping make together. Unlike a
    /// ping's own, it is timed by the venue's clock, so no number of stops of the player's can make it seem quicker.
    fn back_and_there(&self) -> Option<i64> {
        let trips = self.samples.iter().flat_map(|pong| {
            let later = self.samples.iter().filter(|ping| pong.under_way.1 < ping.under_way.0);
            later.map(|ping| pong.down + ping.up)
        });
        trips.min()
    }

    /// The quickest that two pings have shown, one after the other, and that the venue's clock bears out. If the player's
    /// clock stops for a moment, all pings that are under way seem quicker than any can be.
    fn sure_round_trip(&self) -> i64 {
        let Some(quickest) = self.samples.iter().min_by_key(|it| it.round_trip()) else { return i64::MAX };
        let (left, came) = quickest.under_way;
        let others = self.samples.iter().filter(|it| it.under_way.1 < left || came < it.under_way.0);
        let second = others.map(|it| it.round_trip()).min();
        second.max(self.back_and_there()).unwrap_or(quickest.round_trip())
    }

    fn follow_offset(&mut self, now: Duration) -> i64 {
        let least = |trip: fn(Sample) -> i64| {
            self.samples.iter().copied().map(trip).min().expect("there is a sample")
        };
        let back_and_there = self.back_and_there();
        // Jitter only ever adds, so the quickest trip each way is the truest, and they need not be one ping's.
        let trips = Trips {
            up: least(|it| it.up),
            down: least(|it| it.down),
            round_trip: back_and_there.map_or(i64::MAX, |_| self.sure_round_trip()),
            back_and_there,
            are_few: self.samples.iter().filter(|it| it.skew != 0).count() > Self::KEPT / 4,
        };
        let now = micros(now.as_micros() as u64);
        let known = self.offset.take().filter(|_| self.samples.len() > Self::ENOUGH);
        let offset = self.offset.insert(known.unwrap_or(Offset::measure(now, trips)));
        offset.follow(now, trips);
        offset.micros
    }

    /// The log seals a tick a few milliseconds after its window closes, so what reaches a busy gate just in
    /// time is still refused. Pongs say how long that gate leaves packets unread. An input then waits about
    /// as long again, while the gate reads on.
    fn busy_gate(&self) -> i64 {
        let longest = self.samples.iter().map(|sample| sample.wait).max().expect("there is a sample");
        (2 * longest).min(Self::MOST_FOR_A_BUSY_GATE_US)
    }

    fn reckon(&self, offset: i64, is_far: bool) -> Estimate {
        let ((up, seen), (down, _)) = (self.spread(|it| it.up), self.spread(|it| it.down));
        // What so few samples may have missed, at either end of the spread.
        let unseen = 2 * seen.max(LEAST_JITTER_US) / self.on_this_path as i64;
        // A path that has just turned slow must not be taken for a gate that does not answer.
        let latest = self.path().take(Self::NEW_PATH_AFTER).map(Sample::round_trip).min();
        let span = |micros: i64| Duration::from_micros(micros.max(0) as u64);
        Estimate {
            offset,
            is_far,
            longest_way_up: span(up - offset + seen + unseen + self.busy_gate()),
            at_a_busy_gate: span(self.busy_gate()),
            round_trip: span(latest.expect("there is a sample").max(up + down + 2 * seen)),
        }
    }
}

/// The quickest of some trips, and how much slower the others are.
fn spread_of(trips: impl Iterator<Item = i64>) -> (i64, i64) {
    let mut slots = [0; Clock::KEPT];
    let count = slots.iter_mut().zip(trips).map(|(slot, trip)| *slot = trip).count();
    let trips = &mut slots[..count];
    trips.sort_unstable();
    // One ping that was held up says little about the next packet, so the median bounds the spread.
    (trips[0], (trips[count - 1] - trips[0]).min(3 * (trips[count / 2] - trips[0]) + LEAST_JITTER_US))
}

/// Cut off far beyond any real time, and where no sum of a few overflows.
fn micros(time: u64) -> i64 {
    time.min(1 << 56) as i64
}

#[cfg(test)]
mod tests {
    use quayside_wire::{Schedule, Terms};
    use quayside_world::Tick;

    use super::*;

    /// What a newcomer's estimates say of being far, one for each pong, if their gate stops for a while. Over TCP the gate
    /// knows only when the last of the pings that it then reads arrived.
    fn far_behind_a_stall(way_ms: u64, stall: std::ops::Range<u64>, is_tcp: bool) -> Vec<bool> {
        let terms = Terms { version: 1, schedule: Schedule { tick: Tick(1), starts: Time(0) }, venue: 0 };
        let (ms, mut clock) = (Duration::from_millis, Clock::default());
        let last_held = (stall.end - way_ms - 1) / 100 * 100 + way_ms;
        let estimates = (0..8_000).step_by(100).filter_map(|left| {
            let came = left + way_ms;
            let is_held = stall.contains(&came);
            let stamped = if is_held && is_tcp { last_held } else { came };
            let read = if is_held { stall.end } else { came };
            let (received, sent) = (Time(1 << 50) + ms(stamped), Time(1 << 50) + ms(read));
            let echo = clock.ping(ms(left), Duration::ZERO);
            clock.learn(ms(read + way_ms), &Pong { echo, received, sent, terms });
            clock.estimate().map(|it| it.is_far)
        });
        estimates.collect()
    }

    #[test]
    fn a_newcomer_whose_gate_stalls_as_they_join_knows_from_the_first_whether_they_are_far() {
        for (way_ms, is_tcp) in [245, 280].into_iter().flat_map(|way| [(way, false), (way, true)]) {
            for (begins, lasts) in (0..3_000).step_by(70).flat_map(|at| [(at, 500), (at, 2_000)]) {
                let said = far_behind_a_stall(way_ms, begins..begins + lasts, is_tcp);
                let case = format!("{way_ms} ms away, stalled for {lasts} from {begins}, TCP: {is_tcp}");
                assert!(said.len() > 40 && said.iter().all(|&it| it == (way_ms > 250)), "{case}: {said:?}");
            }
        }
    }

    /// A ping is under way as the player's clock stops, and so seems to have been quicker than any can be.
    #[test]
    fn a_far_players_clock_is_put_right_after_it_has_stopped_for_less_than_a_round_trip() {
        let terms = Terms { version: 1, schedule: Schedule { tick: Tick(1), starts: Time(0) }, venue: 0 };
        for (way_ms, stop_ms) in [(280, 250), (200, 150), (280, 400), (200, 50)] {
            let own = |ms: u64| Duration::from_millis(ms - ms.saturating_sub(30_100).min(stop_ms));
            let venues = |ms: u64| Time(1 << 50) + Duration::from_millis(ms);
            let mut clock = Clock::default();
            for sent in (0..40_000).step_by(300) {
                let (echo, at_gate) = (clock.ping(own(sent), Duration::ZERO), venues(sent + way_ms));
                clock.learn(own(sent + 2 * way_ms), &Pong { echo, received: at_gate, sent: at_gate, terms });
                assert!(sent < 20_000 || way_ms < 250 || clock.is_far(), "it seems near after {stop_ms} ms");
            }
            let error = clock.estimate().unwrap().venue_time(own(41_000)).0.abs_diff(venues(41_000).0);
            assert!(error < 2_000, "it is {error} µs wrong, after {stop_ms} ms at {way_ms}");
        }
    }

    /// Eight pings have been sent and answered since the stop.
    #[test]
    fn a_far_players_clock_is_put_right_within_a_few_pings_of_a_short_stop() {
        let terms = Terms { version: 1, schedule: Schedule { tick: Tick(1), starts: Time(0) }, venue: 0 };
        for (way_ms, stop_ms) in [(280, 250), (200, 150), (280, 400), (200, 50)] {
            let own = |ms: u64| Duration::from_millis(ms - ms.saturating_sub(30_100).min(stop_ms));
            let venues = |ms: u64| Time(1 << 50) + Duration::from_millis(ms);
            let mut clock = Clock::default();
            for sent in (0..33_000).step_by(300) {
                let (echo, at_gate) = (clock.ping(own(sent), Duration::ZERO), venues(sent + way_ms));
                clock.learn(own(sent + 2 * way_ms), &Pong { echo, received: at_gate, sent: at_gate, terms });
            }
            let error = clock.estimate().unwrap().venue_time(own(33_300)).0.abs_diff(venues(33_300).0);
            assert!(error < 2_000, "it is {error} µs wrong, after {stop_ms} ms at {way_ms}");
        }
    }

    /// Each stop shortens a ping, and the two must not bear each other out.
    #[test]
    fn a_far_players_clock_is_put_right_after_two_short_stops() {
        let terms = Terms { version: 1, schedule: Schedule { tick: Tick(1), starts: Time(0) }, venue: 0 };
        let lost =
            |ms: u64| [30_100, 30_600].map(|from| ms.saturating_sub(from).min(150)).iter().sum::<u64>();
        let own = |ms: u64| Duration::from_millis(ms - lost(ms));
        let venues = |ms: u64| Time(1 << 50) + Duration::from_millis(ms);
        let mut clock = Clock::default();
        for sent in (0..90_000).step_by(300) {
            let (echo, at_gate) = (clock.ping(own(sent), Duration::ZERO), venues(sent + 200));
            clock.learn(own(sent + 400), &Pong { echo, received: at_gate, sent: at_gate, terms });
        }
        let error = clock.estimate().unwrap().venue_time(own(91_000)).0.abs_diff(venues(91_000).0);
        assert!(error < 2_000, "it is {error} µs wrong, a minute later");
    }

    /// How many of 300 players are over 10 ms wrong, half a minute after up to 12 stops at random. Before those, their path
    /// has become so much longer each way.
    fn left_wrong_by_stops(longer_ms: u64) -> usize {
        let terms = Terms { version: 1, schedule: Schedule { tick: Tick(1), starts: Time(0) }, venue: 0 };
        let is_left_wrong = |&seed: &u64| {
            let mut random = fastrand::Rng::with_seed(seed);
            let (way_ms, mut end) = (random.u64(20..300), 30_000);
            let stops = Vec::from_iter((0..random.u8(1..=12)).map(|_| {
                let (from, length) = (end + random.u64(50..1_000), random.u64(20..400));
                end = from + length;
                (from, length)
            }));
            let lost = |ms: u64| {
                stops.iter().map(|&(from, length)| ms.saturating_sub(from).min(length)).sum::<u64>()
            };
            let own = |ms: u64| Duration::from_millis(ms - lost(ms));
            let venues = |ms: u64| Time(1 << 50) + Duration::from_millis(ms);
            let (mut clock, last) = (Clock::default(), end + 30_000);
            for sent in (0..last).step_by(if random.bool() { 100 } else { 300 }) {
                let [up, down] =
                    [(); 2].map(|()| way_ms + random.u64(..5) + longer_ms * u64::from(sent > 10_000));
                let (echo, at_gate) = (clock.ping(own(sent), Duration::ZERO), venues(sent + up));
                clock.learn(own(sent + up + down), &Pong { echo, received: at_gate, sent: at_gate, terms });
            }
            clock.estimate().unwrap().venue_time(own(last)).0.abs_diff(venues(last).0) > 10_000
        };
        (0..300).filter(is_left_wrong).count()
    }

    #[test]
    fn a_clock_is_put_right_after_any_number_of_stops_also_on_a_path_that_has_become_longer() {
        assert_eq!([0, 10, 20, 100].map(left_wrong_by_stops), [0; 4]);
    }
}
