//! Tells a shard that none of its leader's answers come, so that it can send them through its followers.
//!
//! It is said only beside a batch, so it costs no packet. An input that has no answer is soon sent again.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::message::Unanswered;
use quayside_wire::Time;

/// A sound leader has answered something by then.
const TOLD_EVERY: Duration = Duration::from_millis(40);

/// By shard: when it was first sent a batch since its leader was last heard, and when that is next to be told.
#[derive(Debug, Default)]
pub struct Silences(BTreeMap<Group, (Time, Time)>);

impl Silences {
    /// What to send with a batch that leaves now.
    pub fn send_batch(&mut self, now: Time, shard: Group) -> Option<Unanswered> {
        let (since, due) = self.0.entry(shard).or_insert((now, now + TOLD_EVERY));
        (now >= *due).then(|| {
            *due = now + TOLD_EVERY;
            Unanswered { since: *since }
        })
    }

    pub fn hear_leader(&mut self, shard: Group) {
        self.0.remove(&shard);
    }
}
