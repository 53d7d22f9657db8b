//! Reads a store's files again, a few at a time and round and round, so that rot is found before they are needed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quayside_world::Tick;

use super::{History, HistoryError, Kind};

/// In one turn, between two uploads.
const MOST_FILES: usize = 16;
const LONGEST_TURN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Scrubber {
    /// What is left of this round. The next is last.
    unread: Vec<(Kind, Tick)>,
    /// By name, each with what is wrong with it.
    flawed: BTreeMap<String, (Kind, Tick, String)>,
}

impl Scrubber {
    /// Begins another round, if the last is over. What was flawed is read again first, as it may have been put back.
    pub fn refill(&mut self, history: &History, is_whole_store: bool) -> Result<(), HistoryError> {
        if self.unread.is_empty() {
            self.unread = history.every_file(is_whole_store)?;
        }
        self.unread.extend(self.flawed.values().take(MOST_FILES).map(|&(kind, tick, _)| (kind, tick)));
        Ok(())
    }

    pub fn take_a_turn(&mut self, history: &History) -> Result<(), HistoryError> {
        let began = Instant::now();
        for _ in (0..MOST_FILES).take_while(|&nth| nth == 0 || began.elapsed() < LONGEST_TURN) {
            let Some((kind, tick)) = self.unread.pop() else { break };
            match history.flaw_in(kind, tick)? {
                Some(flaw) => self.flawed.insert(kind.name(tick), (kind, tick, flaw)),
                None => self.flawed.remove(&kind.name(tick)),
            };
        }
        Ok(())
    }

    pub fn first_flaw(&self, accepted: &[String]) -> Option<String> {
        self.flawed.iter().find(|(name, _)| !accepted.contains(name)).map(|(_, (.., flaw))| flaw.clone())
    }
}

impl History {
    /// The names of all files that have rotted, and of checkpoints that are needed and missing. It reads the whole store.
    pub fn flawed_files(&self) -> Result<Vec<String>, HistoryError> {
        let name_if_flawed =
            |(kind, tick): (Kind, Tick)| Ok(self.flaw_in(kind, tick)?.map(|_| kind.name(tick)));
        self.every_file(true)?.into_iter().map(name_if_flawed).filter_map(Result::transpose).collect()
    }

    /// In a whole store, also the checkpoints that should be there.
    fn every_file(&self, is_whole_store: bool) -> Result<Vec<(Kind, Tick)>, HistoryError> {
        let mut files = Vec::new();
        for kind in [Kind::Checkpoint, Kind::Segment, Kind::Opening, Kind::Inputs] {
            files.extend(self.ticks(kind)?.into_iter().map(|(tick, _)| (kind, tick)));
        }
        for tick in if is_whole_store { self.beginnings()? } else { Vec::new() } {
            files.extend(Some((Kind::Checkpoint, tick)).filter(|file| !files.contains(file)));
        }
        Ok(files)
    }

    /// The ticks of the checkpoints from which a generation, or what a prune has left, is replayed.
    fn beginnings(&self) -> Result<Vec<Tick>, HistoryError> {
        match self.stretches() {
            Err(error) if error.is_in_the_history() => Ok(Vec::new()),
            read => Ok(read?.iter().filter_map(|it| Some(it.opening.as_ref()?.tick)).collect()),
        }
    }

    fn flaw_in(&self, kind: Kind, tick: Tick) -> Result<Option<String>, HistoryError> {
        let read = || {
            self.read(kind, tick, |file| match kind {
                Kind::Segment => file.segment().map(drop),
                Kind::Checkpoint => file.full_checkpoint().map(drop),
                Kind::Opening => file.opening().map(drop),
                Kind::Inputs => file.inputs().map(drop),
            })
        };
        let Err(error) = read() else { return Ok(None) };
        match error {
            HistoryError::Damaged(_, ref damage) if damage.is_rot() => Ok(Some(error.to_string())),
            // A prune may have deleted it since. Segments that are missing show in a listing.
            HistoryError::Hole(_) if kind == Kind::Checkpoint && self.beginnings()?.contains(&tick) => {
                Ok(Some(error.to_string()))
            }
            _ if error.is_in_the_history() => Ok(None),
            // As with a bad sector. It is this file's fault only if the store is there before and after a second try.
            _ => {
                self.ticks(Kind::Opening)?;
                let error = read().err().filter(|error| !error.is_in_the_history());
                self.ticks(Kind::Opening)?;
                Ok(error.map(|error| format!("cannot read {}: {error}", kind.name(tick))))
            }
        }
    }
}
