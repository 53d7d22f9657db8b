//! The files of a broadcast. docs/broadcast.md gives them byte by byte.

mod aliases;

use std::sync::Arc;

use quayside_world::{BodyId, Tick, Venue};
use sha2::{Digest, Sha256};

pub use self::aliases::Aliases;
use crate::bytes::{Field, Reader};
use crate::{Cue, Malformed, Record, Time, describe_venue};

const MARK: &[u8; 4] = b"QSB1";

// The kinds of section. A reader passes over any other, so more can be added under the same mark.
const SHOWING: u8 = 1;
const PERFORMER: u8 = 2;
const STAGE: u8 = 3;
const CUE: u8 = 4;

/// One second of a show. Every body's number in it is an [alias](Aliases).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Clip {
    pub last: Tick,
    /// When that tick started.
    pub time: Time,
    /// The [`VenuePlan::hash`] of the venue in that tick.
    pub venue: u64,
    /// One for each tick, in order.
    pub showings: Vec<Showing>,
    pub performers: Vec<Billing>,
    /// The performers' views, in every third tick.
    pub stage: Vec<(Tick, Vec<Record>)>,
    /// Those that hold in this second, or start soon after it.
    pub cues: Vec<Cue>,
}

/// One slice of the whole crowd.
#[derive(Clone, Debug, PartialEq)]
pub struct Showing {
    pub tick: Tick,
    /// A key, or a delta from the clip before.
    pub piece: Vec<u8>,
    /// A [`Fine`](crate::Fine) for each member.
    pub fine: Vec<u8>,
}

/// Who a performer is.
#[derive(Clone, Debug, PartialEq)]
pub struct Billing {
    pub body: BodyId,
    pub name: Arc<str>,
    pub look: Arc<str>,
}

impl Clip {
    pub const TICKS: u64 = crate::SLICES;

    /// `folder` is the one that the index gives for it. An index of format 1 gives none.
    pub fn file_name(folder: Option<&str>, last: Tick) -> String {
        match folder {
            Some(folder) => format!("clips/{folder}/{:012}.bin", last.0),
            None => format!("clips/{:012}.bin", last.0),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = MARK.to_vec();
        [self.last.0, self.time.0, self.venue].iter().for_each(|number| number.put(&mut out));
        for Showing { tick, piece, fine } in &self.showings {
            section(SHOWING, &mut out, |out| {
                tick.0.put(out);
                (piece.len() as u32).put(out);
                out.extend(piece.iter().chain(fine));
            });
        }
        for Billing { body, name, look } in &self.performers {
            section(PERFORMER, &mut out, |out| {
                body.put(out);
                [name, look].iter().for_each(|text| text.put(out));
            });
        }
        for (tick, records) in &self.stage {
            section(STAGE, &mut out, |out| {
                tick.0.put(out);
                out.extend_from_slice(bytemuck::cast_slice(records));
            });
        }
        self.cues.iter().for_each(|cue| section(CUE, &mut out, |out| cue.put(out)));
        crc32fast::hash(&out).put(&mut out);
        out
    }

    pub fn decode(file: &[u8]) -> Result<Clip, Malformed> {
        let checked =
            file.split_last_chunk().filter(|(rest, sum)| crc32fast::hash(rest).to_le_bytes() == **sum);
        let content = checked.and_then(|(rest, _)| rest.strip_prefix(MARK));
        let mut from = Reader(content.ok_or(Malformed("it is no sound clip"))?);
        let (last, time, venue) = (Tick(from.get()?), Time(from.get()?), from.get()?);
        let mut clip = Clip { last, time, venue, ..Clip::default() };
        while !from.0.is_empty() {
            let (kind, length) = (from.get::<u8>()?, from.get::<u32>()?);
            clip.read_section(kind, Reader(from.bytes(length as usize)?))?;
        }
        Ok(clip)
    }

    fn read_section(&mut self, kind: u8, mut from: Reader) -> Result<(), Malformed> {
        match kind {
            SHOWING => {
                let (tick, length) = (Tick(from.get()?), from.get::<u32>()?);
                let piece = from.bytes(length as usize)?.to_vec();
                self.showings.push(Showing { tick, piece, fine: from.0.to_vec() });
            }
            PERFORMER => {
                self.performers.push(Billing { body: from.get()?, name: from.get()?, look: from.get()? })
            }
            STAGE => {
                let tick = Tick(from.get()?);
                self.stage.push((tick, from.0.as_chunks().0.iter().copied().map(Record).collect()));
            }
            CUE => self.cues.push(from.get()?),
            _ => {}
        }
        Ok(())
    }
}

fn section(kind: u8, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    out.extend([kind, 0, 0, 0, 0]);
    let start = out.len();
    write(out);
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// One version of the venue, in a file that is named by its content.
#[derive(Debug, PartialEq)]
pub struct VenuePlan {
    pub hash: u64,
    pub bytes: Vec<u8>,
}

impl VenuePlan {
    pub fn of(venue: &Venue) -> VenuePlan {
        let bytes = describe_venue(venue);
        VenuePlan {
            hash: u64::from_be_bytes(*Sha256::digest(&bytes).first_chunk().expect("it is longer")),
            bytes,
        }
    }

    pub fn file_name(hash: u64) -> String {
        format!("venues/{hash:016x}.bin")
    }
}
