//! What is inside the log's entries and bases, whether a disk or another replica gave them.

#![no_main]

use quayside_cluster::address::{Group, ShardId};
use quayside_cluster::log::{vet_base, vet_entry};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for group in [Group::Control, Group::Shard(ShardId(0))] {
        let _ = (vet_entry(group, bytes), vet_base(group, bytes));
    }
});
