//! The streams of an open session (RFC 9000, 2 to 4). Only the session's own is read or written, and only to close it.
//! What comes on the others is checked against the limits and dropped, and no limit is ever raised.

use std::collections::VecDeque;

use quinn_proto::{Side, TransportErrorCode as Code};

use super::frame::{RESET_STREAM, STREAM, StreamFrame};
use super::parameters::Parameters;
use super::reliable::Reliable;
use super::wire::{Violation, encode, require};

const SESSION: u64 = 0;

pub struct Streams {
    side: Side,
    all: Vec<Stream>,
    /// What the peer may send: in all, on a new stream, and how many streams of two ways and of one.
    data_limit: u64,
    first_stream_limit: u64,
    count_limits: [u64; 2],
    /// What a gate may send: in all, and on the session's stream.
    peers_data_limit: u64,
    peers_session_limit: u64,
    /// The session's stream from `session_read` on, with its gaps.
    unread: VecDeque<Option<u8>>,
    session_read: u64,
}

#[derive(Default)]
struct Stream {
    id: u64,
    received: u64,
    limit: u64,
    has_final_size: bool,
    was_reset: bool,
    sent: u64,
    is_finished: bool,
}

pub fn data_frame(id: u64, offset: u64, bytes: &[u8], is_last: bool) -> Vec<u8> {
    encode([STREAM + u64::from(is_last), id, offset, bytes.len() as u64], bytes)
}

impl Streams {
    pub fn new(side: Side, ours: &Parameters, peer: &Parameters) -> Streams {
        Streams {
            side,
            all: vec![Stream { id: SESSION, limit: ours.stream_data, ..Stream::default() }],
            data_limit: ours.data,
            first_stream_limit: ours.stream_data,
            count_limits: ours.streams,
            peers_data_limit: peer.data,
            peers_session_limit: peer.stream_data,
            unread: VecDeque::new(),
            session_read: 0,
        }
    }

    /// On all streams together.
    pub fn sent(&self) -> u64 {
        self.all.iter().map(|stream| stream.sent).sum()
    }

    /// Follows a frame that quinn has sent.
    pub fn inherit(&mut self, frame: StreamFrame<'_>) {
        match frame {
            StreamFrame::Data { id, offset, bytes, .. } => {
                raise(&mut self.entry(id).sent, offset + bytes.len() as u64)
            }
            StreamFrame::MaxData(limit) => raise(&mut self.data_limit, limit),
            StreamFrame::MaxStreamData { id, limit } => raise(&mut self.entry(id).limit, limit),
            StreamFrame::MaxStreams { is_uni, count } => {
                raise(&mut self.count_limits[usize::from(is_uni)], count)
            }
            StreamFrame::Reset { .. } | StreamFrame::Stop { .. } | StreamFrame::Blocked { .. } => {}
        }
    }

    pub fn on_frame(&mut self, frame: StreamFrame<'_>, reliable: &mut Reliable) -> Result<(), Violation> {
        let (us, peer) = (self.side, !self.side);
        match frame {
            StreamFrame::Data { id, offset, bytes, is_last } => {
                self.on_received(id, offset + bytes.len() as u64, is_last)?;
                if id == SESSION {
                    self.keep(offset, bytes);
                }
            }
            StreamFrame::Reset { id, size } => {
                self.on_received(id, size, true)?;
                self.entry(id).was_reset = true;
            }
            StreamFrame::Stop { id, code } => {
                let stream = self.written_by(us, id)?;
                if !std::mem::replace(&mut stream.is_finished, true) {
                    reliable.push(encode([RESET_STREAM, id, code, stream.sent], &[]));
                }
            }
            StreamFrame::Blocked { id } => _ = self.written_by(peer, id)?,
            StreamFrame::MaxData(limit) => raise(&mut self.peers_data_limit, limit),
            StreamFrame::MaxStreamData { id: SESSION, limit } => raise(&mut self.peers_session_limit, limit),
            StreamFrame::MaxStreamData { id, .. } => _ = self.written_by(us, id)?,
            StreamFrame::MaxStreams { .. } => {}
        }
        Ok(())
    }

    /// Forgets the start of the session's stream, which was read through quinn.
    pub fn skip_session(&mut self, bytes: usize) {
        self.unread = self.unread.iter().copied().skip(bytes).collect();
        self.session_read = bytes as u64;
    }

    /// What has come in order on the session's stream, and whether the stream has ended.
    pub fn read_session(&mut self) -> (Vec<u8>, bool) {
        let bytes = Vec::from_iter(std::iter::from_fn(|| self.unread.pop_front_if(|byte| byte.is_some())?));
        self.session_read += bytes.len() as u64;
        let session = &self.all[0];
        (bytes, session.was_reset || session.has_final_size && session.received == self.session_read)
    }

    /// Ends the session's stream with `bytes`, unless the peer has stopped it or has no room for them.
    pub fn finish_session(&mut self, bytes: &[u8], reliable: &mut Reliable) {
        let (length, in_all, session) = (bytes.len() as u64, self.sent(), &mut self.all[0]);
        let fits =
            in_all + length <= self.peers_data_limit && session.sent + length <= self.peers_session_limit;
        if fits && !std::mem::replace(&mut session.is_finished, true) {
            reliable.push(data_frame(SESSION, session.sent, bytes, true));
            session.sent += length;
        }
    }

    fn on_received(&mut self, id: u64, end: u64, is_final: bool) -> Result<(), Violation> {
        let stream = self.written_by(!self.side, id)?;
        let has_changed = stream.has_final_size && end > stream.received || is_final && end < stream.received;
        require(!has_changed, Code::FINAL_SIZE_ERROR, "a stream's final size has changed")?;
        require(end <= stream.limit, Code::FLOW_CONTROL_ERROR, "too much on one stream")?;
        raise(&mut stream.received, end);
        stream.has_final_size |= is_final;
        let in_all: u64 = self.all.iter().map(|stream| stream.received).sum();
        require(in_all <= self.data_limit, Code::FLOW_CONTROL_ERROR, "too much on all streams")
    }

    /// Flow control has bounded `offset`.
    fn keep(&mut self, offset: u64, bytes: &[u8]) {
        for (at, &byte) in (offset..).zip(bytes) {
            let Some(place) = at.checked_sub(self.session_read).map(|place| place as usize) else { continue };
            self.unread.resize(self.unread.len().max(place + 1), None);
            self.unread[place] = Some(byte);
        }
    }

    /// A stream that the peer has named, as one on which `writer` sends.
    fn written_by(&mut self, writer: Side, id: u64) -> Result<&mut Stream, Violation> {
        let (opener, is_uni) = (if id & 1 == 0 { Side::Client } else { Side::Server }, id & 2 != 0);
        require(!is_uni || opener == writer, Code::STREAM_STATE_ERROR, "the wrong way on a one-way stream")?;
        if opener == self.side {
            let is_open = self.all.iter().any(|stream| stream.id == id);
            require(is_open, Code::STREAM_STATE_ERROR, "a stream that was never opened")?;
        } else {
            require(
                id >> 2 < self.count_limits[usize::from(is_uni)],
                Code::STREAM_LIMIT_ERROR,
                "too many streams",
            )?;
        }
        Ok(self.entry(id))
    }

    fn entry(&mut self, id: u64) -> &mut Stream {
        let place = self.all.iter().position(|stream| stream.id == id).unwrap_or_else(|| {
            self.all.push(Stream { id, limit: self.first_stream_limit, ..Stream::default() });
            self.all.len() - 1
        });
        &mut self.all[place]
    }
}

fn raise(value: &mut u64, to: u64) {
    *value = to.max(*value);
}
