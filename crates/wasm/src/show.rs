//! Cues, people and the board, as `web/client/src/show.ts` describes them.

use quayside_wire::{Board, Cue, CueDraft, CueRefusal, CueVerdict, NO_BODY, Person, PlayerId, Sample};
use quayside_world::BodyId;

use crate::js::{FromJs, Js, ToJs, names, object};

names! { CueRefusal { NotAllowed, WrongSize, TooLate, TooEarly, TooOften, Full } }

/// `format!` would bring all of Rust's formatting into the module.
pub fn hex(bytes: &[u8]) -> String {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    digits.filter_map(|digit| char::from_digit(digit.into(), 16)).collect()
}

impl ToJs for Cue {
    fn to_js(&self) -> Js {
        let CueDraft { tick, lasts, elapsed, topic, data } = &self.says;
        object! {
            number: self.number,
            by: self.by.unwrap_or(NO_BODY),
            tick: tick,
            lasts: lasts,
            elapsed: elapsed,
            topic: topic,
            data: data,
        }
    }
}

impl FromJs for CueDraft {
    fn from_js(it: Js) -> CueDraft {
        let (topic, data) = (it.get::<String>("topic").into(), it.get::<String>("data").into());
        CueDraft { tick: it.get("tick"), lasts: it.get("lasts"), elapsed: it.get("elapsed"), topic, data }
    }
}

pub fn verdict(key: u64, verdict: CueVerdict) -> Js {
    object! { key: key, number: verdict.unwrap_or_default(), refusal: verdict.err() }
}

impl ToJs for Person {
    fn to_js(&self) -> Js {
        let Person { player, profile } = self;
        object! { role: Js::word(profile.role.name()), player: player, name: profile.name, look: profile.look }
    }
}

pub fn friends(friends: &[(PlayerId, Option<BodyId>)]) -> Js {
    Js::list(friends.iter().map(|(player, body)| object! { player: player, body: body.unwrap_or(NO_BODY) }))
}

impl ToJs for Sample<&[u8]> {
    fn to_js(&self) -> Js {
        object! { body: self.body, tick: self.tick, bytes: Js::array(self.bytes) }
    }
}

impl ToJs for Board {
    fn to_js(&self) -> Js {
        let module = Js::text(&hex(&self.module.to_be_bytes()));
        object! { tick: self.tick, module: module, bytes: Js::array(&self.padded()) }
    }
}
