//! Measures the round trip to each other replica. It uses timestamps on the messages that pass anyway, and needs no
//! agreement between clocks.
//!
//! A round trip includes the network's queues and the time that messages wait to be handled, but no write to a disk.

use std::time::Duration;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{Echo, Timestamps};
use quayside_cluster::timeouts::RAFT_HEARTBEAT_EVERY;
use quayside_wire::Time;

/// The usual age of the last message that a leader has had from a follower, which answers each heartbeat. If it is
/// older, the follower's messages are slow to reach the leader.
const USUALLY_HELD: Duration = RAFT_HEARTBEAT_EVERY.saturating_mul(2);
/// A round trip counts for this long, which is the time of three statuses. An older one says nothing about the
/// network now.
const RECENT: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug)]
struct LastMessage {
    at: Time,
    timestamps: Timestamps,
}

impl LastMessage {
    fn round_trip(self) -> Option<Duration> {
        self.timestamps.echo.map(|echo| self.at.since(echo.sent + echo.held))
    }
}

/// By replica: the latest message of its present incarnation.
#[derive(Debug)]
pub struct RoundTrips(Vec<Option<LastMessage>>);

impl RoundTrips {
    pub fn new(replicas: u8) -> RoundTrips {
        RoundTrips(vec![None; replicas.into()])
    }

    pub fn timestamps(&self, now: Time, to: ReplicaId) -> Timestamps {
        let echo = |heard: LastMessage| Echo { sent: heard.timestamps.sent, held: now.since(heard.at) };
        Timestamps { sent: now, echo: self.0[to.index()].map(echo) }
    }

    pub fn hear(&mut self, now: Time, from: ReplicaId, timestamps: Timestamps) {
        let last = &mut self.0[from.index()];
        if last.is_none_or(|last| last.timestamps.sent < timestamps.sent) {
            *last = Some(LastMessage { at: now, timestamps });
        }
    }

    /// For a replica that has restarted, whose new timestamps cannot be compared with its old ones.
    pub fn forget(&mut self, other: ReplicaId) {
        self.0[other.index()] = None;
    }

    pub fn to(&self, now: Time, other: ReplicaId) -> Option<Duration> {
        self.trips(now).find(|&(it, _)| it == other.index()).map(|(_, trip)| trip)
    }

    /// The shortest recent round trip. If even this is long, the delay is at this replica's own end, or everywhere.
    pub fn quickest(&self, now: Time) -> Option<Duration> {
        self.trips(now).map(|(_, trip)| trip).min()
    }

    /// By how much the round trip to the leader exceeds twice that to the nearest other replica. So it is zero if all
    /// round trips are long, when a new leader would not help.
    pub fn leader_trails_by(&self, now: Time, leader: ReplicaId) -> Duration {
        let trails = || {
            let heard = self.0[leader.index()]?;
            let unheard = heard.timestamps.echo?.held.saturating_sub(USUALLY_HELD);
            let others = self.trips(now).filter(|&(other, _)| other != leader.index());
            let nearest = others.map(|(_, trip)| trip).min()?;
            (heard.round_trip()? + unheard).checked_sub(nearest * 2)
        };
        trails().unwrap_or_default()
    }

    fn trips(&self, now: Time) -> impl Iterator<Item = (usize, Duration)> {
        self.0.iter().enumerate().filter_map(move |(other, heard)| {
            Some((other, heard.filter(|heard| now.since(heard.at) < RECENT)?.round_trip()?))
        })
    }
}
