//! One WebTransport session, on a QUIC connection of its own. No sockets here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{
    ConnectionError, ConnectionEvent, ConnectionHandle, Endpoint, StreamEvent, Transmit, TransportErrorCode,
};

use super::http3::{self, DATAGRAM_PREFIX, Http3};
use super::prefetch::Region;
use super::tuning::{HOLD_ACKS, PACKET_BYTES};
use super::window::{self, Gauges};
use crate::allowance::Allowance;
use crate::strangers::{Prefix, Standing};
use crate::{Ending, Event};

/// How long the reason for closing is given to arrive. A browser forgets it if the connection closes first.
const LINGER: Duration = Duration::from_secs(1);
/// On a path that is simply too narrow every acknowledgement is late, and nothing arrives in a bunch.
const HOLD_UPS_APART: Duration = Duration::from_secs(1);
/// However full the window is, one packet leaves this often: under 50 kbit/s. A player whose line has a long
/// queue would otherwise hear nothing for most of each round trip, and leave a sound gate.
const TRICKLE_EVERY: Duration = Duration::from_millis(200);

pub struct Connection {
    pub handle: ConnectionHandle,
    pub allowance: Allowance,
    /// The network from which a peer has called us.
    pub caller: Option<Prefix>,
    should_speak_by: Option<Instant>,
    began: Instant,
    pub deaf: bool,
    pub mute: bool,
    /// Whether it is on the list of those to be flushed.
    pub listed: bool,
    /// Whether the path had no room for all that it last had to send.
    pub was_jammed: bool,
    /// Since when quinn has held the same packet's worth.
    stuck_since: Option<Instant>,
    quic: quinn_proto::Connection,
    gauges: Arc<Gauges>,
    last_hold_up: Instant,
    http3: Http3,
    phase: Phase,
    /// Datagrams that the path has had no room for. They wait here, where the oldest can still be dropped.
    backlog: VecDeque<Bytes>,
    backlog_bytes: usize,
    /// The room in quinn's own queue when that is empty.
    all_room: usize,
}

enum Phase {
    Opening,
    Open,
    Lingering { until: Instant, ending: Ending },
    Closed,
}

impl Connection {
    pub fn new(
        now: Instant,
        handle: ConnectionHandle,
        mut quic: quinn_proto::Connection,
        http3: Http3,
    ) -> Self {
        Connection {
            handle,
            allowance: Allowance::new(now),
            caller: quic.side().is_server().then(|| quic.remote_address().into()),
            should_speak_by: None,
            began: now,
            deaf: false,
            mute: false,
            listed: false,
            was_jammed: false,
            stuck_since: None,
            all_room: quic.datagrams().send_buffer_space(),
            gauges: window::gauges(&quic),
            last_hold_up: now,
            quic,
            http3,
            phase: Phase::Opening,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
        }
    }

    /// Starts to bring into the cache what every packet needs and quinn keeps in allocations of its own.
    pub fn prefetch_window(&self) {
        Region::of(self.quic.congestion_state()).prefetch();
        Region::of(&*self.gauges).prefetch();
    }

    pub fn admit(&mut self, players: u32) {
        if self.allowance.admit(players) {
            self.gauges.players.store(self.allowance.players(), Ordering::Relaxed);
        }
    }

    /// After a packet that `arrived` then. If it shows that the path had stood still, for how long. All that was
    /// sent in that time may have reached the peer only now.
    pub fn take_hold_up(&mut self, now: Instant, arrived: Instant) -> Option<Duration> {
        let delay = self.gauges.take_hold_up(now.saturating_duration_since(arrived))?;
        (now > std::mem::replace(&mut self.last_hold_up, now) + HOLD_UPS_APART).then_some(delay)
    }

    /// Whether all that it owes the peer is an acknowledgement, which can wait.
    pub fn is_at_ease(&mut self) -> bool {
        matches!(self.phase, Phase::Open) && self.queued_bytes() == 0
    }

    pub fn is_closing(&self) -> bool {
        matches!(self.phase, Phase::Lingering { .. } | Phase::Closed)
    }

    pub fn standing(&self) -> Standing {
        let bytes = self.allowance.strangers_bytes() + self.backlog_bytes;
        Standing { is_closing: self.is_closing(), should_speak_by: self.should_speak_by, bytes }
    }

    pub fn is_gone(&self) -> bool {
        self.quic.is_drained()
    }

    /// When it must next be looked at, given that it has just sent all that it can.
    pub fn due(&mut self, now: Instant, holds_acks: bool) -> Option<Instant> {
        let timeout = self.quic.poll_timeout();
        if let Phase::Lingering { until, .. } = self.phase {
            return Some(timeout.map_or(until, |timeout| timeout.min(until)));
        }
        if holds_acks && self.is_at_ease() {
            timeout.map(|timeout| timeout.max(now + HOLD_ACKS))
        } else {
            timeout
        }
    }

    pub fn on_packet(
        &mut self,
        now: Instant,
        arrived: Instant,
        packet: ConnectionEvent,
        bytes: usize,
        tell: impl FnMut(Event<'_>),
    ) {
        let charged = if self.quic.side().is_server() { self.allowance.charge(now, bytes) } else { Ok(()) };
        match charged {
            Ok(()) if self.deaf => {}
            Ok(()) => {
                self.quic.handle_event(packet);
                self.report(now, arrived, tell);
            }
            Err(ending) => self.fail(now, ending, tell),
        }
    }

    pub fn on_timeout(&mut self, now: Instant, tell: impl FnMut(Event<'_>)) {
        if let Phase::Lingering { until, ending } = &self.phase
            && now >= *until
        {
            self.hang_up(now, &ending.clone());
        }
        self.quic.handle_timeout(now);
        self.report(now, now, tell);
    }

    /// Settles connection ids with the endpoint.
    pub fn confer(&mut self, endpoint: &mut Endpoint) {
        while let Some(event) = self.quic.poll_endpoint_events() {
            if let Some(reply) = endpoint.handle_event(self.handle, event) {
                self.quic.handle_event(reply);
            }
        }
    }

    pub fn send(&mut self, datagram: Bytes) {
        if !matches!(self.phase, Phase::Opening | Phase::Open) {
            return;
        }
        if self.backlog.is_empty() && self.is_at_ease() {
            return self.hand_over(datagram);
        }
        self.backlog_bytes += datagram.len();
        self.backlog.push_back(datagram);
    }

    /// One that is too long for the path, or for the peer, is lost, as any datagram may be.
    fn hand_over(&mut self, datagram: Bytes) {
        let _ = self.quic.datagrams().send(datagram, true);
    }

    /// Writes the next packet into `buffer`. Once there is none, the backlog is within its allowance.
    pub fn transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        while !self.quic.is_handshaking()
            && self.next_joins_the_packet()
            && let Some(datagram) = self.pop_backlog()
        {
            self.hand_over(datagram);
        }
        if self.stuck_since.take_if(|since| now >= *since + TRICKLE_EVERY).is_some() {
            self.gauges.lets_one_through.store(true, Ordering::Relaxed);
        }
        let transmit = self.quic.poll_transmit(now, 1, buffer);
        self.stuck_since = (self.queued_bytes() > 0).then(|| self.stuck_since.unwrap_or(now));
        while transmit.is_none() && self.backlog_bytes > self.allowance.backlog() {
            self.pop_backlog();
        }
        transmit
    }

    /// Once it has sent all that it can.
    pub fn note_jam(&mut self) {
        self.was_jammed = self.queued_bytes() > 0;
    }

    /// Ends the connection on our own account, and says so to its owner too.
    pub fn fail(&mut self, now: Instant, ending: Ending, tell: impl FnMut(Event<'_>)) {
        self.tell_closed(&ending, tell);
        self.close(now, ending);
    }

    pub fn close(&mut self, now: Instant, ending: Ending) {
        match self.phase {
            Phase::Open if self.quic.side().is_server() => {
                self.http3.close(&mut self.quic, &ending);
                self.phase = Phase::Lingering { until: now + LINGER, ending };
            }
            Phase::Opening | Phase::Open => self.hang_up(now, &ending),
            Phase::Lingering { .. } | Phase::Closed => {}
        }
    }

    pub fn hang_up(&mut self, now: Instant, ending: &Ending) {
        self.quic.close(now, http3::NO_ERROR.into(), Bytes::copy_from_slice(ending.brief().as_bytes()));
        self.phase = Phase::Closed;
    }

    fn tell_closed(&self, ending: &Ending, mut tell: impl FnMut(Event<'_>)) {
        let known = match self.phase {
            Phase::Opening => self.quic.side().is_client(),
            Phase::Open => true,
            Phase::Lingering { .. } | Phase::Closed => false,
        };
        if known {
            tell(Event::Closed(ending.clone()));
        }
    }

    fn report(&mut self, now: Instant, arrived: Instant, mut tell: impl FnMut(Event<'_>)) {
        let outcome = self.follow_events();
        // A player need not wait for the reply to their request: what they send follows that in.
        let has_asked = self.quic.side().is_client() && self.http3.has_asked();
        if (has_asked || self.http3.is_open()) && matches!(self.phase, Phase::Opening) {
            self.phase = Phase::Open;
            // The handshake took at least the round trip that the hello now needs.
            self.should_speak_by = Some(now + (now - self.began));
            tell(Event::Opened);
        }
        // Before the ending, so that a peer's last words are heard.
        while matches!(self.phase, Phase::Open)
            && let Some(datagram) = self.quic.datagrams().recv()
        {
            if let [DATAGRAM_PREFIX, message @ ..] = &datagram[..] {
                tell(Event::Message(message, arrived));
            }
        }
        if let Err(ending) = outcome {
            self.tell_closed(&ending, tell);
            self.hang_up(now, &ending);
        }
    }

    fn follow_events(&mut self) -> Result<(), Ending> {
        use quinn_proto::Event::{Connected, ConnectionLost, Stream};
        while let Some(event) = self.quic.poll() {
            match event {
                Connected => self.http3.on_connected(&mut self.quic)?,
                Stream(StreamEvent::Opened { .. } | StreamEvent::Readable { .. }) => {
                    self.http3.on_readable(&mut self.quic)?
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

    /// What quinn has been given can no longer be dropped, and grows stale there. So it gets one packet's worth.
    fn next_joins_the_packet(&mut self) -> bool {
        let queued = self.queued_bytes();
        queued == 0 || self.backlog.front().is_some_and(|next| queued + next.len() <= PACKET_BYTES.into())
    }

    fn queued_bytes(&mut self) -> usize {
        self.all_room - self.quic.datagrams().send_buffer_space()
    }

    fn pop_backlog(&mut self) -> Option<Bytes> {
        self.backlog.pop_front().inspect(|datagram| self.backlog_bytes -= datagram.len())
    }
}
