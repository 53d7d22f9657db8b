//! QUIC's variable-length integers (RFC 9000, 16), and what a peer can do wrong.

use quinn_proto::TransportErrorCode;

/// A breach of the protocol. It closes the connection with this code and reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Violation(pub TransportErrorCode, pub &'static str);

pub fn require(holds: bool, code: TransportErrorCode, otherwise: &'static str) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation(code, otherwise)) }
}

/// Each method gives nothing if the bytes end too soon.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, count: u64) -> Option<&'a [u8]> {
        self.0.split_off(..usize::try_from(count).ok()?)
    }

    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.take(N as u64)?.try_into().ok()
    }

    pub fn int(&mut self) -> Option<u64> {
        let (first, rest) = self.take(1 << (self.0.first()? >> 6))?.split_first()?;
        Some(rest.iter().fold(u64::from(first & 0x3f), |sum, &byte| sum << 8 | u64::from(byte)))
    }

    /// Bytes that follow their own length.
    pub fn sized(&mut self) -> Option<&'a [u8]> {
        let length = self.int()?;
        self.take(length)
    }

    pub fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }
}

#[inline]
pub fn put_ints<const N: usize>(out: &mut Vec<u8>, values: [u64; N]) {
    for value in values {
        match value {
            0..0x40 => out.push(value as u8),
            0x40..0x4000 => out.extend((value as u16 | 1 << 14).to_be_bytes()),
            0x4000..0x4000_0000 => out.extend((value as u32 | 2 << 30).to_be_bytes()),
            _ => out.extend((value | 3 << 62).to_be_bytes()),
        }
    }
}

/// Every frame that we send is some integers, its type first, and then some bytes.
pub fn encode<const N: usize>(ints: [u64; N], bytes: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    put_ints(&mut frame, ints);
    frame.extend_from_slice(bytes);
    frame
}
