//! What is inside the log's entries and snapshots, whether a disk or another replica gave them.

#![no_main]

use quayside_log::{check_entry, check_snapshot};
use quayside_cluster::protocol::address::{Group, ShardId};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for group in [Group::Control, Group::Shard(ShardId(0))] {
        let _ = (check_entry(group, bytes), check_snapshot(group, bytes));
    }
});
