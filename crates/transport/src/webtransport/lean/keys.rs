//! The keys of TLS_AES_128_GCM_SHA256, as QUIC derives and uses them (RFC 9001, 5).
//!
//! rustls has the same, but behind pointers that cannot be followed ahead of time, and a key that is not in the
//! cache doubles the cost of a packet.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey, quic};
use ring::hkdf;

pub const TAG_BYTES: usize = 16;
/// The sample for a header's mask starts this far after the start of the packet number.
pub const SAMPLE_OFFSET: usize = 4;

/// One direction's traffic secret.
#[derive(Clone, Copy)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    /// After a key update.
    pub fn next(self) -> Secret {
        Secret(self.expand(b"quic ku"))
    }

    /// TLS 1.3's HKDF-Expand-Label, with no context.
    fn expand<const N: usize>(self, label: &[u8]) -> [u8; N] {
        struct Length(usize);
        impl hkdf::KeyType for Length {
            fn len(&self) -> usize {
                self.0
            }
        }
        let info = [&[0, N as u8, 6 + label.len() as u8][..], b"tls13 ", label, &[0]];
        let (key, mut out) = (hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, &self.0), [0; N]);
        key.expand(&info, Length(N)).and_then(|bytes| bytes.fill(&mut out)).expect("it is one block at most");
        out
    }
}

pub struct PacketKey {
    iv: [u8; 12],
    key: LessSafeKey,
}

impl PacketKey {
    pub fn new(secret: Secret) -> PacketKey {
        let key = UnboundKey::new(&AES_128_GCM, &secret.expand::<16>(b"quic key")).expect("it has 128 bits");
        PacketKey { iv: secret.expand(b"quic iv"), key: LessSafeKey::new(key) }
    }

    /// Enciphers all that follows the header, and adds the tag.
    pub fn seal(&self, number: u64, packet: &mut Vec<u8>, header_bytes: usize) {
        let (header, payload) = packet.split_at_mut(header_bytes);
        let tag = self.key.seal_in_place_separate_tag(self.nonce(number), Aad::from(&*header), payload);
        packet.extend_from_slice(tag.expect("a packet is far shorter than the cipher allows").as_ref());
    }

    pub fn open<'a>(&self, number: u64, packet: &'a mut [u8], header_bytes: usize) -> Option<&'a [u8]> {
        let (header, rest) = packet.split_at_mut_checked(header_bytes)?;
        Some(self.key.open_in_place(self.nonce(number), Aad::from(&*header), rest).ok()?)
    }

    fn nonce(&self, number: u64) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(number.to_be_bytes()).for_each(|(byte, other)| *byte ^= other);
        Nonce::assume_unique_for_key(nonce)
    }
}

/// It stays the same through key updates.
pub struct HeaderKey(quic::HeaderProtectionKey);

impl HeaderKey {
    pub fn new(first_secret: Secret) -> HeaderKey {
        let key = quic::HeaderProtectionKey::new(&quic::AES_128, &first_secret.expand::<16>(b"quic hp"));
        HeaderKey(key.expect("it has 128 bits"))
    }

    pub fn protect(&self, packet: &mut [u8], number_at: usize) {
        let [flags, mask @ ..] = self.mask(packet, number_at).expect("it was padded to give a sample");
        let length = number_bytes(packet[0]);
        packet[number_at..][..length].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        packet[0] ^= flags & 0x1f;
    }

    /// Gives the packet's number and its header's length. Neither can be believed until the packet has opened.
    pub fn unprotect(&self, packet: &mut [u8], number_at: usize, expected: u64) -> Option<(u64, usize)> {
        let [flags, mask @ ..] = self.mask(packet, number_at)?;
        packet[0] ^= flags & 0x1f;
        let (length, mut low) = (number_bytes(packet[0]), 0);
        for (byte, mask) in packet[number_at..][..length].iter_mut().zip(mask) {
            *byte ^= mask;
            low = low << 8 | u64::from(*byte);
        }
        Some((nearest(expected, low, 1 << (8 * length)), number_at + length))
    }

    fn mask(&self, packet: &[u8], number_at: usize) -> Option<[u8; 5]> {
        self.0.new_mask(packet.get(number_at + SAMPLE_OFFSET..)?.get(..16)?).ok()
    }
}

fn number_bytes(flags: u8) -> usize {
    usize::from(flags & 3) + 1
}

/// The number nearest to `expected` that leaves `low` when divided by `window` (RFC 9000, A.3).
fn nearest(expected: u64, low: u64, window: u64) -> u64 {
    let near = expected & !(window - 1) | low;
    if near + window / 2 <= expected && near < (1 << 62) - window {
        near + window
    } else if near > expected + window / 2 && near >= window {
        near - window
    } else {
        near
    }
}
