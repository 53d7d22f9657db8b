//! Sees each checkpoint onto a majority of the archives' disks, and then into the log.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use super::tally::Tally;
use crate::address::ArchiveId;
use crate::control::Proposal;
use crate::finality::Checkpoint;
use crate::follower::Follower;
use crate::message::Keep;
use crate::{Address, Layout, Outbox};

const AGAIN: Duration = Duration::from_millis(100);
/// With disks so slow that this many are under way, the oldest is given up.
const MOST_PENDING: usize = 4;

#[derive(Default)]
pub struct Keeper {
    pending: VecDeque<(Arc<Checkpoint>, BTreeSet<ArchiveId>)>,
    again: Time,
}

impl Keeper {
    pub fn add(&mut self, checkpoint: Arc<Checkpoint>) {
        if self.pending.len() == MOST_PENDING {
            self.pending.pop_front();
        }
        self.pending.push_back((checkpoint, BTreeSet::new()));
        self.again = Time::default();
    }

    pub fn stored(&mut self, archive: ArchiveId, tick: Tick, layout: Layout) {
        let Some((_, holders)) = self.pending.iter_mut().find(|(checkpoint, _)| checkpoint.tick == tick)
        else {
            return;
        };
        if holders.insert(archive) && holders.len() == majority(layout) {
            self.again = Time::default();
        }
    }

    /// Only the leading director does this. The others hold their checkpoints in case they come to lead.
    pub fn wake<Job>(
        &mut self,
        now: Time,
        tally: &Tally,
        control: &Follower,
        layout: Layout,
        out: &mut Outbox<Job>,
    ) {
        let Some(kept) = control.notice().map(|notice| notice.kept.tick).filter(|_| now >= self.again) else {
            return;
        };
        self.again = now + AGAIN;
        for (checkpoint, holders) in self.pending.iter().rev().take_while(|(later, _)| later.tick > kept) {
            let checkpoint = checkpoint.clone();
            if holders.len() >= majority(layout) {
                let since = tally.announced_from(kept.next()).take_while(|said| said.tick <= checkpoint.tick);
                let digests = since.map(|said| said.digest).collect();
                return control.propose(Proposal::Kept { checkpoint, digests }, out);
            }
            for archive in (0..layout.archives).map(ArchiveId).filter(|archive| !holders.contains(archive)) {
                out.send(Address::Archive(archive), Keep { checkpoint: checkpoint.clone() });
            }
        }
    }
}

fn majority(layout: Layout) -> usize {
    usize::from(layout.archives) / 2 + 1
}
