//! Passes on what the control group's leader and a part that is cut off from it say to each other, over one follower. The
//! part's own end is `quayside_cluster::detour`.
//!
//! A follower has checked that the part may say what it passes on, and how often. What it passes back has waited for its mark.

use std::collections::BTreeMap;

use quayside_cluster::last_heard::LastHeard;
use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::message::{Hail, HailReply, Relayed};
use quayside_cluster::timeouts::DETOUR_KEPT_FOR;
use quayside_cluster::token_bucket::TokenBucket;
use quayside_cluster::{Address, Message, Outbox};
use quayside_consensus::Consensus;
use quayside_wire::Time;

use crate::{Job, to_bytes};

/// Bytes. It is a whole rush at the doors through one gate, and yet a stolen key cannot flood the links that Raft uses.
type Allowance = TokenBucket<{ 1 << 20 }, { 1 << 20 }>;

#[derive(Debug, Default)]
pub struct Detours {
    /// The gates, and all who have sent this replica something that is meant for the leader.
    callers: LastHeard<Address>,
    /// The last term in which it has told those that it leads.
    announced: Option<u64>,
    /// For a follower: those who have asked it to pass things on.
    cut_off: LastHeard<Address>,
    allowances: BTreeMap<GateId, Allowance>,
    /// For a leader: the follower through which each has last spoken, and when.
    ways: BTreeMap<Address, (Address, Time)>,
}

fn is_for_the_leader(message: &Message) -> bool {
    needs_the_leader(message)
        || matches!(
            message,
            Message::CallAttempt(_)
                | Message::Confirmation(_)
                | Message::Places(_)
                | Message::DirectorHeartbeat(_)
                | Message::AskEndings(_)
        )
}

/// A follower would only say that it does not lead.
fn needs_the_leader(message: &Message) -> bool {
    matches!(message, Message::SessionRequest(_) | Message::Proposal(_) | Message::Hail(_))
}

/// No follower can say these.
fn is_the_leaders(message: &Message) -> bool {
    matches!(
        message,
        Message::SessionReply(_)
            | Message::CallReply(_)
            | Message::Unconfirmed(_)
            | Message::AskToConfirm(_)
            | Message::NoPlace(_)
            | Message::Waiting(_)
            | Message::HailReply(_)
    )
}

fn relayed(part: Address, message: &Message) -> Relayed {
    Relayed { part, message: to_bytes(message).into() }
}

impl Detours {
    /// Returns what this replica is to handle itself, and from whom.
    pub fn hear(
        &mut self,
        now: Time,
        (from, message): (Address, Message),
        log: &Consensus,
        out: &mut Outbox<Job>,
    ) -> Option<(Address, Message)> {
        if let Message::Relayed(relayed) = message {
            return self.hear_relayed(now, from, relayed, log, out);
        }
        if is_for_the_leader(&message) || matches!(message, Message::PullSanctions(_)) {
            self.callers.hear(now, from);
        }
        if !is_for_the_leader(&message) {
            return Some((from, message));
        }
        let is_detoured = match message {
            Message::Hail(Hail { is_cut_off }) => is_cut_off,
            _ => self.cut_off.silence(now, from) < DETOUR_KEPT_FOR,
        };
        if is_detoured && log.term_led().is_none() {
            if let Message::Hail(_) = message {
                self.cut_off.hear(now, from);
            }
            if let Some(leader) = log.leader() {
                self.pass_on(now, from, &message, Address::Log(Group::Control, leader), out);
            }
            return (!needs_the_leader(&message)).then_some((from, message));
        }
        if let Message::Hail(_) = message {
            out.send(from, HailReply { leader: log.leader() });
        }
        Some((from, message))
    }

    fn hear_relayed(
        &mut self,
        now: Time,
        from: Address,
        Relayed { part, message }: Relayed,
        log: &Consensus,
        out: &mut Outbox<Job>,
    ) -> Option<(Address, Message)> {
        let message = postcard::from_bytes(&message).ok()?;
        if is_the_leaders(&message) {
            out.send(part, message);
            return None;
        } else if log.term_led().is_none() || !is_for_the_leader(&message) {
            return None;
        }
        self.ways.insert(part, (from, now));
        // Only by the way that it came, as an answer from the leader itself would say that the link is sound.
        if let Message::Hail(_) = message {
            out.send(from, relayed(part, &HailReply { leader: log.leader() }.into()));
        }
        Some((part, message))
    }

    fn pass_on(
        &mut self,
        now: Time,
        part: Address,
        message: &Message,
        leader: Address,
        out: &mut Outbox<Job>,
    ) {
        let relayed = relayed(part, message);
        if let Address::Gate(gate) = part
            && !self.allowances.entry(gate).or_default().take_many(now, relayed.message.len())
        {
            return;
        }
        out.send(leader, relayed);
    }

    /// Of the messages from the `first` on, copies those to parts that are cut off. They may be so only one way, or no longer.
    pub fn pass_back(&mut self, now: Time, first: usize, log: &Consensus, out: &mut Outbox<Job>) {
        self.ways.retain(|_, (_, heard)| log.term_led().is_some() && now.since(*heard) < DETOUR_KEPT_FOR);
        if self.ways.is_empty() {
            return;
        }
        let copy = |(part, message): &(Address, Message)| {
            let &(way, _) = self.ways.get(part).filter(|_| is_the_leaders(message))?;
            Some((way, relayed(*part, message).into()))
        };
        let copies = Vec::from_iter(out.messages[first..].iter().filter_map(copy));
        out.messages.extend(copies);
    }

    /// Tells those who would call a leader that this replica has just been elected, so that they need not find out by asking.
    pub fn announce_election(&mut self, now: Time, log: &Consensus, out: &mut Outbox<Job>) {
        if log.term_led().is_some()
            && std::mem::replace(&mut self.announced, log.term_led()) != log.term_led()
        {
            self.callers.within(now, DETOUR_KEPT_FOR).for_each(|caller| out.send(caller, log.not_leader()));
        }
    }
}
