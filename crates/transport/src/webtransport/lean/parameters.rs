//! What one end has announced in the handshake (RFC 9000, 18.2). quinn has checked it, but shows it only encoded.

use quinn_proto::ConnectionId;
use quinn_proto::transport_parameters::TransportParameters;

use super::ids::ResetToken;
use super::wire::Reader;

#[derive(Clone, Debug)]
pub struct Parameters {
    /// Zero if it has no limit.
    pub idle_timeout_ms: u64,
    pub reset_token: Option<ResetToken>,
    pub packet_bytes: u64,
    pub data: u64,
    /// On a two-way stream that this end opens. Our own ends allow the same on every stream.
    pub stream_data: u64,
    /// Two-way and one-way.
    pub streams: [u64; 2],
    pub ack_delay_exponent: u64,
    pub max_ack_delay_ms: u64,
    pub active_ids: u64,
    pub first_id: ConnectionId,
    pub datagram_frame_bytes: u64,
}

impl From<&TransportParameters> for Parameters {
    fn from(parameters: &TransportParameters) -> Parameters {
        let mut encoded = Vec::new();
        parameters.write(&mut encoded);
        let mut reader = Reader(&encoded);
        let all = Vec::from_iter(std::iter::from_fn(|| reader.int().zip(reader.sized())));
        let bytes = |id| all.iter().find(|it| it.0 == id).map(|it| it.1);
        let int = |id, default| bytes(id).and_then(|value| Reader(value).int()).unwrap_or(default);
        Parameters {
            idle_timeout_ms: int(0x01, 0),
            reset_token: bytes(0x02).and_then(|token| token.try_into().ok()).map(ResetToken),
            packet_bytes: int(0x03, 65_527),
            data: int(0x04, 0),
            stream_data: int(0x05, 0),
            streams: [int(0x08, 0), int(0x09, 0)],
            ack_delay_exponent: int(0x0a, 3),
            max_ack_delay_ms: int(0x0b, 25),
            active_ids: int(0x0e, 2),
            first_id: ConnectionId::new(bytes(0x0f).unwrap_or_default()),
            datagram_frame_bytes: int(0x20, 0),
        }
    }
}
