//! Datagrams on their way to their connections.

use std::collections::VecDeque;

use bytes::{BufMut, Bytes, BytesMut};
use slotmap::DefaultKey;

use super::http3::DATAGRAM_PREFIX;

#[derive(Default)]
pub struct Outbox(VecDeque<(DefaultKey, Bytes)>);

impl Outbox {
    pub fn push(&mut self, key: DefaultKey, message: &[u8]) {
        let mut datagram = BytesMut::with_capacity(1 + message.len());
        datagram.put_u8(DATAGRAM_PREFIX);
        datagram.put_slice(message);
        self.0.push_back((key, datagram.freeze()));
    }

    pub fn pop(&mut self) -> Option<(DefaultKey, Bytes)> {
        self.0.pop_front()
    }

    pub fn keys(&self) -> impl Iterator<Item = DefaultKey> {
        self.0.iter().map(|&(key, _)| key)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
