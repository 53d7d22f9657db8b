//! How much of our time and memory a peer may take (P11).

use std::time::{Duration, Instant};

use crate::Ending;

/// What one connection may send and leave unread. It grows with the players who share the connection.
#[derive(Debug)]
pub struct Allowance {
    /// None, until someone has shown a ticket.
    players: Option<u32>,
    second_ends: Instant,
    packets: u64,
    bytes: u64,
}

impl Allowance {
    /// A hundred times what a player needs: the gate's own, tighter limits say "slow down" long before.
    const PACKETS_PER_SECOND: u64 = 4_000;
    const BYTES_PER_SECOND: u64 = 2 << 20;
    const MORE_PACKETS_FOR_A_PLAYER: u64 = 1_000;
    const MORE_BYTES_FOR_A_PLAYER: u64 = 256 << 10;
    /// Three frames, so that what has waited is a tenth of a second old at most.
    const BACKLOG_FOR_A_PLAYER: usize = 3 * crate::MAX_DATAGRAM_BYTES;

    /// In all, before a ticket is shown: room for the hellos of a thousand players who share a connection.
    const STRANGERS_PACKETS: u64 = 2_000;
    const STRANGERS_BYTES: u64 = 1 << 20;

    pub fn new(now: Instant) -> Allowance {
        Allowance { players: None, second_ends: now, packets: 0, bytes: 0 }
    }

    /// Returns whether that is news.
    pub fn admit(&mut self, players: u32) -> bool {
        self.players.replace(players) != Some(players)
    }

    pub fn is_stranger(&self) -> bool {
        self.players.is_none()
    }

    pub fn players(&self) -> u32 {
        self.players.unwrap_or(0).max(1)
    }

    /// How many bytes may wait for a path that is full.
    pub fn backlog(&self) -> usize {
        self.players() as usize * Self::BACKLOG_FOR_A_PLAYER
    }

    /// All that a stranger has sent, any of which may still be in a buffer.
    pub fn strangers_bytes(&self) -> usize {
        if self.is_stranger() { self.bytes as usize } else { 0 }
    }

    /// Counts a packet that has come in.
    pub fn charge(&mut self, now: Instant, bytes: usize) -> Result<(), Ending> {
        if now >= self.second_ends && !self.is_stranger() {
            (self.second_ends, self.packets, self.bytes) = (now + Duration::from_secs(1), 0, 0);
        }
        self.packets += 1;
        self.bytes += bytes as u64;
        if self.is_stranger()
            && (self.packets > Self::STRANGERS_PACKETS || self.bytes > Self::STRANGERS_BYTES)
        {
            return Err(Ending::because("this connection sent far more than a ticket, and showed none"));
        }
        let others = u64::from(self.players() - 1);
        if self.packets > Self::PACKETS_PER_SECOND + others * Self::MORE_PACKETS_FOR_A_PLAYER
            || self.bytes > Self::BYTES_PER_SECOND + others * Self::MORE_BYTES_FOR_A_PLAYER
        {
            return Err(Ending::because("this connection sent far more than its players can need"));
        }
        Ok(())
    }
}

/// Shares out the loop's time. Whatever does not fit its slice waits for the next turn.
///
/// A slice grows with the rest of the turn. Fixed ones would leave a loop that is busy sending, and so
/// turns seldom, almost no time to read inputs or to let anyone back in.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub elsewhere: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Slice(Instant);

impl Turn {
    pub fn for_reading(self) -> Slice {
        Slice::of(self.elsewhere, 2, 10)
    }

    /// One for all that strangers cause in a turn, on both transports. A handshake costs as much as dozens of packets,
    /// and a crowd may want one each at the same moment.
    pub fn for_handshakes(self) -> Slice {
        Slice::of(self.elsewhere / 2, 1, 5)
    }

    /// In its place, when most strangers will not be let in, and players are waiting.
    pub fn for_outsiders(self) -> Slice {
        Slice::of(self.elsewhere / 16, 0, 1)
    }
}

impl Slice {
    fn of(span: Duration, least_ms: u64, most_ms: u64) -> Slice {
        Slice(Instant::now() + span.clamp(Duration::from_millis(least_ms), Duration::from_millis(most_ms)))
    }

    /// The time, if the slice has some left.
    pub fn now(self) -> Option<Instant> {
        Some(Instant::now()).filter(|&now| now < self.0)
    }
}
