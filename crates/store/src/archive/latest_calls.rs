//! Each archive's file of the calls about access that no segment has yet. Only `restore` reads them.

use object_store::PutMode;
use quayside_archive::LatestCalls;
use quayside_cluster::Address;
use quayside_cluster::protocol::calls::CallRecord;
use quayside_cluster::protocol::history::Head;
use quayside_history::Point;
use quayside_world::Tick;

use super::doubles::FOLDER;
use super::{Entry, Header, History, HistoryError, Segment, StoredFile, Unpacked, unless_lost};

const PREFIX: &str = "calls-of-";

struct CallsFile {
    header: Header,
    /// The end of the history that they follow.
    after: Point,
    calls: Vec<CallRecord>,
}

impl History {
    /// It is written as a segment is, of ticks that need not be consecutive.
    pub(crate) fn put_calls(&self, calls: &LatestCalls, build: &str) -> Result<(), HistoryError> {
        let entries = calls.ticks.iter().map(|it| Entry { tick_events: it.clone(), inputs: Vec::new() });
        let (header, segment) = (Header::new(&calls.lineage, build), Segment { entries: entries.collect() });
        let head = Head::at(calls.after.stored(), calls.after.link);
        let (file, _) = StoredFile::segment(&header, head, &segment);
        let name = format!("{FOLDER}/{PREFIX}{}", Address::Archive(calls.by));
        self.wait(self.put_with(&name, &file.bytes, PutMode::Overwrite.into()))
    }

    /// Of every copy, if they follow the generation with this header, and no other course of it. Some come more than once.
    pub(crate) fn latest_calls(&self, of: &Header) -> Result<Vec<CallRecord>, HistoryError> {
        let mut all = Vec::new();
        for copy in self.copies() {
            for name in copy.names_of_calls_files()? {
                let Some(CallsFile { header, after, calls }) = copy.calls_file(&name)? else { continue };
                let is_of_another_course = match copy.wait(copy.find(after, false)) {
                    Err(HistoryError::Fork(_)) => true,
                    found => unless_lost(found).map(|_| false)?,
                };
                if header.world == of.world && header.generation >= of.generation && !is_of_another_course {
                    all.extend(calls);
                }
            }
        }
        Ok(all)
    }

    /// For `prune`, which deletes the record of calls with their ticks.
    pub(super) fn forget_calls_through(&self, tick: Tick) -> Result<(), HistoryError> {
        for name in self.names_of_calls_files()? {
            if self.calls_file(&name)?.is_none_or(|it| it.calls.iter().all(|call| call.tick <= tick)) {
                self.delete_if_there(&name)?;
            }
        }
        Ok(())
    }

    fn names_of_calls_files(&self) -> Result<Vec<String>, HistoryError> {
        let files = self.wait(self.files_in(FOLDER))?.into_iter().map(|it| it.location);
        Ok(files
            .filter(|it| it.filename().is_some_and(|it| it.starts_with(PREFIX)))
            .map(Into::into)
            .collect())
    }

    fn calls_file(&self, name: &str) -> Result<Option<CallsFile>, HistoryError> {
        let check = |bytes: &[u8]| {
            let file = Unpacked::of(bytes)?;
            let (link, idle, Segment { entries }) = file.segment()?;
            let just_before = entries.first().map_or(Tick::OPENING, |it| it.tick_events.tick - 1);
            let after = Point { tick: idle.map_or(just_before, |it| it.after), link };
            let calls = entries.iter().flat_map(|it| it.tick_events.calls.iter().cloned()).collect();
            Ok(CallsFile { header: file.header, after, calls })
        };
        unless_lost(self.wait(self.checked(name, check)))
    }
}
