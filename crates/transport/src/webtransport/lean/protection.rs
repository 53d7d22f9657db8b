//! Seals and opens packets: their numbers, key updates and the cipher's limits (RFC 9001, 5 and 6).

use std::time::{Duration, Instant};

use quinn_proto::TransportErrorCode as Code;

use super::keys::{HeaderKey, PacketKey, SAMPLE_OFFSET, Secret, TAG_BYTES};
use super::wire::{Violation, require};
use crate::port::ID_BYTES;
use crate::webtransport::prefetch::Region;

/// How many packets one key of AES-GCM may seal, and how many forgeries a connection may be offered (RFC 9001, 6.6).
const CONFIDENTIALITY_LIMIT: u64 = 1 << 23;
pub const INTEGRITY_LIMIT: u64 = 1 << 52;
/// So soon that every connection tries a key update, and a fault in that cannot hide for a day and a half.
pub const FIRST_UPDATE_AFTER: u64 = 200;
pub const UPDATE_AFTER: u64 = CONFIDENTIALITY_LIMIT / 2;
/// From here on only the reason for closing is sent, which takes at most 33 packets.
pub const CLOSE_AFTER: u64 = CONFIDENTIALITY_LIMIT - 64;

const FIXED_BIT: u8 = 0x40;
const RESERVED_BITS: u8 = 0x18;
const KEY_PHASE_BIT: u8 = 0x04;

/// The time for which one direction uses one key.
#[derive(Clone, Copy, Debug, Default)]
pub struct Phase {
    /// How many key updates came before it.
    pub generation: u64,
    pub first_number: u64,
}

impl Phase {
    /// Notes that packet `number` was protected by the key of `generation`.
    pub fn note(&mut self, generation: u64, number: u64) {
        if generation > self.generation || generation == self.generation && number < self.first_number {
            *self = Phase { generation, first_number: number };
        }
    }

    fn bit(self) -> u8 {
        (self.generation & 1) as u8 * KEY_PHASE_BIT
    }
}

/// How far a connection's keys have been used.
#[derive(Debug, Default)]
pub struct Usage {
    /// Above every number that has been sealed. Only sealing changes it, so no number is used twice.
    pub next_number: u64,
    pub ours: Phase,
    pub peers: Phase,
    pub forgeries: u64,
}

pub struct Secrets {
    pub ours: Secret,
    pub peers: Secret,
}

pub struct Protection {
    usage: Usage,
    sealing: Keys,
    opening: Keys,
    /// The peer's last key, for packets that were overtaken, and when it is discarded.
    previous: Option<(Box<PacketKey>, Instant)>,
    next: Box<Next>,
}

struct Keys {
    packet: PacketKey,
    header: HeaderKey,
}

struct Next {
    secrets: Secrets,
    /// Made ahead, so that a forged key phase takes no longer to refuse than any other forgery.
    opening: PacketKey,
}

impl Keys {
    /// With the secret of the generation after.
    fn of(first: Secret, phase: Phase) -> (Keys, Secret) {
        let secret = updated(first, phase.generation);
        (Keys { packet: PacketKey::new(secret), header: HeaderKey::new(first) }, secret.next())
    }
}

fn updated(first: Secret, times: u64) -> Secret {
    (0..times).fold(first, |secret, _| secret.next())
}

impl Protection {
    /// Goes on from `usage`, given the handshake's secrets.
    pub fn new(first: Secrets, mut usage: Usage, keep_previous_until: Instant) -> Protection {
        usage.ours.note(usage.peers.generation, usage.next_number);
        let ((sealing, ours), (opening, peers)) =
            (Keys::of(first.ours, usage.ours), Keys::of(first.peers, usage.peers));
        let previous =
            usage.peers.generation.checked_sub(1).map(|last| PacketKey::new(updated(first.peers, last)));
        let next = Box::new(Next { secrets: Secrets { ours, peers }, opening: PacketKey::new(peers) });
        Protection {
            usage,
            sealing,
            opening,
            previous: previous.map(|key| (key.into(), keep_previous_until)),
            next,
        }
    }

    pub fn keys_region(&self, for_sending: bool) -> Region {
        Region::of::<Keys>(if for_sending { &self.sealing } else { &self.opening })
    }

    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    /// How many packets the present key has sealed, or a few more.
    pub fn sealed(&self) -> u64 {
        self.usage.next_number - self.usage.ours.first_number
    }

    /// Writes the next packet's header into an empty buffer. The peer has acknowledged none from `unacked` on.
    pub fn begin(&mut self, packet: &mut Vec<u8>, peer_id: &[u8], unacked: u64) {
        let Usage { next_number, ours, peers, .. } = self.usage;
        let is_settled = ours.generation == peers.generation && unacked > ours.first_number;
        let life = if ours.generation == 0 { FIRST_UPDATE_AFTER } else { UPDATE_AFTER };
        if self.sealed() >= life && is_settled && self.previous.is_none() {
            self.update_ours();
        }
        let flags = FIXED_BIT | self.usage.ours.bit();
        let is_near = next_number - unacked < 1 << 14;
        packet.push(flags | if is_near { 1 } else { 3 });
        packet.extend_from_slice(peer_id);
        packet.extend_from_slice(&next_number.to_be_bytes()[if is_near { 6 } else { 4 }..]);
    }

    /// Finishes what [`Protection::begin`] began, padded to `least_bytes`, and gives its number.
    pub fn seal(&mut self, packet: &mut Vec<u8>, peer_id: &[u8], least_bytes: usize) -> u64 {
        assert!(self.sealed() < CONFIDENTIALITY_LIMIT, "a key has been used up");
        let (number, number_at) = (self.usage.next_number, 1 + peer_id.len());
        self.usage.next_number += 1;
        let least = least_bytes.saturating_sub(TAG_BYTES).max(number_at + SAMPLE_OFFSET);
        packet.resize(packet.len().max(least), 0);
        let header_bytes = number_at + usize::from(packet[0] & 3) + 1;
        self.sealing.packet.seal(number, packet, header_bytes);
        self.sealing.header.protect(packet, number_at);
        number
    }

    /// Gives the number and payload of a packet that is truly the peer's. After a key update, the old key is kept for `grace`.
    pub fn open<'a>(
        &mut self,
        now: Instant,
        packet: &'a mut [u8],
        expected: u64,
        grace: impl FnOnce() -> Duration,
    ) -> Result<Option<(u64, &'a [u8])>, Violation> {
        let Some((number, header_bytes)) = self.opening.header.unprotect(packet, 1 + ID_BYTES, expected)
        else {
            return Ok(None);
        };
        self.previous.take_if(|(_, until)| now >= *until);
        let (flags, phase) = (packet[0], self.usage.peers);
        let (key, generation) = match &self.previous {
            _ if flags & KEY_PHASE_BIT == phase.bit() => (&self.opening.packet, phase.generation),
            Some((key, _)) if number < phase.first_number => (&**key, phase.generation - 1),
            _ => (&self.next.opening, phase.generation + 1),
        };
        let Some(payload) = key.open(number, packet, header_bytes) else {
            self.usage.forgeries += 1;
            require(
                self.usage.forgeries < INTEGRITY_LIMIT,
                Code::AEAD_LIMIT_REACHED,
                "too many forged packets",
            )?;
            return Ok(None);
        };
        require(flags & RESERVED_BITS == 0, Code::PROTOCOL_VIOLATION, "a header's reserved bits are set")?;
        if generation > phase.generation {
            require(number >= expected, Code::KEY_UPDATE_ERROR, "a newer key on an older packet")?;
            let is_answered = self.usage.ours.generation > phase.generation || self.sealed() > 0;
            require(is_answered, Code::KEY_UPDATE_ERROR, "a key update before the last was answered")?;
            self.update_peers(now + grace());
        }
        self.usage.peers.note(generation, number);
        if generation > self.usage.ours.generation {
            self.update_ours();
        }
        Ok(Some((number, payload)))
    }

    #[cold]
    pub fn update_ours(&mut self) {
        let secret = &mut self.next.secrets.ours;
        (self.sealing.packet, *secret) = (PacketKey::new(*secret), secret.next());
        self.usage.ours.note(self.usage.ours.generation + 1, self.usage.next_number);
    }

    #[cold]
    fn update_peers(&mut self, keep_until: Instant) {
        let Next { secrets, opening } = &mut *self.next;
        secrets.peers = secrets.peers.next();
        let present = std::mem::replace(opening, PacketKey::new(secrets.peers));
        self.previous = Some((Box::new(std::mem::replace(&mut self.opening.packet, present)), keep_until));
    }
}
