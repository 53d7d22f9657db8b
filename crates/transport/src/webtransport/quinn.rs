//! A connection while quinn carries it: through its handshake, and for good if it is not taken over.

use std::time::Instant;

use bytes::{Bytes, BytesMut};
use quinn_proto::{
    ConnectionError, DEFAULT_SUPPORTED_VERSIONS, FixedLengthConnectionIdParser, PartialDecode, StreamEvent,
    Transmit, TransportErrorCode,
};

use super::backlog::Backlog;
use super::http3::Http3;
use super::lean::{Datagrams, Impossible, Link, Takeover};
use super::tuning::PACKET_BYTES;
use super::window::{self, Mounting};
use crate::Ending;
use crate::port::{ID_BYTES, OwnIds};

pub struct Quinn {
    pub quic: quinn_proto::Connection,
    /// None if it is to stay with quinn.
    pub takeover: Option<Takeover>,
    /// Those of the present path's window.
    pub gauges: Mounting,
    /// The room in quinn's own queue when that is empty.
    all_room: usize,
}

impl Quinn {
    pub fn new(mut quic: quinn_proto::Connection) -> Quinn {
        Quinn {
            gauges: window::of(&quic).gauges().clone(),
            takeover: Some(Takeover::new(&quic)),
            all_room: quic.datagrams().send_buffer_space(),
            quic,
        }
    }

    pub fn queued_bytes(&mut self) -> usize {
        self.all_room - self.quic.datagrams().send_buffer_space()
    }

    /// One that is too long for the path, or for the peer, is lost, as any datagram may be.
    fn hand_over(&mut self, datagram: Bytes) {
        let _ = self.quic.datagrams().send(datagram, true);
    }

    /// What quinn has been given can no longer be dropped, and grows stale there. So it gets one packet's worth.
    pub fn transmit(
        &mut self,
        now: Instant,
        backlog: &mut Backlog,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        while !self.quic.is_handshaking()
            && let queued = self.queued_bytes()
            && let Some(datagram) =
                backlog.pop_if(|bytes| queued == 0 || queued + bytes <= PACKET_BYTES.into())
        {
            self.hand_over(datagram);
        }
        self.quic.poll_transmit(now, 1, buffer)
    }

    pub fn follow_events(&mut self, http3: &mut Http3) -> Result<(), Ending> {
        use quinn_proto::Event::{Connected, ConnectionLost, Stream};
        while let Some(event) = self.quic.poll() {
            match event {
                Connected => http3.on_connected(&mut self.quic)?,
                Stream(StreamEvent::Opened { .. } | StreamEvent::Readable { .. }) => {
                    http3.on_readable(&mut self.quic)?
                }
                ConnectionLost { reason: ConnectionError::ApplicationClosed(close) } => {
                    return Err(Ending::because(String::from_utf8_lossy(&close.reason)));
                }
                ConnectionLost { reason: ConnectionError::ConnectionClosed(close) }
                    if close.error_code == TransportErrorCode::CONNECTION_REFUSED =>
                {
                    return Err(Ending::because(Ending::BUSY));
                }
                ConnectionLost { reason } => return Err(Ending::because(reason)),
                _ => {}
            }
        }
        Ok(())
    }

    /// The link that must replace it at once, if the connection can be taken over now.
    pub fn successor(&mut self, now: Instant, http3: &Http3, ids: &OwnIds) -> Option<Link> {
        let holds_datagrams = self.queued_bytes() > 0;
        let outcome =
            self.takeover.as_mut()?.attempt(now, &self.quic, http3.progress(), holds_datagrams, ids);
        outcome.unwrap_or_else(|Impossible| {
            self.takeover = None;
            None
        })
    }
}

/// The 1-RTT packet that may end a datagram. A peer that does not yet know the handshake to be over may put others before it.
pub fn short_packet(mut datagram: &mut [u8]) -> Option<&mut [u8]> {
    while datagram.first()? & 0x80 != 0 {
        let (ids, copy) = (FixedLengthConnectionIdParser::new(ID_BYTES), BytesMut::from(&*datagram));
        let (first, _) = PartialDecode::new(copy, &ids, DEFAULT_SUPPORTED_VERSIONS, true).ok()?;
        datagram = &mut datagram[first.len()..];
    }
    Some(datagram)
}
