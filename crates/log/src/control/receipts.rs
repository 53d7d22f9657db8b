//! Lets whatever outlives the control group's disks prove that they have gone back (`docs/recovery.md`, rule 7).
//!
//! A bare word would let one stolen key stop the group. So each update has a receipt for the last committed entry, made with
//! a secret that only the group's log holds. Each pull shows the asker's latest, and archives keep one with each checkpoint
//! and each segment.
//!
//! A copy of the world has the secret too. So a receipt also names the last start that was logged before its entry.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::message::{ArchivedReceipts, AskReceipts, LogEnd, NoteFork, Receipt};
use quayside_cluster::{Address, Layout, Outbox};
use quayside_consensus::{Consensus, Holder};
use quayside_wire::Time;
use sha2::{Digest, Sha256};

use super::{ControlState, Job};
use crate::to_bytes;

const PASS_ON_EVERY: Duration = Duration::from_millis(100);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// While this replica may need the answers to be trusted, or to seal.
const ASK_HASTILY_EVERY: Duration = Duration::from_millis(20);
/// From when a shard has told its marks. Any one archive may know better, but all may be gone for good.
const WAIT_FOR_ARCHIVES: Duration = Duration::from_secs(5);
/// Once half of them have answered.
const WAIT_FOR_THE_REST: Duration = Duration::from_secs(1);

pub type Secret = [u8; 16];

/// For the last entry that `state` has taken in.
pub fn receipt(state: &ControlState, entry: LogEnd) -> Option<Receipt> {
    let lineage = state.lineage();
    signed(state, Receipt { entry, starts: lineage.starts, start: lineage.last_start(), tag: [0; 16] })
}

/// It is good only in this cluster. A copy that has a name of its own is not behind its original.
fn signed(state: &ControlState, receipt: Receipt) -> Option<Receipt> {
    let message = to_bytes(&(state.lineage().cluster, receipt.entry, receipt.starts, receipt.start));
    let hash = Sha256::new().chain_update(state.secret?).chain_update(message).finalize();
    Some(Receipt { tag: *hash.first_chunk().expect("it is longer"), ..receipt })
}

/// The true receipts that a control replica has been shown, for entries that its log lacks. A follower may only be behind.
#[derive(Debug, Default)]
pub struct Receipts {
    /// The furthest that has come with a pull. It stays when that part ends.
    pulled: Option<(Holder, Receipt)>,
    /// By each archive's latest answer, so that an operator can take away a folder or a store of a copy.
    archived: BTreeMap<Holder, Receipt>,
    archives_heard: Vec<Address>,
    /// It waits for the others no longer.
    waits_until: Option<Time>,
    /// Some part has been served since it started. So not everything has restarted, or another replica has heard enough.
    is_outlived: bool,
    /// It has seen a living leader commit a proposal, and with that its own start.
    is_under_way: bool,
    asked_at: Time,
    pass_on_at: Time,
    tell_of_fork_at: Time,
}

impl Receipts {
    pub fn hear(&mut self, from: Address, shown: Receipt, state: &ControlState, log: &Consensus) {
        self.is_outlived = true;
        let is_further = self.pulled.is_none_or(|(_, known)| known.entry < shown.entry);
        if is_further && is_unmet(shown, state, log) && signed(state, shown) == Some(shown) {
            self.pulled = Some((Holder::Memory(from), shown));
        }
    }

    pub fn hear_archive(
        &mut self,
        from: Address,
        theirs: ArchivedReceipts,
        state: &ControlState,
        log: &Consensus,
    ) {
        theirs.in_memory.into_iter().for_each(|receipt| self.hear(from, receipt, state, log));
        let is_true = |&it: &Receipt| is_unmet(it, state, log) && signed(state, it) == Some(it);
        let on_disk = theirs.on_disk.into_iter().chain(theirs.mark).filter(is_true).max_by_key(|it| it.entry);
        // A store that is away still holds what it held.
        let in_store = theirs.in_store.map(|receipt| (Holder::Store(from), receipt.filter(is_true)));
        for (holder, shown) in [(Holder::Disk(from), on_disk)].into_iter().chain(in_store) {
            self.archived.remove(&holder);
            self.archived.extend(shown.map(|receipt| (holder, receipt)));
        }
        if !self.archives_heard.contains(&from) {
            self.archives_heard.push(from);
        }
    }

    pub fn note_under_way(&mut self) {
        self.is_under_way = true;
    }

    /// Whether a group that has restarted may go on, if nothing that it has heard says otherwise. The first call begins the wait.
    pub fn has_heard_enough(&mut self, now: Time, layout: Layout) -> bool {
        let (heard, all) = (self.archives_heard.len(), usize::from(layout.archives));
        let until = now + if 2 * heard >= all { WAIT_FOR_THE_REST } else { WAIT_FOR_ARCHIVES };
        let waits_until = self.waits_until.get_or_insert(until);
        *waits_until = until.min(*waits_until);
        self.is_outlived || heard == all || now >= *waits_until
    }

    /// The furthest entry that the group has committed, or may have. A receipt from after a start that the log lacks is of
    /// a copy, or of a future that was lost. The two are alike, so such a one stops a group only until that is under way.
    pub fn furthest(&self, state: &ControlState) -> Option<(LogEnd, Holder)> {
        let counts =
            |(_, receipt): &(Holder, Receipt)| !self.is_under_way || state.lineage().has(receipt.start);
        self.all().filter(counts).map(|(holder, receipt)| (receipt.entry, holder)).max()
    }

    /// Whether something of a copy is let in, as its chain of starts only goes further than this group's. Another start here
    /// makes a fork of that, which every part refuses.
    pub fn knows_of_a_copy(&self, state: &ControlState) -> bool {
        self.is_under_way && self.all().any(|(_, receipt)| receipt.starts > state.lineage().starts)
    }

    pub fn forget_those_met(&mut self, state: &ControlState, log: &Consensus) {
        self.pulled.take_if(|(_, receipt)| !is_unmet(*receipt, state, log));
        self.archived.retain(|_, receipt| is_unmet(*receipt, state, log));
    }

    pub fn wake(
        &mut self,
        now: Time,
        layout: Layout,
        is_held_up: bool,
        log: &Consensus,
        out: &mut Outbox<Job>,
    ) {
        if now >= self.asked_at + if log.is_trusted() && !is_held_up { ASK_EVERY } else { ASK_HASTILY_EVERY }
        {
            self.asked_at = now;
            layout.archives().for_each(|archive| out.send(archive, AskReceipts));
        }
        let leader = log.leader().filter(|_| log.term_led().is_none() && now >= self.pass_on_at);
        if let Some(((_, receipt), leader)) = self.pulled.zip(leader) {
            self.pass_on_at = now + PASS_ON_EVERY;
            out.send(Address::Log(Group::Control, leader), receipt);
        }
    }

    /// For a group that a store's receipt has stopped. If that is from after a start that the log lacks, it may be a trial's.
    pub fn tell_of_fork(&mut self, now: Time, layout: Layout, state: &ControlState, out: &mut Outbox<Job>) {
        let ours = state.lineage();
        if now >= self.tell_of_fork_at && self.archived.values().any(|it| !ours.has(it.start)) {
            self.tell_of_fork_at = now + ASK_EVERY;
            layout.archives().for_each(|archive| out.send(archive, NoteFork { ours: Box::new(ours) }));
        }
    }

    fn all(&self) -> impl Iterator<Item = (Holder, Receipt)> {
        self.archived.iter().map(|(&holder, &receipt)| (holder, receipt)).chain(self.pulled)
    }
}

/// A receipt of a course from which the log has long parted is none of its concern.
fn is_unmet(receipt: Receipt, state: &ControlState, log: &Consensus) -> bool {
    !log.holds(receipt.entry) && {
        let lineage = state.lineage();
        receipt.starts > lineage.starts || lineage.has(receipt.start)
    }
}
