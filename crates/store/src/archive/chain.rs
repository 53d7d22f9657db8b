//! Reading a history as the chain that it is: one stretch for each generation, in which each file names the
//! one before it.

use std::sync::Arc;

use quayside_archive::Replayer;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::history::{
    HISTORY_CHECKPOINT_EVERY, IdleSpan, Link, SEGMENT_TICKS, STORED_WHILE_PEOPLED,
};
use quayside_world::{Rules, Tick};

use super::holes::HoleFinder;
use super::stored::{Damaged, Header, Kind, Opening};
use super::{Entry, History, HistoryError, Segment, unless_lost};
use crate::generation::Derivation;

/// The history of one generation.
#[derive(Clone, Debug, PartialEq)]
pub struct Stretch {
    /// Whose it is, and what replays it.
    pub header: Header,
    /// The tick before its first, and what its first segment names.
    pub start: (Tick, Link),
    pub last: Tick,
    /// None for the first generation, which opens empty.
    pub opening: Option<Opening>,
    /// The link of its last file, if a later generation names that.
    end: Option<Link>,
    /// What each of the store's segments is named for, in order.
    stored: Arc<[Tick]>,
}

/// A stored segment that belongs in its stretch.
struct SegmentFile {
    /// What it is named for.
    last: Tick,
    previous: Link,
    link: Link,
    idle: Option<IdleSpan>,
    segment: Segment,
}

impl Stretch {
    fn first(header: Header, last: Tick, stored: Arc<[Tick]>) -> Stretch {
        Stretch { header, start: Default::default(), last, opening: None, end: None, stored }
    }

    /// Whether its opening is a prune's.
    pub fn begins_at_a_cut(&self) -> bool {
        self.opening.as_ref().is_some_and(|it| it.pruned.is_some())
    }

    /// Whether it is a later generation's, whose opening the store lacks. It then did not begin at `start`, and nothing is known
    /// of what came before it.
    pub fn lacks_its_opening(&self) -> bool {
        self.opening.is_none() && self.header.generation > 1
    }

    /// The last of these in which an opening is missing, as it is in a copy that is being filled. Any restore may lie hidden there.
    pub(crate) fn last_in_doubt(stretches: &[Stretch]) -> Option<&Stretch> {
        let is_in_doubt = |&(nth, stretch): &(usize, &Stretch)| {
            let next = stretches.get(nth + 1).and_then(|it| it.opening.as_ref());
            stretch.lacks_its_opening()
                || next.is_some_and(|it| it.earlier.generation > stretch.header.generation)
        };
        stretches.iter().enumerate().rfind(is_in_doubt).map(|it| it.1)
    }

    /// Whether the store lists one that is no further from this tick than the next checkpoint is.
    pub(crate) fn has_a_segment_near(&self, tick: Tick) -> bool {
        let next = self.stored.get(self.stored.partition_point(|&it| it + HISTORY_CHECKPOINT_EVERY < tick));
        next.is_some_and(|&it| it <= tick + HISTORY_CHECKPOINT_EVERY)
    }

    pub fn is_replayable(&self) -> bool {
        self.rules().is_ok()
    }

    /// Those that made it, if this program can step them.
    pub fn rules(&self) -> Result<Rules, HistoryError> {
        let name = || format!("the history after tick {}", self.start.0);
        Rules::of(self.header.rules)
            .ok_or_else(|| HistoryError::Damaged(name(), Damaged::Rules(self.header.clone())))
    }
}

impl History {
    /// Those since the last prune's cut, oldest first. There is always one.
    pub fn stretches(&self) -> Result<Vec<Stretch>, HistoryError> {
        let (stretches, damage) = self.back_to_a_cut(self.last_stretch()?)?;
        damage.map_or(Ok(stretches), Err)
    }

    /// All that can be replayed, but only those after an opening that has rotted, with what is wrong with that. A cut is
    /// passed over if the store still has all that leads up to it, as a backup does from which nothing is deleted.
    pub fn readable_stretches(&self) -> Result<(Vec<Stretch>, Option<HistoryError>), HistoryError> {
        let (mut stretches, damage) = self.back_to_a_cut(self.last_stretch()?)?;
        while let Some(mut earlier) = self.before_the_cut(&stretches[0])?
            && self.has_all_of(&earlier)?
        {
            let (before, after) = (earlier.pop().expect("there is always one"), stretches.remove(0));
            earlier.push(Stretch { last: after.last, end: after.end, ..before });
            stretches.splice(..0, earlier);
        }
        Ok((stretches, damage))
    }

    /// For `prune`. Each cut begins a stretch, and they go back as far as any segment is left, whole or not.
    pub(crate) fn stretches_between_cuts(
        &self,
    ) -> Result<(Vec<Stretch>, Option<HistoryError>), HistoryError> {
        let (mut stretches, damage) = self.back_to_a_cut(self.last_stretch()?)?;
        while let Some(earlier) = self.before_the_cut(&stretches[0])? {
            stretches.splice(..0, earlier);
        }
        Ok((stretches, damage))
    }

    /// Those that lead up to this one, if it begins at a cut before which the store still has segments.
    fn before_the_cut(&self, stretch: &Stretch) -> Result<Option<Vec<Stretch>>, HistoryError> {
        let has_earlier = stretch.stored.first().is_some_and(|&first| first <= stretch.start.0);
        let Some(cut) = stretch.opening.as_ref().filter(|_| stretch.begins_at_a_cut() && has_earlier) else {
            return Ok(None);
        };
        let read = || self.back_to_a_cut(self.before(cut, &self.ticks(Kind::Opening)?, stretch)?);
        Ok(unless_lost(read())?.map(|(earlier, _)| earlier))
    }

    /// By the store's listing. They must begin where history does, or at a cut.
    fn has_all_of(&self, stretches: &[Stretch]) -> Result<bool, HistoryError> {
        let (first, named) = (&stretches[0], |last: Tick| Tick(last.0.next_multiple_of(SEGMENT_TICKS)));
        let spans = stretches.iter().map(|it| (it.start.0, named(it.last))).collect();
        let begins = first.opening.is_none()
            || (first.begins_at_a_cut() && self.checkpoints()?.iter().any(|it| it.0 == first.start.0));
        Ok(begins && HoleFinder::default().find_in(self, &first.stored, spans)?.is_empty())
    }

    /// Or to the beginning of history, or to an opening that has rotted.
    fn back_to_a_cut(&self, last: Stretch) -> Result<(Vec<Stretch>, Option<HistoryError>), HistoryError> {
        let (openings, mut stretches) = (self.ticks(Kind::Opening)?, vec![last]);
        while let Some(opening) = stretches[0].opening.as_ref().filter(|it| it.pruned.is_none()) {
            match self.before(opening, &openings, &stretches[0]) {
                Err(damage @ HistoryError::Damaged(..)) => return Ok((stretches, Some(damage))),
                read => stretches.insert(0, read?),
            }
        }
        Ok((stretches, None))
    }

    /// The one that `opening` goes on from, with the stretch `later`.
    fn before(
        &self,
        opening: &Opening,
        openings: &[(Tick, u64)],
        later: &Stretch,
    ) -> Result<Stretch, HistoryError> {
        let ((last, end), stored) = (opening.after, later.stored.clone());
        // Any generation that opened in between was abandoned by a restore.
        let stretch = match openings.iter().rfind(|&&(tick, _)| tick <= last && tick < later.start.0) {
            Some(&(tick, _)) => self.stretch_from(tick, last, stored)?,
            None => Stretch::first(opening.earlier.clone(), last, stored),
        };
        Ok(Stretch { end: Some(end), ..stretch })
    }

    /// The tick of the latest of these openings that is a prune's.
    pub(super) fn last_cut(&self, openings: &[(Tick, u64)]) -> Result<Option<Tick>, HistoryError> {
        for &(tick, _) in openings.iter().rev() {
            let opening = unless_lost(self.read(Kind::Opening, tick, |file| file.opening()))?;
            if opening.is_some_and(|it| it.pruned.is_some()) {
                return Ok(Some(tick));
            }
        }
        Ok(None)
    }

    /// That of the latest generation. It needs no file of an earlier one.
    pub fn last_stretch(&self) -> Result<Stretch, HistoryError> {
        let stored = Arc::<[Tick]>::from_iter(self.segments()?.into_iter().map(|(tick, _)| tick));
        let last = stored.last().copied().unwrap_or_default();
        if let Some(&(tick, _)) = self.ticks(Kind::Opening)?.last() {
            return self.stretch_from(tick, last, stored);
        }
        let header = |tick| self.read(Kind::Segment, tick, |file| Ok(file.header.clone()));
        let mut headers = stored.iter().copied().map(header);
        let is_rotten =
            |read: &Result<_, _>| matches!(read, Err(HistoryError::Damaged(_, damage)) if damage.is_rot());
        let first = headers.find(|read| !is_rotten(read)).unwrap_or_else(|| header(Tick(SEGMENT_TICKS)));
        Ok(Stretch::first(first?, last, stored))
    }

    /// That of the generation with this header, whose opening is lost. It can be followed from any of its checkpoints.
    pub fn stretch_without_opening(&self, header: Header, last: Tick) -> Result<Stretch, HistoryError> {
        Ok(Stretch::first(header, last, self.segments()?.into_iter().map(|(tick, _)| tick).collect()))
    }

    fn stretch_from(&self, tick: Tick, last: Tick, stored: Arc<[Tick]>) -> Result<Stretch, HistoryError> {
        self.read(Kind::Opening, tick, |file| {
            let (header, opening) = (file.header.clone(), file.opening()?);
            let start = if opening.pruned.is_some() { opening.after } else { (tick, file.link()) };
            Ok(Stretch { header, start, last: last.max(tick), opening: Some(opening), end: None, stored })
        })
    }

    /// The segments of a stretch that follow `after`, each with the link of the last file up to its end. Idle ones
    /// have no file, and are made again. One that is missing, damaged or from another course of history is an error.
    pub fn follow<'a>(
        &'a self,
        stretch: &'a Stretch,
        after: Tick,
    ) -> impl Iterator<Item = Result<(Segment, Link), HistoryError>> + Send + 'a {
        let mut expected = Some(stretch.start.1).filter(|_| after == stretch.start.0);
        let mut in_hand = None;
        after.next().through(stretch.last).step_by(SEGMENT_TICKS as usize).map(move |first| {
            let last = first + (SEGMENT_TICKS - 1);
            let file = in_hand.take().map_or_else(|| self.file_for(stretch, last), Ok)?;
            if expected.is_some_and(|expected| expected != file.previous) {
                let name = Kind::Segment.name(file.last);
                return Err(HistoryError::Fork(format!(
                    "{name} goes on from another history than the file before it holds"
                )));
            }
            let Some(idle) = file.idle.filter(|_| last < file.last) else {
                expected = Some(file.link);
                return Ok((file.segment, file.link));
            };
            let tick_events = idle.tick_events(last, file.last - SEGMENT_TICKS);
            let entries = tick_events.map(|tick_events| Entry { tick_events, inputs: Vec::new() }).collect();
            Ok((Segment { entries }, in_hand.insert(file).previous))
        })
    }

    /// The file of the segment that ends at `last`, or the next file if that says that the segment was idle.
    fn file_for(&self, stretch: &Stretch, last: Tick) -> Result<SegmentFile, HistoryError> {
        let next = stretch.stored.get(stretch.stored.partition_point(|&tick| tick < last));
        let Some(&next) = next.filter(|&&next| next != last) else { return self.segment_file(stretch, last) };
        match self.segment_file(stretch, next) {
            Ok(file) if file.idle.is_some_and(|idle| idle.after < last) => Ok(file),
            // A listing may lack a file that was being written.
            Ok(_) => self.segment_file(stretch, last),
            Err(error) => self
                .segment_file(stretch, last)
                .map_err(|own| if own.is_in_the_history() { error } else { own }),
        }
    }

    fn segment_file(&self, stretch: &Stretch, last: Tick) -> Result<SegmentFile, HistoryError> {
        let (header, link, (previous, idle, segment)) =
            self.read(Kind::Segment, last, |file| Ok((file.header.clone(), file.link(), file.segment()?)))?;
        let (ours, ticks) = (&stretch.header, (last - (SEGMENT_TICKS - 1)).through(last));
        let flaw = if (header.world, header.generation) != (ours.world, ours.generation) {
            let (world, generation) = (header.world, header.generation);
            format!(
                "is of world {world}, generation {generation}, in that of {}, {}",
                ours.world, ours.generation
            )
        } else if last >= stretch.last && stretch.end.is_some_and(|end| end != link) {
            "is not what the next generation was opened from".to_owned()
        } else if !segment.entries.iter().map(|it| it.tick_events.tick).eq(ticks.take(segment.entries.len()))
        {
            "holds other ticks than it is named for".to_owned()
        } else {
            return Ok(SegmentFile { last, previous, link, idle, segment });
        };
        Err(HistoryError::Fork(format!("{} {flaw}", Kind::Segment.name(last))))
    }

    /// Reads every segment since the last cut. Gives the first thing that would stop a replay, if there is any.
    pub fn first_break(&self) -> Result<Option<HistoryError>, HistoryError> {
        let read = |stretch: &Stretch| {
            if stretch.is_replayable() {
                self.state(stretch, stretch.start.0)?;
                return self.follow(stretch, stretch.start.0).try_for_each(|read| read.map(drop));
            }
            // The first format has no links, and stores every tick.
            let mut firsts = stretch.start.0.next().through(stretch.last).step_by(SEGMENT_TICKS as usize);
            firsts.try_for_each(|first| self.file(Kind::Segment, first + (SEGMENT_TICKS - 1)).map(drop))
        };
        match self.stretches().and_then(|all| all.iter().try_for_each(read)) {
            Err(error) if error.is_in_the_history() => Ok(Some(error)),
            read => read.map(|()| None),
        }
    }

    /// The state of a stretch's world at its start, or at a stored checkpoint. If a generation's first checkpoint is lost, it
    /// is computed again from the generation before.
    pub fn state(&self, stretch: &Stretch, tick: Tick) -> Result<FullCheckpoint, HistoryError> {
        match self.stored_state(stretch, tick) {
            Err(lost) if lost.is_in_the_history() && tick == stretch.start.0 => {
                let derivation = unless_lost(Derivation::of_opening(self, stretch))?.flatten();
                let Some(derivation) = derivation else { return Err(lost) };
                // A failure of this machine is no sign that the state is lost.
                derivation
                    .compute(stretch.header.rules)
                    .map_err(|error| error.downcast().map_or(lost, HistoryError::Host))
            }
            read => read,
        }
    }

    fn stored_state(&self, stretch: &Stretch, tick: Tick) -> Result<FullCheckpoint, HistoryError> {
        if tick == Tick::OPENING {
            let first = self.segment(Tick(1))?.entries.into_iter().next();
            let venue = first.and_then(|entry| entry.tick_events.venue.clone());
            let venue = venue.ok_or_else(|| HistoryError::Hole("the venue of tick 1".into()))?;
            return Ok(FullCheckpoint { checkpoint: Checkpoint::opening(venue).into(), lots: Vec::new() });
        }
        let (world, full_checkpoint) =
            self.read(Kind::Checkpoint, tick, |file| Ok((file.header.world, file.full_checkpoint()?)))?;
        if world != stretch.header.world {
            let (name, ours) = (Kind::Checkpoint.name(tick), stretch.header.world);
            return Err(HistoryError::Fork(format!("{name} is of world {world}, in the history of {ours}")));
        }
        Ok(full_checkpoint)
    }

    /// Steps to `tick` from the last sound checkpoint before it.
    pub fn replay_to(&self, stretch: &Stretch, tick: Tick) -> Result<Replayer, HistoryError> {
        let (from, entries) = self.way_to(stretch, tick)?;
        replay(&from, stretch.rules()?, &entries)
    }

    /// The same for a live cluster's checkpoint, which may lie among idle ticks that no file accounts for yet. They are
    /// stepped as such, so the caller must compare the digest.
    pub fn replay_to_kept(&self, stretch: &Stretch, kept: &Checkpoint) -> Result<Replayer, HistoryError> {
        let may_be_idle =
            kept.lots.len() == 1 && (1..=STORED_WHILE_PEOPLED).contains(&kept.tick.since(stretch.last));
        if !may_be_idle {
            return self.replay_to(stretch, kept.tick);
        }
        let mut replayer = self.replay_to(stretch, stretch.last)?;
        // A handoff would not show in the digest.
        if replayer.lots().iter().any(|(lot, _)| *lot != kept.lots[0].0) {
            return Err(HistoryError::Hole(format!("tick {}", kept.tick)));
        }
        while replayer.world().tick() < kept.tick {
            replayer.step(&replayer.idle_tick(), &[])?;
        }
        Ok(replayer)
    }

    /// The last sound checkpoint up to `tick`, and the ticks from there to `tick`.
    pub fn way_to(
        &self,
        stretch: &Stretch,
        tick: Tick,
    ) -> Result<(FullCheckpoint, Vec<Entry>), HistoryError> {
        let stored = self.checkpoints()?.into_iter().rev().map(|(tick, _)| tick);
        let mut states = stored
            .filter(|it| (stretch.start.0..=tick).contains(it))
            .map(|it| self.stored_state(stretch, it));
        let from = match states.find(|state| !state.as_ref().is_err_and(HistoryError::is_in_the_history)) {
            Some(state) => state?,
            None => self.state(stretch, stretch.start.0)?,
        };
        let (mut segments, mut entries) = (self.follow(stretch, from.checkpoint.tick), Vec::new());
        while from.checkpoint.tick + (entries.len() as u64) < tick {
            let (segment, _) =
                segments.next().ok_or_else(|| HistoryError::Hole(format!("tick {tick}")))??;
            entries.extend(segment.entries.into_iter().filter(|it| it.tick_events.tick <= tick));
        }
        Ok((from, entries))
    }
}

/// Steps through `entries`, and holds each tick to the digest that was announced, where they record one.
pub(crate) fn replay(
    from: &FullCheckpoint,
    rules: Rules,
    entries: &[Entry],
) -> Result<Replayer, HistoryError> {
    replay_watched(from, rules, entries, &mut |_| {})
}

/// The same, and `see` is shown the first state and each after it.
pub(crate) fn replay_watched(
    from: &FullCheckpoint,
    rules: Rules,
    entries: &[Entry],
    see: &mut dyn FnMut(&quayside_world::World),
) -> Result<Replayer, HistoryError> {
    let (start, mut replayer) = (from.checkpoint.tick, Replayer::new(from).under(rules));
    see(replayer.world());
    let mut digests = vec![from.checkpoint.digest];
    for entry in entries {
        replayer.step(&entry.tick_events, &entry.inputs)?;
        digests.push(replayer.world().digest());
        see(replayer.world());
        let mut announced = entry.tick_events.announced.iter().filter(|(tick, _)| *tick >= start);
        if let Some((tick, _)) =
            announced.find(|(tick, it)| digests.get(tick.since(start) as usize) != Some(it))
        {
            return Err(HistoryError::Fork(format!("tick {tick} does not replay as it was announced")));
        }
    }
    Ok(replayer)
}
