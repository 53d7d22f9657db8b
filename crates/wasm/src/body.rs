//! A body's exact state, and intents.

use quayside_wire::{Finding, Size, Stamped, View};
use quayside_world::{Body, Intent, Place};

use crate::exports;
use crate::frame::numbers_of;
use crate::js::{FromJs, Js, ToJs, object};

#[derive(Clone, Copy)]
enum Kind {
    Unsigned(usize),
    Signed(usize),
    /// So many signed numbers of two bytes.
    Shorts(usize),
    Intent,
    Marks,
    /// The low four bits, and `ticketPasses` for the high four if any is set.
    Pocket,
}

/// The bytes of a `Body`, by the names of docs/protocol.md.
const STATE: [(&str, Kind); 25] = [
    ("id", Kind::Unsigned(4)),
    ("x", Kind::Signed(4)),
    ("y", Kind::Signed(4)),
    ("z", Kind::Signed(4)),
    ("velocity", Kind::Shorts(3)),
    ("squeeze", Kind::Unsigned(2)),
    ("intent", Kind::Intent),
    ("lastInput", Kind::Unsigned(4)),
    ("trail", Kind::Unsigned(4)),
    ("age", Kind::Unsigned(2)),
    ("aloft", Kind::Unsigned(1)),
    ("jumpWait", Kind::Pocket),
    ("shoveLeft", Kind::Unsigned(1)),
    ("emote", Kind::Marks),
    ("emoteLeft", Kind::Unsigned(1)),
    ("recline", Kind::Unsigned(1)),
    ("spine", Kind::Unsigned(1)),
    ("girth", Kind::Unsigned(1)),
    ("stature", Kind::Unsigned(1)),
    ("winded", Kind::Unsigned(1)),
    ("hemmed", Kind::Unsigned(1)),
    ("veer", Kind::Signed(1)),
    ("astray", Kind::Shorts(2)),
    ("burdens", Kind::Unsigned(1)),
    ("barred", Kind::Unsigned(1)),
];
const EMOTE: u8 = 0x0f;
const RULED: u8 = 0x20;
const PERFORMER: u8 = 0x80;

impl Kind {
    const fn bytes(self) -> usize {
        match self {
            Kind::Unsigned(bytes) | Kind::Signed(bytes) => bytes,
            Kind::Shorts(count) => 2 * count,
            Kind::Intent => size_of::<Intent>(),
            Kind::Marks | Kind::Pocket => 1,
        }
    }
}

const _: () = {
    let (mut nth, mut bytes) = (0, 0);
    while nth < STATE.len() {
        (nth, bytes) = (nth + 1, bytes + STATE[nth].1.bytes());
    }
    assert!(bytes == size_of::<Body>());
};

fn unsigned(bytes: &[u8]) -> u32 {
    bytes.iter().rfold(0, |high, &byte| high << 8 | u32::from(byte))
}

fn signed(bytes: &[u8]) -> i32 {
    let spare = 32 - 8 * bytes.len();
    (unsigned(bytes) << spare) as i32 >> spare
}

impl ToJs for Body {
    fn to_js(&self) -> Js {
        let (state, mut rest) = (Js::object(), bytemuck::bytes_of(self));
        for (name, kind) in STATE {
            let bytes;
            (bytes, rest) = rest.split_at(kind.bytes());
            let value = match kind {
                Kind::Unsigned(_) => unsigned(bytes).to_js(),
                Kind::Signed(_) => signed(bytes).to_js(),
                Kind::Shorts(_) => Js::list(bytes.chunks(2).map(signed)),
                Kind::Intent => self.intent().to_js(),
                Kind::Marks => {
                    object! { state; ruled: bytes[0] & RULED != 0, performer: bytes[0] & PERFORMER != 0 };
                    (bytes[0] & EMOTE).to_js()
                }
                Kind::Pocket => {
                    if bytes[0] >> 4 != 0 {
                        object! { state; ticketPasses: bytes[0] >> 4 };
                    }
                    (bytes[0] & 15).to_js()
                }
            };
            state.with(name, value);
        }
        state
    }
}

impl FromJs for Body {
    fn from_js(state: Js) -> Body {
        let mut bytes = Vec::new();
        let mut put = |value: Js, count: usize| bytes.extend(&i64::from_js(value).to_le_bytes()[..count]);
        for (name, kind) in STATE {
            let value: Js = state.get(name);
            match kind {
                Kind::Unsigned(count) | Kind::Signed(count) => put(value, count),
                Kind::Shorts(count) => (0..count).for_each(|nth| put(value.at(nth), 2)),
                Kind::Intent => put(bytemuck::cast::<_, u32>(Intent::from_js(value)).to_js(), 4),
                Kind::Pocket => {
                    let passes = state.get::<Option<u8>>("ticketPasses").unwrap_or(0);
                    put((u8::from_js(value) | passes << 4).to_js(), 1)
                }
                Kind::Marks => {
                    let flag = |name, bit| if state.get(name) { bit } else { 0 };
                    put((u8::from_js(value) | flag("ruled", RULED) | flag("performer", PERFORMER)).to_js(), 1)
                }
            }
        }
        bytemuck::pod_read_unaligned(&bytes)
    }
}

impl ToJs for Finding {
    fn to_js(&self) -> Js {
        let name = match self {
            Finding::Found(digest, body) => {
                return object! { finding: Js::word("Found"), digest: digest, state: body };
            }
            Finding::Absent => "Absent",
            Finding::NotFinalYet => "NotFinalYet",
            Finding::NoLongerKept => "NoLongerKept",
            Finding::TryAgain => "TryAgain",
        };
        object! { finding: Js::word(name) }
    }
}

impl ToJs for Intent {
    fn to_js(&self) -> Js {
        object! { heading: self.heading, facing: self.facing, pace: self.pace, deeds: self.deeds }
    }
}

impl FromJs for Intent {
    fn from_js(it: Js) -> Intent {
        Intent {
            heading: it.get("heading"),
            facing: it.get("facing"),
            pace: it.get("pace"),
            deeds: it.get("deeds"),
        }
    }
}

impl ToJs for Stamped {
    fn to_js(&self) -> Js {
        object! { number: self.number, tick: self.tick, intent: self.intent }
    }
}

impl FromJs for Stamped {
    fn from_js(it: Js) -> Stamped {
        let input = Stamped { number: it.get("number"), tick: it.get("tick"), intent: it.get("intent") };
        if it.get("isOutdated") { input.outdated() } else { input }
    }
}

exports! {
    fn view_of(body: Body) {
        Js::views(&[numbers_of(View::of(&body), Size::GROWN)]).at::<Js>(0)
    }

    fn build_of(body: quayside_world::BodyId) {
        let grown = Body::grown(body, Place::default());
        Js::list([grown.radius(), grown.height()])
    }
}
