//! A folder's dates are as wrong as the clock that wrote them. Nobody can set a machine's uptime, so an archive notes that
//! in the store: any later reading in the same boot then tells how long ago those files were really written.

use std::fs;
use std::time::Duration;

use quayside_host::clock::wall_time;
use quayside_wire::Time;
use quayside_world::Tick;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::history::date_of;
use super::{History, HistoryError, StoredFile};

const FOLDER: &str = "uptimes";
/// A clock that has moved by less has only been steered.
const SMALL_STEP: Duration = Duration::from_secs(5);

/// Both of a machine's clocks, at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Uptime {
    pub boot: String,
    pub up_for: Duration,
    pub at: Time,
}

impl Uptime {
    /// None where the kernel does not name its boot.
    pub fn now() -> Option<Uptime> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into();
        Some(Uptime { boot, up_for: clock_gettime(ClockId::Boottime).try_into().ok()?, at: wall_time() })
    }

    fn booted(&self) -> Time {
        self.at - self.up_for
    }
}

/// The segments that end at `from` or later were written on this machine, up to the next note.
#[derive(Serialize, Deserialize)]
struct Note {
    from: Tick,
    uptime: Uptime,
}

/// Writes a note when an archive comes on duty, and when its clock has been set.
#[derive(Default)]
pub struct UptimeNotes {
    /// The tick that its next upload should begin with, and when its last note says that the machine booted.
    last: Option<(Tick, Time)>,
}

impl UptimeNotes {
    /// Follows each upload that has arrived.
    pub fn keep(&mut self, history: &History, (from, through): (Tick, Tick), uptime: Uptime) {
        let booted = uptime.booted();
        let holds = |&(next, noted): &(Tick, Time)| {
            next == from && noted.since(booted).max(booted.since(noted)) < SMALL_STEP
        };
        let noted = self.last.filter(holds).map(|(_, noted)| noted).or_else(|| {
            let name = format!("{FOLDER}/{}.json", uptime.at.0);
            let bytes = serde_json::to_vec(&Note { from, uptime }).expect("plain data always encodes");
            let put = history.put(&[StoredFile { name, bytes }]);
            put.inspect_err(|error| tracing::warn!(%error, "cannot note the uptime yet"))
                .ok()
                .map(|()| booted)
        });
        self.last = noted.map(|noted| (through.next(), noted));
    }
}

impl History {
    /// From each of these ticks up to the next, the segments' dates are known to be so much too early. `now` is the
    /// caller's own reading.
    pub fn dates_behind(&self, now: Option<&Uptime>) -> Result<Vec<(Tick, Duration)>, HistoryError> {
        let notes = self.uptime_notes()?;
        let readings = || notes.iter().map(|(_, _, note)| &note.uptime).chain(now);
        let behind = |(_, date, Note { from, uptime }): &(String, Time, Note)| {
            let latest = readings().filter(|it| it.boot == uptime.boot).max_by_key(|it| it.up_for);
            let behind = (latest.unwrap_or(uptime).booted() + uptime.up_for).since(*date);
            (*from, if behind < SMALL_STEP { Duration::ZERO } else { behind })
        };
        Ok(notes.iter().map(behind).collect())
    }

    /// Each note's first tick, its own date in the store, and its reading, in the order of their ticks.
    pub(crate) fn noted_uptimes(&self) -> Result<Vec<(Tick, Time, Uptime)>, HistoryError> {
        Ok(self.uptime_notes()?.into_iter().map(|(_, date, note)| (note.from, date, note.uptime)).collect())
    }

    /// Deletes the notes that begin by this tick, and are about no segment after it.
    pub(crate) fn forget_uptimes_through(&self, tick: Tick) -> Result<(), HistoryError> {
        let notes = self.uptime_notes()?;
        let spent =
            notes.windows(2).take_while(|pair| pair[0].2.from <= tick && pair[1].2.from <= tick.next());
        self.delete(spent.map(|pair| pair[0].0.clone()).collect())
    }

    /// With their names and dates, in the order of their ticks.
    fn uptime_notes(&self) -> Result<Vec<(String, Time, Note)>, HistoryError> {
        let mut notes = Vec::new();
        for (_, file) in self.wait(self.list(FOLDER, ".json"))? {
            let name = file.location.to_string();
            let parse = |bytes: &[u8]| serde_json::from_slice::<Note>(bytes).map_err(super::stored::damaged);
            match self.wait(self.checked(&name, parse)) {
                Ok(note) => notes.push((name, date_of(&file), note)),
                Err(HistoryError::Hole(_)) => {}
                Err(error @ HistoryError::Damaged(..)) => {
                    tracing::warn!("{error}, so it corrects no file's date")
                }
                Err(error) => return Err(error),
            }
        }
        notes.sort_by_key(|(_, _, note)| (note.from, note.uptime.up_for));
        Ok(notes)
    }
}
