//! Reading several copies of one history as one, and copying from them.

use object_store::PutMode;
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_history::Point;
use quayside_world::Tick;

use super::{Header, History, HistoryError, Kind, unless_lost};

impl History {
    /// From now on a file is read from whichever of these has it sound. Fails if they hold different worlds, or courses of one
    /// world that have parted: to read those as one would pass over the ticks of either in silence.
    pub fn with_copies(mut self, others: Vec<History>) -> Result<History, HistoryError> {
        let all = Vec::from_iter([&self].into_iter().chain(&others).zip(1..));
        for (one, first) in &all {
            for (other, second) in all.iter().filter(|it| it.1 != *first) {
                if let Some(why) = one.parting_from(other)? {
                    let [first, second] = [first.min(second), first.max(second)];
                    return Err(HistoryError::Fork(format!(
                        "copies {first} and {second} {why}; name only one of them"
                    )));
                }
            }
        }
        self.others = others;
        Ok(self)
    }

    fn parting_from(&self, other: &History) -> Result<Option<String>, HistoryError> {
        let (ours, theirs) = (self.newest_files()?, other.newest_files()?);
        if ours.iter().any(|(_, one)| theirs.iter().any(|(_, other)| one.world != other.world)) {
            return Ok(Some("hold different worlds".into()));
        }
        // Each segment has a hash of the one before, so the last that both have stands for all.
        let their_segments = other.segments()?;
        let segments = self.segments()?;
        for &(tick, _) in segments.iter().rev() {
            let link = |copy: &History| unless_lost(copy.read(Kind::Segment, tick, |file| Ok(file.link())));
            if their_segments.binary_search_by_key(&tick, |it| it.0).is_ok()
                && let Some((one, other)) = link(self)?.zip(link(other)?)
            {
                if one != other {
                    return Ok(Some(format!("differ in {}", Kind::Segment.name(tick))));
                }
                break;
            }
        }
        if let Some(tick) = self.passes_by(other)? {
            return Ok(Some(format!("went different ways before tick {tick}")));
        }
        let their_openings = other.ticks(Kind::Opening)?;
        for (opens, _) in self.ticks(Kind::Opening)? {
            let read = self.read(Kind::Opening, opens, |file| Ok((file.header.generation, file.opening()?)));
            let Some((generation, opening)) = unless_lost(read)?.filter(|it| it.1.pruned.is_none()) else {
                continue;
            };
            let left_at = Tick(opening.after.0.0.next_multiple_of(SEGMENT_TICKS));
            // Ticks that this copy has too were given up knowingly.
            let goes_elsewhere = |(tick, header): &(Tick, Header)| {
                *tick > left_at
                    && (*tick < opens || header.generation < generation)
                    && !(*tick < opens && segments.iter().any(|it| it.0 == *tick))
            };
            if their_openings.iter().all(|it| it.0 != opens) && theirs.iter().any(goes_elsewhere) {
                return Ok(Some(format!("went different ways after tick {}", opening.after.0)));
            }
        }
        Ok(None)
    }

    /// Idle ticks have no files, so two courses can part without ever using one name. But each segment says which file it follows.
    /// Gives one for which the other copy has another file in that place, or one among the ticks that it leaves out.
    fn passes_by(&self, other: &History) -> Result<Option<Tick>, HistoryError> {
        let (ours, theirs) = (self.chain()?, other.chain()?);
        let before = |chain: &[(Tick, Kind)], tick| {
            chain[..chain.partition_point(|it| it.0 < tick)].last().map(|it| it.0)
        };
        let has =
            |tick| theirs[theirs.partition_point(|it| it.0 < tick)..].first() == Some(&(tick, Kind::Segment));
        for &(tick, _) in ours.iter().filter(|&&(tick, kind)| kind == Kind::Segment && !has(tick)) {
            let Some(their_last) = before(&theirs, tick).filter(|&it| Some(it) >= before(&ours, tick)) else {
                continue;
            };
            let Some((follows, link)) = self.predecessor_of(tick)? else { continue };
            let differs = || match other.wait(other.find(Point { tick: follows, link }, false)) {
                Err(HistoryError::Fork(_)) => Ok(true),
                found => unless_lost(found).map(|_| false),
            };
            if their_last > follows || (their_last == follows && differs()?) {
                return Ok(Some(tick));
            }
        }
        Ok(None)
    }

    /// The newest sound file of each kind, and whose it is.
    fn newest_files(&self) -> Result<Vec<(Tick, Header)>, HistoryError> {
        let mut newest = Vec::new();
        for kind in [Kind::Segment, Kind::Opening, Kind::Checkpoint] {
            // A checkpoint may be left from an upload or a restore that was cut short, so it counts only if nothing else does.
            if kind == Kind::Checkpoint && !newest.is_empty() {
                break;
            }
            let header = |tick| unless_lost(self.read(kind, tick, |file| Ok((tick, file.header.clone()))));
            newest
                .extend(self.ticks(kind)?.iter().rev().find_map(|it| header(it.0).transpose()).transpose()?);
        }
        Ok(newest)
    }

    /// Adds to `target` every sound file that is `wanted`.
    pub(crate) fn copy_to(
        &self,
        target: &History,
        wanted: impl Fn(Kind, Tick) -> bool,
    ) -> Result<(), HistoryError> {
        for kind in Kind::ALL {
            for (tick, _) in self.ticks(kind)?.into_iter().filter(|it| wanted(kind, it.0)) {
                match self.file(kind, tick) {
                    Err(error) if error.is_in_the_history() => tracing::warn!("{error}, so it is not copied"),
                    file => target.put(&[file?])?,
                }
            }
        }
        Ok(())
    }

    /// Gives the first store whatever it has lost and a double or another copy still has. What it has pruned stays away.
    pub fn mend(&self) -> Result<(), HistoryError> {
        let first = unless_lost(self.stretches())?.map_or(Tick::OPENING, |it| it[0].start.0);
        for kind in Kind::ALL {
            let mut elsewhere = Vec::from_iter(self.doubles_of(kind).map(|it| it.0));
            for other in &self.others {
                elsewhere.extend(other.ticks(kind)?.into_iter().map(|it| it.0));
            }
            elsewhere.sort();
            elsewhere.dedup();
            elsewhere.retain(|&tick| match kind {
                Kind::Segment => tick > first,
                Kind::Checkpoint | Kind::Opening => tick >= first,
                Kind::Inputs => true,
            });
            for tick in elsewhere {
                let own = self.wait(self.checked(&kind.name(tick), |bytes| kind.unpack(bytes)));
                if unless_lost(own)?.is_none()
                    && let Some(file) = unless_lost(self.file(kind, tick))?
                {
                    self.wait(self.put_with(&file.name, &file.bytes, PutMode::Overwrite.into()))?;
                }
            }
        }
        Ok(())
    }
}
