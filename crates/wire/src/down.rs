//! What a gate says to a player.

use quayside_world::{Body, BodyId, Digest, InputNumber, Tick};
use serde::{Deserialize, Serialize};

use crate::bytes::{Field, Reader, Step, codes, fields};
use crate::packet::enclose;
use crate::stream::STREAM_DOWN;
use crate::{
    Answer, Board, CrowdPacket, CueDown, Envelope, Malformed, PackedFrame, PlayerId, Refusal, Sample,
    Schedule, Seat, Standing, Stub, Time, Turnaway, VenuePart, VenueRoot, WhoDown,
};

/// What a spectator is welcomed with, and leaves with, in place of a body. Bodies are numbered from 1.
pub const NO_BODY: BodyId = BodyId(0);
/// The most answers in one message, so that it fits a datagram whatever their numbers and ticks are.
pub const MAX_ANSWERS: usize = 64;
/// From this up, an answer's code says that it was accepted, and how many ticks after the last such one.
const ACCEPTED_SOON: u8 = 128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Down<'a> {
    /// The reply to a hello, and to each repeat of it. Also sent when its `terms` change.
    Welcome(Welcome),
    TurnedAway(TurnedAway),
    /// The reply to a hello that is willing to wait. Also sent unasked to call the player to the door.
    Queued {
        attempt: u32,
        standing: Standing,
    },
    /// The reply to such a hello while the log gives no place. It is to be shown in later hellos, as this gate may forget.
    Stub(Stub),
    /// The ticket of a hello to promote this gate is no longer good. It stays their partner, and waits for one that is.
    Renew {
        attempt: u32,
    },
    Pong(Pong),
    /// An input that is sent again gets its answer again. Numbers start afresh with each body, so answers name
    /// theirs: a stray copy must not be taken for the answer to an input of the player's next body.
    Answers(BodyId, Vec<(InputNumber, Answer)>),
    /// Some of what the player sent was dropped unread. It has no answer, and may be sent again.
    SlowDown {
        retry_ms: u16,
    },
    /// The log is behind with this player's inputs. Their gate is in touch with it, so no other would do better, and a copy
    /// or a repeat would only add to its work.
    Backlogged {
        for_ms: u16,
    },
    /// The gate has lately stalled, and the player's partner has room. For so long, please send each input to both at once, and
    /// say so with [`crate::Up::Hedged`].
    Hedge {
        for_ms: u16,
    },
    Frame(PackedFrame<'a>),
    Crowd(CrowdPacket<'a>),
    /// The leaving is committed.
    Left {
        body: BodyId,
    },
    Exact {
        tick: Tick,
        body: BodyId,
        finding: Finding,
    },
    VenuePart(VenuePart<'a>),
    /// The reply to an `AskVenue` for any name that the gate does not have.
    VenueRoot(VenueRoot<'a>),
    /// Please connect to another gate, and say hello there. This one serves the player until then.
    /// An empty address means any other gate.
    Move {
        address: &'a str,
    },
    /// To a seat that stands by: this gate is in touch with the cluster, and could take the player now.
    Ready,
    Partner(Partner<'a>),
    /// The seat is freed, and its body stays. A connection with no other seat ends too.
    Close(Close<'a>),
    Cue(CueDown),
    Who(WhoDown),
    /// Five times a second, while the show has rules of its own.
    Board(Board),
    /// Of another player's stream.
    Sample(Sample<&'a [u8]>),
}

/// Please keep a second connection to this other gate, and say hello there as to a partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partner<'a> {
    pub attempt: u32,
    /// Counts this seat's partners, from 1.
    pub serial: u32,
    /// The sender's own number, for that hello.
    pub gate: u16,
    /// Empty if there is none to be had.
    pub address: &'a str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub attempt: u32,
    pub player: PlayerId,
    pub body: BodyId,
    /// The tick in which the body joined, and the first for which it can have an input.
    pub since: Tick,
    /// A new session numbers its inputs from the one after this. One that resumes goes on as it was.
    pub last_input: InputNumber,
    pub terms: Terms,
    /// Names the cluster. Two worlds that were restored from one history may give one body id to different players, but
    /// they never have the same name. It also changes when a world is upgraded or its disks are moved.
    pub cluster: u64,
    /// Names the world, which outlasts all of those.
    pub world: u64,
}

/// What is the same for everyone, and seldom changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Of two terms, the one with the higher version is the newer, whichever gate they came from.
    pub version: u64,
    pub schedule: Schedule,
    /// The [`venue_tag`](crate::venue_tag) of the venue's description. When it changes, ask for that again.
    pub venue: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TurnedAway {
    pub attempt: u32,
    pub reason: Turnaway,
    pub retry_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pong {
    pub echo: u64,
    /// When the ping reached the gate, and when this was written, on the venue's clock.
    pub received: Time,
    pub sent: Time,
    pub terms: Terms,
}

/// The reply to a query for exact state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// With the tick's digest.
    Found(Digest, Body),
    /// The body was not in the venue in that tick.
    Absent,
    /// The tick's window is still open.
    NotFinalYet,
    NoLongerKept,
    /// The player asks too often, a node did not reply, or the gate has not heard whether the tick is final.
    TryAgain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Close<'a> {
    /// The attempt that this ends, or 0 if the seat had none.
    pub attempt: u32,
    pub reason: Reason,
    /// A sentence for a person.
    pub why: &'a str,
}

/// Why a seat or a connection was closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reason {
    Malformed,
    Version,
    BadTicket,
    /// It named a body that is not its own.
    Forbidden,
    /// A newer session of this player has taken the body over. Inputs that were sent are still answered.
    Replaced,
    /// It said nothing for too long.
    Idle,
    /// The gate is leaving. Come back through another.
    Draining,
    /// It sent far more than any client needs to.
    Flood,
    /// The body is no longer in the venue.
    ShownOut,
    /// Another connection of this player has taken this one's place at this gate. The session goes on.
    Displaced,
    /// A steward has taken the player out of the venue. They may join again, but a client must not by itself.
    Removed,
    /// A steward has banned the player, and no ticket lets them in.
    Banned,
}

impl Reason {
    /// Whether the log has ended the session. Inputs that were sent are still answered.
    pub fn ends_the_session(self) -> bool {
        matches!(self, Reason::Replaced | Reason::ShownOut | Reason::Removed | Reason::Banned)
    }

    /// What to tell a player whose session has ended for this reason.
    pub fn ending(self) -> &'static str {
        match self {
            Reason::Replaced => "the same player has joined from somewhere else",
            Reason::Removed => "a steward has removed you from the venue",
            Reason::Banned => "a steward has banned you from this venue",
            _ => "the body is no longer in the venue; join again for a new one",
        }
    }
}

codes!(Reason {
    Malformed = 1, Version = 2, BadTicket = 3, Forbidden = 4, Replaced = 5, Idle = 6, Draining = 7, Flood = 8,
    ShownOut = 9, Displaced = 10, Removed = 11, Banned = 12
});
codes!(Turnaway { Full = 1, Overloaded = 2, Closed = 3, NoSuchArea = 4, TooOften = 5, QueueFull = 6 });

fields! {
    Welcome { attempt, player, body, since, last_input, terms, cluster, world }
    Terms { version, schedule, venue }
    TurnedAway { attempt, reason, retry_ms }
    Pong { echo, received, sent, terms }
}

const CLOSE: u8 = 128;
const WELCOME: u8 = 129;
const TURNED_AWAY: u8 = 130;
const PONG: u8 = 131;
pub(crate) const ANSWERS: u8 = 132;
const SLOW_DOWN: u8 = 133;
pub(crate) const FRAME: u8 = 134;
const LEFT: u8 = 135;
const EXACT: u8 = 136;
const VENUE_PART: u8 = 137;
const MOVE: u8 = 138;
const READY: u8 = 139;
const PARTNER: u8 = 140;
pub(crate) const CROWD: u8 = 141;
const VENUE_ROOT: u8 = 142;
const RENEW: u8 = 143;
const BACKLOGGED: u8 = 150;
const HEDGE: u8 = 151;
const QUEUED: u8 = 170;
const STUB: u8 = 171;
const BOARD: u8 = 176;

impl<'a> Down<'a> {
    /// Appends this message to a packet.
    pub fn encode(&self, seat: Seat, out: &mut Vec<u8>) {
        match self {
            Down::Welcome(welcome) => enclose(WELCOME, seat, out, |out| welcome.put(out)),
            Down::TurnedAway(refusal) => enclose(TURNED_AWAY, seat, out, |out| refusal.put(out)),
            Down::Queued { attempt, standing } => enclose(QUEUED, seat, out, |out| {
                attempt.put(out);
                standing.put(out);
            }),
            Down::Stub(stub) => enclose(STUB, seat, out, |out| stub.put(out)),
            Down::Renew { attempt } => enclose(RENEW, seat, out, |out| attempt.put(out)),
            Down::Pong(pong) => enclose(PONG, seat, out, |out| pong.put(out)),
            Down::Answers(body, answers) => Down::encode_answers(seat, *body, answers, out),
            Down::SlowDown { retry_ms } => enclose(SLOW_DOWN, seat, out, |out| retry_ms.put(out)),
            Down::Backlogged { for_ms } => enclose(BACKLOGGED, seat, out, |out| for_ms.put(out)),
            Down::Hedge { for_ms } => enclose(HEDGE, seat, out, |out| for_ms.put(out)),
            Down::Frame(frame) => enclose(FRAME, seat, out, |out| out.extend_from_slice(frame.contents())),
            Down::Crowd(packet) => enclose(CROWD, seat, out, |out| packet.put(out)),
            Down::Left { body } => enclose(LEFT, seat, out, |out| body.put(out)),
            Down::Exact { tick, body, finding } => enclose(EXACT, seat, out, |out| {
                tick.put(out);
                body.put(out);
                finding.put(out);
            }),
            Down::VenuePart(part) => enclose(VENUE_PART, seat, out, |out| {
                part.name.put(out);
                out.extend_from_slice(part.bytes);
            }),
            Down::VenueRoot(root) => enclose(VENUE_ROOT, seat, out, |out| {
                root.version.put(out);
                root.tag.put(out);
                root.depth.put(out);
                out.extend_from_slice(root.bytes);
            }),
            Down::Move { address } => enclose(MOVE, seat, out, |out| out.extend(address.bytes())),
            Down::Ready => enclose(READY, seat, out, |_| {}),
            Down::Partner(partner) => enclose(PARTNER, seat, out, |out| {
                partner.attempt.put(out);
                partner.serial.put(out);
                partner.gate.put(out);
                out.extend(partner.address.bytes());
            }),
            Down::Close(close) => enclose(CLOSE, seat, out, |out| {
                close.attempt.put(out);
                close.reason.put(out);
                out.extend(close.why.bytes());
            }),
            Down::Cue(message) => message.encode(seat, out),
            Down::Board(board) => enclose(BOARD, seat, out, |out| board.put(out)),
            Down::Sample(sample) => sample.encode(STREAM_DOWN, seat, out),
            Down::Who(message) => message.encode(seat, out),
        }
    }

    /// Appends an `Answers` message of at most [`MAX_ANSWERS`]. Each number and each tick is a step from
    /// the one before, so a far player's many repeats cost three bytes each.
    pub fn encode_answers(seat: Seat, body: BodyId, answers: &[(InputNumber, Answer)], out: &mut Vec<u8>) {
        enclose(ANSWERS, seat, out, |out| {
            body.put(out);
            let (mut last_number, mut last_tick) = (0, 0);
            for &(InputNumber(number), answer) in answers {
                Step(i64::from(number) - i64::from(last_number)).put(out);
                last_number = number;
                let Answer::Accepted(Tick(tick)) = answer else {
                    out.push(answer_code(answer));
                    continue;
                };
                let later = tick.wrapping_sub(std::mem::replace(&mut last_tick, tick));
                if later <= u64::from(u8::MAX - ACCEPTED_SOON) {
                    out.push(ACCEPTED_SOON + later as u8);
                } else {
                    out.push(answer_code(answer));
                    Step(later as i64).put(out);
                }
            }
        });
    }

    /// Reads an `Answers` message, and no other, without gathering them. An error is the last item.
    #[inline]
    pub fn answers(envelope: Envelope<'a>) -> Option<(BodyId, impl Iterator<Item = ReadAnswer> + use<'a>)> {
        let mut from = envelope.contents();
        let body = from.get().ok().filter(|_| envelope.kind == ANSWERS)?;
        Some((body, answers(from.rest())))
    }

    /// Reads a sound `Frame` message, and no other. Nearly all that a player hears is this or answers.
    #[inline]
    pub fn frame(envelope: Envelope<'a>) -> Option<PackedFrame<'a>> {
        (envelope.kind == FRAME).then(|| PackedFrame::read(envelope.contents().rest()).ok())?
    }

    /// Reads a sound `Crowd` message, and no other.
    #[inline]
    pub fn crowd(envelope: Envelope<'a>) -> Option<CrowdPacket<'a>> {
        (envelope.kind == CROWD).then(|| CrowdPacket::read(&mut envelope.contents()).ok())?
    }

    /// Reads a sound `Sample` message, and no other.
    #[inline]
    pub fn sample(envelope: Envelope<'a>) -> Option<Sample<&'a [u8]>> {
        (envelope.kind == STREAM_DOWN).then(|| Sample::read(&mut envelope.contents()).ok())?
    }

    /// `None` is a kind that this version does not know, which a client skips.
    pub fn decode(envelope: Envelope<'a>) -> Result<Option<Down<'a>>, Malformed> {
        let mut from = envelope.contents();
        let message = match envelope.kind {
            WELCOME => Down::Welcome(from.get()?),
            TURNED_AWAY => Down::TurnedAway(from.get()?),
            QUEUED => Down::Queued { attempt: from.get()?, standing: from.get()? },
            STUB => Down::Stub(from.get()?),
            RENEW => Down::Renew { attempt: from.get()? },
            PONG => Down::Pong(from.get()?),
            ANSWERS => Down::Answers(from.get()?, answers(from.rest()).collect::<Result<_, _>>()?),
            SLOW_DOWN => Down::SlowDown { retry_ms: from.get()? },
            BACKLOGGED => Down::Backlogged { for_ms: from.get()? },
            HEDGE => Down::Hedge { for_ms: from.get()? },
            FRAME => Down::Frame(PackedFrame::read(from.rest())?),
            CROWD => Down::Crowd(CrowdPacket::read(&mut from)?),
            LEFT => Down::Left { body: from.get()? },
            EXACT => Down::Exact { tick: from.get()?, body: from.get()?, finding: from.get()? },
            VENUE_PART => Down::VenuePart(VenuePart { name: from.get()?, bytes: from.rest() }),
            VENUE_ROOT => {
                let (version, tag, depth) = (from.get()?, from.get()?, from.get()?);
                Down::VenueRoot(VenueRoot { version, tag, depth, bytes: from.rest() })
            }
            MOVE => Down::Move { address: from.text()? },
            READY => Down::Ready,
            STREAM_DOWN => Down::Sample(Sample::read(&mut from)?),
            BOARD => Down::Board(from.get()?),
            PARTNER => {
                let (attempt, serial, gate) = (from.get()?, from.get()?, from.get()?);
                Down::Partner(Partner { attempt, serial, gate, address: from.text()? })
            }
            CLOSE => Down::Close(Close { attempt: from.get()?, reason: from.get()?, why: from.text()? }),
            kind if CueDown::KINDS.contains(&kind) => Down::Cue(CueDown::read(kind, &mut from)?),
            kind if WhoDown::KINDS.contains(&kind) => Down::Who(WhoDown::read(kind, &mut from)?),
            _ => return Ok(None),
        };
        from.end(Some(message))
    }
}

fn answer_code(answer: Answer) -> u8 {
    match answer {
        Answer::Accepted(_) => 0,
        Answer::Refused(Refusal::Late) => 1,
        Answer::Refused(Refusal::Early) => 2,
        Answer::Refused(Refusal::Absent) => 3,
        Answer::TooOldToTell => 4,
    }
}

type ReadAnswer = Result<(InputNumber, Answer), Malformed>;

#[inline]
fn answers(bytes: &[u8]) -> impl Iterator<Item = ReadAnswer> {
    let (mut from, mut number, mut tick) = (Reader(bytes), 0, 0);
    std::iter::from_fn(move || {
        (!from.0.is_empty()).then(|| answer(&mut from, &mut number, &mut tick).inspect_err(|_| from.0 = &[]))
    })
}

/// `number` and `tick` are the last ones that the message has had.
#[inline]
fn answer(from: &mut Reader, number: &mut u32, tick: &mut u64) -> ReadAnswer {
    *number = number.wrapping_add(from.get::<Step>()?.0 as u32);
    let answer = match from.get::<u8>()? {
        0 => {
            *tick = tick.wrapping_add_signed(from.get::<Step>()?.0);
            Answer::Accepted(Tick(*tick))
        }
        code @ ACCEPTED_SOON.. => {
            *tick = tick.wrapping_add((code - ACCEPTED_SOON).into());
            Answer::Accepted(Tick(*tick))
        }
        1 => Answer::Refused(Refusal::Late),
        2 => Answer::Refused(Refusal::Early),
        3 => Answer::Refused(Refusal::Absent),
        4 => Answer::TooOldToTell,
        _ => return Err(Malformed("it has an unknown answer")),
    };
    Ok((InputNumber(*number), answer))
}

impl Field for Finding {
    fn put(&self, out: &mut Vec<u8>) {
        match self {
            Finding::Found(digest, body) => {
                out.push(0);
                digest.put(out);
                body.put(out);
            }
            Finding::Absent => out.push(1),
            Finding::NotFinalYet => out.push(2),
            Finding::NoLongerKept => out.push(3),
            Finding::TryAgain => out.push(4),
        }
    }

    fn get(from: &mut Reader) -> Result<Finding, Malformed> {
        Ok(match from.get::<u8>()? {
            0 => Finding::Found(from.get()?, from.get()?),
            1 => Finding::Absent,
            2 => Finding::NotFinalYet,
            3 => Finding::NoLongerKept,
            4 => Finding::TryAgain,
            _ => return Err(Malformed("it has an unknown finding")),
        })
    }
}
