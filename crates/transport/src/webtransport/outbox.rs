//! Datagrams on their way to their connections, end to end in one buffer. Most are sealed straight from here.

use std::collections::VecDeque;
use std::ops::Range;

use slotmap::DefaultKey;

use super::http3::DATAGRAM_PREFIX;
use super::lean::Datagrams;

#[derive(Default)]
pub struct Outbox {
    datagrams: VecDeque<(DefaultKey, Range<usize>)>,
    bytes: Vec<u8>,
}

/// The next datagrams, for as long as they are for one connection.
pub struct Run<'a> {
    pub key: DefaultKey,
    outbox: &'a mut VecDeque<(DefaultKey, Range<usize>)>,
    bytes: &'a [u8],
}

impl Outbox {
    pub fn push(&mut self, key: DefaultKey, message: &[u8]) {
        if self.is_empty() {
            self.bytes.clear();
        }
        let start = self.bytes.len();
        self.bytes.push(DATAGRAM_PREFIX);
        self.bytes.extend_from_slice(message);
        self.datagrams.push_back((key, start..self.bytes.len()));
    }

    /// It is given again until it has been emptied.
    pub fn next_run(&mut self) -> Option<Run<'_>> {
        Some(Run { key: self.datagrams.front()?.0, outbox: &mut self.datagrams, bytes: &self.bytes })
    }

    /// That of each run.
    pub fn keys(&self) -> impl Iterator<Item = DefaultKey> {
        let mut last = None;
        self.datagrams.iter().map(|&(key, _)| key).filter(move |&key| last.replace(key) != Some(key))
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }
}

impl<'a> Datagrams for Run<'a> {
    type Datagram = &'a [u8];

    fn next_bytes(&self) -> Option<usize> {
        self.outbox.front().filter(|(key, _)| *key == self.key).map(|(_, span)| span.len())
    }

    fn pop(&mut self) -> Option<&'a [u8]> {
        self.outbox.pop_front_if(|(key, _)| *key == self.key).map(|(_, span)| &self.bytes[span])
    }
}
