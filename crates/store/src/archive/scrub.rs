//! Reads a store's files again, a few at a time and round and round, so that rot is found before they are needed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::catalogue::FileId;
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
    pub fn refill(&mut self, history: &History) -> Result<(), HistoryError> {
        if self.unread.is_empty() {
            self.unread = history.every_file()?;
        }
        self.unread.extend(self.flawed.values().take(MOST_FILES).map(|&(kind, tick, _)| (kind, tick)));
        Ok(())
    }

    pub fn take_a_turn(&mut self, history: &History) -> Result<(), HistoryError> {
        let began = Instant::now();
        for _ in (0..MOST_FILES).take_while(|&nth| nth == 0 || began.elapsed() < LONGEST_TURN) {
            let Some((kind, tick)) = self.unread.pop() else { break };
            self.read_again(history, kind, tick)?;
        }
        Ok(())
    }

    /// Tells whether the file is flawed.
    pub fn read_again(&mut self, history: &History, kind: Kind, tick: Tick) -> Result<bool, HistoryError> {
        let (name, flaw) = (kind.name(tick), history.flaw_in(kind, tick)?);
        self.forget(&name);
        Ok(flaw.map(|flaw| self.flawed.insert(name, (kind, tick, flaw))).is_some())
    }

    pub fn has_flawed(&self, name: &str) -> bool {
        self.flawed.contains_key(name)
    }

    pub fn forget(&mut self, name: &str) {
        self.flawed.remove(name);
    }

    pub fn flawed_files(&self) -> impl Iterator<Item = FileId> {
        self.flawed.keys().filter_map(|name| super::own_copy::id_of(name))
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
        self.every_file()?.into_iter().map(name_if_flawed).filter_map(Result::transpose).collect()
    }

    /// Whether a checkpoint from which a generation is replayed is missing.
    pub(crate) fn lacks_a_first_checkpoint(&self) -> Result<bool, HistoryError> {
        let stored = self.checkpoints()?;
        Ok(self.beginnings()?.iter().any(|&tick| stored.iter().all(|it| it.0 != tick)))
    }

    /// Also the checkpoints that should be there.
    fn every_file(&self) -> Result<Vec<(Kind, Tick)>, HistoryError> {
        let mut files = Vec::new();
        for kind in [Kind::Checkpoint, Kind::Segment, Kind::Opening, Kind::Inputs] {
            files.extend(self.ticks(kind)?.into_iter().map(|(tick, _)| (kind, tick)));
        }
        for tick in self.beginnings()? {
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
