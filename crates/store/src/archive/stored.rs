//! The files of an object store. Each is a four-byte mark, whose last byte is its format, and a zstd frame with a checksum.
//! In that, a header says whose the file is and what wrote it. Then comes the format again, and then records. A segment
//! may end with a receipt, in a frame that zstd skips.
//!
//! Later formats must keep all that comes before the records, as that tells a newer file from a damaged one.

use std::collections::BTreeMap;
use std::io::Read;

use quayside_cluster::cues::Programme;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::calls::{CallRecord, TokenHash};
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::history::{Head, IdleSpan, Link, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::{ClusterId, Lineage, WorldId};
use quayside_cluster::protocol::message::Receipt;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_formats::pin::Catalogue;
use quayside_formats::{Format, Record};
use quayside_log::Residents;
use quayside_log::stored::REGISTER;
use quayside_wire::{Numbering, PlayerId, Profile, Schedule, TicketKey};
use quayside_world::{BodyId, RULES_VERSION, Rules, Tick};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::format::{Columns, Entry, Segment};

/// With the link of the file before it, and any idle ticks between the two.
const SEGMENT: Record<(Link, Option<IdleSpan>, Columns)> = Record::named("segment");
const INPUTS: Record<Columns> = Record::named("inputs");
const OPENING: Record<Opening> = Record::named("opening");
/// It follows the opening of a prune's cut.
const ORIGIN: Record<Schedule> = Record::named("origin");
pub(super) const CHECKPOINT: Record<FullCheckpoint> = Record::named("checkpoint");
pub(super) const CHECKPOINT_RECEIPT: Record<Option<Receipt>> = Record::named("checkpoint_receipt");
const SEGMENT_RECEIPT: Record<Receipt> = Record::named("segment_receipt");

pub fn records(catalogue: &mut Catalogue) {
    catalogue
        .add(super::mark::MARK)
        .add(SEGMENT)
        .add(INPUTS)
        .add(OPENING)
        .add(ORIGIN)
        .add(CHECKPOINT)
        .add(CHECKPOINT_RECEIPT)
        .add(SEGMENT_RECEIPT);
}

/// Between the header and the format's number. Files that are marked 2 have neither.
const BEFORE_THE_FORMAT: &[u8] = b"Quayside";
/// The mark of the second format's files, and of the fifth's, which only added records at their ends.
pub(super) const SECOND_MARK: u8 = 2;
/// The last build that wrote the first format, whose files have no header.
pub const FIRST_FORMATS_BUILD: &str = "0b08bf4";
const ZSTD_LEVEL: i32 = 1;
const SKIPPABLE_FRAME: u32 = 0x184D_2A50;
/// Far above any real file. It bounds what a damaged one can make us allocate.
const MOST_BYTES: u64 = 1 << 30;

#[derive(Debug, thiserror::Error)]
pub enum Damaged {
    #[error("it is damaged: {0}")]
    Bytes(String),
    #[error("it is in the first format; build {FIRST_FORMATS_BUILD} replays it")]
    FirstFormat,
    #[error("it is in format {}, which is newer than this program's; use build {} or a later one", .0, .1.build)]
    Newer(u8, Header),
    #[error("it was made by version {} of the rules, not {RULES_VERSION}; build {} replays it", .0.rules, .0.build)]
    Rules(Header),
}

impl Damaged {
    pub fn is_rot(&self) -> bool {
        matches!(self, Damaged::Bytes(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Segment,
    Checkpoint,
    Opening,
    /// The inputs of a segment that has been pruned, for as long as a restore would owe their answers.
    Inputs,
}

impl Kind {
    pub const ALL: [Kind; 4] = [Kind::Segment, Kind::Checkpoint, Kind::Opening, Kind::Inputs];

    pub fn folder(self) -> &'static str {
        match self {
            Kind::Segment => "segments",
            Kind::Checkpoint => "checkpoints",
            Kind::Opening => "openings",
            Kind::Inputs => "inputs",
        }
    }

    pub fn name(self, tick: Tick) -> String {
        format!("{}/{:012}.bin", self.folder(), tick.0)
    }

    /// What a file of this kind is named for. Nothing, if it is of another.
    pub fn tick_of(self, name: &str) -> Option<Tick> {
        name.strip_prefix(self.folder())?.strip_prefix('/')?.strip_suffix(".bin")?.parse().ok().map(Tick)
    }

    /// Tests all that can be tested of such a file by itself. No checksum covers its mark.
    pub(super) fn unpack(self, bytes: &[u8]) -> Result<Unpacked, Damaged> {
        let file = Unpacked::of(bytes)?;
        if file.mark == *self.mark() { Ok(file) } else { Err(damaged("it starts with the wrong mark")) }
    }

    fn mark(self) -> &'static [u8; 3] {
        match self {
            Kind::Segment => b"QSG",
            Kind::Checkpoint => b"QCP",
            Kind::Opening => b"QOP",
            Kind::Inputs => b"QIN",
        }
    }
}

/// It comes first, and must stay as it is in later formats: it tells which build can read the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub world: WorldId,
    pub generation: u32,
    pub rules: u32,
    /// The commit of the program that wrote it.
    pub build: String,
}

impl Header {
    pub fn new(lineage: &Lineage, build: &str) -> Header {
        Header {
            world: lineage.world,
            generation: lineage.generation,
            rules: RULES_VERSION,
            build: build.into(),
        }
    }
}

/// How a generation began, or what is left of its history. Its bodies are in the checkpoint of the same tick.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Opening {
    pub tick: Tick,
    /// The history before ends with this tick and this file. The ticks in between never happened.
    pub after: (Tick, Link),
    /// Whose that history is, and what replays it.
    pub earlier: Header,
    /// In words: why, and what was not carried over exactly.
    pub account: String,
    pub players: Vec<(BodyId, PlayerId)>,
    pub profiles: BTreeMap<BodyId, Profile>,
    pub last_body: BodyId,
    pub banned: Vec<(PlayerId, CallRecord)>,
    pub doors_closed: bool,
    pub stewards: BTreeMap<String, TokenHash>,
    /// Empty unless a call has set them.
    pub ticket_keys: Vec<TicketKey>,
    /// Before the sixth format it lacks the places of a set list's cues. The checkpoint beside it has those.
    pub programme: Programme,
    /// If it stands for deleted history, in the middle of a generation.
    pub pruned: Option<Cut>,
    #[serde(default)]
    pub numbering: Option<Numbering>,
    #[serde(default)]
    pub is_off_air: bool,
    #[serde(default)]
    pub memos: quayside_log::Memos,
    /// The name of the cluster for which this generation was opened. A cut has those of all that it stands for.
    #[serde(default)]
    pub names: BTreeMap<u32, ClusterId>,
}

/// What the events of a generation's own first tick would have said.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    pub schedule: Schedule,
    pub assignment: Assignment,
    /// Each generation that the deleted history had, with the tick before its first, and its last. So a reader of the feed
    /// can still be told that a restore has undone what they have read.
    #[serde(default)]
    pub spans: Vec<(u32, Tick, Tick)>,
}

/// A file that is ready to be stored.
#[derive(Clone, Debug, PartialEq)]
pub struct StoredFile {
    pub name: String,
    pub bytes: Vec<u8>,
}

impl StoredFile {
    /// The file of the segment that follows `head`, and the head after it.
    pub fn segment(header: &Header, head: Head, segment: &Segment) -> (StoredFile, Head) {
        StoredFile::segment_as(Format::CURRENT, header, head, segment)
    }

    /// As a program of that format would write it, from ticks that it has logged.
    pub(crate) fn segment_as(
        format: Format,
        header: &Header,
        head: Head,
        segment: &Segment,
    ) -> (StoredFile, Head) {
        let tick_events = segment.entries.iter().map(|entry| &*entry.tick_events);
        let (first, last) = tick_events
            .clone()
            .next()
            .zip(tick_events.clone().next_back())
            .expect("a segment is never empty");
        let idle = Some(head.idle).filter(|idle| idle.after.next() < first.tick);
        // A generation's last segment may be short.
        let named = Tick(last.tick.0.next_multiple_of(SEGMENT_TICKS));
        let content = SEGMENT.write_as(format, &(head.link, idle, segment.columns()));
        let content = content.expect("a format holds whatever was read from it");
        let (file, link) = StoredFile::in_format(format as u8, Kind::Segment, named, header, &content);
        (file, head.storing(tick_events, link))
    }

    /// As [`StoredFile::segment`], but there is no file if the segment is idle and need not be stored.
    pub fn segment_unless_idle(header: &Header, head: Head, segment: &Segment) -> (Option<StoredFile>, Head) {
        match StoredFile::head_if_idle(head, segment) {
            Some(head) => (None, head),
            None => {
                let (file, head) = StoredFile::segment(header, head, segment);
                (Some(file), head)
            }
        }
    }

    /// The head after a segment that need not be stored.
    pub(crate) fn head_if_idle(head: Head, segment: &Segment) -> Option<Head> {
        let has_inputs = segment.entries.iter().any(|entry| !entry.inputs.is_empty());
        head.skipping(segment.entries.iter().map(|entry| &*entry.tick_events)).filter(|_| !has_inputs)
    }

    /// `register` is the records that follow the bodies.
    pub fn checkpoint(header: &Header, full_checkpoint: &FullCheckpoint, register: &[u8]) -> StoredFile {
        let content = [&CHECKPOINT.write(full_checkpoint), register].concat();
        StoredFile::new(Kind::Checkpoint, full_checkpoint.checkpoint.tick, header, &content).0
    }

    pub fn opening(header: &Header, opening: &Opening) -> (StoredFile, Link) {
        StoredFile::new(Kind::Opening, opening.tick, header, &OPENING.write(opening))
    }

    /// A prune's opening, with the start of the history that it stands for.
    pub fn cut(header: &Header, opening: &Opening, origin: Option<Schedule>) -> StoredFile {
        let content = [OPENING.write(opening), origin.map_or_else(Vec::new, |it| ORIGIN.write(&it))].concat();
        StoredFile::new(Kind::Opening, opening.tick, header, &content).0
    }

    /// Of the segment that is named for `last`. Its events are left out.
    pub fn inputs(header: &Header, last: Tick, mut segment: Segment) -> StoredFile {
        for Entry { tick_events, .. } in &mut segment.entries {
            *tick_events = TickEvents { tick: tick_events.tick, ..TickEvents::default() }.into();
        }
        StoredFile::new(Kind::Inputs, last, header, &INPUTS.write(&segment.columns())).0
    }

    fn new(kind: Kind, tick: Tick, header: &Header, content: &[u8]) -> (StoredFile, Link) {
        StoredFile::in_format(Format::CURRENT as u8, kind, tick, header, content)
    }

    pub(super) fn in_format(
        format: u8,
        kind: Kind,
        tick: Tick,
        header: &Header,
        content: &[u8],
    ) -> (StoredFile, Link) {
        let (marked, again) = match format > Format::Fifth as u8 {
            true => (format, [BEFORE_THE_FORMAT, &[format]].concat()),
            false => (SECOND_MARK, Vec::new()),
        };
        let bytes =
            [kind.mark(), &[marked][..], &compress(&[&encode(header), &again, content].concat())].concat();
        (StoredFile { name: kind.name(tick), bytes }, link(header, content))
    }

    /// It is no part of history, and no link covers it: each archive has another.
    pub fn with_receipt(mut self, receipt: Option<Receipt>) -> StoredFile {
        self.bytes.extend(receipt.into_iter().flat_map(|it| receipt_frame(&SEGMENT_RECEIPT.write(&it))));
        self
    }

    /// Two builds of one format write the same history with different headers.
    pub fn says_the_same_as(&self, bytes: &[u8]) -> bool {
        let link = |bytes| Unpacked::of(bytes).ok().map(|it| it.link_of_any_copy());
        self.bytes == bytes || link(bytes).is_some_and(|theirs| Some(theirs) == link(&self.bytes))
    }
}

/// A stored file whose checksum and header have been read.
pub struct Unpacked {
    pub header: Header,
    pub receipt: Option<Receipt>,
    mark: [u8; 3],
    format: Format,
    plain: Vec<u8>,
    content_at: usize,
}

impl Unpacked {
    pub fn of(bytes: &[u8]) -> Result<Unpacked, Damaged> {
        let (mark, marked, frame) = match bytes {
            [b'Q', _, _, 1, ..] => return Err(Damaged::FirstFormat),
            &[b'Q', b, c, marked, ref frame @ ..] => ([b'Q', b, c], marked, frame),
            _ => return Err(damaged("it starts with the wrong mark")),
        };
        let length = zstd::zstd_safe::find_frame_compressed_size(frame)
            .map_err(|code| damaged(zstd::zstd_safe::get_error_name(code)))?;
        let (frame, rest) = frame.split_at(length);
        let plain = decompress(frame)?;
        let (header, content) = postcard::take_from_bytes(&plain).map_err(damaged)?;
        let (number, content) = match content.strip_prefix(BEFORE_THE_FORMAT) {
            Some(&[number, ref content @ ..]) => (number, content),
            _ => (SECOND_MARK, content),
        };
        let format = match Format::numbered(number.into()) {
            // No checksum covers the mark.
            _ if marked != number => return Err(damaged("it starts with the wrong mark")),
            // The fifth format wrote its openings as the second did.
            Some(Format::Second) if mark != *Kind::Opening.mark() => Format::Fifth,
            Some(format) => format,
            None => return Err(Damaged::Newer(number, header)),
        };
        let receipt = (!rest.is_empty()).then(|| receipt_in(format, rest)).transpose()?;
        Ok(Unpacked { header, receipt, mark, format, content_at: plain.len() - content.len(), plain })
    }

    pub fn link(&self) -> Link {
        link(&self.header, &self.plain[self.content_at..])
    }

    /// As [`Unpacked::link`], but without a cut's assignment. A copy that was pruned beyond a hole may not know that.
    fn link_of_any_copy(&self) -> Link {
        let Ok(mut opening) = self.opening() else { return self.link() };
        let Some(cut) = &mut opening.pruned else { return self.link() };
        cut.assignment = Assignment::default();
        link(&self.header, &encode(&(opening, self.origin().ok())))
    }

    /// With the link of the file before it, and any idle ticks between the two.
    pub fn segment(&self) -> Result<(Link, Option<IdleSpan>, Segment), Damaged> {
        let (previous, idle, columns) = self.records(Kind::Segment)?.next(SEGMENT)?;
        Ok((previous, idle, Segment::from_columns(columns)?))
    }

    pub fn inputs(&self) -> Result<Segment, Damaged> {
        Segment::from_columns(self.records(Kind::Inputs)?.next(INPUTS)?)
    }

    pub fn full_checkpoint(&self) -> Result<FullCheckpoint, Damaged> {
        self.records(Kind::Checkpoint)?.next(CHECKPOINT)
    }

    /// What is stored with a checkpoint, apart from the bodies. Build e83258b stored nothing.
    pub fn register(&self) -> Result<(Residents, Schedule), Damaged> {
        self.records(Kind::Checkpoint)?.skip(CHECKPOINT)?.next(REGISTER)
    }

    /// What follows the register, in a generation's first checkpoint.
    pub(crate) fn after_register<T: Serialize + DeserializeOwned>(
        &self,
        record: Record<T>,
    ) -> Result<T, Damaged> {
        self.records(Kind::Checkpoint)?.skip(CHECKPOINT)?.skip(REGISTER)?.next(record)
    }

    /// It reads the same under any rules.
    pub fn opening(&self) -> Result<Opening, Damaged> {
        self.records(Kind::Opening)?.next(OPENING)
    }

    pub fn origin(&self) -> Result<Schedule, Damaged> {
        self.records(Kind::Opening)?.skip(OPENING)?.next(ORIGIN)
    }

    fn records(&self, kind: Kind) -> Result<Records<'_>, Damaged> {
        if self.mark != *kind.mark() {
            return Err(Damaged::Bytes("it starts with the wrong mark".into()));
        } else if kind != Kind::Opening && Rules::of(self.header.rules).is_none() {
            return Err(Damaged::Rules(self.header.clone()));
        }
        Ok(Records { format: self.format, bytes: &self.plain[self.content_at..] })
    }
}

/// Those of a file that have not been read yet.
struct Records<'a> {
    format: Format,
    bytes: &'a [u8],
}

impl Records<'_> {
    fn next<T: Serialize + DeserializeOwned>(&mut self, record: Record<T>) -> Result<T, Damaged> {
        record.take_as(self.format, &mut self.bytes).map_err(damaged)
    }

    fn skip<T: Serialize + DeserializeOwned>(mut self, record: Record<T>) -> Result<Self, Damaged> {
        self.next(record).map(|_| self)
    }
}

fn receipt_frame(record: &[u8]) -> Vec<u8> {
    let content = [record, &ring::digest::digest(&ring::digest::SHA256, record).as_ref()[..4]].concat();
    [&SKIPPABLE_FRAME.to_le_bytes()[..], &(content.len() as u32).to_le_bytes(), &content].concat()
}

fn receipt_in(format: Format, frame: &[u8]) -> Result<Receipt, Damaged> {
    let record = frame.get(8..frame.len().saturating_sub(4)).filter(|it| receipt_frame(it) == frame);
    let record = record.ok_or_else(|| damaged("it does not end as it was written"))?;
    SEGMENT_RECEIPT.read_as(format, record).map_err(damaged)
}

fn link(header: &Header, content: &[u8]) -> Link {
    let mut hash = ring::digest::Context::new(&ring::digest::SHA256);
    hash.update(&encode(&(header.world, header.generation, header.rules)));
    hash.update(content);
    Link(*hash.finish().as_ref().first_chunk().expect("it is longer"))
}

/// For what is the same in every format, and for the first format. All else is a [`Record`].
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory cannot fail")
}

pub(crate) fn compress(plain: &[u8]) -> Vec<u8> {
    let compress = || {
        let mut compressor = zstd::bulk::Compressor::new(ZSTD_LEVEL)?;
        compressor.include_checksum(true)?;
        compressor.compress(plain)
    };
    compress().expect("compressing in memory cannot fail")
}

pub(crate) fn decompress(frame: &[u8]) -> Result<Vec<u8>, Damaged> {
    let mut plain = Vec::new();
    let read =
        zstd::Decoder::with_buffer(frame).and_then(|frame| frame.take(MOST_BYTES).read_to_end(&mut plain));
    read.map(|_| plain).map_err(damaged)
}

pub(super) fn damaged(error: impl ToString) -> Damaged {
    Damaged::Bytes(error.to_string())
}
