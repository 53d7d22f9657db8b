//! Shows in which a replica that its group misses is started afresh, as a spare machine does it.

use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Script, Victim, play};

#[test]
fn every_replica_is_destroyed_in_turn_and_no_tick_is_late() {
    (0..4).into_par_iter().for_each(|seed| {
        let (seconds, calm) = (Duration::from_secs, Script::with_profile(FaultProfile::Calm, seed));
        let groups = calm.layout.shards().map(Group::Shard).chain([Group::Control]);
        let destroy = |(replica, nth): (_, u64)| {
            Fault::plain(seconds(3 + 2 * nth), Harm::Destroy, Victim::Part(replica), seconds(1))
        };
        let faults =
            Vec::from_iter(groups.flat_map(|group| calm.layout.replicas_of(group).zip(0..).map(destroy)));
        let script = Script {
            profile: FaultProfile::SingleFaults,
            faults,
            has_spares: true,
            length: seconds(14),
            ..calm
        };
        let show = play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        assert_eq!((show.repairs, show.late_ticks), (script.faults.len() as u64, 0), "seed {seed}");
    });
}

#[test]
fn repairs_amid_storms_give_no_wrong_answer() {
    let repairs = (0..12).into_par_iter().map(|seed| {
        let script = Script { has_spares: true, ..Script::with_profile(FaultProfile::Storm, seed) };
        play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}")).repairs
    });
    assert!(repairs.sum::<u64>() > 0);
}
