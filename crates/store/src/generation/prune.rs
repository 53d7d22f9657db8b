//! Deletes the oldest history. It first stores an opening that says all that the deleted part did, so a prune that is
//! cut short leaves a whole history, and the next one clears away the rest.
//!
//! An opening is no licence to delete: it may have been copied from a store that is pruned to a shorter age. Only what lies
//! before a cut that is old enough for this prune goes.

use std::time::Duration;

use quayside_cluster::protocol::lineage::WorldId;
use quayside_host::clock::wall_time;
use quayside_wire::{Schedule, Time};
use quayside_world::Tick;

use super::answers;
use super::dates::{clocks_leapt_by, first_unproven, first_young};
use super::origin::origin;
use super::register::Register;
use super::runs::Run;
use crate::archive::{
    BranchId, Cut, History, HistoryError, Kind, Opening, Sideline, StoredFile, Stretch, Uptime, unless_lost,
};

pub struct Pruned {
    pub begins_after: Tick,
    pub files: usize,
    pub bytes: u64,
    /// More would have gone, by the clocks alone.
    pub is_in_doubt: bool,
    /// More would have gone, but this branch goes on from there, and is too young.
    pub held_by: Option<BranchId>,
}

/// `kept` is a tick that a running cluster has just reached, or an earlier one. Unless it `trusts_clocks`, a stop counts towards
/// an age only as far as uptimes prove it.
pub fn prune_older_than(
    history: &History,
    age: Duration,
    kept: Option<Tick>,
    trusts_clocks: bool,
) -> Result<Pruned, HistoryError> {
    let now = wall_time();
    let leap = kept.map(|kept| clocks_leapt_by(history, kept, now)).transpose()?;
    let before = history.cutoff(now, age + leap.unwrap_or_default())?;
    let nameless = Uptime { boot: String::new(), up_for: Duration::ZERO, at: now };
    prune(history, before, (!trusts_clocks).then(|| Uptime::now().unwrap_or(nameless)).as_ref())
}

/// Cuts at the first whole checkpoint from this tick on, or as near to it as may be, whatever the clocks say. It is for want of room,
/// which the live history needs more than any other branch does its past. A branch's own files go only if they are older than
/// that tick's segment.
pub fn prune_through(history: &History, tick: Tick) -> Result<Pruned, HistoryError> {
    let mut young = None;
    for (later, _) in history.checkpoints()?.into_iter().filter(|it| it.0 >= tick) {
        if !history.is_abridged(later)? {
            young = Some(later.next());
            break;
        }
    }
    let dated = history.segment_dates()?.into_iter().rfind(|it| it.0 <= tick);
    let sidelines = history.sidelines(dated.map_or_else(Time::default, |it| it.1))?;
    forget_old_sidelines(history, sidelines, prune_before(history, Time::NEVER, young, false)?)
}

/// Keeps every tick that started after `before`, by the venue's clock or by the store's dates, and the checkpoint that they follow.
/// With this machine's uptime it also keeps whatever only those clocks say is older.
pub fn prune(history: &History, before: Time, now: Option<&Uptime>) -> Result<Pruned, HistoryError> {
    let young = first_young(history, before, now)?;
    let unproven = now.map(|now| first_unproven(history, before, now)).transpose()?.flatten();
    let is_in_doubt = unproven.is_some_and(|unproven| young.is_none_or(|young| unproven < young));
    let young = if is_in_doubt { unproven } else { young };
    Ok(Pruned { is_in_doubt, ..prune_with_sidelines(history, before, young)? })
}

/// A branch that has been added to since `before` keeps its past.
fn prune_with_sidelines(
    history: &History,
    before: Time,
    young: Option<Tick>,
) -> Result<Pruned, HistoryError> {
    let sidelines = history.sidelines(before)?;
    let in_use = sidelines
        .iter()
        .filter(|it| it.is_young)
        .filter_map(|it| Some((it.parts_after?.next(), it.branch())));
    let held_by = in_use.min().filter(|&(tick, _)| young.is_none_or(|young| tick < young));
    let pruned = prune_before(history, before, held_by.map(|it| it.0).or(young), false)?;
    forget_old_sidelines(history, sidelines, Pruned { held_by: held_by.map(|it| it.1), ..pruned })
}

fn forget_old_sidelines(
    history: &History,
    sidelines: Vec<Sideline>,
    mut pruned: Pruned,
) -> Result<Pruned, HistoryError> {
    let cut = pruned.begins_after;
    for sideline in
        sidelines.into_iter().filter(|it| !it.is_young && it.parts_after.unwrap_or_default() < cut)
    {
        let sizes = history.forget(sideline)?;
        (pruned.files, pruned.bytes) = (pruned.files + sizes.len(), pruned.bytes + sizes.iter().sum::<u64>());
    }
    Ok(pruned)
}

/// If an earlier cut `has_made_room`, a failure must leave that room.
fn prune_before(
    history: &History,
    before: Time,
    young: Option<Tick>,
    has_made_room: bool,
) -> Result<Pruned, HistoryError> {
    let (mut stretches, mut damage) = history.stretches_between_cuts()?;
    let worlds = Vec::from_iter(stretches.iter().map(|stretch| stretch.header.world));
    let last_cut = stretches.iter().rfind(|it| it.begins_at_a_cut()).map_or(Tick::OPENING, |it| it.start.0);
    let (mut made_room, mut has_a_cut) = (Vec::new(), false);
    if let Some(nth) = stretches.iter().rposition(|stretch| begins_at_an_old_cut(stretch, before, young)) {
        stretches.drain(..nth);
        (made_room, has_a_cut) = (answers::finish_setting_aside(history, &stretches)?, true);
    }
    let mut begins_after = stretches[0].start.0;
    for stretch in stretches.iter().rev().filter(|stretch| stretch.is_replayable()) {
        let chosen = match choose_cut(history, stretch, (before, young), stretch.start.0 >= last_cut) {
            // A prune to a shorter age may have been cut short here.
            Err(error) if error.is_in_the_history() && stretch.start.0 < last_cut => None,
            chosen => chosen?,
        };
        let Some((tick, run)) = chosen else { continue };
        let began = origin(history, &stretches[..stretches.partition_point(|it| it.start.0 < tick)])?;
        let opening = [StoredFile::cut(
            &stretch.header,
            &opening_at(history, &stretches, stretch, (tick, run))?,
            began,
        )];
        let cut = || answers::set_aside(history, &stretches, tick).and_then(|()| history.put(&opening));
        match cut() {
            Err(HistoryError::Store(_)) => {
                // A close cut needs room for inputs too. One that owes none makes that.
                let owes_none = |it: &Tick| *it < tick && !answers::are_owed(&stretches, *it);
                let earlier = history.checkpoints()?.into_iter().map(|(tick, _)| tick).rfind(owes_none);
                if let Some(earlier) = earlier.filter(|_| answers::are_owed(&stretches, tick)) {
                    let first = match prune_before(history, before, Some(earlier.next()), has_made_room) {
                        // No checkpoint may lie before that one, and some do before this.
                        Err(HistoryError::Store(_)) => None,
                        first => Some(first?),
                    };
                    if let Some(first) = first.filter(|first| first.begins_after > begins_after) {
                        let rest = prune_before(history, before, young, true)?;
                        return Ok(Pruned {
                            files: first.files + rest.files,
                            bytes: first.bytes + rest.bytes,
                            ..rest
                        });
                    }
                }
                made_room.extend(make_room(history, &worlds, tick)?);
                match cut() {
                    Err(HistoryError::Store(_)) if !has_made_room => {
                        answers::set_aside(history, &stretches, stretch.start.0)?;
                        history.put(&opening)?
                    }
                    stored => stored?,
                }
            }
            stored => stored?,
        }
        (begins_after, damage, has_a_cut) = (tick, None, true);
        break;
    }
    // Nothing has shown that what lies before a rotten opening is old enough.
    damage.map_or(Ok(()), Err)?;
    let (mut left, _) = history.stretches_between_cuts()?;
    left.retain(|stretch| stretch.start.0 >= begins_after);
    if has_a_cut && left.first().is_some_and(|first| first.start.0 == begins_after) {
        made_room.extend(answers::finish_setting_aside(history, &left)?);
    }
    let mut pruned = Pruned {
        begins_after,
        files: made_room.len(),
        bytes: made_room.iter().sum(),
        is_in_doubt: false,
        held_by: None,
    };
    for kind in [Kind::Segment, Kind::Checkpoint, Kind::Opening, Kind::Inputs] {
        let is_old = |&(tick, _): &(Tick, u64)| {
            has_a_cut && (tick < begins_after || (tick == begins_after && kind == Kind::Segment))
        };
        let old = match kind {
            Kind::Inputs => answers::spent(history, &stretches, begins_after)?,
            _ => Vec::from_iter(history.ticks(kind)?.into_iter().filter(is_old)),
        };
        let sizes = delete_ours(history, &worlds, kind, old)?;
        pruned.files += sizes.len();
        pruned.bytes += sizes.iter().sum::<u64>();
    }
    history.forget_manifests_before(begins_after)?;
    history.forget_uptimes_through(begins_after)?;
    history.forget_doubles_through(begins_after)?;
    if has_a_cut {
        history.double_the_cut(begins_after)?;
    }
    Ok(pruned)
}

/// By the same rule as a new cut.
fn begins_at_an_old_cut(stretch: &Stretch, before: Time, young: Option<Tick>) -> bool {
    let (tick, cut) = (stretch.start.0, stretch.opening.as_ref().and_then(|it| it.pruned.as_ref()));
    cut.is_some_and(|cut| cut.schedule.start_of(tick) <= before) && young.is_none_or(|young| tick < young)
}

/// A sound file of another world stays, whatever it is named. Gives the sizes of those that it has deleted.
fn delete_ours(
    history: &History,
    worlds: &[WorldId],
    kind: Kind,
    files: Vec<(Tick, u64)>,
) -> Result<Vec<u64>, HistoryError> {
    let (mut names, mut sizes) = (Vec::new(), Vec::new());
    for (tick, bytes) in files {
        match history.read(kind, tick, |file| Ok(file.header.world)) {
            Ok(world) if !worlds.contains(&world) => {
                tracing::warn!("{} is of another world, {world}, and is kept", kind.name(tick));
            }
            // Another prune was quicker.
            Err(HistoryError::Hole(_)) => {}
            Err(error) if !error.is_in_the_history() => return Err(error),
            _ => {
                names.push(kind.name(tick));
                sizes.push(bytes);
            }
        }
    }
    history.delete(names).map(|()| sizes)
}

/// The store may be too full for the opening. History is whole without the reserve, and the checkpoints before the cut, but for those that
/// stand beside an opening. Gives the sizes of those that it has deleted.
fn make_room(history: &History, worlds: &[WorldId], cut: Tick) -> Result<Vec<u64>, HistoryError> {
    history.give_up_reserve()?;
    let (openings, mut spare) = (history.ticks(Kind::Opening)?, history.checkpoints()?);
    spare.retain(|&(tick, _)| tick < cut && openings.iter().all(|it| it.0 != tick));
    delete_ours(history, worlds, Kind::Checkpoint, spare)
}

/// The latest sound checkpoint that is old enough. A live cluster may need to rebuild its kept checkpoint from the
/// store, so it is none later than that: digests are logged only as checkpoints are kept.
fn choose_cut(
    history: &History,
    stretch: &Stretch,
    (before, young): (Time, Option<Tick>),
    passes_holes: bool,
) -> Result<Option<(Tick, Run)>, HistoryError> {
    let is_old = |tick, schedule: Option<Schedule>| {
        young.is_none_or(|young| tick < young) && schedule.is_some_and(|it| it.start_of(tick) <= before)
    };
    let (mut runs, mut old, mut kept) = (vec![Run::first_of(stretch)], stretch.start.0, Tick::OPENING);
    loop {
        let run = runs.last_mut().expect("there is always one");
        let mut schedule = run.register.schedule;
        let mut read_on = || {
            for read in history.follow(stretch, run.after) {
                for tick_events in read?.0.entries.iter().map(|entry| &entry.tick_events) {
                    (run.last, schedule) = (tick_events.tick, tick_events.schedule.or(schedule));
                    // Never past a tick that is too young, though a wrong clock may date later ones earlier.
                    if old.next() == run.last && is_old(run.last, schedule) {
                        old = run.last;
                    }
                    kept = tick_events.announced.last().map_or(kept, |&(tick, _)| tick);
                }
                if kept > old {
                    break;
                }
            }
            Ok(())
        };
        let lost = match read_on() {
            Ok(()) => break,
            Err(lost) if passes_holes && is_a_loss(&lost) => lost,
            Err(error) => return Err(error),
        };
        let next = run.next(history, stretch)?.ok_or(lost)?;
        if old == run.last && is_old(next.after, next.register.schedule) {
            old = next.after;
        }
        runs.push(next);
    }
    for (tick, _) in history.checkpoints()?.into_iter().rev() {
        if stretch.start.0 < tick
            && tick <= old.min(kept)
            && let Some(nth) = runs.iter().position(|run| run.reaches(tick))
            && !history.is_abridged(tick)?
            && unless_lost(history.state(stretch, tick))?.is_some()
        {
            return Ok(Some((tick, runs.swap_remove(nth))));
        }
    }
    Ok(None)
}

/// What follows a fork is not this history, so that is none.
fn is_a_loss(error: &HistoryError) -> bool {
    matches!(error, HistoryError::Hole(_)) || matches!(error, HistoryError::Damaged(_, it) if it.is_rot())
}

fn spans_through(stretches: &[Stretch], tick: Tick) -> Vec<(u32, Tick, Tick)> {
    let earlier_cut = stretches[0].opening.as_ref().and_then(|it| it.pruned.as_ref());
    let mut spans = earlier_cut.map_or_else(Vec::new, |cut| cut.spans.clone());
    for stretch in stretches.iter().filter(|it| it.start.0 < tick) {
        let (generation, start) = (stretch.header.generation, stretch.start.0);
        let start = spans.pop_if(|span| span.0 == generation).map_or(start, |span| span.1);
        spans.push((generation, start, stretch.last.min(tick)));
    }
    spans
}

fn opening_at(
    history: &History,
    stretches: &[Stretch],
    stretch: &Stretch,
    (tick, run): (Tick, Run),
) -> Result<Opening, HistoryError> {
    let (Register { residents, schedule, assignment }, link) = run.at(history, stretch, tick)?;
    Ok(Opening {
        tick,
        after: (tick, link),
        earlier: stretch.header.clone(),
        account: "the history up to here has been pruned.".into(),
        players: residents.players.into_iter().collect(),
        profiles: residents.profiles,
        last_body: residents.last_body,
        banned: residents.banned.into_iter().collect(),
        doors_closed: residents.doors_closed,
        stewards: residents.stewards,
        ticket_keys: residents.ticket_keys,
        numbering: residents.numbering,
        is_off_air: residents.is_off_air,
        memos: residents.memos,
        programme: residents.programme,
        names: stretches
            .iter()
            .filter(|it| it.start.0 < tick)
            .flat_map(|it| &it.opening)
            .flat_map(|it| it.names.clone())
            .collect(),
        pruned: Some(Cut {
            schedule: schedule.expect("the cut was dated by it"),
            assignment,
            spans: spans_through(stretches, tick),
        }),
    })
}
