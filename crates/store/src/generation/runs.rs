//! The parts into which lost segments divide a stretch, so that `prune` can cut beyond a hole.
//! See `journal/bugs/bug-a-prune-stops-at-a-hole.md`.

use quayside_cluster::protocol::history::Link;
use quayside_world::Tick;

use super::register::Register;
use crate::archive::{History, HistoryError, Stretch};

/// Consecutive ticks of which no segment is lost, with what the history before them adds up to.
pub(super) struct Run {
    /// The tick before its first.
    pub after: Tick,
    /// The last that has been read.
    pub last: Tick,
    /// These two are as of `after`.
    pub register: Register,
    pub link: Link,
}

impl Run {
    pub fn first_of(stretch: &Stretch) -> Run {
        let (after, link) = stretch.start;
        Run { after, last: after, register: Register::at_start_of(stretch), link }
    }

    /// The one after the hole that ends this one. It begins at a checkpoint, whose register makes up for the lost events, and
    /// that must be of the same generation, as the hole may hide an opening. No checkpoint says which node had each lot.
    pub fn next(&self, history: &History, stretch: &Stretch) -> Result<Option<Run>, HistoryError> {
        let (segments, ours) = (history.segments()?, (stretch.header.world, stretch.header.generation));
        let later = history.checkpoints()?.into_iter().map(|it| it.0);
        for tick in later.filter(|&it| self.last < it && it < stretch.last) {
            if let Some(&(segment, _)) = segments.iter().find(|it| it.0 > tick)
                && let Some((_, link)) = history.predecessor_of(segment)?.filter(|it| it.0 <= tick)
                && let Some((header, residents, schedule)) = history.register(tick)?
                && (header.world, header.generation) == ours
            {
                let register = Register { residents, schedule: Some(schedule), ..Register::default() };
                return Ok(Some(Run { after: tick, last: tick, register, link }));
            }
        }
        Ok(None)
    }

    /// Whether it is known what the history up to this tick adds up to.
    pub fn reaches(&self, tick: Tick) -> bool {
        (self.after..=self.last).contains(&tick)
    }

    /// What it adds up to at the end of a segment that it reaches, and the link of the last file up to there.
    pub fn at(
        self,
        history: &History,
        stretch: &Stretch,
        tick: Tick,
    ) -> Result<(Register, Link), HistoryError> {
        let Run { after, mut register, mut link, .. } = self;
        let (mut segments, mut reached) = (history.follow(stretch, after), after);
        while reached < tick
            && let Some(read) = segments.next()
        {
            let segment;
            (segment, link) = read?;
            for entry in &segment.entries {
                register.follow(&entry.tick_events);
                reached = entry.tick_events.tick;
            }
        }
        Ok((register, link))
    }
}
