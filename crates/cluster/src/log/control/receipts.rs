//! Lets any part that outlives the control group's disks prove that they have gone back (`docs/recovery.md`, rule 7).
//!
//! A part's bare word would let one stolen key stop the group. So each update has a receipt for the last committed entry, made
//! with a secret that only the group's log holds, and each pull shows the asker's latest.

use std::time::Duration;

use quayside_wire::Time;
use sha2::{Digest, Sha256};

use crate::log::Job;
use crate::log::consensus::Consensus;
use crate::protocol::address::Group;
use crate::protocol::message::{LogEnd, Receipt};
use crate::{Address, Outbox};

const PASS_ON_EVERY: Duration = Duration::from_millis(100);

pub type Secret = [u8; 16];

pub fn receipt(secret: Secret, entry: LogEnd) -> Receipt {
    let message = [entry.term, entry.index].map(u64::to_le_bytes).concat();
    let hash = Sha256::new().chain_update(secret).chain_update(message).finalize();
    Receipt { entry, tag: *hash.first_chunk().expect("it is longer") }
}

/// The latest true receipt for an entry that this replica's log lacks. A follower may only be behind.
#[derive(Debug, Default)]
pub struct Unmet {
    receipt: Option<Receipt>,
    pass_on_at: Time,
}

impl Unmet {
    pub fn is_any(&self) -> bool {
        self.receipt.is_some()
    }

    pub fn hear(&mut self, shown: Receipt, secret: Option<Secret>, log: &Consensus) {
        let is_news = !log.holds(shown.entry) && self.receipt.is_none_or(|known| known.entry < shown.entry);
        if is_news && secret.is_some_and(|secret| receipt(secret, shown.entry) == shown) {
            self.receipt = Some(shown);
        }
    }

    pub fn wake(&mut self, now: Time, log: &Consensus, out: &mut Outbox<Job>) {
        self.receipt.take_if(|receipt| log.holds(receipt.entry));
        let leader = log.leader().filter(|_| log.term_led().is_none() && now >= self.pass_on_at);
        if let Some((receipt, leader)) = self.receipt.zip(leader) {
            self.pass_on_at = now + PASS_ON_EVERY;
            out.send(Address::Log(Group::Control, leader), receipt);
        }
    }
}
