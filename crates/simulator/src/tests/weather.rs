//! Shared machines that lose more time than the twins of their parts can make up for.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_wire::FINAL_WITHIN;

use crate::{Script, Steal, Tenant, play};

fn assert_no_tick_is_late(script: Script) {
    let show = play(&Script { gates: 2, length: Duration::from_secs(12), ..script }).unwrap();
    let worst = show.received.worst_finality;
    assert!(worst <= FINAL_WITHIN, "ticks were late, and one took {worst:?}");
}

#[test]
#[should_panic(expected = "ticks were late")]
fn no_tick_is_late_though_two_of_a_shards_three_replicas_lose_half_their_time() {
    let halved = |id| Steal {
        from: Tenant::Part(Address::Log(Group::Shard(ShardId(0)), ReplicaId(id))),
        stall_ms: 1..200,
        gap_ms: 1..200,
    };
    assert_no_tick_is_late(Script::in_weather(6, vec![halved(0), halved(1)], 0));
}

#[test]
#[should_panic(expected = "ticks were late")]
fn no_tick_is_late_when_one_replica_at_a_time_stalls_and_their_round_trips_take_20_ms() {
    let mut script = Script::in_weather(6, Steal::one_replica_at_a_time(), 0);
    script.network.delay = Duration::from_millis(10);
    assert_no_tick_is_late(script);
}
