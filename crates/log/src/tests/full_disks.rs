//! A log that has filled its own disks goes on by itself once it can be cut (P7, P10).

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::message::Submit;
use quayside_consensus::Disk;
use quayside_world::InputNumber;

use super::old_disks::show;
use super::rig::Rig;
use super::{SHARD, ms, seconds};
use crate::MemoryDisk;

#[test]
fn a_control_group_that_fills_its_disks_while_the_store_is_away_goes_on_once_that_is_back() {
    let mut rig = Rig::small(1).with_players(2);
    let replicas: Vec<_> = rig.layout.replicas_of(Group::Control).collect();
    (rig.witness.archiving, rig.witness.chatter) = (false, 0.02);
    replicas.iter().for_each(|&replica| rig.node(replica).disk.most_entries = Some(5000));
    rig.run_for(seconds(170));
    assert!(!rig.seals_within(seconds(2)), "it never stopped");

    rig.witness.archiving = true;
    rig.run_for(seconds(5));
    rig.assert_all_ends_well();
}

/// The store has been back for a while, and nobody needs what filled that disk. So one crash should cost nothing.
#[test]
fn a_replica_with_a_smaller_disk_frees_it_once_the_store_is_back() {
    for (group, leads) in [(SHARD, false), (SHARD, true), (Group::Control, false), (Group::Control, true)] {
        let (mut rig, _) = show::<3>();
        let [first, other] = rig.followers(group)[..] else { unreachable!() };
        let small = if leads { rig.leader(group).unwrap() } else { first };
        (rig.witness.archiving, rig.witness.chatter) = (false, 0.0);
        rig.node(small).disk.most_entries = Some(5000);
        let since = rig.now;
        rig.run_for(seconds(200));
        assert!(rig.node(small).disk.is_nearly_full());
        rig.witness.archiving = true;
        rig.run_for(seconds(30));
        assert!(rig.worst_seal(since).as_millis() < 400 && !rig.node(small).disk.is_nearly_full());

        rig.kill(other);
        assert!(rig.seals_within(seconds(2)), "one crash stopped {group:?}");
        rig.assert_all_ends_well();
    }
}

/// While commits need that replica it is sent all that it had been spared, which does not fit.
#[test]
fn a_replica_with_a_smaller_disk_frees_it_though_another_was_down_while_the_store_was_away() {
    let (mut rig, [_, small, other]) = show::<3>();
    (rig.witness.archiving, rig.witness.chatter) = (false, 0.0);
    rig.node(small).disk.most_entries = Some(5000);
    rig.run_for(seconds(200));
    rig.kill(other);
    rig.run_for(seconds(2));
    rig.start(other);
    rig.witness.archiving = true;
    rig.run_for(seconds(30));
    assert!(rig.seals_within(seconds(2)));
    assert!(!rig.node(small).disk.is_nearly_full(), "it stays full");
}

#[test]
fn a_replica_whose_disk_is_too_small_for_the_log_that_it_lacks_is_refilled_once_that_has_been_cut() {
    for group in [SHARD, Group::Control] {
        let (mut rig, _) = show::<3>();
        let small = rig.followers(group)[0];
        (rig.witness.archiving, rig.witness.chatter) = (false, 0.0);
        rig.run_for(seconds(200));
        rig.restart_with(small, MemoryDisk::default());
        rig.node(small).disk.most_entries = Some(5000);
        rig.run_for(seconds(10));
        assert!(rig.node(small).disk.is_nearly_full());

        rig.witness.archiving = true;
        rig.run_for(seconds(30));
        assert!(rig.is_trusted(small) && !rig.node(small).disk.is_nearly_full(), "it stays full");
    }
}

impl Rig {
    fn bytes_of(&self, replica: Address) -> usize {
        self.nodes[&replica].disk.entries().map(|entry| entry.data.len()).sum()
    }

    /// The shard's disks hold so many bytes, and are nearly full with seven eighths of them, as real ones are. Returns
    /// whether they ever were.
    fn run_on_disks_of(&mut self, bytes: usize, span: Duration, mut meanwhile: impl FnMut(&mut Rig)) -> bool {
        let mut were_nearly_full = false;
        for _ in 0..span.as_millis() / 100 {
            meanwhile(self);
            for replica in Vec::from_iter(self.layout.replicas_of(SHARD)) {
                let is_nearly_full = self.bytes_of(replica) > bytes / 8 * 7;
                assert!(self.bytes_of(replica) < bytes, "the reserve is spent");
                let disk = &mut self.node(replica).disk;
                disk.most_entries = is_nearly_full.then(|| disk.entries().len() * 21 / 20);
                were_nearly_full |= is_nearly_full;
            }
            self.run_for(ms(100));
        }
        were_nearly_full
    }
}

/// Returns the size of the disks, which hold three times what the players need, and whether the thief has filled them.
fn flooded_by_a_stolen_key() -> (Rig, usize, bool) {
    let mut rig = Rig::small(1).with_players(16);
    rig.run_for(seconds(100));
    let disks = 3 * rig.bytes_of(rig.leader(SHARD).unwrap());
    let bodies = Vec::from_iter((0..16).map(|player| rig.witness.admitted(player).body));

    rig.witness.chatter = 0.0;
    let mut number = 10_000;
    let flood = |rig: &mut Rig| {
        let (tick, mut inputs) = (rig.witness.cluster_state().schedule.tick_at(rig.now), Vec::new());
        for _ in 0..100 {
            number += 1;
            inputs.extend(bodies.iter().map(|&body| rig.witness.make(body, InputNumber(number), tick)));
        }
        rig.witness.tell_all(Address::Gate(GateId(1)), SHARD, Submit { inputs }.into());
    };
    let are_filled = rig.run_on_disks_of(disks, seconds(30), flood);
    (rig, disks, are_filled)
}

/// An open bug: see `journal/what-a-stolen-key-can-still-do.md`.
#[test]
#[should_panic(expected = "the flood filled the disks")]
fn a_stolen_gate_key_cannot_fill_disks_that_hold_three_times_what_the_players_need() {
    assert!(!flooded_by_a_stolen_key().2, "the flood filled the disks");
}

/// P9: the venue recovers by itself when the load falls.
#[test]
fn a_shard_whose_disks_a_stolen_key_has_filled_goes_on_once_the_thief_has_gone() {
    let (mut rig, disks, are_filled) = flooded_by_a_stolen_key();
    assert!(are_filled, "the flood filled nothing");
    rig.run_on_disks_of(disks, seconds(90), |_| {});
    assert!(!rig.run_on_disks_of(disks, seconds(1), |_| {}) && rig.seals_within(seconds(2)));
}
