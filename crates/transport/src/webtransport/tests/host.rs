//! What a hub does for one connection, without sockets or clocks.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use quinn_proto::{DatagramEvent, Endpoint, ServerConfig};

use crate::Event;
use crate::port::{OwnIds, Share, destination_id};
use crate::webtransport::connection::{Connection, Inbound};
use crate::webtransport::http3::Http3;
use crate::webtransport::lean::Path;

pub struct Host {
    pub endpoint: Endpoint,
    pub connection: Option<Connection>,
    ids: OwnIds,
}

impl Host {
    pub fn new(server: Option<ServerConfig>) -> Host {
        let ids = OwnIds::new(Share::WHOLE);
        Host {
            endpoint: Endpoint::new(ids.endpoint_config().into(), server.map(Arc::new), false, None),
            connection: None,
            ids,
        }
    }

    pub fn deliver(&mut self, now: Instant, from: SocketAddr, packet: &[u8], tell: impl FnMut(Event<'_>)) {
        let link = self.connection.as_mut().and_then(Connection::link);
        let is_links = link.zip(destination_id(packet)).is_some_and(|(link, id)| {
            link.tell_id_changes(drop);
            link.routed_ids().contains(&id)
        });
        let mut copy = packet.to_vec();
        let inbound = if is_links {
            Inbound::Lean(Path { remote: from, local: None }, &mut copy)
        } else {
            match self.endpoint.handle(now, from, None, None, packet.into(), &mut Vec::new()) {
                Some(DatagramEvent::ConnectionEvent(_, event)) => Inbound::Quinn {
                    event,
                    bytes: packet.len(),
                    tail: packet.last_chunk().copied().unwrap_or_default(),
                },
                Some(DatagramEvent::NewConnection(incoming)) if self.connection.is_none() => {
                    let (handle, quic) = self.endpoint.accept(incoming, now, &mut Vec::new(), None).unwrap();
                    self.connection = Some(Connection::new(now, handle, quic, Http3::answering()));
                    return;
                }
                _ => return,
            }
        };
        self.connection.as_mut().unwrap().on_packet(now, now, inbound, tell);
    }

    /// Admits its connection, and takes it over if that can be done now.
    pub fn take_over(&mut self, now: Instant) {
        let Some(connection) = &mut self.connection else { return };
        connection.admit(1);
        connection.take_over(now, &self.ids);
    }
}
