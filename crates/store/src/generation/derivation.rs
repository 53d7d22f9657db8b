//! How a generation's first state is computed from the last state on which two machines have agreed.
//!
//! No log has the digests of a generation's last ticks, so `upgrade` and `restore` have nothing to check their result
//! against. They give each archive the derivation, and no lane gets the bodies until two archives have come to the same.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use quayside_archive::Replayer;
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::history::Head;
use quayside_host::files::Files;
use quayside_host::misuse;
use quayside_log::Genesis;
use quayside_world::{Body, BodyId, Rules, Tick, World};

use super::first_format;
use crate::archive::{
    Entry, Header, History, HistoryError, Opening, Segment, StoredFile, Stretch, Unpacked, replay_watched,
    unless_lost,
};

/// Of its folder, in an archive's own. The files in it have the formats of the store.
pub const EXTENSION: &str = "derivation";
const START: &str = "start";
const START_IN_FIRST_FORMAT: &str = "start-in-first-format";

pub struct Derivation {
    start: FullCheckpoint,
    /// The file of `start`, if build 0b08bf4 wrote it. Only that has the bodies as its rules need them.
    start_in_first_format: Option<Vec<u8>>,
    /// A generation's last ticks, and the opening after them. There are several if a generation was opened from one that never ran.
    legs: Vec<(Vec<Entry>, Opening)>,
}

impl Derivation {
    pub(super) fn starting_at(start: FullCheckpoint, start_in_first_format: Option<Vec<u8>>) -> Derivation {
        Derivation { start, start_in_first_format, legs: Vec::new() }
    }

    pub(super) fn then(mut self, last_ticks: Vec<Entry>, opening: Opening) -> Derivation {
        self.legs.push((last_ticks, opening));
        self
    }

    /// That of the last sound checkpoint up to `tick`, with the ticks from there to `tick`. An opening after which no tick
    /// has become final is derived from the generation before, if the store has that.
    pub(super) fn in_history(
        history: &History,
        stretch: &Stretch,
        tick: Tick,
    ) -> Result<(Derivation, Vec<Entry>), HistoryError> {
        let (start, entries) = history.way_to(stretch, tick)?;
        let is_unconfirmed = start.checkpoint.tick == stretch.start.0
            && entries.iter().all(|entry| entry.tick_events.announced.is_empty());
        let derived =
            if is_unconfirmed { unless_lost(Derivation::of_opening(history, stretch))? } else { None };
        Ok((derived.flatten().unwrap_or_else(|| Derivation::starting_at(start, None)), entries))
    }

    /// None if the store has no generation before this one that this program can step.
    pub fn of_opening(history: &History, stretch: &Stretch) -> Result<Option<Derivation>, HistoryError> {
        if stretch.opening.is_none() || stretch.begins_at_a_cut() {
            return Ok(None);
        }
        let earlier = history.readable_stretches()?.0.into_iter().rfind(|it| it.start.0 < stretch.start.0);
        let Some((earlier, opening)) = earlier.filter(Stretch::is_replayable).zip(stretch.opening.clone())
        else {
            return Ok(None);
        };
        let (derivation, last_ticks) = Derivation::in_history(history, &earlier, opening.after.0)?;
        Ok(Some(derivation.then(last_ticks, opening)))
    }

    /// For a generation that has this version of the rules.
    pub fn compute(&self, rules: u32) -> anyhow::Result<FullCheckpoint> {
        self.compute_watched(rules, &mut |_| {})
    }

    /// The same, and `see` is shown each state on the way.
    pub fn compute_watched(&self, rules: u32, see: &mut dyn FnMut(&World)) -> anyhow::Result<FullCheckpoint> {
        let opened_with = self.legs.iter().skip(1).map(|(_, next)| next.earlier.rules).chain([rules]);
        self.legs.iter().zip(opened_with).try_fold(
            self.start.clone(),
            |state, ((last_ticks, opening), rules)| {
                let stays = |body| opening.players.binary_search_by_key(&body, |it| it.0).is_ok();
                Ok(first_state(
                    &self.step(&state, &opening.earlier, last_ticks, see)?,
                    opening.tick,
                    [opening.earlier.rules, rules],
                    stays,
                ))
            },
        )
    }

    /// Steps on from what it comes to, through ticks of the generation with this header.
    pub(super) fn replay(&self, header: &Header, entries: &[Entry]) -> anyhow::Result<Replayer> {
        self.step(&self.compute(header.rules)?, header, entries, &mut |_| {})
    }

    /// Ticks that may be final are stepped by the rules that made them.
    fn step(
        &self,
        state: &FullCheckpoint,
        header: &Header,
        entries: &[Entry],
        see: &mut dyn FnMut(&World),
    ) -> anyhow::Result<Replayer> {
        let Header { rules, build, .. } = header;
        match Rules::of(*rules) {
            Some(rules) => replay_watched(state, rules, entries, see).map_err(|error| match error {
                HistoryError::Host(fault) => fault.into(),
                _ => misuse!("{error}").into(),
            }),
            None if *rules == first_format::RULES => {
                first_format::replay(state, self.start_in_first_format.as_deref(), entries)
            }
            None => Err(misuse!(
                "this program cannot step version {rules} of the rules, which made this world; use build {build}"
            )
            .into()),
        }
    }

    /// Into an archive's folder, for the generation that has this header and opens at `tick`.
    pub(super) fn write(
        &self,
        files: &Files,
        archive: &Path,
        header: &Header,
        tick: Tick,
    ) -> std::io::Result<()> {
        let folder = folder(archive, tick);
        let write = |name: &str, bytes: &[u8]| files.write_new(&folder.join(name), bytes);
        files.create_dir(&folder)?;
        write(START, &StoredFile::checkpoint(header, &self.start, &[]).bytes)?;
        self.start_in_first_format.iter().try_for_each(|bytes| write(START_IN_FIRST_FORMAT, bytes))?;
        for (nth, (entries, opening)) in self.legs.iter().enumerate() {
            if !entries.is_empty() {
                let (file, _) =
                    StoredFile::segment(header, Head::default(), &Segment { entries: entries.clone() });
                write(&format!("{nth}.ticks"), &file.bytes)?;
            }
            write(&format!("{nth}.opening"), &StoredFile::opening(header, opening).0.bytes)?;
        }
        Ok(())
    }

    /// None if no generation was opened at this tick in that archive's folder.
    pub fn read(archive: &Path, tick: Tick) -> anyhow::Result<Option<Derivation>> {
        let folder = folder(archive, tick);
        if !folder.try_exists()? {
            return Ok(None);
        }
        let read = |name: &str| Files::real().read(&folder.join(name));
        let unpack = |name: &str| anyhow::Ok(Unpacked::of(&read(name)?)?);
        let in_first_format =
            folder.join(START_IN_FIRST_FORMAT).try_exists()?.then(|| read(START_IN_FIRST_FORMAT));
        let mut derivation =
            Derivation::starting_at(unpack(START)?.full_checkpoint()?, in_first_format.transpose()?);
        let mut reached = derivation.start.checkpoint.tick;
        while reached < tick {
            let nth = derivation.legs.len();
            let opening = unpack(&format!("{nth}.opening"))?.opening()?;
            let has_ticks = opening.after.0 > std::mem::replace(&mut reached, opening.tick);
            let entries =
                if has_ticks { unpack(&format!("{nth}.ticks"))?.segment()?.2.entries } else { Vec::new() };
            derivation = derivation.then(entries, opening);
        }
        Ok(Some(derivation))
    }
}

fn folder(archive: &Path, tick: Tick) -> PathBuf {
    archive.join(format!("{:012}.{EXTENSION}", tick.0))
}

/// Of the generation that opens at `tick` with these `rules`, after one that has `ended` so under the `earlier`.
pub(crate) fn first_state(
    ended: &Replayer,
    tick: Tick,
    [earlier, rules]: [u32; 2],
    stays: impl Fn(BodyId) -> bool,
) -> FullCheckpoint {
    let opened = |bodies: &[Body]| {
        Vec::from_iter(bodies.iter().filter(|it| stays(it.id)).map(|it| it.opened_under(earlier, rules)))
    };
    let lots = ended.lots().iter().map(|(_, bodies)| opened(bodies)).filter(|it| !it.is_empty()).collect();
    // The first rules let fans on the stage. They open where they stood, and are then eased off it.
    let venue = ended.world().venue().clone().with_stage_kept();
    let mut first = Genesis::full_checkpoint(tick, ended.world().digest(), venue, lots);
    let (last, keeps_memos) = (ended.world().tick(), rules >= Rules::Seventh as u32);
    let left_out = ended.world().bodies().iter().filter(|it| keeps_memos && !stays(it.id));
    Arc::make_mut(&mut first.checkpoint).show =
        ended.show().after_skipping(rules, last, tick.since(last), left_out);
    first
}

#[cfg(test)]
mod tests {
    use quayside_wire::PlayerId;
    use quayside_world::{Digest, Input, InputNumber, Intent, Place, RULES_VERSION, Venue};

    use super::*;

    /// Where `docs/protocol.md` has it in an exact state.
    const TRAIL: std::ops::Range<usize> = 32..36;

    /// That of a body in the last of some generations with these rules, if it was all sevens in the first.
    fn trail_after(rules: &[u32]) -> Vec<u8> {
        let mut body = Body::grown(BodyId(1), Place::from_metres(100.0, 100.0));
        bytemuck::bytes_of_mut(&mut body)[TRAIL].fill(7);
        let start = Genesis::full_checkpoint(Tick(300), Digest(1), Venue::plaza(), vec![vec![body]]);
        let header = |&rules: &u32| Header { rules, ..Header::default() };
        let (mut derivation, (last, earlier)) =
            (Derivation::starting_at(start, None), rules.split_last().unwrap());
        for (nth, earlier) in (2..).zip(earlier.iter().map(header)) {
            let (tick, players) = (Tick(300 * nth), vec![(body.id, PlayerId(1))]);
            derivation =
                derivation.then(Vec::new(), Opening { tick, earlier, players, ..Opening::default() });
        }
        let opened = derivation.replay(&header(last), &[]).unwrap();
        bytemuck::bytes_of(&opened.world().bodies()[0])[TRAIL].into()
    }

    #[test]
    fn a_body_keeps_its_trail_in_a_new_generation() {
        for rules in [&[5, RULES_VERSION][..], &[RULES_VERSION; 3]] {
            assert_eq!(trail_after(rules), [7; 4], "through {rules:?}");
        }
    }

    #[test]
    fn a_generation_opens_with_a_jump_under_way_and_one_of_the_seventh_rules_as_it_did() {
        let mut body = Body::grown(BodyId(1), Place::from_metres(100.0, 100.0));
        let (number, intent) = (InputNumber(1), Intent::default().and_jump().and_emote(3));
        body.act(&[Input { body: body.id, number, intent }]);
        let ended =
            Replayer::new(&Genesis::full_checkpoint(Tick(300), Digest(1), Venue::plaza(), vec![vec![body]]));
        let opened = |rules| first_state(&ended, Tick(600), [7, rules], |_| true).lots[0].1[0];
        assert_eq!([RULES_VERSION, 7].map(opened), [body, body.at_rest()]);
        assert_ne!(body, body.at_rest());
    }

    #[test]
    fn an_earlier_releases_opening_is_computed_as_it_was_without_trails() {
        for rules in [&[4, 4][..], &[4, 5], &[5, 5, RULES_VERSION]] {
            assert_eq!(trail_after(rules), [0; 4], "through {rules:?}");
        }
    }
}
