//! Each rule for old disks has a story here that goes wrong without it (P10).

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::message::RaftKind;
use quayside_consensus::Disk;

use super::rig::{Fate, Rig, group_of};
use super::{SHARD, ms, seconds};
use crate::MemoryDisk;

/// With the shard's leader, and then its followers.
pub fn show<const REPLICAS: usize>() -> (Rig, [Address; REPLICAS]) {
    let mut rig = Rig::new(1, 1, REPLICAS as u8, u32::MAX).with_players(8);
    rig.witness.chatter = 0.3;
    let replicas = [rig.leader(SHARD).into_iter().collect(), rig.followers(SHARD)].concat();
    (rig, replicas.try_into().unwrap())
}

impl Rig {
    /// Only such words pass within the shard.
    pub fn allow(&mut self, passes: impl Fn(Address, Address, Option<RaftKind>) -> bool + 'static) {
        self.censor(move |from, to, kind| match group_of(from) != SHARD || passes(from, to, kind) {
            true => Fate::Sent,
            false => Fate::Lost,
        });
    }

    pub fn restart_with(&mut self, address: Address, disk: MemoryDisk) {
        self.swap_disk(address, disk);
        self.start(address);
    }

    pub fn run_until_more_are_accepted(&mut self) {
        self.run_for(ms(15));
        let before = self.accepted();
        self.run_until("more inputs were accepted", |rig| rig.accepted() > before + 5);
    }

    fn has_voted_in(&self, address: Address, term: u64) -> bool {
        let hard_state = self.nodes[&address].disk.clone().durable_state().unwrap().hard_state;
        hard_state.term == term && hard_state.vote != 0
    }
}

fn between(ends: &[Address], from: Address, to: Address) -> bool {
    ends.contains(&from) && ends.contains(&to)
}

#[test]
fn a_rewound_follower_does_not_help_elect_a_leader_that_lacks_acknowledged_inputs() {
    let (mut rig, [leader, rewound, behind]) = show();
    let backup = rig.nodes[&rewound].disk.clone();
    rig.node(behind).deaf = true;
    rig.run_until_more_are_accepted();

    rig.kill(leader);
    rig.restart_with(rewound, backup);
    rig.heal(behind);
    rig.run_for(seconds(1));
    assert_eq!(rig.leader(SHARD), None);
    assert!(rig.complaints[&rewound].ends_with(&format!("start {leader}")));
    rig.assert_all_ends_well();
}

#[test]
fn two_wiped_replicas_of_five_do_not_vouch_for_each_other() {
    let (mut rig, [leader, first, second, ..]) = show::<5>();
    rig.allow(move |from, to, _| between(&[leader, first, second], from, to) || group_of(to) != SHARD);
    rig.run_until_more_are_accepted();

    rig.kill(leader);
    rig.allow(|_, _, _| true);
    rig.restart_with(first, MemoryDisk::default());
    rig.restart_with(second, MemoryDisk::default());
    rig.run_for(seconds(1));
    assert_eq!(rig.leader(SHARD), None);
    rig.assert_all_ends_well();
}

#[test]
fn a_rewound_follower_does_not_go_back_to_a_deposed_leader() {
    let (mut rig, [deposed, heir, rewound]) = show();
    let backup = rig.nodes[&rewound].disk.clone();
    rig.node(deposed).paused = true;
    rig.allow(move |from, to, _| between(&[heir, rewound], from, to) || group_of(to) != SHARD);
    rig.run_until_more_are_accepted();
    assert_eq!(rig.leader(SHARD), Some(heir));

    rig.allow(move |from, to, kind| kind.is_none() || between(&[deposed, rewound], from, to));
    rig.restart_with(rewound, backup);
    rig.node(deposed).paused = false;
    rig.run_for(ms(500));
    rig.assert_all_ends_well();
}

#[test]
fn a_wiped_replica_does_not_vote_twice_in_one_term() {
    let (mut rig, [old, first, wiped, bystander, second]) = show();
    rig.node(old).paused = true;
    let is_ballot = |kind| !matches!(kind, Some(RaftKind::Append | RaftKind::Heartbeat));
    rig.allow(move |from, to, kind| between(&[first, wiped, bystander], from, to) && is_ballot(kind));
    rig.run_until("it won", |rig| rig.nodes[&first].replica.as_ref().unwrap().log.term_led() == Some(2));

    rig.node(first).paused = true;
    rig.allow(move |from, to, kind| match kind {
        None => from != first,
        Some(RaftKind::PreVote | RaftKind::Vote) => from == old && [wiped, second].contains(&to),
        Some(_) => [wiped, second].contains(&from) && to == old,
    });
    rig.restart_with(wiped, MemoryDisk::default());
    rig.node(old).paused = false;
    rig.run_for(seconds(1));
    rig.assert_all_ends_well();
}

#[test]
fn a_vote_does_not_outlive_the_disk_that_recorded_it() {
    let (mut rig, [leader, candidate, rewound, slow, loyal]) = show();
    let backup = rig.nodes[&rewound].disk.clone();
    rig.node(leader).paused = true;
    let canvass = move |from, to, kind| match kind {
        _ if group_of(from) != SHARD => Fate::Sent,
        Some(RaftKind::Vote) if to == slow => Fate::Held,
        Some(RaftKind::PreVote | RaftKind::Vote) if from == candidate && [rewound, slow].contains(&to) => {
            Fate::Sent
        }
        Some(RaftKind::PreVoteResponse | RaftKind::VoteResponse) if to == candidate => Fate::Sent,
        _ => Fate::Lost,
    };
    rig.censor(canvass);
    rig.run_until("one vote was given", |rig| rig.has_voted_in(rewound, 2));
    rig.run_for(ms(1));
    rig.node(candidate).paused = true;

    // The voter forgets, and helps the old leader to commit more.
    rig.censor(move |from, to, kind| match kind {
        None if from != candidate && to != candidate => Fate::Sent,
        Some(kind) if kind != RaftKind::PreVote && between(&[leader, rewound, loyal], from, to) => Fate::Sent,
        _ => canvass(from, to, kind),
    });
    rig.restart_with(rewound, backup);
    rig.node(leader).paused = false;
    rig.run_until_more_are_accepted();

    rig.node(leader).paused = true;
    rig.allow(move |from, to, kind| kind.is_some() && (from == candidate || to == candidate));
    rig.run_until("the other vote was given", |rig| rig.has_voted_in(slow, 2));
    rig.run_for(ms(1));
    rig.node(candidate).paused = false;
    rig.run_for(ms(500));
    rig.assert_all_ends_well();
}

#[test]
fn replicas_do_not_wait_for_ever_for_entries_that_a_crash_took_from_their_only_holder() {
    let (mut rig, [leader, first, second]) = show();
    rig.allow(|_, _, kind| kind.is_none());
    let backup = rig.nodes[&leader].disk.clone();
    rig.run_for(ms(30));
    for follower in [first, second] {
        rig.kill(follower);
        rig.start(follower);
    }
    rig.run_for(ms(100));
    assert!(!rig.is_trusted(first) && !rig.is_trusted(second));

    rig.restart_with(leader, backup);
    rig.assert_all_ends_well();
}

/// P7. The two that are left restart in turn, with any disk.
#[test]
fn two_replicas_of_three_go_on_though_either_restarts_after_the_third_has_died() {
    for (is_off, noticed_within) in [(false, seconds(1)), (true, seconds(12))] {
        let (mut rig, [leader, follower, third]) = show();
        let backup = rig.nodes[&leader].disk.clone();
        rig.node(third).is_off = is_off;
        rig.kill(third);
        rig.run_for(noticed_within);
        let own = rig.nodes[&follower].disk.clone();
        for (replica, disk) in [(follower, own), (leader, backup), (follower, MemoryDisk::default())] {
            rig.restart_with(replica, disk);
            rig.run_for(seconds(1));
            rig.run_until_more_are_accepted();
        }
        rig.assert_all_ends_well();
    }
}

/// One machine has been lost for a while, with a replica of each group, and then the power is cut.
#[test]
fn two_machines_of_three_go_on_after_a_power_cut_if_the_third_had_died_before_it() {
    for rewinds in [false, true] {
        let (mut rig, [leader, _, third]) = show();
        let lost = [third, rig.followers(Group::Control)[0]];
        lost.into_iter().for_each(|replica| rig.kill(replica));
        rig.run_for(seconds(1));
        let backup = rig.nodes[&leader].disk.clone();
        rig.run_until_more_are_accepted();

        rig.addresses().into_iter().for_each(|replica| rig.kill(replica));
        if rewinds {
            rig.swap_disk(leader, backup);
        }
        rig.addresses().into_iter().filter(|it| !lost.contains(it)).for_each(|replica| rig.start(replica));
        assert!(rig.seals_within(seconds(2)), "{:?}", rig.complaints);
        rig.assert_all_ends_well();
    }
}

/// The last inputs are on its disk alone, as the leader's has gone back to when it was evicted.
#[test]
fn two_that_had_evicted_the_third_wait_for_it_after_a_power_cut_if_it_had_come_back() {
    let (mut rig, [leader, behind, third]) = show();
    rig.kill(third);
    rig.run_for(seconds(1));
    let backup = rig.nodes[&leader].disk.clone();
    rig.start(third);
    rig.run_until("it was trusted", |rig| rig.is_trusted(third));
    rig.kill(behind);
    rig.run_until_more_are_accepted();

    rig.kill(third);
    rig.restart_with(leader, backup);
    rig.start(behind);
    rig.run_for(seconds(2));
    assert!(!rig.is_trusted(leader) && !rig.is_trusted(behind));
    rig.assert_all_ends_well();
}

#[test]
fn a_replica_that_was_only_paused_for_some_seconds_takes_the_place_of_one_that_dies() {
    let (mut rig, [leader, _, paused]) = show();
    rig.node(paused).paused = true;
    rig.run_for(seconds(8));
    rig.kill(leader);
    rig.node(paused).paused = false;
    rig.run_until_more_are_accepted();
    rig.assert_all_ends_well();
}

#[test]
fn a_leader_that_wakes_after_it_was_evicted_gets_nothing_from_a_follower_whose_disk_has_gone_back() {
    let (mut rig, [evicted, heir, rewound]) = show();
    let backup = rig.nodes[&rewound].disk.clone();
    rig.node(evicted).paused = true;
    rig.run_for(seconds(12));
    rig.restart_with(rewound, backup);
    rig.run_until("it was trusted", |rig| rig.is_trusted(rewound));

    rig.allow(move |from, to, _| from != heir && to != heir);
    rig.node(evicted).paused = false;
    rig.run_for(seconds(1));
    assert!(!rig.is_trusted(evicted));
    rig.assert_all_ends_well();
}

/// Bug 45, as far as it is left. The last entries may be on the missing disk, and on one that has gone back.
#[test]
#[should_panic(expected = "with an empty folder")]
fn after_a_power_cut_the_venue_goes_on_though_one_machine_does_not_boot() {
    let (mut rig, [.., lost]) = show::<3>();
    rig.addresses().into_iter().for_each(|replica| rig.kill(replica));
    rig.addresses().into_iter().filter(|&replica| replica != lost).for_each(|replica| rig.start(replica));
    rig.run_for(seconds(15));
    assert!(rig.seals_within(seconds(2)), "{:?}", rig.complaints);
}

/// Nor is mere silence enough for an eviction, until it has lasted 10 s.
#[test]
#[should_panic(expected = "with an empty folder")]
fn the_venue_goes_on_if_a_replica_restarts_soon_after_another_has_fallen_silent() {
    let (mut rig, [_, restarted, silent]) = show::<3>();
    rig.node(silent).paused = true;
    rig.run_for(seconds(5));
    rig.kill(restarted);
    rig.start(restarted);
    rig.run_for(seconds(15));
    assert!(rig.seals_within(seconds(2)), "{:?}", rig.complaints);
}

/// Why they must wait, though every answer has a mark on the disks of another group: those may be on the same two machines.
#[test]
fn two_machines_do_not_go_on_by_the_marks_alone_as_one_may_have_gone_back_in_both_groups() {
    let (mut rig, _) = show::<3>();
    let [rewound, lost, behind] =
        [0, 1, 2].map(|id| [SHARD, Group::Control].map(|it| Address::Log(it, ReplicaId(id))));
    behind.into_iter().for_each(|replica| rig.node(replica).paused = true);
    let backups = rewound.map(|replica| (replica, rig.nodes[&replica].disk.clone()));
    rig.run_until_more_are_accepted();

    rig.addresses().into_iter().for_each(|replica| rig.kill(replica));
    backups.into_iter().for_each(|(replica, backup)| rig.swap_disk(replica, backup));
    rig.run_for(ms(10));
    rig.addresses().into_iter().filter(|it| !lost.contains(it)).for_each(|replica| rig.start(replica));
    rig.run_for(seconds(8));
    rig.assert_all_ends_well();
}

/// It could not write the eviction, and so has none to forget.
#[test]
fn a_replica_that_was_evicted_comes_back_beside_one_whose_disk_was_full_all_the_while() {
    let (mut rig, [full, _, third]) = show();
    rig.node(full).disk.full = true;
    rig.kill(third);
    rig.run_for(seconds(1));
    rig.start(third);
    assert!(rig.seals_within(seconds(2)), "{:?}", rig.complaints);
    rig.assert_all_ends_well();
}

/// It must end that eviction all the same. With that on its disk, and an old disk in the leader's place, the two would go on without the third's entries.
#[test]
fn a_replica_that_was_evicted_comes_back_beside_one_whose_disk_has_filled_since() {
    let (mut rig, [_, full, third]) = show();
    rig.kill(third);
    rig.run_for(seconds(1));
    rig.node(full).disk.full = true;
    rig.start(third);
    rig.run_for(seconds(15));
    assert!(rig.seals_within(seconds(2)), "two sound replicas wait: {:?}", rig.complaints);
    assert_eq!(rig.node(full).disk.durable_state().unwrap().hard_state.eviction, None);
    rig.assert_all_ends_well();
}
