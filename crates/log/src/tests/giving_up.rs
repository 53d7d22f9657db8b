//! Four replicas of five wait for the fifth. If they are told that disks never roll back, they go on by themselves once it has been
//! away for long (`docs/recovery.md`, rule 13).

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId};

use super::old_disks::show;
use super::rig::Rig;
use super::{SHARD, seconds};
use crate::MemoryDisk;

fn machine(number: u8) -> [Address; 2] {
    [SHARD, Group::Control].map(|group| Address::Log(group, ReplicaId(number)))
}

impl Rig {
    fn switch_off(&mut self, machines: &[u8]) {
        for replica in machines.iter().copied().flat_map(machine) {
            self.kill(replica);
            self.node(replica).is_off = true;
        }
    }

    fn boot(&mut self, machines: &[u8]) {
        machines.iter().copied().flat_map(machine).for_each(|replica| self.start(replica));
    }

    /// The last inputs are on the disks of machines 0 to 2 alone. Gives every disk as it was before those.
    fn cut_the_power(&mut self) -> Vec<(Address, MemoryDisk)> {
        [3, 4].into_iter().flat_map(machine).for_each(|replica| self.node(replica).paused = true);
        let backups = Vec::from_iter(self.nodes.iter().map(|(&replica, node)| (replica, node.disk.clone())));
        self.run_until_more_are_accepted();
        self.switch_off(&[0, 1, 2, 3, 4]);
        backups
    }

    fn roll_back(&mut self, number: u8, backups: &[(Address, MemoryDisk)]) {
        for (replica, backup) in backups.iter().filter(|it| machine(number).contains(&it.0)) {
            self.swap_disk(*replica, backup.clone());
        }
    }
}

/// The marks go back with the logs, as both groups are on the same machines.
#[test]
fn four_machines_wait_for_the_fifth_and_lose_nothing_though_two_of_their_disks_have_gone_back() {
    let (mut rig, _) = show::<5>();
    let backups = rig.cut_the_power();
    [1, 2].into_iter().for_each(|number| rig.roll_back(number, &backups));
    rig.boot(&[1, 2, 3, 4]);
    assert!(!rig.seals_within(seconds(14)));
    assert!(rig.complaints[&machine(3)[0]].ends_with("start shard0-0"), "{:?}", rig.complaints);
    rig.boot(&[0]);
    assert!(rig.seals_within(seconds(2)), "{:?}", rig.complaints);
    rig.assert_all_ends_well();
}

fn show_whose_disks_never_roll_back() -> Rig {
    let mut rig = Rig::new(1, 1, 5, u32::MAX);
    rig.disks_never_roll_back = true;
    rig.switch_off(&[0, 1, 2, 3, 4]);
    rig.boot(&[0, 1, 2, 3, 4]);
    let mut rig = rig.with_players(8);
    rig.witness.chatter = 0.3;
    rig
}

#[test]
fn four_machines_go_on_after_a_power_cut_though_the_disk_of_one_has_gone_back_or_is_empty_or_full() {
    for harm in ["none", "back", "empty", "full"] {
        let mut rig = show_whose_disks_never_roll_back();
        let backups = rig.cut_the_power();
        match harm {
            "back" => rig.roll_back(1, &backups),
            "empty" => machine(1).into_iter().for_each(|it| rig.swap_disk(it, MemoryDisk::default())),
            _ => machine(1).into_iter().for_each(|it| rig.node(it).disk.full = harm == "full"),
        }
        rig.boot(&[1, 2, 3, 4]);
        assert!(!rig.seals_within(seconds(9)), "a machine that is slow to boot was given up");
        assert!(rig.seals_within(seconds(3)), "{harm}: {:?}", rig.complaints);
        rig.assert_all_ends_well();
    }
}

#[test]
fn two_of_five_that_reboot_while_a_third_dies_go_on_as_soon_as_they_are_back() {
    let mut rig = show_whose_disks_never_roll_back();
    rig.switch_off(&[1, 2]);
    rig.run_for(seconds(1));
    rig.switch_off(&[0]);
    rig.run_for(seconds(11));
    rig.boot(&[1, 2]);
    assert!(rig.seals_within(seconds(2)), "{:?}", rig.complaints);
    rig.assert_all_ends_well();
}

#[test]
fn four_machines_go_on_after_each_of_several_power_cuts_whichever_is_left_off() {
    let mut rig = show_whose_disks_never_roll_back();
    rig.witness.chatter = 0.05;
    for on in [[1, 2, 3, 4], [0, 2, 3, 4], [0, 2, 3, 4]] {
        rig.switch_off(&[0, 1, 2, 3, 4]);
        rig.boot(&on);
        assert!(rig.seals_within(seconds(12)), "{:?}", rig.complaints);
        rig.run_until_more_are_accepted();
    }
    rig.assert_all_ends_well();
}

/// With the one that is away, that would be three lost disks.
#[test]
fn four_machines_wait_for_the_fifth_if_two_of_their_disks_are_empty_or_fall_short_of_a_mark() {
    for are_empty in [true, false] {
        let mut rig = show_whose_disks_never_roll_back();
        let backups = rig.cut_the_power();
        for (replica, backup) in
            backups.into_iter().filter(|it| [1, 2].map(|it| machine(it)[0]).contains(&it.0))
        {
            rig.swap_disk(replica, if are_empty { MemoryDisk::default() } else { backup });
        }
        rig.boot(&[1, 2, 3, 4]);
        assert!(!rig.seals_within(seconds(14)));
        assert!(rig.complaints[&machine(3)[0]].ends_with("start shard0-0"), "{:?}", rig.complaints);
        rig.assert_all_ends_well();
    }
}

#[test]
fn a_replica_that_one_of_the_four_still_hears_is_not_given_up() {
    let mut rig = show_whose_disks_never_roll_back();
    rig.switch_off(&[0, 1, 2, 3, 4]);
    let [far, near] = [0, 1].map(|number| machine(number)[0]);
    rig.allow(move |from, to, _| ![from, to].contains(&far) || [from, to].contains(&near));
    rig.boot(&[0, 1, 2, 3, 4]);
    assert!(!rig.seals_within(seconds(14)));
    rig.assert_all_ends_well();
}
