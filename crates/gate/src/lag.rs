//! Whether a thread serves its players worse than other gates would.
//!
//! Its *lag* is how long after the directors' announcement it has a final tick in hand. That takes in a stall of any thread on the
//! way, a slow line and a scene that does not come, and none of the venue's own delays. Nor does it depend on having players, so a
//! gate that has given them all up shows when it is well again, at nobody's cost.
//!
//! Whatever lag is beyond [`bar`] of its partners' adds to a debt. With a little the thread is *behind*. From when it is large
//! until it has been paid off, the thread is *slow*.
//! See `journal/a-slow-gate.md`.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_cluster::protocol::message::Timeliness;
use quayside_cluster::timeouts::{LAG_FORGIVEN, MOST_LAG, SLOW_AFTER};
use quayside_wire::{FINAL_WITHIN, Schedule, TICK, Time};
use quayside_world::{BodyId, Tick};

/// A final tick that is older than this is late already (P4).
pub const LATE_AFTER: Duration = Duration::from_millis(500);
/// The most that a tick adds to the debt. It is also the lag of one whose players lack its provisional state, or are sent stale ticks.
const GRAVE: Duration = Duration::from_millis(60);
const IN_A_ROW: u32 = (SLOW_AFTER.as_micros() / TICK.as_micros()) as u32;
const SLOW_AT: Duration = GRAVE.saturating_mul(IN_A_ROW);
/// To send on a newcomer costs little, so it takes less.
const BEHIND_AT: Duration = SLOW_AT.checked_div(4).expect("four is not zero");
/// Players who are in are moved only for the ticks that lag by more, which partners may have to cover. Short stalls cost them less than a move does.
const BEARABLE: Duration = TICK;
/// A slow thread has asked all of them once the rest adds up to this: in 10 s if one tick in ten is 13 ms over. So one that is
/// slow only for having too much to do keeps what it can serve.
const EMPTIED_BY: Duration = Duration::from_millis(400);
/// Of its players, for one tick.
const MOST_SHED: f32 = 0.05;
/// No lag is worth a move unless it is this much more than another's. A slow thread also pays off this much in a tick, which takes 15 s.
const MARGIN: Duration = Duration::from_millis(2);
/// One pause says little of the next, so no more of its ticks count.
const MOST_IN_A_WAKE: usize = 5;
/// Lag that is this far over the bar still leaves an answer within its guard. The rest is a *stall*.
const ANSWERS_CAN_WAIT: Duration = Duration::from_millis(20);
/// After a stall another is expected for so many times its length. So a thread is trusted if it stalls for under 0.5% of the time,
/// which is half of what a guard on the 99th percentile allows.
const WARY_FOR_TIMES: u32 = 200;
const MOST_WARY_FOR: Duration = Duration::from_secs(30);
/// About a second of them.
const USUAL_OVER_TICKS: u32 = 32;

/// A lag that is over this is clearly worse than the `other`. Gates on equally bad hosts differ by chance, and the more the worse those are.
pub fn bar(other: Duration) -> Duration {
    other + (other * 3 / 2).min(GRAVE) + MARGIN
}

#[derive(Debug, Default)]
pub struct Lag {
    /// When the directors announced the ticks that are yet to be counted.
    announced: VecDeque<(Tick, Time)>,
    counted: Option<Tick>,
    latest: Duration,
    usual: Duration,
    debt: Duration,
    is_slow: bool,
    /// For how many ticks in a row it has been [`GRAVE`].
    grave_for: u32,
    to_shed: Batch,
    /// For how much longer another stall is expected.
    wary_for: Duration,
}

/// Some of a thread's players: an arc of a ring, on which each has a place.
#[derive(Clone, Copy, Debug, Default)]
pub struct Batch {
    from: u32,
    length: u32,
}

impl Batch {
    pub fn has(self, body: BodyId) -> bool {
        let place = (u64::from(body.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        place.wrapping_sub(self.from) < self.length
    }
}

impl Lag {
    pub fn note_announced(&mut self, tick: Tick, at: Time) {
        self.announced.drain(..self.announced.len().saturating_sub(USUAL_OVER_TICKS as usize));
        self.announced.push_back((tick, at));
    }

    /// Counts each tick up to the `newest` that the thread has, and those that are late without having come. It `serves_badly`
    /// if its players are the worse for something else. `others` gives its partners' lag, if any of them is heard.
    pub fn wake(
        &mut self,
        now: Time,
        schedule: Schedule,
        newest: Tick,
        serves_badly: impl Fn() -> bool,
        others: impl Fn() -> Option<Duration>,
    ) {
        let through = newest.max(schedule.tick_at(now - LATE_AFTER));
        let first = self.counted.replace(through).unwrap_or(through).next();
        for tick in first.through(through).take(MOST_IN_A_WAKE) {
            let lag = now.since(self.could_have_had(tick.min(newest.next()), schedule) + LAG_FORGIVEN);
            self.count(if serves_badly() { lag.max(GRAVE) } else { lag }.min(MOST_LAG), others());
        }
    }

    /// One that was announced late may have been so only by the director that this gate hears.
    fn could_have_had(&self, tick: Tick, schedule: Schedule) -> Time {
        let latest = schedule.start_of(tick) + FINAL_WITHIN - TICK;
        let announced = self.announced.iter().rfind(|it| it.0 == tick);
        announced.map_or(latest, |&(_, at)| at.min(latest))
    }

    fn count(&mut self, lag: Duration, others: Option<Duration>) {
        (self.latest, self.usual) = (lag, (self.usual * (USUAL_OVER_TICKS - 1) + lag) / USUAL_OVER_TICKS);
        self.grave_for = if lag >= GRAVE { self.grave_for.saturating_add(1) } else { 0 };
        self.wary_for = self.wary_for.saturating_sub(TICK);
        let Some(bar) = others.map(bar) else { return };
        // The next tick counts the rest of a longer one.
        let stalled = lag.saturating_sub(bar + ANSWERS_CAN_WAIT).min(TICK);
        self.wary_for = (self.wary_for + stalled * WARY_FOR_TIMES).min(MOST_WARY_FOR);
        // A moment in which the whole venue is late does not clear it.
        let paid = bar.saturating_sub(lag).min(if self.is_slow { MARGIN } else { GRAVE });
        self.debt = (self.debt + lag.saturating_sub(bar).min(GRAVE)).saturating_sub(paid).min(SLOW_AT);
        self.is_slow = self.debt == SLOW_AT || (self.is_slow && !self.debt.is_zero());
        if self.is_slow {
            let share = lag.saturating_sub(bar.max(BEARABLE)).div_duration_f32(EMPTIED_BY).min(MOST_SHED);
            self.to_shed.length = self.to_shed.length.saturating_add((share * u32::MAX as f32) as u32);
        }
    }

    /// Those whose turn to be sent away has come since the last call.
    pub fn take_batch(&mut self) -> Batch {
        let next = Batch { from: self.to_shed.from.wrapping_add(self.to_shed.length), length: 0 };
        std::mem::replace(&mut self.to_shed, next)
    }

    /// It rises at once, and falls over about a second. So neither the start of a trouble that all share, nor its end, makes one seem better.
    pub fn recent(&self) -> Duration {
        self.latest.max(self.usual)
    }

    #[inline]
    pub fn timeliness(&self) -> Timeliness {
        match self.is_slow {
            true => Timeliness::Slow,
            false if self.debt >= BEHIND_AT => Timeliness::Behind,
            false => Timeliness::InTime,
        }
    }

    /// Whether it has lately stalled, and its partners have not. See `journal/hedged-inputs.md`.
    pub fn may_stall(&self) -> bool {
        !self.wary_for.is_zero()
    }

    /// To its players it is as good as dead.
    pub fn has_failed(&self) -> bool {
        self.is_slow && self.grave_for >= IN_A_ROW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCHEDULE: Schedule = Schedule { tick: Tick(0), starts: Time(1 << 50) };

    /// A thread that loses a share of its time, in stalls of so many ms.
    struct Host(f64, [f64; 2]);

    const SOUND: Host = Host(0.09, [1.0, 15.0]);

    /// The first is judged against the others, which are its partners. A tick passes three threads of a gate. `watch` is shown each tick.
    fn play(seed: u64, ticks: u64, hosts: impl Fn(u64, usize) -> Host, mut watch: impl FnMut(u64, &mut Lag)) {
        let (mut random, mut lags) = (fastrand::Rng::with_seed(seed), <[Lag; 5]>::default());
        let mut stalls = [[[0.0; 2]; 3]; 5];
        for tick in 0..ticks {
            let announced = tick as f64 * 1000.0 / 30.0;
            for (nth, threads) in stalls.iter_mut().enumerate() {
                let Host(share, [least, most]) = hosts(tick, nth);
                let had = threads.iter_mut().fold(announced, |at, stall| {
                    while stall[1] <= at {
                        stall[0] =
                            stall[1] - (least + most) / 2.0 * (1.0 - share) / share * random.f64().ln();
                        stall[1] = stall[0] + least + (most - least) * random.f64();
                    }
                    2.0 + if stall[0] <= at { stall[1] } else { at }
                });
                let mut others = [1, 2, 3, 4].map(|by| lags[(nth + by) % 5].recent());
                others.sort_unstable();
                let lag = Duration::from_secs_f64((had - announced) / 1000.0).saturating_sub(LAG_FORGIVEN);
                lags[nth].count(lag.min(MOST_LAG), Some(others[1]));
            }
            watch(tick, &mut lags[0]);
        }
    }

    #[test]
    fn no_gate_is_slow_in_an_hour_on_hosts_that_are_all_as_bad_or_that_all_turn_bad_together() {
        for (share, lengths) in
            [(0.03, [60.0, 61.0]), (0.1, [5.0, 120.0]), (0.5, [5.0, 120.0]), (0.5, [2.0, 25.0])]
        {
            let hosts = |tick, _| if tick % 3000 < 300 { SOUND } else { Host(share, lengths) };
            play(1, 108_000, hosts, |tick, lag| {
                assert!(!lag.is_slow, "{share}, {lengths:?}: at tick {tick}")
            });
        }
    }

    #[test]
    fn a_gate_that_loses_a_third_of_its_time_is_slow_in_seconds_sheds_everyone_and_is_back_in_half_a_minute()
    {
        for seed in 0..20 {
            let hosts = |tick, nth| if nth == 0 && tick < 300 { Host(0.33, [5.0, 120.0]) } else { SOUND };
            let mut left = Vec::from_iter((0..1000).map(BodyId));
            play(seed, 1200, hosts, |tick, lag| {
                let (batch, before) = (lag.take_batch(), left.len());
                left.retain(|&body| !batch.has(body));
                assert!(before - left.len() <= 55, "a stampede");
                match tick {
                    90..720 => {
                        assert!(lag.is_slow && (tick < 240 || left.is_empty()), "seed {seed}, tick {tick}")
                    }
                    1199 => assert_eq!(lag.timeliness(), Timeliness::InTime),
                    _ => {}
                }
            });
        }
    }

    /// As on real shared machines, where indexing takes most of what is forgiven.
    #[test]
    fn a_gate_whose_short_stalls_endanger_no_tick_takes_no_newcomers_and_keeps_its_players() {
        let mut lag = Lag::default();
        for millis in [5, 30, 20, 10].into_iter().cycle().take(1800) {
            lag.count(Duration::from_millis(millis), Some(Duration::ZERO));
        }
        assert_eq!((lag.timeliness(), lag.take_batch().length), (Timeliness::Slow, 0));
    }

    #[test]
    fn a_stall_that_the_partners_share_is_not_expected_again() {
        let may_stall = |others| {
            let mut lag = Lag::default();
            lag.count(Duration::from_millis(90), Some(Duration::from_millis(others)));
            lag.may_stall()
        };
        assert_eq!([0, 80].map(may_stall), [true, false]);
    }

    #[test]
    fn one_pause_of_any_length_does_not_make_a_gate_slow() {
        let mut lag = Lag::default();
        for tick in (0..30).chain(3000..3030).map(Tick) {
            let now = SCHEDULE.start_of(tick) + Duration::from_millis(330);
            lag.wake(now, SCHEDULE, tick, || false, || Some(Duration::ZERO));
            assert!(!lag.is_slow);
        }
        assert_eq!(lag.timeliness(), Timeliness::Behind);
    }
}
