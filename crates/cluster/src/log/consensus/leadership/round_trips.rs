//! Times the round trip to each other replica, on the messages that pass anyway, and by this replica's clock alone.
//!
//! A trip takes in the queues of both lines and the waits of both loops, and no disk.

use std::time::Duration;

use quayside_wire::Time;

use crate::address::ReplicaId;
use crate::message::{Echo, Timestamps};
use crate::timeouts::RAFT_HEARTBEAT_EVERY;

/// A follower answers each heartbeat, so a leader whose last message from it is older than this is not hearing it.
const USUALLY_HELD: Duration = RAFT_HEARTBEAT_EVERY.saturating_mul(2);
/// Three statuses. A replica that has been silent for longer shows nothing about the network.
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

    /// Its new incarnation has another clock.
    pub fn forget(&mut self, other: ReplicaId) {
        self.0[other.index()] = None;
    }

    /// If even this is long, the delay is at this replica's own end, or everywhere.
    pub fn quickest(&self, now: Time) -> Option<Duration> {
        self.trips(now).map(|(_, trip)| trip).min()
    }

    /// How much further off the leader is than it need be, by its last message. Nothing, unless some other replica
    /// is much nearer: where all lines are long, or ours is, a new leader is no cure.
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
