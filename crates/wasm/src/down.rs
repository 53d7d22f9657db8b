//! The bare messages of a gate, as `Down` in `web/client/src/protocol.ts` describes them.

use quayside_wire::{
    Answer, CueDown, Down, Fragment, FrameReader, Malformed, PieceKind, Reason, Refusal, Terms, Turnaway,
    WhoDown, envelopes,
};
use quayside_world::InputNumber;

use crate::js::{Js, ToJs, names, object};
use crate::{exports, show};

names! {
    Reason {
        Malformed, Version, BadTicket, Forbidden, Replaced, Idle, Draining, Flood, ShownOut, Displaced, Removed, Banned
    }
    Turnaway { Full, Overloaded, Closed, NoSuchArea, TooOften, QueueFull }
    Refusal { Late, Early, Absent }
    PieceKind { Key, Delta, Fine, Bends }
}

/// An object of this `kind`.
macro_rules! tagged {
    ($kind:literal, ..$base:expr $(, $key:ident: $value:expr)* $(,)?) => {
        $crate::js::object! { $base; kind: $crate::js::Js::word($kind) $(, $key: $value)* }
    };
    ($kind:literal $(, $key:ident: $value:expr)* $(,)?) => {
        $crate::js::object! { $crate::down::of_kind($kind); $($key: $value),* }
    };
}
pub(crate) use tagged;

#[inline(never)]
pub fn of_kind(kind: &'static str) -> Js {
    object! { kind: Js::word(kind) }
}

pub fn answer(number: InputNumber, answer: Answer) -> Js {
    match answer {
        Answer::Accepted(tick) => object! { number: number, answer: Js::word("Accepted"), tick: tick },
        Answer::Refused(refusal) => object! { number: number, answer: refusal },
        Answer::TooOldToTell => object! { number: number, answer: Js::word("TooOldToTell") },
    }
}

impl ToJs for Terms {
    fn to_js(&self) -> Js {
        object! { version: self.version, tick: self.schedule.tick, starts: self.schedule.starts, venue: self.venue }
    }
}

impl ToJs for Fragment<'_> {
    fn to_js(&self) -> Js {
        let Fragment { tick, kind, offset, is_last, bytes } = self;
        object! { tick: tick, piece: kind, offset: offset, isLast: is_last, bytes: Js::array(bytes) }
    }
}

impl ToJs for Down<'_> {
    fn to_js(&self) -> Js {
        match self {
            Down::Welcome(it) => tagged! {
                "Welcome",
                attempt: it.attempt,
                player: it.player,
                body: it.body,
                since: it.since,
                lastInput: it.last_input,
                terms: it.terms,
                cluster: Js::bigint(it.cluster),
                world: Js::bigint(it.world),
            },
            Down::TurnedAway(it) => {
                tagged!("TurnedAway", attempt: it.attempt, reason: it.reason, retryMs: it.retry_ms)
            }
            Down::Queued { attempt, standing: it } => {
                tagged!("Queued", attempt: attempt, place: it.place, waitS: it.wait_s, againMs: it.again_ms)
            }
            Down::Stub(it) => tagged!("Stub", came: Js::bigint(it.came.0), mark: Js::bigint(it.mark)),
            Down::Renew { attempt } => tagged!("Renew", attempt: attempt),
            Down::Pong(it) => {
                tagged!("Pong", echo: Js::bigint(it.echo), received: it.received, sent: it.sent, terms: it.terms)
            }
            Down::Answers(body, all) => {
                tagged!("Answers", body: body, answers: Js::list(all.iter().map(|it| answer(it.0, it.1))))
            }
            Down::SlowDown { retry_ms } => tagged!("SlowDown", retryMs: retry_ms),
            Down::Backlogged { for_ms } => tagged!("Backlogged", forMs: for_ms),
            Down::Hedge { for_ms } => tagged!("Hedge", forMs: for_ms),
            Down::Frame(_) => unreachable!("frames need a reader"),
            Down::Crowd(it) => tagged! {
                "Crowd", attempt: it.attempt, serial: it.serial, sent: it.sent.0, newest: it.newest,
                fragments: Js::list(it.fragments())
            },
            Down::Left { body } => tagged!("Left", body: body),
            Down::Exact { tick, body, finding } => tagged!("Exact", ..finding, tick: tick, body: body),
            Down::VenuePart(it) => tagged!("VenuePart", part: it.name, bytes: Js::array(it.bytes)),
            Down::VenueRoot(it) => {
                tagged!("VenueRoot", version: it.version, tag: it.tag, depth: it.depth, bytes: Js::array(it.bytes))
            }
            Down::Move { address } => tagged!("Move", address: Js::text(address)),
            Down::Ready => tagged!("Ready"),
            Down::Partner(it) => tagged! {
                "Partner", attempt: it.attempt, serial: it.serial, gate: it.gate, address: Js::text(it.address)
            },
            Down::Close(it) => {
                tagged!("Close", attempt: it.attempt, reason: it.reason, why: Js::text(it.why))
            }
            Down::Cue(CueDown::Cues { after, through, cues, places }) => {
                let places = (!places.is_empty()).then(|| Js::list(places));
                tagged!("Cues", after: after, through: through, cues: Js::list(cues), places: places)
            }
            Down::Cue(CueDown::Verdict { key, verdict }) => {
                tagged!("CueVerdict", ..show::verdict(*key, *verdict))
            }
            Down::Who(WhoDown::People(all)) => {
                tagged!("People", people: Js::list(all.iter().map(|it| object! { body: it.0, person: it.1 })))
            }
            Down::Who(WhoDown::Following(friends)) => tagged!("Following", friends: show::friends(friends)),
            Down::Who(WhoDown::Number(id, player)) => {
                tagged!("Number", player: player, id: Js::text(id.as_str()))
            }
            Down::Sample(sample) => tagged!("Sample", ..sample),
            Down::Board(board) => tagged!("Board", ..board),
        }
    }
}

fn messages(packet: &[u8]) -> Result<Js, Malformed> {
    let (messages, mut frames) = (Js::empty_list(), FrameReader::default());
    for envelope in envelopes(packet) {
        let envelope = envelope?;
        if let Some(frame) = Down::frame(envelope) {
            let sections =
                frames.read(frame).ok_or(Malformed("a frame is written against one of another packet"))?;
            messages.push(object! { tagged!("Frame", sections: sections); seat: envelope.seat.0 });
        } else if let Some(message) = Down::decode(envelope)? {
            messages.push(object! { message; seat: envelope.seat.0 });
        }
    }
    Ok(messages)
}

exports! {
    fn decode(packet: Js) {
        messages(&packet.to_bytes())
    }
}
