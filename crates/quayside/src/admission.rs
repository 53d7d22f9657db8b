//! All that a client needs in order to join: a ticket, the gates' addresses, and how to trust them.

use std::net::SocketAddr;

use quayside_host::Config;
use quayside_host::keys::certificate;
use quayside_wire::Time;
use serde::Serialize;

/// The part of an admission that is the same for everyone.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct WayIn {
    gates: Vec<String>,
    /// Hashes to pin. There are none if the gates have a real certificate.
    certificates: Vec<String>,
    /// A browser can pin a certificate only for WebTransport. Gates take `ws://` from their own computer.
    plain_web_socket: bool,
}

/// As the TypeScript client takes it.
#[derive(Serialize)]
pub struct Admission<'a> {
    ticket: String,
    #[serde(flatten)]
    way_in: &'a WayIn,
}

impl WayIn {
    /// For tickets that expire by `until`.
    pub fn of(config: &Config, until: Time) -> anyhow::Result<WayIn> {
        let certificates = certificate::pins(config, until)?.iter().map(ToString::to_string).collect();
        let gates = Vec::from_iter(config.gates().map(|(_, address)| address.to_owned()));
        let is_local = |gate: SocketAddr| gate.ip().is_loopback() || gate.ip().is_unspecified();
        let plain_web_socket = gates.iter().all(|gate| gate.parse().is_ok_and(is_local));
        Ok(WayIn { gates, certificates, plain_web_socket })
    }

    pub fn admit(&self, ticket: String) -> Admission<'_> {
        Admission { ticket, way_in: self }
    }
}
