//! A group that may have lost entries stops and says what to do, and a full disk stops nobody (P10).

use std::collections::VecDeque;
use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, GateId, Group};
use quayside_cluster::protocol::calls::{Action, Call};
use quayside_cluster::protocol::message::{
    ArchivedReceipts, DirectorHeartbeat, LogEnd, PullControl, RaftKind, Receipt,
};
use quayside_cluster::{Address, Message};
use quayside_consensus::Disk;
use quayside_wire::PlayerId;
use quayside_world::Tick;

use super::old_disks::show;
use super::rig::{Fate, Rig, group_of};
use super::witness::Player;
use super::{SHARD, for_each_seed, ms, seconds};
use crate::MemoryDisk;

impl Rig {
    /// Restarts these with empty disks, and returns the disks that they had.
    fn lose_logs(&mut self, victims: &[Address]) -> Vec<MemoryDisk> {
        victims.iter().for_each(|&victim| self.kill(victim));
        let disks = victims.iter().map(|victim| self.nodes[victim].disk.clone()).collect();
        victims.iter().for_each(|&victim| self.restart_with(victim, MemoryDisk::default()));
        disks
    }

    fn assert_stopped(&mut self, group: Group, blank: &[Address]) {
        self.run_for(seconds(5));
        assert_eq!(self.leader(group), None);
        for replica in blank {
            assert!(!self.is_trusted(*replica) && self.nodes[replica].disk.entries().len() == 0);
            let complaint = &self.complaints[replica];
            assert!(complaint.contains("may have lost acknowledged entries"), "{complaint}");
            assert!(complaint.contains("quayside restore"), "{complaint}");
        }
    }
}

#[test]
fn a_majority_without_their_logs_stop_until_the_logs_are_back() {
    for (group, (replicas, lost)) in [SHARD, Group::Control]
        .into_iter()
        .flat_map(|group| [(3, 2), (3, 3), (5, 3), (5, 5)].map(|it| (group, it)))
    {
        let mut rig = Rig::new(1, 1, replicas, u32::MAX).with_players(4);
        let victims: Vec<_> = rig.layout.replicas_of(group).take(lost).collect();
        let disks = rig.lose_logs(&victims);
        rig.assert_stopped(group, &victims);

        victims.into_iter().zip(disks).for_each(|(victim, disk)| rig.restart_with(victim, disk));
        rig.assert_all_ends_well();
    }
}

#[test]
fn a_group_that_is_rewound_as_one_stops_if_the_world_has_gone_further() {
    for group in [SHARD, Group::Control] {
        let mut rig = Rig::small(1).with_players(4);
        let victims: Vec<_> = rig.layout.replicas_of(group).collect();
        let backups: Vec<_> = victims.iter().map(|victim| rig.nodes[victim].disk.clone()).collect();
        rig.run_for(seconds(5));
        let disks = rig.lose_logs(&victims);
        // A term that the backups begin is one that the real disks have yet to use.
        let leaders = rig.leaders.clone();
        victims.iter().zip(backups).for_each(|(&victim, backup)| rig.restart_with(victim, backup));
        rig.run_for(ms(500));
        let held = |rig: &Rig| victims.iter().map(|victim| rig.nodes[victim].disk.entries().len()).max();
        let before = held(&rig);
        rig.run_for(seconds(3));
        assert_eq!(held(&rig), before);
        assert!(victims.iter().all(|victim| rig.complaints[victim].contains("quayside restore")));

        victims.into_iter().zip(disks).for_each(|(victim, disk)| rig.restart_with(victim, disk));
        rig.leaders = leaders;
        rig.assert_all_ends_well();
    }
}

impl Rig {
    /// One replica of a group of three dies, and the others go on for a while. Returns those, with their disks from before.
    fn go_on_without_one(&mut self, group: Group, span: Duration) -> [(Address, MemoryDisk); 2] {
        let [follower, behind] = self.followers(group)[..] else { unreachable!() };
        self.kill(behind);
        let backups = [self.leader(group).unwrap(), follower].map(|it| (it, self.nodes[&it].disk.clone()));
        self.witness.archiving = false;
        self.run_for(span);
        backups
    }

    /// Returns the disks that they had.
    fn swap_disks(&mut self, disks: [(Address, MemoryDisk); 2]) -> [(Address, MemoryDisk); 2] {
        disks.map(|(replica, disk)| {
            self.kill(replica);
            let had = self.nodes[&replica].disk.clone();
            self.swap_disk(replica, disk);
            (replica, had)
        })
    }

    fn start_all(&mut self) {
        self.addresses().into_iter().for_each(|replica| self.start(replica));
    }

    fn says_that_it_has_stopped(&self, group: Group) -> bool {
        let mut complaints = self.layout.replicas_of(group).filter_map(|it| self.complaints.get(&it));
        complaints.any(|complaint| complaint.contains("may have lost acknowledged entries"))
    }
}

/// The other group knows better: by its memory of the last answer, or after a power cut by its disks.
#[test]
fn a_group_with_two_rewound_disks_of_three_stops_and_loses_nothing_once_they_are_put_right() {
    for group in [SHARD, Group::Control] {
        for (lost, is_power_cut) in [(1000, false), (40, false), (1000, true), (100, true)] {
            let (mut rig, _) = show::<3>();
            let backups = rig.go_on_without_one(group, ms(lost));
            rig.addresses().into_iter().filter(|_| is_power_cut).for_each(|replica| rig.kill(replica));
            let latest = rig.swap_disks(backups);
            rig.start_all();
            rig.run_for(seconds(3));
            assert!(rig.says_that_it_has_stopped(group), "{group:?} lost {lost} ms; {:?}", rig.complaints);
            assert_eq!(rig.leader(group), None);

            rig.swap_disks(latest);
            rig.assert_all_ends_well();
        }
    }
}

impl Rig {
    /// The power fails as soon as `is_told`, and these disks go back to what they are now. Their group has no others that
    /// are up to date. It must stop, and lose nothing once they are put right.
    fn assert_a_fresh_loss_shows(&mut self, victims: &[Address], is_told: impl Fn(&Rig) -> bool) {
        let disks = |rig: &Rig| Vec::from_iter(victims.iter().map(|&it| (it, rig.nodes[&it].disk.clone())));
        let (backups, group) = (disks(self), group_of(victims[0]));
        self.witness.archiving = false;
        self.run_until("a reply came", is_told);
        self.addresses().into_iter().for_each(|replica| self.kill(replica));
        let latest = disks(self);
        backups.into_iter().for_each(|(replica, backup)| self.swap_disk(replica, backup));
        // Messages on their way would tell.
        self.witness.is_away = true;
        self.run_for(ms(10));
        self.start_all();
        self.run_for(seconds(3));
        assert!(self.says_that_it_has_stopped(group), "nothing was said: {:?}", self.complaints);
        assert_eq!(self.leader(group), None);

        latest.into_iter().for_each(|(replica, disk)| self.swap_disk(replica, disk));
        self.witness.is_away = false;
        self.assert_all_ends_well();
    }

    /// Kills as many followers as the group can do without, and returns its other replicas.
    fn bare_majority(&mut self, group: Group) -> Vec<Address> {
        let followers = self.followers(group);
        let (down, up) = followers.split_at(followers.len() / 2);
        down.iter().for_each(|&replica| self.kill(replica));
        [up, &[self.leader(group).unwrap()]].concat()
    }
}

/// Bug 22.
#[test]
fn an_input_is_not_lost_in_silence_though_the_power_fails_as_it_is_accepted_and_its_disks_go_back() {
    for_each_seed(12, |seed| {
        let mut rig = Rig::new(seed, 1, [3, 5][seed as usize % 2], u32::MAX).with_players(8);
        rig.witness.chatter = 0.0;
        rig.run_for(ms(100 + 3 * seed));
        let (victims, before) = (rig.bare_majority(SHARD), rig.accepted());
        rig.witness.chatter = 0.3;
        rig.assert_a_fresh_loss_shows(&victims, |rig| rig.accepted() > before);
    });
}

#[test]
fn a_call_is_not_lost_in_silence_even_if_all_of_the_control_groups_disks_go_back() {
    for_each_seed(12, |seed| {
        let mut rig = Rig::new(seed, 1 + seed as u8 % 3, 3, u32::MAX).with_players(8);
        rig.run_for(ms(3 * seed));
        let everyone = rig.layout.replicas_of(Group::Control).collect();
        let victims = if seed < 6 { rig.bare_majority(Group::Control) } else { everyone };
        rig.witness.call(Call::by_operator(1, Action::Note("a fire on the stage".into())));
        rig.assert_a_fresh_loss_shows(&victims, |rig| rig.witness.calls_confirmed > 0);
    });
}

#[test]
fn a_join_is_not_lost_in_silence_though_the_power_fails_and_its_disks_go_back() {
    for_each_seed(6, |seed| {
        let (mut rig, newcomer) = (Rig::small(seed).with_players(8), PlayerId(99));
        rig.run_for(ms(5 * seed));
        let victims = rig.bare_majority(Group::Control);
        rig.witness.players.insert(newcomer, Player::Joining);
        rig.assert_a_fresh_loss_shows(&victims, |rig| rig.witness.players[&newcomer] != Player::Joining);
    });
}

#[test]
fn an_input_is_accepted_only_once_a_follower_that_lags_has_it_or_another_group_knows() {
    let (mut rig, [leader, follower, lagging]) = show::<3>();
    rig.witness.chatter = 0.0;
    rig.run_for(ms(100));
    rig.node(lagging).paused = true;
    let before = rig.accepted();
    rig.witness.chatter = 0.3;
    rig.assert_a_fresh_loss_shows(&[leader, follower], |rig| rig.accepted() > before);
}

#[test]
fn a_bare_majority_confirms_no_call_until_it_reaches_another_disk() {
    let (mut rig, shard) = show::<3>();
    rig.bare_majority(Group::Control);
    shard.iter().for_each(|&replica| rig.node(replica).paused = true);
    let call = Call::by_operator(1, Action::Note("a fire on the stage".into()));
    rig.witness.call(call.clone());
    rig.run_for(seconds(2));
    assert_eq!(rig.witness.calls_confirmed, 0);

    rig.node(shard[1]).paused = false;
    rig.witness.call(call);
    rig.run_for(ms(100));
    assert_eq!(rig.witness.calls_confirmed, 2, "each asking gets its reply");
}

#[test]
fn a_bare_majority_confirms_a_call_though_the_other_disks_are_far_away() {
    for way_ms in [150, 300] {
        let (mut rig, _) = show::<3>();
        rig.bare_majority(Group::Control);
        let is_far = |from, to| matches!((from, to), (Address::Log(ours, _), Address::Log(theirs, _)) if ours != theirs);
        rig.censor(move |from, to, _| if is_far(from, to) { Fate::Held } else { Fate::Sent });
        let mut under_way = VecDeque::from(vec![Vec::new(); way_ms / 10]);
        for step in 0..300 {
            if step % 20 == 0 {
                rig.witness.call(Call::by_operator(1, Action::Note("a fire on the stage".into())));
            }
            rig.run_for(ms(10));
            under_way.push_back(rig.take_held());
            rig.arrive(under_way.pop_front().unwrap());
        }
        assert!(rig.witness.calls_confirmed > 0, "no call was confirmed at {way_ms} ms");
    }
}

#[test]
fn a_shard_answers_no_input_until_it_reaches_a_disk_of_the_control_group() {
    for is_bare in [true, false] {
        let (mut rig, shard) = show::<3>();
        rig.witness.chatter = 0.0;
        rig.run_for(ms(100));
        let victims = if is_bare { rig.bare_majority(SHARD) } else { shard.into() };
        let (control, before) = (Vec::from_iter(rig.layout.replicas_of(Group::Control)), rig.accepted());
        control.iter().for_each(|&replica| rig.node(replica).paused = true);
        rig.witness.chatter = 0.3;
        rig.run_for(seconds(4));
        assert_eq!(rig.accepted(), before, "it answered alone");

        rig.node(control[1]).paused = false;
        rig.run_until("it gave its answers", |rig| rig.accepted() > before + 5);
        let before = rig.accepted();
        control.iter().for_each(|&replica| rig.node(replica).paused = false);
        rig.run_until("the venue went on", |rig| {
            rig.accepted() > before + 5 && rig.worst_seal(rig.now - ms(400)) < ms(350)
        });
        rig.witness.chatter = 0.0;
        rig.run_for(ms(100));
        let before = rig.accepted();
        rig.witness.chatter = 0.3;
        rig.assert_a_fresh_loss_shows(&victims, |rig| rig.accepted() > before);
    }
}

/// An operator must be able to act while a whole shard is away.
#[test]
fn the_control_group_says_so_if_all_of_its_disks_go_back_that_confirmed_a_call_while_no_shard_ran() {
    let (mut rig, shard) = show::<3>();
    rig.archive_keeps_marks = true;
    shard.iter().for_each(|&replica| rig.kill(replica));
    rig.witness.call(Call::by_operator(1, Action::Note("a fire on the stage".into())));
    let victims = Vec::from_iter(rig.layout.replicas_of(Group::Control));
    rig.assert_a_fresh_loss_shows(&victims, |rig| rig.witness.calls_confirmed > 0);
}

/// The tick could be final by then, and must not be sealed again with other inputs.
#[test]
fn a_shard_says_so_if_the_power_fails_as_a_lane_hears_of_a_seal_and_all_of_its_disks_go_back() {
    for_each_seed(12, |seed| {
        let mut rig = Rig::small(seed).with_players(8);
        rig.witness.chatter = 0.0;
        rig.run_for(ms(100 + 3 * seed));
        let victims = Vec::from_iter(rig.layout.replicas_of(SHARD));
        // A seal that is already on a disk, though not yet committed, would not be lost.
        let entries = victims.iter().flat_map(|it| rig.nodes[it].disk.entries());
        let before = entries.map(|it| crate::shard::Batch::of(it).sealed).max().expect("it has sealed");
        rig.assert_a_fresh_loss_shows(&victims, |rig| rig.witness.lanes[0].sealed() > before);
    });
}

#[test]
fn a_bare_majority_confirms_a_call_though_the_only_other_replica_has_restarted() {
    for kills_the_leader in [false, true] {
        let (mut rig, shard) = show::<3>();
        shard.iter().for_each(|&replica| rig.kill(replica));
        let control = [rig.followers(Group::Control)[0], rig.leader(Group::Control).unwrap()];
        rig.kill(control[usize::from(kills_the_leader)]);
        rig.run_for(ms(500));
        rig.start(shard[1]);
        rig.run_for(ms(500));
        rig.witness.call(Call::by_operator(1, Action::Note("a fire on the stage".into())));
        rig.run_for(ms(200));
        assert_eq!(rig.witness.calls_confirmed, 1, "no call was confirmed");
        rig.assert_all_ends_well();
    }
}

#[test]
fn a_shard_says_so_if_the_power_fails_as_it_accepts_an_input_and_all_of_its_disks_go_back() {
    for seed in 0..12 {
        let mut rig = Rig::small(seed).with_players(8);
        rig.witness.chatter = 0.0;
        rig.run_for(ms(100 + 3 * seed));
        let (victims, before) = (Vec::from_iter(rig.layout.replicas_of(SHARD)), rig.accepted());
        rig.witness.chatter = 0.3;
        rig.assert_a_fresh_loss_shows(&victims, |rig| rig.accepted() > before);
    }
}

#[test]
fn a_group_that_has_gone_on_from_old_disks_stops_when_the_only_replica_that_knows_better_is_back() {
    let (mut rig, _) = show::<3>();
    let knower = rig.followers(Group::Control)[0];
    let mark_reaches = move |from, to| group_of(from) != SHARD || group_of(to) == SHARD || to == knower;
    rig.censor(move |from, to, _| if mark_reaches(from, to) { Fate::Sent } else { Fate::Lost });
    let backups = rig.go_on_without_one(SHARD, ms(500));
    rig.node(knower).paused = true;
    // It would end the test at the first answer that has changed.
    rig.witness.is_away = true;
    rig.swap_disks(backups);
    rig.censor(|_, _, _| Fate::Sent);
    rig.start_all();
    assert!(rig.seals_within(seconds(3)));

    rig.node(knower).paused = false;
    rig.run_for(seconds(2));
    assert!(rig.says_that_it_has_stopped(SHARD) && !rig.seals_within(seconds(2)));
}

/// Bug 22, as far as it is left. All these disks are as a power cut a moment sooner would have left them.
#[test]
#[should_panic(expected = "nothing was said")]
fn a_world_whose_disks_all_go_back_together_says_so() {
    let (mut rig, _) = show::<3>();
    let backups = Vec::from_iter(rig.nodes.iter().map(|(&replica, node)| (replica, node.disk.clone())));
    rig.run_until_more_are_accepted();
    backups.into_iter().for_each(|(replica, backup)| rig.swap_disk(replica, backup));
    // Messages on their way would tell.
    rig.run_for(ms(10));
    rig.witness.is_away = true;
    rig.start_all();
    rig.run_for(seconds(3));
    assert!(rig.says_that_it_has_stopped(SHARD), "nothing was said");
}

/// It asks one follower: at once, or when the group has long passed that tick again.
#[test]
fn a_world_whose_disks_all_go_back_together_stops_if_a_director_or_a_gate_has_seen_later_ticks() {
    for (part, asks_after) in
        [(Address::Director(DirectorId(0)), ms(0)), (Address::Gate(GateId(0)), seconds(3))]
    {
        let (mut rig, _) = show::<3>();
        let backups = Vec::from_iter(rig.nodes.iter().map(|(&replica, node)| (replica, node.disk.clone())));
        rig.run_for(seconds(1));
        backups.into_iter().for_each(|(replica, backup)| rig.swap_disk(replica, backup));
        rig.run_for(ms(10));
        let pull = PullControl {
            cluster_state: 0,
            from: None,
            cues: None,
            receipt: rig.witness.receipt,
            modules: 0,
        };
        rig.witness.is_away = true;
        rig.start_all();
        rig.run_for(asks_after);
        rig.arrive(vec![(part, rig.followers(Group::Control)[1], pull.into())]);
        rig.run_for(seconds(3));
        assert!(rig.says_that_it_has_stopped(Group::Control) && !rig.seals_within(seconds(2)));
    }
}

impl Rig {
    /// Every disk of the log goes back a second, and every part is down. Returns the last receipt, and the disks as they were.
    fn lose_a_second(&mut self, restarts_in_it: bool) -> (Option<Receipt>, Vec<(Address, MemoryDisk)>) {
        let disks = |rig: &Rig| Vec::from_iter(rig.nodes.iter().map(|(&it, node)| (it, node.disk.clone())));
        let backups = disks(self);
        if restarts_in_it {
            self.restart_all();
        }
        self.run_for(seconds(1));
        let latest = disks(self);
        backups.into_iter().for_each(|(replica, backup)| self.swap_disk(replica, backup));
        self.run_for(ms(10));
        self.witness.is_away = true;
        (self.witness.receipt, latest)
    }
}

/// The archive starts late. It holds whether or not the world was restarted after the backups.
#[test]
fn a_world_whose_logs_all_go_back_stops_before_it_writes_if_an_archives_disk_or_its_store_knows_better() {
    for (holder, restarts) in ["folder", "store"].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut rig, _) = show::<3>();
        let (receipt, latest) = rig.lose_a_second(restarts);
        let written = |rig: &Rig| {
            Vec::from_iter(
                rig.layout.replicas_of(Group::Control).map(|it| rig.nodes[&it].disk.entries().len()),
            )
        };
        let before = written(&rig);
        rig.archived_receipts = None;
        rig.start_all();
        rig.run_for(seconds(3));
        rig.archived_receipts = Some(match holder {
            "folder" => ArchivedReceipts { on_disk: receipt, ..Default::default() },
            _ => ArchivedReceipts { in_store: Some(receipt), ..Default::default() },
        });
        rig.run_for(seconds(3));
        assert!(rig.says_that_it_has_stopped(Group::Control), "{:?}", rig.complaints);
        assert!(rig.complaints.values().any(|it| it.contains(&format!("the {holder} of archive-0"))));
        assert_eq!(written(&rig), before);

        latest.into_iter().for_each(|(replica, disk)| rig.swap_disk(replica, disk));
        rig.witness.is_away = false;
        rig.start_all();
        rig.assert_all_ends_well();
    }
}

#[test]
fn a_world_that_has_gone_on_from_old_logs_stops_when_the_store_that_knows_better_is_back() {
    let (mut rig, _) = show::<3>();
    let (receipt, _) = rig.lose_a_second(false);
    rig.start_all();
    assert!(rig.seals_within(seconds(3)));
    rig.archived_receipts = Some(ArchivedReceipts { in_store: Some(receipt), ..Default::default() });
    rig.run_for(seconds(3));
    assert!(rig.says_that_it_has_stopped(Group::Control) && !rig.seals_within(seconds(2)));
}

#[test]
fn a_sound_world_goes_on_after_a_power_cut_though_no_archive_comes_back() {
    let (mut rig, _) = show::<3>();
    rig.addresses().into_iter().for_each(|replica| rig.kill(replica));
    (rig.archived_receipts, rig.witness.is_away) = (None, true);
    rig.run_for(seconds(1));
    rig.start_all();
    assert!(rig.seals_within(seconds(6)), "{:?}", rig.complaints);
}

#[test]
fn a_control_group_that_restarts_amid_a_show_needs_no_archive() {
    let (mut rig, _) = show::<3>();
    rig.archived_receipts = None;
    rig.restart_all();
    let pull =
        PullControl { cluster_state: 0, from: None, cues: None, receipt: rig.witness.receipt, modules: 0 };
    let gate = Address::Gate(GateId(0));
    rig.arrive(rig.layout.replicas_of(Group::Control).map(|to| (gate, to, pull.into())).collect());
    assert!(rig.seals_within(seconds(1)));
}

/// P11.
#[test]
fn a_stolen_archives_key_cannot_keep_a_world_from_starting_with_a_receipt_that_never_was() {
    let (mut rig, _) = show::<3>();
    let lie = rig.witness.receipt.map(|it| Receipt { entry: LogEnd { index: 1 << 40, ..it.entry }, ..it });
    rig.archived_receipts = Some(ArchivedReceipts {
        in_memory: lie,
        on_disk: lie,
        mark: lie,
        in_store: Some(lie),
        is_loading: false,
    });
    rig.restart_all();
    assert!(lie.is_some() && rig.seals_within(seconds(1)));
    rig.assert_all_ends_well();
}

/// P11.
#[test]
fn a_stolen_directors_key_cannot_stop_the_control_group_with_a_tick_or_an_entry_that_never_was() {
    let (mut rig, _) = show::<3>();
    let receipt =
        rig.witness.receipt.map(|it| Receipt { entry: LogEnd { index: 1 << 40, ..it.entry }, ..it });
    let lies: [Message; 2] = [
        DirectorHeartbeat { last_final: Tick(1 << 40), fit: true, machines: 0, timely: 0, hearing: None }
            .into(),
        PullControl { cluster_state: 0, from: None, cues: None, receipt, modules: 0 }.into(),
    ];
    for lie in lies {
        let thief = Address::Director(DirectorId(0));
        rig.arrive(rig.layout.replicas_of(Group::Control).map(|to| (thief, to, lie.clone())).collect());
    }
    rig.run_for(seconds(1));
    assert!(receipt.is_some() && rig.seals_within(seconds(1)));
}

#[test]
fn no_world_opens_in_the_place_of_one_that_only_an_archive_remembers() {
    let mut rig = Rig::small(1).with_players(4);
    let everyone = rig.addresses();
    rig.lose_logs(&everyone);
    [SHARD, Group::Control].into_iter().for_each(|group| rig.assert_stopped(group, &everyone));
}

#[test]
fn a_log_that_was_set_aside_shows_that_there_was_a_world() {
    let mut rig = Rig::small(1);
    let (everyone, mut disk) = (rig.addresses(), MemoryDisk::default());
    disk.set_aside_log();
    rig.restart_with(everyone[4], disk);
    [SHARD, Group::Control].into_iter().for_each(|group| rig.assert_stopped(group, &everyone));
}

#[test]
fn a_world_opens_only_once_every_replica_has_said_that_it_knows_of_none() {
    let mut rig = Rig::small(1);
    let (first, late) = (rig.addresses()[0], rig.addresses()[4]);
    rig.kill(late);
    rig.run_for(seconds(3));
    assert!(!rig.is_trusted(first) && rig.complaints[&first].contains(&format!("start {late}")));

    rig.start(late);
    rig.with_players(4).assert_all_ends_well();
}

#[test]
fn a_replica_that_never_had_a_log_and_one_that_is_wiped_do_not_stop_a_world_for_good() {
    for group in [SHARD, Group::Control] {
        let mut rig = Rig::small(1);
        let [cut_off, wiped, _] = rig.layout.replicas_of(group).collect::<Vec<_>>()[..] else {
            unreachable!()
        };
        rig.node(cut_off).disk.full = true;
        rig.run_for(seconds(1));
        assert!(rig.leader(group).is_some() && !rig.is_trusted(cut_off));

        rig.restart_with(wiped, MemoryDisk::default());
        rig.run_for(ms(100));
        rig.heal(cut_off);
        rig.with_players(4).assert_all_ends_well();
    }
}

#[test]
fn a_disk_that_is_still_being_refilled_counts_as_empty_even_after_a_restart() {
    let (mut rig, [leader, refilled, behind]) = show();
    rig.allow(move |_, to, kind| to != behind || kind != Some(RaftKind::Append));
    rig.run_until_more_are_accepted();
    rig.allow(|_, _, kind| kind != Some(RaftKind::Append));
    rig.restart_with(refilled, MemoryDisk::default());
    rig.run_for(ms(100));
    assert!(rig.node(refilled).disk.durable_state().unwrap().hard_state.term > 0);

    rig.kill(refilled);
    rig.lose_logs(&[leader]);
    rig.start(refilled);
    rig.censor(|_, _, _| Fate::Sent);
    rig.assert_stopped(SHARD, &[leader, refilled]);
}

#[test]
fn after_a_power_cut_any_one_full_disk_stops_nobody() {
    for_each_seed(60, |seed| {
        let mut rig = Rig::new(seed, 1, [3, 5][seed as usize % 2], u32::MAX).with_players(4);
        let replicas: Vec<_> = rig.layout.replicas_of(SHARD).collect();
        let (full, phase) = (rig.leader(SHARD).unwrap(), rig.rng.u64(..30));
        // Half the time its log is well ahead of every other.
        rig.allow(move |_, _, kind| seed % 4 < 2 || kind != Some(RaftKind::Append));
        rig.run_for(ms(phase));
        replicas.iter().for_each(|&replica| rig.kill(replica));
        rig.node(full).disk.full = true;
        rig.censor(|_, _, _| Fate::Sent);
        replicas.iter().for_each(|&replica| rig.start(replica));
        rig.run_for(ms(300));
        assert!(rig.leader(SHARD).is_some_and(|leader| leader != full));
        rig.run_until_more_are_accepted();
    });
}

#[test]
fn a_wiped_replica_is_refilled_from_a_full_disk_whose_log_has_been_cut() {
    let (mut rig, [_, wiped, behind]) = show();
    rig.witness.chatter = 0.02;
    rig.run_for(seconds(85));
    let full = rig.leader(SHARD).unwrap();
    assert!(
        ![wiped, behind].contains(&full) && rig.node(full).disk.durable_state().unwrap().snapshot.is_some()
    );
    rig.witness.chatter = 0.3;
    rig.node(behind).deaf = true;
    rig.run_until_more_are_accepted();

    [full, wiped, behind].into_iter().for_each(|replica| rig.kill(replica));
    rig.node(full).disk.full = true;
    rig.start(full);
    rig.restart_with(wiped, MemoryDisk::default());
    rig.heal(behind);
    rig.run_until("the others went on", |rig| rig.leader(SHARD).is_some() && rig.is_trusted(wiped));
    rig.run_until_more_are_accepted();
    rig.assert_all_ends_well();
}

#[test]
fn a_log_that_fills_its_disks_while_the_store_is_away_goes_on_by_itself_once_that_is_back() {
    for restarts in [false, true] {
        let mut rig = Rig::small(1).with_players(2);
        let replicas: Vec<_> = rig.layout.replicas_of(SHARD).collect();
        (rig.witness.archiving, rig.witness.chatter) = (false, 0.02);
        replicas.iter().for_each(|&replica| rig.node(replica).disk.most_entries = Some(5000));
        rig.run_for(seconds(170));
        let seals = rig.seals.len();
        replicas.iter().filter(|_| restarts).for_each(|&replica| rig.kill(replica));
        replicas.iter().for_each(|&replica| rig.start(replica));
        rig.run_for(seconds(5));
        assert_eq!(rig.seals.len(), seals, "it never stopped");

        rig.witness.archiving = true;
        rig.run_for(seconds(5));
        rig.assert_all_ends_well();
    }
}

#[test]
fn one_disk_that_is_nearly_full_stops_nobody_and_two_only_until_space_is_freed() {
    let (mut rig, [leader, second, _]) = show();
    let fill = |rig: &mut Rig, replica| {
        let disk = &mut rig.node(replica).disk;
        let entries = disk.entries().len();
        disk.most_entries = Some(entries * 21 / 20);
    };
    rig.run_for(seconds(10));
    fill(&mut rig, leader);
    let since = rig.now;
    rig.run_for(ms(300));
    assert!(rig.worst_seal(since) < ms(400) && rig.node(leader).disk.is_nearly_full());

    fill(&mut rig, second);
    rig.run_for(ms(200));
    let accepted = rig.accepted();
    rig.run_for(seconds(1));
    assert_eq!(rig.accepted(), accepted);
    rig.node(second).disk.most_entries = None;
    rig.run_until_more_are_accepted();
}
