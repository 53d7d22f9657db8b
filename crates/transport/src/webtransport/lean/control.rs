//! The state that no ordinary packet touches: streams, connection ids, and the frames that they need delivered.

use quinn_proto::{Side, TransportErrorCode as Code};

use super::frame::Frame;
use super::ids::{IssuedIds, PeerIds};
use super::parameters::Parameters;
use super::reliable::Reliable;
use super::streams::Streams;
use super::wire::{Violation, require};

/// A peer can ask for frames without end, by changing ids, and acknowledge none. A handshake leaves about a dozen.
pub const MOST_RELIABLE: usize = 64;
const TLS_UNEXPECTED_MESSAGE: u8 = 10;

pub struct Control {
    pub side: Side,
    pub streams: Streams,
    pub peer_ids: PeerIds,
    pub issued_ids: IssuedIds,
    pub reliable: Reliable,
}

impl Control {
    pub fn new(side: Side, ours: &Parameters, peer: &Parameters) -> Control {
        Control {
            side,
            streams: Streams::new(side, ours, peer),
            peer_ids: PeerIds::new(ours, peer),
            issued_ids: IssuedIds::new(ours, peer),
            reliable: Reliable::default(),
        }
    }

    /// Takes any frame of the peer's, and passes over those that concern something else.
    pub fn on_frame(&mut self, frame: Frame<'_>) -> Result<(), Violation> {
        let is_client = self.side.is_client();
        match frame {
            Frame::Ack(ack) => self.reliable.on_ack(ack),
            Frame::Stream(frame) => self.streams.on_frame(frame, &mut self.reliable)?,
            Frame::NewId { id, retire_below } => {
                self.peer_ids.on_new(id, retire_below, &mut self.reliable)?
            }
            Frame::RetireId(sequence) => self.issued_ids.on_retired(sequence)?,
            // A player keeps neither tokens nor tickets for resumption.
            Frame::NewToken | Frame::HandshakeDone => {
                require(is_client, Code::PROTOCOL_VIOLATION, "a frame that only a server may send")?
            }
            Frame::Crypto => {
                require(is_client, Code::crypto(TLS_UNEXPECTED_MESSAGE), "TLS after the handshake")?
            }
            _ => {}
        }
        require(self.reliable.len() <= MOST_RELIABLE, Code::CONNECTION_ID_LIMIT_ERROR, "ids change too fast")
    }
}
