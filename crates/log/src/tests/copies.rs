//! A disk of a copy that has gone its own way is refused by its log alone, whatever its folder's stamp says (P10).

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::lineage::LineageMismatch;
use quayside_cluster::protocol::message::{ArchivedReceipts, PullControl};
use quayside_consensus::Disk;

use super::rig::Rig;
use super::{SHARD, ms, seconds};
use crate::MemoryDisk;

/// The live world, and a copy of it that has been started, and has run for so long.
fn parted(copy_runs: Duration) -> (Rig, Rig) {
    let [live, mut copy] = [(); 2].map(|()| Rig::small(2).with_players(4));
    copy.rng.seed(3);
    copy.restart_all();
    copy.run_for(copy_runs);
    (live, copy)
}

impl Rig {
    pub fn restart_all(&mut self) {
        self.addresses().into_iter().for_each(|replica| self.kill(replica));
        self.addresses().into_iter().for_each(|replica| self.start(replica));
    }

    fn assert_refuses(&mut self, replica: Address, disk: &MemoryDisk) {
        assert!(!self.is_trusted(replica) && self.complaints[&replica].contains("gone its own way"));
        assert!(self.nodes[&replica].disk.entries().eq(disk.entries()));
    }
}

#[test]
fn a_log_of_a_copy_is_refused_however_long_that_ran_and_the_show_goes_on() {
    for (span, restarts) in [(ms(150), false), (ms(150), true), (seconds(8), false), (seconds(8), true)] {
        for group in [SHARD, Group::Control] {
            let (mut live, copy) = parted(span);
            live.run_for(seconds(3));
            let victim = live.followers(group)[0];
            live.restart_with(victim, copy.nodes[&victim].disk.clone());
            if restarts {
                live.restart_all();
            }
            assert!(live.seals_within(seconds(3)) && live.seals_within(seconds(1)));
            live.assert_refuses(victim, &copy.nodes[&victim].disk);

            live.restart_with(victim, MemoryDisk::default());
            live.assert_all_ends_well();
        }
    }
}

/// Each has elected a leader after the same entry. With terms that count by one, their logs would seem to be the same.
#[test]
fn a_log_of_a_copy_is_refused_though_the_live_world_restarted_at_the_same_entry() {
    let (mut live, copy) = parted(seconds(1));
    live.restart_all();
    live.run_for(seconds(3));
    let victim = live.followers(SHARD)[0];
    live.restart_with(victim, copy.nodes[&victim].disk.clone());
    assert!(live.seals_within(seconds(3)));
    live.assert_refuses(victim, &copy.nodes[&victim].disk);
}

/// Nothing says which of the two logs is the live one. The copy has long cut the entries at which they part.
#[test]
fn a_log_of_a_copy_beside_an_empty_disk_stops_its_group_until_it_is_put_right() {
    let (mut live, mut copy) = parted(seconds(85));
    live.run_for(seconds(3));
    let [victim, emptied] = live.followers(SHARD)[..] else { unreachable!() };
    assert!(copy.node(victim).disk.durable_state().unwrap().snapshot.is_some());
    let own = live.nodes[&victim].disk.clone();
    live.restart_with(victim, copy.nodes[&victim].disk.clone());
    live.restart_with(emptied, MemoryDisk::default());
    live.restart_all();
    live.run_for(seconds(3));
    live.assert_refuses(victim, &copy.nodes[&victim].disk);
    assert!(live.leader(SHARD).is_none() && live.nodes[&emptied].disk.entries().len() == 0);

    live.restart_with(victim, own);
    live.assert_all_ends_well();
}

/// The live world has not started since, so hellos take the copy's chain of starts for more of the same.
#[test]
fn a_gate_or_an_archives_folder_from_a_copy_does_not_stop_a_show_and_is_refused_from_then_on() {
    for asked in [Some(0), Some(1), None] {
        let (mut live, copy) = parted(seconds(8));
        let (theirs, receipt) = (copy.witness.cluster_state().lineage, copy.witness.receipt);
        assert_eq!(live.witness.cluster_state().lineage.reconcile(&theirs), Ok(()));
        let pull = PullControl { cluster_state: 0, from: None, cues: None, receipt, modules: 0 };
        match asked.and_then(|nth| live.layout.replicas_of(Group::Control).nth(nth)) {
            Some(replica) => live.arrive(vec![(Address::Gate(GateId(1)), replica, pull.into())]),
            None => {
                live.archived_receipts = Some(ArchivedReceipts { on_disk: receipt, ..Default::default() })
            }
        }
        live.run_for(seconds(3));
        assert!(live.seals_within(seconds(1)), "the copy's receipt has stopped the show");
        assert_eq!(live.witness.cluster_state().lineage.reconcile(&theirs), Err(LineageMismatch::Fork));

        live.restart_all();
        live.assert_all_ends_well();
    }
}

/// Nothing tells it from the only disk that has not gone back.
#[test]
fn an_archives_folder_from_a_copy_keeps_a_stopped_world_from_starting_only_until_it_is_emptied() {
    let (mut live, copy) = parted(seconds(8));
    live.archived_receipts = Some(ArchivedReceipts { on_disk: copy.witness.receipt, ..Default::default() });
    live.restart_all();
    live.run_for(seconds(3));
    assert_eq!(live.leader(Group::Control), None);
    assert!(live.complaints.values().any(|it| it.contains("give the archive its own, or an empty one")));

    live.archived_receipts = Some(ArchivedReceipts::default());
    live.assert_all_ends_well();
}
