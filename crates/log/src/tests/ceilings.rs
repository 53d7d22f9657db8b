//! How far the control group seals beyond what lanes and directors may forget.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{DirectorId, Group};
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_cluster::protocol::message::{Closing, DirectorHeartbeat};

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

#[test]
fn a_venue_that_waits_seals_the_whole_segment_of_its_last_input_for_a_clean_stop_and_little_more() {
    let mut rig = Rig::new(1, 1, 3, 9).with_players(3);
    rig.run_for(Duration::from_secs(3));
    rig.witness.keeping = false;
    rig.run_for(Duration::from_secs(25));
    rig.witness.chatter = 0.0;
    let (waits_at, last_input) =
        (rig.last_seal(Group::Control), super::generations::stop(&rig).conclude(false));
    assert!(rig.complaints.values().any(|it| it.contains("no tick has become final")));
    for _ in 0..200 {
        rig.witness.tell_all(
            Address::Log(super::SHARD, Default::default()),
            Group::Control,
            Closing {}.into(),
        );
        rig.run_for(Duration::from_millis(100));
    }
    let sealed = rig.last_seal(super::SHARD);
    assert!(sealed.0 >= last_input.next().0.next_multiple_of(SEGMENT_TICKS), "{sealed} after {last_input}");
    assert!(sealed <= waits_at + 4 * SEGMENT_TICKS);
}
