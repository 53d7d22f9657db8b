//! One connection's datagrams that have not yet left. They wait here, where the oldest can still be dropped.

use std::collections::VecDeque;

use bytes::Bytes;

use super::lean::Datagrams;

#[derive(Default)]
pub struct Backlog {
    /// Apart from the rest, as there is seldom another, and the queue's memory is then left out of the cache.
    next: Option<Bytes>,
    rest: VecDeque<Bytes>,
    bytes: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.next.is_none()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, datagram: Bytes) {
        self.bytes += datagram.len();
        match self.next {
            None => self.next = Some(datagram),
            Some(_) => self.rest.push_back(datagram),
        }
    }

    /// Drops the oldest.
    pub fn trim_to(&mut self, bytes: usize) {
        while self.bytes > bytes {
            self.pop();
        }
    }

    /// Drops the oldest, except for the one that is next to leave. quinn keeps that one too, and players who ask for
    /// skipped ticks fare better so. See journal/own-data-path.md.
    pub fn trim_behind_next(&mut self, bytes: usize) {
        while self.bytes - self.next_bytes().unwrap_or(0) > bytes
            && let Some(dropped) = self.rest.pop_front()
        {
            self.bytes -= dropped.len();
        }
    }
}

impl Datagrams for Backlog {
    type Datagram = Bytes;

    fn next_bytes(&self) -> Option<usize> {
        self.next.as_ref().map(Bytes::len)
    }

    fn pop(&mut self) -> Option<Bytes> {
        std::mem::replace(&mut self.next, self.rest.pop_front())
            .inspect(|datagram| self.bytes -= datagram.len())
    }
}
