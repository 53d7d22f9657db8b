//! Each process's record of its own events, for rehearsals and their check.
//!
//! A record is a file of postcard values in COBS frames. The framing means that a frame torn by a kill
//! spoils only itself, so the next run of the part simply appends. Each run numbers its frames from 0, so that a
//! reader can tell if any but the last are missing.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quayside_cluster::{Address, Event};
use quayside_host::clock::wall_time;
use quayside_wire::Time;
use serde::{Deserialize, Serialize};

const EXTENSION: &str = "events";
/// Turns of the part's loop that may wait for a slow disk, and bytes that may wait for a full one.
const TURNS_WAITING: usize = 4096;
const BYTES_WAITING: usize = 16 << 20;
const RETRY_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recorded {
    /// By the machine's wall clock, which no rehearsed fault touches.
    pub at: Time,
    /// By the venue's clock, as the part knew it.
    pub venue_time: Time,
    pub event: Event,
}

/// An event, and how many its process had recorded before it.
type Frame = (Recorded, u64);

pub fn path_of(folder: &Path, part: Address) -> PathBuf {
    folder.join(format!("{part}.{EXTENSION}"))
}

/// Writes on a thread of its own. Dropping it waits until all is written.
pub struct Recorder {
    writer: Option<(SyncSender<Vec<Frame>>, JoinHandle<()>)>,
    recorded: Cell<u64>,
}

impl Recorder {
    pub fn open(folder: &Path, part: Address) -> io::Result<Recorder> {
        fs::create_dir_all(folder)?;
        let file = OpenOptions::new().append(true).create(true).open(path_of(folder, part))?;
        let (sender, receiver) = mpsc::sync_channel(TURNS_WAITING);
        let writer = thread::Builder::new().name("recorder".into()).spawn(move || write(file, &receiver))?;
        Ok(Recorder { writer: Some((sender, writer)), recorded: Cell::new(0) })
    }

    pub fn record(&self, venue_time: Time, events: impl Iterator<Item = Event>) {
        let at = wall_time();
        let number = || self.recorded.replace(self.recorded.get() + 1);
        let turn = events.map(|event| (Recorded { at, venue_time, event }, number())).collect();
        if self.writer.as_ref().is_some_and(|(sender, _)| sender.try_send(turn).is_err()) {
            tracing::warn!("the record has fallen behind, and loses events");
        }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if let Some((sender, writer)) = self.writer.take() {
            drop(sender);
            let _ = writer.join();
        }
    }
}

fn write(mut file: File, turns: &Receiver<Vec<Frame>>) {
    // Ends whatever frame the last run left open.
    let mut unwritten = vec![0];
    loop {
        let turn = turns.recv_timeout(if unwritten.is_empty() { Duration::MAX } else { RETRY_EVERY });
        let ended = turn == Err(RecvTimeoutError::Disconnected);
        for frame in turn.into_iter().chain(turns.try_iter()).flatten() {
            if unwritten.len() < BYTES_WAITING {
                unwritten.extend(postcard::to_stdvec_cobs(&frame).expect("every event can be written"));
            }
        }
        while !unwritten.is_empty()
            && let Ok(count @ 1..) = file.write(&unwritten)
        {
            unwritten.drain(..count);
        }
        if ended {
            return;
        }
    }
}

/// Reads a record, even while it is being written or before it exists.
pub struct Reader {
    path: PathBuf,
    file: Option<File>,
    unfinished: Vec<u8>,
    next_number: u64,
    last_at: Time,
    holes: Vec<Hole>,
}

/// Events that were dropped or damaged before a later one of the same process.
#[derive(Clone, Debug, PartialEq)]
pub struct Hole {
    pub events: u64,
    /// From the event before them to the one after, by the wall clock.
    pub span: Range<Time>,
}

impl Reader {
    pub fn new(folder: &Path, part: Address) -> Reader {
        Reader {
            path: path_of(folder, part),
            file: None,
            unfinished: Vec::new(),
            next_number: 0,
            last_at: Time::default(),
            holes: Vec::new(),
        }
    }

    /// What has been added since the last call.
    pub fn read(&mut self) -> io::Result<Vec<Recorded>> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => match File::open(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
                opened => absent.insert(opened?),
            },
        };
        file.read_to_end(&mut self.unfinished)?;
        let whole = self.unfinished.iter().rposition(|&byte| byte == 0).map_or(0, |end| end + 1);
        let frames = self.unfinished[..whole].split_mut(|&byte| byte == 0);
        let count = |(recorded, number): Frame| {
            // A lower number than the next is that of a new process.
            let events = number.checked_sub(self.next_number).unwrap_or(number);
            self.holes.extend((events > 0).then_some(Hole { events, span: self.last_at..recorded.at }));
            (self.next_number, self.last_at) = (number.saturating_add(1), recorded.at);
            recorded
        };
        let recorded = frames.filter_map(|frame| postcard::from_bytes_cobs(frame).ok()).map(count).collect();
        self.unfinished.drain(..whole);
        Ok(recorded)
    }
}

/// Every record in a folder.
#[derive(Default)]
pub struct Records {
    /// Each in the order in which it was written.
    pub events: BTreeMap<Address, Vec<Recorded>>,
    /// What is missing from the middle of a record, for those that lack anything.
    pub holes: BTreeMap<Address, Vec<Hole>>,
}

impl Records {
    pub fn read(folder: &Path) -> io::Result<Records> {
        let mut records = Records::default();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let part = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            if let Some(part) = part.filter(|&part| path == path_of(folder, part)) {
                let mut reader = Reader::new(folder, part);
                records.events.insert(part, reader.read()?);
                records.holes.extend((!reader.holes.is_empty()).then_some((part, reader.holes)));
            }
        }
        Ok(records)
    }
}

/// The events of [`Records::read`].
pub fn read_all(folder: &Path) -> io::Result<BTreeMap<Address, Vec<Recorded>>> {
    Ok(Records::read(folder)?.events)
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::NodeId;
    use quayside_world::Tick;

    use super::*;

    #[test]
    fn a_frame_torn_by_a_kill_spoils_only_itself() {
        let (folder, part) = (tempfile::tempdir().unwrap(), Address::Sim(NodeId(3)));
        let sealed = |tick| Event::Sealed { tick: Tick(tick) };
        let run = |ticks: [u64; 2]| {
            Recorder::open(folder.path(), part).unwrap().record(Time(0), ticks.map(sealed).into_iter())
        };
        let events =
            |records: Vec<Recorded>| Vec::from_iter(records.into_iter().map(|recorded| recorded.event));
        let mut reader = Reader::new(folder.path(), part);
        assert_eq!(reader.read().unwrap(), []);

        run([1, 2]);
        let file = OpenOptions::new().write(true).open(path_of(folder.path(), part)).unwrap();
        file.set_len(file.metadata().unwrap().len() - 3).unwrap();
        assert_eq!(events(reader.read().unwrap()), [sealed(1)]);

        run([3, 4]);
        assert_eq!(events(reader.read().unwrap()), [3, 4].map(sealed));
        assert_eq!(events(read_all(folder.path()).unwrap().remove(&part).unwrap()), [1, 3, 4].map(sealed));
        assert_eq!(Records::read(folder.path()).unwrap().holes, [].into());
    }

    #[test]
    fn a_frame_that_is_damaged_or_cut_out_of_the_middle_of_a_record_is_a_hole() {
        let (folder, part) = (tempfile::tempdir().unwrap(), Address::Sim(NodeId(3)));
        let recorder = Recorder::open(folder.path(), part).unwrap();
        for tick in 0..5 {
            recorder.record(Time(0), std::iter::once(Event::Sealed { tick: Tick(tick) }));
            thread::sleep(Duration::from_millis(1));
        }
        drop(recorder);
        let times = read_all(folder.path()).unwrap().remove(&part).unwrap().into_iter().map(|it| it.at);
        // The first frame is empty.
        let times = Vec::from_iter(std::iter::once(Time::default()).chain(times));
        let whole = fs::read(path_of(folder.path(), part)).unwrap();
        for (nth, replacement) in [(1, &b""[..]), (3, b""), (3, b"\xff\xff\0")] {
            let mut frames = Vec::from_iter(whole.split_inclusive(|&byte| byte == 0));
            frames[nth] = replacement;
            fs::write(path_of(folder.path(), part), frames.concat()).unwrap();
            let hole = Hole { events: 1, span: times[nth - 1]..times[nth + 1] };
            assert_eq!(Records::read(folder.path()).unwrap().holes, [(part, vec![hole])].into());
        }
    }
}
