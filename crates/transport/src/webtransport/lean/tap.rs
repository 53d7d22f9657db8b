//! Stands between quinn and TLS, and records what is needed to go on with a connection without quinn.
//!
//! quinn can seal a 1-RTT packet only with a key that it got from here, so no packet number escapes the record. Payloads
//! are only copied: nothing of ours reads a stranger's frames.

use std::any::Any;
use std::cell::Cell;
use std::sync::{Arc, Mutex};

use bytes::BytesMut;
use quinn_proto::crypto::{
    CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, Session,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectionId, Side, TransportError};

use super::fewer_acks::OfferSearch;
use super::keys::{self, Secret};
use super::parameters::Parameters;
use super::protection::{Secrets, Usage};
use super::received::Seen;

/// Room for the hellos of hundreds of players who share a connection. One that needs more before a ticket stays with quinn.
const MOST_UNREAD_BYTES: usize = 256 << 10;

thread_local! {
    /// The client's and the server's. rustls logs them within a call to a session, which takes them before it returns.
    static LOGGED: [Cell<Option<Secret>>; 2] = const { [Cell::new(None), Cell::new(None)] };
}

/// The only way in which rustls gives out a QUIC connection's secrets.
#[derive(Debug)]
pub struct SecretLog;

impl rustls::KeyLog for SecretLog {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        let labels = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];
        if let Some(side) = labels.iter().position(|it| *it == label) {
            LOGGED.with(|logged| logged[side].set(secret.try_into().ok().map(Secret)));
        }
    }
}

pub struct Record {
    pub parameters: Parameters,
    pub secrets: Option<Secrets>,
    pub usage: Usage,
    pub seen: Seen,
    pub offers_fewer_acks: bool,
    unread: Vec<Payload>,
    unread_bytes: usize,
}

pub struct Payload {
    /// Its packet's number if it is ours, and nothing if it is the peer's.
    pub sent_in: Option<u64>,
    pub bytes: Box<[u8]>,
}

/// One connection's record. It is empty once the connection has been taken over, or if it never can be.
#[derive(Clone)]
pub struct Tap(Arc<Mutex<Option<Record>>>);

impl Tap {
    pub fn around(tls: Box<dyn Session>, side: Side, ours: &TransportParameters) -> Box<dyn Session> {
        let (usage, seen) = Default::default();
        let record = Record {
            parameters: ours.into(),
            secrets: None,
            usage,
            seen,
            offers_fewer_acks: false,
            unread: Vec::new(),
            unread_bytes: 0,
        };
        Box::new(TappedSession {
            tls,
            side,
            tap: Tap(Arc::new(Mutex::new(Some(record)))),
            keys_made: 0,
            offer: OfferSearch::default(),
        })
    }

    pub fn of(quic: &quinn_proto::Connection) -> Tap {
        let tap = quic.crypto_session().handshake_data().and_then(|data| data.downcast().ok());
        *tap.expect("every session is tapped")
    }

    pub fn with<T>(&self, act: impl FnOnce(&mut Record) -> T) -> Option<T> {
        let mut record = self.0.lock().expect("only one thread uses it");
        let outcome = record.as_mut().map(act);
        record.take_if(|record| record.unread_bytes > MOST_UNREAD_BYTES);
        outcome
    }

    pub fn unread_bytes(&self) -> usize {
        self.with(|record| record.unread_bytes).unwrap_or(0)
    }

    /// In the order in which quinn sealed and opened them.
    pub fn take_unread(&self) -> Option<Vec<Payload>> {
        self.with(|record| {
            record.unread_bytes = 0;
            std::mem::take(&mut record.unread)
        })
    }

    /// Ends the recording.
    pub fn take(&self) -> Option<Record> {
        self.0.lock().ok()?.take()
    }
}

impl Record {
    fn keep(&mut self, sent_in: Option<u64>, payload: &[u8]) {
        self.unread_bytes += size_of::<Payload>() + payload.len();
        self.unread.push(Payload { sent_in, bytes: payload.into() });
    }
}

struct TappedKey {
    key: Box<dyn PacketKey>,
    generation: u64,
    tap: Tap,
}

impl PacketKey for TappedKey {
    fn encrypt(&self, number: u64, packet: &mut [u8], header_bytes: usize) {
        self.tap.with(|record| {
            record.usage.next_number = record.usage.next_number.max(number + 1);
            record.usage.ours.note(self.generation, number);
            record.keep(Some(number), &packet[header_bytes..packet.len() - self.tag_len()]);
        });
        self.key.encrypt(number, packet, header_bytes);
    }

    fn decrypt(&self, number: u64, header: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        let outcome = self.key.decrypt(number, header, payload);
        self.tap.with(|record| {
            if outcome.is_err() {
                record.usage.forgeries += 1;
            } else if record.seen.insert(number) {
                // quinn still drops a packet that has overtaken the handshake's last. A link may then acknowledge it, having
                // followed all its frames but the datagrams, which is allowed (RFC 9221, 5.2).
                record.usage.peers.note(self.generation, number);
                record.keep(None, payload);
            }
        });
        outcome
    }

    fn tag_len(&self) -> usize {
        self.key.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.key.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.key.integrity_limit()
    }
}

struct TappedSession {
    tls: Box<dyn Session>,
    side: Side,
    tap: Tap,
    /// The first pair is for the handshake, and the others are the generations of 1-RTT keys.
    keys_made: u64,
    offer: OfferSearch,
}

type PacketKeys = KeyPair<Box<dyn PacketKey>>;

impl TappedSession {
    fn tapped(&mut self, keys: PacketKeys) -> PacketKeys {
        self.keys_made += 1;
        let Some(generation) = self.keys_made.checked_sub(2) else { return keys };
        let is_ours =
            |record: &mut Record| record.secrets.as_ref().is_some_and(|it| agree(it.peers, &*keys.remote));
        if generation == 0 && self.tap.with(is_ours) != Some(true) {
            self.tap.take();
        }
        if self.tap.with(|_| ()).is_none() {
            return keys;
        }
        let tapped = |key| Box::new(TappedKey { key, generation, tap: self.tap.clone() });
        KeyPair { local: tapped(keys.local), remote: tapped(keys.remote) }
    }
}

/// Whether we make the same key of `secret` as TLS has. With any other cipher than ours we do not.
fn agree(secret: Secret, key: &dyn PacketKey) -> bool {
    const NO_PACKETS_NUMBER: u64 = u64::MAX;
    let mut sealed = Vec::new();
    keys::PacketKey::new(secret).seal(NO_PACKETS_NUMBER, &mut sealed, 0);
    key.decrypt(NO_PACKETS_NUMBER, &[], &mut sealed[..].into()).is_ok()
}

impl Session for TappedSession {
    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        if self.side.is_server() && self.offer.finds_in(bytes) {
            self.tap.with(|record| record.offers_fewer_acks = true);
        }
        let outcome = self.tls.read_handshake(bytes);
        if let [Some(client), Some(server)] = LOGGED.with(|logged| logged.each_ref().map(Cell::take)) {
            let (ours, peers) = if self.side.is_client() { (client, server) } else { (server, client) };
            self.tap.with(|record| record.secrets = Some(Secrets { ours, peers }));
        }
        outcome
    }

    fn write_handshake(&mut self, bytes: &mut Vec<u8>) -> Option<Keys> {
        self.tls.write_handshake(bytes).map(|keys| Keys { packet: self.tapped(keys.packet), ..keys })
    }

    fn next_1rtt_keys(&mut self) -> Option<PacketKeys> {
        self.tls.next_1rtt_keys().map(|keys| self.tapped(keys))
    }

    /// quinn leaves the meaning of this to the session, and gives no other way to it.
    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        Some(Box::new(self.tap.clone()))
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.tls.initial_keys(id, side)
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.tls.peer_identity()
    }

    /// 0-RTT packets share their numbers with 1-RTT packets, and would escape the record.
    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.tls.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.tls.transport_parameters()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.tls.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        out: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.tls.export_keying_material(out, label, context)
    }
}
