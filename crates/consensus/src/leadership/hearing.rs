//! Receives other replicas' messages: notes what they say about who should lead, drops or delays some, and gives the
//! rest to Raft.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{
    Fitness, LogEnd, NewState, PeerEnvelope, PeerMessage, RaftKind, RaftMessage, ReplicaStatus,
};
use quayside_wire::Time;

use crate::Consensus;
use crate::safety::RaftRole;

/// A follower whose one write has taken this long takes no more entries.
const WRITE_HUNG_AFTER: Duration = Duration::from_secs(5);
/// Two replicas that campaign within this of each other may each ask for the other's vote before either has an
/// answer.
const AT_ONCE: Duration = Duration::from_millis(10);
/// A leader that is merely busy lengthens its round trips by as much, and that is already in the gaps between its messages.
const USUAL_QUEUE: Duration = Duration::from_millis(10);

impl Consensus {
    pub fn hear(&mut self, now: Time, from: Address, envelope: PeerEnvelope) {
        let Address::Log(group, from) = from else { return };
        if group != self.group {
            return;
        }
        self.election.peers[from.index()].silence = Default::default();
        if self.turns_away(from) {
            return;
        }
        let restarted = self.raft.merge(from, &envelope.vector);
        for &other in restarted.iter().filter(|&&other| other != self.me) {
            self.round_trips.forget(other);
            self.election.note_restart(other);
        }
        let is_current = self.raft.recovery().is_current(from, &envelope.vector);
        // Recovery needs replicas to agree on the crash vector, so whoever may not know ours is sent a status at
        // once.
        if !restarted.is_empty() {
            self.tell_status(now);
        } else if !is_current && matches!(envelope.message, PeerMessage::Status(_)) {
            // Only to the sender. If every stale status were answered to all, they would multiply.
            self.raft.send(from, self.status(now));
        }
        if is_current {
            self.round_trips.hear(now, from, envelope.timestamps);
            if let Some(envelope) = self.hold_off.screen(from, envelope) {
                self.process(now, from, envelope);
            }
        }
    }

    /// Processes the messages that were delayed, unless their sender or this replica has restarted meanwhile.
    pub(super) fn end_hold_off(&mut self, now: Time) {
        for (from, envelope) in self.hold_off.lift(now) {
            if self.raft.recovery().is_current(from, &envelope.vector) {
                self.process(now, from, envelope);
            }
        }
    }

    fn process(&mut self, now: Time, from: ReplicaId, envelope: PeerEnvelope) {
        let Some(mut envelope) = self.assemble(now, from, envelope) else { return };
        if let PeerMessage::Raft(RaftMessage { entries, .. })
        | PeerMessage::NewState(NewState { entries, .. }) = &mut envelope.message
            && !entries.is_empty()
        {
            self.space.trim(now, entries, self.raft.unsynced());
        }
        let (term_led, peer) = (self.term_led(), &mut self.election.peers[from.index()]);
        match &envelope.message {
            PeerMessage::Status(status) => {
                if self.raft.leader() == Some(from) {
                    self.distance.leaders_commit = status.course.commit;
                }
                (peer.fitness, peer.recovered) = (Some(status.fitness), status.recovery_report.recovered)
            }
            PeerMessage::Raft(answer)
                if Some(answer.term) == term_led && self.arrears.hides(from, answer) =>
            {
                return peer.last_answer = now;
            }
            PeerMessage::Raft(message) if !self.wants(now, from, message) => return,
            &PeerMessage::Raft(RaftMessage { kind, term, log_term, index, .. }) => {
                let (ballot, led) = ((self.raft.term(), self.raft.vote()), self.term_led());
                self.raft.receive(from, envelope);
                self.note_step(now, from, term, ballot, led.is_some());
                if kind == RaftKind::PreVote {
                    self.hear_pre_vote(now, from, term, LogEnd { term: log_term, index });
                }
                return;
            }
            _ => {}
        }
        self.raft.receive(from, envelope);
    }

    fn status(&self, now: Time) -> PeerMessage {
        let fitness = Fitness {
            lag: self.offered_lag(now),
            last_sync: self.lag.last_sync(),
            may_seal: self.election.may_seal,
            misses: self.missed(),
            gives_up: self.long_absent(),
            is_nearly_full: self.space.is_nearly_full(),
            is_overloaded: self.election.is_overloaded,
        };
        let (recovery_report, course) = (self.raft.recovery_report(), self.raft.course());
        PeerMessage::Status(ReplicaStatus { recovery_report, course, fitness })
    }

    pub(super) fn tell_status(&mut self, now: Time) {
        let status = self.status(now);
        self.raft.others().for_each(|other| self.raft.send(other, status.clone()));
    }

    pub(crate) fn wants(&self, now: Time, from: ReplicaId, message: &RaftMessage) -> bool {
        match message.kind {
            kind if !self.raft.admits(kind) => false,
            RaftKind::PreVote => !self.has_leader(now) && !self.goes_before(now, from, message),
            // While the disk takes no writes, entries would pile up in memory. To answer a heartbeat would bring
            // more.
            RaftKind::Append | RaftKind::Snapshot | RaftKind::Heartbeat => {
                !self.raft.is_disk_failing() && self.raft.writing_for(now) < WRITE_HUNG_AFTER
            }
            _ => true,
        }
    }

    /// Whether this replica should refuse a rival's pre-vote. Two that campaign at once and back each other would
    /// split the vote. So the one with the better log wins, and with equal logs the one with the lower id.
    fn goes_before(&self, now: Time, rival: ReplicaId, message: &RaftMessage) -> bool {
        let theirs = LogEnd { term: message.log_term, index: message.index };
        let has_just_campaigned = self.election.quiet_since.is_some_and(|since| now.since(since) < AT_ONCE);
        self.raft.role() == RaftRole::PreCandidate
            && has_just_campaigned
            && (self.raft.last(), rival) > (theirs, self.me)
    }

    /// Updates the timers after Raft has handled a message of `term`. Before that message, this replica's term and
    /// vote were `ballot`, and `led` is whether it was the leader.
    fn note_step(
        &mut self,
        now: Time,
        from: ReplicaId,
        term: u64,
        ballot: (u64, Option<ReplicaId>),
        led: bool,
    ) {
        let (raft, election) = (&self.raft, &mut self.election);
        let leads = raft.role() == RaftRole::Leader;
        if raft.leader() == Some(from) && term == raft.term() {
            let trails = self.round_trips.leader_trails_by(now, from).saturating_sub(USUAL_QUEUE);
            election.hear_leader(now, from, term, trails);
        } else if leads && !led {
            election.note_leader(now, self.me, raft.term());
            election.peers.iter_mut().for_each(|peer| peer.last_answer = now);
        } else if leads && term == raft.term() {
            election.peers[from.index()].last_answer = now;
        } else if raft.vote().is_some() && ballot != (raft.term(), raft.vote()) {
            (election.quiet_since, election.ballots) = (Some(now), election.ballots + 1);
        }
    }

    /// Reacts to a rival's request for a pre-vote in `term`: campaigns at once if our log is better, and otherwise
    /// makes way.
    fn hear_pre_vote(&mut self, now: Time, rival: ReplicaId, term: u64, their_log: LogEnd) {
        let quiet = self.election.quiet_since.map_or(Duration::ZERO, |since| now.since(since));
        if their_log < self.raft.last() {
            // The first in line has the shorter log, so there is no use in waiting for it.
            if self.election.ballots == 0 && quiet >= self.election.lease() && self.raft.may_campaign() {
                self.campaign(now);
            }
        } else if term > self.raft.term() {
            if self.raft.role() == RaftRole::PreCandidate {
                self.raft.step_down();
            }
            self.hold_off_last_leader(now, rival);
        }
    }
}
