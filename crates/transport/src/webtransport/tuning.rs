//! QUIC, set up for one small packet a tick rather than for files.

use std::any::Any;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::crypto::{self, Keys, Session, UnsupportedVersion};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{
    ClientConfig, ConnectError, Connection, ConnectionId, RttEstimator, ServerConfig, Side, TransportConfig,
};

use super::warmth::Noting;
use crate::{Identity, Trust};

/// How long an acknowledgement waits for a message to ride with. Nothing is ever sent again, so there is no
/// hurry, and a packet of its own would cost both ends as much as a frame does.
pub const HOLD_ACKS: Duration = Duration::from_millis(150);
/// quinn lets an acknowledgement wait 25 ms, and has no setting for less. With its timers run this much early, a
/// connection sends about as many packets as Chromium does at 10 inputs a second, and at 30 fewer than Firefox.
pub const BROWSERS_ACK_SOONER: Duration = Duration::from_millis(12);
/// What the peer is told to expect: the hold, and some time for our loop to come round.
const MAX_ACK_DELAY_MS: u16 = 200;
/// The most that IPv6's least packet carries, so no path has to be probed.
pub const PACKET_BYTES: u16 = 1232;
/// Handshakes that may wait their turn.
pub const MOST_WAITING: usize = 8_192;

const HTTP3: &[u8] = b"h3";

pub fn server(identity: &Identity) -> ServerConfig {
    let tls = QuicServerConfig::try_from(identity.server_config(HTTP3)).expect("the provider has AES-128");
    let mut config = ServerConfig::with_crypto(Arc::new(Unhurried(Arc::new(tls))));
    config.transport_config(Arc::new(transport()));
    config.max_incoming(MOST_WAITING).incoming_buffer_size(8 << 10).incoming_buffer_size_total(16 << 20);
    config
}

pub fn client(trust: &Trust) -> io::Result<ClientConfig> {
    let tls = QuicClientConfig::try_from(trust.client_config(HTTP3)?).expect("the provider has AES-128");
    let mut transport = transport();
    transport.keep_alive_interval(Some(Duration::from_secs(2)));
    let mut config = ClientConfig::new(Arc::new(Unhurried(Arc::new(tls))));
    config.transport_config(Arc::new(transport));
    Ok(config)
}

fn transport() -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        // The request, and HTTP/3's three standing streams with one to spare. Players open no others.
        .max_concurrent_bidi_streams(1u32.into())
        .max_concurrent_uni_streams(4u32.into())
        .stream_receive_window((8u32 << 10).into())
        .receive_window((16u32 << 10).into())
        .datagram_receive_buffer_size(Some(8 << 10))
        .max_idle_timeout(Some(quinn_proto::VarInt::from_u32(8_000).into()))
        // The default of 333 ms makes one lost handshake packet cost a second.
        .initial_rtt(Duration::from_millis(100))
        .initial_mtu(PACKET_BYTES)
        .mtu_discovery_config(None)
        .congestion_controller_factory(Arc::new(FreshWindow::default()));
    config
}

/// What a connection and its congestion window tell each other. quinn gives no other way to it.
#[derive(Debug)]
pub struct Gauges {
    /// For how many players the window is.
    pub players: AtomicU32,
    /// The longest that a packet took to be acknowledged, beyond the empty path's round trip, since this was last read.
    most_delay_ms: AtomicU32,
}

impl Gauges {
    /// How long the path held up what has just been acknowledged, if the peer's own wait does not explain it.
    /// The acknowledgement itself has `waited` here to be read.
    pub fn take_hold_up(&self, waited: Duration) -> Option<Duration> {
        let delay = Duration::from_millis(self.most_delay_ms.load(Ordering::Relaxed).into());
        self.most_delay_ms.store(0, Ordering::Relaxed);
        Some(delay).filter(|&delay| delay > waited + Duration::from_millis(MAX_ACK_DELAY_MS.into()))
    }
}

pub fn gauges(connection: &Connection) -> Arc<Gauges> {
    let window = connection.congestion_state().clone_box().into_any().downcast::<FreshWindow>();
    window.expect("every connection has this controller").gauges
}

/// Congestion control for a flow whose rate is fixed and whose bytes go stale.
///
/// It lets through what the players' full rate puts in flight on the empty path, and a little more. Loss
/// does not shrink it, because on a radio link loss is not congestion, and halving would only queue frames.
/// A queue does: once the round trip grows past the slack, the window is full and frames are skipped.
#[derive(Clone, Debug)]
struct FreshWindow {
    gauges: Arc<Gauges>,
    least_round_trip: Duration,
}

impl FreshWindow {
    /// 300 kbit/s.
    const PLAYER_BYTES_PER_MS: u64 = 38;
    const SLACK: Duration = Duration::from_millis(MAX_ACK_DELAY_MS as u64 + 100);
    /// Assumed until one has been measured, and the most that is allowed for.
    const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(800);
}

impl Default for FreshWindow {
    fn default() -> FreshWindow {
        let gauges = Arc::new(Gauges { players: AtomicU32::new(1), most_delay_ms: AtomicU32::new(0) });
        FreshWindow { gauges, least_round_trip: Self::LONGEST_ROUND_TRIP }
    }
}

impl ControllerFactory for FreshWindow {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(FreshWindow::default())
    }
}

impl Controller for FreshWindow {
    fn on_ack(&mut self, now: Instant, sent: Instant, _bytes: u64, _app_limited: bool, _: &RttEstimator) {
        let round_trip = now.saturating_duration_since(sent);
        self.least_round_trip = self.least_round_trip.min(round_trip);
        let (most, delay) =
            (&self.gauges.most_delay_ms, (round_trip - self.least_round_trip).as_millis() as u32);
        most.store(delay.max(most.load(Ordering::Relaxed)), Ordering::Relaxed);
    }

    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _persistent: bool, _lost_bytes: u64) {}

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        let in_flight_ms = (self.least_round_trip + Self::SLACK).as_millis() as u64;
        u64::from(self.gauges.players.load(Ordering::Relaxed)) * Self::PLAYER_BYTES_PER_MS * in_flight_ms
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        FreshWindow::default().window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

/// Tells the peer how long we hold acknowledgements, so that it does not take the wait for loss. QUIC has
/// a parameter for this (RFC 9000, 18.2) and quinn no setting, so it is added on its way to TLS.
struct Unhurried<Tls>(Arc<Tls>);

fn with_max_ack_delay(params: &TransportParameters, reader: Side) -> TransportParameters {
    const ID: u8 = 0x0b;
    const TWO_BYTE_VARINT: u16 = 0x4000;
    let mut bytes = vec![ID, 2];
    bytes.extend((TWO_BYTE_VARINT | MAX_ACK_DELAY_MS).to_be_bytes());
    params.write(&mut bytes);
    TransportParameters::read(reader, &mut &bytes[..]).expect("quinn leaves this parameter out")
}

impl crypto::ServerConfig for Unhurried<QuicServerConfig> {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }

    fn start_session(self: Arc<Self>, version: u32, params: &TransportParameters) -> Box<dyn Session> {
        Noting::over(self.0.clone().start_session(version, &with_max_ack_delay(params, Side::Client)))
    }
}

impl crypto::ClientConfig for Unhurried<QuicClientConfig> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        params: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        self.0
            .clone()
            .start_session(version, name, &with_max_ack_delay(params, Side::Server))
            .map(Noting::over)
    }
}
