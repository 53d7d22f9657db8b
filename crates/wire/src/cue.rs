//! Cues: small messages for a given tick, which every player is sent ahead of it.

use std::sync::Arc;

use quayside_world::{BodyId, Tick};
use serde::{Deserialize, Serialize};

use crate::bytes::{Field, Reader, codes, fields};
use crate::packet::enclose;
use crate::{HEADER_BYTES, Malformed, Seat};

pub const MAX_TOPIC_BYTES: usize = 24;
pub const MAX_CUE_DATA_BYTES: usize = 400;

/// Cues are numbered in the order in which the log took them. There may be gaps, and 0 is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CueNumber(pub u64);

/// Names one cue of one run of a set list. A restored world gives the cues of its lost seconds again under new numbers,
/// but with the same places. 0 is that of a cue which no list gave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListPlace(pub u64);

impl ListPlace {
    pub const NONE: ListPlace = ListPlace(0);
    /// What it adds to a cue in a [`CueDown::Cues`].
    pub const BYTES: usize = 8;
    /// No list has so many cues.
    pub const IN_A_LIST: usize = 8_192;
}

/// What a cue says, and for when.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CueDraft {
    /// When it takes effect. Whoever gives a cue may leave this 0, for two seconds after the log takes it.
    pub tick: Tick,
    /// For how many ticks it holds, unless a later cue on its topic starts first. With 0 it is a mere moment.
    pub lasts: u32,
    /// How many ticks of it have already gone by at `tick`, as of a song that goes on after a pause.
    pub elapsed: u32,
    pub topic: Arc<str>,
    /// The venue gives it no meaning. By custom it is JSON.
    pub data: Arc<str>,
}

/// A cue that the log has taken. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cue {
    pub number: CueNumber,
    /// The performer who gave it, unless the operator or their set list did.
    pub by: Option<BodyId>,
    pub says: CueDraft,
}

/// Why a cue was not taken. It has then changed nothing, and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CueRefusal {
    #[error(
        "only a performer or the operator may give a cue, only the operator on a topic that begins with `operator.`, and \
         nobody on one that begins with `rules.` while the show's rules do not run"
    )]
    NotAllowed,
    #[error("a cue's topic is 1 to {MAX_TOPIC_BYTES} bytes, and its data at most {MAX_CUE_DATA_BYTES}")]
    WrongSize,
    #[error("a cue must be given at least a second before its tick, so that it reaches everyone")]
    TooLate,
    #[error("a cue may be given at most an hour before its tick")]
    TooEarly,
    #[error("the performers have given too many cues in the last few seconds")]
    TooOften,
    #[error("too many cues hold or are still to come; end some, or give them the same topic")]
    Full,
}

pub type CueVerdict = Result<CueNumber, CueRefusal>;

codes!(CueRefusal { NotAllowed = 1, WrongSize = 2, TooLate = 3, TooEarly = 4, TooOften = 5, Full = 6 });
fields! { CueNumber { 0 } }
fields! { ListPlace { 0 } }

impl CueDraft {
    pub fn check_size(&self) -> Result<(), CueRefusal> {
        let fits = (1..=MAX_TOPIC_BYTES).contains(&self.topic.len()) && self.data.len() <= MAX_CUE_DATA_BYTES;
        fits.then_some(()).ok_or(CueRefusal::WrongSize)
    }

    /// The first tick in which it has run out.
    pub fn until(&self) -> Tick {
        Tick(self.tick.0.saturating_add(self.lasts.into()))
    }
}

impl Cue {
    /// What it adds to a [`CueDown::Cues`].
    pub fn bytes(&self) -> usize {
        32 + self.says.topic.len() + self.says.data.len()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CueUp {
    /// The reply to every [`CueDown::Cues`]: the player has all that matter, up to this one.
    Heard(CueNumber),
    /// The same, from one who has started again to learn new ticks. Up to `had` they need no cue that was over by then.
    HeardAgain { heard: CueNumber, had: CueNumber },
    /// From a performer, until there is a verdict. `key` is the same in repeats, and higher for each new cue.
    /// It names their body, or a stray copy would be a new cue of the next body on that seat.
    Give { body: BodyId, key: u64, draft: CueDraft },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CueDown {
    /// Of the numbers above `after`, up to `through`, all the cues that matter to the player, in order.
    Cues {
        after: CueNumber,
        through: CueNumber,
        cues: Vec<Cue>,
        /// One for each cue, or none at all if no set list gave any of them.
        places: Vec<ListPlace>,
    },
    Verdict {
        key: u64,
        verdict: CueVerdict,
    },
}

const HEARD: u8 = 32;
const GIVE: u8 = 33;
const CUES: u8 = 160;
const VERDICT: u8 = 161;
const PLACED_CUES: u8 = 164;

impl CueUp {
    pub(crate) const KINDS: [u8; 2] = [HEARD, GIVE];

    pub(crate) fn encode(&self, seat: Seat, out: &mut Vec<u8>) {
        match self {
            CueUp::Heard(number) => enclose(HEARD, seat, out, |out| number.put(out)),
            CueUp::HeardAgain { heard, had } => {
                enclose(HEARD, seat, out, |out| [heard, had].iter().for_each(|number| number.put(out)))
            }
            CueUp::Give { body, key, draft } => enclose(GIVE, seat, out, |out| {
                body.put(out);
                key.put(out);
                draft.put(out);
            }),
        }
    }

    pub(crate) fn read(kind: u8, from: &mut Reader) -> Result<CueUp, Malformed> {
        Ok(match kind {
            HEARD => match (from.get()?, from.0.is_empty()) {
                (heard, true) => CueUp::Heard(heard),
                (heard, false) => CueUp::HeardAgain { heard, had: from.get()? },
            },
            _ => CueUp::Give { body: from.get()?, key: from.get()?, draft: from.get()? },
        })
    }
}

impl CueDown {
    pub(crate) const KINDS: [u8; 3] = [CUES, VERDICT, PLACED_CUES];
    /// The size of a [`CueDown::Cues`] with none in it.
    pub const EMPTY_BYTES: usize = HEADER_BYTES + 16;

    pub(crate) fn encode(&self, seat: Seat, out: &mut Vec<u8>) {
        match self {
            CueDown::Cues { after, through, cues, places } => {
                enclose(if places.is_empty() { CUES } else { PLACED_CUES }, seat, out, |out| {
                    [after, through].iter().for_each(|number| number.put(out));
                    for (nth, cue) in cues.iter().enumerate() {
                        cue.put(out);
                        places.get(nth).inspect(|place| place.put(out));
                    }
                })
            }
            CueDown::Verdict { key, verdict } => enclose(VERDICT, seat, out, |out| {
                key.put(out);
                verdict.unwrap_or_default().put(out);
                verdict.err().inspect(|refusal| refusal.put(out));
            }),
        }
    }

    pub(crate) fn read(kind: u8, from: &mut Reader) -> Result<CueDown, Malformed> {
        if kind != VERDICT {
            let (after, through, mut cues, mut places) = (from.get()?, from.get()?, Vec::new(), Vec::new());
            while !from.0.is_empty() {
                cues.push(from.get()?);
                places.extend((kind == PLACED_CUES).then(|| from.get::<ListPlace>()).transpose()?);
            }
            return Ok(CueDown::Cues { after, through, cues, places });
        }
        let (key, number) = (from.get()?, from.get()?);
        let verdict = if number == CueNumber(0) { Err(from.get()?) } else { Ok(number) };
        Ok(CueDown::Verdict { key, verdict })
    }
}

impl Field for CueDraft {
    fn put(&self, out: &mut Vec<u8>) {
        self.tick.put(out);
        [self.lasts, self.elapsed].iter().for_each(|ticks| ticks.put(out));
        [&self.topic, &self.data].iter().for_each(|text| text.put(out));
    }

    fn get(from: &mut Reader) -> Result<CueDraft, Malformed> {
        let (tick, lasts, elapsed) = (from.get()?, from.get()?, from.get()?);
        Ok(CueDraft { tick, lasts, elapsed, topic: from.get()?, data: from.get()? })
    }
}

impl Field for Cue {
    fn put(&self, out: &mut Vec<u8>) {
        self.number.put(out);
        self.by.put(out);
        self.says.put(out);
    }

    fn get(from: &mut Reader) -> Result<Cue, Malformed> {
        Ok(Cue { number: from.get()?, by: from.get()?, says: from.get()? })
    }
}
