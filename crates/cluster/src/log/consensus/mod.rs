//! Drives the `raft` crate: its writes, its messages, its elections, and what it must not be trusted with.

mod callers;
mod convert;
mod echo;
mod election;
mod handover;
mod hearing;
mod leading;
mod pulse;
mod scribe;
mod shortcut;
mod store;
mod truce;
mod trust;

use std::time::Duration;

use quayside_wire::Time;
use raft::eraftpb::{self, MessageType};
use raft::{RawNode, StateRole};

use super::disk::Recall;
use super::{Base, Entry, Job, Pledge, Settings, Write};
use crate::address::{Group, ReplicaId};
use crate::message::{Caucus, LogEnd, NotLeader, Postmark, Word};
use crate::{Address, Event, Layout, Outbox};
use callers::Callers;
use echo::Echoes;
use election::Election;
use handover::Tenure;
use pulse::Pulse;
use scribe::Scribe;
use shortcut::Acknowledged;
pub use store::Store;
use truce::Truce;
use trust::Trust;

const MESSAGE_BYTES: u64 = 128 << 10;
const MESSAGES_IN_FLIGHT: usize = 32;
/// With a megabyte to a fetch, a follower catches up at about 100 MB a second, and leaves its leader
/// time for the show.
const BETWEEN_FETCHES: Duration = Duration::from_millis(10);
const COMPACTION_TURN: Duration = Duration::from_millis(300);
/// All shards have a new base at the same tick, and on one computer they share a disk. So many take turns too.
const SHARDS_IN_TURN: u64 = 4;

/// What a machine must take in, in this order.
pub enum Learnt {
    Base(Base),
    Entry(Entry),
}

pub struct Consensus {
    layout: Layout,
    group: Group,
    me: ReplicaId,
    node: RawNode<Store>,
    scribe: Scribe,
    trust: Trust,
    election: Election,
    tenure: Tenure,
    pulse: Pulse,
    echoes: Echoes,
    truce: Truce,
    acknowledged: Acknowledged,
    callers: Callers,
    /// The last entry that was handed to the machine. It runs ahead of this replica's own disk: what is
    /// committed is on a majority of disks, and a slow sync here should delay nobody.
    learnt: u64,
    /// `Time::NEVER` while a fetch is out.
    next_fetch: Time,
    recalling: bool,
}

impl Consensus {
    pub fn new(settings: &Settings, nonce: u64, store: Store) -> Consensus {
        let &Settings { layout, group, replica: me, .. } = settings;
        assert!(layout.replicas >= 3, "a group needs at least three replicas");
        let learnt = store.first_commit();
        let config = raft::Config {
            applied: learnt,
            pre_vote: true,
            max_size_per_msg: MESSAGE_BYTES,
            max_inflight_msgs: MESSAGES_IN_FLIGHT,
            ..raft::Config::new(convert::raft_id(me))
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Consensus {
            layout,
            group,
            me,
            node: RawNode::new(&config, store, &logger).expect("the configuration is fixed"),
            scribe: Scribe::default(),
            trust: Trust::new(me, layout.replicas, nonce),
            election: Election::new(settings.favourite, layout.replicas),
            tenure: Tenure::default(),
            pulse: Pulse::default(),
            echoes: Echoes::new(layout.replicas),
            truce: Truce::default(),
            acknowledged: Acknowledged::new(layout.replicas),
            callers: Callers::default(),
            learnt,
            next_fetch: Time::default(),
            recalling: false,
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.trust.is_trusted()
    }

    pub fn term_led(&self) -> Option<u64> {
        (self.node.raft.state == StateRole::Leader).then_some(self.node.raft.term)
    }

    pub fn not_leader(&self) -> NotLeader {
        NotLeader { leader: self.leader() }
    }

    pub fn may_propose(&self) -> bool {
        self.term_led().is_some() && self.node.raft.lead_transferee.is_none()
    }

    /// Returns the entry's index.
    pub fn propose(&mut self, data: Vec<u8>) -> u64 {
        self.node.propose(Vec::new(), data).expect("only proposed when it may be");
        self.node.raft.raft_log.last_index()
    }

    /// Whether a base at any entry that was learnt before this wake could be written now. Replicas take
    /// turns: freeing files holds up a disk's syncs, and a commit can do without one disk but not without two.
    pub fn may_compact(&self, now: Time) -> bool {
        let (replicas, shards) =
            (u64::from(self.layout.replicas), SHARDS_IN_TURN.min(self.layout.shards.into()));
        let shard = if let Group::Shard(shard) = self.group { shard.index() as u64 % shards } else { 0 };
        let turn = now.0 / COMPACTION_TURN.as_micros() as u64 % (replicas * shards);
        turn == shard * replicas + u64::from(self.me.0)
            && self.scribe.is_idle()
            && self.node.raft.raft_log.applied == self.learnt
    }

    pub fn compact(&mut self, base: Base) {
        if base.index > self.node.store().base_index() {
            self.scribe.compact(base.clone());
            self.node.mut_store().compact(base);
        }
    }

    /// Has a pull answered from the disk, starting at entry `from`. One at a time, so that syncs get their
    /// turn: returns whether it was begun.
    pub fn recall(&mut self, asker: Address, from: u64, what: Recall, out: &mut Outbox<Job>) -> bool {
        if !self.recalling {
            out.begin(Job::Recall { asker, from, to: self.node.raft.raft_log.applied, what });
        }
        !std::mem::replace(&mut self.recalling, true)
    }

    pub fn recalled(&mut self) {
        self.recalling = false;
    }

    pub fn written(&mut self, now: Time, out: &mut Outbox<Job>) {
        self.pulse.synced_in(self.scribe.busy_for(now));
        let sequel = self.scribe.written();
        self.node.on_persist_ready(sequel.ready);
        self.send(now, sequel.messages, out);
    }

    pub fn not_written(&mut self, now: Time, write: Write) {
        self.scribe.not_written(now, write);
    }

    pub fn fetched(&mut self, entries: Vec<Entry>) {
        self.next_fetch = self.pulse.next_beat() - pulse::BEAT + BETWEEN_FETCHES;
        let Some((first, last)) = entries.first().zip(entries.last()) else { return };
        let fetched = first.index..=last.index + 1;
        self.node.mut_store().offer(entries);
        for id in self.others().map(convert::raft_id) {
            let mut sent_from = 0;
            while self.term_led().is_some()
                && let Some(next) = self.node.raft.prs().get(id).map(|progress| progress.next_idx)
                && next > sent_from
                && fetched.contains(&next)
            {
                sent_from = next;
                self.node.raft.send_append(id);
            }
        }
    }

    pub fn next_wake(&self) -> Time {
        let fetch = if self.node.store().wants() { self.next_fetch } else { Time::NEVER };
        self.pulse
            .next_beat()
            .min(self.stands_at().unwrap_or(Time::NEVER))
            .min(fetch)
            .min(self.truce.ends_at())
    }

    /// Sends and writes whatever Raft has ready, and returns what has newly been committed.
    pub fn flush(&mut self, now: Time, out: &mut Outbox<Job>) -> Vec<Learnt> {
        let mut learnt = Vec::new();
        self.commit_among_followers();
        while self.node.has_ready() {
            learnt.extend(self.take_ready(now, out).map(Learnt::Base));
        }
        let raft = &self.node.raft;
        let (committed, persisted) = (raft.raft_log.committed, raft.raft_log.persisted);
        self.scribe.begin(
            now,
            Pledge {
                term: raft.term,
                vote: raft.vote,
                commit: committed,
                recovered: self.trust.is_trusted(),
            },
            out,
        );
        learnt.extend(raft.store().unreleased(self.learnt, committed).cloned().map(Learnt::Entry));
        self.learnt = committed;

        if persisted >= raft.store().base_index() {
            if !self.trust.is_trusted() {
                self.trust.holds(self.log_end(persisted));
                out.events.extend(self.trust.is_trusted().then_some(Event::Trusted));
            }
            self.node.advance_apply_to(committed.min(persisted));
            self.node.mut_store().release(committed.min(persisted));
        }
        if now >= self.next_fetch
            && let Some(from) = self.node.mut_store().take_wanted()
        {
            self.next_fetch = Time::NEVER;
            out.begin(Job::Fetch { from });
        }
        learnt
    }

    /// Returns the base that replaces the whole log, if the leader has sent one.
    fn take_ready(&mut self, now: Time, out: &mut Outbox<Job>) -> Option<Base> {
        let mut ready = self.node.ready();
        let base = convert::base_from_raft(ready.snapshot());
        if let Some(base) = &base {
            self.learnt = base.index;
            self.node.mut_store().reset(base.clone());
            self.scribe.reset(base.clone());
        }
        for entry in ready.take_entries().into_iter().map(convert::entry_from_raft) {
            self.node.mut_store().append(entry.clone());
            self.scribe.append(entry);
        }
        if ready.must_sync() {
            self.scribe.next_write();
        }
        // What promises nothing need not wait for the disk.
        let (made, others): (Vec<_>, Vec<_>) =
            ready.take_persisted_messages().into_iter().partition(is_promise);
        let mut promises: Vec<_> = made.iter().flat_map(|message| self.copy_to_followers(message)).collect();
        promises.extend(made.into_iter().map(|message| self.post(now, message)));
        let others = ready.take_messages().into_iter().chain(others);
        let others: Vec<_> = others.map(|message| self.post(now, message)).collect();
        self.send(now, others, out);
        let number = ready.number();
        self.node.advance_append_async(ready);
        match self.scribe.last_sequel() {
            Some(sequel) => {
                sequel.ready = number;
                sequel.messages.extend(promises);
            }
            None => {
                self.node.on_persist_ready(number);
                self.send(now, promises, out);
            }
        }
        base
    }

    fn post(&mut self, now: Time, message: eraftpb::Message) -> (ReplicaId, Caucus) {
        let to = convert::replica(message.to).expect("Raft sends only to members");
        if message.msg_type == MessageType::MsgSnapshot {
            self.election.peers[to.index()].based = now;
        }
        self.envelope(to, Word::Raft(convert::word_from_raft(message)))
    }

    fn envelope(&self, to: ReplicaId, word: Word) -> (ReplicaId, Caucus) {
        (to, Caucus { lives: self.trust.lives(), postmark: Postmark::default(), word })
    }

    /// A word is postmarked as it leaves, which may be a sync later than it was said.
    fn send(&self, now: Time, words: impl IntoIterator<Item = (ReplicaId, Caucus)>, out: &mut Outbox<Job>) {
        for (to, caucus) in words {
            out.send(
                Address::Log(self.group, to),
                Caucus { postmark: self.echoes.postmark(now, to), ..caucus },
            );
        }
    }

    fn others(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let me = self.me;
        (0..self.layout.replicas).map(ReplicaId).filter(move |&other| other != me)
    }

    fn log_end(&self, index: u64) -> LogEnd {
        LogEnd { term: self.node.raft.raft_log.term(index).unwrap_or_default(), index }
    }
}

fn is_promise(message: &eraftpb::Message) -> bool {
    use MessageType::{MsgHeartbeatResponse, MsgRequestPreVote, MsgRequestPreVoteResponse};
    !matches!(message.msg_type, MsgHeartbeatResponse | MsgRequestPreVote | MsgRequestPreVoteResponse)
}
