//! Makes a [`Link`] of one of quinn's connections, from the record of its packets.
//!
//! Nothing has to settle first. Whatever quinn has sent that is not yet acknowledged, the link sends again.

use std::net::SocketAddr;
use std::time::Instant;

use super::control::Control;
use super::frame::{Frame, StreamFrame};
use super::parameters::Parameters;
use super::streams::data_frame;
use super::tap::{Payload, Tap};
use super::wire::Violation;
use super::{Inheritance, Link, Path, fewer_acks};
use crate::port::OwnIds;
use crate::webtransport::tuning::MAX_ACK_DELAY_MS;
use crate::webtransport::window;

/// Of ids, and of keys. A peer that puts off the takeover could otherwise make it as much work as it liked.
const MOST_CHANGES: u64 = 64;

/// How many bytes HTTP/3 has given to quinn on all streams, and has read of the session's.
#[derive(Clone, Copy)]
pub struct Progress {
    pub written: u64,
    pub read: usize,
}

pub struct Takeover {
    tap: Tap,
    /// The address that the handshake proves.
    first_remote: SocketAddr,
    replay: Option<Box<Replay>>,
}

/// The connection stays with quinn: it has another cipher, or its record is too long or has a flaw.
pub struct Impossible;

/// What the record has shown so far.
struct Replay {
    control: Control,
    peer: Parameters,
    unacked: u64,
    is_confirmed: bool,
    /// The numbers of the ids that quinn has issued. It may repeat one that the peer has since retired.
    issued: Vec<u64>,
}

impl Takeover {
    /// For a connection that has only just begun.
    pub fn new(quic: &quinn_proto::Connection) -> Takeover {
        Takeover { tap: Tap::of(quic), first_remote: quic.remote_address(), replay: None }
    }

    pub fn recorded_bytes(&self) -> usize {
        self.tap.unread_bytes()
    }

    /// Gives nothing while quinn has something to send for the first time. Once it gives a link, `quic` must be dropped
    /// without sending again.
    pub fn attempt(
        &mut self,
        now: Instant,
        quic: &quinn_proto::Connection,
        http3: Progress,
        holds_datagrams: bool,
        ids: &OwnIds,
    ) -> Result<Option<Link>, Impossible> {
        let mut replay = self.replay.take().or_else(|| self.begin(quic)).ok_or(Impossible)?;
        for payload in self.tap.take_unread().ok_or(Impossible)? {
            replay.follow(&payload).map_err(|_| Impossible)?;
        }
        let key_updates = self.tap.with(|record| record.usage.peers.generation).ok_or(Impossible)?;
        if key_updates.max(replay.issued.len() as u64) > MOST_CHANGES {
            return Err(Impossible);
        }
        let has_sent_all = !quic.has_pending_retransmits() && replay.control.streams.sent() == http3.written;
        if holds_datagrams || !has_sent_all || !replay.is_confirmed {
            self.replay = Some(replay);
            return Ok(None);
        }
        let (record, Replay { mut control, mut peer, unacked, .. }) =
            (self.tap.take().ok_or(Impossible)?, *replay);
        control.streams.skip_session(http3.read);
        if record.offers_fewer_acks {
            control.reliable.push(fewer_acks::request());
            peer.max_ack_delay_ms = peer.max_ack_delay_ms.max(MAX_ACK_DELAY_MS.into());
        }
        let inheritance = Inheritance {
            secrets: record.secrets.ok_or(Impossible)?,
            usage: record.usage,
            seen: record.seen,
            ours: record.parameters,
            peer,
            control,
            unacked,
            window: window::of(quic),
            round_trip: quic.rtt(),
            path: Path { remote: self.first_remote, local: quic.local_ip() },
        };
        let mut link = Link::new(now, inheritance, ids.clone());
        // quinn does not say whether it has validated an address, so that is done again.
        if quic.remote_address() != self.first_remote {
            link.move_to(now, Path { remote: quic.remote_address(), local: quic.local_ip() }, false);
        }
        Ok(Some(link))
    }

    fn begin(&self, quic: &quinn_proto::Connection) -> Option<Box<Replay>> {
        let peer = Parameters::from(&quic.crypto_session().transport_parameters().ok()??);
        let control = self.tap.with(|record| Control::new(quic.side(), &record.parameters, &peer))?;
        Some(Box::new(Replay { control, peer, unacked: 0, is_confirmed: false, issued: Vec::new() }))
    }
}

/// A connection that is not to be taken over is no longer recorded.
impl Drop for Takeover {
    fn drop(&mut self) {
        self.tap.take();
    }
}

impl Replay {
    fn follow(&mut self, payload: &Payload) -> Result<(), Violation> {
        let mut rest = &payload.bytes[..];
        while !rest.is_empty() {
            let (frame, bytes) = Frame::split_off(&mut rest)?;
            self.is_confirmed |= matches!(frame, Frame::HandshakeDone);
            if let Some(number) = payload.sent_in {
                self.on_sent(number, frame, bytes);
                continue;
            }
            if let Frame::Ack(ack) = frame {
                self.unacked = self.unacked.max(ack.largest + 1);
            }
            self.control.on_frame(frame)?;
        }
        Ok(())
    }

    fn on_sent(&mut self, number: u64, frame: Frame<'_>, bytes: &[u8]) {
        let control = &mut self.control;
        match frame {
            Frame::Stream(frame) => control.streams.inherit(frame),
            Frame::NewId { id, .. } if !self.issued.contains(&id.sequence) => {
                self.issued.push(id.sequence);
                control.issued_ids.add(id.sequence, &id.id);
            }
            Frame::RetireId(sequence) => drop(control.peer_ids.remove_below(sequence + 1)),
            Frame::NewId { .. } | Frame::Crypto | Frame::NewToken | Frame::HandshakeDone => {}
            _ => return,
        }
        let bytes = match frame {
            // As the last of its packet it may have had no length.
            Frame::Stream(StreamFrame::Data { id, offset, bytes, is_last }) => {
                data_frame(id, offset, bytes, is_last)
            }
            _ => bytes.to_vec(),
        };
        control.reliable.inherit(bytes, number);
    }
}
