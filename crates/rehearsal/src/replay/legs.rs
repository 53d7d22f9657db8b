//! Replaying on every core. A history is split at its checkpoints into *legs*, which are stepped side by side.
//!
//! No checkpoint is taken on trust: the leg before it has to end in the same bodies, venue and digest. So if
//! nothing differs, every tick follows from the log alone, as in a replay from end to end.

use std::fs::File;

use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_store::archive::{History, Stretch};
use quayside_world::{Digest, Tick};
use rayon::prelude::*;

use super::{Difference, DigestChecker, Export, Options, Outcome, ReplayError, each_stretch, step, world_at};

/// For each thread, at a time. More would keep more of an export waiting; fewer would leave cores idle.
const LEGS_IN_HAND: usize = 4;

/// What came of stepping one leg.
#[derive(Default)]
struct Leg {
    /// Each tick's digest, and those that its events record.
    ticks: Vec<(Digest, Vec<(Tick, Digest)>)>,
    /// How the checkpoint at its end differs: in its bodies, or else in its venue or digest.
    difference: Option<Difference>,
    differs_otherwise: Option<Tick>,
    exported: Option<File>,
}

/// The same as [`super::replay`], except that a tick which differs spoils only the rest of its leg.
pub fn replay_side_by_side(
    history: &History,
    options: Options,
    mut export: Option<Export>,
) -> Result<Outcome, ReplayError> {
    each_stretch(history, options, |stretch, history_checkpoints, digest_checker| {
        let ends = history_checkpoints
            .iter()
            .copied()
            .filter(|&tick| digest_checker.compared < tick && tick <= stretch.last);
        let starts = Vec::from_iter([digest_checker.compared].into_iter().chain(ends));
        let legs = Vec::from_iter(
            starts.iter().enumerate().map(|(nth, &start)| (start, starts.get(nth + 1).copied())),
        );
        let mut stepped = 0;
        for legs in legs.chunks(LEGS_IN_HAND * rayon::current_num_threads()) {
            let run = |&(start, end): &_| Leg::run(history, stretch, (start, end), options, export.as_ref());
            for leg in legs.par_iter().with_max_len(1).map(run).collect::<Vec<_>>() {
                stepped += leg?.hand_in(digest_checker, export.as_mut())?;
            }
        }
        Ok(stepped)
    })
}

impl Leg {
    /// Without an `end`, it goes to the end of the stretch.
    fn run(
        history: &History,
        stretch: &Stretch,
        (start, end): (Tick, Option<Tick>),
        options: Options,
        export: Option<&Export>,
    ) -> Result<Leg, ReplayError> {
        let ((mut world, mut show), mut leg) = (world_at(history, stretch, start)?, Leg::default());
        let mut rows = export.map(Export::rows).transpose()?;
        let mut segments = history.follow(stretch, start);
        let count = end.map_or(usize::MAX, |end| end.since(start).div_ceil(SEGMENT_TICKS) as usize);
        for segment in segments.by_ref().take(count) {
            for entry in segment?.0.entries {
                step(&mut world, &mut show, &entry, options.pieces)?;
                leg.ticks.push((world.digest(), entry.tick_events.announced.clone()));
                rows.iter_mut().try_for_each(|rows| rows.add(&world))?;
            }
        }
        // Only this leg knows which segment the next one's first has to follow.
        segments.next().transpose()?;
        if let Some(end) = end {
            let archived = history.state(stretch, end)?;
            let checkpoint = &archived.checkpoint;
            leg.difference = Difference::between(&archived, &world);
            let is_alike = (end, checkpoint.digest, &checkpoint.venue)
                == (world.tick(), world.digest(), world.venue())
                && checkpoint.show == show.state;
            leg.differs_otherwise = (!is_alike && leg.difference.is_none()).then_some(end);
        }
        leg.exported = rows.map(|rows| rows.finish()).transpose()?;
        Ok(leg)
    }

    /// Says how many ticks it had.
    fn hand_in(
        self,
        digest_checker: &mut DigestChecker,
        export: Option<&mut Export>,
    ) -> Result<u64, ReplayError> {
        self.ticks.iter().for_each(|(digest, announced)| digest_checker.enter(*digest, announced));
        digest_checker.note(self.difference);
        self.differs_otherwise.into_iter().for_each(|tick| digest_checker.mismatch(tick));
        export.zip(self.exported).map(|(export, rows)| export.append(rows)).transpose()?;
        Ok(self.ticks.len() as u64)
    }
}
