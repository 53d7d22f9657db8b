//! The inputs whose answers a restored world owes: those of history's last minute (P2). `prune` may cut into that, so it
//! sets those inputs aside: first if there is room, and else after the cut, one segment at a time.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_log::{Legacy, Residents};
use quayside_world::{TICKS_PER_SECOND, Tick};

use crate::archive::{
    Entry, History, HistoryError, Kind, Segment, StoredFile, Stretch, Unpacked, unless_lost,
};

/// The inputs of so many of the last ticks keep their answers.
pub(super) const ANSWERED_TICKS: u64 = 65 * TICKS_PER_SECOND;

/// Gives `take` the last `wanted` ticks of these stretches, as far as they can be read, and then of what was pruned before `first`.
pub(super) fn last_entries(
    history: &History,
    first: &Stretch,
    stretches: &[Stretch],
    wanted: u64,
    mut take: impl FnMut(Entry),
) -> Result<(), HistoryError> {
    let before_the_cut = wanted.saturating_sub(stretches.iter().map(length).sum());
    if before_the_cut > 0 {
        // These first, as a prune may be turning them into files of inputs.
        let mut left = left_behind(history, first, before_the_cut)?;
        let set_aside =
            history.ticks(Kind::Inputs)?.into_iter().map(|it| it.0).filter(|&it| it <= first.start.0);
        for tick in BTreeSet::from_iter(left.keys().copied().chain(set_aside)) {
            let inputs =
                unless_lost(history.read(Kind::Inputs, tick, Unpacked::inputs))?.or(left.remove(&tick));
            inputs.into_iter().flat_map(|it| it.entries).for_each(&mut take);
        }
    }
    for read in last_segments(history, stretches, wanted) {
        read?.1.entries.into_iter().for_each(&mut take);
    }
    Ok(())
}

/// Body by body, so that each one's answers are looked up once.
pub(super) fn note_answers(entries: &[Entry], residents: &Residents, legacy: &mut Legacy) {
    let mut ticks = Vec::from_iter(entries.iter().map(|it| (it.tick_events.tick, &it.inputs[..])));
    for &body in residents.players.keys() {
        let inputs = ticks.iter_mut().flat_map(|(tick, rest)| {
            let passed;
            (passed, *rest) = rest.split_at(rest.iter().take_while(|input| input.body <= body).count());
            passed.iter().filter(move |input| input.body == body).map(|&input| (*tick, input))
        });
        legacy.answered.accept_all(body, inputs);
    }
}

/// Comes before the opening of a cut at this tick is stored. If the store does not take them all, they leave it no fuller.
pub(super) fn set_aside(history: &History, stretches: &[Stretch], cut: Tick) -> Result<(), HistoryError> {
    if !are_owed(stretches, cut) {
        return Ok(());
    }
    let (there, mut written) = (history.ticks(Kind::Inputs)?, Vec::new());
    for read in last_segments(history, stretches, ANSWERED_TICKS) {
        let (stretch, segment) = read?;
        let Some(entry) = segment.entries.iter().find(|it| !it.inputs.is_empty()) else { continue };
        let last = Tick(entry.tick_events.tick.0.next_multiple_of(SEGMENT_TICKS));
        if last <= cut && there.iter().all(|it| it.0 != last) {
            if let Err(error) = history.put(&[StoredFile::inputs(&stretch.header, last, segment)]) {
                return history.delete(written).and(Err(error));
            }
            written.push(Kind::Inputs.name(last));
        }
    }
    Ok(())
}

/// Sets aside the inputs that are still owed from before the cut at which `stretches` begin, and deletes each segment as soon
/// as it can. So a full store needs room for one segment's inputs. Gives the sizes of what it has deleted.
pub(super) fn finish_setting_aside(
    history: &History,
    stretches: &[Stretch],
) -> Result<Vec<u64>, HistoryError> {
    let wanted = ANSWERED_TICKS.saturating_sub(stretches.iter().map(length).sum());
    let (first, mut sizes) = (&stretches[0], Vec::new());
    let left = left_behind(history, first, wanted)?;
    let (there, stored) = (history.ticks(Kind::Inputs)?, BTreeMap::from_iter(history.segments()?));
    for (tick, segment) in left {
        if segment.entries.iter().any(|it| !it.inputs.is_empty()) && there.iter().all(|it| it.0 != tick) {
            history.put(&[StoredFile::inputs(&first.header, tick, segment)])?;
        }
        history.delete(vec![Kind::Segment.name(tick)])?;
        sizes.extend(stored.get(&tick));
    }
    Ok(sizes)
}

/// The segments of the last `wanted` ticks before a prune's cut that are still there, and lead to it.
fn left_behind(
    history: &History,
    first: &Stretch,
    wanted: u64,
) -> Result<BTreeMap<Tick, Segment>, HistoryError> {
    let ((cut, mut expected), mut left) = (first.start, BTreeMap::new());
    if !first.begins_at_a_cut() {
        return Ok(left);
    }
    for (tick, _) in history.segments()?.into_iter().rev().filter(|it| it.0 <= cut && cut < it.0 + wanted) {
        let read = unless_lost(history.read(Kind::Segment, tick, |file| Ok((file.link(), file.segment()?))))?;
        let Some((_, (previous, _, segment))) = read.filter(|it| it.0 == expected) else { break };
        left.insert(tick, segment);
        expected = previous;
    }
    Ok(left)
}

/// The ticks and sizes of the files of inputs that no restore needs any more.
pub(super) fn spent(
    history: &History,
    stretches: &[Stretch],
    cut: Tick,
) -> Result<Vec<(Tick, u64)>, HistoryError> {
    let mut files = history.ticks(Kind::Inputs)?;
    // Any that are later are for a cut that another prune is making.
    files.retain(|it| it.0 <= cut);
    let needed = if are_owed(stretches, cut) { ANSWERED_TICKS.div_ceil(SEGMENT_TICKS) } else { 0 };
    let mut spent = files.len().saturating_sub(needed as usize);
    // Between generations ticks are skipped, so only those of one tell an age.
    let stretch = stretches.iter().rfind(|it| it.start.0 <= cut).unwrap_or(&stretches[0]);
    for (nth, &(tick, _)) in files.iter().enumerate().skip(spent) {
        let generation = unless_lost(history.read(Kind::Inputs, tick, |file| Ok(file.header.generation)))?;
        let since =
            if generation == Some(stretch.header.generation) { tick } else { tick.max(stretch.start.0) };
        if since + ANSWERED_TICKS <= cut {
            spent = nth + 1;
        }
    }
    files.truncate(spent);
    Ok(files)
}

/// Whether any answers from before the cut are.
pub(super) fn are_owed(stretches: &[Stretch], cut: Tick) -> bool {
    stretches.iter().map(|it| it.last.max(cut).since(it.start.0.max(cut))).sum::<u64>() < ANSWERED_TICKS
}

fn length(stretch: &Stretch) -> u64 {
    stretch.last.since(stretch.start.0)
}

/// Oldest first. Each stretch is read up to what it has lost.
fn last_segments<'a>(
    history: &'a History,
    stretches: &'a [Stretch],
    wanted: u64,
) -> impl Iterator<Item = Result<(&'a Stretch, Segment), HistoryError>> {
    stretches.iter().enumerate().flat_map(move |(nth, stretch)| {
        let wanted = wanted.saturating_sub(stretches[nth + 1..].iter().map(length).sum());
        let after = Tick((stretch.last - wanted).0.next_multiple_of(SEGMENT_TICKS)).max(stretch.start.0);
        let segments = history.follow(stretch, after).map_while(|read| unless_lost(read).transpose());
        segments.map(move |read| read.map(|(segment, _)| (stretch, segment)))
    })
}
