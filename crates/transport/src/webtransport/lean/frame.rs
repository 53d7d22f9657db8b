//! Reads the frames of a 1-RTT packet (RFC 9000, 19, and RFC 9221, 4), once its tag has been checked.

use std::ops::RangeInclusive;

use quinn_proto::{ConnectionId, TransportErrorCode as Code};

use super::ids::{PeerId, ResetToken};
use super::wire::{Reader, Violation};

pub const PADDING: u64 = 0x00;
pub const PING: u64 = 0x01;
pub const ACK: u64 = 0x02;
const ACK_WITH_ECN: u64 = 0x03;
pub const RESET_STREAM: u64 = 0x04;
pub const STOP_SENDING: u64 = 0x05;
const CRYPTO: u64 = 0x06;
const NEW_TOKEN: u64 = 0x07;
/// With an offset and a length. One more ends the stream.
pub const STREAM: u64 = 0x0e;
const MAX_DATA: u64 = 0x10;
const MAX_STREAM_DATA: u64 = 0x11;
const MAX_STREAMS_BIDI: u64 = 0x12;
const MAX_STREAMS_UNI: u64 = 0x13;
const DATA_BLOCKED: u64 = 0x14;
const STREAM_DATA_BLOCKED: u64 = 0x15;
const STREAMS_BLOCKED_BIDI: u64 = 0x16;
const STREAMS_BLOCKED_UNI: u64 = 0x17;
pub const NEW_CONNECTION_ID: u64 = 0x18;
pub const RETIRE_CONNECTION_ID: u64 = 0x19;
pub const PATH_CHALLENGE: u64 = 0x1a;
pub const PATH_RESPONSE: u64 = 0x1b;
pub const TRANSPORT_CLOSE: u64 = 0x1c;
pub const APPLICATION_CLOSE: u64 = 0x1d;
pub const HANDSHAKE_DONE: u64 = 0x1e;
/// It runs to the end of its packet.
pub const LAST_DATAGRAM: u64 = 0x30;
pub const DATAGRAM: u64 = 0x31;
/// These two are of the draft on acknowledgement frequency, which quinn offers in every handshake.
const IMMEDIATE_ACK: u64 = 0x1f;
pub const ACK_FREQUENCY: u64 = 0xaf;

const MOST_STREAMS: u64 = 1 << 60;

#[derive(Clone, Copy, Debug)]
pub enum Frame<'a> {
    Padding,
    /// Or any other frame that asks for nothing but an acknowledgement.
    Ping,
    Ack(Ack<'a>),
    Datagram(&'a [u8]),
    Stream(StreamFrame<'a>),
    NewId {
        id: PeerId,
        retire_below: u64,
    },
    RetireId(u64),
    Challenge([u8; 8]),
    Response([u8; 8]),
    /// It has a code if QUIC itself closes, and not the application.
    Close {
        code: Option<u64>,
        reason: &'a [u8],
    },
    Crypto,
    NewToken,
    HandshakeDone,
}

/// All that concerns streams and their flow control.
#[derive(Clone, Copy, Debug)]
pub enum StreamFrame<'a> {
    Data { id: u64, offset: u64, bytes: &'a [u8], is_last: bool },
    Reset { id: u64, size: u64 },
    Stop { id: u64, code: u64 },
    Blocked { id: u64 },
    MaxData(u64),
    MaxStreamData { id: u64, limit: u64 },
    MaxStreams { is_uni: bool, count: u64 },
}

#[derive(Clone, Copy, Debug)]
pub struct Ack<'a> {
    pub largest: u64,
    /// In the peer's own unit.
    pub delay: u64,
    /// The first range's length, and then each gap and length.
    ranges: Reader<'a>,
}

impl<'a> Ack<'a> {
    fn read(reader: &mut Reader<'a>) -> Option<Ack<'a>> {
        let (largest, delay, more, start) = (reader.int()?, reader.int()?, reader.int()?, reader.0);
        let mut low = largest.checked_sub(reader.int()?)?;
        for _ in 0..more {
            low = low.checked_sub(reader.int()? + 2)?.checked_sub(reader.int()?)?;
        }
        Some(Ack { largest, delay, ranges: Reader(&start[..start.len() - reader.0.len()]) })
    }

    /// From the highest down.
    pub fn ranges(self) -> impl Iterator<Item = RangeInclusive<u64>> {
        let (mut reader, mut next) = (self.ranges, Some(self.largest));
        std::iter::from_fn(move || {
            let high = next?;
            let low = high - reader.int()?;
            next = reader.int().map(|gap| low - gap - 2);
            Some(low..=high)
        })
    }
}

impl<'a> Frame<'a> {
    /// Takes the first frame off `payload`, and gives its bytes too.
    #[inline]
    pub fn split_off(payload: &mut &'a [u8]) -> Result<(Frame<'a>, &'a [u8]), Violation> {
        let mut reader = Reader(payload);
        let frame =
            Frame::read(&mut reader).ok_or(Violation(Code::FRAME_ENCODING_ERROR, "a malformed frame"))?;
        let (bytes, rest) = payload.split_at(payload.len() - reader.0.len());
        *payload = rest;
        Ok((frame, bytes))
    }

    pub fn elicits_ack(&self) -> bool {
        !matches!(self, Frame::Padding | Frame::Ack(_) | Frame::Close { .. })
    }

    /// A packet with only these tries a path, and does not move to it (RFC 9000, 9.1).
    pub fn is_probing(&self) -> bool {
        matches!(self, Frame::Padding | Frame::Challenge(_) | Frame::Response(_) | Frame::NewId { .. })
    }

    #[inline]
    fn read(reader: &mut Reader<'a>) -> Option<Frame<'a>> {
        Some(match reader.int()? {
            ACK => Frame::Ack(Ack::read(reader)?),
            LAST_DATAGRAM => Frame::Datagram(reader.rest()),
            DATAGRAM => Frame::Datagram(reader.sized()?),
            kind => return Frame::read_rare(kind, reader),
        })
    }

    fn read_rare(kind: u64, reader: &mut Reader<'a>) -> Option<Frame<'a>> {
        let skip = |reader: &mut Reader<'_>, ints| (0..ints).try_for_each(|_| reader.int().map(drop));
        let streams = |reader: &mut Reader<'_>| reader.int().filter(|&count| count <= MOST_STREAMS);
        Some(match kind {
            PADDING => {
                reader.take(reader.0.iter().take_while(|&&byte| byte == 0).count() as u64)?;
                Frame::Padding
            }
            PING | IMMEDIATE_ACK => Frame::Ping,
            DATA_BLOCKED => skip(reader, 1).map(|()| Frame::Ping)?,
            ACK_FREQUENCY => skip(reader, 4).map(|()| Frame::Ping)?,
            STREAMS_BLOCKED_BIDI | STREAMS_BLOCKED_UNI => streams(reader).map(|_| Frame::Ping)?,
            ACK_WITH_ECN => {
                let ack = Ack::read(reader)?;
                skip(reader, 3).map(|()| Frame::Ack(ack))?
            }
            0x08..=0x0f => {
                let (id, offset) = (reader.int()?, if kind & 4 == 0 { 0 } else { reader.int()? });
                let bytes = if kind & 2 == 0 { reader.rest() } else { reader.sized()? };
                Frame::Stream(StreamFrame::Data { id, offset, bytes, is_last: kind & 1 != 0 })
            }
            RESET_STREAM => {
                let (id, _code, size) = (reader.int()?, reader.int()?, reader.int()?);
                Frame::Stream(StreamFrame::Reset { id, size })
            }
            STOP_SENDING => Frame::Stream(StreamFrame::Stop { id: reader.int()?, code: reader.int()? }),
            STREAM_DATA_BLOCKED => {
                let (id, _limit) = (reader.int()?, reader.int()?);
                Frame::Stream(StreamFrame::Blocked { id })
            }
            MAX_DATA => Frame::Stream(StreamFrame::MaxData(reader.int()?)),
            MAX_STREAM_DATA => {
                Frame::Stream(StreamFrame::MaxStreamData { id: reader.int()?, limit: reader.int()? })
            }
            MAX_STREAMS_BIDI | MAX_STREAMS_UNI => Frame::Stream(StreamFrame::MaxStreams {
                is_uni: kind == MAX_STREAMS_UNI,
                count: streams(reader)?,
            }),
            NEW_CONNECTION_ID => {
                let (sequence, retire_below, [length]) = (reader.int()?, reader.int()?, reader.array()?);
                let id =
                    ConnectionId::new(reader.take(length.into()).filter(|id| (1..=20).contains(&id.len()))?);
                let id = PeerId { sequence, id, token: Some(ResetToken(reader.array()?)) };
                (retire_below <= sequence).then_some(Frame::NewId { id, retire_below })?
            }
            RETIRE_CONNECTION_ID => Frame::RetireId(reader.int()?),
            PATH_CHALLENGE => Frame::Challenge(reader.array()?),
            PATH_RESPONSE => Frame::Response(reader.array()?),
            TRANSPORT_CLOSE => {
                let (code, _frame_type) = (reader.int()?, reader.int()?);
                Frame::Close { code: Some(code), reason: reader.sized()? }
            }
            APPLICATION_CLOSE => {
                Frame::Close { code: None, reason: skip(reader, 1).and_then(|()| reader.sized())? }
            }
            CRYPTO => skip(reader, 1).and_then(|()| reader.sized()).map(|_| Frame::Crypto)?,
            NEW_TOKEN => reader.sized().filter(|token| !token.is_empty()).map(|_| Frame::NewToken)?,
            HANDSHAKE_DONE => Frame::HandshakeDone,
            _ => return None,
        })
    }
}
