//! Plays any bytes as a script against a link, as a peer that has the keys. It panics if the link breaks a rule.

use std::time::{Duration, Instant};

use quinn_proto::Side;

use super::control::MOST_RELIABLE;
use super::frame::Frame;
use super::paths::AMPLIFICATION;
use super::protection::FIRST_UPDATE_AFTER;
use super::twins::{parameters, path, sealed, twin};
use super::wire::Reader;
use super::{Link, State};
use crate::webtransport::backlog::Backlog;
use crate::webtransport::tuning::PACKET_BYTES;

/// Nobody is at this path's end, so it is never proven.
const THIRD_PARTY: u8 = 3;

struct Play {
    now: Instant,
    link: Link,
    peer: Link,
    /// Another copy of the peer's keys, which sees every packet.
    witness: Link,
    backlog: Backlog,
    next_number: u64,
    third_partys_credit: usize,
}

/// The first byte picks the side, and whether a key update is near. Each step is a byte for what happens and where, and some bytes with their length.
pub fn fuzz(script: &[u8]) {
    let (mut script, now) = (Reader(script), Instant::now());
    let Some([how]) = script.array() else { return };
    let side = if how & 1 == 0 { Side::Server } else { Side::Client };
    let next_number = if how & 2 == 0 { 0 } else { FIRST_UPDATE_AFTER - u64::from(how >> 4) };
    let [link, peer, witness] =
        [side, !side, !side].map(|side| twin(now, side, next_number, parameters(!side)));
    let mut play =
        Play { now, link, peer, witness, backlog: Backlog::default(), next_number, third_partys_credit: 0 };
    while let Some(([step], bytes)) = script.array().zip(script.sized()) {
        play.step(step & 7, step >> 3 & 3, bytes);
        play.check_all_it_sends(step & 0x20 == 0);
    }
}

impl Play {
    fn step(&mut self, kind: u8, from: u8, bytes: &[u8]) {
        let amount = usize::from(bytes.first().copied().unwrap_or(0));
        match kind {
            0 => self.deliver(from, bytes.to_vec()),
            1 => {
                self.now += Duration::from_millis(amount.pow(2) as u64 / 4);
                let _ = (self.link.on_timeout(self.now), self.peer.on_timeout(self.now));
            }
            2 => bytes
                .iter()
                .take(64)
                .for_each(|&size| self.backlog.push(vec![0; 1 + 5 * usize::from(size)].into())),
            3 if amount == 0 => self.link.close(self.now, 0, "enough"),
            3 => self.link.finish_session(&vec![0; amount]),
            4 => {
                let mut packet = Vec::new();
                while self.peer.transmit(self.now, &mut Backlog::default(), &mut packet).is_some() {
                    self.deliver(from, packet.clone());
                }
            }
            _ => {
                let packet = sealed(&mut self.peer, bytes);
                self.deliver(from, packet);
            }
        }
    }

    fn deliver(&mut self, from: u8, mut packet: Vec<u8>) {
        self.third_partys_credit += if from == THIRD_PARTY { AMPLIFICATION * packet.len() } else { 0 };
        let _ = self.link.receive(self.now, path(from), &mut packet, |_| {});
    }

    fn check_all_it_sends(&mut self, arrives: bool) {
        let mut packet = Vec::new();
        while let Some(transmit) = self.link.transmit(self.now, &mut self.backlog, &mut packet) {
            assert!(packet.len() <= PACKET_BYTES.into());
            if transmit.destination == path(THIRD_PARTY).remote {
                self.third_partys_credit =
                    self.third_partys_credit.checked_sub(packet.len()).expect("it amplifies");
            } else if arrives {
                let _ = self.peer.receive(self.now, path(0), &mut packet.clone(), |_| {});
            }
            self.check_form(&mut packet);
        }
        self.link.tell_id_changes(drop);
        self.backlog.trim_to(5_000);
        assert!(
            self.link.rare.control.reliable.len() <= 2 * MOST_RELIABLE && self.link.routed_ids().len() <= 4
        );
        assert!(
            self.link.timeout().is_some() || matches!(self.link.state, State::Drained),
            "it would be kept for ever"
        );
    }

    /// The witness can read a packet only while the script has left the length of ids alone.
    fn check_form(&mut self, packet: &mut [u8]) {
        // One that had never spoken would refuse a key update.
        sealed(&mut self.witness, &[]);
        let opened = self.witness.protection.open(self.now, packet, self.next_number, || Duration::ZERO);
        if let Some((number, mut payload)) = opened.expect("its header or key is wrong") {
            assert_eq!(number, self.next_number);
            while !payload.is_empty() {
                Frame::split_off(&mut payload).expect("it has sent a malformed frame");
            }
        }
        self.next_number += 1;
    }
}
