//! The files of an object store. Each is a four-byte mark and a zstd frame with a checksum, in which a header
//! says whose the file is and what wrote it. A segment may end with a receipt, in a frame that zstd skips.

use std::collections::BTreeMap;
use std::io::Read;

use quayside_cluster::cues::Programme;
use quayside_cluster::log::Residents;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::calls::{CallRecord, TokenHash};
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::history::{Head, IdleSpan, Link, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::{Lineage, WorldId};
use quayside_cluster::protocol::message::Receipt;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{PlayerId, Profile, Schedule, TicketKey};
use quayside_world::{BodyId, RULES_VERSION, Rules, Tick};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::format::{Entry, Segment};

/// The last byte of every mark.
pub const FORMAT: u8 = 2;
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
    #[error("it is in format {0}, and this program has format {FORMAT}")]
    Format(u8),
    #[error("it was made by version {} of the rules, not {RULES_VERSION}; build {} replays it", .0.rules, .0.build)]
    Rules(Header),
}

impl Damaged {
    /// No checksum covers the mark, so a format that no build has written is rot too.
    pub fn is_rot(&self) -> bool {
        matches!(self, Damaged::Bytes(_) | Damaged::Format(_))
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
    /// Without the places of a set list's cues. The checkpoint beside it has those.
    #[serde(with = "quayside_cluster::protocol::added::never")]
    pub programme: Programme,
    /// If it stands for deleted history, in the middle of a generation.
    pub pruned: Option<Cut>,
}

/// What the events of a generation's own first tick would have said.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    pub schedule: Schedule,
    pub assignment: Assignment,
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
        let tick_events = segment.entries.iter().map(|entry| &*entry.tick_events);
        let (first, last) = tick_events
            .clone()
            .next()
            .zip(tick_events.clone().next_back())
            .expect("a segment is never empty");
        let idle = Some(head.idle).filter(|idle| idle.after.next() < first.tick);
        // A generation's last segment may be short.
        let named = Tick(last.tick.0.next_multiple_of(SEGMENT_TICKS));
        let (file, link) =
            StoredFile::new(Kind::Segment, named, header, &encode(&(head.link, idle, segment.columns())));
        (file, head.storing(tick_events, link))
    }

    /// The same, but there is no file if the segment is idle and need not be stored.
    pub fn segment_unless_idle(header: &Header, head: Head, segment: &Segment) -> (Option<StoredFile>, Head) {
        let has_inputs = segment.entries.iter().any(|entry| !entry.inputs.is_empty());
        match head.skipping(segment.entries.iter().map(|entry| &*entry.tick_events)).filter(|_| !has_inputs) {
            Some(head) => (None, head),
            None => {
                let (file, head) = StoredFile::segment(header, head, segment);
                (Some(file), head)
            }
        }
    }

    /// The register follows the bodies, so that a build which knows of none reads the rest.
    pub fn checkpoint(header: &Header, full_checkpoint: &FullCheckpoint, register: &[u8]) -> StoredFile {
        let content = [&encode(full_checkpoint), register].concat();
        StoredFile::new(Kind::Checkpoint, full_checkpoint.checkpoint.tick, header, &content).0
    }

    pub fn opening(header: &Header, opening: &Opening) -> (StoredFile, Link) {
        StoredFile::new(Kind::Opening, opening.tick, header, &encode(opening))
    }

    /// Of the segment that is named for `last`. Its events are left out.
    pub fn inputs(header: &Header, last: Tick, mut segment: Segment) -> StoredFile {
        for Entry { tick_events, .. } in &mut segment.entries {
            *tick_events = TickEvents { tick: tick_events.tick, ..TickEvents::default() }.into();
        }
        StoredFile::new(Kind::Inputs, last, header, &encode(&segment.columns())).0
    }

    fn new(kind: Kind, tick: Tick, header: &Header, content: &[u8]) -> (StoredFile, Link) {
        let bytes = [kind.mark(), &[FORMAT][..], &compress(&[&encode(header), content].concat())].concat();
        (StoredFile { name: kind.name(tick), bytes }, link(header, content))
    }

    /// It is no part of history, and no link covers it: each archive has another.
    pub fn with_receipt(mut self, receipt: Option<Receipt>) -> StoredFile {
        self.bytes.extend(receipt.into_iter().flat_map(receipt_frame));
        self
    }

    /// Two builds of one format write the same history with different headers.
    pub fn says_the_same_as(&self, bytes: &[u8]) -> bool {
        let link = |bytes| Unpacked::of(bytes).ok().map(|it| it.link());
        self.bytes == bytes || link(bytes).is_some_and(|theirs| Some(theirs) == link(&self.bytes))
    }
}

/// A stored file whose checksum and header have been read.
pub struct Unpacked {
    pub header: Header,
    pub receipt: Option<Receipt>,
    mark: [u8; 3],
    plain: Vec<u8>,
    content_at: usize,
}

impl Unpacked {
    pub fn of(bytes: &[u8]) -> Result<Unpacked, Damaged> {
        let (mark, frame) = match bytes {
            &[b'Q', b, c, FORMAT, ref frame @ ..] => ([b'Q', b, c], frame),
            [b'Q', _, _, 1, ..] => return Err(Damaged::FirstFormat),
            &[b'Q', _, _, format, ..] => return Err(Damaged::Format(format)),
            _ => return Err(Damaged::Bytes("it starts with the wrong mark".into())),
        };
        let length = zstd::zstd_safe::find_frame_compressed_size(frame)
            .map_err(|code| damaged(zstd::zstd_safe::get_error_name(code)))?;
        let (frame, rest) = frame.split_at(length);
        let (plain, receipt) =
            (decompress(frame)?, (!rest.is_empty()).then(|| receipt_in(rest)).transpose()?);
        let (header, content) = postcard::take_from_bytes(&plain).map_err(damaged)?;
        Ok(Unpacked { header, receipt, mark, content_at: plain.len() - content.len(), plain })
    }

    pub fn link(&self) -> Link {
        link(&self.header, &self.plain[self.content_at..])
    }

    /// With the link of the file before it, and any idle ticks between the two.
    pub fn segment(&self) -> Result<(Link, Option<IdleSpan>, Segment), Damaged> {
        let (previous, idle, columns) = self.content(Kind::Segment)?;
        Ok((previous, idle, Segment::from_columns(columns)?))
    }

    pub fn inputs(&self) -> Result<Segment, Damaged> {
        Segment::from_columns(self.content(Kind::Inputs)?)
    }

    pub fn full_checkpoint(&self) -> Result<FullCheckpoint, Damaged> {
        self.content(Kind::Checkpoint)
    }

    /// What is stored with a checkpoint, apart from the bodies. Build e83258b stored nothing.
    pub fn register(&self) -> Result<(Residents, Schedule), Damaged> {
        self.content(Kind::Checkpoint).map(|(_, register): (FullCheckpoint, _)| register)
    }

    /// What follows the register, in a generation's first checkpoint.
    pub(crate) fn after_register<T: DeserializeOwned>(&self) -> Result<T, Damaged> {
        self.content(Kind::Checkpoint).map(|(.., rest): (FullCheckpoint, Residents, Schedule, _)| rest)
    }

    /// It reads the same under any rules.
    pub fn opening(&self) -> Result<Opening, Damaged> {
        self.content(Kind::Opening)
    }

    fn content<T: DeserializeOwned>(&self, kind: Kind) -> Result<T, Damaged> {
        if self.mark != *kind.mark() {
            return Err(Damaged::Bytes("it starts with the wrong mark".into()));
        } else if kind != Kind::Opening && Rules::of(self.header.rules).is_none() {
            return Err(Damaged::Rules(self.header.clone()));
        }
        postcard::from_bytes(&self.plain[self.content_at..]).map_err(damaged)
    }
}

fn receipt_frame(receipt: Receipt) -> Vec<u8> {
    let plain = encode(&receipt);
    let content = [&plain, &ring::digest::digest(&ring::digest::SHA256, &plain).as_ref()[..4]].concat();
    [&SKIPPABLE_FRAME.to_le_bytes()[..], &(content.len() as u32).to_le_bytes(), &content].concat()
}

fn receipt_in(frame: &[u8]) -> Result<Receipt, Damaged> {
    let receipt = frame.get(8..).and_then(|content| postcard::from_bytes(content).ok());
    receipt
        .filter(|&it| receipt_frame(it) == frame)
        .ok_or_else(|| damaged("it does not end as it was written"))
}

fn link(header: &Header, content: &[u8]) -> Link {
    let mut hash = ring::digest::Context::new(&ring::digest::SHA256);
    hash.update(&encode(&(header.world, header.generation, header.rules)));
    hash.update(content);
    Link(*hash.finish().as_ref().first_chunk().expect("it is longer"))
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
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
