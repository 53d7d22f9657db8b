//! What waits to be sent to one peer.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::frame::Channel;

/// Frames are gathered into batches of about this size, and a batch is one write.
const BATCH: usize = 256 << 10;

#[derive(Debug)]
pub struct Backlog {
    batches: VecDeque<(Instant, Vec<u8>)>,
    bytes: usize,
    max_bytes: usize,
    /// By this age the asker has asked again, so sending it would only delay what is fresh.
    max_age: Duration,
}

impl Backlog {
    pub fn new(channel: Channel) -> Backlog {
        let (max_bytes, max_age) = match channel {
            Channel::Prompt => (8 << 20, Duration::from_millis(300)),
            Channel::Bulk => (32 << 20, Duration::from_secs(2)),
        };
        Backlog { batches: VecDeque::new(), bytes: 0, max_bytes, max_age }
    }

    /// Frames that are pushed with the same `now` go out together. The oldest make room. A large frame is
    /// taken, not copied.
    pub fn push(&mut self, now: Instant, frame: &mut Vec<u8>) {
        while self.bytes + frame.len() > self.max_bytes && self.pop().is_some() {}
        self.bytes += frame.len();
        match self.batches.back_mut() {
            Some((since, batch)) if *since == now && batch.len() + frame.len() <= BATCH => {
                batch.extend_from_slice(frame);
            }
            _ if frame.len() > BATCH => self.batches.push_back((now, std::mem::take(frame))),
            _ => self.batches.push_back((now, frame.clone())),
        }
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let (_, batch) = self.batches.pop_front()?;
        self.bytes -= batch.len();
        Some(batch)
    }

    pub fn drop_stale(&mut self, now: Instant) {
        while self.batches.front().is_some_and(|&(since, _)| now - since > self.max_age) {
            self.pop();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }
}
