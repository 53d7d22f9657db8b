//! What a [`Link`] does with a packet.

use std::time::Instant;

use quinn_proto::{ConnectionError, TransportErrorCode as Code};

use super::frame::Frame;
use super::paths::AMPLIFICATION;
use super::wire::{Violation, require};
use super::{Link, Path, Rare, State};
use crate::Ending;
use crate::port::{OwnId, destination_id};

pub enum Heard<'a> {
    Datagram(&'a [u8]),
    /// The next bytes of the session's stream.
    Session {
        bytes: &'a [u8],
        has_ended: bool,
    },
}

enum Stop {
    Violation(Violation),
    ByPeer(Ending),
}

impl From<Violation> for Stop {
    fn from(violation: Violation) -> Stop {
        Stop::Violation(violation)
    }
}

/// How the packet that is being read has come.
struct Origin {
    path: Path,
    called: OwnId,
    /// How many bytes it lets us send there: in answer to challenges, or at all if that address is unproven.
    credit: usize,
}

impl Link {
    /// Deciphers `packet` in place. Fails if it ends the connection.
    pub fn receive(
        &mut self,
        now: Instant,
        path: Path,
        packet: &mut [u8],
        tell: impl FnMut(Heard<'_>),
    ) -> Result<(), Ending> {
        match &mut self.state {
            // Only a client may move.
            State::Open if self.side.is_client() && path.remote != self.path.remote => Ok(()),
            State::Open => match self.read(now, path, packet, tell) {
                Ok(()) if self.flight.is_too_narrow() => {
                    Err(Ending::because("the path loses every long packet"))
                }
                read => read.map_err(|stop| self.stop(now, stop)),
            },
            State::Closing { heard, owes_farewell, .. } => {
                *heard = heard.saturating_add(1);
                *owes_farewell |= heard.is_power_of_two();
                if path.remote == self.path.remote {
                    self.rare.paths.earn(AMPLIFICATION * packet.len());
                }
                Ok(())
            }
            State::Draining { .. } | State::Drained => Ok(()),
        }
    }

    /// Takes the last bytes of a packet that has none of our ids. Fails if it is the peer's stateless reset.
    pub fn receive_stray(&mut self, now: Instant, tail: &[u8; 16]) -> Result<(), Ending> {
        match self.state {
            State::Open => self.check_for_reset(tail).map_err(|stop| self.stop(now, stop)),
            _ => Ok(()),
        }
    }

    fn check_for_reset(&self, tail: &[u8; 16]) -> Result<(), Stop> {
        let is_reset = self.rare.control.peer_ids.is_reset(tail);
        if is_reset { Err(Stop::ByPeer(Ending::because(ConnectionError::Reset))) } else { Ok(()) }
    }

    #[cold]
    fn stop(&mut self, now: Instant, stop: Stop) -> Ending {
        match stop {
            Stop::Violation(violation) => self.fail(now, violation),
            Stop::ByPeer(ending) => {
                self.state = State::Draining { until: now + 3 * self.flight.patience() };
                ending
            }
        }
    }

    fn read(
        &mut self,
        now: Instant,
        path: Path,
        packet: &mut [u8],
        mut tell: impl FnMut(Heard<'_>),
    ) -> Result<(), Stop> {
        let (Some(called), Some(&tail)) = (destination_id(packet), packet.last_chunk()) else {
            return Ok(());
        };
        let mut origin = Origin { path, called, credit: AMPLIFICATION * packet.len() };
        let expected = self.received.expected();
        let Some((number, mut payload)) =
            self.protection.open(now, packet, expected, || 3 * self.flight.patience())?
        else {
            return self.check_for_reset(&tail);
        };
        // From here on the packet is known to be the peer's own, though anyone may have sent it from anywhere.
        if !self.received.insert(now, number) {
            return Ok(());
        }
        require(!payload.is_empty(), Code::PROTOCOL_VIOLATION, "a packet with no frames")?;
        (self.idle_since, self.has_sent_since_heard) = (now, false);

        let (mut elicits_ack, mut is_probing) = (false, true);
        while !payload.is_empty() {
            let (frame, bytes) = Frame::split_off(&mut payload)?;
            elicits_ack |= frame.elicits_ack();
            is_probing &= frame.is_probing();
            match frame {
                Frame::Padding | Frame::Ping => {}
                Frame::Datagram(datagram) => {
                    let fits = bytes.len() <= self.limits.received_datagram_bytes.into();
                    require(fits, Code::PROTOCOL_VIOLATION, "a datagram is too long")?;
                    tell(Heard::Datagram(datagram));
                }
                Frame::Ack(ack) => {
                    let was_sent = ack.largest < self.protection.usage().next_number;
                    require(
                        was_sent,
                        Code::PROTOCOL_VIOLATION,
                        "a packet was acknowledged before it was sent",
                    )?;
                    self.flight.on_ack(now, ack);
                    if self.is_busy {
                        self.rare.control.on_frame(frame)?;
                    }
                }
                _ => self.on_rare_frame(now, frame, &mut origin, &mut tell)?,
            }
        }
        if elicits_ack {
            self.received.owe(now, number == expected);
        }
        if number >= expected && !is_probing {
            if path.remote != self.path.remote {
                self.move_to(now, path, self.called != Some(called));
            }
            self.called = Some(called);
        }
        if self.is_busy {
            if path.remote == self.path.remote {
                self.rare.paths.earn(origin.credit);
            }
            self.review();
        }
        Ok(())
    }

    #[cold]
    fn on_rare_frame(
        &mut self,
        now: Instant,
        frame: Frame<'_>,
        origin: &mut Origin,
        tell: &mut dyn FnMut(Heard<'_>),
    ) -> Result<(), Stop> {
        self.is_busy = true;
        let Rare { control, paths, .. } = &mut *self.rare;
        control.on_frame(frame)?;
        match frame {
            Frame::Stream(_) => {
                let (bytes, has_ended) = control.streams.read_session();
                if has_ended || !bytes.is_empty() {
                    tell(Heard::Session { bytes: &bytes, has_ended });
                }
            }
            Frame::Challenge(data) => {
                let is_in_use = origin.path.remote == self.path.remote;
                // An answer that is more than a probe tells a peer that we are still here (RFC 9000, 9.3.3).
                self.owes_probe |= is_in_use;
                let spare =
                    control.peer_ids.spare().filter(|_| !is_in_use && self.called != Some(origin.called));
                paths.on_challenge(data, origin.path, spare.unwrap_or(self.peer_id), &mut origin.credit);
            }
            Frame::Response(data) => {
                let left = paths.on_response(now, data);
                // A new port alone is a router's doing, and the same path.
                if left.is_some_and(|old| old.remote.ip() != self.path.remote.ip()) {
                    self.flight.start_afresh();
                    control.reliable.send_all_again();
                }
            }
            Frame::Close { code, reason } => {
                let reason = String::from_utf8_lossy(reason);
                return Err(Stop::ByPeer(match code {
                    Some(code) => Ending(format!("aborted by peer, with QUIC's code {code:#x}: {reason}")),
                    None => Ending::because(reason),
                }));
            }
            _ => {}
        }
        Ok(())
    }
}
