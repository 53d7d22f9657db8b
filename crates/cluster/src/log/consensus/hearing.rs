//! Decides which of another replica's words Raft gets to hear.

use std::time::Duration;

use quayside_wire::Time;
use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use super::Consensus;
use super::convert::{self, raft_id};

use crate::address::ReplicaId;
use crate::log::Job;
use crate::message::{Caucus, LogEnd, Standing, Word};
use crate::{Address, Outbox};

/// A follower whose one write has taken this long takes no more entries.
const HUNG: Duration = Duration::from_secs(5);
/// Replicas that stand within this of each other may each be asking the other before either has an answer.
const AT_ONCE: Duration = Duration::from_millis(10);

impl Consensus {
    pub fn hear(&mut self, now: Time, from: Address, caucus: Caucus, out: &mut Outbox<Job>) {
        let Address::Log(group, from) = from else { return };
        if group != self.group {
            return;
        }
        let news = self.trust.compare(from, &caucus.lives);
        for &other in &news.reborn {
            self.disregard_past_of(other);
            self.echoes.forget(other);
            self.acknowledged.forget(other);
            self.election.note_rebirth();
            self.tell_standing(now, other, out);
        }
        if news.current {
            self.echoes.hear(now, from, caucus.postmark);
            if let Some(caucus) = self.truce.screen(from, caucus) {
                self.heed(now, from, caucus.word);
            }
        }
    }

    /// A gate or a director has said something that is meant for the leader.
    pub fn called_by(&mut self, now: Time, caller: Address) {
        self.callers.hear(now, caller);
    }

    /// Hears the words that a truce has held up. Either end may have a new life by now.
    pub(super) fn lift_truce(&mut self, now: Time) {
        for (from, caucus) in self.truce.lift(now) {
            if self.trust.compare(from, &caucus.lives).current {
                self.heed(now, from, caucus.word);
            }
        }
    }

    fn heed(&mut self, now: Time, from: ReplicaId, word: Word) {
        match word {
            Word::Standing(standing) => self.hear_standing(from, standing),
            Word::Callers(callers) => self.election.peers[from.index()].callers = (now, callers),
            Word::Acknowledged(held) => _ = self.acknowledged.hear(from, held),
            Word::Raft(word) => {
                let message = convert::word_to_raft(word, from, self.me, self.node.store().members());
                if self.admits(now, &message) {
                    self.step(now, from, message);
                }
            }
        }
    }

    pub(super) fn tell_standing(&self, now: Time, to: ReplicaId, out: &mut Outbox<Job>) {
        let raft = &self.node.raft;
        let standing = Standing {
            term: raft.term,
            last: self.log_end(raft.raft_log.last_index()),
            trusted: self.trust.is_trusted(),
            lag: self.offered_lag(now),
            may_seal: self.election.may_seal,
            missed_callers: self.callers.is_doubted(now),
        };
        self.send(now, [self.envelope(to, Word::Standing(standing))], out);
        let callers = self.callers.calling(now);
        if self.leader() == Some(to) && !callers.is_empty() {
            self.send(now, [self.envelope(to, Word::Callers(callers))], out);
        }
    }

    /// Its new life may not hold what its last one acknowledged, nor know whom that voted for.
    fn disregard_past_of(&mut self, other: ReplicaId) {
        let raft = &mut self.node.raft;
        match raft.state {
            StateRole::Leader => {
                let fresh = raft::Progress::new(raft.raft_log.last_index() + 1, raft.max_inflight);
                *raft.mut_prs().get_mut(raft_id(other)).expect("the members never change") = fresh;
            }
            StateRole::Candidate => raft.become_follower(raft.term, raft::INVALID_ID),
            StateRole::PreCandidate | StateRole::Follower => {}
        }
    }

    fn hear_standing(&mut self, from: ReplicaId, standing: Standing) {
        let Some(term) = self.trust.hear(from, standing) else { return };
        let raft = &mut self.node.raft;
        raft.become_follower(term.max(raft.term), raft::INVALID_ID);
        // An earlier life may have voted in this term. A vote for ourselves is one that nobody else gets.
        raft.vote = raft.id;
    }

    fn admits(&self, now: Time, message: &eraftpb::Message) -> bool {
        let their_log = LogEnd { term: message.log_term, index: message.index };
        match message.msg_type {
            _ if self.trust.is_suspect() => false,
            MessageType::MsgRequestPreVote => {
                self.trust.may_vote_for(their_log) && !self.has_leader(now) && !self.goes_before(now, message)
            }
            MessageType::MsgRequestVote => self.trust.may_vote_for(their_log),
            MessageType::MsgTimeoutNow => self.may_stand(),
            // Entries would pile up in memory, and each heartbeat that is answered brings them again.
            MessageType::MsgAppend | MessageType::MsgSnapshot | MessageType::MsgHeartbeat => {
                !self.scribe.is_failing() && self.scribe.busy_for(now) < HUNG
            }
            _ => true,
        }
    }

    /// Two who stand at once and back each other would split the vote. So the better log goes first, and of
    /// equal ones the lower number.
    fn goes_before(&self, now: Time, rival: &eraftpb::Message) -> bool {
        let raft = &self.node.raft;
        let (ours, theirs) =
            (self.log_end(raft.raft_log.last_index()), LogEnd { term: rival.log_term, index: rival.index });
        let has_just_stood = self.election.quiet_since.is_some_and(|since| now.since(since) < AT_ONCE);
        raft.state == StateRole::PreCandidate && has_just_stood && (ours, rival.from) > (theirs, raft.id)
    }

    fn step(&mut self, now: Time, from: ReplicaId, message: eraftpb::Message) {
        let (kind, term) = (message.msg_type, message.term);
        let their_log = LogEnd { term: message.log_term, index: message.index };
        let ballot = (self.node.raft.term, self.node.raft.vote);
        let led = self.term_led();
        self.node.step(message).expect("only messages between members get here");

        let raft = &self.node.raft;
        let election = &mut self.election;
        if raft.leader_id == raft_id(from) && term == raft.term {
            election.hear_leader(now, from, term, self.echoes.leader_trails_by(now, from));
        } else if raft.state == StateRole::Leader && led.is_none() {
            election.note_leader(now, self.me, raft.term);
            election.peers.iter_mut().for_each(|peer| peer.followed = now);
        } else if raft.state == StateRole::Leader && term == raft.term {
            election.peers[from.index()].followed = now;
        } else if raft.vote != raft::INVALID_ID && ballot != (raft.term, raft.vote) {
            (election.quiet_since, election.ballots) = (Some(now), election.ballots + 1);
        }
        // The first in line has the shorter log, so there is no use in waiting for it.
        let outdone =
            kind == MessageType::MsgRequestPreVote && their_log < self.log_end(raft.raft_log.last_index());
        let quiet = self.election.quiet_since.map_or(Duration::ZERO, |since| now.since(since));
        if outdone && self.election.ballots == 0 && quiet >= self.election.lease() && self.may_stand() {
            self.stand(now);
        } else if kind == MessageType::MsgRequestPreVote && !outdone && term > raft.term {
            self.back(now, from);
        }
    }

    fn back(&mut self, now: Time, candidate: ReplicaId) {
        let raft = &mut self.node.raft;
        if raft.state == StateRole::PreCandidate {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        self.call_truce(now, candidate);
    }
}
