//! A log that has filled its own disks goes on by itself once it can be cut (P7, P10).

use super::old_disks::show;
use super::rig::Rig;
use super::{SHARD, seconds};
use crate::log::Disk;
use crate::protocol::address::Group;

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
