//! Where a connection's state is, so that it can be asked of memory before it is needed.
//!
//! Between two packets of one connection, a thousand others push it out of the cache, and waiting for it is
//! most of what a packet costs. Its four keys are the worst: each is in a box of rustls's, inside one of
//! quinn's, and neither says where. So the hooks that both have for other cryptography are used to look on as
//! keys are made. Nothing here changes a key, or reads through an address: a wrong one only wastes time.

use std::any::Any;
use std::cell::Cell;
use std::ptr;

use quinn_proto::crypto::{ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, Session};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectionId, Side, TransportError};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::cipher::{AeadKey, Iv};
use rustls::{SupportedCipherSuite, Tls13CipherSuite, quic};

const CACHE_LINE: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spot {
    address: usize,
    bytes: usize,
}

impl Spot {
    const NOWHERE: Spot = Spot { address: 0, bytes: 0 };

    pub fn of<T: ?Sized>(value: &T) -> Spot {
        Spot { address: ptr::from_ref(value).addr(), bytes: size_of_val(value) }
    }

    pub fn halves(self) -> [Spot; 2] {
        let bytes = self.bytes / 2;
        [Spot { bytes, ..self }, Spot { address: self.address + bytes, bytes: self.bytes - bytes }]
    }

    /// Starts to bring it into the cache, and does not wait.
    #[inline]
    pub fn warm(self) {
        for line in (self.address & !(CACHE_LINE - 1)..self.address + self.bytes).step_by(CACHE_LINE) {
            branches::prefetch_read_data::<u8, 1>(ptr::without_provenance(line));
        }
    }
}

/// In the order in which rustls makes their keys.
#[derive(Clone, Copy, Debug)]
pub enum Way {
    Out,
    In,
}

/// For each [`Way`], rustls's box and quinn's.
type PairSpots = [[Spot; 2]; 2];

/// Of the keys that a connection now uses.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeySpots {
    headers: PairSpots,
    packets: PairSpots,
}

thread_local! {
    /// The last two of each kind that rustls has made.
    static HEADER_KEYS: Cell<[Spot; 2]> = const { Cell::new([Spot::NOWHERE; 2]) };
    static PACKET_KEYS: Cell<[Spot; 2]> = const { Cell::new([Spot::NOWHERE; 2]) };
    /// From a session that has just changed keys, to the connection on whose behalf it did.
    static CHANGED: Cell<Option<KeySpots>> = const { Cell::new(None) };
}

impl KeySpots {
    /// Must follow each call on a connection that may have changed its keys.
    #[inline]
    pub fn update(&mut self) {
        *self = CHANGED.take().unwrap_or(*self);
    }

    #[inline]
    pub fn warm(&self, way: Way) {
        self.headers[way as usize].iter().chain(&self.packets[way as usize]).for_each(|spot| spot.warm());
    }
}

fn pair_spots<Key: ?Sized>([first, second]: [Spot; 2], pair: &KeyPair<Box<Key>>) -> PairSpots {
    [[first, Spot::of(&*pair.local)], [second, Spot::of(&*pair.remote)]]
}

/// The same suite, but it notes where its QUIC keys are. It is never freed.
pub fn with_noted_keys(suite: SupportedCipherSuite) -> SupportedCipherSuite {
    let suite = suite.tls13().expect("only TLS 1.3 is spoken");
    let quic = Box::leak(Box::new(Noted(suite.quic.expect("the suite is one for QUIC"))));
    let suite = Tls13CipherSuite { common: CipherSuiteCommon { ..suite.common }, quic: Some(quic), ..*suite };
    SupportedCipherSuite::Tls13(Box::leak(Box::new(suite)))
}

struct Noted(&'static dyn quic::Algorithm);

impl quic::Algorithm for Noted {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn quic::PacketKey> {
        let key = self.0.packet_key(key, iv);
        PACKET_KEYS.set([PACKET_KEYS.get()[1], Spot::of(&*key)]);
        key
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn quic::HeaderProtectionKey> {
        let key = self.0.header_protection_key(key);
        HEADER_KEYS.set([HEADER_KEYS.get()[1], Spot::of(&*key)]);
        key
    }

    fn aead_key_len(&self) -> usize {
        self.0.aead_key_len()
    }
}

/// A session that tells [`KeySpots::update`] of its keys.
pub struct Noting {
    session: Box<dyn Session>,
    headers: PairSpots,
    /// Packet keys are made a step before they are used.
    next_packets: PairSpots,
}

impl Noting {
    pub fn over(session: Box<dyn Session>) -> Box<dyn Session> {
        Box::new(Noting { session, headers: PairSpots::default(), next_packets: PairSpots::default() })
    }
}

impl Session for Noting {
    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        let keys = self.session.write_handshake(buffer)?;
        self.headers = pair_spots(HEADER_KEYS.take(), &keys.header);
        self.next_packets = pair_spots(PACKET_KEYS.take(), &keys.packet);
        Some(keys)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        let keys = self.session.next_1rtt_keys()?;
        let packets = std::mem::replace(&mut self.next_packets, pair_spots(PACKET_KEYS.take(), &keys));
        CHANGED.set(Some(KeySpots { headers: self.headers, packets }));
        Some(keys)
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.session.initial_keys(id, side)
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.session.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.session.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.session.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.session.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.session.read_handshake(bytes)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.session.transport_parameters()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.session.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        out: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.session.export_keying_material(out, label, context)
    }
}
