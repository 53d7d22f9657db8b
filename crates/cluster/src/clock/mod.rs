//! The venue's clock.
//!
//! The control replicas keep it. They set it from the median of their wall clocks when none of them has
//! it, carry it on their monotonic clocks, and from then on let that median steer it only very gently.
//! So no wall clock that steps can move a show, not even all of them at once. Every process follows the
//! median of what the timekeepers say.
//!
//! Timekeepers that all restart set it anew, while others may still have the old time. Nobody's clock can go back,
//! so of two settings the later wins. Only a replica's counts, as other parts' keys are trusted less.
//!
//! Wall clocks that were wrong at a cold start leave the venue's clock wrong for as long as any process runs. A
//! show needs only that all agree, so that is left alone. Only tickets are dated by the world outside, and they are
//! judged by the median of the timekeepers' wall clocks, which an operator can put right at any time.
//!
//! An answer says only that the time was read between question and answer, and a clock that lies in that
//! span is left alone. A slow answer, or a pause, therefore makes a wide span and never a wrong one.
//! A process that has only ever had slow answers takes the earliest time that they allow. So it is never ahead, which could
//! move other clocks, and the first quick answer puts it right at once.

#[cfg(test)]
mod tests;

use std::time::Duration;

use quayside_wire::Time;

use crate::protocol::address::Group;
use crate::protocol::message::{AskTime, Setting, TellTime, WallOffset};
use crate::{Address, Layout, Message, Outbox};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// The first answers are slowed by handshakes, so a new process asks more often for a while.
const ASK_EVERY_AT_FIRST: Duration = Duration::from_millis(40);
const HASTY_ROUNDS: u32 = 5;
/// A timekeeper's reading counts for this long.
const READING_COUNTS_FOR: Duration = Duration::from_millis(3500);
/// An answer that took longer is a poor basis for setting the clock.
const SLOWEST_ANSWER: Duration = Duration::from_millis(500);
/// How long a new process goes on asking for a quicker one.
const SETTLES_FOR_SLOW_AFTER: Duration = Duration::from_secs(5);
/// Half of the quickest round trip is taken to be spent each way, but no more than this.
const SURE_TRANSIT: Duration = Duration::from_millis(1);
/// How long a majority of timekeepers waits for the others, one of which may have the time already.
const WAIT_FOR_ALL: Duration = Duration::from_millis(200);
/// A clock that is ahead loses one part in this many until it is right.
const FALL_BACK_ONE_IN: i64 = 10;
/// Clocks of two settings that are further apart than this would take too long to meet in that way.
const APART: Duration = Duration::from_millis(100);
/// By then a replica that has the later time has told the timekeepers, and they have been asked again.
const APART_FOR: Duration = Duration::from_millis(2500);
/// The wall clocks steer by one part in this many: twice the drift of a poor crystal.
const STEER_ONE_IN: i64 = 5000;

/// Wall clocks that are nearer than this to the venue's clock are taken to say the same.
const WALLS_APART: Duration = Duration::from_secs(5);

/// A machine's two clocks, read together.
#[derive(Clone, Copy, Debug)]
pub struct Local {
    /// Monotonic, and not slewed with the wall clock. It goes on while the process is paused.
    pub uptime: Duration,
    pub wall: Time,
}

/// Microseconds to add to the uptime.
type Offset = i64;

#[derive(Clone, Copy, Debug)]
struct Reading {
    asked: Duration,
    answered: Duration,
    /// Neither question nor answer was quicker than this, which narrows the span at both ends.
    transit: Duration,
    wall: Time,
    venue: Option<Time>,
}

impl Reading {
    /// The offset nearest to `ours` that agrees with `told`. With none of ours, that of our wall clock if it
    /// agrees, as first answers are slow and their spans wide; or else the earliest that does.
    fn nearest(&self, told: Time, ours: Option<Offset>, local: Local) -> Offset {
        let offset_at = |uptime| (told.0 as i64).saturating_sub(micros(uptime));
        let (earliest, latest) =
            (offset_at(self.answered - self.transit), offset_at(self.asked + self.transit));
        let guess = Some(local.wall_offset()).filter(|&wall| wall <= offset_at(self.asked));
        ours.or(guess.filter(|_| !self.is_slow())).unwrap_or(earliest).clamp(earliest, latest)
    }

    fn is_slow(&self) -> bool {
        self.answered - self.asked > SLOWEST_ANSWER
    }
}

impl Local {
    fn wall_offset(self) -> Offset {
        self.wall.0 as i64 - micros(self.uptime)
    }
}

#[derive(Debug)]
pub struct Clock {
    layout: Layout,
    me: Address,
    life: u64,
    /// The latest from each timekeeper but this one.
    readings: Vec<Option<Reading>>,
    first_answer: Option<Duration>,
    /// Whether a quick answer has told it the venue's time. From then on no slow one counts.
    has_been_near: bool,
    offset: Option<Offset>,
    setting: Setting,
    /// How far ahead the clock was at `corrected`. It loses that gradually, as it may not run backwards.
    excess: i64,
    /// Since when that has been over [`APART`].
    apart_since: Option<Duration>,
    /// How far ahead the wall clocks were at `corrected`. It is steered that far and no further.
    steering: i64,
    corrected: Duration,
    wall_offset: WallOffset,
    majority_since: Option<Duration>,
    hasty_rounds: u32,
    last_hasty_round: Duration,
    next_round: Duration,
}

impl Clock {
    /// `life` is any number that earlier runs of this process did not use.
    pub fn new(layout: Layout, me: Address, life: u64) -> Clock {
        Clock {
            layout,
            me,
            life,
            readings: vec![None; layout.replicas.into()],
            first_answer: None,
            has_been_near: false,
            offset: None,
            setting: Setting::default(),
            excess: 0,
            apart_since: None,
            steering: 0,
            corrected: Duration::ZERO,
            wall_offset: WallOffset::default(),
            majority_since: None,
            hasty_rounds: HASTY_ROUNDS,
            last_hasty_round: Duration::ZERO,
            next_round: Duration::ZERO,
        }
    }

    /// None until the clock is first set.
    pub fn now(&self, uptime: Duration) -> Option<Time> {
        Some(Time(self.offset_at(uptime)?.saturating_add(micros(uptime)).max(0) as u64))
    }

    /// From the venue's clock to the one by which tickets are judged.
    pub fn wall_offset(&self) -> WallOffset {
        self.wall_offset
    }

    /// How long ago this process asked the question, if the message answers one. The first questions also wait for handshakes, and
    /// do not count, however late they are answered.
    pub fn round_trip(&self, uptime: Duration, message: &Message) -> Option<Duration> {
        let Message::TellTime(TellTime { question, .. }) = message else { return None };
        let counts = question.life == self.life && question.asked > self.last_hasty_round;
        uptime.checked_sub(question.asked).filter(|_| counts)
    }

    /// Takes the messages that are about the time, and gives any other back.
    pub fn handle<Job>(
        &mut self,
        local: Local,
        from: Address,
        message: Message,
        out: &mut Outbox<Job>,
    ) -> Option<Message> {
        match message {
            Message::AskTime(question) => {
                question.has.into_iter().for_each(|theirs| self.yield_to_later(local, theirs));
                let (venue, setting) = (self.now(local.uptime), self.setting);
                out.send(from, TellTime { question, wall: local.wall, venue, setting });
            }
            Message::TellTime(answer) => self.hear(local, from, answer),
            other => return Some(other),
        }
        None
    }

    pub fn wake<Job>(&mut self, local: Local, out: &mut Outbox<Job>) {
        if local.uptime < self.next_round {
            return;
        }
        self.correct(local);
        let before = self.wall_offset;
        self.wall_offset = self.measure_walls(local).unwrap_or(before);
        if before.micros != 0 || self.wall_offset.micros != 0 {
            out.send(self.me, self.wall_offset);
        }
        self.hasty_rounds = self.hasty_rounds.saturating_sub(self.offset.is_some().into());
        if self.hasty_rounds > 0 {
            self.last_hasty_round = local.uptime;
        }
        self.next_round = local.uptime + if self.hasty_rounds > 0 { ASK_EVERY_AT_FIRST } else { ASK_EVERY };
        let has = self.now(local.uptime).map(|now| (now, self.setting));
        for timekeeper in self.layout.replicas_of(Group::Control).filter(|&timekeeper| timekeeper != self.me)
        {
            out.send(timekeeper, AskTime { life: self.life, asked: local.uptime, has });
        }
    }

    /// Whether it stays ahead of the timekeepers, or is so far ahead that it would take a minute to fall back. Its part must
    /// then start again, as it cannot go back in time.
    pub fn is_stranded(&self) -> bool {
        let stays_apart = self.apart_since.is_some_and(|since| self.corrected > since + APART_FOR);
        stays_apart || self.excess > 60_000_000 / FALL_BACK_ONE_IN
    }

    /// As an uptime.
    pub fn next_wake(&self) -> Duration {
        self.next_round
    }

    /// Moves this clock forward to an asker's, if that is later and goes back to another setting. An asker that is
    /// ahead under our own setting only has a fast crystal, and is ignored.
    ///
    /// The question may have been delayed, so the time that we take from it gets a new setting and not the asker's.
    /// Under the asker's setting, a fresher question could no longer correct it.
    fn yield_to_later(&mut self, local: Local, (theirs, setting): (Time, Setting)) {
        if setting != self.setting && self.now(local.uptime).is_some_and(|ours| theirs > ours + APART) {
            self.offset = Some(theirs.0 as i64 - micros(local.uptime));
            self.setting = Setting(self.life.wrapping_add(theirs.0));
            (self.excess, self.corrected) = (0, local.uptime);
            (self.hasty_rounds, self.next_round) = (HASTY_ROUNDS, local.uptime);
            self.readings.fill(None);
        }
    }

    fn hear(&mut self, local: Local, from: Address, TellTime { question, wall, venue, setting }: TellTime) {
        let Address::Log(Group::Control, timekeeper) = from else { return };
        let Some(latest) = self.readings.get_mut(timekeeper.index()) else { return };
        let Some(took) = local.uptime.checked_sub(question.asked) else { return };
        if question.life != self.life {
            return;
        }
        let has_waited =
            question.asked >= *self.first_answer.get_or_insert(local.uptime) + SETTLES_FOR_SLOW_AFTER;
        let is_quick = took <= SLOWEST_ANSWER;
        if (is_quick || (has_waited && !self.has_been_near))
            && latest.is_none_or(|latest| latest.asked < question.asked)
        {
            let transit = latest.map_or(SURE_TRANSIT, |latest| latest.transit).min(took / 2);
            *latest = Some(Reading { asked: question.asked, answered: local.uptime, transit, wall, venue });
            if is_quick && venue.is_some() {
                // Their wide spans would outvote it.
                self.readings.iter_mut().for_each(|reading| _ = reading.take_if(|it| it.is_slow()));
                self.has_been_near = true;
            }
            self.correct(local);
            // Timekeepers that were each set, and agree, come to name one setting, and the others copy it.
            let agrees = |(ours, theirs): (Time, Time)| ours.since(theirs).max(theirs.since(ours)) <= APART;
            if self.now(local.uptime).zip(venue).is_some_and(agrees) {
                self.setting = if self.is_timekeeper() { self.setting.max(setting) } else { setting };
            }
        }
    }

    fn correct(&mut self, local: Local) {
        let Some(ours) = self.offset_at(local.uptime) else {
            self.offset = self.agreed(local, None).or_else(|| self.first_setting(local));
            self.corrected = local.uptime;
            return;
        };
        let agreed = self.agreed(local, Some(ours)).unwrap_or(ours);
        self.offset = Some(ours.max(agreed));
        self.excess = (ours - agreed).max(0);
        self.apart_since = self.apart_since.or(Some(local.uptime)).filter(|_| self.excess > micros(APART));
        self.steering = self.walls(local, Some(agreed)).map_or(0, |walls| walls - agreed);
        self.corrected = local.uptime;
    }

    /// The median of the timekeepers' venue clocks. Of two the later, as catching up takes no time.
    fn agreed(&self, local: Local, ours: Option<Offset>) -> Option<Offset> {
        let told = self.recent(local).filter_map(|reading| {
            // The other timekeepers have been steered as we have, since they answered.
            let steered = self.steered(local.uptime - reading.answered);
            Some(reading.nearest(Time(reading.venue?.0.saturating_add_signed(steered)), ours, local))
        });
        let offsets = sorted(told.chain(ours.filter(|_| self.is_timekeeper())));
        offsets.get(offsets.len() / 2).copied()
    }

    /// For a timekeeper that hears a majority, the median of their wall clocks. Of two the earlier, as time
    /// that has been sealed cannot be taken back.
    fn walls(&self, local: Local, ours: Option<Offset>) -> Option<Offset> {
        let own = local.wall_offset();
        let offsets =
            sorted(self.recent(local).map(|reading| reading.nearest(reading.wall, ours, local)).chain([own]));
        (self.is_timekeeper() && 2 * offsets.len() > self.readings.len())
            .then(|| offsets[(offsets.len() - 1) / 2])
    }

    /// The median of a majority of the timekeepers' wall clocks. Of two, the one that is nearer to the venue's clock.
    fn measure_walls(&self, local: Local) -> Option<WallOffset> {
        let ours = self.offset_at(local.uptime)?;
        let told = self.recent(local).map(|reading| reading.nearest(reading.wall, Some(ours), local));
        let offsets = sorted(told.chain(self.is_timekeeper().then(|| local.wall_offset())));
        let middle = offsets.get(offsets.len().checked_sub(1)? / 2..=offsets.len() / 2)?;
        let ahead = middle.iter().map(|walls| walls - ours).min_by_key(|ahead| ahead.abs())?;
        let micros = if ahead.abs() > micros(WALLS_APART) { ahead } else { 0 };
        (2 * offsets.len() > self.readings.len()).then_some(WallOffset { micros })
    }

    fn first_setting(&mut self, local: Local) -> Option<Offset> {
        let walls = self.walls(local, None)?;
        let waited = local.uptime - *self.majority_since.get_or_insert(local.uptime);
        if waited < WAIT_FOR_ALL && self.recent(local).count() + 1 < self.readings.len() {
            return None;
        }
        self.setting = Setting(self.life);
        Some(walls)
    }

    fn recent(&self, local: Local) -> impl Iterator<Item = &Reading> {
        self.readings
            .iter()
            .flatten()
            .filter(move |reading| local.uptime - reading.answered < READING_COUNTS_FOR)
    }

    fn offset_at(&self, uptime: Duration) -> Option<Offset> {
        let since = uptime.saturating_sub(self.corrected);
        Some(self.offset? + (self.steered(since) - self.excess).max(-micros(since) / FALL_BACK_ONE_IN))
    }

    fn steered(&self, span: Duration) -> i64 {
        let most = micros(span) / STEER_ONE_IN;
        self.steering.clamp(-most, most)
    }

    fn is_timekeeper(&self) -> bool {
        matches!(self.me, Address::Log(Group::Control, _))
    }
}

fn micros(span: Duration) -> i64 {
    span.as_micros() as i64
}

fn sorted(offsets: impl Iterator<Item = Offset>) -> Vec<Offset> {
    let mut offsets: Vec<_> = offsets.collect();
    offsets.sort_unstable();
    offsets
}
