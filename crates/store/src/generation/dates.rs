//! How young stored history may be, by the store's own dates. The venue's clock does not tell: it is set at a cold
//! start, and stays wrong when the wall clocks are put right.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{TICK, Time};
use quayside_world::Tick;

use crate::archive::{History, HistoryError, Kind, Uptime};

/// A smaller step in the files' dates is taken for a slow upload, without a look at the files.
const SMALL_STEP: Duration = Duration::from_secs(5);
/// A cluster that starts again stores the tick of its restart within this long of its first upload.
const RESTART_IS_STORED_WITHIN: Duration = Duration::from_secs(60);
/// The checkpoint that a running cluster keeps is seldom older than this.
const KEPT_WITHIN: Duration = Duration::from_secs(60);
/// So much of an age is taken from the clocks alone.
const BELIEVED: Duration = Duration::from_secs(60);

/// How far the clocks have leapt since the last segment was stored, if a cluster that is running `now` keeps the
/// checkpoint of tick `kept`. An idle venue stores nothing for an hour, so the files may not show it yet.
pub fn clocks_leapt_by(history: &History, kept: Tick, now: Time) -> Result<Duration, HistoryError> {
    let Some(&(last, date)) = history.segment_dates()?.last() else { return Ok(Duration::ZERO) };
    let played = TICK.mul_f64(kept.since(last) as f64);
    Ok(Some(now.since(date).saturating_sub(played)).filter(|&leap| leap > KEPT_WITHIN).unwrap_or_default())
}

/// What the oldest segment is named for that may have been stored after `before`.
///
/// A file's date is as wrong as the clock was that wrote it. While a cluster runs, ticks and dates keep step. So
/// where dates leap ahead with no restart, a clock was put right, and the earlier files are younger by that much.
/// Across a restart only the machines' uptimes can tell that from a long stop.
pub(super) fn first_young(
    history: &History,
    before: Time,
    now: Option<&Uptime>,
) -> Result<Option<Tick>, HistoryError> {
    let (dated, openings) = (history.segment_dates()?, history.ticks(Kind::Opening)?);
    let by_uptimes = history.dates_behind(now)?;
    let (mut young, mut behind_us) = (None, 0_i64);
    for (at, &(tick, date)) in dated.iter().enumerate().rev() {
        if let Some(&(next, next_date)) = dated.get(at + 1) {
            let opens = openings.iter().any(|&(opening, _)| (tick..next).contains(&opening));
            let played_us = if opens { 0 } else { next.since(tick) as i64 * TICK.as_nanos() as i64 / 1000 };
            let step_us = next_date.0 as i64 - date.0 as i64 - played_us;
            let is_large = step_us > SMALL_STEP.as_micros() as i64;
            behind_us = match is_large && (opens || restarts(history, &dated[at + 1..])?) {
                true => behind_us.max(0),
                false => behind_us + step_us,
            };
        }
        let noted = by_uptimes[..by_uptimes.partition_point(|&(from, _)| from <= tick)].last();
        let noted_us = noted.map_or(0, |(_, behind)| behind.as_micros() as i64);
        if date.0.saturating_add(behind_us.max(noted_us) as u64) > before.0 {
            young = Some(tick);
        }
    }
    Ok(young)
}

/// The same by what no clock can get wrong: the ticks that have been played since, and the uptime of machines that have
/// not booted since. Clocks that were put right during a stop which no machine sat through look like a long stop.
pub(super) fn first_unproven(
    history: &History,
    before: Time,
    now: &Uptime,
) -> Result<Option<Tick>, HistoryError> {
    // A bucket dates its files by a clock of its own, by which the cutoff has been set.
    if !history.is_folder() {
        return Ok(None);
    }
    let (dated, openings) = (history.segment_dates()?, history.ticks(Kind::Opening)?);
    let (mut notes, wanted) = (history.noted_uptimes()?, now.at.since(before).saturating_sub(BELIEVED));
    // At least so long ago each machine booted.
    let mut booted = BTreeMap::from([(now.boot.clone(), now.up_for)]);
    let (mut unproven, mut age, mut later) = (None, Duration::ZERO, None::<Tick>);
    for &(tick, date) in dated.iter().rev() {
        while let Some((.., uptime)) = notes.pop_if(|(from, ..)| *from > tick) {
            let ago = booted.entry(uptime.boot).or_default();
            *ago = (*ago).max(age + uptime.up_for);
        }
        let is_same_generation = |next: &Tick| !openings.iter().any(|(it, _)| (tick..*next).contains(it));
        let played = later.replace(tick).filter(is_same_generation).map_or(0, |next| next.since(tick));
        let by_uptime = notes.last().and_then(|(_, noted, uptime)| {
            booted.get(&uptime.boot)?.checked_sub(uptime.up_for + date.since(*noted))
        });
        age = (age + TICK.mul_f64(played as f64)).max(by_uptime.unwrap_or_default());
        if age < wanted {
            unproven = Some(tick);
        }
    }
    Ok(unproven)
}

/// Whether the schedule starts afresh in the first of these segments, or in those that were stored soon after it.
fn restarts(history: &History, dated: &[(Tick, Time)]) -> Result<bool, HistoryError> {
    for &(tick, _) in dated.iter().take_while(|(_, date)| *date <= dated[0].1 + RESTART_IS_STORED_WITHIN) {
        match history.segment(tick) {
            Ok(segment) if segment.entries.iter().any(|it| it.tick_events.schedule.is_some()) => {
                return Ok(true);
            }
            Err(error) if !error.is_in_the_history() => return Err(error),
            _ => {}
        }
    }
    Ok(false)
}
