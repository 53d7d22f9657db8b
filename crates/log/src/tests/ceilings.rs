//! How far the control group seals beyond what lanes and directors may forget.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{DirectorId, Group};
use quayside_cluster::protocol::message::DirectorHeartbeat;

use super::rig::Rig;
use crate::MOST_UNKEPT_TICKS;

/// Lanes and directors hold every tick since the latest checkpoint, and nothing else bounds their memory.
#[test]
fn sealing_stops_a_minute_after_the_latest_checkpoint_though_ticks_are_final_and_goes_on_with_the_next() {
    let mut rig = Rig::new(1, 1, 3, 9).with_players(1);
    rig.run_for(Duration::from_secs(3));
    rig.witness.keeping = false;
    for _ in 0..70 {
        let last_final = rig.last_seal(Group::Control);
        let heartbeat = DirectorHeartbeat {
            last_final,
            fit: true,
            machines: 3,
            timely: Default::default(),
            hearing: None,
        };
        rig.witness.tell_all(Address::Director(DirectorId(0)), Group::Control, heartbeat.into());
        rig.run_for(Duration::from_secs(1));
    }
    let ceiling = rig.witness.cluster_state().latest().tick + MOST_UNKEPT_TICKS;
    assert_eq!([Group::Control, super::SHARD].map(|group| rig.last_seal(group)), [ceiling; 2]);
    assert!(rig.complaints.values().any(|it| it.contains("no checkpoint has been logged")));

    rig.witness.keeping = true;
    rig.run_for(Duration::from_secs(3));
    assert!(rig.last_seal(Group::Control) > ceiling + 30);
}
