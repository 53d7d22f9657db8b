//! What a player says to a gate. Any of it may be lost, doubled or overtaken, so the player repeats each
//! thing until it has its reply.

use quayside_world::{BodyId, InputNumber, Intent, Tick};
use serde::{Deserialize, Serialize};

use crate::bytes::{Field, Reader, codes, fields};
use crate::packet::enclose;
use crate::stream::STREAM_UP;
use crate::{
    CueUp, Envelope, FrameReceipt, Malformed, Missed, PartName, Sample, Seat, SessionId, Stub, Watch, WhoUp,
};

/// The most inputs in one message. A client that has more unanswered sends several messages.
pub const MAX_INPUTS: usize = 64;
const STAMPED_BYTES: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Up<'a> {
    /// Asks for a seat. The reply is `Welcome`, `TurnedAway`, `Left` or `Close`.
    Hello {
        version: u16,
        /// The same in repeats, and higher for each new try, on whichever connection. It keeps a stray copy
        /// of an old hello from taking the seat of a newer one.
        attempt: u32,
        session: SessionId,
        purpose: Purpose,
        ticket: &'a str,
    },
    /// Asks for the time. It needs no ticket. `echo` comes back as it is.
    Ping {
        echo: u64,
    },
    /// Every input that has no answer yet.
    Inputs {
        body: BodyId,
        inputs: Vec<Stamped>,
    },
    /// Follows `Inputs` that go to both of the player's gates at once. The partner then answers them, and the player's own gate
    /// leaves room for that, and answers only with its frames.
    Hedged,
    /// Takes the body out of the venue. The reply is `Left`.
    Leave {
        body: BodyId,
    },
    /// Asks for a body's exact final state. The reply is `Exact`.
    AskExact {
        tick: Tick,
        body: BodyId,
    },
    /// Asks for a part of the venue's description. The reply is `VenuePart` or `VenueRoot`.
    AskVenue {
        name: PartName,
    },
    /// Frees the seat, as the end of a connection would. The body stays. No reply.
    Bye {
        attempt: u32,
    },
    /// Keeps a connection open for a hello that may come later. The reply is `Ready`, if the gate is.
    StandBy {
        ticket: &'a str,
    },
    /// No reply, but `Partner` if it does not confirm the latest.
    Roles(Roles),
    /// Asks for these final ticks, in place of any that were asked for before. They come with the next frames.
    Missed(Missed),
    /// No reply, but shorter frames.
    FramesHeard(FrameReceipt),
    Cue(CueUp),
    Who(WhoUp),
    /// What the player wants to be sent, and what has come. No reply.
    Watch(Watch),
    /// Of a performer's own stream. No reply.
    Sample(Sample<&'a [u8]>),
}

/// Which of the player's gates is to do what. It is the same on every connection, and each gate's duty follows from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Roles {
    /// Of the latest hello to the player's own gate. A seat that was their own by an earlier one goes on answering inputs, and
    /// sends nothing but final ticks. One that has a later attempt ignores the message.
    pub attempt: u32,
    /// The number of their own gate, if such a seat is to be its partner and send only what it fails to.
    pub covers_for: Option<u16>,
    /// How far they have got with the partner of this `serial`, which is 0 if none has been named.
    pub serial: u32,
    pub partner: PartnerState,
    /// They are still connected to an earlier gate or partner, for which their own must leave room.
    pub has_former: bool,
}

impl Field for Roles {
    fn put(&self, out: &mut Vec<u8>) {
        self.attempt.put(out);
        self.covers_for.unwrap_or(u16::MAX).put(out);
        self.serial.put(out);
        self.partner.put(out);
        out.push(self.has_former.into());
    }

    fn get(from: &mut Reader) -> Result<Roles, Malformed> {
        Ok(Roles {
            attempt: from.get()?,
            covers_for: Some(from.get()?).filter(|&gate| gate != u16::MAX),
            serial: from.get()?,
            partner: from.get()?,
            has_former: match from.get::<u8>()? {
                flag @ 0..=1 => flag == 1,
                _ => return Err(Malformed("its last byte is neither 0 nor 1")),
            },
        })
    }
}

/// For one partner it only ever goes forward.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PartnerState {
    #[default]
    Dialling,
    /// It has welcomed the player.
    Ready,
    /// The player has given up on it, and would like another.
    Unreachable,
}

codes!(PartnerState { Dialling = 0, Ready = 1, Unreachable = 2 });

/// What a hello asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To begin the session: with a new body, or by taking the player's body over from an older session.
    /// However often it is asked, and at whichever gates, a session begins once.
    Join,
    /// Only to go on with the session. It never makes a body, and never takes one over.
    Resume {
        /// The number of the latest input that the session has made.
        last_input: InputNumber,
    },
    /// To take copies of the session's inputs, and to send it the final ticks that `gate` fails to. Like `Resume`, it
    /// never makes a body. A later `Resume` on the same seat makes this the player's own gate at once.
    Partner { gate: u16 },
    /// As `Join`, but to wait in the queue where that would be turned away for want of room. The reply may be `Queued`.
    Queue,
    /// As `Queue`, from one who has been given a stub and no place yet.
    QueueAgain(Stub),
    /// As `Resume`, to a partner, from one who can get another ticket. If theirs is no longer good the reply may be `Renew`.
    Promote { last_input: InputNumber },
}

impl Field for Purpose {
    fn put(&self, out: &mut Vec<u8>) {
        match self {
            Purpose::Join => out.push(0),
            Purpose::Queue => out.push(3),
            Purpose::Promote { last_input } => {
                out.push(5);
                last_input.put(out);
            }
            Purpose::QueueAgain(stub) => {
                out.push(4);
                stub.put(out);
            }
            Purpose::Resume { last_input } => {
                out.push(1);
                last_input.put(out);
            }
            Purpose::Partner { gate } => {
                out.push(2);
                gate.put(out);
            }
        }
    }

    fn get(from: &mut Reader) -> Result<Purpose, Malformed> {
        match from.get::<u8>()? {
            0 => Ok(Purpose::Join),
            1 => Ok(Purpose::Resume { last_input: from.get()? }),
            2 => Ok(Purpose::Partner { gate: from.get()? }),
            3 => Ok(Purpose::Queue),
            4 => Ok(Purpose::QueueAgain(from.get()?)),
            5 => Ok(Purpose::Promote { last_input: from.get()? }),
            _ => Err(Malformed("it has an unknown purpose")),
        }
    }
}

/// An input as its player sends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamped {
    pub number: InputNumber,
    pub tick: Tick,
    pub intent: Intent,
}

fields! { Stamped { number, tick, intent } }

impl Stamped {
    /// In a stamp's top two bits, which no tick reaches.
    const OUTDATED: u64 = 0b10 << 62;

    /// As it is sent again once a new schedule has put its tick off. It then gets the answer that an earlier copy had, or is late.
    pub fn outdated(self) -> Stamped {
        Stamped { tick: Tick(self.tick.0 | Stamped::OUTDATED), ..self }
    }

    /// The stamp to judge its window by.
    #[inline]
    pub fn judged_tick(self) -> Tick {
        if self.is_outdated() { Tick(0) } else { self.tick }
    }

    /// The stamp that it was made with.
    pub fn first_tick(self) -> Tick {
        if self.is_outdated() { Tick(self.tick.0 ^ Stamped::OUTDATED) } else { self.tick }
    }

    #[inline]
    fn is_outdated(self) -> bool {
        self.tick.0 >> 62 == Stamped::OUTDATED >> 62
    }
}

impl Field for SessionId {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn get(from: &mut Reader) -> Result<SessionId, Malformed> {
        from.get().map(SessionId)
    }
}

const HELLO: u8 = 1;
const PING: u8 = 2;
const INPUTS: u8 = 3;
const LEAVE: u8 = 4;
const ASK_EXACT: u8 = 5;
const ASK_VENUE: u8 = 6;
const BYE: u8 = 7;
const STAND_BY: u8 = 8;
const ROLES: u8 = 9;
const WATCH: u8 = 11;
const MISSED: u8 = 12;
const FRAMES_HEARD: u8 = 13;
const HEDGED: u8 = 14;

impl<'a> Up<'a> {
    /// Appends this message to a packet.
    pub fn encode(&self, seat: Seat, out: &mut Vec<u8>) {
        match self {
            Up::Hello { version, attempt, session, purpose, ticket } => enclose(HELLO, seat, out, |out| {
                version.put(out);
                attempt.put(out);
                session.put(out);
                purpose.put(out);
                out.extend_from_slice(ticket.as_bytes());
            }),
            Up::Ping { echo } => enclose(PING, seat, out, |out| echo.put(out)),
            Up::Inputs { body, inputs } => Up::encode_inputs(seat, *body, inputs.iter().copied(), out),
            Up::Hedged => enclose(HEDGED, seat, out, |_| {}),
            Up::Leave { body } => enclose(LEAVE, seat, out, |out| body.put(out)),
            Up::AskExact { tick, body } => enclose(ASK_EXACT, seat, out, |out| {
                tick.put(out);
                body.put(out);
            }),
            Up::AskVenue { name } => enclose(ASK_VENUE, seat, out, |out| name.put(out)),
            Up::Bye { attempt } => enclose(BYE, seat, out, |out| attempt.put(out)),
            Up::StandBy { ticket } => enclose(STAND_BY, seat, out, |out| out.extend(ticket.bytes())),
            Up::Watch(watch) => enclose(WATCH, seat, out, |out| watch.put(out)),
            Up::Missed(missed) => enclose(MISSED, seat, out, |out| missed.put(out)),
            Up::FramesHeard(receipt) => enclose(FRAMES_HEARD, seat, out, |out| receipt.put(out)),
            Up::Roles(roles) => enclose(ROLES, seat, out, |out| roles.put(out)),
            Up::Sample(sample) => sample.encode(STREAM_UP, seat, out),
            Up::Cue(message) => message.encode(seat, out),
            Up::Who(message) => message.encode(seat, out),
        }
    }

    /// Appends an `Inputs` message of at most [`MAX_INPUTS`], without gathering them first.
    pub fn encode_inputs(seat: Seat, body: BodyId, inputs: impl Iterator<Item = Stamped>, out: &mut Vec<u8>) {
        enclose(INPUTS, seat, out, |out| {
            body.put(out);
            inputs.for_each(|input| input.put(out));
        });
    }

    /// Reads a sound `Inputs` message, and no other, without gathering its inputs.
    #[inline]
    pub fn inputs(
        envelope: Envelope<'a>,
    ) -> Option<(BodyId, impl Iterator<Item = Stamped> + Clone + use<'a>)> {
        let mut from = envelope.contents();
        let body = from.get().ok().filter(|_| envelope.kind == INPUTS)?;
        let (inputs, []) = from.0.as_chunks::<STAMPED_BYTES>() else { return None };
        let read = |input: &[u8; STAMPED_BYTES]| Reader(input).get().expect("every bit pattern is an input");
        (inputs.len() <= MAX_INPUTS).then(|| (body, inputs.iter().map(read)))
    }

    /// Reads a sound `FramesHeard` message, and no other. One rides with nearly all inputs.
    #[inline]
    pub fn frames_heard(envelope: Envelope) -> Option<FrameReceipt> {
        let mut from = envelope.contents();
        (envelope.kind == FRAMES_HEARD).then(|| from.get().and_then(|receipt| from.end(receipt)).ok())?
    }

    pub fn decode(envelope: Envelope<'a>) -> Result<Up<'a>, Malformed> {
        let mut from = envelope.contents();
        let message = match envelope.kind {
            HELLO => hello(&mut from)?,
            PING => Up::Ping { echo: from.get()? },
            INPUTS => Up::Inputs { body: from.get()?, inputs: inputs(&mut from)? },
            HEDGED => Up::Hedged,
            LEAVE => Up::Leave { body: from.get()? },
            ASK_EXACT => Up::AskExact { tick: from.get()?, body: from.get()? },
            ASK_VENUE => Up::AskVenue { name: from.get()? },
            BYE => Up::Bye { attempt: from.get()? },
            STAND_BY => Up::StandBy { ticket: from.text()? },
            WATCH => Up::Watch(from.get()?),
            MISSED => Up::Missed(from.get()?),
            FRAMES_HEARD => Up::FramesHeard(from.get()?),
            ROLES => Up::Roles(from.get()?),
            STREAM_UP => Up::Sample(Sample::read(&mut from)?),
            kind if CueUp::KINDS.contains(&kind) => Up::Cue(CueUp::read(kind, &mut from)?),
            kind if WhoUp::KINDS.contains(&kind) => Up::Who(WhoUp::read(kind, &mut from)?),
            _ => return Err(Malformed("its kind is not one that a player sends")),
        };
        from.end(message)
    }
}

/// Only the version of another version's hello can be read, which is enough to say why it is refused.
fn hello<'a>(from: &mut Reader<'a>) -> Result<Up<'a>, Malformed> {
    let version = from.get()?;
    if version == crate::VERSION {
        let (attempt, session, purpose) = (from.get()?, from.get()?, from.get()?);
        return Ok(Up::Hello { version, attempt, session, purpose, ticket: from.text()? });
    }
    let attempt = from.get().unwrap_or(0);
    from.rest();
    Ok(Up::Hello { version, attempt, session: SessionId(0), purpose: Purpose::Join, ticket: "" })
}

fn inputs(from: &mut Reader) -> Result<Vec<Stamped>, Malformed> {
    let count = from.0.len().div_ceil(STAMPED_BYTES);
    if count > MAX_INPUTS {
        return Err(Malformed("it holds more than 64 inputs"));
    }
    let mut inputs = Vec::with_capacity(count);
    for _ in 0..count {
        inputs.push(from.get()?);
    }
    Ok(inputs)
}
