//! Follows a history from a cursor on. A tick's events are held back until history shows the digest that the cluster announced
//! for it, so nothing rests on this one machine's arithmetic.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quayside_archive::Replayer;
use quayside_cluster::protocol::history::{HISTORY_CHECKPOINT_EVERY, SEGMENT_TICKS};
use quayside_cluster::protocol::message::Stored;
use quayside_world::{Digest, Tick};

use super::cursor::{Restore, spans, tag_of_link};
use super::events::{Chronicler, Event};
use super::listing::Listing;
use super::{Cursor, FeedError};
use crate::archive::{Entry, History, HistoryError, Kind, Stretch, threads_for_stepping, unless_lost};

/// So that a reader who has lost a page, or a second one who is a little behind, costs no replay.
const MOST_KEPT: usize = 100_000;

pub(super) struct Follower {
    stretches: Vec<Stretch>,
    /// The one that the chronicler is in.
    nth: usize,
    /// The rest of the segment in hand.
    ahead: std::vec::IntoIter<Entry>,
    ledger: Ledger,
    /// The tag of each segment that it has read, by what that is named for.
    courses: BTreeMap<Tick, u32>,
    is_halted: bool,
    /// Where the one before it failed, whose listing was older.
    pub doubts: Option<Cursor>,
    /// Why it goes no further, while it waits for a new listing.
    pub failure: Option<HistoryError>,
    /// The time that it has been given.
    pub spent: Duration,
}

struct Ledger {
    chronicler: Chronicler,
    unchecked: VecDeque<(Cursor, Digest, Vec<Event>)>,
    /// All that lie after `from`, up to `to`.
    events: VecDeque<Arc<Event>>,
    from: Cursor,
    to: Cursor,
}

impl Follower {
    pub fn open(
        history: &History,
        listing: &Listing,
        stored: Option<Stored>,
        after: Cursor,
    ) -> Result<Follower, FeedError> {
        listing.place(Some(after))?;
        let stretches = listing.stretches.clone();
        let running = stored.filter(|&it| listing.knows_of(it)).map(|it| it.through);
        let mut nth = match stretch_of(&stretches, running, after) {
            // Its reader may have left this history before the place at which that shows.
            Err(error @ (FeedError::Gap { .. } | FeedError::Ahead)) if after.course != 0 => {
                let is_earlier =
                    |fork: &(String, Cursor)| !matches!(error, FeedError::Gap { next, .. } if next <= fork.1);
                let fork = parting_in_store(history, &stretches, after)?.filter(is_earlier);
                return Err(fork.map_or(error, |(why, next)| FeedError::Gap { why, next }));
            }
            nth => nth?,
        };
        let mut latest = after.tick - u64::from(after.is_within_its_tick());
        if latest < stretches[nth].start.0 {
            nth -= 1;
            latest = stretches[nth].last;
        }
        let first = stretches[nth].start.0;
        let checkpoints = listing.checkpoints.iter().rev().copied();
        let mut starts = checkpoints.filter(|&tick| first < tick && tick <= latest).chain([first]);
        let found = starts
            .find_map(|tick| unless_lost(Chronicler::at(history, &stretches[..=nth], tick)).transpose());
        let lost = || HistoryError::Hole(format!("a checkpoint before tick {}", latest.next()));
        let chronicler = found.transpose()?.ok_or_else(lost)?;
        // It does not read the segment that ends with its checkpoint.
        let (tick, mut courses) = (chronicler.world().tick(), BTreeMap::new());
        if after.course != 0 && tick == after.tick && first < tick {
            let link = unless_lost(history.read(Kind::Segment, tick, |file| Ok(file.link())))?;
            courses.extend(link.map(|link| (tick, tag_of_link(link))));
        }
        let ledger = Ledger {
            chronicler,
            unchecked: VecDeque::new(),
            events: VecDeque::new(),
            from: after,
            to: after,
        };
        let (ahead, doubts, spent) = Default::default();
        Ok(Follower {
            stretches,
            nth,
            ahead,
            ledger,
            courses,
            is_halted: false,
            doubts,
            failure: None,
            spent,
        })
    }

    /// How far it has stepped.
    pub fn reached(&self) -> Cursor {
        self.ledger.chronicler.cursor()
    }

    fn first(&self) -> Cursor {
        self.ledger.from
    }

    pub fn last(&self) -> Cursor {
        self.ledger.to
    }

    pub fn knows_of(&self, generation: u32) -> bool {
        self.stretches.iter().any(|it| it.header.generation >= generation)
    }

    /// Whether it has what follows `after`, or would have it sooner than a new one.
    pub fn is_near(&self, after: Cursor) -> bool {
        !self.is_halted
            && self.first() <= after
            && (self.failure.is_none() || after <= self.last())
            && after.tick <= self.last().tick + HISTORY_CHECKPOINT_EVERY
            && stretch_of(&self.stretches, None, after).is_ok()
    }

    /// Whether it has read the cursor's segment, and that is another than its reader's was.
    pub fn contradicts(&self, after: Cursor) -> bool {
        after.course != 0 && self.courses.get(&segment_of(after)).is_some_and(|&it| it != after.course)
    }

    /// For a cursor that it contradicts: sends the reader back to where their course left this one, if the store has that in
    /// a branch, and otherwise to where history begins.
    pub fn parting(&self, history: &History, after: Cursor) -> Result<(String, Cursor), HistoryError> {
        if let Some(parting) = parting_in_store(history, &self.stretches, after)? {
            return Ok(parting);
        }
        Ok(of_a_copy(Cursor::within(&self.stretches[..1], self.stretches[0].start.0)))
    }

    pub fn events(&self, after: Cursor) -> impl ExactSizeIterator<Item = &Arc<Event>> {
        self.ledger.events(after)
    }

    /// Goes on until it has `most` events after the cursor, or its time is up. Tells whether history has more.
    pub fn fill(
        &mut self,
        history: &History,
        stored: Option<Stored>,
        (after, most): (Cursor, usize),
        until: Option<Instant>,
    ) -> Result<bool, HistoryError> {
        self.failure.take().map_or(Ok(()), Err)?;
        let Follower { stretches, nth, ahead, ledger, courses, .. } = self;
        let live = stretches.last_mut().expect("a history has a stretch");
        // Later files may be on their way, in any order, or be on this one disk only.
        live.last =
            stored.filter(|it| it.generation == live.header.generation).map_or(live.last, |it| it.through);
        loop {
            let (stretch, read_through) =
                (&stretches[*nth], ledger.chronicler.world().tick() + ahead.len() as u64);
            let mut segments = history.follow(stretch, read_through);
            while ledger.events(after).len() < most {
                if ahead.len() == 0 {
                    let Some(read) = segments.next() else { break };
                    let (segment, course) = read.map(|(segment, link)| (segment, tag_of_link(link)))?;
                    courses.insert(ledger.chronicler.world().tick() + SEGMENT_TICKS, course);
                    ledger.chronicler.enter(course);
                    *ahead = segment.entries.into_iter();
                }
                ahead.next().map_or(Ok(()), |entry| ledger.step(&entry))?;
                if until.is_some_and(|until| Instant::now() >= until) {
                    return Ok(true);
                }
            }
            let is_full = ledger.events(after).len() >= most;
            let Some(next) = stretches.get(*nth + 1).filter(|_| !is_full) else { return Ok(is_full) };
            ledger.cross(history, next)?;
            *nth += 1;
        }
    }

    /// It has met a flaw, and is asked nothing more.
    pub fn halt(&mut self) {
        self.is_halted = true;
    }

    /// Forgets the oldest events, but none after this cursor.
    pub fn trim(&mut self, after: Cursor) {
        let Ledger { events, from, .. } = &mut self.ledger;
        while events.len() > MOST_KEPT && events[0].cursor <= after {
            *from = events.pop_front().expect("it has many").cursor;
        }
        self.courses = self.courses.split_off(&from.tick);
    }
}

impl Ledger {
    fn events(&self, after: Cursor) -> impl ExactSizeIterator<Item = &Arc<Event>> {
        self.events.range(self.events.partition_point(|event| event.cursor <= after)..)
    }

    fn step(&mut self, entry: &Entry) -> Result<(), HistoryError> {
        let next = self.chronicler.world().tick().next();
        if entry.tick_events.tick != next {
            return Err(HistoryError::Hole(format!("tick {next}")));
        }
        let events = self.chronicler.step(entry)?;
        self.unchecked.push_back((self.chronicler.cursor(), self.chronicler.world().digest(), events));
        for &(tick, announced) in &entry.tick_events.announced {
            let count = self.unchecked.partition_point(|(cursor, ..)| cursor.tick <= tick);
            if count > 0 && self.unchecked[count - 1].1 != announced {
                return Err(HistoryError::Fork(format!("tick {tick} does not replay as it was announced")));
            }
            self.release(count);
        }
        Ok(())
    }

    /// A generation's last digests were never logged. The next one's first goes on from them.
    fn cross(&mut self, history: &History, next: &Stretch) -> Result<(), HistoryError> {
        let opened = history.state(next, next.start.0)?;
        if !opened.goes_on_from(self.chronicler.world().digest()) {
            let generation = next.header.generation;
            return Err(HistoryError::Fork(format!("generation {generation} was opened from another state")));
        }
        let events = self
            .chronicler
            .cross(next, Replayer::new(&opened).under(next.rules()?).on(threads_for_stepping()));
        self.unchecked.push_back((self.chronicler.cursor(), opened.checkpoint.digest, events));
        self.release(self.unchecked.len());
        Ok(())
    }

    fn release(&mut self, ticks: usize) {
        for (cursor, _, events) in self.unchecked.drain(..ticks) {
            self.events.extend(events.into_iter().filter(|event| event.cursor > self.from).map(Arc::new));
            self.to = self.to.max(cursor);
        }
    }
}

/// Where the cursor's course has left this one, if it is in another branch of the store.
fn parting_in_store(
    history: &History,
    stretches: &[Stretch],
    after: Cursor,
) -> Result<Option<(String, Cursor)>, HistoryError> {
    if !history.has_branches()? {
        return Ok(None);
    }
    let ours = history.line()?;
    for line in history.tree()?.lines() {
        if let Some(tick) = line.parts_from(&ours).filter(|&tick| tick < after.tick)
            && let Some(nth) = stretches.iter().rposition(|it| it.start.0 <= tick)
            && history.along(&line).link_through(segment_of(after))?.map(tag_of_link) == Some(after.course)
        {
            let why = format!(
                "this cursor is of branch {}, so the events that you have read since tick {tick} are undone",
                line.tip()
            );
            return Ok(Some((why, Cursor::within(&stretches[..=nth], tick.min(stretches[nth].last)))));
        }
    }
    Ok(None)
}

fn of_a_copy(start: Cursor) -> (String, Cursor) {
    let why = format!(
        "this cursor is of a copy of this world that has gone its own way, so any event that you have read may be undone; \
         read again from tick {}",
        start.tick
    );
    (why, start)
}

fn segment_of(cursor: Cursor) -> Tick {
    Tick(cursor.tick.0.next_multiple_of(SEGMENT_TICKS))
}

/// Which of them the cursor lies in. If the cluster is `running` the last of them, that has how far it has stored, and no
/// later opening is on its way to the store.
fn stretch_of(stretches: &[Stretch], running: Option<Tick>, after: Cursor) -> Result<usize, FeedError> {
    let all = spans(stretches);
    let (kept, end) = (all[all.len() - stretches.len()][0], all[all.len() - 1][1]);
    // What is undone is told first, as the reader must act on that too.
    // A cut that was made without an opening has its generation begin with the world.
    let cut_blindly = all.iter().rfind(|[first, _]| first.generation > 1 && first.tick == Tick::OPENING);
    let doubted = Stretch::last_in_doubt(stretches).map(|it| (it.header.generation, it.last));
    let doubted = doubted.or(cut_blindly.map(|[_, last]| (last.generation, last.tick)));
    check_is_of_this_course(
        &all,
        (kept, doubted.map_or(all[0][0].tick, |it| it.1)),
        running.is_some(),
        after,
    )?;
    if let Some((generation, last)) = doubted
        && after.world == end.world
        && after.generation != generation
        && after.tick <= last
    {
        return Err(HistoryError::Hole(format!("the opening of a generation before tick {last}")).into());
    }
    // An upgrade goes on from the end of its generation, and this one has not ended there.
    if after.world == end.world && after.generation > end.generation && running > Some(after.tick) {
        let (why, next) = of_a_copy(kept);
        return Err(FeedError::Gap { why, next });
    }
    if after >= all[0][0] {
        span_of(&all, after)?;
    }
    span_of(&all[all.len() - stretches.len()..], after)
}

/// Fails if the cursor follows a restore that this history has not been through. Its generation and tick say nothing then:
/// the reader has only what came before that restore in common with this history, and perhaps not all of that.
/// `kept` is where history now begins, and every restore since `known_after` shows in it. It `is_whole` if it has every opening that its cluster has been through.
fn check_is_of_this_course(
    spans: &[[Cursor; 2]],
    (kept, known_after): (Cursor, Tick),
    is_whole: bool,
    after: Cursor,
) -> Result<(), FeedError> {
    let (start, end) = (spans[0][0], spans[spans.len() - 1][1]);
    let has_left = |it: &Restore| end.restore.is_some_and(|ours| ours.to > it.to);
    // It may lie before all that is known here, or its opening may be on its way to this store.
    let would_show = |it: &Restore| {
        after.world == start.world
            && it.to > known_after
            && (is_whole || after.generation <= end.generation || has_left(it))
    };
    let is_ours =
        spans.iter().any(|[first, _]| first.restore.zip(after.restore).is_some_and(|it| it.0.is(it.1)));
    let Some(Restore { from, earlier, .. }) = after.restore.filter(|it| would_show(it) && !is_ours) else {
        return Ok(());
    };
    let shared = spans.iter().rfind(|[first, _]| first.tick <= from);
    let next = shared.map_or(start, |[_, last]| last.at(from.min(last.tick)));
    // A cursor has room for the tick of its last restore only.
    if earlier != 0 && !spans.iter().any(|[first, _]| first.restore.map(Restore::tag) == Some(earlier)) {
        let next = next.min(kept);
        let why = format!(
            "this cursor follows several restores that this history does not, so any event that you have read may be undone; \
             read again from tick {}",
            next.tick
        );
        return Err(FeedError::Gap { why, next });
    }
    let why = format!(
        "this cursor follows another restore than this history does, so the events that you have read since tick {} are undone",
        next.tick
    );
    Err(FeedError::Gap { why, next })
}

/// Each generation has its first and last cursor. A restore gives the lost generations' numbers again, but not their ticks.
pub(super) fn span_of(spans: &[[Cursor; 2]], after: Cursor) -> Result<usize, FeedError> {
    let start = spans[0][0];
    if after.world != start.world {
        return Err(FeedError::Foreign);
    }
    let has_begun =
        |[first, _]: &[Cursor; 2]| first.generation <= after.generation && first.tick <= after.tick;
    let Some(nth) = spans.iter().rposition(has_begun).filter(|_| after >= start) else {
        let why = format!("history up to tick {} is no longer kept", start.tick);
        return Err(FeedError::Gap { why, next: start });
    };
    let (end, is_live) = (spans[nth][1], nth + 1 == spans.len());
    if is_live && after.generation > end.generation {
        return Err(FeedError::Ahead);
    } else if !is_live && after > end {
        let why = format!(
            "a restore has gone back to tick {}, so the events that you have read since are undone",
            end.tick
        );
        return Err(FeedError::Gap { why, next: end });
    }
    Ok(nth)
}

/// History cannot be followed beyond `after`. Finds the first checkpoint from which it can be again.
pub(super) fn gap(
    history: &History,
    listing: Option<&Listing>,
    after: Cursor,
    error: HistoryError,
) -> FeedError {
    let next = || {
        let Some(Listing { stretches, checkpoints, .. }) = listing else { return Ok(None) };
        for &tick in checkpoints.iter().filter(|&&tick| tick > after.tick) {
            if let Some(nth) = stretches.iter().rposition(|it| (it.start.0..=it.last).contains(&tick))
                && let stretch = &stretches[nth]
                // Where an opening is missing, it may be a later generation's.
                && unless_lost(history.read(Kind::Checkpoint, tick, |file| Ok(file.header.generation)))?
                    .is_none_or(|it| it == stretch.header.generation)
                && unless_lost(Chronicler::at(history, &stretches[..=nth], tick))?.is_some()
                && unless_lost(history.follow(stretch, tick).next().transpose())?.is_some()
            {
                return Ok(Some(Cursor::within(&stretches[..=nth], tick)));
            }
        }
        Ok::<_, HistoryError>(None)
    };
    match error.is_in_the_history().then(next) {
        Some(Ok(Some(next))) => FeedError::Gap {
            why: format!("{error}; the feed lacks ticks {} to {}", after.tick.next(), next.tick),
            next,
        },
        _ => error.into(),
    }
}
