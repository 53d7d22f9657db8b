//! A peer's change of address (RFC 9000, 8.2 and 9).
//!
//! Packets follow the peer at once. But until the new address has answered a challenge, it is sent at most three times
//! what has come from it, so that nobody can aim a player's frames at a third party.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use quinn_proto::ConnectionId;

use super::frame::{PATH_CHALLENGE, PATH_RESPONSE};
use super::keys::TAG_BYTES;
use super::wire::encode;
use crate::port::random;

pub const AMPLIFICATION: usize = 3;
/// A path must show that it carries packets of this size.
const FULL_PROBE_BYTES: usize = 1_200;
/// With the longest header. Three times the shortest packet is more.
const SMALL_PROBE_BYTES: usize = 1 + 20 + 4 + 9 + TAG_BYTES;
/// The oldest gives way, as a peer repeats a challenge that is not answered.
const MOST_PROBES: usize = 4;
/// Three probe timeouts on a path of which nothing is known.
const LEAST_TRIAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    pub remote: SocketAddr,
    /// Which of this computer's addresses the peer has called.
    pub local: Option<IpAddr>,
}

/// A packet with one challenge or response, padded to `bytes`.
pub struct Probe {
    pub path: Path,
    pub peer_id: ConnectionId,
    pub frame: Vec<u8>,
    pub bytes: usize,
}

#[derive(Default)]
pub struct Paths {
    trial: Option<Trial>,
    probes: VecDeque<Probe>,
}

/// The validation of the path that is in use.
struct Trial {
    /// The last one that was valid.
    fallback: Path,
    /// How many bytes may be sent. None once the address has answered, and only the path's packet size is in doubt.
    credit: Option<usize>,
    /// With whether each was of full size. They are few, as each waits twice as long as the last.
    challenges: Vec<([u8; 8], bool)>,
    /// None while a challenge is owed.
    repeat_at: Option<Instant>,
    until: Instant,
}

impl Paths {
    pub fn is_busy(&self) -> bool {
        self.trial.is_some() || !self.probes.is_empty()
    }

    /// How long a packet on the path in use may be. Enough is kept back for a challenge.
    pub fn room(&self) -> usize {
        let credit = self.trial.as_ref().and_then(|trial| trial.credit);
        credit.map_or(usize::MAX, |credit| credit.saturating_sub(SMALL_PROBE_BYTES))
    }

    pub fn earn(&mut self, bytes: usize) {
        self.credit().into_iter().for_each(|credit| *credit += bytes);
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit().into_iter().for_each(|credit| *credit -= bytes);
    }

    fn credit(&mut self) -> Option<&mut usize> {
        self.trial.as_mut()?.credit.as_mut()
    }

    /// The peer has left `old`, where it was called `old_id`, for `new`.
    pub fn on_moved(&mut self, now: Instant, old: Path, old_id: ConnectionId, new: Path, patience: Duration) {
        let fallback = self.trial.take().map_or(old, |trial| trial.fallback);
        if new.remote == fallback.remote {
            return;
        }
        // If someone has only forwarded a copy, the peer's answer to this brings the connection back (RFC 9000, 9.3.3).
        if old == fallback {
            let frame = encode([PATH_CHALLENGE], &random::<8>());
            self.push(Probe { path: old, peer_id: old_id, frame, bytes: SMALL_PROBE_BYTES });
        }
        let until = now + LEAST_TRIAL.max(3 * patience);
        self.trial =
            Some(Trial { fallback, credit: Some(0), challenges: Vec::new(), repeat_at: None, until });
    }

    /// Answers on the path that it came by, out of the `credit` that its packet has earned. That holds on a proven path too, or
    /// short challenges would draw forty times their bytes past the window. One of full size is answered in full.
    pub fn on_challenge(&mut self, data: [u8; 8], path: Path, peer_id: ConnectionId, credit: &mut usize) {
        let bytes = FULL_PROBE_BYTES.min(*credit);
        if bytes >= SMALL_PROBE_BYTES {
            *credit -= bytes;
            self.push(Probe { path, peer_id, frame: encode([PATH_RESPONSE], &data), bytes });
        }
    }

    /// If this is the first proof of a new address, gives the path that the peer had before.
    pub fn on_response(&mut self, now: Instant, data: [u8; 8]) -> Option<Path> {
        let trial = self.trial.as_mut()?;
        let &(_, was_full) = trial.challenges.iter().find(|sent| sent.0 == data)?;
        let left = trial.credit.take().map(|_| trial.fallback);
        (trial.challenges, trial.repeat_at, trial.until) =
            (Vec::new(), None, trial.until.max(now + LEAST_TRIAL));
        self.trial.take_if(|_| was_full);
        left
    }

    /// `path` and `peer_id` are those in use.
    pub fn next_probe(
        &mut self,
        now: Instant,
        path: Path,
        peer_id: ConnectionId,
        patience: Duration,
    ) -> Option<Probe> {
        self.probes.pop_front().or_else(|| {
            let trial = self.trial.as_mut().filter(|trial| trial.repeat_at.is_none())?;
            let affords = |bytes: &usize| trial.credit.is_none_or(|credit| credit >= *bytes);
            let (bytes, data) = ([FULL_PROBE_BYTES, SMALL_PROBE_BYTES].into_iter().find(affords)?, random());
            trial.repeat_at = Some(now + patience * (1 << trial.challenges.len().min(16)));
            trial.challenges.push((data, bytes == FULL_PROBE_BYTES));
            self.spend(bytes);
            Some(Probe { path, peer_id, frame: encode([PATH_CHALLENGE], &data), bytes })
        })
    }

    pub fn timeout(&self) -> Option<Instant> {
        self.trial.as_ref().map(|trial| trial.repeat_at.map_or(trial.until, |at| at.min(trial.until)))
    }

    /// If the path in use has failed, gives the one to go back to.
    pub fn on_timeout(&mut self, now: Instant) -> Option<Path> {
        self.trial.as_mut()?.repeat_at.take_if(|at| now >= *at);
        self.trial.take_if(|trial| now >= trial.until).map(|trial| trial.fallback)
    }

    fn push(&mut self, probe: Probe) {
        if self.probes.len() == MOST_PROBES {
            self.probes.pop_front();
        }
        self.probes.push_back(probe);
    }
}
