//! What comes on a WebTransport session's stream. It is behind TLS, where `gate_port` cannot reach.

#![no_main]

use web_transport_proto::{Capsule, ConnectRequest, ConnectResponse, Frame, VarInt};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // As the contents of a well-formed frame too, or few inputs would reach QPACK.
    let mut headers = Vec::new();
    Frame::HEADERS.encode(&mut headers);
    VarInt::from_u32(bytes.len() as u32).encode(&mut headers);
    headers.extend(bytes);
    for stream in [bytes, &headers] {
        let _ = ConnectRequest::decode(&mut { stream });
        let _ = ConnectResponse::decode(&mut { stream });
    }
    let _ = Capsule::decode(&mut { bytes });
});
