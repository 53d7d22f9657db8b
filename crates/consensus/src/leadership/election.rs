//! When a replica campaigns to be leader.
//!
//! The `raft` crate's own election timers are never run: they count calls and not time, and draw from a random
//! generator that the simulator cannot seed. Instead replicas campaign in an agreed order, which also avoids split
//! votes. Only one that keeps failing adds some jitter, which it draws from its nonce.

use std::ops::RangeInclusive;
use std::time::Duration;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::Fitness;
use quayside_cluster::timeouts::{FIRST_CAMPAIGNS_AFTER, LEASE, RAFT_HEARTBEAT_EVERY};
use quayside_cluster::{Event, Outbox};
use quayside_wire::Time;
use quayside_world::Tick;

use super::eviction::Silence;
use super::recent_elections::RecentElections;
use super::transfer::LeaderTerm;
use super::verdicts::Marked;
use crate::Consensus;
use crate::Job;

/// Each replica campaigns this much later than the one before it in the order.
const STAGGER: Duration = Duration::from_millis(15);
/// The same in a group that has never had a leader, whose replicas finish starting further apart than [`STAGGER`].
const FIRST_ELECTION_STAGGER: Duration = Duration::from_millis(100);
/// A replica that is leaving waits this much longer, so that the others campaign first.
const LEAVERS_DELAY: Duration = Duration::from_millis(200);
/// How long one round of voting is given, which needs two syncs in a row. It doubles after each of the first three
/// rounds that fail, and after more of them if a disk is slow.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(60);
const DOUBLINGS: RangeInclusive<u32> = 3..=9;
/// From its second campaign without a leader, a replica waits a random while longer: up to one [`STAGGER`] more each
/// time, and up to this many.
const MOST_JITTER: u32 = 4;
/// A leader that lags by this much hands over to a follower that lags by a third as much.
pub const SLOW_LAG: Duration = Duration::from_millis(8);
/// A replica whose one write has taken this long is unfit to lead.
const WRITE_STUCK_AFTER: Duration = Duration::from_millis(300);
/// Elections in quick succession show that a new leader does not help. Each beyond the first two adds this much to the
/// time-outs. Two are no sign, as on shared machines one stall often follows another.
const BACKOFF_STEP: Duration = Duration::from_millis(50);
const ELECTIONS_BEFORE_BACKOFF: f64 = 2.0;
/// A replica waits longer by twice its own steady lag, about what its election would take, and by this much at most.
const MOST_RELUCTANCE: Duration = Duration::from_millis(50);
/// Within that, it waits this much longer if it would be overloaded as a leader. Its leader's turns are long, and its own would be too.
const OVERLOADED_RELUCTANCE: Duration = Duration::from_millis(20);
const HEARTBEATS_BETWEEN_STATUSES: u64 = 5;

/// What this replica knows of another one in its group.
#[derive(Clone, Debug, Default)]
pub struct PeerReplica {
    /// How well it would lead, by the latest status from its present incarnation.
    pub fitness: Option<Fitness>,
    /// It has said that it has been trusted on its disk.
    pub recovered: bool,
    /// When it last answered us as a follower.
    pub last_answer: Time,
    pub silence: Silence,
    pub marked: Marked,
    /// When we last sent it an append.
    pub append_sent: Time,
    /// When we last sent it a snapshot.
    pub snapshot_sent: Time,
}

/// The state of this replica's election timer, and what it knows of the others.
#[derive(Debug)]
pub struct Election {
    /// The replica that leads when all are well.
    pub preferred_leader: ReplicaId,
    /// How often this replica has given the lead back to it.
    pub given_back: u32,
    last_leader: Option<ReplicaId>,
    last_term: u64,
    pub heard_leader: Time,
    pub heartbeat_sent: Time,
    /// The election timer runs from this moment.
    pub quiet_since: Option<Time>,
    /// Rounds of voting in which this replica has campaigned or voted since it last had a leader.
    pub ballots: u32,
    /// How often it has campaigned since then, whether or not it came to a vote.
    campaigns: u32,
    /// A random number, drawn anew at each campaign.
    luck: u64,
    pub peers: Vec<PeerReplica>,
    pub draining: bool,
    pub is_overloaded: bool,
    /// It follows, and would be overloaded if it led.
    pub expects_overload: bool,
    pub transfer_began: Time,
    pub transfer_patience: Duration,
    /// The last tick that this replica could seal, by what it has heard from the other groups.
    pub may_seal: Tick,
    heartbeats: u64,
    /// When this replica was last suspect. A suspect replica ignores Raft's messages, so it would not have heard a
    /// leader.
    suspect_until: Time,
    /// Those that put off a hand-over to a quicker follower, and those that make for a back-off.
    unsettling: RecentElections<3000>,
    hasty: RecentElections<300>,
    /// What recent elections add to the time-outs. See [`BACKOFF_STEP`].
    pub backoff: Duration,
}

impl Election {
    pub fn new(preferred_leader: ReplicaId, replicas: u8, nonce: u64) -> Election {
        Election {
            preferred_leader,
            given_back: 0,
            last_leader: None,
            last_term: 0,
            heard_leader: Time::default(),
            heartbeat_sent: Time::default(),
            quiet_since: None,
            ballots: 0,
            campaigns: 0,
            luck: nonce,
            peers: vec![PeerReplica::default(); replicas.into()],
            draining: false,
            is_overloaded: false,
            expects_overload: false,
            transfer_began: Time::default(),
            transfer_patience: Duration::ZERO,
            may_seal: Tick::OPENING,
            heartbeats: 0,
            suspect_until: Time::default(),
            unsettling: RecentElections::default(),
            hasty: RecentElections::default(),
            backoff: Duration::ZERO,
        }
    }

    pub fn note_leader(&mut self, now: Time, leader: ReplicaId, term: u64) {
        self.expects_overload = false;
        if self.last_leader.is_some() && self.last_term != term {
            self.unsettling.add(now);
            self.hasty.add(now);
        }
        (self.last_leader, self.last_term, self.ballots, self.campaigns) = (Some(leader), term, 0, 0);
    }

    /// Restarts the election timer. If the leader's round trip is `trails` longer than it need be, the timer starts
    /// that much in the past, since each seal is delayed by as much. A new leader is exempt: its round trip has not
    /// been measured yet.
    pub fn hear_leader(&mut self, now: Time, leader: ReplicaId, term: u64, trails: Duration) {
        let is_new = (self.last_leader, self.last_term) != (Some(leader), term);
        let heard = if is_new { now } else { now - trails };
        self.heard_leader = self.heard_leader.max(heard);
        self.quiet_since = self.quiet_since.max(Some(heard));
        self.note_leader(now, leader, term);
    }

    /// Whether there has been no recent election.
    pub fn is_settled(&self, now: Time) -> bool {
        self.unsettling.count(now) == 0.0
    }

    /// Takes one election off the back-off. A replica that has restarted had really died, so that election was
    /// needed.
    pub fn note_restart(&mut self, other: ReplicaId) {
        self.peers[other.index()].fitness = None;
        self.unsettling.forget_one();
        self.hasty.forget_one();
    }

    pub fn lease(&self) -> Duration {
        LEASE + self.backoff
    }

    /// Without it, replicas that spoil each other's campaigns could go on doing so in step for ever.
    fn jitter(&self) -> Duration {
        STAGGER * self.campaigns.saturating_sub(1).min(MOST_JITTER) * (self.luck >> 56) as u32 / 256
    }

    fn heartbeat(&mut self, now: Time, late: Duration) {
        self.heartbeats += 1;
        self.backoff = BACKOFF_STEP.mul_f64((self.hasty.count(now) - ELECTIONS_BEFORE_BACKOFF).max(0.0));
        // Time in which this process did not run, or that its clock jumped, says nothing about the others.
        if late > RAFT_HEARTBEAT_EVERY {
            self.quiet_since = self.quiet_since.map(|since| since + late);
            self.peers.iter_mut().for_each(|peer| peer.last_answer = peer.last_answer + late);
        }
    }
}

impl Consensus {
    /// Sends heartbeats and statuses, and campaigns if the election timer has run out. Returns whether a heartbeat
    /// was due.
    pub(crate) fn run_timers(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) -> bool {
        self.end_hold_off(now);
        let heartbeat = self.lag.heartbeat(now);
        if let Some(late) = heartbeat {
            self.election.heartbeat(now, late);
            self.round_trips.quickest(now).into_iter().for_each(|trip| self.lag.answered_in(trip));
            out.events.extend(self.lag.take_hindrance(now).map(Event::Hindered));
            if self.election.heartbeats.is_multiple_of(HEARTBEATS_BETWEEN_STATUSES) || self.is_suspect() {
                self.tell_status(now);
            }
            self.watch_for_death(now);
            out.events.extend(self.judge(now));
            self.lead(now);
        }
        if now >= self.heartbeat_due() {
            self.election.heartbeat_sent = now;
            self.raft.send_heartbeats();
        }
        if self.is_suspect() {
            self.election.suspect_until = now;
        }
        if self.term_led().is_some() || !self.is_trusted() {
            self.election.quiet_since = Some(now);
        }
        if self.term_led().is_none() {
            self.leader_term = LeaderTerm::default();
        }
        let since = self.election.quiet_since.get_or_insert(now);
        *since = now.min(*since);
        if self.campaigns_at().is_some_and(|due| now >= due) {
            self.campaign(now);
        }
        heartbeat.is_some()
    }

    pub(crate) fn has_leader(&self, now: Time) -> bool {
        self.term_led().is_some() || now.since(self.election.heard_leader) < self.election.lease()
    }

    /// Whether a leader, if there were one, would have been heard by now. Until then a replica that is catching up
    /// does not copy another's log, because a leader can fill its log without forcing a new term.
    pub(crate) fn has_waited_for_a_leader(&self, now: Time) -> bool {
        !self.has_leader(now) && now.since(self.election.suspect_until) >= self.election.lease()
    }

    /// When the election timer runs out, if this replica may campaign.
    pub(crate) fn campaigns_at(&self) -> Option<Time> {
        let election = &self.election;
        let wait = match election.ballots {
            0 if self.raft.term() == 0 => {
                FIRST_CAMPAIGNS_AFTER + FIRST_ELECTION_STAGGER * self.place_in_line(self.me)
            }
            0 => {
                let before_me =
                    self.raft.others().filter(|&other| self.campaigns_after(other)).count() as u32;
                let extra = if election.expects_overload { OVERLOADED_RELUCTANCE } else { Duration::ZERO };
                FIRST_CAMPAIGNS_AFTER
                    + STAGGER * before_me
                    + (self.lag.steady_lag() * 2 + extra).min(MOST_RELUCTANCE)
            }
            ballots => {
                (ELECTION_TIMEOUT + STAGGER * self.place_in_line(self.me))
                    * (1 << (ballots - 1).min(self.most_doublings()))
            }
        };
        let delay = if election.draining { LEAVERS_DELAY } else { Duration::ZERO };
        election
            .quiet_since
            .filter(|_| self.raft.may_campaign())
            .map(|since| since + wait + delay + election.backoff + election.jitter())
    }

    /// A candidate asks for votes only once its own is synced. So replicas must come to campaign further apart than that
    /// takes, or each votes for itself.
    fn most_doublings(&self) -> u32 {
        let theirs = self.election.peers.iter().filter_map(|peer| Some(peer.fitness?.last_sync));
        let slowest = theirs.fold(self.lag.last_sync(), Duration::max);
        DOUBLINGS
            .into_iter()
            .find(|doublings| STAGGER * (1 << doublings) > slowest)
            .unwrap_or(*DOUBLINGS.end())
    }

    pub(super) fn campaign(&mut self, now: Time) {
        let election = &mut self.election;
        (election.quiet_since, election.campaigns) = (Some(now), election.campaigns.saturating_add(1));
        // Knuth's linear congruential generator.
        election.luck = election.luck.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        self.raft.campaign();
        self.hold_off_last_leader(now, self.me);
    }

    /// This replica backs `candidate`, so it delays the last leader's messages, which would otherwise end the
    /// election.
    pub(super) fn hold_off_last_leader(&mut self, now: Time, candidate: ReplicaId) {
        let old_leader = self.election.last_leader.filter(|&leader| leader != candidate && leader != self.me);
        if let Some(leader) = old_leader.filter(|_| self.election.last_term == self.raft.term()) {
            self.hold_off.begin(now, leader);
        }
    }

    /// This replica's lag, if it is able and willing to lead.
    pub(super) fn offered_lag(&self, now: Time) -> Option<Duration> {
        let writes = !self.raft.is_disk_failing() && self.raft.writing_for(now) < WRITE_STUCK_AFTER;
        let is_leaving = self.election.draining || self.is_unwanted();
        (self.is_trusted() && writes && !is_leaving && !self.is_short_alone())
            .then(|| self.lag.lag_at_worst().max(self.lag.present_lag()))
    }

    pub(super) fn lag_of(&self, other: ReplicaId) -> Option<Duration> {
        self.election.peers[other.index()].fitness?.lag
    }

    pub(super) fn is_far_slower_than(&self, other: ReplicaId) -> bool {
        let lag = self.lag.lag_at_best();
        lag > SLOW_LAG && self.lag_of(other).is_some_and(|theirs| theirs * 3 < lag)
    }

    fn is_far_quicker_than(&self, other: ReplicaId) -> bool {
        self.lag_of(other).is_some_and(|theirs| theirs > SLOW_LAG && self.lag.lag_at_worst() * 3 < theirs)
    }

    /// The line begins after the last leader, and ends with it.
    fn place_in_line(&self, replica: ReplicaId) -> u32 {
        let (election, replicas) = (&self.election, self.layout.replicas);
        let first =
            election.last_leader.map_or(election.preferred_leader, |last| self.layout.replica_after(last));
        u32::from((replica.0 + replicas - first.0) % replicas)
    }

    /// One that is far quicker goes first, which keeps the lead off machines that have lately stalled.
    fn campaigns_after(&self, other: ReplicaId) -> bool {
        let is_before_in_line = self.place_in_line(other) < self.place_in_line(self.me);
        Some(other) != self.election.last_leader
            && (self.is_far_slower_than(other) || (is_before_in_line && !self.is_far_quicker_than(other)))
    }
}
