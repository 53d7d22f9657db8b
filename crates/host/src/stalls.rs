//! A thread that has work to do and is not run, as when a host takes its core away: noticing that, and rehearsing it.
//!
//! Each thread that a tick or a frame waits for calls [`before_rest`] and [`after_rest`]. Both do nothing in a part that keeps no
//! record and suffers no sabotage. A rehearsed stall is served there too, so work that it should have interrupted ends as late as
//! it would have. See `journal/bad-hosts.md`.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use quayside_cluster::Event;
use serde::{Deserialize, Serialize};

use crate::busy_reporter::processor_time;

/// A shorter wait is an ordinary turn of the scheduler.
const LEAST_NOTED: Duration = Duration::from_millis(5);

/// What a part's threads are to suffer, each at moments of its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stalls {
    /// Of each thread's time.
    pub share: f64,
    /// The least and the most that one lasts.
    pub lengths: [Duration; 2],
    /// Only the threads of this name.
    pub thread: Option<String>,
}

static IS_NOTING: AtomicBool = AtomicBool::new(false);
/// The thread, when its wait ended, and how long that was.
static NOTED: Mutex<Vec<(String, Instant, Duration)>> = Mutex::new(Vec::new());
static IMPOSED: RwLock<Vec<Stalls>> = RwLock::new(Vec::new());
/// How often those have changed.
static VERSION: AtomicU64 = AtomicU64::new(0);

thread_local!(static THIS: RefCell<Timing> = RefCell::default());

#[derive(Default)]
struct Timing {
    version: u64,
    schedule: Option<Schedule>,
    /// When its work began, and how much processor time it had used by then.
    woke: Option<(Instant, Duration)>,
}

/// One thread's stalls.
struct Schedule {
    stalls: Stalls,
    next: Range<Instant>,
    random: fastrand::Rng,
}

pub fn start_noting() {
    IS_NOTING.store(true, Relaxed);
}

pub fn impose(stalls: &[Stalls]) {
    let mut imposed = IMPOSED.write().expect("nothing panics with the lock");
    if *imposed != stalls {
        *imposed = stalls.to_vec();
        VERSION.fetch_add(1, Relaxed);
    }
}

/// The waits of all threads since the last call.
pub fn take_noted() -> impl Iterator<Item = Event> {
    let noted = IS_NOTING
        .load(Relaxed)
        .then(|| std::mem::take(&mut *NOTED.lock().expect("nothing panics with the lock")));
    noted.into_iter().flatten().map(|(thread, ended, lost)| Event::KeptWaiting {
        thread,
        ago: ended.elapsed(),
        lost,
    })
}

/// The thread's work is over for now. Unless that `may_have_blocked`, as on a disk, all its time off the processor was lost.
pub fn before_rest(may_have_blocked: bool) {
    with_timing(|timing| {
        let Some((woke, used)) = timing.woke.take() else { return };
        let worked = woke.elapsed();
        let stalled = timing.sit_out(woke, worked);
        let on_processor = || processor_time().saturating_sub(used);
        if woke.elapsed() >= LEAST_NOTED {
            note(if may_have_blocked { stalled } else { woke.elapsed().saturating_sub(on_processor()) });
        }
    });
}

/// The thread has woken, from a rest that was to end by `due` at the latest.
pub fn after_rest(due: Option<Instant>) {
    with_timing(|timing| {
        let now = Instant::now();
        timing.sit_out(now, Duration::ZERO);
        note(due.map_or(now, |due| due.min(now)).elapsed());
        timing.woke = Some((Instant::now(), processor_time()));
    });
}

fn with_timing(action: impl FnOnce(&mut Timing)) {
    let version = VERSION.load(Relaxed);
    if version > 0 || IS_NOTING.load(Relaxed) {
        THIS.with_borrow_mut(|timing| {
            if std::mem::replace(&mut timing.version, version) != version {
                timing.schedule = Schedule::of_this_thread();
            }
            action(timing);
        });
    }
}

fn note(lost: Duration) {
    if lost >= LEAST_NOTED && IS_NOTING.load(Relaxed) {
        let name = thread::current().name().unwrap_or_default().to_owned();
        NOTED.lock().expect("nothing panics with the lock").push((name, Instant::now(), lost));
    }
}

impl Timing {
    /// Sleeps until `work` that began `from` then would have ended, and says for how long.
    fn sit_out(&mut self, from: Instant, work: Duration) -> Duration {
        let Some(schedule) = &mut self.schedule else { return Duration::ZERO };
        let span = schedule.end_of(from, work).saturating_duration_since(Instant::now());
        thread::sleep(span);
        span
    }
}

impl Schedule {
    /// Of several, the worst counts.
    fn of_this_thread() -> Option<Schedule> {
        let (imposed, this) = (IMPOSED.read().expect("nothing panics with the lock"), thread::current());
        let its = imposed.iter().filter(|it| it.thread.is_none() || it.thread.as_deref() == this.name());
        let worst = its.max_by(|a, b| a.share.total_cmp(&b.share))?;
        Some(Schedule::new(worst.clone(), Instant::now(), fastrand::Rng::new()))
    }

    fn new(stalls: Stalls, now: Instant, random: fastrand::Rng) -> Schedule {
        let mut schedule = Schedule { stalls, next: now..now, random };
        schedule.draw_next();
        schedule
    }

    /// Lengths are drawn evenly, and the gaps are those of a Poisson process.
    fn draw_next(&mut self) {
        let Stalls { share, lengths: [least, most], .. } = self.stalls;
        let mean_gap = ((least + most) / 2).mul_f64((1.0 - share) / share);
        let start = self.next.end + mean_gap.mul_f64(-(1.0 - self.random.f64()).ln());
        self.next = start..start + least + (most - least).mul_f64(self.random.f64());
    }

    fn end_of(&mut self, mut from: Instant, mut work: Duration) -> Instant {
        while self.next.start <= from + work {
            work -= self.next.start.saturating_duration_since(from);
            from = from.max(self.next.end);
            self.draw_next();
        }
        from + work
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn schedule(share: f64, start: Instant) -> Schedule {
        Schedule::new(
            Stalls { share, lengths: [5 * MS, 120 * MS], thread: None },
            start,
            fastrand::Rng::with_seed(1),
        )
    }

    #[test]
    fn a_thread_that_never_rests_loses_its_share_of_the_time_however_long_its_turns_are() {
        for (share, turn) in [(0.1, MS), (0.33, 20 * MS), (0.5, MS), (0.5, 500 * MS)] {
            let (start, work) = (Instant::now(), Duration::from_secs(1000));
            let mut schedule = schedule(share, start);
            let turns = 0..work.div_duration_f64(turn) as u32;
            let took = turns.fold(start, |now, _| schedule.end_of(now, turn)) - start;
            assert!((1.0 - work.div_duration_f64(took) - share).abs() < 0.01, "{share}: {took:?}");
        }
    }

    #[test]
    fn a_thread_that_wakes_in_a_stall_waits_for_its_end_and_owes_nothing_for_those_that_it_slept_through() {
        let start = Instant::now();
        let mut schedule = schedule(0.4, start);
        let wakes = (1..=10_000).map(|second| start + Duration::from_secs(second));
        let waits = Vec::from_iter(wakes.map(|at| schedule.end_of(at, Duration::ZERO) - at));
        assert!((3800..4200).contains(&waits.iter().filter(|wait| !wait.is_zero()).count()));
        assert!((100 * MS..=120 * MS).contains(waits.iter().max().unwrap()));
    }
}
