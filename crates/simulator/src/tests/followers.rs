//! A part that has a twin stalls, and no tick waits for it.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{DirectorId, Group, NodeId, ReplicaId, ShardId};
use rayon::prelude::*;

use crate::{Script, Steal, Tenant, play};

/// The longest from a tick's seal to its announcement, while this part is now and then stopped for 60 ms. That is so seldom
/// that lanes have come back to a follower that they passed over.
fn longest_wait(part: Address) -> Duration {
    let weather = vec![Steal { from: Tenant::Part(part), stall_ms: 60..62, gap_ms: 3200..3300 }];
    let show =
        play(&Script { gates: 2, ..Script::in_weather(6, weather, 0) }).unwrap_or_else(|it| panic!("{it}"));
    show.passages.iter().map(|it| it.announced - it.sealed).max().expect("there were ticks")
}

#[test]
fn a_replica_a_node_or_a_director_that_stalls_costs_a_sealed_tick_only_a_few_milliseconds() {
    let replicas = (0..3).map(|id| Address::Log(Group::Shard(ShardId(0)), ReplicaId(id)));
    let parts = Vec::from_iter(replicas.chain([Address::Sim(NodeId(1)), Address::Director(DirectorId(1))]));
    let waits: Vec<_> = parts.into_par_iter().map(longest_wait).collect();
    assert!(waits.iter().all(|&wait| wait < Duration::from_millis(16)), "{waits:.1?}");
}
