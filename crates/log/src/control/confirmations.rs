//! Holds back what one director or archive proposes about final state or stored history, until a second has confirmed it.
//!
//! The log is cut behind both, and lanes start from a checkpoint, so one stolen key or faulty machine could lose history.
//! A part's word counts alone only while no other of its kind answers at all. One that doubts or disagrees is not silent.
//! One that is cut off from the lanes or from the store is, since it has no means to check.
//! See `journal/what-a-stolen-key-can-still-do.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::control::{ClusterState, Proposal};
use quayside_cluster::protocol::message::{AskToConfirm, Confirmation, Fingerprint, Subject};
use quayside_cluster::{Address, Layout, Outbox};
use quayside_wire::Time;

/// A part is taken for dead once it has been asked for this long in vain.
const DEAD_AFTER: Duration = Duration::from_secs(5);
/// A longer pause between two questions counts only as this, so that a few lost messages cannot pass for a death.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A leader asks for this long itself, whatever its predecessor has told it.
const ASKED_AFRESH_FOR: Duration = Duration::from_millis(150);
/// Of one proposer. The oldest stays, for a confirmer that is behind.
const MOST_HELD: usize = 4;

/// Only a leader has one. Proposers repeat themselves, so its successor needs only the [silences](super::notes).
#[derive(Debug, Default)]
pub struct Confirmations {
    /// By proposer, oldest first.
    held: BTreeMap<Address, Vec<Claim>>,
    unanswered: BTreeMap<Address, Silence>,
}

#[derive(Debug)]
struct Claim {
    proposal: Proposal,
    subject: Subject,
    fingerprint: Fingerprint,
}

#[derive(Clone, Copy, Debug)]
struct Silence {
    lasted: Duration,
    last_asked: Time,
    /// This leader has yet to ask.
    is_inherited: bool,
}

impl Confirmations {
    /// Gives the proposal back if it may be logged now. Otherwise it asks the proposer's peers.
    pub fn hear_proposal<Job>(
        &mut self,
        now: Time,
        (proposer, proposal): (Address, Proposal),
        (layout, cluster_state): (Layout, &ClusterState),
        out: &mut Outbox<Job>,
    ) -> Option<Proposal> {
        let Some(subject) = subject_of(&proposal) else { return Some(proposal) };
        let peers = peers_of(proposer, layout);
        if peers.is_empty() || repeats_what_is_logged(&proposal, cluster_state) {
            return Some(proposal);
        }
        self.unanswered.remove(&proposer);
        let is_worth_holding = |proposal: &Proposal| is_new(proposal, cluster_state);
        self.held.values_mut().for_each(|claims| claims.retain(|it| is_worth_holding(&it.proposal)));
        if !is_worth_holding(&proposal) {
            return None;
        }
        let is_echo =
            |peer| self.held.get(peer).is_some_and(|it| it.iter().any(|it| it.proposal == proposal));
        if peers.iter().any(is_echo) {
            return Some(proposal);
        }
        let claims = self.held.entry(proposer).or_default();
        if claims.iter().all(|it| it.proposal != proposal) {
            if claims.len() == MOST_HELD {
                claims.remove(1);
            }
            let fingerprint = fingerprint_of(&proposal);
            claims.push(Claim { proposal: proposal.clone(), subject, fingerprint });
        }
        for &peer in &peers {
            claims.iter().for_each(|it| out.send(peer, AskToConfirm { proposer, subject: it.subject }));
        }
        let shortest_silence = peers.iter().map(|&peer| self.note_question(now, peer)).min();
        (shortest_silence >= Some(DEAD_AFTER)).then_some(proposal)
    }

    /// Gives the proposals that may now be logged, each with its proposer.
    pub fn hear_confirmation(
        &mut self,
        from: Address,
        Confirmation { subject, fingerprint }: Confirmation,
        layout: Layout,
    ) -> Vec<(Address, Proposal)> {
        self.unanswered.remove(&from);
        let mut confirmed = Vec::new();
        for proposer in peers_of(from, layout) {
            let Some(claims) = self.held.get_mut(&proposer) else { continue };
            let agreed =
                claims.extract_if(.., |it| (it.subject, Some(it.fingerprint)) == (subject, fingerprint));
            confirmed.extend(agreed.map(|it| (proposer, it.proposal)));
        }
        confirmed
    }

    /// Of those that have left more than one question unanswered.
    pub fn silences(&self, now: Time) -> Vec<(Address, Duration)> {
        let goes_on = |it: &Silence| !it.lasted.is_zero() && now.since(it.last_asked) < DEAD_AFTER;
        self.unanswered.iter().filter(|it| goes_on(it.1)).map(|(&part, it)| (part, it.lasted)).collect()
    }

    pub fn inherit(&mut self, now: Time, silences: &[(Address, Duration)]) {
        for &(part, lasted) in silences {
            let lasted = lasted.min(DEAD_AFTER - ASKED_AFRESH_FOR);
            self.unanswered.insert(part, Silence { lasted, last_asked: now, is_inherited: true });
        }
    }

    /// Returns for how long this part has been asked in vain.
    fn note_question(&mut self, now: Time, peer: Address) -> Duration {
        // It may have come back while nobody was asking.
        let earlier = self.unanswered.get(&peer).filter(|it| now.since(it.last_asked) < DEAD_AFTER);
        let pause = |it: &Silence| now.since(it.last_asked).min(LONGEST_PAUSE) * u32::from(!it.is_inherited);
        let lasted = earlier.map_or(Duration::ZERO, |it| it.lasted + pause(it));
        self.unanswered.insert(peer, Silence { lasted, last_asked: now, is_inherited: false });
        lasted
    }
}

fn peers_of(part: Address, layout: Layout) -> Vec<Address> {
    let mut peers = match part {
        Address::Director(_) => Vec::from_iter(layout.directors()),
        Address::Archive(_) => Vec::from_iter(layout.archives()),
        _ => Vec::new(),
    };
    peers.retain(|&peer| peer != part);
    peers
}

/// None if it needs no second word.
fn subject_of(proposal: &Proposal) -> Option<Subject> {
    match proposal {
        Proposal::Kept { checkpoint, digests, .. } | Proposal::Unsynced { checkpoint, digests, .. } => {
            Some(Subject { tick: checkpoint.tick, digests: digests.len() as u64 })
        }
        Proposal::Archived(tick, _) => Some(Subject { tick: *tick, digests: 0 }),
        Proposal::Lead { .. }
        | Proposal::Plan(_)
        | Proposal::Overloaded(_)
        | Proposal::Cue(_)
        | Proposal::Tuned(_) => None,
    }
}

fn fingerprint_of(proposal: &Proposal) -> Fingerprint {
    match proposal {
        Proposal::Kept { checkpoint, digests, hashes }
        | Proposal::Unsynced { checkpoint, digests, hashes } => {
            Fingerprint::of_checkpoint(checkpoint, hashes).with_digests(digests)
        }
        Proposal::Archived(_, head) => Fingerprint::of_head(head),
        _ => unreachable!("it has no subject"),
    }
}

/// Whether it would take the log further, and leave no tick without its digest.
fn is_new(proposal: &Proposal, cluster_state: &ClusterState) -> bool {
    let latest = cluster_state.latest().tick;
    let Some(Subject { tick, digests }) = subject_of(proposal) else { return true };
    match proposal {
        Proposal::Kept { .. } => tick > cluster_state.kept.tick && digests >= tick.since(latest),
        Proposal::Unsynced { .. } => tick > latest && digests >= tick.since(latest),
        _ => tick > cluster_state.archived,
    }
}

/// A director that has started from the latest checkpoint has not worked it out, and so could not confirm it again.
fn repeats_what_is_logged(proposal: &Proposal, cluster_state: &ClusterState) -> bool {
    let (Proposal::Kept { checkpoint, hashes, .. }, Some((logged, its_hashes))) =
        (proposal, &cluster_state.unsynced)
    else {
        return false;
    };
    checkpoint.tick == logged.tick && hashes == its_hashes && **checkpoint == logged.on(&Default::default())
}
