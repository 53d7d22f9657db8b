//! The takeover, and life after it, against quinn on a line that loses, doubles and reorders from the first packet on.

use std::collections::{BTreeMap, BTreeSet};

use quinn_proto::ClientConfig;
use rustls::crypto::ring::cipher_suite::*;

use super::super::Tap;
use super::super::keys::HeaderKey;
use super::*;
use crate::port::ID_BYTES;
use crate::webtransport::connection::Connection;
use crate::webtransport::http3::Http3;
use crate::webtransport::quinn::short_packet;
use crate::webtransport::tests::host::Host;
use crate::webtransport::tuning;
use crate::{Event, Identity, Trust};

const GATE: usize = 0;
const PLAYER: usize = 1;

struct End {
    host: Host,
    address: SocketAddr,
    takes_over_from_ms: u64,
    heard: BTreeSet<u64>,
    ending: Option<Ending>,
    /// The numbers of its 1-RTT packets, as read off the line.
    numbers: Vec<u64>,
    unread: Vec<bytes::BytesMut>,
}

struct Line {
    ends: [End; 2],
    tap: Tap,
    header_keys: Option<[HeaderKey; 2]>,
    start: Instant,
    ms: u64,
    random: fastrand::Rng,
    loss: f64,
    /// By when they arrive: from where, to where, and what.
    packets: BTreeMap<u64, Vec<(SocketAddr, SocketAddr, Vec<u8>)>>,
}

impl Line {
    fn new(seed: u64, loss: f64, takes_over_from_ms: [u64; 2]) -> Line {
        let identity = Identity::self_signed();
        let config = tuning::client(&Trust::Pinned(vec![identity.hash()])).unwrap();
        Line {
            random: fastrand::Rng::with_seed(seed),
            loss,
            ..Line::dialled(&identity, config, takes_over_from_ms)
        }
    }

    fn dialled(identity: &Identity, config: ClientConfig, takes_over_from_ms: [u64; 2]) -> Line {
        let start = Instant::now();
        let mut ends = [GATE, PLAYER].map(|nth| End {
            host: Host::new((nth == GATE).then(|| tuning::server(identity))),
            address: path(2 * nth as u8).remote,
            takes_over_from_ms: takes_over_from_ms[nth],
            heard: BTreeSet::new(),
            ending: None,
            numbers: Vec::new(),
            unread: Vec::new(),
        });
        let (gate, player) = (ends[GATE].address, &mut ends[PLAYER].host);
        let (handle, quic) = player.endpoint.connect(start, config, gate, "gate").unwrap();
        let tap = Tap::of(&quic);
        player.connection = Some(Connection::new(start, handle, quic, Http3::asking(&gate.into()).unwrap()));
        Line {
            ends,
            tap,
            header_keys: None,
            start,
            ms: 0,
            random: fastrand::Rng::with_seed(0),
            loss: 0.0,
            packets: BTreeMap::new(),
        }
    }

    fn connection(&mut self, nth: usize) -> &mut Connection {
        self.ends[nth].host.connection.as_mut().unwrap()
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.ms)
    }

    /// Each end sends the time every 10 ms.
    fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.ms += 1;
            let now = self.now();
            for (from, to, packet) in self.packets.remove(&self.ms).unwrap_or_default() {
                let Some(end) = self.ends.iter_mut().find(|end| end.address == to) else { continue };
                end.host.deliver(now, from, &packet, |event| match event {
                    Event::Message(time, _) => {
                        assert!(end.heard.insert(u64::from_le_bytes(time.try_into().unwrap())), "twice")
                    }
                    Event::Closed(ending) => end.ending = Some(ending),
                    Event::Opened => {}
                });
            }
            if self.header_keys.is_none() {
                let secrets = self.tap.with(|record| record.secrets.as_ref().map(|it| [it.peers, it.ours]));
                self.header_keys = secrets.flatten().map(|both| both.map(HeaderKey::new));
            }
            [GATE, PLAYER].into_iter().for_each(|nth| self.speak(nth));
        }
    }

    fn speak(&mut self, nth: usize) {
        let (now, end) = (self.now(), &mut self.ends[nth]);
        let Some(connection) = &mut end.host.connection else { return };
        if self.ms.is_multiple_of(10) {
            connection.send([&[0], &self.ms.to_le_bytes()[..]].concat().into());
        }
        connection.on_timeout(now, |event| panic!("{event:?}"));
        connection.confer(&mut end.host.endpoint);
        let mut packet = Vec::new();
        while let Some(transmit) = connection.transmit(now, &mut packet) {
            let copies = usize::from(self.random.f64() >= self.loss) + usize::from(self.random.f64() < 0.1);
            for _ in 0..copies {
                let arrives = self.packets.entry(self.ms + self.random.u64(20..60)).or_default();
                arrives.push((end.address, transmit.destination, packet.clone()));
            }
            end.unread.extend(short_packet(&mut std::mem::take(&mut packet)).map(|it| (&*it).into()));
        }
        if let Some(keys) = &self.header_keys {
            for mut packet in end.unread.drain(..) {
                let expected = end.numbers.last().map_or(0, |last| last + 1);
                end.numbers.push(keys[nth].unprotect(&mut packet, 1 + ID_BYTES, expected).unwrap().0);
            }
        }
        if self.ms >= end.takes_over_from_ms {
            end.host.take_over(now);
        }
    }

    #[track_caller]
    fn assert_sound(&mut self, story: &str) {
        self.loss = 0.0;
        self.run(3_000);
        for end in &self.ends {
            assert_eq!(end.ending, None, "{story}");
            assert_eq!(end.heard.range(self.ms - 600..self.ms - 100).count(), 50, "{story}");
            assert!(end.numbers.is_sorted_by(|a, b| a < b), "{story}: {:?}", end.numbers);
        }
    }
}

/// quinn makes its first key update within 1,000 packets, so that comes before, during or after the takeover.
#[test]
fn whenever_it_is_taken_over_no_packet_number_is_used_twice_and_no_message_is_heard_twice() {
    for seed in 0..300 {
        let from_ms = if seed % 2 == 0 { seed } else { 20 * seed };
        let from_ms = [[from_ms, u64::MAX], [u64::MAX, from_ms], [from_ms; 2]][seed as usize % 3];
        let mut line = Line::new(seed, 0.15, from_ms);
        line.run(9_000);
        line.assert_sound(&format!("seed {seed}"));
        for nth in [GATE, PLAYER] {
            assert!(line.ends[nth].numbers.len() > 300, "seed {seed}");
            assert_eq!(line.connection(nth).is_lean(), from_ms[nth] < u64::MAX, "seed {seed}");
        }
    }
}

#[test]
fn quinn_follows_our_key_updates() {
    let mut line = Line::new(1, 0.1, [0, u64::MAX]);
    line.run(12_000);
    for generation in 1..20 {
        let protection = &mut line.connection(GATE).link().unwrap().protection;
        assert_eq!(protection.usage().peers.generation, generation);
        protection.update_ours();
        line.run(3_000);
    }
    line.assert_sound("after 20 updates");
}

#[test]
fn a_player_may_move_before_during_or_after_the_takeover() {
    for seed in 0..60 {
        let mut line = Line::new(seed, 0.0, [900 + 5 * seed, u64::MAX]);
        for at in [3, 4, 6] {
            line.run(1_000);
            (line.loss, line.ends[PLAYER].address) = (0.1, path(at + seed as u8 % 2).remote);
        }
        line.assert_sound(&format!("seed {seed}"));
        assert_eq!(
            line.connection(GATE).link().unwrap().rare.paths.room(),
            usize::MAX,
            "the address is proven"
        );
    }
}

#[test]
fn either_ends_reason_for_closing_arrives_through_loss() {
    for seed in 0..60 {
        let mut line = Line::new(seed, 0.0, [[0, u64::MAX], [u64::MAX, 0], [0, 0]][seed as usize % 3]);
        line.run(1_000);
        let (now, closer) = (line.now(), seed as usize % 2);
        line.connection(closer).close(now, Ending::because("enough"));
        line.loss = 0.1;
        line.run(5_000);
        assert_eq!(line.ends[1 - closer].ending, Some(Ending::because("enough")), "seed {seed}");
        assert!(line.connection(GATE).is_gone() && line.connection(PLAYER).is_gone(), "seed {seed}");
    }
}

#[test]
fn a_player_with_another_cipher_stays_with_quinn() {
    for suite in [TLS13_CHACHA20_POLY1305_SHA256, TLS13_AES_256_GCM_SHA384] {
        let identity = Identity::self_signed();
        let provider = rustls::crypto::CryptoProvider {
            cipher_suites: vec![suite, TLS13_AES_128_GCM_SHA256],
            ..(*crate::tls::crypto()).clone()
        };
        let tls = Trust::Pinned(vec![identity.hash()]).client_config_with(provider.into(), b"h3").unwrap();
        let config = tuning::client_with(tls);
        let mut line = Line::dialled(&identity, config, [0, 0]);
        line.assert_sound(&format!("{suite:?}"));
        assert!(!line.connection(GATE).is_lean());
        assert_eq!(line.connection(GATE).standing().bytes, 0, "nothing is recorded");
    }
}

#[test]
fn what_was_read_through_quinn_is_not_read_again() {
    let mut line = Line::new(1, 0.0, [0, 0]);
    line.run(1_000);
    for nth in [GATE, PLAYER] {
        assert_eq!(
            line.connection(nth).link().unwrap().rare.control.streams.read_session(),
            (Vec::new(), false)
        );
    }
}

#[test]
fn a_connection_with_too_long_a_record_or_too_many_key_updates_stays_with_quinn() {
    for (from_ms, key_updates, is_lean) in [(500, 0, true), (500, 65, false), (60_000, 0, false)] {
        let mut line = Line::new(1, 0.0, [0, from_ms]);
        line.run(from_ms - 1);
        line.tap.with(|record| record.usage.peers.generation += key_updates);
        line.assert_sound("a late takeover");
        assert_eq!(line.connection(PLAYER).is_lean(), is_lean);
        assert!(line.tap.take().is_none(), "it is still recorded");
    }
}
